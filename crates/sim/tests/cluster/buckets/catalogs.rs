//! The registry and every node's folder go back, and only the disks remember a bucket or a key.

use std::pin::pin;
use std::sync::Arc;

use cairn_cluster::{Error, ListQuery, NodeReport, Operation, key};
use cairn_map::registry::{Call, Snapshot, State};
use cairn_map::{
    AccessKey, Bucket, BucketId, Change, Disk, Epoch, Grade, Grant, Map, NodeId, Right, Rule,
    Setting, Synced,
};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{REGISTRY, trace};
use cairn_sim::cluster::{Crash, Files, Value, ms, until, until_nothing};
use futures::future::select;

use super::kept_values::{expect_revival, expect_salvaged};
use crate::recovery::registry_runs::replace_unaware_members;
use crate::stage::*;

pub const NAME: &str = "albums";

/// All that a cluster has but its disks.
pub struct Backup {
    registry: State,
    folders: Vec<Files>,
}

impl Backup {
    pub async fn of(stage: &Stage) -> Self {
        stage.let_reports_pass().await;
        let folders = stage.machines().iter().map(|it| it.folder().files()).collect();
        Self { registry: stage.registry.backup(), folders }
    }

    /// Leaves every node down.
    pub fn restore(self, stage: &Stage) {
        self.restore_but_for(stage, &[]);
    }

    /// The same, while those that are `spared` run on.
    fn restore_but_for(self, stage: &Stage, spared: &[NodeId]) {
        let machines = stage.machines().into_iter().zip(self.folders);
        for (machine, files) in machines.filter(|(it, _)| !spared.contains(&it.id)) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
        }
        stage.registry.restore(self.registry);
    }

    /// The same, but the registry has its memory too. So the map does not leap, and a rebuild may
    /// prefer the history that is lost now.
    fn turn_back_but_for(self, stage: &Stage, spared: &[NodeId]) {
        let with_memory = self.registry.clone();
        self.restore_but_for(stage, spared);
        stage.registry.turn_back(with_memory);
    }

    /// Restores the folders, and has the registry rebuilt from them.
    pub async fn rebuild(self, stage: &Stage) -> Played {
        Self { registry: State::default(), ..self }.restore(stage);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await
    }

    /// After an earlier rebuild the disks may have seen later epochs still, and ask for one more.
    async fn rebuild_again(self, stage: &Stage) -> Played {
        self.rebuild(stage).await?;
        sleep(ms(1000)).await;
        stage.operate(READER, REBUILD).await.ok();
        Ok(())
    }
}

