//! The one source of time for whatever destroys by age, or ends a lock.
//!
//! The nodes' [clocks](super::clock) may all follow one source, and that may go wrong. So each node
//! [counts](TimeCount) the time on its steady clock, saves the count, and after a restart takes what the
//! others have counted meanwhile. Whatever destroys waits for both the clocks and the counts of most nodes.
//!
//! The count begins with the cluster, and stands still while most nodes are off. Only an operator
//! [moves it](Node::accept_time). Deleting late is always allowed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cairn_map::{Day, Level, Rule};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::clock::{CLOCKS, ClusterTime, MANY_CLOCKS, MAX_LEAD_MS};
use crate::message::{Reply, Request, TimeCount, Withheld};
use crate::{Config, Error, Instant, Node, OperationError};

/// A count that is this close to the clocks has nothing to learn from other nodes.
const IN_STEP_MS: u64 = 250;
const NODES_AT_ONCE: usize = 256;
/// The counts of all nodes are kept for so long for each of them. That bounds a node's calls for counts
/// in a cluster of any size.
const CENSUS_LASTS_FOR_EACH_NODE: Duration = Duration::from_millis(100);

/// A time that has surely come. Only [`Node::trusted_time`] makes one.
#[derive(Debug, Clone, Copy)]
pub struct TrustedTime {
    now_ms: u64,
    day: Day,
    withheld: Option<Withheld>,
}

impl TrustedTime {
    /// Whether `time_ms`, which counts from 1970, has come for what has the date `date_ms`.
    pub fn has_reached(self, time_ms: u64, date_ms: u64) -> bool {
        time_ms <= self.for_date_ms(date_ms)
    }

    fn for_date_ms(self, date_ms: u64) -> u64 {
        self.now_ms.saturating_sub(self.withheld.map_or(0, |it| it.error_ms(date_ms)))
    }

    /// The least age of what has this date.
    pub fn age_of(self, date_ms: u64) -> Duration {
        Duration::from_millis(self.for_date_ms(date_ms).saturating_sub(date_ms))
    }

    /// The [agreed](Node::agreed_day) length of a lifecycle rule's day.
    pub fn day(self) -> Day {
        self.day
    }

    /// How long the present day has left.
    pub fn until_midnight(self) -> Duration {
        Duration::from_millis(self.day.midnight_after(self.now_ms, 0) - self.now_ms)
    }
}

/// What came of reading the clocks.
#[derive(Debug, Clone, Copy)]
pub(super) struct Reading {
    pub time: ClusterTime,
    pub at: Instant,
    /// Whether another node then told a count.
    pub has_heard_a_count: bool,
}

/// What an operator knows of the clocks while the cluster took writes, since the last acceptance. No node
/// can know it: a pause of the machines stops all their clocks, and leaves no trace.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PastClocks {
    /// The count may only go back.
    Unknown,
    /// Most were never behind the true time, so no date is too early.
    Right,
    /// They may have been. This takes [`Level::FOURTH`], as other nodes must learn of it.
    Behind,
}

/// What the other nodes' counts are asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// This node's is out of step with the clocks. Any answer may help.
    Learn,
    /// Most nodes must answer.
    Destroy,
}

/// What one node knows of the time.
#[derive(Default)]
pub struct Calendar {
    count: Mutex<Option<(TimeCount, Instant)>>,
    last: Mutex<Option<Reading>>,
    /// The other nodes' counts when most last answered, and when that was.
    census: Mutex<Option<(Vec<TimeCount>, Instant)>>,
    /// Locked while they are asked for whatever destroys. It has when that last failed.
    for_destroying: tokio::sync::Mutex<Option<Instant>>,
    /// Whether this process has found the cluster to be new.
    may_begin: AtomicBool,
    /// The count should be saved now.
    moved: Notify,
    /// The last reading that a write asked for, and when it began. It is locked meanwhile.
    pub(super) for_dates: tokio::sync::Mutex<Option<(Reading, Instant)>>,
}

impl Node {
    /// Reads the clocks of a few nodes, and holds them against this node's count.
    pub async fn check_time(self: &Arc<Self>) -> Result<ClusterTime, Error> {
        let clocks = if self.time_count().is_current { CLOCKS } else { MANY_CLOCKS };
        Ok(self.read_time(clocks).await?.time)
    }

