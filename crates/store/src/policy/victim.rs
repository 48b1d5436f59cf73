//! The choice of a victim: the two policies of the log-structured file system (LFS).

/// How garbage collection chooses the next extent to empty.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Policy {
    /// The one with the least to move.
    ///
    /// It writes 1% less under even overwrites (4.45 bytes for each byte put, against 4.49). It is
    /// not the default, as it writes far more under skewed ones (4.16 against 2.66). Choose it only
    /// if all objects are equally likely to be overwritten. See `journal/what-a-store-costs.md`.
    Greedy,
    /// The one whose room is cheapest, given that room gained among old data stays free longer.
    #[default]
    CostBenefit,
}

impl Policy {
    /// Higher for a better victim. `live` is the share of it that would have to be moved, and `age`
    /// is how many extents the log has filled since it was taken into use.
    pub(crate) fn score(self, live: f64, age: u64) -> f64 {
        match self {
            Self::Greedy => 1.0 - live,
            // LFS takes the age itself. Its square root was measured to move less.
            Self::CostBenefit => (1.0 - live) * ((age + 1) as f64).sqrt() / (1.0 + live),
        }
    }
}
