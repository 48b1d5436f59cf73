//! A map that has gone back revives no setting that was withdrawn, and loses none that is kept.

use std::fmt::Debug;

use bytes::Bytes;
use cairn_cluster::key;
use cairn_map::{BucketId, Change, ClusterKey, Map, NodeId, Rule, Setting, Settings, Terms, Topic};
use cairn_sim::Violation;
use cairn_sim::cluster::{Crash, until_nothing};
use cairn_store::{Key, Version};

use crate::buckets::catalogs::{Backup, NAME, create};
use crate::disks::full_disks::{fill, unfill};
use crate::stage::*;

/// Longer than a key of the store may be.
fn long_tags(byte: u8) -> Bytes {
    vec![byte; 3000].into()
}

fn open_to_all() -> Settings {
    Settings { public_read: true.into(), cors: "anybody".into(), ..only_tags(long_tags(1)) }
}

fn only_tags(tags: Bytes) -> Settings {
    Settings { tags, ..Settings::default() }
}

async fn configure(stage: &Stage, bucket: BucketId, settings: Settings) {
    for setting in settings.all() {
        set(stage, bucket, setting).await;
    }
}

async fn set(stage: &Stage, bucket: BucketId, setting: Setting) {
    let writer = stage.machine(WRITER);
    let made =
        writer.perform(async move |host| host.coordinator().configure(bucket, setting).await);
    made.await.expect("it runs").expect("all is well");
}

async fn expect(stage: &Stage, expected: Settings) -> Played {
    expect_in_map(stage, expected, |map| Some(map.bucket_named(NAME)?.settings.clone())).await
}

/// Asks READER until it answers. Its very first answer must be right.
async fn expect_in_map<T: PartialEq + Debug + Send + 'static>(
    stage: &Stage,
    expected: T,
    find: fn(&Map) -> Option<T>,
) -> Played {
    let mut found = None;
    until_nothing(async || {
        let find = move |map: &Map| find(map).ok_or(());
        let reader = stage.machine(READER);
        let answer = reader.perform(async move |host| host.coordinator().look_up(find).await).await;
        found = answer.and_then(Result::ok);
        found.is_none().then(|| "no answer".into())
    })
    .await?;
    let is_right = found == Some(Ok(expected));
    is_right
        .then_some(())
        .ok_or(Violation(format!("the cluster went back on a setting: {found:?}")))
}

/// The power fails as soon as the last change is answered, and C has heard of none.
async fn restore_after_setting(stage: Stage, later: Settings, expected: Settings) -> Played {
    let bucket = create(&stage).await.id;
    configure(&stage, bucket, open_to_all()).await;
    let backup = Backup::of(&stage).await;
    stage.machine(C).crash(Crash::Power);
    configure(&stage, bucket, later).await;
    backup.restore(&stage);
    stage.machines().iter().for_each(|machine| machine.start());
    expect(&stage, expected).await?;

    configure(&stage, bucket, open_to_all()).await;
    stage.restart(C);
    stage.until_whole().await?;
    expect(&stage, open_to_all()).await
}

#[test]
fn a_restored_registry_brings_no_withdrawn_setting_back() {
    holds_thanks_to(Rule::Catalogs, async |stage| {
        restore_after_setting(stage, Settings::default(), Settings::default()).await
    });
}

#[test]
fn a_restored_registry_has_the_last_tags_and_no_cors_rules_that_were_replaced() {
    holds_thanks_to(Rule::Catalogs, async |stage| {
        let later = Settings { cors: "few".into(), ..only_tags(long_tags(2)) };
        restore_after_setting(stage, later, only_tags(long_tags(2))).await
    });
}

#[test]
fn a_restored_registry_has_the_last_quota() {
    holds_thanks_to(Rule::Catalogs, async |stage| {
        let later = Settings { quota_bytes: Some(1 << 30), ..Settings::default() };
        restore_after_setting(stage, later.clone(), later).await
    });
}

/// Gives the first answer of READER.
async fn policy_of(stage: &Stage, bucket: BucketId) -> Result<Option<Terms>, Violation> {
    let mut found = None;
    until_nothing(async || {
        let find = move |map: &Map| {
            map.bucket(bucket).map(|_| map.terms(&Topic::BucketPolicy(bucket))).ok_or(())
        };
        let reader = stage.machine(READER);
        let answer = reader.perform(async move |host| host.coordinator().look_up(find).await).await;
        found = answer.and_then(Result::ok).and_then(Result::ok);
        found.is_none().then(|| "no answer".into())
    })
    .await?;
    Ok(found.flatten())
}

