//! Waiting for the seats beyond the quorum, and recording as behind those that take too long.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Change, DiskId, PartitionId};
use futures::future::{Either, select};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::calls::{Calls, News};
use crate::counters::Event;
use crate::message::{Refusal, Response};
use crate::policy::Cost;
use crate::route::{MAX_SEATS, Seat};
use crate::{Instant, Node};

/// The records that are being written. When a node dies, thousands of writes want the same few at
/// the same moment.
#[derive(Default)]
pub(crate) struct Absentees(Mutex<BTreeSet<(DiskId, PartitionId)>>);

/// The seats that a version has yet to reach, each with its refusal if it has given one.
pub(super) type Lacking = SmallVec<[(Seat, Option<Refusal>); MAX_SEATS]>;

/// The wait that begins when a quorum has a version, and some other seat does not.
pub(super) struct StragglerWait {
    /// When a member that is known to be slow or silent has had its time.
    short: Instant,
    /// When any other has.
    long: Instant,
    /// When to stop waiting for the registry as well, and to ask the members again.
    end: Instant,
    is_recording: bool,
}

impl StragglerWait {
    /// The quorum took `so_far`. When everything is slow, a record and the round that follows it
    /// only add to the load, so the rest get as long again.
    pub fn new(node: &Node, so_far: Duration, deadline: Instant) -> Self {
        let (limit, now) = (node.config.behind_after, node.now());
        let from = now + so_far.min(2 * limit) + node.queueing(now) * 2;
        let end = deadline.min(from + limit + node.config.quorum_timeout / 5);
        Self {
            short: end.min(from + limit / 4),
            long: end.min(from + limit),
            end,
            is_recording: false,
        }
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
        let mut refusals = lacking.iter().filter_map(|(_, refusal)| *refusal);
        let is_refused = refusals.clone().next().is_some();
        if let Some(stale) = refusals.find(|refusal| matches!(refusal, Refusal::Stale(_))) {
            return Err(stale);
        }
        if now < self.short && !is_refused {
            return Ok(answer(calls.next(self.short).await));
        }

        let latest = node.route(key)?;
        if latest.basis != calls.route.basis {
            return Err(Refusal::Stale(latest.basis));
        }
        // With the registry down, only the absentee's return can help.
        if now >= self.end {
            return Err(Refusal::Unreachable);
        }
        if is_refused || now >= self.long || lacking.iter().any(|it| is_suspect(calls, it.0)) {
            self.record(calls, lacking);
        }
        let alarm = if self.is_recording { self.end } else { self.long };
        let change = pin!(node.map_where(|map| map.epoch() > latest.map_epoch()));
        Ok(match select(pin!(calls.next(alarm)), change).await {
            Either::Left((news, _)) => answer(news),
            Either::Right(_) => None,
        })
    }

    fn record(&mut self, calls: &Calls, lacking: &Lacking) {
        let Calls { node, route, .. } = calls;
        if !std::mem::replace(&mut self.is_recording, true) {
            node.counters.note(Event::Behind);
        }
        for &(seat, refusal) in lacking {
            if refusal.is_none() {
                calls.tracker(seat, Cost::Stream).failed(node.now());
            }
            node.record_behind(route.disks[seat].disk, route.partition);
        }
    }
}

/// Whether `seat` has lately been silent, or too slow for a write.
fn is_suspect(calls: &Calls, seat: Seat) -> bool {
    calls.is_tripped(seat) || calls.tracker(seat, Cost::Stream).is_tripped()
}

fn answer(news: News) -> Option<(Seat, Response)> {
    match news {
        News::Answer(seat, response) => Some((seat, response)),
        News::Late | News::Alarm => None,
    }
}

impl Node {
    /// Starts recording that `disk` is behind. The caller watches the map for the outcome.
    fn record_behind(self: &Arc<Self>, disk: DiskId, partition: PartitionId) {
        if !self.absentees.0.lock().insert((disk, partition)) {
            return;
        }
        let node = self.clone();
        self.spawn(async move {
            if let Err(error) = node.propose(Change::MarkBehind { disk, partition }).await {
                tracing::debug!(%disk, %error, "not recorded as behind");
            }
            node.absentees.0.lock().remove(&(disk, partition));
        });
    }
}
