//! Healing goes on while nodes are in maintenance, and while the controller changes or is cut off.

use std::time::Duration;

use cairn_cluster::Operation;
use cairn_map::registry::State;
use cairn_map::{NodeId, Presence};
use cairn_sim::cluster::machinery::REGISTRY;
use cairn_sim::cluster::machinery::executor::{now, sleep};
use cairn_sim::cluster::{Ailment, Crash, Layout, World, ms, until};

use crate::recovery::forgotten_floors::{folders, go_back};
use crate::stage::*;

const REBUILD_AFTER: Duration = ms(20_000);

fn with_rebuilds(layout: &mut Layout) {
    layout.upkeep.rebuild_after = REBUILD_AFTER;
}

/// Cuts the controller off from the registry until another has taken its place.
async fn depose(stage: &Stage) -> Played {
    until("there is a controller", || stage.registry.controller().is_some()).await?;
    let old = stage.registry.controller().expect("there is one");
    let _cut = stage.cut(old, [REGISTRY]);
    until("there is another", || stage.registry.controller().is_some_and(|it| it != old)).await
}

#[test]
fn a_rebuild_does_not_wait_for_a_target_in_maintenance() {
    holds_with(with_rebuilds, async |stage| {
        let spares = [D, NodeId(D.0 + 1)];
        for _ in spares {
            stage.add_newcomer().await?;
        }
        stage.until_whole().await?;
        let held = spares.map(|node| stage.hold_rounds(node));
        stage.machine(C).crash(Crash::Power);
        stage.give_up(C).await?;
        let is_seated = |node: &NodeId| !stage.disk(*node).partitions.is_empty();
        until("the rebuild begins", || spares.iter().any(is_seated)).await?;
        let [target, other] = if is_seated(&D) { spares } else { [spares[1], D] };
        stage.order(Operation::StartMaintenance(vec![target], REBUILD_AFTER * 1000)).await?;
        stage.machine(target).crash(Crash::Power);
        drop(held);
        sleep(REBUILD_AFTER * 3).await;
        assert!(is_seated(&other), "the rebuild waits for the node that is away");
        Ok(())
    });
}

#[test]
fn a_drain_does_not_stay_open_for_a_target_in_maintenance() {
    holds_with(with_rebuilds, async |stage| {
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        let held = stage.hold_rounds(D);
        stage.order(Operation::Drain(vec![stage.disk(C).id])).await?;
        until("the move begins", || stage.map().moving().next().is_some()).await?;
        stage.order(Operation::StartMaintenance(vec![D], REBUILD_AFTER * 1000)).await?;
        stage.machine(D).crash(Crash::Power);
        drop(held);
        sleep(REBUILD_AFTER / 2).await;
        assert_eq!(stage.map().moving().count(), 1, "a short absence has cancelled the move");
        sleep(REBUILD_AFTER * 2).await;
        assert_eq!(stage.map().moving().count(), 0, "the move stays open");
        Ok(())
    });
}

#[test]
fn short_outages_of_the_registry_do_not_put_off_a_rebuild() {
    holds_with(with_rebuilds, async |stage| {
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        stage.machine(C).crash(Crash::Power);
        for _ in 0..6 {
            sleep(REBUILD_AFTER / 2).await;
            let _down = stage.isolate(REGISTRY);
            sleep(ms(3000)).await;
        }
        assert!(stage.disk(C).is_gone(), "the dead node was never given up");
        Ok(())
    });
}

#[test]
fn a_controller_that_reaches_no_peer_gives_up_its_lease() {
    holds(async |stage| {
        stage.until_whole().await?;
        let first = stage.registry.controller().expect("a whole cluster has one");
        let _severed = stage.afflict(first, Ailment::Severed);
        sleep(ms(60_000)).await;
        assert!(stage.registry.controller() != Some(first), "it is still the controller");
        Ok(())
    });
}

#[test]
fn outages_that_come_more_often_than_a_disk_falls_silent_do_not_put_it_off_either() {
    holds_with(with_rebuilds, async |stage| {
        stage.machine(C).crash(Crash::Power);
        for _ in 0..100 {
            sleep(stage.layout.upkeep.silent_after * 2 / 3).await;
            let _down = stage.isolate(REGISTRY);
            sleep(stage.layout.upkeep.lease / 2).await;
        }
        assert!(stage.disk(C).is_gone(), "the dead node was never given up");
        Ok(())
    });
}

#[test]
fn a_dead_node_is_given_up_on_time_though_no_controller_lasts_that_long() {
    holds_with(with_rebuilds, async |stage| {
        stage.machine(C).crash(Crash::Power);
        let died_at = now();
        while !stage.disk(C).is_gone() {
            assert!(now() - died_at < REBUILD_AFTER * 4, "the dead node was never given up");
            depose(&stage).await?;
            sleep(REBUILD_AFTER / 4).await;
        }
        assert!(now() - died_at >= REBUILD_AFTER - stage.layout.upkeep.silent_after);
        Ok(())
    });
}

