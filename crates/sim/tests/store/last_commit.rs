//! One flipped bit in the last commit, and then a kill. No later batch confirms that commit, so
//! it looks torn. The cluster relies on losing no more than it, and on a flush count that says so.
//! If the store is told that its flush was noted, it loses at most the bytes that were hit.

use std::ops::Range;

use bytes::Bytes;
use cairn_disk::{Activity, Command};
use cairn_sim::store::Crash;
use cairn_store::*;

use crate::fixture::*;

/// What each of four keys holds.
fn contents(disk: &Fixture) -> [Option<Bytes>; 4] {
    [0, 1, 2, 3].map(|name| disk.get(name).unwrap())
}

/// Completes all I/O, and gives the places of the batches that were written.
fn settle_noting_batches(disk: &Fixture) -> Vec<Range<u64>> {
    let mut batches = Vec::new();
    loop {
        for io in disk.rig.disk().in_flight() {
            if io.activity == Activity::Commit && matches!(io.command, Command::Write { .. }) {
                batches.extend(io.command.span().filter(|span| !batches.contains(span)));
            }
        }
        if !disk.rig.step() {
            return batches;
        }
    }
}

/// After `filler_bytes` of other objects, makes `commit`, and flips a bit of each `stride`th byte
/// of it in turn. Returns how many of those lost it.
fn flip_each_byte(filler_bytes: usize, stride: usize, commit: impl Fn(&Handle)) -> usize {
    let config = Config { batch_bytes: 2_000, ..Config::default() };
    let mut disk = Fixture::with(Geometry::tiny(64), config, 0);
    disk.put(0, 1, &body(0, 700)).unwrap();
    disk.wait(disk.store.checkpoint()).unwrap();
    disk.put(1, 1, &body(1, 700)).unwrap();
    disk.put(2, 1, &body(2, filler_bytes)).unwrap();
    disk.settle();
    let (before, count_before) = (contents(&disk), disk.store.flush_count());
    commit(&disk.store);
    let batches = settle_noting_batches(&disk);
    let (after, count) = (contents(&disk), disk.store.flush_count());
    assert_eq!(count, count_before + batches.len() as u64);
    let (image, mut losses) = (disk.rig.disk().snapshot(), 0);

    for offset in batches.into_iter().flatten().step_by(stride) {
        disk.rig.crash(Crash::Process);
        disk.rig.disk().roll_back(image.clone());
        disk.flip(offset);
        let opened = disk.restart(Crash::Process).unwrap();
        assert!((count_before..=count).contains(&opened.flush_count), "at {offset}");
        let is_whole = opened.flush_count == count;
        assert!(contents(&disk) == *if is_whole { &after } else { &before }, "at {offset}");
        assert_eq!(opened.tail, Tail::Uncertain);
        disk.audit();
        // The loss must still show if nobody took note of this opening.
        assert_eq!(disk.restart(Crash::Power).unwrap().flush_count, opened.flush_count);
        losses += usize::from(!is_whole);
    }
    losses
}

fn put(store: &Handle, name: u64, size: usize) {
    drop(store.put(header(name, 2), blocks(&body(9, size))));
}

#[test]
fn a_flip_in_a_put_or_a_delete_costs_that_alone_and_shows_in_the_flush_count() {
    // With the longer filler, the put is the first batch of an extent.
    for filler_bytes in [10, 26_000] {
        assert!(flip_each_byte(filler_bytes, 1, |store| put(store, 3, 900)) > 900 + 128);
        assert!(flip_each_byte(filler_bytes, 1, |store| put(store, 0, 10)) > 128);
        let delete = |store: &Handle| drop(store.delete(key(1), version(2)));
        assert!(flip_each_byte(filler_bytes, 1, delete) > 128);
    }
}

#[test]
fn a_flip_in_a_commit_of_several_batches_costs_that_alone() {
    assert!(flip_each_byte(20_000, 7, |store| put(store, 1, 9_000)) > 9_000 / 7);
}

#[test]
fn a_flip_in_the_empty_batch_of_an_idle_disk_costs_no_key() {
    assert!(flip_each_byte(10, 1, |store| drop(store.tick())) >= 128);
}

#[test]
fn a_flip_in_a_commit_whose_flush_was_noted_costs_at_most_the_object_that_it_hits() {
    // With the longer filler, the put is the first batch of an extent.
    for (filler_bytes, size, stride) in [(10, 300, 1), (26_000, 900, 3), (20_000, 9_000, 29)] {
        let config = Config { batch_bytes: 2_000, ..Config::default() };
        let mut disk = Fixture::with(Geometry::tiny(64), config, 0);
        disk.put(1, 1, &body(1, 700)).unwrap();
        disk.put(2, 1, &body(2, filler_bytes)).unwrap();
        disk.settle();
        put(&disk.store, 1, size);
        let batches = settle_noting_batches(&disk);
        let (image, count) = (disk.rig.disk().snapshot(), disk.store.flush_count());
        disk.config.noted_flush_counts.insert(disk.opened.label, count);

        for offset in batches.into_iter().flatten().step_by(stride) {
            disk.rig.crash(Crash::Process);
            disk.rig.disk().roll_back(image.clone());
            disk.flip(offset);
            assert_eq!(disk.restart(Crash::Process).unwrap().flush_count, count, "at {offset}");
            let last = disk.get(1);
            assert!(last == Ok(Some(body(9, size))) || last == Err(Error::Damaged(version(2))));
            assert!(disk.get(2) == Ok(Some(body(2, filler_bytes))), "at {offset}");
            disk.audit();
        }
    }
}

#[test]
fn a_note_does_not_vouch_for_the_torn_tail_of_an_older_image() {
    let mut disk = Fixture::new(32);
    disk.put(0, 1, &body(0, 700)).unwrap();
    disk.put(0, 2, &body(1, 700)).unwrap();
    disk.flip(disk.find(&body(1, 700)[..100])[0]);
    let count = disk.store.flush_count();
    disk.config.noted_flush_counts.insert(disk.opened.label, count + 1);
    assert_eq!(disk.restart(Crash::Process).unwrap().flush_count, count - 1);
    assert_eq!(disk.get(0), Ok(Some(body(0, 700))));
}
