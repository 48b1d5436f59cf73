//! How much waits in the spool.

/// What waits for one target, in some part of the spool.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Backlog {
    /// How many records.
    pub records: u64,
    /// When the first of them was read, in milliseconds since 1970.
    pub oldest_ms: Option<u64>,
    /// How many of their batches are damaged on the disks that count them.
    pub damaged_batches: u64,
}

impl Backlog {
    /// How long the first has waited, by a clock that shows `now_ms`.
    pub fn age_s(&self, now_ms: u64) -> u64 {
        self.oldest_ms.map_or(0, |it| now_ms.saturating_sub(it) / 1000)
    }

    /// Counts another part too.
    pub fn add(&mut self, other: Self) {
        self.records = self.records.saturating_add(other.records);
        self.oldest_ms = self.oldest_ms.into_iter().chain(other.oldest_ms).min();
        self.damaged_batches += other.damaged_batches;
    }
}
