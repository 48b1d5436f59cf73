//! What single requests do, and what they cost.

use cairn_disk::Priority;
use cairn_sim::store::Crash;
use cairn_store::*;
use futures::FutureExt;

use crate::fixture::*;

fn real_sized() -> Fixture {
    Fixture::with(Geometry::new(4 << 30, None), Config::default(), 0)
}

#[test]
fn puts_that_arrive_together_share_one_write_and_one_flush() {
    let disk = real_sized();
    let before = disk.store.stats().io;
    let puts: Vec<_> =
        (0..50).map(|n| disk.store.put(header(n, 1), blocks(&body(n, 10_000)))).collect();
    disk.wait(futures::future::try_join_all(puts)).unwrap();
    // The first finds the disk idle and goes alone.
    let after = disk.store.stats().io;
    assert_eq!((after.writes - before.writes, after.flushes - before.flushes), (2, 2));
}

#[test]
fn a_streamed_put_flushes_once_for_each_half_window_and_once_to_commit() {
    let disk = real_sized();
    let (before, megabyte) = (disk.store.stats().io.flushes, body(0, 1 << 20));
    let mut upload = disk.wait(disk.store.upload(40 << 20)).unwrap();
    for _ in 0..40 {
        disk.wait(upload.append(blocks(&megabyte))).unwrap();
        assert!(disk.store.stats().queued_bytes < 20 << 20);
    }
    disk.wait(upload.commit(header("large", 1))).unwrap();
    assert!((3..=6).contains(&(disk.store.stats().io.flushes - before)));
    assert!(disk.get("large").unwrap().unwrap().chunks(1 << 20).all(|piece| piece == megabyte));
}

#[test]
fn a_small_object_and_its_metadata_cost_one_read_after_a_restart() {
    let mut disk = real_sized();
    let metadata = body(1, 300);
    let put = disk
        .store
        .put(Header { metadata: metadata.clone(), ..header("k", 1) }, blocks(&body(0, 100_000)));
    disk.wait(put).unwrap();
    disk.restart(Crash::Power).unwrap();
    disk.restart(Crash::Power).unwrap();
    disk.settle();

    let before = disk.store.stats().io.reads;
    let reader = disk.wait(disk.store.open(key("k"))).unwrap().unwrap();
    let span = Span { range: 0..100_000, metadata: true, priority: Priority::Foreground };
    let piece = disk.wait(reader.read(span)).unwrap();
    assert_eq!((piece.metadata, piece.blocks.len()), (Some(metadata), 2));
    assert_eq!(disk.store.stats().io.reads - before, 1);
}

#[test]
fn a_write_is_accepted_before_it_is_durable_and_shown_only_after() {
    let disk = Fixture::new(32);
    let put = disk.store.put(header("k", 2), Vec::new());
    assert!(
        disk.store.has_accepted(b"k", version(2)) && !disk.store.has_accepted(b"k", version(3))
    );
    assert!(disk.store.stat(key("k")).now_or_never().is_none());
    disk.wait(disk.store.flush()).unwrap();
    assert_eq!(put.now_or_never(), Some(Ok(Written::Applied)));
    assert_eq!(disk.put("k", 1, &body(0, 1)), Ok(Written::Superseded(version(2))));
}

#[test]
fn a_flush_waits_for_writes_that_are_still_waiting_for_room() {
    let disk =
        Fixture::with(Geometry::tiny(64), Config { window_bytes: 1, ..Config::default() }, 0);
    let puts: Vec<_> =
        (0..20).map(|n| disk.store.put(header(n, 1), blocks(&body(n, 20_000)))).collect();
    disk.wait(disk.store.flush()).unwrap();
    assert!(puts.into_iter().all(|put| put.now_or_never() == Some(Ok(Written::Applied))));
}

#[test]
fn a_linked_object_copies_nothing_and_outlives_its_parts() {
    let mut disk = Fixture::new(64);
    let parts = [body(0, 30_001), body(1, 777)];
    (0..2).for_each(|n| assert_eq!(disk.put(n, 1, &parts[n]), Ok(Written::Applied)));
    let link = |names: [(u32, u64); 2]| {
        let named = names.map(|(name, counter)| (key(name), version(counter)));
        disk.wait(disk.store.link(header("whole", 1), named.into()))
    };
    assert_eq!(link([(0, 1), (1, 2)]), Err(Error::MissingPart(1)));
    assert_eq!(link([(0, 1), (1, 1)]), Ok(Written::Applied));
    assert_eq!(disk.store.stats().put_bytes, 30_778);

    (0..2).for_each(|n| assert_eq!(disk.delete(n, 2), Ok(Written::Applied)));
    (0..200)
        .for_each(|n| assert_eq!(disk.put("churn", n + 1, &body(n, 20_000)), Ok(Written::Applied)));
    disk.restart(Crash::Power).unwrap();
    assert_eq!(disk.get("whole"), Ok(Some(parts.concat().into())));
}

