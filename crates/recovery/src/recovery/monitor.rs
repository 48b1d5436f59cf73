//! Noticing that a node's archive cannot be written, and when it can be again.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::DiskId;
use cairn_map::registry::{Entry, Position, Snapshot};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::{Archive, FlushCounts, RestoreGuard, Runtime, TimeCount};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum File {
    Map,
    Vow,
    FlushCounts,
}

/// An archive that remembers which of its files were not saved, or not in time.
pub struct MonitoredArchive {
    archive: Arc<dyn Archive>,
    runtime: Arc<dyn Runtime>,
    limit: Duration,
    failures: Mutex<BTreeMap<File, String>>,
}

impl MonitoredArchive {
    pub fn new(archive: Arc<dyn Archive>, runtime: Arc<dyn Runtime>, limit: Duration) -> Arc<Self> {
        Arc::new(Self { archive, runtime, limit, failures: Mutex::default() })
    }

    /// What is wrong, unless the last save of each file went well.
    pub fn failure(&self) -> Option<String> {
        self.failures.lock().values().next().cloned()
    }

    fn monitor<'a>(
        &'a self,
        file: File,
        save: BoxFuture<'a, Result<(), String>>,
    ) -> BoxFuture<'a, Result<(), String>> {
        Box::pin(async move {
            let mut save = pin!(save);
            let Some(outcome) = self.runtime.within(self.limit, &mut save).await else {
                self.failures.lock().insert(file, format!("a save takes over {:?}", self.limit));
                return save.await;
            };
            match &outcome {
                Ok(()) => self.failures.lock().remove(&file),
                Err(error) => self.failures.lock().insert(file, error.clone()),
            };
            outcome
        })
    }
}

impl Archive for MonitoredArchive {
    fn load(&self) -> BoxFuture<'_, Option<Snapshot>> {
        self.archive.load()
    }

    fn save(&self, snapshot: Snapshot) -> BoxFuture<'_, Result<(), String>> {
        self.monitor(File::Map, self.archive.save(snapshot))
    }

    fn extend(&self, deltas: Vec<Entry>) -> Option<BoxFuture<'_, Result<(), String>>> {
        Some(self.monitor(File::Map, self.archive.extend(deltas)?))
    }

    fn load_vow(&self) -> BoxFuture<'_, Option<Position>> {
        self.archive.load_vow()
    }

    fn save_vow(&self, vow: Position) -> BoxFuture<'_, Result<(), String>> {
        self.monitor(File::Vow, self.archive.save_vow(vow))
    }

    fn load_flush_counts(&self) -> BoxFuture<'_, FlushCounts> {
        self.archive.load_flush_counts()
    }

    fn save_flush_counts(&self, counts: FlushCounts) -> BoxFuture<'_, Result<(), String>> {
        self.monitor(File::FlushCounts, self.archive.save_flush_counts(counts))
    }

    fn load_time(&self) -> BoxFuture<'_, Option<TimeCount>> {
        self.archive.load_time()
    }

    fn save_time(&self, count: TimeCount) -> BoxFuture<'_, Result<(), String>> {
        self.archive.save_time(count)
    }

    fn load_settled(&self, disk: DiskId) -> BoxFuture<'_, Option<Vec<u8>>> {
        self.archive.load_settled(disk)
    }

    fn save_settled(&self, disk: DiskId, record: Vec<u8>) -> BoxFuture<'_, Result<(), String>> {
        self.archive.save_settled(disk, record)
    }
}

impl RestoreGuard {
    /// Saves again whatever has failed. A node that is given up for that gets no more writes, so
    /// nothing else would show that it has been mended.
    pub async fn keep_retrying_saves(&self) {
        loop {
            self.node.env.runtime.nap(self.upkeep.report_every).await;
            let failed: Vec<_> = self.archive.failures.lock().keys().copied().collect();
            for file in failed {
                // The outcome is noted as any other is.
                let _ = match file {
                    File::Map => self.save_map(&mut *self.archived.lock().await).await,
                    File::Vow => {
                        let _turn = self.vowing.lock().await;
                        self.save_vow(self.node.follower.head().0).await
                    }
                    File::FlushCounts => self.flush_notes.save_again().await,
                };
            }
        }
    }
}
