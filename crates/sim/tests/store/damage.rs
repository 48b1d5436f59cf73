//! Rot in each kind of place, and what it costs. It never reads as absence or as an older value.

use cairn_disk::Faults;
use cairn_sim::store::Crash;
use cairn_store::*;

use crate::fixture::*;

const NAME: &str = "a key that occurs once";

fn only(offsets: Vec<u64>) -> u64 {
    assert_eq!(offsets.len(), 1);
    offsets[0]
}

fn is_damaged(disk: &Fixture, name: &str) -> bool {
    disk.stat(name).unwrap().unwrap().object.unwrap().damaged
}

#[test]
fn a_bad_chunk_keeps_its_version_acknowledges_nothing_and_is_mended_by_a_good_copy() {
    let (mut disk, bytes) = (Fixture::new(32), body(0, 3_000));
    disk.put("k", 5, &bytes).unwrap();
    disk.tick();
    disk.flip(only(disk.find(&bytes[2_000..2_020])));
    assert_eq!(disk.get("k"), Err(Error::Damaged(version(5))));
    assert_eq!(*disk.events.lock(), [Event::Damaged { key: key("k"), version: version(5) }]);
    disk.settle();
    disk.restart(Crash::Power).unwrap();
    assert!(is_damaged(&disk, "k"));

    assert_eq!(disk.put("k", 4, &bytes), Err(Error::Damaged(version(5))));
    assert_eq!(disk.put("k", 5, &bytes), Ok(Written::Applied));
    assert_eq!((disk.get("k"), is_damaged(&disk, "k")), (Ok(Some(bytes)), false));
}

#[test]
fn a_version_can_be_on_record_without_its_bytes() {
    let disk = Fixture::new(32);
    disk.put("k", 1, &body(0, 10)).unwrap();
    assert_eq!(
        disk.wait(disk.store.put_lost(header("k", 1), 10)),
        Ok(Written::Superseded(version(1)))
    );
    assert_eq!(disk.wait(disk.store.put_lost(header("k", 2), 99)), Ok(Written::Applied));
    assert_eq!(disk.stat("k").unwrap().unwrap().object.unwrap().size_bytes, 99);
    assert_eq!(disk.get("k"), Err(Error::Damaged(version(2))));
    assert_eq!(disk.put("k", 2, &body(1, 99)), Ok(Written::Applied));
    assert_eq!(disk.get("k"), Ok(Some(body(1, 99))));
}

#[test]
fn only_a_damaged_version_is_discarded_and_a_put_still_mends_it() {
    let (mut disk, bytes) = (Fixture::new(32), body(0, 3_000));
    let discard = |number| {
        disk.wait(disk.store.discard_damaged(key("k"), version(number))).unwrap();
        disk.stat("k").unwrap().unwrap()
    };
    disk.put("k", 5, &bytes).unwrap();
    disk.tick();
    assert!(!discard(5).is_lost());
    disk.flip(only(disk.find(&bytes[2_000..2_020])));
    assert_eq!(disk.get("k"), Err(Error::Damaged(version(5))));
    assert!(!discard(4).is_lost());
    let lost = discard(5);
    assert_eq!((lost.is_lost(), lost.version, lost.size_bytes()), (true, version(5), 3_000));
    disk.restart(Crash::Power).unwrap();
    assert_eq!(disk.stat("k"), Ok(Some(lost)));
    assert_eq!(disk.put("k", 5, &bytes), Ok(Written::Applied));
}

