//! What the state of the disks means for clients: which requests fail, and how much room is left.

use std::collections::BTreeMap;

use cairn_cluster::Host;
use cairn_map::{Map, Member, Trouble};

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

/// What draining disks hold must go to the others, and their own room is of no use. They keep what
/// has moved for a while, so the rest is estimated from the partitions, of which so many are `moving`.
pub fn room(nodes: &[NodeStatus], moving: usize) -> Room {
    let partitions = |states: &[DiskState]| {
        let disks = nodes.iter().flat_map(|node| &node.disks);
        disks.filter(|it| states.contains(&it.state)).map(|it| it.partitions).sum::<usize>() as f64
    };
    let leaving = partitions(&[DiskState::Draining]);
    // A move that is under way is taken to be half done.
    let halves = leaving.min(moving as f64) / 2.0;
    let held = partitions(&[DiskState::Up, DiskState::CatchingUp]) - halves;
    let used_bytes: u64 = rooms(nodes).map(|it| it.used_bytes).sum();
    Room {
        used_bytes: used_bytes + (used_bytes as f64 * (leaving - halves) / held.max(1.0)) as u64,
        capacity_bytes: rooms(nodes).map(|it| it.capacity_bytes).sum(),
    }
}

/// A drained node that has stopped needs only to be forgotten. That takes the place of the `warnings`
/// that call for it alone.
pub fn advise_forgetting(nodes: &[NodeStatus], warnings: &mut Vec<String>) {
    for NodeStatus { name, disks, .. } in nodes.iter().filter(|it| !it.answers) {
        if disks.iter().any(|it| it.state == DiskState::Drained)
            && disks.iter().all(|it| it.partitions + it.to_hand_over == 0)
        {
            let calls = [format!("node {name} does not answer"), format!("without node {name}. ")];
            warnings.retain(|it| !calls.iter().any(|call| it.contains(call)));
            warnings.push(format!(
                "node {name} is drained and has stopped; run `cairn admin forget {name}`, or a start \
                 after a power cut may wait for it"
            ));
        }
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

/// What follows from it, if disks with data do not answer.
pub fn outlook(host: &Host, nodes: &[NodeStatus], has_no_outage: bool) -> Vec<String> {
    let is_away = |it: &DiskStatus| it.state == DiskState::Silent && it.partitions > 0;
    let away = Vec::from_iter(nodes.iter().filter(|node| node.disks.iter().any(is_away)));
    let gives_errors = |it: &Trouble| {
        use Trouble::{Behind, GivenUp, Lost, Silent, Unsynced};
        !matches!(
            it,
            Silent { .. } | GivenUp { .. } | Lost { .. } | Behind { .. } | Unsynced { .. }
        )
    };
    let mut lines = Vec::new();
    if !away.is_empty()
        && has_no_outage
        && host.registry_problem().is_none()
        && !host.node().map().troubles().iter().any(gives_errors)
    {
        lines.push("Requests are served, as every partition has two disks in service.".into());
    }
    if away.iter().any(|node| node.maintenance_until.is_none()) {
        lines.push(format!(
            "The rebuild starts when a disk has been away for {}, if another node can take its copies.",
            humantime::format_duration(host.upkeep.rebuild_after)
        ));
    }
    lines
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_drain_leaves_what_is_stored_as_it_was() {
        let disk = |state, partitions, used| json!({"path": "", "state": state, "partitions": partitions, "used_bytes": used, "capacity_bytes": 9000});
        // Each of 400 copies has ten bytes, and the draining disk has yet to free any.
        for (moved, moving) in [(0, 0), (0, 20), (50, 20), (100, 0)] {
            let rest = disk("up", 300 + moved + moving, 3000 + 10 * moved + 5 * moving);
            let disks = [rest, disk("draining", 100 - moved, 1000)];
            let node =
                json!({"name": "", "zone": "", "address": "", "answers": true, "disks": disks});
            let room = room(&[serde_json::from_value(node).unwrap()], moving);
            assert_eq!((room.used_bytes, room.capacity_bytes), (4000, 9000), "{moved} {moving}");
        }
    }
}
