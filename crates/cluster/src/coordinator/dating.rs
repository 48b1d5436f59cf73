//! Choosing an object's date.
//!
//! Clients take an object whose date is no later than that of their copy to be unchanged. So no one
//! clock decides it: voters tell theirs when they reserve a version or a ballot.

use std::sync::Arc;

use smallvec::SmallVec;

use super::calls::Calls;
use crate::message::Dates;
use crate::node::clock::{MAX_LEAD_MS, is_wild};
use crate::route::{MAX_SEATS, Seat};
use crate::{Instant, Node};

/// Clients see dates in whole seconds.
const SECOND_MS: u64 = 1000;
/// The milliseconds of a date that a write has pushed ahead within the limit. Each second by which
/// it was beyond the limit takes two off. So pushed dates are odd, and all others are made even.
const PUSHED_MS: u64 = 999;
/// The end of the year 9999. HTTP has no later date.
const LAST_DATE_MS: u64 = 253_402_300_799_000;

/// What is known for dating a write.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Dating {
    /// The wall clocks of other nodes, and when each was heard.
    clocks_ms: [Option<(u64, Instant)>; MAX_SEATS],
    /// Each voter's bound on the dates of the deleted objects that it no longer tells apart.
    bounds_ms: [u64; MAX_SEATS],
    replaced_ms: u64,
    is_strictly_later: bool,
}

impl Dating {
    pub fn note_vote(&mut self, calls: &Calls, seat: Seat, wall_ms: u64, dates: Dates) {
        self.note_replaced(dates.own_ms);
        self.bounds_ms[seat] = self.bounds_ms[seat].max(dates.bound_ms);
        if calls.route.disks[seat].node != calls.node.id {
            self.clocks_ms[seat] = Some((wall_ms, calls.node.now()));
        }
    }

    /// The write replaces an object of this date.
    pub fn note_replaced(&mut self, modified_ms: u64) {
        self.replaced_ms = self.replaced_ms.max(modified_ms);
    }

    /// The write is to have a later date than the one before, if only by a millisecond.
    pub fn strictly_later(self) -> Self {
        Self { is_strictly_later: true, ..self }
    }

    /// The median of the clocks, or later if the key's last object was.
    pub async fn date_ms(self, node: &Arc<Node>) -> u64 {
        let own_ms = node.env.runtime.wall_ms();
        // Or an object that was put since they were heard would seem to be from the future.
        let aged = |(wall_ms, heard): (u64, Instant)| {
            wall_ms.saturating_add((node.now() - heard).as_millis() as u64)
        };
        let mut clocks_ms: SmallVec<[u64; MAX_SEATS + 1]> =
            self.clocks_ms.into_iter().flatten().map(aged).chain([own_ms]).collect();
        clocks_ms.sort_unstable();
        let mut now_ms = clocks_ms[clocks_ms.len() / 2];
        // Two that differ do not show which is wrong.
        if let [early_ms, late_ms] = clocks_ms[..]
            && late_ms - early_ms > SECOND_MS
            && let Ok(time) = Box::pin(node.cluster_time()).await
        {
            now_ms = time.latest_ms;
        }
        // Answers that have waited for this node make the other clocks seem slow, and with them a
        // sound date would seem to be in the future.
        if self.replaced_ms > now_ms.saturating_add(SECOND_MS)
            && own_ms > now_ms.saturating_add(SECOND_MS / 2)
            && let Ok(time) = Box::pin(node.cluster_time()).await
        {
            now_ms = now_ms.max(time.earliest_ms);
        }
        // A bound may be the date of another key, so a wild one must have no effect.
        let bound_ms = self.bounds_ms.into_iter().filter(|&it| !is_wild(it, now_ms)).max();
        let most_ms = now_ms.saturating_add(MAX_LEAD_MS - SECOND_MS);
        let replaced_ms = self.replaced_ms.max(bound_ms.unwrap_or(0).min(most_ms));
        let date_ms = date_after(replaced_ms, now_ms);
        // One that has been pushed up to the limit must stay, and no other may look like that.
        let is_near = date_ms <= now_ms.saturating_add(SECOND_MS);
        match self.is_strictly_later && date_ms == replaced_ms && is_near {
            true => (date_ms + 1).next_multiple_of(2),
            false => date_ms,
        }
    }
}

