//! Where batches wait for a target: ordinary objects, in a bucket whose name no client can use.
//!
//! Each is called `TARGET/EPOCH/RANDOM`, and its ETag is when the first of its records was read, and their
//! number. So a disk's own index shows what waits, for whom and since when, and nobody lists the bucket.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cairn_map::{Bucket, Epoch, Map};
use cairn_objects::key::{self, Kind, Parsed};
use cairn_objects::{ByteRange, Error, Read};
use cairn_store::Handle;
use futures::TryStreamExt;
use futures::future::join_all;

use crate::record::{decode_batch, encode_batch};
use crate::tap::{Tap, acting_member};
use crate::{Backlog, Feed, Record};

/// If two histories have each made it, one gets an ending to its name.
const HOME: &str = ".feed";
/// A disk sends so many of one target's batches between two passes over its share.
const BATCHES_PER_SWEEP: usize = 1024;

/// Whether the bucket of this name is the spool, and so is for no client.
pub fn is_spool(bucket: &str) -> bool {
    bucket.starts_with(HOME)
}

pub(crate) fn homes(map: &Map) -> impl Iterator<Item = &Arc<Bucket>> {
    // They are in order of name.
    map.buckets().skip_while(|it| *it.name < *HOME).take_while(|it| is_spool(&it.name))
}

/// A batch's bucket, and its name there.
pub(crate) type Place = (Arc<Bucket>, String);

pub(crate) fn parse(name: &str) -> Option<(&str, Epoch)> {
    let (target, rest) = name.split_once('/')?;
    Some((target, Epoch(u64::from_str_radix(rest.split_once('/')?.0, 16).ok()?)))
}

/// What one pass has found for one target.
#[derive(Default)]
struct Waiting {
    backlog: Backlog,
    /// Some that sort after the last to be tried, and some that do not. So one that the target always
    /// refuses holds up no other.
    batches: [Vec<Place>; 2],
}

impl Feed {
    /// Done when there is a spool. It comes before the first target.
    pub async fn prepare_spool(&self) -> Result<(), Error> {
        if homes(&self.node().peek_map()).next().is_some() {
            return Ok(());
        }
        match self.coordinator.create_bucket(HOME, 0, Default::default()).await {
            Err(Error::BucketExists) => Ok(()),
            created => created,
        }
    }

    /// The spool's bucket. Objects there whose names have no slash are left alone.
    pub fn home(&self) -> Option<Arc<Bucket>> {
        homes(&self.node().peek_map()).next().cloned()
    }

    /// How many are left in the batch of this name.
    pub async fn records_in(&self, batch: &str) -> Result<u64, Error> {
        let home = self.home().ok_or(Error::Unavailable)?;
        match self.coordinator.registers.get(&home, batch, ByteRange::Nothing.into()).await {
            Err(Error::NoSuchKey) => Ok(0),
            found => Ok(u128::from_be_bytes(found?.info.attributes.etag) as u64),
        }
    }

    pub(crate) async fn put_in_spool(
        &self,
        target: &str,
        epoch: Epoch,
        records: &[Record],
    ) -> Result<Place, Error> {
        self.prepare_spool().await?;
        let home = self.home().ok_or(Error::Unavailable)?;
        let name = format!("{target}/{:016x}/{:016x}", epoch.0, self.node().env.runtime.random());
        let place = (home, name);
        self.write_batch(&place, records).await?;
        tracing::debug!(path = "feed-spooled", "{}", place.1);
        Ok(place)
    }

    async fn write_batch(&self, (home, name): &Place, records: &[Record]) -> Result<(), Error> {
        let body = encode_batch(records);
        let oldest_ms = records.iter().map(|it| it.seen_ms).min().unwrap_or_default();
        let etag = u128::from(oldest_ms) << 64 | records.len() as u128;
        let mut put = self.coordinator.put(home, name, body.len() as u64);
        put.write(body).await?;
        put.commit(etag.to_be_bytes(), Bytes::new()).await.map(drop)
    }

    /// Even a batch that may have been deleted is read: its records were true, and may come twice.
    pub(crate) async fn read_batch(&self, (home, name): &Place) -> Result<Vec<Record>, Error> {
        let read = Read { range: ByteRange::ALL, possibly_stale: true };
        let object = self.coordinator.registers.get(home, name, read).await?;
        let pieces: Vec<Bytes> = object.body.into_stream().try_collect().await?;
        decode_batch(&pieces.concat()).ok_or(Error::Damaged)
    }

