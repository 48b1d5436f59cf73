//! Which keys have got the second of their date only just now, by a voter's monotonic clock.
//!
//! Two writes within a second may share a date. A date does not tell how old it is, as wrong clocks
//! may have given it. But every write asks the voters first, so they see the date change.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Instant;

/// Clients see dates in whole seconds.
pub const SECOND_MS: u64 = 1000;
/// The same as a span of time.
pub const SECOND: Duration = Duration::from_millis(SECOND_MS);
/// A conditional write has its date within so long of its ballot, or fails. Voters warn puts of it for longer.
pub const BALLOT_LASTS: Duration = Duration::from_secs(30);

/// The last millisecond of a second.
pub fn closed_ms(date_s: u64) -> u64 {
    date_s.saturating_mul(SECOND_MS).saturating_add(SECOND_MS - 1)
}

/// Whether a date that a voter has told leaves nothing of its second to the next write.
pub fn is_closed(date_ms: u64) -> bool {
    date_ms % SECOND_MS == SECOND_MS - 1
}

/// The keys that were asked about lately, by hash, in two generations of a second or more.
#[derive(Default)]
pub struct FreshDates {
    young: BTreeMap<u64, Seen>,
    old: BTreeMap<u64, Seen>,
    young_until: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Seen {
    date_s: Option<u64>,
    /// The key had no later date then.
    asked: Instant,
    /// A second after it was last seen with an earlier one.
    fresh_until: Option<Instant>,
    raced_until: Option<Instant>,
}

impl FreshDates {
    /// What to tell of a date that was read after `asked`: the date itself if the key is known to
    /// have had an earlier second less than a second ago, and otherwise the end of its second.
    pub fn tell(&mut self, key: u64, date_ms: u64, asked: Instant) -> u64 {
        if Some(asked) >= self.young_until {
            self.old = std::mem::take(&mut self.young);
            self.young_until = Some(asked + SECOND);
        }
        let date_s = (date_ms > 0).then_some(date_ms / SECOND_MS);
        let first = Seen { date_s, asked, fresh_until: None, raced_until: None };
        let seen = self.young.entry(key).or_insert_with(|| self.old.remove(&key).unwrap_or(first));
        if date_s > seen.date_s {
            (seen.date_s, seen.fresh_until) = (date_s, Some(seen.asked + SECOND));
        }
        seen.asked = seen.asked.max(asked);
        let is_fresh = date_s == seen.date_s && Some(asked) < seen.fresh_until;
        let closed_s = date_s.filter(|_| !is_fresh);
        closed_s.map_or(date_ms, closed_ms)
    }

    /// For a second from now, the key has a write that [`tell`](Self::tell) may not know of. It comes
    /// just after that.
    pub fn note_race(&mut self, key: u64, now: Instant) {
        if let Some(seen) = self.young.get_mut(&key) {
            seen.raced_until = Some(now + SECOND);
        }
    }

    /// Whether that second lasts.
    pub fn is_raced(&self, key: u64, now: Instant) -> bool {
        self.young.get(&key).is_some_and(|it| Some(now) < it.raced_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    #[test]
    fn a_date_is_fresh_for_a_second_from_when_an_earlier_one_was_last_seen() {
        let mut dates = FreshDates::default();
        assert_eq!(dates.tell(1, 0, at(900)), 0);
        assert_eq!(dates.tell(2, 7_010, at(950)), 7_999, "nothing is known of it");
        assert_eq!(dates.tell(1, 7_010, at(1_800)), 7_010);
        assert_eq!(dates.tell(1, 7_020, at(1_899)), 7_020);
        assert_eq!(dates.tell(1, 7_030, at(1_900)), 7_999);
        assert_eq!(dates.tell(1, 8_000, at(2_899)), 8_000);
        assert_eq!(dates.tell(1, 7_030, at(2_899)), 7_999, "it was read before the last");
        assert_eq!(dates.tell(1, 9_000, at(9_000)), 9_999);
    }

    #[test]
    fn only_the_keys_of_the_last_two_seconds_are_kept() {
        let mut dates = FreshDates::default();
        (0..10_000).for_each(|it| _ = dates.tell(it, it, at(it)));
        assert!(dates.young.len() + dates.old.len() <= 2_000);
    }
}
