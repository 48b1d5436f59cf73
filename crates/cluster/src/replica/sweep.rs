//! Removing what nobody will ask for again: idle leases, the keys of deleted buckets, abandoned
//! uploads, parts that outlived their upload, tags that outlived their object, and salvaged values
//! that have been replaced.

use std::sync::Arc;

use cairn_map::{BucketId, Map};
use cairn_store::{Error, Key, Stat};
use futures::future::try_join_all;

use super::Replica;
use crate::Node;
use crate::counters::Event;
use crate::key::{self, Kind, Parsed};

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
            }
        };
        let sweeps = async {
            while self.serves(&replica) {
                let removed = self.peek_map().removed_buckets().len();
                if let Err(error) = self.sweep(&replica).await {
                    tracing::debug!(disk = ?replica.disk, %error, "a sweep was cut short");
                }
                // The jitter keeps a partition's replicas from all expiring the same uploads.
                let jitter = config.sweep_every.mul_f64(runtime.random() as f64 / u64::MAX as f64);
                let deleted = |map: &Map| map.removed_buckets().len() != removed;
                runtime.within((config.sweep_every + jitter) / 2, self.map_where(deleted)).await;
            }
        };
        futures::future::select(std::pin::pin!(leases), std::pin::pin!(sweeps)).await;
    }

    /// Visits each bucket that has keys on the disk, skipping the objects of those that exist.
    async fn sweep(self: &Arc<Self>, replica: &Replica) -> Result<(), Error> {
        let mut next = Some(key::bucket_start(BucketId(1)));
        while let Some(start) = next {
            let page = replica.store.scan(start, None, PAGE_ENTRIES).await?;
            next = page.next;
            let map = self.map();
            let mut forgotten = Vec::new();
            let mut last_upload = None;
            for (key, stat) in page.entries {
                let Some(parsed) = Parsed::of(&key) else { continue };
                if map.removed_buckets().contains(&parsed.bucket) {
                    forgotten.push(replica.store.forget(key.clone(), stat.version));
                } else if parsed.kind == Kind::Object {
                    next = next.map(|next| next.max(key::beyond(&key[..key::HEAD_BYTES])));
                } else if parsed.kind == Kind::Salvage {
                    if stat.object.is_some() {
                        self.review_salvage(replica, &key, stat.version).await;
                    }
                } else if parsed.kind == Kind::Tags {
                    if stat.object.is_some() {
                        self.remove_tags_if_orphaned(&replica.store, &key).await;
                    }
                } else if last_upload != parsed.upload() && stat.object.is_some() {
                    last_upload = parsed.upload();
                    self.review_upload(&key, &stat).await;
                }
            }
            try_join_all(forgotten).await?;
        }
        Ok(())
    }

    /// Whatever fails here is tried again by the next sweep.
    async fn review_upload(self: &Arc<Self>, key: &Key, stat: &Stat) {
        let Some(parsed) = Parsed::of(key) else { return };
        let written_ms = stat.object.map_or(0, |object| object.attributes.modified_ms);
        let age_ms = u128::from(self.env.runtime.wall_ms().saturating_sub(written_ms));
        if parsed.kind == Kind::Part {
            self.remove_parts_if_orphaned(key::upload_of(key)).await;
        } else if age_ms > self.config.upload_lifetime.as_millis()
            && self.remove_upload(key.clone()).await.is_ok()
        {
            self.counters.note(Event::Expiry);
        }
    }
}
