//! What requests cost in a bucket with versions: calls, flushes and reads of the disks.

use std::collections::BTreeMap;
use std::time::Duration;

use cairn_map::Versioning::{Enabled, Suspended};
use cairn_map::{
    BucketLock, Change, Day, Expiration, Lifecycle, LifecycleRule, NoncurrentExpiration,
    RetentionMode, RetentionPeriod, Setting,
};
use cairn_store::{Geometry, Handle, Header, Key, Version};
use futures::future::{join, try_join_all};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::stage::{SEEK, Stage, body, timed};
use crate::{Bypass, Config, Position, VersionId, key};

const DAY: Duration = Duration::from_secs(100);

#[derive(Debug, PartialEq)]
struct Cost {
    /// By what they ask.
    calls: BTreeMap<String, usize>,
    flushes: u64,
    reads: u64,
}

async fn cost<T>(stage: &Stage, request: impl Future<Output = T>) -> Cost {
    let totals = || {
        let stats = [1, 2, 3].map(|disk| stage.store(disk).stats());
        [
            stats.iter().map(|it| it.flush_count).sum::<u64>(),
            stats.iter().map(|it| it.io.reads).sum(),
        ]
    };
    stage.calls("").await;
    let [flushes, reads] = totals();
    request.await;
    sleep(10 * SEEK).await;
    let mut calls = BTreeMap::new();
    for call in stage.world.log.lock().iter() {
        *calls
            .entry(call.request.chars().take_while(char::is_ascii_alphabetic).collect())
            .or_default() += 1;
    }
    Cost { calls, flushes: totals()[0] - flushes, reads: totals()[1] - reads }
}

/// Of a put, a get, and a get of a missing key.
async fn plain_costs(stage: &Stage, name: &str) -> [Cost; 3] {
    let bytes = body(1, 1000);
    // The first write in a new mode flushes that to the catalogs.
    stage.put(name, &bytes).await.unwrap();
    [
        cost(stage, async { stage.put(name, &bytes).await.unwrap() }).await,
        cost(stage, async { assert_eq!(stage.get(name).await.unwrap(), bytes) }).await,
        cost(stage, async { stage.get("missing").await.unwrap_err() }).await,
    ]
}

