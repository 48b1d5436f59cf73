//! No member that settled the floor is left, and an older disk has a value that was deleted below it.

use cairn_cluster::{Error, Operation};
use cairn_disk::Image;
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Value, until};

use crate::hand_over::old_copies::{delete_without_trace, plug_in};
use crate::stage::*;

const LIVE: &str = "live";

/// Has `nodes` format their drives, until each has a seat on a disk that is not lost.
async fn seat_new_disks(stage: &Stage, nodes: &[NodeId]) -> Played {
    let old = stage.holders(KEY);
    until("new disks have the seats", || {
        nodes.iter().for_each(|&node| stage.machine(node).offer_drives());
        stage.holders(KEY).iter().filter(|it| !old.contains(it)).count() == nodes.len()
    })
    .await
}

/// Gives the value of [`LIVE`], and a disk that was replaced before [`KEY`] was deleted.
async fn retire_a_disk_and_delete(stage: &Stage) -> (Value, Image) {
    let value = stage.client(WRITER).put(LIVE, 200).await.expect("all is well");
    let image = stage.snapshot(A);
    stage.wipe(A);
    seat_new_disks(stage, &[A]).await.expect("two members are well");
    stage.until_whole().await.expect("all is well");
    delete_without_trace(stage).await.expect("all is well");
    (value, image)
}

/// Declares all three members lost, of which some are `destroyed`, and accepts the survivors.
async fn replace_the_members(stage: &Stage, destroyed: &[NodeId]) -> Played {
    stage.order(Operation::DeclareLost(stage.holders(KEY))).await?;
    for node in [A, B, C] {
        if destroyed.contains(&node) {
            stage.wipe(node);
        } else {
            stage.machine(node).add_drive();
            stage.restart(node);
        }
    }
    seat_new_disks(stage, &[A, B, C]).await?;
    stage.order(Operation::AcceptSurvivors).await
}

async fn expect_it_not_served(stage: &Stage) -> Played {
    stage.until_whole().await?;
    let found = stage.client(READER).get(KEY).await;
    assert!(matches!(found, Ok(None) | Err(Error::PossiblyStale)), "a delete is undone: {found:?}");
    Ok(())
}

async fn expect_only_the_live_value(stage: &Stage, value: Value) -> Played {
    expect_it_not_served(stage).await?;
    assert_eq!(stage.client(READER).get(LIVE).await, Ok(Some(value)));
    Ok(())
}

#[test]
fn a_retired_disk_undoes_no_delete_that_the_lost_members_know_of() {
    for destroyed in [&[][..], &[B, C]] {
        holds_in_production(async move |stage| {
            let (value, image) = retire_a_disk_and_delete(&stage).await;
            plug_in(&stage, image).await?;
            replace_the_members(&stage, destroyed).await?;
            expect_only_the_live_value(&stage, value).await
        });
    }
}

#[test]
fn nor_does_one_that_comes_just_after_the_acceptance() {
    holds_in_production(async |stage| {
        let (value, image) = retire_a_disk_and_delete(&stage).await;
        let unsealed = [A, B, C].map(|node| stage.hold_change(node, "Seal"));
        replace_the_members(&stage, &[]).await?;
        plug_in(&stage, image).await?;
        drop(unsealed);
        expect_only_the_live_value(&stage, value).await
    });
}

#[test]
fn nor_does_the_oldest_of_three_backups() {
    holds(async |stage| {
        let value = stage.client(WRITER).put(LIVE, 200).await.expect("all is well");
        let oldest = stage.snapshot(A);
        delete_without_trace(&stage).await?;
        let images = [(A, oldest), (B, stage.snapshot(B)), (C, stage.snapshot(C))];
        stage.raise_the_floor().await?;
        stage.let_reports_pass().await;
        images.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        expect_only_the_live_value(&stage, value).await
    });
}

/// It has handed over before the floor falls, and has no key that would make it do so again.
#[test]
fn a_lost_member_with_no_keys_still_knows_of_the_delete() {
    holds_in_production(async |stage| {
        let image = stage.snapshot(B);
        stage.wipe(B);
        seat_new_disks(&stage, &[B]).await?;
        stage.until_whole().await?;
        delete_without_trace(&stage).await?;
        sleep(stage.layout.upkeep.seal_every * 8).await;
        let before = trace::counted("lost-disk-redundant");
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        until("it is handed over", || trace::counted("lost-disk-redundant") > before).await?;

        [B, C].into_iter().for_each(|node| stage.wipe(node));
        stage.add_machine(1);
        stage.bring_back(D, image);
        let spare = stage.add_machine(1);
        spare.start();
        seat_new_disks(&stage, &[B, C, spare.id]).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        expect_it_not_served(&stage).await
    });
}
