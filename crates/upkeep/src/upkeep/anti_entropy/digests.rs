//! Digests of what a disk holds, kept up to date with every write.
//!
//! Each partition is cut into slices by a hash of the key, and a slice's digest is the sum of a
//! hash of each key and version in it. Two disks need to list only the slices that differ.
//!
//! Tombstones below a partition's horizon are left out, as each disk drops them in its own time.
//!
//! Beside its digests, each partition has the [`Usage`] of each bucket.

mod recount;
mod saved;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use cairn_map::{BucketId, Epoch, Map, PartitionId, Partitioner, Versioning};
use cairn_store::{Appearance, Birth, Error, Form, Handle, Key, Observer, Stat};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::recent::Recent;
use super::unsettled::{Entries, Unsettled};
use crate::entry::counts;
use crate::feed::Tap;
use crate::key::{self, Parsed};
use crate::message::{Digest, SLICES, Selection, Slices};
use crate::usage::{self, Usage};

pub(super) fn slice_of(key_hash: u64) -> usize {
    key_hash as usize % SLICES
}

/// Tells which keys lie in a selection.
pub struct Sieve {
    table: Arc<Table>,
    selection: FxHashMap<PartitionId, Slices>,
    /// A key's slice is much quicker to work out than its partition.
    of_any_partition: Slices,
}

impl Sieve {
    pub fn new(table: &Arc<Table>, selection: &Selection) -> Self {
        let word = |nth| selection.iter().fold(0, |word, (_, slices)| word | slices.0[nth]);
        let of_any_partition = Slices(std::array::from_fn(word));
        Self {
            table: table.clone(),
            selection: selection.iter().copied().collect(),
            of_any_partition,
        }
    }

    pub fn passes(&self, key: &[u8]) -> bool {
        let slice = slice_of(xxh3_64(key));
        let selected = || self.selection.get(&self.table.partition_of(key)?);
        self.of_any_partition.cover(slice) && selected().is_some_and(|it| it.cover(slice))
    }
}

/// By how much a disk's digests exceed a peer's, through keys in which the disk is ahead.
///
/// If the two agree once this is taken off, then each of the peer's entries is either the disk's
/// too, or one that the disk was seen to have outdone. That holds whenever each key was looked at:
/// one that has changed since can only keep them from agreeing.
#[derive(Default)]
pub struct Surplus {
    partitions: BTreeMap<PartitionId, Box<[Digest; SLICES]>>,
    /// The hashes of the keys, as a listing may name one twice. Clients can choose bits of those,
    /// so they are hashed again with a random seed.
    noted: HashSet<u64>,
}

impl Surplus {
    pub fn is_empty(&self) -> bool {
        self.noted.is_empty()
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions.keys().copied()
    }

    /// Counts `key`, if `ours` is the newer.
    pub fn note(
        &mut self,
        partition: PartitionId,
        horizon: Epoch,
        key: &[u8],
        ours: &Stat,
        theirs: Option<&Stat>,
    ) {
        let key_hash = xxh3_64(key);
        if theirs.is_some_and(|theirs| theirs.version >= ours.version)
            || !self.noted.insert(key_hash)
        {
            return;
        }
        let [ours, theirs] = [Some(ours), theirs].map(|stat| {
            let stat = stat.filter(|stat| counts(stat, horizon));
            stat.map(|stat| Digest::of(key_hash, stat.version)).unwrap_or_default()
        });
        let slices = self
            .partitions
            .entry(partition)
            .or_insert_with(|| Box::new([Digest::default(); SLICES]));
        slices[slice_of(key_hash)].add(ours);
        slices[slice_of(key_hash)].add(theirs.negated());
    }

    pub fn taken_from(&self, partition: PartitionId, mut slices: Vec<Digest>) -> Vec<Digest> {
        let surplus = self.partitions.get(&partition).into_iter().flat_map(|it| it.iter());
        slices.iter_mut().zip(surplus).for_each(|(digest, more)| digest.add(more.negated()));
        slices
    }
}

/// A disk's digests. They are [`saved`] in its checkpoints, worked out afresh after each split, and
/// checked by a [`recount`] after each scrub.
#[derive(Default)]
pub struct Digests(tokio::sync::Mutex<Option<Arc<Table>>>);

