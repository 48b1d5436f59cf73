//! Listing keys in order.
//!
//! Each key that is shown or left out has been resolved as a get would resolve it, at some moment
//! during the call. The listing as a whole is not a snapshot.

use std::future::ready;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use cairn_map::{Bucket, Map, PartitionId, REPLICAS};
use cairn_store::Key;
use futures::StreamExt;
use parking_lot::Mutex;

use super::alone;
use super::attempts::{Access, Attempts};
use super::get::undisputed;
use super::quorum_scan::{QuorumScan, lanes_in, lengthen, page_limit};
use crate::key::{self, HEAD_BYTES, Kind, Parsed};
use crate::message::{Folding, Refusal, Scan, VersionScan};
use crate::policy::Share;
use crate::{Error, ListQuery, Listing, MAX_KEY_BYTES, ObjectInfo, Registers};

/// How many keys on which the replicas disagree are read at once.
pub(super) const DISPUTES_AT_ONCE: usize = 16;

/// The most keys that one round asks for.
pub(super) const MAX_BATCH: usize = 1 << 16;

/// Each round asks for so many times more than the one before.
const GROWTH: usize = 4;

/// A round of as many keys as the caller wants, within these bounds, is the caller's to account for.
/// A longer one is made only while the node has memory for it.
const OWN_BATCH: RangeInclusive<usize> = 64..=1024;

/// What a key takes in a page or a listing beside its name, and what a call for a page takes.
const ENTRY_BYTES: usize = 256;
const CALL_BYTES: usize = 4096;

/// Which keys to list.
#[derive(Clone)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Scope {
    pub range: Range<Key>,
    pub folding: Option<Folding>,
    /// A key of the same bucket.
    pub anchor: Key,
    pub reach: Reach,
    pub possibly_stale: bool,
    /// Set while the versions of these keys are walked.
    pub versions: Option<VersionScan>,
    /// Which entries are shown, where `range` cannot leave out the others.
    pub filter: Option<Arc<Filter>>,
}

/// In which partitions the keys of a [`Scope`] lie.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// That of the anchor.
    Partition,
    /// The lanes of the anchor's folder.
    Folder,
    /// Any.
    Cluster,
}

impl Reach {
    fn of(bucket: &Bucket, prefix: &str) -> Self {
        key::folder(prefix.as_bytes(), bucket.grouping_depth)
            .map_or(Self::Cluster, |_| Self::Folder)
    }

    /// `None` stands for all. One that has several lanes is given for each.
    pub(super) fn partitions(self, map: &Map, anchor: &[u8]) -> Option<Vec<PartitionId>> {
        match self {
            Self::Partition => Some(vec![key::partition(map, anchor)?]),
            Self::Folder => key::lanes(map, anchor).filter(|it| !it.is_empty()),
            Self::Cluster => None,
        }
    }
}

type Filter = dyn Fn(&Parsed) -> bool + Send + Sync;

/// One line of a listing.
pub enum Item {
    /// An object.
    Entry(Key, ObjectInfo),
    /// A common prefix.
    Prefix(Key),
}

/// Where the next round starts, and whether the disks may skip the rest of each common prefix in it.
struct Round {
    start: Key,
    folds: bool,
}

impl Scope {
    /// The keys of `kind` that `query` asks for. `resume` gives the least key that follows a name.
    pub fn of(
        bucket: &Bucket,
        kind: Kind,
        query: &ListQuery,
        resume: impl FnOnce(&str) -> Result<Key, Error>,
    ) -> Result<Self, Error> {
        let prefix = key::prefix(bucket, kind, &query.prefix)?;
        // It goes to every disk, and no key can hold a longer one.
        let can_occur = |text: &&str| (1..=MAX_KEY_BYTES).contains(&text.len());
        let delimiter = query.delimiter.as_deref().filter(can_occur);
        let common_prefix_bytes = |name: &str| {
            let at = name.strip_prefix(&query.prefix)?.find(delimiter?)?;
            Some(query.prefix.len() + at + delimiter?.len())
        };
        let start = match query.after.as_deref() {
            None => prefix.clone(),
            Some(after) => match common_prefix_bytes(after) {
                Some(bytes) => key::beyond(&key::prefix(bucket, kind, &after[..bytes])?),
                None => resume(after)?.max(prefix.clone()),
            },
        };
        Ok(Self {
            range: start..key::beyond(&prefix),
            folding: delimiter.map(|delimiter| Folding {
                skip_bytes: prefix.len(),
                delimiter: Bytes::copy_from_slice(delimiter.as_bytes()),
            }),
            anchor: key::stored(bucket, &query.prefix)?,
            reach: Reach::of(bucket, &query.prefix),
            possibly_stale: query.possibly_stale,
            versions: None,
            filter: None,
        })
    }

