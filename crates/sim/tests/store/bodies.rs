//! Large bodies in small extents of their own, and the band.

use cairn_disk::{Activity, Command};
use cairn_sim::store::Crash;
use cairn_store::*;
use futures::FutureExt;

use crate::fixture::*;

const LARGE_BYTES: usize = 7_000;

fn config(placement: Placement) -> Config {
    let bodies =
        Bodies { placement, above_bytes: 2_000, small_extent_bytes: 512, piece_bytes: 8 << 10 };
    Config { bodies, ..Config::default() }
}

fn disk(placement: Placement) -> Fixture {
    Fixture::with(Geometry::tiny(128), config(placement), 0)
}

fn put_large(disk: &Fixture, keys: impl Iterator<Item = u64>, counter: u64) {
    for n in keys {
        assert_eq!(disk.put(n, counter, &body(n + counter, LARGE_BYTES)), Ok(Written::Applied));
    }
}

/// Puts objects until the disk is full, and says how many it took.
fn fill(disk: &Fixture, first: u64, bytes: usize) -> u64 {
    (first..).take_while(|&n| disk.put(n, 1, &body(n, bytes)).is_ok()).count() as u64
}

#[test]
fn replacing_large_bodies_on_a_full_disk_moves_a_small_part_of_what_the_log_would() {
    let [in_log, apart] = [Placement::Log, Placement::Apart].map(|placement| {
        // A full chunk then fills its sectors, as it nearly does on a real disk.
        let geometry = Geometry { block_bytes: 504, ..Geometry::tiny(128) };
        let disk = Fixture::with(geometry, config(placement), 0);
        put_large(&disk, 0..400, 1);
        for (counter, stride) in (2..).zip([7, 11, 13, 17, 19, 23]) {
            put_large(&disk, (0..200).map(|n| n * stride % 400), counter);
        }
        disk.audit();
        disk.store.stats().moved_bytes
    });
    assert!(apart * 10 < in_log, "{apart} bytes moved, against {in_log}");
}

#[test]
fn holes_are_found_again_after_a_power_cut_and_are_used_before_any_free_extent() {
    for has_checkpoint in [false, true] {
        let mut disk = disk(Placement::Apart);
        put_large(&disk, 0..40, 1);
        (0..40).step_by(2).for_each(|n| drop(disk.delete(n, 2)));
        if has_checkpoint {
            disk.wait(disk.store.checkpoint()).unwrap();
        }
        disk.tick();
        let holes =
            |disk: &Fixture| (disk.store.stats().split_extents, disk.store.stats().hole_bytes);
        let before = holes(&disk);
        assert!(before.1 > 20 * LARGE_BYTES as u64);

        disk.restart(Crash::Power).unwrap();
        // A checkpoint that comes before the survey's end must not lose the hints.
        disk.restart(Crash::Power).unwrap();
        disk.settle();
        disk.tick();
        assert_eq!(holes(&disk), before);
        put_large(&disk, 100..120, 1);
        assert_eq!(holes(&disk).0, before.0);
        for n in (1..40).step_by(2).chain(100..120) {
            assert_eq!(disk.get(n), Ok(Some(body(n + 1, LARGE_BYTES))));
        }
        disk.audit();
    }
}

#[test]
fn small_objects_get_all_the_room_that_large_ones_have_left_in_holes() {
    let [in_log, apart] = [Placement::Log, Placement::Apart].map(|placement| {
        let disk = disk(placement);
        // Just over a whole number of small extents, so that rounding wastes the most.
        let large = fill(&disk, 0, 2_049);
        (0..large).step_by(2).for_each(|n| drop(disk.wait(disk.store.forget(key(n), version(1)))));
        let small = fill(&disk, large, 1_500);
        (1..large).step_by(2).for_each(|n| assert_eq!(disk.get(n), Ok(Some(body(n, 2_049)))));
        disk.audit();
        let stats = disk.store.stats();
        assert_eq!(stats.refused_after_admission, 0);
        assert_eq!(stats.reclaimed_splits > 0, placement == Placement::Apart);
        large + small
    });
    assert!(apart.abs_diff(in_log) * 100 < in_log, "{apart} objects, against {in_log}");
}

#[test]
fn a_small_put_does_not_wait_for_a_body_but_a_flush_does() {
    let config = Config { window_bytes: 4_000, ..config(Placement::Apart) };
    let disk = Fixture::with(Geometry::tiny(64), config, 0);
    disk.rig.hold_back(|io| io.activity == Activity::Body);
    let mut large = disk.store.put(header("large", 1), blocks(&body(0, 30_000)));
    let mut flush = disk.store.flush();
    assert_eq!(disk.put("small", 1, &body(1, 1_000)), Ok(Written::Applied));
    assert_eq!(disk.wait(disk.store.flush_accepted()), Ok(()));
    disk.settle();
    assert!((&mut large).now_or_never().is_none() && (&mut flush).now_or_never().is_none());
    assert_eq!(disk.stat("large"), Ok(None));
    disk.rig.release();
    assert_eq!((disk.wait(flush), large.now_or_never()), (Ok(()), Some(Ok(Written::Applied))));
}

#[test]
fn a_body_of_short_blocks_is_cut_into_pieces_that_fit_an_extent() {
    let (disk, bytes) = (disk(Placement::Apart), body(0, 9_000));
    let short = bytes.chunks(100).map(|it| Block::new(bytes.slice_ref(it))).collect();
    assert_eq!(disk.wait(disk.store.put(header(0, 1), short)), Ok(Written::Applied));
    assert_eq!((disk.get(0), disk.store.stats().bodies_sent_to_log), (Ok(Some(bytes)), 0));
    disk.audit();
}

