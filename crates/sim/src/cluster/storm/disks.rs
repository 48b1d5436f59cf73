//! Faults of drives.
//!
//! Those that harm a drive's contents strike one drive only, until the cluster is whole again. That
//! is what three replicas are promised to survive with no operator. A reckless run does not wait.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use cairn_cluster::{Operation, Replica};
use cairn_disk::{Faults, Image};
use cairn_map::{NodeId, REPLICAS};
use cairn_store::Key;
use futures::FutureExt;
use futures::future::join_all;

use super::Storm;
use crate::cluster::layout::{WINDOW_BYTES, ms};
use crate::cluster::machinery::{Drive, Hang, dice, executor};
use crate::cluster::{Crash, Machine, World};

/// The one drive that may be harmed for now.
#[derive(Debug, Clone, Copy)]
pub(super) struct Casualty {
    node: NodeId,
    slot: usize,
    /// How many faults are at work on it. Rot never stops counting, as it may lie unnoticed.
    faults: u32,
}

/// A drive, and where it is.
pub(super) struct Victim {
    pub machine: Rc<Machine>,
    pub slot: usize,
    pub drive: Drive,
}

impl Victim {
    pub fn is_served(&self, world: &World) -> bool {
        self.machine
            .disk_in(&world.map(), self.slot)
            .is_some_and(|disk| world.replica(disk).is_some())
    }
}

impl Storm {
    fn victim_at(&self, node: NodeId, slot: usize) -> Victim {
        let machine = self.world.machine(node);
        Victim { drive: machine.drives()[slot].clone(), machine, slot }
    }

    fn any_victim(&self) -> Victim {
        let machine = self.target();
        self.victim_at(machine.id, dice::within(0..machine.drives().len()))
    }

    /// A drive whose contents may be harmed, until it is [spared](Self::spare).
    pub(super) fn doom(&self) -> Victim {
        self.doom_preferably(self.any_victim())
    }

    /// So many members of one partition, where that is allowed.
    pub(super) fn doom_members(&self, count: usize) -> Vec<Victim> {
        let map = self.world.map();
        let Some((_, mut partition)) = dice::pick(map.partitions()) else { return Vec::new() };
        partition.seats.rotate_left(dice::within(0..REPLICAS));
        let doom = |&seat| {
            let disk = map.seated(seat);
            let (node, slot) = (self.world.machine_of(disk).id, Machine::slot(&disk.path));
            self.doom_preferably(self.victim_at(node, slot))
        };
        partition.seats[..count].iter().map(doom).collect()
    }

    fn doom_preferably(&self, preferred: Victim) -> Victim {
        let recovered = |casualty: &Casualty| {
            let (map, registry) = (self.world.map(), &self.world.registry);
            let disk = self.world.machine(casualty.node).disk_in(&map, casualty.slot);
            // A node that is slow to notice goes on serving a store that has failed.
            let answer = |it: Arc<Replica>| it.store.stat(Key::new()).now_or_never();
            let replica = disk.and_then(|disk| self.world.replica(disk));
            let served = replica.is_some_and(|it| !matches!(answer(it), Some(Err(_))));
            casualty.faults == 0
                && served
                && !registry.has_amnesia()
                && self.world.trouble().is_none()
        };
        let casualty =
            self.casualty.get().filter(|casualty| !self.is_reckless && !recovered(casualty));
        let victim = casualty.map_or(preferred, |it| self.victim_at(it.node, it.slot));
        let (node, slot) = (victim.machine.id, victim.slot);
        let faults = casualty.map_or(0, |casualty| casualty.faults) + 1;
        self.casualty.set(Some(Casualty { node, slot, faults }));
        tracing::info!("drive {slot} of n{} is doomed", node.0);
        victim
    }

    /// Waits until nothing that a fault set off can still be on its way to the map.
    pub(super) async fn spare(&self) {
        self.lull(ms(100)).await;
        let less = |it: Casualty| Casualty { faults: it.faults.saturating_sub(1), ..it };
        self.casualty.set(self.casualty.get().map(less));
    }

    pub(super) async fn slow_disk(&self) {
        let drive = self.any_victim().drive;
        drive.set_slowdown(dice::one_of([10, 100]));
        self.endure().await;
        drive.set_slowdown(1);
    }

    pub(super) async fn stuck_flushes(&self) {
        let duration = dice::up_to(self.longest_fault);
        self.any_victim().drive.stick_flushes(duration);
        self.lull(duration).await;
    }

    pub(super) async fn hung_disk(&self) {
        let drive = self.any_victim().drive;
        drive.set_hang(Some(dice::one_of([Hang::Reads, Hang::Writes, Hang::All])));
        self.endure().await;
        self.endure().await;
        drive.set_hang(None);
    }

    /// Takes all the room there is, with uploads that never send a byte.
    pub(super) async fn full_disk(&self) {
        let machine = self.target();
        let Some(replica) = dice::pick(machine.replicas()) else { return };
        let (lift, lifted) = futures::channel::oneshot::channel::<()>();
        let hoard = machine.perform(|_| async move {
            let mut hoard = Vec::new();
            for size_bytes in [1 << 16, 1 << 12, 1 << 8] {
                while let Ok(upload) = replica.store.upload(size_bytes).await {
                    hoard.push(upload);
                }
            }
            lifted.await.ok();
        });
        futures::future::select(std::pin::pin!(hoard), std::pin::pin!(self.endure())).await;
        drop(lift);
    }

