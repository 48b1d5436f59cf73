//! A bound on something that requests hold while they run.

use std::sync::Arc;
#[cfg(not(test))]
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

#[cfg(test)]
use cairn_interleave::AtomicU64;

/// How much of something is in use, and how much may be. A clone counts with the original.
#[derive(Debug, Clone)]
pub struct Budget {
    used: Arc<AtomicU64>,
    limit: u64,
}

/// A share of a [`Budget`], given back when dropped.
#[derive(Debug)]
pub struct Share {
    budget: Budget,
    amount: u64,
}

impl Budget {
    /// With nothing in use.
    pub fn new(limit: u64) -> Self {
        Self { used: Arc::default(), limit }
    }

    /// The sum of all shares.
    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// How much may be in use.
    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// A share of nothing yet.
    pub fn share(&self) -> Share {
        Share { budget: self.clone(), amount: 0 }
    }

    /// A share of `amount`, unless the budget is spent.
    pub fn take(&self, amount: u64) -> Option<Share> {
        let mut share = self.share();
        share.grow_to(amount).then_some(share)
    }
}

impl Share {
    /// Its size.
    pub fn amount(&self) -> u64 {
        self.amount
    }

    /// Says whether the budget had anything left, and stays as it was if not. The last share may
    /// overshoot the limit, so that none is too large ever to be had.
    pub fn grow_to(&mut self, amount: u64) -> bool {
        let before = self.amount;
        let has_room =
            amount <= before || self.resize(amount) - (amount - before) < self.budget.limit;
        if !has_room {
            self.resize(before);
        }
        has_room
    }

    /// Becomes `amount`, whatever the limit. Gives the sum of all shares.
    pub fn resize(&mut self, amount: u64) -> u64 {
        let change = amount.wrapping_sub(std::mem::replace(&mut self.amount, amount));
        self.budget.used.fetch_add(change, Relaxed).wrapping_add(change)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.resize(0);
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
