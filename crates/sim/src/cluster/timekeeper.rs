//! The operator who looks after the time, once the faults are lifted.

use std::cell::Cell;
use std::rc::Rc;

use cairn_cluster::Operation;

use super::machinery::executor;
use super::{World, ms};

/// Whenever a node warns of the time, sets every clock so that it is `ahead_ms`, and accepts it there.
pub(super) async fn attend(world: Rc<World>, ahead_ms: Rc<Cell<i64>>) {
    loop {
        for machine in world.machines() {
            if machine.host().is_some_and(|it| it.node().time_problem().is_some()) {
                world
                    .machines()
                    .iter()
                    .for_each(|it| world.set_wall_error_ms(it.id, ahead_ms.get()));
                world.operate(machine.id, Operation::AcceptTime { seen_ms: None }).await.ok();
            }
        }
        executor::sleep(ms(500)).await;
    }
}
