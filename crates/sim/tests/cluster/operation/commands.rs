//! Operators whose commands race, or stand in the way of healing.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cairn_cluster::{Operation, Sender};
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, Workload, World, script, until_nothing};
use futures::future::join_all;

use crate::stage::*;

/// The cluster can spare either of two nodes, but not both.
fn one_of_two_drains_is_refused(nodes: u32, fill_percent: u64, reason: &'static str) {
    let layout = move || {
        let mut layout = Layout { drives: 2, ..Layout::plain(nodes) };
        layout.upkeep.partitions_per_disk = 8;
        layout
    };
    let scene = async move |world: Rc<World>| {
        fill(&world, fill_percent).await;
        let disks_of = |node| world.map().disks_of(node).map(|disk| disk.id).collect();
        let rivals = [NodeId(1), NodeId(2)];
        let drains = rivals.map(|node| world.operate(node, Operation::Drain(disks_of(node))));
        let outcomes = join_all(drains).await;

        let refusals: Vec<_> = outcomes.iter().filter_map(|it| it.as_ref().err()).collect();
        assert!(matches!(refusals[..], [why] if why.contains(reason)), "{outcomes:?}");
        for (node, outcome) in rivals.into_iter().zip(outcomes) {
            assert!(world.map().disks_of(node).all(|disk| disk.draining == outcome.is_ok()));
        }
        Played::Ok(())
    };
    campaign(4).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

async fn fill(world: &Rc<World>, percent: u64) {
    for key in 0.. {
        let replicas = world.machines().into_iter().flat_map(|machine| machine.replicas());
        let (used, capacity) = replicas
            .map(|replica| replica.store.stats())
            .fold((0, 0), |sum, it| (sum.0 + it.used_bytes, sum.1 + it.capacity_bytes));
        if used * 100 >= capacity * percent {
            break;
        }
        world.client(NodeId(3)).put(&Workload::name(key), 3000).await.expect("there is room");
    }
    sleep(world.layout.upkeep.report_every * 3).await;
}

#[test]
fn of_two_drains_that_would_leave_too_few_nodes_one_is_refused_whole() {
    one_of_two_drains_is_refused(4, 0, "three copies need three nodes");
}

#[test]
fn of_two_drains_that_would_leave_too_little_room_one_is_refused_whole() {
    one_of_two_drains_is_refused(5, 60, "would have room for");
}

#[test]
fn a_rebuild_that_only_a_drained_disk_could_take_says_so_and_ends_after_an_undrain() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let drained = stage.disk(D).id;
        stage.order(Operation::Drain(vec![drained])).await?;
        stage.machine(A).crash(Crash::Power);
        stage.give_up(A).await?;
        let is_silent = async || {
            let found = stage.machine(READER).perform(async |host| host.diagnose().await).await;
            let said = found.expect("it runs").troubles.join("\n");
            (!said.contains(&format!("`cairn admin undrain` one of: {drained} ("))).then_some(said)
        };
        until_nothing(is_silent).await?;
        stage.order(Operation::Undrain(vec![drained])).await?;
        stage.until_whole().await
    });
}

/// The undrain finds nothing to do, and must still make the drain's swap fail.
#[test]
fn a_drain_that_is_abandoned_on_its_way_to_the_registry_does_not_follow_an_undrain() {
    holds(async |stage| {
        stage.add_newcomer().await?;
        let (disks, is_connected) = (vec![stage.disk(A).id], Arc::new(AtomicBool::new(true)));
        let (drain, seen) = (Operation::Drain(disks.clone()), is_connected.clone());
        let swap = stage.hold_change(WRITER, "SetDraining");
        let machine = stage.machine(WRITER);
        let drained = machine.perform(|host| {
            Sender::new(move || seen.load(Relaxed))
                .scope(async move { host.operate(drain).await.ok() })
        });
        let undrain = async {
            stage.until_caught(&swap, 1).await?;
            is_connected.store(false, Relaxed);
            stage.order(Operation::Undrain(disks)).await.map(|()| swap.release())
        };
        futures::join!(drained, undrain).1?;
        assert!(!stage.disk(A).draining, "an abandoned drain has followed an undrain");
        Ok(())
    });
}
