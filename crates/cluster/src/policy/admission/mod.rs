//! Telling overload from a hiccup, so that new requests can be refused before they cost anything.
//!
//! Whether processors, disks or the network run short, the sign is the same: requests stand in
//! [queue](queue) for their quorums. Refusing is the last resort. A long queue first makes background
//! copies yield. Only when it is [judged](detector) to be overloaded is it cut to what the recent pace
//! of answers gets through in good time (Little's law).

mod detector;
mod queue;

use std::time::Duration;

use self::detector::Step;
use self::queue::RequestQueue;
use crate::counters::Event;
use crate::policy::Share;
use crate::{Error, Instant, Node};

/// An overloaded node begins a long body only while one part in this many of its memory for
/// bodies is in use.
const OVERLOADED_TRANSFER_SHARE: u64 = 32;

/// A node's two queues. Every request inquires first, and only a write goes on to commit.
pub(crate) struct AdmissionControl {
    pub inquiries: RequestQueue,
    pub commits: RequestQueue,
}

impl AdmissionControl {
    pub fn new() -> Self {
        Self {
            inquiries: RequestQueue::new(Step::Inquiry),
            commits: RequestQueue::new(Step::Commit),
        }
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

    /// Whether requests are being refused and none answered. When that ends, many may find room.
    pub fn has_stalled(&self) -> bool {
        let (AdmissionControl { inquiries, commits }, now) = (&*self.admission, self.now());
        inquiries.has_stalled(now) || commits.has_stalled(now)
    }

    /// How many of its clients' requests this node has lately been getting through.
    pub fn served_per_second(&self) -> u64 {
        self.admission.inquiries.served_per_second()
    }

    /// Sets memory aside for a body.
    pub(crate) fn reserve(&self, bytes: u64) -> Result<Share, Error> {
        self.admit_body(bytes)?;
        self.charge(bytes)
    }

    /// Whether to begin a body that will come to hold `bytes`.
    ///
    /// Later windows are in no queue, and wait behind all that is. So an overloaded cluster that went
    /// on beginning long bodies would finish none of them, and be busy with them long afterwards.
    pub(crate) fn admit_body(&self, bytes: u64) -> Result<(), Error> {
        let hopeless = bytes > self.config.window_bytes
            && self.transfers.used() > self.config.transfer_bytes / OVERLOADED_TRANSFER_SHARE
            && self.is_overloaded();
        if hopeless { Err(self.refuse()) } else { Ok(()) }
    }

    /// Takes memory for a body that has been begun.
    pub(crate) fn charge(&self, bytes: u64) -> Result<Share, Error> {
        self.transfers.take(bytes).ok_or_else(|| self.refuse())
    }

    fn refuse(&self) -> Error {
        self.counters.note(Event::Overload);
        Error::Overloaded
    }

    /// How long a commit of `bytes` may take. One that is given up in a queue is written all the
    /// same, and then again when its client retries. So in a long queue it is waited for longer.
    pub(crate) fn commit_timeout(&self, bytes: u64) -> Duration {
        let is_queued = self.admission.commits.is_long();
        self.config.copy_timeout(bytes) + self.config.quorum_timeout * u32::from(is_queued)
    }

    /// Why no quorum answered in time, as far as this node can tell.
    pub(crate) fn excuse(&self) -> Error {
        if self.is_overloaded() { Error::Overloaded } else { Error::Unavailable }
    }

    fn is_overloaded(&self) -> bool {
        let (AdmissionControl { inquiries, commits }, now) = (&*self.admission, self.now());
        inquiries.is_shedding(now) || commits.is_shedding(now)
    }

    /// Whether this node's clients are queueing, so that other work should make way.
    pub(crate) fn is_backlogged(&self) -> bool {
        self.admission.inquiries.is_backlogged(self.now())
    }

    /// What inquiries have lately waited on average if the node is backlogged, and otherwise nothing.
    pub(crate) fn queueing(&self, now: Instant) -> Duration {
        self.admission.inquiries.queueing(now)
    }
}

#[cfg(test)]
mod tests;
