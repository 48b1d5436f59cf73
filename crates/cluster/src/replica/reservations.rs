//! What a voter remembers of the versions that writes are about to use.
//!
//! It is all in memory. A disk that opens again begins an epoch, and every version of that epoch is
//! higher than the ones that were forgotten.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use cairn_map::Rule;
use cairn_store::{Key, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::Handler;
use crate::key::{self, Kind, Parsed};
use crate::message::{Reply, Reservation, Response};
use crate::route::Route;

/// Keys that share a slot share its counter. That costs a write a second round trip if another key
/// of its slot was written in the same millisecond, or by a node whose clock is ahead.
const SLOTS: usize = 4096;

/// Claims have slots of their own, or a busy key could outbid every ballot of another.
const CLAIM_SLOTS: usize = 1024;

/// The highest counter that has been reserved for any key of each slot.
#[derive(Default)]
pub(super) struct Reservations(OnceLock<Box<[AtomicU64]>>);

impl Reservations {
    /// Gives the highest counter that had been reserved before.
    fn reserve(&self, key: &[u8], counter: u64) -> u64 {
        let fresh = || (0..SLOTS + CLAIM_SLOTS).map(|_| AtomicU64::default()).collect();
        let (plain, claims) = self.0.get_or_init(fresh).split_at(SLOTS);
        let is_claim = Parsed::of(key).is_some_and(|parsed| parsed.kind == Kind::Claim);
        let slots = if is_claim { claims } else { plain };
        slots[xxh3_64(key) as usize % slots.len()].fetch_max(counter, SeqCst)
    }
}

impl Handler<'_> {
    pub(super) async fn reserve(&self, key: Key, reservation: Reservation) -> Response {
        let epoch = self.target.epoch.0;
        let (counter, write) = match reservation {
            Reservation::Write { counter, writer } => {
                (counter, Some(Version { epoch, counter, writer, step: 0, born: epoch }))
            }
            Reservation::Resent(version) => (0, Some(version)),
            Reservation::Counter(counter) => (counter, None),
        };
        let reserve = |route: &Route| {
            if let Some(version) = write.filter(|_| key::is_object(&key)) {
                self.replica.unfinished.begin(&key, version, route);
            }
            self.replica.reservations.reserve(&key, counter)
        };
        let counter = self.admit(&key, reserve).await?;
        let written = self.vote(&key).await?.map(|stat| stat.version).unwrap_or_default();
        // A call that the quorum did not need may come after its commit.
        if write.is_some_and(|version| version <= written) {
            self.replica.unfinished.finish(&key, written);
        }
        let counter = if self.node.peek_map().obeys(Rule::Reservations) { counter } else { 0 };
        Ok(Reply::Reserved(written.max(Version { epoch, counter, ..Version::default() })))
    }
}
