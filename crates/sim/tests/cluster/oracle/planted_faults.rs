//! The oracle itself: a wrong answer or an erasure is planted just beside an excuse, and is caught.

use cairn_bench::history::Condition;
use cairn_cluster::key::{self, Kind, Parsed};
use cairn_cluster::{ObjectInfo, Operation};
use cairn_disk::{Image, Priority};
use cairn_map::registry::State;
use cairn_map::{Change, Loss, NodeId};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Message, trace};
use cairn_sim::cluster::{
    Crash, Layout, Value, check_acknowledgement, is_beyond_repair, ms, until, until_nothing,
};
use cairn_store::{Birth, Header, Key, Span, Version};

use crate::hand_over::handing_over::{leave_with_a_block_each, leave_with_a_put, rot_byte};
use crate::hand_over::returning_disks::make_unreadable_at_a;
use crate::oracle::excuses::{
    drop_a_failed_put_beside_harmed_drives, fail_a_delete_and_read_it,
    pass_over_a_put_that_awaited_a_harmed_member, undo, undo_a_put, wreck,
};
use crate::regressions::{lose_a_put_that_may_have_been_acknowledged, rot_at};
use crate::stage::*;

fn as_in_production(layout: &mut Layout) {
    (layout.config.cache_bytes, layout.formats_unasked) = (0, false);
}

/// The scene passes as it is, and fails with `words` once it is told to plant its fault.
pub fn is_caught(words: &str, scene: impl AsyncFn(Stage, bool) -> Played + Copy + Sync + 'static) {
    holds_with(as_in_production, async move |stage| scene(stage, false).await);
    let summary = play(as_in_production, async move |stage| scene(stage, true).await);
    let caught = summary.violations.iter().filter(|(_, Violation(it))| it.contains(words));
    // Now and then the cluster mends what was planted, or a drive does hide its last flush.
    assert!(caught.count() as u64 * 2 > summary.runs, "{summary}");
}

/// What `node` has of [`KEY`], once all that is under way has been flushed.
async fn object_at(stage: &Stage, node: NodeId) -> Option<ObjectInfo> {
    sleep(ms(100)).await;
    let autopsy = stage.machine(node).drives()[0].contents().autopsy();
    ObjectInfo::of(&autopsy.stat(&stage.store_key(KEY))?)
}

/// Enters a get that no node has answered.
fn make_up_an_answer(stage: &Stage, found: Option<ObjectInfo>) {
    let start = stage.history.begin_read(KEY);
    stage.history.read(READER, &stage.store_key(KEY), start, found.as_ref());
}

/// Has the store of `node` drop `key` for no reason.
pub async fn erase(stage: &Stage, node: NodeId, key: &Key) {
    let store = stage.machine(node).replicas()[0].store.clone();
    let stat = store.stat(key.clone()).await.expect("it is well").expect("it has the key");
    store.forget(key.clone(), stat.version).await.expect("it is well");
    store.flush().await.expect("it is well");
}

/// Has the store of `node` delete `key`, which nobody has asked for.
pub async fn plant_a_tombstone(stage: &Stage, node: NodeId, key: &Key) {
    let (store, epoch) = (stage.machine(node).replicas()[0].store.clone(), stage.map().epoch().0);
    let later = Version { epoch, born: Birth::new(epoch), counter: u64::MAX, ..Version::default() };
    store.delete(key.clone(), later).await.expect("it has room");
    store.flush().await.expect("it is well");
}

async fn delete(stage: &Stage) -> Played {
    stage.client(WRITER).delete(KEY).await.expect("all are well");
    Ok(())
}

/// Has the oracle count the drive of `node` as harmed, and changes none of its bytes.
pub fn touch(stage: &Stage, node: NodeId) {
    let same = stage.snapshot(node);
    stage.machine(node).drives()[0].disk().swap_medium(same);
}

/// A put that `rot_at` can find on every member.
async fn put_on_all(stage: &Stage) -> Played {
    stage.client(WRITER).put(KEY, 200).await.expect("all are well");
    sleep(ms(100)).await;
    Ok(())
}

