//! What a sync round proves.
//!
//! A round belongs to one disk, which copies from its peers whatever is newer. What that is worth
//! depends on who the peers were.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Change, Disk, DiskId, Epoch, Map, Partition, PartitionId, PartitionSet, REPLICAS};

/// What a round proves about the disk that ran it, from least to most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grade {
    /// Both peers are lost, and it has flushed every write that was ever acknowledged.
    Promoted,
    /// It has merged with the one peer that is present, and may vote again.
    Merged,
    /// It has all that two voting members had, so it is no longer behind.
    CaughtUp,
    /// It has all that the other members had. A joining disk takes its seat by this.
    Synced,
}

/// One partition's part in a finished round.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Synced {
    /// Which partition.
    pub partition: PartitionId,
    /// The epoch of the map that each source had reached before it was compared.
    pub began: Epoch,
    /// The peers that were copied from.
    pub sources: SmallVec<[DiskId; REPLICAS]>,
    /// What that was worth in that map. A source that got its vote later adds nothing to it.
    pub grade: Grade,
    /// The partition's seal in that map.
    pub seal: Epoch,
}

impl Map {
    /// What `disk` would prove by copying `id` from `sources`, starting now.
    pub fn grade(&self, id: PartitionId, disk: DiskId, sources: &[DiskId]) -> Option<Grade> {
        let partition = self.partition(id)?;
        let usable = |disk| partition.disks().any(|it| it == disk) && !self.seated(disk).is_lost();
        if !usable(disk) || !sources.iter().all(|&source| usable(source)) {
            return None;
        }
        let took_part = |seat: DiskId| seat == disk || sources.contains(&seat);
        let away = || partition.seats.iter().filter(|&&seat| !took_part(seat));
        let mut seats = partition.seats.iter().zip(partition.newcomers);
        if !seats.any(|(&seat, newcomer)| took_part(seat) && !newcomer) {
            return None;
        }
        if away().next().is_none() {
            return Some(Grade::Synced);
        }

        let members = self.members(id)?;
        let present = || members.disks[..REPLICAS].iter().filter(|seat| took_part(seat.disk));
        let two_voters = present().filter(|seat| seat.votes).count() > REPLICAS / 2;
        let joining = partition.is_joined_by(disk);
        match present().count() {
            _ if joining => two_voters.then_some(Grade::Synced),
            2 if two_voters => Some(Grade::CaughtUp),
            // Whatever the disk may have lost in its crash, the peer at least received, unless it
            // is behind. Then only the absent member can tell, for as long as it may yet return.
            2 => {
                let peer = present().find(|seat| seat.disk != disk)?;
                let vouches = !self.seated(peer.disk).behind.contains(id);
                (vouches || away().all(|&seat| self.seated(seat).is_gone()))
                    .then_some(Grade::Merged)
            }
            _ => {
                let alone = away().all(|&seat| self.seated(seat).is_lost());
                (alone && self.seated(disk).is_unmarked(id)).then_some(Grade::Promoted)
            }
        }
    }

    /// The changes that record what `disk` proved in a round that began in this map.
    ///
    /// Every node is sent every change. Naming each partition of each disk after a crash of a
    /// thousand nodes would have the registry send 19 GB, so the usual outcomes have short forms.
    pub fn record_round(
        &self,
        disk: &Disk,
        opened_at: Epoch,
        stamp: u64,
        mut synced: Vec<Synced>,
    ) -> Vec<Change> {
        let (began, none) = (self.epoch, PartitionSet::default());
        let sources: BTreeSet<_> = synced.iter().flat_map(|it| &it.sources).copied().collect();
        let wanted = self.synced_in_all(disk, began, &none, &BTreeSet::new());
        let peers = wanted.into_iter().flat_map(|it| it.sources);
        let away: BTreeSet<_> = peers.filter(|peer| !sources.contains(peer)).collect();

        let proved: BTreeMap<_, _> = synced.iter().map(|it| (it.partition, it)).collect();
        let (mut usual, mut except) = (none.clone(), none.clone());
        for claim in self.synced_in_all(disk, began, &none, &away) {
            let is_true = proved.get(&claim.partition) == Some(&&claim);
            if is_true { &mut usual } else { &mut except }.insert(claim.partition);
        }
        let (disk, mut changes) = (disk.id, Vec::new());
        // A number takes a quarter of the bytes that a partition's own record does.
        if away.len() + except.len() < 4 * usual.len() {
            synced.retain(|it| !usual.contains(it.partition));
            changes.push(if away.is_empty() {
                Change::FinishRoundOfAll { disk, opened_at, stamp, began, except }
            } else {
                Change::FinishRoundWithout { disk, opened_at, stamp, began, except, away }
            });
        }
        if !synced.is_empty() {
            changes.push(Change::FinishRound { disk, opened_at, stamp, synced });
        }
        changes
    }

