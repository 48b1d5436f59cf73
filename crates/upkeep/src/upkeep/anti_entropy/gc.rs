//! Garbage collection of the index: tombstones below the horizon, the keys of partitions
//! that the disk has left, and deleted values that a roll-back has brought back.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use cairn_map::{Change, Disk, Map, PartitionId, Rule};
use cairn_store::{Key, Stat};
use futures::future::{select, try_join_all};

use super::HandOver;
use super::listing::PAGE_ENTRIES;
use crate::entry::counts;
use crate::floors::Floors;
use crate::jobs::Blocker;
use crate::key;
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

/// A search for tombstones goes so many times further back each time that it has not found them all.
const GROWTH: u64 = 4;
/// The map is read again once for up to so many keys that are handed over.
const KEYS_PER_RECHECK: usize = 8 * PAGE_ENTRIES;
/// Leftovers wait for more to join them for at most so many times `seal_every`.
const SEALS_OF_PATIENCE: u32 = 36;
/// The moves are over when none has begun for so many times `report_every`.
const REPORTS_BETWEEN_WAVES: u32 = 3;

impl Host {
    pub(in crate::upkeep) async fn keep_collecting_garbage(&self, disk: &ServingDisk) {
        let job = self.node.disk_job("garbage-collection", disk.id(), "passes");
        let (mut backoff, mut last_full_pass) = (self.upkeep.backoff(), self.node.now());
        loop {
            let is_patient =
                (self.node.now() - last_full_pass) / SEALS_OF_PATIENCE < self.upkeep.seal_every;
            let may_wait = |map: &Map| is_patient && disk.may_keep_leftovers(map);
            // Leftovers take room and bar the disk from their partitions, but tombstones can wait.
            let leftovers = self.until_hand_over_is_due(disk, may_wait);
            let (leftovers, strays) = (pin!(leftovers), pin!(disk.collect_now.notified()));
            let due = select(leftovers, strays);
            let has_timed_out =
                self.node.env.runtime.within(self.upkeep.seal_every / 2, due).await.is_none();
            self.sleep(backoff.next_delay()).await;
            let keeps_leftovers =
                has_timed_out && may_wait(&self.node.map()) && is_moving(&self.node.map());
            if !keeps_leftovers {
                last_full_pass = self.node.now();
            }
            let pass = async {
                match self.forget(disk, keeps_leftovers).await {
                    Some(_) if keeps_leftovers => Ok(()),
                    Some(true) => Ok(()),
                    Some(false) => {
                        Err("it could not hand over all keys of the partitions that it has left")
                    }
                    None => Err("the pass was cut short"),
                }
            };
            if job.attempt(Blocker::Index, pass).await.is_ok() {
                backoff = self.upkeep.backoff();
            }
        }
    }

    /// Done when the disk has leftovers, and either they may not wait or the moves are over.
    async fn until_hand_over_is_due(&self, disk: &ServingDisk, may_wait: impl Fn(&Map) -> bool) {
        let has_leftovers =
            |map: &Map| map.disk(disk.id()).is_some_and(|it| !it.leftover.is_empty());
        let is_due = |map: &Map| has_leftovers(map) && !(is_moving(map) && may_wait(map));
        while may_wait(&*self.follower().until(&is_due).await) {
            let goes_on = self.follower().until(|map| is_moving(map) || !may_wait(map));
            let lull = self.upkeep.report_every * REPORTS_BETWEEN_WAVES;
            if self.node.env.runtime.within(lull, goes_on).await.is_none() {
                return;
            }
        }
    }

    /// The partitions of which a disk has keys that `map` does not place on it. It starts at once to
    /// hand them over.
    pub(in crate::upkeep) async fn strays(
        &self,
        disk: &ServingDisk,
        map: &Map,
    ) -> Option<Vec<PartitionId>> {
        let entry = map.disk(disk.id()).filter(|it| !it.is_lost())?;
        disk.replica.drain().await.ok()?;
        let table = self.table_of(disk, map.partition_count()).await.ok()?;
        // The map must know of a copy that is kept, or it might give the disk a seat beside that.
        let is_kept = |id| entry.leftover.contains(id) && disk.has_given_what_it_can(map, id);
        let is_stray = |&id: &PartitionId| is_surplus(entry, id) && !is_kept(id);
        let mut strays = Vec::from_iter(table.occupied().into_iter().filter(is_stray));
        strays.extend(floors_to_pass_on(disk, entry, map).await?.partitions(map));
        if !strays.is_empty() {
            disk.collect_now.notify_one();
        }
        Some(strays)
    }

