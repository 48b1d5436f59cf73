//! Finding the folders that have outgrown their lanes.
//!
//! A disk counts each bucket's bytes by partition, and so knows for nothing whether any folder can be
//! that large. Only then is its index read, where a folder's keys lie together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cairn_cluster::key::{self, Kind, Parsed};
use cairn_cluster::{DiskState, Host};
use cairn_map::{BucketId, Disk, DiskId, Map};
use cairn_store::{Handle, Key};
use serde::{Deserialize, Serialize};

use super::Daemon;

/// A folder may take one in so many of a disk's bytes beyond its share. That fills a disk from 85% to
/// the 90% at which placement spares it.
const CAPACITY_PER_EXCESS: u64 = 20;
/// Few disks have more lanes of one folder.
const LANES_ON_A_DISK: u64 = 2;
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// After reading an index, it rests for so many times as long as that took.
const REST_AFTER_READING: u32 = 200;
const PAGE_ENTRIES: usize = 512;

/// A folder that crowds one disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LargeFolder {
    pub bucket: BucketId,
    pub folder: String,
    /// What it takes of that disk.
    pub percent: u64,
}

/// What was last found on each disk of this node.
pub type LargeFolders = parking_lot::Mutex<BTreeMap<DiskId, Vec<LargeFolder>>>;

impl Daemon {
    /// Keeps [`LocalDisk::large_folders`](super::LocalDisk::large_folders) up to date.
    pub async fn keep_finding_large_folders(self: Arc<Self>, host: Arc<Host>) {
        loop {
            let (began, mut found) = (Instant::now(), BTreeMap::new());
            for (_, state) in host.disks() {
                if let DiskState::Serving(id) = state {
                    found.insert(id, on_disk(&host, id).await.unwrap_or_default());
                }
            }
            *self.large_folders.lock() = found;
            crate::nap::nap(LOOK_EVERY.max(began.elapsed() * REST_AFTER_READING)).await;
        }
    }
}

async fn on_disk(host: &Arc<Host>, id: DiskId) -> Option<Vec<LargeFolder>> {
    let (map, store) = (host.node().map(), host.replica(id)?.store.clone());
    let (disk, capacity_bytes) = (map.disk(id)?, store.capacity_bytes());
    let most_bytes = capacity_bytes / CAPACITY_PER_EXCESS;
    let mut found = Vec::new();
    for bucket in host.buckets_with_a_partition_over(id, most_bytes / LANES_ON_A_DISK) {
        let Some(bucket) = map.bucket(bucket).filter(|it| it.grouping_depth > 0) else { continue };
        let mut sizes = BTreeMap::new();
        for kind in [Kind::Object, Kind::Version] {
            let start = key::prefix(bucket, kind, "").ok()?;
            add_folders(&store, start, most_bytes / 100, &mut sizes).await?;
        }
        for (folder, bytes) in sizes {
            if excess_bytes(&map, disk, bucket.id, &folder, bytes) > most_bytes {
                let (folder, percent) =
                    (String::from_utf8_lossy(&folder).into(), bytes * 100 / capacity_bytes);
                found.push(LargeFolder { bucket: bucket.id, folder, percent });
            }
        }
    }
    Some(found)
}

/// Adds to `sizes` each folder that has over `least_bytes` under the keys that begin with `start`.
async fn add_folders(
    store: &Handle,
    start: Key,
    least_bytes: u64,
    sizes: &mut BTreeMap<Vec<u8>, u64>,
) -> Option<()> {
    let (end, mut next) = (key::beyond(&start), Some(start));
    let mut finish = |(folder, bytes): (Vec<u8>, u64)| {
        if bytes > least_bytes {
            *sizes.entry(folder).or_default() += bytes;
        }
    };
    let mut current = (Vec::new(), 0);
    while let Some(from) = next.filter(|it| *it < end) {
        let page = store.browse(None, from, PAGE_ENTRIES, |_| true).await.ok()?;
        for (key, stat) in page.entries.iter().filter(|(key, _)| *key < end) {
            let Some(folder) = Parsed::of(key).and_then(|it| it.folder()) else { continue };
            if folder != current.0 {
                finish(std::mem::replace(&mut current, (folder.into(), 0)));
            }
            current.1 += stat.size_bytes();
        }
        next = page.next;
        tokio::task::yield_now().await;
    }
    finish(current);
    Some(())
}

/// How many of the `bytes` that `disk` has of `folder` it would not have if its keys were not grouped.
fn excess_bytes(map: &Map, disk: &Disk, bucket: BucketId, folder: &[u8], bytes: u64) -> u64 {
    let lanes = map.partitioner().lanes_of(bucket, folder);
    let held = lanes.filter(|&id| disk.partitions.contains(id)).count();
    let share_of_folder = held as f64 / f64::from(bucket.lanes());
    let share_of_cluster = disk.partitions.len() as f64 / f64::from(map.partition_count());
    (bytes as f64 * (1.0 - share_of_cluster / share_of_folder)) as u64
}
