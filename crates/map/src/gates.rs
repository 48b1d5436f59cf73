//! Raising the [`Level`], and which level each change of the map waits for.

use crate::level::LevelState;
use crate::{BucketId, CatalogEntry, Change, Level, Map, NodeId, Privilege, Refusal, Setting};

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

    /// When the level was last raised, if it was. Once the fourth is in use, no write that was born in
    /// this epoch or later has been handled under a lower one.
    pub fn level_raised_at(&self) -> crate::Epoch {
        self.level.raised_at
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
            self.note_all_upload_rules();
            self.date_all_withdrawals();
        }
        Ok(())
    }

    /// A disk notes only what is ratified, so a level that it knows of was in use.
    pub(crate) fn recall_level(&mut self, level: Level) {
        if level > self.level() {
            (self.level, self.fenced_at) = (LevelState::active(level), self.epoch);
            self.date_fourth_level();
            self.date_all_withdrawals();
        }
    }

    /// The level has just come into use. Maps of the lower ones stay as earlier releases make them.
    pub(crate) fn date_fourth_level(&mut self) {
        if self.active_level() == Level::FOURTH && self.level() == Level::FOURTH {
            self.level = LevelState { raised_at: self.epoch, ..LevelState::active(Level::FOURTH) };
        }
    }

    /// Whether the cluster has come to the fourth level from a lower one, or has yet to.
    pub(crate) fn began_below_fourth_level(&self) -> bool {
        let LevelState { level, previous, raised_at } = self.level;
        previous < Level::FOURTH || (level == Level::FOURTH && raised_at > crate::Epoch(0))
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
            | Self::StartMaintenance { .. }
            | Self::EndMaintenance { .. }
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
            | Self::RegainVote { .. }
            | Self::Forgot { .. }
            | Self::Seal { .. }
            | Self::SealIdle { .. }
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
            | Self::ImportAccessKey(..)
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
            | Self::NoteUsage { .. }
            | Self::NoteDiverged { .. } => Level::FIRST,
            Self::ListNode { .. } | Self::ReleaseDisk { .. } => Level::FOURTH,
            Self::PurgeBucket { .. } => Level::FOURTH,
            Self::KeepKeys(_) | Self::MarkNodeBehind { .. } => Level::FOURTH,
            Self::Configure { setting, .. } => setting.level(),
            Self::SetTerms { .. } => Level::FOURTH,
            // It brings the level of its entry back with it.
            Self::Recall(_) => Level::FIRST,
        }
    }
}

impl CatalogEntry {
    /// The level that the cluster had, at least, when a disk noted this.
    pub fn level(&self) -> Level {
        match self {
            Self::Removed(id) | Self::Created { id, .. } | Self::Doubted(id) => id.level(),
            Self::Revoked { .. } => Level::FIRST,
            Self::Terms { .. } => Level::FOURTH,
            Self::Withdrawn { privilege, .. } => privilege.level(),
            Self::Kept { setting, .. } => setting.level(),
            Self::Level(level) => *level,
            Self::Key(_) => Level::FOURTH,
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
            | Self::Lifecycle(_)
            | Self::Quota(_)
            | Self::Recovered(_) => Level::FIRST,
            Self::Tags(_) => Level::BUCKET_TAGS,
            Self::UploadRules(_) => Level::THIRD,
            Self::Encryption(_) | Self::KeyDepth(_) => Level::FOURTH,
            Self::Events(_) | Self::Replication(_) => Level::FOURTH,
            Self::Versioning(_) | Self::Lock(_) => Level::FIRST,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, Epoch};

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
    fn the_fourth_level_dates_from_its_ratification() {
        let mut map = old_cluster();
        map.apply(&[raise(4)]).unwrap();
        let through = map.epoch();
        map.apply(&[raise(4)]).unwrap();
        map.apply(&[Change::Ratify { through }]).unwrap();
        let ratified_in = map.epoch();
        assert_eq!((map.active_level(), map.level_raised_at()), (Level::FOURTH, ratified_in));
        map.apply(&[Change::Ratify { through: ratified_in }]).unwrap();
        assert_eq!(map.level_raised_at(), ratified_in);
        assert!(!map.refuses_unknown_hosts());
    }

    #[test]
    fn a_map_from_before_the_raise_dates_the_fourth_level_from_its_recall() {
        for (level, is_dated) in [(Level::THIRD, false), (Level::FOURTH, true)] {
            let mut map = old_cluster().rebuilt(Epoch(100));
            map.apply(&[Change::Recall(CatalogEntry::Level(level))]).unwrap();
            let date = if is_dated { map.epoch() } else { Epoch(0) };
            assert_eq!((map.active_level(), map.level_raised_at()), (level, date));
            // The catalog says too whether the hosts had been listed.
            assert!(!map.refuses_unknown_hosts());
        }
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