    /// The same, and holds them against the counts of most nodes too.
    pub async fn trusted_time(self: &Arc<Self>) -> Result<TrustedTime, Error> {
        let obeys = |rule| self.peek_map().obeys(rule);
        let day = self.agreed_day().await;
        let shown = self.check_time().await?;
        let shown_ms = shown.earliest_ms;
        let now_ms = if !obeys(Rule::ExpiryByClusterTime) || !obeys(Rule::RetentionByClusterTime) {
            self.env.runtime.wall_ms()
        } else if !obeys(Rule::ExpiryByTheCount) {
            shown_ms
        } else {
            shown_ms.min(self.sure_time_ms(shown).await?)
        };
        Ok(TrustedTime { now_ms, day, withheld: self.time_count().withheld })
    }

    /// What most nodes have counted. This node alone may have run on while they were paused, and they
    /// may since have dated writes by clocks that had stood still.
    async fn sure_time_ms(self: &Arc<Self>, shown: ClusterTime) -> Result<u64, Error> {
        if self.count_request().is_none() {
            return Ok(self.time_count().sure_ms.unwrap_or(0));
        }
        let asked = self.now();
        let mut failed = self.calendar.for_destroying.lock().await;
        // Those that have waited must not each try in vain.
        if *failed > Some(asked) {
            return Err(Error::Unavailable);
        }
        let others = self.others_counts(shown, Purpose::Destroy).await;
        let nodes = self.peek_map().node_count();
        if others.len() < nodes / 2 {
            *failed = Some(self.now());
            return Err(Error::Unavailable);
        }
        self.change_count(|count| count.learn(&others, nodes, shown.latest_ms));
        Ok(self.time_count().reached_by_most(&others, nodes).unwrap_or(0))
    }

    /// No earlier than the present, unless most clocks have stood still. It costs no call.
    pub fn latest_time_ms(&self) -> u64 {
        let (own_ms, count) = (self.env.runtime.wall_ms(), self.time_count());
        let shown_ms = self.last_shown().map_or(own_ms, |it| it.latest_ms);
        if count.is_far_beyond(shown_ms) { own_ms.max(count.dating_ms) } else { shown_ms }
    }

    /// The count as of now.
    pub fn time_count(&self) -> TimeCount {
        let kept = *self.calendar.count.lock();
        kept.map(|(count, at)| count.after(self.whole_ms() - at)).unwrap_or_default()
    }

    /// What the clocks would show now, by their last reading.
    pub fn last_shown(&self) -> Option<ClusterTime> {
        self.calendar.last.lock().map(|it| it.time.after(self.now() - it.at))
    }

    /// Why an operator should look at the clocks, by their last reading.
    pub fn time_problem(&self) -> Option<String> {
        let (time, count) = (self.last_shown()?, self.time_count());
        let span = |ms: u64| format!("{} h {} min", ms / 3_600_000, ms / 60_000 % 60);
        let what = match count.sure_ms {
            _ if time.is_split() => {
                return Some("half of the clocks in reach are far from the rest; set them".into());
            }
            _ if count.is_far_beyond(time.latest_ms) => format!(
                "the clocks are {} behind the cluster's count of the time, so puts are refused",
                span(count.dating_ms - time.latest_ms)
            ),
            Some(sure_ms) if time.earliest_ms <= sure_ms.saturating_add(MAX_LEAD_MS) => {
                return None;
            }
            Some(sure_ms) => format!(
                "the cluster's count of the time is {} behind the clocks, as after an outage of most \
                 nodes, so expiry and the ends of locks are that late",
                span(time.earliest_ms - sure_ms)
            ),
            None => "it has no count of the time, so nothing expires and no lock ends".into(),
        };
        Some(format!("{what}; put the clocks right or, if they are, run `cairn admin accept-time`"))
    }

    /// Goes on from a count that was saved, before an outage of unknown length.
    pub fn resume_time_count(&self, saved: TimeCount) {
        self.change_count(|it| *it = TimeCount { is_current: false, ..saved });
    }

    /// The cluster has never held an object, so its count may begin at whatever the clocks show.
    pub fn let_time_count_begin(&self) {
        self.calendar.may_begin.store(true, Relaxed);
        self.calendar.moved.notify_one();
    }

    /// Done when the count should be saved ahead of its turn.
    pub async fn until_time_count_moves(&self) {
        self.calendar.moved.notified().await;
    }

    /// Takes in a count that an operator has set through another node.
    pub fn take_time_count(&self, accepted: TimeCount) {
        self.change_count(|it| *it = accepted.max(*it));
        *self.calendar.census.lock() = None;
        *self.calendar.last.lock() = None;
        self.calendar.moved.notify_one();
    }

    /// The latest time that a node of level 3 may believe.
    pub fn time_limit_ms(&self) -> Option<u64> {
        Some(self.time_count().sure_ms?.saturating_add(MAX_LEAD_MS))
    }

