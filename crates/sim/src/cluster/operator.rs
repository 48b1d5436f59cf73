//! The few things that Cairn leaves to people, each done only when the cluster asks for it.

use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::{Operation, OperationError};
use cairn_disk::Image;
use futures::future::join_all;

use super::machinery::executor;
use super::{Machine, World, ms};

/// How long after the faults a drive that does not open is given to recover.
const HOPE: Duration = ms(5000);

/// Makes the rounds for the rest of the run. Rot may come to light long after the faults.
pub(super) async fn attend(world: Rc<World>) {
    let hopeless_at = executor::now() + HOPE;
    loop {
        for machine in world.machines() {
            machine.offer_drives();
            if executor::now() > hopeless_at {
                replace_unreadable_drives(&world, &machine);
            }
        }
        rebuild_registry(&world).await;
        if world.allowances.is_reckless() {
            accept_survivors(&world).await;
        }
        executor::sleep(ms(500)).await;
    }
}

/// Does nothing unless the registry has lost its log, or the end of it.
pub(super) async fn rebuild_registry(world: &World) {
    let registry = &world.registry;
    if !registry.has_amnesia() {
        return;
    }
    // A node that has yet to join cannot start. If none has joined, there is no cluster yet.
    let machines = world.machines();
    let unborn = machines.iter().filter(|it| it.host().is_none() && !it.has_joined());
    let without: Vec<_> = unborn.map(|machine| Machine::name(machine.id)).collect();
    if without.len() == machines.len() {
        registry.execute(world.founding.clone()).ok();
        return;
    }
    let (rebuild, restorations) = (Operation::RebuildRegistry { without }, registry.restorations());
    let outcome = world.operate(world.any_machine().id, rebuild).await;
    let still_so = registry.has_amnesia() && restorations == registry.restorations();
    if still_so && outcome == Err(OperationError::RegistryIsSound.to_string()) {
        registry.pass_for_current();
    }
}

fn replace_unreadable_drives(world: &World, machine: &Rc<Machine>) {
    for (path, state) in machine.host().map(|host| host.disks()).unwrap_or_default() {
        if state.to_string().contains("is unreadable); replace it") {
            tracing::info!(path = "an operator had to replace a drive");
            world.roll_back(machine.id, Machine::slot(&path), Image::default());
            machine.start();
        }
    }
}

/// First gives the cluster a last chance to answer wrongly where it should refuse.
async fn accept_survivors(world: &Rc<World>) {
    let map = world.map();
    if map.doubted().next().is_none() {
        return;
    }
    let hasty = || world.client(world.any_machine().id).hanging_up_after(ms(500));
    join_all(world.history.names().iter().map(|name| hasty().get(name))).await;
    tracing::info!(path = "an operator had to accept survivors");
    world.operate(world.any_machine().id, Operation::AcceptSurvivors).await.ok();
}
