//! Buckets that come and go. The finale demands that each was empty when it went.

use std::sync::Arc;

use cairn_cluster::Error;
use cairn_map::{Bucket, BucketAccess, Lifecycle, LifecycleRule, Setting};

use super::Client;
use crate::cluster::machinery::trace;

impl Client {
    /// Replaces its bucket's lifecycle rules.
    pub fn set_lifecycle<R: IntoIterator<Item = LifecycleRule>>(
        &self,
        rules: R,
    ) -> impl Future<Output = Result<(), Error>> + use<R> {
        let rules = Lifecycle(rules.into_iter().collect());
        self.world.expiries.allow(&rules.0);
        self.ask(async move |client, node| {
            node.configure(client.bucket.id, Setting::Lifecycle(rules.clone())).await?;
            if client.bucket.id == client.world.bucket.id {
                client.world.expiries.acknowledge(rules.0.to_vec());
            }
            Ok(())
        })
    }

    /// The bucket that has `name`, which is created if there is none.
    pub fn find_or_create_bucket(
        &self,
        name: &'static str,
    ) -> impl Future<Output = Result<Arc<Bucket>, Error>> + use<> {
        self.ask(async move |_, node| {
            if node.bucket(name).await == Err(Error::NoSuchBucket) {
                node.create_bucket(name, 0, BucketAccess::default()).await?;
            }
            node.bucket(name).await
        })
    }

    /// Removes its bucket, if that is empty.
    pub fn remove_bucket(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.ask(async move |client, node| {
            node.delete_bucket(client.bucket.id).await?;
            trace::count("buckets removed");
            Ok(())
        })
    }
}
