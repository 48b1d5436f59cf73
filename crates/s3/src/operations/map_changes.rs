//! Bounding what clients put into the registry.
//!
//! Buckets and their settings live in the map. etcd keeps every change for a minute or two, and
//! takes none once it is full, not even the revocation of the key that filled it. So clients'
//! changes are paced, and each key's buckets may take only so much of the map.

use std::collections::HashMap;
use std::time::Duration;

use cairn_cluster::Error;
use cairn_map::{Bucket, Map, Right, Setting, Settings, Topic};
use cairn_net::Incidents;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use s3s::{S3Error, S3Response, S3Result, s3_error};
use tokio::time::{Instant, sleep};

use super::{Answer, Operations};
use crate::error::{OrS3Error, from_cluster};
use crate::guard::Permit;

/// For all clients of all nodes together. Two minutes of it are a sixtieth of etcd's default quota.
const BYTES_PER_SECOND: f64 = 256.0 * 1024.0;
/// What each key may change at once, through all nodes together; and through one at least.
const BURST_BYTES: f64 = 3.0 * 1024.0 * 1024.0;
const LEAST_BURST_BYTES: f64 = 96.0 * 1024.0;
/// A change that would have to wait for longer is refused.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// What any change costs the registry, beside the setting that it carries.
const CHANGE_BYTES: usize = 1024;
/// The whole map is written again after about so many changes, so each pays for its part of that.
const CHANGES_PER_SNAPSHOT: usize = 256;
/// The map keeps the id of each bucket that was removed.
const REMOVED_BYTES: usize = 10;
/// It also keeps a count for each privilege that was withdrawn.
const WITHDRAWN_BYTES: usize = 12;
/// What a bucket takes of the map beside its settings, and what those of one key may take.
pub const BUCKET_BYTES: usize = 256;
const OWNED_BYTES: usize = 16 << 20;
/// A removed bucket's id stays for good, so one key may create only so many until an operator allows
/// it again. Their ids take about 2 MiB.
const MAX_CREATIONS: u64 = 1 << 18;

/// A leaky bucket for each key. Those that are not empty share this node's rate equally.
pub struct Pacer {
    debts: Mutex<Debts>,
    refusals: Incidents,
}

struct Debts {
    bytes_by_key: HashMap<String, f64>,
    as_of: Instant,
}

impl Pacer {
    pub fn new(refusals: Counter) -> Self {
        Self {
            debts: Mutex::new(Debts { bytes_by_key: HashMap::new(), as_of: Instant::now() }),
            refusals: Incidents::new("a key changes buckets too fast, or has too many", refusals),
        }
    }

    /// Books `bytes` for `key`, and says how long it must wait. `None` if that is too long.
    fn book(&self, key: &str, bytes: impl FnOnce() -> usize, nodes: usize) -> Option<Duration> {
        let rate = BYTES_PER_SECOND / nodes as f64;
        let burst_bytes = (BURST_BYTES / nodes as f64).max(LEAST_BURST_BYTES);
        let Debts { bytes_by_key, as_of } = &mut *self.debts.lock();
        let elapsed = as_of.elapsed();
        *as_of += elapsed;
        let paid_bytes = rate * elapsed.as_secs_f64() / bytes_by_key.len().max(1) as f64;
        bytes_by_key.retain(|_, debt| {
            *debt -= paid_bytes;
            *debt > 0.0
        });
        let debt = *bytes_by_key.entry(key.into()).or_default();
        let wait_s = (debt - burst_bytes).max(0.0) * bytes_by_key.len() as f64 / rate;
        let wait = Some(Duration::from_secs_f64(wait_s)).filter(|&wait| wait <= MAX_WAIT)?;
        bytes_by_key.insert(key.into(), debt + bytes() as f64);
        Some(wait)
    }
}