#[test]
fn linked_chunks_take_their_room_once_wherever_they_are_moved() {
    let disk = Fixture::new(64);
    let times_counted = || disk.store.stats().used_bytes / 10_000;
    disk.put("part", 1, &body(0, 10_000)).unwrap();
    for name in ["claim", "whole"] {
        disk.wait(disk.store.link(header(name, 1), vec![(key("part"), version(1))])).unwrap();
    }
    let reader = disk.wait(disk.store.open(key("claim"))).unwrap().unwrap();
    disk.delete("claim", 2).unwrap();
    assert_eq!(times_counted(), 1);

    disk.put("garbage", 1, &body(1, 100_000)).unwrap();
    disk.delete("garbage", 2).unwrap();
    for _ in 0..10 {
        disk.wait(disk.store.checkpoint()).unwrap();
        disk.store.reclaim();
        disk.tick();
    }
    assert_eq!((disk.store.stats().moved_bytes / 10_000, times_counted()), (1, 1));
    disk.delete("part", 2).unwrap();
    disk.delete("whole", 2).unwrap();
    assert_eq!(times_counted(), 1);
    drop(reader);
    assert_eq!(times_counted(), 0);
}

#[test]
fn chunks_that_are_linked_beside_their_owner_count_for_each_until_the_disk_is_full() {
    let disk = Fixture::new(64);
    let link = |name: &str| {
        disk.wait(disk.store.link_beside(header(name, 1), vec![(key("first"), version(1))]))
    };
    disk.put("first", 1, &body(0, 50_000)).unwrap();
    link("second").unwrap();
    assert_eq!(disk.store.stats().used_bytes / 50_000, 2);
    let refusal = (0..1000).find_map(|number| link(&number.to_string()).err());
    assert_eq!(refusal, Some(Error::Full));
    let stats = disk.store.stats();
    assert!(stats.used_bytes <= stats.capacity_bytes && stats.put_bytes == 50_000, "{stats:?}");
    disk.delete("first", 2).unwrap();
    assert_eq!(disk.get("second"), Ok(Some(body(0, 50_000))));
}

#[test]
fn a_scan_past_tombstones_shows_every_object_and_ends_at_its_limit() {
    let disk = Fixture::new(64);
    for (name, size_bytes) in [("a", 0), ("b", 10), ("c", 10), ("d", 50_000), ("e", 10)] {
        disk.put(name, 1, &body(0, size_bytes)).unwrap();
    }
    disk.delete("c", 2).unwrap();
    let page = disk.wait(disk.store.scan_past_tombstones(key("a")..key("z"), 4)).unwrap();
    assert_eq!(Vec::from_iter(page.entries.into_iter().map(|it| it.0)), ["a", "b", "d"].map(key));
    assert!(page.next.is_some_and(|next| key("d") < next && next <= key("e")));
}

#[test]
fn a_stalled_reader_and_a_stalled_upload_keep_their_bytes_and_hold_up_nothing() {
    let disk = Fixture::new(48);
    let (read, uploaded) = (body(0, 50_000), body(1, 50_000));
    disk.put("read", 1, &read).unwrap();
    let reader = disk.wait(disk.store.open(key("read"))).unwrap().unwrap();
    disk.delete("read", 2).unwrap();
    let mut upload = disk.wait(disk.store.upload(50_000)).unwrap();
    for (n, piece) in (0..).zip(uploaded.chunks(10_000)) {
        disk.wait(upload.append(blocks(&uploaded.slice_ref(piece)))).unwrap();
        disk.put("churn", n + 1, &body(n, 30_000)).unwrap();
    }
    for _ in 0..10 {
        disk.wait(disk.store.checkpoint()).unwrap();
        disk.store.reclaim();
        disk.tick();
    }
    (10..100)
        .for_each(|n| assert_eq!(disk.put("churn", n, &body(n, 30_000)), Ok(Written::Applied)));
    assert!(disk.store.stats().moved_bytes > 50_000);

    assert_eq!(disk.read(&reader), Ok(read));
    disk.wait(upload.commit(header("uploaded", 1))).unwrap();
    assert_eq!(disk.get("uploaded"), Ok(Some(uploaded)));
    disk.audit();
}

