//! What the state of the disks means for clients: which requests fail, and how much room is left.

use std::collections::BTreeMap;

use cairn_map::{Map, Member};

use super::api::{DiskState, DiskStatus, NodeStatus, Room};

/// Cairn is meant to run at 85%.
const NEARLY_FULL_PERCENT: u64 = 90;
/// With less free than this, or than a twentieth of a small disk, ordinary puts begin to fail.
const FULL_BYTES: u64 = 64 << 20;

/// Of the disks that can be given new objects.
fn rooms(nodes: &[NodeStatus]) -> impl Iterator<Item = Room> {
    let disks = nodes.iter().flat_map(|node| &node.disks);
    disks.filter(|it| matches!(it.state, DiskState::Up | DiskState::CatchingUp)).filter_map(room_of)
}

fn room_of(disk: &DiskStatus) -> Option<Room> {
    Some(Room { used_bytes: disk.used_bytes?, capacity_bytes: disk.capacity_bytes? })
}

impl Room {
    fn is_full(&self) -> bool {
        self.used_bytes + FULL_BYTES.min(self.capacity_bytes / 20) > self.capacity_bytes
    }
}

/// What a draining disk holds must go to the others, and its own room is of no use.
pub fn room(nodes: &[NodeStatus]) -> Room {
    let disks = nodes.iter().flat_map(|node| &node.disks);
    let leaving = disks.filter(|it| it.state == DiskState::Draining).filter_map(room_of);
    Room {
        used_bytes: rooms(nodes).chain(leaving).map(|it| it.used_bytes).sum(),
        capacity_bytes: rooms(nodes).map(|it| it.capacity_bytes).sum(),
    }
}

pub fn room_warning(nodes: &[NodeStatus]) -> Option<String> {
    let percents = rooms(nodes).map(|it| 100 * it.used_bytes / it.capacity_bytes.max(1));
    let high = Vec::from_iter(percents.filter(|&percent| percent >= NEARLY_FULL_PERCENT));
    Some(format!(
        "{} disks are nearly full, the fullest to {}%; add disks or delete objects",
        high.len(),
        high.iter().max()?
    ))
}

/// Why some requests fail now.
pub fn outages(map: &Map, nodes: &[NodeStatus]) -> Vec<String> {
    let disks = nodes.iter().flat_map(|node| &node.disks);
    let serving = BTreeMap::from_iter(disks.filter_map(|disk| disk.id.zip(room_of(disk))));
    let room = |member: &Member| serving.get(&member.disk.0);
    let (mut unserved, mut full) = (0, 0);
    for members in map.partitions().filter_map(|(id, _)| map.members(id)) {
        if !members.is_quorum(|it| it.votes && room(it).is_some()) {
            unserved += 1;
        } else if !members.is_quorum(|it| room(it).is_some_and(|room| !room.is_full())) {
            full += 1;
        }
    }
    let all = map.partition_count();
    let outages = [
        (unserved, "have fewer than two disks in service, so writes there fail and reads may"),
        (full, "are on full disks, so puts there fail; add disks or delete objects"),
    ];
    let outages = outages.into_iter().filter(|(count, _)| *count > 0);
    outages.map(|(count, what)| format!("{count} of {all} partitions {what}")).collect()
}
