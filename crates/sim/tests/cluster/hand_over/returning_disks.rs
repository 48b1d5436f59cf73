//! A disk comes back with a write that the members lack, from a backup or after it was replaced.

use cairn_bench::history::Condition;
use cairn_cluster::key::{self, Kind};
use cairn_cluster::{Error, ObjectInfo, Operation, Veto};
use cairn_map::{Change, DiskId, Epoch, NodeId, Presence, Rule};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, Message, REGISTRY, trace};
use cairn_sim::cluster::{Crash, Layout, Upload, Value, WINDOW_BYTES, ms, until};
use cairn_store::Key;

use crate::hand_over::handing_over::rot_byte;
use crate::hand_over::old_copies::delete_without_trace;
use crate::oracle::planted_faults::{erase, plant_a_tombstone};
use crate::protocol::answered_writes::{expect_for_good, fail_a_put};
use crate::regressions::rot_at_a;
use crate::stage::*;
use cairn_cluster::UploadId;

async fn value(stage: &Stage) -> Value {
    stage.client(READER).get(KEY).await.expect("all are well").expect("it was put")
}

fn epoch(stage: &Stage) -> Epoch {
    stage.map().members(PARTITION).expect("it is placed").epoch
}

async fn propose(stage: &Stage, change: Change) {
    let reader = stage.machine(READER);
    let made = reader.perform(async move |host| drop(host.node().propose(change).await));
    made.await.expect("the reader runs");
}

/// Gives D the seat of A, which must be away.
pub async fn replace_a(stage: &Stage) -> Played {
    let leaver = stage.disk(A).id;
    stage.give_up(A).await?;
    until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await
}

/// So that no sweep or seal comes between the steps of a scene.
fn with_slow_upkeep(layout: &mut Layout) {
    (layout.config.sweep_every, layout.upkeep.seal_every) = (ms(20_000), ms(8000));
}

/// A put fails on A, which is replaced. Tags are put before it returns, or while it hands over.
async fn tag_while_a_has_a_failed_put(stage: &Stage, is_handing_over: bool) -> Played {
    stage.add_newcomer().await?;
    let tagged = value(stage).await;
    let _lost = fail_a_put(stage, [B, C]).await;
    let away = stage.isolate(A);
    replace_a(stage).await?;
    let held = stage.hold(A, [B, C, D], if is_handing_over { "Append" } else { "LookUp" });
    drop(away);
    stage.until_caught(&held, 1).await?;
    stage.client(READER).set_tags(KEY).await.expect("all members answer");
    held.release();
    until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
    expect_for_good(stage, Some(tagged)).await
}

#[test]
fn a_failed_put_on_a_former_member_does_not_undo_later_tags() {
    holds(async |stage| tag_while_a_has_a_failed_put(&stage, false).await);
}

#[test]
fn a_failed_put_does_not_undo_tags_that_are_put_while_it_is_handed_over() {
    holds(async |stage| tag_while_a_has_a_failed_put(&stage, true).await);
}

/// A put fails on A, which is rolled back to before it. Gives the image that has the put.
async fn hide_a_failed_put(stage: &Stage) -> Result<cairn_disk::Image, Violation> {
    let before = stage.snapshot(A);
    drop(fail_a_put(stage, [B, C]).await);
    let after = stage.snapshot(A);
    stage.bring_back(A, before);
    sleep(ms(1000)).await;
    stage.until_whole().await.map(|()| after)
}

#[test]
fn a_failed_put_that_a_second_restore_brings_back_does_not_undo_later_tags() {
    holds(async |stage| {
        let (tagged, with_the_put) = (value(&stage).await, hide_a_failed_put(&stage).await?);
        stage.client(READER).set_tags(KEY).await.expect("all are well");
        stage.bring_back(A, with_the_put);
        sleep(ms(1000)).await;
        expect_for_good(&stage, Some(tagged)).await
    });
}

