//! An operator who changes the cluster's members at the worst of times.

use cairn_cluster::Operation;
use cairn_map::DiskId;

use super::Storm;
use crate::cluster::machinery::dice;

const MAX_NODES: usize = 7;
const MAX_DRIVES: usize = 3;
const MAX_PARTITIONS: u32 = 16;

impl Storm {
    pub(super) async fn growth(&self) {
        let (machines, machine) = (self.world.machines().len(), self.world.any_machine());
        if dice::chance(0.5) && machine.drives().len() < MAX_DRIVES && machine.host().is_some() {
            machine.add_drive();
        } else if machines < MAX_NODES {
            self.world.add_machine(self.world.layout.drives).start();
        }
    }

    /// Empties some disks, and then takes them out or has them back.
    pub(super) async fn drain(&self) {
        let disks = self.some_disks();
        self.operate(Operation::Drain(disks.clone())).await;
        self.endure().await;
        let map = self.world.map();
        let empty = |&id: &DiskId| map.disk(id).is_some_and(|disk| disk.partitions.is_empty());
        // Forgetting a disk that still holds something would be to destroy it.
        if disks.iter().all(empty) && self.is_reckless {
            self.operate(Operation::ForgetDisks(disks)).await;
        } else if dice::chance(0.7) {
            self.operate(Operation::Undrain(disks)).await;
        }
    }

    /// Gives up disks for dead that may be nothing of the kind.
    pub(super) async fn giving_up(&self) {
        self.operate(Operation::GiveUp(self.some_disks())).await;
    }

    pub(super) async fn partition_split(&self) {
        if self.world.map().partition_count() < MAX_PARTITIONS {
            self.operate(Operation::Split).await;
        }
    }

    /// One disk of a node, or all.
    fn some_disks(&self) -> Vec<DiskId> {
        let map = self.world.map();
        let node = self.target().id_in(&map);
        let disks = node.into_iter().flat_map(|node| map.disks_of(node)).map(|disk| disk.id);
        if dice::chance(0.5) { disks.collect() } else { dice::pick(disks).into_iter().collect() }
    }

    /// It may be refused, or fail with its outcome unknown.
    pub(super) async fn operate(&self, operation: Operation) {
        self.world.operate(self.world.any_machine().id, operation).await.ok();
    }
}