/// Gives the key of its record.
async fn begin_an_upload(stage: &Stage) -> Key {
    stage.client(WRITER).create_upload(KEY, 100).await.expect("all are well");
    sleep(ms(100)).await;
    // An autopsy would draw the oracle's eye to it.
    let page = stage.machine(A).replicas()[0].store.scan(Key::new(), None, 64).await;
    let mut keys = page.expect("it is well").entries.into_iter().map(|(key, _)| key);
    let is_record = |key: &Key| Parsed::of(key).is_some_and(|it| it.kind == Kind::Upload);
    keys.find(is_record).expect("it was flushed")
}

#[test]
fn two_machines_that_go_back_with_the_registry_are_not_the_third_limit() {
    is_caught("is not linearizable", async |stage, plants| {
        let (old, registry) = (object_at(&stage, A).await, stage.registry.backup());
        undo_a_put(&stage, &[A, B], false).await?;
        stage.registry.restore(registry);
        let _away = stage.isolate(C);
        stage.probe().await;
        if plants {
            make_up_an_answer(&stage, old);
        }
        Ok(())
    });
}

#[test]
fn a_lost_delete_does_not_excuse_a_404_after_a_later_value_was_read() {
    is_caught("is not linearizable", async |stage, plants| {
        undo(&stage, &[A, B, C], false, delete(&stage)).await?;
        stage.probe().await;
        let _commits = stage.hold(WRITER, [B, C], "Commit");
        assert!(stage.client(WRITER).hanging_up_after(ms(500)).put(KEY, 200).await.is_err());
        let _cut = stage.cut(READER, [C]);
        let found = stage.client(READER).get(KEY).await.expect("two answer");
        assert_eq!(found.map(|it| it.size_bytes), Some(200));
        if plants {
            make_up_an_answer(&stage, None);
        }
        Ok(())
    });
}

/// The conditional put sorts below the lost delete.
#[test]
fn nor_after_a_conditional_put_was_acknowledged() {
    is_caught("is not linearizable", async |stage, plants| {
        undo(&stage, &[A, B, C], false, delete(&stage)).await?;
        stage.probe().await;
        stage.client(WRITER).put_if(KEY, 200, Condition::Present).await.expect("all are well");
        if plants {
            make_up_an_answer(&stage, None);
        }
        Ok(())
    });
}

/// Only the 404 tells of the delete. A and B were harmed before they flushed it, and A restarts with it.
#[test]
fn a_404_does_not_lapse_with_a_delete_that_harmed_drives_are_only_supposed_to_have_lost() {
    is_caught("is not linearizable", async |stage, plants| {
        let old = object_at(&stage, A).await;
        [A, B].into_iter().for_each(|node| touch(&stage, node));
        fail_a_delete_and_read_it(&stage).await;
        stage.restart(A);
        sleep(ms(10)).await;
        if plants {
            make_up_an_answer(&stage, old);
        }
        Ok(())
    });
}

/// A and B lose `write` unrecorded, and are believed while C is away. Then C gives it back to them.
/// Gives the object from before.
async fn lose_and_regain(
    stage: &Stage,
    write: impl Future<Output = Played>,
) -> Result<Option<ObjectInfo>, Violation> {
    let old = object_at(stage, A).await;
    let no_rounds = [A, B].map(|node| stage.cut(C, [node]));
    undo(stage, &[A, B], false, write).await?;
    let away = stage.isolate(C);
    stage.probe().await;
    drop((no_rounds, away));
    until_nothing(async || {
        let has_old = object_at(stage, A).await == old || object_at(stage, B).await == old;
        has_old.then(|| "the write is not back".into())
    })
    .await?;
    stage.until_whole().await.map(|()| old)
}

#[test]
fn a_lapsed_put_binds_again_once_it_is_back_and_has_been_read() {
    is_caught("went back on", async |stage, plants| {
        let old = lose_and_regain(&stage, stage.put()).await?;
        stage.probe().await;
        if plants {
            make_up_an_answer(&stage, old);
        }
        Ok(())
    });
}

