//! Where a node consults its [policies](crate::policy), and shows what they are doing.

use std::sync::Arc;

use crate::counters::Event;
use crate::policy::tuning::{LARGE_SHARE, SHED_HOLD_TIME};
use crate::policy::{Monitor, Promise, Share, Signal};
use crate::route::Seat;
use crate::{Error, Node};

/// The log of control loops looks at the breakers of so many disks each time, on average.
const DISKS_PER_LOOK: usize = 500;

impl Node {
    /// Whether to begin a client's read. If not, tell the client to slow down.
    pub fn admits_read(&self) -> bool {
        self.admission.admits(false, || self.now())
    }

    /// The same for a write.
    pub fn admits_write(&self) -> bool {
        self.admission.admits(true, || self.now())
    }

    /// The same, for a client that can be kept waiting before it is told.
    pub async fn admit(&self, writes: bool) -> bool {
        let Self { admission, env, counters, .. } = self;
        admission.admits(writes, || self.now())
            || Box::pin(admission.admits_later(writes, &*env.runtime, counters)).await
    }

    /// Runs `work` in the processor time that clients leave.
    pub fn in_background<T>(&self, work: impl Future<Output = T>) -> impl Future<Output = T> {
        self.cpu_throttle.run(&*self.env.runtime, &self.counters, work)
    }

    /// Fails if a body that will come to hold `bytes` should not be begun.
    pub fn admit_body(&self, bytes: u64) -> Result<(), Error> {
        let is_admitted = bytes <= self.config.window_bytes
            || self.admission.admits_long_body(&self.waiting_bodies, self.now());
        if is_admitted { Ok(()) } else { Err(self.refuse()) }
    }

    /// Counts the body that `holds` this against new ones, until the result is dropped. One that is
    /// waiting for its client is no load, and must not keep others out.
    pub fn body_waits(&self, holds: &Share) -> Share {
        let mut waiting = self.waiting_bodies.share();
        waiting.resize(holds.amount());
        waiting
    }

    /// Counts a large put of `bytes` against new writes, until the result is dropped.
    pub fn expect_body(&self, bytes: u64) -> Option<Promise> {
        self.is_large(bytes).then(|| self.admission.promise(bytes, self.now()))
    }

    fn is_large(&self, bytes: u64) -> bool {
        bytes > self.config.window_bytes / LARGE_SHARE
    }

    /// Fails if a large write of `key` that was admitted should not send its `bytes` after all.
    ///
    /// Many are admitted before the first of them has reached the queue of commits. And other nodes
    /// fill the same disks' queues, so those may be full while that one is short.
    pub fn admit_commit(&self, key: &[u8], bytes: u64) -> Result<(), Error> {
        if !self.is_large(bytes) {
            return Ok(());
        }
        let (route, now) = (self.route(key), self.now());
        let needs_busy_disk = route.is_ok_and(|route| {
            let is_free = |seat: Seat| !self.health.is_busy(route.disks[seat].disk, now);
            !route.is_write_quorum(is_free) && route.is_write_quorum(|_| true)
        });
        let is_admitted = !needs_busy_disk && self.admission.commits.has_room(|| now);
        if is_admitted { Ok(()) } else { Err(self.refuse()) }
    }

    /// Grows the `share` of a body that has been begun.
    pub fn charge(&self, share: &mut Share, bytes: u64) -> Result<(), Error> {
        if share.grow_to(bytes) { Ok(()) } else { Err(self.refuse()) }
    }

    /// Counts a request as shed, and gives its error.
    pub fn refuse(&self) -> Error {
        self.counters.note(Event::Overload);
        Error::Overloaded
    }

    /// Why no quorum answered in time, as far as this node can tell.
    pub fn timeout_error(&self) -> Error {
        if self.admission.is_shedding(self.now()) { Error::Overloaded } else { Error::Unavailable }
    }

    /// The name, meaning and value of each gauge of a control loop's state.
    #[rustfmt::skip]
    pub fn gauges(&self, disk_queue_bytes: Option<u64>) -> Vec<(&'static str, &'static str, f64)> {
        let (reads, commits, now) = (&self.admission.reads, &self.admission.commits, self.now());
        vec![
            ("read_queue_length", "Requests that wait for a quorum read", reads.length() as f64),
            ("read_queue_limit", "The length at which that queue would shed", reads.limit() as f64),
            ("read_queue_shedding", "Whether that limit is in force", reads.is_shedding(now).into()),
            ("commit_queue_length", "Writes that wait for their commit", commits.length() as f64),
            ("commit_queue_limit", "The length at which that queue would shed", commits.limit() as f64),
            ("commit_queue_shedding", "Whether that limit is in force", commits.is_shedding(now).into()),
            ("backlog_wait_seconds", "The mean wait of reads in a backlog, or 0", reads.backlog_wait(now).as_secs_f64()),
            ("transfer_bytes", "Memory that bodies on their way hold", self.transfers.used() as f64),
            ("longest_disk_queue_bytes", "Calls that wait for one disk", disk_queue_bytes.unwrap_or(0) as f64),
            ("avoided_disks", "Disks that requests have lately gone around", self.avoided_disks() as f64),
            ("background_threads", "Threads' worth of time for background work", self.cpu_throttle.allowed_threads()),
        ]
    }

    fn avoided_disks(&self) -> usize {
        let map = self.map();
        map.disks()
            .filter(|it| !it.partitions.is_empty() && self.health.is_avoided(it.id, self.now()))
            .count()
    }

    /// Logs when each control loop starts and stops acting. It never ends.
    pub async fn log_control_loops(self: Arc<Self>) {
        let (mut monitor, count) = (Monitor::default(), |it| Signal::Count(self.counters.get(it)));
        let (mut avoids_disks, mut looks_to_skip) = (false, 0);
        loop {
            // No period of shedding is short enough to be missed.
            self.env.runtime.nap(SHED_HOLD_TIME).await;
            if looks_to_skip == 0 {
                avoids_disks = self.avoided_disks() > 0;
                looks_to_skip = self.peek_map().disks().count() / DISKS_PER_LOOK;
            } else {
                looks_to_skip -= 1;
            }
            let (admission, now) = (&self.admission, self.now());
            for (doing, signal) in [
                (
                    "shedding all requests over a limit",
                    Signal::Level(admission.reads.is_shedding(now)),
                ),
                ("shedding writes over a limit", Signal::Level(admission.commits.is_shedding(now))),
                ("shedding load at a hard disk", count(Event::ShedAtDisk)),
                ("holding refusals back", count(Event::HeldRefusal)),
                ("refusing work for lack of memory or a full disk queue", count(Event::Overload)),
                ("hedging reads", count(Event::Hedge)),
                ("avoiding failed or slow disks", Signal::Level(avoids_disks)),
                ("redirecting reads from busy disks", count(Event::Occupied)),
                ("dropping stragglers from streamed puts", count(Event::Straggler)),
                ("recording stragglers as behind", count(Event::Behind)),
                ("throttling copies", count(Event::ThrottledCopy)),
                ("throttling scans of an index", count(Event::ThrottledPage)),
                ("pausing background work for clients", count(Event::BackgroundPause)),
            ] {
                monitor.observe(doing, signal, now);
            }
        }
    }
}
