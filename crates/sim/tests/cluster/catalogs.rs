//! The registry and every node's folder go back, and only the disks remember a bucket or a key.

use std::pin::pin;
use std::sync::Arc;

use cairn_cluster::{Error, key};
use cairn_map::registry::State;
use cairn_map::{AccessKey, Bucket, Change, Map, NodeId, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Files, ms, until, until_nothing};
use futures::future::select;

use crate::stage::*;

const NAME: &str = "albums";

/// All that a cluster has but its disks.
struct Backup {
    registry: State,
    folders: Vec<Files>,
}

impl Backup {
    async fn of(stage: &Stage) -> Self {
        stage.let_reports_pass().await;
        let folders = stage.machines().iter().map(|it| it.folder().files()).collect();
        Self { registry: stage.registry.backup(), folders }
    }

    /// Leaves every node down.
    fn restore(self, stage: &Stage) {
        for (machine, files) in stage.machines().into_iter().zip(self.folders) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
        }
        stage.registry.restore(self.registry);
    }

    /// Restores the folders, and has the registry rebuilt from them.
    async fn rebuild(self, stage: &Stage) -> Played {
        Self { registry: State::default(), ..self }.restore(stage);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await
    }
}

async fn create(stage: &Stage) -> Arc<Bucket> {
    stage.client(WRITER).find_or_create_bucket(NAME).await.expect("all is well")
}

async fn put_into(stage: &Stage, bucket: &Arc<Bucket>) {
    stage.client(WRITER).in_bucket(bucket.clone()).put(KEY, 100).await.expect("all is well");
}

async fn find(stage: &Stage, through: NodeId) -> Result<Arc<Bucket>, Error> {
    let machine = stage.machine(through);
    let found = machine.perform(async |host| host.coordinator().bucket(NAME).await).await;
    found.unwrap_or(Err(Error::Unavailable))
}

/// Asks until there is an answer, which must be that [`NAME`] is `bucket`.
async fn expect(stage: &Stage, bucket: &Bucket) -> Played {
    until_nothing(async || {
        (find(stage, READER).await == Err(Error::Unavailable)).then(|| "no answer".into())
    })
    .await?;
    match find(stage, READER).await.map(|found| found.id) {
        found if found == Ok(bucket.id) => Ok(()),
        found => Err(Violation(format!("the cluster went back on creating {NAME}: {found:?}"))),
    }
}

async fn reshape(stage: &Stage, change: Change) {
    let machine = stage.machine(WRITER);
    let made = machine.perform(async |host| host.restore_guard().reshape(change).await).await;
    made.expect("it runs").expect("all is well");
}

#[test]
fn a_registry_that_is_rebuilt_from_old_folders_gets_its_bucket_from_the_disks() {
    holds_thanks_to(Rule::Catalogs, async |stage| {
        let backup = Backup::of(&stage).await;
        let bucket = create(&stage).await;
        put_into(&stage, &bucket).await;
        backup.rebuild(&stage).await?;
        expect(&stage, &bucket).await
    });
}

#[test]
fn a_restored_registry_neither_denies_a_bucket_nor_gives_its_name_away() {
    holds(async |stage| {
        let backup = Backup::of(&stage).await;
        let bucket = create(&stage).await;
        put_into(&stage, &bucket).await;
        backup.restore(&stage);
        [WRITER, READER].into_iter().for_each(|node| stage.machine(node).start());
        sleep(ms(500)).await;
        assert_eq!(find(&stage, READER).await, Err(Error::Unavailable));

        [A, B, C].into_iter().for_each(|node| stage.machine(node).start());
        let machine = stage.machine(WRITER);
        let again = machine.perform(async |host| {
            host.coordinator().create_bucket(NAME, 0, Default::default()).await
        });
        assert!(matches!(again.await, Some(Err(Error::BucketExists | Error::Unavailable))));
        expect(&stage, &bucket).await
    });
}

/// A and C are a majority, and neither has heard of the bucket.
#[test]
fn a_wiped_node_and_one_that_was_down_do_not_deny_a_bucket() {
    holds(async |stage| {
        let backup = Backup::of(&stage).await;
        stage.machine(C).crash(Crash::Power);
        let bucket = create(&stage).await;
        put_into(&stage, &bucket).await;
        backup.restore(&stage);
        stage.wipe(A);
        [C, WRITER, READER].into_iter().for_each(|node| stage.machine(node).start());
        sleep(ms(1000)).await;
        assert_eq!(find(&stage, READER).await, Err(Error::Unavailable));
        stage.machine(B).start();
        Ok(())
    });
}

/// The replicas have not heard that the creation is ratified, and its client has had no answer.
#[test]
fn a_disk_records_a_bucket_before_it_takes_the_first_write() {
    holds(async |stage| {
        let backup = Backup::of(&stage).await;
        let record = stage.hold_change(WRITER, "Ratify");
        let rivals = [A, B, C, READER].map(|node| stage.hold_change(node, "Ratify"));
        let mut creation = pin!(stage.client(WRITER).find_or_create_bucket(NAME));
        select(&mut creation, pin!(stage.until_caught(&record, 1))).await;
        sleep(ms(20)).await;
        let deaf = stage.cut(REGISTRY, [A, B, C]);
        let unasked = stage.hold(WRITER, [A, B, C], "SyncCatalog");
        record.release();
        until("it is ratified", || !stage.map().awaits_ratification()).await?;
        let bucket = stage.map().bucket_named(NAME).expect("it was made").clone();
        put_into(&stage, &bucket).await;

        Backup { registry: State::default(), ..backup }.restore(&stage);
        drop((deaf, unasked, rivals));
        Ok(())
    });
}

