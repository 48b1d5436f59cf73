//! The metrics of what buckets hold. Only the controller has them, so each series exists once.

use std::cmp::Reverse;
use std::fmt;
use std::sync::Arc;

use cairn_cluster::{ClusterUsage, Host, Usage};
use cairn_map::{Bucket, Map};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType::Gauge;

use super::metrics::{Metrics, gauge};

/// So many of the largest buckets have series, and so many of those that are nearest their quotas.
const NAMED_BUCKETS: usize = 100;
/// All buckets are counted once in so many checks of the quotas.
const PERIODS: u32 = 5;

type Row = (Arc<Bucket>, Usage);
type BucketMetric = (&'static str, &'static str, fn(&Row) -> Option<u64>);

#[rustfmt::skip]
const BUCKET_METRICS: &[BucketMetric] = &[
    ("bucket_objects", "Objects in a bucket, with old versions", |it| Some(it.1.objects)),
    ("bucket_bytes", "Their bytes, and those of uploaded parts", |it| Some(it.1.bytes)),
    ("bucket_quota_bytes", "The bucket's quota", |it| it.0.settings.quota_bytes),
];

#[derive(Debug)]
struct Figures {
    named: Vec<Row>,
    total: Usage,
    at_quota: u64,
    uncounted_partitions: u64,
}

impl Figures {
    fn of(map: &Map, usage: &ClusterUsage) -> Self {
        let rows =
            usage.buckets.iter().filter_map(|(&id, &it)| Some((map.bucket(id)?.clone(), it)));
        let (mut named, mut total) = (Vec::from_iter(rows), Usage::default());
        named.iter().for_each(|it| total += it.1);
        let at_quota = named.iter().filter(|it| it.0.has_reached_quota()).count() as u64;

        named.sort_by_key(|it| Reverse(it.1.bytes));
        let mut others = named.split_off(named.len().min(NAMED_BUCKETS));
        let per_mille = |(bucket, usage): &Row| {
            Some(u128::from(usage.bytes) * 1000 / u128::from(bucket.settings.quota_bytes?.max(1)))
        };
        others.retain(|it| per_mille(it).is_some());
        others.sort_by_key(|it| Reverse(per_mille(it)));
        named.extend(others.into_iter().take(NAMED_BUCKETS));
        Self { named, total, at_quota, uncounted_partitions: usage.uncounted_partitions as u64 }
    }
}

type Latest = Arc<Mutex<Option<Figures>>>;

#[derive(Debug)]
struct Totals(Latest);

#[derive(Debug)]
struct EachBucket(Latest);

impl Metrics {
    /// Counts in the background, so that a scrape waits for no other node.
    pub async fn keep_counting_buckets(self, host: Arc<Host>) {
        let latest = Latest::default();
        self.registry().register_collector(Box::new(Totals(latest.clone())));
        self.private.lock().register_collector(Box::new(EachBucket(latest.clone())));
        loop {
            crate::nap::nap(host.quota_period() * PERIODS).await;
            let usage = if host.is_controller() { host.usage().await } else { None };
            *latest.lock() = usage.map(|it| Figures::of(&host.node().map(), &it));
        }
    }
}

impl Collector for Totals {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let Some(Figures { total, at_quota, uncounted_partitions, .. }) = &*self.0.lock() else {
            return Ok(());
        };
        gauge(&mut out, "usage_objects", "Objects in all buckets", total.objects)?;
        gauge(&mut out, "usage_bytes", "Bytes in all buckets, of one copy", total.bytes)?;
        let help = "Partitions that the counts of buckets leave out";
        gauge(&mut out, "usage_uncounted_partitions", help, *uncounted_partitions)?;
        gauge(&mut out, "buckets_at_quota", "Buckets that refuse new data", *at_quota)
    }
}

impl Collector for EachBucket {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let Some(Figures { named, .. }) = &*self.0.lock() else { return Ok(()) };
        for (name, help, read) in BUCKET_METRICS {
            let mut family = out.encode_descriptor(name, help, None, Gauge)?;
            for (bucket, value) in named.iter().filter_map(|it| Some((&*it.0.name, read(it)?))) {
                family.encode_family(&[("bucket", bucket)])?.encode_gauge(&value)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use cairn_map::{Change, ClusterId, Setting};

    use super::*;

    #[test]
    fn of_many_buckets_only_the_largest_and_the_fullest_have_series() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let mut buckets = std::collections::BTreeMap::new();
        for bytes in 1..=1000 {
            let (name, access) = (format!("bucket-{bytes}"), Default::default());
            map.apply(&[Change::CreateBucket { name, created_ms: 1, grouping_depth: 0, access }])
                .unwrap();
            let bucket = map.bucket_named(&format!("bucket-{bytes}")).unwrap().id;
            let setting = Setting::Quota((bytes <= 500).then_some(600));
            map.apply(&[Change::Configure { bucket, setting }]).unwrap();
            buckets.insert(bucket, Usage { objects: 1, bytes });
        }
        let figures = Figures::of(&map, &ClusterUsage { buckets, uncounted_partitions: 0 });
        assert!(figures.named.iter().map(|it| it.1.bytes).eq((401..=500).chain(901..=1000).rev()));
        assert_eq!(figures.total, Usage { objects: 1000, bytes: 500_500 });
    }
}
