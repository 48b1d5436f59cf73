//! The one source of time for whatever destroys by age, or ends a lock.
//!
//! It is the lower median of several nodes' [clocks](super::clock). But they may all follow one source,
//! and that may go wrong. So each node also counts the time on its steady clock, and goes by that count
//! until a leap ahead has lasted for a day. Deleting late is always allowed.
//!
//! The count is saved, and stands still while the node is off. So a long absence looks like a leap,
//! unless other nodes have counted through it.
//!
//! The count follows clocks that go back. But a date from those would soon seem old, so for a day a node
//! also remembers the time that they have left, and [takes no date](Node::date_by) from them. That time is
//! saved with the count.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use cairn_map::{Day, Rule};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::clock::{CLOCKS, ClusterTime, MANY_CLOCKS, MAX_LEAD_MS, medians};
use crate::message::{Reply, Request, TimeLimit};
use crate::{Error, Instant, Node};

/// The clocks may gain [`MAX_LEAD_MS`] a day on the steady clock, which is one part in so many.
const DRIFT: u64 = Day::REAL.0.as_millis() as u64 / MAX_LEAD_MS;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// For so long, clocks that have borne out a leap ahead are not asked again.
const CONFIRMATION_LASTS: Duration = Duration::from_secs(10);

/// For the operator.
pub const LEAP_WARNING: &str = "the nodes' clocks have leapt ahead, or most nodes were off, so \
     for a day expiry and locks do not count that time; check the clocks now";

/// A time that has surely come. Only [`Node::trusted_time`] makes one.
#[derive(Debug, Clone, Copy)]
pub struct TrustedTime {
    now_ms: u64,
    day: Day,
    is_held_back: bool,
}

impl TrustedTime {
    /// `time_ms` counts from 1970.
    pub fn has_reached(self, time_ms: u64) -> bool {
        time_ms <= self.now_ms
    }

    /// The least age of what has this date.
    pub fn age_of(self, date_ms: u64) -> Duration {
        Duration::from_millis(self.now_ms.saturating_sub(date_ms))
    }

    /// The [agreed](Node::agreed_day) length of a lifecycle rule's day.
    pub fn day(self) -> Day {
        self.day
    }

    pub fn until_midnight(self) -> Duration {
        Duration::from_millis(self.day.midnight_after(self.now_ms, 0) - self.now_ms)
    }

    /// Whether the clocks show a later time, which is not believed yet.
    pub fn is_held_back(self) -> bool {
        self.is_held_back
    }
}

/// A node's own count of the time, as of some moment. Times are in milliseconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeCount {
    /// This time has come.
    trusted_ms: u64,
    /// Clocks that show a later time than this have leapt.
    limit_ms: u64,
    leap: Option<Leap>,
    anchor: Option<Anchor>,
    /// A count may have begun in a leap. It vouches for no time until it has lasted as long as one must.
    proven_in: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Leap {
    /// The least that the clocks have shown since, counted on to the present. Only this will be
    /// believed, so a further leap gets a wait of its own.
    time_ms: u64,
    lasted: Duration,
}

/// A time that was once trusted. It does not follow clocks that leap back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Anchor {
    /// Counted on to the present, from when the clocks last bore it out.
    time_ms: u64,
    lapses_in: Duration,
}

impl TimeCount {
    fn up_to(limit_ms: u64) -> Self {
        let trusted_ms = limit_ms.saturating_sub(MAX_LEAD_MS);
        Self { trusted_ms, limit_ms, leap: None, anchor: None, proven_in: Duration::ZERO }
    }

    fn believe_up_to(&mut self, limit_ms: u64) {
        *self = Self { anchor: self.anchor, proven_in: self.proven_in, ..Self::up_to(limit_ms) };
    }

    fn after(self, elapsed: Duration) -> Self {
        let later = |time_ms: u64| time_ms.saturating_add(elapsed.as_millis() as u64);
        let drift_ms = if self.leap.is_some() { 0 } else { elapsed.as_millis() as u64 / DRIFT };
        Self {
            trusted_ms: later(self.trusted_ms),
            limit_ms: later(self.limit_ms).saturating_add(drift_ms),
            leap: self
                .leap
                .map(|it| Leap { time_ms: later(it.time_ms), lasted: it.lasted + elapsed }),
            anchor: self
                .anchor
                .filter(|it| elapsed < it.lapses_in)
                .map(|it| Anchor { time_ms: later(it.time_ms), lapses_in: it.lapses_in - elapsed }),
            proven_in: self.proven_in.saturating_sub(elapsed),
        }
    }

