//! The node's own copy of the map, from which a lost registry is noticed and rebuilt.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cairn_cluster::Archive;
use cairn_map::registry::Snapshot;
use futures::future::BoxFuture;
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::secrets;

/// Then come a checksum of the rest, and a [`Snapshot`].
const FORMAT: &[u8] = b"cairn map 1\n";

pub struct MapFile {
    /// Locked for each write, so that one whose caller gave up cannot land after a later one.
    path: Arc<Mutex<PathBuf>>,
}

impl MapFile {
    pub fn in_folder(folder: &Path) -> Self {
        Self { path: Arc::new(Mutex::new(folder.join("map"))) }
    }
}

impl Archive for MapFile {
    fn load(&self) -> BoxFuture<'_, Option<Snapshot>> {
        Box::pin(async move {
            let path = self.path.lock().await;
            let snapshot = match tokio::fs::read(&*path).await {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => return None,
                bytes => bytes.ok().and_then(|bytes| decode(&bytes)),
            };
            if snapshot.is_none() {
                tracing::warn!(path = %path.display(), "this node's copy of the map is unreadable; it will be replaced");
            }
            snapshot
        })
    }

    fn save(&self, snapshot: Snapshot) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async move {
            let path = self.path.clone().lock_owned().await;
            let write = tokio::task::spawn_blocking(move || {
                secrets::write_private(&path, encode(&snapshot))
            });
            write.await.map_err(|error| error.to_string())?.map_err(|error| format!("{error:#}"))
        })
    }
}

fn encode(snapshot: &Snapshot) -> Vec<u8> {
    let body = postcard::to_stdvec(snapshot).expect("plain data always encodes");
    [FORMAT, &xxh3_64(&body).to_le_bytes(), &body].concat()
}

fn decode(bytes: &[u8]) -> Option<Snapshot> {
    let (checksum, body) = bytes.strip_prefix(FORMAT)?.split_first_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use cairn_map::Epoch;
    use cairn_map::registry::Position;

    use super::*;

    #[test]
    fn a_copy_with_any_byte_changed_is_not_believed() {
        let snapshot = Snapshot { position: Position::founding(7, Epoch(3)), map: "a map".into() };
        let bytes = encode(&snapshot);
        assert_eq!(decode(&bytes), Some(snapshot));
        for at in 0..bytes.len() {
            let mut rotten = bytes.clone();
            rotten[at] ^= 1;
            assert_eq!(decode(&rotten), None);
        }
    }
}
