//! The model's disks, and what each holds of the one key.

use std::fmt;

use cairn_map::{DiskId, Epoch};
use smallvec::SmallVec;

use crate::Value;

pub(crate) const DISKS: usize = 6;

/// Each is on a node of its own. The first three start as the members.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "they are only names")]
pub enum Disk {
    A,
    B,
    C,
    D,
    E,
    F,
}

impl Disk {
    pub(crate) const ALL: [Self; DISKS] = [Self::A, Self::B, Self::C, Self::D, Self::E, Self::F];

    pub(crate) fn id(self) -> DiskId {
        DiskId(self as u32 + 1)
    }

    pub(crate) fn of(id: DiskId) -> Self {
        Self::ALL[id.0 as usize - 1]
    }
}

/// A set of disks.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Disks(u8);

impl Disks {
    pub(crate) fn contains(self, disk: Disk) -> bool {
        self.0 & 1 << disk as u8 != 0
    }

    pub(crate) fn with(self, disk: Disk) -> Self {
        Self(self.0 | 1 << disk as u8)
    }

    pub(crate) fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(crate) fn without(self, disk: Disk) -> Self {
        Self(self.0 & !(1 << disk as u8))
    }

    pub(crate) fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = Disk> + Clone {
        Disk::ALL.into_iter().filter(move |&disk| self.contains(disk))
    }

    /// Starting with the whole set.
    pub(crate) fn subsets(self) -> impl Iterator<Item = Self> + Clone {
        let next = move |subset: &Self| Some(Self(subset.0.checked_sub(1)? & self.0));
        std::iter::successors(Some(self), next)
    }
}

impl FromIterator<Disk> for Disks {
    fn from_iter<I: IntoIterator<Item = Disk>>(disks: I) -> Self {
        disks.into_iter().fold(Self::default(), Self::with)
    }
}

impl fmt::Debug for Disks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

/// A value or a tombstone, with its version. The fields are in the order in which versions compare.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Record {
    pub epoch: Epoch,
    pub counter: u8,
    pub writer: u8,
    pub value: Value,
}

/// What a disk has under the key. Having nothing is older than every record.
pub(crate) type Holding = Option<Record>;

/// `holding`, as a replica that knows `floor` reports it. With no conditional writes in this model,
/// the horizon can be the floor itself, which saves a seal in every search.
pub(crate) fn above(floor: Epoch, holding: Holding) -> Holding {
    holding.filter(|record| record.value != Value::Absent || record.epoch >= floor)
}

/// A write that its sender no longer waits for, and that may yet arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Straggler {
    pub record: Record,
    pub sent_in: Epoch,
}

/// One disk and the node that serves it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Replica {
    /// The partition's epoch as this node knows it. It learns only when it has to, which is the
    /// worst that it can do.
    pub(crate) epoch: Epoch,
    pub(crate) durable: Holding,
    /// Newer than `durable`, and lost in a crash.
    pub(crate) unflushed: Holding,
    /// What was durable when it raised the stamp that the map has. Nobody would notice if it went
    /// back that far.
    pub(crate) stamped: Holding,
    /// The newest write that it has lost to a roll-back that went unnoticed. Only the checks see it.
    pub(crate) lost: Holding,
    /// The last version of its own that it has found to be committed. That outlasts a restart.
    pub(crate) settled: Holding,
    /// The highest counter that a writer has reserved here since the disk opened.
    pub(crate) reserved: u8,
    pub(crate) stragglers: SmallVec<[Straggler; 1]>,
    /// It answers nothing, and its contents are gone.
    pub(crate) destroyed: bool,
}

impl Replica {
    pub(crate) fn newest(&self) -> Holding {
        self.durable.max(self.unflushed)
    }

    /// Whether it says that `holding`, or a later write, is committed.
    pub(crate) fn has_settled(&self, holding: Holding) -> bool {
        holding.is_none_or(|it| it.value == Value::Initial)
            || (holding <= self.settled && self.settled == self.newest())
    }

    pub(crate) fn receive(&mut self, holding: Holding) {
        if holding > self.newest() {
            self.unflushed = holding;
        }
    }

    pub(crate) fn flush(&mut self) {
        self.durable = self.newest();
        self.unflushed = None;
    }

    /// Returns once `holding`, or something newer, is durable.
    pub(crate) fn store(&mut self, holding: Holding) {
        if holding > self.durable {
            self.receive(holding);
            self.flush();
        }
    }
}
