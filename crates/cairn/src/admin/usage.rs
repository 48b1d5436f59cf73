//! What each bucket holds, and its quota, as an operator sees and sets them.

use anyhow::{Context, Result, anyhow};
use cairn_cluster::Host;
use cairn_map::{Map, Setting};

use super::access::bucket_id;
use super::api::{BucketUsage, UsageReport};
use crate::daemon::Daemon;

pub async fn report(daemon: &Daemon) -> Result<UsageReport> {
    let host = daemon.host()?;
    let usage = host.usage().await.context("this node is stopping")?;
    let map = host.node().map();
    let buckets = super::encryption::clients_buckets(&map).filter_map(|bucket| {
        let held = usage.buckets.get(&bucket.id)?;
        Some(BucketUsage {
            name: bucket.name.clone(),
            objects: held.objects,
            bytes: held.bytes,
            quota_bytes: bucket.settings.quota_bytes,
            quota_reached: bucket.has_reached_quota(),
        })
    });
    Ok(UsageReport { buckets: buckets.collect(), uncounted_partitions: usage.uncounted_partitions })
}

pub async fn set_quota(host: &Host, map: &Map, bucket: &str, size: &str) -> Result<String> {
    let quota = (size != "none").then(|| cairn_units::capacity(size)).transpose();
    let quota = quota.map_err(|why| anyhow!("{why}; or write `none` for no quota"))?;
    let setting = Setting::Quota(quota.map(|it| it.0));
    host.coordinator().configure(bucket_id(map, bucket)?, setting).await?;
    Ok(match quota {
        Some(quota) => format!("{bucket} refuses new data a few seconds after it holds {quota}."),
        None => format!("{bucket} has no quota."),
    })
}
