//! Merging what a disk remembers into a map that has forgotten it.

use super::{Applied, require};
use crate::format::Format;
use crate::{Bucket, BucketId, CatalogEntry, Epoch, Map, Refusal};

impl Map {
    pub(super) fn recall(&mut self, entry: &CatalogEntry) -> Applied {
        require(self.lacks(entry), Refusal::AlreadySo)?;
        match *entry {
            CatalogEntry::Removed(id) if self.bucket(id).is_none() => {
                self.count_bucket(id);
                self.removed_buckets.insert(id);
                if self.has_rules_of(Format::V9) {
                    self.unsure_removals.insert(id);
                }
                Ok(())
            }
            CatalogEntry::Removed(id) | CatalogEntry::Doubted(id) => self.doubt_bucket(id),
            CatalogEntry::Created { id, ref name, created_ms, grouping_depth } => {
                let name = match self.bucket_named(name) {
                    Some(_) => self.recovered_name(name, id),
                    None => name.clone(),
                };
                // Its keys may be of any age.
                let bucket = Bucket::new(id, name, created_ms, grouping_depth, Epoch(0));
                self.add_bucket(Bucket { opened_at: self.epoch, ..bucket })
            }
            CatalogEntry::Key(ref key) => {
                self.keep_keys(std::slice::from_ref(key));
                Ok(())
            }
            // Any entry brings its level back.
            CatalogEntry::Level(_) => Ok(()),
            CatalogEntry::Revoked { ref id, times } => {
                self.remove_access_key(id).ok();
                self.revocations.insert(id.clone(), times);
                Ok(())
            }
            CatalogEntry::Withdrawn { ref privilege, times } => {
                self.recall_withdrawal(privilege, times);
                Ok(())
            }
            CatalogEntry::Terms { ref topic, count, ref text } => {
                self.recall_terms(topic, count, text);
                Ok(())
            }
            CatalogEntry::Kept { bucket, count, ref setting } => {
                self.recall_setting(bucket, count, setting)
            }
        }
    }

    pub(super) fn revive_bucket(
        &mut self,
        id: BucketId,
        name: &str,
        created_ms: u64,
        grouping_depth: u8,
    ) -> Applied {
        require(self.removed_buckets.contains(&id), Refusal::AlreadySo)?;
        let name = self.recovered_name(name, id);
        let bucket = Bucket::new(id, name, created_ms, grouping_depth, Epoch(0));
        self.add_bucket(Bucket { opened_at: self.epoch, in_doubt: true, ..bucket })?;
        self.removed_buckets.remove(&id);
        self.unsure_removals.remove(&id);
        self.additions.purged.remove(&id);
        self.fenced_at = self.epoch;
        Ok(())
    }

    /// To repeat it is no error, so that its proposer goes on to have it ratified.
    pub(super) fn purge_bucket(&mut self, id: BucketId) -> Applied {
        require(self.removed_buckets.contains(&id), Refusal::NoSuchBucket)?;
        self.additions.purged.insert(id);
        Ok(())
    }

    /// A removed bucket that this map still has may have been written to since it came back. So it
    /// loses its name and its readers, and keeps its keys.
    fn doubt_bucket(&mut self, id: BucketId) -> Applied {
        let bucket = self.bucket(id).cloned().ok_or(Refusal::NoSuchBucket)?;
        let name = self.recovered_name(&bucket.name, id);
        self.bucket_names.remove(&bucket.name);
        // A coordinator that has not heard of the doubt must not be answered.
        self.fenced_at = self.epoch;
        let mut doubted = Bucket { name, in_doubt: true, ..Bucket::clone(&bucket) };
        doubted.withdraw_privileges();
        if !self.has_rules_of(Format::V9) {
            doubted.settings.cors = bucket.settings.cors.clone();
        }
        self.add_bucket(doubted)
    }
}
