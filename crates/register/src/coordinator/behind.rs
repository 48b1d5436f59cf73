//! Waiting for the seats beyond the quorum, and recording as behind those that take too long.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{BucketId, Change, DiskId, Level, NodeId, PartitionId};
use futures::future::{Either, select};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::calls::{CallEvent, Calls};
use crate::counters::Event;
use crate::key::{Kind, Parsed};
use crate::message::{Refusal, Request, Response};
use crate::policy::{Cost, StragglerDeadlines};
use crate::route::{MAX_SEATS, Seat};
use crate::{Instant, Registers};

/// Each record starts all of a disk's writes over, and the next is made only once one of them has been
/// flushed again. So for a disk with many partitions, a silent node is recorded whole after so many.
const RECORDS_OF_AN_OUTAGE: usize = 2;
const MANY_PARTITIONS: usize = 16;

/// The records that are being written. When a node dies, thousands of writes want the same few at
/// the same moment.
#[derive(Default)]
pub struct PendingRecords {
    disks: Mutex<BTreeSet<(DiskId, PartitionId)>>,
    nodes: Mutex<BTreeSet<NodeId>>,
}

/// The names whose claims have lately lost their epoch, each with when that is forgotten.
///
/// A member that is recorded as behind begins an epoch to catch up, and a claim must be chosen and
/// committed within one. So a claim that kept giving up on a slow member would never end.
#[derive(Default)]
pub struct InterruptedClaims(Mutex<BTreeMap<(BucketId, Vec<u8>), Instant>>);

/// The seats that a version has yet to reach, each with its refusal if it has given one.
pub type Lacking = SmallVec<[(Seat, Option<Refusal>); MAX_SEATS]>;

/// The wait that begins when a quorum has a version, and some other seat does not.
pub struct StragglerWait<'a> {
    coordinator: &'a Arc<Registers>,
    deadlines: StragglerDeadlines,
    is_recording: bool,
    /// That of the whole request, until the wait has been extended.
    extensible_until: Option<Instant>,
}

impl<'a> StragglerWait<'a> {
    /// Begins once a quorum has answered, which took `quorum_took`.
    pub fn new(coordinator: &'a Arc<Registers>, quorum_took: Duration, deadline: Instant) -> Self {
        let (node, now) = (&coordinator.node, coordinator.node.now());
        let backlog_wait = node.admission.reads.backlog_wait(now);
        let deadlines =
            StragglerDeadlines::new(&node.config, quorum_took, backlog_wait, now, deadline);
        Self { coordinator, deadlines, is_recording: false, extensible_until: Some(deadline) }
    }

    /// What is waited for is the commit of a streamed body.
    pub fn allow_for_body(&mut self, quorum_took: Duration, deadline: Instant) {
        self.deadlines.allow_for_body(&self.coordinator.node.config, quorum_took, deadline);
    }

    /// Whether the [next](Self::next) wait may end in a record.
    pub fn may_record(&self, lacking: &Lacking) -> bool {
        self.coordinator.node.now() >= self.deadlines.suspect
            || lacking.iter().any(|(_, refusal)| refusal.is_some())
    }

    /// The next answer, or `None` if the caller should look again at who is `lacking`.
    ///
    /// Once a record is made the request starts over under it, so that the members which hold the
    /// version know of the record too, and keep a restored registry from forgetting it.
    pub async fn next(
        &mut self,
        calls: &mut Calls,
        key: &[u8],
        lacking: &Lacking,
    ) -> Result<Option<(Seat, Response)>, Refusal> {
        let (node, now) = (calls.node.clone(), calls.node.now());
        let StragglerDeadlines { suspect, healthy, record } = self.deadlines;
        let mut refusals = lacking.iter().filter_map(|(_, refusal)| *refusal);
        let is_refused = refusals.clone().next().is_some();
        if let Some(stale) = refusals.find(|refusal| matches!(refusal, Refusal::Stale(_))) {
            return Err(stale);
        }
        if !self.may_record(lacking) {
            return Ok(answer(calls.next(suspect).await));
        }

        let latest = node.route(key)?;
        if latest.basis != calls.route.basis {
            return Err(Refusal::Stale(latest.basis));
        }
        // With the registry down, only the absentee's return can help.
        if now >= record {
            return Err(Refusal::Unreachable);
        }
        if is_refused || now >= healthy || lacking.iter().any(|it| is_suspect(calls, it.0)) {
            let may_answer = !is_refused && !lacking.iter().any(|it| calls.is_tripped(it.0));
            if may_answer && self.extend_for_claim(key) {
                return Ok(None);
            }
            // This record is about to end the claim's epoch.
            if Kind::Claim.is_kind_of(key) && latest.versioning.has_versions() {
                self.coordinator.note_interrupted_claim(key);
            }
            self.record(calls, lacking);
        }
        let alarm = if self.is_recording { record } else { healthy };
        let change = pin!(node.map_where(|map| map.epoch() > latest.map_epoch()));
        Ok(match select(pin!(calls.next(alarm)), change).await {
            Either::Left((event, _)) => answer(event),
            Either::Right(_) => None,
        })
    }

