//! The formats of the map that this build reads.

/// A format of maps and deltas. Its number is their first byte.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Format {
    /// Commit 13e223f wrote it.
    V7 = 7,
    /// Commit d2576b7 wrote it.
    V9 = 9,
    /// The only one that is written.
    #[default]
    V10 = 10,
}
