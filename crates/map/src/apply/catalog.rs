//! Merging what a disk remembers into a map that has forgotten it.

use super::{Applied, require};
use crate::catalog::recovered_name;
use crate::{Bucket, BucketAccess, BucketId, CatalogEntry, Epoch, Map, Refusal};

impl Map {
    pub(super) fn recall(&mut self, entry: &CatalogEntry) -> Applied {
        require(self.lacks(entry), Refusal::AlreadySo)?;
        match *entry {
            CatalogEntry::Removed(id) => self.recall_removal(id),
            CatalogEntry::Created { id, ref name, created_ms, grouping_depth } => {
                let name = match self.bucket_named(name) {
                    Some(_) => recovered_name(name, id),
                    None => name.clone(),
                };
                // Its keys may be of any age.
                let bucket = Bucket::new(id, name, created_ms, grouping_depth, Epoch(0));
                self.add_bucket(Bucket { opened_at: self.epoch, ..bucket })
            }
            CatalogEntry::Revoked { ref id, times } => {
                self.remove_access_key(id).ok();
                self.revocations.insert(id.clone(), times);
                Ok(())
            }
        }
    }

    /// A bucket that this map still has may have been written to since it came back. So it loses
    /// its name and its readers, and keeps its keys.
    fn recall_removal(&mut self, id: BucketId) -> Applied {
        let Some(bucket) = self.bucket(id).cloned() else {
            self.last_bucket = self.last_bucket.max(id);
            self.removed_buckets.insert(id);
            return Ok(());
        };
        let (name, access) = (recovered_name(&bucket.name, id), BucketAccess::default());
        self.add_bucket(Bucket { name, access, ..Bucket::clone(&bucket) })?;
        self.bucket_names.remove(&bucket.name);
        Ok(())
    }
}