#[test]
fn so_it_does_if_it_is_read_during_a_move() {
    is_caught("went back on", async |stage, plants| {
        let old = lose_and_regain(&stage, stage.put()).await?;
        let _rounds = stage.hold_rounds(D);
        stage.add_newcomer().await?;
        stage.order(Operation::Drain(vec![stage.disk(A).id])).await?;
        until("D is joining", || stage.disk(D).partitions.contains(PARTITION)).await?;
        stage.client(READER).get(KEY).await.expect("all are well");
        assert_eq!(stage.map().moving().count(), 1);
        if plants {
            make_up_an_answer(&stage, old);
        }
        Ok(())
    });
}

#[test]
fn so_it_does_for_a_condition() {
    is_caught("went back on", async |stage, plants| {
        lose_and_regain(&stage, stage.put()).await?;
        let found = stage.client(READER).get(KEY).await.expect("all are well");
        let Value { id, .. } = found.expect("it was put");
        if plants {
            let start = stage.history.begin_read(KEY);
            stage.history.unmet(READER, &stage.store_key(KEY), start, Condition::Is(id));
        }
        Ok(())
    });
}

#[test]
fn so_does_a_lapsed_delete() {
    is_caught("went back on", async |stage, plants| {
        let old = lose_and_regain(&stage, delete(&stage)).await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None));
        if plants {
            make_up_an_answer(&stage, old);
        }
        Ok(())
    });
}

