//! What an operator can do about the values that are [kept](crate::key::is_kept) of a removed bucket.

use cairn_map::{BucketId, Change, DiskId, Refusal, Setting, Versioning};

use super::Host;
use crate::replica::KeptBucket;
use crate::{OperationError, ProposeError};

impl Host {
    /// What `disk` keeps, as its last sweep found it. Nothing if it does not serve.
    pub fn kept_on(&self, disk: DiskId) -> Vec<KeptBucket> {
        let map = self.node.map();
        let is_kept = |it: &KeptBucket| {
            map.removed_buckets().contains(&it.id) && !map.purged_buckets().contains(&it.id)
        };
        let counted = self.replica(disk).into_iter().flat_map(|it| it.kept.buckets.lock().clone());
        counted.filter(is_kept).collect()
    }

    pub(super) async fn revive_bucket(&self, kept: KeptBucket) -> Result<(), OperationError> {
        let (map, bucket) = (self.follower().refresh().await?, kept.id);
        if map.purged_buckets().contains(&bucket) {
            return Err(Refusal::NoSuchBucket.into());
        } else if map.bucket(bucket).is_none() {
            // Or a read could miss a value that only one member has.
            let partitions = Vec::from_iter(kept.partitions.keys().copied());
            if let Some(disk) = self.any_unmerged(&map, &partitions).await {
                return Err(OperationError::HandingOver(disk));
            }
            let (name, grouping_depth) = (kept.name().into(), kept.grouping_depth);
            let created_ms = kept.creation.as_ref().map_or(0, |it| it.1);
            self.reshape(Change::ReviveBucket { bucket, name, created_ms, grouping_depth }).await?;
        }
        // The disks give it its settings back, unless all that knew them have been replaced.
        self.guard.confirm_catalog().await.or(Err(OperationError::Unratified))?;
        let mode = self.node.map().bucket(bucket).map(|it| it.settings.versioning);
        if kept.has_versions && mode == Some(Versioning::Off) {
            let setting = Setting::Versioning(Versioning::Enabled);
            self.reshape(Change::Configure { bucket, setting }).await?;
        }
        Ok(())
    }

    pub(super) async fn purge_bucket(&self, bucket: BucketId) -> Result<(), OperationError> {
        self.reshape(Change::PurgeBucket { bucket }).await
    }

    async fn reshape(&self, change: Change) -> Result<(), OperationError> {
        match self.guard.reshape(change).await {
            Ok(_) => Ok(()),
            Err(ProposeError::Refused(refusal)) => Err(refusal.into()),
            Err(_) => Err(OperationError::Unratified),
        }
    }
}
