//! Faults of processes and their clocks.

use std::rc::Rc;

use futures::future::join_all;

use super::Storm;
use crate::cluster::layout::ms;
use crate::cluster::machinery::{address_of, dice};
use crate::cluster::{Crash, Machine, operator};

impl Storm {
    pub(super) async fn crash(&self) {
        self.crash_and_restart(&self.target()).await;
    }

    /// Strikes whoever holds the lease.
    pub(super) async fn crash_controller(&self) {
        let holder = self.world.registry.controller();
        let Some(controller) = holder.and_then(|id| address_of(&self.world.map(), id)) else {
            return;
        };
        self.crash_and_restart(&self.world.machine(controller)).await;
    }

    /// All nodes at once, and they come back one by one.
    pub(super) async fn blackout(&self) {
        let machines = self.world.machines();
        let outage = async |machine: &Rc<Machine>| {
            machine.crash(Crash::Power);
            self.endure().await;
            machine.start();
        };
        join_all(machines.iter().map(outage)).await;
    }

    /// The registry, and some or all of the nodes. An operator may not wait for the last of them.
    pub(super) async fn power_cut(&self) {
        let share = dice::one_of([0.3, 0.7, 1.0]);
        let mut machines = self.world.machines();
        machines.retain(|_| dice::chance(share));
        let outages = join_all(machines.iter().map(|machine| self.crash_and_restart(machine)));
        let registry = async {
            self.registry_restart().await;
            self.endure().await;
            if dice::chance(0.3) {
                operator::trust_registry(&self.world).await;
            }
        };
        futures::join!(outages, registry);
    }

    async fn crash_and_restart(&self, machine: &Rc<Machine>) {
        machine.crash(dice::one_of([Crash::Process, Crash::Power]));
        self.endure().await;
        machine.start();
    }

    pub(super) async fn clean_stop(&self) {
        let machine = self.target();
        machine.stop().await;
        self.crash_and_restart(&machine).await;
    }

    pub(super) async fn pause(&self) {
        let Some(life) = self.target().life() else { return };
        life.process.pause();
        self.endure().await;
        life.process.resume();
    }

    /// Its copy of the map, its vow and its flush counts all lag.
    pub(super) async fn slow_folder(&self) {
        let machines = self.one_or_all();
        machines
            .iter()
            .for_each(|it| it.folder().set_slowness(Some(dice::one_of([ms(300), ms(8000)]))));
        self.endure().await;
        machines.iter().for_each(|machine| machine.folder().set_slowness(None));
    }

    /// Their file systems are full or broken.
    pub(super) async fn failing_folders(&self) {
        let machines = self.one_or_all();
        machines.iter().for_each(|machine| machine.folder().set_failing(true));
        self.endure().await;
        machines.iter().for_each(|machine| machine.folder().set_failing(false));
    }

    pub(super) fn one_or_all(&self) -> Vec<Rc<Machine>> {
        if dice::chance(0.3) { self.world.machines() } else { vec![self.target()] }
    }

    /// It never returns. An operator says so now, or once the storm is over.
    pub(super) async fn death(&self) {
        let machines = self.world.machines();
        let living = machines.iter().filter(|it| !it.is_dead() && it.has_joined()).count();
        if living > 2 {
            self.doom().machine.die();
            self.endure().await;
            if dice::chance(0.5) {
                operator::write_off_the_dead(&self.world).await;
            }
        }
    }

    pub(super) async fn clock_jump(&self) {
        let only = self.world.layout.has_one_wrong_clock.then(|| self.world.machines().remove(0));
        let machine = only.unwrap_or_else(|| self.target());
        let Some(life) = machine.life() else { return };
        let jump = dice::up_to(ms(3_600_000));
        match dice::within(0..3) {
            0 => life.process.leap(jump / 100),
            1 => self.world.set_wall_error_ms(machine.id, jump.as_millis() as i64),
            _ => self.world.set_wall_error_ms(machine.id, -(jump.as_millis() as i64)),
        }
        if dice::chance(0.25) {
            self.operate(cairn_cluster::Operation::AcceptTime { seen_ms: None }).await;
        }
    }
}