/// An object that a wrong clock has dated in the future must be replaced by one of a later second.
///
/// A key that is written many times a second would thus run ahead without end. So at the limit or
/// beyond, a date is passed only once in each second of the clocks: as with right clocks, two writes
/// within a second share it. Its milliseconds show in which second it was pushed. A date that is too
/// far ahead for them to show that is always passed.
fn date_after(replaced_ms: u64, now_ms: u64) -> u64 {
    if replaced_ms <= now_ms.saturating_add(SECOND_MS) {
        return replaced_ms.max(now_ms - now_ms % 2);
    }
    let limit_s = now_ms.saturating_add(MAX_LEAD_MS) / SECOND_MS;
    let pushed = |date_s: u64, limit_s: u64| {
        let mark_ms = PUSHED_MS.checked_sub(2 * date_s.saturating_sub(limit_s))?;
        Some(date_s * SECOND_MS + mark_ms)
    };
    let replaced_s = replaced_ms.min(LAST_DATE_MS - SECOND_MS) / SECOND_MS;
    // The clocks of the last write may have been in the next second already.
    let if_just_pushed = [limit_s, limit_s + 1].map(|it| pushed(replaced_s, it));
    if replaced_s >= limit_s && if_just_pushed.contains(&Some(replaced_ms)) {
        return replaced_ms;
    }
    pushed(replaced_s + 1, limit_s).unwrap_or((replaced_s + 1) * SECOND_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_in_the_future_is_passed_and_a_busy_key_does_not_run_away_with_it() {
        assert_eq!(date_after(5_000, 9_000), 9_000);
        assert_eq!(date_after(9_010, 9_000), 9_010);
        assert_eq!(date_after(17_000, 9_000), 18_000 + PUSHED_MS);
        let last = (9_000..20_000).fold(17_000, date_after);
        assert_eq!(last, 19_999 + MAX_LEAD_MS);
        assert_eq!(date_after(last, 21_999), last + SECOND_MS);
        assert_eq!(date_after(last, 19_500), last);
        assert_eq!(date_after(last, 9_000), 20_000 + MAX_LEAD_MS + PUSHED_MS - 2 * 11);
        assert_eq!(date_after(LAST_DATE_MS, 9_000), LAST_DATE_MS);
    }

    #[test]
    fn a_busy_key_stays_at_the_limit_though_its_writers_clocks_differ() {
        let last = (9_000..60_000).map(|it| it - it % 3 * 450).fold(17_000, date_after);
        assert_eq!(last, 59_999 + MAX_LEAD_MS);
    }

    #[test]
    fn after_clocks_go_back_a_busy_key_gains_one_second_in_each_second() {
        for back_s in 2..490 {
            let mut date_ms = 1_000_999 + MAX_LEAD_MS;
            for now_s in (1000 - back_s..).take(20) {
                let first_ms = date_after(date_ms, now_s * SECOND_MS);
                assert_eq!(first_ms / SECOND_MS, date_ms / SECOND_MS + 1);
                let clocks_ms = (0..SECOND_MS).map(|it| now_s * SECOND_MS + it - it % 3 * 450);
                date_ms = clocks_ms.fold(first_ms, date_after);
                assert_eq!(date_ms, first_ms);
            }
        }
    }

    #[test]
    fn beyond_the_limit_a_date_is_passed_in_every_later_second() {
        for ahead_ms in (MAX_LEAD_MS..2 * MAX_LEAD_MS).step_by(997) {
            let first_ms = date_after(0, ahead_ms);
            let second_ms = date_after(first_ms, 0);
            for now_ms in (SECOND_MS..first_ms - SECOND_MS).step_by(1000) {
                for date_ms in [first_ms, second_ms] {
                    assert!(date_after(date_ms, now_ms) / SECOND_MS > date_ms / SECOND_MS);
                }
            }
        }
    }

    /// An old date that the clocks have nearly reached looks just like these.
    #[test]
    fn clocks_that_differ_by_under_a_second_push_no_date_ahead() {
        assert!((9_000..60_000).map(|it| it - it % 3 * 450).fold(0, date_after) < 60_000);
    }

    #[test]
    fn near_the_limit_only_writes_of_one_second_share_a_date() {
        for clock_ms in 9_000 + MAX_LEAD_MS..14_000 + MAX_LEAD_MS {
            let first_ms = date_after(0, clock_ms);
            let second_ms = date_after(first_ms, 11_999);
            let seconds = [first_ms, second_ms, date_after(second_ms, 12_000)];
            assert!(seconds.map(|it| it / SECOND_MS).is_sorted_by(|a, b| a < b), "{seconds:?}");
        }
    }
}