/// B and C both have the conditional write. C is behind, so they need A to get their votes back.
#[test]
fn a_second_restore_does_not_undo_a_conditional_write_when_the_others_have_crashed() {
    holds(async |stage| {
        let condition = Condition::Is(value(&stage).await.id);
        let with_the_put = hide_a_failed_put(&stage).await?;
        let later = stage.client(READER).put_if(KEY, 300, condition).await.expect("all are well");
        let away = stage.isolate(C);
        stage.client(WRITER).put("another", 100).await.expect("A and B flush it");
        [A, B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        drop(away);
        stage.bring_back(A, with_the_put);
        [B, C].into_iter().for_each(|node| stage.machine(node).start());
        sleep(ms(1000)).await;
        expect_for_good(&stage, Some(later)).await
    });
}

/// The commit of a conditional completion reaches only A, which is replaced. The floor then rises,
/// but not past the completion.
async fn leave_a_completion_on_a(stage: &Stage) -> Result<(Upload, impl Sized), Violation> {
    stage.add_newcomer().await?;
    let client = stage.client(READER);
    let mut upload = client.create_upload("new", 500).await.expect("all are well");
    client.put_part(&mut upload, 500).await.expect("all are well");
    propose(stage, Change::Fence { partition: PARTITION, epoch: epoch(stage) }).await;
    let (seal, object) = (epoch(stage), format!("Commit {{ key: {:?}", stage.store_key("new")));
    let lost = stage.network.hold(move |it: &Message| {
        it.from == WRITER && [B, C].contains(&it.to) && (it.text)().starts_with(&object)
    });
    let writer = stage.client(WRITER).hanging_up_after(ms(300));
    assert!(writer.complete_if(upload.clone(), Condition::Absent).await.is_err());
    stage.restart(WRITER);

    let away = stage.isolate(A);
    replace_a(stage).await?;
    propose(stage, Change::Seal { partition: PARTITION, seal }).await;
    let has_risen = || stage.map().partition(PARTITION).is_some_and(|it| it.floor >= seal);
    until("the floor rises", has_risen).await?;
    Ok((upload, (away, lost)))
}

#[test]
fn an_upload_whose_abort_was_acknowledged_is_not_completed_by_a_former_member() {
    holds_with(with_slow_upkeep, async |stage| {
        let (upload, away) = leave_a_completion_on_a(&stage).await?;
        let client = stage.client(READER);
        let aborted = client.abort(&upload).await;
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        match (aborted, client.get("new").await) {
            (Ok(()), Ok(Some(_))) => Err(Violation("it was both aborted and completed".into())),
            _ => Ok(()),
        }
    });
}

#[test]
fn a_failed_put_that_a_second_restore_brings_back_does_not_undo_a_conditional_write() {
    holds_thanks_to(Rule::RestoredWritesAreVetted, async |stage| {
        let condition = Condition::Is(value(&stage).await.id);
        let with_the_put = hide_a_failed_put(&stage).await?;
        let later = stage.client(READER).put_if(KEY, 300, condition).await.expect("all are well");
        stage.bring_back(A, with_the_put);
        sleep(ms(1000)).await;
        expect_for_good(&stage, Some(later)).await
    });
}

/// The write has found no failed put, and stalls at `step`. The members all crash, so A keeps the put
/// with no claim, and B and C copy it.
async fn restore_during_a_conditional_write(stage: &Stage, step: &'static str) -> Played {
    let condition = Condition::Is(value(stage).await.id);
    let with_the_put = hide_a_failed_put(stage).await?;
    let stalled = stage.hold(READER, [A, B, C], step);
    let write = stage.client(READER).put_if(KEY, 300, condition);
    stage.until_caught(&stalled, 1).await?;
    [A, B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
    stage.bring_back(A, with_the_put);
    [B, C].into_iter().for_each(|node| stage.machine(node).start());
    sleep(ms(1000)).await;
    stage.until_whole().await?;
    stalled.release();
    match write.await {
        Ok(written) => expect_for_good(stage, Some(written)).await,
        Err(_) => Ok(()),
    }
}

#[test]
fn a_failed_put_that_is_restored_during_a_conditional_write_does_not_undo_it() {
    for step in ["Lock", "Reserve", "Commit"] {
        holds(async move |stage| restore_during_a_conditional_write(&stage, step).await);
    }
}

/// The same, but B and C get their votes back without a look at A, so only A has the put.
#[test]
fn nor_does_it_if_it_spreads_only_after_that_write() {
    holds_thanks_to(Rule::FailedPutsInEachEpoch, async |stage| {
        let condition = Condition::Is(value(&stage).await.id);
        let with_the_put = hide_a_failed_put(&stage).await?;
        let stalled = stage.hold(READER, [A, B, C], "Lock");
        let write = stage.client(READER).put_if(KEY, 300, condition);
        stage.until_caught(&stalled, 1).await?;
        [A, B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        let unseen =
            ([B, C].map(|it| stage.hold(it, [A], "Compare")), stage.hold(A, [B, C], "Gather"));
        let ballot = stage.hold(READER, [A, B, C], "Reserve");
        stalled.release();
        stage.bring_back(A, with_the_put);
        [B, C].into_iter().for_each(|node| stage.machine(node).start());
        sleep(ms(1000)).await;
        let votes = |node| stage.disk(node).is_unmarked(PARTITION);
        until("B and C vote", || votes(B) && votes(C)).await?;
        ballot.release();
        let written = write.await;
        drop(unseen);
        match written {
            Ok(written) => expect_for_good(&stage, Some(written)).await,
            Err(_) => Ok(()),
        }
    });
}

/// B and C wait for A, as it is opening. So A must not wait for their votes.
#[test]
fn two_crashed_members_and_a_restored_one_with_a_failed_put_do_not_wait_for_each_other() {
    holds(async |stage| {
        let with_the_put = hide_a_failed_put(&stage).await?;
        [A, B, C].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        stage.bring_back(A, with_the_put);
        [B, C].into_iter().for_each(|node| stage.machine(node).start());
        sleep(ms(1000)).await;
        stage.until_whole().await
    });
}

/// All three are restored. Only A is found out, and only A still has the put.
#[test]
fn two_crashed_members_do_not_vote_without_a_restored_one_that_is_there_and_has_more() {
    holds_uncached(async |stage| {
        stage.let_reports_pass().await;
        let backups = [B, C].map(|node| (node, stage.back_up(node)));
        let unreported = stage.hold_reports();
        stage.put().await?;
        let (put, with_it) = (value(&stage).await, stage.snapshot(A));
        stage.client(WRITER).put("another", 100).await.expect("all are well");
        backups.into_iter().for_each(|(node, backup)| stage.restore(node, backup));
        stage.bring_back(A, with_it);
        drop(unreported);
        [B, C].into_iter().for_each(|node| stage.machine(node).start());
        for _ in 0..300 {
            let found = stage.client(READER).hanging_up_after(ms(500)).get(KEY).await;
            if found.is_ok_and(|it| it != Some(put)) {
                return Err(Violation("the value before an acknowledged put was served".into()));
            }
            sleep(ms(10)).await;
        }
        expect_for_good(&stage, Some(put)).await
    });
}

/// B and C restart in turn and compare with A while that lacks the put. So they know of none.
async fn hide_a_failed_put_from_all(stage: &Stage) -> Result<cairn_disk::Image, Violation> {
    let with_the_put = hide_a_failed_put(stage).await?;
    for node in [B, C] {
        stage.restart(node);
        sleep(ms(2000)).await;
        stage.until_whole().await?;
    }
    Ok(with_the_put)
}

/// A has the put again, and has told nobody yet.
async fn write_past_a(stage: &Stage, condition: Condition, held: impl Sized) -> Played {
    let away = stage.isolate(A);
    drop(held);
    sleep(ms(2000)).await;
    let later = stage.client(READER).put_if(KEY, 300, condition).await.expect("B and C vote");
    drop(away);
    expect_for_good(stage, Some(later)).await
}

#[test]
fn a_failed_put_that_is_restored_while_a_member_is_cut_off_does_not_undo_a_conditional_write() {
    holds(async |stage| {
        let condition = Condition::Is(value(&stage).await.id);
        let with_the_put = hide_a_failed_put_from_all(&stage).await?;
        let away = stage.isolate(C);
        until("C is missed", || stage.disk(C).presence != Presence::Up).await?;
        let untold = stage.hold(A, [B, C], "Gather");
        stage.bring_back(A, with_the_put);
        sleep(ms(1000)).await;
        write_past_a(&stage, condition, (away, untold)).await
    });
}

#[test]
fn a_restored_failed_put_that_could_not_be_sent_does_not_undo_a_conditional_write() {
    holds(async |stage| {
        let condition = Condition::Is(value(&stage).await.id);
        let with_the_put = hide_a_failed_put_from_all(&stage).await?;
        let lost = (stage.hold(A, [B, C], "Append"), stage.hold(A, [B, C], "Gather"));
        stage.bring_back(A, with_the_put);
        sleep(ms(25_000)).await;
        write_past_a(&stage, condition, lost).await
    });
}

#[test]
fn a_part_that_was_acknowledged_is_not_undone_by_a_completion_on_a_former_member() {
    holds_with(with_slow_upkeep, async |stage| {
        let (mut upload, away) = leave_a_completion_on_a(&stage).await?;
        let client = stage.client(READER);
        let part = client.put_part(&mut upload, 100).await;
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        match (part, client.get("new").await) {
            (Ok(()), Ok(None)) => Ok(()),
            (Err(Error::NoSuchUpload), _) => Err(Violation("the upload was lost".into())),
            other => Err(Violation(format!("the part and the get gave {other:?}"))),
        }
    });
}

/// An upload of the same key goes on meanwhile. It takes ballots, but depends on no value.
#[test]
fn a_put_that_every_disk_lost_unrecorded_is_not_dropped_when_a_backup_brings_it_back() {
    holds_uncached(async |stage| {
        stage.let_reports_pass().await;
        let backups = [A, B, C].map(|node| (node, stage.back_up(node)));
        let unreported = stage.hold_reports();
        stage.put().await?;
        let (put, with_it) = (value(&stage).await, stage.snapshot(A));
        backups.into_iter().for_each(|(node, backup)| stage.restore(node, backup));
        drop(unreported);
        [A, B, C].into_iter().for_each(|node| stage.machine(node).start());
        sleep(ms(1000)).await;
        stage.until_whole().await?;
        let client = stage.client(READER);
        let mut upload = client.create_upload(KEY, 100).await.expect("all are well");
        client.put_part(&mut upload, 100).await.expect("all are well");
        stage.bring_back(A, with_it);
        sleep(ms(1000)).await;
        expect_for_good(&stage, Some(put)).await
    });
}

/// The tags lose their place in the queue, and A writes its put before they go on.
#[test]
fn tags_that_a_former_members_failed_put_overtakes_are_not_acknowledged() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let tagged = value(&stage).await;
        let _lost = fail_a_put(&stage, [B, C]).await;
        let away = stage.isolate(A);
        replace_a(&stage).await?;
        let stalled = stage.hold(READER, [B, C, D], "Commit");
        let tags = stage.client(READER).set_tags(KEY);
        stage.until_caught(&stalled, 1).await?;
        let unrenewed = stage.hold(READER, [B, C, D], "Lock");
        sleep(ms(6000)).await;
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        drop(unrenewed);
        stalled.release();
        match tags.await {
            Ok(()) => expect_for_good(&stage, Some(tagged)).await,
            Err(_) => Ok(()),
        }
    });
}

#[test]
fn a_failed_put_that_a_former_member_has_to_send_twice_does_not_undo_later_tags() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let tagged = value(&stage).await;
        let _lost = fail_a_put(&stage, [B, C]).await;
        let away = stage.isolate(A);
        replace_a(&stage).await?;
        let lost = stage.hold(A, [B, C, D], "Append");
        drop(away);
        stage.until_caught(&lost, 3).await?;
        drop(lost);
        let held = stage.hold(A, [B, C, D], "Append");
        stage.until_caught(&held, 1).await?;
        stage.client(READER).set_tags(KEY).await.expect("all members answer");
        held.release();
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        expect_for_good(&stage, Some(tagged)).await
    });
}

/// C has no vote, and D makes no reports. So A sees no two voters, though B and D serve.
#[test]
fn a_failed_put_that_is_handed_over_while_a_voter_seems_away_does_not_undo_later_tags() {
    let patient = |layout: &mut Layout| layout.upkeep.rebuild_after = ms(600_000);
    holds_with(patient, async |stage| {
        stage.add_newcomer().await?;
        let tagged = value(&stage).await;
        let _lost = fail_a_put(&stage, [B, C]).await;
        let away = stage.isolate(A);
        replace_a(&stage).await?;
        sleep(ms(2000)).await;
        let rounds = stage.hold_rounds(C);
        stage.restart(C);
        until("C serves", || !stage.machine(C).replicas().is_empty()).await?;
        let unheard = stage.cut(D, [REGISTRY]);
        until("D is missed", || stage.disk(D).presence != Presence::Up).await?;
        let held = stage.hold(A, [B, C, D], "Append");
        drop(away);
        stage.until_caught(&held, 1).await?;
        stage.client(READER).set_tags(KEY).await.expect("B and D vote");
        held.release();
        sleep(ms(1000)).await;
        drop((rounds, unheard));
        expect_for_good(&stage, Some(tagged)).await
    });
}

