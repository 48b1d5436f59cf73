//! Taking turns at work that is charged for the most that it may hold, such as a listing.
//!
//! Such a charge is mostly far more than is used, and comes back by itself. So all of them together
//! get only a part of the memory for bodies. Beyond that they wait for each other, where they would
//! otherwise have slow transfers cut off and keep new ones waiting.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;

use s3s::S3Result;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::Connection;
use super::charge::FREE_ANSWER_BYTES;

/// Work gets one part in so many of the memory for bodies.
const WORK_SHARE: u64 = 2;

pub(super) struct Work {
    limit_kib: u64,
    free_kib: Semaphore,
    /// By address and key, like the queues for memory. Only the first of each waits for `free_kib`.
    queues: [Mutex<()>; 32],
}

impl Work {
    pub fn new(body_bytes: u64) -> Self {
        let limit_kib = (body_bytes / WORK_SHARE / 1024).min(u32::MAX.into());
        Self { limit_kib, free_kib: Semaphore::new(limit_kib as usize), queues: Default::default() }
    }
}

impl Connection {
    /// Waits until work that may hold `bytes` can begin. The turn must not be kept while the node
    /// waits for the client, since nobody is evicted for one.
    pub async fn turn_to_work(&self, bytes: u64) -> S3Result<Option<SemaphorePermit<'_>>> {
        if bytes <= FREE_ANSWER_BYTES {
            return Ok(None);
        }
        let clients = &self.clients;
        let Work { limit_kib, free_kib, queues } = &clients.work;
        let turn = Box::pin(async {
            let mut queued = clients.queued_bytes.share();
            queued.resize(self.body_bytes.load(Relaxed));
            let queue = clients.hasher.hash_one(self.to_string()) as usize;
            let _first = queues[queue % queues.len()].lock().await;
            free_kib.acquire_many((bytes / 1024).min(*limit_kib) as u32).await.ok()
        });
        let turn = timeout(clients.limits().memory_wait, turn).await.ok().flatten();
        turn.map(Some).ok_or_else(|| self.refuse_memory())
    }
}
