//! All that a put or a get needs to know about its partition.

use smallvec::SmallVec;

use crate::{DiskId, Epoch, Map, NodeId, PartitionId, Presence, REPLICAS, Rule};

/// One disk's standing in one partition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Member {
    /// Which disk.
    pub disk: DiskId,
    /// Where it is.
    pub node: NodeId,
    /// Whether it is worth asking.
    pub presence: Presence,
    /// Whether its answer to a version query counts. Its flushes count unless it is lost.
    pub votes: bool,
    /// Whether a write whose quorum is from [`Members::epoch`] may be acknowledged, or read, without
    /// this disk having flushed it: it is lost, or on record as behind.
    pub excused: bool,
    /// Whether it may lack writes that were acknowledged.
    pub behind: bool,
    previous: bool,
    next: bool,
}

impl Member {
    /// Whether it is [lost](Presence::Lost).
    pub fn is_lost(&self) -> bool {
        matches!(self.presence, Presence::Lost(_))
    }

    /// Whether it counts toward no quorum, as the end of a move has yet to be ratified.
    pub fn is_on_probation(&self) -> bool {
        !self.previous && !self.next
    }
}

/// A partition's disks at one epoch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Members {
    /// Which partition.
    pub partition: PartitionId,
    /// The partition's epoch. All the answers that make one quorum must come from the same.
    pub epoch: Epoch,
    /// The same, or that of a later behind record: the last on which an acknowledgement rests.
    pub basis: Epoch,
    /// When its seats or its move last changed.
    pub seated_at: Epoch,
    /// Client commits with versions from epochs before this one are refused.
    pub seal: Epoch,
    /// The members that settled it have all that was born before this epoch, or a later write.
    pub floor: Epoch,
    /// Tombstones that were born before this epoch equal absence.
    pub horizon: Epoch,
    /// If set, absence and versions from epochs before this one may be stale.
    pub doubt: Option<Epoch>,
    /// Three, and during a move the joining disk after them.
    pub disks: SmallVec<[Member; REPLICAS + 1]>,
}

impl Members {
    /// The standing of `disk`, if it is a member or is joining.
    pub fn get(&self, disk: DiskId) -> Option<&Member> {
        self.disks.iter().find(|member| member.disk == disk)
    }

    /// Whether the chosen disks include two of the previous three and two of the next three.
    pub fn is_quorum(&self, mut chosen: impl FnMut(&Member) -> bool) -> bool {
        let (mut previous, mut next) = (0, 0);
        for member in self.disks.iter().filter(|member| !member.is_lost() && chosen(member)) {
            previous += usize::from(member.previous);
            next += usize::from(member.next);
        }
        previous > REPLICAS / 2 && next > REPLICAS / 2
    }
}

impl Map {
    /// When every partition was last fenced at once.
    pub fn fenced_at(&self) -> Epoch {
        self.fenced_at
    }

    /// The partitions that have been fenced after `epoch`, on their own account or by one of their
    /// disks. Some come more than once. This is far cheaper than asking for the members of each.
    pub fn fenced_since(&self, epoch: Epoch) -> impl Iterator<Item = PartitionId> {
        let own = self.partitions().filter(move |(_, it)| it.fenced_at > epoch).map(|(id, _)| id);
        let disks = self.disks().filter(move |disk| disk.fenced_at > epoch);
        own.chain(disks.flat_map(|disk| disk.partitions.iter()))
    }

    /// The standing of each disk of a partition.
    pub fn members(&self, id: PartitionId) -> Option<Members> {
        let partition = self.partition(id)?;
        let next_seats = partition.next_seats();
        let mut epoch = self.fenced_at.max(partition.fenced_at);
        let (mut disks, mut recorded_at) = (SmallVec::new(), Epoch(0));
        for disk in partition.disks().map(|disk| self.seated(disk)) {
            epoch = epoch.max(disk.fenced_at);
            recorded_at = recorded_at.max(disk.fell_behind_at);
            let counts = !self.is_on_probation(id, disk.id);
            let next = counts && next_seats.contains(&disk.id);
            let joining = partition.is_joined_by(disk.id);
            // A joining disk may vote with nothing on it: every quorum has two of the previous
            // three as well, and they have all that it lacks.
            let trusted = joining || !disk.unsynced.contains(id);
            let behind = disk.behind.contains(id);
            let on_record = behind && disk.catching_up_since.is_none();
            disks.push(Member {
                disk: disk.id,
                node: disk.node,
                presence: disk.presence,
                votes: !disk.is_lost() && (trusted || !self.obeys(Rule::UnsyncedDoNotVote)),
                excused: disk.is_lost() || on_record || !self.obeys(Rule::BehindRecords),
                behind,
                previous: if self.obeys(Rule::JointQuorums) { counts && !joining } else { next },
                next,
            });
        }
        Some(Members {
            partition: id,
            epoch,
            basis: epoch.max(recorded_at),
            seated_at: partition.seated_at,
            seal: if self.obeys(Rule::Seal) { partition.seal } else { Epoch(0) },
            floor: partition.floor,
            horizon: partition.horizon,
            doubt: partition.doubt,
            disks,
        })
    }
}
