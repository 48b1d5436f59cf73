//! Where a node consults its [policies](crate::policy), and what a refusal is called.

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

    /// The same, for a client that can be kept waiting before it is told.
    pub async fn admit(&self, writes: bool) -> bool {
        let Self { admission, env, counters, .. } = self;
        admission.admits(writes, || self.now())
            || Box::pin(admission.admits_later(writes, &*env.runtime, counters)).await
    }

    /// Runs `work` in the processor time that clients leave.
    pub(crate) fn in_background<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> impl Future<Output = T> {
        self.cpu_throttle.run(&*self.env.runtime, &self.counters, work)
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
