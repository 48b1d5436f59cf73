//! A newest version that is damaged, disputed or in doubt is an error, and is never skipped.

use cairn_cluster::Operation;
use cairn_map::Level;
use cairn_map::registry::State;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, until};

use super::*;
use crate::operation::upgrades::{raise, restart_as};
use crate::recovery::forgotten_floors::{folders, go_back};

/// Flips a bit in the version of 200 bytes that `node` took last.
pub fn rot_newest(stage: &Stage, node: NodeId) {
    let drive = stage.machine(node).drives().remove(0);
    let store = drive.contents().autopsy();
    let entries = store.entries.iter().filter(|(it, _)| key::null_of(it) == stage.store_key(KEY));
    let newest = entries.map(|it| it.1).max_by_key(|it| it.version).and_then(|it| it.object);
    let copy = newest.filter(|it| it.size_bytes == 200).expect("the put reached it");
    drive.disk().flip_bit(copy.position + 100);
}

#[test]
fn a_newest_version_with_no_good_copy_is_an_error_until_it_is_deleted_by_id() {
    holds_once_enabled(async |stage| {
        let (older, newer) = (stage.add().await, stage.add().await);
        sleep(ms(100)).await;
        [A, B, C].into_iter().for_each(|node| rot_newest(&stage, node));
        stage.probe().await;
        assert_eq!(stage.current().await, Err(Error::Damaged));
        assert_eq!(stage.by_id(newer.id).await, Err(Error::Damaged));
        assert_eq!(stage.by_id(older.id).await, Ok(Some(older.value)));
        stage.erase(newer.id).await;
        assert_eq!(stage.current().await, Ok(Some(older.value)));
        stage.until_whole().await
    });
}

#[test]
fn the_scrub_repairs_a_version_that_is_not_current() {
    holds_once_enabled(async |stage| {
        let older = stage.add().await;
        sleep(ms(100)).await;
        [A, B].into_iter().for_each(|node| rot_newest(&stage, node));
        stage.add().await;
        stage.order(Operation::Scrub).await?;
        let register = key::register(&stage.store_key(KEY), older.id);
        let is_good = |&node: &NodeId| {
            stage.machine(node).drives()[0].contents().autopsy().read(&register).is_some()
        };
        until("both are repaired", || [A, B].iter().all(is_good)).await
    });
}

#[test]
fn a_failed_put_that_rots_on_its_one_disk_does_not_hide_the_version_before() {
    holds_once_enabled(async |stage| {
        let kept = stage.add().await;
        drop(stage.fail_put([B, C]).await);
        rot_newest(&stage, A);
        stage.order(Operation::Scrub).await?;
        stage.probe().await;
        stage.until_whole().await?;
        assert_eq!(stage.listed().await, Ok(vec![kept.id, VersionId::Null]));
        stage.until_current(Ok(Some(kept.value))).await
    });
}

/// With versioning suspended, a put reaches only A and rots there.
async fn rot_a_failed_null_version(stage: &Stage) -> Played {
    stage.set_mode(Versioning::Suspended).await;
    drop(stage.fail_put([B, C]).await);
    rot_newest(stage, A);
    stage.order(Operation::Scrub).await?;
    sleep(ms(3000)).await;
    stage.probe().await;
    Ok(())
}

#[test]
fn a_failed_null_version_that_rots_does_not_lift_the_old_one_above_later_versions() {
    needs(Rule::NullIsNotLifted, async |stage| {
        let (null, kept) = (stage.current().await, stage.add().await);
        rot_a_failed_null_version(&stage).await?;
        stage.until_current(Ok(Some(kept.value))).await?;
        stage.until_whole().await?;
        assert_eq!(stage.by_id(VersionId::Null).await, null);
        assert_eq!(stage.listed().await, Ok(vec![kept.id, VersionId::Null]));
        stage.erase(kept.id).await;
        stage.until_current(null).await
    });
}

