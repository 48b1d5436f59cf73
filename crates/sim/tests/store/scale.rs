//! The two failures that show only with thousands of requests in flight.

use cairn_sim::Counters;
use cairn_sim::store::{Aim, Conformance, Crash, Hazard, Op, Pace, Put, Setup};
use cairn_store::{Bodies, Config, Geometry, Placement};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

fn put(key: u32, size: u16) -> Op {
    Op::Put(Put { key, size, metadata_bytes: 0, staleness: 0, stream: None })
}

fn setup(seed: u64, extent_bytes: u32, keys: u32, largest_bytes: u32, config: Config) -> Setup {
    let disk_bytes = 1024 * u64::from(extent_bytes);
    let geometry = Geometry { disk_bytes, extent_bytes, block_bytes: 4096, ..Geometry::tiny(0) };
    Setup {
        seed,
        geometry,
        config,
        keys,
        largest_bytes,
        stragglers: 5,
        seeks: false,
        hazard: Hazard::Healthy,
    }
}

/// For about half of the bodies.
fn small_extents(setup: &Setup) -> Bodies {
    let above_bytes = u64::from(setup.largest_bytes) / 3;
    Bodies { above_bytes, small_extent_bytes: 512, ..Bodies::default() }
}

/// With the elevator, the band and small extents.
fn on_a_hard_disk(setup: Setup) -> Setup {
    let bodies = small_extents(&setup);
    Setup { seeks: true, config: Config { bodies, rotational: true, ..setup.config }, ..setup }
}

#[test]
fn gc_at_85_percent_never_leaves_a_pointer_into_a_reset_extent() {
    overwrite_full_flash(1);
}

#[test]
fn gc_of_a_hard_disk_at_85_percent_never_leaves_a_pointer_into_a_reset_extent_or_piece() {
    let aims = [Aim::Move, Aim::Reset, Aim::Body, Aim::PieceReset];
    let (counters, crashes) = overwrite_a_full_disk(on_a_hard_disk(full_disk(1)), &aims);
    assert_eq!(counters.get("crashes with requests in order"), counters.get(Counters::CRASHES));
    for aimed_at in [
        "crashes in mid-move",
        "crashes between a body and its record",
        "crashes with a piece's reset pending",
    ] {
        assert!(counters.get(aimed_at) >= crashes / 4, "too few {aimed_at}");
    }
    assert!(counters.get("resets") > 1024 && counters.get("pieces reset") > 10 * 1024);
}

/// With this seed, checkpoints leave so little room that neither a move nor a compaction can go on.
#[test]
fn a_disk_whose_checkpoints_ate_into_the_room_for_a_compaction_goes_on_taking_writes() {
    overwrite_full_flash(5);
}

fn full_disk(seed: u64) -> Setup {
    setup(seed, 256 << 10, 30_000, 24_000, Config::default())
}

fn overwrite_full_flash(seed: u64) {
    let (counters, crashes) = overwrite_a_full_disk(full_disk(seed), &[Aim::Move, Aim::Reset]);
    assert!(counters.get("crashes in mid-move") >= crashes / 2);
    assert!(counters.get("resets") > 10 * 1024);
}

/// Every recovery reads all objects back and audits every pointer, and so does the store while
/// the requests are in flight. Also gives the number of crashes, which take the `aims` in turn.
fn overwrite_a_full_disk(setup: Setup, aims: &[fn(u32) -> Aim]) -> (Counters, u64) {
    const IN_FLIGHT: usize = 2_000;
    let disk_bytes = setup.geometry.disk_bytes;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(setup.seed);
    let mut run = Conformance::new(setup).unwrap();

    // Each key keeps its size, so that overwrites hold the disk at the level it was filled to.
    let mut sizes = Vec::new();
    while run.stats().live_bytes < disk_bytes / 100 * 85 {
        sizes.push(rng.random_range(16_000..=u16::MAX));
        run.apply(&put(sizes.len() as u32 - 1, sizes[sizes.len() - 1])).unwrap();
        run.apply(&Op::Settle).unwrap();
    }

    let (mut put_bytes, mut crashes) = (0, 0);
    while put_bytes < 10 * disk_bytes {
        for step in 0u32.. {
            while run.unanswered() < IN_FLIGHT {
                let key = rng.random_range(0..sizes.len());
                let get = Op::Get(key as u32, (0, 255), Pace::Slow);
                run.apply(&if rng.random() { put(key as u32, sizes[key]) } else { get }).unwrap();
            }
            // A disk that once got into this state refused every write from then on.
            assert_eq!(run.stats().refused_after_admission, 0);
            if run.stats().put_bytes > disk_bytes / 4 {
                break;
            }
            run.apply(&Op::Io(20)).unwrap();
            match step % 400 {
                0 => run.apply(&Op::Audit).unwrap(),
                step if step % 100 == 50 => run.apply(&Op::Resume).unwrap(),
                _ => {}
            }
        }
        let stats = run.stats();
        assert_eq!((stats.live_bytes + disk_bytes / 200) * 100 / disk_bytes, 85);
        put_bytes += stats.put_bytes;
        let steps = rng.random_range(0..12);
        let aim = aims[crashes as usize % aims.len()](steps);
        let crash = if rng.random_ratio(1, 4) { Crash::Process } else { Crash::Power };
        run.apply(&Op::Crash(aim, crash, Vec::new())).unwrap();
        crashes += 1;
    }
    let counters = run.finish().unwrap();
    println!("{counters}");
    (counters, crashes)
}

