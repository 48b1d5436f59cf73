use std::collections::BTreeSet;

use cairn_map::{Change, DiskId, PartitionId};
use cairn_store::Version;
use xxhash_rust::xxh3::xxh3_64;

use super::stage::{Stage, body};
use super::world::Fate;
use crate::{Error, ListQuery, Runtime, key};

/// Eight partitions on five disks.
async fn spread() -> Stage {
    let seats = (0..8).map(|first| [0, 1, 2].map(|next| (first + next) % 5 + 1)).collect();
    Stage::with(5, seats, Stage::config()).await
}

/// Every page of a listing, keys and common prefixes together.
async fn list_all(stage: &Stage, mut query: ListQuery) -> Result<Vec<String>, Error> {
    let mut all = Vec::new();
    loop {
        let page = stage.client.registers.list(&stage.bucket, &query).await?;
        let mut names: Vec<_> =
            page.entries.into_iter().map(|(name, _)| name).chain(page.prefixes).collect();
        assert!(names.len() == query.limit || (names.len() < query.limit && page.next.is_none()));
        names.sort();
        all.extend(names);
        query.after = page.next;
        if query.after.is_none() {
            return Ok(all);
        }
    }
}

fn expected(live: &BTreeSet<String>, query: &ListQuery) -> Vec<String> {
    let shown = live.iter().filter_map(|name| {
        let rest = name.strip_prefix(&query.prefix)?;
        let cut = query.delimiter.as_ref().and_then(|d| Some(rest.find(d)? + d.len()));
        Some(format!("{}{}", query.prefix, &rest[..cut.unwrap_or(rest.len())]))
    });
    shown.collect::<BTreeSet<_>>().into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn listings_show_what_was_acknowledged_however_unequal_the_replicas() {
    let stage = spread().await;
    let draw = |bound: u64| stage.world.random() % bound;
    let mut live = BTreeSet::new();
    for _ in 0..12 {
        for _ in 0..40 {
            let name: String =
                (0..=draw(4)).map(|_| ["a", "b", "/", "é"][draw(4) as usize]).collect();
            stage.down(&[1 + draw(5) as u32]);
            if draw(2) == 0 {
                stage.put(&name, &body(0, 1)).await.unwrap();
                live.insert(name);
            } else {
                stage.client.delete(&stage.bucket, &name).await.unwrap();
                live.remove(&name);
            }
        }
        for delimiter in [Some("/"), Some("ab"), None] {
            for prefix in ["a/", "a", ""] {
                stage.down(&[draw(6) as u32]);
                let (delimiter, limit) = (delimiter.map(String::from), 1 + draw(20) as usize);
                let query =
                    ListQuery { prefix: prefix.into(), delimiter, limit, ..Default::default() };
                assert_eq!(
                    list_all(&stage, query.clone()).await,
                    Ok(expected(&live, &query)),
                    "{query:?}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_fails_rather_than_leave_out_a_partition() {
    let stage = spread().await;
    let query = ListQuery { limit: 10, ..Default::default() };
    stage.obstruct(&[(1, "", Fate::Ignored)]);
    assert_eq!(list_all(&stage, query.clone()).await, Ok(Vec::new()));
    stage.down(&[1, 2]);
    assert_eq!(list_all(&stage, query.clone()).await, Ok(Vec::new()));
    // The last member of one partition has crashed, and so may not answer alone.
    stage
        .change(Change::OpenDisk { disk: DiskId(3), path: "d".into(), stamp: 2, closed: None })
        .await;
    assert_eq!(list_all(&stage, query.clone()).await, Err(Error::Unavailable));
    stage.down(&[1, 2, 3]);
    assert_eq!(list_all(&stage, query).await, Err(Error::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_folder_with_lanes_takes_at_most_48_calls_among_150_nodes_even_with_one_dead() {
    const NODES: u32 = 150;
    let seat = |partition: u32, nth: u32| {
        (xxh3_64(&[partition, nth].map(u32::to_le_bytes).concat()) % 50) as u32 * 3 + nth + 1
    };
    let seats = (0..1024).map(|partition| [0, 1, 2].map(|nth| seat(partition, nth))).collect();
    let config = crate::Config { memory_snapshots: false, ..Stage::config() };
    let mut stage = Stage::with(NODES, seats, config).await;
    stage.client.create_bucket("grouped", 2, Default::default()).await.unwrap();
    stage.announce().await;
    stage.bucket = stage.client.bucket("grouped").await.unwrap();
    let folders = [(3, 1000), (30, 100), (4, 1), (5, 20), (6, 20), (7, 20)];
    for (user, photo) in folders.into_iter().flat_map(|(user, n)| (0..n).map(move |it| (user, it)))
    {
        stage.put(&format!("users/{user}/{photo}"), &body(0, 1)).await.unwrap();
    }
    let list = async |prefix: String| {
        stage.announce().await;
        stage.calls("").await;
        let query = ListQuery { prefix, limit: 1000, ..Default::default() };
        (list_all(&stage, query).await.unwrap().len(), stage.calls("").await)
    };
    let mut asked = Vec::new();
    for (user, photos) in folders {
        let (keys, calls) = list(format!("users/{user}/")).await;
        assert!(keys == photos && (30..=48).contains(&calls.len()), "{keys} in {}", calls.len());
        asked.extend(calls.into_iter().map(|(node, _)| node));
    }
    let busiest = asked.iter().max_by_key(|&node| asked.iter().filter(|&it| it == node).count());
    stage.down(&[*busiest.unwrap()]);
    for (user, photos) in folders {
        // Until its disk is on record as behind, each key of the last minutes is read singly, once.
        list(format!("users/{user}/")).await;
        let (keys, calls) = list(format!("users/{user}/")).await;
        assert!(keys == photos && calls.len() <= 48, "{keys} in {}", calls.len());
    }
    let (keys, calls) = list("users/3".into()).await;
    assert!(keys == 1100 && calls.len() >= NODES as usize);
}

#[tokio::test(start_paused = true)]
async fn large_folders_are_skipped_not_read() {
    let stage = Stage::new().await;
    for name in (0..4).flat_map(|folder| (0..100).map(move |file| format!("{folder}/{file}"))) {
        stage.put(&name, &body(0, 1)).await.unwrap();
    }
    stage.calls("").await;
    let query = ListQuery { delimiter: Some("/".into()), limit: 10, ..Default::default() };
    assert_eq!(list_all(&stage, query).await.unwrap(), ["0/", "1/", "2/", "3/"]);
    assert_eq!(stage.calls("").await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn well_disks_keep_their_tombstones_to_themselves() {
    let stage = spread().await;
    let live = Vec::from_iter((0..3000).step_by(500).map(|it| format!("{it:04}/kept")));
    for name in 0..3000 {
        stage.client.delete(&stage.bucket, &format!("{name:04}/gone")).await.unwrap();
    }
    for name in &live {
        stage.put(name, &body(0, 1)).await.unwrap();
    }
    stage.calls("").await;
    assert_eq!(
        list_all(&stage, ListQuery { limit: 1000, ..Default::default() }).await,
        Ok(live.clone())
    );
    assert_eq!(stage.calls("").await.len(), 5, "one call to each disk");
    let query = ListQuery { limit: 1000, ..Default::default() };
    let versions = stage.client.registers.list_versions(&stage.bucket, &query, None).await.unwrap();
    assert_eq!((versions.entries.len(), stage.calls("").await.len()), (live.len(), 5));
    for (limit, delimiter) in
        [1, 2, 100].into_iter().zip([None, Some("/".into()), Some("/".into())])
    {
        let query = ListQuery { limit, delimiter, ..Default::default() };
        assert_eq!(
            list_all(&stage, query.clone()).await,
            Ok(expected(&live.iter().cloned().collect(), &query))
        );
    }
}

/// A delete of "k" that has failed, and is on just these disks.
async fn with_a_failed_delete(disks: &[u32]) -> Stage {
    let stage = Stage::new().await;
    let put = stage.put("k", &body(0, 1)).await.unwrap().version;
    for &disk in disks {
        let key = key::object(&stage.bucket, "k").unwrap();
        stage.store(disk).delete(key, Version { counter: put.counter + 1, ..put }).await.unwrap();
    }
    stage
}

#[tokio::test(start_paused = true)]
async fn a_key_is_left_out_only_once_a_silent_member_is_on_record_as_lacking_its_delete() {
    let stage = with_a_failed_delete(&[1, 2]).await;
    stage.obstruct(&[(3, "", Fate::Ignored)]);
    assert_eq!(
        list_all(&stage, ListQuery { limit: 10, ..Default::default() }).await,
        Ok(Vec::new())
    );
    assert!(stage.is_behind(3));
}

/// The other two would look the same if they had been restored to before the delete.
#[tokio::test(start_paused = true)]
async fn a_member_that_has_left_out_a_tombstone_does_not_bear_out_the_others() {
    let stage = with_a_failed_delete(&[3]).await;
    stage.calls("").await;
    list_all(&stage, ListQuery { limit: 10, ..Default::default() }).await.unwrap();
    assert!(!stage.calls("Stat").await.is_empty(), "the key was not read");
}

#[tokio::test(start_paused = true)]
async fn a_listing_over_tombstones_asks_for_longer_pages_only_while_there_is_memory_for_them() {
    let stage = Stage::new().await;
    for name in 0..1000 {
        stage.client.delete(&stage.bucket, &name.to_string()).await.unwrap();
    }
    // Otherwise the disks would leave them out.
    stage.change(Change::MarkBehind { disk: DiskId(3), partition: PartitionId(0) }).await;
    stage.client.node.refresh().await.unwrap();
    let rounds = async || {
        stage.calls("").await;
        let query = ListQuery { limit: 63, ..Default::default() };
        assert_eq!(list_all(&stage, query).await, Ok(Vec::new()));
        stage.calls("Scan").await.len() / 3
    };
    assert_eq!(rounds().await, 3);
    let memory = &stage.client.registers.long_rounds;
    let _others = memory.take(memory.limit());
    assert_eq!(rounds().await, 1000usize.div_ceil(64));
}

#[tokio::test(start_paused = true)]
async fn a_grouped_bucket_on_many_unequal_disks_lists_just_as_a_plain_one() {
    const DISKS: u32 = 32;
    let seats = (0..DISKS).map(|first| [0, 1, 7].map(|next| (first + next) % DISKS + 1)).collect();
    let mut stage = Stage::with(DISKS, seats, Stage::config()).await;
    stage.client.create_bucket("grouped", 1, Default::default()).await.unwrap();
    let twins = [stage.bucket.clone(), stage.client.bucket("grouped").await.unwrap()];
    for phase in 0..3 {
        for bucket in twins.iter().filter(|_| phase == 1) {
            stage.bucket = bucket.clone();
            stage.set_versioning(cairn_map::Versioning::Enabled).await;
        }
        for _ in 0..400 {
            let [folder, inner, file, away, deletes] =
                [20, 5, 4, 60, 4].map(|it| stage.world.random() % it);
            let name = format!("{}/{inner}-{file}", folder * folder / 20);
            stage.down(&[away as u32]);
            for bucket in &twins {
                stage.bucket = bucket.clone();
                match deletes {
                    0 => drop(stage.client.delete(bucket, &name).await.unwrap()),
                    _ => drop(stage.put(&name, &body(0, 1)).await.unwrap()),
                }
            }
        }
        for (prefix, delimiter) in [("", None), ("", Some("-")), ("", Some("3")), ("0/", Some("-"))]
        {
            for (limit, of_versions) in [(17, false), (23, true), (150, false), (300, true)] {
                stage.down(&[(stage.world.random() % 60) as u32]);
                let delimiter = delimiter.map(String::from);
                let (query, mut listings) = (
                    ListQuery { prefix: prefix.into(), delimiter, limit, ..Default::default() },
                    Vec::new(),
                );
                for bucket in &twins {
                    stage.bucket = bucket.clone();
                    let lines = super::versions::list(&stage, query.clone(), of_versions).await;
                    let without_id = lines.into_iter().map(|(name, it)| (name, it.map(|it| it.1)));
                    listings.push(Vec::from_iter(without_id));
                }
                let least = if prefix.is_empty() { 50 } else { 3 };
                assert!(
                    listings[0].len() > least && listings[0] == listings[1],
                    "{phase}: {query:?}"
                );
            }
        }
        stage.down(&[]);
    }
}
