//! Marking as behind the absent members for which [settling](super::settle) waits.
//!
//! A version is committed only once each seat has it or is marked. A request marks a seat that does not
//! answer, but there may be no further request. The last writes before a member went would then never
//! settle, and the loss of a second member would leave them unreadable.

use std::collections::BTreeMap;

use cairn_map::{Change, DiskId, Map, Member, PartitionId, Presence};

use super::settle::is_level;

/// A mark costs a member the right to stand alone, so one that is only restarting is waited for.
const LOOKS_BEFORE_A_MARK: u32 = 4;

/// At how many looks in a row each seat has held up settling.
#[derive(Default)]
pub struct Absentees(BTreeMap<(DiskId, PartitionId), u32>);

impl Absentees {
    /// Takes one look at the partitions in which `disk` has `unsettled` entries. Gives the marks that
    /// are due.
    pub fn look(&mut self, map: &Map, disk: DiskId, unsettled: &[PartitionId]) -> Vec<Change> {
        let seats = |&id: &PartitionId| awaited(map, id, disk).into_iter().map(move |it| (it, id));
        let count = |seat| (seat, self.0.get(&seat).unwrap_or(&0) + 1);
        self.0 = unsettled.iter().flat_map(seats).map(count).collect();
        let due = self.0.iter().filter(|&(_, &looks)| looks >= LOOKS_BEFORE_A_MARK);
        due.map(|(&(disk, partition), _)| Change::MarkBehind { disk, partition }).collect()
    }
}

/// The seats that are away and not excused, if `disk` is in a quorum that needs nothing of them.
fn awaited(map: &Map, id: PartitionId, disk: DiskId) -> Vec<DiskId> {
    let Some(members) = map.members(id) else { return Vec::new() };
    let is_level = |it: &Member| is_level(map, id, it);
    let can_spare_them = members.get(disk).is_some_and(is_level) && members.is_quorum(is_level);
    let is_awaited = |it: &&Member| can_spare_them && it.presence != Presence::Up && !it.excused;
    members.disks.iter().filter(is_awaited).map(|it| it.disk).collect()
}
