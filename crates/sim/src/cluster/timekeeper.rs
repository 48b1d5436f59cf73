//! The operator who looks after the time, once the faults are lifted.

use std::rc::Rc;

use cairn_cluster::Operation;

use super::machinery::{DAWN_MS, executor};
use super::{Machine, World, ms};

/// More than a count loses while most nodes are off in a storm, and less than a run's patience.
const LONGEST_LAG_MS: u64 = 60_000;

/// Whenever a node warns of the time, sets every clock as far ahead as is wanted, and accepts it there.
pub(super) async fn attend(world: Rc<World>) {
    loop {
        for machine in world.machines() {
            if machine.host().is_some_and(|it| it.node().time_problem().is_some()) {
                set_and_accept(&world, &machine, world.ahead_ms.get()).await;
            }
        }
        executor::sleep(ms(500)).await;
    }
}

/// Corrects a count that began, or was accepted, by a clock that was slow. No node warns of a few minutes,
/// but they are many of the simulator's days. A count that is late for any other cause stays so.
pub(super) async fn correct_a_late_start(world: &World) {
    let was_accepted =
        world.orders().iter().any(|it| matches!(it.operation, Operation::AcceptTime { .. }));
    let least_ms = (DAWN_MS + executor::now().as_millis() as u64) - LONGEST_LAG_MS;
    let is_late = |machine: &Rc<Machine>| {
        let sure_ms = machine.host().and_then(|it| it.node().time_count().sure_ms);
        sure_ms.is_some_and(|it| it < least_ms)
    };
    if (was_accepted || world.layout.from_birth)
        && let Some(machine) = world.machines().into_iter().find(is_late)
    {
        set_and_accept(world, &machine, 0).await;
    }
}

/// Accepts the right time after an outage, as the runbook says. Or the leap that is to end the uploads would
/// be withheld from them, and those with a long lifetime would outlast the run.
pub(super) async fn vouch_for_restarts(world: &World) {
    let has_restarted = |machine: &Rc<Machine>| {
        machine.host().is_some_and(|it| it.node().time_count().restart.is_some())
    };
    if world.layout.config.upload_lifetime > ms(LONGEST_LAG_MS)
        && let Some(machine) = world.machines().into_iter().find(has_restarted)
    {
        set_and_accept(world, &machine, 0).await;
    }
}

async fn set_and_accept(world: &World, through: &Machine, ahead_ms: i64) {
    world.machines().iter().for_each(|it| world.set_wall_error_ms(it.id, ahead_ms));
    world.operate(through.id, Operation::AcceptTime { seen_ms: None }).await.ok();
}
