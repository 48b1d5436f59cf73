//! The state file, which says of each key which version at the destination is a copy, and of what.
//!
//! Nothing in S3 tells a copy from an application's write, short of changing its metadata. So only a version
//! that is recorded here is ever replaced. If the file is lost, nothing is.

use std::ops::Bound;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use anyhow::{Context, ensure};
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::description::{Current, Digest};
use crate::error::{Error, Result};

/// A change of [`Record`] needs a table with another name.
const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records 1");
const ABOUT: TableDefinition<&str, &str> = TableDefinition::new("about");
const CACHE_BYTES: usize = 32 << 20;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// What was last written at the destination, or found there to be like the source.
    pub copy: Current,
    /// What that is a copy of: the digests of its entry in the listing, and of its description.
    pub original: Option<(Digest, Digest)>,
    /// The digest of an object that was sent, and may have been stored.
    pub pending: Option<Digest>,
    /// An upload in parts that may still be open.
    pub upload_id: Option<String>,
}

impl Record {
    /// Whether the destination may have an object or an upload that came from the source.
    pub fn may_hold_data(&self) -> bool {
        self.copy.digest().or(self.pending).is_some() || self.upload_id.is_some()
    }
}

type Write = (String, Record, oneshot::Sender<Result<()>>);

pub struct Ledger {
    database: Arc<Database>,
    writer: Option<(mpsc::Sender<Write>, JoinHandle<()>)>,
}

impl Ledger {
    /// Opens or creates the file. It must have been made for the same `purpose`.
    pub fn open(path: &Path, purpose: &str) -> anyhow::Result<Self> {
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(path);
        let database = Arc::new(database.with_context(|| {
            format!(
                "cannot use {} as the state file, which no other run may have open",
                path.display()
            )
        })?);
        let transaction = database.begin_write()?;
        transaction.open_table(RECORDS)?;
        if let Some(earlier) = transaction.open_table(ABOUT)?.insert("purpose", purpose)? {
            let (path, earlier) = (path.display(), earlier.value());
            ensure!(
                earlier == purpose,
                "{path} records a copy {earlier}, and this is one {purpose}; give another --state"
            );
        }
        transaction.commit()?;

        let ((writes, queue), shared) = (mpsc::channel::<Write>(), database.clone());
        let thread = std::thread::spawn(move || {
            while let Ok(first) = queue.recv() {
                let batch: Vec<_> = [first].into_iter().chain(queue.try_iter()).collect();
                let outcome = commit(&shared, &batch).map_err(unusable);
                batch.into_iter().for_each(|(_, _, done)| drop(done.send(outcome.clone())));
            }
        });
        Ok(Self { database, writer: Some((writes, thread)) })
    }

    pub fn get(&self, key: &str) -> Result<Record> {
        self.read(|table| match table.get(key)? {
            Some(bytes) => Ok(postcard::from_bytes(bytes.value())?),
            None => Ok(Record::default()),
        })
    }

    /// Returns once the record is durable. Those that wait together share a flush.
    pub async fn put(&self, key: &str, record: Record) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        let (writes, _) = self.writer.as_ref().expect("it has a writer until it is dropped");
        writes.send((key.into(), record, done)).map_err(unusable)?;
        outcome.await.map_err(unusable)?
    }

    /// The first keys from `start` on that have `prefix`.
    pub fn keys(&self, start: Bound<&str>, prefix: &str, limit: usize) -> Result<Vec<String>> {
        self.read(|table| {
            let rows = table.range((start, Bound::Unbounded))?.take(limit);
            let keys = rows.map(|row| Ok(row?.0.value().to_owned()));
            keys.filter(|key| key.as_ref().map_or(true, |key| key.starts_with(prefix))).collect()
        })
    }

    fn read<T>(
        &self,
        look: impl FnOnce(ReadOnlyTable<&str, &[u8]>) -> anyhow::Result<T>,
    ) -> Result<T> {
        (|| look(self.database.begin_read()?.open_table(RECORDS)?))().map_err(unusable)
    }
}

/// A file that was not closed is read whole when it is next opened.
impl Drop for Ledger {
    fn drop(&mut self) {
        if let Some((writes, thread)) = self.writer.take() {
            drop(writes);
            drop(thread.join());
        }
    }
}

fn commit(database: &Database, batch: &[Write]) -> anyhow::Result<()> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(RECORDS)?;
    for (key, record, _) in batch {
        table.insert(key.as_str(), postcard::to_stdvec(record)?.as_slice())?;
    }
    drop(table);
    Ok(transaction.commit()?)
}

fn unusable(error: impl std::fmt::Display) -> Error {
    Error::Fatal(format!("cannot use the state file: {error:#}"))
}
