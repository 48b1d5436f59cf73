//! Slowing background copies by their effect on clients.
//!
//! A disk's queue already serves clients first, but one large copy in the way, or a saturated
//! link, still shows in their latency. So that is what is watched: the rate of copying halves
//! while too many requests are slow, and creeps back up while they are not.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Config, Instant, Node};

const ADJUST_EVERY: Duration = Duration::from_millis(100);
/// One request in this many may be slow.
const TOLERATED: u32 = 20;
const MAX_BYTES_PER_SECOND: u64 = 1 << 31;
/// What a copy costs however small it is.
const OVERHEAD_BYTES: u64 = 4096;
/// A shorter wait is carried over to the next copy, rather than cost a timer.
const SHORTEST_WAIT: Duration = Duration::from_millis(5);

/// Whether bytes go to a disk or come from it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    In,
    Out,
}

/// One disk's allowance for background copies, each way.
#[derive(Default)]
pub(crate) struct Pace {
    requests: AtomicU32,
    slow_requests: AtomicU32,
    allowance: Mutex<Option<Allowance>>,
}

struct Allowance {
    bytes_per_second: u64,
    adjusted_at: Instant,
    /// By [`Way`].
    spent_until: [Instant; 2],
}

impl Pace {
    /// Times something that a client waits for. A write may take twice as long as a read.
    pub async fn time<T>(&self, node: &Node, way: Way, request: impl Future<Output = T>) -> T {
        let start = node.now();
        let answer = request.await;
        self.note(
            node.now() - start > node.config.yield_above * if way == Way::In { 2 } else { 1 },
        );
        answer
    }

    /// Waits for the turn of a copy of `bytes`.
    pub async fn admit(&self, node: &Node, way: Way, bytes: u64) {
        let wait = self.spend(way, bytes, node.now(), &node.config);
        if wait >= SHORTEST_WAIT {
            node.env.runtime.sleep(wait).await;
        }
    }

    fn note(&self, slow: bool) {
        self.requests.fetch_add(1, Relaxed);
        if slow {
            self.slow_requests.fetch_add(1, Relaxed);
        }
    }

    fn spend(&self, way: Way, bytes: u64, now: Instant, config: &Config) -> Duration {
        let mut allowance = self.allowance.lock();
        let fresh = Allowance {
            bytes_per_second: MAX_BYTES_PER_SECOND,
            adjusted_at: now,
            spent_until: [now; 2],
        };
        let Allowance { bytes_per_second: rate, adjusted_at, spent_until } =
            allowance.get_or_insert(fresh);
        if now - *adjusted_at >= ADJUST_EVERY {
            *adjusted_at = now;
            let (all, slow) = (self.requests.swap(0, Relaxed), self.slow_requests.swap(0, Relaxed));
            let wanted = if slow > all / TOLERATED { *rate / 2 } else { *rate + *rate / 4 };
            *rate = wanted.min(MAX_BYTES_PER_SECOND).max(config.min_copy_bytes_per_second);
        }
        let spent_until = &mut spent_until[way as usize];
        let start = now.max(*spent_until);
        *spent_until =
            start + Duration::from_secs_f64((bytes + OVERHEAD_BYTES) as f64 / *rate as f64);
        start - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MiB that are copied in each of some seconds, with one client's request in `one_in` slow.
    fn mib_a_second(pace: &Pace, seconds: std::ops::Range<u64>, one_in: u32) -> u64 {
        let (config, end) = (Config::default(), Instant(Duration::from_secs(seconds.end)));
        let (mut now, mut copied) = (Instant(Duration::from_secs(seconds.start)), 0);
        while now < end {
            (1..=100).for_each(|request| pace.note(request % one_in == 0));
            now = now + pace.spend(Way::In, 1 << 20, now, &config);
            copied += 1;
        }
        copied / (seconds.end - seconds.start)
    }

    #[test]
    fn copying_yields_to_slow_clients_without_starving_and_recovers() {
        let pace = Pace::default();
        assert!(mib_a_second(&pace, 0..2, 100) > 1000);
        mib_a_second(&pace, 2..4, 5);
        assert!((13..=15).contains(&mib_a_second(&pace, 4..14, 5)));
        mib_a_second(&pace, 14..20, 100);
        assert!(mib_a_second(&pace, 20..22, 100) > 1000);
    }
}
