//! The state file, which says which versions at the destination are copies, and of what.
//!
//! Nothing in S3 tells a copy from an application's write. So each write gets a row before it is sent, and
//! only a version that has a row is ever deleted.

use std::fs::File;
use std::io::{BufWriter, Write as _};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use anyhow::{Context, ensure};
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::description::Digest;
use crate::error::{Error, Result};
use crate::listing::Listed;

/// By key and number. A change of [`Row`] needs a table with another name.
const RECORDS: TableDefinition<(&str, u64), &[u8]> = TableDefinition::new("writes 1");
const ABOUT: TableDefinition<&str, &str> = TableDefinition::new("about");
const CACHE_BYTES: usize = 32 << 20;

/// One write to the destination.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    /// Rises with each write of a key.
    pub number: u64,
    pub original: Listed,
    /// An upload in parts that may still be open.
    pub upload_id: Option<String>,
    /// The digest of the object that was sent, until it is known to be stored.
    pub sent: Option<Digest>,
    pub stored: Option<Stored>,
    pub stage: Stage,
}

/// How far a stored copy has come. Of two copies of one version, the one at the later stage is kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// A delete of it may have been sent.
    Doomed,
    /// Its write got no answer, so there may be a second copy.
    Unconfirmed,
    /// It is the one to keep, and may still lack its lock for compliance.
    Chosen,
    Finished,
}

/// A version at the destination.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stored {
    pub id: String,
    /// Empty for a marker.
    pub etag: String,
}

impl Row {
    pub fn new(number: u64, original: Listed) -> Self {
        Self {
            number,
            original,
            upload_id: None,
            sent: None,
            stored: None,
            stage: Stage::Unconfirmed,
        }
    }
}

type Write = ((String, u64), Option<Row>, oneshot::Sender<Result<()>>);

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

    /// In the order of their numbers.
    pub fn rows(&self, key: &str) -> Result<Vec<Row>> {
        self.read(|table| {
            let rows = table.range((key, 0)..=(key, u64::MAX))?;
            rows.map(|row| Ok(postcard::from_bytes(row?.1.value())?)).collect()
        })
    }

    /// Sets or removes a row, and returns once that is durable. Those that wait together share a flush.
    pub async fn put(&self, key: &str, number: u64, row: Option<Row>) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        let (writes, _) = self.writer.as_ref().expect("it has a writer until it is dropped");
        writes.send(((key.into(), number), row, done)).map_err(unusable)?;
        outcome.await.map_err(unusable)?
    }

    /// Replaces the file at `path` with a line of JSON for each copy.
    pub fn write_map(&self, path: &Path) -> anyhow::Result<()> {
        let mut unfinished = path.as_os_str().to_owned();
        unfinished.push(".unfinished");
        let mut file = BufWriter::new(File::create(&unfinished)?);
        let table = self.database.begin_read()?.open_table(RECORDS)?;
        for entry in table.iter()? {
            let (place, row) = entry?;
            let Row { original, stored, stage, .. } = postcard::from_bytes(row.value())?;
            let Some(stored) = stored.filter(|_| stage != Stage::Doomed) else { continue };
            let line = serde_json::json!({
                "key": place.value().0,
                "old_id": original.id,
                "new_id": stored.id,
                "last_modified": original.date,
                "is_marker": original.is_marker,
            });
            writeln!(file, "{line}")?;
        }
        file.into_inner()?.sync_all()?;
        Ok(std::fs::rename(unfinished, path)?)
    }

    fn read<T>(
        &self,
        look: impl FnOnce(ReadOnlyTable<(&str, u64), &[u8]>) -> anyhow::Result<T>,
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
    for ((key, number), row, _) in batch {
        let place = (key.as_str(), *number);
        match row {
            Some(row) => table.insert(place, postcard::to_stdvec(row)?.as_slice())?,
            None => table.remove(place)?,
        };
    }
    drop(table);
    Ok(transaction.commit()?)
}

fn unusable(error: impl std::fmt::Display) -> Error {
    Error::Fatal(format!("cannot use the state file: {error:#}"))
}
