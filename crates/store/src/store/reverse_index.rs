//! Who points into a few chosen extents: a reverse index, made when it is needed.
//!
//! Chunks do not say whose they are. One pass over the index finds the owners for many extents at
//! once, and every later update keeps the result exact. So the index alone decides what is live:
//! no rot in an extent can hide a chunk, and any number of entries can share one.

use std::collections::{BTreeSet, HashMap};

use rustc_hash::FxHashSet;

use crate::Key;
use crate::chunk::Chunk;
use crate::entry::Entry;
use crate::place::{ExtentId, Place};

#[derive(Default)]
struct Followed {
    chosen: FxHashSet<ExtentId>,
    /// This one and all after it are followed for good.
    all_from: Option<ExtentId>,
}

impl Followed {
    fn contains(&self, extent: &ExtentId) -> bool {
        self.all_from.is_some_and(|first| *extent >= first) || self.chosen.contains(extent)
    }
}

#[derive(Default)]
pub struct ReverseIndex {
    extents: Followed,
    /// The entries that have a chunk in one of them. Clients choose the keys, so the hash is seeded
    /// at random. No order depends on it.
    entries: HashMap<Key, Entry>,
    /// Those chunks in disk order, each with an owner.
    owners: BTreeSet<(Chunk, Key)>,
}

impl ReverseIndex {
    /// Follows these extents and no others. Those that are new to it need a pass over the index.
    pub fn turn_to(&mut self, extents: FxHashSet<ExtentId>) {
        self.extents.chosen = extents;
        let covered = |chunk: &Chunk| self.extents.contains(&chunk.place.extent);
        self.owners.retain(|(chunk, _)| covered(chunk));
        self.entries.retain(|_, entry| entry.chunks().iter().any(covered));
    }

    /// Also follows `first` and all after it, whatever else it turns to.
    pub fn follow_all_from(&mut self, first: ExtentId) {
        self.extents.all_from = Some(first);
    }

    /// What is left of it with no chosen extents, if anything is.
    pub fn without_chosen(mut self) -> Option<Self> {
        self.extents.all_from?;
        if !self.extents.chosen.is_empty() {
            self.turn_to(FxHashSet::default());
        }
        Some(self)
    }

    /// An entry that points into the extents that are followed for good.
    pub fn first_lasting_owner(&self) -> Option<(&Key, &Entry)> {
        let first = least_at(Place::start_of(self.extents.all_from?));
        let (_, key) = self.owners.range((first, Key::new())..).next()?;
        Some((key, &self.entries[key]))
    }

    /// Notes that this is now the entry of `key`.
    pub fn note(&mut self, key: &[u8], entry: Option<&Entry>) {
        let Self { extents, entries, owners } = self;
        let covered = |chunk: &&Chunk| extents.contains(&chunk.place.extent);
        if let Some((key, old)) = entries.remove_entry(key) {
            for chunk in old.chunks().iter().filter(covered) {
                owners.remove(&(*chunk, key.clone()));
            }
        }
        if let Some(entry) = entry.filter(|entry| entry.chunks().iter().any(|c| covered(&c))) {
            let key = Key::copy_from_slice(key);
            owners.extend(entry.chunks().iter().filter(covered).map(|chunk| (*chunk, key.clone())));
            entries.insert(key, entry.clone());
        }
    }

    /// Stops following an extent that is empty, before it is used again.
    pub fn forget(&mut self, extent: ExtentId) {
        self.extents.chosen.remove(&extent);
        // There are none, unless the count that called it empty came wrong from the disk.
        let from = |extent| (least_at(Place::start_of(extent)), Key::new());
        self.owners.extract_if(from(extent)..from(ExtentId(extent.0 + 1)), |_| true).for_each(drop);
    }

    /// The chunks from `place` to the end of its extent, in order, once for each owner.
    pub fn chunks_from(&self, place: Place) -> impl Iterator<Item = Chunk> {
        self.owners_from(place).map(|(chunk, _)| *chunk)
    }

    /// The same, each with its owner's key.
    pub fn owners_from(&self, place: Place) -> impl Iterator<Item = &(Chunk, Key)> {
        let owners = self.owners.range((least_at(place), Key::new())..);
        owners.take_while(move |(chunk, _)| chunk.place.extent == place.extent)
    }

    /// The entries that point at `chunk`.
    pub fn owners_of(&self, chunk: Chunk) -> impl Iterator<Item = (&Key, &Entry)> {
        let owners = self.owners.range((chunk, Key::new())..);
        owners
            .take_while(move |(owned, _)| *owned == chunk)
            .map(|(_, key)| (key, &self.entries[key]))
    }
}

fn least_at(place: Place) -> Chunk {
    Chunk { place, body_bytes: 0, trailer_bytes: 0, nonce: 0 }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use super::*;

    #[test]
    fn clients_cannot_know_which_keys_collide() {
        let hash = || ReverseIndex::default().entries.hasher().hash_one(b"key");
        assert_ne!(hash(), hash());
    }
}
