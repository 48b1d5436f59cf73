//! A value of a removed bucket that no tombstone covers is kept until an operator revives or purges it.

use std::sync::Arc;

use cairn_cluster::{Error, Operation, key};
use cairn_map::registry::State;
use cairn_map::{Bucket, BucketId, Level, NodeId, Versioning};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Layout, Value, until, until_nothing};
use cairn_store::{Key, Stat};

use super::catalogs::{NAME, create};
use crate::stage::*;

/// Long enough for every disk to have counted, offered and erased what it is going to.
async fn let_sweeps_pass(stage: &Stage) {
    sleep(stage.layout.config.sweep_every * 2).await;
}

/// The removal stands, the cluster is whole, and one object of the bucket is counted.
pub async fn expect_kept(stage: &Stage, bucket: BucketId) -> Played {
    stage.until_whole().await?;
    let_sweeps_pass(stage).await;
    assert!(stage.map().bucket(bucket).is_none(), "its removal was undone");
    let counts =
        || Vec::from_iter(stage.kept_buckets().iter().map(|it| (it.id, it.usage().objects)));
    until("its object is counted", || counts() == [(bucket, 1)]).await
}

/// The same, and that is `value` once an operator has revived the bucket.
pub async fn expect_revival(stage: &Stage, bucket: BucketId, value: Value) -> Played {
    expect_kept(stage, bucket).await?;
    stage.revive(bucket).await?;
    let_sweeps_pass(stage).await;
    stage.until_whole().await?;
    expect_salvaged(stage, bucket, value).await
}

pub async fn expect_salvaged(stage: &Stage, bucket: BucketId, value: Value) -> Played {
    let back = stage.map().bucket(bucket).cloned().ok_or(Violation("the bucket is gone".into()))?;
    assert_eq!(stage.client(READER).in_bucket(back).get_salvaged(KEY).await, Ok(Some(value)));
    Ok(())
}

/// What each disk that serves has under `key`.
async fn entries(stage: &Stage, key: &Key) -> Vec<(NodeId, Stat)> {
    let mut found = Vec::new();
    for machine in stage.machines() {
        for replica in machine.replicas() {
            let key = key.clone();
            let stat = machine.perform(move |_| replica.store.stat(key)).await;
            found.extend(stat.and_then(Result::ok).flatten().map(|it| (machine.id, it)));
        }
    }
    found
}

async fn until_holders_are(stage: &Stage, bucket: &Bucket, nodes: &[NodeId]) -> Played {
    let key = key::object(bucket, KEY).expect("it is short");
    until_nothing(async || {
        let found = entries(stage, &key).await;
        let is_right = found.iter().map(|it| &it.0).eq(nodes)
            && found.iter().all(|it| it.1.object.is_some() && !it.1.is_damaged());
        (!is_right).then(|| format!("the disks have {found:?}"))
    })
    .await
}

/// A goes back to before a delete whose tombstone is gone, and the removal.
async fn restore_a_deleted_value(stage: &Stage) -> Result<(Arc<Bucket>, Value), Violation> {
    let bucket = create(stage).await;
    let client = stage.client(WRITER).in_bucket(bucket.clone());
    let value = client.put(KEY, 20_000).await.expect("all is well");
    stage.let_reports_pass().await;
    let image = stage.snapshot(A);
    client.delete(KEY).await.expect("all is well");
    client.remove_bucket().await.expect("it is empty");
    until_holders_are(stage, &bucket, &[]).await?;
    stage.let_reports_pass().await;
    stage.bring_back(A, image);
    expect_kept(stage, bucket.id).await.map(|()| (bucket, value))
}

#[test]
fn it_gets_three_copies_is_served_to_nobody_and_goes_only_with_a_purge() {
    holds(async |stage| {
        let (bucket, _) = restore_a_deleted_value(&stage).await?;
        stage.raise_the_floor().await?;
        until_holders_are(&stage, &bucket, &[A, B, C]).await?;
        let client = stage.client(READER).in_bucket(bucket.clone());
        assert_eq!(client.get(KEY).await, Err(Error::NoSuchBucket));
        assert_eq!(client.get_salvaged(KEY).await, Err(Error::NoSuchBucket));
        assert_eq!(client.put(KEY, 100).await, Err(Error::NoSuchBucket));
        let counted = stage.kept_buckets().remove(0);
        assert_eq!((counted.name(), counted.usage().bytes), (NAME, 20_000));

        stage.order(Operation::PurgeBucket(bucket.id)).await?;
        assert_eq!(stage.kept_buckets(), []);
        assert!(stage.operate(READER, Operation::ReviveBucket(counted)).await.is_err());
        until_holders_are(&stage, &bucket, &[]).await
    });
}

