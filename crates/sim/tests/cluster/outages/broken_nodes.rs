//! Nodes that go on reporting, and cannot do their work; and a registry that takes no reports.

use std::rc::Rc;

use cairn_bench::history::Condition;
use cairn_cluster::{Diagnosis, Operation};
use cairn_map::{Change, NodeId, Presence, Versioning};
use cairn_sim::cluster::machinery::Hang;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{
    Ailment, Crash, Layout, World, ms, script, simulate_healing, until, until_nothing,
};
use cairn_sim::{Campaign, Run};
use futures::future::join_all;

use crate::stage::*;

const DRAINED: NodeId = NodeId(4);
const BROKEN: NodeId = NodeId(5);

fn among_five(scene: impl AsyncFn(Rc<World>) -> Played + Copy + Sync + 'static) {
    let layout = || {
        let mut layout = Layout::plain(5);
        (layout.upkeep.partitions_per_disk, layout.upkeep.rebuild_after) = (8, ms(4000));
        layout
    };
    let scene = move |world| async move { scene(world).await };
    campaign(6).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

fn seats(world: &World, node: NodeId) -> usize {
    world.map().disks_of(node).map(|it| it.partitions.len()).sum()
}

async fn diagnose(world: &World) -> Diagnosis {
    world.machine(A).perform(async |host| host.diagnose().await).await.expect("it runs")
}

fn was_any_given_up(world: &World) -> bool {
    let changes = world.registry.revisions().into_iter().flat_map(|it| it.changes.to_vec());
    changes.into_iter().any(|it| {
        matches!(
            it,
            Change::SetPresence { presence: Presence::GivenUp, .. } | Change::ReleaseDisk { .. }
        )
    })
}

/// It is whole without that node, and says what is wrong with it. Once mended, the node is used again.
async fn heals_around(world: &Rc<World>, ailment: Ailment, warning: &str, drains: bool) -> Played {
    let affliction = world.afflict(BROKEN, ailment);
    if drains {
        let drain = Operation::Drain(world.map().disks_of(DRAINED).map(|it| it.id).collect());
        until_nothing(async || world.operate(A, drain.clone()).await.err()).await?;
    }
    until("the broken node is rebuilt", || seats(world, BROKEN) == 0).await?;
    world.until_settled().await?;
    until_nothing(async || {
        let Diagnosis { troubles, warnings, .. } = diagnose(world).await;
        let is_named = warnings.iter().any(|it| it.contains("n5") && it.contains(warning));
        (!troubles.is_empty() || !is_named).then(|| format!("{troubles:?}, {warnings:?}"))
    })
    .await?;
    drop(affliction);
    until("it has seats again", || seats(world, BROKEN) > 0).await
}

fn a_drain_ends_beside(ailment: Ailment, warning: &'static str) {
    among_five(async move |world| {
        world.under_light_load(heals_around(&world, ailment, warning, true)).await
    });
}

#[test]
fn a_disk_whose_writes_hang_is_rebuilt() {
    a_drain_ends_beside(Ailment::HungDrive(Hang::Writes), "has stopped answering");
}

#[test]
fn a_drive_that_dies_while_nobody_uses_it_or_asks_about_it_is_rebuilt() {
    among_five(async |world| {
        world.until_settled().await?;
        sleep(ms(20_000)).await;
        let faults = cairn_disk::Faults { failed: true, ..Default::default() };
        world.machine(BROKEN).drives()[0].disk().set_faults(faults);
        sleep(ms(15_000)).await;
        assert!(was_any_given_up(&world));
        until("it is rebuilt", || seats(&world, BROKEN) == 0).await?;
        world.machine(BROKEN).drives()[0].disk().set_faults(Default::default());
        until("it has seats again", || seats(&world, BROKEN) > 0).await
    });
}

#[test]
fn a_disk_whose_reads_hang_is_rebuilt() {
    a_drain_ends_beside(Ailment::HungDrive(Hang::Reads), "has stopped answering");
}

#[test]
fn a_disk_that_hangs_while_nobody_uses_it_is_rebuilt() {
    let ailment = Ailment::HungDrive(Hang::All);
    among_five(async move |world| {
        heals_around(&world, ailment, "has stopped answering", false).await
    });
}

#[test]
fn a_node_that_starts_with_a_hung_drive_gets_ready_and_names_it() {
    among_five(async |world| {
        let machine = world.machine(BROKEN);
        machine.crash(Crash::Power);
        let _affliction = world.afflict(BROKEN, Ailment::HungDrive(Hang::All));
        machine.start();
        until("it is ready", || machine.host().is_some_and(|it| it.is_ready())).await?;
        world.until_settled().await?;
        let warnings = diagnose(&world).await.warnings;
        assert!(warnings.iter().any(|it| it.contains("drive does not answer")), "{warnings:?}");
        Ok(())
    });
}

#[test]
fn a_hung_drive_is_not_given_more_and_more_reads_and_opens_once_it_answers() {
    among_five(async |world| {
        let machine = world.machine(BROKEN);
        machine.crash(Crash::Power);
        let drive = machine.drives().remove(0);
        drive.set_hang(Some(Hang::Reads));
        machine.start();
        sleep(ms(100_000)).await;
        let unanswered = drive.requests();
        sleep(ms(100_000)).await;
        assert_eq!(drive.requests(), unanswered, "its requests pile up");
        drive.set_hang(None);
        until("it serves", || !machine.replicas().is_empty()).await
    });
}

#[test]
fn a_node_whose_folder_is_full_is_rebuilt() {
    a_drain_ends_beside(Ailment::FailingFolder, "state_dir");
}

#[test]
fn a_node_whose_folder_hangs_is_rebuilt() {
    a_drain_ends_beside(Ailment::HungFolder, "state_dir");
}

#[test]
fn a_node_that_reaches_only_the_registry_is_rebuilt() {
    a_drain_ends_beside(Ailment::Severed, "cannot reach");
}

#[test]
fn a_fault_that_strikes_all_nodes_is_a_trouble_and_gives_nobody_up() {
    for ailment in [Ailment::FailingFolder, Ailment::HungDrive(Hang::All), Ailment::Severed] {
        among_five(async move |world| {
            let afflict = |node| world.afflict(NodeId(node), ailment);
            let afflictions: Vec<_> = (1..=5).map(afflict).collect();
            world.under_light_load(sleep(ms(40_000))).await;
            assert!(!diagnose(&world).await.troubles.is_empty(), "{ailment:?} is not seen");
            drop(afflictions);
            world.until_settled().await?;
            assert!(!was_any_given_up(&world), "{ailment:?}");
            Ok(())
        });
    }
}

#[test]
fn a_registry_that_takes_no_writes_gives_nobody_up() {
    among_five(async |world| {
        sleep(ms(2000)).await;
        world.registry.set_full(true);
        sleep(ms(15_000)).await;
        // So that it loses the race between its next report and the controller's next look.
        let late = if world.registry.controller() == Some(A) { B } else { A };
        let process = world.machine(late).life().expect("it runs").process;
        process.pause();
        world.registry.set_full(false);
        sleep(ms(1000)).await;
        process.resume();
        world.until_settled().await?;
        assert!(!was_any_given_up(&world));
        Ok(())
    });
}

#[test]
fn a_registry_that_takes_no_writes_is_a_trouble() {
    among_five(async |world| {
        world.registry.set_full(true);
        sleep(ms(5000)).await;
        let troubles = diagnose(&world).await.troubles;
        assert!(troubles.iter().any(|it| it.contains("space exceeded")), "{troubles:?}");
        world.registry.set_full(false);
        until_nothing(async || diagnose(&world).await.troubles.pop()).await
    });
}

#[test]
fn a_run_fails_if_healing_stands_still() {
    let never_rebuilds = || Layout::plain(5);
    let scene = async |world: Rc<World>| {
        let member = world.machine_of(world.map().seated(world.holders(KEY)[0])).id;
        let _affliction = world.afflict(member, Ailment::HungDrive(Hang::All));
        sleep(ms(20_000)).await;
        world.until_settled().await
    };
    let violation = script(Run::quiet(0), never_rebuilds, scene).expect_err("nothing is rebuilt");
    assert!(violation.0.contains("healing stands still"), "{violation}");
}

#[test]
fn random_runs_heal_around_a_fault_that_stays() {
    let counters = Campaign::new(0, 24).run(simulate_healing).expect_no_violation();
    for path in ["healing at 85% full", "healing around a broken node", "disk-hangs"] {
        assert!(counters.get(path) > 0, "no run reached {path}:\n{counters}");
    }
}

/// Clients each put a key of their own, and then replace it on a condition.
fn put_conditionally_beside_a_hung_folder(has_versions: bool) {
    let adjust = move |layout: &mut Layout| layout.has_versions = has_versions;
    holds_with(adjust, async move |stage| {
        let client = stage.client(WRITER);
        if has_versions {
            client.set_versioning(Versioning::Enabled).await.expect("all is well");
        }
        let _affliction = stage.afflict(C, Ailment::HungFolder);
        let put_twice = async |n| {
            let name = format!("new-{n}");
            let first = client.put(&name, 100).await.expect("two members are well");
            let second = client.put_if(&name, 100, Condition::Is(first.id)).await;
            second.unwrap_or_else(|error| panic!("a conditional put gave {error:?}"));
        };
        join_all((0..20).map(put_twice)).await;
        Ok(())
    });
}

#[test]
fn without_versions_one_hung_state_dir_fails_no_conditional_put() {
    put_conditionally_beside_a_hung_folder(false);
}

#[test]
fn with_versions_one_hung_state_dir_fails_no_conditional_put() {
    put_conditionally_beside_a_hung_folder(true);
}