#[test]
fn nor_does_it_bring_back_a_deleted_key_and_a_later_put_is_current() {
    holds_once_enabled(async |stage| {
        stage.client(WRITER).delete(KEY).await.expect("all is well");
        let before = stage.listed().await;
        rot_a_failed_null_version(&stage).await?;
        stage.until_current(Ok(None)).await?;
        stage.until_whole().await?;
        assert_eq!(stage.listed().await, before);
        let later = stage.client(READER).put_if(KEY, 300, stage.unchanged().await).await;
        stage.until_current(Ok(Some(later.expect("all is well")))).await
    });
}

#[test]
fn a_null_marker_keeps_its_place_between_two_versions_if_a_failed_put_rots_over_it() {
    holds_once_enabled(async |stage| {
        let older = stage.add().await;
        stage.set_mode(Versioning::Suspended).await;
        stage.client(WRITER).delete(KEY).await.expect("all is well");
        stage.set_mode(Versioning::Enabled).await;
        let newer = stage.add().await;
        rot_a_failed_null_version(&stage).await?;
        stage.until_current(Ok(Some(newer.value))).await?;
        stage.until_whole().await?;
        assert_eq!(stage.listed().await, Ok(vec![newer.id, VersionId::Null, older.id]));
        stage.erase(newer.id).await;
        assert_eq!(stage.current().await, Ok(None));
        stage.erase(VersionId::Null).await;
        stage.until_current(Ok(Some(older.value))).await
    });
}

#[test]
fn until_the_level_is_raised_the_healthy_disks_keep_a_null_version_beneath_a_rotten_failed_put() {
    let before_the_upgrade = |layout: &mut Layout| {
        with_versions(layout);
        layout.first_level = Level::BUCKET_TAGS;
    };
    let scene = async |stage: Stage| {
        let (null, kept) = (stage.current().await, stage.add().await);
        rot_a_failed_null_version(&stage).await?;
        for node in [B, C] {
            let store = stage.machine(node).drives()[0].contents().autopsy();
            assert!(store.read(&stage.store_key(KEY)).is_some(), "{node} has given it up");
            assert_eq!(store.stat(&stage.store_key(KEY)).map(|it| it.version.step), Some(0));
        }
        let address = Address { name: KEY, version_id: Some(VersionId::Null) };
        assert_eq!(stage.client(READER).get_salvaged(address).await, null);
        for node in [A, B, C] {
            restart_as(&stage, node, Level::LATEST).await;
        }
        raise(&stage).await?;
        stage.until_current(Ok(Some(kept.value))).await?;
        stage.until_whole().await?;
        assert_eq!(stage.by_id(VersionId::Null).await, null);
        Ok(())
    };
    holds_with(before_the_upgrade, enabled(scene));
}

#[test]
fn in_a_doubt_only_a_version_that_was_put_since_is_current_and_deleting_it_uncovers_no_older() {
    holds_once_enabled(async |stage| {
        let older = stage.add().await;
        let away = stage.isolate(C);
        let lost = stage.add().await;
        stage.wipe_a_and_b();
        drop(away);
        stage.until_current(Err(Error::PossiblyStale)).await?;
        assert_eq!(stage.by_id(lost.id).await, Err(Error::PossiblyStale));
        assert_eq!(stage.listed().await, Err(Error::PossiblyStale));

        let since = stage.add().await;
        assert_eq!(stage.current().await, Ok(Some(since.value)));
        stage.erase(since.id).await;
        assert_eq!(stage.current().await, Err(Error::PossiblyStale));

        stage.order(Operation::AcceptSurvivors).await?;
        stage.until_current(Ok(Some(older.value))).await
    });
}

#[test]
fn a_deleted_version_that_returns_from_below_a_forgotten_floor_is_disputed_and_not_skipped() {
    is_disputed_when_it_returns(async |stage| stage.add().await.id);
}

