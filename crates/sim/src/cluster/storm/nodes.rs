//! Faults of processes and their clocks.

use futures::future::join_all;

use super::Storm;
use crate::cluster::layout::ms;
use crate::cluster::machinery::dice;
use crate::cluster::{Crash, Machine};

impl Storm {
    pub(super) async fn crash(&self) {
        self.crash_and_restart(&self.target()).await;
    }

    /// Strikes whoever holds the lease.
    pub(super) async fn crash_controller(&self) {
        let Some(controller) = self.world.registry.controller() else { return };
        self.crash_and_restart(&self.world.machine(controller)).await;
    }

    /// All nodes at once, and they come back one by one.
    pub(super) async fn blackout(&self) {
        let machines = self.world.machines();
        let outage = async |machine: &Machine| {
            machine.crash(Crash::Power);
            self.endure().await;
            machine.start();
        };
        join_all(machines.iter().map(|machine| outage(machine))).await;
    }

    async fn crash_and_restart(&self, machine: &Machine) {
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

    pub(super) async fn clock_jump(&self) {
        let Some(life) = self.target().life() else { return };
        let jump = dice::up_to(ms(3_600_000));
        match dice::within(0..3) {
            0 => life.process.leap(jump / 100),
            1 => life.runtime.set_wall_error_ms(jump.as_millis() as i64),
            _ => life.runtime.set_wall_error_ms(-(jump.as_millis() as i64)),
        }
    }
}