    /// One pass. Says whether it has dealt with every leftover.
    ///
    /// Only leftovers need the whole index. Tombstones expire soon after they are written, so it looks
    /// for those in the newest runs, and goes further back only while the digests show that some are left.
    async fn forget(&self, disk: &ServingDisk, keeps_leftovers: bool) -> Option<bool> {
        let map = self.node.map();
        let (entry, store) = (map.disk(disk.id())?, &disk.replica.store);
        disk.replica.drain().await.ok()?;
        let table = self.table_of(disk, map.partition_count()).await.ok()?;
        // The other members may have been rolled back too. The floor then falls, and the
        // tombstones of this one count again. And no floor is noted while members may be missing.
        let caught_up = (map.partitions_of(entry))
            .filter(|&(id, _)| !entry.rolled_back.contains(id) && !map.may_lack_members(id));
        let horizons = BTreeMap::from_iter(caught_up.map(|(id, it)| (id, it.horizon)));
        let has_expired =
            || horizons.iter().any(|(&id, &horizon)| table.has_tombstones_below(id, horizon));
        let mut hand_over = HandOver::new(self, disk.id(), store, &map);
        if map.has_had_doubts() {
            hand_over.heard = disk.last_heard().await.ok()?;
        }
        hand_over.earlier = disk.unreadable.lock().clone();
        let floors = floors_to_pass_on(disk, entry, &map).await?;
        let mut left = floors.partitions(&map);
        if !left.is_empty() {
            self.guard.secure(map.shape()).await.ok()?;
        }
        let kept = self.pass_on_floors(disk.id(), store, &map, &floors).await.ok()?;
        let (possible, impossible): (BTreeSet<_>, BTreeSet<_>) = (table.occupied().into_iter())
            .filter(|&id| is_surplus(entry, id))
            .partition(|&id| !keeps_leftovers && hand_over.is_possible(id) && !kept.contains(&id));
        hand_over.unfinished = &impossible | &kept;
        if table.has_unknown_keys() && !entry.leftover.is_empty() {
            tracing::error!(path = "unknown-kind", "{}: {}", disk.id(), key::UNKNOWN_KIND);
            hand_over.unfinished.extend(entry.leftover.iter());
        }

        left.extend(possible.iter().copied().chain(entry.leftover.iter()));
        left.retain(|&id| !entry.partitions.contains(id) && !hand_over.unfinished.contains(&id));
        // Or a rebuild would find it gone from a partition of which it has forgotten nothing.
        if left.iter().any(|id| possible.contains(id)) {
            self.guard.secure(map.shape()).await.ok()?;
        }
        disk.replica.floors.leave(&map, entry, &left).await.ok()?;
        disk.replica.floors.settle(&map, entry).await.ok()?;

        let mut from = (has_expired() || !possible.is_empty()).then(Key::new);
        let is_a_part = |depth: &u64| possible.is_empty() && *depth < table.all_entries();
        let mut newest = Some(self.upkeep.first_listing_writes.max(1)).filter(is_a_part);
        let mut are_floors_noted = false;
        while let Some(start) = from {
            // A floor rests on the shape too, since rounds may pass over the keys of removed buckets.
            disk.replica.catalog.sync().await.ok()?;
            self.guard.secure(map.shape()).await.ok()?;
            self.guard.archive_through(map.epoch()).await.ok()?;
            // Few of a page's keys are leftovers, and it takes calls and a read of the map to drop any.
            let (mut leftovers, mut needless, mut next) = (Vec::new(), Vec::new(), Some(start));
            while let Some(start) = next.take() {
                let page = self.browse(disk, newest, start, |_| true).await.ok()?;
                for (key, stat) in page.entries {
                    let Some(id) = table.partition_of(&key) else { continue };
                    if possible.contains(&id) {
                        leftovers.push((key, stat));
                    } else if horizons.get(&id).is_some_and(|&horizon| !counts(&stat, horizon)) {
                        needless.push((key, stat));
                    }
                }
                next = page.next;
                if leftovers.is_empty()
                    || leftovers.len() >= KEYS_PER_RECHECK
                    || needless.len() >= PAGE_ENTRIES
                {
                    break;
                }
            }
            let is_expired = |(key, stat): &(Key, Stat)| {
                let partition = table.partition_of(key).and_then(|id| map.partition(id));
                partition.is_some_and(|it| !counts(stat, it.horizon))
            };
            if !are_floors_noted && needless.iter().chain(&leftovers).any(is_expired) {
                disk.replica.catalog.note_floors(&map).await.ok()?;
                are_floors_noted = true;
            }
            let asked_about = leftovers.iter().filter_map(|(key, _)| table.partition_of(key));
            let mut vouched_for: BTreeSet<_> = asked_about.collect();
            tracing::debug!(asking = disk.id().0, "handing over a page");
            let mut released = Vec::new();
            for page in leftovers.chunks(PAGE_ENTRIES) {
                released.extend(hand_over.release(page.to_vec()).await);
            }

            // This goes for the values that stay, too. The member whose word kept one here may have
            // been rolled back itself, and have brought the same value back.
            if !vouched_for.is_empty() && map.obeys(Rule::HandOversAreRechecked) {
                let latest = self.map_before_erasing(disk.id()).await.ok()?;
                let in_question =
                    vouched_for.extract_if(.., |&id| latest.may_have_lost_since(&map, id));
                hand_over.unfinished.extend(in_question);
            }

            released.retain(|(key, _)| {
                table.partition_of(key).is_some_and(|id| vouched_for.contains(&id))
            });
            // All at once, as nothing else may be awaited after the recheck.
            self.drop_entries(disk, &map, needless, released).await?;
            from = next;
            if from.is_none() && newest.is_some() {
                (from, newest) = (Some(Key::new()), newest.map(|it| it * GROWTH).filter(is_a_part));
            }
            from = from.filter(|_| !possible.is_empty() || has_expired());
        }
        let unreadable = hand_over.take_unreadable(&map).await;
        hand_over.unfinished.extend(unreadable.iter().flat_map(|it| it.partitions()));
        *disk.unreadable.lock() = unreadable;
        // Members without a quorum wait for this disk, and what it keeps may never be read.
        let given = entry.leftover.iter().filter(|&id| disk.has_given_what_it_can(&map, id));
        let records = Vec::from_iter(given.filter_map(|id| map.record_remains(id, disk.id())));
        if !records.is_empty() {
            self.follower().propose_each(records).await.ok()?;
        }

        let done = entry.leftover.iter().filter(|id| !hand_over.unfinished.contains(id));
        let partitions: Vec<_> = done.collect();
        if !partitions.is_empty() {
            disk.replica.unfinished.leave(partitions.iter().copied());
            let stamp = disk.raise_stamp(self).await.ok()?;
            let (disk, opened_at, began) = (disk.id(), disk.opened_at, map.epoch());
            self.ensure(Change::Forgot { disk, opened_at, stamp, began, partitions }).await.ok()?;
        }
        Some(hand_over.unfinished.is_empty())
    }