    pub(super) async fn failing_disk(&self) {
        self.suffer(&self.doom().drive, any_failure()).await;
        self.spare().await;
    }

    /// Many at once, for a cause that they share and that passes. Nothing durable is harmed.
    pub(super) async fn failing_disks(&self) {
        let (faults, share) = (any_failure(), dice::one_of([0.5, 1.0]));
        let struck: Vec<_> = self.world.drives().filter(|_| dice::chance(share)).collect();
        join_all(struck.iter().map(|(_, drive)| self.suffer(drive, faults))).await;
    }

    pub(super) async fn rotting_disk(&self) {
        let victim = self.doom();
        let (rate, healthy) = (dice::one_of([0.01, 0.1]), Faults::default());
        let faults = match dice::within(0..8) {
            0 => Faults { read_error: rate, ..healthy },
            1 => Faults { read_flip: rate, ..healthy },
            2 => Faults { write_flip: rate, ..healthy },
            3 => Faults { misdirected_write: rate, ..healthy },
            kind => {
                let mut disk = victim.drive.disk();
                for _ in 0..dice::one_of([1, 4, 32]) {
                    let Some(offset) = disk.random_written_offset() else { break };
                    if kind == 4 { disk.spoil_sector(offset) } else { disk.flip_bit(offset) }
                }
                return;
            }
        };
        self.suffer(&victim.drive, faults).await;
    }

    /// Rot aimed at live objects, which take too small a share of a drive to be hit by chance.
    pub(super) async fn rotting_objects(&self) {
        let (victim, map) = (self.doom(), self.world.map());
        let disk = victim.machine.disk_in(&map, victim.slot);
        let Some(replica) = disk.and_then(|disk| self.world.replica(disk)) else { return };
        let page = victim.machine.perform(move |_| replica.store.scan(Key::new(), None, 64));
        let Some(Ok(page)) = executor::timeout(ms(100), page).await.flatten() else { return };
        let objects = page.entries.iter().filter_map(|(_, stat)| stat.object);
        for object in objects.filter(|object| !object.damaged && dice::chance(0.5)) {
            let offset = object.position + dice::within(0..=object.size_bytes.min(WINDOW_BYTES));
            victim.drive.disk().flip_bit(offset);
        }
    }

    async fn suffer(&self, drive: &Drive, faults: Faults) {
        tracing::info!("{faults:?}");
        drive.disk().set_faults(faults);
        self.endure().await;
        drive.disk().set_faults(Faults::default());
    }

    pub(super) async fn blank_disk(&self) {
        self.swap_contents(self.doom(), Image::default()).await;
    }

    /// Two disks of one partition at the same instant, where that is allowed.
    pub(super) async fn double_loss(&self) {
        let wipe = |victim| self.swap_contents(victim, Image::default());
        join_all(self.doom_members(2).into_iter().map(wipe)).await;
    }

    /// A bit flips in the last write before a crash, where it looks like a torn one.
    pub(super) async fn rotten_last_commit(&self) {
        let strike = async |victim: Victim| {
            victim.machine.crash(dice::one_of([Crash::Process, Crash::Power]));
            if let [.., before, last] = &victim.drive.past()[..] {
                let (before, last) = (before.image(), last.image());
                let differs = |it: &Range<u64>| {
                    let len = (it.end - it.start) as usize;
                    before.read(it.start, len) != last.read(it.start, len)
                };
                if let Some(write) = dice::pick(last.written().filter(differs)) {
                    // Most of a small write is padding.
                    let end = write.end.min(write.start + 128);
                    victim.drive.disk().flip_bit(dice::within(write.start..end));
                }
            }
            self.endure().await;
            victim.machine.start();
        };
        join_all(self.doom_members(dice::within(1..=2)).into_iter().map(strike)).await;
    }

    pub(super) async fn old_disk(&self) {
        let victim = self.doom();
        let image = victim.drive.disk().snapshot();
        self.endure().await;
        self.swap_contents(victim, image).await;
    }

    pub(super) async fn swap_contents(&self, victim: Victim, image: Image) {
        if dice::chance(0.3) {
            victim.machine.stop().await;
        }
        victim.machine.crash(dice::one_of([Crash::Process, Crash::Power]));
        self.world.roll_back(victim.machine.id, victim.slot, image);
        self.endure().await;
        victim.machine.start();
        if !self.world.layout.formats_unasked && dice::chance(0.5) {
            self.endure().await;
            victim.machine.offer_drives();
        }
        self.spare().await;
    }

    /// An operator writes off a disk that may be in perfect health.
    pub(super) async fn declared_loss(&self) {
        let (victim, map) = (self.doom(), self.world.map());
        let Some(disk) = victim.machine.disk_in(&map, victim.slot) else {
            return;
        };
        let declare = Operation::DeclareLost(vec![disk.id]);
        // If it fails it may still take effect, at any time.
        if self.world.operate(self.world.any_machine().id, declare).await.is_ok() {
            self.endure().await;
            victim.machine.offer_drives();
            self.spare().await;
        }
    }
}

/// Writes or flushes that fail and say so.
pub(super) fn any_failure() -> Faults {
    let (rate, healthy) = (dice::one_of([0.05, 1.0]), Faults::default());
    dice::one_of([
        Faults { write_error: rate, ..healthy },
        Faults { flush_error: rate, ..healthy },
        Faults { failed: true, ..healthy },
    ])
}
