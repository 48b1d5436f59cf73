//! Disks and machines that go back in time, noticed or not.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use cairn_cluster::{DiskReport, ListQuery, NodeReport, Operation};
use cairn_map::registry::Call;
use cairn_map::{NodeId, Rule, Trouble};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, Message, REGISTRY, trace};
use cairn_sim::cluster::{Crash, Cut, ms, until, until_nothing};

use crate::hand_over::handing_over::rot_for_a_while;
use crate::stage::*;

/// A flushes a put that C misses, and is restored to before it. As a rule it has not reported by then.
async fn lose_a_put_silently(stage: &Stage, before_it_returns: impl FnOnce()) -> Played {
    stage.let_reports_pass().await;
    let backup = stage.back_up(A);
    stage.put_without(C).await?;
    stage.restore(A, backup);
    before_it_returns();
    stage.machine(A).start();
    Ok(())
}

#[test]
fn no_timeout_lets_a_disk_that_went_back_unnoticed_merge_with_one_that_is_behind() {
    holds_thanks_to(Rule::CompleteRounds, async |stage| {
        let rounds = stage.hold_rounds(C);
        let mut away = None;
        lose_a_put_silently(&stage, || away = Some(stage.isolate(B))).await?;
        drop(rounds);
        stage.give_up(B).await?;
        sleep(ms(5000)).await;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_third_member_that_had_not_flushed_does_not_cover_for_a_disk_that_went_back() {
    holds_thanks_to(Rule::BehindRecords, async |stage| {
        stage.let_reports_pass().await;
        let (backup, _apart) = (stage.back_up(A), stage.cut(C, [B]));
        stage.machine(C).drives()[0].stick_flushes(ms(1000));
        stage.put().await?;
        let _away = stage.isolate(B);
        stage.machine(C).crash(Crash::Power);
        stage.restore(A, backup);
        stage.machine(A).start();
        stage.machine(C).start();
        sleep(ms(5000)).await;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_disk_whose_move_is_cancelled_is_heard_before_a_member_that_crashed_is_believed() {
    holds_thanks_to(Rule::JoinersAreHeard, async |stage| {
        stage.add_newcomer().await?;
        let (_no_join, rounds) = (stage.hold(D, [A, B, C], "Probe"), stage.hold_rounds(C));
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        until("the move begins", || stage.holders(KEY).len() == 4).await?;
        let mut away = None;
        lose_a_put_silently(&stage, || away = Some((stage.isolate(D), stage.wipe(B)))).await?;
        drop(rounds);
        sleep(ms(3000)).await;
        stage.probe().await;
        stage.order(Operation::Undrain(vec![stage.disk(C).id])).await
    });
}

/// D takes A's seat, and A is cut off before it has handed over. Of a put that C missed, B then
/// loses its copy unnoticed, and D is wiped.
async fn leave_the_last_copy_on_a_former_member(stage: &Stage) -> Result<Cut, Violation> {
    stage.add_newcomer().await?;
    let (no_join, rounds) = (stage.hold(D, [A, B, C], "Probe"), stage.hold_rounds(C));
    let _no_hand_over = stage.hold(A, [B, C, D], "LookUp");
    stage.order(Operation::Drain(vec![stage.disk(A).id])).await?;
    until("the move begins", || stage.holders(KEY).len() == 4).await?;
    stage.let_reports_pass().await;
    let (image, folder) = (stage.snapshot(B), stage.machine(B).folder().files());
    let unreported = stage.cut(B, [REGISTRY]);
    stage.put_without(C).await?;
    drop(no_join);
    until("the move ends", || stage.holders(KEY).len() == 3 && !stage.map().awaits_ratification())
        .await?;
    let away = stage.isolate(A);
    stage.roll_back(B, 0, image);
    stage.machine(B).folder().replace(folder);
    stage.wipe(D);
    drop((unreported, rounds));
    stage.machine(B).start();
    Ok(away)
}

#[test]
fn a_former_member_is_heard_before_a_member_that_crashed_is_believed() {
    holds_with_and_thanks_to(on_physical_machines, Rule::FormerMembersAreHeard, async |stage| {
        let _away = leave_the_last_copy_on_a_former_member(&stage).await?;
        sleep(ms(3000)).await;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_former_member_that_cannot_read_the_last_copy_ends_the_wait_and_uncovers_no_older_value() {
    let uncached = |layout: &mut cairn_sim::cluster::Layout| {
        on_physical_machines(layout);
        layout.config.cache_bytes = 0;
    };
    holds_with(uncached, async |stage| {
        let away = leave_the_last_copy_on_a_former_member(&stage).await?;
        let pass = rot_for_a_while(&stage, A, 50, 50).await;
        drop(away);
        until("B has its vote", || stage.disk(B).is_unmarked(PARTITION)).await?;
        assert!(stage.disk(A).leftover.contains(PARTITION), "it has forgotten the copy");
        assert_eq!(stage.client(READER).get(KEY).await, Err(cairn_cluster::Error::Damaged));
        pass();
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_former_member_cannot_be_forgotten_before_it_has_handed_over() {
    holds_with(on_physical_machines, async |stage| {
        let _away = leave_the_last_copy_on_a_former_member(&stage).await?;
        let outcome = stage.operate(READER, Operation::ForgetDisks(vec![stage.disk(A).id])).await;
        sleep(ms(3000)).await;
        stage.probe().await;
        outcome.err().map(drop).ok_or(Violation("it was forgotten".into()))
    });
}

#[test]
fn a_former_member_that_is_waited_for_is_named_and_can_be_declared_lost() {
    holds_with(on_physical_machines, async |stage| {
        let _away = leave_the_last_copy_on_a_former_member(&stage).await?;
        let disk = stage.disk(A).id;
        let awaited = Trouble::Awaited { disk, partitions: 1 };
        until("it is named", || stage.map().troubles().contains(&awaited)).await?;
        stage.order(Operation::DeclareLost(vec![disk])).await?;
        until("B has its vote", || stage.disk(B).is_unmarked(PARTITION)).await
    });
}

#[test]
fn a_put_that_was_only_read_outlasts_the_two_disks_that_it_was_read_from() {
    holds_thanks_to(Rule::ReadsNeedEverySeat, async |stage| {
        let _commit = stage.hold(WRITER, [C], "Commit");
        let _record = stage.hold_change(WRITER, "MarkBehind");
        assert!(stage.client(WRITER).hanging_up_after(ms(100)).put(KEY, 200).await.is_err());
        let cut = stage.cut(C, [A, B, READER]);
        stage.client(READER).get(KEY).await.expect("two members answer");
        stage.wipe_a_and_b();
        drop(cut);
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn two_disks_that_lose_their_last_flush_catch_up_and_nothing_is_erased() {
    holds_in_production(async |stage| {
        let images = [A, B].map(|node| stage.snapshot(node));
        stage.put().await?;
        for (node, image) in [A, B].into_iter().zip(images) {
            stage.machine(node).crash(Crash::Process);
            stage.machine(node).drives()[0].disk().roll_back(image);
            stage.machine(node).start();
        }
        let formats = trace::counted("format");
        assert!(matches!(stage.client(READER).get(KEY).await, Ok(Some(_))));
        stage.until_whole().await?;
        assert_eq!((trace::counted("old-disk"), trace::counted("format")), (2, formats));
        Ok(())
    });
}

/// A and B lose their power, and with it the last write of [`KEY`] to `harm`. Only C still has that.
async fn lose_the_last_write_twice(stage: &Stage, harm: impl Fn(NodeId)) {
    let _away = stage.isolate(C);
    for node in [A, B] {
        stage.machine(node).crash(Crash::Power);
        harm(node);
        stage.machine(node).start();
    }
    sleep(ms(2000)).await;
    stage.probe().await;
}

#[test]
fn rot_in_the_last_commits_of_two_disks_during_a_power_cut_is_noticed() {
    holds_thanks_to(Rule::FlushesAreNoted, async |stage| {
        stage.put().await?;
        let rot = |node| {
            let drive = &stage.machine(node).drives()[0];
            let copy = drive.contents().autopsy().stat(&stage.store_key(KEY));
            drive.disk().flip_bit(copy.and_then(|it| it.object).expect("it has it").position + 50);
        };
        lose_the_last_write_twice(&stage, rot).await;
        Ok(())
    });
}

#[test]
fn a_flipped_bit_in_the_last_commit_of_the_only_current_disk_costs_no_other_key() {
    // In the batch's frame, in the object's bytes, and in the record that names its key.
    for part in 0..3 {
        holds_uncached(async move |stage| {
            stage.put_without(C).await?;
            let away = stage.isolate(C);
            stage.client(WRITER).put("last", 100).await.expect("A and B are there");
            stage.machine(A).crash(Crash::Power);
            stage.wipe(B);
            let (drive, key) = (&stage.machine(A).drives()[0], stage.store_key("last"));
            let copy = drive.contents().autopsy().stat(&key).and_then(|it| it.object);
            let body = copy.expect("it has it").position;
            let batch = drive.disk().peek(body, 1024);
            let record = batch.windows(key.len()).rposition(|it| *it == key).expect("it is there");
            drive.disk().flip_bit([body - 100, body + 50, body + record as u64][part]);
            stage.machine(A).start();
            drop(away);
            let unread = async || Some(stage.client(READER).get(KEY).await.err()?.to_string());
            until_nothing(unread).await?;
            assert_eq!(trace::counted("old-disk"), 0);
            Ok(())
        });
    }
}

#[test]
fn two_disks_that_go_back_by_one_flush_during_a_power_cut_are_noticed() {
    holds_thanks_to(Rule::FlushesAreNoted, async |stage| {
        let images = BTreeMap::from([A, B].map(|node| (node, stage.snapshot(node))));
        stage.put().await?;
        lose_the_last_write_twice(&stage, |it| stage.roll_back(it, 0, images[&it].clone())).await;
        Ok(())
    });
}

#[test]
fn a_write_is_not_shown_or_listed_before_its_flush_is_noted() {
    for omitted in [None, Some(Rule::FlushesAreNoted)] {
        holds_with(
            move |layout| layout.omit = omitted,
            async move |stage| {
                let set_failing =
                    |it| [A, B].map(|node| stage.machine(node).folder().set_failing(it));
                stage.client(WRITER).put("other", 100).await.expect("all are well");
                set_failing(true);
                let client = || stage.client(READER).hanging_up_after(ms(1000));
                let answered = [
                    client().put(KEY, 200).await.is_ok(),
                    client().get(KEY).await.is_ok(),
                    client().list(ListQuery { limit: 10, ..ListQuery::default() }).await.is_ok(),
                ];
                assert_eq!(answered, [omitted.is_some(); 3]);
                assert!(client().get("other").await.is_ok());
                set_failing(false);
                Ok(())
            },
        );
    }
}

/// Holds back A's next report, and none after it.
async fn delay_a_report(stage: &Stage) -> Result<Hold, Violation> {
    let is_first = AtomicBool::new(true);
    let hold = stage.network.hold(move |it: &Message| {
        it.from == A
            && it.to == REGISTRY
            && (it.text)() == "Report"
            && is_first.swap(false, Relaxed)
    });
    stage.until_caught(&hold, 1).await.map(|()| hold)
}

#[test]
fn a_report_that_arrives_late_does_not_replace_a_later_one() {
    holds(async |stage| {
        let late = delay_a_report(&stage).await?;
        let backup = stage.back_up(A);
        stage.put().await?;
        sleep(ms(3000)).await;
        stage.restore(A, backup);
        late.release();
        sleep(ms(100)).await;
        stage.machine(A).start();
        until("it is found to be old", || trace::counted("old-disk") > 0).await
    });
}

#[test]
fn a_report_from_before_a_restart_cannot_arrive_once_the_node_has_read_its_last() {
    holds(async |stage| {
        let late = delay_a_report(&stage).await?;
        let last = || stage.registry.backup().reports(Some(A));
        stage.machine(A).crash(Crash::Power);
        let reads = AtomicU32::new(0);
        let next_reading = stage.network.hold(move |it: &Message| {
            it.from == A
                && (it.text)().starts_with("Reports { node: Some")
                && reads.fetch_add(1, Relaxed) > 0
        });
        stage.machine(A).start();
        stage.until_caught(&next_reading, 1).await?;
        let before = last();
        late.release();
        sleep(ms(100)).await;
        assert_eq!(last(), before);
        Ok(())
    });
}

/// The simulator cannot turn memory back, so it gives the registry a report from A's future. A does
/// not read it until the cut is dropped.
pub async fn turn_a_back(stage: &Stage) -> Cut {
    forge_a_report(stage, |disk| disk.flush_count += 1000).await
}

async fn forge_a_report(stage: &Stage, change: fn(&mut DiskReport)) -> Cut {
    stage.let_reports_pass().await;
    let own = stage.machine(A).perform(async |host| host.reports().await).await;
    let own = own.and_then(Result::ok).into_iter().flatten().find(|(node, _)| *node == A);
    let mut report: NodeReport = own.expect("it has reported").1;
    change(&mut report.disks[0]);
    let unreported = stage.cut(A, [REGISTRY]);
    sleep(ms(100)).await;
    let body = Some(report.encode());
    let replacing = stage.registry.backup().reports(Some(A)).pop().map(|it| it.revision);
    stage.registry.execute(Call::Report { node: A, replacing, body }).expect("it is up");
    unreported
}

#[test]
fn a_running_node_that_finds_a_later_report_of_its_own_gives_up_its_vote() {
    holds(async |stage| {
        let _rounds = stage.hold_rounds(A);
        drop(turn_a_back(&stage).await);
        until("it is on record", || stage.disk(A).rolled_back.contains(PARTITION)).await
    });
}

#[test]
fn so_does_one_that_finds_a_report_from_a_later_opening_of_its_disk() {
    holds(async |stage| {
        let _rounds = stage.hold_rounds(A);
        drop(forge_a_report(&stage, |disk| disk.opened_at.0 += 1).await);
        until("it is on record", || stage.disk(A).rolled_back.contains(PARTITION)).await
    });
}

#[test]
fn a_node_that_may_have_been_turned_back_is_not_believed_on_its_own() {
    for omitted in [None, Some(Rule::WitnessesConfirm)] {
        holds_with(
            move |layout| layout.omit = omitted,
            async move |stage| {
                let _rounds = stage.hold_rounds(C);
                stage.put_without(C).await?;
                let _away = stage.cut(READER, [B]);
                let reader = || stage.client(READER).hanging_up_after(ms(3000));
                let list = || reader().list(ListQuery { limit: 10, ..ListQuery::default() });
                assert!(reader().get("absent").await.is_ok() && list().await.is_ok());

                let _unreported = turn_a_back(&stage).await;
                let answered = [reader().get("absent").await.is_ok(), list().await.is_ok()];
                assert_eq!(answered, [omitted.is_some(); 2]);
                Ok(())
            },
        );
    }
}

/// A and C are as they would be if A and B had flushed a put since, and A were then turned back.
#[test]
fn a_node_that_was_turned_back_makes_no_quorum_with_one_that_has_not_heard_that_it_is_behind() {
    for omitted in [None, Some(Rule::WitnessesConfirm)] {
        holds_with(
            move |layout| layout.omit = omitted,
            async move |stage| {
                let _unreported = turn_a_back(&stage).await;
                let _cut = [A, C, READER].map(|node| stage.cut(node, [B, REGISTRY]));
                let get = stage.client(READER).hanging_up_after(ms(3000)).get("absent").await;
                assert_eq!(get.is_ok(), omitted.is_some());
                Ok(())
            },
        );
    }
}

#[test]
fn a_vote_from_before_a_node_found_itself_out_is_not_confirmed_afterwards() {
    holds(async |stage| {
        let rounds = [A, C].map(|node| stage.hold_rounds(node));
        stage.put_without(C).await?;
        let _away = stage.cut(READER, [B]);
        let (unreported, confirmation) =
            (turn_a_back(&stage).await, stage.hold(READER, [A], "Confirm"));
        let get = stage.client(READER).hanging_up_after(ms(4000)).get("absent");
        stage.until_caught(&confirmation, 1).await?;
        drop(unreported);
        until("it is on record", || stage.disk(A).rolled_back.contains(PARTITION)).await?;
        confirmation.release();
        assert!(get.await.is_err());
        drop(rounds);
        Ok(())
    });
}

#[test]
fn a_move_does_not_end_on_the_word_of_one_member_that_may_have_been_turned_back() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let _rounds = stage.hold_rounds(B);
        stage.put_without(B).await?;
        let (leaver, _unreported) = (stage.disk(C).id, turn_a_back(&stage).await);
        let _away = stage.isolate(C);
        stage.give_up(C).await?;
        until("the move begins", || stage.holders(KEY).contains(&stage.disk(D).id)).await?;
        sleep(ms(3000)).await;
        assert!(stage.holders(KEY).contains(&leaver));
        Ok(())
    });
}

/// The first get's read of A's report has left the registry, and is on its way back to A.
#[test]
fn a_get_is_not_confirmed_by_a_read_of_the_registry_that_began_before_it() {
    holds(async |stage| {
        let _rounds = [A, C].map(|node| stage.hold_rounds(node));
        stage.put_without(C).await?;
        let _away = stage.cut(READER, [B]);
        let get = || stage.client(READER).hanging_up_after(ms(3000)).get("absent");
        assert!(get().await.is_ok());
        // While this waits, only requests make A read its report.
        let report = stage
            .network
            .hold(|it: &Message| (it.from, it.to) == (A, REGISTRY) && (it.text)() == "Report");
        stage.until_caught(&report, 1).await?;
        let read = stage.hold(A, [REGISTRY], "Reports { node: Some");
        let first = get();
        stage.until_caught(&read, 1).await?;
        stage.registry.delay_answers(A, ms(300));
        read.release();
        sleep(ms(5)).await;
        stage.registry.delay_answers(A, ms(0));

        let last = stage.registry.backup().reports(Some(A)).pop().expect("it has reported");
        let mut later = NodeReport::decode(&last.body).expect("it is a report");
        later.disks[0].flush_count += 1000;
        let (replacing, body) = (Some(last.revision), Some(later.encode()));
        stage.registry.execute(Call::Report { node: A, replacing, body }).expect("it is up");
        let (first, second) = futures::join!(first, get());
        assert_eq!((first.is_ok(), second.is_ok()), (true, false));
        Ok(())
    });
}