    /// What a short record stands for. It may name more than the round did, but nothing comes of
    /// that: a partition whose seats have changed since `began` is passed over, and no round
    /// clears a mark or settles a seal that is later than itself.
    pub(crate) fn synced_in_all(
        &self,
        disk: &Disk,
        began: Epoch,
        except: &PartitionSet,
        away: &BTreeSet<DiskId>,
    ) -> Vec<Synced> {
        let synced = |(id, partition): (PartitionId, Partition)| {
            partition.seat_of(disk.id).filter(|_| !except.contains(id))?;
            let took_part = |seat: &DiskId| *seat != disk.id && !away.contains(seat);
            let sources: SmallVec<_> = partition.seats.into_iter().filter(took_part).collect();
            // Only what is news: a record that comes twice is then refused, and no other node need
            // go through it.
            let grade = match sources.len() {
                2 if !disk.is_unmarked(id) || partition.awaits_settling(disk.id) => Grade::Synced,
                1 if disk.voteless.contains(id) => Grade::Merged,
                _ => return None,
            };
            // Sealing fences, so only without a later fence is the seal known to be the round's.
            let seal = if partition.fenced_at <= began { partition.seal } else { Epoch(0) };
            Some(Synced { partition: id, began, sources, grade, seal })
        };
        self.partitions_of(disk).filter_map(synced).collect()
    }

    /// How many members of a partition are lost.
    pub fn losses(&self, id: PartitionId) -> usize {
        let seats = self.partition(id).into_iter().flat_map(|partition| partition.seats);
        seats.filter(|&seat| self.seated(seat).is_lost()).count()
    }

    /// Whether the lost seats of a partition are to be given away with [`Change::Reseat`].
    ///
    /// A survivor with no mark against it is waited for, however long: it may be able to vouch.
    ///
    /// [`Change::Reseat`]: crate::Change::Reseat
    pub fn awaits_reseating(&self, id: PartitionId) -> bool {
        let Some(partition) = self.partition(id) else { return false };
        let mut seats = partition.seats.iter().map(|&seat| self.seated(seat));
        let may_vouch = seats.any(|disk| !disk.is_lost() && disk.is_unmarked(id));
        self.losses(id) > 1 && (partition.promoted || !may_vouch)
    }

    /// Whether nothing on a lost disk could still be wanted: each of its partitions has two voting
    /// members or a promoted survivor.
    pub fn may_erase(&self, disk: DiskId) -> bool {
        let Some(disk) = self.disk(disk) else { return disk <= self.last_disk };
        disk.is_lost() && self.wanting(disk).next().is_none()
    }

    /// The partitions of a lost disk that have neither two voting members nor a promoted survivor.
    pub fn wanting<'a>(&'a self, disk: &'a Disk) -> impl Iterator<Item = PartitionId> {
        let safe_without = move |id| {
            self.members(id).is_some_and(|members| {
                members.disks[..REPLICAS].iter().filter(|seat| seat.votes).count() > REPLICAS / 2
            })
        };
        let unsafe_ones =
            self.partitions_of(disk).filter(move |(id, it)| !it.promoted && !safe_without(*id));
        unsafe_ones.map(|(id, _)| id)
    }

    /// Whether `disk` may join a partition in place of `from`: it is in service, has no keys left
    /// over from the partition, and shares no node with a member that stays.
    pub fn may_join(&self, id: PartitionId, from: DiskId, disk: DiskId) -> bool {
        let (Some(partition), Some(disk)) = (self.partition(id), self.disk(disk)) else {
            return false;
        };
        let mut staying = partition.seats.iter().filter(|&&seat| seat != from);
        disk.takes(id) && staying.all(|&seat| self.seated(seat).node != disk.node)
    }
}
