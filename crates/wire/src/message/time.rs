//! What nodes tell each other of the time.

use serde::{Deserialize, Serialize};

/// What a node tells others of its count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimeLimit {
    /// The latest time that it would believe.
    pub limit_ms: u64,
    /// Whether the count is old enough to end another node's wait.
    pub is_proven: bool,
}
