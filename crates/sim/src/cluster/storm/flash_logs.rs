//! Faults of the logs on flash.
//!
//! To the oracle a drive is its platter and its flash together. So one whose flash is lost or old is
//! a drive that has gone back, and one whose flash fails is a drive that fails. The faults of whole
//! drives strike both parts.

use std::rc::Rc;

use cairn_disk::{FLASH_OFFSET, Image, Part};
use futures::future::join_all;

use super::Storm;
use super::backups::{any_earlier_time, image_at};
use super::disks::{Victim, any_failure};
use crate::cluster::machinery::{Drive, dice};
use crate::cluster::{Crash, Machine, ms, operator};

fn any_crash() -> Crash {
    let [platter, flash] = [Part::Platter, Part::Flash].map(Crash::PowerOf);
    dice::one_of([Crash::Process, Crash::Power, platter, flash])
}

impl Storm {
    /// The drives that have their logs on the same flash as `victim`, where that is allowed.
    fn sharing_flash(&self, victim: &Victim) -> Vec<Drive> {
        if self.is_reckless { victim.machine.drives() } else { vec![victim.drive.clone()] }
    }

    /// On one to three members of a partition it is blank, another drive's, or as it once was.
    pub(super) async fn lost_flash(&self) {
        let strike = async |victim: Victim| {
            if dice::chance(0.2) {
                victim.machine.stop().await;
            }
            victim.machine.crash(any_crash());
            let (kind, time) = (dice::within(0..3), any_earlier_time());
            for drive in self.sharing_flash(&victim) {
                let image = match (kind, dice::pick(self.world.drives())) {
                    (0, _) => image_at(&drive, time),
                    (1, Some((_, other))) => other.disk().snapshot(),
                    _ => Image::default(),
                };
                drive.disk().replace_flash(&image);
            }
            self.start_without_flash(&victim).await;
        };
        join_all(self.doom_members(dice::within(1..=3)).into_iter().map(strike)).await;
    }

    /// The same, but it is back at the next start. By then the disk may have gone on without it.
    pub(super) async fn unmounted_flash(&self) {
        let strike = async |victim: Victim| {
            victim.machine.crash(Crash::Power);
            let image = victim.drive.disk().snapshot();
            victim.drive.disk().replace_flash(&Image::default());
            victim.machine.start();
            self.endure().await;
            victim.machine.crash(any_crash());
            victim.drive.disk().replace_flash(&image);
            self.start_without_flash(&victim).await;
        };
        join_all(self.doom_members(dice::within(1..=3)).into_iter().map(strike)).await;
    }

    /// The platter alone is restored from a backup.
    pub(super) async fn old_platter(&self) {
        let victim = self.doom();
        victim.machine.crash(Crash::Power);
        {
            let old = image_at(&victim.drive, any_earlier_time());
            let mut disk = victim.drive.disk();
            let present = disk.snapshot();
            disk.roll_back(old);
            disk.replace_flash(&present);
        }
        self.start_without_flash(&victim).await;
    }

    async fn start_without_flash(&self, victim: &Victim) {
        self.endure().await;
        victim.machine.start();
        if dice::chance(0.7) {
            self.endure().await;
            operator::give_up_lost_flash(&victim.machine).await;
        }
        self.spare().await;
    }

    pub(super) async fn rotting_flash(&self) {
        let drive = self.doom().drive;
        let mut disk = drive.disk();
        let written =
            Vec::from_iter(disk.snapshot().written().filter(|it| it.start >= FLASH_OFFSET));
        for _ in 0..dice::one_of([1, 4, 32]) {
            let Some(write) = dice::pick(&written) else { break };
            disk.flip_bit(dice::within(write.clone()));
        }
    }

    /// That of one node or of all, for a cause that passes. Nothing durable is harmed.
    pub(super) async fn failing_flash(&self) {
        let drives = Vec::from_iter(self.one_or_all().iter().flat_map(|it| it.drives()));
        let failures = any_failure();
        tracing::info!("{failures:?}");
        drives.iter().for_each(|drive| drive.set_flash_failures(Some(failures)));
        self.endure().await;
        drives.iter().for_each(|drive| drive.set_flash_failures(None));
    }

    /// One part loses power, and the other may do so soon after its node is back.
    pub(super) async fn half_power_cut(&self) {
        let strike = async |machine: Rc<Machine>| {
            let mut parts = [Part::Platter, Part::Flash];
            parts.rotate_left(dice::within(0..2));
            for part in &parts[..dice::within(1..=2)] {
                machine.crash(Crash::PowerOf(*part));
                machine.start();
                self.endure().await;
            }
        };
        join_all(self.one_or_all().into_iter().map(strike)).await;
    }

    /// A node's disks leave their flash and take it over again, and it may crash during either.
    pub(super) async fn flash_changed(&self) {
        let machine = self.target();
        for is_fit in [false, true] {
            machine.drives().iter().for_each(|drive| drive.set_flash_fit(is_fit));
            if dice::chance(0.5) {
                self.lull(dice::within(ms(0)..ms(200))).await;
                machine.crash(any_crash());
                machine.start();
            }
            self.endure().await;
        }
    }
}
