//! Handing proposals to the controller, when many nodes want to change the map at once.
//!
//! Each swap of the registry's head has one winner, and costs every node a message. So a thousand
//! nodes that each append for themselves take minutes over what fits in a few deltas. A node that
//! sees contention sends its changes to the controller, which proposes them with everybody
//! else's. Nothing rests on that: any node would do, and without one each appends for itself.

use std::time::Duration;

use cairn_map::registry::{Error, Position};
use cairn_map::{Change, Map, NodeId};

use super::recovery::descends;
use super::{Follower, LONGEST_RETRY};
use crate::Instant;
use crate::message::{Call, Reply, Request, Response, Verdicts, Wire};

/// A single lost race is chance; so many in a row are contention.
const CONTENDED_AFTER_LOSSES: u32 = 2;
/// Contention is taken to last for so long after the last sign of it.
const CONTENTION_LASTS: Duration = Duration::from_secs(3);
/// Relayed changes are gathered for this long for each node, which holds the registry to 10,000
/// messages a second in telling the nodes of them.
const GATHER_PER_NODE: Duration = Duration::from_micros(100);
/// The log is busy for so many such periods after each delta, which is a sign of contention too.
const BUSY_PERIODS: u32 = 3;
/// A controller is waited for as long as it has already been failing, within these bounds. All of a
/// node's changes queue behind the call, so one that is dead must not be waited for long.
const TIMEOUT_PERIODS: [u32; 2] = [20, 100];
const MIN_TIMEOUT: Duration = Duration::from_millis(50);
/// While the log is busy, a controller that fails to relay is given so many periods. It is most
/// likely just slow, and would lose every race itself if a thousand nodes went back to appending.
const FORBEARANCE_PERIODS: u32 = 1000;
/// A node asks for the lease about as often as it reports.
const MAX_REPORTS_WITHOUT_CONTROLLER: u32 = 20;

/// What this node knows of the competition for the registry.
#[derive(Default)]
pub struct Relay {
    /// This node and the controller, if that is another.
    ends: Option<(NodeId, NodeId)>,
    is_controller: bool,
    /// How many of this node's reports the registry has taken since it last named a controller.
    reports_without_controller: u32,
    contended_until: Instant,
    busy_until: Instant,
    /// Since when the controller has relayed nothing that it was asked to.
    failing_since: Option<Instant>,
}

impl Follower {
    /// Says which node this is, and which holds the controller's lease.
    pub fn note_controller(&self, own: NodeId, controller: NodeId) {
        let (ends, mut relay) =
            ((own != controller).then_some((own, controller)), self.relay.lock());
        relay.is_controller = own == controller;
        relay.reports_without_controller = 0;
        if std::mem::replace(&mut relay.ends, ends) != ends {
            relay.failing_since = None;
        }
    }

    /// Says that this node has given the lease up, if it had it.
    pub fn note_resignation(&self) {
        self.relay.lock().is_controller = false;
    }

    /// Whether this node held the lease when it last asked.
    pub fn is_controller(&self) -> bool {
        self.relay.lock().is_controller
    }

    /// Says that the registry has taken a report.
    pub fn note_report(&self) {
        let count = &mut self.relay.lock().reports_without_controller;
        *count = count.saturating_add(1);
    }

    /// Whether the registry works, and yet has long given this node neither the lease nor its holder.
    /// Reports are counted and not time, so that an outage or a pause is not taken for that.
    pub fn finds_no_controller(&self) -> bool {
        self.relay.lock().reports_without_controller > MAX_REPORTS_WITHOUT_CONTROLLER
    }

    /// Says that the last `losses` swaps have all been lost.
    pub(super) fn note_losses(&self, losses: u32) {
        if losses >= CONTENDED_AFTER_LOSSES {
            self.relay.lock().contended_until = self.env.runtime.now() + CONTENTION_LASTS;
        }
    }

    /// Says that the log has just grown.
    pub(super) fn note_delta(&self) {
        self.relay.lock().busy_until = self.env.runtime.now() + self.period() * BUSY_PERIODS;
    }

