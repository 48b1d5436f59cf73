//! All that a replica's reads and writes need from recovery.
//!
//! ```text
//! with_map_saved ─▶ before_write ─▶ admission ─▶ the store's flush ─▶ before_ack ─▶ answer
//!      └───────────── the vows are saved meanwhile ─────────────────────────────────▲
//! ```
//!
//! A gate only delays or refuses a request. It never changes what is stored or returned. Once the
//! present map is saved, the only wait is for the note of a flush.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cairn_map::{DiskId, Landmark, Map, REPLICAS, Rule};
use cairn_store::Handle;
use futures::future::BoxFuture;

use super::{Catalog, DiskVow};
use crate::message::{Refusal, Response};
use crate::route::{Route, Seat};
use crate::{Node, RestoreGuard, key};

/// The gate of one disk. A `basis` is the point in the map's history on which a request rests.
pub struct Gate {
    disk: DiskId,
    store: Handle,
    node: Arc<Node>,
    guard: Arc<RestoreGuard>,
    catalog: Arc<Catalog>,
    vow: DiskVow,
    noted_flush_count: AtomicU64,
}

impl Gate {
    /// That of one opening of `disk`.
    pub fn new(
        guard: Arc<RestoreGuard>,
        disk: DiskId,
        store: Handle,
        catalog: Arc<Catalog>,
    ) -> Self {
        let (node, vow, noted_flush_count) = (guard.node.clone(), DiskVow::default(), 0.into());
        Self { disk, store, node, guard, catalog, vow, noted_flush_count }
    }

    /// Done when `key` may be written. If its bucket has come back after a removal or has changed its
    /// versioning, and the caller can know of that, the disk has noted it. A later change fences the caller.
    pub async fn before_write(&self, key: &[u8], basis: Landmark) -> Result<(), Refusal> {
        let Self { node, catalog, .. } = self;
        if node.peek_map().epoch() < basis.epoch && !Box::pin(node.catch_up(basis.epoch)).await {
            return Err(Refusal::Unreachable);
        }
        if catalog.may_lack_news(key) {
            let sync = node.env.runtime.within(node.config.quorum_timeout, catalog.sync());
            Box::pin(sync).await.ok_or(Refusal::Unreachable)??;
        }
        Ok(())
    }

    /// Done when what the disk has flushed of `key` may be acknowledged: it could not lose that
    /// without the node noticing.
    pub async fn before_ack(&self, key: &[u8]) -> Result<(), Refusal> {
        self.before_showing(self.store.flush_count_of(key)).await
    }

    /// The same for a reader, which is about to be shown writes up to `flush_count`.
    pub async fn before_showing(&self, flush_count: u64) -> Result<(), Refusal> {
        if self.noted_flush_count.load(Relaxed) < flush_count
            && self.node.peek_map().obeys(Rule::FlushesAreNoted)
        {
            let noted = Box::pin(self.guard.flush_notes.raise(self.disk, flush_count)).await;
            noted.map_err(|_| Refusal::Unreachable)?;
            self.noted_flush_count.fetch_max(flush_count, Relaxed);
        }
        Ok(())
    }

    /// Runs a request that writes `key`, and has the disk and its node save what that rests on in the
    /// map: the bucket, `basis` and the partition's seats.
    ///
    /// It wraps the request, as the vows are saved during the write's own flush and not before or after.
    pub async fn with_map_saved(
        &self,
        key: &[u8],
        basis: Landmark,
        write: BoxFuture<'_, Response>,
    ) -> Response {
        let Self { store, node, guard, catalog, vow, .. } = self;
        // An object is of no use without its bucket, which everything but the disks may forget.
        if let Some(bucket) = key::bucket_of(key).filter(|&id| !catalog.has(id)) {
            Box::pin(catalog.add(bucket)).await?;
        }
        let reply = self.with_vow(basis, vow.raise_with(store, node, basis, write)).await?;
        // Or a rebuilt map could still seat a member that has left, and take it for a witness.
        let seated_at = {
            let map = node.peek_map();
            key::partition(&map, key).and_then(|id| map.partition(id)).map(|it| it.seated_at)
        };
        if let Some(epoch) = seated_at.filter(|&it| it > guard.secured()) {
            Box::pin(guard.archive_through(epoch)).await.map_err(|_| Refusal::Unreachable)?;
        }
        Ok(reply)
    }

    /// Has `request` answered only when this node cannot forget `basis`. Any later quorum then has a
    /// member that refuses to go on from an older backup of the registry.
    pub async fn with_vow(
        &self,
        basis: Landmark,
        request: impl Future<Output = Response>,
    ) -> Response {
        if self.guard.vowed() < basis.epoch && self.node.peek_map().obeys(Rule::Vows) {
            let (response, vowed) = futures::join!(request, Box::pin(self.guard.vow(basis)));
            response.and_then(|reply| vowed.map(|()| reply))
        } else {
            request.await
        }
    }

    /// Refuses a caller whose registry was restored from a backup, and changed before that was noticed.
    pub fn check_history(map: &Map, basis: Landmark) -> Result<(), Refusal> {
        if !map.has_passed(basis) {
            tracing::debug!(path = "other-history-refused");
            return Err(Refusal::Unreachable);
        }
        Ok(())
    }

    /// What must be [secured](Self::secure) before the disk answers in its `seat`, if anything.
    ///
    /// A registry rebuilt from the nodes must know of every disk that has keys of a partition.
    /// Otherwise they would never be forgotten, and could outlast their own tombstones.
    pub fn unsecured(&self, map: &Map, route: &Route, seat: Seat) -> Option<Landmark> {
        let may_be_new = seat == REPLICAS || !route.disks[seat].votes;
        let seated_at = match may_be_new {
            true => map.seat_rests_on(route.partition, self.disk),
            false => map.placed_at(),
        };
        (self.guard.secured() < seated_at).then(|| map.landmark(seated_at))
    }

    /// Done when this node has saved a map in which `landmark` is ratified.
    pub async fn secure(&self, landmark: Landmark) -> Result<(), Refusal> {
        self.guard.secure(landmark).await
    }
}
