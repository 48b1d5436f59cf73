//! The node's vow, and its own copies of the map and of its disks' flush counts, each in a file.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cairn_cluster::{Archive, FlushCounts};
use cairn_map::registry::{Position, Snapshot};
use cairn_map::{DiskId, Epoch};
use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::flush_notes::FlushNotes;
use crate::secrets;

/// Begins each file. Then come a checksum of the rest, and the value.
const FORMAT: &[u8] = b"cairn archive 1\n";

pub struct Files {
    map: File,
    vow: File,
    flush_counts: File,
    flush_notes: FlushNotes,
}

/// Locked for each write, so that one whose caller gave up cannot land after a later one.
struct File(Arc<Mutex<PathBuf>>);

impl Files {
    pub fn in_folder(folder: &Path) -> Self {
        let file = |name| File(Arc::new(Mutex::new(folder.join(name))));
        Self {
            map: file("map"),
            vow: file("vow"),
            flush_counts: file("flush-counts"),
            flush_notes: FlushNotes::open(&folder.join("flush-notes")),
        }
    }
}

impl Archive for Files {
    fn load(&self) -> BoxFuture<'_, Option<Snapshot>> {
        Box::pin(self.map.read())
    }

    fn save(&self, snapshot: Snapshot) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(self.map.write(snapshot))
    }

    fn load_vow(&self) -> BoxFuture<'_, Option<Position>> {
        Box::pin(async {
            let [lineage, epoch, digest] = self.vow.read::<[_; 3]>().await?.map(u64::from_le_bytes);
            Some(Position { lineage, epoch: Epoch(epoch), digest })
        })
    }

    fn save_vow(&self, vow: Position) -> BoxFuture<'_, Result<(), String>> {
        let of_fixed_size = [vow.lineage, vow.epoch.0, vow.digest].map(u64::to_le_bytes);
        Box::pin(self.vow.write_with(move |path| overwrite(path, &encode(&of_fixed_size))))
    }

    fn load_flush_counts(&self) -> BoxFuture<'_, FlushCounts> {
        Box::pin(async {
            [self.flush_counts.read().await.unwrap_or_default(), self.flush_notes.read()].concat()
        })
    }

    fn save_flush_counts(&self, counts: FlushCounts) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(self.flush_counts.write(counts))
    }

    fn note_flush_count(&self, disk: DiskId, flush_count: u64) {
        self.flush_notes.write(disk, flush_count);
    }
}

impl File {
    async fn read<T: DeserializeOwned>(&self) -> Option<T> {
        let path = self.0.lock().await;
        let value = match tokio::fs::read(&*path).await {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return None,
            bytes => bytes.ok().and_then(|bytes| decode(&bytes)),
        };
        if value.is_none() {
            tracing::warn!("{} is unreadable; it will be replaced", path.display());
        }
        value
    }

    async fn write(&self, value: impl Serialize + Send + 'static) -> Result<(), String> {
        self.write_with(move |path| secrets::write_private(path, encode(&value))).await
    }

    async fn write_with(
        &self,
        write: impl FnOnce(&Path) -> anyhow::Result<()> + Send + 'static,
    ) -> Result<(), String> {
        let path = self.0.clone().lock_owned().await;
        let write = tokio::task::spawn_blocking(move || write(&path));
        write.await.map_err(|error| error.to_string())?.map_err(|error| format!("{error:#}"))
    }
}

/// Replaces a file that lies within one sector. In place, that takes one flush instead of two, and
/// no turn in the file system's journal.
fn overwrite(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    match std::fs::File::options().write(true).open(path) {
        Ok(file) if file.metadata()?.len() == bytes.len() as u64 => {
            file.write_all_at(bytes, 0)?;
            Ok(file.sync_data()?)
        }
        _ => secrets::write_private(path, bytes),
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let head = [FORMAT, &[0; 8]].concat();
    let mut bytes = postcard::to_extend(value, head).expect("plain data always encodes");
    let (checksum, body) = bytes[FORMAT.len()..].split_at_mut(8);
    checksum.copy_from_slice(&xxh3_64(body).to_le_bytes());
    bytes
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (checksum, body) = bytes.strip_prefix(FORMAT)?.split_first_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_with_any_byte_changed_is_not_believed() {
        let snapshot = Snapshot { position: Position::founding(7, Epoch(3)), map: "a map".into() };
        let bytes = encode(&snapshot);
        assert_eq!(decode(&bytes), Some(snapshot));
        for at in 0..bytes.len() {
            let mut rotten = bytes.clone();
            rotten[at] ^= 1;
            assert_eq!(decode::<Snapshot>(&rotten), None);
        }
    }
}
