//! Sealing all of a disk's partitions with one short change.
//!
//! Every node is sent every change. A change for each partition would have the registry send nodes
//! times partitions of them in each period.

use crate::{Change, Disk, DiskId, Epoch, Map, Partition, PartitionId};

/// A disk that has more seals than this to make seals its other idle partitions too.
const FEW_SEALS: usize = 4;

impl Map {
    /// The changes that make the `due` seals of `disk`, each at the epoch that its partition had in the
    /// map of epoch `seen_in`.
    pub fn record_seals(
        &self,
        disk: DiskId,
        seen_in: Epoch,
        due: &[(PartitionId, Epoch)],
    ) -> Vec<Change> {
        let idle = self.disk(disk).map(|it| self.idle_since(it, seen_in)).unwrap_or_default();
        let is_idle = |seal: &&(PartitionId, Epoch)| idle.binary_search(seal).is_ok();
        let covered = due.iter().filter(is_idle).count();
        let seals_all = covered > FEW_SEALS || (covered > 1 && covered == idle.len());
        let rest = due.iter().filter(|it| !(seals_all && is_idle(it)));
        let rest = rest.map(|&(partition, seal)| Change::Seal { partition, seal });
        rest.chain(seals_all.then_some(Change::SealIdle { disk, since: seen_in })).collect()
    }

    /// The partitions of `disk` that have not been fenced after `since`, and whose floor has reached
    /// their last seal. Each comes with its epoch.
    pub(crate) fn idle_since(&self, disk: &Disk, since: Epoch) -> Vec<(PartitionId, Epoch)> {
        let if_idle = |(id, it): (PartitionId, Partition)| {
            let epoch = self.members(id)?.epoch;
            let is_settled = it.floor == it.seal && it.doubt.is_none();
            (is_settled && it.seal < epoch && epoch <= since).then_some((id, epoch))
        };
        self.partitions_of(disk).filter_map(if_idle).collect()
    }
}