    /// A `range` in the partition of `anchor`, with no regard to doubt.
    pub fn beside(anchor: &Key, range: Range<Key>) -> Self {
        let anchor = anchor.clone();
        Self {
            range,
            folding: None,
            anchor,
            reach: Reach::Partition,
            possibly_stale: true,
            versions: None,
            filter: None,
        }
    }

    fn passes_over(&self, key: &[u8]) -> bool {
        self.filter.as_ref().is_some_and(|shows| Parsed::of(key).is_some_and(|it| !shows(&it)))
    }

    /// The prefix that `key` is rolled up into, if any.
    pub fn common_prefix<'a>(&self, key: &'a [u8]) -> Option<&'a [u8]> {
        self.folding.as_ref()?.prefix(key)
    }
}

pub(super) fn own_batch(limit: usize) -> usize {
    limit.clamp(*OWN_BATCH.start(), *OWN_BATCH.end())
}

/// Over how many disks the keys of a round are spread.
#[derive(Clone, Copy)]
struct Spread {
    disks: usize,
    /// Whether they lie in groups, so that some disks are asked for more than their share.
    is_uneven: bool,
}

/// The most that the pages of one round take.
fn round_bytes(batch: usize, Spread { disks, is_uneven }: Spread, name_bytes: usize) -> u64 {
    let more = if is_uneven { batch * lengthen::ENTRIES_PER_KEY } else { 0 };
    let entries = disks * page_limit(batch, disks) + more;
    (disks * CALL_BYTES + entries * (ENTRY_BYTES + name_bytes)) as u64
}

fn enumeration_bytes(limit: usize, spread: Spread, name_bytes: usize) -> u64 {
    round_bytes(own_batch(limit + 1), spread, name_bytes)
        + (limit * (ENTRY_BYTES + name_bytes)) as u64
}

/// The first `limit` of `items`. One more than that tells that there are more.
pub fn page_of<T>(
    items: &[Item],
    limit: usize,
    mut show: impl FnMut(&Parsed, ObjectInfo) -> Option<T>,
) -> Listing<T> {
    let mut listing = Listing { entries: Vec::new(), prefixes: Vec::new(), next: None };
    let text = |name: &[u8]| String::from_utf8_lossy(name).into_owned();
    for item in items.iter().take(limit) {
        match item {
            Item::Prefix(key) => listing.prefixes.push(text(&key[HEAD_BYTES..])),
            Item::Entry(key, info) => listing
                .entries
                .extend(Parsed::of(key).and_then(|key| Some((text(key.name), show(&key, *info)?)))),
        }
    }
    if items.len() > limit {
        let last_entry = listing.entries.last().map(|(name, _)| name);
        listing.next = last_entry.max(listing.prefixes.last()).cloned();
    }
    listing
}

impl Registers {
    /// The most memory that a listing of `limit` objects or uploads takes. The caller must bound
    /// how many run at once.
    pub fn listing_bytes(&self, bucket: &Bucket, prefix: &str, limit: usize) -> u64 {
        let lanes = (bucket.grouping_depth > 0).then(|| bucket.id.lanes());
        enumeration_bytes(limit, self.spread(Reach::of(bucket, prefix), lanes), MAX_KEY_BYTES)
    }

    /// The same for finding `limit` parts of an upload, whose key is `name_bytes` long.
    pub fn parts_listing_bytes(&self, name_bytes: usize, limit: usize) -> u64 {
        enumeration_bytes(limit, self.spread(Reach::Partition, None), name_bytes.min(MAX_KEY_BYTES))
    }