#[test]
fn a_damaged_object_that_is_linked_as_it_is_can_be_read_once_the_fault_has_passed() {
    let (mut disk, bytes) = (Fixture::new(32), body(0, 3_000));
    disk.put("k", 5, &bytes).unwrap();
    disk.tick();
    let place = only(disk.find(&bytes[2_000..2_020]));
    disk.flip(place);
    assert_eq!(disk.get("k"), Err(Error::Damaged(version(5))));
    let link = |to, from| {
        disk.wait(disk.store.link_as_it_is((key("aside"), version(to)), (key("k"), version(from))))
    };
    assert_eq!(link(5, 4), Err(Error::MissingPart(0)));
    disk.wait(disk.store.put_lost(header("aside", 5), 3_000)).unwrap();
    assert_eq!(link(4, 5), Ok(Written::Superseded(version(5))));
    assert_eq!(link(5, 5), Ok(Written::Applied));
    assert_eq!(link(5, 5), Ok(Written::Superseded(version(5))));
    disk.wait(disk.store.put_lost(header("k", 6), 10)).unwrap();
    disk.restart(Crash::Power).unwrap();
    assert_eq!(disk.get("aside"), Err(Error::Damaged(version(5))));
    while disk.find(&bytes[2_000..2_020]).is_empty() {
        disk.flip(place);
    }
    assert_eq!((disk.get("aside"), is_damaged(&disk, "aside")), (Ok(Some(bytes)), true));
}

#[test]
fn a_part_that_has_rotted_or_has_no_bytes_is_not_linked_into_an_object() {
    let (disk, bytes) = (Fixture::new(32), body(0, 3_000));
    disk.put("intact", 1, &body(1, 10)).unwrap();
    disk.put("rotten", 1, &bytes).unwrap();
    disk.tick();
    disk.flip(only(disk.find(&bytes[2_000..2_020])));
    assert_eq!(disk.get("rotten"), Err(Error::Damaged(version(1))));
    disk.wait(disk.store.put_lost(header("lost", 1), 99)).unwrap();

    for damaged in ["lost", "rotten"] {
        let parts = ["intact", damaged].map(|name| (key(name), version(1)));
        let linked = disk.wait(disk.store.link(header("whole", 1), parts.into()));
        assert_eq!(linked, Err(Error::MissingPart(1)), "{damaged}");
    }
    assert_eq!(disk.stat("whole"), Ok(None));
}

#[test]
fn scrub_and_gc_each_find_a_bad_sector_and_lose_only_what_lay_in_it() {
    for scrub in [true, false] {
        let disk = Fixture::new(32);
        (0..30).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 2_000)), Ok(Written::Applied)));
        (0..30).step_by(2).for_each(|n| assert_eq!(disk.delete(n, 2), Ok(Written::Applied)));
        disk.wait(disk.store.checkpoint()).unwrap();
        let offset = only(disk.find(&body(3, 2_000)[1_100..1_120]));
        disk.rig.disk().spoil_sector(offset);
        if scrub {
            let calls = (1..).find(|_| disk.wait(disk.store.scrub(5_000)).unwrap());
            assert!(calls > Some(3), "a scrub goes at the pace that it is given");
        } else {
            for _ in 0..4 {
                disk.store.reclaim();
                disk.settle();
            }
        }
        assert_eq!(*disk.events.lock(), [Event::Damaged { key: key(3), version: version(1) }]);
        assert!(is_damaged(&disk, "3"));
        (1..30)
            .step_by(2)
            .filter(|&n| n != 3)
            .for_each(|n| assert_eq!(disk.get(n), Ok(Some(body(n, 2_000)))));
    }
}

/// A real drive takes seconds over each such read, and nothing else is collected meanwhile.
#[test]
#[should_panic(expected = "too many reads of a bad sector in a row")]
fn known_issue_gc_reads_a_bad_sector_many_times_in_a_row() {
    let disk = Fixture::new(32);
    (0..30).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 2_000)), Ok(Written::Applied)));
    (0..30).step_by(2).for_each(|n| assert_eq!(disk.delete(n, 2), Ok(Written::Applied)));
    disk.wait(disk.store.checkpoint()).unwrap();
    let offset = only(disk.find(&body(3, 2_000)[1_100..1_120]));
    disk.rig.disk().spoil_sector(offset);
    let failed_reads = || disk.rig.disk().counters().errors;
    for _ in 0..4 {
        let before = failed_reads();
        disk.store.reclaim();
        disk.settle();
        let reads = failed_reads() - before;
        assert!(reads <= 3, "too many reads of a bad sector in a row: {reads}");
    }
    assert!(failed_reads() > 0, "its extent was never collected");
}

