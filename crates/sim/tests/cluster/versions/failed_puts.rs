//! A put that failed does not turn up after a claim that found it absent.

use cairn_cluster::Operation;
use cairn_map::Change;
use cairn_map::registry::State;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Files, until};

use super::*;

/// Puts another version and deletes that again. Gives what is current then.
async fn retry_and_erase(stage: &Stage) -> Result<Option<Value>, Error> {
    let client = stage.client(READER);
    client.put(KEY, 200).await.expect("two members are well");
    let id = client.known_ids(KEY).pop().expect("it was just told");
    client.delete_version(KEY, id).await.expect("all members are well");
    Ok(stage.current().await.expect("two members are well"))
}

#[test]
fn a_failed_put_does_not_appear_after_its_retry_has_been_erased() {
    for rule in [Rule::SettleBeforeDeletes, Rule::RememberEveryPut] {
        needs(rule, async |stage| {
            let late = stage.fail_put([A, B, C]).await;
            let before = retry_and_erase(&stage).await;
            late.release();
            stage.probe().await;
            stage.until_current(before).await
        });
    }
}

#[test]
fn a_failed_put_does_not_cover_a_later_conditional_one() {
    needs(Rule::SettleBeforeConditions, async |stage| {
        let late = stage.fail_put([A, B, C]).await;
        let later = stage.client(READER).put_if(KEY, 300, stage.unchanged().await).await;
        late.release();
        stage.probe().await;
        stage.until_current(Ok(Some(later.expect("all is well")))).await
    });
}

#[test]
fn a_former_member_does_not_bring_a_failed_put_whose_retry_has_been_erased() {
    needs(Rule::VetHandOversByName, async |stage| {
        stage.add_newcomer().await?;
        drop(stage.fail_put([B, C]).await);
        let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        let before = retry_and_erase(&stage).await;
        drop(away);
        sleep(ms(2000)).await;
        stage.probe().await;
        stage.until_current(before).await
    });
}

/// The hand-over begins while B and the silent D are the voters. Its claim gets through once C votes again.
#[test]
fn nor_does_it_if_a_member_regains_its_vote_in_the_middle_of_the_hand_over() {
    holds_once_enabled(async |stage| {
        stage.add_newcomer().await?;
        drop(stage.fail_put([B, C]).await);
        let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
        stage.give_up(A).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        let before = put_conditionally(&stage).await;
        let silent = stage.isolate(D);
        stage.client(WRITER).put("another", 100).await.expect("two members are well");
        stage.give_up(D).await?;
        let no_round = stage.hold_rounds(C);
        stage.restart(C);
        stage.until_caught(&no_round, 1).await?;
        let claim = stage.hold(A, [B], "Lock");
        drop(away);
        stage.until_caught(&claim, 1).await?;
        assert!(!stage.disk(C).unsynced.is_empty());
        no_round.release();
        until("C votes", || stage.disk(C).unsynced.is_empty()).await?;
        sleep(ms(100)).await;
        claim.release();
        sleep(ms(2000)).await;
        drop(silent);
        stage.until_whole().await?;
        stage.until_current(before).await
    });
}

type Current = Result<Option<Value>, Error>;

pub(super) async fn put_conditionally(stage: &Stage) -> Current {
    let put = stage.client(READER).put_if(KEY, 300, stage.unchanged().await).await;
    Ok(Some(put.expect("all members are well")))
}

/// A returns with a failed put when only B votes: C has been rolled back, and D has crashed.
async fn hand_over_to_one_voter(
    stage: &Stage,
    voter_is_behind: bool,
    claim: impl AsyncFn(&Stage) -> Current,
) -> Result<Current, cairn_sim::Violation> {
    stage.add_newcomer().await?;
    let image = stage.snapshot(C);
    drop(stage.fail_put([B, C]).await);
    let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
    stage.give_up(A).await?;
    until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    let current = claim(stage).await;
    let no_rounds = [B, C, D].map(|node| stage.hold_rounds(node));
    if voter_is_behind {
        leave_b_behind(stage).await;
    }
    stage.bring_back(C, image);
    stage.restart(D);
    until("only B votes", || [C, D].iter().all(|&it| !stage.disk(it).unsynced.is_empty())).await?;
    drop(away);
    sleep(ms(3000)).await;
    no_rounds.into_iter().for_each(|it| it.release());
    stage.probe().await;
    Ok(current)
}

async fn leave_b_behind(stage: &Stage) {
    let _cut = stage.cut(WRITER, [B]);
    stage.client(WRITER).put("another", 100).await.expect("two members are well");
}

