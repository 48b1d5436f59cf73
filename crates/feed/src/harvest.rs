//! From a disk's notes to records, and keeping the floor from passing them meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use cairn_map::{Map, PartitionId, Rule};
use cairn_objects::coordinator::quorum_read::Goal;
use cairn_objects::entry::counts;
use cairn_objects::jobs::Blocker;
use cairn_objects::key::{self, Kind, Parsed};
use cairn_objects::policy::tuning::INDEX_PAGE_COST;
use cairn_objects::{Error, Instant, ObjectInfo};
use cairn_store::{Handle, Key, Stat};
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};

use crate::Feed;
use crate::outlet::Receipt;
use crate::record::Sighting;
use crate::tap::{Batch, Delays, Gaps, Note, Tap, birth, is_due};

const PAGE_ENTRIES: usize = 512;
/// How many keys of one partition are read at a time.
const READS_AT_ONCE: usize = 8;

/// What has come of reading one note's key.
enum Outcome {
    /// This is to be reported.
    Found(Stat),
    /// Nothing is.
    Void,
    /// It cannot be told yet.
    Uncertain,
}

impl Feed {
    /// Those of `partitions` whose seals the disk must not settle, as it may have writes there from
    /// no later than `owed_by` that are neither delivered nor spooled.
    pub async fn unreported(
        &self,
        tap: &Tap,
        mut partitions: BTreeSet<PartitionId>,
        owed_by: Instant,
        may_wait: bool,
    ) -> BTreeSet<PartitionId> {
        let deadline = self.node().now() + self.upkeep.work_timeout();
        loop {
            let map = self.node().map();
            if map.fed_buckets().next().is_none() || !map.obeys(Rule::FeedHoldsTheFloor) {
                return BTreeSet::new();
            }
            tap.follow(&map);
            partitions
                .retain(|&id| map.partition(id).is_some_and(|it| tap.owes(id, it.seal, owed_by)));
            if partitions.is_empty() {
                return partitions;
            } else if !may_wait || self.node().now() >= deadline {
                tracing::debug!(path = "feed-holds-the-floor", "{} in {partitions:?}", tap.disk);
                return partitions;
            }
            self.sleep(self.upkeep.retry_after).await;
        }
    }

    pub(crate) async fn keep_following(&self, tap: &Tap) {
        tap.watching.notified().await;
        loop {
            let map = self.node().map();
            tap.follow(&map);
            self.sleep(self.upkeep.retry_after).await;
            self.node().follower.after(map.epoch()).await;
        }
    }

    pub(crate) async fn keep_searching(&self, tap: &Tap, store: &Handle) {
        let job = self.node().disk_job("feed-search", tap.disk, "passes");
        loop {
            let Some((gaps, map)) = tap.next_search() else {
                tap.gap_opened.notified().await;
                continue;
            };
            let gaps = Arc::new(gaps);
            let search = || job.attempt(Blocker::Index, self.search(tap, store, &map, &gaps));
            self.upkeep.persist(&self.node().env, search).await;
        }
    }

    async fn search(
        &self,
        tap: &Tap,
        store: &Handle,
        map: &Arc<Map>,
        gaps: &Arc<Gaps>,
    ) -> Result<(), cairn_store::Error> {
        let buckets = (map.fed_buckets())
            .filter(|it| !gaps.partitions.is_empty() || gaps.buckets.contains_key(&it.id));
        let starts = buckets.flat_map(|it| [Kind::Object, Kind::Version].map(|kind| (it, kind)));
        for start in Vec::from_iter(starts.filter_map(|(it, kind)| key::prefix(it, kind, "").ok()))
        {
            let mut rest = Some(start.clone()..key::beyond(&start));
            while let Some(range) = rest {
                let page;
                (page, rest) = self.page(store, range).await?;
                for (key, Stat { version, .. }) in page {
                    let is_in_gap = |id| {
                        let after = key::bucket_of(&key).and_then(|it| gaps.buckets.get(&it));
                        gaps.partitions.contains(&id)
                            || after.is_some_and(|&after| after < birth(map, version))
                    };
                    while is_due(map, &key, version, false).is_some_and(is_in_gap)
                        && !tap.note_found(&key, version)
                    {
                        self.sleep(self.upkeep.retry_after).await;
                    }
                }
            }
        }
        Ok(())
    }

    /// The start of `range` in a disk's own index, and what is left of it.
    pub(crate) async fn page(
        &self,
        store: &Handle,
        Range { start, end }: Range<Key>,
    ) -> Result<(Vec<(Key, Stat)>, Option<Range<Key>>), cairn_store::Error> {
        self.sleep(INDEX_PAGE_COST).await;
        let beyond = end.clone();
        let page = store.browse(None, start, PAGE_ENTRIES, move |key| *key < *beyond).await?;
        Ok((page.entries, page.next.filter(|it| *it < end).map(|it| it..end)))
    }

