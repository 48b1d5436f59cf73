//! Buckets and access keys, which live in the map.
//!
//! A node's map may lag. What it has is used at once; what it lacks is asked of the registry before
//! it is denied, and a bucket that the registry lacks too is asked of most nodes. A bucket that it
//! wrongly still has is caught by the replicas, because removing one fences every partition.

use std::sync::Arc;

use cairn_map::{Bucket, BucketAccess, BucketId, Change, Map, Refusal};

use super::attempts::Access;
use crate::{Coordinator, Error, ListQuery, ProposeError};

impl Coordinator {
    /// What `find` makes of this node's map or, if that is an error, of the registry's.
    pub async fn look_up<T, E>(
        self: &Arc<Self>,
        find: impl Fn(&Map) -> Result<T, E>,
    ) -> Result<Result<T, E>, Error> {
        if !self.guard.trusts_catalog() {
            Box::pin(self.guard.come_to_trust_catalog()).await.or(Err(Error::Unavailable))?;
        }
        if let Ok(found) = find(&self.node.peek_map()) {
            return Ok(Ok(found));
        }
        Ok(find(&*Box::pin(self.registers.latest_map()).await?))
    }

    /// A bucket, to pass to a request on its objects.
    pub async fn bucket(self: &Arc<Self>, name: &str) -> Result<Arc<Bucket>, Error> {
        let find = |map: &Map| map.bucket_named(name).cloned().ok_or(Error::NoSuchBucket);
        match self.look_up(find).await? {
            Err(_) => find(&*Box::pin(self.confirmed_map()).await?),
            found => found,
        }
    }

    /// A map that lacks no bucket, even if the registry has been restored from a backup.
    pub async fn confirmed_map(self: &Arc<Self>) -> Result<Arc<Map>, Error> {
        self.guard.confirm_catalog().await.map_err(|_| Error::Unavailable)?;
        Ok(self.node.map())
    }

    /// A map with every change to buckets that was acknowledged before this call, for an answer
    /// that no replica would find out of date.
    ///
    /// The registry may be out of reach of this node alone. Most nodes then speak for it.
    pub async fn current_map(self: &Arc<Self>) -> Result<Arc<Map>, Error> {
        if let Ok(map) = self.registers.latest_map().await {
            return Ok(map);
        }
        self.guard.learn_from_most_nodes().await.map_err(|_| Error::Unavailable)?;
        self.confirmed_map().await
    }

    /// Every bucket, in order of name. While the registry is down, most nodes' maps serve instead.
    pub async fn buckets(self: &Arc<Self>) -> Result<Vec<Arc<Bucket>>, Error> {
        self.registers.latest_map().await.ok();
        Ok(self.confirmed_map().await?.buckets().cloned().collect())
    }

    /// Creates a bucket. Keys that share `grouping_depth` path segments will share a few partitions.
    pub async fn create_bucket(
        self: &Arc<Self>,
        name: &str,
        grouping_depth: u8,
        access: BucketAccess,
    ) -> Result<(), Error> {
        // A restored registry would give away a name that is taken.
        if self.registers.latest_map().await?.bucket_named(name).is_none() {
            self.confirmed_map().await?;
            self.registers.require_room_for_bucket(name).await?;
        }
        let created_ms = self.node.env.runtime.wall_ms();
        let create = Change::CreateBucket { name: name.into(), created_ms, grouping_depth, access };
        match self.change(create).await {
            Err(Error::BucketExists) => self.keep_bucket(name).await.and(Err(Error::BucketExists)),
            created => created.map(drop),
        }
    }

    /// Whether the bucket exists, and nobody is removing it. That needs no registry.
    pub async fn has_open_bucket(self: &Arc<Self>, name: &str) -> bool {
        let is_open = |map: &Map| map.bucket_named(name).is_some_and(|it| it.closing.is_none());
        is_open(&self.node.map()) && self.current_map().await.is_ok_and(|map| is_open(&map))
    }

    /// Done if the bucket exists, and no removal that has been answered can still take it.
    pub async fn keep_bucket(self: &Arc<Self>, name: &str) -> Result<(), Error> {
        let id = self.node.peek_map().bucket_named(name).ok_or(Error::Unavailable)?.id;
        self.registers.settle_bucket(id, Access::Write).await.or(Err(Error::Unavailable))?;
        self.node.peek_map().bucket(id).map(drop).ok_or(Error::Unavailable)
    }

    /// Removes a bucket that has no objects, versions or markers. Its open uploads go with it.
    ///
    /// The bucket is closed to writes, seen to be empty, and removed only if it has stayed closed.
    /// An acknowledged put has reached a quorum before the closing did, so the listing sees it.
    /// A put that failed may show up later, but a read reopens the bucket before it shows an object.
    /// Otherwise the disks keep it, for an operator to revive or purge.
    pub async fn delete_bucket(self: &Arc<Self>, id: BucketId) -> Result<(), Error> {
        let bucket =
            self.registers.latest_map().await?.bucket(id).cloned().ok_or(Error::NoSuchBucket)?;
        // A bucket that is in use must not be closed just to find that out.
        self.require_empty(&bucket).await?;
        let map = self.change(Change::CloseBucket { bucket: bucket.id }).await?;
        let closing = map.bucket(bucket.id).ok_or(Error::NoSuchBucket)?.closing;
        let closing = closing.ok_or(Error::Unavailable)?;
        let wind_up = async {
            self.require_empty(&bucket).await?;
            self.bequeath_dates(&bucket).await
        };
        if let Err(error) = wind_up.await {
            self.registers.reopen_bucket(bucket.id, closing).await.ok();
            return Err(error);
        }
        self.change(Change::RemoveBucket { bucket: bucket.id, closing }).await.map(drop)
    }

    async fn require_empty(self: &Arc<Self>, bucket: &Bucket) -> Result<(), Error> {
        // The doubt of a bucket is about what may have come back, and not about what is missing.
        let possibly_stale = bucket.in_doubt && self.node.peek_map().doubted().next().is_none();
        let query = ListQuery { limit: 1, possibly_stale, ..ListQuery::default() };
        let listing = self.registers.list_versions(bucket, &query, None).await?;
        if listing.entries.is_empty() { Ok(()) } else { Err(Error::BucketNotEmpty) }
    }

    /// Makes a change to the map that a client has asked for.
    pub async fn change(self: &Arc<Self>, change: Change) -> Result<Arc<Map>, Error> {
        self.await_turn_to_fence(&change).await?;
        let made = if change.reshapes() || change.sets_a_privilege() {
            self.guard.reshape(change).await
        } else {
            self.node.propose(change).await
        };
        made.map_err(|unmade| match unmade {
            ProposeError::Refused(Refusal::BucketExists) => Error::BucketExists,
            ProposeError::Refused(Refusal::NoSuchBucket) => Error::NoSuchBucket,
            ProposeError::Refused(Refusal::NeedsLevel(level)) => Error::NeedsLevel(level),
            ProposeError::Refused(Refusal::LockNeedsVersioning) => Error::LockNeedsVersioning,
            ProposeError::Refused(Refusal::NoRoomForSettings) => Error::Full,
            _ => Error::Unavailable,
        })
    }
}