/// [`KEY`] must give errors until its disputed version is deleted, and then be as it was `before`.
async fn settle_the_dispute(stage: &Stage, before: Current) -> Played {
    stage.until_current(Err(Error::PossiblyStale)).await?;
    stage.until_whole().await?;
    let store = stage.machine(B).drives()[0].contents().autopsy();
    let disputed = store.entries.iter().find(|(_, it)| it.version.is_disputed());
    stage.erase(key::version_id(disputed.expect("it was handed over").0)).await;
    stage.until_current(before).await
}

#[test]
fn nor_does_it_bring_one_over_a_conditional_put_while_only_one_member_votes() {
    needs(Rule::VetHandOversByName, async |stage| {
        stage.until_current(hand_over_to_one_voter(&stage, false, put_conditionally).await?).await
    });
}

#[test]
fn a_failed_put_over_a_conditional_one_is_disputed_if_the_only_voter_is_behind() {
    needs(Rule::VetHandOversByName, async |stage| {
        let before = hand_over_to_one_voter(&stage, true, put_conditionally).await?;
        settle_the_dispute(&stage, before).await
    });
}

#[test]
fn so_is_one_whose_retry_has_been_erased() {
    needs(Rule::VetHandOversByName, async |stage| {
        let before = hand_over_to_one_voter(&stage, true, retry_and_erase).await?;
        settle_the_dispute(&stage, before).await
    });
}

#[test]
fn the_cluster_heals_though_nobody_deletes_that_disputed_put() {
    holds_once_enabled(async |stage| {
        hand_over_to_one_voter(&stage, true, retry_and_erase).await.map(drop)?;
        stage.until_current(Err(Error::PossiblyStale)).await
    });
}

/// B has missed it, and C loses it unnoticed. So the disks are as if it had reached only A.
#[test]
fn an_acknowledged_put_that_looks_like_a_failed_one_is_disputed_and_can_be_kept() {
    for is_kept in [false, true] {
        let adjust = |layout: &mut Layout| {
            with_versions(layout);
            on_physical_machines(layout);
        };
        holds_with(adjust, async move |stage| {
            stage.set_mode(Versioning::Enabled).await;
            stage.until_whole().await?;
            stage.let_reports_pass().await;
            let no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
            let unreported = stage.hold_reports();
            let without = stage.back_up(C);
            let Kept { id, value } = stage.add_without(B).await;
            stage.restore(C, without);
            stage.machine(C).start();
            drop(unreported);
            until("C has opened", || !stage.disk(C).unsynced.is_empty()).await?;
            assert!(stage.disk(C).rolled_back.is_empty(), "its loss was noticed");
            stage.set_mode(Versioning::Suspended).await;
            stage.client(WRITER).delete(KEY).await.expect("two members vote");
            let with = stage.snapshot(A);
            stage.client(WRITER).put("another", 100).await.expect("two members vote");
            stage.let_reports_pass().await;
            stage.bring_back(A, with);
            sleep(ms(3000)).await;
            no_rounds.into_iter().for_each(|it| it.release());
            stage.until_whole().await?;
            assert_eq!(stage.by_id(id).await, Err(Error::PossiblyStale));
            if is_kept {
                let register = key::register(&stage.store_key(KEY), id);
                let reader = stage.machine(READER);
                let keep = reader
                    .perform(async move |host| host.coordinator().keep_disputed(&register).await);
                assert_eq!(keep.await, Some(Ok(true)));
                assert_eq!(stage.by_id(id).await, Ok(Some(value)));
            }
            Ok(())
        });
    }
}

#[test]
fn a_restored_member_disputes_its_failed_put_if_the_only_voter_is_behind() {
    needs(Rule::VetHandOversByName, async |stage| {
        let without = stage.snapshot(A);
        drop(stage.fail_put([B, C]).await);
        let with = stage.snapshot(A);
        stage.bring_back(A, without);
        sleep(ms(1000)).await;
        stage.until_whole().await?;
        let before = put_conditionally(&stage).await;
        let no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
        leave_b_behind(&stage).await;
        stage.roll_back(A, 0, with);
        stage.restart(C);
        until("only B votes", || !stage.disk(C).unsynced.is_empty()).await?;
        stage.machine(A).start();
        sleep(ms(3000)).await;
        no_rounds.into_iter().for_each(|it| it.release());
        stage.probe().await;
        settle_the_dispute(&stage, before).await
    });
}

