//! Buckets with versions. The simulator has the races; these have unequal replicas and rot.

use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_map::Versioning::{self, Enabled, Off, Suspended};
use cairn_store::Header;

use super::stage::{Stage, WINDOW, body, drain};
use super::world::Fate;
use crate::{Address, ByteRange, Error, ListQuery, NameFault, ObjectInfo, Runtime, VersionId, key};

async fn enabled() -> Stage {
    let stage = Stage::on_physical_machines().await;
    stage.set_versioning(Enabled).await;
    stage
}

async fn get_by_id(stage: &Stage, name: &str, id: VersionId) -> Result<Bytes, Error> {
    let address = Address { name, version_id: Some(id) };
    drain(
        &mut stage.client.registers.get(&stage.bucket, address, ByteRange::ALL.into()).await?.body,
    )
    .await
}

async fn remove(stage: &Stage, name: &str, id: VersionId) -> Result<bool, Error> {
    Ok(stage.client.delete_version(&stage.bucket, name, id, None).await?.is_some())
}

/// Puts `bytes` if the current version of `name` is `expected`.
async fn put_if(
    stage: &Stage,
    name: &str,
    bytes: &Bytes,
    expected: Option<VersionId>,
) -> Result<ObjectInfo, Error> {
    let mut put = stage.client.put(&stage.bucket, name, bytes.len() as u64);
    put.write(bytes.clone()).await?;
    put.commit_if([0; 16], "metadata".into(), &|it| it.map(|it| it.version_id) == expected).await
}

/// A name or common prefix, and of a version its id and whether it is the latest.
type Line = (String, Option<(VersionId, bool)>);

pub(super) async fn list(stage: &Stage, mut query: ListQuery, of_versions: bool) -> Vec<Line> {
    let (mut lines, mut after_id) = (Vec::new(), None);
    loop {
        let (entries, prefixes): (Vec<Line>, _);
        if of_versions {
            let page = stage
                .client
                .registers
                .list_versions(&stage.bucket, &query, after_id)
                .await
                .unwrap();
            after_id = page.entries.last().map(|(_, it)| it.marker());
            entries = page
                .entries
                .into_iter()
                .map(|(name, it)| (name, Some((it.info.version_id, it.is_latest))))
                .collect();
            (prefixes, query.after) = (page.prefixes, page.next);
        } else {
            let page = stage.client.registers.list(&stage.bucket, &query).await.unwrap();
            entries = page
                .entries
                .into_iter()
                .map(|(name, it)| (name, Some((it.version_id, true))))
                .collect();
            (prefixes, query.after) = (page.prefixes, page.next);
        }
        assert!(entries.len() + prefixes.len() <= query.limit);
        let mut page =
            Vec::from_iter(entries.into_iter().chain(prefixes.into_iter().map(|it| (it, None))));
        page.sort_by(|one, other| one.0.cmp(&other.0));
        lines.extend(page);
        if query.after.is_none() {
            return lines;
        }
    }
}

/// Each name's versions from the oldest on. A marker has no bytes.
type Model = BTreeMap<&'static str, Vec<(VersionId, Option<Bytes>)>>;

fn expected(model: &Model, query: &ListQuery, of_versions: bool) -> Vec<Line> {
    let mut lines = Vec::new();
    for (name, versions) in model {
        let Some(rest) = name.strip_prefix(&query.prefix) else { continue };
        let folder = query.delimiter.as_ref().and_then(|it| rest.find(it));
        for (depth, (id, bytes)) in versions.iter().rev().enumerate() {
            if of_versions || (depth == 0 && bytes.is_some()) {
                lines.push(match folder {
                    Some(at) => (name[..=query.prefix.len() + at].to_string(), None),
                    None => (name.to_string(), Some((*id, depth == 0))),
                });
            }
        }
    }
    lines.dedup();
    lines
}

