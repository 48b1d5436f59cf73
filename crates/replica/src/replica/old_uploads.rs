//! What a disk holds of uploads that have probably been abandoned.

use cairn_store::Stat;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::key::{Kind, Parsed};

/// The unfinished uploads that began over [`DAYS`](Self::DAYS) days ago.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldUploads {
    /// How many there are.
    pub uploads: u64,
    /// The size of their parts.
    pub bytes: u64,
}

impl OldUploads {
    /// They are as long as those of lifecycle rules.
    pub const DAYS: u32 = 7;

    /// Adds this entry of the index, if it belongs to one.
    pub fn count(&mut self, node: &Node, key: &Parsed, stat: &Stat) {
        let Some(upload) = key.upload().filter(|_| stat.object.is_some()) else { return };
        let age_ms = node.latest_time_ms().saturating_sub(upload.created_ms());
        if u128::from(age_ms) > node.lifecycle_day().0.as_millis() * u128::from(Self::DAYS) {
            match key.kind {
                Kind::Upload => self.uploads += 1,
                Kind::Part => self.bytes += stat.size_bytes(),
                _ => {}
            }
        }
    }
}