#[test]
fn what_is_too_long_or_the_wrong_length_is_refused_and_leaves_nothing() {
    let disk = Fixture::new(32);
    assert_eq!(disk.put("k".repeat(MAX_KEY_BYTES + 1), 1, &body(0, 1)), Err(Error::TooLarge));
    assert!(matches!(disk.wait(disk.store.upload(u64::MAX)), Err(Error::TooLarge)));
    let mut upload = disk.wait(disk.store.upload(10)).unwrap();
    assert_eq!(disk.wait(upload.append(blocks(&body(0, 11)))), Err(Error::WrongLength));
    assert_eq!(disk.wait(upload.commit(header("k", 1))), Err(Error::WrongLength));
    assert_eq!(disk.store.stats().used_bytes, 0);
    assert_eq!(disk.put("k".repeat(MAX_KEY_BYTES), 1, &body(0, 1)), Ok(Written::Applied));
}

#[test]
fn on_a_hard_disk_a_reader_may_pass_writes_of_its_epoch_until_one_is_durable() {
    let disk = real_sized();
    disk.rig.seek();
    disk.put("k", 1, &body(1, 100)).unwrap();
    while !disk.store.seeks() {
        disk.get("k").unwrap();
    }
    let glance = |epoch| disk.store.open_with(key("k"), Sight::Past { epoch }).now_or_never();
    let [second, third] = [2, 3].map(|n| disk.store.put(header("k", n), blocks(&body(n, 100))));
    let reader = glance(0).expect("it need not wait").unwrap().unwrap();
    assert!(glance(1).is_none() && disk.store.stat(key("k")).now_or_never().is_none());

    disk.wait(second).unwrap();
    assert!(glance(0).unwrap().unwrap().unwrap().stat().version >= version(2));
    disk.wait(third).unwrap();
    assert_eq!(disk.read(&reader), Ok(body(1, 100)));
    disk.audit();
}

#[test]
fn on_flash_a_reader_passes_only_a_write_that_is_queued_behind_much() {
    let disk = real_sized();
    disk.put("k", 1, &body(1, 100)).unwrap();
    let glance = || disk.store.stat_with(key("k"), Sight::Past { epoch: 0 }).now_or_never();
    let prompt = disk.store.put(header("k", 2), blocks(&body(2, 100)));
    assert!(glance().is_none());
    disk.wait(prompt).unwrap();

    let long =
        ["a", "b", "c"].map(|name| disk.store.put(header(name, 1), blocks(&body(0, 1 << 20))));
    let queued = disk.store.put(header("k", 3), blocks(&body(3, 100)));
    assert_eq!(glance().expect("it need not wait").unwrap().unwrap().version, version(2));
    disk.wait(futures::future::try_join_all(long.into_iter().chain([queued]))).unwrap();
    assert_eq!(glance().unwrap().unwrap().unwrap().version, version(3));
    disk.audit();
}

#[test]
fn a_version_that_is_asked_for_again_and_again_follows_every_write() {
    let disk = real_sized();
    let asked_twice = || [(); 2].map(|()| disk.stat("k").unwrap().map(|stat| stat.version));
    disk.put("k", 1, &body(1, 100)).unwrap();
    assert_eq!(asked_twice(), [Some(version(1)); 2]);

    let unflushed = disk.store.put(header("k", 2), blocks(&body(2, 100)));
    assert!((0..2).all(|_| disk.store.stat(key("k")).now_or_never().is_none()));
    disk.wait(unflushed).unwrap();
    assert_eq!(asked_twice(), [Some(version(2)); 2]);

    disk.wait(disk.store.forget(key("k"), version(2))).unwrap();
    assert_eq!(asked_twice(), [None; 2]);

    disk.delete("k", 3).unwrap();
    assert_eq!(asked_twice(), [Some(version(3)); 2]);
    disk.wait(disk.store.close()).unwrap();
    assert_eq!(disk.stat("k"), Err(Error::Closed));
}

#[test]
fn a_compaction_goes_in_shorter_slices_while_there_are_readers_and_still_ends() {
    let steps_of_a_compaction = |with_readers: bool| {
        let config = Config { slice_entries: 16, ..Config::default() };
        let disk = Fixture::with(Geometry::tiny(256), config, 0);
        (0..2_000).for_each(|n| assert_eq!(disk.delete(n, 1), Ok(Written::Applied)));
        disk.wait(disk.store.checkpoint()).unwrap();
        disk.settle();
        disk.store.compact();
        let (compactions, mut steps) = (disk.store.stats().compactions, 0);
        while disk.store.stats().compactions == compactions {
            if with_readers {
                drop(disk.store.open(key(0)));
            }
            assert!(disk.rig.step());
            steps += 1;
        }
        steps
    };
    let [alone, beside_readers] = [false, true].map(steps_of_a_compaction);
    assert!(beside_readers > 4 * alone, "{beside_readers} steps against {alone}");
}
