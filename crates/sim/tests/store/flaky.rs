//! Reads that go wrong for a while, on a disk whose bytes are intact. Nothing may be lost by it.

use bytes::Bytes;
use cairn_disk::{Faults, Image, Priority};
use cairn_sim::store::Crash;
use cairn_store::*;

use crate::fixture::*;

const HEALTHY: Faults = Faults {
    read_error: 0.0,
    read_flip: 0.0,
    write_error: 0.0,
    write_flip: 0.0,
    misdirected_write: 0.0,
    flush_error: 0.0,
    failed: false,
};
const UNREADABLE: Faults = Faults { read_error: 1.0, ..HEALTHY };
const MISREAD: Faults = Faults { read_flip: 1.0, ..HEALTHY };

/// Completes `before` requests well, and then `during` more with `faults`, as `work` goes on.
fn with_a_bad_spell<T>(
    disk: &Fixture,
    (before, during, faults): (u64, u64, Faults),
    work: impl Future<Output = T>,
) -> T {
    let mut work = std::pin::pin!(work);
    let stages = [(before, HEALTHY), (during, faults), (u64::MAX, HEALTHY)];
    let outcome = stages.into_iter().find_map(|(steps, faults)| {
        disk.rig.disk().set_faults(faults);
        disk.rig.drive(&mut work, steps)
    });
    disk.rig.disk().set_faults(HEALTHY);
    outcome.expect("it hangs")
}

#[test]
fn recovery_does_not_take_a_spell_of_bad_reads_for_the_end_of_the_log() {
    let mut disk = Fixture::new(32);
    (0..3).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 5_000)), Ok(Written::Applied)));
    let image = disk.rig.disk().snapshot();
    for (before, during) in (0..20).flat_map(|before| (1..60).map(move |during| (before, during))) {
        for faults in [UNREADABLE, MISREAD] {
            disk.rig.crash(Crash::Power);
            disk.rig.disk().roll_back(image.clone());
            let opening =
                Handle::start(disk.rig.device(), Start::Existing, Config::default(), 0, drop);
            drop(with_a_bad_spell(&disk, (before, during, faults), opening));
            let opened = disk.restart(Crash::Power).unwrap();
            assert_eq!(opened.flush_count, 3, "after {before} and {during} of {faults:?}");
        }
    }
}

#[test]
fn gc_does_not_replace_an_object_with_zeros_in_a_spell_of_failed_reads() {
    for during in 1..20 {
        let mut disk = Fixture::new(32);
        disk.put("k", 1, &body(0, 900)).unwrap();
        disk.put("garbage", 1, &body(1, 40_000)).unwrap();
        disk.delete("garbage", 2).unwrap();
        disk.wait(disk.store.checkpoint()).unwrap();
        disk.tick();

        disk.rig.disk().set_faults(UNREADABLE);
        disk.store.reclaim();
        while disk.rig.disk().counters().errors < during && disk.rig.step() {}
        disk.rig.disk().set_faults(HEALTHY);
        disk.settle();
        disk.tick();
        assert!(disk.rig.disk().counters().errors > 0);
        disk.restart(Crash::Power).unwrap();
        assert!(disk.get("k") == Ok(Some(body(0, 900))), "after {during} errors");
    }
}

/// A disk whose next victim has one live object, of six blocks.
fn with_an_object_to_move() -> (Fixture, Bytes) {
    let (disk, bytes) = (Fixture::new(32), body(0, 3_000));
    disk.put("k", 1, &bytes).unwrap();
    disk.put("garbage", 1, &body(1, 40_000)).unwrap();
    disk.delete("garbage", 2).unwrap();
    disk.wait(disk.store.checkpoint()).unwrap();
    disk.tick();
    (disk, bytes)
}

fn await_the_next_victim(disk: &Fixture) {
    disk.store.reclaim();
    while !disk.store.stats().moving {
        assert!(disk.rig.step(), "there is no victim");
    }
}

fn place(disk: &Fixture) -> u64 {
    disk.stat("k").unwrap().unwrap().object.unwrap().position
}

#[test]
fn gc_does_not_take_a_wrong_read_for_the_chunk_and_goes_on_once_the_spell_is_over() {
    for during in (1..40).chain([1_000]) {
        let (mut disk, bytes) = with_an_object_to_move();
        let before = place(&disk);
        await_the_next_victim(&disk);
        disk.rig.disk().set_faults(MISREAD);
        while disk.rig.disk().counters().flips < during && disk.store.stats().moving {
            if !disk.rig.step() {
                disk.store.tick();
            }
        }
        disk.rig.disk().set_faults(HEALTHY);
        disk.tick();
        disk.tick();
        assert!(disk.rig.disk().counters().flips > 0);
        disk.restart(Crash::Power).unwrap();
        assert!(disk.get("k") == Ok(Some(bytes)), "after {during} wrong reads");
        assert_ne!(place(&disk), before, "after {during} wrong reads");
    }
}

/// A tick passes, during which the 100 bytes at `offset` differ in each read.
fn tick_with_a_weak_sector(disk: &Fixture, offset: u64) {
    disk.store.tick();
    for weak in (offset..offset + 100).cycle() {
        disk.flip(weak);
        if !disk.rig.step() {
            return;
        }
    }
}

