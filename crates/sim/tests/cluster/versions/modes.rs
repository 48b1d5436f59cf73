//! Enabling and suspending, against nodes with old maps, late writes and restores.

use std::pin::pin;
use std::time::Duration;

use cairn_sim::Violation;
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Cut, Excuse, until};
use cairn_store::Key;
use futures::future::{Either, join_all, select};

use super::*;
use crate::buckets::catalogs::Backup;

impl Stage {
    /// Adds so many nodes that a change can be ratified without the members and the writer.
    pub(super) async fn outnumber_the_members(&self) -> Played {
        for _ in 0..5 {
            self.add_newcomer().await?;
        }
        self.until_whole().await?;
        sleep(ms(3000)).await;
        Ok(())
    }

    /// They and the writer then reach only each other.
    pub(super) fn cut_off_the_members(&self) -> [Cut; 4] {
        let unaware = [A, B, C, WRITER];
        let others = self.addresses().filter(|it| !unaware.contains(it));
        unaware.map(|node| self.cut(node, others.clone()))
    }
}

/// Every client here also names the bucket as it was at its creation.
#[test]
fn a_node_that_has_not_heard_of_a_change_of_mode_writes_in_the_new_one() {
    holds_with(with_versions, async |stage| {
        for mode in [Versioning::Enabled, Versioning::Suspended] {
            let unaware = stage.isolate(WRITER);
            stage.set_mode(mode).await;
            let _still = stage.cut(WRITER, [REGISTRY]);
            drop(unaware);
            stage.put().await?;
            let ids = stage.listed().await.expect("all is well");
            assert_eq!((ids.len(), ids[0] == VersionId::Null), (2, mode != Versioning::Enabled));
        }
        Ok(())
    });
}

#[test]
fn a_put_that_meets_a_change_of_mode_is_not_acknowledged_beneath_a_later_one() {
    holds_with_and_thanks_to(with_versions, Rule::NoResendAcrossModes, async |stage| {
        let commits = stage.hold(WRITER, [A, B, C], "Commit");
        let slow = stage.client(WRITER).put(KEY, 200);
        stage.until_caught(&commits, 3).await?;
        stage.set_mode(Versioning::Enabled).await;
        let later = stage.client(READER).put(KEY, 300).await.expect("all is well");
        stage.by_id(VersionId::Null).await.expect("all is well");
        commits.release();
        slow.await.ok();
        stage.until_current(Ok(Some(later))).await
    });
}

#[test]
fn enabling_is_not_acknowledged_while_a_partition_could_still_overwrite_in_place() {
    holds_with_and_thanks_to(with_versions, Rule::ModeBarrier, async |stage| {
        stage.outnumber_the_members().await?;
        let cuts = stage.cut_off_the_members();
        let hasty = |node| stage.client(node).hanging_up_after(ms(1200));
        hasty(READER).set_versioning(Versioning::Enabled).await.ok();
        hasty(WRITER).put(KEY, 200).await.ok();
        drop(cuts);
        stage.until_whole().await?;
        stage.set_mode(Versioning::Enabled).await;
        assert_ne!(stage.add().await.id, VersionId::Null);
        Ok(())
    });
}

#[test]
fn a_map_that_is_restored_to_before_the_enabling_serves_every_version() {
    holds_with(with_versions, async |stage| {
        let backup = Backup::of(&stage).await;
        stage.set_mode(Versioning::Enabled).await;
        let (older, newer) = (stage.add().await, stage.add().await);
        backup.rebuild(&stage).await?;
        stage.until_current(Ok(Some(newer.value))).await?;
        stage.until_whole().await?;
        let ids = vec![stage.add().await.id, newer.id, older.id, VersionId::Null];
        assert_eq!(stage.listed().await, Ok(ids));
        Ok(())
    });
}