impl Operations {
    /// The settings of the bucket in `permit`, for an answer that shows any. Those that the permit
    /// has may not be in force yet.
    pub(super) async fn settings(&self, permit: &Permit) -> S3Result<Settings> {
        let bucket = self.coordinator.bucket_in_force(permit.bucket().id).await.or_s3_error()?;
        Ok(bucket.settings.clone())
    }

    /// Replaces a setting of the bucket in `permit`.
    pub(super) async fn configure<T: Default>(&self, permit: &Permit, new: Setting) -> Answer<T> {
        let old = permit.bucket().settings.clone().replace(new.clone());
        let added_bytes = new.size_bytes().saturating_sub(old.size_bytes());
        self.admit_change(permit, new.size_bytes(), added_bytes).await?;
        self.coordinator.configure(permit.bucket().id, new).await.map_err(no_room)?;
        Ok(S3Response::new(T::default()))
    }

    /// Returns when a request may make a change that carries `setting_bytes`, and grows the map by
    /// `added_bytes`.
    pub(super) async fn admit_change(
        &self,
        permit: &Permit,
        setting_bytes: usize,
        added_bytes: usize,
    ) -> S3Result<()> {
        let (node, key) = (self.coordinator.registers.node(), &permit.key().id);
        let refuse = |error| {
            self.pacer.refusals.report(format_args!("the key {key}"));
            Err(error)
        };
        let nodes = node.peek_map().node_count().max(1);
        match self.pacer.book(key, || setting_bytes + change_bytes(&node.map()), nodes) {
            None => return refuse(s3_error!(SlowDown, "this key changes buckets too fast")),
            Some(Duration::ZERO) => {}
            Some(wait) => sleep(wait).await,
        }
        if !has_room(&node.map(), key, added_bytes) {
            return refuse(s3_error!(
                TooManyBuckets,
                "this key's buckets and their rules and tags would take over 16 MiB; delete some"
            ));
        }
        permit.confirm(&self.coordinator)
    }

    /// Refuses a key that has created as many buckets as it may.
    pub(super) fn admit_creation(&self, key: &str) -> S3Result<()> {
        if may_create(&self.coordinator.registers.node().peek_map(), key) {
            return Ok(());
        }
        self.pacer.refusals.report(format_args!("the key {key}"));
        Err(s3_error!(
            TooManyBuckets,
            "this key has created {MAX_CREATIONS} buckets; ask an operator to allow it more, with \
             `cairn admin may-create-buckets`"
        ))
    }
}

/// The answer to a change of a setting that failed.
pub(super) fn no_room(error: Error) -> S3Error {
    match error {
        Error::Full => s3_error!(
            TooManyBuckets,
            "the tags and policies of all buckets would take over 1/2048 of the smallest disk; delete some"
        ),
        error => from_cluster(error),
    }
}

fn bucket_bytes(map: &Map, bucket: &Bucket) -> usize {
    let policy_bytes = map.terms(&Topic::BucketPolicy(bucket.id)).map_or(0, |it| it.text.len());
    BUCKET_BYTES + policy_bytes + bucket.settings.all().map(|it| it.size_bytes()).sum::<usize>()
}

fn change_bytes(map: &Map) -> usize {
    let removed_bytes = (map.removed_buckets().len() + map.unsure_removals().len()) * REMOVED_BYTES;
    let past_bytes = removed_bytes + map.withdrawn_count() * WITHDRAWN_BYTES;
    let map_bytes = map.buckets().map(|it| bucket_bytes(map, it)).sum::<usize>() + past_bytes;
    CHANGE_BYTES + map_bytes / CHANGES_PER_SNAPSHOT
}

fn may_create(map: &Map, key: &str) -> bool {
    map.creations_by(key) < MAX_CREATIONS
}

fn has_room(map: &Map, key: &str, added_bytes: usize) -> bool {
    let owned = map.buckets().filter(|it| it.grants.get(key) == Some(&Right::Owner));
    added_bytes == 0
        || owned.map(|it| bucket_bytes(map, it)).sum::<usize>() + added_bytes <= OWNED_BYTES
}

