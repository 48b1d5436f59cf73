//! Why a cluster is not whole.

use crate::{DiskId, Loss, Map, PartitionId, Presence};

/// One reason why some partition does not have three synced replicas.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum Trouble {
    #[error("no partitions are placed yet; start the cluster's first nodes")]
    Unplaced,
    #[error("{disk} is lost ({loss}); {partitions} partitions are to be rebuilt")]
    Lost { disk: DiskId, loss: Loss, partitions: usize },
    #[error("{disk} was away too long; {partitions} partitions are to be rebuilt")]
    GivenUp { disk: DiskId, partitions: usize },
    #[error("{disk} does not answer; check its node")]
    Silent { disk: DiskId },
    #[error("{disk} is not yet synced with both peers in {partitions} partitions")]
    Unsynced { disk: DiskId, partitions: usize },
    #[error("{disk} may have missed writes in {partitions} partitions")]
    Behind { disk: DiskId, partitions: usize },
    #[error(
        "{partitions} partitions lost two disks, and the third may have missed writes; their \
         older keys give errors until an operator accepts the survivors"
    )]
    Doubted { partitions: usize },
}

impl Map {
    /// Every reason that the map knows of. A move between healthy disks is none.
    pub fn troubles(&self) -> Vec<Trouble> {
        let mut troubles = Vec::new();
        if self.partitions.is_empty() {
            troubles.push(Trouble::Unplaced);
        }
        if !self.doubted.is_empty() {
            troubles.push(Trouble::Doubted { partitions: self.doubted.len() });
        }
        for entry in self.disks().filter(|disk| !disk.partitions.is_empty()) {
            let (disk, partitions) = (entry.id, entry.partitions.len());
            let seated = |id: &PartitionId| !self.placed(*id).is_joined_by(disk);
            let unsynced = entry.unsynced.iter().filter(seated).count();
            let behind = entry.behind.iter().filter(seated).count();
            troubles.push(match entry.presence {
                Presence::Lost(loss) => Trouble::Lost { disk, loss, partitions },
                Presence::GivenUp => Trouble::GivenUp { disk, partitions },
                Presence::Silent => Trouble::Silent { disk },
                Presence::Up if unsynced > 0 => Trouble::Unsynced { disk, partitions: unsynced },
                Presence::Up if behind > 0 => Trouble::Behind { disk, partitions: behind },
                Presence::Up => continue,
            });
        }
        troubles
    }
}
