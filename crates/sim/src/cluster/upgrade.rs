//! An operator who upgrades a cluster node by node and raises its feature level, whatever else happens.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::RaiseError;
use cairn_map::{Level, NodeId};

use super::machinery::{dice, executor, trace};
use super::{Machine, World, ms};

/// What has been done so far.
#[derive(Default)]
pub(super) struct Upgrade {
    /// The machines that have had the new release, even if they have gone back since.
    upgraded: RefCell<BTreeSet<NodeId>>,
}

impl Upgrade {
    /// Takes about `duration`. It asks too early, goes back on some nodes, and at last upgrades all.
    pub async fn carry_out(&self, world: &World, duration: Duration) {
        let (ends_at, machines) = (executor::now() + duration, world.machines());
        let pause = duration / 3 / machines.len() as u32;
        let mut waiting = machines.iter();
        while executor::now() < ends_at {
            executor::sleep(dice::up_to(pause)).await;
            match (dice::within(0..8), waiting.clone().next()) {
                (0, _) if self.upgraded.borrow().len() > 1 => {
                    trace::count("nodes that went back");
                    let machine = world.any_machine();
                    self.restart(&machine, Level::FIRST).await;
                    self.raise(world).await;
                    executor::sleep(dice::up_to(pause)).await;
                    self.restart(&machine, Level::LATEST).await;
                }
                (0..6, Some(machine)) => {
                    self.restart(machine, Level::LATEST).await;
                    waiting.next();
                }
                _ => self.raise(world).await,
            }
        }
        for machine in waiting {
            self.restart(machine, Level::LATEST).await;
        }
    }

    async fn restart(&self, machine: &Rc<Machine>, level: Level) {
        if level == Level::LATEST {
            self.upgraded.borrow_mut().insert(machine.id);
        }
        machine.install(level);
        // One that a fault has taken down is left to that fault.
        if machine.life().is_some() {
            machine.stop().await;
            machine.start();
        }
    }

    async fn raise(&self, world: &World) {
        let raise = world.raise_level(world.any_machine().id);
        match executor::timeout(ms(2000), raise).await.flatten() {
            Some(Ok((_, Level::LATEST))) => {
                trace::count("acknowledged raises");
                let (map, upgraded) = (world.map(), self.upgraded.borrow());
                let is_old = |it: &&Rc<Machine>| !upgraded.contains(&it.id);
                let first = &world.machines()[..world.layout.nodes as usize];
                if let Some(old) = first.iter().filter(is_old).find(|it| it.id_in(&map).is_some()) {
                    executor::fail(format!("the level was raised before {} was upgraded", old.id));
                }
            }
            Some(Err(RaiseError::NotReady { .. })) => trace::count("raises that came too early"),
            _ => {}
        }
    }
}

impl World {
    /// Has node `through` raise the feature level. `None` if it is down.
    pub async fn raise_level(&self, through: NodeId) -> Option<Result<(Level, Level), RaiseError>> {
        let asked = executor::now();
        let raised = self.machine(through).perform(async |host| host.raise_level().await).await;
        tracing::info!(
            "the operator asks n{} to raise the level, and is told {raised:?}",
            through.0
        );
        if let Some(Ok((_, level))) = raised {
            self.promised_level.note(level, asked);
        }
        raised
    }
}
