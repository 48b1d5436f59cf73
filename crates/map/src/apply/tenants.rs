//! Changes to buckets.

use std::sync::Arc;

use bytes::Bytes;

use super::{Applied, require};
use crate::{Bucket, BucketAccess, BucketId, Epoch, Map, Refusal};

impl Map {
    pub(super) fn create_bucket(
        &mut self,
        name: &str,
        created_ms: u64,
        grouping_depth: u8,
        access: &BucketAccess,
    ) -> Applied {
        require(self.bucket_named(name).is_none(), Refusal::BucketExists)?;
        self.last_bucket.0 += 1;
        let id = self.last_bucket;
        let (access, opened_at) = (access.clone(), self.epoch);
        let bucket = Bucket {
            id,
            name: name.into(),
            created_ms,
            created_at: opened_at,
            opened_at,
            grouping_depth,
            closing: None,
            access,
            cors: Bytes::new(),
        };
        self.buckets.insert(id, Arc::new(bucket));
        self.bucket_names.insert(name.into(), id);
        Ok(())
    }

    pub(super) fn set_cors(&mut self, id: BucketId, cors: &Bytes) -> Applied {
        Arc::make_mut(self.buckets.get_mut(&id).ok_or(Refusal::NoSuchBucket)?).cors = cors.clone();
        Ok(())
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
        let name = self.closed_bucket(id, closing)?.name.clone();
        self.bucket_names.remove(&name);
        self.buckets.remove(&id);
        self.removed_buckets.insert(id);
        Ok(())
    }

    fn closed_bucket(&mut self, id: BucketId, closing: Epoch) -> Result<&mut Arc<Bucket>, Refusal> {
        let bucket = self.buckets.get_mut(&id).ok_or(Refusal::NoSuchBucket)?;
        require(bucket.closing == Some(closing), Refusal::Overtaken)?;
        Ok(bucket)
    }
}
