//! Things that expire later than their rules say.

use std::rc::Rc;
use std::sync::Arc;

use cairn_cluster::ListQuery;
use cairn_map::Bucket;
use cairn_sim::cluster::{World, script};
use cairn_store::Geometry;
use futures::future::try_join_all;

use super::*;

/// Small versions go after a day, and all after so many.
async fn set_two_ages(stage: &Stage, days: u32) {
    let filter = Filter { below_bytes: Some(150), ..Filter::default() };
    let small = LifecycleRule { filter, current: None, ..trash_bin(1, 0) };
    stage.set_rules([small, trash_bin(days, 0)]).await;
}

/// A large version lies beneath daily small ones.
fn cover_a_large_version(overwrites: u32) {
    let scene = async move |stage: Stage| {
        set_two_ages(&stage, 5).await;
        let large = stage.add().await;
        for day in 0..15 {
            if day < overwrites {
                stage.put().await?;
            }
            sleep(DAY).await;
        }
        let left = stage.listed().await.expect("all is well");
        assert!(!left.contains(&large.id), "a version is ten days overdue");
        let held = stage.machine(stage.proposer().0).drives()[0].contents().autopsy();
        assert!(!held.entries.keys().any(|it| it.starts_with(&key::local(b"covered/"))));
        Ok(())
    };
    holds_with(with_short_days, enabled(scene));
}

#[test]
fn a_version_expires_by_the_longer_of_two_rules() {
    cover_a_large_version(1);
}

#[test]
fn a_version_expires_by_its_rule_while_newer_ones_expire_sooner() {
    cover_a_large_version(15);
}

/// What was noted of its first time in the trash must not count.
#[test]
fn the_days_of_a_version_that_was_current_again_begin_anew() {
    let scene = async move |stage: Stage| {
        set_two_ages(&stage, 10).await;
        let large = stage.add().await;
        for _ in 0..2 {
            for _ in 0..7 {
                stage.put().await?;
                sleep(DAY).await;
            }
            let mut left = stage.listed().await.expect("all is well");
            assert_eq!(left.pop(), Some(large.id), "a version has expired early");
            for id in left {
                while stage.client(WRITER).delete_version(KEY, id).await.is_err() {}
            }
        }
        demand(stage.current().await, Ok(Some(large.value)))
    };
    holds_with(with_short_days, enabled(scene));
}

/// Past the history, which knows of no expiry outside the usual bucket.
async fn put_unrecorded(world: &World, bucket: Arc<Bucket>) {
    let (machine, value) = (world.machine(A), world.history.new_value(100));
    let put = machine.perform(async move |host| {
        let mut put = host.coordinator().put(&bucket, KEY, 100);
        put.write(value.bytes(0..100)).await?;
        put.commit(value.etag(), value.metadata()).await
    });
    put.await.expect("it runs").expect("all is well");
}

async fn is_empty(world: &World, bucket: &Arc<Bucket>) -> bool {
    let (machine, bucket) = (world.machine(A), bucket.clone());
    let query = ListQuery { limit: 1, ..ListQuery::default() };
    let page =
        machine.perform(async move |host| host.coordinator().registers.list(&bucket, &query).await);
    page.await.expect("it runs").is_ok_and(|it| it.entries.is_empty())
}

/// All is due in a bucket of one object, and in one whose pass takes three batches. The small one gets
/// its rule just before that pass, or during its first batch.
fn expire_beside_a_long_pass(is_set_first: bool) {
    const LONGER_DAY: Duration = ms(10_000);
    let layout = || {
        let mut layout = Layout::plain(3);
        (layout.geometry, layout.config.lifecycle_day) = (Geometry::tiny(512), Day(LONGER_DAY));
        layout
    };
    let scene = async move |world: Rc<World>| {
        let large = world.client(A);
        let bucket = large.find_or_create_bucket("small").await.expect("all is well");
        let small = world.client(A).in_bucket(bucket.clone());
        put_unrecorded(&world, bucket.clone()).await;
        for group in 0..17 {
            let puts = (0..32).map(|n| large.put(&format!("{group}-{n}"), 100));
            try_join_all(puts).await.expect("all is well");
        }
        sleep(LONGER_DAY * 2).await;
        for client in if is_set_first { [small, large] } else { [large, small] } {
            client.set_lifecycle([current_after(1)]).await.expect("all is well");
            sleep(LONGER_DAY / 50).await;
        }
        let until_empty = async |bucket| {
            let has_objects = async || !is_empty(&world, bucket).await;
            until_nothing(async || has_objects().await.then(|| "objects are left".into())).await
        };
        until_empty(&bucket).await?;
        assert!(!is_empty(&world, &world.bucket).await, "a new rule has waited for a whole pass");
        until_empty(&world.bucket).await
    };
    campaign(1).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

#[test]
fn a_rule_that_is_set_before_another_buckets_pass_does_not_wait_for_it() {
    expire_beside_a_long_pass(true);
}

#[test]
fn a_rule_that_is_set_during_another_buckets_pass_does_not_wait_for_it() {
    expire_beside_a_long_pass(false);
}

/// A version is to go after four days. Versioning is suspended, and its key is overwritten on so many days.
fn overwrite_the_null_version_for(days: u32) {
    let scene = async move |stage: Stage| {
        let old = stage.add().await;
        stage.client(WRITER).set_versioning(Versioning::Suspended).await.expect("all is well");
        stage.set_rules([trash_bin(4, 0)]).await;
        for day in 0..12 {
            if day < days {
                stage.put().await?;
            }
            sleep(DAY).await;
        }
        let left = stage.listed().await.expect("all is well");
        assert!(!left.contains(&old.id), "a version has outstayed its rule");
        Ok(())
    };
    holds_with(with_short_days, enabled(scene));
}

#[test]
fn a_version_expires_beneath_a_null_version() {
    overwrite_the_null_version_for(1);
}

/// The null version is there at every pass, and yet the version beneath is current for a moment each day.
#[test]
fn the_days_of_a_version_that_is_current_between_two_null_versions_begin_anew() {
    let scene = async |stage: Stage| {
        let old = stage.add().await;
        stage.client(WRITER).set_versioning(Versioning::Suspended).await.expect("all is well");
        stage.set_rules([trash_bin(4, 0)]).await;
        for _ in 0..8 {
            stage.put().await?;
            sleep(DAY).await;
            stage.erase(VersionId::Null).await;
            demand(stage.current().await, Ok(Some(old.value)))?;
        }
        Ok(())
    };
    holds_with(with_short_days, enabled(scene));
}

#[test]
#[should_panic(expected = "all say: a version has outstayed its rule")]
fn known_issue_a_version_stays_beneath_a_null_version_that_keeps_being_replaced() {
    overwrite_the_null_version_for(12);
}