    /// Gives the stragglers a quarter of the timeout more, once, if a claim on `key` has been interrupted.
    fn extend_for_claim(&mut self, key: &[u8]) -> bool {
        let (node, now) = (&self.coordinator.node, self.coordinator.node.now());
        let extra = node.config.quorum_timeout / 4;
        let is_due = |&deadline: &Instant| {
            let claims = self.coordinator.interrupted_claims.0.lock();
            let until = Parsed::of(key).and_then(|it| claims.get(&(it.bucket, it.name.into())));
            // There must still be time to record them.
            until.is_some_and(|&until| now < until) && now + 2 * extra <= deadline
        };
        let Some(deadline) = self.extensible_until.take().filter(is_due) else { return false };
        let zero = Duration::ZERO;
        self.deadlines = StragglerDeadlines::new(&node.config, zero, zero, now + extra, deadline);
        true
    }

    fn record(&mut self, calls: &Calls, lacking: &Lacking) {
        let Calls { node, route, .. } = calls;
        if !std::mem::replace(&mut self.is_recording, true) {
            node.counters.note(Event::Behind);
        }
        for &(seat, refusal) in lacking {
            if refusal.is_none() {
                calls.breaker(seat, Cost::Stream).trip(node.now());
            }
            self.coordinator.record_behind(route.disks[seat].disk, route.partition);
            if matches!(refusal, None | Some(Refusal::Unreachable)) {
                self.coordinator.record_node_if_silent(route.disks[seat].node);
            }
        }
    }
}

/// Whether `seat` has lately been silent, or too slow for a write.
fn is_suspect(calls: &Calls, seat: Seat) -> bool {
    calls.is_tripped(seat) || calls.breaker(seat, Cost::Stream).is_tripped()
}

fn answer(event: CallEvent) -> Option<(Seat, Response)> {
    match event {
        CallEvent::Answer(seat, response) => Some((seat, response)),
        CallEvent::Late | CallEvent::Alarm => None,
    }
}

impl Registers {
    /// Notes that a claim on `key` has lost its epoch, is about to, or was left unfinished.
    pub(super) fn note_interrupted_claim(&self, key: &[u8]) {
        let (now, mut claims) = (self.node.now(), self.interrupted_claims.0.lock());
        claims.retain(|_, until| now < *until);
        let until = now + 2 * self.node.config.quorum_timeout;
        claims.extend(Parsed::of(key).map(|it| ((it.bucket, it.name.into()), until)));
    }

    /// Starts recording that `disk` is behind. The caller watches the map for the outcome.
    fn record_behind(self: &Arc<Self>, disk: DiskId, partition: PartitionId) {
        if !self.pending_records.disks.lock().insert((disk, partition)) {
            return;
        }
        let coordinator = self.clone();
        self.node.spawn(async move {
            if let Err(error) =
                coordinator.node.propose(Change::MarkBehind { disk, partition }).await
            {
                tracing::debug!(%disk, %error, "not recorded as behind");
            }
            coordinator.pending_records.disks.lock().remove(&(disk, partition));
        });
    }

    /// Starts recording all of `peer` as behind, if it ignores a call that needs no disk. Partition by
    /// partition, a lost rack takes thousands of records, and a write waits for each.
    fn record_node_if_silent(self: &Arc<Self>, peer: NodeId) {
        if !self.seems_to_have_an_outage(peer) || !self.pending_records.nodes.lock().insert(peer) {
            return;
        }
        let coordinator = self.clone();
        self.node.spawn(async move {
            let node = &coordinator.node;
            let call = node.call(peer, Request::Clock);
            let answer = node.env.runtime.within(node.config.behind_after / 2, call).await;
            let is_silent = matches!(answer, None | Some(Err(Refusal::Unreachable)));
            // A refusal would cost a read of the registry.
            if is_silent && node.peek_map().may_mark_node_behind(peer) {
                let outcome = node.propose(Change::MarkNodeBehind { node: peer }).await.map(drop);
                tracing::debug!(path = "node-behind", %peer, ?outcome);
            }
            coordinator.pending_records.nodes.lock().remove(&peer);
        });
    }

    /// Whether more than one disk of `peer` is recorded as behind or about to be, or a large one in
    /// several partitions, and the map can record them all at once.
    fn seems_to_have_an_outage(&self, peer: NodeId) -> bool {
        let (map, pending) = (self.node.peek_map(), self.pending_records.disks.lock());
        let is_pending =
            |disk| pending.range((disk, PartitionId(0))..).next().is_some_and(|it| it.0 == disk);
        let behind = map.disks_of(peer).filter(|it| !it.behind.is_empty() || is_pending(it.id));
        let keeps_missing = map.disks_of(peer).any(|disk| {
            disk.behind.len() >= RECORDS_OF_AN_OUTAGE && disk.partitions.len() > MANY_PARTITIONS
        });
        peer != self.node.id
            && map.active_level() >= Level::FOURTH
            && (behind.count() > 1 || keeps_missing)
    }
}
