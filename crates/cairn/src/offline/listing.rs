//! What an export says of itself, beside the objects' bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::Bytes;
use cairn_map::{BucketId, CatalogEntry, Setting};
use cairn_s3::ObjectDescription;
use cairn_store::Version;
use serde::{Deserialize, Serialize};

/// Has a [`Line`] for each object, version and delete marker.
pub const LIST_FILE: &str = "objects.jsonl";
/// Has a line for each version that is [`Absent`].
pub const ABSENT_FILE: &str = "absent.jsonl";
/// Has the [`History`](crate::admin::parting::History).
pub const HISTORY_FILE: &str = "history.json";
/// Has the [`Summary`]. It is written once all else is flushed, so an export that has it is finished.
pub const SUMMARY_FILE: &str = "export.json";

#[derive(Serialize, Deserialize)]
pub struct Summary {
    /// How many the list has.
    pub lines: u64,
    /// How many versions are absent.
    pub absent: u64,
    /// By id.
    pub buckets: BTreeMap<u64, ExportedBucket>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ExportedBucket {
    /// `None` if the disk's catalog lacks it.
    pub name: Option<String>,
    pub grouping_depth: u8,
    pub has_versions: bool,
    pub has_object_lock: bool,
    /// See [`Settings::encryption`](cairn_map::Settings::encryption).
    #[serde(default)]
    pub encryption: Bytes,
    #[serde(default)]
    pub key_depth: u8,
    /// Whether the disk knew of its removal.
    pub removed: bool,
}

impl ExportedBucket {
    pub fn find(wanted: BucketId, catalog: &BTreeSet<CatalogEntry>) -> Self {
        let removed = catalog.contains(&CatalogEntry::Removed(wanted));
        let mut found = Self { removed, ..Self::default() };
        for entry in catalog {
            match entry {
                CatalogEntry::Created { id, name, grouping_depth, .. } if *id == wanted => {
                    found.name.get_or_insert_with(|| name.clone());
                    found.grouping_depth = *grouping_depth;
                }
                CatalogEntry::Kept { bucket, setting, .. } if *bucket == wanted => match setting {
                    Setting::Versioning(mode) => found.has_versions |= mode.has_versions(),
                    Setting::Lock(lock) => found.has_object_lock |= lock.is_some(),
                    Setting::Encryption(default) => found.encryption = default.clone(),
                    Setting::KeyDepth(depth) => found.key_depth = *depth,
                    _ => {}
                },
                _ => {}
            }
        }
        found
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Line {
    /// Within the export. A delete marker has none.
    pub file: Option<PathBuf>,
    pub bucket: u64,
    pub bucket_name: Option<String>,
    pub key: String,
    pub size_bytes: u64,
    pub modified_ms: u64,
    pub disputed: bool,
    pub version_id: String,
    pub current: bool,
    /// Sorts the versions of a key, oldest first.
    pub order: String,
    /// The last write of this version, which may have changed only its tags or its lock.
    pub write: Version,
    /// Of the file, in hexadecimal.
    pub sha256: Option<String>,
    /// `None` for a delete marker, and if only the bytes could be saved.
    pub description: Option<ObjectDescription>,
}

/// A version that the disk knows of, and that has no [`Line`].
#[derive(Serialize, Deserialize)]
pub struct Absent {
    pub why: Absence,
    pub bucket: u64,
    pub bucket_name: Option<String>,
    pub key: String,
    pub version_id: String,
    pub write: Version,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Absence {
    /// The disk still has its tombstone.
    Deleted,
    /// It is its key's newest, and cannot be read.
    Damaged,
    /// It cannot be read, and a newer one is current.
    DamagedOlder,
    /// A lost leaf of the index may have had a newer version than the one that is named.
    IndexLost,
}

impl Absent {
    pub fn is_deleted(&self) -> bool {
        self.why == Absence::Deleted
    }
}
