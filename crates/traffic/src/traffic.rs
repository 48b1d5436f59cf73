//! A node's accounts, and their review twice a second.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

use crate::share::{Period, Sharing};
use crate::{Account, Watch};

const PERIOD: Duration = Duration::from_millis(500);
/// A key counts as using the node for so long after a request.
const PRESENCE: Duration = Duration::from_secs(30);
/// Its usual rate has faded by then, and its account is dropped.
const MEMORY: Duration = Duration::from_secs(300);

/// All that clients ask of one node.
#[derive(Default)]
pub struct Traffic {
    /// Whoever looks on.
    pub watch: Watch,
    books: Mutex<Books>,
    reviewed_us: AtomicU64,
    timed: AtomicU64,
    slow: AtomicU64,
    worked_us: AtomicU64,
}

#[derive(Default)]
struct Books {
    accounts: HashMap<String, Arc<Account>>,
    sharing: Sharing,
    share: Option<f64>,
    held_back: Vec<String>,
}

/// How a request's time compares with its latency limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Speed {
    /// It has no such limit.
    Untimed,
    /// Within it.
    Quick,
    /// Over it, or shed.
    Slow,
}

impl Traffic {
    /// The account of the key with this id. It stays the same for as long as anybody holds it.
    pub fn account(&self, id: &str, now: Duration) -> Arc<Account> {
        let books = &mut *self.books.lock();
        let open = || {
            let account = Arc::<Account>::default();
            account.set_share(books.share, true, now);
            account
        };
        books.accounts.entry(id.into()).or_insert_with(open).clone()
    }

    /// Counts a request that the cluster has `worked` on for so long, with no wait for a turn or a client.
    pub fn answered(&self, speed: Speed, worked: Duration, now: Duration) {
        self.worked_us.fetch_add(worked.as_micros() as u64, Relaxed);
        if speed != Speed::Untimed {
            self.timed.fetch_add(1, Relaxed);
        }
        if speed == Speed::Slow {
            self.slow.fetch_add(1, Relaxed);
        }
        let reviewed_us = self.reviewed_us.load(Relaxed);
        let length = now.saturating_sub(Duration::from_micros(reviewed_us));
        let now_us = now.as_micros() as u64;
        if length >= PERIOD
            && self.reviewed_us.compare_exchange(reviewed_us, now_us, Relaxed, Relaxed).is_ok()
        {
            self.review(length, now);
        }
    }

    /// The ids of the keys that their shares are holding back.
    pub fn held_back(&self, now: Duration) -> Vec<String> {
        let is_current = now < Duration::from_micros(self.reviewed_us.load(Relaxed)) + 10 * PERIOD;
        if is_current { self.books.lock().held_back.clone() } else { Vec::new() }
    }

    fn review(&self, length: Duration, now: Duration) {
        let Books { accounts, sharing, share, held_back } = &mut *self.books.lock();
        let mut period = Period {
            length,
            timed: self.timed.swap(0, Relaxed),
            slow: self.slow.swap(0, Relaxed),
            under_way: Duration::from_micros(self.worked_us.swap(0, Relaxed))
                .div_duration_f64(length),
            ..Period::default()
        };
        let mut rates = Vec::new();
        held_back.clear();
        accounts.retain(|id, account| {
            let (usage, asked_at) = account.end_period();
            let (rate, idle) = (usage.units / length.as_secs_f64(), now.saturating_sub(asked_at));
            period.rate += rate;
            period.heaviest_rate = period.heaviest_rate.max(rate);
            period.keys += usize::from(idle < PRESENCE);
            held_back.extend(usage.was_held.then(|| id.clone()));
            let stays = idle < MEMORY || Arc::strong_count(account) > 1 || account.is_in_debt(now);
            rates.extend(stays.then(|| (account.clone(), rate, usage.was_held)));
            stays
        });
        period.was_binding = !held_back.is_empty();
        let was_shared = share.is_some();
        *share = sharing.review(&period);
        for (account, rate, was_held) in rates {
            // A flood must not become a habit, and one that has made the shares useless must fade.
            if period.is_mostly_slow() && !was_shared {
                account.learn(0.0, length);
            } else if period.is_mostly_quick() && !was_held {
                account.learn(rate, length);
            }
            account.set_share(*share, was_shared || Some(rate) < *share, now);
        }
    }
}

#[cfg(test)]
mod tests;
