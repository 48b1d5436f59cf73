//! A disk at its limit refuses puts, and does everything else.

use cairn_sim::store::{Aim, Conformance, Crash, Hazard, Op, Setup};
use cairn_sim::{Campaign, Run};
use cairn_store::*;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::fixture::*;

#[test]
fn a_full_disk_refuses_puts_serves_gets_and_takes_puts_again_after_deletes() {
    for size in [0, 60, 3_000, 50_000] {
        let disk = Fixture::new(64);
        let stored = (0..).find(|&n| disk.put(n, 1, &body(n, size)) == Err(Error::Full)).unwrap();
        let stats = disk.store.stats();
        assert!(stats.used_bytes + 2 * size as u64 + 1_000 > stats.capacity_bytes);
        assert!(stats.capacity_bytes > disk.geometry.disk_bytes * 6 / 10);
        assert_eq!(disk.put(0, 1, &body(0, size)), Ok(Written::Superseded(version(1))));

        for n in (0..stored).step_by(2) {
            assert_eq!(disk.get(n), Ok(Some(body(n, size))));
            assert_eq!(disk.delete(n, 2), Ok(Written::Applied));
            assert_eq!(disk.wait(disk.store.forget(key(n), version(2))), Ok(true));
        }
        for n in (0..stored - 2).step_by(2) {
            assert_eq!(disk.put(n, 3, &body(n, size)), Ok(Written::Applied));
        }
        (0..stored - 2).for_each(|n| assert_eq!(disk.get(n), Ok(Some(body(n, size)))));
        disk.audit();
    }
}

#[test]
fn tombstones_for_keys_that_were_never_here_cannot_wedge_it() {
    let disk = Fixture::new(32);
    let stored = (0..).find(|&n| disk.delete(n, 1) == Err(Error::Full)).unwrap();
    (0..stored)
        .for_each(|n| assert_eq!(disk.wait(disk.store.forget(key(n), version(1))), Ok(true)));
    assert_eq!(disk.put("k", 1, &body(0, 100_000)), Ok(Written::Applied));
}

/// Tiny objects are the hard case: moving one takes more room in the log and the index than it
/// has itself. Quick crashes add half-finished moves and compactions.
#[test]
fn a_disk_kept_full_through_crashes_keeps_every_promise_of_room() {
    const SEEKING: std::ops::Range<u64> = 200..208;
    // With 12, 44 and these, moves or other compactions once took the room of the compaction that
    // was due.
    let seeds: Vec<u64> = (0..48).chain([100, 120, 172]).chain(SEEKING).collect();
    let summary = Campaign::new(0, seeds.len() as u64).run(|nth: Run| {
        let run = Run { seed: seeds[nth.seed as usize], ..nth };
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(run.seed);
        let largest_bytes = [10, 300, 1_500, 6_000][run.seed as usize % 4];
        let config = cairn_sim::store::scenario(run.seed).setup.config;
        let (geometry, hazard) = (Geometry::tiny(rng.random_range(32..64)), Hazard::Healthy);
        let keys = (geometry.disk_bytes * 2 / u64::from(largest_bytes + 900)) as u32 * 2;
        let setup = Setup {
            seed: run.seed,
            geometry,
            config,
            keys,
            largest_bytes,
            stragglers: 5,
            seeks: SEEKING.contains(&run.seed),
            hazard,
        };
        let mut run = Conformance::new(setup)?;
        for _ in 0..150 {
            run.apply(&Op::Burst(rng.random_range(0..300)))?;
            for _ in 0..rng.random_range(0..100) {
                run.apply(&Op::Forget(rng.random(), false))?;
            }
            let again = vec![(rng.random_range(20..200), Crash::Power); rng.random_range(0..6)];
            let crash = Op::Crash(Aim::Move(rng.random_range(0..30)), Crash::Power, again);
            run.apply(&if rng.random_ratio(1, 10) { crash } else { Op::Settle })?;
        }
        run.finish()
    });
    let counters = summary.expect_no_violation();
    println!("{counters}");
    assert!(
        counters.get("puts refused by a full disk") > 0
            && counters.get("stalls for lack of room") > 0
    );
}
