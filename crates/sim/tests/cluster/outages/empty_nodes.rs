//! Nodes that hold nothing are in the map, and count when most nodes must answer.

use std::rc::Rc;

use cairn_cluster::{Error, Operation};
use cairn_disk::Faults;
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, World, ms, script, until};

use crate::stage::*;

/// C runs on with a drive that has died, and D takes its seat.
async fn lose_the_disk_of_c(stage: &Stage) -> Played {
    stage.add_newcomer().await?;
    stage.until_whole().await?;
    let dead = stage.disk(C);
    stage.drive(&dead).disk().set_faults(Faults { failed: true, ..Faults::default() });
    stage.restart(C);
    stage.give_up(C).await?;
    until("D has the seat", || {
        !stage.holders(KEY).contains(&dead.id) && !stage.map().awaits_ratification()
    })
    .await
}

fn mend_the_drive_of_c(stage: &Stage) {
    stage.drive(&stage.disk(C)).disk().set_faults(Faults::default());
}

#[test]
fn a_node_whose_disk_was_rebuilt_elsewhere_does_not_count_as_away() {
    holds(async |stage| {
        lose_the_disk_of_c(&stage).await?;
        stage.machine(A).crash(Crash::Power);
        sleep(ms(5000)).await;
        let created = stage.client(WRITER).find_or_create_bucket("albums").await;
        assert!(created.is_ok(), "three of four nodes are not enough: {created:?}");
        mend_the_drive_of_c(&stage);
        Ok(())
    });
}

#[test]
fn nor_does_a_drained_node_whose_drive_is_pulled() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        until("it is drained", || {
            let disk = stage.disk(C);
            disk.partitions.is_empty() && disk.leftover.is_empty()
        })
        .await?;
        let drive = stage.drive(&stage.disk(C));
        drive.set_in_place(false);
        stage.restart(C);
        stage.machine(A).crash(Crash::Power);
        sleep(ms(5000)).await;
        let created = stage.client(WRITER).find_or_create_bucket("albums").await;
        assert!(created.is_ok(), "three of four nodes are not enough: {created:?}");
        drive.set_in_place(true);
        Ok(())
    });
}

/// C, D and a fifth are most of the nodes that have had disks, but so are A, B and C.
#[test]
fn it_does_not_stand_in_for_a_node_that_has_a_catalog() {
    holds(async |stage| {
        lose_the_disk_of_c(&stage).await?;
        let fifth = stage.add_machine(1);
        fifth.start();
        until("it serves", || !fifth.replicas().is_empty() && !stage.map().awaits_ratification())
            .await?;
        [A, B].into_iter().for_each(|node| stage.machine(node).crash(Crash::Power));
        sleep(ms(5000)).await;
        let reader = stage.machine(READER);
        let found = reader.perform(async |host| host.coordinator().bucket("albums").await).await;
        assert_eq!(found, Some(Err(Error::Unavailable)));
        mend_the_drive_of_c(&stage);
        Ok(())
    });
}

/// Plays `scene` from the birth of a cluster that lists six nodes, and may begin with three.
fn holds_with_half_as_first_nodes(
    scene: impl AsyncFn(Rc<World>) -> Played + Copy + Sync + 'static,
) {
    let layout = || {
        let mut layout = Layout { from_birth: true, ..Layout::plain(6) };
        layout.upkeep.first_nodes = 3;
        layout
    };
    let summary = campaign(4).run(|run| script(run, layout, scene).map(|passed| passed.counters));
    summary.expect_no_violation();
}

#[test]
fn first_nodes_that_are_half_of_those_listed_serve() {
    holds_with_half_as_first_nodes(async |world| {
        let late = [4, 5, 6].map(|id| world.machine(NodeId(id)));
        late.iter().for_each(|it| it.crash(Crash::Power));
        sleep(ms(30_000)).await;
        let put = world.client(A).put(KEY, 100).await;
        assert!(put.is_ok(), "the first nodes do not serve: {put:?}");
        late.iter().for_each(|it| it.start());
        until("all have disks", || world.map().disks().count() == 6).await?;
        assert!(!world.map().is_majority(|it| it <= C), "the late ones do not count");
        Ok(())
    });
}

/// They see just the same if the first half has served, and the registry was then turned back.
#[test]
fn the_second_half_of_the_listed_nodes_does_not_begin_a_cluster() {
    holds_with_half_as_first_nodes(async |world| {
        [A, B, C].iter().for_each(|&it| world.machine(it).crash(Crash::Power));
        sleep(ms(30_000)).await;
        assert_eq!(world.map().partition_count(), 0, "the second half has begun a cluster");
        world.machine(C).start();
        until("it begins", || world.map().partition_count() > 0).await?;
        [A, B].iter().for_each(|&it| world.machine(it).start());
        Ok(())
    });
}
