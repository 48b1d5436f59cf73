//! A checksum of the whole map, which is kept up to date at the cost of what a delta changes.
//!
//! Every node applies each delta for itself. Two builds whose rules differ would get different maps,
//! and the digest of the log would not show it. So a delta carries the checksum of the map that its
//! proposer got.
//!
//! The checksum is a sum with one term for each node, disk, partition, bucket and so on. Successive
//! maps share what is unchanged, so the terms that differ are found without reading the rest.

use imbl::{OrdMap, OrdSet, ordmap, ordset};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Map;
use crate::acceptances::Acceptances;
use crate::history::Trail;
use crate::pages::Pages;

/// Equal for equal maps, whichever way they were arrived at.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum([u8; 8]);

impl Checksum {
    /// Reads all of `map`.
    pub fn of(map: &Map) -> Self {
        Self([0; 8]).updated(&Map::blank(), map)
    }

    /// That of `after`, if this is that of `before`.
    pub fn updated(self, before: &Map, after: &Map) -> Self {
        let mut sum = Sum { total: u64::from_le_bytes(self.0), field: 0, buffer: Vec::new() };
        // Taking the map apart makes a field that is missing here an error. New ones go last.
        macro_rules! add_fields {
            ($($field:ident: $how:ident,)*) => {
                // The first two have the log's own digests, and the other two are not stored.
                let Map { trail: _, openings: _, omitted: _, rules: _, $($field,)* } = before;
                $(sum.$how($field, &after.$field);)*
            };
        }
        add_fields! {
            level: value,
            cluster: value,
            hash_key: value,
            epoch: value,
            reshaped_at: value,
            rebuilt_at: value,
            roll_call: map,
            ratified: value,
            probation: map,
            placed_at: value,
            fenced_at: value,
            last_node: value,
            last_disk: value,
            last_bucket: value,
            nodes: map,
            disks: table,
            partitions: table,
            moving: set,
            doubted: set,
            buckets: map,
            bucket_names: map,
            removed_buckets: set,
            access_keys: map,
            revocations: map,
            withdrawals: map,
            catalog_changed_at: value,
            floor_rose_at: value,
            without_floors: value,
            unsure_removals: set,
            creations: map,
            copys_trail: table,
            leaps: value,
            acceptances: table,
            is_never_restored: value,
            rebuild_skips: value,
            branches: table,
            maintenance: map,
            additions: table,
        }
        sum.map_as(&before.buckets, &after.buckets, |id, bucket| {
            let added = Vec::from_iter(bucket.settings.added());
            (!added.is_empty()).then_some((id, added))
        });
        Self(sum.total.to_le_bytes())
    }
}

/// A part of the map that is made of several collections.
pub(crate) trait Table {
    /// Hands each of them to `sum`, always in the same order.
    fn compare(&self, after: &Self, sum: &mut Sum);
}

/// A trail is long, and deltas only ever drop it whole.
impl Table for Trail {
    fn compare(&self, after: &Self, sum: &mut Sum) {
        let is_empty = |trail: &Self| *trail == Self::default();
        sum.value(&is_empty(self), &is_empty(after));
    }
}

impl Table for Acceptances {
    fn compare(&self, after: &Self, sum: &mut Sum) {
        let Self { last, handed_over } = self;
        sum.map(last, &after.last);
        sum.map(handed_over, &after.handed_over);
    }
}

/// Each call takes out the terms that only `before` has, and puts in those that only `after` has.
pub(crate) struct Sum {
    total: u64,
    /// Counts the calls, so that equal values in two fields give different terms.
    field: u64,
    buffer: Vec<u8>,
}

impl Sum {
    /// For something small, as it is one term.
    pub fn value<T: Serialize + PartialEq>(&mut self, before: &T, after: &T) {
        self.replace((before != after).then_some((Some(before), Some(after))));
    }

    pub fn map<K: Serialize + Ord + Clone, V: Serialize + PartialEq + Clone>(
        &mut self,
        before: &OrdMap<K, V>,
        after: &OrdMap<K, V>,
    ) {
        self.map_as(before, after, |key, value| Some((key, value)));
    }

    /// The same, with what `term` makes of each entry, if anything.
    fn map_as<'a, K: Ord + Clone, V: PartialEq + Clone, T: Serialize>(
        &mut self,
        before: &'a OrdMap<K, V>,
        after: &'a OrdMap<K, V>,
        term: impl Fn(&'a K, &'a V) -> Option<T>,
    ) {
        let differences = (!before.ptr_eq(after)).then(|| before.diff(after));
        self.replace(differences.into_iter().flatten().map(|item| match item {
            ordmap::DiffItem::Add(key, value) => (None, term(key, value)),
            ordmap::DiffItem::Update { old, new } => (term(old.0, old.1), term(new.0, new.1)),
            ordmap::DiffItem::Remove(key, value) => (term(key, value), None),
        }));
    }

    pub fn set<T: Serialize + Ord + Clone>(&mut self, before: &OrdSet<T>, after: &OrdSet<T>) {
        let differences = (!before.ptr_eq(after)).then(|| before.diff(after));
        self.replace(differences.into_iter().flatten().map(|item| match item {
            ordset::DiffItem::Add(value) => (None, Some(value)),
            ordset::DiffItem::Remove(value) => (Some(value), None),
        }));
    }

    pub fn pages<T: Serialize + PartialEq + Clone, const PAGE: usize>(
        &mut self,
        before: &Pages<T, PAGE>,
        after: &Pages<T, PAGE>,
    ) {
        let placed = |(at, old, new): (usize, Option<_>, Option<_>)| {
            (old.map(|it| (at, it)), new.map(|it| (at, it)))
        };
        self.replace(before.differences(after).map(placed));
    }

    fn table<T: Table>(&mut self, before: &T, after: &T) {
        before.compare(after, self);
    }

    fn replace<T: Serialize>(&mut self, terms: impl IntoIterator<Item = (Option<T>, Option<T>)>) {
        self.field += 1;
        terms.into_iter().for_each(|(old, new)| {
            self.total = self.total.wrapping_sub(self.hash(old)).wrapping_add(self.hash(new));
        });
    }

    fn hash(&mut self, term: Option<impl Serialize>) -> u64 {
        let Some(term) = term else { return 0 };
        self.buffer.clear();
        postcard::to_io(&term, &mut self.buffer).expect("a vector takes any length");
        xxh3_64_with_seed(&self.buffer, self.field)
    }
}