    /// How long the controller gathers changes for one delta.
    pub fn period(&self) -> Duration {
        GATHER_PER_NODE * self.peek().node_count() as u32
    }

    /// Has the controller propose `changes`, which were decided on `map` at `head`. `None` if this
    /// node had better append them itself, though the controller may yet do so too.
    pub(super) async fn relay(
        &self,
        (head, map): (Position, &Map),
        changes: impl Iterator<Item = &Change> + Clone,
    ) -> Option<Result<Verdicts, Error>> {
        let runtime = &self.env.runtime;
        let ((from, controller), failing_for) = {
            let (now, relay) = (runtime.now(), self.relay.lock());
            let is_awaited = changes
                .clone()
                .any(|it| matches!(it, Change::MarkBehind { .. } | Change::MarkNodeBehind { .. }));
            let forbearance = self.period() * if is_awaited { 0 } else { FORBEARANCE_PERIODS };
            let is_trusted = relay.failing_since.is_none_or(|since| now < since + forbearance);
            let contended = now < relay.contended_until || (now < relay.busy_until && is_trusted);
            (relay.ends.filter(|_| contended)?, now - relay.failing_since.unwrap_or(now))
        };
        // Puts wait for a behind record, and must not wait on the very node that is missing.
        let is_its_own = |disk| map.disk(disk).is_some_and(|disk| disk.node == controller);
        let suits = |change: &Change| match *change {
            Change::MarkBehind { disk, .. } if is_its_own(disk) => false,
            Change::MarkNodeBehind { node } if node == controller => false,
            _ => change.keeps() && change.level() <= map.active_level(),
        };
        if !changes.clone().all(suits) {
            return None;
        }

        tracing::debug!(path = "proposal-relayed");
        let request = Request::Propose(head, changes.cloned().collect());
        let (lane, frame) = (request.lane(), Call { from, to: controller, request }.encode());
        let [least, most] = TIMEOUT_PERIODS.map(|periods| self.period() * periods);
        let timeout = failing_for.clamp(least, most).max(MIN_TIMEOUT);
        let answer = runtime.within(timeout, self.env.transport.call(controller, lane, frame));
        let answer = answer.await.and_then(Result::ok).and_then(Response::decode);
        let Some(Ok(Reply::Verdicts(judged_by, verdicts))) = answer else {
            let mut relay = self.relay.lock();
            relay.contended_until = Instant::default();
            relay.failing_since.get_or_insert(runtime.now());
            return None;
        };
        {
            let mut relay = self.relay.lock();
            relay.failing_since = None;
            if runtime.now() < relay.contended_until {
                relay.contended_until = runtime.now() + CONTENTION_LASTS;
            }
        }
        Some(self.reach(judged_by).await.map(|()| verdicts))
    }

    /// Proposes the `changes` of a node that is at `head`. Gives a position that has them.
    pub async fn gather(&self, head: Position, changes: Vec<Change>) -> Result<Reply, Error> {
        self.reach(head).await?;
        let period_ns = self.period().as_nanos() as u64;
        let into_period_ns = self.env.runtime.now().0.as_nanos() as u64 % period_ns.max(1);
        self.env.runtime.sleep(Duration::from_nanos(period_ns - into_period_ns)).await;
        let verdicts = self.propose_each(changes).await?;
        Ok(Reply::Verdicts(self.head().0, verdicts))
    }

    /// Follows the log through `position`. It fails if the two nodes are not in one history, as
    /// after a restore from a backup, where a swap would have failed too.
    async fn reach(&self, position: Position) -> Result<(), Error> {
        let arrival = self.until(|map| map.epoch() >= position.epoch);
        if self.env.runtime.within(LONGEST_RETRY * 2 + self.period() * 20, arrival).await.is_none()
        {
            self.refresh().await?;
        }
        let (head, map) = self.head();
        if head.lineage == position.lineage && descends(&map, head, position) {
            return Ok(());
        }
        Err(Error::Unavailable("the controller's map is not of this node's history".into()))
    }
}