#[test]
fn two_crashes_among_20_000_partly_flushed_writes_bring_back_nothing_stale() {
    crash_among_partly_flushed_writes(|setup| setup);
}

/// The elevator gives a drive only a few writes at a time, so this does without it.
#[test]
fn two_crashes_among_20_000_partly_flushed_writes_bring_back_no_torn_body_from_a_small_extent() {
    let runs = crash_among_partly_flushed_writes(|setup| {
        let bodies = Bodies { placement: Placement::Apart, ..small_extents(&setup) };
        Setup { config: Config { bodies, ..setup.config }, ..setup }
    });
    assert!(runs.iter().all(|it| it.get("crashes between a body and its record") >= 3));
}

/// Every chunk and every record is a batch of its own, chained to the one before, and each key is
/// written several times.
fn crash_among_partly_flushed_writes(adjust: fn(Setup) -> Setup) -> Vec<Counters> {
    const WRITES: usize = 20_000;
    let config = Config { batch_bytes: 0, window_bytes: u64::MAX, ..Config::default() };
    let mut runs = Vec::new();
    for seed in 0..6 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let setup = adjust(setup(seed, 4 << 20, 3_000, 9_000, config.clone()));
        let mut run = Conformance::new(setup).unwrap();
        for crash in [[Crash::Power, Crash::Process][seed as usize % 2], Crash::Power, Crash::Power]
        {
            let flushed_before = run.stats().flush_count;
            while run.stats().flush_count == flushed_before || run.volatile_writes() < WRITES {
                let key = rng.random();
                let write = if rng.random_ratio(1, 8) {
                    Op::Delete(key, 0)
                } else {
                    put(key, rng.random())
                };
                run.apply(&write).unwrap();
                if run.stats().flush_count == flushed_before && run.volatile_writes() > 500 {
                    run.apply(&Op::Io(50)).unwrap();
                }
            }
            // Let part of them land and be flushed, and go back up to the full depth.
            run.apply(&Op::Io(rng.random_range(0..WRITES as u32))).unwrap();
            while run.volatile_writes() < WRITES {
                run.apply(&put(rng.random(), rng.random())).unwrap();
            }
            run.apply(&Op::Crash(Aim::Now, crash, Vec::new())).unwrap();
        }
        runs.push(run.finish().unwrap());
    }
    runs
}

#[test]
fn the_scheduler_takes_no_more_steps_for_a_write_at_depth_20_000_than_at_200() {
    let config = Config { batch_bytes: 0, window_bytes: u64::MAX, ..Config::default() };
    let steps_per_write = [200, 2_000, 20_000].map(|depth| {
        let mut run = Conformance::new(setup(0, 4 << 20, 3_000, 1_000, config.clone())).unwrap();
        let before = run.stats().io;
        for key in 0.. {
            if run.volatile_writes() >= depth {
                break;
            }
            run.apply(&put(key, u16::MAX)).unwrap();
        }
        run.apply(&Op::Settle).unwrap();
        let after = run.stats().io;
        (after.graph_steps - before.graph_steps) as f64 / (after.writes - before.writes) as f64
    });
    println!("steps for each write: {steps_per_write:.2?}");
    assert!(steps_per_write[0] > 5.0, "steps are counted");
    assert!(steps_per_write.iter().all(|steps| *steps < 1.1 * steps_per_write[0]));
}