    /// What [`accept_time`](Self::accept_time) would move the count to.
    pub async fn time_to_accept(self: &Arc<Self>) -> Result<u64, OperationError> {
        let time = self.read_time(MANY_CLOCKS).await.ok().map(|it| it.time);
        Ok(time.filter(|it| !it.is_split()).ok_or(OperationError::UnknownTime)?.earliest_ms)
    }

    /// Moves the count to what most clocks show, unless that is far from what the operator has `seen_ms`.
    /// Below [`Level::FOURTH`] no other node can be told.
    ///
    /// False if nothing was done, as that could age what was written while the `past` clocks were behind.
    pub async fn accept_time(
        self: &Arc<Self>,
        seen_ms: Option<u64>,
        past: PastClocks,
    ) -> Result<bool, OperationError> {
        let (told, asked) = (self.tell_every_node(None).await?, self.now());
        let (time_ms, at) = (self.time_to_accept().await?, self.now());
        if seen_ms.is_some_and(|it| it.abs_diff(time_ms) > MAX_LEAD_MS) {
            return Err(OperationError::TimeHasChanged);
        }
        let told = Vec::from_iter(told.into_iter().map(|it| it.after(at - asked)));
        let (mut known, nodes) = (self.time_count(), told.len() + 1);
        known.learn(&told, nodes, time_ms);
        let sure_ms = known.reached_by_most(&told, nodes);
        let count = TimeCount { sure_ms, ..known };
        let accepted = match past {
            PastClocks::Behind if self.may_send(&Request::TimeCount(None)) => {
                count.accepting_for_new_writes(time_ms)
            }
            PastClocks::Unknown | PastClocks::Behind if count.leap_ms(time_ms).is_some() => {
                return Ok(false);
            }
            _ => count.accepting(time_ms),
        };
        tracing::warn!(path = "time-accepted", "an operator has accepted the clocks' time");
        self.take_time_count(accepted.after(self.now() - at));
        self.tell_every_node(Some(self.time_count())).await.map(|_| true)
    }

    /// Gives the other nodes' counts. Most must answer, so that the next acceptance hears of this one.
    /// The rest ask for it when they find their counts at odds with the clocks.
    async fn tell_every_node(
        self: &Arc<Self>,
        accepted: Option<TimeCount>,
    ) -> Result<Vec<TimeCount>, OperationError> {
        if !self.may_send(&Request::TimeCount(None)) {
            return Ok(Vec::new());
        }
        let peers = Vec::from_iter(self.map().node_ids().filter(|&it| it != self.id));
        let least = peers.len().div_ceil(2);
        let tell = |peer| async move {
            let call = self.call(peer, Request::TimeCount(accepted));
            count_in(self.env.runtime.within(self.config.quorum_timeout, call).await?.ok()?)
        };
        let answers = futures::stream::iter(peers).map(tell).buffered(NODES_AT_ONCE);
        let counts = Vec::from_iter(answers.collect::<Vec<_>>().await.into_iter().flatten());
        (counts.len() >= least).then_some(counts).ok_or(OperationError::Unratified)
    }

    /// Reads up to so many clocks, and the others' counts if this node's is out of step with them.
    pub(super) async fn read_time(self: &Arc<Self>, clocks: usize) -> Result<Reading, Error> {
        let clocks_ms = self.read_clocks(clocks).await?;
        let (time, at, own) = (ClusterTime::of(&clocks_ms), self.now(), self.time_count());
        let is_in_step = own.bears_out(time.latest_ms)
            && own.sure_ms.is_some_and(|it| it.abs_diff(time.earliest_ms) <= IN_STEP_MS);
        let others =
            if is_in_step { Vec::new() } else { self.others_counts(time, Purpose::Learn).await };
        // Two clocks that stood still in the outage may be all that answer at first.
        let agreeing = clocks_ms.iter().filter(|it| it.abs_diff(time.earliest_ms) <= MAX_LEAD_MS);
        let nodes = self.peek_map().node_count();
        let is_of_most = agreeing.count() > nodes.min(MANY_CLOCKS) / 2;
        let reading =
            Reading { time, at, has_heard_a_count: others.iter().any(|it| it.sure_ms.is_some()) };
        let last = self.calendar.last.lock().replace(reading);
        let shown = time.after(self.now() - at);
        // Below that level no node says whether it has kept running.
        let were_most_off = self.may_send(&Request::TimeCount(None))
            && others.iter().filter(|it| it.is_current).count() <= nodes / 2;
        self.change_count(|count| {
            let before = *count;
            count.learn(&others, nodes, shown.latest_ms);
            if count.sure_ms.is_none() && self.calendar.may_begin.load(Relaxed) {
                *count = TimeCount::at(shown.earliest_ms);
            }
            if !time.is_split() {
                count
                    .allow_for_drift(shown.latest_ms, last.map_or(Duration::ZERO, |it| at - it.at));
                if !count.is_current && is_of_most {
                    count.dating_ms = count.dating_ms.max(shown.earliest_ms);
                    count.is_current = true;
                }
            }
            let is_new = before.sure_ms.is_none() && count.sure_ms.is_some();
            if were_most_off && count.is_current && !before.is_current && !is_new {
                count.note_restart();
                self.calendar.moved.notify_one();
            }
        });
        Ok(reading)
    }

