//! Drives and folders that go back in time, as from a backup or a snapshot.

use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::Step;
use cairn_disk::Image;
use cairn_map::{Change, Epoch};
use futures::future::join_all;

use super::Storm;
use crate::cluster::machinery::{Drive, dice, executor};
use crate::cluster::{Crash, Files, Machine, ms, operator};

/// Every node's folder at one moment. The drives remember their own past.
#[derive(Clone)]
pub(super) struct Backup {
    at: Duration,
    folders: Vec<Files>,
}

/// What was durable on `drive` at `time`.
pub(super) fn image_at(drive: &Drive, time: Duration) -> Image {
    drive.between(time, time)[0].image()
}

/// Mostly a moment ago, so that only a flush or two are lost; otherwise any time since the start.
pub(super) fn any_earlier_time() -> Duration {
    let now = executor::now();
    if dice::chance(0.5) { now - dice::up_to(now) } else { dice::within(Duration::ZERO..=now) }
}

impl Storm {
    pub(super) fn back_up(&self) {
        let folders = self.world.machines().iter().map(|it| it.folder().files()).collect();
        self.backups.borrow_mut().push(Backup { at: executor::now(), folders });
    }

    async fn any_backup(&self) -> Backup {
        self.endure().await;
        dice::pick(self.backups.borrow().iter()).expect("each fault begins with one").clone()
    }

    /// It may go back past floors, moves and splits, and to when it was another disk.
    pub(super) async fn ancient_disk(&self) {
        let victim = self.doom();
        let image = image_at(&victim.drive, any_earlier_time());
        self.swap_contents(victim, image).await;
    }

    /// Writes reach only one node and fail. Its drive goes back to before them, and later to after.
    pub(super) async fn disk_restored_twice(&self) {
        let victim = self.doom();
        let (node, before) = (victim.machine.id, victim.drive.disk().snapshot());
        let lost = self.world.network.hold(move |message| {
            message.to != node
                && matches!((message.step)(), Some(Step::Commit | Step::Pull | Step::Compare))
        });
        self.endure().await;
        let after = victim.drive.disk().snapshot();
        victim.machine.crash(Crash::Power);
        self.world.roll_back(node, victim.slot, before);
        drop(lost);
        victim.machine.start();
        self.endure().await;
        self.endure().await;
        self.swap_contents(victim, after).await;
    }

    /// As for `ancient_disk`, but its node runs on and is not told.
    pub(super) async fn disk_swapped_in_use(&self) {
        let victim = self.doom();
        // No node could tell if a drive changed between its last look and formatting it.
        if victim.is_served(&self.world) {
            let image = image_at(&victim.drive, any_earlier_time());
            victim.drive.disk().swap_medium(image);
        }
    }

    /// Two or three disks of one partition, where that is allowed.
    pub(super) async fn old_disks(&self) {
        let (time, is_shared) = (any_earlier_time(), dice::chance(0.5));
        let swap = self.doom_members(dice::within(2..=3)).into_iter().map(|victim| {
            let image = image_at(&victim.drive, if is_shared { time } else { any_earlier_time() });
            self.swap_contents(victim, image)
        });
        join_all(swap).await;
    }

    pub(super) async fn lost_folder(&self) {
        let machine = self.doom().machine;
        // With no copy of the map left anywhere, a lost registry could not be rebuilt.
        if self.world.machines().iter().all(|machine| machine.has_joined()) {
            self.restore(&machine, Files::default(), None).await;
        }
        self.spare().await;
    }

    pub(super) async fn old_folder(&self) {
        let (backup, machine) = (self.any_backup().await, self.doom().machine);
        if let Some(files) = backup.folders.get(machine.id.0 as usize - 1) {
            self.restore(&machine, files.clone(), None).await;
        }
        self.spare().await;
    }

    /// Its folder and all its drives; where that is allowed, those of several nodes.
    pub(super) async fn old_machines(&self) {
        let (backup, first) = (self.any_backup().await, self.doom().machine.id);
        let share = if self.is_reckless { dice::one_of([0.0, 0.5, 1.0]) } else { 0.0 };
        let machines = self.world.machines();
        let struck = machines.iter().zip(backup.folders);
        let struck = struck.filter(|(machine, _)| machine.id == first || dice::chance(share));
        join_all(struck.map(|(machine, files)| self.restore(machine, files, Some(backup.at))))
            .await;
        self.spare().await;
    }

    /// The same, and the registry with them. The others are often away for a while.
    pub(super) async fn old_machines_and_registry(&self) {
        self.restore_with_the_registry(self.is_reckless && dice::chance(0.5)).await;
    }

    /// The worst case is that much was written since, and that one node alone knows, and is away.
    pub(super) async fn restore_with_the_registry(&self, is_worst_case: bool) {
        let (world, registry) = (&self.world, &self.world.registry);
        let (state, restorations, before) =
            (registry.backup(), registry.restorations(), world.map());
        let (at, machines) = (executor::now(), world.machines());
        let folders: Vec<_> = machines.iter().map(|it| it.folder().files()).collect();
        let was_sound = !registry.has_amnesia();
        let witness = is_worst_case.then(|| world.any_machine().id);
        match witness {
            Some(_) => self.lull(dice::within(ms(300)..ms(1500))).await,
            None => self.endure().await,
        }
        // Nothing would know to wait for a node or a disk that was added since: a known issue.
        let adds = |it: &Change| matches!(it, Change::PutNode { .. } | Change::AddDisk { .. });
        let has_grown =
            registry.revisions().iter().any(|it| it.at >= at && it.changes.iter().any(adds))
                || before.disks().any(|disk| disk.opened_at == Epoch(0));
        if !was_sound || has_grown || registry.restorations() != restorations {
            return;
        }

        let first = self.doom().machine.id;
        let share = if self.is_reckless { dice::one_of([0.0, 0.5, 1.0]) } else { 0.0 };
        let is_struck =
            |id| witness.map_or_else(|| id == first || dice::chance(share), |it| id != it);
        let (struck, others): (Vec<_>, Vec<_>) =
            machines.iter().zip(folders).partition(|(it, _)| is_struck(it.id));
        let away = others.iter().filter(|_| witness.is_some() || dice::chance(0.5));
        let away: Vec<_> = away.map(|(machine, _)| world.isolate(machine.id)).collect();
        self.put_back(state);
        join_all(struck.into_iter().map(|(it, files)| self.restore(it, files, Some(at)))).await;
        self.linger().await;
        drop(away);
        self.spare().await;
        operator::rebuild_registry(world).await;
    }

    async fn restore(&self, machine: &Rc<Machine>, files: Files, drives_to: Option<Duration>) {
        machine.crash(Crash::Power);
        machine.folder().replace(files);
        for (slot, drive) in machine.drives().iter().enumerate() {
            if let Some(time) = drives_to {
                self.world.roll_back(machine.id, slot, image_at(drive, time));
            }
        }
        self.endure().await;
        machine.start();
    }
}
