//! Invariant: the version that a replica has of an object never goes back (F3).
//!
//! That holds across crashes, rounds and rebuilds, unless the drive itself has lost writes.
//! An entry may vanish only as a tombstone below the floor, or because the disk has left the
//! partition, and what comes after must still be newer, unless the floor has fallen since, because
//! every member that had settled it was lost or rolled back.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use cairn_cluster::{Replica, key};
use cairn_map::{Disk, DiskId, Map, NodeId};
use cairn_store::{Key, Version};

use crate::cluster::World;
use crate::cluster::machinery::executor;

/// The highest version that each disk has shown of each key.
#[derive(Default)]
pub(super) struct Versions {
    /// By machine too, as two histories may give one id to different disks.
    disks: BTreeMap<(DiskId, NodeId), Marks>,
    /// How many of the registry's maps it has seen.
    reviewed: usize,
}

#[derive(Default)]
struct Marks {
    /// The opening that they were last seen in.
    replica: Weak<Replica>,
    highest: BTreeMap<Key, Version>,
}

impl Versions {
    /// Must see every map, or it would miss a disk that leaves a partition and joins it again.
    fn review(&mut self, map: &Map) {
        for (&(id, _), marks) in &mut self.disks {
            let Some(disk) = map.disk(id) else { continue };
            let has_left = |it| disk.leftover.contains(it) || !disk.partitions.contains(it);
            marks.highest.retain(|key, _| !key::partition(map, key).is_some_and(has_left));
        }
    }

    /// Passes over keys whose answer is not ready at once: the next look will find them.
    pub fn check(&mut self, world: &World) {
        for revision in world.registry.revisions_after(self.reviewed) {
            self.review(&revision.map);
            self.reviewed += 1;
        }
        let map = world.map();
        for key in world.history.keys() {
            if key::Parsed::of(&key).is_none_or(|it| map.bucket(it.bucket).is_none()) {
                continue;
            }
            let Some(partition) = key::partition(&map, &key).and_then(|id| map.partition(id))
            else {
                continue;
            };
            // In another history a disk may have left the partition.
            let in_history =
                |disk: &&Disk| Arc::ptr_eq(&world.map_for(world.machine_of(disk).id), &map);
            for disk in partition.disks().map(|disk| map.seated(disk)).filter(in_history) {
                let Some(replica) = world.replica(disk) else { continue };
                let marks = self.disks.entry((disk.id, world.machine_of(disk).id)).or_default();
                let opening = Arc::downgrade(&replica);
                let reopened =
                    !std::mem::replace(&mut marks.replica, opening.clone()).ptr_eq(&opening);
                if reopened && world.drive(disk).is_harmed() {
                    marks.highest.clear();
                }
                let Some(stat) = replica.store.peek(&key) else {
                    continue;
                };
                let (now, before) =
                    (stat.map(|stat| stat.version), marks.highest.get(&key).copied());
                let was_dropped = |it: Version| {
                    (now.is_none() || partition.floor.0 <= it.born)
                        && world.was_below_floor(&key, it)
                };
                if now < before && !before.is_some_and(was_dropped) && !disk.is_lost() {
                    executor::fail(format!(
                        "{key:?} went back on {}, from {before:?} to {now:?}",
                        disk.id
                    ));
                }
                marks.highest.extend(now.map(|version| (key.clone(), version)));
            }
        }
    }
}
