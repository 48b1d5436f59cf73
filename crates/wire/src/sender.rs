//! Whether the client that asked for a write is still there.
//!
//! A client or a proxy that has hung up takes its write to have failed, and goes on to the next. So
//! a write asks for its sender *after* each step that fixes its place among the others, and gives up
//! if that has left. If it was still there, whatever begins after the hang-up finds that place
//! taken, and goes above it.

use std::sync::Arc;

use crate::Error;

tokio::task_local! {
    static CURRENT: Sender;
}

/// Whoever waits for the answers to some requests.
#[derive(Clone)]
pub struct Sender(Arc<dyn Fn() -> bool + Send + Sync>);

impl Sender {
    /// `is_connected` must look afresh each time. What it saw earlier proves nothing.
    pub fn new(is_connected: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self(Arc::new(is_connected))
    }

    /// Makes it the sender of each write in `requests`, but not in the tasks that those spawn.
    pub fn scope<F: Future>(self, requests: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, requests)
    }

    /// The present sender, who also counts as gone unless `is_wanted`. By the time that this is
    /// asked, the node's map has the epoch in which the write has found its place.
    pub fn only_while(is_wanted: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        let present = Self::current();
        Self::new(move || is_wanted() && !present.as_ref().is_some_and(Self::has_left))
    }

    /// `None` in a node's own work.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    /// Whether the client has hung up.
    pub fn has_left(&self) -> bool {
        !self.0()
    }

    /// Fails if the present request has a sender, and that has left.
    pub fn confirm() -> Result<(), Error> {
        if CURRENT.try_with(Self::has_left).unwrap_or(false) {
            tracing::debug!("a write is given up, as its sender has hung up");
            return Err(Error::Unavailable);
        }
        Ok(())
    }
}
