//! A lost disk is left as it is for as long as somebody might want what is on it.

use std::collections::BTreeSet;

use cairn_map::{DiskId, Map, PartitionId};

use super::DiskState;
use super::admit::{Admission, Setback};
use super::bequest::Bequest;
use crate::message::Refusal;

impl Admission<'_> {
    /// Done when `disk` may be erased. It is `comparable` if it is the one on this device.
    ///
    /// A partition with two losses needs new disks before it can do without the lost ones, and in a
    /// small cluster there are no others. So one gives the survivor what that lacks, and may then go.
    pub(super) async fn keep_lost(
        &self,
        disk: DiskId,
        mut comparable: bool,
    ) -> Result<(), Setback> {
        let host = self.host;
        let is_revived = |map: &Map| map.disk(disk).is_some_and(|it| !it.is_lost());
        let is_over = |map: &Map| is_revived(map) || map.may_erase(disk);
        if !is_over(&host.node.map()) {
            host.set_state(&self.spec.path, DiskState::Kept(disk));
            tracing::debug!(path = "lost-disk-kept");
        }
        let mut backoff = host.upkeep.backoff();
        loop {
            let is_stranded = |map: &Map| comparable && stranded(map, disk).is_some();
            let map = host.follower().until(|map| is_over(map) || is_stranded(map)).await;
            if is_revived(&map) {
                return Err(Setback::Passing("a rebuilt registry lacks its loss".into()));
            }
            let Some(partitions) = stranded(&map, disk) else {
                return Ok(());
            };
            let Some(store) = self.reopen().await else {
                comparable = false;
                continue;
            };
            let bequest = Bequest { node: &host.node, store: &store, map: &map };
            let made = bequest.make(&partitions).await;
            store.close().await.ok();
            match made {
                Ok(()) => {
                    tracing::info!(path = "lost-disk-redundant", "survivors have all of {disk}");
                    return Ok(());
                }
                Err(Refusal::Damaged) => comparable = false,
                Err(_) => host.sleep(backoff.next_delay()).await,
            }
        }
    }
}

/// The partitions for whose sake `disk` is kept, if there are some and all wait for new disks.
fn stranded(map: &Map, disk: DiskId) -> Option<BTreeSet<PartitionId>> {
    let wanting: BTreeSet<_> = map.wanting(map.disk(disk)?).collect();
    (!wanting.is_empty() && wanting.iter().all(|&id| map.awaits_reseating(id))).then_some(wanting)
}
