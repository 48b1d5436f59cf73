//! A bound on something that requests hold while they run.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Refuses rather than queues: a client told early to slow down loses less than one kept waiting.
#[derive(Debug)]
pub(crate) struct Budget {
    used: Arc<AtomicU64>,
    limit: u64,
}

/// A share of a [`Budget`], given back when dropped.
#[derive(Debug)]
pub(crate) struct Share {
    used: Arc<AtomicU64>,
    amount: u64,
}

impl Budget {
    pub fn new(limit: u64) -> Self {
        Self { used: Arc::default(), limit }
    }

    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// The last share may overshoot the limit, so that none is too large ever to be had.
    pub fn take(&self, amount: u64) -> Option<Share> {
        let before = self.used.fetch_add(amount, Relaxed);
        let share = Share { used: self.used.clone(), amount };
        (before < self.limit).then_some(share)
    }
}

impl Share {
    pub fn amount(&self) -> u64 {
        self.amount
    }

    /// Joins it with another of the same budget.
    pub fn merge(&mut self, mut other: Self) {
        self.amount += std::mem::take(&mut other.amount);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.used.fetch_sub(self.amount, Relaxed);
    }
}