/// The digests for one number of partitions.
pub struct Table {
    pub partitioner: Partitioner,
    made_at: Epoch,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    partitions: FxHashMap<PartitionId, Box<Summary>>,
    entries: u64,
    /// What it would take to give each of a bucket's objects a delete marker.
    marker_bytes: BTreeMap<BucketId, u64>,
    /// Whether the store has shown all that it held before, so that what comes now is news.
    walked: bool,
    /// After an opening, the store reports only the damage that it finds anew.
    damaged: BTreeSet<Key>,
    recent: Recent,
    unsettled: Unsettled,
    has_unknown_keys: bool,
    /// Whether it has stopped following the store.
    is_detached: bool,
    /// The table that is being worked out for a split of these partitions.
    heir: Option<Arc<Table>>,
}

#[derive(PartialEq)]
struct Summary {
    objects: [Digest; SLICES],
    /// By birth and slice: their digest, and how many they are.
    tombstones: BTreeMap<(Birth, usize), (Digest, i64)>,
    entries: u64,
    /// Only of the buckets that have any.
    usage: BTreeMap<BucketId, Usage>,
    /// How many of its objects and versions are disputed.
    disputes: u64,
}

impl Summary {
    fn empty() -> Box<Self> {
        Box::new(Self {
            objects: [Digest::default(); SLICES],
            tombstones: BTreeMap::new(),
            entries: 0,
            usage: BTreeMap::new(),
            disputes: 0,
        })
    }

    fn slices(&self, horizon: Epoch) -> Vec<Digest> {
        let mut slices = self.objects.to_vec();
        for (&(_, slice), &(digest, _)) in self.tombstones.range((Birth::new(horizon.0), 0)..) {
            slices[slice].add(digest);
        }
        slices
    }

    /// The slices that have entries.
    fn occupied(&self) -> Slices {
        let mut slices = Slices::ALL;
        slices.narrow(&self.slices(Epoch(0)), &[Digest::default(); SLICES]);
        slices
    }

    /// Of all its entries.
    fn digest(&self) -> Digest {
        Digest::sum(&self.slices(Epoch(0)))
    }

    fn count_usage(&mut self, key: Parsed, old: Option<Appearance>, new: Option<Appearance>) {
        let disputes = |entry: Option<Appearance>| {
            let value = entry.filter(|it| matches!(it.form, Form::Object | Form::Damaged));
            u64::from(value.is_some_and(|it| key.is_disputed_object(it.version)))
        };
        self.disputes = self.disputes.wrapping_add(disputes(new)).wrapping_sub(disputes(old));
        let [old, new] =
            [old, new].map(|it| it.map(|it| Usage::of(key.kind, it)).unwrap_or_default());
        let usage = self.usage.entry(key.bucket).or_default();
        *usage += new;
        *usage -= old;
        if *usage == Usage::default() {
            self.usage.remove(&key.bucket);
        }
    }

    /// Counts an entry that has `come`, or gone.
    fn count(&mut self, key_hash: u64, entry: Appearance, come: bool) {
        let digest = Digest::of(key_hash, entry.version);
        let (digest, step) = if come { (digest, 1) } else { (digest.negated(), -1) };
        self.entries = self.entries.wrapping_add_signed(step);
        if matches!(entry.form, Form::Object | Form::Damaged) {
            return self.objects[slice_of(key_hash)].add(digest);
        }
        let place = (entry.version.born, slice_of(key_hash));
        let (sum, count) = self.tombstones.entry(place).or_default();
        sum.add(digest);
        *count += step;
        if *count == 0 {
            self.tombstones.remove(&place);
        }
    }
}

impl Digests {
    /// The digests, unless they are being worked out.
    pub(super) fn if_ready(&self) -> Option<Arc<Table>> {
        self.0.try_lock().ok()?.clone()
    }

    /// What the markers would take if every object with versioning were deleted, once that is known.
    /// It waits its turn, as others keep the digests busy just when they have been worked out.
    pub async fn marker_bytes(&self, map: &Map) -> Option<u64> {
        let table = self.0.lock().await.clone()?;
        let has_versions =
            |id| map.bucket(id).is_some_and(|it| it.settings.versioning != Versioning::default());
        let tally = table.tally.lock();
        Some(tally.marker_bytes.iter().filter(|it| has_versions(*it.0)).map(|it| it.1).sum())
    }

