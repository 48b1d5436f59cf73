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
/// The milliseconds of a date that a write has pushed ahead within the limit, and of no other.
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
            true => date_ms + 1 + u64::from((date_ms + 1) % SECOND_MS == PUSHED_MS),
            false => date_ms,
        }
    }
}

/// An object that a wrong clock has dated in the future must be replaced by one of a later second.
///
/// A key that is written many times a second would thus run ahead without end. So a date that writes
/// have pushed up to the limit stays until the limit has moved on: as with right clocks, two writes
/// within a second share it. Any other date is passed, however far ahead it is.
fn date_after(replaced_ms: u64, now_ms: u64) -> u64 {
    let is_pushed = |date_ms| date_ms % SECOND_MS == PUSHED_MS;
    if replaced_ms <= now_ms.saturating_add(SECOND_MS) {
        return replaced_ms.max(now_ms - u64::from(is_pushed(now_ms)));
    }
    let replaced_s = replaced_ms.min(LAST_DATE_MS - SECOND_MS) / SECOND_MS;
    let next_ms = (replaced_s + 1) * SECOND_MS;
    match replaced_s.checked_sub(now_ms.saturating_add(MAX_LEAD_MS) / SECOND_MS) {
        None => next_ms + PUSHED_MS,
        // The clocks of the last write may have been in the next second already.
        Some(0 | 1) if is_pushed(replaced_ms) => replaced_ms,
        Some(_) => next_ms,
    }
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
        assert_eq!(date_after(last, 9_000), 20_000 + MAX_LEAD_MS);
        assert_eq!(date_after(LAST_DATE_MS, 9_000), LAST_DATE_MS);
    }

    #[test]
    fn a_busy_key_stays_at_the_limit_though_its_writers_clocks_differ() {
        let last = (9_000..60_000).map(|it| it - it % 3 * 450).fold(17_000, date_after);
        assert_eq!(last, 59_999 + MAX_LEAD_MS);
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
