//! A partition, as the map knows it.

use serde::{Deserialize, Serialize};

use crate::{DiskId, Epoch};

/// How many disks hold each partition.
pub const REPLICAS: usize = 3;

/// One member giving its seat to another disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The member that leaves.
    pub from: DiskId,
    /// The disk that joins.
    pub to: DiskId,
}

/// Who holds a partition, and what may be forgotten in it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// Its members; during a move, the previous three.
    pub seats: [DiskId; REPLICAS],
    /// The move under way.
    pub moving: Option<Move>,
    /// Client commits with versions from epochs before this one are refused.
    pub seal: Epoch,
    /// The members that settled it have all that was born before this epoch, or a later write. What
    /// they lack there has been deleted.
    pub floor: Epoch,
    /// When the floor last rose.
    pub floor_rose_at: Epoch,
    /// Tombstones that were born before this epoch equal absence. It is an earlier floor, and every
    /// value that such a tombstone replaced is below the present one.
    pub horizon: Epoch,
    /// For each seat, the seal as of its last round with both peers: below that, it has all that
    /// they have. The floor is the least of the three.
    pub settled: [Epoch; REPLICAS],
    /// For each seat, whether its disk may lack even what is below the floor: it was given the seat
    /// empty after two losses, or was rolled back past the floor. Its next round ends that.
    pub newcomers: [bool; REPLICAS],
    /// The disks whose moves were cancelled, until they have handed over what they flushed.
    pub former_joiners: Vec<DiskId>,
    /// Two members lost their writes and the third could not stand in for them. Absence, and
    /// versions from epochs before this one, may be stale.
    pub doubt: Option<Epoch>,
    /// When its seats or its move last changed. Rounds from before then prove nothing.
    pub seated_at: Epoch,
    /// When it was last fenced on its own account. Its members' fences count as well.
    pub(crate) fenced_at: Epoch,
}

impl Partition {
    /// The most that a cluster may have.
    pub const MAX_COUNT: usize = 1 << 24;

    pub(crate) fn new(seats: [DiskId; REPLICAS], now: Epoch) -> Self {
        Self {
            seats,
            moving: None,
            seal: Epoch(0),
            floor: Epoch(0),
            floor_rose_at: Epoch(0),
            horizon: Epoch(0),
            settled: [Epoch(0); REPLICAS],
            newcomers: [false; REPLICAS],
            former_joiners: Vec::new(),
            doubt: None,
            seated_at: now,
            fenced_at: now,
        }
    }

    /// Its members, and the disk that is joining it.
    pub fn disks(&self) -> impl Iterator<Item = DiskId> + Clone + use<> {
        self.seats.into_iter().chain(self.moving.map(|moving| moving.to))
    }

    /// Its members once the move under way is done.
    pub fn next_seats(&self) -> [DiskId; REPLICAS] {
        self.seats.map(|seat| match self.moving {
            Some(moving) if moving.from == seat => moving.to,
            _ => seat,
        })
    }

    /// Where `disk` sits.
    pub fn seat_of(&self, disk: DiskId) -> Option<usize> {
        self.seats.iter().position(|&seat| seat == disk)
    }

    /// Whether `disk` is joining it.
    pub fn is_joined_by(&self, disk: DiskId) -> bool {
        self.moving.is_some_and(|moving| moving.to == disk)
    }

    /// Whether the floor waits for `disk` to have a round with both peers.
    pub fn awaits_settling(&self, disk: DiskId) -> bool {
        // While there is doubt, a tombstone says more than absence does.
        let steady = self.moving.is_none() && self.doubt.is_none();
        steady && self.seat_of(disk).is_some_and(|seat| self.settled[seat] < self.seal)
    }

    /// A conditional write can be born after the tombstone that replaces it, but not once all
    /// members have that tombstone. So the horizon follows a floor when the next has passed its rise.
    pub(crate) fn raise_floor(&mut self, floor: Epoch, now: Epoch) {
        if floor >= self.floor_rose_at {
            self.horizon = self.floor;
        }
        (self.floor, self.floor_rose_at) = (floor, now);
    }

    /// Starts a new epoch for a change of members. What the old ones had settled among themselves
    /// says nothing about the new.
    pub(crate) fn reseated(&mut self, now: Epoch) {
        self.seated_at = now;
        self.fenced_at = now;
        self.settled = [self.floor; REPLICAS];
    }
}
