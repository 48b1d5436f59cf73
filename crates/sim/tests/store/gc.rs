//! What garbage collection chooses to do, and what that costs.

use cairn_sim::store::Crash;
use cairn_store::*;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::fixture::*;

/// Bytes moved for each byte put, on a disk three quarters full where nine overwrites in ten hit
/// a tenth of the keys.
fn moved_per_byte(policy: Policy) -> f64 {
    const KEYS: u64 = 6_000;
    let geometry = Geometry {
        disk_bytes: 64 << 20,
        extent_bytes: 256 << 10,
        sector_bytes: 512,
        block_bytes: 4096,
        flash_extents: 0,
    };
    let disk = Fixture::with(geometry, Config { policy, ..Config::default() }, 0);
    let (mut rng, blocks) = (Xoshiro256PlusPlus::seed_from_u64(0), blocks(&body(0, 8_192)));
    let mut before = Stats::default();
    for n in 0..8 * KEYS {
        let among = if rng.random_ratio(9, 10) { KEYS / 10 } else { KEYS };
        let name = if n < KEYS { n * 7_919 % KEYS } else { rng.random_range(0..among) };
        disk.wait(disk.store.put(header(name, n + 1), blocks.clone())).unwrap();
        if n == 5 * KEYS {
            before = disk.store.stats();
        }
    }
    let after = disk.store.stats();
    assert!(
        after.reverse_index_builds * 4 < after.reclaimed_extents,
        "a reverse_index serves several extents"
    );
    (after.moved_bytes - before.moved_bytes) as f64 / (after.put_bytes - before.put_bytes) as f64
}

#[test]
fn cost_and_benefit_moves_less_than_greed_when_some_keys_are_hot() {
    let [careful, greedy] = [Policy::CostBenefit, Policy::Greedy].map(moved_per_byte);
    println!("{careful:.3} against {greedy:.3}");
    assert!(careful < 0.9 && (1.3..1.5).contains(&greedy));
}

#[test]
fn asked_for_one_extent_it_empties_the_emptiest_and_says_when_it_is_moving() {
    let disk = Fixture::with(
        Geometry::tiny(64),
        Config { policy: Policy::Greedy, ..Config::default() },
        0,
    );
    (0..120).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 900)), Ok(Written::Applied)));
    // About twenty fit in an extent, and one of these will be all but empty.
    (35..70)
        .filter(|n| n % 10 != 0)
        .for_each(|n| assert_eq!(disk.delete(n, 2), Ok(Written::Applied)));
    disk.wait(disk.store.checkpoint()).unwrap();
    assert!(!disk.store.stats().moving);

    disk.store.reclaim();
    let mut moving = Vec::new();
    while disk.rig.step() {
        moving.push(disk.store.stats().moving);
    }
    // The read, the write and its flush.
    assert_eq!(moving.iter().filter(|moving| **moving).count(), 3);
    let stats = disk.store.stats();
    assert!(
        (1..4_000).contains(&stats.moved_bytes) && stats.reclaimed_extents == 1 && !stats.moving
    );
}

#[test]
fn with_room_to_spare_a_reset_waits_for_a_batch_that_comes_anyway() {
    let disk = Fixture::new(64);
    disk.put("k", 1, &body(0, 100_000)).unwrap();
    disk.wait(disk.store.checkpoint()).unwrap();
    let before = disk.store.stats();
    disk.delete("k", 2).unwrap();
    disk.settle();
    let deleted = disk.store.stats();
    assert_eq!((deleted.flush_count - before.flush_count, deleted.resetting_extents), (1, 3));
    disk.put("other", 1, &body(1, 10)).unwrap();
    assert_eq!(disk.store.stats().free_extents, before.free_extents + 3);
}

#[test]
fn the_padding_of_tiny_objects_is_collected_long_before_the_disk_is_short_of_room() {
    const KEYS: u64 = 30_000;
    let geometry = Geometry {
        disk_bytes: 64 << 20,
        extent_bytes: 256 << 10,
        sector_bytes: 4096,
        block_bytes: 4096,
        flash_extents: 0,
    };
    let mut disk = Fixture::with(geometry, Config::default(), 0);
    let mut least_free = u32::MAX;
    for n in 0..KEYS {
        assert_eq!(disk.put(n * 7_919 % KEYS, 1, &body(n, 64)), Ok(Written::Applied));
        least_free = least_free.min(disk.store.stats().free_extents);
        if n == KEYS / 2 {
            disk.restart(Crash::Power).unwrap();
        }
    }
    disk.settle();
    assert!(least_free > geometry.extents() / 2, "only {least_free} extents were free");
    disk.audit();
    (0..KEYS).for_each(|n| assert_eq!(disk.get(n * 7_919 % KEYS), Ok(Some(body(n, 64)))));
}
