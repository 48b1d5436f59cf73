//! Telling overload from a hiccup, so that new requests can be refused before they cost anything.
//!
//! Whether processors, disks or the network run short, the sign is the same: requests stand in line
//! for their quorums. Refusing is the last resort. A long line first makes background copies yield.
//! Only when it has been slow for most of a second, and is not getting shorter, is it cut to what
//! the recent pace of answers gets through in good time (Little's law).
//!
//! All of this goes by the requests that were *served*. Those that wait for a quorum which is not
//! there hold nobody up, however many they are.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use crate::budget::Share;
use crate::counters::Event;
use crate::{Error, Instant, Node};

/// What clients are promised of the worst second of a fault. Nobody is refused for less.
const SLOW_INQUIRY: Duration = Duration::from_millis(100);
const SLOW_COMMIT: Duration = Duration::from_millis(500);

/// A line is slow if more than one request in this many is. Not most: a hard disk's queue does
/// not hold up what is cached.
const SLOW_SHARE: u64 = 8;

/// A line this short is never refused, however slow: batching and seeking need some depth, and a
/// few clients that wait for their answers slow down by themselves.
const ALWAYS_ADMITTED: u64 = 256;

/// A line of inquiries this long makes background copies yield.
const STRAINING: u64 = 64;

const TICK: Duration = Duration::from_millis(100);

/// A line stands if it was crowded in so many of the last so many ticks. Not in all: a hard disk
/// answers in batches.
const CROWDED_TICKS: usize = 8;
const WATCHED_TICKS: usize = 10;

/// A line that has lost one part in this many during those ticks will be gone without help.
const DRAINING_SHARE: u64 = 10;

/// A line stands whatever its trend if it has had no relief for this long, with this mean wait. Very
/// slow disks answer seldom and many at a time, so that it always seems to be draining.
const CHRONIC: Duration = Duration::from_secs(5);
const CHRONIC_WAIT: Duration = Duration::from_millis(500);

/// One stall is a hiccup. A long line that gets no answer for [`CHRONIC_WAIT`] so often in so short a
/// time has more than its disks can take.
const RECURRING_STALLS: usize = 3;
const STALLS_WITHIN: Duration = Duration::from_secs(7);

/// A limited line is as long as is served in one part in this many of a slow wait.
const LIMITED_SHARE: u64 = 4;

/// A line stays limited for so long after the last refusal.
const WARINESS: Duration = Duration::from_millis(500);

/// An overloaded node begins a long body only while one part in this many of its memory for
/// bodies is in use.
const OVERLOADED_TRANSFER_SHARE: u64 = 32;

const UNLIMITED: u64 = u64::MAX;

/// A node's two lines. Every request inquires first, and only a write goes on to commit.
pub(crate) struct Admission {
    pub inquiries: Line,
    pub commits: Line,
}

impl Admission {
    pub fn new() -> Self {
        Self { inquiries: Line::new(SLOW_INQUIRY), commits: Line::new(SLOW_COMMIT) }
    }
}

impl Node {
    /// Whether to begin a client's read. If not, tell the client to slow down.
    pub fn admits_read(&self) -> bool {
        self.admission.inquiries.has_room(|| self.now())
    }

    /// Whether to begin a client's write. Trouble with writing alone never keeps reads out.
    pub fn admits_write(&self) -> bool {
        self.admits_read() && self.admission.commits.has_room(|| self.now())
    }

    /// Sets memory aside for a body.
    ///
    /// Later windows are in no line, and wait behind all that is. So an overloaded cluster that went
    /// on beginning long bodies would finish none of them, and be busy with them long afterwards.
    pub(crate) fn reserve(&self, bytes: u64) -> Result<Share, Error> {
        let hopeless = bytes > self.config.window_bytes
            && self.transfers.used() > self.config.transfer_bytes / OVERLOADED_TRANSFER_SHARE
            && self.is_overloaded();
        self.transfers.take(bytes).filter(|_| !hopeless).ok_or_else(|| {
            self.counters.note(Event::Overload);
            Error::Overloaded
        })
    }

    /// Why no quorum answered in time, as far as this node can tell.
    pub(crate) fn excuse(&self) -> Error {
        if self.is_overloaded() { Error::Overloaded } else { Error::Unavailable }
    }

