//! The ways in which earlier drafts of the protocol gave wrong answers, each acted out.
//!
//! A scene only stages the situation and reads. What judges it is the history check, the
//! invariants and the finale. W is the write that a wrong answer would miss.

use cairn_cluster::key::{Kind, Parsed};
use cairn_cluster::{Error, Operation};
use cairn_map::Rule;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, REGISTRY, dice, trace};
use cairn_sim::cluster::{Crash, Cut, ms, until, until_nothing};
use cairn_store::Key;

use crate::stage::*;

#[test]
fn a_delete_that_waits_out_the_floor_does_not_let_the_value_return() {
    holds_thanks_to(Rule::Seal, async |stage| {
        let commits = stage.hold(WRITER, [A, B, C], "Commit");
        let delete = stage.client(WRITER).delete(KEY);
        stage.until_caught(&commits, 3).await?;
        stage.raise_the_floor().await?;
        let _cut = stage.cut(WRITER, [C]);
        commits.release();
        delete.await.ok();
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn an_old_disk_does_not_pass_for_current_after_more_writes_and_a_restart() {
    holds_thanks_to(Rule::CompleteRounds, async |stage| {
        let (_rounds, before_w) = (stage.hold_rounds(C), stage.snapshot(A));
        stage.put_without(C).await?;
        stage.let_reports_pass().await;
        let _cut = stage.isolate(B);
        stage.bring_back(A, before_w);
        for _ in 0..20 {
            drop(stage.client(WRITER).hanging_up_after(ms(100)).put("another", 100));
            sleep(ms(50)).await;
        }
        stage.restart(A);
        stage.give_up(B).await?;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn two_old_disks_do_not_sync_with_the_one_that_missed_the_write() {
    holds_thanks_to(Rule::OldDisks, async |stage| {
        let before_w = [A, B].map(|node| (node, stage.snapshot(node)));
        let rounds = stage.hold_rounds(C);
        stage.put_without(C).await?;
        stage.let_reports_pass().await;
        before_w.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        drop(rounds);
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn an_old_disk_is_not_promoted_as_the_last_survivor() {
    holds(async |stage| {
        let before_w = stage.snapshot(C);
        stage.put().await?;
        stage.let_reports_pass().await;
        stage.wipe_a_and_b();
        stage.bring_back(C, before_w);
        stage.probe().await;
        assert_eq!(trace::counted("old-disk"), 1);
        assert_eq!(stage.client(READER).get(KEY).await, Err(Error::PossiblyStale));
        Ok(())
    });
}

#[test]
fn an_old_disk_does_not_revive_a_value_whose_tombstone_was_dropped() {
    holds_thanks_to(Rule::DeletedValuesAreDropped, async |stage| {
        sleep(ms(100)).await;
        let before_delete = stage.snapshot(A);
        stage.client(WRITER).delete(KEY).await.expect("all three are there");
        stage.raise_the_floor().await?;
        stage.bring_back(A, before_delete);
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_newcomer_does_not_take_its_seat_on_the_word_of_an_old_disk() {
    holds_thanks_to(Rule::CompleteRounds, async |stage| {
        stage.add_newcomer().await?;
        let (_rounds, before_w) = (stage.hold_rounds(A), stage.snapshot(B));
        stage.put_without(A).await?;
        stage.let_reports_pass().await;
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        let _cut = stage.isolate(C);
        stage.bring_back(B, before_w);
        stage.give_up(C).await?;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_behind_record_that_comes_after_a_promotion_acknowledges_nothing() {
    holds_thanks_to(Rule::BehindRecords, async |stage| {
        let cut = stage.cut(WRITER, [C]);
        let record = stage.hold_change(WRITER, "MarkBehind");
        let put = stage.client(WRITER).put(KEY, 100);
        sleep(ms(500)).await;
        let writer = stage.machine(WRITER).life().expect("it runs").process;
        writer.pause();
        let before = stage.holders(KEY);
        stage.wipe_a_and_b();
        until("C has new peers", || {
            stage.map().losses(PARTITION) == 0 && stage.holders(KEY) != before
        })
        .await?;
        stage.until_whole().await?;
        stage.probe().await;
        record.release();
        writer.resume();
        put.await.ok();
        drop(cut);
        stage.probe().await;
        Ok(())
    });
}

/// Leaves C on record as behind, and the writer with no way to hear that this has changed.
async fn strand_the_writer(stage: &Stage) -> Result<(Hold, Cut), cairn_sim::Violation> {
    let rounds = stage.hold_change(C, "BeginRound");
    stage.put_without(C).await?;
    Ok((rounds, stage.cut(WRITER, [C, REGISTRY])))
}

#[test]
fn a_put_does_not_rely_on_a_behind_record_that_a_round_has_cleared() {
    holds_thanks_to(Rule::Fencing, async |stage| {
        let (rounds, _cut) = strand_the_writer(&stage).await?;
        let commits = stage.hold(WRITER, [A, B], "Commit");
        let put = stage.client(WRITER).hanging_up_after(ms(15_000)).put(KEY, 100);
        stage.until_caught(&commits, 2).await?;
        rounds.release();
        stage.until_whole().await?;
        commits.release();
        put.await.ok();
        stage.wipe_a_and_b();
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn the_delayed_record_of_a_round_does_not_vouch_for_a_disk_that_reopened_old() {
    holds_thanks_to(Rule::CompleteRounds, async |stage| {
        let (_rounds, before_w) = (stage.hold_rounds(C), stage.snapshot(A));
        stage.put_without(C).await?;
        let record = stage.hold_change(A, "FinishRound");
        stage.restart(A);
        stage.until_caught(&record, 1).await?;
        stage.let_reports_pass().await;
        let _cut = stage.isolate(B);
        stage.bring_back(A, before_w);
        // Before the disk opens again on some seeds, and after on others.
        sleep(dice::up_to(ms(200))).await;
        record.release();
        stage.give_up(B).await?;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_survivor_that_restarted_before_flushing_is_not_promoted() {
    holds(async |stage| {
        let rounds = stage.hold_rounds(C);
        stage.machine(C).drives()[0].stick_flushes(ms(1000));
        stage.put().await?;
        assert!(!stage.disk(C).behind.is_empty(), "C has not flushed W, so that is on record");
        stage.machine(C).crash(Crash::Power);
        stage.wipe_a_and_b();
        drop(rounds);
        stage.machine(C).start();
        stage.probe().await;
        until_nothing(async || match stage.client(READER).get(KEY).await {
            Err(Error::PossiblyStale) => None,
            other => Some(format!("a get gave {other:?}")),
        })
        .await
    });
}

#[test]
fn the_acknowledgement_of_a_disk_that_was_since_wiped_does_not_count() {
    holds_thanks_to(Rule::Fencing, async |stage| {
        let (rounds, _cut) = strand_the_writer(&stage).await?;
        let commit = stage.hold(WRITER, [B], "Commit");
        let put = stage.client(WRITER).hanging_up_after(ms(15_000)).put(KEY, 100);
        stage.until_caught(&commit, 1).await?;
        sleep(ms(100)).await;
        stage.wipe(A);
        drop(rounds);
        stage.until_whole().await?;
        commit.release();
        put.await.ok();
        let _cut = stage.isolate(B);
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn an_upload_completes_although_no_replica_has_all_its_parts() {
    holds(async |stage| {
        let _rounds = [A, B, C].map(|node| stage.hold_rounds(node));
        let writer = stage.client(WRITER);
        let mut upload = writer.create_upload(KEY, 3 * 1500).await.expect("all are there");
        for absent in [C, A, B] {
            let _cut = stage.cut(WRITER, [absent]);
            writer.put_part(&mut upload, 1500).await.expect("two are there");
        }
        for replica in [A, B, C].into_iter().flat_map(|node| stage.machine(node).replicas()) {
            let page = replica.store.scan(Key::new(), None, 100).await.expect("it is healthy");
            let kinds = page.entries.iter().filter_map(|(key, _)| Some(Parsed::of(key)?.kind));
            assert_eq!(kinds.filter(|&kind| kind == Kind::Part).count(), 2);
        }
        let value = writer.complete(upload).await.expect("all are there");
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        Ok(())
    });
}
