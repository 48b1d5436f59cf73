//! Planned work moves no data, and an operator is told whether a node is safe to stop.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cairn_bench::history::Condition;
use cairn_cluster::Operation;
use cairn_map::{NodeId, Presence};
use cairn_sim::cluster::machinery::Hang;
use cairn_sim::cluster::machinery::executor::{now, sleep};
use cairn_sim::cluster::{Ailment, Crash, Layout, World, ms, script, until, until_nothing};

use crate::stage::*;

const AWAY: NodeId = NodeId(5);
const REBUILD_AFTER: Duration = ms(4000);
const A_DAY: Duration = Duration::from_secs(24 * 3600);

/// Plays `scene` on five nodes, once [`AWAY`] is in maintenance for so long.
fn in_maintenance(
    limit: Duration,
    scene: impl AsyncFn(Rc<World>) -> Played + Copy + Sync + 'static,
) {
    let layout = || {
        let mut layout = Layout::plain(5);
        (layout.upkeep.partitions_per_disk, layout.upkeep.rebuild_after) = (8, REBUILD_AFTER);
        layout
    };
    let scene = async move |world: Rc<World>| {
        order(&world, Operation::StartMaintenance(vec![AWAY], limit)).await?;
        scene(world).await
    };
    campaign(6).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

async fn order(world: &World, operation: Operation) -> Played {
    until_nothing(async || world.operate(A, operation.clone()).await.err()).await
}

async fn until_rebuilt(world: &World, node: NodeId) -> Played {
    until("it is rebuilt", || world.map().disks_of(node).all(|it| it.partitions.is_empty())).await
}

async fn risks(world: &World, nodes: &[NodeId]) -> String {
    let nodes = nodes.iter().copied().collect();
    let machine = world.machine(A);
    let asked =
        machine.perform(async move |it| it.risks_of_stopping(&nodes, &BTreeSet::new()).await);
    asked.await.expect("it runs").expect("the registry answers").join("\n")
}

#[test]
fn nothing_moves_while_a_node_in_maintenance_is_stopped_dead_or_cut_off() {
    in_maintenance(A_DAY, async |world| {
        let last_move = world.map().last_seated_at();
        let absences = async {
            world.machine(AWAY).stop().await;
            sleep(REBUILD_AFTER * 3).await;
            world.machine(AWAY).start();
            world.until_whole().await?;
            world.machine(AWAY).crash(Crash::Power);
            sleep(REBUILD_AFTER * 3).await;
            world.machine(AWAY).start();
            world.until_whole().await?;
            let severed = world.afflict(AWAY, Ailment::Severed);
            sleep(REBUILD_AFTER * 3).await;
            drop(severed);
            world.until_whole().await
        };
        world.under_light_load(absences).await?;
        assert_eq!(world.map().last_seated_at(), last_move);
        Ok(())
    });
}

#[test]
fn a_node_that_stays_away_is_rebuilt_when_its_extended_time_is_up() {
    in_maintenance(ms(10_000), async |world| {
        world.machine(AWAY).stop().await;
        let extended_at = now();
        order(&world, Operation::StartMaintenance(vec![AWAY], ms(20_000))).await?;
        sleep(ms(15_000)).await;
        until("it is given up", || world.map().disks_of(AWAY).all(|it| it.is_gone())).await?;
        assert!((ms(20_000)..ms(23_000)).contains(&(now() - extended_at)));
        assert_eq!(world.map().maintenance().count(), 0);
        until_rebuilt(&world, AWAY).await
    });
}

#[test]
fn a_node_that_is_away_is_rebuilt_if_an_operator_ends_its_maintenance_or_gives_it_up() {
    for gives_up in [false, true] {
        in_maintenance(A_DAY, async move |world| {
            world.machine(AWAY).stop().await;
            let operation = match gives_up {
                true => Operation::GiveUp(world.map().disks_of(AWAY).map(|it| it.id).collect()),
                false => Operation::EndMaintenance(vec![AWAY]),
            };
            order(&world, operation).await?;
            until_rebuilt(&world, AWAY).await
        });
    }
}

#[test]
fn a_disk_that_hangs_while_its_node_runs_is_rebuilt_despite_the_maintenance() {
    in_maintenance(A_DAY, async |world| {
        let _hung = world.afflict(AWAY, Ailment::HungDrive(Hang::Writes));
        world.under_light_load(until_rebuilt(&world, AWAY)).await
    });
}

#[test]
fn after_a_second_loss_the_rest_is_rebuilt_and_the_operator_is_asked_for_the_node() {
    in_maintenance(A_DAY, async |world| {
        world.machine(AWAY).stop().await;
        world.machine(C).crash(Crash::Power);
        until("C keeps only what it shares with the node that is away", || {
            let map = world.map();
            let mut kept = map.disks_of(C).flat_map(|it| it.partitions.iter());
            kept.all(|id| map.disks_of(AWAY).any(|it| it.partitions.contains(id)))
        })
        .await?;
        let troubles = world.machine(A).perform(async |host| host.troubles().await).await;
        let first = troubles.expect("it runs").remove(0);
        assert!(first.contains("n5") && first.contains("bring it back now"), "{first}");
        assert!(world.map().disks_of(AWAY).all(|it| it.presence == Presence::Silent));
        world.machine(AWAY).start();
        until_rebuilt(&world, C).await
    });
}

#[test]
fn a_node_is_not_safe_to_stop_while_a_peer_is_in_maintenance_or_stops_with_it() {
    in_maintenance(A_DAY, async |world| {
        assert_eq!(risks(&world, &[AWAY]).await, "");
        assert!(risks(&world, &[B]).await.contains("on n5), which is in maintenance"));
        assert!(risks(&world, &[B, AWAY]).await.contains("another disk that would stop"));
        order(&world, Operation::EndMaintenance(vec![AWAY])).await?;
        assert_eq!(risks(&world, &[B]).await, "");
        Ok(())
    });
}

#[test]
fn a_node_is_not_safe_to_stop_from_a_peers_crash_until_that_has_caught_up() {
    holds(async |stage| {
        stage.machine(C).crash(Crash::Power);
        assert!(risks(&stage, &[B]).await.contains("on n3), which does not answer"));
        assert_eq!(risks(&stage, &[READER]).await, "", "it has no disk");
        assert!(risks(&stage, &[READER, WRITER]).await.contains("half of the nodes"));
        stage.put().await?;
        let rounds = stage.hold_rounds(C);
        stage.machine(C).start();
        sleep(ms(3000)).await;
        assert!(risks(&stage, &[B]).await.contains("on n3), which has yet to catch up"));
        rounds.release();
        stage.until_whole().await?;
        assert_eq!(risks(&stage, &[B]).await, "");
        Ok(())
    });
}

#[test]
fn one_wrong_clock_neither_ends_a_maintenance_early_nor_prolongs_it() {
    for (node, sign) in [A, B, C, NodeId(4)].into_iter().flat_map(|it| [(it, -1), (it, 1)]) {
        in_maintenance(A_DAY, async move |world| {
            let runtime = world.machine(node).life().expect("it runs").runtime;
            runtime.set_wall_error_ms(sign * 2 * A_DAY.as_millis() as i64);
            let _severed = world.afflict(AWAY, Ailment::Severed);
            let began = now();
            order(&world, Operation::StartMaintenance(vec![AWAY], ms(8000))).await?;
            until("it has ended", || world.map().maintenance().count() == 0).await?;
            assert!((ms(8000)..ms(11_000)).contains(&(now() - began)), "{:?}", now() - began);
            Ok(())
        });
    }
}

#[test]
fn a_maintenance_is_not_dated_by_two_clocks_that_disagree() {
    in_maintenance(A_DAY, async |world| {
        let runtime = world.machine(B).life().expect("it runs").runtime;
        runtime.set_wall_error_ms(A_DAY.as_millis() as i64);
        let shorten = Operation::StartMaintenance(vec![AWAY], ms(8000));
        let cut = world.cut(A, [C, NodeId(4), AWAY]);
        let refusal = world.operate(A, shorten.clone()).await.expect_err("it would last a day");
        assert!(refusal.contains("clocks"), "{refusal}");
        drop(cut);
        order(&world, shorten).await?;
        until("it has ended", || world.map().maintenance().count() == 0).await
    });
}

#[test]
fn a_maintenance_ends_though_the_controller_reaches_only_a_clock_that_is_behind() {
    in_maintenance(ms(8000), async |world| {
        let controller = world.registry.controller().expect("it has placed the partitions");
        let mut peers = (1..=5).map(NodeId).filter(|&it| it != controller);
        let slow = world.machine(peers.next().expect("there are four"));
        slow.life().expect("it runs").runtime.set_wall_error_ms(-(A_DAY.as_millis() as i64));
        let _cut = world.cut(controller, peers);
        until("it has ended", || world.map().maintenance().count() == 0).await
    });
}

/// Until it resigns, it can read no other clock.
#[test]
fn a_maintenance_ends_though_the_controller_is_cut_off_from_its_peers() {
    in_maintenance(A_DAY, async |world| {
        let controller = world.registry.controller().expect("it has placed the partitions");
        order(&world, Operation::StartMaintenance(vec![controller], ms(8000))).await?;
        let (began, _severed) = (now(), world.afflict(controller, Ailment::Severed));
        until("it has ended", || world.map().maintenance_until_ms(controller).is_none()).await?;
        assert!((ms(7900)..ms(11_000)).contains(&(now() - began)));
        Ok(())
    });
}

#[test]
fn a_start_that_has_failed_does_not_land_after_an_end() {
    holds(async |stage| {
        let delayed = stage.hold_change(WRITER, "StartMaintenance");
        stage.operate(WRITER, Operation::StartMaintenance(vec![C], A_DAY)).await.unwrap_err();
        stage.order(Operation::EndMaintenance(vec![C])).await?;
        delayed.release();
        sleep(ms(1000)).await;
        assert_eq!(stage.map().maintenance_until_ms(C), None);
        Ok(())
    });
}

/// C has its vote back, but has yet to compare the partition with A.
#[test]
#[should_panic(expected = "all say: stuck since N.Ns: a conditional put gives Unavailable")]
fn known_issue_a_node_is_safe_to_stop_before_a_restarted_peer_can_serve_conditions() {
    holds(async |stage| {
        let _slow = stage.hold(C, [A], "Compare");
        stage.restart(C);
        until("C serves", || !stage.machine(C).replicas().is_empty()).await?;
        until_nothing(async || Some(risks(&stage, &[A]).await).filter(|it| !it.is_empty())).await?;
        stage.machine(A).crash(Crash::Power);
        until_nothing(async || {
            let put = stage.client(WRITER).put_if("new", 100, Condition::Absent).await;
            Some(format!("a conditional put gives {:?}", put.err()?))
        })
        .await
    });
}
