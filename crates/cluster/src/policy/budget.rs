//! A bound on something that requests hold while they run.

use std::sync::Arc;
#[cfg(not(test))]
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

#[cfg(test)]
use cairn_interleave::AtomicU64;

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

    pub fn limit(&self) -> u64 {
        self.limit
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

#[cfg(test)]
mod tests {
    use cairn_interleave::{explore, switch, thread};

    use super::*;

    #[test]
    fn the_last_share_goes_to_one_thread_and_all_come_back_in_any_interleaving() {
        explore(1_000, || {
            let (budget, alone) = (Budget::new(1), parking_lot::Mutex::new(()));
            let request = || {
                let Some(_share) = budget.take(5) else { return };
                let _alone = alone.try_lock().expect("nobody else has a share");
                switch();
            };
            thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(request))));
            assert_eq!(budget.used(), 0);
        });
    }
}
