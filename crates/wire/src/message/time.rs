//! A node's count of the time, as it keeps it and tells it to others.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::extension::MAX_LEAD_MS;

/// A steady clock gains or loses at most one part in so many. That is twice what NTP can correct.
const DRIFT: u64 = 1000;
/// A reading of the clocks may be this old, so a smaller difference is no drift.
const NOISE_MS: u64 = 1000;

/// The time as steady clocks have counted it, which no step of a wall clock moves. Times are in
/// milliseconds since 1970, as of some moment.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimeCount {
    /// How often an operator has set it. A count with a higher number replaces this one.
    pub acceptance: u64,
    /// This time has come. It leaves out the time for which most nodes were off.
    pub sure_ms: Option<u64>,
    /// The same, with the time that the clocks showed to have passed in those outages.
    pub dating_ms: u64,
    /// Whether `dating_ms` has the last outage in it.
    pub is_current: bool,
    /// The first outage of most nodes since the last acceptance.
    pub restart: Option<Restart>,
    /// What earlier acceptances have not aged.
    pub withheld: Option<Withheld>,
}

/// The end of an outage in which the clocks may have stood still. If they leap later, that may be time
/// which had passed before anything since was written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Restart {
    /// No date since is earlier.
    pub since_ms: u64,
    /// How far the clocks were then ahead of the sure time. The dates since have that much in them.
    pub lag_ms: u64,
}

/// What has a date from `since_ms` on may have been written up to `by_ms` later, but not after `until_ms`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Withheld {
    pub since_ms: u64,
    pub until_ms: u64,
    pub by_ms: u64,
}

impl Withheld {
    /// By how much `date_ms` may be too early.
    pub fn error_ms(self, date_ms: u64) -> u64 {
        match date_ms >= self.since_ms {
            true => self.by_ms.min(self.until_ms.saturating_sub(date_ms)),
            false => 0,
        }
    }
}

impl TimeCount {
    /// One that begins at this time.
    pub fn at(time_ms: u64) -> Self {
        Self { sure_ms: Some(time_ms), dating_ms: time_ms, is_current: true, ..Self::default() }
    }

    /// Most nodes have been off, and the dating time has just taken in that outage.
    pub fn note_restart(&mut self) {
        let lag_ms = self.sure_ms.map_or(0, |it| self.dating_ms.saturating_sub(it));
        let since_ms = self.dating_ms.saturating_sub(MAX_LEAD_MS);
        self.restart.get_or_insert(Restart { since_ms, lag_ms });
    }

    /// The count that follows this one when an operator accepts `time_ms`. A leap since the [`Restart`]
    /// ages nothing that has been written since.
    #[must_use]
    pub fn accepting(self, time_ms: u64) -> Self {
        let leap = self.restart.map(|Restart { since_ms, lag_ms }| {
            let shown_ms = self.sure_ms.map_or(since_ms, |it| it.saturating_add(lag_ms));
            Withheld { since_ms, until_ms: time_ms, by_ms: time_ms.saturating_sub(shown_ms) }
        });
        self.moved_to(time_ms, leap.filter(|it| it.by_ms > MAX_LEAD_MS))
    }

    /// The same, if the clocks were behind at some time. The leap then ages nothing that has been written.
    #[must_use]
    pub fn accepting_for_new_writes(self, time_ms: u64) -> Self {
        let leap = |by_ms| Withheld { since_ms: 0, until_ms: time_ms, by_ms };
        self.moved_to(time_ms, self.leap_ms(time_ms).map(leap))
    }

    /// By how much an acceptance of `time_ms` would age what has been written, if at all.
    pub fn leap_ms(self, time_ms: u64) -> Option<u64> {
        Some(time_ms.saturating_sub(self.sure_ms.unwrap_or(0))).filter(|&it| it > NOISE_MS)
    }

    fn moved_to(self, time_ms: u64, leap: Option<Withheld>) -> Self {
        let earlier = self.withheld.map(|it| Withheld { until_ms: it.until_ms.min(time_ms), ..it });
        let withheld = earlier.into_iter().chain(leap).reduce(|earlier, leap| Withheld {
            since_ms: earlier.since_ms.min(leap.since_ms),
            by_ms: earlier.by_ms.max(leap.by_ms),
            ..leap
        });
        Self { acceptance: self.acceptance.saturating_add(1), withheld, ..Self::at(time_ms) }
    }

    /// What it shows so much later.
    #[must_use]
    pub fn after(self, elapsed: Duration) -> Self {
        let later = |time_ms: u64| time_ms.saturating_add(elapsed.as_millis() as u64);
        Self { sure_ms: self.sure_ms.map(later), dating_ms: later(self.dating_ms), ..self }
    }