/// The history would refuse a second delete that said that it had found it.
#[test]
fn so_is_a_deleted_marker_and_no_delete_says_that_it_was_there() {
    is_disputed_when_it_returns(async |stage| {
        let writer = stage.client(WRITER);
        writer.delete(KEY).await.expect("all is well");
        writer.known_ids(KEY).pop().expect("it has versions")
    });
}

fn is_disputed_when_it_returns(
    add: impl AsyncFn(&Stage) -> cairn_cluster::VersionId + Copy + Send + Sync + 'static,
) {
    let with_usual_seals = |layout: &mut Layout| layout.has_versions = true;
    let scene = async move |stage: Stage| {
        stage.add_newcomer().await?;
        let (older, deleted) = (stage.add().await, add(&stage).await);
        let (folders, replaced) = (folders(&stage).await, stage.disk(A).id);
        stage.machine(A).crash(Crash::Power);
        stage.give_up(A).await?;
        until("A is replaced", || !stage.holders(KEY).contains(&replaced)).await?;
        stage.erase(deleted).await;
        stage.raise_the_floor().await?;
        let register = key::register(&stage.store_key(KEY), deleted);
        let lacks_it = |&node: &NodeId| {
            stage.machine(node).drives()[0].contents().autopsy().stat(&register).is_none()
        };
        until("its tombstone is dropped", || [B, C, D].iter().all(lacks_it)).await?;

        go_back(&stage, State::default(), &folders);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.until_whole().await?;
        assert_eq!(stage.current().await, Err(Error::PossiblyStale));
        assert_eq!(stage.by_id(deleted).await, Err(Error::PossiblyStale));
        assert_eq!(stage.by_id(older.id).await, Ok(Some(older.value)));
        stage.erase(deleted).await;
        stage.until_current(Ok(Some(older.value))).await
    };
    holds_with(with_usual_seals, enabled(scene));
}

#[test]
fn every_version_and_marker_outlasts_the_replacement_of_all_three_disks() {
    holds_once_enabled(async |stage| {
        let versions = [stage.add().await, stage.add().await, stage.add().await];
        stage.client(WRITER).delete(KEY).await.expect("all is well");
        stage.erase(versions[1].id).await;
        let before = stage.listed().await.expect("all is well");
        for node in [A, B, C] {
            stage.wipe(node);
            sleep(ms(1000)).await;
            stage.until_whole().await?;
        }
        assert_eq!((before.len(), stage.listed().await), (4, Ok(before)));
        assert_eq!(stage.by_id(versions[0].id).await, Ok(Some(versions[0].value)));
        Ok(())
    });
}

#[test]
fn a_lone_member_serves_settled_versions_and_their_listing() {
    holds_once_enabled(async |stage| {
        let (older, current) = (stage.add().await, stage.add().await);
        cairn_sim::cluster::machinery::executor::sleep(stage.layout.upkeep.seal_every * 2).await;
        [A, B].into_iter().for_each(|node| stage.machine(node).die());
        assert_eq!(stage.current().await, Ok(Some(current.value)));
        assert_eq!(stage.by_id(older.id).await, Ok(Some(older.value)));
        assert_eq!(stage.listed().await, Ok(vec![current.id, older.id, VersionId::Null]));
        Ok(())
    });
}

/// The failed write cannot be made void, as that takes the bytes.
#[test]
fn a_rotten_version_can_be_deleted_though_a_change_of_its_tags_reached_one_disk() {
    holds_once_enabled(async |stage| {
        let kept = stage.add().await;
        let unheard = (stage.cut(A, [B, C]), stage.hold_for(kept.id, [B, C], "Commit"));
        assert!(stage.client(WRITER).hanging_up_after(ms(200)).set_tags(KEY).await.is_err());
        stage.restart(WRITER);
        [A, B, C].into_iter().for_each(|node| rot_newest(&stage, node));
        drop(unheard);
        stage.order(Operation::Scrub).await?;
        sleep(ms(5000)).await;
        stage.erase(kept.id).await;
        assert_eq!(stage.by_id(kept.id).await, Ok(None));
        Ok(())
    });
}
