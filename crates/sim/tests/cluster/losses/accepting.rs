//! Accepting survivors gives up only the disks that are out of reach, and not one that is merely
//! closed.

use cairn_cluster::{DiskState, Error, Operation};
use cairn_disk::{Faults, Image};
use cairn_map::{Disk, Presence};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Drive, Hang, Message, REGISTRY};
use cairn_sim::cluster::{Crash, Value, ms, until};

use crate::stage::*;

fn drive_of_a(stage: &Stage) -> Drive {
    stage.machine(A).drives().remove(0)
}

fn set_failed(stage: &Stage, failed: bool) {
    drive_of_a(stage).disk().set_faults(Faults { failed, ..Faults::default() });
}

fn damage_beyond_opening(stage: &Stage) {
    let (drive, geometry) = (drive_of_a(stage), stage.layout.geometry);
    let sectors = (0..geometry.disk_bytes).step_by(geometry.sector_bytes as usize);
    let mut disk = drive.disk();
    sectors.for_each(|sector| disk.flip_bit(sector + 40));
}

/// All three disks go back to before a put. Gives its value, and A's disk as it was with it.
pub async fn lose_a_put(stage: &Stage) -> Result<(Value, Image), Violation> {
    let old = [A, B, C].map(|node| (node, stage.snapshot(node)));
    let value = stage.client(WRITER).put(KEY, 200).await.expect("all are well");
    stage.let_reports_pass().await;
    let (new, before) = (stage.snapshot(A), stage.map().epoch());
    old.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
    let has_caught_up = |disk: Disk| disk.opened_at > before && disk.is_unmarked(PARTITION);
    until("they have merged", || [A, B, C].map(|it| stage.disk(it)).into_iter().all(has_caught_up))
        .await?;
    Ok((value, new))
}

/// The partition is in doubt, and A's drive has the lost put again, but fails.
async fn leave_the_last_copy_on_a_failing_drive(stage: &Stage) -> Result<Value, Violation> {
    let (value, new) = lose_a_put(stage).await?;
    assert_eq!(stage.map().doubted().count(), 1);
    stage.roll_back(A, 0, new);
    set_failed(stage, true);
    stage.machine(A).start();
    until("it is missed", || stage.disk(A).presence != Presence::Up).await?;
    Ok(value)
}

/// The command may be refused. If it is not, B and C must have `value` by then.
async fn try_to_accept(stage: &Stage, value: Value) -> Played {
    let accepted = stage.operate(READER, Operation::AcceptSurvivors).await;
    let _unasked = stage.cut(READER, [A]);
    match (stage.client(READER).get(KEY).await, accepted) {
        (Ok(found), Ok(())) if found == Some(value) => Ok(()),
        (Err(Error::PossiblyStale), Err(_)) => Ok(()),
        other => Err(Violation(format!("a disk within reach was given up: {other:?}"))),
    }
}

async fn accept_in_the_end(stage: &Stage, value: Value) -> Played {
    stage.order(Operation::AcceptSurvivors).await?;
    assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
    Ok(())
}

#[test]
fn a_disk_that_still_fails_is_given_up() {
    holds(async |stage| {
        leave_the_last_copy_on_a_failing_drive(&stage).await?;
        assert_eq!(stage.operate(READER, Operation::AcceptSurvivors).await, Ok(()));
        set_failed(&stage, false);
        Ok(())
    });
}

#[test]
fn a_drive_that_takes_no_writes_hands_over_before_it_is_given_up() {
    let healthy = Faults::default();
    for faults in [Faults { write_error: 1.0, ..healthy }, Faults { flush_error: 1.0, ..healthy }] {
        holds(async move |stage| {
            let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
            drive_of_a(&stage).disk().set_faults(faults);
            try_to_accept(&stage, value).await?;
            accept_in_the_end(&stage, value).await?;
            set_failed(&stage, false);
            Ok(())
        });
    }
}

#[test]
fn a_drive_whose_writes_hang_hands_over_before_it_is_given_up() {
    holds(async |stage| {
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        drive_of_a(&stage).set_hang(Some(Hang::Writes));
        set_failed(&stage, false);
        sleep(ms(60_000)).await;
        try_to_accept(&stage, value).await?;
        accept_in_the_end(&stage, value).await?;
        drive_of_a(&stage).set_hang(None);
        Ok(())
    });
}

#[test]
fn a_serving_drive_whose_writes_hang_is_told_from_one_that_hangs_altogether() {
    for hang in [Hang::Writes, Hang::All] {
        holds(async move |stage| {
            let disk = stage.disk(A).id;
            let is_readable = async || {
                let machine = stage.machine(A);
                machine.perform(async move |host| host.hangs_only_on_writes(disk).await).await
            };
            assert_eq!(is_readable().await, Some(false));
            drive_of_a(&stage).set_hang(Some(hang));
            stage.put().await?;
            until("it is missed", || stage.disk(A).presence != Presence::Up).await?;
            assert_eq!(is_readable().await, Some(hang == Hang::Writes));
            drive_of_a(&stage).set_hang(None);
            Ok(())
        });
    }
}

