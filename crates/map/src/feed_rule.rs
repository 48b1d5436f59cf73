//! A bucket's rules for the change feed. What the map does with them is in `feed`.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Some of one bucket's rules.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedRules(pub Arc<[FeedRule]>);

/// Has one target told of some of a bucket's writes.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedRule {
    /// No other rule of its bucket has the same.
    pub id: String,
    /// The name of the target.
    pub target: String,
    /// What the names begin with that it is about.
    pub prefix: String,
    /// What they end with.
    pub suffix: String,
    /// Which of their writes.
    pub kinds: BTreeSet<WriteKind>,
    /// All else that its owner has said, as the frontend encodes that.
    pub details: Bytes,
}

/// What a disk's index can tell of a write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriteKind {
    /// An object that was put or copied whole.
    Put,
    /// One that was uploaded in parts.
    Completion,
    /// An object, a version or a marker is gone.
    Delete,
    /// A delete marker.
    Marker,
    /// Only tags or a lock have changed. It is reported as the object's creation would be.
    Amendment,
}

impl FeedRule {
    /// Whether it is about the object `name`.
    pub fn covers(&self, name: &[u8]) -> bool {
        name.starts_with(self.prefix.as_bytes()) && name.ends_with(self.suffix.as_bytes())
    }
}

impl FeedRules {
    pub(crate) fn size_bytes(&self) -> usize {
        let text_bytes = |it: &FeedRule| it.id.len() + it.prefix.len() + it.suffix.len();
        self.0.iter().map(|it| 16 + text_bytes(it) + it.target.len() + it.details.len()).sum()
    }
}