#[test]
fn by_default_a_body_that_fits_an_extent_is_one_piece() {
    let bodies = Bodies { placement: Placement::Apart, above_bytes: 2_000, ..Bodies::default() };
    let disk = Fixture::with(Geometry::tiny(128), Config { bodies, ..Config::default() }, 0);
    for (n, bytes) in [(0, 20_000), (1, 100_000)] {
        assert_eq!(disk.put(n, 1, &body(n, bytes)), Ok(Written::Applied));
        assert_eq!(disk.get(n), Ok(Some(body(n, bytes))));
    }
    (2..5).for_each(|counter| assert_eq!(disk.delete(0, counter), Ok(Written::Applied)));
    disk.settle();
    let stats = disk.store.stats();
    assert_eq!((stats.piece_resets, stats.bodies_sent_to_log), (1, 0));
    disk.audit();
}

#[test]
fn a_disk_that_has_its_bodies_in_the_log_is_taken_over_with_no_copy() {
    let mut disk = disk(Placement::Log);
    put_large(&disk, 0..100, 1);
    disk.config = config(Placement::Apart);
    disk.restart(Crash::Power).unwrap();
    put_large(&disk, 100..200, 1);
    (0..200).for_each(|n| assert_eq!(disk.get(n), Ok(Some(body(n + 1, LARGE_BYTES)))));
    let stats = disk.store.stats();
    assert_eq!((stats.moved_bytes, stats.bodies_sent_to_log), (0, 0));
    assert!(stats.logged_bytes < stats.put_bytes / 4 && stats.split_extents > 0);
}

#[test]
fn by_default_only_a_hard_disk_has_small_extents_and_a_band() {
    let percents = |rotational| {
        let geometry = Geometry::tiny(128);
        let disk = Fixture::with(geometry, Config { rotational, ..Config::default() }, 0);
        // The log begins in the first three extents.
        (0..40).for_each(|n| drop(disk.put(n, 1, &body(n, 4_000))));
        disk.put("large", 1, &body(40, 40_000)).unwrap();
        let position = |name| disk.stat(name).unwrap().unwrap().object.unwrap().position;
        ["39", "large"].map(|name| position(name) * 100 / geometry.disk_bytes)
    };
    assert!(matches!(percents(true), [30..40, 99]), "{:?}", percents(true));
    assert!(matches!(percents(false), [..10, ..10]), "{:?}", percents(false));
}

/// A delete in the last batch frees a piece, which the next body would like to have. The power fails
/// and the batch rots, so the object is back, and must be intact.
pub fn lose_the_delete_of_a_body_to_rot(seed: u64, omit: Option<Edge>) {
    const NAME: &str = "the deleted key";
    let config = Config { omit, ..config(Placement::Apart) };
    let mut disk = Fixture::with(Geometry::tiny(64), config, seed);
    disk.put(NAME, 1, &body(0, LARGE_BYTES)).unwrap();
    put_large(&disk, 1..4, 1);
    disk.tick();
    let earlier = disk.find(NAME.as_bytes());
    disk.delete(NAME, 2).unwrap();
    let record = disk.find(NAME.as_bytes()).into_iter().find(|at| !earlier.contains(at)).unwrap();

    disk.rig
        .hold_back(|io| io.activity == Activity::Commit && !matches!(io.command, Command::Flush));
    let before = disk.rig.disk().peek(record, 4096);
    drop(disk.store.put(header("next", 1), blocks(&body(9, LARGE_BYTES))));
    disk.settle();
    disk.rig.crash(Crash::Power);
    disk.rig.release();
    // The crash may have let the next batch through, which confirms the delete.
    if disk.rig.disk().peek(record, 4096) == before {
        disk.flip(record);
    }
    disk.restart(Crash::Power).unwrap();
    assert!(disk.get(NAME).unwrap().is_none_or(|found| found == body(0, LARGE_BYTES)));
}

#[test]
fn slow_copies_on_a_full_hard_disk_leave_room_for_their_records() {
    let bodies = Bodies { above_bytes: 2_000, ..Bodies::default() };
    let config = Config { rotational: true, bodies, ..Config::default() };
    let disk = Fixture::with(Geometry::tiny(64), config, 0);
    let mut least_free = u32::MAX;
    for n in 0.. {
        disk.rig.hold_back(|io| {
            io.activity == Activity::Gc && matches!(io.command, Command::Write { .. })
        });
        let mut put = disk.store.put(header(n, 1), blocks(&body(n, 20_000)));
        disk.settle();
        least_free = least_free.min(disk.store.stats().free_extents);
        // The copies land only once a put cannot do without them.
        let written = (&mut put).now_or_never().unwrap_or_else(|| {
            disk.rig.release();
            disk.wait(put)
        });
        if written == Err(Error::Full) {
            break;
        }
        assert_eq!(written, Ok(Written::Applied));
    }
    disk.rig.release();
    let stats = disk.store.stats();
    assert!(stats.moved_bytes > 0 && stats.refused_after_admission == 0, "{stats:?}");
    // Puts stop at the watermark. A record may take one more extent, and so may the first copies.
    let min = stats.watermarks.min;
    assert!((min - 2..=min).contains(&least_free), "{least_free} were free: {stats:?}");
    disk.audit();
}