/// The members have no room when A first sends its put, and have when it sends it again.
#[test]
fn a_failed_put_that_finds_no_room_at_first_does_not_undo_later_tags() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let tagged = value(&stage).await;
        let _lost = fail_a_put(&stage, [B, C]).await;
        let away = stage.isolate(A);
        replace_a(&stage).await?;
        let first = stage.hold(A, [B, C, D], "Append");
        drop(away);
        stage.until_caught(&first, 3).await?;
        let mut hoard = Vec::new();
        for replica in [B, C, D].into_iter().flat_map(|node| stage.machine(node).replicas()) {
            for size_bytes in [1 << 16, 1 << 12, 1 << 8, 1] {
                while let Ok(upload) = replica.store.upload(size_bytes).await {
                    hoard.push(upload);
                }
            }
        }
        first.release();
        let second = stage.hold(A, [B, C, D], "Append");
        stage.until_caught(&second, 1).await?;
        drop(hoard);
        stage.client(READER).set_tags(KEY).await.expect("all members answer");
        second.release();
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        expect_for_good(&stage, Some(tagged)).await
    });
}

/// B has the tags, and is the only member that A can ask. C is destroyed.
#[test]
fn two_restores_of_one_disk_and_the_loss_of_another_do_not_undo_tags() {
    holds(async |stage| {
        let (tagged, with_the_put) = (value(&stage).await, hide_a_failed_put(&stage).await?);
        stage.client(READER).set_tags(KEY).await.expect("all are well");
        stage.wipe(C);
        stage.bring_back(A, with_the_put);
        sleep(ms(1000)).await;
        expect_for_good(&stage, Some(tagged)).await
    });
}

/// Whoever finds an expired claim first asks every member for its commit. A shows nothing meanwhile.
#[test]
fn a_restored_disk_with_the_commit_of_an_expired_claim_does_not_wait_for_itself() {
    holds_with(with_slow_upkeep, async |stage| {
        propose(&stage, Change::Fence { partition: PARTITION, epoch: epoch(&stage) }).await;
        let (seal, before) = (epoch(&stage), stage.snapshot(A));
        let object = format!("Commit {{ key: {:?}", stage.store_key("new"));
        let _lost = stage.network.hold(move |it: &Message| {
            it.from == WRITER && [B, C].contains(&it.to) && (it.text)().starts_with(&object)
        });
        let writer = stage.client(WRITER).hanging_up_after(ms(300));
        assert!(writer.put_if("new", 100, Condition::Absent).await.is_err());
        stage.restart(WRITER);
        let with_the_commit = stage.snapshot(A);
        stage.bring_back(A, before);
        sleep(ms(1000)).await;
        stage.until_whole().await?;
        propose(&stage, Change::Seal { partition: PARTITION, seal }).await;
        let has_risen = || stage.map().partition(PARTITION).is_some_and(|it| it.floor >= seal);
        until("the floor rises", has_risen).await?;
        stage.bring_back(A, with_the_commit);
        sleep(ms(1000)).await;
        stage.until_whole().await?;
        let created = stage.client(READER).put_if("new", 200, Condition::Absent).await;
        match (created, stage.client(READER).get("new").await) {
            (Ok(created), Ok(found)) if found == Some(created) => Ok(()),
            (Err(Error::ConditionFailed { exists: true }), Ok(Some(_))) => Ok(()),
            other => Err(Violation(format!("a conditional put and a get gave {other:?}"))),
        }
    });
}

/// The key cannot be read until B has said that it lacks the put which has rotted on A.
#[test]
fn a_restored_disk_does_not_wait_for_a_key_that_waits_for_it() {
    holds_uncached(async |stage| {
        let not_void = stage.hold(A, [B, C], "Attest");
        drop(fail_a_put(&stage, [B, C]).await);
        rot_at_a(&stage).await;
        drop(fail_a_put(&stage, [A, C]).await);
        let with_the_put = stage.snapshot(B);
        stage.client(WRITER).put("another", 100).await.expect("all are well");
        stage.bring_back(B, with_the_put);
        drop(not_void);
        sleep(ms(1000)).await;
        stage.until_whole().await
    });
}

/// A has begun to hand over when all three members are recorded as silent, though they serve.
#[test]
fn a_failed_put_that_there_is_nobody_to_send_to_does_not_become_a_delete() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let _lost = fail_a_put(&stage, [B, C]).await;
        let away = stage.isolate(A);
        replace_a(&stage).await?;
        let begun = stage.hold(A, [B, C, D], "LookUp");
        drop(away);
        stage.until_caught(&begun, 3).await?;
        let still_silent = stage.network.hold(|it: &Message| {
            let text = (it.text)();
            text.contains("SetPresence") && text.contains("Up")
        });
        for disk in [B, C, D].map(|node| stage.disk(node)) {
            let (disk, opened_at, presence) = (disk.id, disk.opened_at, Presence::Silent);
            propose(&stage, Change::SetPresence { disk, opened_at, presence }).await;
        }
        sleep(ms(100)).await;
        begun.release();
        sleep(ms(1000)).await;
        drop(still_silent);
        match stage.client(READER).get(KEY).await {
            Ok(Some(_)) => Ok(()),
            found => Err(Violation(format!("nobody deleted {KEY}, and a get gave {found:?}"))),
        }
    });
}

#[test]
fn a_failed_put_that_a_former_member_can_read_only_at_the_second_try_does_not_undo_later_tags() {
    holds_uncached(async |stage| {
        stage.add_newcomer().await?;
        let tagged = value(&stage).await;
        let _lost = fail_a_put(&stage, [B, C]).await;
        let away = stage.isolate(A);
        replace_a(&stage).await?;
        let mend = make_unreadable_at_a(&stage).await;
        let first_try = stage.hold(A, [B, C, D], "Stat");
        drop(away);
        stage.until_caught(&first_try, 3).await?;
        first_try.release();
        let second_try = stage.hold(A, [B, C, D], "Stat");
        stage.until_caught(&second_try, 3).await?;
        mend();
        let held = stage.hold(A, [B, C, D], "Append");
        second_try.release();
        stage.until_caught(&held, 1).await?;
        stage.client(READER).set_tags(KEY).await.expect("all members answer");
        held.release();
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        expect_for_good(&stage, Some(tagged)).await
    });
}

/// A cannot read the put when it is to offer it, and can again before it has been made void.
#[test]
fn a_restored_failed_put_that_cannot_be_read_for_a_while_does_not_undo_a_conditional_write() {
    holds_uncached(async |stage| {
        let condition = Condition::Is(value(&stage).await.id);
        let with_the_put = hide_a_failed_put_from_all(&stage).await?;
        let (begun, not_void) = (stage.hold(A, [B, C], "LookUp"), stage.hold(A, [B, C], "Attest"));
        stage.bring_back(A, with_the_put);
        stage.until_caught(&begun, 2).await?;
        let mend = make_unreadable_at_a(&stage).await;
        let untold = stage.hold(A, [B, C], "Gather");
        begun.release();
        until("A has gone through its keys", || stage.disk(A).leftover.is_empty()).await?;
        let away = stage.isolate(A);
        mend();
        write_past_a(&stage, condition, (away, untold, not_void)).await
    });
}

