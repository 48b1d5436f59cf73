//! What writing out the index may take from puts.

use cairn_store::*;

use crate::fixture::*;

const WINDOW_BYTES: u64 = 4 << 20;
const KEYS: u64 = 24_000;

/// A store with about 12 MiB of entries, which is several windows, checkpointed so many at a time.
fn with_a_large_index(keys_per_run: u64) -> Fixture {
    let geometry = Geometry::new(8 << 30, None);
    let config =
        Config { window_bytes: WINDOW_BYTES, memtable_bytes: u64::MAX, ..Config::default() };
    let disk = Fixture::with(geometry, config, 0);
    for n in 1..=KEYS {
        drop(disk.store.delete(body(n, 500), version(1)));
        if n % keys_per_run == 0 {
            disk.wait(disk.store.checkpoint()).unwrap();
        }
    }
    disk.wait(disk.store.flush()).unwrap();
    disk
}

/// Has the disk do everything but the index's writes, as a busy hard disk may for a long time.
/// Puts must go on, and the writes must not pile up. Then the work must come to its end.
fn starve_the_index(disk: &Fixture) {
    disk.rig.hold_back(is_index_write);
    disk.settle();
    let queued_bytes = disk.store.queued_bytes();
    assert!((1..WINDOW_BYTES).contains(&queued_bytes), "{queued_bytes} bytes are queued");
    for n in 0..100 {
        assert_eq!(disk.put(n, 1, &body(n, 100_000)), Ok(Written::Applied));
    }
    disk.rig.release();
    while disk.rig.step() {
        assert!(disk.store.queued_bytes() < WINDOW_BYTES);
    }
    let stats = disk.store.stats();
    assert!(stats.index_runs <= 2 && stats.index_bytes > 2 * WINDOW_BYTES, "{stats:?}");
}

#[test]
fn a_compaction_that_outruns_the_disk_waits_for_it_and_puts_go_on() {
    let disk = with_a_large_index(KEYS / 3);
    disk.store.compact();
    starve_the_index(&disk);
}

#[test]
fn a_checkpoint_that_outruns_the_disk_waits_for_it_and_puts_go_on() {
    let disk = with_a_large_index(u64::MAX);
    drop(disk.store.checkpoint());
    starve_the_index(&disk);
}
