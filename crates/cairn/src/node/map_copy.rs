//! A copy of the map on each disk, for when the registry and every `state_dir` are lost.
//!
//! It may be old, like a `state_dir` from a backup, and a rebuild of the registry allows for that.
//! It has no access keys and no rights, so it is not the map at any place in the registry's log: it
//! is good for a rebuild, and for nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use cairn_cluster::{DiskSpec, Host, Overlay, key, read_label};
use cairn_disk::Priority;
use cairn_map::Map;
use cairn_map::registry::{self, Position, Registry, Snapshot};
use cairn_store::{Block, Handle, Header, Key, Span, Start, Version};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

/// A copy is replaced at most so often, as the map of a large cluster takes megabytes. But it is at once
/// after a rebuild of the registry, since a rebuild from an earlier map would not lead past that one.
const REPLACE_EVERY: Duration = Duration::from_secs(600);
const RETRY_EVERY: Duration = Duration::from_secs(10);
/// A drive that hangs must not keep the others from closing.
const RENEW_TIMEOUT: Duration = Duration::from_secs(3);
/// A drive that hangs must not keep the others from giving their copies.
const READ_TIMEOUT: Duration = Duration::from_secs(120);

fn key() -> Key {
    key::local(b"map")
}

/// Gives each disk that serves a copy with the latest shape that is ratified, for ever.
pub async fn keep_on_each_disk(host: Arc<Host>) {
    let mut due = BTreeMap::new();
    loop {
        let (opened, map) = (host.server.attached.notified(), host.node().map());
        if is_worth_keeping(&map) {
            let mut encoded = None;
            for replica in host.replicas() {
                let due = due.entry((replica.disk, map.rebuilt_at())).or_insert_with(Instant::now);
                if *due <= Instant::now() {
                    let saved = timeout(RETRY_EVERY, save(&replica.store, &map, &mut encoded));
                    let is_saved = matches!(saved.await, Ok(Ok(true)));
                    if is_saved {
                        tracing::info!("{} has a copy of the map at {}", replica.disk, map.epoch());
                    }
                    *due = Instant::now() + if is_saved { REPLACE_EVERY } else { RETRY_EVERY };
                }
            }
        }
        let standing = |map: &Map| (is_worth_keeping(map), map.rebuilt_at());
        let before = standing(&map);
        drop(map);
        tokio::select! {
            () = opened => {}
            _ = host.node().map_where(|map| standing(map) != before) => {}
            () = crate::nap::nap(RETRY_EVERY / 2) => {}
        }
    }
}

/// For a node that is stopping. An image of its disks then has the present placement, and the floors
/// that show which objects of earlier images have been deleted.
pub async fn renew(host: &Host) {
    let (map, replicas) = (host.node().map(), host.replicas());
    if is_worth_keeping(&map) {
        let encoded = Some(map.without_access().encode());
        let saves =
            replicas.iter().map(async |it| save(&it.store, &map, &mut encoded.clone()).await);
        timeout(RENEW_TIMEOUT, join_all(saves)).await.ok();
    }
}

fn is_worth_keeping(map: &Map) -> bool {
    map.partition_count() > 0 && map.placed_at().max(map.rebuilt_at()) <= map.ratified()
}

/// Writes nothing if the disk has an intact copy that is as good, and says whether it wrote.
async fn save(store: &Handle, map: &Map, encoded: &mut Option<Bytes>) -> Result<bool> {
    let (held, epoch) = (store.stat(key()).await?, map.ratified().0);
    if held.is_some_and(|it| it.version.epoch >= epoch && !it.is_damaged()) {
        return Ok(false);
    }
    let last = held.map(|it| it.version).unwrap_or_default();
    let version = Version { epoch: epoch.max(last.epoch), counter: last.counter + 1, ..last };
    let (attributes, metadata) = Default::default();
    let body = encoded.get_or_insert_with(|| map.without_access().encode()).clone();
    let header = Header { key: key(), version, attributes, metadata };
    store.put_at(Priority::Background, header, Block::split(body).collect()).await?;
    Ok(true)
}

/// The best copy on `disks`, if the registry has no map. Waits until the registry answers.
pub async fn find_if_last(registry: &dyn Registry, disks: &[DiskSpec]) -> Option<Snapshot> {
    loop {
        match registry.read(None).await {
            Ok(_) => return None,
            Err(registry::Error::Empty) => break,
            Err(error) => tracing::warn!("{error}"),
        }
        sleep(Duration::from_secs(1)).await;
    }
    let copies = join_all(disks.iter().map(|disk| timeout(READ_TIMEOUT, load(disk)))).await;
    let copies: Vec<_> = copies.into_iter().flatten().flatten().collect();
    let best = copies.iter().max_by_key(|map| (map.ratified(), map.epoch()))?;
    if copies.iter().any(|map| map.cluster() != best.cluster()) {
        tracing::error!("this node has disks of several clusters; take out those of the others");
        return None;
    }
    tracing::warn!("only the disks have a map; run `cairn admin rebuild-registry`");
    let (epoch, digest) = (best.epoch(), best.landmark(best.epoch()).digest_bits());
    // Under a lineage of its own, the only log that it can go on to is a rebuilt one.
    let position = Position { lineage: rand::random(), epoch, digest };
    Some(Snapshot { position, map: best.encode() })
}

/// Leaves the disk as it is.
async fn load(disk: &DiskSpec) -> Result<Map> {
    let device = Arc::new(Overlay::over(disk.device.clone()));
    let config = cairn_store::Config { may_lose_flash: true, ..disk.store.clone() };
    let (store, opened) =
        Handle::start(device, Start::Existing, config, rand::random(), drop).await?;
    let bytes = read(&store).await;
    store.close().await.ok();
    let map = Map::decode(&bytes?)?;
    read_label(opened.label, map.cluster()).context("it is of another cluster than its disk")?;
    Ok(map)
}

async fn read(store: &Handle) -> Result<Vec<u8>> {
    let reader = store.open(key()).await?.context("it has no copy")?;
    let mut bytes = Vec::new();
    loop {
        let (range, priority) = (bytes.len() as u64..u64::MAX, Priority::Foreground);
        let blocks = reader.read(Span { range, metadata: false, priority }).await?.blocks;
        if blocks.is_empty() {
            return Ok(bytes);
        }
        blocks.iter().for_each(|block| bytes.extend_from_slice(block.bytes()));
    }
}
