//! Nodes and disks, as the map knows them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DiskId, Epoch, NodeId, PartitionId, PartitionSet, VoterRole};

/// One process, with its disks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Given by the map.
    pub id: NodeId,
    /// Given by the operator; unique.
    pub name: String,
    /// Its rack or site: what may fail together with it.
    pub zone: String,
    /// Where other nodes reach it.
    pub address: String,
    /// Every disk of its that is in the map, lost ones too.
    pub disks: Vec<DiskId>,
    /// Its part in ratifying changes.
    pub voter_role: VoterRole,
}

/// Whether a disk can be counted on to answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// It serves, as far as the controller knows.
    Up,
    /// It has stopped, or has not been heard of for some seconds. Only a hint.
    Silent,
    /// It has been away so long that its partitions are rebuilt elsewhere. Its contents are still
    /// trusted if it returns: a timeout never loses a disk.
    GivenUp,
    /// It is a member no more, unless [readmitted](crate::Map::may_readmit), and nobody waits for
    /// what it held. Only its own node or an operator can say so.
    Lost(Loss),
}

/// How a disk was lost.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// There was nothing on it.
    Blank,
    /// It no longer knows which keys it has.
    Failed,
    /// An operator said so.
    Declared,
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Blank => "it came back blank",
            Self::Failed => "it failed",
            Self::Declared => "an operator said so",
        })
    }
}

/// One disk: where it is, what it holds, and the marks against it.
///
/// Marks are kept here and not with the partitions, so that a disk's crash changes one entry of
/// the map, and a healthy disk's marks take no room.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    /// Given by the map, and written on the disk.
    pub id: DiskId,
    /// Whose it is.
    pub node: NodeId,
    /// Where its node last found it. That is all there is to tell a blank disk by.
    pub path: String,
    /// Its weight in placement.
    pub capacity_bytes: u64,
    /// Whether it answers.
    pub presence: Presence,
    /// An operator wants it emptied.
    pub draining: bool,

    /// When it last opened or was found rolled back; zero if it has never opened.
    pub opened_at: Epoch,
    /// When it last opened, began a round or was lost. None of its partitions has a lower epoch.
    pub fenced_at: Epoch,
    /// A count that the disk raises, durably, before it tells the map anything about its contents.
    /// A disk that shows a lower one has been rolled back.
    pub stamp: u64,
    /// The stamp with which it last took a seat, settled a seal or forgot keys. A disk that shows a
    /// lower one may hold values whose tombstones have been dropped.
    pub settled_stamp: u64,
    /// Its final flush count, if it has stopped cleanly since it last opened.
    pub stopped: Option<u64>,
    /// When it began a round, unless it has been recorded as behind since. Until this is set, its
    /// behind records cover every later write, so an outage costs few changes to the map.
    pub catching_up_since: Option<Epoch>,
    /// When it was last recorded as behind.
    pub fell_behind_at: Epoch,
    /// When it was last found rolled back; zero if it never was.
    pub rolled_back_at: Epoch,

    /// Those that it is a member of, or is joining.
    pub partitions: PartitionSet,
    /// Where it has no vote, having crashed or been rolled back since its last round. Even a crash
    /// may hide a loss, as rot at the end of a log looks like a torn write.
    pub unsynced: PartitionSet,
    /// Where it is unsynced, and is known to have lost writes that it had flushed.
    pub rolled_back: PartitionSet,
    /// Where it is unsynced, having gone down together with the registry. Both may have been restored
    /// from a backup, and then nothing would show what it has lost.
    pub unvouched: PartitionSet,
    /// Where writes may have been acknowledged, or read, that it has not flushed.
    pub behind: PartitionSet,
    /// Where it may have keys that it must not show. Of a partition that it has left, that is all of
    /// them, and it may not join again. Of one that it is in, it is deleted values and failed writes
    /// that a roll-back has brought back, and it answers nothing there.
    pub leftover: PartitionSet,
}

impl Disk {
    pub(crate) fn new(id: DiskId, node: NodeId, path: String, capacity_bytes: u64) -> Self {
        Self {
            id,
            node,
            path,
            capacity_bytes,
            presence: Presence::Silent,
            draining: false,
            opened_at: Epoch(0),
            fenced_at: Epoch(0),
            stamp: 0,
            settled_stamp: 0,
            stopped: None,
            catching_up_since: None,
            fell_behind_at: Epoch(0),
            rolled_back_at: Epoch(0),
            partitions: PartitionSet::default(),
            unsynced: PartitionSet::default(),
            rolled_back: PartitionSet::default(),
            unvouched: PartitionSet::default(),
            behind: PartitionSet::default(),
            leftover: PartitionSet::default(),
        }
    }

    /// Whether it is [lost](Presence::Lost).
    pub fn is_lost(&self) -> bool {
        matches!(self.presence, Presence::Lost(_))
    }

    /// Whether it is lost or given up: its partitions are to be rebuilt without waiting for it.
    pub fn is_gone(&self) -> bool {
        self.is_lost() || self.presence == Presence::GivenUp
    }

    /// Whether partitions may stay on it: it is neither gone nor draining.
    pub fn is_in_service(&self) -> bool {
        !self.is_gone() && !self.draining
    }

    /// Whether it could stand alone for `partition`, if both its peers were lost.
    pub fn is_unmarked(&self, partition: PartitionId) -> bool {
        !self.unsynced.contains(partition) && !self.behind.contains(partition)
    }

    /// Whether it is in service, and has nothing to do with `partition` so far.
    pub fn takes(&self, partition: PartitionId) -> bool {
        let known = self.partitions.contains(partition) || self.leftover.contains(partition);
        !known && self.is_in_service()
    }

    pub(crate) fn sets_mut(&mut self) -> [&mut PartitionSet; 6] {
        let Self { partitions, unsynced, rolled_back, unvouched, behind, leftover, .. } = self;
        [partitions, unsynced, rolled_back, unvouched, behind, leftover]
    }

    /// No round that has begun by `now` clears these marks.
    pub(crate) fn fall_behind(
        &mut self,
        partitions: impl IntoIterator<Item = PartitionId>,
        now: Epoch,
    ) {
        self.behind = self.behind.iter().chain(partitions).collect();
        self.fell_behind_at = now;
        self.catching_up_since = None;
    }

    pub(crate) fn leave(&mut self, partition: PartitionId) {
        self.sets_mut().into_iter().for_each(|set| set.remove(partition));
        self.leftover.insert(partition);
    }
}