pub async fn create(stage: &Stage) -> Arc<Bucket> {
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

pub async fn propose(stage: &Stage, change: Change) -> Epoch {
    let writer = stage.machine(WRITER);
    let made = writer.perform(async |host| host.node().propose(change).await).await;
    made.expect("it runs").expect("the registry is well").epoch()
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

async fn back_up_with_a_key(stage: &Stage) -> Backup {
    let key = AccessKey {
        id: "leaked".into(),
        secret: "secret".into(),
        name: "backups".into(),
        all_buckets: None,
        creates_buckets: false,
        expires_s: None,
    };
    reshape(stage, Change::PutAccessKey(key)).await;
    Backup::of(stage).await
}

async fn revoke_after_a_backup(stage: &Stage) -> Backup {
    let backup = back_up_with_a_key(stage).await;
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

/// As the threat model says.
#[test]
fn a_revocation_is_undone_if_the_disks_are_restored_with_all_else() {
    holds(async |stage| {
        let backup = back_up_with_a_key(&stage).await;
        let images = [A, B, C].map(|node| (node, stage.snapshot(node)));
        reshape(&stage, Change::RemoveAccessKey { id: "leaked".into() }).await;
        backup.restore(&stage);
        images.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        stage.machines().iter().for_each(|machine| machine.start());
        stage.until_whole().await?;
        assert!(accepts_the_revoked_key(&stage).await);
        Ok(())
    });
}

/// As the threat model says.
#[test]
fn a_revocation_that_was_answered_with_an_error_need_not_outlast_a_restore() {
    holds(async |stage| {
        let backup = back_up_with_a_key(&stage).await;
        [A, B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        let machine = stage.machine(WRITER);
        let revoked = machine.perform(async |host| host.coordinator().revoke("leaked").await);
        assert!(revoked.await.expect("it runs").is_err());
        assert_eq!(stage.map().access_key("leaked"), None);
        backup.rebuild(&stage).await?;
        stage.until_whole().await?;
        assert!(accepts_the_revoked_key(&stage).await);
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

/// The registry is vouched for before the disks have told it what they know.
#[test]
fn a_vouched_registry_does_not_stand_in_for_disks_that_have_yet_to_give_their_catalogs() {
    holds(async |stage| {
        revoke_after_a_backup(&stage).await.restore(&stage);
        let _unheard = [A, B, C].map(|node| stage.hold_change(node, "Recall"));
        stage.machines().iter().for_each(|machine| machine.start());
        until("it is vouched for", || trace::counted("vouched") > 0).await?;
        [A, B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        sleep(ms(5000)).await;
        assert!(stage.map().access_key("leaked").is_some());
        let find = |map: &Map| map.access_key("leaked").map(drop).ok_or(());
        let reader = stage.machine(READER);
        let found = reader.perform(async move |host| host.coordinator().look_up(find).await).await;
        assert_eq!(found, Some(Err(Error::Unavailable)));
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

/// No node has had time to save its map, but for the one that answered. That one is then lost.
#[test]
fn a_revocation_outlasts_a_power_cut_that_follows_at_once_and_takes_the_registry() {
    holds(async |stage| {
        let backup = revoke_after_a_backup(&stage).await;
        stage.machines().iter().for_each(|machine| machine.crash(Crash::Power));
        stage.machine(WRITER).folder().replace(backup.folders[WRITER.0 as usize - 1].clone());
        stage.registry.restore(State::default());
        stage.machines().iter().for_each(|machine| machine.start());
        until("it has started", || stage.machine(READER).host().is_some()).await?;
        assert!(!accepts_the_revoked_key(&stage).await);
        stage.order(REBUILD).await?;
        assert!(!accepts_the_revoked_key(&stage).await);
        stage.until_whole().await?;
        assert_eq!(stage.map().access_key("leaked"), None);
        Ok(())
    });
}

const PRIVILEGES: [&str; 5] = ["owner", "all buckets", "creation", "public", "cors"];

fn grant(grant: Grant) -> Change {
    Change::Grant { id: "app".into(), grant }
}

/// Gives all [`PRIVILEGES`] or, if not `on`, takes them away. Two are only reduced or replaced.
async fn set_privileges(stage: &Stage, bucket: &Bucket, on: bool) {
    let (bucket, right) = (bucket.id, if on { Right::Owner } else { Right::Read });
    reshape(stage, grant(Grant::Bucket(bucket, Some(right)))).await;
    reshape(stage, grant(Grant::AllBuckets(on.then_some(Right::Read)))).await;
    reshape(stage, grant(Grant::Creation(on))).await;
    let set = stage.machine(WRITER);
    let set = set.perform(async move |host| {
        host.coordinator().configure(bucket, Setting::PublicRead(on.into())).await?;
        host.coordinator()
            .configure(bucket, Setting::Cors(if on { "anybody" } else { "few" }.into()))
            .await
    });
    set.await.expect("it runs").expect("all is well");
}

/// Those that READER would honour, unless it gives an error.
async fn privileges(stage: &Stage) -> Option<Vec<&'static str>> {
    let list = |map: &Map| {
        let (key, bucket) = map.access_key("app").zip(map.bucket_named(NAME)).ok_or(())?;
        let held = [
            bucket.allows(Some(key), Right::Owner),
            key.all_buckets.is_some(),
            key.creates_buckets,
            bucket.allows(None, Right::Read),
            bucket.settings.cors == "anybody",
        ];
        Ok::<_, ()>(PRIVILEGES.into_iter().zip(held).filter(|it| it.1).map(|it| it.0).collect())
    };
    let reader = stage.machine(READER);
    reader.perform(async move |host| host.coordinator().look_up(list).await).await?.ok()?.ok()
}

async fn expect_privileges(stage: &Stage, expected: &[&str]) -> Played {
    let mut held = None;
    until_nothing(async || {
        held = privileges(stage).await;
        held.is_none().then(|| "no answer".into())
    })
    .await?;
    assert_eq!(held.expect("it has answered"), expected);
    Ok(())
}

async fn give_privileges(stage: &Stage) -> Arc<Bucket> {
    let (id, secret, name) = ("app".into(), "secret".into(), "app".into());
    let key =
        AccessKey { id, secret, name, all_buckets: None, creates_buckets: false, expires_s: None };
    reshape(stage, Change::PutAccessKey(key)).await;
    let bucket = create(stage).await;
    set_privileges(stage, &bucket, true).await;
    bucket
}

/// The power fails as soon as the last withdrawal is answered, and C has heard of none.
#[test]
fn withdrawn_privileges_stay_away_under_a_restored_registry_and_can_be_given_again() {
    holds(async |stage| {
        let bucket = give_privileges(&stage).await;
        let backup = Backup::of(&stage).await;
        stage.machine(C).crash(Crash::Power);
        set_privileges(&stage, &bucket, false).await;
        backup.restore(&stage);
        stage.machines().iter().for_each(|machine| machine.start());
        expect_privileges(&stage, &[]).await?;
        set_privileges(&stage, &bucket, true).await;
        stage.restart(C);
        stage.until_whole().await?;
        expect_privileges(&stage, &PRIVILEGES).await
    });
}

/// The backup has the first withdrawal of each, and lacks the second.
#[test]
fn withdrawn_privileges_stay_away_under_a_rebuilt_registry() {
    holds(async |stage| {
        let bucket = give_privileges(&stage).await;
        set_privileges(&stage, &bucket, false).await;
        set_privileges(&stage, &bucket, true).await;
        let backup = Backup::of(&stage).await;
        set_privileges(&stage, &bucket, false).await;
        backup.rebuild(&stage).await?;
        expect_privileges(&stage, &[]).await
    });
}

#[test]
fn a_restore_takes_no_privilege_that_was_last_withdrawn_before_the_backup() {
    holds(async |stage| {
        let bucket = give_privileges(&stage).await;
        set_privileges(&stage, &bucket, false).await;
        set_privileges(&stage, &bucket, true).await;
        let backup = Backup::of(&stage).await;
        set_privileges(&stage, &bucket, true).await;
        backup.rebuild(&stage).await?;
        expect_privileges(&stage, &PRIVILEGES).await
    });
}

#[test]
fn a_right_that_is_granted_before_the_disks_are_heard_is_not_undone_by_them() {
    holds(async |stage| {
        let bucket = give_privileges(&stage).await;
        let backup = Backup::of(&stage).await;
        set_privileges(&stage, &bucket, false).await;
        let unheard = [A, B, C].map(|node| stage.hold_change(node, "Recall"));
        backup.rebuild(&stage).await?;
        until("it follows", || stage.machine(WRITER).host().is_some()).await?;
        futures::join!(reshape(&stage, grant(Grant::Creation(true))), async {
            sleep(ms(1000)).await;
            drop(unheard);
        });
        stage.until_whole().await?;
        expect_privileges(&stage, &["creation"]).await
    });
}

/// It is back because the backup has it, or because the backup lacks it and the disks do not.
#[test]
fn a_recovered_bucket_is_private() {
    for is_removed in [false, true] {
        holds(async move |stage| {
            let before = Backup::of(&stage).await;
            let bucket = give_privileges(&stage).await;
            let backup = if is_removed { Backup::of(&stage).await } else { before };
            if is_removed {
                let client = stage.client(WRITER).in_bucket(bucket.clone());
                client.remove_bucket().await.expect("it is empty");
            }
            backup.rebuild(&stage).await?;
            stage.until_whole().await?;
            let back = stage.map().bucket(bucket.id).expect("it is back").clone();
            assert_eq!(back.name.starts_with("albums-recovered-"), is_removed);
            assert_eq!((&back.grants, &back.settings), (&Default::default(), &Default::default()));
            Ok(())
        });
    }
}

/// C is away for the removal, and comes back with the counts.
#[test]
fn the_withdrawals_of_a_removed_bucket_leave_the_map_and_the_disks_and_nothing_comes_back() {
    holds(async |stage| {
        let bucket = give_privileges(&stage).await;
        let backup = Backup::of(&stage).await;
        set_privileges(&stage, &bucket, false).await;
        stage.let_reports_pass().await;
        assert_eq!(stage.map().withdrawn_count(), PRIVILEGES.len());
        stage.machine(C).crash(Crash::Power);
        stage.client(WRITER).in_bucket(bucket.clone()).remove_bucket().await.expect("it is empty");
        stage.machine(C).start();
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        assert_eq!(stage.map().withdrawn_count(), 2, "those of the key itself stay");

        backup.rebuild(&stage).await?;
        stage.until_whole().await?;
        assert_eq!(stage.map().withdrawn_count(), 2, "a disk has kept the others");
        let back = stage.map().bucket(bucket.id).expect("it is back").clone();
        assert_eq!((&back.grants, &back.settings), (&Default::default(), &Default::default()));
        Ok(())
    });
}

/// The second removal is no news to the last backup, and the one before that never had the bucket.
#[test]
fn a_bucket_that_was_removed_twice_is_private_after_successive_restores() {
    holds(async |stage| {
        let without_it = Backup::of(&stage).await;
        let bucket = give_privileges(&stage).await;
        let with_it = Backup::of(&stage).await;
        let remove = async || {
            let bucket = stage.map().bucket(bucket.id).expect("it is there").clone();
            stage.client(WRITER).in_bucket(bucket).remove_bucket().await.expect("it is empty");
        };
        remove().await;
        with_it.rebuild(&stage).await?;
        stage.until_whole().await?;
        set_privileges(&stage, &bucket, true).await;
        let in_doubt = Backup::of(&stage).await;
        set_privileges(&stage, &bucket, false).await;
        remove().await;
        for backup in [without_it, in_doubt] {
            stage.let_reports_pass().await;
            backup.rebuild_again(&stage).await?;
            stage.until_whole().await?;
        }
        let back = stage.map().bucket(bucket.id).expect("it is back").clone();
        assert_eq!((&back.grants, &back.settings), (&Default::default(), &Default::default()));
        Ok(())
    });
}

async fn take_the_recovered_name(stage: &Stage, bucket: &Bucket) {
    let name = format!("{NAME}-recovered-{:x}", bucket.id.0).leak();
    stage.client(WRITER).find_or_create_bucket(name).await.expect("all is well");
}

#[test]
fn a_removed_bucket_comes_back_private_and_in_doubt_though_its_recovered_name_is_taken() {
    holds(async |stage| {
        let bucket = give_privileges(&stage).await;
        take_the_recovered_name(&stage, &bucket).await;
        let backup = Backup::of(&stage).await;
        stage.client(WRITER).in_bucket(bucket.clone()).remove_bucket().await.expect("it is empty");
        backup.rebuild(&stage).await?;
        stage.until_whole().await?;
        let back = stage.map().bucket(bucket.id).expect("it is back").clone();
        assert!(back.in_doubt && back.grants.is_empty() && !back.allows(None, Right::Read));
        Ok(())
    });
}

/// What else happens to a bucket that an old disk takes for removed.
#[derive(Clone, Copy, PartialEq)]
enum Twist {
    None,
    /// A client creates a bucket with the name that it is to come back under.
    NameTaken,
    /// Its return is not ratified, so no disk notes that, unless a put is refused for it.
    ReturnUnnoted,
    /// Every disk goes back to before the removal too, so nothing knows that it has returned.
    ReturnUnknown,
    /// The same, and the registry then comes back from after the removal, so no disk need tell it.
    RemovalRestored,
}

/// C's disk knows of the removal and not of the return, and is the first to tell the map. Gives the
/// bucket, and what was put after its return.
async fn outdate_a_removal(stage: &Stage, twist: Twist) -> Result<(BucketId, Value), Violation> {
    let without_it = Backup::of(stage).await;
    let bucket = create(stage).await;
    let with_it = Backup::of(stage).await;
    let images = matches!(twist, Twist::ReturnUnknown | Twist::RemovalRestored)
        .then(|| [A, B, C].map(|it| (it, stage.snapshot(it))));
    stage.client(WRITER).in_bucket(bucket.clone()).remove_bucket().await.expect("it is empty");
    if twist == Twist::NameTaken {
        take_the_recovered_name(stage, &bucket).await;
    }
    stage.let_reports_pass().await;
    let old = stage.snapshot(C);
    let last = if twist == Twist::RemovalRestored { Backup::of(stage).await } else { without_it };
    let back = || stage.map().bucket(bucket.id).cloned();
    let mut unratified = None;
    if twist == Twist::ReturnUnnoted {
        let untold = [A, B, C].map(|node| stage.hold_change(node, "Recall"));
        with_it.rebuild(stage).await?;
        until("it is ratified", || stage.map().ratified() >= stage.map().rebuilt_at()).await?;
        unratified = Some([A, B, C, WRITER, READER].map(|node| stage.hold_change(node, "Ratify")));
        drop(untold);
        until("it is in doubt", || back().is_some_and(|it| it.in_doubt)).await?;
    } else {
        for (node, image) in images.into_iter().flatten() {
            stage.machine(node).crash(Crash::Power);
            stage.roll_back(node, 0, image);
        }
        with_it.rebuild(stage).await?;
        stage.until_whole().await?;
    }
    let writer = stage.client(WRITER).in_bucket(back().expect("it is back"));
    let mut put = writer.put(KEY, 100).await;
    if put.is_err() && unratified.take().is_some() {
        put = writer.put(KEY, 100).await;
    }
    let value = put.expect("all is well");

    let unheard = [A, B].map(|node| stage.hold_change(node, "Recall"));
    stage.machines().iter().for_each(|machine| machine.crash(Crash::Power));
    drop(unratified);
    stage.roll_back(C, 0, old);
    last.rebuild_again(stage).await?;
    let is_told = || stage.map().removed_buckets().contains(&bucket.id);
    until("C has told it", || twist == Twist::RemovalRestored || is_told()).await?;
    drop(unheard);
    Ok((bucket.id, value))
}

async fn tell_of_an_outdated_removal(stage: &Stage, twist: Twist) -> Played {
    let (bucket, value) = outdate_a_removal(stage, twist).await?;
    stage.until_whole().await?;
    match twist {
        Twist::ReturnUnknown | Twist::RemovalRestored => expect_revival(stage, bucket, value).await,
        _ => expect_salvaged(stage, bucket, value).await,
    }
}

#[test]
fn an_old_disk_does_not_remove_a_bucket_that_has_come_back_and_been_written_to() {
    holds(async |stage| tell_of_an_outdated_removal(&stage, Twist::None).await);
}

#[test]
fn an_old_disk_does_not_remove_a_bucket_whose_recovered_name_a_client_has_taken() {
    holds(async |stage| tell_of_an_outdated_removal(&stage, Twist::NameTaken).await);
}

#[test]
fn a_bucket_that_has_come_back_takes_no_write_before_its_disks_have_noted_that() {
    holds(async |stage| tell_of_an_outdated_removal(&stage, Twist::ReturnUnnoted).await);
}

#[test]
fn a_later_backup_of_a_disk_erases_nothing_of_a_bucket_that_came_back_with_every_disk() {
    holds(async |stage| tell_of_an_outdated_removal(&stage, Twist::ReturnUnknown).await);
}

#[test]
fn nor_does_a_later_backup_of_the_registry() {
    holds(async |stage| tell_of_an_outdated_removal(&stage, Twist::RemovalRestored).await);
}

/// A misses a removal, and runs on into a history without it, of which its stamp says nothing. So
/// does B if they `see_the_closing`. The others go back, and then forward again, to a registry that
/// has gone on for `later_epochs`. A runs through that too if it `runs_on`.
///
/// If the history in between `leaps`, A can tell it from any other. The rebuild then goes on from it,
/// and may find that two disks have lost their writes.
async fn put_between_two_restores(
    stage: &Stage,
    see_the_closing: bool,
    later_epochs: usize,
    runs_on: bool,
    leaps: bool,
) -> Played {
    let bucket = create(stage).await;
    let close = async || propose(stage, Change::CloseBucket { bucket: bucket.id }).await;
    let (running, restored) = [A, B, C].as_slice().split_at(if see_the_closing { 2 } else { 1 });
    let images = || restored.iter().map(|&it| (it, stage.snapshot(it))).collect::<Vec<_>>();
    let closed = if see_the_closing { Some(close().await) } else { None };
    let (earlier, before) = (Backup::of(stage).await, images());
    let away: Vec<_> = running.iter().map(|&node| stage.isolate(node)).collect();
    let closing = match closed {
        Some(closing) => closing,
        None => close().await,
    };
    propose(stage, Change::RemoveBucket { bucket: bucket.id, closing }).await;
    let (mut removed, after) = (Backup::of(stage).await, images());
    let (mut head, delta) = (removed.registry.head().expect("it has a log"), Change::encode(&[]));
    for left in (0..later_epochs).rev() {
        let append = Call::Append { after: head, delta: delta.clone() };
        stage.registry.execute(append).expect("that is its head");
        head = head.after(&delta);
        // The registry would notice by its deltas, which it keeps from its last snapshot but one.
        if runs_on && left < 2 {
            let snapshot = Snapshot { position: head, map: stage.map().encode() };
            stage.registry.execute(Call::Compact { snapshot }).expect("that is its head");
        }
    }
    removed.registry = stage.registry.backup();

    match leaps {
        true => earlier.restore_but_for(stage, running),
        false => earlier.turn_back_but_for(stage, running),
    }
    before.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
    drop(away);
    stage.machines().iter().for_each(|machine| machine.start());
    stage.until_whole().await?;
    let put = stage.client(WRITER).in_bucket(bucket.clone()).put(KEY, 100).await;

    removed.restore_but_for(stage, if runs_on { running } else { &[] });
    after.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
    stage.machines().iter().for_each(|machine| machine.start());
    sleep(ms(3000)).await;
    stage.operate(READER, REBUILD).await.ok();
    if leaps && runs_on {
        sleep(ms(5000)).await;
        stage.order(Operation::AcceptSurvivors).await?;
    }
    stage.until_whole().await?;
    expect_kept_unless_back(stage, bucket.id, put.expect("all was well")).await
}

/// A rebuild may go on from a map that has never had the bucket as removed.
async fn expect_kept_unless_back(stage: &Stage, bucket: BucketId, value: Value) -> Played {
    match stage.map().bucket(bucket) {
        Some(_) => expect_salvaged(stage, bucket, value).await,
        None => expect_revival(stage, bucket, value).await,
    }
}

fn holds_between_two_restores(see_the_closing: bool, later_epochs: usize, runs_on: bool) {
    for leaps in [false, true] {
        holds(async move |stage| {
            put_between_two_restores(&stage, see_the_closing, later_epochs, runs_on, leaps).await
        });
    }
}

#[test]
fn a_registry_from_after_a_removal_does_not_erase_what_was_put_after_a_reopening() {
    holds_between_two_restores(true, 0, false);
}

#[test]
fn a_registry_from_after_a_removal_does_not_erase_the_copy_on_a_disk_that_ran_through() {
    holds_between_two_restores(false, 0, false);
}

/// The map no longer has the digest of the epoch that A has vowed.
#[test]
fn nor_does_one_from_long_after_the_removal() {
    holds_between_two_restores(false, 1 << 15, false);
}

/// Nor has it the digest of the later epoch that A's node has come to.
#[test]
fn nor_does_that_if_the_disk_serves_through_both_restores() {
    holds_between_two_restores(false, (1 << 15) + 1000, true);
}

/// The simulator cannot copy a process. Machines that hear nothing of a removal are in the state that
/// they would be turned back to, so they stand in for those. Some may go `away` before the rest hear.
pub async fn put_unaware_of_a_removal(stage: &Stage, away: &[NodeId]) -> (BucketId, Value) {
    let bucket = create(stage).await;
    let client = stage.client(READER).in_bucket(bucket.clone());
    client.delete(KEY).await.expect("all is well");
    let apart = [A, B, C, READER].map(|node| stage.cut(node, [REGISTRY, WRITER]));
    let closing = propose(stage, Change::CloseBucket { bucket: bucket.id }).await;
    propose(stage, Change::RemoveBucket { bucket: bucket.id, closing }).await;
    let value = client.put(KEY, 100).await.expect("puts need no registry");
    away.iter().for_each(|&node| stage.machine(node).crash(Crash::Power));
    drop(apart);
    (bucket.id, value)
}

async fn put_into_a_removed_bucket(stage: &Stage, away: &[NodeId]) -> Played {
    let (bucket, value) = put_unaware_of_a_removal(stage, away).await;
    sleep(stage.layout.config.sweep_every * 2).await;
    away.iter().for_each(|&node| stage.machine(node).start());
    expect_revival(stage, bucket, value).await
}

#[test]
fn machines_that_are_turned_back_with_their_memory_keep_a_put_into_a_removed_bucket() {
    holds(async |stage| put_into_a_removed_bucket(&stage, &[]).await);
}

#[test]
fn they_keep_that_put_while_one_of_them_is_away() {
    holds(async |stage| put_into_a_removed_bucket(&stage, &[C]).await);
}

#[test]
fn they_keep_that_put_while_two_of_them_are_away() {
    holds(async |stage| put_into_a_removed_bucket(&stage, &[B, C]).await);
}

/// C was only cut off, so it has not gone back.
fn lose_two_copies_at_once(are_wiped: bool) {
    holds(async move |stage| {
        let images = [A, B].map(|node| (node, stage.snapshot(node)));
        let (bucket, value) = put_unaware_of_a_removal(&stage, &[A, B]).await;
        for (node, image) in images {
            stage.bring_back(node, if are_wiped { Default::default() } else { image });
        }
        expect_revival(&stage, bucket, value).await?;
        stage.raise_the_floor().await?;
        expect_salvaged(&stage, bucket, value).await
    });
}

#[test]
fn the_third_keeps_that_put_if_the_other_two_lose_their_copies() {
    lose_two_copies_at_once(true);
}

#[test]
fn the_third_keeps_that_put_if_the_other_two_go_back_at_once() {
    lose_two_copies_at_once(false);
}

/// Once they have caught up, A and B pass for members that never had the put.
fn lose_two_copies_in_turn(are_wiped: bool) {
    holds(async move |stage| {
        let images = [A, B].map(|node| (node, stage.snapshot(node)));
        let (bucket, value) = put_unaware_of_a_removal(&stage, &[A]).await;
        for (node, image) in images {
            stage.bring_back(node, if are_wiped { Default::default() } else { image });
            sleep(ms(1000)).await;
            stage.until_whole().await?;
        }
        expect_revival(&stage, bucket, value).await
    });
}

#[test]
fn the_third_keeps_that_put_if_the_other_two_are_replaced_in_turn() {
    lose_two_copies_in_turn(true);
}

#[test]
fn the_third_keeps_that_put_if_the_other_two_are_restored_in_turn() {
    lose_two_copies_in_turn(false);
}

#[test]
fn restores_that_have_healed_do_not_let_a_missed_delete_undo_a_removal() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        put_into(&stage, &bucket).await;
        for node in [A, B] {
            stage.let_reports_pass().await;
            let image = stage.snapshot(node);
            stage.put().await?;
            stage.let_reports_pass().await;
            stage.bring_back(node, image);
            until("it is found old", || stage.disk(node).rolled_back_at > Epoch(0)).await?;
            stage.until_whole().await?;
        }
        stage.machine(C).stop().await;
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        until_nothing(async || client.delete(KEY).await.err().map(|it| it.to_string())).await?;
        client.remove_bucket().await.expect("it is empty");
        stage.machine(C).start();
        stage.until_whole().await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        assert!(stage.map().bucket(bucket.id).is_none(), "its removal was undone");
        Ok(())
    });
}

#[test]
fn they_keep_that_put_if_one_of_them_is_replaced_while_it_is_away() {
    holds(async |stage| {
        let (bucket, value) = put_unaware_of_a_removal(&stage, &[C]).await;
        stage.add_newcomer().await?;
        stage.give_up(C).await?;
        stage.until_whole().await?;
        // A question to C may have been lost with its power.
        sleep(stage.layout.config.quorum_timeout).await;
        expect_revival(&stage, bucket, value).await
    });
}

/// B loses its copy, and C never returns. A then looks like a member that has missed a delete.
#[test]
fn the_third_keeps_that_put_if_one_loses_its_copy_and_the_other_is_given_up() {
    holds(async |stage| {
        let image = stage.snapshot(B);
        let name = key::object(&*create(&stage).await, KEY).expect("it is short");
        let (bucket, value) = put_unaware_of_a_removal(&stage, &[B, C]).await;
        let drive = stage.drive(&stage.disk(A));
        let is_on_a = || drive.contents().autopsy().stat(&name).is_some();
        sleep(stage.layout.config.sweep_every * 2).await;
        assert!(is_on_a(), "it does not wait for the others");
        stage.bring_back(B, image);
        stage.add_newcomer().await?;
        stage.give_up(C).await?;
        stage.until_whole().await?;
        sleep(stage.layout.config.quorum_timeout + stage.layout.config.sweep_every * 2).await;
        stage.machine(A).stop().await;
        assert!(is_on_a(), "the last copy is swept away");
        stage.machine(A).start();
        expect_revival(&stage, bucket, value).await
    });
}

/// Lets the registry make `epochs` changes, so slowly that the nodes which are up see them come.
async fn let_epochs_pass(stage: &Stage, epochs: usize) {
    let delta = Change::encode(&[]);
    for _ in 0..epochs.div_ceil(1024) {
        let mut head = stage.registry.backup().head().expect("it has a log");
        for _ in 0..1024 {
            let append = Call::Append { after: head, delta: delta.clone() };
            stage.registry.execute(append).expect("that is its head");
            head = head.after(&delta);
        }
        sleep(ms(100)).await;
    }
}

/// Nothing is restored. C misses a delete and the removal, and is away for `epochs`.
async fn miss_a_removal(stage: &Stage, bucket: &Arc<Bucket>, epochs: usize) {
    stage.machine(C).crash(Crash::Power);
    let client = stage.client(WRITER).in_bucket(bucket.clone());
    client.delete(KEY).await.expect("two members are well");
    client.remove_bucket().await.expect("it is empty");
    let_epochs_pass(stage, epochs).await;
}

async fn remove_without_c(stage: &Stage, bucket: &Arc<Bucket>) -> Played {
    miss_a_removal(stage, bucket, 0).await;
    stage.machine(C).start();
    stage.until_whole().await?;
    sleep(stage.layout.config.sweep_every * 2).await;
    Ok(())
}

#[test]
fn a_disk_that_has_long_needed_no_round_revives_no_bucket_after_a_short_absence() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        put_into(&stage, &bucket).await;
        stage.let_reports_pass().await;
        let_epochs_pass(&stage, 1 << 15).await;
        remove_without_c(&stage, &bucket).await?;
        assert_eq!(stage.map().bucket(bucket.id), None, "its removal was undone");
        Ok(())
    });
}

/// C's partition cannot spare it when it returns, as B has been lost meanwhile.
async fn return_late_beside_a_lost_peer(stage: &Stage) -> Result<BucketId, Violation> {
    let bucket = give_privileges(stage).await;
    put_into(stage, &bucket).await;
    stage.let_reports_pass().await;
    miss_a_removal(stage, &bucket, 1 << 15).await;
    stage.order(Operation::DeclareLost(vec![stage.disk(B).id])).await?;
    stage.machine(C).start();
    stage.add_newcomer().await?;
    stage.until_whole().await?;
    stage.order(Operation::AcceptSurvivors).await?;
    Ok(bucket.id)
}

#[test]
fn a_disk_that_was_long_away_brings_no_removed_bucket_back_if_a_peer_is_lost() {
    holds(async |stage| {
        let bucket = return_late_beside_a_lost_peer(&stage).await?;
        assert!(stage.map().bucket(bucket).is_none(), "its removal was undone");
        until("its value has met the tombstone", || stage.kept_buckets().is_empty()).await
    });
}

#[test]
fn a_disk_that_was_long_away_and_missed_a_removal_serves_again() {
    holds_in_production(async |stage| {
        let (bucket, disk) = (create(&stage).await, stage.disk(C).id);
        put_into(&stage, &bucket).await;
        stage.let_reports_pass().await;
        miss_a_removal(&stage, &bucket, 1 << 15).await;
        stage.machine(C).start();
        let is_lost = || stage.map().disk(disk).is_none_or(|it| it.is_lost());
        until("it has decided", || is_lost() || !stage.machine(C).replicas().is_empty()).await?;
        assert!(!is_lost(), "a sound disk needs an operator");
        stage.until_whole().await
    });
}

#[test]
fn a_disk_that_was_long_away_brings_no_removed_bucket_back() {
    holds(async |stage| {
        let bucket = give_privileges(&stage).await;
        put_into(&stage, &bucket).await;
        stage.let_reports_pass().await;
        miss_a_removal(&stage, &bucket, 1 << 15).await;
        stage.machine(C).start();
        stage.until_whole().await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        assert_eq!(stage.map().bucket(bucket.id), None, "its removal was undone");
        until("its value has met the tombstone", || stage.kept_buckets().is_empty()).await
    });
}

/// The bucket has come back with [`KEY`]. Its next removal outlasts a restart of the `holder`.
async fn expect_only_errors_and_remove(stage: &Stage, bucket: BucketId, holder: NodeId) -> Played {
    let back = stage.map().bucket(bucket).expect("it is back").clone();
    assert_eq!(find(stage, READER).await, Err(Error::NoSuchBucket));
    assert!(back.grants.is_empty() && !back.allows(None, Right::Read));
    let client = stage.client(READER).in_bucket(back);
    assert_eq!(client.get(KEY).await, Err(Error::PossiblyStale));
    assert_eq!(client.get_tags(KEY).await, Err(Error::PossiblyStale));
    assert_eq!(client.copy_onto_itself(KEY).await, Err(Error::PossiblyStale));
    let listing = client.list(ListQuery { limit: 9, ..ListQuery::default() }).await;
    assert_eq!(listing.err(), Some(Error::PossiblyStale));

    client.delete(KEY).await.expect("all is well");
    client.remove_bucket().await.expect("it is empty");
    stage.restart(holder);
    stage.until_whole().await?;
    assert_eq!(stage.map().bucket(bucket), None, "its removal was undone");
    Ok(())
}

/// As in [`put_into_a_removed_bucket`], but they have been declared lost and replaced since.
#[test]
fn former_members_that_are_turned_back_with_their_memory_keep_a_put_into_a_removed_bucket() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        let client = stage.client(READER).in_bucket(bucket.clone());
        client.delete(KEY).await.expect("all is well");
        let (apart, ..) = replace_unaware_members(&stage).await?;
        until_nothing(async || {
            stage.operate(WRITER, Operation::AcceptSurvivors).await.ok();
            let found = stage.client(WRITER).hanging_up_after(ms(500)).get("absent").await;
            Some(found.err()?.to_string())
        })
        .await?;
        let closing = propose(&stage, Change::CloseBucket { bucket: bucket.id }).await;
        propose(&stage, Change::RemoveBucket { bucket: bucket.id, closing }).await;
        let value = client.put(KEY, 100).await.expect("puts need no registry");
        drop(apart);
        expect_revival(&stage, bucket.id, value).await?;
        expect_only_errors_and_remove(&stage, bucket.id, A).await
    });
}

/// How machines that were turned back hear of the removal.
#[derive(Clone, Copy, PartialEq)]
enum News {
    FromTheRegistry,
    AfterAPowerCut,
    /// They follow the map for a while before they read their own reports.
    BeforeTheirReports,
    /// The floor has passed the epoch of their put by then.
    AfterASeal,
    /// Before their reports too, but C has kept its seat.
    WithNoMove,
}

/// The registry is told of the move that C would have seen, and given the reports that all would have sent.
/// The `losers` lose the put again before they hear of the removal.
async fn put_after_a_move(stage: &Stage, losers: &[NodeId], news: News) -> Played {
    stage.client(WRITER).delete(KEY).await.expect("all is well");
    stage.add_newcomer().await?;
    stage.until_whole().await?;
    let bucket = create(stage).await;
    let client = stage.client(READER).in_bucket(bucket.clone());
    client.delete(KEY).await.expect("all is well");
    // There is then nothing that D should have copied.
    sleep(stage.layout.upkeep.seal_every * 8).await;
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    let apart = [A, B, C, READER].map(|node| stage.cut(node, [REGISTRY, WRITER, D]));
    let (partition, from, to) = (PARTITION, stage.disk(C).id, stage.disk(D));
    if news != News::WithNoMove {
        let began = propose(stage, Change::StartMove { partition, from, to: to.id }).await;
        let sources = [A, B, C].iter().map(|&node| stage.disk(node).id).collect();
        let synced =
            vec![Synced { partition, began, sources, grade: Grade::Synced, seal: Epoch(0) }];
        let Disk { id: disk, opened_at, stamp, .. } = to;
        propose(stage, Change::FinishRound { disk, opened_at, stamp, synced }).await;
    }
    let closing = propose(stage, Change::CloseBucket { bucket: bucket.id }).await;
    propose(stage, Change::RemoveBucket { bucket: bucket.id, closing }).await;
    if news == News::AfterASeal {
        stage_a_later_floor(stage, D).await;
    }
    [A, B, C].into_iter().for_each(|node| stage_a_later_report(stage, node));
    let images = Vec::from_iter(losers.iter().map(|&node| (node, stage.snapshot(node))));
    let value = client.put(KEY, 100).await.expect("puts need no registry");
    if losers.len() > 1 {
        // The third must have flushed it too.
        sleep(ms(100)).await;
    }
    for (node, image) in images {
        stage.roll_back(node, 0, image);
        stage.machine(node).start();
    }
    if news == News::AfterAPowerCut {
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
    }
    let is_late = |node: &NodeId| {
        matches!(news, News::BeforeTheirReports | News::WithNoMove) && !losers.contains(node)
    };
    let hold_reports = |node| stage.hold(node, [REGISTRY], "Reports");
    let unchecked = Vec::from_iter([A, B, C].into_iter().filter(is_late).map(hold_reports));
    drop(apart);
    if !unchecked.is_empty() {
        // So that A makes a round, which raises its stamp.
        propose(stage, Change::MarkBehind { disk: stage.disk(A).id, partition }).await;
        sleep(stage.layout.config.sweep_every * 2).await;
    }
    drop(unchecked);
    expect_revival(stage, bucket.id, value).await?;
    expect_only_errors_and_remove(stage, bucket.id, A).await
}

#[test]
fn they_keep_that_put_if_one_of_them_had_moved_out() {
    holds(async |stage| put_after_a_move(&stage, &[], News::FromTheRegistry).await);
}

/// One member is left with it. Unlike one that has only missed a delete, it has gone back.
#[test]
fn they_keep_that_put_if_one_had_moved_out_and_another_loses_its_copy() {
    for news in [News::FromTheRegistry, News::AfterAPowerCut, News::AfterASeal] {
        holds(async move |stage| put_after_a_move(&stage, &[B], news).await);
    }
}

#[test]
fn they_keep_that_put_if_its_last_copy_is_on_a_member() {
    for news in [News::FromTheRegistry, News::BeforeTheirReports, News::AfterASeal] {
        holds(async move |stage| put_after_a_move(&stage, &[B, C], news).await);
    }
}

#[test]
fn they_keep_that_put_if_its_last_copy_is_on_the_one_that_had_moved_out() {
    for news in [News::FromTheRegistry, News::BeforeTheirReports, News::AfterASeal] {
        holds(async move |stage| put_after_a_move(&stage, &[A, B], news).await);
    }
}

/// A and B catch up from C before it is found to have gone back, so their partition is never in doubt.
#[test]
fn they_keep_that_put_if_two_lose_their_copies_before_the_third_is_found_out() {
    holds(async |stage| put_after_a_move(&stage, &[A, B], News::WithNoMove).await);
}

/// The same in a bucket that is not removed, where the floor has passed the epoch of the put.
/// There the two copy it back as they catch up.
#[test]
fn they_keep_a_put_below_the_floor_if_two_lose_their_copies() {
    holds_uncached(async |stage| {
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        let apart = [A, B, C, READER].map(|node| stage.cut(node, [REGISTRY, WRITER]));
        propose(&stage, Change::Ratify { through: stage.map().epoch() }).await;
        stage_a_later_floor(&stage, C).await;
        [A, B, C].into_iter().for_each(|node| stage_a_later_report(&stage, node));
        let images = [A, B].map(|node| (node, stage.snapshot(node)));
        let value = stage.client(READER).put("late", 100).await.expect("puts need no registry");
        sleep(ms(100)).await;
        for (node, image) in images {
            stage.roll_back(node, 0, image);
            stage.machine(node).start();
        }
        let unchecked = stage.hold(C, [REGISTRY], "Reports");
        drop(apart);
        sleep(stage.layout.config.sweep_every * 2).await;
        drop(unchecked);
        sleep(stage.layout.config.sweep_every * 2).await;
        assert!([A, B, C].iter().all(|&it| stage.disk(it).rolled_back_at > Epoch(0)));
        assert_eq!(stage.client(READER).get("late").await, Ok(Some(value)));
        Ok(())
    });
}

/// As if A and B had settled a seal with a `third`, and all but D were then turned back to where they are.
async fn stage_a_later_floor(stage: &Stage, third: NodeId) {
    let (partition, seal) = (PARTITION, stage.map().epoch());
    let began = propose(stage, Change::Seal { partition, seal }).await;
    for node in [A, B, third] {
        let peers = [A, B, third].into_iter().filter(|&it| it != node);
        let sources = peers.map(|it| stage.disk(it).id).collect();
        let synced = vec![Synced { partition, began, sources, grade: Grade::Synced, seal }];
        let Disk { id: disk, opened_at, stamp, .. } = stage.disk(node);
        let stamp = stamp + u64::from(node != D);
        propose(stage, Change::FinishRound { disk, opened_at, stamp, synced }).await;
    }
    assert_eq!(stage.map().partition(partition).expect("it is placed").floor, seal);
}

/// As if `node` had gone on, and was then turned back to where it is.
pub fn stage_a_later_report(stage: &Stage, node: NodeId) {
    let last = stage.registry.backup().reports(Some(node)).pop().expect("it has reported");
    let mut report = NodeReport::decode(&last.body).expect("it is intact");
    report.disks[0].flush_count += 1000;
    let (replacing, body) = (Some(last.revision), Some(report.encode()));
    stage.registry.execute(Call::Report { node, replacing, body }).expect("it is up");
}

/// C is cut off just after a put, and misses its delete and the removal. It `is_lost`, or else turned back.
async fn remove_after_a_put_to_c(stage: &Stage, is_lost: bool) -> Played {
    stage.add_newcomer().await?;
    stage.until_whole().await?;
    let bucket = create(stage).await;
    let unreported = stage.cut(C, [REGISTRY]);
    put_into(stage, &bucket).await;
    sleep(ms(100)).await;
    let away = stage.isolate(C);
    let client = stage.client(WRITER).in_bucket(bucket.clone());
    client.delete(KEY).await.expect("two members are well");
    client.remove_bucket().await.expect("it is empty");
    match is_lost {
        true => stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?,
        false => stage_a_later_report(stage, C),
    }
    drop((unreported, away));
    sleep(stage.layout.config.sweep_every * 2).await;
    match stage.map().bucket(bucket.id) {
        None => Ok(()),
        Some(_) => Err(Violation("its removal was undone".into())),
    }
}

#[test]
fn a_member_that_was_cut_off_after_a_put_and_declared_lost_revives_no_bucket() {
    holds(async |stage| remove_after_a_put_to_c(&stage, true).await);
}

/// Nothing shows whether it missed a delete, or went back and took the put afterwards.
#[test]
fn a_lost_disk_hands_over_its_object_of_a_removed_bucket() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        let value = client.put(KEY, 100).await.expect("all is well");
        stage.let_reports_pass().await;
        miss_a_removal(&stage, &bucket, 0).await;
        stage.add_newcomer().await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
        stage.until_whole().await?;
        let name = key::object(&bucket, KEY).expect("it is short");
        let has_it =
            |node| stage.drive(&stage.disk(node)).contents().autopsy().stat(&name).is_some();
        until("the tombstones are dropped", || ![A, B, D].into_iter().any(has_it)).await?;
        stage.machine(C).start();
        expect_revival(&stage, bucket.id, value).await
    });
}

