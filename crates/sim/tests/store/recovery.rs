//! Crashes at chosen moments.

use std::sync::Arc;

use cairn_sim::store::Crash;
use cairn_store::*;

use crate::fixture::*;

/// Runs `story` again and again, with the power failing after each number of I/Os in turn.
fn crash_at_every_step(story: impl Fn(&Fixture), check: impl Fn(&Fixture)) {
    for seed in 0..8 {
        for steps in 0.. {
            let mut disk = Fixture::with(Geometry::tiny(32), Config::default(), seed);
            story(&disk);
            let finished = (0..steps).any(|_| !disk.rig.step());
            disk.restart(Crash::Power).unwrap();
            check(&disk);
            disk.audit();
            if finished {
                break;
            }
        }
    }
}

#[test]
fn counterexample_10_an_unflushed_overwrite_does_not_free_the_old_chunk() {
    let (old, new) = (body(0, 60_000), body(1, 100));
    let story = |disk: &Fixture| {
        disk.put("k", 1, &old).unwrap();
        disk.wait(disk.store.checkpoint()).unwrap();
        drop(disk.store.put(header("k", 2), blocks(&new)));
        // These would be given the old chunk's extents, were they free.
        (0..4).for_each(|n| drop(disk.store.put(header(n, 1), blocks(&body(n + 2, 30_000)))));
    };
    crash_at_every_step(story, |disk| {
        let found = disk.get("k").unwrap().unwrap();
        assert!(found == old || found == new);
    });
}

#[test]
fn counterexample_11_an_extent_newer_than_the_checkpoint_is_not_reclaimed() {
    let story = |disk: &Fixture| {
        disk.put("dead", 1, &body(0, 60_000)).unwrap();
        disk.delete("dead", 2).unwrap();
        disk.put("later", 1, &body(1, 100)).unwrap();
        disk.store.reclaim();
        disk.store.tick();
        (0..4).for_each(|n| drop(disk.store.put(header(n, 1), blocks(&body(n + 2, 30_000)))));
    };
    crash_at_every_step(story, |disk| {
        assert_eq!((disk.get("dead"), disk.get("later")), (Ok(None), Ok(Some(body(1, 100)))));
    });
}

#[test]
fn an_object_that_holds_an_image_of_the_log_is_only_an_object() {
    let mut disk = Fixture::new(64);
    disk.put("victim", 1, &body(0, 10)).unwrap();
    let before = disk.rig.disk().snapshot();
    disk.delete("victim", 2).unwrap();
    let image: bytes::Bytes = disk.rig.disk().peek(0, 64 << 10).into();
    disk.rig.crash(Crash::Power);
    disk.rig.disk().roll_back(before);
    disk.restart(Crash::Power).unwrap();
    for shift in (0..512).step_by(64) {
        drop(disk.store.put(header(shift, 1), blocks(&image.slice(shift..))));
        (0..20).for_each(|_| _ = disk.rig.step());
        disk.restart(Crash::Power).unwrap();
        assert_eq!(disk.get("victim"), Ok(Some(body(0, 10))));
    }
}

#[test]
fn openings_and_flushes_are_counted_across_restarts() {
    let mut disk = Fixture::new(32);
    assert_eq!(
        (disk.opened.openings, disk.opened.flush_count, disk.opened.tail),
        (1, 0, Tail::Clean)
    );
    disk.put("k", 1, &body(0, 10)).unwrap();
    let opened = disk.restart(Crash::Power).unwrap();
    assert_eq!((opened.openings, opened.flush_count, opened.tail), (2, 1, Tail::Uncertain));

    let unanswered = disk.store.put(header("k", 2), Vec::new());
    assert_eq!(disk.wait(disk.store.close()), Ok(2));
    assert_eq!((disk.wait(unanswered), disk.stat("k")), (Ok(Written::Applied), Err(Error::Closed)));
    let opened = disk.restart(Crash::Power).unwrap();
    assert_eq!((opened.openings, opened.flush_count, opened.tail), (3, 2, Tail::Clean));
    assert_eq!(opened.label, Label([1; 32]));
}

#[test]
fn recovery_reads_the_log_since_the_checkpoint_and_not_the_data() {
    let mut disk = Fixture::new(1024);
    (0..500).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 40_000)), Ok(Written::Applied)));
    let before = disk.rig.disk().counters().read_bytes;
    disk.restart(Crash::Power).unwrap();
    assert!(disk.rig.disk().counters().read_bytes - before < disk.geometry.disk_bytes / 12);
}

#[test]
fn formatting_leaves_nothing_of_the_disk_before() {
    let mut disk = Fixture::new(32);
    for n in 0..5 {
        disk.put(n, 1, &body(n, 100)).unwrap();
        disk.wait(disk.store.checkpoint()).unwrap();
    }
    disk.rig.crash(Crash::Power);
    let before = disk.rig.disk().snapshot();
    let format = Start::Format { label: Label([2; 32]), geometry: disk.geometry };
    for steps in 0..40 {
        disk.rig.disk().roll_back(before.clone());
        let formatting = Handle::start(disk.rig.device(), format, Config::default(), steps, drop);
        let finished = disk.rig.drive(formatting, steps).is_some();
        match disk.restart(Crash::Power) {
            Ok(opened) if opened.label == Label([2; 32]) => assert_eq!(disk.get(0), Ok(None)),
            Ok(_) => assert!(!finished && disk.get(0) == Ok(Some(body(0, 100)))),
            Err(_) => assert!(!finished),
        }
        disk.rig.crash(Crash::Power);
    }
    assert_eq!(
        start(&disk.rig, Start::Existing, &disk.config, &Arc::default()).unwrap().1.label,
        Label([2; 32])
    );
}
