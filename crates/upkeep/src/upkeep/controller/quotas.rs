//! Telling the map which buckets have reached their quotas.
//!
//! The map changes only when a bucket crosses its quota, and the next count corrects a late change.

use cairn_map::{Bucket, Change};
use tokio::sync::Notify;

use crate::ClusterUsage;
use crate::jobs::Blocker;
use crate::upkeep::Host;

impl Host {
    /// Does nothing unless it is told again and again that some bucket `has_quota`.
    pub(super) async fn keep_checking_quotas(&self, has_quota: &Notify) {
        loop {
            has_quota.notified().await;
            let (job, map) = (self.node.job("quotas", None, "buckets"), self.node.map());
            let limited = map.buckets().filter(|it| it.settings.quota_bytes.is_some());
            let limited = limited.map(|it| it.id).collect();
            let usage = self.count_usage(&map, limited).await;
            job.advance(usage.buckets.len());
            if let count @ 1.. = usage.uncounted_partitions {
                job.fail(format!(
                    "{count} partitions have no member that is up to date and answers"
                ));
            }
            let changes = map.buckets().filter_map(|it| crossing(it, &usage)).collect();
            job.attempt(Blocker::Registry, self.follower().propose_each(changes)).await.ok();
            self.sleep(self.quota_period()).await;
        }
    }
}

/// A count that lacks some partitions can show that a quota is reached, but not that it is not.
fn crossing(bucket: &Bucket, usage: &ClusterUsage) -> Option<Change> {
    let bytes = usage.buckets.get(&bucket.id)?.bytes;
    let is_reached = bytes >= bucket.settings.quota_bytes?;
    let is_known = is_reached || usage.uncounted_partitions == 0;
    (is_known && is_reached != bucket.has_reached_quota())
        .then_some(Change::NoteUsage { bucket: bucket.id, bytes })
}
