//! Gets and puts on nodes that have a flash cache, and none in memory.

use std::sync::Arc;
use std::time::Duration;

use cairn_disk::{Priority, SECTOR_BYTES, SimDisk};
use cairn_map::DiskId;
use cairn_store::Block;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::stage::{Stage, WINDOW, body, timed};
use super::world::{Drive, HOP};
use crate::message::Window;
use crate::{ByteRange, Error, key};

const UNTIL_FLUSHED: Duration = Duration::from_secs(3);

async fn with_flash() -> (Stage, [Arc<Drive>; 3]) {
    let stage = Stage::new().await;
    let drives = [0, 1, 2].map(|seed| {
        let disk = Arc::new(Mutex::new(SimDisk::new(1 << 20, SECTOR_BYTES, seed)));
        Arc::new(Drive { disk, latency: Mutex::new(HOP), timed_from: Default::default() })
    });
    plug_in(&stage, &drives).await;
    (stage, drives)
}

async fn plug_in(stage: &Stage, drives: &[Arc<Drive>]) {
    for (coordinator, drive) in stage.nodes.iter().zip(drives) {
        coordinator.node.set_flash_cache(Some(drive.clone()));
    }
    sleep(UNTIL_FLUSHED).await;
}

/// Whether a get of `range` of "k", which must be of `body(seed, ..)`, reads any disk.
async fn reads_a_disk(stage: &Stage, seed: u64, range: std::ops::Range<usize>) -> bool {
    sleep(UNTIL_FLUSHED).await;
    let reads = || (1..=3).map(|disk| stage.store(disk).stats().io.reads).sum::<u64>();
    let (before, wanted) = (reads(), ByteRange::Between(range.start as u64, range.end as u64 - 1));
    assert_eq!(stage.read("k", wanted.into()).await, Ok(body(seed, range.end).slice(range)));
    reads() > before
}

fn entries(stage: &Stage) -> u64 {
    stage.nodes.iter().filter_map(|it| it.node.flash_cache_contents()).map(|it| it.0).sum()
}

