//! The key's partition, as one version of the map shows it.

use std::ops::Deref;

use cairn_map::{Map, Member, Members, Partition, PartitionId};

use crate::{Disk, Disks};

#[derive(Debug, PartialEq)]
pub(crate) struct View {
    pub map: Map,
    members: Members,
    pub entry: Partition,
    /// Its members and the disk that is joining, unless they are lost or must show nothing.
    pub usable: Disks,
}

impl View {
    /// The key is in the last partition, so that each split moves it to a new one.
    pub fn of(map: Map) -> Self {
        let id = PartitionId(map.partition_count() - 1);
        let (members, entry) = map.members(id).zip(map.partition(id)).expect("it is placed");
        let usable = members.disks.iter().filter(|member| map.shows(id, member.disk));
        let usable = usable.map(|member| Disk::of(member.disk)).collect();
        Self { map, members, entry, usable }
    }

    pub fn disk(&self, disk: Disk) -> &cairn_map::Disk {
        self.map.seated(disk.id())
    }

    pub fn seats(&self) -> Disks {
        self.entry.seats.into_iter().map(Disk::of).collect()
    }

    /// During a move, whether `disk` is leaving and whether it is joining.
    pub fn part_in_move(&self, disk: Disk) -> Option<[bool; 2]> {
        self.entry.moving.map(|it| [it.from, it.to].map(|end| end == disk.id()))
    }

    /// Whether `newer` would make a coordinator act differently.
    pub fn is_outdated_by(&self, newer: &Self) -> bool {
        let standing = |member: &Member| (member.votes, member.excused);
        (self.epoch, self.usable) != (newer.epoch, newer.usable)
            || self.disks.iter().map(standing).ne(newer.disks.iter().map(standing))
    }

    /// Whether flushes by `disks` make a write durable.
    pub fn is_write_quorum(&self, disks: Disks) -> bool {
        self.is_quorum(|member| among(disks, member))
    }

    /// Whether the answers of `disks` make a quorum of votes.
    pub fn is_read_quorum(&self, disks: Disks) -> bool {
        self.is_quorum(|member| member.votes && among(disks, member))
    }

    /// Whether a write may be acknowledged that only `disks` have flushed.
    pub fn is_committed(&self, disks: Disks) -> bool {
        self.is_write_quorum(disks) && self.disks.iter().all(|it| it.excused || among(disks, it))
    }

    /// Its members and the disk that is joining, unless they are lost.
    pub fn live(&self) -> impl Iterator<Item = Disk> {
        self.disks.iter().filter(|member| !member.is_lost()).map(|member| Disk::of(member.disk))
    }
}

fn among(disks: Disks, member: &Member) -> bool {
    disks.contains(Disk::of(member.disk))
}

impl Deref for View {
    type Target = Members;

    fn deref(&self) -> &Members {
        &self.members
    }
}
