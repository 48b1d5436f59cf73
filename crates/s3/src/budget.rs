//! A bound on the memory that bodies hold before the coordinator, which has its own, takes them.

use std::sync::Arc;

use s3s::{S3Result, s3_error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a streamed body is charged, however long it is: it is only ever held a window at a time.
const WINDOW_BYTES: u64 = 2 << 20;

/// Memory that all requests share, counted in KiB.
#[derive(Clone)]
pub struct Budget(Arc<Semaphore>);

/// Part of the [`Budget`], given back when dropped.
pub type Reservation = OwnedSemaphorePermit;

impl Budget {
    /// A budget of which nothing is reserved.
    pub fn new(size_mib: u32) -> Self {
        Self(Arc::new(Semaphore::new(size_mib as usize * 1024)))
    }

    /// For a body that is held whole. Refuses rather than waits: a queue would only turn overload
    /// into timeouts.
    pub fn reserve(&self, size_bytes: u64) -> S3Result<Reservation> {
        let size_kib = u32::try_from(size_bytes.div_ceil(1024)).unwrap_or(u32::MAX);
        self.0.clone().try_acquire_many_owned(size_kib).map_err(|_| {
            s3_error!(SlowDown, "this node is taking as many bodies as it can; try again")
        })
    }

    /// For a body that is streamed.
    pub fn reserve_window(&self, size_bytes: u64) -> S3Result<Reservation> {
        self.reserve(size_bytes.min(WINDOW_BYTES))
    }
}