#[test]
fn an_upload_whose_chunk_rots_before_it_is_moved_is_not_acknowledged() {
    let (disk, bytes) = (Fixture::new(32), body(0, 10_000));
    let mut upload = disk.wait(disk.store.upload(10_000)).unwrap();
    disk.wait(upload.append(blocks(&bytes))).unwrap();
    disk.put("filler", 1, &body(1, 40_000)).unwrap();
    disk.delete("filler", 2).unwrap();
    disk.wait(disk.store.checkpoint()).unwrap();
    disk.flip(only(disk.find(&bytes[..20])));
    disk.store.reclaim();
    disk.settle();
    assert_eq!(disk.wait(upload.commit(header("k", 1))), Err(Error::Damaged(version(1))));
}

#[test]
fn any_one_sector_of_a_confirmed_log_can_rot_and_no_key_is_forgotten() {
    let mut disk = Fixture::new(32);
    (0..12).for_each(|n| {
        assert_eq!(disk.put(n % 4, n + 1, &body(n, 300 * n as usize)), Ok(Written::Applied))
    });
    disk.delete(0, 99).unwrap();
    disk.tick();
    let (image, flush_count) = (disk.rig.disk().snapshot(), disk.store.stats().flush_count);
    for offset in (0..80 << 10).step_by(512) {
        for spoil in [false, true] {
            disk.rig.crash(Crash::Power);
            disk.rig.disk().roll_back(image.clone());
            if spoil {
                disk.rig.disk().spoil_sector(offset)
            } else {
                disk.flip(offset + 9)
            }
            assert!(disk.restart(Crash::Power).unwrap().flush_count + 1 >= flush_count);
            let versions = [0, 1, 2, 3].map(|name| disk.stat(name).unwrap().unwrap().version);
            assert_eq!(versions, [99, 10, 11, 12].map(version));
            disk.audit();
        }
    }
}

#[test]
fn rot_that_hides_which_keys_were_written_refuses_the_disk() {
    let mut disk = Fixture::new(32);
    for name in [NAME, "second", "third"] {
        disk.put(name, 1, &body(0, 10)).unwrap();
    }
    let record_and_echo = disk.find(NAME.as_bytes());
    assert_eq!(record_and_echo.len(), 2);
    record_and_echo.into_iter().for_each(|offset| disk.flip(offset));
    assert_eq!(disk.restart(Crash::Power), Err(OpenError::Damaged("log")));
}

#[test]
fn rot_in_the_very_last_batch_shows_as_an_uncertain_tail_and_a_lower_flush_count() {
    let mut disk = Fixture::new(32);
    disk.put(NAME, 1, &body(0, 10)).unwrap();
    disk.flip(only(disk.find(NAME.as_bytes())));
    let opened = disk.restart(Crash::Power).unwrap();
    assert_eq!((opened.tail, opened.flush_count), (Tail::Uncertain, 0));
}

/// A store whose index, all on disk, has `NAME` in a leaf; and where that leaf's copies are.
fn with_cold_index() -> (Fixture, Vec<u64>) {
    let config = Config { index_cache_bytes: 0, ..Config::default() };
    let disk = Fixture::with(Geometry::tiny(64), config, 0);
    disk.put(NAME, 1, &body(0, 10)).unwrap();
    (0..60)
        .for_each(|n| assert_eq!(disk.put(format!("z{n}"), 1, &body(n, 10)), Ok(Written::Applied)));
    let in_log = disk.find(NAME.as_bytes());
    disk.wait(disk.store.checkpoint()).unwrap();
    let copies: Vec<_> =
        disk.find(NAME.as_bytes()).into_iter().filter(|at| !in_log.contains(at)).collect();
    assert_eq!(copies.len(), 2);
    (disk, copies)
}

#[test]
fn a_bad_copy_of_a_leaf_costs_nothing_and_is_replaced() {
    for bad in 0..2 {
        let (disk, copies) = with_cold_index();
        disk.flip(copies[bad]);
        assert_eq!(disk.get(NAME), Ok(Some(body(0, 10))));
        assert_eq!(disk.wait(disk.store.scrub(u64::MAX)), Ok(true));
        disk.settle();
        disk.flip(copies[1 - bad]);
        assert_eq!(disk.get(NAME), Ok(Some(body(0, 10))));
    }
}