    fn is_overloaded(&self) -> bool {
        let (Admission { inquiries, commits }, now) = (&*self.admission, self.now());
        inquiries.is_limited(now) || commits.is_limited(now)
    }

    /// Whether this node's clients are queueing, so that other work should make way.
    pub(crate) fn is_strained(&self) -> bool {
        self.admission.inquiries.is_strained(self.now())
    }

    /// What inquiries have lately waited on average if the node is strained, and otherwise nothing.
    pub(crate) fn queueing(&self, now: Instant) -> Duration {
        let line = &self.admission.inquiries;
        Duration::from_micros(if line.is_strained(now) {
            line.mean_wait_us.load(Relaxed)
        } else {
            0
        })
    }
}

/// The requests that are at one step. The counts only steer, so races between them do no harm.
pub(crate) struct Line {
    slow_wait: Duration,
    length: AtomicU64,
    limit: AtomicU64,
    limited_until_us: AtomicU64,
    strained_until_us: AtomicU64,
    /// Of the last tick in which it was strained.
    mean_wait_us: AtomicU64,
    /// These three are of the present tick.
    served: AtomicU64,
    served_slowly: AtomicU64,
    waited_us: AtomicU64,
    tick_began_us: AtomicU64,
    history: Mutex<History>,
}

#[derive(Default)]
struct History {
    /// The length at the end of each of the last ticks, if it was crowded.
    lengths: VecDeque<Option<u64>>,
    /// The last ticks, since the line was last quick and short but no further than [`CHRONIC`] needs.
    slow_ticks: VecDeque<Tick>,
    served_slowly: u64,
    /// When each recent stall ended, and `served_slowly` then.
    stalls: VecDeque<(Instant, u64)>,
}

/// What was served in one tick, which lasts until an answer comes.
#[derive(Clone, Copy)]
struct Tick {
    length_us: u64,
    served: u64,
    served_slowly: u64,
    waited_us: u64,
}

/// A place in a [`Line`], which is left when dropped.
pub(crate) struct Place<'a> {
    line: &'a Line,
    joined: Instant,
}

impl Line {
    fn new(slow_wait: Duration) -> Self {
        Self {
            slow_wait,
            length: AtomicU64::new(0),
            limit: AtomicU64::new(UNLIMITED),
            limited_until_us: AtomicU64::new(0),
            strained_until_us: AtomicU64::new(0),
            mean_wait_us: AtomicU64::new(0),
            served: AtomicU64::new(0),
            served_slowly: AtomicU64::new(0),
            waited_us: AtomicU64::new(0),
            tick_began_us: AtomicU64::new(0),
            history: Mutex::default(),
        }
    }

    /// Join for one attempt at a time: a request that pauses between two is in nobody's way.
    pub fn join(&self, now: Instant) -> Place<'_> {
        self.length.fetch_add(1, Relaxed);
        Place { line: self, joined: now }
    }

    fn has_room(&self, now: impl FnOnce() -> Instant) -> bool {
        if self.length.load(Relaxed) < self.limit.load(Relaxed) {
            return true;
        }
        let now = now();
        let limited = self.is_limited(now);
        if limited {
            self.limited_until_us.fetch_max(micros(now + WARINESS), Relaxed);
        }
        !limited
    }

    fn is_limited(&self, now: Instant) -> bool {
        micros(now) < self.limited_until_us.load(Relaxed)
    }

    fn is_strained(&self, now: Instant) -> bool {
        micros(now) < self.strained_until_us.load(Relaxed)
    }

    fn end_tick_if_due(&self, now: Instant) {
        let (now_us, began_us) = (micros(now), self.tick_began_us.load(Relaxed));
        if now_us < began_us + TICK.as_micros() as u64
            || self.tick_began_us.compare_exchange(began_us, now_us, Relaxed, Relaxed).is_err()
        {
            return;
        }
        let tick = Tick {
            length_us: now_us - began_us,
            served: self.served.swap(0, Relaxed),
            served_slowly: self.served_slowly.swap(0, Relaxed),
            waited_us: self.waited_us.swap(0, Relaxed),
        };
        let mean_wait_us = tick.waited_us / tick.served.max(1);
        if tick.mean_waiting() > STRAINING {
            self.mean_wait_us.store(mean_wait_us, Relaxed);
            self.strained_until_us.store(micros(now + 2 * TICK), Relaxed);
        }
        let mut history = self.history.lock();
        let length = self.length.load(Relaxed);
        let stands = history.stands(tick.is_crowded(), length);
        if history.is_chronic(tick, length) || stands {
            // The next verdict comes only with the next answers.
            let until = now + WARINESS.max(Duration::from_micros(mean_wait_us).min(CHRONIC / 2));
            self.limited_until_us.fetch_max(micros(until), Relaxed);
        }
        if history.keeps_stalling(tick, length, now) {
            self.limited_until_us.fetch_max(micros(now + CHRONIC / 2), Relaxed);
        }
        let target_us = self.slow_wait.as_micros() as u64 / LIMITED_SHARE;
        let fitting = (tick.served * target_us / tick.length_us).max(ALWAYS_ADMITTED);
        self.limit.store(if self.is_limited(now) { fitting } else { UNLIMITED }, Relaxed);
    }
}