/// D takes C's seat after the put. A then misses the delete and the removal, or is restored to before them.
#[test]
fn an_earlier_move_does_not_have_one_member_revive_a_bucket() {
    for is_restored in [false, true] {
        holds(async move |stage| {
            let bucket = create(&stage).await;
            put_into(&stage, &bucket).await;
            stage.add_newcomer().await?;
            stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
            stage.until_whole().await?;
            stage.raise_the_floor().await?;
            let image = stage.snapshot(A);
            if !is_restored {
                stage.machine(A).crash(Crash::Power);
            }
            let client = stage.client(WRITER).in_bucket(bucket.clone());
            client.delete(KEY).await.expect("two members are well");
            client.remove_bucket().await.expect("it is empty");
            if is_restored {
                stage.let_reports_pass().await;
                stage.roll_back(A, 0, image);
            }
            stage.machine(A).start();
            stage.until_whole().await?;
            sleep(stage.layout.config.sweep_every * 2).await;
            assert_eq!(stage.map().bucket(bucket.id), None, "its removal was undone");
            Ok(())
        });
    }
}

#[test]
fn one_member_that_is_turned_back_to_just_after_a_put_revives_no_bucket() {
    holds(async |stage| remove_after_a_put_to_c(&stage, false).await);
}

/// Nothing is restored. C is cut off just after a put, and misses its delete and the removal.
#[test]
fn a_member_that_was_only_cut_off_after_a_put_revives_no_bucket() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        put_into(&stage, &bucket).await;
        let away = stage.isolate(C);
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        client.delete(KEY).await.expect("two members are well");
        client.remove_bucket().await.expect("it is empty");
        drop(away);
        stage.until_whole().await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        let replica = stage.machine(C).replicas().remove(0);
        let name = key::object(&bucket, KEY).expect("it is short");
        let stat = stage.machine(C).perform(move |_| replica.store.stat(name)).await;
        let is_deleted = |it: Option<cairn_store::Stat>| it.is_none_or(|it| it.object.is_none());
        assert_eq!(stat.map(|it| it.map(is_deleted)), Some(Ok(true)), "it is never deleted");
        assert_eq!(stage.map().bucket(bucket.id), None, "its removal was undone");
        Ok(())
    });
}

