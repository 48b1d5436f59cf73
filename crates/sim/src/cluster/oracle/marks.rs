//! Invariant: the map's marks tell the truth about the writes that have been acknowledged.
//!
//! A disk with no mark has every one, and so does one of any two that vote. A client would notice
//! a breach only if two disks were lost just then, or a get met just those two. This does not wait
//! for such luck.

use std::rc::Rc;
use std::time::Duration;

use cairn_map::{DiskId, Map, Member, Members, REPLICAS};
use cairn_store::{Key, Version};
use futures::FutureExt;

use crate::cluster::machinery::{executor, trace};
use crate::cluster::{World, ms};

/// Looks at each change to the map and several times a second, for the rest of the run. A mark that
/// was cleared too soon is often made good within moments.
pub async fn watch_marks(world: Rc<World>) {
    loop {
        executor::timeout(ms(50), world.registry.next_change()).await;
        // The allowances must have seen the map first.
        executor::sleep(Duration::from_nanos(1)).await;
        check(&world);
    }
}

fn check(world: &World) {
    // Between two histories it is vows that keep the promises, and not marks.
    if world.registry.has_amnesia() {
        return;
    }
    let map = world.map();
    for (name, version) in world.history.newest_acknowledged() {
        let key = world.store_key(&name);
        let Some(members) = map.members(world.partition(&map, &name)) else { continue };
        if world.allowances.is_void(&name) || members.doubt.is_some_and(|it| version.epoch < it.0) {
            continue;
        }
        let disks = members.disks.iter().map(|member| member.disk);
        let lacking: Vec<_> =
            disks.filter(|&disk| lacks(world, &map, &members, disk, &key, version)).collect();
        let unmarked = |member: &&Member| {
            lacking.contains(&member.disk) && map.seated(member.disk).is_unmarked(members.partition)
        };
        if let Some(Member { disk, .. }) = members.disks[..REPLICAS].iter().find(unmarked) {
            executor::fail(format!("{disk} has no mark, and lacks {version:?} of {name}"));
        }
        if members.is_quorum(|member| member.votes && lacking.contains(&member.disk)) {
            executor::fail(format!("{lacking:?} make a quorum, and lack {version:?} of {name}"));
        }
        trace::count("marks checked");
    }
}

/// Whether `disk` says at once that it has only something older.
fn lacks(
    world: &World,
    map: &Map,
    members: &Members,
    disk: DiskId,
    key: &Key,
    version: Version,
) -> bool {
    let replica = world.replica(map.seated(disk)).filter(|_| !map.seated(disk).is_lost());
    match replica.and_then(|replica| replica.store.stat(key.clone()).now_or_never()) {
        Some(Ok(Some(stat))) => stat.version < version,
        // It may have been deleted, and the tombstone dropped.
        Some(Ok(None)) => version.born >= members.floor.0,
        _ => false,
    }
}
