//! Changes to a bucket's settings.

use std::sync::Arc;

use super::{Applied, require};
use crate::{
    AfterRestore, Bucket, BucketId, Disk, Epoch, Map, ModeChanges, Privilege, Refusal, Rule,
    Setting, Versioning,
};

/// Every disk writes all [kept](AfterRestore::Kept) settings, even if it is full, and one that has
/// used up its reserve cannot serve. So together they may take one byte in so many of the smallest.
const KEPT_SHARE: u64 = 2048;
/// Any disk has room for this, which holds the most tags that one bucket can have.
const LEAST_KEPT_BYTES: u64 = 64 * 1024;

impl Map {
    /// Refuses a setting that some disk may have no room for. One that does not grow is never refused.
    pub(crate) fn check_room_for(&self, id: BucketId, new: &Setting) -> Result<(), Refusal> {
        let Some(bucket) = self.bucket(id) else { return Ok(()) };
        let mut settings = bucket.settings.clone();
        settings.replace(new.clone());
        self.check_room(settings.kept_bytes().saturating_sub(bucket.settings.kept_bytes()))
    }

    /// The same for anything that each disk is to keep.
    pub(crate) fn check_room(&self, added_bytes: u64) -> Result<(), Refusal> {
        let is_too_much = || {
            let held_bytes: u64 = self.buckets().map(|it| it.settings.kept_bytes()).sum();
            let held_bytes = held_bytes + self.terms_bytes() as u64;
            let room_bytes = |disk: &Disk| LEAST_KEPT_BYTES.max(disk.capacity_bytes / KEPT_SHARE);
            self.disks().any(|it| !it.is_lost() && held_bytes + added_bytes > room_bytes(it))
        };
        if added_bytes > 0 && is_too_much() { Err(Refusal::NoRoomForSettings) } else { Ok(()) }
    }

    /// For a change that an owner makes, and that no disk has recalled.
    pub(super) fn configure_as_asked(&mut self, id: BucketId, new: &Setting) -> Applied {
        self.check_room_for(id, new)?;
        if let Setting::Events(rules) | Setting::Replication(rules) = new {
            self.require_targets(rules)?;
        }
        self.configure(id, new)?;
        if let Setting::Lifecycle(rules) = new {
            self.note_upload_rules(id, rules.cover_uploads());
        }
        Ok(())
    }

    pub(super) fn configure(&mut self, id: BucketId, new: &Setting) -> Applied {
        if let Setting::Versioning(mode) = *new {
            let bucket = self.bucket(id).ok_or(Refusal::NoSuchBucket)?;
            let old = bucket.settings.versioning;
            // It is not counted, or a disk's catalog could turn versioning off in another history.
            if !mode.has_versions() {
                return require(!old.has_versions(), Refusal::Overtaken);
            }
            if mode != old {
                require(!self.keeps_versioning(bucket), Refusal::LockNeedsVersioning)?;
                let first = if old.has_versions() { bucket.mode_changes.first } else { self.epoch };
                self.begin_mode(id, first)?;
            }
        }
        if let Setting::Lock(lock) = *new {
            let Bucket { settings, mode_changes, .. } =
                &**self.bucket(id).ok_or(Refusal::NoSuchBucket)?;
            if lock.is_none() {
                return require(settings.lock.is_none(), Refusal::Overtaken);
            }
            require(settings.versioning == Versioning::Enabled, Refusal::LockNeedsVersioning)?;
            // Or a node with an old map would go on giving new versions the old default.
            if lock != settings.lock && self.obeys(Rule::BucketLocksFence) {
                self.begin_mode(id, mode_changes.first)?;
            }
        }
        let old = self.set(id, new)?;
        let (privilege, off) = (new.privilege(id), new.off());
        // All the answers of one quorum are given under the same rules, as in one mode.
        if matches!(new, Setting::Lifecycle(_)) && old != *new {
            self.fenced_at = self.epoch;
        }
        if matches!(new, Setting::PublicRead(_)) && *new < old {
            self.fence_rights();
        }
        match new.after_restore() {
            AfterRestore::Off if *new != off && (old == off || old == *new) => {}
            AfterRestore::Off => self.date_withdrawal(privilege),
            // The count leaps to the epoch, which is beyond those of a history that was lost. So a
            // disk that has a failed change from there does not undo this one.
            AfterRestore::Kept => {
                let count = self.withdrawals.entry(privilege.clone()).or_default();
                *count = self.epoch.0.max(*count);
                self.count_withdrawal(privilege);
            }
        }
        Ok(())
    }

    pub(super) fn recall_setting(&mut self, id: BucketId, count: u64, kept: &Setting) -> Applied {
        if let Setting::Versioning(_) | Setting::Lock(_) = kept {
            // This map has missed changes, and cannot tell when the first was.
            self.begin_mode(id, Epoch(0))?;
        }
        self.set(id, kept)?;
        self.withdrawals.insert(kept.privilege(id), count);
        // A map that had forgotten the lock may have let versioning be suspended since.
        if self.bucket(id).is_some_and(|it| self.keeps_versioning(it)) {
            self.bucket_mut(id)?.settings.versioning = Versioning::Enabled;
        }
        Ok(())
    }

