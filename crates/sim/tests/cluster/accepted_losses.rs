//! A disk turns up after the survivors were accepted without it, and a floor has passed that loss.

use cairn_bench::history::Condition;
use cairn_cluster::{Error, Operation};
use cairn_disk::Image;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Crash, Value, ms, until, until_nothing};

use crate::answered_writes::expect_for_good;
use crate::old_copies::{delete_without_trace, plug_in};
use crate::stage::*;

async fn destroy_the_members(stage: &Stage) -> Played {
    let old = stage.holders(KEY);
    old.iter().for_each(|&it| stage.wipe(stage.map().seated(it).node));
    let is_new = |disk: &_| !old.contains(disk) && stage.map().seated(*disk).is_unmarked(PARTITION);
    until("new disks have the seats", || stage.holders(KEY).iter().all(is_new)).await
}

/// Gives the last value of [`KEY`], and a backup of it. The members that had it are destroyed.
async fn lose_a_value(stage: &Stage) -> Result<(Value, Image), Violation> {
    let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
    stage.until_whole().await?;
    stage.let_reports_pass().await;
    let image = stage.snapshot(A);
    destroy_the_members(stage).await.map(|()| (value, image))
}

async fn accept(stage: &Stage) -> Played {
    stage.order(Operation::AcceptSurvivors).await?;
    stage.until_whole().await
}

async fn expect_dispute(stage: &Stage, value: Value) -> Played {
    stage.probe().await;
    let client = stage.client(READER);
    let found = (client.get(KEY).await, client.get_salvaged(KEY).await);
    match found == (Err(Error::PossiblyStale), Ok(Some(value))) {
        true => Ok(()),
        false => Err(Violation(format!("it is not kept as disputed: {found:?}"))),
    }
}

async fn hand_over_again(stage: &Stage) -> Played {
    let before = trace::counted("lost-disk-redundant");
    stage.restart(D);
    until("it is handed over", || trace::counted("lost-disk-redundant") > before).await
}

#[test]
fn a_backup_that_comes_after_the_acceptance_is_kept_as_disputed() {
    holds_in_production(async |stage| {
        let _offers = offer_drives(&stage);
        let (value, image) = lose_a_value(&stage).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        plug_in(&stage, image).await?;
        expect_dispute(&stage, value).await?;
        // Floors go on rising, and it stays.
        stage.raise_the_floor().await?;
        expect_dispute(&stage, value).await?;

        delete_without_trace(&stage).await?;
        hand_over_again(&stage).await?;
        expect_for_good(&stage, None).await
    });
}

/// Has the members' nodes format blank drives, for as long as the result is kept. D formats nothing.
fn offer_drives(stage: &Stage) -> impl Drop + use<> {
    struct Offers(futures::future::AbortHandle);
    impl Drop for Offers {
        fn drop(&mut self) {
            self.0.abort();
        }
    }
    let machines = [A, B, C].map(|node| stage.machine(node));
    let (offers, handle) = futures::future::abortable(async move {
        loop {
            machines.iter().for_each(|it| it.offer_drives());
            sleep(ms(500)).await;
        }
    });
    cairn_sim::cluster::machinery::executor::spawn(async { _ = offers.await });
    Offers(handle)
}

#[test]
fn a_value_that_was_deleted_after_the_acceptance_is_not_served_again() {
    holds(async |stage| {
        let (value, image) = lose_a_value(&stage).await?;
        accept(&stage).await?;
        delete_without_trace(&stage).await?;
        plug_in(&stage, image).await?;
        expect_dispute(&stage, value).await
    });
}

/// It sorts below the value that was lost.
#[test]
fn a_conditional_put_after_the_acceptance_stands() {
    holds(async |stage| {
        let (_, image) = lose_a_value(&stage).await?;
        accept(&stage).await?;
        let put = stage.client(WRITER).put_if(KEY, 100, Condition::Absent).await;
        let value = put.expect("the key is absent");
        stage.raise_the_floor().await?;
        plug_in(&stage, image).await?;
        expect_for_good(&stage, Some(value)).await
    });
}