#[test]
fn gc_has_a_chunk_repaired_whose_reads_never_agree_and_then_needs_it_no_more() {
    let (disk, bytes) = with_an_object_to_move();
    let before = place(&disk);
    disk.store.reclaim();
    tick_with_a_weak_sector(&disk, disk.find(&bytes[..20])[0]);
    assert!(place(&disk) == before && disk.stat("k").unwrap().unwrap().is_damaged());
    disk.put("k", 1, &bytes).unwrap();
    disk.tick();
    assert!(!disk.store.stats().moving);
    assert_eq!(disk.store.stats().moved_bytes, 0);
}

#[test]
fn a_weak_sector_is_left_where_it_is_and_stops_no_writes() {
    let (disk, bytes) = with_an_object_to_move();
    let (before, offset) = (place(&disk), disk.find(&bytes[..20])[0]);
    disk.store.reclaim();
    let mut weak = (offset..offset + 100).cycle();
    for nth in 0..700 {
        tick_with_a_weak_sector(&disk, offset);
        // Something stays in each extent, so that none comes free without a move.
        let (name, len) = if nth % 3 == 0 { (nth, 600) } else { (1, 5_000) };
        let mut put =
            std::pin::pin!(disk.store.put(header(name, nth + 1), blocks(&body(nth + 2, len))));
        let written = (1..100_000).find_map(|step| {
            disk.flip(weak.next().unwrap());
            if step % 1_000 == 0 {
                disk.store.tick();
            }
            disk.rig.drive(&mut put, 1)
        });
        assert_eq!(written, Some(Ok(Written::Applied)), "put {nth}");
    }
    assert!(disk.store.stats().moved_bytes > 0);
    assert_eq!(place(&disk), before);
    disk.audit();
}

#[test]
fn gc_comes_back_to_a_sector_that_was_weak_for_a_while() {
    let (disk, bytes) = with_an_object_to_move();
    let before = place(&disk);
    disk.store.reclaim();
    tick_with_a_weak_sector(&disk, disk.find(&bytes[..20])[0]);
    assert_eq!(place(&disk), before);
    (0..60).for_each(|_| disk.tick());
    disk.store.reclaim();
    disk.tick();
    assert_ne!(place(&disk), before);
}

/// Garbage collection meets a drive that reads as zeros for so many `ticks`.
fn collect_in_a_spell_of_zeros(disk: &Fixture, ticks: u32) {
    await_the_next_victim(disk);
    let image = disk.rig.disk().snapshot();
    disk.rig.disk().swap_medium(Image::default());
    (0..ticks).for_each(|_| disk.tick());
    disk.rig.disk().swap_medium(image);
}

#[test]
fn gc_waits_out_a_spell_in_which_the_whole_drive_reads_as_zeros() {
    let (disk, bytes) = with_an_object_to_move();
    let before = place(&disk);
    collect_in_a_spell_of_zeros(&disk, 100);
    assert_eq!(disk.store.stats().moved_bytes, 0);
    disk.tick();
    assert!(place(&disk) != before && !disk.stat("k").unwrap().unwrap().is_damaged());
    assert!(disk.get("k") == Ok(Some(bytes)));
}

#[test]
fn a_store_stops_rather_than_wait_for_ever_for_its_drive_to_read_rightly() {
    let (mut disk, bytes) = with_an_object_to_move();
    let before = place(&disk);
    collect_in_a_spell_of_zeros(&disk, 1_000);
    assert!(matches!(disk.stat("k"), Err(Error::Failed(_))));
    disk.restart(Crash::Power).unwrap();
    assert_eq!(place(&disk), before);
    assert!(disk.get("k") == Ok(Some(bytes)));
}

#[test]
fn gc_moves_the_blocks_beside_an_unreadable_sector() {
    let (disk, bytes) = with_an_object_to_move();
    let readable_blocks = || {
        let reader = disk.wait(disk.store.open(key("k"))).unwrap().unwrap();
        let span = |at| Span { range: at..at + 1, metadata: false, priority: Priority::Bulk };
        let read = |at| disk.wait(reader.read(span(at))).ok().map(|it| it.blocks);
        Vec::from_iter((0..3_000).step_by(512).filter_map(read))
    };
    let start = disk.find(&bytes[..20])[0];
    disk.rig.disk().spoil_sector(start);
    let (before, readable) = (place(&disk), readable_blocks());
    assert_eq!(readable.len(), 5);
    disk.store.reclaim();
    disk.tick();
    assert_ne!(place(&disk), before);
    assert_eq!(readable_blocks(), readable);
}

/// Completes `before` requests well. The next `during` reads give zeros, as `work` goes on.
fn with_a_spell_of_zeros<T>(
    disk: &Fixture,
    (before, during): (u64, u64),
    work: impl Future<Output = T>,
) -> T {
    let mut work = std::pin::pin!(work);
    let outcome = disk.rig.drive(&mut work, before).unwrap_or_else(|| {
        disk.rig.disk().read_as_zeros(during);
        disk.wait(work)
    });
    disk.rig.disk().read_as_zeros(0);
    outcome
}

