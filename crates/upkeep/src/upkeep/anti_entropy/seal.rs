//! Sealing old epochs, which is the first step toward garbage collection of their tombstones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cairn_map::{Epoch, Map, PartitionId};

use super::PAGE_ENTRIES;
use crate::coordinator::ends_upload_before;
use crate::jobs::Blocker;
use crate::key::{self, Kind};
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

/// A cluster with more disks than this records its seals and their rounds so many times a period.
const TICKS_PER_PERIOD: u32 = 32;

/// A partition's epoch and seal, half a period ago.
type Sightings = BTreeMap<PartitionId, (Epoch, Epoch)>;

impl Host {
    /// Seals each partition that has tombstones here, at the epoch that it had half a period ago.
    /// The other half is for the members to settle the seal before.
    /// Whichever member comes first goes on doing so, and the others see that and leave it.
    ///
    /// So it does where the disk needs a floor to count as [heard](Map::has_heard_since), or a new
    /// epoch to refill its table of unfinished puts, and where the change feed's cursor is to move on.
    pub(in crate::upkeep) async fn keep_sealing(&self, disk: &ServingDisk) {
        let job = self.node.disk_job("seal", disk.id(), "times");
        // Works out the digests before a round waits for them, and finds damage from earlier runs.
        job.attempt(Blocker::Index, self.table(disk)).await.ok();
        // Disks that started together would otherwise fence every partition at the same moment.
        self.sleep(self.upkeep.seal_every / 2 + self.some_of(self.upkeep.seal_every)).await;
        loop {
            let (seen_in, earlier) = sightings(&self.node.map(), disk);
            self.sleep(self.upkeep.seal_every / 2).await;
            self.until_seal_tick().await;
            let Ok(table) = self.table(disk).await else { continue };
            let heard = match self.node.map().has_had_doubts() {
                true => disk.last_heard().await.ok(),
                false => None,
            };
            let map = self.node.map();
            let awaits_floor = |id| {
                let entry = map.disk(disk.id()).zip(heard);
                entry.is_some_and(|(it, heard)| map.awaits_floor_to_be_heard(it, id, heard))
            };
            let due = |(id, (epoch, seal)): (PartitionId, (Epoch, Epoch))| {
                let partition = map.partition(id)?;
                // A seal from before the floor's last rise would not move the horizon.
                let idle = partition.seal == seal
                    && partition.floor == seal
                    && partition.floor_rose_at <= epoch;
                let is_wanted = table.has_tombstones(id)
                    || awaits_floor(id)
                    || disk.tap.awaits_floor(id, partition.floor)
                    || disk.replica.unfinished.overflowed_in(map.members(id)?.epoch);
                (idle && partition.doubt.is_none() && is_wanted).then_some((id, epoch))
            };
            let due = Vec::from_iter(earlier.into_iter().filter_map(due));
            let seals = map.record_seals(disk.id(), seen_in, &due);
            job.attempt(Blocker::Registry, self.follower().propose_each(seals)).await.ok();
        }
    }

    /// Waits for a time of day that all nodes choose alike, so that their changes share a few deltas.
    /// Each delta costs the registry a message to every node. A wrong clock only costs more deltas.
    pub(super) async fn until_seal_tick(&self) {
        if self.node.peek_map().disks().nth(TICKS_PER_PERIOD as usize).is_none() {
            return;
        }
        let tick_ms = (self.upkeep.seal_every / TICKS_PER_PERIOD).as_millis().max(1) as u64;
        let tick = Duration::from_millis(tick_ms - self.node.env.runtime.wall_ms() % tick_ms);
        // Those who come after the first then find the log busy, and hand theirs to the controller.
        self.sleep(tick + self.some_of(self.follower().period() * 2)).await;
    }

    /// Those of `partitions` in which `disk` has the unfinished claim of a completion from before the
    /// seal, after it has tried to finish them if it `may_wait`. It must not settle those seals.
    ///
    /// Once the floor had passed such a claim, nothing would show whether its object was never written
    /// or has been deleted. The upload would have to stay open in one case, and end in the other.
    pub(super) async fn with_unfinished_completions(
        &self,
        disk: &ServingDisk,
        map: &Map,
        partitions: &BTreeSet<PartitionId>,
        may_wait: bool,
    ) -> Option<BTreeSet<PartitionId>> {
        let mut unfinished = BTreeSet::new();
        for bucket in map.buckets().filter(|_| !partitions.is_empty()) {
            let first = key::prefix(bucket, Kind::Claim, "").ok()?;
            let (end, mut next) = (key::beyond(&first), Some(first));
            while let Some(start) = next {
                let page = disk.replica.store.scan(start, Some(end.clone()), PAGE_ENTRIES);
                let page = page.await.ok()?;
                for (claim, stat) in page.entries {
                    let id = key::partition(map, &claim)?;
                    let is_due = partitions.contains(&id)
                        && !unfinished.contains(&id)
                        && ends_upload_before(&stat, map.partition(id)?.seal);
                    let finish = || {
                        self.coordinator()
                            .registers
                            .settle_claim(key::as_kind(&claim, Kind::Object))
                    };
                    if is_due && !(may_wait && finish().await.is_ok()) {
                        unfinished.insert(id);
                    }
                }
                next = page.next;
            }
        }
        Some(unfinished)
    }
}

fn sightings(map: &Map, disk: &ServingDisk) -> (Epoch, Sightings) {
    let partitions = map.disk(disk.id()).into_iter().flat_map(|disk| map.partitions_of(disk));
    let each = partitions.filter_map(|(id, it)| Some((id, (map.members(id)?.epoch, it.seal))));
    (map.epoch(), each.collect())
}