    /// Takes in a reading of the clocks. A leap is believed once it has lasted for `wait`.
    fn observe(&mut self, ClusterTime { earliest_ms, latest_ms }: ClusterTime, wait: Duration) {
        if let Some(leap) = self.leap.filter(|it| it.lasted >= wait) {
            self.believe_up_to(leap.time_ms.saturating_add(MAX_LEAD_MS));
        }
        // Clocks that are put back must not be free to leap again.
        self.limit_ms = self.limit_ms.min(latest_ms.saturating_add(MAX_LEAD_MS));
        if earliest_ms <= self.limit_ms {
            (self.trusted_ms, self.leap) = (earliest_ms, None);
        } else {
            let leap =
                self.leap.get_or_insert(Leap { time_ms: earliest_ms, lasted: Duration::ZERO });
            leap.time_ms = leap.time_ms.min(earliest_ms);
        }
        if self.before_leap_back_ms(earliest_ms).is_none() {
            // The count stays behind for a day after clocks have returned from a leap back.
            let kept_ms = self.anchor.map_or(0, |it| it.time_ms).min(earliest_ms);
            self.anchor = Some(Anchor { time_ms: kept_ms.max(self.trusted_ms), lapses_in: wait });
        }
    }

    /// The time that a clock has left, if it has leapt back to show `shown_ms`.
    fn before_leap_back_ms(self, shown_ms: u64) -> Option<u64> {
        self.anchor.map(|it| it.time_ms).filter(|&it| shown_ms.saturating_add(MAX_LEAD_MS) < it)
    }
}

/// What one node knows of the time.
#[derive(Default)]
pub struct Calendar {
    count: Mutex<Option<(TimeCount, Instant)>>,
    /// The upper median that was last read, less what the steady clock showed then; or 0.
    latest_origin_ms: AtomicU64,
    /// The same, from the last reading that was neither split nor outvoted. It is not saved, so no outage
    /// has set it back.
    agreed_origin_ms: AtomicU64,
    /// The time that many clocks last bore out, and when.
    confirmed: Mutex<Option<(u64, Instant)>>,
    warned_of_contest: Mutex<Option<Instant>>,
}

impl Node {
    /// Reads the clocks of a few nodes, and holds them against this node's count.
    pub async fn trusted_time(self: &Arc<Self>) -> Result<TrustedTime, Error> {
        let obeys = |rule| self.peek_map().obeys(rule);
        let day = self.agreed_day().await;
        let time = self.cluster_time().await?;
        let origin_ms = time.latest_ms.saturating_sub(self.now().0.as_millis() as u64);
        self.calendar.latest_origin_ms.store(origin_ms, Relaxed);
        let count = self.count_with(time, day.0.min(self.config.leap_wait)).await;
        if !time.is_split() && !self.is_outvoted(time.latest_ms).await {
            self.calendar.agreed_origin_ms.store(origin_ms, Relaxed);
        }
        let now_ms = if !obeys(Rule::ExpiryByClusterTime) || !obeys(Rule::RetentionByClusterTime) {
            self.env.runtime.wall_ms()
        } else if !obeys(Rule::ExpiryWaitsOutLeaps) {
            time.earliest_ms
        } else {
            count.trusted_ms
        };
        Ok(TrustedTime { now_ms, day, is_held_back: count.leap.is_some() })
    }

    /// About what [`ClusterTime::latest_ms`] would be now, but for a leap back. It costs no call.
    pub fn latest_time_ms(&self) -> u64 {
        let own_ms = self.env.runtime.wall_ms();
        let shown_ms = self.counted_from(&self.calendar.latest_origin_ms).unwrap_or(own_ms);
        // The anchor has stood still for as long as this node was off.
        self.before_leap_back_ms(shown_ms).map_or(shown_ms, |it| it.max(own_ms))
    }

