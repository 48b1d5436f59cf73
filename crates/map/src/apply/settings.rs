//! Changes to a bucket's settings.

use std::sync::Arc;

use super::{Applied, require};
use crate::{
    AfterRestore, Bucket, BucketId, Disk, Epoch, Map, ModeChanges, Privilege, Refusal, Setting,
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
        let added_bytes = settings.kept_bytes().saturating_sub(bucket.settings.kept_bytes());
        let is_too_much = || {
            let held_bytes: u64 = self.buckets().map(|it| it.settings.kept_bytes()).sum();
            let room_bytes = |disk: &Disk| LEAST_KEPT_BYTES.max(disk.capacity_bytes / KEPT_SHARE);
            self.disks().any(|it| !it.is_lost() && held_bytes + added_bytes > room_bytes(it))
        };
        if added_bytes > 0 && is_too_much() { Err(Refusal::NoRoomForSettings) } else { Ok(()) }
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
                let first = if old.has_versions() { bucket.mode_changes.first } else { self.epoch };
                self.begin_mode(id, first)?;
            }
        }
        let old = self.bucket_mut(id)?.set(new.clone());
        let (privilege, off) = (new.privilege(id), new.off());
        // All the answers of one quorum are given under the same rules, as in one mode.
        if matches!(new, Setting::Lifecycle(_)) && old != *new {
            self.fenced_at = self.epoch;
        }
        match new.after_restore() {
            AfterRestore::Off if *new != off && (old == off || old == *new) => {}
            AfterRestore::Off => self.count_withdrawal(privilege),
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
        if let Setting::Versioning(_) = kept {
            // This map has missed changes, and cannot tell when the first was.
            self.begin_mode(id, Epoch(0))?;
        }
        self.bucket_mut(id)?.set(kept.clone());
        self.withdrawals.insert(kept.privilege(id), count);
        Ok(())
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
