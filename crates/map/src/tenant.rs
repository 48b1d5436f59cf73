//! Buckets.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BucketAccess, BucketId, Epoch};

/// A namespace for objects.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    /// What the disks know it by.
    pub id: BucketId,
    /// What clients know it by.
    pub name: String,
    /// In milliseconds since 1970.
    pub created_ms: u64,
    /// None of its keys is older.
    pub created_at: Epoch,
    /// When it was created or last reopened. It takes no requests until this epoch is ratified, as
    /// in another history of the map its id could name another bucket, or its removal go through.
    pub opened_at: Epoch,
    /// Keys that share this many leading path segments share a partition. Zero spreads every key.
    pub grouping_depth: u8,
    /// Since when it takes no writes, while somebody checks that it is empty and may be removed.
    pub closing: Option<Epoch>,
    /// Who may use it.
    pub access: BucketAccess,
    /// Its rules for browsers, as the front door encodes them. Empty if it has none.
    pub cors: Bytes,
}