#[test]
fn a_disk_that_was_declared_lost_is_not_given_up_for_an_absence_that_is_long_over() {
    is_caught("is not linearizable", async |stage, plants| {
        let old = object_at(&stage, A).await;
        let put_and_declare = async {
            stage.put().await?;
            stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
            let away = stage.isolate(C);
            sleep(ms(200)).await;
            drop(away);
            until("it is handed over", || trace::counted("lost-disk-redundant") > 0).await?;
            sleep(ms(5000)).await;
            Ok(())
        };
        undo(&stage, &[A], false, put_and_declare).await?;
        stage.wipe(B);
        sleep(ms(10)).await;
        if plants {
            make_up_an_answer(&stage, old);
        }
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn the_record_of_an_upload_may_not_be_erased() {
    is_caught("which the members lack", async |stage, plants| {
        let _missed = stage.cut(C, [A, B, WRITER]);
        let record = begin_an_upload(&stage).await;
        for node in [A, B].into_iter().filter(|_| plants) {
            erase(&stage, node, &record).await;
        }
        Ok(())
    });
}

#[test]
fn drives_that_were_harmed_and_hide_nothing_have_not_flushed_a_delete() {
    is_caught("which the members lack", async |stage, plants| {
        let record = begin_an_upload(&stage).await;
        let _apart = [stage.cut(A, [B, C]), stage.cut(B, [C])];
        plant_a_tombstone(&stage, A, &record).await;
        stage.roll_back(A, 0, Image::default());
        for node in [B, C] {
            let drive = stage.machine(node).drives().remove(0);
            let offset = drive.disk().random_written_offset().expect("it is formatted");
            let before = stage.snapshot(node);
            drive.disk().flip_bit(offset);
            drive.disk().swap_medium(before);
        }
        for node in [B, C].into_iter().filter(|_| plants) {
            erase(&stage, node, &record).await;
        }
        Ok(())
    });
}

#[test]
fn nor_have_drives_that_no_autopsy_can_open() {
    is_caught("which the members lack", async |stage, plants| {
        let record = begin_an_upload(&stage).await;
        let _apart = [stage.cut(A, [B, C]), stage.cut(B, [C])];
        let before = stage.snapshot(A);
        plant_a_tombstone(&stage, A, &record).await;
        stage.roll_back(A, 0, Image::default());
        [B, C].into_iter().for_each(|node| wreck(&stage, node));
        match plants {
            true => {
                erase(&stage, B, &record).await;
                erase(&stage, C, &record).await;
            }
            false => stage.bring_back(A, before),
        }
        Ok(())
    });
}

/// Nobody has sent that version. B and C are down by then, so their stores cannot be asked.
#[test]
fn harmed_drives_are_not_believed_to_have_flushed_whatever_is_acknowledged() {
    let summary = play(as_in_production, async |stage| {
        [B, C].into_iter().for_each(|node| touch(&stage, node));
        stage.put().await?;
        let put = object_at(&stage, A).await.expect("it was put").version;
        [B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        let version = Version { counter: put.counter + 1, ..put };
        check_acknowledgement(&stage, &stage.store_key(KEY), version);
        Ok(())
    });
    assert_eq!(summary.violations.len() as u64, summary.runs, "{summary}");
    assert!(summary.violations.iter().all(|it| it.1.0.contains("before two flushed")), "{summary}");
}

#[test]
fn a_bucket_that_has_come_back_in_doubt_keeps_what_is_put_into_it() {
    is_caught("has no mark, and lacks", async |stage, plants| {
        let bucket =
            stage.client(WRITER).find_or_create_bucket("albums").await.expect("all is well");
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        stage.let_reports_pass().await;
        let folders: Vec<_> = stage.machines().iter().map(|it| it.folder().files()).collect();
        client.remove_bucket().await.expect("it is empty");
        for (machine, files) in stage.machines().into_iter().zip(folders) {
            machine.crash(Crash::Power);
            machine.folder().replace(files);
        }
        stage.registry.restore(State::default());
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        stage.until_whole().await?;
        assert!(stage.map().bucket(bucket.id).is_some_and(|it| it.in_doubt));
        let back = stage.map().bucket(bucket.id).expect("it is back").clone();
        let client = client.in_bucket(back);
        until_nothing(async || Some(client.put(KEY, 100).await.err()?.to_string())).await?;
        stage.until_whole().await?;
        let _no_repair = stage.cut(A, [B, C]);
        if plants {
            erase(&stage, A, &key::object(&bucket, KEY).expect("it is short")).await;
        }
        sleep(ms(200)).await;
        Ok(())
    });
}

#[test]
fn a_put_that_is_seen_on_one_drive_may_not_be_dropped_once_it_has_been_read() {
    is_caught("which the members lack", async |stage, plants| {
        let key = stage.store_key("failed");
        let read_it = async || {
            let stat = stage.machine(A).drives()[0].contents().autopsy().stat(&key);
            let found = stat.as_ref().and_then(ObjectInfo::of).expect("A has it");
            if plants {
                stage.history.read(READER, &key, stage.history.begin_read("failed"), Some(&found));
            }
        };
        drop_a_failed_put_beside_harmed_drives(&stage, "failed", read_it).await
    });
}

/// That answer names no version, so the erasure passes. The next read does not.
#[test]
fn a_put_that_is_seen_on_one_drive_may_not_vanish_once_it_has_failed_a_condition() {
    is_caught("is not linearizable", async |stage, plants| {
        let refuse_a_creation = async || {
            if plants {
                let start = stage.history.begin_read("failed");
                stage.history.unmet(READER, &stage.store_key("failed"), start, Condition::Absent);
            }
        };
        drop_a_failed_put_beside_harmed_drives(&stage, "failed", refuse_a_creation).await?;
        assert_eq!(stage.client(READER).get("failed").await, Ok(None));
        Ok(())
    });
}

#[test]
fn a_put_that_the_third_member_lacks_may_not_be_passed_over_once_it_has_been_read() {
    is_caught("which the members lack", async |stage, plants| {
        let key = stage.store_key("failed");
        let read_it = async || {
            let stat = stage.machine(A).drives()[0].contents().autopsy().stat(&key);
            let found = stat.as_ref().and_then(ObjectInfo::of).expect("A has it");
            if plants {
                stage.history.read(READER, &key, stage.history.begin_read("failed"), Some(&found));
            }
        };
        pass_over_a_put_that_awaited_a_harmed_member(&stage, "failed", read_it).await
    });
}

/// C is wiped, and restored while its node is down. What is planted is that it was never wiped.
#[test]
fn a_disk_that_is_wrongly_reported_as_blank_still_has_the_write() {
    is_caught("has no mark, and lacks", async |stage, plants| {
        let put_and_report = async {
            put_on_all(&stage).await?;
            let with_the_put = stage.snapshot(C);
            stage.roll_back(C, 0, if plants { with_the_put.clone() } else { Image::default() });
            let report = Change::LoseDisk { disk: stage.disk(C).id, loss: Loss::Blank };
            stage.machine(WRITER).perform(async |it| it.node().propose(report).await.is_ok()).await;
            until("it is lost", || stage.disk(C).is_lost()).await?;
            stage.roll_back(C, 0, with_the_put);
            Ok(())
        };
        undo(&stage, &[A], false, put_and_report).await?;
        stage.wipe(B);
        stage.probe().await;
        Ok(())
    });
}

/// A has lost the put unnoticed and B on record, so only C's entry keeps the old value from being served.
#[test]
fn the_only_record_of_a_lost_put_may_not_be_erased() {
    is_caught("which the members lack", async |stage, plants| {
        let (before, _no_rounds) = (stage.snapshot(B), stage.cut(C, [A, B]));
        undo(&stage, &[A], false, put_on_all(&stage)).await?;
        stage.bring_back(B, before);
        until("B is on record", || !stage.disk(B).rolled_back.is_empty()).await?;
        rot_at(&stage, C).await;
        if plants {
            erase(&stage, C, &stage.store_key(KEY)).await;
            // Or the check of versions would notice first.
            stage.restart(C);
        }
        Ok(())
    });
}

#[test]
fn the_value_before_a_lost_put_may_be_neither_erased_nor_deleted() {
    for deletes in [false, true] {
        is_caught("which the members lack", async move |stage, plants| {
            lose_a_put_that_may_have_been_acknowledged(&stage).await?;
            sleep(ms(100)).await;
            // With two harmed drives the finale asks for that value only while the members have it.
            touch(&stage, B);
            let salvage = key::as_kind(&stage.store_key(KEY), Kind::Salvage);
            for node in [A, B, C].into_iter().filter(|_| plants) {
                match deletes {
                    true => plant_a_tombstone(&stage, node, &salvage).await,
                    false => erase(&stage, node, &salvage).await,
                }
            }
            Ok(())
        });
    }
}

#[test]
fn the_value_before_a_lost_put_must_be_served_though_two_drives_were_harmed() {
    is_caught("all that is left of", async |stage, plants| {
        lose_a_put_that_may_have_been_acknowledged(&stage).await?;
        touch(&stage, B);
        if plants {
            let salvage = format!("{:?}", key::as_kind(&stage.store_key(KEY), Kind::Salvage));
            let asks_for_it = move |it: &Message| {
                let text = (it.text)();
                (text.starts_with("Open") || text.starts_with("Stat")) && text.contains(&salvage)
            };
            // It must outlast the scene.
            std::mem::forget(stage.network.hold(asks_for_it));
        }
        Ok(())
    });
}

#[test]
fn nor_may_the_record_of_a_loss_be_written_over_it_before_it_is_set_aside() {
    is_caught("all that is left of", async |stage, plants| {
        let put = object_at(&stage, A).await.expect("it was put").version;
        let _apart = [stage.cut(A, [B, C]), stage.cut(B, [C])];
        [A, B].into_iter().for_each(|node| touch(&stage, node));
        let (key, version) = (stage.store_key(KEY), Version { counter: put.counter + 1, ..put });
        for node in [A, B, C].into_iter().filter(|_| plants) {
            let store = stage.machine(node).replicas()[0].store.clone();
            let (attributes, metadata) = Default::default();
            let header = Header { key: key.clone(), version, attributes, metadata };
            store.put_lost(header, 100).await.expect("it has room");
        }
        Ok(())
    });
}

/// Has the store of `node` read its copy of [`KEY`], which is then marked as damaged.
pub async fn notice_rot(stage: &Stage, node: NodeId) -> Version {
    let store = stage.machine(node).replicas()[0].store.clone();
    let reader = store.open(stage.store_key(KEY)).await.expect("it is well").expect("it has it");
    let range = 0..reader.stat().size_bytes();
    let span = Span { range, metadata: true, priority: Priority::Foreground };
    assert!(reader.read(span).await.is_err());
    reader.stat().version
}

async fn discard_at_a(stage: &Stage, version: Version) {
    let store = stage.machine(A).replicas()[0].store.clone();
    store.discard_damaged(stage.store_key(KEY), version).await.expect("it is well");
}

/// The fault at A passes.
#[test]
fn the_bytes_of_the_last_good_copy_may_not_be_discarded_though_its_entry_stays() {
    is_caught("which the members lack", async |stage, plants| {
        let _away = leave_with_a_put(&stage, 200).await?;
        rot_byte(&stage, &[B, C, D], 100).await;
        let mend = make_unreadable_at_a(&stage).await;
        let version = notice_rot(&stage, A).await;
        mend();
        if plants {
            discard_at_a(&stage, version).await;
        }
        Ok(())
    });
}

#[test]
fn nor_may_those_of_a_damaged_copy_that_has_a_block_which_the_members_lack() {
    is_caught("which the members lack", async |stage, plants| {
        let _away = leave_with_a_put(&stage, 1000).await?;
        rot_byte(&stage, &[A], 100).await;
        rot_byte(&stage, &[B, C, D], 900).await;
        let version = notice_rot(&stage, A).await;
        if plants {
            discard_at_a(&stage, version).await;
        }
        Ok(())
    });
}

/// The finale would otherwise delete an object that the nodes have failed to put together.
#[test]
fn an_object_is_beyond_repair_only_if_some_block_has_rotted_in_every_copy() {
    for (offset_at_a, is_lost) in [(100, false), (900, true)] {
        holds_uncached(async move |stage| {
            stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
            sleep(ms(100)).await;
            let _apart = [stage.cut(A, [B, C]), stage.cut(B, [C])];
            rot_byte(&stage, &[A], offset_at_a).await;
            rot_byte(&stage, &[B, C], 900).await;
            assert_eq!(is_beyond_repair(&stage, &stage.store_key(KEY)), is_lost);
            Ok(())
        });
    }
}

#[test]
fn a_store_may_not_erase_the_last_good_copy_though_its_drive_would_not_open() {
    is_caught("which the members lack", async |stage, plants| {
        let _away = leave_with_a_put(&stage, 200).await?;
        wreck(&stage, A);
        for member in [B, C, D] {
            rot_at(&stage, member).await;
        }
        if plants {
            erase(&stage, A, &stage.store_key(KEY)).await;
        }
        Ok(())
    });
}

#[test]
fn a_damaged_copy_may_not_be_erased_while_it_has_a_block_that_the_members_lack() {
    is_caught("which the members lack", async |stage, plants| {
        let _away = leave_with_a_put(&stage, 1000).await?;
        rot_byte(&stage, &[A], 100).await;
        rot_byte(&stage, &[B, C, D], 900).await;
        if plants {
            erase(&stage, A, &stage.store_key(KEY)).await;
        }
        Ok(())
    });
}

#[test]
fn nor_while_it_would_make_a_whole_with_that_of_another_former_member() {
    is_caught("which the members lack", async |stage, plants| {
        let _away = leave_with_a_block_each(&stage).await?;
        if plants {
            erase(&stage, A, &stage.store_key(KEY)).await;
        }
        Ok(())
    });
}

/// A has left, and `harm` strikes the members before their copies rot. A then asks them.
fn is_caught_erasing_after(harm: fn(&Stage, NodeId)) {
    is_caught("which the members lack", async move |stage, plants| {
        let away = leave_with_a_put(&stage, 200).await?;
        for member in [B, C, D] {
            harm(&stage, member);
            rot_at(&stage, member).await;
        }
        stage.client(WRITER).put("another", 100).await.expect("all are there");
        let gifts = stage.hold(A, [B, C, D], "Append");
        drop(away);
        stage.until_caught(&gifts, 1).await?;
        if plants {
            erase(&stage, A, &stage.store_key(KEY)).await;
        }
        gifts.release();
        Ok(())
    });
}

#[test]
fn copies_that_had_rotted_when_a_disk_asked_are_no_reason_to_erase() {
    is_caught_erasing_after(|_, _| ());
}

#[test]
fn nor_are_they_if_no_autopsy_can_see_what_the_members_flush() {
    is_caught_erasing_after(wreck);
}
