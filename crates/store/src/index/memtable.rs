//! The index's updates since a checkpoint.
//!
//! Every lookup comes here first, and a search tree would cost it a cache miss for each of a dozen
//! comparisons. So lookups go by hash, and only walks use the tree.

use std::collections::{BTreeMap, btree_map};
use std::ops::Bound;
use std::sync::Arc;

use indexmap::IndexMap;

use crate::scheduler::Dependency;

/// An encoded entry, and the batch that a reader must see durable before it is shown.
pub struct Update {
    pub value: Box<[u8]>,
    pub dependency: Dependency,
}

#[derive(Default)]
pub struct Memtable {
    /// Clients choose the keys, so the hash is seeded at random. No order depends on it.
    updates: IndexMap<Arc<[u8]>, Update>,
    /// Each key's place in `updates`.
    in_order: BTreeMap<Arc<[u8]>, usize>,
    /// Counts overwritten updates too, as replay would have to go through them.
    bytes: u64,
}

impl Memtable {
    pub fn insert(&mut self, key: &[u8], value: Box<[u8]>, dependency: Dependency) {
        self.bytes += (key.len() + value.len()) as u64;
        let key = Arc::<[u8]>::from(key);
        if let (place, None) = self.updates.insert_full(key.clone(), Update { value, dependency }) {
            self.in_order.insert(key, place);
        }
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<&Update> {
        self.updates.get(key)
    }

    pub(super) fn ascending_from(&self, key: &[u8]) -> Ascending<'_> {
        let places = self.in_order.range::<[u8], _>((Bound::Included(key), Bound::Unbounded));
        Ascending { memtable: self, places }
    }

    pub(super) fn len(&self) -> usize {
        self.updates.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The removal of the empty key takes no bytes.
    pub fn is_empty(&self) -> bool {
        self.in_order.is_empty()
    }
}

/// A memtable's updates, in the order of their keys.
pub struct Ascending<'a> {
    memtable: &'a Memtable,
    places: btree_map::Range<'a, Arc<[u8]>, usize>,
}

impl<'a> Iterator for Ascending<'a> {
    type Item = (&'a [u8], &'a Update);

    fn next(&mut self) -> Option<Self::Item> {
        self.places.next().map(|(key, &place)| (&**key, &self.memtable.updates[place]))
    }
}
