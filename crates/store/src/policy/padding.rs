//! A token bucket for collecting padded extents.
//!
//! A batch is padded to a whole sector, so tiny objects can leave the log mostly padding. Such
//! extents are collected long before their room is needed, at a pace that clients do not notice.

use crate::Geometry;
use crate::tuning::{PADDED_MOVES_PER_PUT, PADDED_MOVES_PER_TICK, PADDING_BYTES};

#[derive(Default)]
pub struct PaddingBudget {
    /// The chunks moved since the last tick, beyond those that puts have paid for.
    spent: usize,
}

impl PaddingBudget {
    /// Whether so many `padded` extents are worth collecting. Moves take room in the log and the
    /// index before they free any, so the `free` extents must be well above the `low` watermark.
    pub fn is_due(geometry: &Geometry, padded: usize, free: u32, low: u32) -> bool {
        let padded_bytes = padded as u64 * u64::from(geometry.extent_bytes);
        padded_bytes >= PADDING_BYTES.min(geometry.disk_bytes / 8) && free >= low * 5 / 4 + 8
    }

    pub fn note_put(&mut self) {
        self.spent = self.spent.saturating_sub(PADDED_MOVES_PER_PUT);
    }

    pub fn spend(&mut self, chunks: usize) {
        self.spent += chunks;
    }

    pub fn is_spent(&self) -> bool {
        self.spent >= PADDED_MOVES_PER_TICK
    }
}
