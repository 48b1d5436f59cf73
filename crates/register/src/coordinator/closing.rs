//! What a request does when it meets a closed bucket.

use super::attempts::Access;
use crate::{Error, Registers};
use cairn_map::{Bucket, BucketId, Epoch, Map};
use std::sync::Arc;

impl Registers {
    /// What has become in `map` of a bucket that was found by its name in an earlier one.
    pub fn bucket_in(map: &Map, id: BucketId) -> Result<&Arc<Bucket>, Error> {
        map.bucket(id).ok_or_else(|| {
            // By now that may be a newer bucket's name.
            let succeeded = map.buckets().any(|bucket| bucket.id > id);
            // A bucket that is missing and was not removed is about to be recalled from the disks.
            let is_gone = map.removed_buckets().contains(&id) && !succeeded;
            if is_gone { Error::NoSuchBucket } else { Error::Unavailable }
        })
    }

    /// Finds out what has become of a bucket that this node's map shows as closed or gone. A read
    /// may go on under the closing that is returned, which is known not to have ended in removal.
    pub async fn settle_bucket(
        self: &Arc<Self>,
        id: BucketId,
        access: Access,
    ) -> Result<Option<Epoch>, Error> {
        let map = self.latest_map().await?;
        let bucket = Self::bucket_in(&map, id)?;
        let (Some(closing), Access::Write) = (bucket.closing, access) else {
            return Ok(bucket.closing);
        };
        let ended =
            self.node.map_where(|map| map.bucket(id).is_none_or(|b| b.closing != Some(closing)));
        if self.node.env.runtime.within(self.node.config.quorum_timeout / 2, ended).await.is_none()
        {
            // Whoever closed it has probably died. If not, its removal is refused.
            self.reopen_bucket(id, closing).await?;
        }
        Ok(None)
    }

    /// Ends a `closing`, unless it has ended already. This node's map then says how it did.
    pub async fn reopen_bucket(
        self: &Arc<Self>,
        bucket: BucketId,
        closing: Epoch,
    ) -> Result<(), Error> {
        self.guard.reopen_bucket(bucket, closing).await.or(Err(Error::Unavailable))
    }

    /// The map as the registry has it now.
    pub async fn latest_map(self: &Arc<Self>) -> Result<Arc<Map>, Error> {
        self.node.refresh_paced().await.ok_or(Error::Unavailable)
    }
}