    /// Gives what the setting was. A change of encryption fences, or a node with an old map would go on
    /// storing plaintext.
    fn set(&mut self, id: BucketId, new: &Setting) -> Result<Setting, Refusal> {
        let old = self.bucket_mut(id)?.set(new.clone());
        if matches!(new, Setting::Encryption(_) | Setting::KeyDepth(_)) && old != *new {
            self.fenced_at = self.epoch;
        }
        if matches!(new, Setting::Events(_) | Setting::Replication(_)) && old != *new {
            self.date_feeds(id);
        }
        Ok(old)
    }

    /// While versioning is suspended, any write would replace a locked null version.
    fn keeps_versioning(&self, bucket: &Bucket) -> bool {
        bucket.settings.lock.is_some() && self.obeys(Rule::LocksKeepVersioning)
    }

    /// Fences every partition, so that all the answers of one quorum are given in one mode.
    fn begin_mode(&mut self, id: BucketId, first: Epoch) -> Applied {
        self.bucket_mut(id)?.mode_changes = ModeChanges { first, last: self.epoch };
        self.fenced_at = self.epoch;
        Ok(())
    }

    /// The setting whose changes are counted under `privilege`, as its bucket has it now.
    pub(crate) fn setting_under(&self, privilege: &Privilege) -> Option<(BucketId, Setting)> {
        let bucket = self.bucket(privilege.bucket()?)?;
        let setting = bucket.settings.all().find(|it| it.privilege(bucket.id) == *privilege)?;
        Some((bucket.id, setting))
    }

    pub(super) fn bucket_mut(&mut self, id: BucketId) -> Result<&mut Bucket, Refusal> {
        Ok(Arc::make_mut(self.buckets.get_mut(&id).ok_or(Refusal::NoSuchBucket)?))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{BucketAccess, BucketLock, Change, ClusterId, RetentionMode, RetentionPeriod};

    const DAY: BucketLock = BucketLock {
        default_retention: Some((RetentionMode::Compliance, RetentionPeriod::Days(1))),
    };

    fn with_bucket(has_lock: bool) -> Map {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let (name, access) = ("deeds".into(), BucketAccess { has_lock, ..Default::default() });
        let create = Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access };
        map.apply(&[create]).unwrap();
        map
    }

    fn set(map: &mut Map, setting: Setting) -> Result<(), Refusal> {
        map.amend(&Change::Configure { bucket: map.last_bucket, setting })
    }

    fn state(map: &Map) -> (Versioning, Option<BucketLock>) {
        let settings = &map.bucket(map.last_bucket).unwrap().settings;
        (settings.versioning, settings.lock)
    }

    #[test]
    fn a_lock_needs_versioning_and_then_neither_can_be_turned_off() {
        let mut late = with_bucket(false);
        for mode in [Versioning::Suspended, Versioning::Enabled] {
            assert_eq!(set(&mut late, Setting::Lock(Some(DAY))), Err(Refusal::LockNeedsVersioning));
            set(&mut late, Setting::Versioning(mode)).unwrap();
        }
        set(&mut late, Setting::Lock(Some(DAY))).unwrap();
        for (mut map, lock) in [(late, DAY), (with_bucket(true), BucketLock::default())] {
            let suspend = Setting::Versioning(Versioning::Suspended);
            assert_eq!(set(&mut map, suspend), Err(Refusal::LockNeedsVersioning));
            assert_eq!(set(&mut map, Setting::Lock(None)), Err(Refusal::Overtaken));
            assert_eq!(state(&map), (Versioning::Enabled, Some(lock)));
        }
    }

    proptest! {
        #[test]
        fn a_recalled_lock_undoes_the_suspension_by_a_map_that_had_forgotten_it(
            order in Just(Vec::from_iter(0..7)).prop_shuffle(),
        ) {
            let mut lost = with_bucket(false);
            let backup = lost.clone();
            set(&mut lost, Setting::Versioning(Versioning::Enabled)).unwrap();
            set(&mut lost, Setting::Lock(Some(DAY))).unwrap();
            let mut forgetful = backup.rebuilt(lost.epoch());
            set(&mut forgetful, Setting::Versioning(Versioning::Suspended)).unwrap();
            let entries = Vec::from_iter(lost.catalog().chain(forgetful.catalog()));
            prop_assert_eq!(entries.len(), order.len());
            for mut map in [backup, forgetful] {
                for &at in &order {
                    map.amend(&Change::Recall(entries[at].clone())).ok();
                    let (mode, lock) = state(&map);
                    prop_assert!(lock.is_none() || mode == Versioning::Enabled);
                }
                prop_assert_eq!(state(&map), (Versioning::Enabled, Some(DAY)));
            }
        }
    }
}
