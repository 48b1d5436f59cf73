//! Handing proposals to the controller, when many nodes want to change the map at once.
//!
//! Each swap of the registry's head has one winner, and costs every node a message. So a thousand
//! nodes that each append for themselves take minutes over what fits in a few deltas. A node that
//! keeps losing the race sends its changes to the controller, which proposes them with everybody
//! else's. Nothing rests on that: any node would do, and without one each appends for itself.

use std::time::Duration;

use cairn_map::registry::{Error, Position};
use cairn_map::{Change, Map, NodeId};

use super::propose::Verdicts;
use super::{Follower, LONGEST_RETRY};
use crate::Instant;
use crate::message::{Call, Reply, Request, Response, Wire};

/// A single lost race is chance; so many in a row are a crowd.
const CROWDED_AFTER_LOSSES: u32 = 2;
/// The crowd is taken to be there for so long after the last sign of it.
const CROWD_LASTS: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(10);
/// Relayed changes are gathered for this long for each node, which holds the registry to 10,000
/// messages a second in telling the nodes of them.
const GATHER_PER_NODE: Duration = Duration::from_micros(100);

/// What this node knows of the competition for the registry.
#[derive(Default)]
pub(super) struct Relay {
    /// This node and the controller, if that is another.
    ends: Option<(NodeId, NodeId)>,
    crowded_until: Instant,
}

impl Follower {
    /// Says which node this is, and which holds the controller's lease.
    pub fn note_controller(&self, own: NodeId, controller: NodeId) {
        self.relay.lock().ends = (own != controller).then_some((own, controller));
    }

    /// Whether this node held the lease when it last asked, or has not asked yet.
    pub fn is_controller(&self) -> bool {
        self.relay.lock().ends.is_none()
    }

    /// Says that the last `losses` swaps have all been lost.
    pub(super) fn note_losses(&self, losses: u32) {
        if losses >= CROWDED_AFTER_LOSSES {
            self.relay.lock().crowded_until = self.env.runtime.now() + CROWD_LASTS;
        }
    }

    /// Has the controller propose `changes`, which were decided on `map` at `head`. `None` if this
    /// node had better append them itself.
    pub(super) async fn relay(
        &self,
        (head, map): (Position, &Map),
        changes: impl Iterator<Item = &Change> + Clone,
    ) -> Option<Result<Verdicts, Error>> {
        let runtime = &self.env.runtime;
        let (from, controller) = {
            let relay = self.relay.lock();
            relay.ends.filter(|_| runtime.now() < relay.crowded_until)?
        };
        // Puts wait for a behind record, and must not wait on the very node that is missing.
        let is_its_own = |disk| map.disk(disk).is_some_and(|disk| disk.node == controller);
        let suits = |change: &Change| match *change {
            Change::MarkBehind { disk } if is_its_own(disk) => false,
            _ => change.keeps(),
        };
        if !changes.clone().all(suits) {
            return None;
        }

        tracing::debug!(path = "proposal-relayed");
        let request = Request::Propose(head, changes.cloned().collect());
        let (lane, frame) = (request.lane(), Call { from, request }.encode());
        let answer = runtime.within(PATIENCE, self.env.transport.call(controller, lane, frame));
        let answer = answer.await.and_then(Result::ok).and_then(Response::decode);
        let Some(Ok(Reply::Verdicts(judged_by, verdicts))) = answer else {
            self.relay.lock().crowded_until = Instant::default();
            return Some(Err(Error::Unavailable("the controller did not relay a change".into())));
        };
        self.relay.lock().crowded_until = runtime.now() + CROWD_LASTS;
        Some(self.reach(judged_by).await.map(|()| verdicts))
    }

    /// Proposes the `changes` of a node that is at `head`. Gives a position that has them.
    pub async fn gather(&self, head: Position, changes: Vec<Change>) -> Result<Reply, Error> {
        self.reach(head).await?;
        let period_ns = GATHER_PER_NODE.as_nanos() as u64 * self.map().nodes().count() as u64;
        let into_period_ns = self.env.runtime.now().0.as_nanos() as u64 % period_ns.max(1);
        self.env.runtime.sleep(Duration::from_nanos(period_ns - into_period_ns)).await;
        let verdicts = self.propose_each(changes).await?;
        Ok(Reply::Verdicts(self.head().0, verdicts))
    }

    /// Follows the log through `position`. It fails if the two nodes are not in one history, as
    /// after a restore from a backup, where a swap would have failed too.
    async fn reach(&self, position: Position) -> Result<(), Error> {
        let arrival = self.until(|map| map.epoch() >= position.epoch);
        if self.env.runtime.within(LONGEST_RETRY * 2, arrival).await.is_none() {
            self.refresh().await?;
        }
        let log = self.log.lock();
        if log.head == position || log.recent.iter().rev().any(|(at, _)| *at == position) {
            return Ok(());
        }
        Err(Error::Unavailable("the controller's map is too far from this node's".into()))
    }
}