/// A rebuilt map has no digest from before, and every count on the disks has passed the map's.
#[test]
fn a_registry_from_after_a_rebuild_and_a_removal_does_not_erase_what_another_history_put() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        let (earlier, images) = (Backup::of(&stage).await, [A, B, C].map(|it| stage.snapshot(it)));
        Backup::of(&stage).await.rebuild(&stage).await?;
        stage.until_whole().await?;
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        client.remove_bucket().await.expect("it is empty");
        let removed = Backup::of(&stage).await;

        earlier.restore(&stage);
        [A, B, C].into_iter().zip(images).for_each(|(node, it)| stage.roll_back(node, 0, it));
        for _ in 0..4 {
            stage.machines().iter().for_each(|machine| stage.restart(machine.id));
            stage.until_whole().await?;
            for _ in 0..10 {
                put_into(&stage, &bucket).await;
            }
        }
        let value = client.put(KEY, 100).await.expect("all is well");

        removed.restore(&stage);
        stage.machines().iter().for_each(|machine| machine.start());
        // They have missed its roll call, and only another can show that nobody else has written.
        until("all have diverged", || {
            crate::recovery::two_histories::diverged(&stage) == [A, B, C]
        })
        .await?;
        stage.order(REBUILD).await?;
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        sleep(ms(10_000)).await;
        stage.operate(READER, Operation::AcceptSurvivors).await.ok();
        expect_revival(&stage, bucket.id, value).await
    });
}