#[tokio::test(start_paused = true)]
async fn versions_cost_a_put_or_a_get_no_further_call_flush_or_read() {
    for (stage, voters) in [(Stage::new().await, 3), (Stage::on_physical_machines().await, 2)] {
        let unversioned = plain_costs(&stage, "k").await;
        let [put, get, _] = &unversioned;
        assert_eq!(put.calls, [("Commit".into(), 3), ("Reserve".into(), voters)].into());
        assert_eq!(get.calls, [("Open".into(), 1), ("Stat".into(), voters - 1)].into());
        assert_eq!([put.flushes, put.reads, get.flushes, get.reads], [3, 0, 0, 1]);
        for mode in [Enabled, Suspended] {
            stage.set_versioning(mode).await;
            assert_eq!(plain_costs(&stage, "k").await, unversioned, "{mode:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_and_the_note_of_its_date_share_one_flush() {
    let stage = Stage::new().await;
    let mut flushes = Vec::new();
    for name in ["a", "b"] {
        cost(&stage, async { stage.put(name, &body(1, 10)).await.unwrap() }).await;
        let delete = async { stage.client.delete(&stage.bucket, name).await.unwrap() };
        flushes.push(cost(&stage, delete).await.flushes);
    }
    assert_eq!(flushes, [3, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_lock_costs_nothing_but_a_look_at_the_clocks_before_a_retained_version_is_deleted() {
    let stage = Stage::new().await;
    stage.set_versioning(Enabled).await;
    let delete = async |bypass| {
        let id = stage.put("d", &body(1, 10)).await.unwrap().version_id;
        sleep(10 * SEEK).await;
        cost(&stage, stage.client.delete_version_past(bypass, &stage.bucket, "d", id, None)).await
    };
    let (plain, removal) = (plain_costs(&stage, "k").await, delete(Bypass::default()).await);
    assert!(!removal.calls.contains_key("Clock"));
    let default_retention = Some((RetentionMode::Governance, RetentionPeriod::Days(1)));
    let lock = Setting::Lock(Some(BucketLock { default_retention }));
    stage.client.configure(stage.bucket.id, lock).await.unwrap();
    assert_eq!(plain_costs(&stage, "k").await, plain);
    let refusal = delete(Bypass::default()).await;
    assert_eq!((refusal.calls.contains_key("Clock"), refusal.flushes, refusal.reads), (true, 0, 0));
    let bypass = delete(Bypass { governance: true, legal_hold: false }).await;
    assert_eq!((bypass.calls.contains_key("Clock"), bypass.flushes), (false, removal.flushes));
}

#[tokio::test(start_paused = true)]
async fn a_get_does_not_wait_for_the_flush_of_a_newer_version() {
    let stage =
        Stage::with(3, vec![[1, 2, 3]], Config { cache_bytes: 1 << 20, ..Stage::config() }).await;
    stage.put("k", &body(1, 100)).await.unwrap();
    stage.set_versioning(Enabled).await;
    stage.put("k", &body(2, 100)).await.unwrap();
    stage.seek("k").await;
    let get = async {
        sleep(SEEK / 4).await;
        timed(stage.get("k")).await
    };
    let (put, (got, took)) = join(stage.put("k", &body(3, 100)), get).await;
    assert!(put.is_ok() && got == Ok(body(2, 100)) && took < SEEK / 4, "{took:?}");
    assert_eq!(stage.get("k").await, Ok(body(3, 100)));
}

fn numbered(counter: u64) -> Version {
    Version { counter, writer: xxh3_64(&counter.to_le_bytes()), ..Version::default() }
}

/// Gives `store` so many empty objects, each under the key that its version has.
async fn fill(store: &Handle, count: u64, key_of: impl Fn(Version) -> Key) {
    let put = |counter: u64| {
        let version = numbered(counter);
        let (attributes, metadata) = Default::default();
        store.put(Header { key: key_of(version), version, attributes, metadata }, Vec::new())
    };
    for start in (0..count).step_by(1000) {
        try_join_all((start..start + 1000).map(put)).await.unwrap();
    }
    store.checkpoint().await.unwrap();
}

/// A stage on which "long" has so many old versions.
async fn with_history(count: u64) -> Stage {
    let config = Config { memory_snapshots: false, lifecycle_day: Day(DAY), ..Stage::config() };
    let geometry = Geometry::new(256 << 20, None);
    let stage = Stage::with_disks(&[geometry; 3], vec![[1, 2, 3]], config).await;
    stage.set_versioning(Enabled).await;
    let null = key::object(&stage.bucket, "long").unwrap();
    for store in [1, 2, 3].map(|disk| stage.store(disk)) {
        fill(&store, count, |it| key::register(&null, VersionId::Own(Position::of(it)))).await;
    }
    stage
}

#[tokio::test(start_paused = true)]
async fn a_name_with_100_000_versions_costs_what_one_with_two_does() {
    let stage = with_history(100_000).await;
    assert_eq!(plain_costs(&stage, "long").await, plain_costs(&stage, "short").await);
    let undo = async |name| {
        let marker = stage.client.delete(&stage.bucket, name).await.unwrap().marker.unwrap();
        stage.client.delete_version(&stage.bucket, name, marker, None).await.unwrap();
        stage.get(name).await.unwrap();
    };
    let [long, short] = [cost(&stage, undo("long")).await, cost(&stage, undo("short")).await];
    assert_eq!((long.calls["Scan"], long.reads), (short.calls["Scan"], short.reads));
}

#[tokio::test(start_paused = true)]
async fn a_client_deletes_a_thousand_versions_of_one_name_with_as_few_claims_as_expiry() {
    let stage = with_history(1000).await;
    stage.put("long", &body(1, 100)).await.unwrap();
    let ids = Vec::from_iter((0..1000).map(|it| VersionId::Own(Position::of(numbered(it)))));
    let delete_all = async || {
        let mut outcomes = Vec::new();
        while outcomes.len() < ids.len() {
            let (bypass, rest) = (Bypass::default(), &ids[outcomes.len()..]);
            outcomes.extend(
                stage.client.delete_first_versions(bypass, &stage.bucket, "long", rest).await,
            );
        }
        outcomes.into_iter().filter_map(Result::unwrap).count()
    };
    let cost = cost(&stage, async { assert_eq!(delete_all().await, 1000) }).await;
    assert_eq!(cost.calls["Commit"], 3 * (1000 + 25 * 2), "{cost:?}");
    assert_eq!((delete_all().await, stage.get("long").await), (0, Ok(body(1, 100))));
}

/// What it takes to expire all but the current versions.
async fn cost_of_expiry(stage: &Stage, count: u64) -> Cost {
    let noncurrent = Some(NoncurrentExpiration { days: 1, newer_versions: 0 });
    let rule = LifecycleRule {
        current: Some(Expiration::LoneMarkers(true)),
        noncurrent,
        ..Default::default()
    };
    let setting = Setting::Lifecycle(Lifecycle([rule].into()));
    sleep(2 * DAY).await;
    let (cost, took) = timed(cost(stage, async {
        stage.change(Change::Configure { bucket: stage.bucket.id, setting }).await;
        while stage.count("expired_versions") < count {
            sleep(SEEK).await;
        }
    }))
    .await;
    println!("{count} versions in {took:?}: {cost:?}");
    cost
}

#[tokio::test(start_paused = true)]
async fn a_thousand_versions_of_one_name_expire_with_as_many_to_a_claim_as_fit_in_a_window() {
    let stage = with_history(1000).await;
    stage.put("long", &body(1, 100)).await.unwrap();
    (1..=3).for_each(|disk| stage.slow_disk(disk, SEEK / 4));
    let cost = cost_of_expiry(&stage, 1000).await;
    // Calls to the proposer's own disk are not counted. Each claim is written, and freed.
    assert_eq!(cost.calls["Commit"], 2 * (1000 + 25 * 2));
    assert!(cost.calls["Scan"] <= 2 * 25 && cost.flushes < 3 * 6 * 25, "{cost:?}");
    assert_eq!(stage.get("long").await, Ok(body(1, 100)));
}

#[tokio::test(start_paused = true)]
async fn a_deleted_object_and_its_marker_share_a_claim_and_many_claims_share_a_flush() {
    let stage = with_history(0).await;
    for name in (0..1000).map(|it| it.to_string()) {
        stage.put(&name, &body(1, 100)).await.unwrap();
        stage.client.delete(&stage.bucket, &name).await.unwrap();
    }
    (1..=3).for_each(|disk| stage.slow_disk(disk, SEEK / 4));
    let cost = cost_of_expiry(&stage, 2000).await;
    assert_eq!((cost.calls["Commit"], cost.reads), (2 * 4 * 1000, 0));
    assert!(cost.flushes < 3 * 100, "{cost:?}");
}

/// Each name is stored before the one that is listed before it, and the pass takes two turns.
#[tokio::test(start_paused = true)]
async fn passes_that_take_turns_miss_no_version() {
    let stage = with_history(0).await;
    let names = Vec::from_iter((0..150).flat_map(|it| [format!("{it}"), format!("{it}\0x")]));
    for name in &names {
        stage.put(name, &body(1, 100)).await.unwrap();
        stage.put(name, &name.clone().into()).await.unwrap();
    }
    cost_of_expiry(&stage, 300).await;
    for name in names {
        assert_eq!(stage.get(&name).await, Ok(name.into()));
    }
}

/// `docs/sizing.md` has the figure.
#[tokio::test(start_paused = true)]
async fn an_id_adds_under_40_bytes_to_an_entry_of_the_index() {
    const NAMES: u64 = 20_000;
    let stage = with_history(0).await;
    let mut bytes = Vec::new();
    for (store, has_id) in [(stage.store(1), false), (stage.store(2), true)] {
        fill(&store, NAMES, |version| {
            let null = key::object(&stage.bucket, &format!("{:040x}", version.writer)).unwrap();
            key::register(
                &null,
                if has_id { VersionId::Own(Position::of(version)) } else { VersionId::Null },
            )
        })
        .await;
        bytes.push(store.stats().index_memory_bytes / NAMES);
    }
    println!("{bytes:?}");
    assert!((1..40).contains(&(bytes[1] - bytes[0])), "{bytes:?}");
}