    fn counted_from(&self, origin_ms: &AtomicU64) -> Option<u64> {
        let origin_ms = origin_ms.load(Relaxed);
        (origin_ms != 0).then(|| origin_ms.saturating_add(self.now().0.as_millis() as u64))
    }

    /// The date of what is made now, given the clocks that were `heard`.
    ///
    /// There is none if the cluster's clocks have gone back and this node's has not. Either they have gone
    /// wrong, and their date would have things expire early, or they were put right, and its own is false.
    /// Nor is there one if they are split, unless this node's half is known to have kept time, or if the
    /// few that were heard have leapt ahead of the rest.
    pub async fn date_by(self: &Arc<Self>, heard: ClusterTime) -> Result<u64, Error> {
        let mut time = heard;
        if self.contests(time.latest_ms) {
            time = Box::pin(self.cluster_time()).await?;
            if self.contests(time.earliest_ms) {
                return Err(self.refuse_date(
                    "most clocks have gone back and this node's has not, so it refuses writes that \
                     need a date; put the wrong clocks right",
                ));
            }
        }
        if !time.is_split() {
            if self.is_outvoted(time.latest_ms).await {
                return Err(self.refuse_date(
                    "some clocks are far ahead of the rest, so this node refuses writes that they \
                     would date; put the wrong clocks right",
                ));
            }
            return Ok(time.latest_ms);
        }
        // The half that has leapt may have been put right, so this node does not overrule its own clock.
        let is_own = |it: &u64| it.abs_diff(self.env.runtime.wall_ms()) <= MAX_LEAD_MS;
        Box::pin(self.break_tie(time)).await.filter(is_own).ok_or_else(|| {
            self.refuse_date(
                "the clocks in reach are evenly split, so this node refuses writes that need a \
                 date; put the wrong clocks right, or start every node",
            )
        })
    }

    /// Whether most clocks are far behind `shown_ms`, or half are and the others may have leapt. They are
    /// asked only if it is far ahead of the count, which a wrong reading does not move ahead.
    async fn is_outvoted(self: &Arc<Self>, shown_ms: u64) -> bool {
        let is_behind = |time_ms: u64| time_ms.saturating_add(MAX_LEAD_MS) < shown_ms;
        if !self.time_count().is_some_and(|it| is_behind(it.trusted_ms))
            || !self.confirmed_ms().is_none_or(is_behind)
        {
            return false;
        }
        let Ok(time) = Box::pin(self.read_clocks(MANY_CLOCKS)).await else { return false };
        if time.is_split() && !self.has_later_half_kept_time(time) {
            return is_behind(time.earliest_ms);
        }
        *self.calendar.confirmed.lock() = Some((time.latest_ms, self.now()));
        is_behind(time.latest_ms)
    }

    fn confirmed_ms(&self) -> Option<u64> {
        let (time_ms, at) = (*self.calendar.confirmed.lock())?;
        let age = self.now() - at;
        (age < CONFIRMATION_LASTS).then(|| time_ms.saturating_add(age.as_millis() as u64))
    }

    /// Whether a clock that shows this has not leapt since the clocks last agreed.
    fn has_stayed(&self, shown_ms: u64) -> bool {
        let agreed_ms = self.counted_from(&self.calendar.agreed_origin_ms);
        agreed_ms.is_some_and(|it| it.abs_diff(shown_ms) <= MAX_LEAD_MS)
    }

    fn has_later_half_kept_time(&self, split: ClusterTime) -> bool {
        self.has_stayed(split.latest_ms) || self.has_leapt_back(split.earliest_ms)
    }

    /// The side of a `split` that has kept time, if the other is known to have leapt.
    async fn break_tie(self: &Arc<Self>, split: ClusterTime) -> Option<u64> {
        let ClusterTime { earliest_ms, latest_ms } = split;
        if self.has_later_half_kept_time(split) {
            return Some(latest_ms);
        } else if !self.has_stayed(earliest_ms) {
            return None;
        }
        // Too early a date destroys data, and both clocks of a machine stand still while it is
        // suspended. So the others' counts must deny the later time too.
        let (asked, limits) = (self.now(), self.time_limits().await);
        let now_ms = earliest_ms + (self.now() - asked).as_millis() as u64;
        let denies = |limit: &Option<TimeLimit>| limit.is_some_and(|it| it.limit_ms < latest_ms);
        (limits.len() >= 2 && limits.iter().all(denies)).then_some(now_ms)
    }