/// Both replace the same value, so their versions differ only in `born`, where a dispute is marked.
#[test]
fn a_conditional_put_that_meets_the_hand_over_of_a_lost_one_stands() {
    holds(async |stage| {
        let first = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        let earlier = [A, B, C].map(|node| (node, stage.snapshot(node)));
        let replace = async |size| {
            let put = stage.client(WRITER).put_if(KEY, size, Condition::Is(first.id)).await;
            put.expect("the key has the first value")
        };
        replace(300).await;
        stage.let_reports_pass().await;
        let later = stage.snapshot(A);
        earlier.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;

        // The hand-over has found the first value, and has yet to take its turn.
        let before = trace::counted("lost-disk-redundant");
        let unsent = stage.hold(D, [A, B, C], "Lock");
        stage.add_machine(1);
        stage.bring_back(D, later);
        stage.until_caught(&unsent, 1).await?;
        let value = replace(400).await;
        drop(unsent);
        until("it is handed over", || trace::counted("lost-disk-redundant") > before).await?;
        expect_for_good(&stage, Some(value)).await
    });
}

/// A disk that only takes writes does not raise its stamp.
#[test]
fn a_later_snapshot_is_not_taken_for_the_one_that_came_in_time() {
    holds(async |stage| {
        stage.client(WRITER).put("another", 100).await.expect("all is well");
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        let earlier = stage.snapshot(A);
        let (value, later) = lose_a_value(&stage).await?;
        plug_in(&stage, earlier).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        let before = trace::counted("lost-disk-redundant");
        stage.bring_back(D, later);
        until("it is handed over", || trace::counted("lost-disk-redundant") > before).await?;
        expect_dispute(&stage, value).await
    });
}

#[test]
fn a_backup_that_came_in_time_disputes_nothing_if_it_is_left_in_its_node() {
    holds_in_production(async |stage| {
        let _offers = offer_drives(&stage);
        let (value, image) = lose_a_value(&stage).await?;
        plug_in(&stage, image).await?;
        // Nor does it keep the operator waiting.
        until_nothing(async || {
            let diagnosis = stage.machine(A).perform(async |host| host.diagnose().await).await?;
            let is_named = diagnosis.warnings.iter().any(|it| it.contains("remove or replace it"));
            (diagnosis.troubles.len() > 1 || !is_named).then(|| format!("{diagnosis:?}"))
        })
        .await?;
        accept(&stage).await?;
        expect_for_good(&stage, Some(value)).await?;
        delete_without_trace(&stage).await?;
        hand_over_again(&stage).await?;
        expect_for_good(&stage, None).await
    });
}

#[test]
fn a_backup_from_after_the_acceptance_disputes_nothing() {
    holds_in_production(async |stage| {
        let _offers = offer_drives(&stage);
        let (_, image) = lose_a_value(&stage).await?;
        plug_in(&stage, image).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        let later = stage.snapshot(A);
        delete_without_trace(&stage).await?;
        let before = trace::counted("lost-disk-redundant");
        stage.bring_back(D, later);
        until("it is handed over", || trace::counted("lost-disk-redundant") > before).await?;
        expect_for_good(&stage, None).await
    });
}

#[test]
fn a_former_member_that_was_away_at_the_acceptance_keeps_the_last_copy_as_disputed() {
    holds(async |stage| {
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
        stage.until_whole().await?;
        stage.add_newcomer().await?;
        let former = stage.disk(A).id;
        stage.machine(A).crash(Crash::Power);
        stage.give_up(A).await?;
        until("it has left", || !stage.holders(KEY).contains(&former)).await?;
        destroy_the_members(&stage).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.raise_the_floor().await?;

        stage.machine(A).start();
        until("it has handed over", || stage.disk(A).leftover.is_empty()).await?;
        expect_dispute(&stage, value).await
    });
}

/// Each member is restored alone, and so catches up with the others.
#[test]
#[should_panic(expected = "all say: it is not kept as disputed")]
fn known_issue_a_later_backup_that_is_put_over_a_member_after_the_acceptance_is_dropped() {
    holds(async |stage| {
        stage.client(WRITER).delete(KEY).await.expect("all is well");
        stage.let_reports_pass().await;
        let earlier = [A, B, C].map(|node| (node, stage.snapshot(node)));
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
        stage.until_whole().await?;
        stage.let_reports_pass().await;
        let later = stage.snapshot(A);
        earlier.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        accept(&stage).await?;
        stage.raise_the_floor().await?;
        stage.bring_back(A, later);
        sleep(ms(10_000)).await;
        expect_dispute(&stage, value).await
    });
}