    /// Whether a clock that shows this has kept time.
    pub fn bears_out(self, shown_ms: u64) -> bool {
        self.is_current && self.dating_ms.abs_diff(shown_ms) <= MAX_LEAD_MS
    }

    /// Whether a clock that shows this has gone back, or has stood still.
    pub fn is_far_beyond(self, shown_ms: u64) -> bool {
        shown_ms.saturating_add(MAX_LEAD_MS) < self.dating_ms
    }

    /// Takes in what `others` have counted while this node was off, in a cluster of so many `nodes`.
    ///
    /// For dates one of them is enough, as far as the clocks go, which show `shown_ms`. Beyond that it takes
    /// two, if there are two, so that one steady clock that races does not stop every node's writes.
    pub fn learn(&mut self, others: &[Self], nodes: usize, shown_ms: u64) {
        let acceptance = others.iter().map(|it| it.acceptance).fold(self.acceptance, u64::max);
        if acceptance > self.acceptance {
            *self = Self { acceptance, ..Self::default() };
        }
        let peers = || others.iter().filter(|it| it.acceptance == acceptance);
        let witnessed = |mut times_ms: Vec<u64>| {
            times_ms.sort_unstable();
            let highest_ms = times_ms.pop()?;
            Some(highest_ms.min(shown_ms).max(times_ms.pop().unwrap_or(highest_ms)))
        };
        // A node with no count of its own goes by those that it hears.
        let nodes = if self.sure_ms.is_some() { nodes } else { others.len() + 1 };
        let own = *self;
        self.sure_ms = self.sure_ms.max(self.reached_by_most(others, nodes));
        // A new node cannot tell its first start from a restart.
        let has_a_say = |it: &&Self| it.sure_ms.is_some() == self.sure_ms.is_some();
        self.restart = peers().chain([&own]).filter(has_a_say).filter_map(|it| it.restart).min();
        self.withheld = self.withheld.or(peers().find_map(|it| it.withheld));
        let dating_ms = witnessed(peers().map(|it| it.dating_ms).collect());
        self.dating_ms = self.dating_ms.max(dating_ms.max(self.sure_ms).unwrap_or(0));
        self.is_current |= peers().any(|it| it.is_current);
    }

    /// The sure time that most of so many `nodes` have reached. They may have dated writes by it, while a
    /// few others ran on. One that is not among the `others` may be behind, and one with no count has no say.
    pub fn reached_by_most(self, others: &[Self], nodes: usize) -> Option<u64> {
        let all = others.iter().chain([&self]).filter(|it| it.acceptance == self.acceptance);
        let mut times_ms = Vec::from_iter(all.filter_map(|it| it.sure_ms));
        times_ms.sort_unstable();
        let silent = nodes.saturating_sub(others.len() + 1);
        times_ms.iter().copied().nth_back((times_ms.len() + silent) / 2)
    }