/// A runs through two restores and a rebuild, and is no member in the history that removed the bucket.
#[test]
fn a_former_member_does_not_erase_what_another_history_put_into_a_removed_bucket() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        let seated = stage.holders(KEY);
        let (kept, restored): (Vec<_>, Vec<_>) =
            [A, B, C, D].into_iter().partition(|&it| stage.disk(it).id == seated[0]);
        let images = || restored.iter().map(|&it| (it, stage.snapshot(it))).collect::<Vec<_>>();
        let (earlier, before) = (Backup::of(&stage).await, images());
        let away = stage.isolate(kept[0]);
        stage.give_up(kept[0]).await?;
        until("it has left", || !stage.holders(KEY).contains(&seated[0])).await?;
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        client.remove_bucket().await.expect("it is empty");
        let (removed, after) = (Backup::of(&stage).await, images());

        earlier.turn_back_but_for(&stage, &kept);
        before.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        drop(away);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.until_whole().await?;
        let value = client.put(KEY, 100).await.expect("all is well");

        Backup { registry: State::default(), ..removed }.restore_but_for(&stage, &kept);
        after.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        expect_revival(&stage, bucket.id, value).await
    });
}

/// A has decided to revive the bucket, and is cut off while B does so and a client removes it again.
#[test]
fn a_late_revival_does_not_undo_a_later_removal() {
    holds(async |stage| {
        let revivals = [A, B].map(|node| stage.hold_change(node, "ReviveBucket"));
        let (bucket, _) = outdate_a_removal(&stage, Twist::None).await?;
        stage.until_caught(&revivals[0], 1).await?;
        let away = stage.isolate(A);
        drop(revivals);
        until("B has revived it", || stage.map().bucket(bucket).is_some()).await?;
        let without = vec![stage.map().node(A).expect("it has joined").name.clone()];
        stage.order(Operation::RebuildRegistry { without, with: Vec::new() }).await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        let back = stage.map().bucket(bucket).expect("it is back").clone();
        let client = stage.client(WRITER).in_bucket(back);
        until_nothing(async || {
            sleep(ms(1000)).await;
            stage.operate(READER, Operation::AcceptSurvivors).await.ok();
            client.delete(KEY).await.ok();
            client.remove_bucket().await.err().map(|error| error.to_string())
        })
        .await?;
        let late = stage.hold_change(A, "ReviveBucket");
        let deaf = stage.network.hold(|it| it.from == A && !(it.text)().contains("ReviveBucket"));
        drop(away);
        stage.until_caught(&late, 1).await?;
        late.release();
        deaf.release();
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        assert!(stage.map().bucket(bucket).is_none(), "its removal was undone");
        Ok(())
    });
}

