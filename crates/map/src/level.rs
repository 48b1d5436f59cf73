//! The feature level: what every node of a cluster can be relied on to understand.
//!
//! Nodes of two releases work together during an upgrade. So whatever a release adds to the map, to
//! messages or to what disks hand each other is given a level, and is not used until the map has it.
//! An operator raises the level once every node knows the new one. Nothing lowers it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// A set of features. Each includes those below it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    /// All that came before there were levels. Nothing may be added to it after release 0.2.0.
    pub const FIRST: Self = Self(1);
    /// Tags on buckets.
    pub const BUCKET_TAGS: Self = Self(2);
    /// What commit 13063706 added to the map and to messages. It is released, and so frozen.
    pub const THIRD: Self = Self(3);
    /// What release 0.3.0 adds to the map, to messages and to the kinds of key.
    pub const FOURTH: Self = Self(4);
    /// The highest that this build knows.
    pub const LATEST: Self = Self::FOURTH;

    /// Fails unless a node that knows this level may work in a cluster that has `level`.
    pub fn covers(self, level: Self) -> Result<(), UnknownLevel> {
        if level <= self { Ok(()) } else { Err(UnknownLevel { level, known: self }) }
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "feature level {}", self.0)
    }
}

/// A node is too old for its cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error(
    "the cluster is at {level}, and this node knows only up to {known}; start it with a newer \
     Cairn, and without `cluster.max_level`"
)]
pub struct UnknownLevel {
    /// The cluster's.
    pub level: Level,
    /// The node's highest.
    pub known: Level,
}

/// A map's level, and how it came by it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LevelState {
    pub level: Level,
    /// What is in use until `raised_at` is ratified.
    pub previous: Level,
    /// For the fourth level, this moves on to the epoch in which it came into use.
    pub raised_at: Epoch,
}

impl LevelState {
    pub fn active(level: Level) -> Self {
        Self { level, previous: level, raised_at: Epoch(0) }
    }
}
