//! The protocol's rules by name, so that tests can show that each one is needed.

use serde::{Deserialize, Serialize};

/// A rule that a simulation can switch off, with [`Map::omitting`](crate::Map::omitting).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rule {
    /// A get whose replicas disagree writes the newer version to a quorum before it answers.
    WriteBack,
    /// A replica refuses requests from an earlier epoch of the partition.
    Fencing,
    /// A replica reports only versions that are durable.
    DurableVersions,
    /// During a move, a quorum is two of the previous three and two of the next three.
    JointQuorums,
    /// A disk that opens after a crash does not vote until a round gives it its vote back.
    UnsyncedDoNotVote,
    /// A member that did not receive a write is put on record before the write is acknowledged.
    BehindRecords,
    /// Commits with versions from sealed epochs are refused.
    Seal,
    /// A disk that lacks something that it was known to hold is lost.
    OldDisks,
    /// A replica vouches for a write only once its node cannot forget the map that it rests on.
    Vows,
    /// The end of a move changes who makes a quorum only once it is ratified.
    Probation,
    /// A quorum of voters knows a write's version before anything is written under it.
    Reservations,
}

impl Rule {
    /// Every rule.
    pub const ALL: [Self; 11] = [
        Self::WriteBack,
        Self::Fencing,
        Self::DurableVersions,
        Self::JointQuorums,
        Self::UnsyncedDoNotVote,
        Self::BehindRecords,
        Self::Seal,
        Self::OldDisks,
        Self::Vows,
        Self::Probation,
        Self::Reservations,
    ];
}