#[test]
fn a_controller_that_keeps_restarting_does_not_put_off_a_rebuild() {
    holds_with(with_rebuilds, async |stage| {
        stage.machine(C).crash(Crash::Power);
        for _ in 0..6 {
            sleep(REBUILD_AFTER / 2).await;
            let controller = || stage.registry.controller().filter(|&it| it != C);
            until("there is a controller", || controller().is_some()).await?;
            let machine = stage.machine(controller().expect("there is one"));
            machine.crash(Crash::Process);
            machine.start();
        }
        assert!(stage.disk(C).is_gone(), "the dead node was never given up");
        Ok(())
    });
}

#[test]
fn a_peer_that_missed_the_return_of_a_node_does_not_have_it_given_up_early() {
    holds_with(with_rebuilds, async |stage| {
        let is = |presence| stage.disk(C).presence == presence;
        let controller = || stage.registry.controller().filter(|&it| it != C);
        let first_silence = stage.isolate(C);
        until("it is silent", || is(Presence::Silent) && controller().is_some()).await?;
        sleep(REBUILD_AFTER * 6 / 10).await;

        let peer = if controller() == Some(WRITER) { READER } else { WRITER };
        let pause = stage.isolate(peer);
        drop(first_silence);
        until("it is back", || is(Presence::Up)).await?;
        let _second_silence = stage.isolate(C);
        until("it is silent again", || is(Presence::Silent) && controller().is_some()).await?;
        let since = now();
        drop(pause);
        stage.let_reports_pass().await;
        stage.restart(controller().expect("there is one"));
        until("it is given up", || is(Presence::GivenUp)).await?;
        assert!(now() - since > REBUILD_AFTER * 8 / 10, "two silences were added up");
        Ok(())
    });
}

#[test]
fn a_node_that_is_cut_off_advises_giving_up_no_healthy_peer() {
    holds(async |stage| {
        let troubles = async || {
            let said = stage.machine(A).perform(async |host| host.troubles().await).await;
            said.expect("it runs").concat()
        };
        for cut in [World::isolate, |world: &World, node| world.cut(node, [B, C, WRITER, READER])] {
            let _cut = cut(&stage, A);
            until("it is missed", || stage.disk(A).presence == Presence::Silent).await?;
            let said = troubles().await;
            assert!(said.contains("does not answer") && !said.contains("give-up"), "{said}");
        }
        stage.machine(C).crash(Crash::Power);
        until("the dead one is missed", || stage.disk(C).presence == Presence::Silent).await?;
        assert!(troubles().await.contains("give-up"));
        Ok(())
    });
}

#[test]
fn a_new_controller_gives_up_no_node_in_maintenance_however_long_that_has_been_away() {
    holds_with(with_rebuilds, async |stage| {
        stage.order(Operation::StartMaintenance(vec![C], REBUILD_AFTER * 1000)).await?;
        stage.machine(C).stop().await;
        for _ in 0..3 {
            depose(&stage).await?;
            sleep(REBUILD_AFTER).await;
        }
        assert_eq!(stage.disk(C).presence, Presence::Silent);
        Ok(())
    });
}

#[test]
fn a_controller_does_not_resign_because_its_peers_are_dead() {
    holds(async |stage| {
        let controller = stage.registry.controller().expect("it has placed the partitions");
        for node in [A, B, C, WRITER, READER].into_iter().filter(|&it| it != controller) {
            stage.machine(node).crash(Crash::Power);
        }
        for _ in 0..100 {
            sleep(ms(200)).await;
            assert_eq!(stage.registry.controller(), Some(controller));
        }
        Ok(())
    });
}

#[test]
fn an_idle_node_that_reaches_only_the_registry_is_given_up() {
    holds_with(with_rebuilds, async |stage| {
        stage.add_newcomer().await?;
        stage.until_whole().await?;
        sleep(REBUILD_AFTER).await;
        let idle = if stage.registry.controller() == Some(C) { B } else { C };
        let _severed = stage.afflict(idle, Ailment::Severed);
        sleep(REBUILD_AFTER * 3).await;
        assert!(stage.disk(idle).is_gone(), "it was never given up");
        assert_eq!(stage.map().disks().filter(|it| it.is_gone()).count(), 1);
        Ok(())
    });
}

#[test]
fn a_rebuild_of_the_registry_brings_back_no_maintenance_that_has_ended() {
    holds_with(with_rebuilds, async |stage| {
        stage.order(Operation::StartMaintenance(vec![C], REBUILD_AFTER * 1000)).await?;
        stage.client(WRITER).find_or_create_bucket("albums").await.expect("all is well");
        let folders = folders(&stage).await;
        stage.order(Operation::EndMaintenance(vec![C])).await?;
        go_back(&stage, State::default(), &folders);
        stage.machines().iter().for_each(|machine| machine.start());
        stage.order(REBUILD).await?;
        sleep(ms(5000)).await;
        stage.machine(C).crash(Crash::Power);
        sleep(REBUILD_AFTER * 2).await;
        assert!(stage.disk(C).is_gone(), "the dead node was never given up");
        Ok(())
    });
}
