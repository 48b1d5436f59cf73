//! A peer's side of a round's comparisons.

use std::sync::Arc;

use cairn_map::{DiskId, PartitionId};

use super::digests::Table;
use crate::message::{Digest, Refusal, Root};
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

impl Host {
    pub(in crate::upkeep) async fn table(
        &self,
        disk: &ServingDisk,
    ) -> Result<Arc<Table>, cairn_store::Error> {
        let damaged = |key| disk.replica.report_damage(key);
        disk.digests.table(&disk.replica.store, &disk.tap, &self.node.map(), damaged).await
    }

    /// The digests, if they are for as many partitions as the other side believes there are.
    pub(super) async fn table_of(
        &self,
        disk: &ServingDisk,
        count: u32,
    ) -> Result<Arc<Table>, Refusal> {
        Some(self.table(disk).await?).filter(|it| it.count() == count).ok_or(Refusal::Unreachable)
    }

    /// The same without waiting. Digests from before a split are worked out afresh in the background.
    pub(in crate::upkeep) fn table_if_ready(
        self: &Arc<Self>,
        disk: DiskId,
        count: u32,
    ) -> Option<Arc<Table>> {
        let disk = self.serving.lock().get(&disk).cloned()?;
        let table = disk.digests.if_ready()?;
        if table.count() == count {
            return Some(table);
        }
        let host = self.clone();
        self.node.env.runtime.spawn(Box::pin(async move { drop(host.table(&disk).await) }));
        None
    }

    /// The slices' digests of each partition whose root is not the given one. They cover all that
    /// was accepted under earlier maps than this node's present one.
    pub(in crate::upkeep) async fn compare(
        &self,
        disk: &ServingDisk,
        partition_count: u32,
        roots: Vec<Root>,
    ) -> Result<Vec<(PartitionId, Vec<Digest>)>, Refusal> {
        disk.replica.drain().await?;
        let table = self.table_of(disk, partition_count).await?;
        let differing = roots.into_iter().filter_map(|Root { partition, horizon, digest }| {
            let slices = table.slices(partition, horizon);
            (Digest::sum(&slices) != digest).then_some((partition, slices))
        });
        Ok(differing.collect())
    }
}
