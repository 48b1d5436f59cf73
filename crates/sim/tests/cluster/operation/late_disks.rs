//! A large cluster under load always has some disk that was just late. That holds up no planned work.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use cairn_cluster::Host;
use cairn_map::{Change, Disk, NodeId};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, Message};
use cairn_sim::cluster::{Layout, World, ms, script, until};
use futures::future::{Either, select};

use crate::stage::*;

const STOPPING: NodeId = NodeId(4);

fn on_four_nodes(scene: impl AsyncFn(Rc<World>) -> Played + Copy + Sync + 'static) {
    let layout = || {
        let mut layout = Layout::plain(4);
        layout.upkeep.partitions_per_disk = 8;
        layout
    };
    let scene = async move |world| scene(world).await;
    campaign(6).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

fn disk_of(world: &World, node: NodeId) -> Disk {
    world.map().disks_of(node).next().expect("it has one").clone()
}

/// Marks the disk of `node` in a partition that it shares with [`STOPPING`]. It stays so until the
/// result is released.
async fn fall_behind(world: &World, node: NodeId) -> Hold {
    let rounds = world
        .network
        .hold(move |it: &Message| it.from == node && (it.text)().starts_with("Compare"));
    let (map, disk, partner) = (world.map(), disk_of(world, node), disk_of(world, STOPPING));
    let shared = map
        .partitions()
        .find(|(_, it)| [disk.id, partner.id].iter().all(|id| it.seats.contains(id)));
    let mark = Change::MarkBehind { disk: disk.id, partition: shared.expect("they share some").0 };
    let machine = world.machine(A);
    let made = machine.perform(async |host: Arc<Host>| host.node().propose(mark).await);
    made.await.expect("it runs").expect("it was not behind");
    rounds
}

/// Runs `work` while B and C fall behind in turn, each before the other has caught up.
async fn while_one_is_always_behind<T>(world: &World, work: impl Future<Output = T>) -> T {
    let mut held = fall_behind(world, B).await;
    let turns = async {
        for (next, last) in [(C, B), (B, C)].into_iter().cycle() {
            sleep(ms(100)).await;
            std::mem::replace(&mut held, fall_behind(world, next).await).release();
            let has_caught_up = || disk_of(world, last).behind.is_empty();
            until("it catches up", has_caught_up).await.expect("nothing holds it");
        }
    };
    match select(pin!(work), pin!(turns)).await {
        Either::Left((outcome, _)) => outcome,
        Either::Right(_) => unreachable!("the turns go on"),
    }
}

/// Why the cluster is not whole, and why [`STOPPING`] may not stop.
async fn objections(world: &World) -> [Vec<String>; 2] {
    let ask = async |host: Arc<Host>| {
        let risks = host.risks_of_stopping(&[STOPPING].into(), &BTreeSet::new()).await;
        [host.troubles().await, risks.expect("the registry answers")]
    };
    world.machine(A).perform(ask).await.expect("it runs")
}

#[test]
fn a_cluster_is_whole_and_a_node_may_stop_if_each_disk_that_falls_behind_soon_catches_up() {
    on_four_nodes(async |world| {
        let asks = async {
            for _ in 0..5 {
                assert_eq!(objections(&world).await, [[""; 0]; 2]);
                assert!(!world.map().troubles().is_empty(), "no disk was behind");
            }
        };
        while_one_is_always_behind(&world, asks).await;
        Ok(())
    });
}

#[test]
fn neither_is_so_while_one_of_them_stays_behind() {
    on_four_nodes(async |world| {
        let (_stuck, name) = (fall_behind(&world, A).await, disk_of(&world, A).id.to_string());
        for said in while_one_is_always_behind(&world, objections(&world)).await {
            assert!(said.len() == 1 && said[0].contains(&name), "{said:?}");
        }
        Ok(())
    });
}

#[test]
fn partitions_are_split_though_some_disk_is_always_behind_but_not_while_one_stays_so() {
    on_four_nodes(async |world| {
        let (count, stuck) = (world.map().partition_count(), fall_behind(&world, A).await);
        // A mark would go with its seat.
        let _no_moves = world
            .network
            .hold(|it: &Message| it.from > STOPPING && (it.text)().starts_with("Compare"));
        let growth = async {
            // With no disk that stays behind, these would call for a split.
            (0..3).for_each(|_| world.add_machine(1).start());
            sleep(ms(3000)).await;
            assert_eq!(world.map().partition_count(), count);
            stuck.release();
            until("they are split", || world.map().partition_count() > count).await
        };
        while_one_is_always_behind(&world, growth).await
    });
}