    /// The error for a write that the clocks leave in doubt. The log gives the `reason`.
    pub fn refuse_date(&self, reason: &str) -> Error {
        let mut warned = self.calendar.warned_of_contest.lock();
        if warned.is_none_or(|it| self.now() - it >= WARNING_INTERVAL) {
            *warned = Some(self.now());
            tracing::warn!(path = "date-contested", "{reason}");
        }
        Error::Unavailable
    }

    fn contests(&self, shown_ms: u64) -> bool {
        self.has_leapt_back(shown_ms) && !self.has_leapt_back(self.env.runtime.wall_ms())
    }

    /// Whether a clock that shows this is far behind a time that was trusted within the last day.
    pub fn has_leapt_back(&self, shown_ms: u64) -> bool {
        self.before_leap_back_ms(shown_ms).is_some()
    }

    /// That time.
    pub fn before_leap_back_ms(&self, shown_ms: u64) -> Option<u64> {
        self.time_count()?.before_leap_back_ms(shown_ms)
    }

    /// The count as of now. A new node has none until it has read the clocks.
    pub fn time_count(&self) -> Option<TimeCount> {
        self.calendar.count.lock().map(|(count, at)| count.after(self.whole_ms() - at))
    }

    /// Goes on from a count that was saved.
    pub fn resume_time_count(&self, saved: Option<TimeCount>) {
        *self.calendar.count.lock() = saved.map(|it| (it, self.whole_ms()));
    }

    /// The first count of a node that cannot ask for others, as it is upgraded from a release that kept none.
    /// That believed its clocks, so the time at which it last ran will do.
    pub fn count_for_upgrade(&self, last_ran_ms: Option<u64>) -> Option<TimeCount> {
        if self.may_send(&Request::TimeLimit) {
            return None;
        }
        let limit_ms = self.oldest_bucket_ms().max(last_ran_ms)?.saturating_add(MAX_LEAD_MS);
        let proven_in = self.config.lifecycle_day.0.min(self.config.leap_wait);
        Some(TimeCount { proven_in, ..TimeCount::up_to(limit_ms) })
    }

    pub fn time_limit(&self) -> Option<TimeLimit> {
        let count = self.time_count()?;
        Some(TimeLimit { limit_ms: count.limit_ms, is_proven: count.proven_in.is_zero() })
    }

    /// Those of this node and a few others, or none if they cannot be asked yet.
    async fn time_limits(self: &Arc<Self>) -> Vec<Option<TimeLimit>> {
        if !self.may_send(&Request::TimeLimit) {
            return Vec::new();
        }
        let reading = |reply| if let Reply::TimeLimit(it) = reply { Some(it) } else { None };
        self.poll(CLOCKS, || Request::TimeLimit, reading, self.time_limit(), |_, _| false).await
    }

    async fn count_with(self: &Arc<Self>, time: ClusterTime, wait: Duration) -> TimeCount {
        let is_believed = self.time_limit().is_some_and(|it| it.limit_ms >= time.earliest_ms);
        let limits = if is_believed { Vec::new() } else { self.time_limits().await };
        let proven =
            |limit: &Option<TimeLimit>| limit.filter(|it| it.is_proven).map(|it| it.limit_ms);
        let mut proven_ms = Vec::from_iter(limits.iter().map(proven));
        proven_ms.sort_unstable();
        let (mut kept, now) = (self.calendar.count.lock(), self.whole_ms());
        let mut count = match *kept {
            Some((count, at)) => count.after(now - at),
            None => {
                let limit_ms = self.first_limit_ms(time, &limits);
                TimeCount { proven_in: wait, ..TimeCount::up_to(limit_ms) }
            }
        };
        if let Some([Some(limit_ms), _]) = medians(&proven_ms)
            && limit_ms >= time.earliest_ms
        {
            count.believe_up_to(limit_ms);
        }
        let had_leapt = count.leap.is_some();
        count.observe(time, wait);
        if count.leap.is_some() && !had_leapt {
            tracing::warn!(path = "clocks-leapt", "{LEAP_WARNING}");
        }
        kept.insert((count, now)).0
    }