    /// The digests for the partitions of `map`, or for later ones.
    ///
    /// A table follows the store until the next is ready. What a round concludes from it after a
    /// split is void: the map passes over rounds from before a split.
    pub(super) async fn table(
        &self,
        store: &Handle,
        tap: &Arc<Tap>,
        map: &Map,
        damaged: impl FnMut(Key),
    ) -> Result<Arc<Table>, Error> {
        let mut current = self.0.lock().await;
        // A rebuilt registry may even have undone a split.
        let fits =
            |it: &&Arc<Table>| it.count() == map.partition_count() || it.made_at >= map.epoch();
        if let Some(table) = current.as_ref().filter(fits) {
            return Ok(table.clone());
        }
        let table = Arc::new(Table {
            partitioner: map.partitioner(),
            made_at: map.epoch(),
            tally: Mutex::default(),
        });
        let is_split =
            |it: &Arc<Table>| it.count() < table.count() && it.made_at >= map.rebuilt_at();
        if let Some(before) = current.take().filter(|it| it.count() > 0).filter(is_split) {
            before.tally.lock().heir = Some(table.clone());
        }
        store.observe(Box::new(Tapped(Watcher(table.clone()), tap.clone()))).await?;
        tap.begin_watching();
        let found = {
            let mut tally = table.tally.lock();
            let Tally { partitions, unsettled, walked, .. } = &mut *tally;
            let has_inherited = std::mem::replace(walked, true);
            for (&id, summary) in partitions.iter().filter(|_| !has_inherited) {
                unsettled.replace(id, Entries { slices: summary.occupied(), ..Entries::default() });
            }
            tally.damaged.clone()
        };
        found.into_iter().for_each(damaged);
        Ok(current.insert(table).clone())
    }
}

impl Table {
    pub fn count(&self) -> u32 {
        self.partitioner.count()
    }

    pub fn partition_of(&self, key: &[u8]) -> Option<PartitionId> {
        Parsed::of(key)?.partition(self.partitioner)
    }

    /// Without the tombstones below `horizon`.
    pub fn slices(&self, partition: PartitionId, horizon: Epoch) -> Vec<Digest> {
        let partitions = &self.tally.lock().partitions;
        partitions
            .get(&partition)
            .map_or_else(|| vec![Digest::default(); SLICES], |it| it.slices(horizon))
    }

    /// Writes wait while `look` runs.
    pub(super) fn recent<T>(&self, look: impl FnOnce(&Recent) -> T) -> T {
        look(&self.tally.lock().recent)
    }

    /// The same.
    pub(super) fn unsettled<T>(&self, change: impl FnOnce(&mut Unsettled) -> T) -> T {
        change(&mut self.tally.lock().unsettled)
    }

    /// Each partition in which it has entries, their digest, and those that are not settled.
    pub(super) fn settled(&self) -> Vec<(PartitionId, Digest, Entries)> {
        let Tally { partitions, unsettled, .. } = &*self.tally.lock();
        let unsettled = |id| unsettled.partitions().get(id).cloned().unwrap_or_default();
        let mut all =
            Vec::from_iter(partitions.iter().map(|(id, it)| (*id, it.digest(), unsettled(id))));
        all.sort_by_key(|&(id, ..)| id);
        all
    }

    /// Takes over what [`settled`](Self::settled) once gave, where the digests are still the same.
    pub(super) fn recall(&self, settled: impl Iterator<Item = (PartitionId, Digest, Entries)>) {
        let Tally { partitions, unsettled, .. } = &mut *self.tally.lock();
        let same = settled
            .filter(|(id, digest, _)| partitions.get(id).is_some_and(|it| it.digest() == *digest));
        same.for_each(|(id, _, entries)| unsettled.replace(id, entries));
    }

    /// Takes over what was unsettled in `count` partitions, before a split. The store changes from one
    /// table to the other in one step, so each write is in that, or is news to this one.
    fn inherit(&self, count: u32, before: &Unsettled) {
        let Tally { partitions, unsettled, walked, .. } = &mut *self.tally.lock();
        *walked = true;
        for &id in partitions.keys() {
            if let Some(parent) = before.partitions().get(&PartitionId(id.0 % count)) {
                unsettled.replace(id, Entries { slices: parent.slices, ..Entries::default() });
            }
        }
        for (key, &version) in before.partitions().values().flat_map(|it| &it.keys) {
            self.partition_of(key).inspect(|&id| unsettled.add_key(id, key, version));
        }
    }

