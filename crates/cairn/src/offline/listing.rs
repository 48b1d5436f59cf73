//! What an export says of itself, beside the objects' bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use cairn_map::{BucketId, CatalogEntry, Setting};
use cairn_s3::ObjectDescription;
use serde::{Deserialize, Serialize};

/// Has a [`Line`] for each object, version and delete marker.
pub const LIST_FILE: &str = "objects.jsonl";
/// Has the [`Summary`]. It is written once all else is flushed, so an export that has it is finished.
pub const SUMMARY_FILE: &str = "export.json";

#[derive(Serialize, Deserialize)]
pub struct Summary {
    /// How many the list has.
    pub lines: u64,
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
    /// Of the file, in hexadecimal.
    pub sha256: Option<String>,
    /// `None` for a delete marker, and if only the bytes could be saved.
    pub description: Option<ObjectDescription>,
}
