//! Disks and settings at the ends of their ranges.

use std::sync::Arc;

use cairn_sim::store::{Crash, Rig};
use cairn_store::*;

use crate::fixture::*;

const GIB: u32 = 1 << 30;

fn stores_and_recovers(geometry: Geometry, config: Config) {
    let (mut disk, bytes) = (Fixture::with(geometry, config, 0), body(0, 300_000));
    assert_eq!(disk.put("k", 1, &bytes), Ok(Written::Applied), "{geometry:?}");
    disk.restart(Crash::Power).unwrap();
    disk.store.reclaim();
    disk.store.compact();
    disk.tick();
    assert_eq!(disk.wait(disk.store.scrub(u64::MAX)), Ok(true));
    assert_eq!(disk.store.extent_map(8).len(), 8);
    assert_eq!(disk.get("k"), Ok(Some(bytes)));
    disk.audit();
}

#[test]
fn any_size_of_disk_and_extent_works_or_is_refused_with_advice() {
    let mut largest_working = 0;
    for extent_bytes in [0, 1, 8 << 10, 256 << 10, 3 << 20, GIB - 8192, GIB, GIB + 8192, u32::MAX] {
        for disk_bytes in [0, 1 << 20, 1 << 30, 1 << 36, 16_000_000_000_000, u64::MAX] {
            let geometry = Geometry::new(disk_bytes, Some(extent_bytes));
            let format = Start::Format { label: Label([1; 32]), geometry };
            if geometry.check(disk_bytes).is_ok() {
                stores_and_recovers(geometry, Config::default());
                largest_working = extent_bytes;
            } else {
                let rig = Rig::new(geometry, 0, 0);
                let refusal = start(&rig, format, &Config::default(), &Arc::default()).err();
                assert!(refusal.unwrap().to_string().contains("extent size"), "{geometry:?}");
            }
        }
    }
    assert_eq!(largest_working, GIB);
}

#[test]
fn settings_of_nothing_and_of_everything_work() {
    for (extreme, extent_bytes) in [(0, 1 << 20), (0, GIB), (u64::MAX, 1 << 20), (u64::MAX, GIB)] {
        let config = Config {
            index_cache_bytes: extreme,
            leaf_bytes: extreme as u32,
            memtable_bytes: extreme,
            checkpoint_bytes: extreme,
            batch_bytes: extreme as u32,
            window_bytes: extreme,
            slice_entries: extreme as usize,
            ..Config::default()
        };
        stores_and_recovers(Geometry::new(64 << 30, Some(extent_bytes)), config);
    }
}

/// Extents are used lowest first, so the quickest way past 4 GiB is a move on a disk of huge ones.
#[test]
fn an_object_that_is_moved_beyond_4_gib_lies_there_and_overwrites_nothing() {
    let mut disk = Fixture::with(Geometry::new(64 << 30, Some(GIB)), Config::default(), 0);
    let (moved, stays) = (body(0, 1_000), body(1, 1_000));
    disk.put("moved", 1, &moved).unwrap();
    let zeros = blocks(&vec![0; 64 << 20].into());
    for counter in 1..=16 {
        disk.wait(disk.store.put(header("filler", counter), zeros.clone())).unwrap();
    }
    disk.delete("filler", 17).unwrap();
    disk.put("stays", 1, &stays).unwrap();
    disk.wait(disk.store.checkpoint()).unwrap();
    disk.store.reclaim();
    disk.settle();
    disk.tick();
    disk.restart(Crash::Power).unwrap();

    let position = disk.stat("moved").unwrap().unwrap().object.unwrap().position;
    assert!(position > 4 << 30, "it lies at {position}");
    assert_eq!(disk.rig.disk().peek(position, moved.len()), moved);
    assert_eq!((disk.get("moved"), disk.get("stays")), (Ok(Some(moved)), Ok(Some(stays))));
}
