//! Invariant: a put is acknowledged only once two disks have flushed it (P1, P5).

use cairn_map::{Disk, NodeId};
use cairn_store::Version;

use super::Autopsy;
use crate::cluster::World;
use crate::cluster::machinery::{dice, executor, trace};

/// The share of acknowledgements that is checked. Each check recovers two or three stores.
const SHARE: f64 = 0.05;

/// Called at the very instant at which `version` of `name` is acknowledged `by` a node.
pub fn check_acknowledgement(world: &World, by: NodeId, name: &str, version: Version) {
    if !dice::chance(SHARE) {
        return;
    }
    let map = world.map_for(by);
    let partition = map.partition(world.partition(&map, name)).expect("it is placed");
    // A coordinator may be paused between its quorum and its answer, for long enough that the
    // members change, or that the key is deleted and its tombstone dropped.
    if partition.seated_at.0 > version.epoch || partition.floor.0 > version.epoch {
        return;
    }
    let has_flushed = |disk: &&Disk| {
        let stat = || {
            let image = world.drive(disk).disk().snapshot();
            Autopsy::of(image, world.layout.geometry)?.stat(world.store_key(name))
        };
        let undone = disk.is_lost() || world.allowances.is_harmed(world, disk);
        undone || stat().is_some_and(|stat| stat.version >= version)
    };
    let seats = partition.seats.map(|seat| map.seated(seat));
    if seats.into_iter().filter(has_flushed).nth(1).is_none() {
        executor::fail(format!("{version:?} of {name} was acknowledged before two flushed it"));
    }
    trace::count("acknowledgements checked against the disks");
}