#[test]
fn a_disk_that_has_recovered_between_two_attempts_to_open_it_is_tried_again() {
    holds(async |stage| {
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        sleep(ms(1000)).await;
        set_failed(&stage, false);
        try_to_accept(&stage, value).await?;
        accept_in_the_end(&stage, value).await
    });
}

#[test]
fn a_disk_that_is_in_the_middle_of_opening_is_waited_for() {
    holds(async |stage| {
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        sleep(ms(1000)).await;
        set_failed(&stage, false);
        drive_of_a(&stage).set_slowdown(500);
        sleep(stage.layout.upkeep.max_backoff * 2).await;
        try_to_accept(&stage, value).await?;
        drive_of_a(&stage).set_slowdown(1);
        accept_in_the_end(&stage, value).await
    });
}

#[test]
fn an_attempt_that_failed_before_the_command_and_ends_after_it_does_not_count() {
    holds(async |stage| {
        // An attempt that has failed ends by telling the registry so.
        let last_word = stage.network.hold(|message: &Message| {
            message.from == A && (message.text)().contains("presence: GivenUp")
        });
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        stage.until_caught(&last_word, 1).await?;
        set_failed(&stage, false);
        drive_of_a(&stage).set_slowdown(20);
        let end_the_attempt = async {
            sleep(ms(20)).await;
            last_word.release();
        };
        futures::join!(try_to_accept(&stage, value), end_the_attempt).0?;
        drive_of_a(&stage).set_slowdown(1);
        accept_in_the_end(&stage, value).await
    });
}

#[test]
fn a_disk_that_is_closed_only_because_the_registry_does_not_answer_is_waited_for() {
    holds(async |stage| {
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        let unanswered = stage.hold(A, [REGISTRY], "");
        set_failed(&stage, false);
        try_to_accept(&stage, value).await?;
        drop(unanswered);
        accept_in_the_end(&stage, value).await
    });
}

#[test]
fn a_disk_that_is_closed_only_because_its_nodes_folder_fails_is_waited_for() {
    holds(async |stage| {
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        stage.machine(A).folder().set_failing(true);
        set_failed(&stage, false);
        try_to_accept(&stage, value).await?;
        stage.machine(A).folder().set_failing(false);
        accept_in_the_end(&stage, value).await
    });
}

#[test]
fn a_node_that_missed_the_request_to_try_its_disks_again_is_asked_again() {
    holds(async |stage| {
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        sleep(ms(1000)).await;
        let lost = stage.hold(READER, [A], "RetryDisks");
        set_failed(&stage, false);
        drive_of_a(&stage).set_slowdown(500);
        let lose_the_first = async { stage.until_caught(&lost, 1).await.map(|()| drop(lost)) };
        futures::try_join!(try_to_accept(&stage, value), lose_the_first)?;
        drive_of_a(&stage).set_slowdown(1);
        accept_in_the_end(&stage, value).await
    });
}

#[test]
fn a_doubt_that_is_cast_while_the_command_runs_is_not_accepted_with_the_first() {
    holds(async |stage| {
        let doubt = || stage.map().partition(PARTITION).and_then(|it| it.doubt);
        lose_a_put(&stage).await?;
        let (first, merges) = (doubt(), stage.hold(READER, [A, B, C], "Merge"));
        let lose_another = async {
            stage.until_caught(&merges, 1).await?;
            lose_a_put(&stage).await?;
            until("it is in doubt anew", || doubt() > first).await.map(|()| merges.release())
        };
        let (accepted, lost) =
            futures::join!(stage.operate(READER, Operation::AcceptSurvivors), lose_another);
        assert!(accepted.is_err() && doubt().is_some());
        lost
    });
}

#[test]
fn a_lost_disk_is_no_longer_waited_for_once_it_is_damaged_beyond_opening() {
    holds(async |stage| {
        let stalled = stage.hold(A, [B, C], "HandOver");
        let rounds = stage.hold_rounds(C);
        stage.put_without(C).await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        // After a restart it may be formatted, and so is tried again and again.
        stage.restart(A);
        stage.wipe(B);
        drop(rounds);
        sleep(ms(1000)).await;
        // A failure that may pass is no reason to stop waiting.
        set_failed(&stage, true);
        drop(stalled);
        let states = || stage.machine(A).host().expect("it runs").disks();
        until("it fails to open", || matches!(states()[0].1, DiskState::Unused(_))).await?;
        sleep(ms(2000)).await;
        assert_eq!(stage.map().doubted().count(), 0);

        damage_beyond_opening(&stage);
        set_failed(&stage, false);
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        stage.order(Operation::AcceptSurvivors).await
    });
}