/// As in `a_restored_disk_does_not_wait_for_a_key_that_waits_for_it`, but B has a claim to finish first.
/// On some seeds its wait for a turn is also longer than the lease on what it has sent.
#[test]
fn a_restored_disk_does_not_wait_for_a_claim_that_waits_for_it() {
    holds_with(rarely_swept_and_uncached, async |stage| {
        let object = format!("Commit {{ key: {:?}", stage.store_key(KEY));
        let lost = stage
            .network
            .hold(move |it: &Message| it.from == WRITER && (it.text)().starts_with(&object));
        let writer = stage.client(WRITER).hanging_up_after(ms(300));
        assert!(writer.put_if(KEY, 300, Condition::Present).await.is_err());
        stage.restart(WRITER);
        drop(lost);
        until("it serves", || stage.machine(WRITER).host().is_some()).await?;

        let not_void = stage.hold(A, [B, C], "Attest");
        drop(fail_a_put(&stage, [B, C]).await);
        rot_at_a(&stage).await;
        drop(fail_a_put(&stage, [A, C]).await);
        let with_the_put = stage.snapshot(B);
        stage.client(WRITER).put("another", 100).await.expect("all are well");
        stage.bring_back(B, with_the_put);
        drop(not_void);
        sleep(ms(1000)).await;
        stage.until_whole().await
    });
}

/// D is joining in place of C. Of the next three only B answers, so neither can offer its put.
#[test]
fn a_restored_member_and_a_restored_joiner_do_not_wait_for_each_other() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(D);
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        stage.until_caught(&rounds, 1).await?;
        let unspread = [B, C].map(|node| stage.hold_rounds(node));
        drop(fail_a_put(&stage, [B, C]).await);
        let images = [A, D].map(|node| (node, stage.snapshot(node)));
        stage.client(WRITER).put("another", 100).await.expect("all are well");
        images.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        drop((rounds, unspread));
        sleep(ms(1000)).await;
        stage.until_whole().await
    });
}

/// The commit reaches only A, which is replaced. Nobody else can tell its version any more.
async fn rot_a_completion_that_only_a_has(
    stage: &Stage,
    condition: Option<Condition>,
) -> Result<(Upload, impl Sized), Violation> {
    stage.add_newcomer().await?;
    let (upload, lost) = fail_a_completion(stage, condition).await;
    let away = stage.isolate(A);
    replace_a(stage).await?;
    rot_metadata(stage, &key::as_kind(&stage.store_key(KEY), Kind::Claim));
    Ok((upload, (away, lost)))
}

async fn fail_a_completion(stage: &Stage, condition: Option<Condition>) -> (Upload, impl Sized) {
    let client = stage.client(READER);
    let mut upload = client.create_upload(KEY, 500).await.expect("all are well");
    client.put_part(&mut upload, 500).await.expect("all are well");
    let object = format!("Commit {{ key: {:?}", stage.store_key(KEY));
    let lost = stage.network.hold(move |it: &Message| {
        it.from == WRITER && [B, C].contains(&it.to) && (it.text)().starts_with(&object)
    });
    let writer = stage.client(WRITER).hanging_up_after(ms(300));
    match condition {
        Some(condition) => assert!(writer.complete_if(upload.clone(), condition).await.is_err()),
        None => assert!(writer.complete(upload.clone()).await.is_err()),
    }
    stage.restart(WRITER);
    (upload, lost)
}

fn rot_metadata(stage: &Stage, key: &Key) {
    rot_metadata_at(stage, &[B, C, D], key);
}

pub fn rot_metadata_at(stage: &Stage, nodes: &[NodeId], key: &Key) {
    for drive in nodes.iter().map(|&node| stage.machine(node).drives()[0].clone()) {
        let (bytes, _) = drive.contents().autopsy().read(key).expect("it is there");
        let size_bytes = drive.disk().size_bytes() as usize;
        let image = drive.disk().peek(0, size_bytes);
        let places = image.windows(bytes.len()).enumerate().filter(|(_, it)| *it == bytes);
        places.for_each(|(place, _)| drive.disk().flip_bit(place as u64));
    }
}

fn rarely_swept_and_uncached(layout: &mut Layout) {
    (layout.config.cache_bytes, layout.config.sweep_every) = (0, ms(120_000));
}

fn slow_and_uncached(layout: &mut Layout) {
    with_slow_upkeep(layout);
    layout.config.cache_bytes = 0;
}

#[test]
fn an_upload_whose_claim_has_rotted_is_not_both_aborted_and_completed() {
    holds_with(slow_and_uncached, async |stage| {
        let before = value(&stage).await;
        let (upload, away) = rot_a_completion_that_only_a_has(&stage, None).await?;
        stage.client(READER).abort(&upload).await.expect("the upload is open");
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        expect_for_good(&stage, Some(before)).await
    });
}

async fn expect_no_object_if_aborted(stage: &Stage, aborted: Result<(), Error>) -> Played {
    until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
    aborted.expect("the upload is open");
    match stage.client(READER).get(KEY).await {
        Ok(Some(found)) if found.size_bytes == 500 => {
            Err(Violation("it was both aborted and completed".into()))
        }
        _ => Ok(()),
    }
}

/// The key's value cannot be written again, so nothing shows A that its commit was passed over.
#[test]
fn an_aborted_upload_is_not_completed_if_its_claim_and_the_old_value_have_rotted() {
    holds_with(slow_and_uncached, async |stage| {
        let (upload, away) = rot_a_completion_that_only_a_has(&stage, None).await?;
        rot_metadata(&stage, &stage.store_key(KEY));
        let aborted = stage.client(READER).abort(&upload).await;
        drop(away);
        expect_no_object_if_aborted(&stage, aborted).await
    });
}

#[test]
fn an_aborted_upload_is_not_completed_if_its_conditional_claim_and_the_old_value_have_rotted() {
    holds_with(slow_and_uncached, async |stage| {
        let condition = Some(Condition::Present);
        let (upload, away) = rot_a_completion_that_only_a_has(&stage, condition).await?;
        rot_metadata(&stage, &stage.store_key(KEY));
        let aborted = stage.client(READER).abort(&upload).await;
        drop(away);
        expect_no_object_if_aborted(&stage, aborted).await
    });
}

/// A test of the oracle. A get that has shown the commit is made up.
#[test]
fn a_veto_does_not_excuse_the_loss_of_a_commit_that_has_been_read() {
    let summary = play(slow_and_uncached, async |stage| {
        let (upload, away) = rot_a_completion_that_only_a_has(&stage, None).await?;
        let key = stage.store_key(KEY);
        rot_metadata(&stage, &key);
        stage.client(READER).abort(&upload).await.expect("the upload is open");
        let stat = stage.machine(A).drives()[0].contents().autopsy().stat(&key);
        let found = stat.as_ref().and_then(ObjectInfo::of).expect("A has it");
        stage.history.read(READER, &key, stage.history.begin_read(KEY), Some(&found));
        drop(away);
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await
    });
    let caught = summary.violations.iter().filter(|(_, it)| it.0.contains("members lack"));
    assert_eq!(caught.count() as u64, summary.runs, "{summary}");
}

/// Another test of the oracle.
#[test]
fn the_veto_of_another_completion_does_not_excuse_the_loss_of_a_commit() {
    let summary = play(slow_and_uncached, async |stage| {
        let _away = rot_a_completion_that_only_a_has(&stage, None).await?;
        let veto = key::upload(&stage.bucket, KEY, UploadId(1)).expect("it is short");
        for member in [B, C, D] {
            plant_a_tombstone(&stage, member, &veto).await;
        }
        erase(&stage, A, &stage.store_key(KEY)).await;
        Ok(())
    });
    let caught = summary.violations.iter().filter(|(_, it)| it.0.contains("members lack"));
    assert_eq!(caught.count() as u64, summary.runs, "{summary}");
}

/// A third. All members go back on record, to a time at which they had the veto.
#[test]
fn a_veto_does_not_excuse_the_loss_of_a_commit_in_a_doubt() {
    let erase_it = async |stage: Stage, is_in_doubt: bool| {
        let (upload, _away) = rot_a_completion_that_only_a_has(&stage, None).await?;
        rot_metadata(&stage, &stage.store_key(KEY));
        stage.client(READER).abort(&upload).await.expect("the upload is open");
        stage.let_reports_pass().await;
        if is_in_doubt {
            let with_the_veto = [B, C, D].map(|node| (node, stage.snapshot(node)));
            stage.client(READER).put("another", 100).await.expect("the members are well");
            stage.let_reports_pass().await;
            with_the_veto.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
            until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        }
        erase(&stage, A, &stage.store_key(KEY)).await;
        Ok(())
    };
    holds_with(slow_and_uncached, async move |stage| erase_it(stage, false).await);
    let summary = play(slow_and_uncached, async move |stage| erase_it(stage, true).await);
    let caught = summary.violations.iter().filter(|(_, it)| it.0.contains("members lack"));
    assert_eq!(caught.count() as u64, summary.runs, "{summary}");
}

