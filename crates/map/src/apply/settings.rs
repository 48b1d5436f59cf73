//! Changes to a bucket's settings.

use std::sync::Arc;

use super::Applied;
use crate::{AfterRestore, Bucket, BucketId, Map, Privilege, Refusal, Setting};

impl Map {
    pub(super) fn configure(&mut self, id: BucketId, new: &Setting) -> Applied {
        let old = self.bucket_mut(id)?.settings.replace(new.clone());
        let (privilege, off) = (new.privilege(id), new.off());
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
        self.bucket_mut(id)?.settings.replace(kept.clone());
        self.withdrawals.insert(kept.privilege(id), count);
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