/// Spells that begin and end at every step.
fn spells(steps: u64) -> impl Iterator<Item = (u64, u64)> {
    (0..steps).flat_map(|before| (1..30).chain([u64::MAX]).map(move |during| (before, during)))
}

fn is_unharmed_by_zeros(work: impl AsyncFn(&Handle) -> Result<(), Error>) {
    for spell in spells(4) {
        let (mut disk, bytes) = with_an_object_to_move();
        let outcome = with_a_spell_of_zeros(&disk, spell, work(&disk.store));
        assert!(matches!(outcome, Ok(()) | Err(Error::Failed(_))), "{outcome:?} in {spell:?}");
        disk.tick();
        disk.restart(Crash::Power).unwrap();
        assert!(!disk.stat("k").unwrap().unwrap().is_damaged(), "in {spell:?}");
        assert!(disk.get("k") == Ok(Some(bytes)));
    }
}

#[test]
fn a_get_marks_nothing_as_damaged_while_the_drive_reads_as_zeros() {
    is_unharmed_by_zeros(async |store| {
        let span = Span { range: 0..3_000, metadata: false, priority: Priority::Foreground };
        store.open(key("k")).await?.unwrap().read(span).await.map(drop)
    });
}

#[test]
fn a_scrub_marks_nothing_as_damaged_while_the_drive_reads_as_zeros() {
    is_unharmed_by_zeros(async |store| store.scrub(u64::MAX).await.map(drop));
}

#[test]
fn no_leaf_is_taken_for_lost_while_the_drive_reads_as_zeros() {
    for spell in spells(1) {
        let config = Config { index_cache_bytes: 0, ..Config::default() };
        let mut disk = Fixture::with(Geometry::tiny(32), config, 0);
        disk.put("k", 1, &body(0, 900)).unwrap();
        disk.restart(Crash::Power).unwrap();
        disk.settle();
        match with_a_spell_of_zeros(&disk, spell, disk.store.stat(key("k"))) {
            Ok(found) => assert!(found.is_some() && spell.1 < u64::MAX, "in {spell:?}"),
            Err(error) => assert!(matches!(error, Error::Failed(_)), "{error} in {spell:?}"),
        }
    }
}

#[test]
fn recovery_takes_a_spell_of_zeros_neither_for_damage_nor_for_the_end_of_the_log() {
    let mut disk = Fixture::new(32);
    (0..3).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 5_000)), Ok(Written::Applied)));
    let image = disk.rig.disk().snapshot();
    let mut wrong = std::collections::BTreeSet::new();
    for spell in spells(30) {
        disk.rig.crash(Crash::Power);
        disk.rig.disk().roll_back(image.clone());
        let opening = Handle::start(disk.rig.device(), Start::Existing, Config::default(), 0, drop);
        match with_a_spell_of_zeros(&disk, spell, opening) {
            Ok(_) | Err(OpenError::Io(_)) => {}
            // It has given nothing but zeros.
            Err(OpenError::Blank) if spell.0 == 0 => {}
            Err(error) => _ = wrong.insert(error.to_string()),
        }
        if disk.restart(Crash::Power).unwrap().flush_count != 3 {
            wrong.insert("the log is cut".into());
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

/// A disk whose leaves fill their sectors, and are in no cache.
fn with_an_index_to_read() -> Fixture {
    let config = Config { index_cache_bytes: 0, ..Config::default() };
    let mut disk = Fixture::with(Geometry::tiny(32), config, 0);
    (0..60).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 10)), Ok(Written::Applied)));
    disk.restart(Crash::Power).unwrap();
    disk.settle();
    disk
}

#[test]
fn no_leaf_is_taken_for_lost_while_its_reads_disagree() {
    for read_flip in [0.6, 1.0] {
        let disk = with_an_index_to_read();
        disk.rig.disk().set_faults(Faults { read_flip, ..HEALTHY });
        match (0..2_000).find_map(|nth| disk.stat(nth % 60).err()) {
            None => assert!(disk.rig.disk().counters().flips > 1_000),
            Some(error) => {
                assert!(matches!(error, Error::Failed(_)) && read_flip == 1.0, "{error}")
            }
        }
    }
}

#[test]
fn a_disk_is_not_called_damaged_for_wrong_reads_as_it_opens() {
    let mut disk = with_an_index_to_read();
    let image = disk.rig.disk().snapshot();
    for before in 0..20 {
        disk.rig.crash(Crash::Power);
        disk.rig.disk().roll_back(image.clone());
        let opening = Handle::start(disk.rig.device(), Start::Existing, Config::default(), 0, drop);
        match with_a_bad_spell(&disk, (before, u64::MAX, MISREAD), opening) {
            Ok(_) => assert!(before > 0),
            Err(error) => assert!(matches!(error, OpenError::Io(_)), "{error} after {before}"),
        }
        assert!(disk.restart(Crash::Power).is_ok() && disk.get(7) == Ok(Some(body(7, 10))));
    }
}
