//! Making sure that this node's id never comes to mean another node.
//!
//! A rebuilt registry may lack a node's joining, if none of its disks was ratified yet. It may even
//! have given the id to a node that joined in another history. Under such a map this node would
//! speak for the other's disks, so it does not take it, and has to start again.

use cairn_map::{Map, NodeId};

use super::{Follower, Log};

/// A rebuilt registry does not know this node by the id that it runs under.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the registry was rebuilt without this node's joining; start it again, and it joins anew")]
pub struct Estranged;

impl Follower {
    /// The id that the map has for `name`, which from now on every map must have for it.
    pub fn assume(&self, name: &str) -> Option<NodeId> {
        let mut log = self.log.lock();
        log.own_id = self.peek().node_named(name).map(|node| node.id);
        log.own_id
    }

    /// Done when this node can follow the map no further.
    pub async fn estrangement(&self) -> Estranged {
        self.current.until(|_| self.log.lock().is_estranged).await;
        Estranged
    }

    /// Whether `rebuilt` knows this node as its present map does. One that an operator has had
    /// forgotten is in neither.
    pub(super) fn is_known_to(&self, log: &Log, rebuilt: &Map) -> bool {
        let name = |map: &Map| map.node(log.own_id?).map(|node| node.name.clone());
        name(&self.peek()) == name(rebuilt)
    }
}
