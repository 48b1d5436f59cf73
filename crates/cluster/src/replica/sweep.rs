//! Removing what nobody will ask for again: idle leases, the keys of deleted buckets, abandoned
//! uploads, parts that outlived their upload, tags that outlived their object, claims whose
//! coordinator has gone, and salvaged values that have been replaced.

use std::sync::Arc;

use cairn_map::{BucketId, Map};
use cairn_store::{Key, Version};
use futures::future::try_join_all;

use super::Replica;
use crate::Node;
use crate::counters::Event;
use crate::jobs::Blocker;
use crate::key::{self, Kind, Parsed};
use crate::message::Refusal;

const PAGE_ENTRIES: usize = 256;

impl Node {
    /// Looks after `replica` for as long as this node serves it.
    pub(crate) async fn tend(self: Arc<Self>, replica: Arc<Replica>) {
        let (runtime, config) = (&self.env.runtime, &self.config);
        let leases = async {
            // Ending at once frees the device, which an operator may be waiting to replace.
            while runtime.within(config.lease / 4, replica.detached.notified()).await.is_none() {
                replica.readers.expire(self.now(), config.lease);
                replica.uploads.expire(self.now(), config.lease);
                replica.locks.expire(self.now(), config.lock_term());
            }
        };
        let sweeps = async {
            let job = self.disk_job("sweep", replica.disk, "passes");
            loop {
                let removed = self.peek_map().removed_buckets().len();
                job.attempt(Blocker::Index, self.sweep(&replica)).await.ok();
                // The jitter keeps a partition's replicas from all expiring the same uploads.
                let jitter = config.sweep_every.mul_f64(runtime.random() as f64 / u64::MAX as f64);
                let deleted = |map: &Map| map.removed_buckets().len() != removed;
                runtime.within((config.sweep_every + jitter) / 2, self.map_where(deleted)).await;
            }
        };
        let jobs = futures::future::join(sweeps, self.keep_repairing(&replica));
        futures::future::select(std::pin::pin!(leases), std::pin::pin!(jobs)).await;
    }

    /// Visits each bucket that has keys on the disk, skipping the objects of those that exist.
    async fn sweep(self: &Arc<Self>, replica: &Replica) -> Result<(), Refusal> {
        let mut next = Some(key::bucket_start(BucketId(1)));
        while let Some(start) = next {
            let page = replica.store.scan(start, None, PAGE_ENTRIES).await?;
            next = page.next;
            let map = self.map();
            let mut removed = Vec::new();
            let mut last_upload = None;
            for (key, stat) in page.entries {
                let Some(parsed) = Parsed::of(&key) else { continue };
                if map.removed_buckets().contains(&parsed.bucket) {
                    removed.push((key, stat.version));
                } else if parsed.kind == Kind::Object {
                    next = next.map(|next| next.max(key::beyond(&key[..key::HEAD_BYTES])));
                } else if parsed.kind == Kind::Salvage {
                    if stat.object.is_some() {
                        self.review_salvage(replica, &key, stat.version).await;
                    }
                } else if parsed.kind == Kind::Claim {
                    if stat.object.is_some() {
                        self.settle_claim(key::as_kind(&key, Kind::Object)).await.ok();
                    }
                } else if parsed.kind == Kind::Tags {
                    if stat.object.is_some() {
                        self.remove_tags_if_orphaned(&replica.store, &key).await;
                    }
                } else if last_upload != parsed.upload() && stat.object.is_some() {
                    last_upload = parsed.upload();
                    self.review_upload(&key).await;
                }
            }
            self.drop_removed(replica, &map, removed).await?;
        }
        Ok(())
    }

    /// Whatever fails here is tried again by the next sweep.
    async fn review_upload(self: &Arc<Self>, key: &Key) {
        let Some(parsed) = Parsed::of(key) else { return };
        if parsed.kind == Kind::Part {
            self.remove_parts_if_orphaned(key::upload_of(key)).await;
        } else if let Some(upload) = parsed.upload()
            && let Ok(now) = self.cluster_time().await
            && now.has_passed(upload.created_ms(), self.config.upload_lifetime)
            && self.abort(key::object_of(key), upload).await.is_ok()
        {
            self.counters.note(Event::Expiry);
        }
    }

    /// Drops `entries`, which are of buckets that `map` has as removed.
    ///
    /// A registry that is rebuilt may lack a removal until that is ratified and saved. The bucket
    /// would then be back without these tombstones, and a member that missed a delete would undo it.
    async fn drop_removed(
        &self,
        replica: &Replica,
        map: &Map,
        entries: Vec<(Key, Version)>,
    ) -> Result<(), Refusal> {
        if !entries.is_empty() {
            self.secure(map.shape()).await?;
        }
        let forget = |(key, version)| replica.store.forget(key, version);
        Ok(try_join_all(entries.into_iter().map(forget)).await.map(drop)?)
    }
}
