//! Changes to buckets.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::sync::Arc;

use siphasher::sip::SipHasher13;

use super::{Applied, require};
use crate::format::Format;
use crate::{
    Bucket, BucketAccess, BucketId, BucketLock, CatalogEntry, Change, Epoch, Level, Map, Privilege,
    Refusal, Setting, Versioning,
};

impl Map {
    /// Brings back the buckets that this map takes for removed, and that the catalog `held` has seen
    /// return since. The map may have had the removal from an older disk.
    pub fn revivals(&self, held: &BTreeSet<CatalogEntry>) -> Vec<Change> {
        let has_returned = |id| {
            let privilege = Privilege::Recovered(id);
            let removals = held.iter().filter_map(|entry| match entry {
                CatalogEntry::Withdrawn { privilege: it, times } if *it == privilege => Some(times),
                _ => None,
            });
            self.removed_buckets.contains(&id)
                && held.contains(&CatalogEntry::Doubted(id))
                && !held.contains(&CatalogEntry::Removed(id))
                && removals.max() >= self.withdrawals.get(&privilege)
        };
        let revival = |entry: &CatalogEntry| match *entry {
            CatalogEntry::Created { id, ref name, created_ms, grouping_depth }
                if has_returned(id) =>
            {
                let name = name.clone();
                Some(Change::ReviveBucket { bucket: id, name, created_ms, grouping_depth })
            }
            _ => None,
        };
        held.iter().filter_map(revival).collect()
    }

    pub(super) fn create_bucket(
        &mut self,
        name: &str,
        created_ms: u64,
        grouping_depth: u8,
        access: &BucketAccess,
    ) -> Applied {
        // Another history of the map may have counted as far. The low half tells the two apart.
        let mut hasher = SipHasher13::new();
        hasher.write(&[&created_ms.to_le_bytes(), &[grouping_depth][..], name.as_bytes()].concat());
        let count = (self.last_bucket.serial() >> u32::BITS) + 1;
        let mut id = BucketId(count << u32::BITS | hasher.finish() >> u32::BITS);
        if grouping_depth > 0 && self.active_level() >= Level::FOURTH {
            id = id.with_lanes();
        }
        let mut bucket = Bucket::new(id, name.into(), created_ms, grouping_depth, self.epoch);
        bucket.give(access.clone());
        self.add_bucket(bucket)?;
        if access.has_lock {
            self.configure(id, &Setting::Versioning(Versioning::Enabled))?;
            self.configure(id, &Setting::Lock(Some(BucketLock::default())))?;
        }
        if self.has_rules_of(Format::V9) {
            for creator in access.grants.keys() {
                *self.creations.entry(creator.clone()).or_default() += 1;
            }
        }
        Ok(())
    }

    pub(super) fn add_bucket(&mut self, bucket: Bucket) -> Applied {
        require(self.bucket_named(&bucket.name).is_none(), Refusal::BucketExists)?;
        self.count_bucket(bucket.id);
        self.bucket_names.insert(bucket.name.clone(), bucket.id);
        self.buckets.insert(bucket.id, Arc::new(bucket));
        Ok(())
    }

    /// No later bucket gets that id.
    pub(super) fn count_bucket(&mut self, id: BucketId) {
        self.last_bucket = std::cmp::max_by_key(self.last_bucket, id, |it| it.serial());
    }

    pub(super) fn close_bucket(&mut self, id: BucketId) -> Applied {
        let bucket = self.buckets.get_mut(&id).ok_or(Refusal::NoSuchBucket)?;
        Arc::make_mut(bucket).closing = Some(self.epoch);
        self.fenced_at = self.epoch;
        Ok(())
    }

    pub(super) fn reopen_bucket(&mut self, id: BucketId, closing: Epoch) -> Applied {
        let epoch = self.epoch;
        let bucket = Arc::make_mut(self.closed_bucket(id, closing)?);
        (bucket.closing, bucket.opened_at) = (None, epoch);
        // Replicas that took the bucket for removed, in another history, must refuse its writes.
        self.fenced_at = self.epoch;
        Ok(())
    }

    pub(super) fn remove_bucket(&mut self, id: BucketId, closing: Epoch) -> Applied {
        let bucket = self.closed_bucket(id, closing)?.clone();
        self.bucket_names.remove(&bucket.name);
        self.buckets.remove(&id);
        self.removed_buckets.insert(id);
        // A map that still has it will doubt it, which takes every privilege; unless it does already.
        self.forget_withdrawals(id);
        if bucket.in_doubt {
            self.count_withdrawal(Privilege::Recovered(id));
        }
        Ok(())
    }

    fn closed_bucket(&mut self, id: BucketId, closing: Epoch) -> Result<&mut Arc<Bucket>, Refusal> {
        let bucket = self.buckets.get_mut(&id).ok_or(Refusal::NoSuchBucket)?;
        require(bucket.closing == Some(closing), Refusal::Overtaken)?;
        Ok(bucket)
    }
}
