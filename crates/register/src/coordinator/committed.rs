//! Remembering which versions are committed.
//!
//! A version is *committed* once a quorum has flushed it, and every other seat has flushed it too or
//! is on record as behind. Only then may it be acknowledged or shown, because a sole survivor with
//! no record against it is taken to have everything. Rounds keep it so for ever.
//!
//! A read that does not know this of its answer must find it out from every seat. Whatever lies
//! below the floor is committed; for younger versions, this table spares a node doing so twice.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cairn_map::Rule;
use cairn_store::Version;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Registers;
use crate::route::Route;

/// The table has a slot of eight bytes for each so many bytes of the node's cache.
const CACHE_BYTES_PER_SLOT: u64 = 512;

/// Fingerprints of committed versions. One that is overwritten by another only costs a vote.
pub struct Committed(Box<[AtomicU64]>);

impl Committed {
    pub fn new(cache_bytes: u64) -> Self {
        Self((0..=cache_bytes / CACHE_BYTES_PER_SLOT).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn insert(&self, key: &[u8], version: Version) {
        let (slot, fingerprint) = self.locate(key);
        slot.store(fingerprint(version), Relaxed);
    }

    pub fn contains(&self, key: &[u8], version: Version) -> bool {
        self.as_of_now(key)(version)
    }

    /// Tells later whether a version of `key` was in the table at this call.
    pub fn as_of_now(&self, key: &[u8]) -> impl Fn(Version) -> bool + use<> {
        let (slot, fingerprint) = self.locate(key);
        let known = slot.load(Relaxed);
        move |version| fingerprint(version) == known
    }

    /// The slot follows from the key alone, so that a version takes the place of the one before.
    fn locate(&self, key: &[u8]) -> (&AtomicU64, impl Fn(Version) -> u64 + use<>) {
        let of_key = xxh3_64_with_seed(key, 0);
        let fingerprint = move |version: Version| {
            xxh3_64_with_seed(version.to_words().map(u64::to_le_bytes).as_flattened(), of_key)
        };
        (&self.0[of_key as usize % self.0.len()], fingerprint)
    }
}

impl Registers {
    /// Whether this node has found `version` to be committed, and has not forgotten that.
    pub fn remembers_committed(&self, key: &[u8], version: Version) -> bool {
        self.committed.contains(key, version)
    }

    /// Whether a read may show `version` on the word of a quorum alone.
    pub(super) fn knows_committed(&self, route: &Route, key: &[u8], version: Version) -> bool {
        version.born_in() < route.floor.0
            || self.committed.contains(key, version)
            || ![Rule::ReadRepair, Rule::ReadsNeedEverySeat]
                .iter()
                .all(|&it| self.node.peek_map().obeys(it))
    }
}