#[test]
fn a_restored_registry_has_the_last_policy_and_that_only_forbids() {
    holds_thanks_to(Rule::Catalogs, async |stage| {
        let bucket = create(&stage).await.id;
        let set = async |text: String| {
            let (writer, topic) = (stage.machine(WRITER), Topic::BucketPolicy(bucket));
            let made =
                writer.perform(async move |host| host.coordinator().set_terms(topic, &text).await);
            made.await.expect("it runs").expect("all is well");
        };
        set("allow".into()).await;
        let backup = Backup::of(&stage).await;
        let last = "deny".repeat(1000);
        stage.machine(C).crash(Crash::Power);
        set(last.clone()).await;
        backup.restore(&stage);
        stage.machines().iter().for_each(|machine| machine.start());
        match policy_of(&stage, bucket).await? {
            Some(Terms { text, only_forbids: true }) if *text == last => Ok(()),
            found => Err(Violation(format!("the cluster went back on a policy: {found:?}"))),
        }
    });
}

#[test]
fn a_restored_registry_has_the_last_settings_of_encryption() {
    holds_thanks_to(Rule::Catalogs, async |stage| {
        let later = Settings { encryption: "on".into(), key_depth: 2, ..Settings::default() };
        restore_after_setting(stage, later.clone(), later).await
    });
}

/// Adds a key, and wraps all with `master`. Gives them as they then are.
async fn rotate(stage: &Stage, id: u64, master: &'static str) -> Vec<ClusterKey> {
    let writer = stage.machine(WRITER);
    let made = writer.perform(async move |host| {
        let map = host.coordinator().current_map().await?;
        let (now, wrapped) = (map.epoch(), master.into());
        let new = ClusterKey { id, made_at: now, wrapped_at: now, wrapped };
        let anew = |it: &ClusterKey| ClusterKey { id: it.id, made_at: it.made_at, ..new.clone() };
        let keys = Vec::from_iter(map.cluster_keys().chain([&new]).map(anew));
        host.coordinator().change(Change::KeepKeys(keys.clone())).await.map(|_| keys)
    });
    made.await.expect("it runs").expect("all is well")
}

/// C has only the first key, under a master that is gone. The power fails right after the rotation.
#[test]
fn a_map_that_has_gone_back_gets_every_cluster_key_as_it_was_last_wrapped() {
    for is_rebuilt in [false, true] {
        holds_thanks_to(Rule::Catalogs, async move |stage| {
            let backup = Backup::of(&stage).await;
            rotate(&stage, 1, "old").await;
            stage.let_reports_pass().await;
            stage.machine(C).crash(Crash::Power);
            let keys = rotate(&stage, 2, "new").await;
            if is_rebuilt {
                backup.rebuild(&stage).await?;
            } else {
                backup.restore(&stage);
                stage.machines().iter().for_each(|machine| machine.start());
            }
            expect_in_map(&stage, keys, |map| Some(map.cluster_keys().cloned().collect())).await
        });
    }
}

#[test]
fn a_bucket_that_only_full_disks_remember_comes_back_with_its_tags_and_private() {
    holds(async |stage| {
        let backup = Backup::of(&stage).await;
        let bucket = create(&stage).await.id;
        for node in [A, B, C] {
            fill(&stage, node, 0).await;
        }
        configure(&stage, bucket, open_to_all()).await;
        backup.rebuild(&stage).await?;
        expect(&stage, only_tags(long_tags(1))).await?;
        stage.until_whole().await?;
        for node in [A, B, C] {
            unfill(&stage, node).await;
        }
        Ok(())
    });
}

async fn pieces_on(stage: &Stage, node: NodeId) -> Option<Vec<Key>> {
    let store = stage.machine(node).replicas().first()?.store.clone();
    let page = store.scan(key::local(b"catalog/\xff"), Some(key::local(b"catalog0")), 100).await;
    Some(page.ok()?.entries.into_iter().map(|(key, _)| key).collect())
}

#[test]
fn a_disk_keeps_only_the_last_tags_and_drops_what_a_crash_has_left_of_others() {
    holds(async |stage| {
        let bucket = create(&stage).await.id;
        let until_a_has = async |count| {
            until_nothing(async || {
                let pieces = pieces_on(&stage, A).await.map(|it| it.len());
                (pieces != Some(count)).then(|| format!("A has {pieces:?} pieces"))
            })
            .await
        };
        set(&stage, bucket, Setting::Tags(long_tags(1))).await;
        until_a_has(3).await?;
        let torn = pieces_on(&stage, A).await.expect("it is well").remove(0);
        set(&stage, bucket, Setting::Tags("short".into())).await;
        until_a_has(0).await?;

        let store = stage.machine(A).replicas()[0].store.clone();
        store.delete(torn, Version::default()).await.expect("it has room");
        stage.restart(A);
        until_a_has(0).await?;
        expect(&stage, only_tags("short".into())).await
    });
}
