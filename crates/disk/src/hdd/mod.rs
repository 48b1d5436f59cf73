//! A hard disk's timing, with no clock: whoever drives it supplies real or simulated time.
//!
//! ```text
//! link ─┬─ reads, and writes if the cache is off ─> queue ─┬─> head
//!       └─ writes, which are answered at once ────> cache ─┘
//! ```
//!
//! This file is the drive's firmware, and `head.rs` its mechanics. As a real drive does, it knows
//! nothing of priorities: the order of work is the submitter's to decide, by holding it back.

mod head;
mod usage;

use std::collections::VecDeque;
use std::time::Duration;

use self::head::{Access, Head};
pub use self::usage::{DiskTime, Usage, Work};
use crate::{Activity, Command, Io};

/// How long a request takes to reach the drive. It is why a write that is submitted when the one
/// before it completes has just missed its sector.
const LINK_DELAY: Duration = Duration::from_micros(100);
/// How many requests the drive chooses among, as with SATA's native command queuing.
const QUEUE_DEPTH: usize = 32;
/// A queued request is not passed over once it is this old, and a cached write no longer yields.
const DEADLINE: Duration = Duration::from_millis(500);
const CACHE_WRITES: usize = 256;
const CACHE_BYTES: u64 = 64 << 20;

/// When a drive says that a write is complete.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WritePolicy {
    /// Once it is in the volatile cache. Drives are sold like this.
    WriteBack,
    /// Once it is on the platter, so that a flush has nothing to do: the cache is off.
    WriteThrough,
}

/// A hard disk. Each request carries a `T` of the caller's, which comes back when it is complete.
///
/// A [`Command::Yield`] takes no disk time, so it need not be pushed.
#[derive(Debug, Clone)]
pub struct Hdd<T> {
    head: Head,
    policy: WritePolicy,
    slowdown: u32,
    /// The time of the last event.
    now: Duration,
    /// Requests that the drive has not taken yet, with when each reaches it.
    link: VecDeque<(Duration, Io, T)>,
    /// The first of those waits for cached writes to be written, and holds up the rest.
    blocked: bool,
    queue: VecDeque<Job<T>>,
    cache: VecDeque<Job<T>>,
    /// What the head is doing, and until when.
    serving: Option<(Duration, Job<T>)>,
    complete: VecDeque<T>,
    usage: Usage,
}

#[derive(Debug, Clone)]
struct Job<T> {
    access: Access,
    activity: Activity,
    /// A cached write has none, as it has been answered.
    tag: Option<T>,
}

impl<T> Job<T> {
    fn bytes(&self) -> u64 {
        self.access.span.end - self.access.span.start
    }
}

impl<T> Hdd<T> {
    /// An idle one. Whatever its size, its bytes are spread over the whole stroke.
    pub fn new(size_bytes: u64, policy: WritePolicy) -> Self {
        Self {
            head: Head::new(size_bytes),
            policy,
            slowdown: 1,
            now: Duration::ZERO,
            link: VecDeque::new(),
            blocked: false,
            queue: VecDeque::new(),
            cache: VecDeque::new(),
            serving: None,
            complete: VecDeque::new(),
            usage: Usage::default(),
        }
    }

    /// Makes whatever the head begins from now on take this many times as long.
    pub fn set_slowdown(&mut self, slowdown: u32) {
        self.slowdown = slowdown.max(1);
    }

    /// Submits `io`. This may bring [`Self::next_event`] forward.
    pub fn push(&mut self, now: Duration, io: Io, tag: T) {
        self.link.push_back((now + LINK_DELAY, io, tag));
    }

    /// When to call [`Self::poll`] next, unless the drive has nothing to do.
    pub fn next_event(&self) -> Option<Duration> {
        if !self.complete.is_empty() {
            return Some(self.now);
        }
        let arrival = self.link.front().filter(|_| !self.blocked).map(|next| next.0.max(self.now));
        arrival.into_iter().chain(self.serving.as_ref().map(|serving| serving.0)).min()
    }

    /// A request that is complete by `now`, if there is one. The drive keeps to its own timeline,
    /// so a caller that comes late makes it miss no turn.
    pub fn poll(&mut self, now: Duration) -> Option<T> {
        while self.complete.is_empty() {
            self.now = self.next_event().filter(|&at| at <= now)?;
            match self.serving.take_if(|serving| serving.0 <= self.now) {
                Some((_, job)) => {
                    self.complete.extend(job.tag);
                    self.blocked = self.blocked && self.must_wait();
                }
                None if self.must_wait() => self.blocked = true,
                None => self.take_request(),
            }
            if self.serving.is_none() {
                self.begin_job();
            }
        }
        self.complete.pop_front()
    }

    /// All that the head has done or begun.
    pub fn usage(&self) -> Usage {
        self.usage
    }

    /// The writes that have been answered, and are not on the platter.
    fn cached(&self) -> impl Iterator<Item = &Job<T>> {
        let in_progress = self.serving.iter().map(|serving| &serving.1);
        self.cache.iter().chain(in_progress.filter(|job| job.tag.is_none()))
    }

    /// Whether the first request on the link needs the cache to be emptier.
    fn must_wait(&self) -> bool {
        match self.link.front().map(|(_, io, _)| &io.command) {
            Some(Command::Flush) => self.cached().next().is_some(),
            Some(Command::Write { .. }) => {
                self.cached().count() >= CACHE_WRITES
                    || self.cached().map(Job::bytes).sum::<u64>() >= CACHE_BYTES
            }
            _ => false,
        }
    }

    fn take_request(&mut self) {
        let Some((_, Io { command, activity, .. }, tag)) = self.link.pop_front() else { return };
        let Some(span) = command.span() else { return self.complete.push_back(tag) };
        let is_read = matches!(command, Command::Read { .. });
        let covers =
            |job: &Job<T>| job.access.span.start <= span.start && span.end <= job.access.span.end;
        if is_read && self.cached().any(covers) {
            return self.complete.push_back(tag);
        }
        let access = Access { span, is_read, arrived_at: self.now };
        if is_read || self.policy == WritePolicy::WriteThrough {
            self.queue.push_back(Job { access, activity, tag: Some(tag) });
        } else {
            self.cache.push_back(Job { access, activity, tag: None });
            self.complete.push_back(tag);
        }
    }

    fn begin_job(&mut self) {
        let Some(job) = self.choose() else { return };
        let time = self.head.serve(&job.access, self.now, self.slowdown);
        self.usage.add(job.activity, Work { time, accesses: 1, bytes: job.bytes() });
        self.serving = Some((self.now + time.total(), job));
    }

    /// Shortest positioning time first. Cached writes compete only if they are old or awaited, or
    /// if there is nothing else to do.
    fn choose(&mut self) -> Option<Job<T>> {
        let is_old = |job: &Job<T>| job.access.arrived_at + DEADLINE < self.now;
        if self.queue.front().is_some_and(is_old) {
            return self.queue.pop_front();
        }
        let all_compete = self.blocked || self.queue.is_empty();
        let competing = self.cache.iter().take_while(|job| all_compete || is_old(job));
        let queued = self.queue.len().min(QUEUE_DEPTH);
        let candidates = self.queue.iter().take(queued).chain(competing);
        let (nth, _) =
            candidates.enumerate().min_by_key(|(_, job)| self.head.reaches(&job.access))?;
        if nth < queued { self.queue.remove(nth) } else { self.cache.remove(nth - queued) }
    }
}
