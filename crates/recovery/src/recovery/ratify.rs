//! Having most nodes vow to keep to this history, so that its changes of shape may be acted on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{BucketId, Change, Epoch, Map, NodeId, Presence, VoterRole};
use futures::{FutureExt, StreamExt};

use crate::message::Request;
use crate::{ProposeError, RestoreGuard};

const NODES_AT_ONCE: usize = 256;

impl RestoreGuard {
    /// Makes a change of shape, and gives a map that has it once no rebuilt registry can lack it.
    pub async fn reshape(&self, change: Change) -> Result<Arc<Map>, ProposeError> {
        // The disks may know of withdrawals that this map lacks, and recalling those would undo the
        // change or outnumber it. It must not wait for them, so it is made both before and after.
        if change.sets_a_privilege() && self.must_confirm_catalog() {
            self.reshape_once(change.clone()).await?;
        }
        self.reshape_once(change).await
    }

    /// Ends a `closing`, unless it has ended already. This node's map then says how it did.
    pub async fn reopen_bucket(
        &self,
        bucket: BucketId,
        closing: Epoch,
    ) -> Result<(), ProposeError> {
        match self.reshape(Change::ReopenBucket { bucket, closing }).await {
            Ok(_) | Err(ProposeError::Refused(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn reshape_once(&self, change: Change) -> Result<Arc<Map>, ProposeError> {
        let changes_catalog = change.changes_catalog() || change.sets_a_privilege();
        let map = self.node.propose(change).await?;
        self.ratify(self.node.config.quorum_timeout / 2).await;
        self.secure(map.shape()).await.map_err(|_| ProposeError::Unratified)?;
        if changes_catalog {
            self.confirm_catalog().await.map_err(|_| ProposeError::Unratified)?;
        }
        Ok(map)
    }

    /// Ratifies the present map, if most nodes answer within `timeout`. Any node may.
    pub(super) async fn ratify(&self, timeout: Duration) -> bool {
        let map = self.node.map();
        if !map.awaits_ratification() {
            return true;
        }
        let carried = self.collect_vows(&map, timeout).await;
        let ratify = Change::Ratify { through: map.shape().epoch };
        carried && self.node.follower.propose_each(vec![ratify]).await.is_ok()
    }

    async fn collect_vows(&self, map: &Map, timeout: Duration) -> bool {
        let landmark = map.shape();
        let vows = |id| async move {
            let answer = self.node.call(id, Request::Vow(landmark));
            matches!(self.node.env.runtime.within(timeout, answer).await, Some(Ok(_)))
        };
        canvass(map, vows).await
    }
}

/// Asks the nodes of `map` until a majority has agreed, and says whether one did.
pub(super) async fn canvass<F: Future<Output = bool>>(
    map: &Map,
    ask: impl Fn(NodeId) -> F,
) -> bool {
    canvass_until(map, ask, |_| true).await
}

/// The same, but it goes on until those that have agreed also `are_enough`.
pub(super) async fn canvass_until<F: Future<Output = bool>>(
    map: &Map,
    ask: impl Fn(NodeId) -> F,
    are_enough: impl Fn(&BTreeSet<NodeId>) -> bool,
) -> bool {
    let mut nodes: Vec<_> = map.node_ids().collect();
    nodes.sort_by_cached_key(|&id| !map.disks_of(id).any(|it| it.presence == Presence::Up));
    let ask = |id| ask(id).map(move |agrees| agrees.then_some(id));
    let mut answers = futures::stream::iter(nodes).map(ask).buffer_unordered(NODES_AT_ONCE);
    let mut agreed = BTreeSet::new();
    // Judging a majority takes a pass over all nodes, which is not worth making for fewer.
    let votes = |role| matches!(role, VoterRole::Newcomer | VoterRole::Established);
    let fewest = map.nodes().filter(|it| votes(it.voter_role)).count() / 2;
    while agreed.len() < fewest
        || !map.is_majority(|node| agreed.contains(&node))
        || !are_enough(&agreed)
    {
        let Some(answer) = answers.next().await else { return false };
        agreed.extend(answer);
    }
    true
}
