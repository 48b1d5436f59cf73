//! The feature level: what every node of a cluster can be relied on to understand.
//!
//! Nodes of two releases work together during an upgrade. So whatever a release adds to the map, to
//! messages or to what disks hand each other is given a level, and is not used until the map has it.
//! An operator raises the level once every node knows the new one. Nothing lowers it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BucketId, CatalogEntry, Change, Epoch, Map, NodeId, Privilege, Refusal, Setting};

/// A set of features. Each includes those below it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    /// All that came before there were levels. Nothing may be added to it after release 0.2.0.
    pub const FIRST: Self = Self(1);
    /// Tags on buckets.
    pub const BUCKET_TAGS: Self = Self(2);
    /// The highest that this build knows.
    pub const LATEST: Self = Self::BUCKET_TAGS;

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
    previous: Level,
    raised_at: Epoch,
}

impl LevelState {
    pub fn active(level: Level) -> Self {
        Self { level, previous: level, raised_at: Epoch(0) }
    }
}

impl Map {
    /// This new map, for a cluster that starts with fewer features than this build has.
    pub fn starting_at(self, level: Level) -> Self {
        Self { level: LevelState::active(level), ..self }
    }

    /// What a node must know in order to follow this map.
    pub fn level(&self) -> Level {
        self.level.level
    }

    /// The level whose features may be used. A raise counts only once it is ratified, as a rebuilt
    /// registry might otherwise lack it.
    pub fn active_level(&self) -> Level {
        let LevelState { level, previous, raised_at } = self.level;
        if raised_at <= self.ratified { level } else { previous }
    }

    /// Fails unless the features of `level` may be used.
    pub fn require_level(&self, level: Level) -> Result<(), Refusal> {
        if level <= self.active_level() { Ok(()) } else { Err(Refusal::NeedsLevel(level)) }
    }

    /// To repeat a raise is no error, so that its proposer goes on to have it ratified.
    pub(crate) fn raise_level(&mut self, level: Level, last_node: NodeId) -> Result<(), Refusal> {
        if last_node != self.last_node || level < self.level() {
            return Err(Refusal::Overtaken);
        }
        if level > self.level() {
            self.level = LevelState { level, previous: self.active_level(), raised_at: self.epoch };
            // A replica that has not heard of it must not be counted in a quorum.
            self.fenced_at = self.epoch;
        }
        Ok(())
    }

    /// A disk notes only what is ratified, so a level that it knows of was in use.
    pub(crate) fn recall_level(&mut self, level: Level) {
        if level > self.level() {
            (self.level, self.fenced_at) = (LevelState::active(level), self.epoch);
        }
    }
}

impl Change {
    /// The level that must be active before it is made. A new variant gets the next unreleased one.
    pub fn level(&self) -> Level {
        match self {
            Self::PutNode { .. }
            | Self::RemoveNode { .. }
            | Self::AddDisk { .. }
            | Self::SetDraining { .. }
            | Self::SetPresence { .. }
            | Self::LoseDisk { .. }
            | Self::RemoveDisk { .. }
            | Self::RollBack { .. }
            | Self::OpenDisk { .. }
            | Self::StopDisk { .. }
            | Self::MarkBehind { .. }
            | Self::BeginRound { .. }
            | Self::FinishRound { .. }
            | Self::FinishRoundOfAll { .. }
            | Self::Forgot { .. }
            | Self::Seal { .. }
            | Self::Fence { .. }
            | Self::Place { .. }
            | Self::Split { .. }
            | Self::StartMove { .. }
            | Self::CancelMove { .. }
            | Self::Reseat { .. }
            | Self::AcceptSurvivor { .. }
            | Self::Ratify { .. }
            | Self::AnswerRollCall { .. }
            | Self::CreateBucket { .. }
            | Self::CloseBucket { .. }
            | Self::ReopenBucket { .. }
            | Self::RemoveBucket { .. }
            | Self::PutAccessKey(..)
            | Self::Grant { .. }
            | Self::RemoveAccessKey { .. }
            | Self::RecallFloor { .. }
            | Self::ReviveBucket { .. }
            | Self::Readmit { .. }
            | Self::MarkUnvouched { .. }
            | Self::ClearUnvouched { .. }
            | Self::RecallLeaving { .. }
            | Self::CallNode { .. }
            | Self::HandedOver { .. }
            | Self::Reinstate { .. }
            | Self::SetNeverRestored { .. }
            | Self::RaiseLevel { .. }
            | Self::AdmitBranch { .. }
            | Self::NoteDiverged { .. } => Level::FIRST,
            Self::Configure { setting, .. } => setting.level(),
            // It brings the level of its entry back with it.
            Self::Recall(_) => Level::FIRST,
        }
    }
}