impl Tick {
    fn mean_waiting(&self) -> u64 {
        self.waited_us / self.length_us
    }

    fn is_slow(&self) -> bool {
        self.served_slowly * SLOW_SHARE > self.served
    }

    fn is_crowded(&self) -> bool {
        self.is_slow() && self.mean_waiting() > ALWAYS_ADMITTED
    }
}

impl History {
    /// Notes a tick, and says whether the line has been crowded for long and is not draining.
    fn stands(&mut self, crowded: bool, length: u64) -> bool {
        if self.lengths.len() == WATCHED_TICKS {
            self.lengths.pop_front();
        }
        self.lengths.push_back(crowded.then_some(length));
        let mut lengths = self.lengths.iter().flatten();
        lengths.clone().count() >= CROWDED_TICKS
            && lengths.all(|&earlier| earlier - earlier / DRAINING_SHARE <= length)
    }

    /// Notes a tick, and says whether it was one stall too many. Few answers beside many stuck
    /// requests look like stalls too, so a crowd must have been served late in between.
    fn keeps_stalling(&mut self, tick: Tick, length: u64, now: Instant) -> bool {
        self.served_slowly += tick.served_slowly;
        if tick.length_us < CHRONIC_WAIT.as_micros() as u64 || length <= ALWAYS_ADMITTED {
            return false;
        }
        self.stalls.retain(|&(ended, _)| now - ended < STALLS_WITHIN);
        self.stalls.push_back((now, self.served_slowly));
        self.stalls.len() >= RECURRING_STALLS
            && self.served_slowly - self.stalls[0].1 > ALWAYS_ADMITTED
    }

    /// Notes a tick, and says whether the line has been crowded for long without relief.
    fn is_chronic(&mut self, tick: Tick, length: u64) -> bool {
        if !tick.is_slow() && (length <= ALWAYS_ADMITTED || self.slow_ticks.is_empty()) {
            self.slow_ticks.clear();
            return false;
        }
        self.slow_ticks.push_back(tick);
        let sum = |part: fn(&Tick) -> u64| self.slow_ticks.iter().map(part).sum::<u64>();
        let is_long = sum(|it| it.length_us) >= CHRONIC.as_micros() as u64;
        let mean_wait = Duration::from_micros(sum(|it| it.waited_us) / sum(|it| it.served).max(1));
        self.slow_ticks.drain(..usize::from(is_long));
        is_long && mean_wait > CHRONIC_WAIT && length > ALWAYS_ADMITTED
    }
}

impl Place<'_> {
    /// The step has succeeded. One that fails says nothing about the pace of the rest.
    pub fn served(self, now: Instant) {
        let (line, waited) = (self.line, now - self.joined);
        line.served.fetch_add(1, Relaxed);
        line.waited_us.fetch_add(waited.as_micros() as u64, Relaxed);
        if waited > line.slow_wait {
            line.served_slowly.fetch_add(1, Relaxed);
        }
        line.end_tick_if_due(now);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.line.length.fetch_sub(1, Relaxed);
    }
}

fn micros(instant: Instant) -> u64 {
    instant.0.as_micros() as u64
}

#[cfg(test)]
mod tests;