/// A returns with a failed put when C and D have been rolled back and B is behind, and an operator
/// then accepts those three.
async fn hand_over_to_survivors(
    stage: &Stage,
    is_in_doubt_by_then: bool,
    claim: impl AsyncFn(&Stage) -> Current,
) -> Result<Current, cairn_sim::Violation> {
    stage.add_newcomer().await?;
    drop(stage.fail_put([B, C]).await);
    let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
    stage.give_up(A).await?;
    until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    let before = claim(stage).await;
    let images = [C, D].map(|node| (node, stage.snapshot(node)));
    let mut no_rounds = Vec::from([B, C, D].map(|node| stage.hold_rounds(node)));
    leave_b_behind(stage).await;
    stage.let_reports_pass().await;
    images.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
    until("a doubt is due", || stage.map().is_bound_for_doubt(PARTITION)).await?;
    let is_in_doubt = || stage.map().doubted().next().is_some();
    if is_in_doubt_by_then {
        no_rounds.drain(..).for_each(|it| it.release());
        until("it is in doubt", is_in_doubt).await?;
    }
    drop(away);
    sleep(ms(3000)).await;
    no_rounds.into_iter().for_each(|it| it.release());
    until("it is in doubt", is_in_doubt).await?;
    stage.order(Operation::AcceptSurvivors).await?;
    stage.probe().await;
    Ok(before)
}

#[test]
fn a_failed_put_over_a_conditional_one_is_disputed_if_a_doubt_is_due() {
    needs(Rule::VetHandOversByName, async |stage| {
        let before = hand_over_to_survivors(&stage, false, put_conditionally).await?;
        settle_the_dispute(&stage, before).await
    });
}

#[test]
fn a_failed_put_whose_retry_has_been_erased_is_disputed_if_a_doubt_is_due() {
    needs(Rule::VetHandOversByName, async |stage| {
        let before = hand_over_to_survivors(&stage, false, retry_and_erase).await?;
        settle_the_dispute(&stage, before).await
    });
}

#[test]
fn a_failed_put_that_is_handed_over_in_a_doubt_is_disputed() {
    needs(Rule::VetHandOversByName, async |stage| {
        let before = hand_over_to_survivors(&stage, true, put_conditionally).await?;
        settle_the_dispute(&stage, before).await
    });
}

#[test]
fn with_no_versions_it_is_dropped_before_a_doubt_and_in_one() {
    for is_in_doubt in [false, true] {
        holds_with(with_versions, async move |stage| {
            let current = hand_over_to_survivors(&stage, is_in_doubt, put_conditionally).await?;
            stage.until_current(current).await
        });
    }
}

/// A and C are restored, A with a failed put that it lacked during the `claim`. B is behind.
async fn restore_a_survivor(
    stage: &Stage,
    is_in_doubt_by_then: bool,
    claim: impl AsyncFn(&Stage) -> Current,
) -> Result<Current, cairn_sim::Violation> {
    let without = stage.snapshot(A);
    drop(stage.fail_put([B, C]).await);
    let with = stage.snapshot(A);
    stage.bring_back(A, without);
    sleep(ms(1000)).await;
    stage.until_whole().await?;
    let before = claim(stage).await;
    let [of_a, of_c] = [A, C].map(|node| stage.snapshot(node));
    let no_rounds = [A, B, C].map(|node| stage.hold_rounds(node));
    leave_b_behind(stage).await;
    stage.let_reports_pass().await;
    stage.bring_back(A, if is_in_doubt_by_then { of_a } else { with.clone() });
    stage.bring_back(C, of_c);
    until("a doubt is due", || stage.map().is_bound_for_doubt(PARTITION)).await?;
    sleep(ms(2000)).await;
    no_rounds.into_iter().for_each(|it| it.release());
    until("it is in doubt", || stage.map().doubted().next().is_some()).await?;
    if is_in_doubt_by_then {
        sleep(ms(3000)).await;
        let no_rounds = stage.hold_rounds(A);
        stage.bring_back(A, with);
        sleep(ms(2000)).await;
        assert_eq!(stage.current().await, Err(Error::PossiblyStale));
        no_rounds.release();
        sleep(ms(2000)).await;
    }
    stage.order(Operation::AcceptSurvivors).await?;
    stage.probe().await;
    Ok(before)
}

#[test]
fn the_failed_put_of_a_restored_survivor_is_disputed() {
    for is_in_doubt in [false, true] {
        needs(Rule::VetHandOversByName, async move |stage| {
            let before = restore_a_survivor(&stage, is_in_doubt, put_conditionally).await?;
            settle_the_dispute(&stage, before).await
        });
    }
}

#[test]
fn with_no_versions_a_restored_survivor_drops_its_failed_put() {
    for is_in_doubt in [false, true] {
        holds_with(with_versions, async move |stage| {
            let current = restore_a_survivor(&stage, is_in_doubt, put_conditionally).await?;
            stage.until_current(current).await
        });
    }
}

/// A is lost with a failed put, which `claim` passes over. It is next heard in a roll call.
async fn hand_over_in_a_roll_call(stage: &Stage, claim: impl AsyncFn(&Stage) -> Current) -> Played {
    stage.add_newcomer().await?;
    drop(stage.fail_put([B, C]).await);
    let (leaver, slow) = (stage.disk(A).id, stage.hold(A, [B, C, D], ""));
    stage.order(Operation::DeclareLost(vec![leaver])).await?;
    until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    let before = claim(stage).await;
    stage.machine(A).crash(Crash::Power);
    stage.registry.restore(State::default());
    drop(slow);
    stage.machine(A).start();
    stage.order(REBUILD).await?;
    stage.probe().await;
    settle_the_dispute(stage, before).await
}

