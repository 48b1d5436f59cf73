//! Where a node consults its [admission control](crate::policy), and what a refusal is called.

use crate::counters::Event;
use crate::policy::Share;
use crate::{Error, Node};

impl Node {
    /// Whether to begin a client's read. If not, tell the client to slow down.
    pub fn admits_read(&self) -> bool {
        self.admission.admits(false, || self.now())
    }

    /// The same for a write.
    pub fn admits_write(&self) -> bool {
        self.admission.admits(true, || self.now())
    }

    /// Whether requests are being refused and none answered. When that ends, many may find room.
    pub fn has_stalled(&self) -> bool {
        self.admission.has_stalled(self.now())
    }

    /// How many of its clients' requests this node has lately been getting through.
    pub fn served_per_second(&self) -> u64 {
        self.admission.reads.served_per_second()
    }

    /// Fails if a body that will come to hold `bytes` should not be begun.
    pub(crate) fn admit_body(&self, bytes: u64) -> Result<(), Error> {
        let is_admitted = bytes <= self.config.window_bytes
            || self.admission.admits_long_body(&self.transfers, self.now());
        if is_admitted { Ok(()) } else { Err(self.refuse()) }
    }

    /// Takes memory for a body that has been begun.
    pub(crate) fn charge(&self, bytes: u64) -> Result<Share, Error> {
        self.transfers.take(bytes).ok_or_else(|| self.refuse())
    }

    fn refuse(&self) -> Error {
        self.counters.note(Event::Overload);
        Error::Overloaded
    }

    /// Why no quorum answered in time, as far as this node can tell.
    pub(crate) fn timeout_error(&self) -> Error {
        if self.admission.is_shedding(self.now()) { Error::Overloaded } else { Error::Unavailable }
    }
}