/// The commit is on no disk when the upload is aborted, but in a backup of A.
#[test]
fn an_aborted_upload_whose_claim_has_rotted_is_not_completed_by_a_restored_member() {
    holds_with(rarely_swept_and_uncached, async |stage| {
        let (before, unspread) = (stage.snapshot(A), [B, C].map(|node| stage.hold_rounds(node)));
        let (upload, _lost) = fail_a_completion(&stage, None).await;
        let with_the_commit = stage.snapshot(A);
        stage.bring_back(A, before);
        drop(unspread);
        sleep(ms(1000)).await;
        stage.until_whole().await?;
        let key = stage.store_key(KEY);
        rot_metadata_at(&stage, &[A, B, C], &key::as_kind(&key, Kind::Claim));
        rot_metadata_at(&stage, &[A, B, C], &key);
        let aborted = stage.client(READER).abort(&upload).await;
        stage.bring_back(A, with_the_commit);
        sleep(ms(1000)).await;
        until("A has caught up", || stage.disk(A).rolled_back.is_empty()).await?;
        expect_no_object_if_aborted(&stage, aborted).await
    });
}

/// A cannot read a byte of what it has under [`KEY`], until the function that this gives is called.
pub async fn make_unreadable_at_a(stage: &Stage) -> impl FnOnce() + use<> {
    let (replica, key) = (stage.machine(A).replicas().remove(0), stage.store_key(KEY));
    let stat = stage.machine(A).perform(move |_| replica.store.stat(key)).await;
    let place = stat.and_then(|it| it.ok()??.object).expect("A has it").position + 100;
    let drive = stage.machine(A).drives()[0].clone();
    let intact = drive.disk().peek(place, 1);
    drive.disk().flip_bit(place);
    move || {
        while drive.disk().peek(place, 1) != intact {
            drive.disk().flip_bit(place);
        }
    }
}

/// A is a member, and cannot read the commit while the upload is aborted. Then it can again.
#[test]
fn an_aborted_upload_is_not_completed_by_a_member_that_could_not_read_its_commit() {
    holds_with(rarely_swept_and_uncached, async |stage| {
        let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
        let (upload, _lost) = fail_a_completion(&stage, None).await;
        rot_metadata_at(&stage, &[A, B, C], &key::as_kind(&stage.store_key(KEY), Kind::Claim));
        let not_void = stage.hold(A, [B, C], "Attest");
        let mend = make_unreadable_at_a(&stage).await;
        // The first may fail as it finds the damage. A client takes `NoSuchUpload` for the end too.
        let mut is_aborted = false;
        for _ in 0..3 {
            let aborted = stage.client(READER).abort(&upload).await;
            is_aborted |= matches!(aborted, Ok(()) | Err(Error::NoSuchUpload));
        }
        assert_eq!(value(&stage).await.size_bytes, 100, "it has not been completed");
        mend();
        drop((unspread, not_void));
        sleep(ms(1000)).await;
        stage.until_whole().await?;
        stage.probe().await;
        assert_eq!(value(&stage).await.size_bytes, 500, "the commit turns up");
        assert!(!is_aborted, "it was both aborted and completed");
        Ok(())
    });
}

/// A cannot read the commit, so the upload is disputed. Gives what keeps the commit from spreading or
/// being made void, and the function that ends A's fault.
async fn dispute_a_completion(
    stage: &Stage,
    condition: Option<Condition>,
) -> (Upload, impl Sized, impl FnOnce()) {
    let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
    let (upload, lost) = fail_a_completion(stage, condition).await;
    rot_metadata_at(stage, &[A, B, C], &key::as_kind(&stage.store_key(KEY), Kind::Claim));
    let not_void = stage.hold(A, [B, C], "Attest");
    let mend = make_unreadable_at_a(stage).await;
    for _ in 0..3 {
        let aborted = stage.client(READER).abort(&upload).await;
        assert!(!matches!(aborted, Ok(()) | Err(Error::NoSuchUpload)), "it is disputed");
    }
    (upload, (lost, unspread, not_void), mend)
}

/// The first abort ends it, and fails. A client takes `NoSuchUpload` for the end too.
async fn abort_disputed(stage: &Stage, upload: &Upload) -> Result<(), Error> {
    stage.client(READER).abort(upload).await.ok();
    let aborted = stage.client(READER).abort(upload).await;
    aborted.or_else(|it| (it == Error::NoSuchUpload).then_some(()).ok_or(it))
}

/// A is replaced, and can read the commit when it returns.
#[test]
fn a_disputed_upload_is_not_completed_by_a_former_member_after_its_abort() {
    for condition in [None, Some(Condition::Present)] {
        holds_with(slow_and_uncached, async move |stage| {
            stage.add_newcomer().await?;
            let (upload, held, mend) = dispute_a_completion(&stage, condition).await;
            let away = stage.isolate(A);
            drop(held);
            replace_a(&stage).await?;
            let aborted = abort_disputed(&stage, &upload).await;
            assert_eq!(value(&stage).await.size_bytes, 100, "it has not been completed");
            mend();
            drop(away);
            expect_no_object_if_aborted(&stage, aborted).await
        });
    }
}

/// The completion follows a conditional delete of an old object. So its version steps from the floor,
/// and not from the tombstone that its claim names.
#[test]
fn a_disputed_upload_over_a_deleted_object_is_not_completed_after_its_abort() {
    holds_with(slow_and_uncached, async |stage| {
        stage.add_newcomer().await?;
        stage.raise_the_floor().await?;
        stage.client(WRITER).delete_if(KEY, Condition::Present).await.expect("all are well");
        let (upload, held, mend) = dispute_a_completion(&stage, Some(Condition::Absent)).await;
        let away = stage.isolate(A);
        drop(held);
        replace_a(&stage).await?;
        let aborted = abort_disputed(&stage, &upload).await;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(None), "it has not been completed");
        mend();
        drop(away);
        expect_no_object_if_aborted(&stage, aborted).await
    });
}

/// The abort loses its place in the queue. A finds no veto yet, and commits after the abort's answer.
#[test]
fn a_disputed_upload_is_not_completed_by_a_hand_over_that_its_abort_overtakes() {
    // If A is the controller, an election comes first. No sweep may end the upload meanwhile.
    let with_lasting_uploads = |layout: &mut Layout| {
        slow_and_uncached(layout);
        layout.config.upload_lifetime *= 2;
    };
    holds_with(with_lasting_uploads, async |stage| {
        stage.add_newcomer().await?;
        let (mut upload, held, mend) = dispute_a_completion(&stage, None).await;
        let away = stage.isolate(A);
        drop(held);
        replace_a(&stage).await?;
        mend();
        // The abort has read the key, and stalls as it writes. A then takes a higher ballot.
        let stalled = stage.hold(READER, [B, C, D], "Commit");
        let abort = stage.client(READER).abort(&upload);
        stage.until_caught(&stalled, 3).await?;
        let (unrenewed, given) = (stage.hold(READER, [B, C, D], "Lock"), hold_void(&stage));
        sleep(ms(6000)).await;
        drop(away);
        stage.until_caught(&given, 2).await?;
        drop(unrenewed);
        stalled.release();
        abort.await.ok();
        // A part is refused at once, with no turn in the queue, if the upload has ended.
        let part = stage.client(READER).put_part(&mut upload, 0).await;
        let has_ended = part == Err(Error::NoSuchUpload);
        let before = value(&stage).await;
        given.release();
        until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
        // The veto came too late to name the commit, but that was born anew as it was handed over.
        sleep(ms(1000)).await;
        let key = stage.store_key(KEY);
        let stat = |key: &Key| stage.machine(B).drives()[0].contents().autopsy().stat(key);
        let commit = stat(&key).filter(|it| it.size_bytes() == 500).expect("it was handed over");
        let veto = Veto::possible(&key, commit).remove(0);
        assert!(stat(&veto.key).is_some() && !veto.is_cast(stat(&veto.key)), "it is vetoed");
        match has_ended && value(&stage).await != before {
            true => Err(Violation("it was both aborted and completed".into())),
            false => Ok(()),
        }
    });
}