#[test]
fn a_damaged_disk_that_takes_longer_to_examine_than_the_command_waits_is_given_up() {
    holds(async |stage| {
        leave_the_last_copy_on_a_failing_drive(&stage).await?;
        damage_beyond_opening(&stage);
        set_failed(&stage, false);
        let states = || stage.machine(A).host().expect("it runs").disks();
        until("it is kept", || matches!(states()[0].1, DiskState::Kept(_))).await?;
        drive_of_a(&stage).set_slowdown(20_000);
        assert_eq!(stage.operate(READER, Operation::AcceptSurvivors).await, Ok(()));
        drive_of_a(&stage).set_slowdown(1);
        Ok(())
    });
}

/// Each `replace` has the disk examined anew. No command may add a second attempt to that.
#[test]
fn so_it_is_if_the_operator_keeps_trying_to_replace_it() {
    holds_in_production(async |stage| {
        leave_the_last_copy_on_a_failing_drive(&stage).await?;
        damage_beyond_opening(&stage);
        set_failed(&stage, false);
        let state = || stage.machine(A).host().expect("it runs").disks().remove(0).1;
        until("it is lost", || stage.disk(A).is_lost()).await?;
        sleep(ms(1000)).await;
        drive_of_a(&stage).set_hang(Some(Hang::Reads));
        stage.machine(A).offer_drives();
        until("it is being examined", || state() == DiskState::Opening).await?;
        let end_the_attempt = async {
            sleep(ms(500)).await;
            // The next attempt begins by asking the registry, which leaves time to slow it down.
            drive_of_a(&stage).set_hang(None);
            let began = stage.hold(A, [REGISTRY], "Read");
            sleep(ms(200)).await;
            drive_of_a(&stage).set_slowdown(20_000);
            began.release();
        };
        let (accepted, ()) =
            futures::join!(stage.operate(READER, Operation::AcceptSurvivors), end_the_attempt);
        assert_eq!(accepted, Ok(()));
        drive_of_a(&stage).set_slowdown(1);
        Ok(())
    });
}

/// Lets A's disk open again, with the last copy.
async fn mend_the_drive(stage: &Stage) -> Played {
    set_failed(stage, false);
    until("it is back", || stage.disk(A).presence == Presence::Up).await
}

#[test]
fn a_member_that_was_away_while_the_others_merged_is_behind_afterwards() {
    holds(async |stage| {
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        let _away = stage.isolate(C);
        until("it is missed", || stage.disk(C).presence != Presence::Up).await?;
        mend_the_drive(&stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        // A get would put it on record.
        sleep(ms(500)).await;
        assert!(stage.disk(C).behind.contains(PARTITION));
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        Ok(())
    });
}

#[test]
fn a_member_that_serves_is_waited_for_though_the_map_has_it_as_silent() {
    holds(async |stage| {
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        let copies = [B, C].map(|node| stage.hold(node, [A], "Compare"));
        mend_the_drive(&stage).await?;
        let reports = stage.network.hold(|it: &Message| it.from == A && (it.text)() == "Report");
        until("it is missed", || stage.disk(A).presence != Presence::Up).await?;
        try_to_accept(&stage, value).await?;
        drop((copies, reports));
        accept_in_the_end(&stage, value).await
    });
}

#[test]
fn a_member_that_returns_after_the_others_have_merged_is_not_left_unmarked() {
    holds(async |stage| {
        let value = leave_the_last_copy_on_a_failing_drive(&stage).await?;
        let (away, rounds) = (stage.isolate(C), stage.hold_rounds(C));
        until("it is missed", || stage.disk(C).presence != Presence::Up).await?;
        mend_the_drive(&stage).await?;
        let last_step = stage.hold_change(READER, "AcceptSurvivor");
        let come_back = async {
            stage.until_caught(&last_step, 1).await?;
            drop(away);
            until("it is back", || stage.disk(C).presence == Presence::Up).await?;
            last_step.release();
            Ok(())
        };
        let (accepted, came_back) =
            futures::join!(stage.operate(READER, Operation::AcceptSurvivors), come_back);
        sleep(ms(500)).await;
        assert!(accepted.is_err() || stage.disk(C).behind.contains(PARTITION));
        drop(rounds);
        came_back.and(accept_in_the_end(&stage, value).await)
    });
}

#[test]
fn a_beaten_claim_is_not_finished_while_its_lost_rival_may_return() {
    holds(async |stage| {
        let (condition, unsent) = (stage.unchanged().await, stage.hold_commits([B, C], true));
        drop(stage.client(WRITER).put_if(KEY, 200, condition));
        stage.until_caught(&unsent, 2).await?;
        sleep(ms(50)).await;
        stage.machine(WRITER).crash(Crash::Power);
        drop(unsent);
        stage.machine(WRITER).start();
        let old = [A, B, C].map(|node| (node, stage.snapshot(node)));
        stage.machine(A).crash(Crash::Power);
        let rival = stage.client(READER).put_if(KEY, 300, condition).await.expect("two are well");
        stage.machine(A).start();
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        let new = stage.snapshot(B);
        old.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        sleep(stage.layout.config.sweep_every * 10).await;
        stage.bring_back(B, new);
        accept_in_the_end(&stage, rival).await
    });
}
