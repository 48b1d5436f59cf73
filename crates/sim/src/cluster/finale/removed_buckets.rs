//! What the operator does about the values that disks keep of removed buckets.

use std::collections::BTreeSet;

use cairn_cluster::{KeptBucket, Operation, key};
use cairn_map::{BucketId, Level};
use cairn_store::Key;

use crate::Violation;
use crate::cluster::machinery::{dice, executor};
use crate::cluster::world::until_nothing;
use crate::cluster::{World, oracle};

impl World {
    /// What `status` would show.
    pub fn kept_buckets(&self) -> Vec<KeptBucket> {
        let hosts = self.machines().into_iter().filter_map(|it| it.host());
        KeptBucket::merge(
            hosts.flat_map(|host| {
                host.replicas().into_iter().flat_map(move |it| host.kept_on(it.disk))
            }),
        )
    }

    /// Revives the bucket, as soon as the nodes count a value of it.
    pub async fn revive(&self, bucket: BucketId) -> Result<(), Violation> {
        let counted = || self.kept_buckets().into_iter().find(|it| it.id == bucket);
        until_nothing(async || counted().is_none().then(|| "no value is counted".into())).await?;
        let Some(kept) = counted() else { return Ok(()) };
        let order = || self.operate(self.any_machine().id, Operation::ReviveBucket(kept.clone()));
        until_nothing(async || order().await.err()).await
    }

    /// After a restore or a loss, an operator revives a bucket in which clients miss objects that some
    /// disk has. Any other removed bucket is held to have been empty.
    pub(super) async fn revive_what_was_overlooked(&self) -> Result<(), Violation> {
        let map = self.map();
        let may_miss_any = self.registry.was_lost(Default::default(), executor::now());
        let is_missed = |key: &&Key| {
            key::is_kept(&map, key) && (may_miss_any || !self.history.may_be_current(key, None))
        };
        let keys = self.history.keys();
        let missed =
            BTreeSet::from_iter(keys.iter().filter(is_missed).filter_map(|it| key::bucket_of(it)));
        if missed.is_empty() || !oracle::may_have_overlooked(self, executor::now()) {
            return Ok(());
        }
        executor::sleep(self.layout.config.sweep_every).await;
        for kept in self.kept_buckets().into_iter().filter(|it| missed.contains(&it.id)) {
            tracing::info!(path = "an operator had to revive a bucket");
            let order =
                || self.operate(self.any_machine().id, Operation::ReviveBucket(kept.clone()));
            until_nothing(async || order().await.err()).await?;
        }
        Ok(())
    }

    /// Either is right for values that nobody misses. Those that were `revived` before are purged.
    pub(super) async fn revive_or_purge(&self, revived: &BTreeSet<BucketId>) {
        for kept in self.kept_buckets() {
            // The finale can empty only a bucket whose keys it knows.
            let is_known = self.history.keys().iter().any(|it| key::bucket_of(it) == Some(kept.id));
            let revives = self.map().active_level() < Level::FOURTH
                || (is_known && !revived.contains(&kept.id) && dice::chance(0.5));
            let operation = match revives {
                true => Operation::ReviveBucket(kept),
                false => Operation::PurgeBucket(kept.id),
            };
            tracing::info!(
                path = if revives { "a bucket was revived" } else { "a bucket was purged" }
            );
            self.operate(self.any_machine().id, operation).await.ok();
        }
    }
}
