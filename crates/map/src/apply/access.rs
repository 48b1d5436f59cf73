//! Changes to who may do what.

use std::sync::Arc;

use super::Applied;
use crate::{BucketAccess, BucketId, Grant, Map, Refusal};

impl Map {
    pub(super) fn grant(&mut self, id: &str, grant: Grant) -> Applied {
        let key = self.access_keys.get_mut(id).ok_or(Refusal::NoSuchAccessKey)?;
        match grant {
            Grant::AllBuckets(right) => Arc::make_mut(key).all_buckets = right,
            Grant::Creation(allowed) => Arc::make_mut(key).creates_buckets = allowed,
            Grant::Bucket(bucket, Some(right)) => {
                self.access_to(bucket)?.grants.insert(id.into(), right);
            }
            Grant::Bucket(bucket, None) => {
                self.access_to(bucket)?.grants.remove(id);
            }
        }
        Ok(())
    }

    pub(super) fn remove_access_key(&mut self, id: &str) -> Applied {
        self.access_keys.remove(id).ok_or(Refusal::NoSuchAccessKey)?;
        *self.revocations.entry(id.into()).or_default() += 1;
        let granted = self.buckets().filter(|bucket| bucket.access.grants.contains_key(id));
        for bucket in granted.map(|bucket| bucket.id).collect::<Vec<_>>() {
            self.access_to(bucket)?.grants.remove(id);
        }
        Ok(())
    }

    pub(super) fn access_to(&mut self, id: BucketId) -> Result<&mut BucketAccess, Refusal> {
        Ok(&mut Arc::make_mut(self.buckets.get_mut(&id).ok_or(Refusal::NoSuchBucket)?).access)
    }
}
