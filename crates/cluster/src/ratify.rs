//! Having most nodes vow to keep to this history, so that its changes of shape may be acted on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Change, Map, Presence};
use futures::StreamExt;

use crate::message::Request;
use crate::{Node, ProposeError};

const NODES_AT_ONCE: usize = 256;

impl Node {
    /// Makes a change of shape, and gives a map that has it once no rebuilt registry can lack it.
    pub async fn reshape(self: &Arc<Self>, change: Change) -> Result<Arc<Map>, ProposeError> {
        let map = self.propose(change).await?;
        self.ratify(self.config.quorum_timeout / 2).await;
        self.secure(map.shape()).await.map_err(|_| ProposeError::Unratified)?;
        Ok(map)
    }

    /// Ratifies the present map, if most nodes answer within `timeout`. Any node may.
    pub(crate) async fn ratify(self: &Arc<Self>, timeout: Duration) -> bool {
        let map = self.map();
        if !map.awaits_ratification() {
            return true;
        }
        let carried = self.canvass(&map, timeout).await;
        let ratify = Change::Ratify { through: map.shape().epoch };
        carried && self.follower.propose_each(vec![ratify]).await.is_ok()
    }

    async fn canvass(self: &Arc<Self>, map: &Map, timeout: Duration) -> bool {
        let landmark = map.shape();
        let mut nodes: Vec<_> = map.node_ids().collect();
        nodes.sort_by_cached_key(|&id| !map.disks_of(id).any(|it| it.presence == Presence::Up));
        let ask = |id| {
            let answer = self.call(id, Request::Vow(landmark));
            async move { self.env.runtime.within(timeout, answer).await?.ok().map(|_| id) }
        };
        let mut answers = futures::stream::iter(nodes).map(ask).buffer_unordered(NODES_AT_ONCE);
        let mut vowed = BTreeSet::new();
        while !map.is_majority(|node| vowed.contains(&node)) {
            let Some(answer) = answers.next().await else { return false };
            vowed.extend(answer);
        }
        true
    }
}