    /// `lanes` is how many each folder has, if the bucket is grouped.
    fn spread(&self, reach: Reach, lanes: Option<u8>) -> Spread {
        let disks = match reach {
            Reach::Partition => REPLICAS,
            Reach::Folder => REPLICAS * usize::from(lanes.unwrap_or(1)),
            Reach::Cluster => self.node.peek_map().disks().count().max(1),
        };
        Spread { disks, is_uneven: reach == Reach::Cluster && lanes.is_some() && disks > REPLICAS }
    }

    /// The batch after a round that fell short. That has met tombstones, and there may be many. A disk
    /// is asked for a few keys however small the batch, so with many disks it must grow at once.
    pub(super) fn longer_batch(&self, scope: &Scope, batch: usize) -> usize {
        let spread = self.spread(scope.reach, lanes_in(&scope.anchor));
        (batch.max(spread.disks) * GROWTH).min(MAX_BATCH)
    }

    /// Cuts `batch` down until it is the caller's own, or `share` has the memory for it.
    pub(super) fn afford(
        &self,
        scope: &Scope,
        mut batch: usize,
        own: usize,
        share: &mut Share,
    ) -> usize {
        while batch > own {
            let spread = self.spread(scope.reach, lanes_in(&scope.anchor));
            let bytes = round_bytes(batch, spread, MAX_KEY_BYTES);
            if share.resize(bytes) <= self.long_rounds.limit() {
                return batch;
            }
            batch = (batch / 2).max(own);
        }
        share.resize(0);
        batch
    }

    /// One page of a bucket's objects.
    pub async fn list(
        self: &Arc<Self>,
        bucket: &Bucket,
        query: &ListQuery,
    ) -> Result<Listing<ObjectInfo>, Error> {
        let resume = |after: &str| Ok(key::successor(&key::stored(bucket, after)?));
        let scope = Scope::of(bucket, Kind::Object, query, resume)?;
        let items = alone::allowed(self.objects(scope, query.limit.saturating_add(1))).await?;
        Ok(page_of(&items, query.limit, |_, info| Some(info)))
    }

    /// Like [`enumerate`](Self::enumerate), but of each name it gives the current version.
    async fn objects(self: &Arc<Self>, scope: Scope, limit: usize) -> Result<Vec<Item>, Error> {
        if !self.has_versions(&scope.anchor) {
            let items = self.enumerate(scope.clone(), limit).await;
            // The disks may have told of a later map.
            if !self.has_versions(&scope.anchor) {
                return items;
            }
        }
        Box::pin(self.current_objects(scope, limit)).await
    }

    /// The first `limit` objects in `range`, which were all written after `anchor`, and in its
    /// partition. If that is newer than the partition's doubt, so are they.
    pub async fn enumerate_beside(
        self: &Arc<Self>,
        anchor: &Key,
        range: Range<Key>,
        limit: usize,
    ) -> Result<Vec<Item>, Error> {
        self.enumerate(Scope::beside(anchor, range), limit).await
    }

    /// The first `limit` objects and common prefixes in `scope`.
    pub async fn enumerate(
        self: &Arc<Self>,
        mut scope: Scope,
        limit: usize,
    ) -> Result<Vec<Item>, Error> {
        let (mut items, mut batch) = (Vec::new(), limit.min(MAX_BATCH));
        let (mut share, mut folds, mut only_objects) = (self.long_rounds.share(), true, true);
        while items.len() < limit && !scope.range.is_empty() {
            batch = self.afford(&scope, batch, own_batch(limit), &mut share);
            let quorum_scan = self.quorum_scan(&scope, batch, folds, only_objects).await?;
            if quorum_scan.has_left_out_too_much() {
                tracing::debug!(path = "scan-repeated-with-tombstones");
                only_objects = false;
                continue;
            } else if quorum_scan.is_in_doubt(&scope.anchor) && !scope.possibly_stale {
                return Err(Error::PossiblyStale);
            }
            let next = self.resolve(&scope, &quorum_scan, folds, &mut items, limit).await?;
            (scope.range.start, folds) = (next.start, next.folds);
            batch = self.longer_batch(&scope, batch);
        }
        Ok(items)
    }

