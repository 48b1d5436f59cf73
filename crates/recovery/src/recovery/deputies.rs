//! Leaving to a few nodes what takes the word of all.
//!
//! After a power cut every node must hear from most others, and after the loss of a rack many want the
//! registry checked. If each asked all, a thousand nodes would need a million connections. So in a large
//! cluster three *deputies* ask, each once for all who are waiting. Their rounds begin after the
//! question, so the answer is as good as the node's own would be.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cairn_map::{Landmark, Map, NodeId, Presence};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::message::{Answer, Question, Refusal, Reply, Request};
use crate::{Node, RestoreGuard};

const DEPUTIES: usize = 3;

/// What has come of asking the deputies.
pub(super) enum Word {
    /// By this one.
    Given(NodeId, Landmark),
    /// One is late, or has tried in vain. If all nodes then tried themselves, they would only be later.
    Withheld,
    /// None is in reach, or it is this node's turn.
    AskAll,
}

/// The first nodes that are up, in different zones if there are enough. None in a small cluster. Nodes
/// that disagree on them only cost time.
pub(super) fn deputies(node: &Node, map: &Map) -> Vec<NodeId> {
    let mut chosen = Vec::<&cairn_map::Node>::new();
    if map.node_count() > node.config.most_nodes_without_deputies {
        for may_share_a_zone in [false, true] {
            for it in map.nodes() {
                let is_too_near = |other: &&cairn_map::Node| {
                    other.id == it.id || (other.zone == it.zone && !may_share_a_zone)
                };
                if chosen.len() < DEPUTIES
                    && !chosen.iter().any(is_too_near)
                    && has_disk_up(map, it.id)
                {
                    chosen.push(it);
                }
            }
        }
    }
    chosen.into_iter().map(|it| it.id).collect()
}

pub(super) fn has_disk_up(map: &Map, node: NodeId) -> bool {
    map.disks_of(node).any(|it| it.presence == Presence::Up)
}

/// Asks the first of `deputies`, and the next whenever one fails or has had its `patience`. A late answer
/// still counts, until the `limit`.
pub(super) async fn ask(
    node: &Arc<Node>,
    deputies: &[NodeId],
    question: impl Fn() -> Question,
    (patience, limit): (Duration, Duration),
) -> Word {
    let (mut unasked, mut calls) = (deputies.iter().copied(), FuturesUnordered::new());
    let (deadline, mut otherwise) = (node.now() + limit, Word::AskAll);
    while node.now() < deadline {
        let wait = match unasked.next() {
            Some(deputy) if deputy == node.id => return Word::AskAll,
            Some(deputy) => {
                tracing::trace!(path = "deputy-asked");
                let call = node.call(deputy, Request::Upkeep(question().into()));
                calls.push(call.map(move |reply| (deputy, reply)));
                patience
            }
            None if calls.is_empty() => return otherwise,
            None => deadline - node.now(),
        };
        if let Some(Some((deputy, Ok(Reply::Upkeep(answer))))) =
            node.env.runtime.within(wait, calls.next()).await
        {
            match *answer {
                Answer::Shape(landmark) => return Word::Given(deputy, landmark),
                _ => otherwise = Word::Withheld,
            }
        }
    }
    Word::Withheld
}

impl RestoreGuard {
    /// [`confirm_catalog`](Self::confirm_catalog), for when every node may want that at once.
    pub(super) async fn have_catalog_confirmed(&self) -> Result<(), Refusal> {
        match deputies(&self.node, &self.node.map()).is_empty() {
            true => self.confirm_catalog().await,
            false => self.await_round(&self.catalog_requests, Self::ask_deputies_to_confirm).await,
        }
    }

    async fn ask_deputies_to_confirm(self: Arc<Self>) -> bool {
        let (node, map) = (&self.node, self.node.map());
        let (under, limit) = (map.landmark(map.epoch()), node.config.quorum_timeout);
        let question = || Question::ConfirmCatalog { under };
        match ask(node, &deputies(node, &map), question, (limit / 4, limit)).await {
            Word::Given(_, shape) => {
                let has_it = node.catch_up(shape.epoch).await && node.peek_map().has_passed(shape);
                self.has_confirmed_catalog.fetch_or(has_it, SeqCst);
                has_it
            }
            Word::Withheld => false,
            Word::AskAll => self.confirm_catalog().await.is_ok(),
        }
    }

    /// A deputy's side of that. Its round must be of the history of the node that asks, from `under` on.
    pub async fn confirm_catalog_for(&self, under: Landmark) -> Result<Answer, Refusal> {
        let node = &self.node;
        if !node.catch_up(under.epoch).await || !node.peek_map().has_passed(under) {
            return Err(Refusal::Unreachable);
        }
        let is_confirmed = self.confirm_catalog().await.is_ok();
        Ok(if is_confirmed { Answer::Shape(node.peek_map().shape()) } else { Answer::Done })
    }
}