    /// Sends the batches of the partitions that a disk acts for.
    pub(crate) async fn keep_sweeping(&self, tap: &Tap, store: &Handle) {
        let mut last_tried = BTreeMap::new();
        loop {
            let Ok(waiting) = self.find_waiting(tap, store, &last_tried).await else {
                self.sleep(self.upkeep.max_backoff).await;
                continue;
            };
            *tap.backlogs.lock() =
                waiting.iter().map(|(of, it)| (of.clone(), it.backlog)).collect();
            last_tried.retain(|target, _| waiting.contains_key(target));
            let drains = waiting.into_iter().map(|(target, it)| self.drain(target, it.batches));
            let mut has_moved = false;
            for (target, last, is_any_gone) in join_all(drains).await {
                last_tried.extend(last.map(|it| (target, it)));
                has_moved |= is_any_gone;
            }
            self.sleep(if has_moved { self.upkeep.retry_after } else { self.upkeep.max_backoff })
                .await;
        }
    }

    async fn find_waiting(
        &self,
        tap: &Tap,
        store: &Handle,
        last_tried: &BTreeMap<String, String>,
    ) -> Result<BTreeMap<String, Waiting>, cairn_store::Error> {
        let (map, mut found) = (self.node().map(), BTreeMap::<_, Waiting>::new());
        let is_ours =
            |id| map.partition(id).is_some_and(|it| acting_member(&map, id, &it) == tap.disk);
        let mut births = BTreeMap::<_, Epoch>::new();
        for home in Vec::from_iter(homes(&map)) {
            let start = key::prefix(home, Kind::Object, "").ok();
            let mut rest = start.map(|it| it.clone()..key::beyond(&it));
            while let Some(range) = rest {
                let page;
                (page, rest) = self.page(store, range).await?;
                for (key, stat) in page {
                    let name = Parsed::of(&key).and_then(|it| str::from_utf8(it.name).ok());
                    if let Some((name, object)) = name.zip(stat.object)
                        && let Some((target, _)) = parse(name)
                        && let Some(id) = key::partition(&map, &key)
                    {
                        let youngest = births.entry(id).or_default();
                        *youngest = Epoch(stat.version.born_in()).max(*youngest);
                        if !is_ours(id) {
                            continue;
                        }
                        let Waiting { backlog, batches } = found.entry(target.into()).or_default();
                        let etag = u128::from_be_bytes(object.attributes.etag);
                        backlog.add(Backlog {
                            records: etag as u64,
                            oldest_ms: Some((etag >> 64) as u64),
                            damaged_batches: stat.is_damaged().into(),
                        });
                        let was_tried =
                            last_tried.get(target).is_some_and(|it| name <= it.as_str());
                        let batches = &mut batches[usize::from(was_tried)];
                        if batches.len() < BATCHES_PER_SWEEP {
                            batches.push((home.clone(), name.into()));
                        }
                    }
                }
            }
        }
        *tap.spooled.lock() = births;
        Ok(found)
    }

    /// Goes on for a while, or until the target fails. Gives the last batch that it tried, and whether
    /// any has gone.
    async fn drain(
        &self,
        target: String,
        batches: [Vec<Place>; 2],
    ) -> (String, Option<String>, bool) {
        let end = self.node().now() + self.upkeep.work_timeout();
        let (mut last, mut is_any_gone) = (None, false);
        for place in batches.into_iter().flatten() {
            let (home, name) = &place;
            let is_unwanted =
                parse(name).is_some_and(|(_, epoch)| self.is_unwanted(&target, epoch));
            if self.node().now() >= end || !(is_unwanted || self.take_turn(&target)) {
                break;
            }
            last = Some(name.clone());
            let is_done = is_unwanted
                || match self.read_batch(&place).await {
                    Ok(records) => self.send_batch(&target, &place, records).await,
                    Err(_) => false,
                };
            if is_done && self.coordinator.delete(home, name).await.is_ok() {
                tracing::debug!(path = "feed-swept", "{name}");
                is_any_gone = true;
            }
        }
        (target, last, is_any_gone)
    }

    /// Whether all of it is taken. If some is, the rest keeps the batch's name, so that a listing of
    /// the spool cannot miss it.
    async fn send_batch(&self, target: &str, place: &Place, mut records: Vec<Record>) -> bool {
        let count = records.len();
        let is_taken = self.send(target, &mut records, None).await;
        if !is_taken && records.len() < count && self.write_batch(place, &records).await.is_ok() {
            tracing::debug!(path = "feed-batch-shrunk", "{}", place.1);
        }
        is_taken
    }
}