    pub(super) async fn quorum_scan(
        self: &Arc<Self>,
        scope: &Scope,
        limit: usize,
        folds: bool,
        only_objects: bool,
    ) -> Result<QuorumScan, Error> {
        let mut attempts = Attempts::new(self, self.node.config.quorum_timeout);
        // A scan whose repair a new epoch has cut short is taken once more, if there is time for that.
        let mut retake_by = Some(self.node.now() + self.node.config.quorum_timeout / 4);
        loop {
            attempts.route(&scope.anchor, Access::Read).await?;
            let folding = scope.folding.clone().filter(|_| folds);
            let scan =
                Scan { range: scope.range.clone(), limit, folding, versions: scope.versions };
            match QuorumScan::take(self, scope, (scan, only_objects), attempts.retries.deadline)
                .await
            {
                Ok(quorum_scan) => {
                    let is_early = retake_by.take().is_some_and(|it| self.node.now() < it);
                    match quorum_scan.repair_cut_by.filter(|_| is_early).map(Refusal::Stale) {
                        Some(stale) if attempts.retries.recover(stale).await.is_ok() => {}
                        _ => return Ok(quorum_scan),
                    }
                }
                Err(refusal) => attempts.retries.recover(refusal).await?,
            }
        }
    }

    /// Adds what `quorum_scan` shows to `items`, and gives the next round.
    ///
    /// A disk that `folds` skips the rest of a common prefix after its first object there. So of each
    /// prefix only the keys up to the first object on any disk, its *witness*, are fully scanned.
    async fn resolve(
        self: &Arc<Self>,
        scope: &Scope,
        quorum_scan: &QuorumScan,
        folds: bool,
        items: &mut Vec<Item>,
        limit: usize,
    ) -> Result<Round, Error> {
        let mut candidates = Vec::new();
        let mut surveyed_from = scope.range.start.clone();
        let is_surely_absent = quorum_scan.absence_test();
        for (key, seen_alive) in quorum_scan.sightings() {
            if key >= surveyed_from && (seen_alive || !is_surely_absent(&key)) {
                let witnessed =
                    scope.common_prefix(&key).filter(|_| folds && seen_alive).map(key::beyond);
                let is_witness = witnessed.is_some();
                surveyed_from = witnessed.unwrap_or(surveyed_from);
                candidates.push((quorum_scan.settle(self, &key), key, is_witness));
            }
        }
        let shown_to = Mutex::new(scope.range.start.clone());
        let is_shown = |key: &Key| *key < *shown_to.lock();
        let mut resolved = futures::stream::iter(candidates)
            .filter(|(_, key, _)| ready(!is_shown(key)))
            .map(|(settled, key, is_witness)| async move {
                let info = match settled {
                    Some(holding) => undisputed(&key, &holding, scope.possibly_stale),
                    None => Box::pin(self.stat(&key, scope.possibly_stale)).await,
                };
                (key, info, is_witness)
            })
            .buffered(DISPUTES_AT_ONCE);
        while items.len() < limit
            && let Some((key, info, is_witness)) = resolved.next().await
        {
            if is_shown(&key) {
                continue;
            }
            match (info?, scope.common_prefix(&key)) {
                (Some(_), Some(prefix)) => {
                    *shown_to.lock() = key::beyond(prefix);
                    items.push(Item::Prefix(key.slice_ref(prefix)));
                }
                (Some(_), None) if scope.passes_over(&key) => {}
                (Some(info), None) => items.push(Item::Entry(key, info)),
                // The witness was stale, so what its disk skipped must be looked at after all. More may
                // be stale, and each would take a round if the disk went on skipping.
                (None, _) if is_witness => {
                    return Ok(Round { start: key::successor(&key), folds: false });
                }
                (None, _) => {}
            }
        }
        let horizon = quorum_scan.horizon().unwrap_or_else(|| scope.range.end.clone());
        Ok(Round { start: horizon.max(shown_to.lock().clone()), folds: true })
    }
}
