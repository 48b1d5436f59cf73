//! What the map holds for clients: buckets and access keys.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BucketId, Epoch};

/// A namespace for objects.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    /// What the disks know it by.
    pub id: BucketId,
    /// What clients know it by.
    pub name: String,
    /// In milliseconds since 1970.
    pub created_ms: u64,
    /// Keys that share this many leading path segments share a partition. Zero spreads every key.
    pub grouping_depth: u8,
    /// Since when it takes no writes, while somebody checks that it is empty and may be removed.
    pub closing: Option<Epoch>,
}

/// What a client signs its requests with.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey {
    /// Sent with each request.
    pub id: String,
    /// Never sent.
    pub secret: String,
    /// For the operator: whose it is.
    pub name: String,
}

impl fmt::Debug for AccessKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "AccessKey({}, {})", self.id, self.name)
    }
}