#[cfg(test)]
mod tests {
    use cairn_map::{AccessKey, BucketAccess, Change, ClusterId, Grant};

    use super::*;

    #[test]
    fn a_key_can_take_only_so_much_of_the_map_and_changes_of_a_large_map_cost_more() {
        let (mut map, cors) =
            (Map::new(ClusterId(1), (2, 3)), bytes::Bytes::from(vec![0; 1 << 16]));
        assert_eq!(change_bytes(&map), CHANGE_BYTES);
        let access =
            BucketAccess { grants: [("greedy".into(), Right::Owner)].into(), ..Default::default() };
        for number in 0..256 {
            assert_eq!(has_room(&map, "greedy", cors.len()), number < 255);
            let (name, access) = (number.to_string(), access.clone());
            map.apply(&[Change::CreateBucket {
                name: name.clone(),
                created_ms: 0,
                grouping_depth: 0,
                access,
            }])
            .unwrap();
            let bucket = map.bucket_named(&name).unwrap().id;
            let setting = [Setting::Cors, Setting::Tags][number % 2](cors.clone());
            map.apply(&[Change::Configure { bucket, setting }]).unwrap();
        }
        assert!(has_room(&map, "greedy", 0) && has_room(&map, "honest", cors.len()));
        assert!(change_bytes(&map) > cors.len());
    }

    #[test]
    fn a_key_that_creates_and_removes_buckets_is_stopped_until_it_is_allowed_again() {
        let mut map = Map::new(ClusterId(1), (2, 3));
        let (id, secret, name) = ("greedy".into(), "secret".into(), String::new());
        let key = AccessKey {
            id,
            secret,
            name,
            all_buckets: None,
            creates_buckets: true,
            expires_s: None,
        };
        map.apply(&[Change::PutAccessKey(key)]).unwrap();
        let access =
            BucketAccess { grants: [("greedy".into(), Right::Owner)].into(), ..Default::default() };
        for created_ms in 0..2 * MAX_CREATIONS {
            if may_create(&map, "greedy") {
                let (name, access) = ("photos".into(), access.clone());
                let create = Change::CreateBucket { name, created_ms, grouping_depth: 0, access };
                map.amend(&create).unwrap();
                let bucket = map.bucket_named("photos").unwrap().id;
                map.amend(&Change::CloseBucket { bucket }).unwrap();
                map.amend(&Change::RemoveBucket { bucket, closing: map.epoch() }).unwrap();
            }
        }
        assert_eq!(map.removed_buckets().len() as u64, MAX_CREATIONS);
        assert!(map.encode().len() <= 2 << 20 && may_create(&map, "honest"));
        map.apply(&[Change::Grant { id: "greedy".into(), grant: Grant::Creation(true) }]).unwrap();
        assert!(may_create(&map, "greedy"));
    }

    #[tokio::test(start_paused = true)]
    async fn greedy_keys_share_the_rate_of_the_cluster_and_delay_no_other() {
        const LONG_BYTES: usize = 65 * 1024;
        for nodes in [3, 150] {
            let (pacer, mut booked_bytes) = (Pacer::new(Counter::default()), [0; 4]);
            for second in 0..2000 {
                for (key, booked) in booked_bytes.iter_mut().enumerate() {
                    while pacer.book(&key.to_string(), || LONG_BYTES, nodes).is_some() {
                        *booked += LONG_BYTES * nodes;
                    }
                }
                if second % 10 == 0 {
                    assert_eq!(pacer.book("honest", || CHANGE_BYTES, nodes), Some(Duration::ZERO));
                }
                sleep(Duration::from_secs(1)).await;
            }
            let share_bytes = 2000.0 * BYTES_PER_SECOND / 4.0;
            for booked in booked_bytes {
                assert!((0.8..1.15).contains(&(booked as f64 / share_bytes)), "{booked_bytes:?}");
            }
        }
    }
}