/// The commit turns up and is read before the abort. In the end only a backup has it.
#[test]
fn the_abort_of_a_disputed_upload_does_not_drop_an_object_that_has_been_shown() {
    holds_with(rarely_swept_and_uncached, async |stage| {
        let (upload, held, mend) = dispute_a_completion(&stage, None).await;
        let (key, behind) = (stage.store_key(KEY), stage.hold_rounds(C));
        let pull = format!("Pull {{ key: {key:?}");
        let unsent =
            stage.network.hold(move |it: &Message| it.to == C && (it.text)().starts_with(&pull));
        mend();
        drop(held);
        let has_it = |node| {
            let stat = stage.machine(node).drives()[0].contents().autopsy().stat(&key);
            stat.is_some_and(|it| it.size_bytes() == 500 && !it.is_damaged())
        };
        until("A can read it", || has_it(A)).await?;
        stage.probe().await;
        let shown = value(&stage).await;
        abort_disputed(&stage, &upload).await.expect("all members answer");
        assert!(shown.size_bytes == 500 && has_it(B) && !has_it(C));
        let backup = stage.snapshot(B);
        stage.wipe_a_and_b();
        drop((behind, unsent));
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        until("it is accepted", || stage.map().doubted().count() == 0).await?;
        stage.bring_back(B, backup);
        sleep(ms(5000)).await;
        expect_for_good(&stage, Some(shown)).await
    });
}

/// Holds back the void that A is to write, once its claim has been accepted.
fn hold_void(stage: &Stage) -> Hold {
    let confirms = |it: &Message| it.from == A && (it.text)().contains("reservation: Counter(0)");
    stage.network.hold(confirms)
}

/// What gets show while `void` is held must stay.
async fn expect_no_change_by(stage: &Stage, void: Hold, unspread: impl Sized) -> Played {
    stage.probe().await;
    let before = stage.client(READER).get(KEY).await.expect("all are well");
    void.release();
    drop(unspread);
    expect_for_good(stage, before).await
}

/// A cannot read a put that failed, and has begun to make it void. Then the fault passes.
#[test]
fn a_failed_put_is_not_shown_while_it_is_made_void() {
    holds_uncached(async |stage| {
        let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
        drop(fail_a_put(&stage, [B, C]).await);
        let (mend, void) = (make_unreadable_at_a(&stage).await, hold_void(&stage));
        stage.order(Operation::Scrub).await?;
        stage.until_caught(&void, 2).await?;
        mend();
        expect_no_change_by(&stage, void, unspread).await
    });
}

/// A put fails on its way to B and C, and A cannot read it. It is not made void while the hold lasts.
async fn fail_a_put_that_a_cannot_read(stage: &Stage) -> (impl FnOnce() + use<>, Hold) {
    let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
    let not_void = stage.hold(A, [B, C], "Attest");
    drop(fail_a_put(stage, [B, C]).await);
    let mend = make_unreadable_at_a(stage).await;
    drop(unspread);
    (mend, not_void)
}

/// B and C restart, so that all they know of the put is what they find when they compare with A.
#[test]
fn a_failed_put_that_could_not_be_copied_does_not_undo_a_conditional_write() {
    holds_uncached(async |stage| {
        let condition = Condition::Is(value(&stage).await.id);
        let (mend, not_void) = fail_a_put_that_a_cannot_read(&stage).await;
        [B, C].into_iter().for_each(|node| stage.restart(node));
        sleep(ms(3000)).await;
        let away = stage.isolate(A);
        mend();
        drop(not_void);
        sleep(ms(2000)).await;
        let later = stage.client(READER).put_if(KEY, 300, condition).await;
        drop(away);
        match later {
            Ok(later) => expect_for_good(&stage, Some(later)).await,
            Err(_) => stage.until_whole().await,
        }
    });
}

/// Below the floor, a get would show it though the third member lacked it and had no mark.
#[test]
fn the_floor_waits_until_a_failed_put_that_could_not_be_copied_is_void() {
    holds_uncached(async |stage| {
        let (_mend, not_void) = fail_a_put_that_a_cannot_read(&stage).await;
        let failed_by = stage.map().epoch();
        for _ in 0..20 {
            stage.client(READER).delete("another").await.ok();
            sleep(ms(500)).await;
        }
        let floor = stage.map().partition(PARTITION).expect("it exists").floor;
        assert!(floor <= failed_by, "the floor has passed the put");
        drop(not_void);
        stage.raise_the_floor().await
    });
}

/// A put reaches A and B, and fails as C cannot be put on record as behind.
async fn fail_a_put_on_a_and_b(stage: &Stage) {
    let _lost = (stage.hold(WRITER, [C], "Commit"), stage.hold_change(WRITER, "MarkBehind"));
    assert!(stage.client(WRITER).hanging_up_after(ms(1500)).put(KEY, 200).await.is_err());
    stage.restart(WRITER);
}

/// B is replaced on the order to `dismiss` it, and hands the put over while A is making it void.
async fn hand_over_during_a_void(stage: &Stage, dismiss: fn(Vec<DiskId>) -> Operation) -> Played {
    stage.add_newcomer().await?;
    let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
    fail_a_put_on_a_and_b(stage).await;
    let leaver = stage.disk(B).id;
    stage.machine(B).crash(Crash::Process);
    let (_mend, void) = (make_unreadable_at_a(stage).await, hold_void(stage));
    stage.order(dismiss(vec![leaver])).await?;
    until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    stage.until_caught(&void, 2).await?;
    stage.machine(B).start();
    expect_no_change_by(stage, void, unspread).await
}

#[test]
fn a_failed_put_that_a_former_member_has_too_is_not_shown_while_it_is_made_void() {
    holds_uncached(async |stage| hand_over_during_a_void(&stage, Operation::DeclareLost).await);
}

/// D asks B for the put that A cannot read, and gets no answer.
#[test]
fn nor_is_it_if_that_member_was_only_given_up() {
    holds_uncached(async |stage| hand_over_during_a_void(&stage, Operation::GiveUp).await);
}

/// The two other members, in the order in which A asks them.
fn peers_of_a(stage: &Stage) -> [NodeId; 2] {
    let nodes = stage.holders(KEY).into_iter().map(|disk| stage.map().seated(disk).node);
    Vec::from_iter(nodes.filter(|&it| it != A)).try_into().expect("nothing moves")
}

/// Lets A seal the epoch and ask all members but the last again, before it discards the put.
async fn hold_the_last_census(stage: &Stage, seal: Hold) -> Result<Hold, Violation> {
    stage.until_caught(&seal, 1).await?;
    let census = stage.hold(A, [peers_of_a(stage)[1]], "Attest");
    seal.release();
    stage.until_caught(&census, 1).await.map(|()| census)
}

/// A's fault passes, and the member that has said it lacks the put runs a round. Any copy that it
/// begins arrives only when the void has been accepted.
async fn expect_no_copy_during(
    stage: &Stage,
    (census, mend): (Hold, impl FnOnce()),
    mut unspread: Vec<(NodeId, Hold)>,
) -> Played {
    let [copier, last] = peers_of_a(stage);
    unspread.push((last, stage.hold_rounds(last)));
    sleep(ms(500)).await;
    mend();
    let (copy, void) = (stage.hold(copier, [A], "Read"), hold_void(stage));
    unspread.retain(|(node, _)| *node != copier);
    sleep(ms(2000)).await;
    census.release();
    stage.until_caught(&void, 2).await?;
    copy.release();
    expect_no_change_by(stage, void, unspread).await
}

/// The fault passes when A has sealed the epoch, so no seal can stop a copy that begins then.
#[test]
fn a_failed_put_that_is_withheld_is_not_copied_piece_by_piece() {
    holds_uncached(async |stage| {
        let unspread = [A, B, C].map(|node| (node, stage.hold_rounds(node)));
        drop(fail_a_put(&stage, [B, C]).await);
        let (mend, seal) = (make_unreadable_at_a(&stage).await, stage.hold_change(A, "Seal"));
        stage.order(Operation::Scrub).await?;
        let census = hold_the_last_census(&stage, seal).await?;
        expect_no_copy_during(&stage, (census, mend), unspread.into()).await
    });
}

