//! Slowing background copies by their effect on clients.
//!
//! A disk's queue already serves clients first, but one large copy in the way, or a saturated
//! link, still shows in their latency. So that is what is watched: the rate of copying halves
//! while too many requests are slow or the node's own clients queue, and creeps up while all is
//! well. It starts from its floor, and is never far above what is used, so halving it always bites.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Config, Instant, Node, Replica};

const ADJUST_EVERY: Duration = Duration::from_millis(100);
/// One request in this many may be slow.
const TOLERATED: u32 = 20;
/// What a copy costs however small it is.
const OVERHEAD_BYTES: u64 = 4096;
/// A shorter wait is carried over to the next copy, rather than cost a timer.
const SHORTEST_WAIT: Duration = Duration::from_millis(5);

/// Whether bytes go to a disk or come from it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    In,
    Out,
}

/// One disk's allowance for background copies, each way.
#[derive(Default)]
pub(crate) struct CopyThrottle {
    requests: AtomicU32,
    slow_requests: AtomicU32,
    allowance: Mutex<Option<Allowance>>,
}

struct Allowance {
    bytes_per_second: u64,
    adjusted_at: Instant,
    /// By [`Direction`].
    spent_until: [Instant; 2],
    /// Since it was adjusted, by [`Direction`].
    spent_bytes: [u64; 2],
}

impl Replica {
    /// Waits for the turn of a copy of `bytes`.
    ///
    /// A disk that seeks gives copies only the time that its clients leave, and holding them back
    /// as well would not make those any quicker. So it is paced only for the sake of its node.
    pub(crate) async fn throttle_copy(&self, node: &Node, direction: Direction, bytes: u64) {
        let backlogged = node.admission.reads.is_backlogged(node.now());
        if !backlogged && self.store.seeks() {
            return;
        }
        let wait = self.copy_throttle.spend(direction, bytes, node.now(), backlogged, &node.config);
        if wait >= SHORTEST_WAIT {
            node.env.runtime.sleep(wait).await;
        }
    }
}

impl CopyThrottle {
    /// Times something that a client waits for. A write may take twice as long as a read.
    pub async fn time<T>(
        &self,
        node: &Node,
        direction: Direction,
        request: impl Future<Output = T>,
    ) -> T {
        let start = node.now();
        let answer = request.await;
        self.note(
            node.now() - start
                > node.config.yield_above * if direction == Direction::In { 2 } else { 1 },
        );
        answer
    }

    fn note(&self, slow: bool) {
        self.requests.fetch_add(1, Relaxed);
        if slow {
            self.slow_requests.fetch_add(1, Relaxed);
        }
    }

    fn spend(
        &self,
        direction: Direction,
        bytes: u64,
        now: Instant,
        backlogged: bool,
        config: &Config,
    ) -> Duration {
        let (mut allowance, floor) = (self.allowance.lock(), config.min_copy_bytes_per_second);
        let fresh = Allowance {
            bytes_per_second: floor,
            adjusted_at: now,
            spent_until: [now; 2],
            spent_bytes: [0; 2],
        };
        let Allowance { bytes_per_second: rate, adjusted_at, spent_until, spent_bytes } =
            allowance.get_or_insert(fresh);
        if now - *adjusted_at >= ADJUST_EVERY {
            let (all, slow) = (self.requests.swap(0, Relaxed), self.slow_requests.swap(0, Relaxed));
            let [bytes_in, bytes_out] = std::mem::take(spent_bytes);
            let used = (bytes_in.max(bytes_out) as f64 / (now - *adjusted_at).as_secs_f64()) as u64;
            let hurts = backlogged || slow > all / TOLERATED;
            let wanted =
                if hurts { used.min(*rate) / 2 } else { (*rate + *rate / 4).min(2 * used) };
            (*rate, *adjusted_at) = (wanted.max(floor), now);
        }
        spent_bytes[direction as usize] += bytes + OVERHEAD_BYTES;
        let spent_until = &mut spent_until[direction as usize];
        let start = now.max(*spent_until);
        *spent_until =
            start + Duration::from_secs_f64((bytes + OVERHEAD_BYTES) as f64 / *rate as f64);
        start - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies as fast as it is let, up to 2 GB a second.
    #[derive(Default)]
    struct Copier {
        throttle: CopyThrottle,
        now: Instant,
    }

    impl Copier {
        /// With one client's request in `one_in` slow.
        fn mib_a_second(&mut self, ms: u64, one_in: u32, backlogged: bool) -> u64 {
            let (config, end) = (Config::default(), self.now + Duration::from_millis(ms));
            let mut copied = 0;
            while self.now < end {
                (1..=100).for_each(|request| self.throttle.note(request % one_in == 0));
                let wait =
                    self.throttle.spend(Direction::In, 1 << 20, self.now, backlogged, &config);
                self.now = self.now + wait.max(Duration::from_micros(500));
                copied += 1;
            }
            copied * 1000 / ms
        }
    }

    #[test]
    fn copying_yields_to_slow_clients_without_starving_and_recovers() {
        let mut copier = Copier::default();
        for _ in 0..2 {
            copier.mib_a_second(4000, 100, false);
            assert!(copier.mib_a_second(1000, 100, false) > 1000);
            copier.mib_a_second(2000, 5, false);
            assert!((13..=15).contains(&copier.mib_a_second(10_000, 5, false)));
        }
    }

    #[test]
    fn copying_begins_gently_and_yields_at_once_to_a_strained_node() {
        let mut copier = Copier::default();
        assert!(copier.mib_a_second(500, 100, false) < 30);
        copier.mib_a_second(10_000, 100, false);
        copier.mib_a_second(300, 100, true);
        assert!(copier.mib_a_second(100, 100, true) < 300);
    }
}
