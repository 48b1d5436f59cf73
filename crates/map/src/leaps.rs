//! Going on beyond the epochs of a history that a restore may have lost.
//!
//! Versions are ordered by epoch. If a restored log used those epochs again, a disk that returns from
//! the lost history would undo later writes. Nothing in reach need know how far that history came, but
//! a log grows by less than one epoch a millisecond. So the map *leaps* to the time of day.

use crate::rebuilt::EPOCH_MARGIN;
use crate::{Epoch, Map, PartitionId};

/// The year 2109. No leap then comes near the next rebuild, whatever a clock says.
const LATEST_MS: u64 = EPOCH_MARGIN / 4;
/// More epochs than any backup can lag by, unless the lost history has leapt too.
const BLIND_LEAP: u64 = 1 << 24;
/// A leap that loses a race with another finds the map a little ahead of its clock. A blind leap would
/// put the map hours ahead, and so make the next ones blind too.
const SLACK_MS: u64 = 60_000;

impl Epoch {
    /// What stands for the time of day, after as many rebuilds as led to this epoch.
    pub fn at_time(self, wall_ms: u64) -> Self {
        Self(self.0 - self.0 % EPOCH_MARGIN + wall_ms.min(LATEST_MS))
    }
}

impl Map {
    /// How many epochs to [skip](crate::registry::leap) at this time of day.
    pub fn leap_at(&self, wall_ms: u64) -> u64 {
        let (now, next) = (self.epoch.at_time(wall_ms).0, self.epoch.0 + 1);
        // This clock is behind, or the last one was ahead.
        if now + SLACK_MS < next { BLIND_LEAP } else { now.saturating_sub(next) }
    }

    /// Whether what was `born` then is of a lost history, which the floor of partition `id` has leapt
    /// over. The members have never had it, so it is no sign of a delete that they lack it.
    pub fn has_floor_leapt_over(&self, id: PartitionId, born: Epoch) -> bool {
        self.leaps.have_skipped(born)
            && self.partition(id).is_some_and(|it| born < it.floor && it.floor < self.rebuilt_at)
    }

    /// Goes on to the epoch after those `skipped`, in every partition.
    ///
    /// It is ratified as a new shape is, so that a rebuild goes on from here and not from the lost
    /// history, whose disks would then be members again.
    pub(crate) fn leap(&mut self, skipped: u64) {
        let now = Epoch(self.epoch.0 + skipped + 1);
        self.leaps.push(now, skipped);
        (self.epoch, self.fenced_at, self.reshaped_at) = (now, now, now);
        self.forget_floors_before(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::TRAIL_EPOCHS;
    use crate::registry::{self, Position};
    use crate::{Change, ClusterId};

    const NOW_MS: u64 = 1_800_000_000_000;

    #[derive(Clone)]
    struct History(Position, Map);

    impl History {
        fn new() -> Self {
            Self(Position::founding(7, Epoch(1)), Map::new(ClusterId(1), (2, 3))).steps(3)
        }

        fn follow(mut self, delta: &[u8]) -> Self {
            self.0 = self.0.after(delta);
            assert!(self.1.follow(delta));
            assert_eq!(self.0.epoch, self.1.epoch());
            self.1.leave_trail(self.0.digest);
            self
        }

        fn steps(self, count: usize) -> Self {
            (0..count).fold(self, |it, _| it.follow(&Change::encode(&[])))
        }

        fn leap_at(self, wall_ms: u64) -> Self {
            let delta = registry::leap(self.1.leap_at(wall_ms));
            self.follow(&delta)
        }

        fn has_passed(&self, other: &Self) -> bool {
            self.1.has_passed(other.0.into())
        }
    }

    #[test]
    fn a_map_that_has_leapt_still_tells_its_own_past_from_a_lost_one() {
        let backup = History::new();
        let first = backup.clone().leap_at(NOW_MS);
        let later = first.clone().steps(2).leap_at(NOW_MS + 5000).steps(2);
        assert_eq!(Map::decode(&later.1.encode()).as_ref(), Ok(&later.1));
        for own in [&backup, &first, &first.clone().steps(2)] {
            assert!(later.has_passed(own) && !later.1.has_outrun(own.0.epoch));
            assert_eq!(later.1.landmark(own.0.epoch), own.0.into());
        }
        for lost in [backup.clone().steps(1), backup.leap_at(NOW_MS - 1), first.clone().steps(3)] {
            assert!(!later.has_passed(&lost));
        }
        assert!(later.steps(TRAIL_EPOCHS).1.has_outrun(first.0.epoch));
    }

    #[test]
    fn a_leap_goes_beyond_a_lost_history_that_has_leapt_too() {
        let backup = History::new().leap_at(NOW_MS);
        let lost = backup.clone().leap_at(NOW_MS + 1000).steps(20).leap_at(NOW_MS + 2000).steps(20);
        assert!(backup.leap_at(NOW_MS + 3000).0.epoch > lost.0.epoch);
    }

    #[test]
    fn two_leaps_at_once_do_not_outrun_the_clock() {
        let backup = History::new().leap_at(NOW_MS).leap_at(NOW_MS - 5);
        let lost = backup.clone().leap_at(NOW_MS + 1000).steps(20);
        assert!(backup.leap_at(NOW_MS + 2000).0.epoch > lost.0.epoch);
    }

    /// The two may have given the same ids to different disks.
    #[test]
    fn a_later_rebuild_from_the_same_copy_does_not_stand_in_for_an_earlier_one() {
        let copy = History::new().1;
        let [first, second] = [0, 5000].map(|ms| copy.rebuilt(copy.epoch().at_time(NOW_MS + ms)));
        let seen = first.landmark(first.epoch());
        assert!(second.epoch() > first.epoch() && !second.has_passed(seen));
        assert!(second.rebuilt(Epoch(0)).has_passed(seen));
    }

    #[test]
    fn a_clock_that_is_behind_still_leaps() {
        let backup = History::new().leap_at(NOW_MS);
        assert!(backup.clone().leap_at(0).0.epoch > backup.steps(1000).0.epoch);
    }

    #[test]
    fn a_rebuild_from_an_older_copy_is_beyond_a_leap_by_any_clock() {
        let backup = History::new();
        let (leapt, rebuilt) = (backup.clone().leap_at(u64::MAX), backup.1.rebuilt(Epoch(0)));
        assert!(rebuilt.is_rebuilt_beyond(leapt.leap_at(0).0.epoch));
    }
}
