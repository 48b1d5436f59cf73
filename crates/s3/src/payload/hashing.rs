//! Hashing a long body on another thread, a little behind its way to the replicas.
//!
//! MD5 is the slowest step of a lone upload, so the thread must never wait for its next batch.

use std::num::NonZero;
use std::sync::LazyLock;

use bytes::Bytes;
use s3s::{S3Error, S3Result};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinHandle, spawn_blocking};

use super::verifier::Hashes;

/// With the one being hashed these are a window, which the put mostly holds anyway.
const WAITING_BATCHES: usize = 3;

/// After so many, other bodies get a turn at the thread.
const BATCHES_PER_TURN: usize = 16;

/// More hashing threads than cores would only take turns away from those that serve requests.
static THREADS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, NonZero::get)));

type Batch = Vec<Bytes>;

/// If it is dropped, the work ends with the batches that are waiting.
pub struct Hashing {
    batches: mpsc::Sender<Batch>,
    task: JoinHandle<S3Result<Hashes>>,
}

impl Hashing {
    pub fn start(hashes: Hashes) -> Self {
        let (batches, waiting) = mpsc::channel(WAITING_BATCHES);
        Self { batches, task: tokio::spawn(hash_all(hashes, waiting)) }
    }

    /// Waits while the thread is too far behind.
    pub async fn push(&self, batch: Batch) -> S3Result<()> {
        self.batches.send(batch).await.map_err(S3Error::internal_error)
    }

    /// Gives the hashes back, once they cover every batch.
    pub async fn finish(self) -> S3Result<Hashes> {
        drop(self.batches);
        self.task.await.map_err(S3Error::internal_error)?
    }
}

/// Holds a thread only while there is something to hash, so a slow client costs none.
async fn hash_all(mut hashes: Hashes, mut waiting: mpsc::Receiver<Batch>) -> S3Result<Hashes> {
    while let Some(first) = waiting.recv().await {
        let thread = THREADS.acquire().await.map_err(S3Error::internal_error)?;
        let turn = spawn_blocking(move || {
            let batches = [first].into_iter().chain(std::iter::from_fn(|| waiting.try_recv().ok()));
            batches.take(BATCHES_PER_TURN).for_each(|batch| hashes.update(&batch));
            drop(thread);
            (hashes, waiting)
        });
        (hashes, waiting) = turn.await.map_err(S3Error::internal_error)?;
    }
    Ok(hashes)
}
