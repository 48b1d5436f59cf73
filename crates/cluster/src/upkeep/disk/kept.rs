//! A lost disk is left as it is for as long as it may have the last copy of anything.

use std::collections::BTreeSet;

use cairn_map::{DiskId, Epoch, Map, PartitionId};
use cairn_store::{Error, Handle, Key};

use super::open::{DiskOpener, OpenFailure};
use crate::restore::Catalog;
use crate::upkeep::anti_entropy::{HandOver, PAGE_ENTRIES};

impl DiskOpener<'_> {
    /// Gives the members whatever they lack of the keys in `store`, which is that of the lost `disk`.
    /// False if its index cannot be read to the end.
    pub(super) async fn hand_over(
        &self,
        disk: DiskId,
        store: &Handle,
    ) -> Result<bool, OpenFailure> {
        let host = self.host;
        host.update_slot(&self.spec.path, |slot| _ = slot.handing_over.get_or_insert(Pending::All));
        match Catalog::new(host.node.clone(), store.clone()).recall().await {
            Ok(_) | Err(Error::Unknown) => {}
            Err(error) => return Err(error.into()),
        }
        let map = host.node.map();
        // Or a rebuilt registry might lack the members that are about to be relied on.
        host.guard.secure(map.shape()).await.map_err(|_| OpenFailure::Kept(disk))?;
        let mut hand_over = HandOver::new(host, disk, store, &map);
        let (mut next, mut is_readable) = (Some(Key::new()), true);
        while let Some(start) = next.take() {
            match store.scan(start, None, PAGE_ENTRIES).await {
                Err(Error::Unknown) => is_readable = false,
                page => {
                    let page = page?;
                    // A registry rebuilt from before the first placement has no members to ask.
                    if map.partition_count() == 0 && !page.entries.is_empty() {
                        return Err(OpenFailure::Kept(disk));
                    }
                    hand_over.release(page.entries).await;
                    next = page.next;
                }
            }
        }
        let is_done = hand_over.unfinished.is_empty();
        let pending = Pending::These {
            began: map.epoch(),
            count: map.partition_count(),
            partitions: hand_over.unfinished,
        };
        host.update_slot(&self.spec.path, |slot| slot.handing_over = Some(pending));
        if !is_done {
            return Err(OpenFailure::Kept(disk));
        }
        tracing::info!(path = "lost-disk-redundant", "the members have all of {disk}");
        Ok(is_readable)
    }
}

/// The partitions of which a lost disk may have something that the members lack.
#[derive(Debug, Clone)]
pub(super) enum Pending {
    All,
    /// These out of so many, and any that have been put in doubt since the last pass began. After a
    /// rebuild of the registry that is all, as the members may be others.
    These {
        began: Epoch,
        count: u32,
        partitions: BTreeSet<PartitionId>,
    },
}

impl Pending {
    pub fn includes(&self, map: &Map, id: PartitionId) -> bool {
        match self {
            Self::All => true,
            // Partitions may have split since, and a half keeps the low bits of its number.
            Self::These { began, count, partitions } => {
                partitions.contains(&PartitionId(id.0 % count.max(&1)))
                    || map.rebuilt_at() > *began
                    || map.partition(id).is_some_and(|it| it.doubt > Some(*began))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cairn_map::ClusterId;

    use super::*;

    /// Otherwise the survivors of a new half could be accepted without what the lost disk has.
    #[test]
    fn every_piece_of_a_pending_partition_is_pending_after_splits() {
        let map = Map::new(ClusterId(1), (2, 3));
        let pending =
            Pending::These { began: map.epoch(), count: 4, partitions: [PartitionId(1)].into() };
        let included: Vec<_> =
            (0..16).filter(|&id| pending.includes(&map, PartitionId(id))).collect();
        assert_eq!(included, [1, 5, 9, 13]);
    }
}