#[test]
fn with_both_copies_of_a_leaf_lost_its_keys_are_unknown_and_the_rest_can_be_read() {
    let (disk, copies) = with_cold_index();
    copies.into_iter().for_each(|offset| disk.flip(offset));
    assert_eq!(disk.stat(NAME), Err(Error::Unknown));
    assert_eq!(*disk.events.lock(), [Event::Failed(Error::Unknown)]);
    assert_eq!(disk.get("z9"), Ok(Some(body(9, 10))));
    assert_eq!(disk.delete("z9", 2), Err(Error::Unknown));
}

#[test]
fn a_scan_for_what_is_readable_passes_over_a_lost_leaf_and_the_values_that_it_replaced() {
    let config = Config { index_cache_bytes: 0, leaf_bytes: 256, ..Config::default() };
    let disk = Fixture::with(Geometry::tiny(64), config, 0);
    let others = Vec::from_iter((0..60).flat_map(|n| [key(format!("0{n}")), key(format!("z{n}"))]));
    for name in others.iter().chain([&key(NAME)]) {
        disk.wait(disk.store.delete(name.clone(), version(1))).unwrap();
    }
    disk.wait(disk.store.checkpoint()).unwrap();
    disk.put(NAME, 2, &body(0, 10)).unwrap();
    let earlier = disk.find(NAME.as_bytes());
    disk.wait(disk.store.checkpoint()).unwrap();
    let copies = disk.find(NAME.as_bytes()).into_iter().filter(|at| !earlier.contains(at));
    copies.for_each(|offset| disk.flip(offset));

    let (mut listed, mut next) = (Vec::new(), Some(Key::new()));
    while let Some(start) = next {
        let page = disk.wait(disk.store.scan_readable(start, None, 7)).unwrap();
        listed.extend(page.entries.into_iter().map(|(key, _)| key));
        next = page.next;
    }
    let mut readable = others;
    readable.retain(|name| disk.wait(disk.store.stat(name.clone())).is_ok());
    readable.sort();
    assert_eq!((disk.stat(NAME), disk.store.lost_leaves()), (Err(Error::Unknown), Ok(1)));
    assert!(readable.len() > 110 && disk.store.stats().index_runs == 2);
    assert_eq!(listed, readable);
}

#[test]
fn an_index_that_cannot_be_read_while_the_whole_disk_fails_is_not_taken_for_lost() {
    let (mut disk, _) = with_cold_index();
    disk.rig.disk().set_faults(Faults { failed: true, ..Faults::default() });
    assert!(matches!(disk.stat(NAME), Err(Error::Failed(_))));
    disk.rig.disk().set_faults(Faults::default());
    disk.restart(Crash::Power).unwrap();
    assert_eq!(disk.get(NAME), Ok(Some(body(0, 10))));
}

#[test]
fn any_one_of_the_four_superblocks_is_enough() {
    let mut disk = Fixture::new(32);
    disk.put("k", 1, &body(0, 10)).unwrap();
    for spared in 0..=4 {
        let superblocks = disk.find(b"CairnExt");
        assert_eq!(superblocks.len(), 4);
        (0..4).filter(|&n| n != spared).for_each(|n| disk.flip(superblocks[n] + 100));
        if spared < 4 {
            disk.restart(Crash::Power).unwrap();
            assert_eq!(disk.get("k"), Ok(Some(body(0, 10))));
        }
    }
    assert_eq!(disk.restart(Crash::Power), Err(OpenError::Damaged("superblock")));
}

#[test]
fn a_failed_flush_fails_the_disk_and_is_not_tried_again() {
    let disk = Fixture::new(32);
    disk.rig.disk().set_faults(Faults { flush_error: 1.0, ..Faults::default() });
    assert!(matches!(disk.put("k", 1, &body(0, 10)), Err(Error::Failed(_))));
    disk.rig.disk().set_faults(Faults::default());
    assert!(matches!(disk.put("k", 2, &body(0, 10)), Err(Error::Failed(_))));
    assert!(matches!(disk.events.lock()[..], [Event::Failed(Error::Failed(_))]));
    assert!(!disk.rig.step());
}