    pub fn entries(&self, partition: PartitionId) -> u64 {
        self.tally.lock().partitions.get(&partition).map_or(0, |summary| summary.entries)
    }

    /// What it has there of the sorted `buckets`, each by its place among them.
    pub fn usage(&self, partition: PartitionId, buckets: &[BucketId]) -> Vec<(usize, Usage)> {
        let tally = self.tally.lock();
        let Some(held) = tally.partitions.get(&partition).map(|it| &it.usage) else {
            return Vec::new();
        };
        // Writes wait meanwhile, so it goes through the shorter of the two.
        if held.len() < buckets.len() {
            held.iter()
                .filter_map(|(id, &it)| Some((buckets.binary_search(id).ok()?, it)))
                .collect()
        } else {
            buckets.iter().enumerate().filter_map(|(nth, id)| Some((nth, *held.get(id)?))).collect()
        }
    }

    /// The buckets that have over so many `bytes` in some partition.
    pub fn buckets_over(&self, bytes: u64) -> BTreeSet<BucketId> {
        let tally = self.tally.lock();
        let usage = tally.partitions.values().flat_map(|it| &it.usage);
        usage.filter(|(_, it)| it.bytes > bytes).map(|(&id, _)| id).collect()
    }

    /// How many disputed objects it has in each partition that has any.
    pub fn disputes(&self) -> BTreeMap<PartitionId, u64> {
        let tally = self.tally.lock();
        tally.partitions.iter().map(|(&id, it)| (id, it.disputes)).filter(|it| it.1 > 0).collect()
    }

    /// The partitions in which it has entries.
    pub fn occupied(&self) -> Vec<PartitionId> {
        let tally = self.tally.lock();
        tally.partitions.iter().filter(|(_, it)| it.entries > 0).map(|(&id, _)| id).collect()
    }

    /// Whether the disk has a key that may be of any partition, as its kind is unknown.
    pub fn has_unknown_keys(&self) -> bool {
        self.tally.lock().has_unknown_keys
    }

    pub fn all_entries(&self) -> u64 {
        self.tally.lock().entries
    }

    /// Whether it has tombstones there that may be dropped.
    pub fn has_tombstones_below(&self, partition: PartitionId, horizon: Epoch) -> bool {
        let tally = self.tally.lock();
        let oldest = tally.partitions.get(&partition).and_then(|it| it.tombstones.keys().next());
        oldest.is_some_and(|&(born, _)| born < Birth::new(horizon.0))
    }

    pub fn has_tombstones(&self, partition: PartitionId) -> bool {
        self.tally.lock().partitions.get(&partition).is_some_and(|it| !it.tombstones.is_empty())
    }
}

struct Watcher(Arc<Table>);

impl Drop for Watcher {
    fn drop(&mut self) {
        let mut tally = self.0.tally.lock();
        tally.is_detached = true;
        if let Some(heir) = tally.heir.take() {
            heir.inherit(self.0.count(), &tally.unsettled);
        }
    }
}

impl Observer for Watcher {
    fn changed(&mut self, key: &[u8], old: Option<Appearance>, new: Option<Appearance>) {
        let Some((partition, parsed)) = self.0.partition_of(key).zip(Parsed::of(key)) else {
            self.0.tally.lock().has_unknown_keys |= key::is_unknown(key);
            return;
        };
        let key_hash = xxh3_64(key);
        let Tally { partitions, entries, marker_bytes, walked, damaged, recent, unsettled, .. } =
            &mut *self.0.tally.lock();
        match new {
            Some(new) if *walked => {
                recent.note(key, *entries);
                if old.is_none_or(|old| old.version != new.version) {
                    unsettled.add_key(partition, key, new.version);
                }
            }
            None => old.iter().for_each(|old| unsettled.settle_key(partition, key, old.version)),
            _ => {}
        }
        match new.is_some_and(|it| it.form == Form::Damaged) {
            true => damaged.insert(Key::copy_from_slice(key)),
            false => damaged.remove(key),
        };
        let summary = partitions.entry(partition).or_insert_with(Summary::empty);
        new.inspect(|&new| summary.count(key_hash, new, true));
        old.inspect(|&old| summary.count(key_hash, old, false));
        summary.count_usage(parsed, old, new);
        let [less, more] =
            [old, new].map(|it| it.map_or(0, |it| usage::marker_bytes(key, parsed.kind, it)));
        let bytes = marker_bytes.entry(parsed.bucket).or_default();
        *bytes = (*bytes + more).saturating_sub(less);
        if *bytes == 0 {
            marker_bytes.remove(&parsed.bucket);
        }
        *entries = *entries + u64::from(new.is_some()) - u64::from(old.is_some());
        if summary.entries == 0 {
            partitions.remove(&partition);
            unsettled.replace(partition, Entries::default());
        }
    }