/// A put fails on A and B. B is lost and down, D has its seat, and A is about to discard the put.
/// Gives what keeps it from that, and what lets A read the put again.
async fn withhold_a_put_that_b_has_too(
    stage: &Stage,
    has_b_rotted: bool,
) -> Result<(Hold, impl FnOnce() + use<>), Violation> {
    stage.add_newcomer().await?;
    fail_a_put_on_a_and_b(stage).await;
    rot_byte(stage, if has_b_rotted { &[B] } else { &[] }, 100).await;
    let leaver = stage.disk(B).id;
    stage.machine(B).crash(Crash::Process);
    let (mend, seal) = (make_unreadable_at_a(stage).await, stage.hold_change(A, "Seal"));
    stage.order(Operation::DeclareLost(vec![leaver])).await?;
    until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    Ok((hold_the_last_census(stage, seal).await?, mend))
}

/// B leaves the metadata as a scrap, and the body can be read at A again.
#[test]
fn a_failed_put_that_is_withheld_is_not_put_together_from_scraps() {
    holds_uncached(async |stage| {
        let unspread = [A, B, C].map(|node| (node, stage.hold_rounds(node)));
        let (census, mend) = withhold_a_put_that_b_has_too(&stage, true).await?;
        stage.machine(B).start();
        until("B has left scraps", || trace::counted("scrap-left") > 1).await?;
        expect_no_copy_during(&stage, (census, mend), unspread.into()).await
    });
}

/// B finds the put at A before that has discarded it, and its gifts are slow.
#[test]
fn a_failed_put_that_is_withheld_is_handed_over_only_by_a_claim() {
    holds_uncached(async |stage| {
        let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
        let (census, _mend) = withhold_a_put_that_b_has_too(&stage, false).await?;
        let bodies = stage.hold(B, [A, C, D], "Append");
        stage.machine(B).start();
        stage.until_caught(&bodies, 1).await?;
        let void = hold_void(&stage);
        census.release();
        stage.until_caught(&void, 2).await?;
        bodies.release();
        expect_no_change_by(&stage, void, unspread).await
    });
}

/// B has lost the put, and a second restore brings it back while A is making it void.
#[test]
fn a_failed_put_that_a_restored_member_has_too_is_not_shown_while_it_is_made_void() {
    // The void then stays held until a quorum has answered.
    holds_with(
        |layout| (layout.config.cache_bytes, layout.config.lone_reads) = (0, false),
        bring_back_a_failed_put_during_its_void,
    );
}

/// C answers alone, so the void goes on before B has handed over.
#[test]
fn a_restored_member_with_the_only_good_copy_of_a_failed_put_catches_up() {
    holds_uncached(bring_back_a_failed_put_during_its_void);
}

async fn bring_back_a_failed_put_during_its_void(stage: Stage) -> Played {
    let (before, unspread) = (stage.snapshot(B), [A, C, D].map(|node| stage.hold_rounds(node)));
    fail_a_put_on_a_and_b(&stage).await;
    let with_the_put = stage.snapshot(B);
    stage.roll_back(B, 0, before);
    let (_mend, void) = (make_unreadable_at_a(&stage).await, hold_void(&stage));
    stage.machine(B).start();
    stage.until_caught(&void, 2).await?;
    stage.bring_back(B, with_the_put);
    expect_no_change_by(&stage, void, unspread).await
}

/// What befalls the making void of a failed put.
#[derive(Clone, Copy)]
enum Mishap {
    Crash,
    Absence,
    Stall,
}

/// It befalls A as it seals, as it asks the members again, or once it has discarded the bytes. The
/// fault passes meanwhile. No get may go back, and what they show in the end outlasts a disk.
#[test]
fn a_failed_put_is_either_kept_or_made_void_wherever_its_discarding_is_interrupted() {
    for mishap in [Mishap::Crash, Mishap::Absence, Mishap::Stall] {
        for step in 0..3 {
            holds_uncached(async move |stage| {
                let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
                drop(fail_a_put(&stage, [B, C]).await);
                stage.fence().await;
                let mend = make_unreadable_at_a(&stage).await;
                let mut held = stage.hold_change(A, "Seal");
                stage.order(Operation::Scrub).await?;
                stage.until_caught(&held, 1).await?;
                if step > 0 {
                    let next = stage.hold(A, [B, C], if step == 1 { "Attest" } else { "Pull" });
                    std::mem::replace(&mut held, next).release();
                    stage.until_caught(&held, 1).await?;
                }
                mend();
                let away = matches!(mishap, Mishap::Absence).then(|| stage.isolate(C));
                match mishap {
                    Mishap::Crash => stage.restart(A),
                    Mishap::Absence | Mishap::Stall => stage.probe().await,
                }
                sleep(ms(1000)).await;
                drop(away);
                stage.probe().await;
                held.release();
                drop(unspread);
                until("A is mended", || stage.machine(A).replicas()[0].damaged_count() == 0)
                    .await?;
                stage.until_whole().await?;
                stage.probe().await;
                let shown = value(&stage).await;
                assert!(step < 2 || shown.size_bytes == 100, "its bytes were discarded");
                stage.wipe(B);
                expect_for_good(&stage, Some(shown)).await
            });
        }
    }
}

/// The fault passes while A asks the others, and B begins to copy the put. The key had no entry, or
/// the void would wait for that copy. Gives what holds the copy back.
async fn copy_a_failed_put_that_a_could_not_read(stage: &Stage) -> Result<Hold, Violation> {
    let lost = stage.hold(WRITER, [B, C], "Commit");
    assert!(stage.client(WRITER).put(KEY, 3 * WINDOW_BYTES).await.is_err());
    drop(lost);
    propose(stage, Change::Seal { partition: PARTITION, seal: stage.fence().await }).await;
    let mend = make_unreadable_at_a(stage).await;
    let (census, copy) = (stage.hold(A, [C], "Attest"), stage.hold(B, [A], "Read"));
    stage.order(Operation::Scrub).await?;
    stage.until_caught(&census, 1).await?;
    mend();
    let unasked = stage.cut(READER, [C]);
    stage.client(READER).hanging_up_after(ms(500)).get(KEY).await.ok();
    stage.until_caught(&copy, 1).await?;
    drop(unasked);
    census.release();
    Ok(copy)
}

#[test]
fn a_failed_put_that_is_being_copied_is_not_shown_while_it_is_made_void() {
    holds_uncached(async |stage| {
        delete_without_trace(&stage).await?;
        let (unspread, void) = ([A, B, C].map(|node| stage.hold_rounds(node)), hold_void(&stage));
        let copy = copy_a_failed_put_that_a_could_not_read(&stage).await?;
        stage.until_caught(&void, 2).await?;
        copy.release();
        expect_no_change_by(&stage, void, unspread).await
    });
}

/// As above, but the copy arrives before the epoch ends, and a get shows it on the word of A and B.
/// B is then destroyed.
#[test]
fn a_failed_put_that_a_get_is_about_to_show_is_not_discarded() {
    holds_uncached(async |stage| {
        delete_without_trace(&stage).await?;
        let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
        let seal = stage.hold_change(A, "Seal");
        let copy = copy_a_failed_put_that_a_could_not_read(&stage).await?;
        stage.until_caught(&seal, 1).await?;
        let (unasked, unmended) = (stage.cut(READER, [C]), stage.hold(A, [B], "Open"));
        copy.release();
        let (drive, key) = (stage.machine(B).drives()[0].clone(), stage.store_key(KEY));
        let size_at_b = || drive.contents().autopsy().stat(&key).map(|it| it.size_bytes());
        until("B has the copy", || size_at_b() == Some(3 * WINDOW_BYTES)).await?;
        sleep(ms(100)).await;
        let shown = value(&stage).await;
        assert_eq!(shown.size_bytes, 3 * WINDOW_BYTES);
        stage.wipe(B);
        drop((unasked, unmended, seal, unspread));
        sleep(ms(5000)).await;
        expect_for_good(&stage, Some(shown)).await
    });
}

/// A has flushed a put and cannot read it for a moment, while its commit is still on its way to B. So
/// it looks like one that failed, but is then acknowledged on the word of those two. B is destroyed.
#[test]
fn a_put_that_may_yet_be_acknowledged_is_not_discarded() {
    holds_uncached(async |stage| {
        let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
        // Or the put would be sent to A again, once C had been recorded as behind.
        let excused = stage.hold_change(C, "BeginRound");
        stage.put_without(C).await?;
        let [late, lost] = [B, C].map(|node| stage.hold(WRITER, [node], "Commit"));
        let (seal, writer) = (stage.hold_change(A, "Seal"), stage.client(WRITER));
        let fault = async {
            stage.until_caught(&late, 1).await?;
            sleep(ms(100)).await;
            let mend = make_unreadable_at_a(&stage).await;
            stage.order(Operation::Scrub).await?;
            stage.until_caught(&seal, 1).await?;
            mend();
            late.release();
            Played::Ok(())
        };
        let (put, fault) = futures::join!(writer.put(KEY, 200), fault);
        fault?;
        let put = put.expect("A and B have flushed it");
        stage.wipe(B);
        drop((lost, seal, unspread, excused));
        sleep(ms(5000)).await;
        expect_for_good(&stage, Some(put)).await
    });
}

