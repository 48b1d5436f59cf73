//! When one member may answer a read by itself.
//!
//! Nothing is acknowledged or shown until each seat has it or is marked as behind. So a member that
//! had no mark while it answered has every such write.

use crate::{Disk, DiskId, Epoch, Map, Member, Members, PartitionId, REPLICAS, Rule};

impl Map {
    /// Whether the marks show that the member `disk` has every write of `id` that was acknowledged or
    /// read.
    pub fn may_answer_alone(&self, id: PartitionId, disk: DiskId) -> bool {
        self.shows(id, disk)
            && (self.have_every_write(id, &[disk]) || !self.obeys(Rule::LoneMembersAreUnmarked))
    }

    /// Whether what `disk` answered under `asked_under` stands, if this map was read from the registry
    /// afterwards. A mark cannot come and go within one epoch of the partition.
    pub fn bears_out(&self, asked_under: &Self, id: PartitionId, disk: DiskId) -> bool {
        let is_still_so = self.is_in_same_epoch(asked_under, id) && self.may_answer_alone(id, disk);
        asked_under.may_answer_alone(id, disk)
            && (is_still_so || !self.obeys(Rule::LoneReadsAskTheRegistry))
    }

    /// Whether a member may take a version as committed, if the seats that `hold` it or a later one
    /// have said so in the epoch of `members`.
    pub fn may_settle(&self, members: &Members, holds: impl Fn(&Member) -> bool) -> bool {
        let is_on_each = members.disks.iter().all(|it| it.excused || holds(it));
        members.is_quorum(&holds) && (is_on_each || !self.obeys(Rule::SettlingNeedsEverySeat))
    }

    /// Whether the disks' catalogs can add no acknowledged change to this map, if it is from a registry
    /// that is vouched for.
    ///
    /// A rebuild, or a restart that may have been a restore, takes the disks' votes. Each gives the map
    /// its catalog before it votes again. That must be so on most nodes, or on all that have a disk left.
    pub fn has_heard_the_catalogs(&self) -> bool {
        let used = |node| self.disks_of(node).filter(|it| it.opened_at > Epoch(0));
        let is_heard =
            |node| used(node).next().is_none() || used(node).any(|it| self.votes_somewhere(it));
        self.unheard().next().is_none()
            && (self.is_majority(is_heard)
                || self.node_ids().all(|node| is_heard(node) || used(node).all(Disk::is_lost)))
    }

    /// Whether `disk` is a member with a vote in some partition.
    pub fn votes_somewhere(&self, disk: &Disk) -> bool {
        let may_vote =
            |&id: &_| !disk.unsynced.contains(id) || !self.obeys(Rule::UnsyncedDoNotVote);
        let members = disk.partitions.iter().filter(may_vote).filter_map(|id| self.members(id));
        let mut seated = members.flat_map(|it| it.disks.into_iter().take(REPLICAS));
        seated.any(|member| member.disk == disk.id && member.votes)
    }

    /// Whether partition `id` has the same keys and the same epoch as in the `earlier` map.
    pub fn is_in_same_epoch(&self, earlier: &Self, id: PartitionId) -> bool {
        let epoch = |map: &Self| map.members(id).map(|it| it.epoch);
        self.partition_count() == earlier.partition_count() && epoch(self) == epoch(earlier)
    }
}
