//! One node's connections from each bucket to each of its second sites.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cairn_map::{Bucket, BucketId, Map};
use cairn_transfer::{Error, Mirror, Result};
use parking_lot::Mutex;

use crate::source::Local;
use crate::{Replicator, Site, rules};

/// How often the bucket there is asked whether it still keeps versions and locks.
const CHECK_EVERY: Duration = Duration::from_secs(30);
/// So that the names of one batch do not each ask a site that has just failed.
const FAILURE_STANDS_FOR: Duration = Duration::from_millis(500);

/// A bucket, and the name of a target.
pub type Route = (BucketId, String);

#[derive(Default)]
pub struct Links(Mutex<BTreeMap<Route, Arc<tokio::sync::Mutex<Link>>>>);

#[derive(Default)]
struct Link {
    /// The target's address, and whether the bucket had locks, when the rest was found.
    made_for: (String, bool),
    mirror: Option<Arc<Mirror<Local>>>,
    /// How the last check ended, and until when that stands.
    verdict: Option<(Result<()>, Instant)>,
}

/// Each bucket with each target of its enabled rules.
pub fn routes(map: &Map) -> impl Iterator<Item = (&Arc<Bucket>, &str)> {
    let buckets = map.fed_buckets();
    buckets.flat_map(|it| rules::targets(&it.settings.replication).map(move |target| (it, target)))
}

impl Links {
    /// Closes those that no rule needs.
    pub fn prune(&self, map: &Map) {
        let is_needed = |(id, target): &Route| {
            let rules = map.bucket(*id).map(|it| &it.settings.replication);
            rules.is_some_and(|it| rules::targets(it).any(|it| it == target))
        };
        self.0.lock().retain(|route, _| is_needed(route));
    }
}

impl Replicator {
    pub(crate) async fn connect(&self, site: &Site, bucket: &Bucket) -> Result<Mirror<Local>> {
        let there = site.buckets.get(&bucket.name).ok_or_else(|| {
            Error::Fatal(format!(
                "it does not take {}; run `cairn admin add-target` again",
                bucket.name
            ))
        })?;
        let site = site.clone();
        let store = tokio::task::spawn_blocking(move || site.store()).await;
        let store =
            store.map_err(Into::into).flatten().map_err(|it| Error::Fatal(it.to_string()))?;
        let (coordinator, keys) = (self.0.coordinator.clone(), self.0.keys.clone());
        let source = Local { coordinator, keys, bucket: bucket.id };
        Mirror::connect(source, store, there, bucket.settings.lock.is_some()).await
    }

    /// The way from `bucket` to the target at `address`, if that has lately been found fit.
    pub(crate) async fn mirror(
        &self,
        bucket: &Bucket,
        target: &str,
        address: &str,
    ) -> Result<Arc<Mirror<Local>>> {
        let link = self.0.links.0.lock().entry((bucket.id, target.into())).or_default().clone();
        let (mut link, has_locks) = (link.lock().await, bucket.settings.lock.is_some());
        if link.made_for.0 != address || link.made_for.1 != has_locks {
            *link = Link { made_for: (address.into(), has_locks), ..Link::default() };
        }
        if link.verdict.as_ref().is_none_or(|it| it.1 <= Instant::now()) {
            let check = async {
                if let Some(mirror) = &link.mirror
                    && mirror.is_unchanged(has_locks).await?
                {
                    return Ok(mirror.clone());
                }
                let site =
                    Site::at(address).ok_or_else(|| Error::Fatal("it is no S3 store".into()))?;
                self.connect(&site, bucket).await.map(Arc::new)
            };
            let verdict = check.await.map(|it| link.mirror = Some(it));
            let period = if verdict.is_ok() { CHECK_EVERY } else { FAILURE_STANDS_FOR };
            link.verdict = Some((verdict, Instant::now() + period));
        }
        link.verdict.clone().map_or(Ok(()), |it| it.0)?;
        Ok(link.mirror.clone().expect("a check has passed"))
    }
}
