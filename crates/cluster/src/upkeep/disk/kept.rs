//! A lost disk is left as it is for as long as somebody might want what is on it.

use std::collections::BTreeSet;

use cairn_map::{DiskId, Map, PartitionId};
use cairn_store::{Handle, Key, Stat};
use futures::{StreamExt, TryStreamExt};

use super::DiskState;
use super::admit::{Admission, Setback};
use crate::key;
use crate::message::{Op, Refusal, Reply};
use crate::replica::holds;
use crate::upkeep::Host;

const PAGE_ENTRIES: usize = 512;
const KEYS_AT_ONCE: usize = 32;

impl Admission<'_> {
    /// Done when `disk` may be erased. It is `comparable` if it is the one on this device.
    ///
    /// A partition with two losses needs new disks before it can do without the lost ones, and in a
    /// small cluster there are no others. So one that has nothing which the survivor lacks may go.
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
            let redundant = host.is_redundant(&store, &map, &partitions).await;
            store.close().await.ok();
            match redundant {
                Ok(true) => {
                    tracing::info!(path = "lost-disk-redundant", "survivors have all of {disk}");
                    return Ok(());
                }
                Ok(false) => comparable = false,
                Err(_) => host.sleep(backoff.next_delay()).await,
            }
        }
    }
}

impl Host {
    /// Whether each object that `store` has of `partitions` is on a survivor, or was superseded.
    async fn is_redundant(
        &self,
        store: &Handle,
        map: &Map,
        partitions: &BTreeSet<PartitionId>,
    ) -> Result<bool, Refusal> {
        let matters = |(key, stat): &(Key, Stat)| {
            let partition = key::partition(map, key);
            stat.object.is_some()
                && !key::is_in_removed_bucket(map, key)
                && partition.is_some_and(|it| partitions.contains(&it))
        };
        let mut next = Some(Key::new());
        while let Some(start) = next {
            let Ok(page) = store.scan(start, None, PAGE_ENTRIES).await else { return Ok(false) };
            let entries = futures::stream::iter(page.entries.into_iter().filter(matters));
            let verdicts = entries.map(|(key, stat)| self.survives(key, stat));
            if !verdicts.buffer_unordered(KEYS_AT_ONCE).try_all(std::future::ready).await? {
                return Ok(false);
            }
            next = page.next;
        }
        Ok(true)
    }

    async fn survives(&self, key: Key, stat: Stat) -> Result<bool, Refusal> {
        let route = self.node.route(&key)?;
        let Some(survivor) = route.seats().next() else { return Ok(false) };
        match self.node.ask_once(&route, survivor, Op::Stat { key }).await? {
            // Below the floor the survivor had all that its peers had, so it was deleted.
            Reply::Stat(None) => Ok(stat.version.epoch < route.floor.0),
            Reply::Stat(found) => Ok(holds(found, stat.version)),
            _ => Err(Refusal::Unreachable),
        }
    }
}

/// The partitions for whose sake `disk` is kept, if there are some and all wait for new disks.
fn stranded(map: &Map, disk: DiskId) -> Option<BTreeSet<PartitionId>> {
    let wanting: BTreeSet<_> = map.wanting(map.disk(disk)?).collect();
    (!wanting.is_empty() && wanting.iter().all(|&id| map.awaits_reseating(id))).then_some(wanting)
}
