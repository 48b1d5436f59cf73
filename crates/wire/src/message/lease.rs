//! The lease that the answer to an open names.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::LeaseId;

/// It keeps a version on its member's disk, however often the key is overwritten. So it is released
/// wherever the answer is dropped.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct Lease {
    id: LeaseId,
    #[serde(skip)]
    release: Option<Box<dyn FnOnce(LeaseId) + Send + Sync>>,
}

impl Lease {
    /// One that does nothing when it is dropped.
    pub fn new(id: LeaseId) -> Self {
        Self { id, release: None }
    }

    /// For the node that has received it.
    pub fn on_drop(&mut self, release: impl FnOnce(LeaseId) + Send + Sync + 'static) {
        self.release = Some(Box::new(release));
    }

    /// Leaves its release to the caller.
    pub fn take_over(mut self) -> LeaseId {
        self.release = None;
        self.id
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.release.take().into_iter().for_each(|release| release(self.id));
    }
}

impl fmt::Debug for Lease {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(f)
    }
}
