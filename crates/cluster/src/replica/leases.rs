//! What a replica keeps between the calls of one stream.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Instant;
use crate::message::{LeaseId, Refusal};

/// How many readers, and how many uploads, one disk keeps.
const MAX_LEASES: usize = 4096;

/// Values that are dropped when they go unused, since their coordinator may have died.
pub(super) struct Leases<T>(Mutex<FxHashMap<LeaseId, (T, Instant)>>);

impl<T: Clone> Leases<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// The value under `id`, which is `value` unless there was one.
    pub fn grant(&self, id: LeaseId, value: T, now: Instant) -> Result<T, Refusal> {
        let mut leases = self.0.lock();
        if leases.len() >= MAX_LEASES {
            return Err(Refusal::Busy);
        }
        Ok(leases.entry(id).or_insert((value, now)).0.clone())
    }

    pub fn renew(&self, id: LeaseId, now: Instant) -> Result<T, Refusal> {
        let mut leases = self.0.lock();
        let (value, used) = leases.get_mut(&id).ok_or(Refusal::Missing)?;
        *used = now;
        Ok(value.clone())
    }

    pub fn release(&self, id: LeaseId) -> Option<T> {
        self.0.lock().remove(&id).map(|(value, _)| value)
    }

    pub fn expire(&self, now: Instant, term: Duration) {
        // Dropping a value calls the store, so it is done after the table is unlocked.
        let expired: Vec<_> = self.0.lock().extract_if(|_, (_, used)| now - *used > term).collect();
        drop(expired);
    }
}