/// The commit has rotted on A, the only member to have it. B finds the claim as it offers a put that
/// had failed, and is destroyed before it has given that.
async fn repeat_after_a_restored_disk_has_met_a_rotten_commit(
    stage: &Stage,
    has_claim_rotted: bool,
) -> Played {
    let (key, not_void) = (stage.store_key(KEY), stage.hold(A, [B, C], "Attest"));
    let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
    let (upload, lost) = fail_a_completion(stage, None).await;
    until("it serves", || stage.machine(WRITER).host().is_some()).await?;
    drop(lost);
    if has_claim_rotted {
        rot_metadata_at(stage, &[A, B, C], &key::as_kind(&key, Kind::Claim));
    }
    drop(make_unreadable_at_a(stage).await);
    drop(fail_a_put(stage, [A, C]).await);
    let with_the_put = stage.snapshot(B);
    stage.client(WRITER).put("another", 100).await.expect("all are well");

    let commit = |kind| format!("Commit {{ key: {:?}", key::as_kind(&key, kind));
    let (record, has_ended) = (commit(Kind::Upload), std::cell::Cell::new(false));
    let (record, claim) = (record.trim_end_matches('"').to_owned(), commit(Kind::Claim));
    let not_given = stage.network.hold(move |it: &Message| {
        has_ended.set(has_ended.get() || (it.text)().starts_with(&record));
        has_ended.get() && it.from == B && (it.text)().starts_with(&claim)
    });
    stage.bring_back(B, with_the_put);
    stage.until_caught(&not_given, 2).await?;
    stage.wipe(B);
    drop((not_given, not_void, unspread));
    sleep(ms(1000)).await;
    stage.until_whole().await?;
    if has_claim_rotted {
        let aborted = stage.client(READER).abort(&upload).await;
        assert_ne!(aborted, Err(Error::NoSuchUpload), "the upload has ended with no object");
        return Ok(());
    }
    let repeat = stage.client(READER).complete(upload).await;
    match (repeat, stage.client(READER).get(KEY).await) {
        (_, Ok(Some(found))) if found.size_bytes == 500 => Ok(()),
        found => Err(Violation(format!("the upload is lost: {found:?}"))),
    }
}

#[test]
fn a_restored_disk_does_not_end_an_upload_whose_only_commit_has_rotted() {
    holds_with(rarely_swept_and_uncached, async |stage| {
        repeat_after_a_restored_disk_has_met_a_rotten_commit(&stage, false).await
    });
}

#[test]
fn a_restored_disk_does_not_end_an_upload_whose_claim_has_rotted_too() {
    let adjust = |layout: &mut Layout| {
        rarely_swept_and_uncached(layout);
        layout.config.upload_lifetime = ms(3_600_000);
    };
    holds_with(adjust, async |stage| {
        repeat_after_a_restored_disk_has_met_a_rotten_commit(&stage, true).await
    });
}

/// The repeat has the version of the commit that was vetoed, and in the end only a backup has it.
#[test]
fn a_veto_does_not_drop_the_repeat_of_its_completion() {
    holds_with(slow_and_uncached, async |stage| {
        let condition = Condition::Present;
        let (upload, _away) = rot_a_completion_that_only_a_has(&stage, Some(condition)).await?;
        rot_metadata(&stage, &stage.store_key(KEY));
        let mut more = upload.clone();
        stage.client(READER).put_part(&mut more, 500).await.expect("the upload is open");
        let behind = (stage.hold_rounds(C), stage.cut(READER, [C]));
        stage.client(READER).complete_if(upload, condition).await.expect("B and D flush it");
        let with_the_repeat = stage.snapshot(B);
        stage.wipe(B);
        stage.wipe(D);
        drop(behind);
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        until("it is accepted", || stage.map().doubted().count() == 0).await?;
        stage.bring_back(B, with_the_repeat);
        sleep(ms(5000)).await;
        match stage.client(READER).get(KEY).await {
            Ok(Some(found)) if found.size_bytes == 500 => Ok(()),
            found => Err(Violation(format!("the repeat is lost: {found:?}"))),
        }
    });
}

/// A must wait for C's word on a put that it cannot read, and C never comes back.
#[test]
fn a_restored_disk_with_an_unreadable_put_goes_on_once_a_dead_voter_is_declared_lost() {
    holds_uncached(async |stage| {
        let before = value(&stage).await;
        let with_the_put = hide_a_failed_put_from_all(&stage).await?;
        stage.add_newcomer().await?;
        let begun = stage.hold(A, [B, C], "LookUp");
        stage.bring_back(A, with_the_put);
        stage.until_caught(&begun, 2).await?;
        let (replica, key) = (stage.machine(A).replicas().remove(0), stage.store_key(KEY));
        let stat = stage.machine(A).perform(move |_| replica.store.stat(key)).await;
        let place = stat.and_then(|it| it.ok()??.object).expect("A has the put").position + 100;
        stage.machine(A).drives()[0].disk().flip_bit(place);
        stage.machine(C).crash(Crash::Power);
        begun.release();
        sleep(ms(5000)).await;
        let dead = stage.disk(C).id;
        stage.order(Operation::DeclareLost(vec![dead])).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&dead)).await?;
        until("A has gone through its keys", || stage.disk(A).leftover.is_empty()).await?;
        stage.machine(C).start();
        expect_for_good(&stage, Some(before)).await
    });
}

/// The put sorts between the rewritten value and A's commit, and hides the rewrite from A.
#[test]
fn an_aborted_upload_is_not_completed_if_its_claim_has_rotted_and_an_earlier_put_is_late() {
    holds_with(slow_and_uncached, async |stage| {
        let object = format!("Commit {{ key: {:?}", stage.store_key(KEY));
        let late = stage
            .network
            .hold(move |it: &Message| it.from == READER && (it.text)().starts_with(&object));
        let put = stage.client(READER).put(KEY, 200);
        stage.until_caught(&late, 3).await?;
        let (upload, away) = rot_a_completion_that_only_a_has(&stage, None).await?;
        let aborted = stage.client(B).abort(&upload).await;
        late.release();
        put.await.ok();
        drop(away);
        expect_no_object_if_aborted(&stage, aborted).await
    });
}

/// Only A and B have the put. A cannot read it for a while, and cannot ask B meanwhile.
#[test]
fn a_restored_disk_keeps_an_acknowledged_put_that_it_cannot_read_while_a_voter_is_silent() {
    holds_uncached(async |stage| {
        let behind = (stage.hold_rounds(C), stage.cut(WRITER, [C]));
        let put = stage.client(WRITER).put(KEY, 200).await.expect("A and B flush it");
        let with_the_put = stage.snapshot(A);
        stage.client(WRITER).put("another", 100).await.expect("A and B flush it");
        let (begun, unasked) = (stage.hold(A, [C], "LookUp"), stage.cut(A, [B]));
        stage.bring_back(A, with_the_put);
        stage.until_caught(&begun, 1).await?;
        let mend = make_unreadable_at_a(&stage).await;
        begun.release();
        sleep(ms(60_000)).await;
        mend();
        stage.wipe(B);
        drop((behind, unasked));
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        expect_for_good(&stage, Some(put)).await
    });
}

/// Both have the failed put. Each sends its body, and then waits for longer than a lease for its turn.
#[test]
fn two_disks_that_hand_over_one_key_do_not_make_each_others_bodies_expire() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let rounds = stage.hold_rounds(D);
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        stage.until_caught(&rounds, 1).await?;
        let unspread = [A, B, C].map(|node| stage.hold_rounds(node));
        drop(fail_a_put(&stage, [B, C]).await);
        let images = [A, D].map(|node| (node, stage.snapshot(node)));
        stage.client(WRITER).put("another", 100).await.expect("all are well");
        images.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        let away = stage.isolate(C);
        drop((rounds, unspread));
        sleep(ms(8000)).await;
        drop(away);
        stage.until_whole().await
    });
}
