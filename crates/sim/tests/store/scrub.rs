//! A scrub takes days, so it must outlast restarts.

use cairn_sim::store::Crash;

use crate::fixture::*;

#[test]
fn a_disk_that_is_opened_again_now_and_then_is_still_scrubbed_to_its_end() {
    let finds_rot = |restarts: bool| {
        let mut disk = Fixture::new(64);
        (0..100).for_each(|n| drop(disk.put(n, 1, &body(n, 10_000))));
        disk.flip(disk.find(&body(99, 10_000)[..100])[0]);
        disk.wait(disk.store.checkpoint()).unwrap();
        for _ in 0..10 {
            disk.wait(disk.store.scrub(600_000)).unwrap();
            if restarts {
                disk.wait(disk.store.close()).unwrap();
                disk.restart(Crash::Process).unwrap();
            }
        }
        !disk.events.lock().is_empty()
    };
    assert!(finds_rot(false), "the control");
    assert!(finds_rot(true), "six times the disk was scrubbed, and its end never was");
}

/// A disk that is scrubbed as far as `bytes`, with rot in the object of that number.
fn partly_scrubbed(bytes: u64, rotten: u64) -> Fixture {
    let mut disk = Fixture::new(64);
    disk.config.checkpoint_bytes = 10_000;
    (0..100).for_each(|n| drop(disk.put(n, 1, &body(n, 10_000))));
    disk.restart(Crash::Power).unwrap();
    assert_eq!(disk.wait(disk.store.scrub(bytes)), Ok(false));
    disk.settle();
    disk.flip(disk.find(&body(rotten, 10_000)[..100])[0]);
    disk.restart(Crash::Power).unwrap();
    disk
}

#[test]
fn a_scrub_keeps_most_of_its_progress_through_a_power_cut_on_a_disk_that_takes_no_writes() {
    let disk = partly_scrubbed(600_000, 99);
    assert!(disk.store.stats().scrubbed_percent > Some(35));
    assert_eq!(disk.wait(disk.store.scrub(700_000)), Ok(true));
    assert_eq!(disk.events.lock().len(), 1);
}

#[test]
fn a_scrub_that_is_rewound_reads_what_it_had_passed() {
    let disk = partly_scrubbed(600_000, 0);
    disk.store.rewind_scrub();
    assert_eq!(disk.wait(disk.store.scrub(u64::MAX)), Ok(true));
    assert_eq!(disk.events.lock().len(), 1);
}

/// Has the disk scrub `bytes` and lose its power, until it finds rot. Gives whether it did.
fn finds_rot_between_power_cuts(disk: &mut Fixture, bytes: u64) -> bool {
    (0..100).any(|_| {
        disk.wait(disk.store.scrub(bytes)).unwrap();
        disk.settle();
        let has_found = !disk.events.lock().is_empty();
        disk.restart(Crash::Power).unwrap();
        has_found
    })
}

#[test]
fn a_disk_that_keeps_crashing_long_before_a_checkpoint_is_due_is_scrubbed_to_its_end() {
    let mut disk = Fixture::new(64);
    (0..100).for_each(|n| drop(disk.put(n, 1, &body(n, 10_000))));
    disk.restart(Crash::Power).unwrap();
    disk.flip(disk.find(&body(99, 10_000)[..100])[0]);
    assert!(finds_rot_between_power_cuts(&mut disk, 50_000));
}

#[test]
fn a_disk_that_never_stays_open_for_its_whole_index_still_has_its_objects_scrubbed() {
    let mut disk = Fixture::new(128);
    (0..10).for_each(|n| drop(disk.put(n, 1, &body(n, 10_000))));
    (0..1500).for_each(|n| drop(disk.delete(format!("{:x}", body(n, 50)), 1)));
    disk.restart(Crash::Power).unwrap();
    // That is past the objects, and short of the end of the index.
    assert_eq!(disk.wait(disk.store.scrub(150_000)), Ok(false));
    disk.wait(disk.store.checkpoint()).unwrap();
    disk.restart(Crash::Power).unwrap();
    assert_eq!(disk.wait(disk.store.scrub(50_000)), Ok(false));
    disk.restart(Crash::Power).unwrap();
    disk.flip(disk.find(&body(0, 10_000)[..100])[0]);
    assert!(finds_rot_between_power_cuts(&mut disk, 50_000));
}

/// Each saved place is a checkpoint, and those need room.
#[test]
fn a_full_disk_loses_nothing_when_its_power_is_cut_at_any_step_of_a_scrub() {
    let mut disk = Fixture::new(64);
    let count = (0..).take_while(|&n| disk.put(n, 1, &body(n, 10_000)).is_ok()).count() as u64;
    for steps in 0..400 {
        let _scrub = disk.store.scrub(u64::MAX);
        (0..steps).take_while(|_| disk.rig.step()).count();
        disk.restart(Crash::Power).unwrap();
    }
    disk.audit();
    assert!(disk.events.lock().is_empty());
    (0..count).for_each(|n| assert_eq!(disk.get(n), Ok(Some(body(n, 10_000)))));
    (0..count).for_each(|n| assert!(disk.delete(n, 2).is_ok()));
}
