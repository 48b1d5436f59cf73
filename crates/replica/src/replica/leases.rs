//! What a replica keeps between the calls of one stream.
//!
//! A lease lasts while its coordinator renews it, however slow the client is. But one whose stream
//! has made no progress for a while is *idle*, and gives way when others need its place or its room.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Instant;
use crate::message::{LeaseId, Refusal};

/// How many readers, and how many uploads, one disk keeps.
const MAX_LEASES: usize = 4096;

/// Values that are dropped unless they are renewed, since their coordinator may have died.
///
/// Dropping a value calls the store, so that is always done after the table is unlocked.
pub struct Leases<T> {
    table: Mutex<Table<T>>,
    idle_after: Duration,
}

struct Table<T> {
    leases: FxHashMap<LeaseId, Lease<T>>,
    /// The last that were released while they were not here. A release can overtake its grant.
    released: VecDeque<LeaseId>,
}

struct Lease<T> {
    value: T,
    renewed: Instant,
    progressed: Instant,
}

impl<T: Clone> Leases<T> {
    pub fn new(idle_after: Duration) -> Self {
        let table = Table { leases: FxHashMap::default(), released: VecDeque::new() };
        Self { table: Mutex::new(table), idle_after }
    }

    /// The value under `id`, which is `value` unless there was one.
    pub fn grant(&self, id: LeaseId, value: T, now: Instant) -> Result<T, Refusal> {
        let _evicted;
        let mut table = self.table.lock();
        if table.released.contains(&id) {
            return Err(Refusal::Missing);
        }
        let leases = &mut table.leases;
        if leases.len() >= MAX_LEASES && !leases.contains_key(&id) {
            let idle = leases.iter().filter(|(_, lease)| self.is_idle(lease, now));
            let (&idlest, _) = idle.min_by_key(|(_, it)| it.progressed).ok_or(Refusal::Busy)?;
            _evicted = leases.remove(&idlest);
        }
        Ok(leases.entry(id).or_insert(Lease { value, renewed: now, progressed: now }).value.clone())
    }

    /// Keeps it for another term. That is no progress.
    pub fn renew(&self, id: LeaseId, now: Instant) -> Result<T, Refusal> {
        self.update(id, |lease| lease.renewed = now)
    }

    /// The same, for a stream that has moved on by a window.
    pub fn advance(&self, id: LeaseId, now: Instant) -> Result<T, Refusal> {
        self.update(id, |lease| (lease.renewed, lease.progressed) = (now, now))
    }

    fn update(&self, id: LeaseId, change: impl FnOnce(&mut Lease<T>)) -> Result<T, Refusal> {
        let mut table = self.table.lock();
        let lease = table.leases.get_mut(&id).ok_or(Refusal::Missing)?;
        change(lease);
        Ok(lease.value.clone())
    }

    pub fn release(&self, id: LeaseId) -> Option<T> {
        let mut table = self.table.lock();
        let lease = table.leases.remove(&id);
        if lease.is_none() {
            if table.released.len() == MAX_LEASES {
                table.released.pop_front();
            }
            table.released.push_back(id);
        }
        lease.map(|lease| lease.value)
    }

    /// Those that are idle, the idlest first.
    pub fn idle(&self, now: Instant) -> Vec<(LeaseId, T)> {
        let table = self.table.lock();
        let mut idle: Vec<_> = table.leases.iter().filter(|it| self.is_idle(it.1, now)).collect();
        idle.sort_by_key(|(_, lease)| lease.progressed);
        idle.into_iter().map(|(&id, lease)| (id, lease.value.clone())).collect()
    }

    fn is_idle(&self, lease: &Lease<T>, now: Instant) -> bool {
        now - lease.progressed > self.idle_after
    }

    pub fn expire(&self, now: Instant, term: Duration) {
        let has_run_out = |_: &LeaseId, lease: &mut Lease<T>| now - lease.renewed > term;
        let expired: Vec<_> = self.table.lock().leases.extract_if(has_run_out).collect();
        drop(expired);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_table_gives_the_place_of_an_idle_lease_to_a_new_one_and_no_other() {
        let (leases, at) =
            (Leases::new(Duration::from_secs(60)), |s| Instant(Duration::from_secs(s)));
        let ids = || (0..MAX_LEASES as u64).map(LeaseId);
        ids().for_each(|id| leases.grant(id, (), at(0)).unwrap());
        assert_eq!(leases.grant(LeaseId(u64::MAX), (), at(50)), Err(Refusal::Busy));
        leases.renew(LeaseId(0), at(50)).unwrap();
        ids().skip(1).for_each(|id| leases.advance(id, at(50)).unwrap());
        assert_eq!(leases.grant(LeaseId(u64::MAX), (), at(70)), Ok(()));
        assert_eq!(leases.renew(LeaseId(0), at(70)), Err(Refusal::Missing));
        assert_eq!(leases.grant(LeaseId(u64::MAX - 1), (), at(70)), Err(Refusal::Busy));
    }
}
