//! Making sure that this node's id never comes to mean another node.
//!
//! A rebuilt registry may lack a node's joining, if none of its disks was ratified yet. It may even
//! have given the id to a node that joined in another history. And a node that is silent may be
//! replaced by one at another address. Under such a map this node would speak for the other's disks,
//! so it does not take it, can append nothing after it, and has to start again.

use cairn_map::{Map, NodeId, UnknownLevel};

use super::{Follower, Log};

/// Why a node may no longer run under its id.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum IdentityLost {
    #[error(
        "the registry was rebuilt without this node's joining; start it again, and it joins anew"
    )]
    Forgotten,
    #[error("the map now has this node at {address}; start it here again only if that one is gone")]
    Replaced { address: String },
    #[error(
        "{name} is running at {address}; stop that one first, or give this one a name and disks of \
         its own"
    )]
    Duplicate { name: String, address: String },
    #[error(transparent)]
    UnknownLevel(#[from] UnknownLevel),
}

impl Follower {
    /// The id that the map has for `name`, which from now on every map must have for it. The same
    /// goes for `address`, if the map has that too.
    pub fn assume(&self, name: &str, address: &str) -> Option<NodeId> {
        let (mut log, map) = (self.log.lock(), self.peek());
        let node = map.node_named(name)?;
        (log.own_id, log.has_own_address) = (Some(node.id), node.address == address);
        self.current.wake();
        log.own_id
    }

    /// Done when [`assume`](Self::assume) has found this node's own address in the map.
    pub async fn until_address_is_own(&self) {
        self.current.until(|_| self.log.lock().has_own_address).await;
    }

    /// Done when this node can follow the map no further.
    pub async fn until_identity_is_lost(&self) -> IdentityLost {
        self.current.until(|_| self.log.lock().identity_lost.is_some()).await;
        self.log.lock().identity_lost.clone().expect("it is never taken back")
    }

    /// Has this node's process end.
    pub fn give_up_identity(&self, why: IdentityLost) {
        self.log.lock().identity_lost = Some(why);
        self.current.wake();
    }

    /// Why this node must not take `next` for its map, if it must not. A node that an operator has
    /// had forgotten may go on, but is in no later map.
    pub(super) fn objection(
        &self,
        log: &Log,
        next: &Map,
        is_rebuilt: bool,
    ) -> Option<IdentityLost> {
        let map = self.peek();
        let (now, then) = (map.node(log.own_id?), next.node(log.own_id?));
        if is_rebuilt && now.map(|node| &node.name) != then.map(|node| &node.name) {
            return Some(IdentityLost::Forgotten);
        }
        let (before, address) = (&now?.address, &then?.address);
        (log.has_own_address && before != address)
            .then(|| IdentityLost::Replaced { address: address.clone() })
    }
}