    /// Where a new count begins. It must not believe a leap that another node is waiting out.
    ///
    /// If all counts are lost, the oldest bucket's date stands in for them, as if the nodes had been
    /// off since. A newer one may be of this very leap.
    fn first_limit_ms(&self, time: ClusterTime, limits: &[Option<TimeLimit>]) -> u64 {
        let counted_ms = limits.iter().flatten().map(|it| it.limit_ms).min();
        let known_ms = self.oldest_bucket_ms().filter(|_| counted_ms.is_none());
        let start_ms = time.latest_ms.min(known_ms.unwrap_or(u64::MAX));
        start_ms.saturating_add(MAX_LEAD_MS).min(counted_ms.unwrap_or(u64::MAX))
    }

    fn oldest_bucket_ms(&self) -> Option<u64> {
        self.peek_map().buckets().map(|it| it.created_ms).filter(|&it| it > 0).min()
    }

    /// The steady clock, cut so that the count loses no fractions from one reading to the next.
    fn whole_ms(&self) -> Instant {
        Instant(Duration::from_millis(self.now().0.as_millis() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE_MS: u64 = 60_000;
    const DAY: u64 = 24 * 60;
    const YEAR: u64 = 365 * DAY;

    /// The clocks are ahead by so many minutes for so many, and are read once a minute. Gives how far
    /// ahead the trusted time is at the end.
    fn lead_after(steps: &[(u64, u64)]) -> u64 {
        let mut true_ms = 50 * YEAR * MINUTE_MS;
        let mut count = TimeCount::up_to(true_ms + steps[0].0 * MINUTE_MS + MAX_LEAD_MS);
        for &(ahead, minutes) in steps {
            for _ in 0..minutes {
                true_ms += MINUTE_MS;
                count = count.after(Duration::from_millis(MINUTE_MS));
                let shown_ms = true_ms + ahead * MINUTE_MS;
                count.observe(
                    ClusterTime { earliest_ms: shown_ms, latest_ms: shown_ms },
                    Day::REAL.0,
                );
            }
        }
        (count.trusted_ms - true_ms) / MINUTE_MS
    }

    #[test]
    fn each_leap_is_believed_only_once_it_has_lasted_for_a_day() {
        assert_eq!(lead_after(&[(0, 1), (YEAR, DAY)]), 0);
        assert_eq!(lead_after(&[(0, 1), (YEAR, DAY + 1)]), YEAR);
        assert_eq!(lead_after(&[(0, 1), (20, DAY - 1), (YEAR, DAY)]), 20);
        assert_eq!(lead_after(&[(0, 1), (20, DAY - 1), (YEAR, 2 * DAY)]), YEAR);
        assert_eq!(lead_after(&[(0, 1), (YEAR, DAY - 1), (0, 1), (YEAR, DAY)]), 0);
    }

    #[test]
    fn clocks_that_were_once_ahead_are_not_free_to_leap_again() {
        assert_eq!(lead_after(&[(2 * YEAR, 5), (0, 1), (YEAR, DAY)]), 0);
    }

    #[test]
    fn small_steps_add_up_to_a_leap_and_slow_drift_does_not() {
        assert_eq!(lead_after(&Vec::from_iter((0..DAY).map(|it| (it * 10, 1)))), 10);
        assert_eq!(lead_after(&Vec::from_iter((0..=30).map(|it| (it * 10, DAY)))), 300);
    }

    #[test]
    fn the_time_before_a_leap_back_is_remembered_for_a_day() {
        let mut count = TimeCount::up_to(50 * YEAR * MINUTE_MS);
        for minute in 0..2 * DAY {
            let true_ms = (50 * YEAR + minute) * MINUTE_MS;
            let shown_ms = true_ms - minute.min(1) * YEAR * MINUTE_MS;
            count.observe(ClusterTime { earliest_ms: shown_ms, latest_ms: shown_ms }, Day::REAL.0);
            let expected = (1..DAY).contains(&minute).then_some(true_ms);
            assert_eq!(count.before_leap_back_ms(shown_ms), expected);
            count = count.after(Duration::from_millis(MINUTE_MS));
        }
    }

    #[test]
    fn a_saved_count_has_the_bytes_of_its_samples() {
        cairn_samples::Samples::default().of::<TimeCount>().check("time");
    }
}
