//! When the cluster may forget an entry of its catalog, such as a feature level or a mode of versioning.

use std::sync::Arc;
use std::time::Duration;

use cairn_cluster::notes::{CatalogPiece, Note};
use cairn_map::{CatalogEntry, Epoch, Map};
use cairn_store::Key;

use crate::cluster::machinery::{Autopsy, Drive};
use crate::cluster::{Machine, World};

/// The entry of a disk's catalog that `key` is, unless that is long.
fn catalog_entry(key: &Key) -> Option<CatalogEntry> {
    postcard::from_bytes(key.strip_prefix(&CatalogPiece::key(&Key::new())[..])?).ok()
}

/// Whether faults had left no entry that `is_record` at some moment between two times: none in the
/// registry, and none in a living machine's folder or on its drives.
pub(super) fn was_every_record_lost(
    world: &World,
    (since, until): (Duration, Duration),
    is_record: impl Fn(&CatalogEntry) -> bool,
) -> bool {
    let is_on_no_drive = |drive: &Drive, at| {
        let states = drive.between(since, at);
        let last = states.iter().rposition(|it| has_record(&it.autopsy(), &is_record));
        last.is_none_or(|last| states.get(last + 1).is_some_and(|it| it.is_spoilt()))
    };
    let lacks_it = |map: &Map| !map.catalog().any(|it| is_record(&it));
    let is_in_no_folder = |machine: &Machine, at| {
        machine.folder().maps_since_replaced(at).into_iter().all(|saved| {
            let map = world.registry.last_map_where(|it: &Map| it.landmark(it.epoch()) == saved);
            map.is_some_and(|it| lacks_it(&it))
        })
    };
    let mut machines = world.machines();
    machines.retain(|it| !it.is_dead());
    let faults = world.drives().flat_map(|(_, it)| it.between(since, until));
    let faults = faults.filter(|it| it.by_fault && it.since > since).map(|it| it.since);
    let replacements = machines.iter().flat_map(|it| it.folder().replacements(since, until));
    let mut moments = faults.chain(replacements).chain(world.registry.losses(since, until));
    moments.any(|at| {
        world.registry.was_lost(since, at)
            && world.registry.map_left_by(at).is_none_or(|it| lacks_it(&it))
            && machines.iter().all(|it| {
                is_in_no_folder(it, at) && it.drives().iter().all(|it| is_on_no_drive(it, at))
            })
    })
}

/// Whether the drives had flushed an entry that `is_record` when its change was acknowledged, even if
/// rot hid it at once. Two are enough. Fewer are only if most nodes had no disk to write it to.
pub(super) fn was_duly_flushed(
    world: &World,
    (asked, told): (Duration, Duration),
    is_record: impl Fn(&CatalogEntry) -> bool,
) -> bool {
    let has_flushed = |drive: &Drive| {
        let states = drive.between(Duration::ZERO, told);
        states.iter().rev().any(|it| has_record(&it.in_use(), &is_record))
    };
    let have_done_their_part = |map: Arc<Map>| {
        let counts = |node| !map.is_emptied_by_loss(node);
        map.is_majority_of(counts, |node| {
            let mut opened = map.disks_of(node).filter(|it| it.opened_at > Epoch(0)).peekable();
            opened.peek().is_none() || opened.any(|it| has_flushed(&world.drive(it)))
        })
    };
    let meanwhile =
        world.registry.revisions().into_iter().filter(|it| asked < it.at && it.at <= told);
    let mut maps = meanwhile.map(|it| it.map).chain([world.registry.map_at(asked)]);
    world.drives().filter(|(_, drive)| has_flushed(drive)).count() > 1
        || maps.any(have_done_their_part)
}

fn has_record(autopsy: &Autopsy, is_record: impl Fn(&CatalogEntry) -> bool) -> bool {
    autopsy.entries.keys().filter_map(catalog_entry).any(|it| is_record(&it))
}