    /// Drops entries that were found under `map` to be `needless`, or were `released` by the members.
    async fn drop_entries(
        &self,
        disk: &ServingDisk,
        map: &Map,
        needless: Vec<(Key, Stat)>,
        mut released: Vec<(Key, Stat)>,
    ) -> Option<()> {
        // An earlier word that they were forgotten may have reached the map only now, and the
        // disk have joined again. Whatever it took in since shows under a map that says so.
        let latest = self.node.map();
        let now = latest.disk(disk.id())?;
        // A bucket may have been revived whose keys were judged as garbage.
        let is_revived = |(key, _): &(Key, Stat)| {
            key::is_in_removed_bucket(map, key)
                && (!key::is_in_removed_bucket(&latest, key)
                    || key::is_kept(&latest, key) && !key::is_kept(map, key))
        };
        if latest.partition_count() != map.partition_count() || released.iter().any(is_revived) {
            return None;
        }
        released.retain(|(key, _)| key::partition(map, key).is_some_and(|id| is_surplus(now, id)));
        let forget = |(key, stat): (Key, Stat)| {
            tracing::trace!(path = "entry-forgotten");
            disk.replica.store.forget(key, stat.version)
        };
        try_join_all(needless.into_iter().chain(released).map(forget)).await.ok().map(drop)
    }
}

impl ServingDisk {
    /// Whether its leftovers may wait for the next ones. Each hand-over reads the whole index.
    fn may_keep_leftovers(&self, map: &Map) -> bool {
        map.may_keep_leftovers(self.id(), || {
            let stats = self.replica.stats();
            stats.used_bytes * 100 / stats.capacity_bytes.max(1)
        }) && self.unreadable.lock().is_none()
    }
}

fn is_moving(map: &Map) -> bool {
    map.moving().next().is_some()
}

/// The forgotten floors that a disk has settled in partitions that it is not in.
async fn floors_to_pass_on(disk: &ServingDisk, entry: &Disk, map: &Map) -> Option<Floors> {
    let floors = disk.replica.floors.forgotten(map).await.ok()?;
    Some(floors.within(map, |id| !entry.partitions.contains(id)))
}

/// Whether a disk's keys of a partition are to be gone through. It may have some that the map knows
/// nothing of, if it comes from a history that a restored registry has lost.
fn is_surplus(disk: &Disk, id: PartitionId) -> bool {
    disk.leftover.contains(id) || !disk.partitions.contains(id)
}