#[test]
fn a_failed_put_whose_retry_has_been_erased_is_disputed_in_a_roll_call() {
    needs(Rule::VetHandOversByName, async |stage| {
        hand_over_in_a_roll_call(&stage, retry_and_erase).await
    });
}

#[test]
fn a_failed_put_over_a_conditional_one_is_disputed_in_a_roll_call() {
    needs(Rule::VetHandOversByName, async |stage| {
        hand_over_in_a_roll_call(&stage, put_conditionally).await
    });
}

pub(super) async fn back_up_folders(stage: &Stage) -> Vec<Files> {
    stage.let_reports_pass().await;
    stage.machines().iter().map(|it| it.folder().files()).collect()
}

/// Leaves the nodes down.
pub(super) fn forget_every_map_since(stage: &Stage, folders: Vec<Files>) {
    stage.registry.restore(State::default());
    for (machine, files) in stage.machines().into_iter().zip(folders) {
        machine.crash(Crash::Power);
        machine.folder().replace(files);
    }
}

/// A leaves with a failed put, which `claim` passes over. The rebuilt map has it as a member again.
async fn forget_that_a_has_left(
    stage: &Stage,
    claim: impl AsyncFn(&Stage) -> Current,
) -> Result<Current, cairn_sim::Violation> {
    stage.add_newcomer().await?;
    let folders = back_up_folders(stage).await;
    drop(stage.fail_put([B, C]).await);
    let (leaver, away) = (stage.disk(A).id, stage.isolate(A));
    stage.give_up(A).await?;
    until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
    let before = claim(stage).await;
    forget_every_map_since(stage, folders);
    drop(away);
    stage.machines().iter().for_each(|it| it.start());
    stage.order(REBUILD).await?;
    stage.probe().await;
    Ok(before)
}

#[test]
fn a_failed_put_is_disputed_if_every_map_forgets_that_its_disk_has_left() {
    needs(Rule::VetHandOversByName, async |stage| {
        let before = forget_that_a_has_left(&stage, put_conditionally).await?;
        settle_the_dispute(&stage, before).await
    });
}

#[test]
fn so_it_is_if_its_retry_has_been_erased() {
    needs(Rule::VetHandOversByName, async |stage| {
        let before = forget_that_a_has_left(&stage, retry_and_erase).await?;
        settle_the_dispute(&stage, before).await
    });
}

#[test]
fn with_no_versions_it_is_dropped_if_every_map_forgets_that_its_disk_has_left() {
    holds_with_and_thanks_to(with_versions, Rule::VetHandOversByName, async |stage| {
        stage.until_current(forget_that_a_has_left(&stage, put_conditionally).await?).await
    });
}

/// A claim of a later epoch is handed over first, so the members have it and lack the versions beneath.
#[test]
fn a_roll_call_disputes_no_version_from_a_disk_that_the_map_has_forgotten() {
    holds_once_enabled(async |stage| {
        stage.add_newcomer().await?;
        let folders = back_up_folders(&stage).await;
        let images = [A, B, C].map(|node| (node, stage.snapshot(node)));
        let leaver = stage.disk(C).id;
        stage.order(Operation::Drain(vec![leaver])).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        let mut kept = Vec::new();
        for _ in 0..40 {
            kept.push(stage.add().await);
        }
        let epoch = stage.map().members(PARTITION).expect("it exists").epoch;
        let fence = Change::Fence { partition: PARTITION, epoch };
        stage.machine(READER).perform(async |host| host.node().propose(fence).await.is_ok()).await;
        let current = put_conditionally(&stage).await;
        forget_every_map_since(&stage, folders);
        images.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        stage.machines().iter().for_each(|it| it.start());
        stage.order(REBUILD).await?;
        stage.until_current(current).await?;
        stage.until_whole().await?;
        for Kept { id, value } in kept {
            assert_eq!(stage.by_id(id).await, Ok(Some(value)));
        }
        Ok(())
    });
}

#[test]
fn with_a_member_away_a_failed_put_holds_up_deletes_by_id_only_until_it_returns() {
    holds_once_enabled(async |stage| {
        drop(stage.fail_put([B, C]).await);
        let away = stage.isolate(A);
        let retry = stage.add().await;
        assert_eq!(stage.current().await, Ok(Some(retry.value)));
        assert!(stage.client(WRITER).delete_version(KEY, retry.id).await.is_err());
        drop(away);
        stage.until_whole().await?;
        stage.erase(retry.id).await;
        assert_eq!(stage.by_id(retry.id).await, Ok(None));
        Ok(())
    });
}
