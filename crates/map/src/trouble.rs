//! Why a cluster is not whole.

use std::collections::BTreeSet;

use crate::{Disk, DiskId, Loss, Map, PartitionId, Presence};

/// One reason why some partition does not have three synced replicas.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum Trouble {
    #[error("no partitions are placed yet; start the cluster's first nodes")]
    Unplaced,
    #[error(
        "the registry was rebuilt, and partitions give errors until node {node} has handed over what \
         it holds; start it with all its disks, declare the missing ones lost, or if it is gone for \
         good run `cairn admin rebuild-registry --without {node}`"
    )]
    Unheard { node: String },
    #[error("{disk} is lost ({loss}); {partitions} partitions are to be rebuilt")]
    Lost { disk: DiskId, loss: Loss, partitions: usize },
    #[error("{disk} has failed or was away too long; {partitions} partitions are to be rebuilt")]
    GivenUp { disk: DiskId, partitions: usize },
    #[error("{disk} does not answer; check its node")]
    Silent { disk: DiskId },
    #[error("{disk} has yet to catch up after a restart, in {partitions} partitions")]
    Unsynced { disk: DiskId, partitions: usize },
    #[error(
        "{disk} lost writes that it had flushed, and has yet to catch up in {partitions} partitions"
    )]
    RolledBack { disk: DiskId, partitions: usize },
    #[error(
        "{partitions} partitions give errors because {disk} may have the only copy of some writes; \
         bring it back, or declare it lost if it will never return"
    )]
    Awaited { disk: DiskId, partitions: usize },
    #[error("{disk} may have missed writes in {partitions} partitions")]
    Behind { disk: DiskId, partitions: usize },
    #[error(
        "in {partitions} partitions two disks lost their writes, and the third may lack some; \
         older keys there give errors until an operator accepts the survivors; bring back whatever \
         disks you can, and then run `cairn admin accept-survivors`"
    )]
    Doubted { partitions: usize },
    #[error(
        "{partitions} partitions may have been written in two histories, as after a restore; older \
         keys there give errors until an operator accepts the survivors; follow \"A disk has \
         diverged\" in docs/runbooks.md before you run `cairn admin accept-survivors`"
    )]
    Forked { partitions: usize },
    #[error(
        "{disk} has diverged: it may have writes of another history in {partitions} partitions, which are \
         in doubt; save them with `cairn check-disk --export` before you accept the survivors"
    )]
    Diverged { disk: DiskId, partitions: usize },
}

impl Map {
    /// Every reason that the map knows of. A move between healthy disks is none.
    pub fn troubles(&self) -> Vec<Trouble> {
        let mut troubles = Vec::new();
        if self.partitions.is_empty() {
            troubles.push(Trouble::Unplaced);
        }
        troubles.extend(self.unheard().map(|node| Trouble::Unheard { node: node.into() }));
        troubles.extend(
            self.open_divergences()
                .map(|(disk, open)| Trouble::Diverged { disk, partitions: open.len() }),
        );
        let diverged = BTreeSet::from_iter(self.open_divergences().flat_map(|(_, open)| open));
        let forked = self.doubted().filter(|id| diverged.contains(id)).count();
        troubles.extend((forked > 0).then_some(Trouble::Forked { partitions: forked }));
        if self.doubted.len() > forked {
            troubles.push(Trouble::Doubted { partitions: self.doubted.len() - forked });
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
                Presence::Up if !entry.rolled_back.is_empty() => {
                    Trouble::RolledBack { disk, partitions: entry.rolled_back.len() }
                }
                Presence::Up if unsynced > 0 => Trouble::Unsynced { disk, partitions: unsynced },
                Presence::Up if behind > 0 => Trouble::Behind { disk, partitions: behind },
                Presence::Up => continue,
            });
        }
        troubles.extend(self.disks().filter_map(|disk| {
            let partitions = self.awaiting(disk).count();
            (partitions > 0).then_some(Trouble::Awaited { disk: disk.id, partitions })
        }));
        troubles
    }

    /// Whether all that is wrong is that disks which are up have missed writes, and something is.
    pub fn is_only_catching_up(&self) -> bool {
        let troubles = self.troubles();
        !troubles.is_empty() && troubles.iter().all(|it| matches!(it, Trouble::Behind { .. }))
    }

    /// The partitions in which members that are up can get their votes back only with `absent`.
    pub fn awaiting(&self, absent: &Disk) -> impl Iterator<Item = PartitionId> {
        let is_away = absent.presence != Presence::Up && !absent.is_lost();
        let waits = move |&id: &PartitionId| {
            let partition = self.placed(id);
            let is_up = |&disk: &DiskId| self.seated(disk).presence == Presence::Up;
            let present: Vec<_> = partition.disks().filter(is_up).collect();
            let is_stuck = |&disk: &DiskId| {
                self.seated(disk).unsynced.contains(id) && self.grade(id, disk, &present).is_none()
            };
            let former = self.awaited_former_members(id).chain(partition.former_joiners.clone());
            present.iter().any(is_stuck)
                && partition.disks().chain(former).any(|it| it == absent.id)
        };
        absent
            .partitions
            .iter()
            .chain(absent.leftover.iter())
            .filter(move |it| is_away && waits(it))
    }
}
