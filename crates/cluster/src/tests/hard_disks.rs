//! Gets on disks that do one thing at a time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_store::{Block, Key, Version};
use futures::future::{join, join_all};
use tokio::time::sleep;

use super::stage::{SEEK, Stage, WINDOW, body, drain, timed};
use super::world::Fate;
use crate::message::{Content, Op, Opener, Source};
use crate::{ByteRange, Config, key};

const CACHE_BYTES: u64 = 1 << 20;

async fn hard_disks(cache_bytes: u64) -> Stage {
    let stage = Stage::with(3, vec![[1, 2, 3]], Config { cache_bytes, ..Stage::config() }).await;
    stage.put("k", &body(1, 100)).await.unwrap();
    stage.seek("k").await;
    stage
}

/// The disks that a get of "k" read from, if the `busy` ones had reads of their own.
async fn sources(stage: &Stage, busy: &[u32]) -> Vec<u32> {
    stage.calls("").await;
    // Two reads of the same bytes would share one request, and of adjacent ones a seek.
    let name = |nth: usize| if busy[..nth].contains(&busy[nth]) { "other" } else { "k" };
    let reads = join_all((0..busy.len()).map(|nth| stage.read_from(busy[nth], name(nth))));
    assert_eq!(join(reads, stage.get("k")).await.1, Ok(body(1, 100)));
    let calls = stage.calls("Open").await.into_iter();
    calls.filter(|&(_, bytes)| bytes > 0).map(|(disk, _)| disk).collect()
}

#[tokio::test(start_paused = true)]
async fn a_get_reads_from_whichever_disk_is_free_or_soonest_will_be() {
    let stage = hard_disks(0).await;
    for name in ["between", "other"] {
        stage.put(name, &body(2, 100)).await.unwrap();
    }
    // Until their usual speed is known, every read is hedged.
    for _ in 0..20 {
        for busy in [[1, 2], [1, 3], [2, 3]] {
            sources(&stage, &busy).await;
        }
    }
    for (busy, best) in [([1, 2], 3), ([1, 3], 2), ([2, 3], 1)] {
        assert_eq!(sources(&stage, &busy).await, [best]);
        assert_eq!(sources(&stage, &[&busy[..], &busy, &[best]].concat()).await, [best]);
    }
}

/// A stage on which no cache has "k", and the disk that gets of it ask first.
async fn uncached() -> (Stage, u32) {
    let stage = hard_disks(CACHE_BYTES).await;
    stage.put("other", &body(2, 100)).await.unwrap();
    let home = stage.reader_of("k").await;
    uncache(&stage);
    (stage, home)
}

fn uncache(stage: &Stage) {
    let key = key::object(&stage.bucket, "k").unwrap();
    stage.nodes.iter().for_each(|it| _ = it.node.cache.remove(&key, |_| true));
}

#[tokio::test(start_paused = true)]
async fn what_is_read_elsewhere_as_its_home_is_busy_is_cached_at_its_home() {
    let (stage, home) = uncached().await;
    // Until their usual speed is known, every read is hedged.
    for busy in [[1, 2], [1, 3], [2, 3]].repeat(20) {
        sources(&stage, &busy).await;
        uncache(&stage);
    }
    let read_from = sources(&stage, &[home]).await;
    assert!(!read_from.is_empty() && !read_from.contains(&home), "{read_from:?}");
    let reads = || [1, 2, 3].map(|disk| stage.store(disk).stats().io.reads);
    let before = reads();
    assert_eq!(stage.get("k").await, Ok(body(1, 100)));
    assert_eq!(reads(), before);
}

#[tokio::test(start_paused = true)]
async fn a_get_that_comes_back_after_a_quote_is_no_second_use_of_its_object() {
    // Room for one object.
    let stage = hard_disks(600).await;
    let keys = ["a", "b"].map(|name| key::object(&stage.bucket, name).unwrap());
    for name in ["a", "b"] {
        stage.put(name, &body(2, 100)).await.unwrap();
    }
    let (node, cache) = (&stage.client.node, &stage.nodes[0].node.cache);
    let is_kept = async |key: &Key, times, max_wait| {
        let route = node.route(key).unwrap();
        for _ in 0..times {
            let opener = Opener::Get { max_wait, home: true };
            let op = Op::Open { key: key.clone(), range: ByteRange::ALL, opener };
            node.ask(&route, route.seat_of(cairn_map::DiskId(1)).unwrap(), op).await.unwrap();
        }
        cache.get(key, 0).is_some()
    };
    keys.iter().for_each(|key| _ = cache.remove(key, |_| true));
    let first_visit = Some(Duration::from_secs(1));
    assert!(is_kept(&keys[0], 1, first_visit).await);
    assert!(!is_kept(&keys[1], 4, None).await);
    assert!(is_kept(&keys[1], 4, first_visit).await);
}