#[test]
fn a_name_stays_with_the_bucket_that_was_created_after_a_removal() {
    holds(async |stage| {
        let removed = create(&stage).await;
        let backup = Backup::of(&stage).await;
        stage.client(WRITER).in_bucket(removed).remove_bucket().await.expect("it is empty");
        let bucket = create(&stage).await;
        put_into(&stage, &bucket).await;
        backup.rebuild(&stage).await?;
        stage.until_whole().await?;
        expect(&stage, &bucket).await
    });
}

async fn revoke_after_a_backup(stage: &Stage) -> Backup {
    let key = AccessKey {
        id: "leaked".into(),
        secret: "secret".into(),
        name: "backups".into(),
        all_buckets: None,
        creates_buckets: false,
    };
    reshape(stage, Change::PutAccessKey(key)).await;
    let backup = Backup::of(stage).await;
    reshape(stage, Change::RemoveAccessKey { id: "leaked".into() }).await;
    backup
}

async fn accepts_the_revoked_key(stage: &Stage) -> bool {
    let machine = stage.machine(READER);
    let is_accepted = machine.perform(async |host| {
        let key = |map: &Map| map.access_key("leaked").map(drop).ok_or(());
        host.coordinator().look_up(key).await == Ok(Ok(()))
    });
    is_accepted.await.expect("it runs")
}

#[test]
fn a_revoked_key_stays_revoked() {
    holds(async |stage| {
        let backup = revoke_after_a_backup(&stage).await;
        let unheard = [A, B, C].map(|node| stage.hold_change(node, "Recall"));
        backup.rebuild(&stage).await?;
        assert!(!accepts_the_revoked_key(&stage).await);
        drop(unheard);
        stage.until_whole().await?;
        assert_eq!(stage.map().access_key("leaked"), None);
        Ok(())
    });
}

#[test]
fn a_removed_bucket_is_not_found_under_its_name_after_a_rebuild() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        let backup = Backup::of(&stage).await;
        stage.client(WRITER).in_bucket(bucket).remove_bucket().await.expect("it is empty");
        backup.rebuild(&stage).await?;
        assert!(find(&stage, READER).await.is_err());
        stage.until_whole().await?;
        assert_eq!(find(&stage, READER).await, Err(Error::NoSuchBucket));
        Ok(())
    });
}

/// The diskless nodes may answer before any disk has opened.
#[test]
fn a_restored_registry_does_not_bring_a_revoked_key_back_while_the_disks_are_closed() {
    holds(async |stage| {
        let backup = revoke_after_a_backup(&stage).await;
        backup.restore(&stage);
        let unheard = [A, B, C].map(|node| stage.hold_change(node, "Recall"));
        stage.machines().iter().for_each(|machine| machine.start());
        sleep(ms(500)).await;
        assert!(!accepts_the_revoked_key(&stage).await);
        drop(unheard);
        stage.until_whole().await?;
        assert!(!accepts_the_revoked_key(&stage).await);
        Ok(())
    });
}

/// Only C still has the value, and the others have dropped its tombstone with the bucket.
#[test]
fn a_value_does_not_come_back_with_a_removed_bucket() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        put_into(&stage, &bucket).await;
        let backup = Backup::of(&stage).await;
        stage.machine(C).crash(Crash::Power);
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        client.delete(KEY).await.expect("two members are well");
        client.remove_bucket().await.expect("it is empty");
        let key = key::object(&bucket, KEY).expect("it is short");
        let has_it =
            |node| stage.drive(&stage.disk(node)).contents().autopsy().stat(&key).is_some();
        until("the tombstones are dropped", || !has_it(A) && !has_it(B)).await?;

        backup.rebuild(&stage).await?;
        stage.until_whole().await?;
        let client = stage.client(READER).in_bucket(bucket);
        assert_eq!(client.get(KEY).await, Err(Error::PossiblyStale));
        Ok(())
    });
}

/// No disk opens or has a round between the backup and the put, so no stamp is later than the backup.
#[test]
fn the_disks_remember_a_behind_record_that_the_registry_and_the_folders_have_lost() {
    holds(async |stage| {
        let backup = Backup::of(&stage).await;
        let away = stage.isolate(C);
        stage.put().await?;
        let gone = stage.isolate(WRITER);
        for node in [A, B, READER] {
            let machine = stage.machine(node);
            machine.crash(Crash::Power);
            machine.folder().replace(backup.folders[node.0 as usize - 1].clone());
        }
        stage.registry.restore(backup.registry);
        drop(away);
        [A, B, READER].into_iter().for_each(|node| stage.machine(node).start());
        sleep(ms(2000)).await;
        // C lacks the put and has no mark, so nobody may go on under this registry.
        assert!([A, B].iter().all(|&node| stage.replica(&stage.disk(node)).is_none()));
        drop(gone);
        Ok(())
    });
}
