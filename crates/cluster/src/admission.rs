//! Telling overload from a hiccup, so that new requests can be refused before they cost anything.
//!
//! Whether processors, disks or the network run short, the sign is the same: requests stand in line
//! for their quorums. Once a line has stood for half a second, it is kept as short as the recent
//! pace of answers gets through in its target time (Little's law). Nothing needs to know the
//! hardware, and refusals end the moment the line is shorter.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Instant, Node};

const READ_TARGET: Duration = Duration::from_millis(25);
const COMMIT_TARGET: Duration = Duration::from_millis(100);

/// A line this short is never refused, however slow: batching and seeking need some depth, and a
/// few clients that wait for their answers slow down by themselves.
const ALWAYS_ADMITTED: u64 = 256;

const TICK: Duration = Duration::from_millis(100);

/// Longer than writes wait for a node that has just fallen silent.
const STANDING_TICKS: u32 = 5;

const UNLIMITED: u64 = u64::MAX;

/// A node's two lines. Every request inquires first, and only a write goes on to commit.
pub(crate) struct Admission {
    pub inquiries: Line,
    pub commits: Line,
}

impl Admission {
    pub fn new() -> Self {
        Self { inquiries: Line::new(READ_TARGET), commits: Line::new(COMMIT_TARGET) }
    }
}

impl Node {
    /// Whether to begin a client's read. If not, tell the client to slow down.
    pub fn admits_read(&self) -> bool {
        self.admission.inquiries.has_room()
    }

    /// Whether to begin a client's write. Trouble with writing alone never keeps reads out.
    pub fn admits_write(&self) -> bool {
        self.admits_read() && self.admission.commits.has_room()
    }
}

/// The requests that are at one step. The counts only steer, so races between them do no harm.
pub(crate) struct Line {
    target: Duration,
    length: AtomicU64,
    limit: AtomicU64,
    /// These three are of the present tick.
    served: AtomicU64,
    waited_us: AtomicU64,
    refused: AtomicBool,
    tick_began_us: AtomicU64,
    /// Up by one for each crowded tick, and down by one for any other.
    pressure: Mutex<u32>,
}

/// A place in a [`Line`], which is left when dropped.
pub(crate) struct Place<'a> {
    line: &'a Line,
    joined: Instant,
}

impl Line {
    fn new(target: Duration) -> Self {
        Self {
            target,
            length: AtomicU64::new(0),
            limit: AtomicU64::new(UNLIMITED),
            served: AtomicU64::new(0),
            waited_us: AtomicU64::new(0),
            refused: AtomicBool::new(false),
            tick_began_us: AtomicU64::new(0),
            pressure: Mutex::new(0),
        }
    }

    pub fn join(&self, now: Instant) -> Place<'_> {
        self.length.fetch_add(1, Relaxed);
        Place { line: self, joined: now }
    }

    fn has_room(&self) -> bool {
        let has_room = self.length.load(Relaxed) < self.limit.load(Relaxed);
        if !has_room {
            self.refused.store(true, Relaxed);
        }
        has_room
    }

    fn end_tick_if_due(&self, now: Instant) {
        let now_us = now.0.as_micros() as u64;
        let began_us = self.tick_began_us.load(Relaxed);
        if now_us < began_us + TICK.as_micros() as u64
            || self.tick_began_us.compare_exchange(began_us, now_us, Relaxed, Relaxed).is_err()
        {
            return;
        }
        let (served, waited_us) = (self.served.swap(0, Relaxed), self.waited_us.swap(0, Relaxed));
        let target_us = self.target.as_micros() as u64;
        let fitting = (served * target_us / (now_us - began_us)).max(ALWAYS_ADMITTED);
        let long = self.refused.swap(false, Relaxed) || self.length.load(Relaxed) > fitting;
        // Requests for keys that have no quorum make a line long too, but hold nobody up.
        let slow = waited_us > served * target_us / 2;

        let mut pressure = self.pressure.lock();
        *pressure = match long && slow {
            true => (*pressure + 1).min(STANDING_TICKS),
            false => pressure.saturating_sub(1),
        };
        let was_limited = self.limit.load(Relaxed) != UNLIMITED;
        let limited = *pressure == STANDING_TICKS || (was_limited && *pressure > 0);
        self.limit.store(if limited { fitting } else { UNLIMITED }, Relaxed);
    }
}

impl Place<'_> {
    /// The step has succeeded. One that fails says nothing about the pace of the rest.
    pub fn served(self, now: Instant) {
        self.line.served.fetch_add(1, Relaxed);
        self.line.waited_us.fetch_add((now - self.joined).as_micros() as u64, Relaxed);
        self.line.end_tick_if_due(now);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.line.length.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A server that takes its line in order, a millisecond at a time.
    struct Counter<'a> {
        line: &'a Line,
        queue: VecDeque<Place<'a>>,
        now: Instant,
    }

    impl<'a> Counter<'a> {
        fn new(line: &'a Line) -> Self {
            Self { line, queue: VecDeque::new(), now: Instant::default() }
        }

        /// Gives how many were served and how many refused.
        fn run(&mut self, ms: u32, offered_per_ms: u32, capacity_per_ms: usize) -> (usize, u32) {
            let (mut served, mut refused) = (0, 0);
            for _ in 0..ms {
                for _ in 0..offered_per_ms {
                    match self.line.has_room() {
                        true => self.queue.push_back(self.line.join(self.now)),
                        false => refused += 1,
                    }
                }
                self.now = self.now + Duration::from_millis(1);
                let count = capacity_per_ms.min(self.queue.len());
                self.queue.drain(..count).for_each(|place| place.served(self.now));
                served += count;
            }
            (served, refused)
        }
    }

    #[test]
    fn three_times_capacity_is_served_in_full_with_a_short_line_and_refusals_end_with_it() {
        for capacity in [1, 20, 200] {
            let line = Line::new(READ_TARGET);
            let (mut counter, offered) = (Counter::new(&line), 3 * capacity as u32);
            counter.run(2500, offered, capacity);
            assert_eq!(counter.run(2000, offered, capacity).0, 2000 * capacity);
            assert!(counter.queue.len() <= 256.max(26 * capacity), "{}", counter.queue.len());
            assert_eq!(counter.run(1000, capacity as u32 / 2 + 1, capacity).1, 0);
        }
    }

    #[test]
    fn a_stall_at_half_of_capacity_refuses_nobody() {
        let line = Line::new(READ_TARGET);
        let mut counter = Counter::new(&line);
        for _ in 0..10 {
            assert_eq!(counter.run(2000, 20, 40).1 + counter.run(300, 20, 0).1, 0);
        }
    }

    #[test]
    fn few_clients_are_never_refused_however_slow_the_answers() {
        let line = Line::new(READ_TARGET);
        let mut counter = Counter::new(&line);
        counter.run(1, 250, 0);
        assert_eq!(counter.run(10_000, 1, 1).1, 0);
    }

    #[test]
    fn requests_that_wait_for_a_lost_quorum_keep_nobody_out() {
        let line = Line::new(READ_TARGET);
        let _stuck: Vec<_> = (0..10_000).map(|_| line.join(Instant::default())).collect();
        assert_eq!(Counter::new(&line).run(5000, 10, 20).1, 0);
    }
}