    /// Yields to clocks that show `shown_ms`, by as much as a steady clock may have drifted in the time
    /// that has `elapsed`. The sure time only ever yields backwards.
    pub fn allow_for_drift(&mut self, shown_ms: u64, elapsed: Duration) {
        if self.bears_out(shown_ms) && self.dating_ms.abs_diff(shown_ms) > NOISE_MS {
            let drift_ms = elapsed.as_millis() as u64 / DRIFT;
            let (low_ms, high_ms) =
                (self.dating_ms.saturating_sub(drift_ms), self.dating_ms.saturating_add(drift_ms));
            self.dating_ms = shown_ms.clamp(low_ms, high_ms);
            self.sure_ms = self.sure_ms.map(|it| it.min(self.dating_ms));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);
    const NOW_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: u64 = 3_600_000;

    /// The count after a year of readings, in each minute of which the clocks go on by so much.
    fn after_a_year(minute_ms: u64) -> (TimeCount, u64) {
        let (mut count, mut shown_ms) = (TimeCount::at(NOW_MS), NOW_MS);
        for _ in 0..365 * 24 * 60 {
            (count, shown_ms) = (count.after(MINUTE), shown_ms + minute_ms);
            count.allow_for_drift(shown_ms, MINUTE);
        }
        (count, shown_ms)
    }

    #[test]
    fn a_steady_clock_that_drifts_stops_no_write_and_brings_nothing_early() {
        for minute_ms in [59_970, 60_030] {
            let (count, shown_ms) = after_a_year(minute_ms);
            assert!(count.bears_out(shown_ms));
            assert!(count.sure_ms <= Some(NOW_MS + 365 * 24 * HOUR_MS));
            assert!(count.sure_ms <= Some(shown_ms + NOISE_MS));
        }
    }

    #[test]
    fn clocks_that_run_too_fast_or_too_slowly_leave_the_count_behind() {
        for minute_ms in [59_000, 61_000] {
            let (count, shown_ms) = after_a_year(minute_ms);
            assert!(!count.bears_out(shown_ms));
            assert!(count.dating_ms.abs_diff(NOW_MS + 365 * 24 * HOUR_MS) < MAX_LEAD_MS);
        }
    }

    /// By a node that is an hour behind.
    fn learnt(others_ms: &[u64], nodes: usize) -> TimeCount {
        let mut count = TimeCount::at(NOW_MS - HOUR_MS);
        count.learn(&Vec::from_iter(others_ms.iter().copied().map(TimeCount::at)), nodes, NOW_MS);
        count
    }

    #[test]
    fn one_node_that_has_counted_is_enough_for_dates_but_not_to_pass_the_clocks() {
        assert_eq!(learnt(&[0, NOW_MS, 0], 4).dating_ms, NOW_MS);
        assert_eq!(learnt(&[0, NOW_MS + HOUR_MS, 0], 4).dating_ms, NOW_MS);
        assert_eq!(learnt(&[NOW_MS + HOUR_MS; 2], 3), TimeCount::at(NOW_MS + HOUR_MS));
    }

    #[test]
    fn the_sure_time_moves_only_as_far_as_most_nodes_have_counted() {
        for (ahead, nodes, moves) in [(1, 3, false), (2, 3, true), (2, 4, false), (75, 149, true)] {
            for behind in [0, nodes - ahead - 1] {
                let others_ms = [vec![NOW_MS; ahead], vec![0; behind]].concat();
                assert_eq!(learnt(&others_ms, nodes).sure_ms == Some(NOW_MS), moves);
            }
        }
    }

    #[test]
    fn nodes_with_no_count_hold_up_nobody_and_take_that_of_the_others() {
        let (counted, mut new) = (TimeCount::at(NOW_MS), TimeCount::default());
        assert_eq!(counted.reached_by_most(&[counted, new, new, new], 5), Some(NOW_MS));
        new.learn(&[counted, new], 9, NOW_MS);
        assert_eq!(new, counted);
    }

    #[test]
    fn an_acceptance_withholds_only_a_leap_since_the_restart_and_only_from_dates_since() {
        let mut count = TimeCount { dating_ms: NOW_MS + HOUR_MS, ..TimeCount::at(NOW_MS) };
        count.note_restart();
        assert_eq!(count.accepting(NOW_MS + HOUR_MS).withheld, None);
        let accepted = count.after(60 * MINUTE).accepting(NOW_MS + 7 * HOUR_MS);
        let errors = |count: TimeCount| {
            [0, 1, 3, 7].map(|it| count.withheld.unwrap().error_ms(NOW_MS + it * HOUR_MS) / HOUR_MS)
        };
        assert_eq!(errors(accepted), [0, 5, 4, 0]);
        assert_eq!(errors(accepted.accepting(NOW_MS + 9 * HOUR_MS)), [0, 5, 4, 0]);
        assert_eq!(errors(accepted.accepting(NOW_MS + 4 * HOUR_MS)), [0, 3, 1, 0]);
        let mut late = TimeCount::at(NOW_MS);
        late.learn(&[accepted; 2], 3, NOW_MS + 7 * HOUR_MS);
        assert_eq!(late, accepted);
    }

    #[test]
    fn the_first_start_of_a_new_node_is_no_restart() {
        let (mut counted, mut new) = (TimeCount::at(NOW_MS), TimeCount::default());
        new.note_restart();
        counted.learn(&[new, counted], 3, NOW_MS);
        new.learn(&[counted, counted], 3, NOW_MS);
        assert_eq!([counted.restart, new.restart], [None; 2]);
    }

    #[test]
    fn the_last_acceptance_wins_whichever_way_it_went() {
        let accepted = TimeCount { acceptance: 1, ..TimeCount::at(NOW_MS) };
        for other in [NOW_MS - HOUR_MS, NOW_MS + HOUR_MS].map(TimeCount::at) {
            for (mut own, heard) in [(other, [accepted, other]), (accepted, [other; 2])] {
                own.learn(&heard, 3, NOW_MS + HOUR_MS);
                assert_eq!(own, accepted);
            }
        }
    }
}