#[tokio::test(start_paused = true)]
async fn a_home_caches_only_the_very_value_that_its_disk_has() {
    let (stage, home) = uncached().await;
    let (node, key) = (&stage.client.node, key::object(&stage.bucket, "k").unwrap());
    let route = node.route(&key).unwrap();
    let seat = route.seat_of(cairn_map::DiskId(home)).unwrap();
    let (own, other) =
        (stage.stat(home, "k").await.unwrap(), stage.stat(home, "other").await.unwrap());
    for (stat, bytes, is_kept) in [(other, 100, false), (own, 99, false), (own, 100, true)] {
        let (stat, blocks) = (Box::new(stat), vec![Block::new(body(1, bytes))]);
        let op = Op::Cache { key: key.clone(), stat, metadata: Bytes::new(), blocks };
        assert_eq!(node.ask(&route, seat, op).await.is_ok(), is_kept);
        assert_eq!(stage.nodes[home as usize - 1].node.cache.get(&key, 0).is_some(), is_kept);
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_get_from_a_hard_disk_reserves_nine_windows_ahead_unless_memory_is_short() {
    let stage = hard_disks(0).await;
    stage.put("long", &body(2, 12 * WINDOW)).await.unwrap();
    let transfers = &stage.client.node.transfers;
    for (taken_bytes, windows) in [(0, 9), (transfers.limit() / 2, 2)] {
        let _taken = transfers.take(taken_bytes);
        stage.calls("").await;
        let get = stage.client.registers.get(&stage.bucket, "long", crate::ByteRange::ALL.into());
        let mut object = get.await.unwrap();
        assert_eq!(transfers.used() - taken_bytes, (windows + 1) * WINDOW as u64);
        assert_eq!(drain(&mut object.body).await, Ok(body(2, 12 * WINDOW)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_may_be_later_with_a_streamed_body_than_with_a_small_put() {
    for (bytes, delay_ms, records) in [(2 * WINDOW, 500, 0), (2 * WINDOW, 3000, 1), (100, 500, 1)] {
        let stage = hard_disks(0).await;
        let late = |disk, ms| (disk, "Commit", Fate::Delayed(Duration::from_millis(ms)));
        stage.obstruct(&[late(1, 50), late(2, 50), late(3, delay_ms)]);
        stage.put("new", &body(2, bytes)).await.unwrap();
        assert_eq!(stage.count("behind_waits"), records, "{bytes} bytes, {delay_ms} ms late");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cached_key_is_read_without_waiting_for_its_overwrite_to_be_flushed() {
    let stage = hard_disks(CACHE_BYTES).await;
    stage.get("k").await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let get_meanwhile = async {
        sleep(SEEK / 2).await;
        timed(stage.get("k")).await
    };
    let new = body(2, 100);
    let (put, (old, took)) = join(stage.put("k", &new), get_meanwhile).await;
    assert!(put.is_ok() && old == Ok(body(1, 100)) && took < SEEK / 2, "{took:?}");

    let (got, took) = timed(stage.get("k")).await;
    assert!(got == Ok(new) && took < SEEK / 2, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stream_stays_with_a_disk_that_is_busy_and_leaves_one_that_is_silent() {
    let (stage, bytes) = (hard_disks(0).await, body(2, 2 * WINDOW));
    stage.put("long", &bytes).await.unwrap();
    let source = stage.reader_of("long").await;
    let late = (source, "Read", Fate::Delayed(Duration::from_secs(2)));
    for (obstacles, resumed) in [(&[late][..], 0), (&[late, (source, "Queue", Fate::Ignored)], 1)] {
        stage.obstruct(obstacles);
        assert_eq!(stage.get("long").await.as_ref(), Ok(&bytes));
        assert_eq!(stage.count("resumed_streams"), resumed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_lies_in_two_extents_is_read_whole_and_with_its_metadata() {
    let stage = hard_disks(0).await;
    let mut broken = 0;
    for seed in 0..30 {
        let bytes = body(seed, WINDOW - 40 * seed as usize);
        stage.put("k", &bytes).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(stage.get("k").await.as_ref(), Ok(&bytes));
        assert!(stage.store(1).seeks());
        let reader = stage.store(1).open(key::object(&stage.bucket, "k").unwrap()).await;
        broken += reader.unwrap().unwrap().breaks(0..bytes.len() as u64).len();
    }
    assert!(broken > 0);
}

/// A body that lives for as long as anything holds a part of it.
struct Watched(Bytes, #[expect(dead_code)] Arc<()>);

impl AsRef<[u8]> for Watched {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

#[tokio::test(start_paused = true)]
async fn bodies_that_wait_for_a_flush_before_they_are_cached_take_bounded_memory() {
    let stage = hard_disks(CACHE_BYTES).await;
    sleep(Duration::from_secs(1)).await;
    stage.slow_disk(1, Duration::from_secs(3600));
    drop(stage.store(1).delete(key::local(b"never flushed"), Version::default()));

    // Commits that have been superseded are answered at once, whatever else the disk waits for.
    let (node, key) = (&stage.client.node, key::object(&stage.bucket, "k").unwrap());
    let (route, held) = (node.route(&key).unwrap(), Arc::new(()));
    let version = stage.stat(1, "k").await.unwrap().version;
    for _ in 0..1000 {
        let bytes = Bytes::from_owner(Watched(body(2, WINDOW), held.clone()));
        let body = Source::Inline(vec![Block::new(bytes)]);
        let content =
            Content::Object { attributes: Default::default(), metadata: Bytes::new(), body };
        node.ask(&route, 0, Op::Commit { key: key.clone(), version, content }).await.unwrap();
    }
    let held_bytes = (Arc::strong_count(&held) - 1) * WINDOW;
    assert!((1..=CACHE_BYTES as usize / 4).contains(&held_bytes), "{held_bytes} bytes are held");
}