/// In one history, a disk that has an object of a removed bucket has only missed its delete.
#[test]
fn a_disk_that_was_away_does_not_revive_a_bucket_that_was_removed_after_a_rebuild() {
    holds(async |stage| {
        let bucket = create(&stage).await;
        put_into(&stage, &bucket).await;
        Backup::of(&stage).await.rebuild(&stage).await?;
        stage.until_whole().await?;
        stage.machine(C).crash(Crash::Power);
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        client.delete(KEY).await.expect("two members are well");
        client.remove_bucket().await.expect("it is empty");
        stage.machine(C).start();
        stage.until_whole().await?;
        assert_eq!(stage.map().bucket(bucket.id), None);
        Ok(())
    });
}

/// Neither is answered, as most nodes are away. Both are in force.
#[test]
fn a_withdrawal_and_a_revocation_need_only_the_registry() {
    holds(async |stage| {
        give_privileges(&stage).await;
        [A, B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        stage.restart(WRITER);
        until("it has started", || stage.machine(WRITER).host().is_some()).await?;
        let made = async |change, is_made: fn(Option<&Arc<AccessKey>>) -> bool| {
            let seen = until("it is in force", || is_made(stage.map().access_key("app")));
            match select(pin!(seen), pin!(reshape(&stage, change))).await {
                futures::future::Either::Left((seen, _)) => seen,
                _ => Err(Violation("it was answered without most nodes".into())),
            }
        };
        made(grant(Grant::Creation(false)), |key| key.is_some_and(|it| !it.creates_buckets))
            .await?;
        made(Change::RemoveAccessKey { id: "app".into() }, |key| key.is_none()).await
    });
}

/// The rules change again before each call for vows is answered, so the catalog is never all ratified.
#[test]
fn a_key_is_revoked_while_its_holder_keeps_changing_cors_rules() {
    holds(async |stage| {
        let bucket = give_privileges(&stage).await.id;
        let hold_vows = || stage.network.hold(|it| (it.text)().starts_with("Vow"));
        let flood = async {
            let mut vows = hold_vows();
            for number in 0u32.. {
                sleep(ms(20)).await;
                let change =
                    Change::Configure { bucket, setting: Setting::Cors(number.to_string().into()) };
                let reader = stage.machine(READER);
                let made = reader.perform(async |host| host.node().propose(change).await).await;
                made.expect("it runs").expect("the registry is well");
                std::mem::replace(&mut vows, hold_vows()).release();
            }
        };
        let revocation = async {
            sleep(ms(100)).await;
            reshape(&stage, Change::RemoveAccessKey { id: "app".into() }).await;
        };
        select(pin!(flood), pin!(revocation)).await;
        Ok(())
    });
}

/// Only C still has the value, and the others have dropped its tombstone in a purge.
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
        stage.order(Operation::PurgeBucket(bucket.id)).await?;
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