#[test]
fn it_moves_with_its_partition_and_holds_up_no_drain() {
    holds(async |stage| {
        let (bucket, value) = restore_a_deleted_value(&stage).await?;
        let old = stage.holders(KEY);
        for _ in 0..3 {
            stage.add_newcomer().await?;
        }
        stage.order(Operation::Drain(old.to_vec())).await?;
        let is_empty = |it: &cairn_map::Disk| it.partitions.is_empty() && it.leftover.is_empty();
        until("they are drained", || stage.map().disks().filter(|it| it.draining).all(is_empty))
            .await?;
        expect_revival(&stage, bucket.id, value).await
    });
}

#[test]
fn a_copy_of_it_that_rots_is_repaired() {
    holds_uncached(async |stage| {
        let (bucket, _) = restore_a_deleted_value(&stage).await?;
        until_holders_are(&stage, &bucket, &[A, B, C]).await?;
        let key = key::object(&bucket, KEY).expect("it is short");
        let is_intact = || stage.drive(&stage.disk(B)).contents().autopsy().read(&key).is_some();
        let copy = entries(&stage, &key).await[1].1.object.expect("it is a value");
        stage.drive(&stage.disk(B)).disk().flip_bit(copy.position + 100);
        assert!(!is_intact());
        stage.order(Operation::Scrub).await?;
        until("it is repaired", is_intact).await
    });
}

#[test]
fn a_missed_delete_meets_its_tombstone_and_needs_no_operator() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        client.put(KEY, 100).await.expect("all is well");
        stage.let_reports_pass().await;
        stage.machine(C).stop().await;
        until_nothing(async || client.delete(KEY).await.err().map(|it| it.to_string())).await?;
        client.remove_bucket().await.expect("it is empty");
        sleep(stage.layout.upkeep.seal_every * 8).await;
        stage.machine(C).start();
        stage.until_whole().await?;
        until_holders_are(&stage, &bucket, &[]).await?;
        until("nothing is counted", || stage.kept_buckets().is_empty()).await
    });
}

/// Disks may have objects of another history than the one in which the operator saw them counted.
#[test]
fn a_purge_reaches_a_disk_that_returns_but_does_not_outlast_a_rebuild() {
    holds(async |stage| {
        let (bucket, value) = restore_a_deleted_value(&stage).await?;
        until_holders_are(&stage, &bucket, &[A, B, C]).await?;
        let images = [stage.snapshot(A), stage.snapshot(A)];
        stage.order(Operation::PurgeBucket(bucket.id)).await?;
        for (image, is_rebuilt) in images.into_iter().zip([false, true]) {
            until_holders_are(&stage, &bucket, &[]).await?;
            stage.let_reports_pass().await;
            if is_rebuilt {
                stage.registry.restore(State::default());
                stage.order(REBUILD).await?;
                stage.until_whole().await?;
            }
            stage.bring_back(A, image);
            let_sweeps_pass(&stage).await;
            stage.until_whole().await?;
        }
        expect_revival(&stage, bucket.id, value).await
    });
}

#[test]
fn before_the_upgrade_is_finished_it_can_be_revived_and_not_purged() {
    holds_with(
        |it: &mut Layout| it.first_level = Level::THIRD,
        async |stage| {
            let (bucket, value) = restore_a_deleted_value(&stage).await?;
            assert!(stage.operate(READER, Operation::PurgeBucket(bucket.id)).await.is_err());
            expect_revival(&stage, bucket.id, value).await
        },
    );
}

/// The disks that knew the bucket's name and its versioning have all been replaced.
#[test]
fn its_versions_can_be_read_after_the_disks_have_forgotten_its_settings() {
    holds_with(
        |it: &mut Layout| it.has_versions = true,
        async |stage| {
            let bucket = create(&stage).await;
            let client = stage.client(WRITER).in_bucket(bucket.clone());
            client.set_versioning(Versioning::Enabled).await.expect("all is well");
            let value = client.put(KEY, 100).await.expect("all is well");
            let id = *client.known_ids(KEY).last().expect("it was just told");
            let version = key::register(&key::object(&bucket, KEY).expect("it is short"), id);
            stage.let_reports_pass().await;
            let (old, image) = (stage.holders(KEY), stage.snapshot(A));
            client.delete_version(KEY, id).await.expect("all is well");
            client.remove_bucket().await.expect("it is empty");
            until_nothing(async || {
                entries(&stage, &version).await.pop().map(|it| format!("{it:?}"))
            })
            .await?;
            stage.bring_back(A, image);
            expect_kept(&stage, bucket.id).await?;
            for _ in 0..3 {
                stage.add_newcomer().await?;
            }
            stage.order(Operation::Drain(old.to_vec())).await?;
            until_nothing(async || {
                stage.operate(READER, Operation::ForgetDisks(old.to_vec())).await.err()
            })
            .await?;
            expect_revival(&stage, bucket.id, value).await
        },
    );
}
