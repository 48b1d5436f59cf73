//! A peer's side of a round.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::PartitionId;
use cairn_store::{Key, Stat};

use super::digests::{Digest, Slices, Table};
use crate::message::Refusal;
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

/// How many entries the store is asked for at a time. It is locked meanwhile.
pub(super) const PAGE_ENTRIES: usize = 512;
/// One call looks through no more pages than this, so that it ends well within its timeout.
const PAGES_PER_CALL: usize = 256;
/// Nor does it give more than about so many bytes of keys.
const KEY_BYTES_PER_CALL: usize = 256 * 1024;

impl Host {
    pub(super) async fn table(&self, disk: &ServingDisk) -> Result<Arc<Table>, cairn_store::Error> {
        let damaged = |key| self.node.report_damage(disk.id(), key);
        disk.digests.table(&disk.replica.store, &self.node.map(), damaged).await
    }

    /// The digests, if they are for as many partitions as the other side believes there are.
    pub(super) async fn table_of(
        &self,
        disk: &ServingDisk,
        count: u32,
    ) -> Result<Arc<Table>, Refusal> {
        Some(self.table(disk).await?).filter(|it| it.count() == count).ok_or(Refusal::Unreachable)
    }

    /// The slices' digests of each partition whose root is not the given one. They cover all that
    /// was accepted under earlier maps than this node's present one.
    pub(in crate::upkeep) async fn compare(
        &self,
        disk: &ServingDisk,
        partition_count: u32,
        roots: Vec<(PartitionId, Digest)>,
    ) -> Result<Vec<(PartitionId, Vec<Digest>)>, Refusal> {
        disk.replica.drain().await?;
        let table = self.table_of(disk, partition_count).await?;
        let differing =
            roots.into_iter().filter(|&(partition, root)| table.root(partition) != root);
        Ok(differing.map(|(partition, _)| (partition, table.slices(partition))).collect())
    }

    /// The entries in `slices` that were written lately.
    pub(in crate::upkeep) async fn list_recent(
        &self,
        disk: &ServingDisk,
        partition_count: u32,
        slices: Vec<(PartitionId, Slices)>,
    ) -> Result<Vec<(Key, Stat)>, Refusal> {
        let table = self.table_of(disk, partition_count).await?;
        let (recent, wanted) = (table.recent(), table.filter(slices));
        let keys: BTreeSet<_> = recent.keys().filter(|key| wanted(key)).collect();
        let mut entries = Vec::with_capacity(keys.len());
        for key in keys.into_iter().map(Key::copy_from_slice) {
            entries.extend(disk.replica.store.stat(key.clone()).await?.map(|stat| (key, stat)));
            if entries.len() % PAGE_ENTRIES == 0 {
                yield_now().await;
            }
        }
        Ok(entries)
    }

    /// The next stretch of one pass over the index, which serves all the partitions asked for.
    pub(in crate::upkeep) async fn list(
        &self,
        disk: &ServingDisk,
        partition_count: u32,
        slices: Vec<(PartitionId, Slices)>,
        share: Option<u64>,
        from: Key,
    ) -> Result<(Vec<(Key, Stat)>, Option<Key>), Refusal> {
        let table = self.table_of(disk, partition_count).await?;
        let wanted = table.filter(slices);
        let (mut entries, mut key_bytes, mut next) = (Vec::new(), 0, Some(from));
        for _ in 0..PAGES_PER_CALL {
            let Some(from) = next.take_if(|_| key_bytes < KEY_BYTES_PER_CALL) else { break };
            let page = match share {
                Some(share) => disk.replica.store.scan_newest(share, from, PAGE_ENTRIES).await?,
                None => disk.replica.store.scan(from, None, PAGE_ENTRIES).await?,
            };
            for (key, stat) in page.entries.into_iter().filter(|(key, _)| wanted(key)) {
                key_bytes += key.len();
                entries.push((key, stat));
            }
            next = page.next;
            yield_now().await;
        }
        Ok((entries, next))
    }
}

/// Lets other tasks run. A scan of an index that is all in memory never has to wait.
pub(super) async fn yield_now() {
    let mut yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut yielded, true) {
            return std::task::Poll::Ready(());
        }
        context.waker().wake_by_ref();
        std::task::Poll::Pending
    })
    .await;
}
