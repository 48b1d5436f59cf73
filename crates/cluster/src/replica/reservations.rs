//! What a voter remembers of the versions that writes are about to use.
//!
//! It is all in memory. A disk that opens again begins an epoch, and every version of that epoch is
//! higher than the ones that were forgotten.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use cairn_map::Rule;
use cairn_store::{Key, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::Visit;
use crate::message::{Reply, Response};

/// Keys that share a slot share its counter. That costs a write a second round trip if another key
/// of its slot was written in the same millisecond, or by a node whose clock is ahead.
const SLOTS: usize = 4096;

/// The highest counter that has been reserved for any key of each slot.
#[derive(Default)]
pub(super) struct Reservations(OnceLock<Box<[AtomicU64]>>);

impl Reservations {
    /// Gives the highest counter that had been reserved before.
    fn reserve(&self, key: &[u8], counter: u64) -> u64 {
        let slots = self.0.get_or_init(|| (0..SLOTS).map(|_| AtomicU64::default()).collect());
        slots[xxh3_64(key) as usize % SLOTS].fetch_max(counter, SeqCst)
    }
}

impl Visit<'_> {
    pub(super) async fn reserve(&self, key: Key, counter: u64) -> Response {
        let written = self.vote(&key).await?.map(|stat| stat.version).unwrap_or_default();
        let remembers = self.node.peek_map().obeys(Rule::Reservations);
        let reserve = |_: &_| self.replica.reservations.reserve(&key, counter);
        let counter = if remembers { self.admit(&key, reserve).await? } else { 0 };
        let reserved = Version { epoch: self.target.epoch.0, counter, ..Version::default() };
        Ok(Reply::Reserved(written.max(reserved)))
    }
}