/// Lets the drive of `node` flush until it has a version with an id, and nothing after that.
async fn stop_at_the_first_version(stage: &Stage, node: NodeId) {
    let drive = stage.machine(node).drives().remove(0);
    let is_version = |key: &Key| key::version_id(key) != VersionId::Null;
    while !drive.contents().autopsy().entries.keys().any(is_version) {
        sleep(Duration::from_micros(20)).await;
    }
    drive.delay_next_write(ms(500));
    drive.stick_flushes(ms(500));
}

/// The disks are still writing another bucket to their catalogs when the put comes.
#[test]
fn nor_does_it_serve_the_null_version_if_the_enabling_was_never_answered() {
    holds_with_and_thanks_to(with_versions, Rule::VersioningInCatalogs, async |stage| {
        let backup = Backup::of(&stage).await;
        for node in [A, B, C] {
            stage.machine(node).drives()[0].stick_flushes(ms(200));
        }
        drop(stage.client(WRITER).find_or_create_bucket("another"));
        sleep(ms(50)).await;
        drop(stage.client(READER).set_versioning(Versioning::Enabled));
        sleep(ms(50)).await;
        let stops = join_all([A, B, C].map(|node| stop_at_the_first_version(&stage, node)));
        let newer = match select(pin!(stage.add()), stops).await {
            Either::Left((newer, _)) => newer,
            Either::Right((_, put)) => put.await,
        };
        assert_ne!(newer.id, VersionId::Null);
        backup.rebuild(&stage).await?;
        stage.until_current(Ok(Some(newer.value))).await
    });
}

/// Versioning is enabled, and then all but the drive of `C` goes back to before that.
async fn put_after_all_but_one_drive_went_back(
    stage: &Stage,
    was_down: bool,
) -> Result<Kept, Violation> {
    let backup = Backup::of(stage).await;
    let images = [A, B].map(|node| (node, stage.snapshot(node)));
    if was_down {
        stage.machine(C).crash(Crash::Process);
        sleep(ms(1)).await;
    }
    stage.set_mode(Versioning::Enabled).await;
    sleep(ms(200)).await;
    images.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
    backup.rebuild(stage).await?;
    stage.until_whole().await?;
    Ok(stage.add().await)
}

#[test]
fn a_mode_is_forgotten_only_if_every_drive_that_flushed_it_goes_back() {
    for was_down in [false, true] {
        let counters = holds_with(with_versions, async move |stage| {
            let put = put_after_all_but_one_drive_went_back(&stage, was_down).await?;
            assert_eq!(put.id == VersionId::Null, was_down);
            Ok(())
        });
        assert_eq!(counters.get(Excuse::LostWithoutRecord.counter()) > 0, was_down);
    }
}

/// What counts is whether a drive has the mode, and not how often it has flushed.
#[test]
fn a_mode_is_forgotten_if_a_drive_goes_forward_to_before_it() {
    let counters = holds_with(with_versions, async |stage| {
        let oldest = stage.snapshot(C);
        for _ in 0..100 {
            stage.put().await?;
        }
        let backup = Backup::of(&stage).await;
        let images = [A, B, C].map(|node| (node, stage.snapshot(node)));
        stage.machine(C).crash(Crash::Power);
        stage.bring_back(C, oldest);
        until("C serves", || stage.replica(&stage.disk(C)).is_some()).await?;
        stage.set_mode(Versioning::Enabled).await;
        images.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        backup.rebuild(&stage).await?;
        stage.until_whole().await?;
        assert_eq!(stage.add().await.id, VersionId::Null);
        Ok(())
    });
    assert!(counters.get(Excuse::LostWithoutRecord.counter()) > 0, "{counters}");
}

/// The oracle's excuse for that must not cover a drive that has the mode and is not listened to.
#[test]
fn a_mode_that_one_drive_still_has_is_not_excused() {
    holds_with_and_thanks_to(with_versions, Rule::Catalogs, async |stage| {
        put_after_all_but_one_drive_went_back(&stage, false).await.map(drop)
    });
}