/// Each write misses a random member, and no round makes up for it.
#[tokio::test(start_paused = true)]
async fn gets_and_every_page_of_listings_follow_a_plain_model_however_unequal_the_replicas() {
    const NAMES: [&str; 8] = ["a", "a/1", "a/2", "a/b/1", "a0", "c/1", "c/2", "d"];
    for seed in 0..6 {
        let config = crate::Config {
            cache_bytes: seed % 2 * (1 << 20),
            memory_snapshots: false,
            ..Stage::config()
        };
        let stage = Stage::with(4, vec![[1, 2, 3], [2, 3, 4]], config).await;
        let draw = |count: usize| (stage.world.random() >> seed) as usize % count;
        let (mut model, mut mode): (Model, Versioning) = Default::default();
        for step in 0..150 {
            stage.down(&[]);
            if step > 10 && draw(12) == 0 {
                mode = if mode == Enabled && draw(2) == 0 { Suspended } else { Enabled };
                stage.set_versioning(mode).await;
            }
            stage.obstruct(&[(1 + draw(4) as u32, "Commit", Fate::Refused)]);
            let (name, bytes) = (NAMES[draw(NAMES.len())], body(step, 20));
            let versions = model.entry(name).or_default();
            let current = versions.last().filter(|it| it.1.is_some()).map(|it| it.0);
            let (client, bucket) = (&stage.client, &stage.bucket);
            let added = match draw(8) {
                0..3 => Some((stage.put(name, &bytes).await.unwrap().version_id, Some(bytes))),
                3 => Some((
                    put_if(&stage, name, &bytes, current).await.unwrap().version_id,
                    Some(bytes),
                )),
                4 => client.delete(bucket, name).await.unwrap().marker.map(|it| (it, None)),
                5 => client
                    .registers
                    .delete_if(bucket, name, &|_| true)
                    .await
                    .unwrap()
                    .marker
                    .map(|it| (it, None)),
                _ if versions.is_empty() => None,
                _ => {
                    let (id, _) = versions.remove(versions.len().saturating_sub(1 + draw(2)));
                    assert_eq!(remove(&stage, name, id).await, Ok(true));
                    assert_eq!(get_by_id(&stage, name, id).await, Err(Error::NoSuchVersion));
                    None
                }
            };
            versions.retain(|it| mode != Off && Some(it.0) != added.as_ref().map(|it| it.0));
            assert!(added.iter().all(|it| (it.0 != VersionId::Null) == (mode == Enabled)));
            versions.extend(added);

            stage.calls("").await;
            stage.down(&[1 + draw(5) as u32]);
            let name = NAMES[draw(NAMES.len())];
            match (model.get(name).and_then(|it| it.last()), stage.get(name).await) {
                (Some((_, Some(bytes))), got) => assert_eq!(got.as_ref(), Ok(bytes)),
                (Some((id, None)), Err(Error::DeleteMarker { version_id, .. })) => {
                    assert_eq!(version_id, *id)
                }
                (None, Err(Error::NoSuchKey)) => {}
                other => panic!("{other:?}"),
            }
            if step % 5 == 0 {
                let (prefix, delimiter) =
                    (["", "", "a", "a/"][draw(4)].into(), (draw(2) == 0).then(|| "/".into()));
                let query = ListQuery {
                    prefix,
                    delimiter,
                    limit: [1, 2, 5, 100][draw(4)],
                    ..ListQuery::default()
                };
                let of_versions = draw(2) == 0;
                let lines = list(&stage, query.clone(), of_versions).await;
                assert_eq!(lines, expected(&model, &query, of_versions), "{query:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_repeats_nothing_after_a_null_version_that_has_left_no_trace() {
    let stage = enabled().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    let after_null_of = async |name: &str| {
        let query = ListQuery { after: Some(name.into()), limit: 9, ..ListQuery::default() };
        let page = stage
            .client
            .registers
            .list_versions(&stage.bucket, &query, Some(VersionId::Null))
            .await;
        page.map(|it| it.entries.len())
    };
    assert_eq!(after_null_of("k").await, Err(Error::LostMarker));
    assert_eq!(after_null_of("gone").await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_listing_repeats_nothing_after_a_null_version_that_was_replaced() {
    let stage = enabled().await;
    for mode in [Enabled, Suspended, Enabled] {
        stage.set_versioning(mode).await;
        stage.put("k", &body(1, 10)).await.unwrap();
    }
    let mut query = ListQuery { limit: 2, ..ListQuery::default() };
    let first = stage.client.registers.list_versions(&stage.bucket, &query, None).await.unwrap();
    let last = first.entries[1].1.info.version_id;
    assert_eq!(last, VersionId::Null);
    stage.set_versioning(Suspended).await;
    stage.put("k", &body(2, 10)).await.unwrap();
    query.after = first.next;
    let second = stage.client.registers.list_versions(&stage.bucket, &query, Some(last)).await;
    assert_eq!(second.err(), Some(Error::LostMarker));
}

#[tokio::test(start_paused = true)]
async fn a_listing_goes_on_with_the_next_key_after_a_null_version_that_is_the_oldest() {
    let stage = Stage::new().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.set_versioning(Enabled).await;
    for name in ["k", "k", "later"] {
        stage.put(name, &body(2, 10)).await.unwrap();
    }
    let query = ListQuery { after: Some("k".into()), limit: 9, ..ListQuery::default() };
    let page = stage
        .client
        .registers
        .list_versions(&stage.bucket, &query, Some(VersionId::Null))
        .await
        .unwrap();
    assert_eq!(Vec::from_iter(page.entries.iter().map(|(name, _)| name)), ["later"]);
    assert_eq!(page.next, None);
}

#[tokio::test(start_paused = true)]
async fn a_listing_goes_on_after_versions_that_were_deleted_as_they_were_listed() {
    let stage = enabled().await;
    let mut ids = Vec::new();
    for mode in [Enabled, Enabled, Suspended, Enabled, Enabled] {
        stage.set_versioning(mode).await;
        ids.push(stage.put("k", &body(1, 10)).await.unwrap().version_id);
    }
    let (mut query, mut after_id) = (ListQuery { limit: 1, ..ListQuery::default() }, None);
    while let Some(id) = ids.pop() {
        let page =
            stage.client.registers.list_versions(&stage.bucket, &query, after_id).await.unwrap();
        let (_, listed) = page.entries[0];
        assert_eq!((listed.info.version_id, listed.is_latest), (id, true));
        assert_eq!(stage.client.delete_bucket(stage.bucket.id).await, Err(Error::BucketNotEmpty));
        assert_eq!(
            [remove(&stage, "k", id).await, remove(&stage, "k", id).await],
            [Ok(true), Ok(false)]
        );
        (query.after, after_id) = (page.next, Some(listed.marker()));
    }
    assert_eq!((query.after, stage.get("k").await), (None, Err(Error::NoSuchKey)));
}

#[tokio::test(start_paused = true)]
async fn a_get_finds_the_current_version_beneath_many_pages_of_tombstones() {
    let stage = enabled().await;
    stage.put("k", &body(1, 3 * WINDOW)).await.unwrap();
    for _ in 0..50 {
        let marker = stage.client.delete(&stage.bucket, "k").await.unwrap().marker.unwrap();
        remove(&stage, "k", marker).await.unwrap();
    }
    assert_eq!(stage.get("k").await, Ok(body(1, 3 * WINDOW)));
}

/// Disk 1 has seen the failed put finish, and disk 3 has never heard of it.
#[tokio::test(start_paused = true)]
async fn a_delete_by_id_settles_a_failed_put_that_no_voter_in_reach_remembers() {
    let stage = enabled().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.calls("").await;
    stage.obstruct(&[(2, "Commit", Fate::Refused), (3, "", Fate::Refused)]);
    assert_eq!(stage.put("k", &body(2, 10)).await, Err(Error::Unavailable));
    stage.down(&[]);
    let retry = stage.put("k", &body(3, 10)).await.unwrap().version_id;
    stage.down(&[2]);
    assert_eq!(remove(&stage, "k", retry).await, Ok(true));
    for away in [1, 3, 2] {
        stage.down(&[away]);
        assert_eq!(stage.get("k").await, Ok(body(2, 10)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_had_to_reserve_twice_leaves_nothing_that_a_claim_needs_every_member_for() {
    let stage = enabled().await;
    stage.put("k", &body(1, 10)).await.unwrap();
    stage.down(&[3]);
    let bytes = body(2, 10);
    let (one, _) = futures::try_join!(stage.put("k", &bytes), stage.put("k", &bytes)).unwrap();
    assert_eq!(stage.count("second_reservations"), 1);
    assert_eq!(remove(&stage, "k", one.version_id).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn a_current_version_that_has_rotted_is_an_error_until_it_is_deleted_by_id() {
    let stage = enabled().await;
    let old = stage.put("k", &body(1, 100)).await.unwrap().version_id;
    let new = stage.put("k", &body(2, 100)).await.unwrap().version_id;
    (1..=3).for_each(|disk| stage.rot(disk, &body(2, 100)));
    for _ in 0..2 {
        assert_eq!(stage.get("k").await, Err(Error::Damaged));
    }
    assert_eq!(get_by_id(&stage, "k", old).await, Ok(body(1, 100)));
    assert_eq!(remove(&stage, "k", new).await, Ok(true));
    assert_eq!(stage.get("k").await, Ok(body(1, 100)));
}

#[tokio::test(start_paused = true)]
async fn a_conditional_put_never_gets_the_id_of_one_that_was_deleted() {
    let stage = enabled().await;
    let base = Some(stage.put("k", &body(1, 10)).await.unwrap().version_id);
    let first = put_if(&stage, "k", &body(2, 10), base).await.unwrap().version_id;
    let refusal = Err(Error::ConditionFailed { exists: true });
    assert_eq!(put_if(&stage, "k", &body(3, 10), base).await, refusal);
    remove(&stage, "k", first).await.unwrap();
    put_if(&stage, "k", &body(3, 10), base).await.unwrap();
    assert_eq!(remove(&stage, "k", first).await, Ok(false));
    assert_eq!(stage.get("k").await, Ok(body(3, 10)));
}

#[tokio::test(start_paused = true)]
async fn a_delete_by_id_heeds_its_condition_on_that_version() {
    let stage = enabled().await;
    let old = stage.put("k", &body(1, 10)).await.unwrap().version_id;
    stage.put("k", &body(2, 20)).await.unwrap();
    for (size_bytes, outcome) in
        [(20, Err(Error::ConditionFailed { exists: true })), (10, Ok(true))]
    {
        let condition =
            move |it: Option<&ObjectInfo>| it.is_some_and(|it| it.size_bytes == size_bytes);
        let deleted = stage.client.delete_version(&stage.bucket, "k", old, Some(&condition)).await;
        assert_eq!(deleted.map(|it| it.is_some()), outcome);
        assert_eq!(get_by_id(&stage, "k", old).await.is_err(), outcome.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn what_was_stored_under_the_empty_name_can_be_read_listed_and_deleted() {
    let stage = enabled().await;
    let (key, version) = (key::stored(&stage.bucket, "").unwrap(), Default::default());
    for disk in 1..=3 {
        let (attributes, metadata) = (Default::default(), "metadata".into());
        let header = Header { key: key.clone(), version, attributes, metadata };
        stage.store(disk).put(header, Vec::new()).await.unwrap();
    }
    assert_eq!(stage.put("", &body(1, 10)).await, Err(Error::BadName(NameFault::Empty)));
    stage.put("k", &body(1, 10)).await.unwrap();
    assert_eq!(stage.get("").await, Ok(Bytes::new()));
    assert_eq!(list(&stage, ListQuery { limit: 1, ..ListQuery::default() }, true).await.len(), 2);
    assert_eq!(remove(&stage, "", VersionId::Null).await, Ok(true));
    assert_eq!(stage.get("").await, Err(Error::NoSuchKey));
}

#[tokio::test(start_paused = true)]
async fn a_name_with_a_zero_byte_has_versions_of_its_own_from_level_3_on() {
    let refusal = Err(Error::BadName(NameFault::Unversionable));
    assert_eq!(key::check_mode(b"k\0x", Enabled, cairn_map::Level::FIRST), refusal);
    let stage = Stage::new().await;
    let (names, mut expected) = (["k", "k\0", "k\0x", "k\0x\0y", "l"], Vec::new());
    for name in names {
        stage.put(name, &body(1, 10)).await.unwrap();
    }
    stage.set_versioning(Enabled).await;
    for name in names {
        let id = stage.put(name, &name.into()).await.unwrap().version_id;
        expected.extend([(id, true), (VersionId::Null, false)].map(|it| (name.into(), Some(it))));
    }
    for name in names {
        assert_eq!(stage.get(name).await, Ok(name.into()));
    }
    let pages_of = |limit| ListQuery { limit, ..ListQuery::default() };
    for limit in 1..=11 {
        assert_eq!(list(&stage, pages_of(limit), true).await, expected);
    }
    stage.client.delete(&stage.bucket, "k\0x").await.unwrap();
    expected
        .retain(|(name, it): &Line| name != "k\0x" && it.is_some_and(|(_, is_latest)| is_latest));
    for limit in 1..=5 {
        assert_eq!(list(&stage, pages_of(limit), false).await, expected);
    }
    assert_eq!(remove(&stage, "k\0x", VersionId::Null).await, Ok(true));
    assert!(matches!(stage.get("k\0x").await, Err(Error::DeleteMarker { .. })));
}