#[tokio::test(start_paused = true)]
async fn a_short_put_is_kept_by_one_node_until_it_is_replaced_or_deleted() {
    let (stage, _) = with_flash().await;
    for seed in 1..4 {
        stage.put("k", &body(seed, 1000)).await.unwrap();
        assert!(!reads_a_disk(&stage, seed, 0..1000).await);
        assert_eq!(entries(&stage), 1);
    }
    stage.client.delete(&stage.bucket, "k").await.unwrap();
    assert_eq!((stage.get("k").await, entries(&stage)), (Err(Error::NoSuchKey), 0));
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_the_node_that_keeps_an_object_reads_no_disk() {
    let (stage, _) = with_flash().await;
    stage.put("k", &body(1, 1000)).await.unwrap();
    sleep(UNTIL_FLUSHED).await;
    let (key, mut spared) = (key::object(&stage.bucket, "k").unwrap(), 0);
    for (from, to) in [(1, 2), (2, 3), (3, 1)] {
        let reads = || stage.store(from).stats().io.reads;
        let (before, to) = (reads(), stage.servers[to as usize - 1].replica(DiskId(to)).unwrap());
        to.copy(&key, DiskId(from), Priority::Background).await.unwrap();
        spared += u32::from(reads() == before);
    }
    assert_eq!(spared, 1);
}

#[tokio::test(start_paused = true)]
async fn of_a_long_body_what_has_been_read_is_kept_and_serves_any_range_within_it() {
    let (stage, _) = with_flash().await;
    stage.put("k", &body(1, 5 * WINDOW)).await.unwrap();
    let (middle, all) = (2 * WINDOW + 10..2 * WINDOW + 20, 0..5 * WINDOW);
    for range in [middle, all] {
        assert!(reads_a_disk(&stage, 1, range.clone()).await);
        assert!(!reads_a_disk(&stage, 1, range).await);
    }
    assert!(!reads_a_disk(&stage, 1, 3 * WINDOW + 5..4 * WINDOW + 5).await);
    assert_eq!(entries(&stage), 5);
    stage.put("k", &body(2, 5 * WINDOW)).await.unwrap();
    assert_eq!(entries(&stage), 0);
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_has_gone_back_in_time_gives_no_old_value() {
    let (stage, drives) = with_flash().await;
    stage.put("k", &body(1, 1000)).await.unwrap();
    sleep(UNTIL_FLUSHED).await;
    let images = drives.each_ref().map(|it| it.disk.lock().snapshot());
    stage.put("k", &body(2, 1000)).await.unwrap();
    sleep(UNTIL_FLUSHED).await;
    drives.iter().zip(images).for_each(|(drive, image)| drive.disk.lock().swap_medium(image));
    plug_in(&stage, &drives).await;
    assert_eq!(entries(&stage), 1);
    assert!(reads_a_disk(&stage, 2, 0..1000).await);
    assert!(!reads_a_disk(&stage, 2, 0..1000).await);
}

#[tokio::test(start_paused = true)]
async fn hung_caches_delay_no_put_and_stall_no_get() {
    let (stage, drives) = with_flash().await;
    stage.put("k", &body(1, 1000)).await.unwrap();
    let time_put =
        async || timed(async { stage.put("other", &body(2, 1000)).await.unwrap() }).await.1;
    sleep(UNTIL_FLUSHED).await;
    let usual = time_put().await;
    drives.iter().for_each(|it| *it.latency.lock() = Duration::from_secs(3600));
    for _ in 0..10 {
        sleep(UNTIL_FLUSHED).await;
        assert!(time_put().await <= 2 * usual);
        let (value, took) = timed(stage.get("k")).await;
        assert!(value == Ok(body(1, 1000)) && took < Duration::from_millis(50), "{took:?}");
    }
    assert!(stage.count("flash_timeouts") > 0);
}

async fn read_again_an_object_in_parts_of(part_bytes: usize) {
    let ((stage, _), bytes) = (with_flash().await, body(1, 2 * part_bytes));
    let id = stage.begin("k").await;
    for (number, part) in (1..).zip(bytes.chunks(part_bytes)) {
        stage.put_part(id, number, bytes.slice_ref(part)).await.unwrap();
    }
    stage.complete(id, &[1, 2]).await.unwrap();
    assert!(reads_a_disk(&stage, 1, 0..bytes.len()).await);
    for _ in 0..3 {
        reads_a_disk(&stage, 1, 0..bytes.len()).await;
    }
    assert!(!reads_a_disk(&stage, 1, 0..bytes.len()).await, "the fifth get still reads a disk");
}

#[tokio::test(start_paused = true)]
async fn an_object_whose_parts_are_whole_blocks_is_served() {
    read_again_an_object_in_parts_of(3 * WINDOW).await;
}

#[tokio::test(start_paused = true)]
async fn an_object_whose_parts_end_within_blocks_is_served() {
    read_again_an_object_in_parts_of(3 * WINDOW + 77).await;
}

#[tokio::test(start_paused = true)]
async fn a_window_that_an_earlier_release_filed_too_early_gives_way() {
    let ((stage, _), bytes) = (with_flash().await, body(1, 5 * WINDOW));
    stage.put("k", &bytes).await.unwrap();
    let (key, stat) = (key::object(&stage.bucket, "k").unwrap(), stage.stat(1, "k").await.unwrap());
    let blocks = [WINDOW - 9..2 * WINDOW - 9, 2 * WINDOW - 9..3 * WINDOW - 9];
    let blocks = blocks.map(|it| Block::new(bytes.slice(it))).into();
    let second = Window { offset: WINDOW as u64 - 9, blocks };
    for flash in stage.nodes.iter().filter_map(|it| it.node.flash_cache.load_full()) {
        flash.offer(&key, 0, &stat, &"metadata".into(), &second);
    }
    assert!(reads_a_disk(&stage, 1, 0..WINDOW).await);
    assert!(!reads_a_disk(&stage, 1, 0..WINDOW).await);
}