impl CatalogEntry {
    /// The level that the cluster had, at least, when a disk noted this.
    pub fn level(&self) -> Level {
        match self {
            Self::Removed(_) | Self::Created { .. } | Self::Revoked { .. } | Self::Doubted(_) => {
                Level::FIRST
            }
            Self::Withdrawn { privilege, .. } => privilege.level(),
            Self::Kept { setting, .. } => setting.level(),
            Self::Level(level) => *level,
        }
    }
}

impl Setting {
    /// The level that must be active before it is set, or even turned off.
    pub fn level(&self) -> Level {
        // Any bucket gives the same.
        self.privilege(BucketId(0)).level()
    }
}

impl Privilege {
    fn level(&self) -> Level {
        match self {
            Self::Bucket(..)
            | Self::AllBuckets(_)
            | Self::Creation(_)
            | Self::PublicRead(_)
            | Self::Cors(_)
            | Self::Recovered(_) => Level::FIRST,
            Self::Tags(_) => Level::BUCKET_TAGS,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterId;

    fn old_cluster() -> Map {
        Map::new(ClusterId(1), (2, 3)).starting_at(Level::FIRST)
    }

    fn raise(level: u8) -> Change {
        Change::RaiseLevel { level: Level(level), last_node: NodeId(0) }
    }

    #[test]
    fn a_level_is_used_only_once_its_raise_is_ratified() {
        let mut map = old_cluster();
        map.apply(&[raise(2)]).unwrap();
        let raised_at = map.epoch();
        map.apply(&[raise(2), raise(3)]).unwrap();
        assert_eq!((map.level(), map.active_level()), (Level(3), Level::FIRST));
        assert_eq!(map.require_level(Level(2)), Err(Refusal::NeedsLevel(Level(2))));
        map.apply(&[Change::Ratify { through: raised_at }]).unwrap();
        assert!(map.awaits_ratification() && map.active_level() < Level(3));
        map.apply(&[Change::Ratify { through: map.shape().epoch }]).unwrap();
        assert_eq!(map.require_level(Level(3)), Ok(()));
        assert_eq!(map.apply(&[raise(2)]), Err(Refusal::Overtaken));
        assert_eq!(map.rebuilt(Epoch(0)).active_level(), Level(3));
    }

    #[test]
    fn tags_wait_for_their_level_and_a_disk_that_has_them_brings_it_back() {
        let (mut map, name, access) = (old_cluster(), "photos".into(), Default::default());
        map.apply(&[Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access }])
            .unwrap();
        let (bucket, mut restored) = (map.last_bucket, map.clone());
        let tag = [Change::Configure { bucket, setting: Setting::Tags("tags".into()) }];
        for step in [raise(2), Change::Ratify { through: map.successor().epoch() }] {
            assert_eq!(map.apply(&tag), Err(Refusal::NeedsLevel(Level::BUCKET_TAGS)));
            map.apply(&[step]).unwrap();
        }
        map.apply(&tag).unwrap();
        let kept = map.catalog().find(|it| matches!(it, CatalogEntry::Kept { .. })).unwrap();
        restored.apply(&[Change::Recall(kept)]).unwrap();
        assert_eq!(restored.active_level(), Level::BUCKET_TAGS);
    }

    #[test]
    fn a_node_that_joins_after_the_check_stops_the_raise() {
        let mut map = old_cluster();
        let (name, zone, address) = Default::default();
        map.apply(&[Change::PutNode { name, zone, address }]).unwrap();
        assert_eq!(map.apply(&[raise(2)]), Err(Refusal::Overtaken));
    }

    #[test]
    fn a_catalog_gives_an_older_map_its_level_back_and_never_lowers_one() {
        let (mut restored, mut map) = (old_cluster(), old_cluster());
        map.apply(&[raise(3)]).unwrap();
        restored.apply(&map.catalog().map(Change::Recall).collect::<Vec<_>>()).unwrap();
        assert_eq!(restored.active_level(), Level(3));
        assert!(!restored.lacks(&CatalogEntry::Level(Level(2))));
    }
}