    pub(crate) async fn keep_harvesting(self: &Arc<Self>, tap: &Tap, store: &Handle) {
        let delays = Delays { fresh: self.upkeep.retry_after * 2, stuck: self.upkeep.peer_timeout };
        let mut running = FuturesUnordered::new();
        loop {
            let (batches, has_notes) = tap.take(&delays);
            running.extend(batches.into_iter().map(|it| self.harvest(tap, store, it)));
            let mut pause = pin!(async {
                if !has_notes {
                    tap.noted.notified().await;
                }
                self.sleep(self.upkeep.retry_after).await;
            });
            while let Either::Right((ended, _)) = select(pause.as_mut(), running.next()).await {
                if ended.is_none() {
                    pause.await;
                    break;
                }
            }
        }
    }

    async fn harvest(self: &Arc<Self>, tap: &Tap, store: &Handle, Batch { id, notes }: Batch) {
        let (mut reported, mut stuck, mut receipts) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut unread = notes.into_iter();
        let mut reads = stream::iter(&mut unread)
            .map(|note| async { (self.read(store, &note).await, note) })
            .buffer_unordered(READS_AT_ONCE);
        while let Some((outcome, note)) = reads.next().await {
            match outcome {
                Outcome::Found(stat) => {
                    receipts.extend(self.report(&note, stat));
                    let mut note = note;
                    note.version = stat.version;
                    reported.insert(note.key.clone(), note);
                }
                Outcome::Void => {}
                Outcome::Uncertain => stuck.push(note),
            }
        }
        tap.end_reads(id, &reported, stuck);
        drop(reported);
        for receipt in receipts {
            receipt.await;
        }
        tap.end_batch(id);
    }

    async fn read(&self, store: &Handle, note: &Note) -> Outcome {
        let _turn = self.reads.acquire().await;
        self.judge(store, note).await.unwrap_or_else(|error| {
            tracing::debug!(path = "feed-cannot-read", "{:?}: {error}", note.key);
            Outcome::Uncertain
        })
    }

    async fn judge(
        &self,
        store: &Handle,
        Note { key, version, .. }: &Note,
    ) -> Result<Outcome, Error> {
        let map = self.node().map();
        let own = || async { store.stat(key.clone()).await.or(Err(Error::Unavailable)) };
        if key::bucket_of(key).and_then(|it| map.fed_bucket(it)).is_none() {
            return Ok(Outcome::Void);
        } else if !map.obeys(Rule::FeedReadsAtQuorum) {
            return Ok(own().await?.map_or(Outcome::Void, Outcome::Found));
        }
        let finding = self.coordinator.registers.read_quorum(key, Goal::Stat).await?;
        let found = finding.holding.map(|it| it.version);
        // The read may have passed over a failed put that only this disk has, and a round may spread.
        if found < Some(*version) && map.obeys(Rule::FeedAwaitsItsOwnEntry) {
            let own = own().await?.filter(|it| counts(it, finding.route.horizon));
            if found < own.map(|it| it.version) {
                tracing::debug!(path = "feed-awaits-its-own-entry", "{key:?}");
                return Ok(Outcome::Uncertain);
            }
        }
        // Whatever settles a dispute is a write, and is reported then.
        let Some(stat) = finding.holding.filter(|it| !it.version.is_disputed()) else {
            return Ok(Outcome::Void);
        };
        finding.certain(false).map(|_| Outcome::Found(stat))
    }

    fn report(self: &Arc<Self>, note: &Note, stat: Stat) -> Vec<Receipt> {
        // The read has brought this node's map as far as any write that it shows.
        let map = self.node().map();
        let Some(key) = Parsed::of(&note.key) else { return Vec::new() };
        let Some(bucket) = map.fed_bucket(key.bucket) else { return Vec::new() };
        let sighting = Sighting {
            bucket,
            name: &String::from_utf8_lossy(key.name),
            version_id: key::version_id(&note.key),
            version: stat.version,
            object: ObjectInfo::of(&stat),
            seen_ms: self.node().env.runtime.wall_ms(),
        };
        // It stands for the noted write too, unless that is void.
        let noted = Some(note.version).filter(|&it| it <= stat.version);
        let born = birth(&map, stat.version).max(birth(&map, noted.unwrap_or(stat.version)));
        let records = (map.feed_rules_for(bucket.id, key.name, born))
            .filter_map(|rule| Some((rule, sighting.record(rule, note.is_amendment)?)));
        records.map(|(rule, record)| self.submit(&rule.target, map.epoch(), record)).collect()
    }
}