    /// How other nodes are asked for their counts, if they can be yet.
    fn count_request(&self) -> Option<fn() -> Request> {
        match self.peek_map().active_level() {
            level if level >= Level::FOURTH => Some(|| Request::TimeCount(None)),
            Level::THIRD => Some(|| Request::TimeLimit),
            _ => None,
        }
    }

    /// Those of the nodes that answer, as of now.
    async fn others_counts(
        self: &Arc<Self>,
        shown: ClusterTime,
        purpose: Purpose,
    ) -> Vec<TimeCount> {
        let Some(request) = self.count_request() else { return Vec::new() };
        let (level, nodes) = (self.peek_map().active_level(), self.peek_map().node_count());
        let is_fresh = |at| self.now() - at < CENSUS_LASTS_FOR_EACH_NODE * nodes as u32;
        let kept = self.calendar.census.lock().clone().filter(|it| is_fresh(it.1));
        let mut counts = match kept {
            Some((counts, at)) => counts.into_iter().map(|it| it.after(self.now() - at)).collect(),
            None => self.take_census(request, purpose).await,
        };
        let acceptance = self.time_count().acceptance;
        if level == Level::THIRD && acceptance > 0 {
            // Nothing tells whether the operator has been to those nodes too.
            for count in &mut counts {
                let sure_ms = count.sure_ms.map(|it| it.min(shown.latest_ms));
                *count = TimeCount { acceptance, sure_ms, ..*count };
            }
        }
        counts
    }

    /// Asks every other node. A sample would sooner or later be mostly of a few that have run ahead.
    async fn take_census(
        self: &Arc<Self>,
        request: fn() -> Request,
        purpose: Purpose,
    ) -> Vec<TimeCount> {
        let peers = Vec::from_iter(self.map().node_ids().filter(|&it| it != self.id));
        let (most, began) = (peers.len().div_ceil(2), self.now());
        let least = if purpose == Purpose::Destroy { most } else { 1 };
        let ask = |peer| async move { count_in(self.call(peer, request()).await.ok()?) };
        let mut answers = FuturesUnordered::from_iter(peers.into_iter().map(ask));
        let (mut heard, mut in_step) = (Vec::new(), 0);
        while purpose == Purpose::Learn || in_step < most {
            let Config { quorum_timeout, behind_after, .. } = self.config;
            let limit = if heard.len() < least { quorum_timeout } else { behind_after };
            let left = limit.saturating_sub(self.now() - began);
            let Some(Some(answer)) = self.env.runtime.within(left, answers.next()).await else {
                break;
            };
            let both_ms = answer.and_then(|it| it.sure_ms).zip(self.time_count().sure_ms);
            in_step += usize::from(both_ms.is_some_and(|(a, b)| a.abs_diff(b) <= IN_STEP_MS));
            heard.extend(answer.map(|it| (it, self.now())));
        }
        let counts = Vec::from_iter(heard.into_iter().map(|(it, at)| it.after(self.now() - at)));
        if counts.len() >= most {
            *self.calendar.census.lock() = Some((counts.clone(), self.now()));
        }
        counts
    }

    fn change_count(&self, change: impl FnOnce(&mut TimeCount)) {
        let (mut kept, now) = (self.calendar.count.lock(), self.whole_ms());
        let mut count = kept.map(|(count, at)| count.after(now - at)).unwrap_or_default();
        change(&mut count);
        *kept = Some((count, now));
    }

    /// The steady clock, cut so that the count loses no fractions from one reading to the next.
    fn whole_ms(&self) -> Instant {
        Instant(Duration::from_millis(self.now().0.as_millis() as u64))
    }
}

fn count_in(reply: Reply) -> Option<TimeCount> {
    match reply {
        Reply::TimeCount(count) => Some(count),
        Reply::TimeLimit(limit_ms) => {
            let sure_ms = limit_ms.map(|it| it.saturating_sub(MAX_LEAD_MS));
            Some(TimeCount { sure_ms, ..TimeCount::default() })
        }
        _ => None,
    }
}