    fn save(&self) -> Option<Vec<u8>> {
        self.0.save()
    }

    fn restore(&mut self, saved: &[u8]) -> bool {
        self.0.restore(saved).is_some()
    }
}

/// Shows the change feed each write too.
struct Tapped(Watcher, Arc<Tap>);

impl Observer for Tapped {
    fn changed(&mut self, key: &[u8], old: Option<Appearance>, new: Option<Appearance>) {
        self.0.changed(key, old, new);
        self.1.note(key, old, new, false);
    }

    fn amended(&mut self, key: &[u8], old: Appearance, new: Appearance) {
        self.0.changed(key, Some(old), Some(new));
        self.1.note(key, Some(old), Some(new), true);
    }

    fn save(&self) -> Option<Vec<u8>> {
        self.0.save()
    }

    fn restore(&mut self, saved: &[u8]) -> bool {
        self.0.restore(saved)
    }
}

#[cfg(test)]
mod tests {
    use cairn_store::{Attributes, ObjectStat, Version};

    use super::*;

    const HORIZON: Epoch = Epoch(2);

    /// All that one key can be, oldest first: absent, and then an object or a tombstone of each
    /// epoch from below the horizon to above it.
    fn states() -> Vec<Option<Stat>> {
        let attributes = Attributes::default();
        let object = ObjectStat { size_bytes: 1, attributes, damaged: false, position: 0 };
        let stat = |nth: u64| Stat {
            version: Version { born: Birth::new(1 + nth / 2), counter: nth, ..Version::default() },
            object: nth.is_multiple_of(2).then_some(object),
        };
        std::iter::once(None).chain((0..6).map(|nth| Some(stat(nth)))).collect()
    }

    /// Of a disk that has been through every state, and ended in `stat`.
    fn slices(stat: Option<Stat>) -> Vec<Digest> {
        let (mut summary, key_hash) = (Summary::empty(), xxh3_64(b"key"));
        let mut count = |&Stat { version, object }: &Stat, come| {
            let form = object.map_or(Form::Tombstone, |_| Form::Object);
            let (size_bytes, extension) = Default::default();
            summary.count(key_hash, Appearance { version, form, size_bytes, extension }, come);
        };
        for come in [true, false] {
            states().iter().flatten().for_each(|stat| count(stat, come));
        }
        stat.inspect(|stat| count(stat, true));
        summary.slices(HORIZON)
    }

    #[test]
    fn clients_cannot_know_which_keys_collide_in_a_surplus() {
        let hash = || std::hash::BuildHasher::hash_one(Surplus::default().noted.hasher(), 0_u64);
        assert_ne!(hash(), hash());
    }

    #[test]
    fn only_a_tombstone_below_the_horizon_looks_like_absence() {
        let like_absence = states().into_iter().map(|stat| slices(stat) == slices(None));
        assert!(like_absence.eq([true, false, true, false, false, false, false]));
    }

    #[test]
    fn a_surplus_explains_where_a_disk_is_ahead_and_never_where_it_is_behind() {
        for (our_nth, ours) in states().into_iter().enumerate().skip(1) {
            for (their_nth, theirs) in states().into_iter().enumerate() {
                let (mut surplus, id) = (Surplus::default(), PartitionId(0));
                for _listed_twice in 0..2 {
                    surplus.note(id, HORIZON, b"key", &ours.unwrap(), theirs.as_ref());
                }
                let agree = surplus.taken_from(id, slices(ours)) == slices(theirs);
                assert_eq!(agree, our_nth >= their_nth, "{ours:?} against {theirs:?}");
            }
        }
    }
}
