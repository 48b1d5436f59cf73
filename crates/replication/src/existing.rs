//! Giving the feed all that a bucket had before its rules, or before its target moved.
//!
//! One node lists the bucket into the spool, a little ahead of those who send. Two that both do only
//! repeat work. How far it has come is kept beside the spool, under a name that says what it was for.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_cluster::feed::ResyncCursor;
use cairn_cluster::{ByteRange, Error};
use cairn_map::{Bucket, Map, Presence};
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::links::routes;
use crate::{Replicator, Site};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// So that a new rule need not wait for another bucket's listing to end.
const TURN: Duration = Duration::from_secs(10);
/// A batch that stays for longer no longer holds the listing back.
const LONGEST_WAIT: Duration = Duration::from_secs(1800);

/// The batches that this node has lately spooled: when, the name, and the number of records.
type Ahead = parking_lot::Mutex<VecDeque<(Instant, String, u64)>>;

/// Names one listing. Other rules or another place need another, and a new key does not.
pub fn listing_of(map: &Map, bucket: &Bucket, target: &str) -> Option<String> {
    let site = Site::named(map, target)?;
    let place = serde_json::to_vec(&(&site.endpoints, site.buckets.get(&bucket.name)?)).ok()?;
    let (id, epoch) = (bucket.id.0, map.replication_set_in(bucket.id).0);
    Some(format!("existing.{target}.{id:x}.{epoch:x}.{:016x}", xxh3_64(&place)))
}

impl Replicator {
    pub(crate) async fn keep_listing(&self) {
        let (mut over, ahead) = (BTreeSet::new(), Ahead::default());
        loop {
            let map = self.until_there_are_rules().await;
            let first_node =
                map.disks().filter(|it| it.presence == Presence::Up).map(|it| it.node).min();
            let is_ours = first_node == Some(self.0.coordinator.registers.node().id());
            let due = routes(&map).filter(|_| is_ours).filter_map(|(bucket, target)| {
                let listing = listing_of(&map, bucket, target).filter(|it| !over.contains(it))?;
                Some((listing, bucket.name.clone(), target.to_owned()))
            });
            let turns =
                Vec::from_iter(due.map(|it| self.take_turn(it, map.disks().count(), &ahead)));
            over.extend(join_all(turns).await.into_iter().flatten());
            sleep(LOOK_EVERY).await;
        }
    }

    /// Gives the listing's name once it is over.
    async fn take_turn(
        &self,
        (listing, bucket, target): (String, String, String),
        most_ahead: usize,
        ahead: &Ahead,
    ) -> Option<String> {
        let end = Instant::now() + TURN;
        let list = async {
            if self.is_listed(&listing).await? {
                return Ok(true);
            }
            let saved =
                self.read_note(&listing).await?.and_then(|it| serde_json::from_slice(&it).ok());
            let mut at = saved.unwrap_or_else(|| ResyncCursor::of_bucket(&bucket));
            while Instant::now() < end {
                if self.count_ahead(&target, ahead, most_ahead).await? >= most_ahead {
                    sleep(LOOK_EVERY).await;
                    continue;
                }
                let step = self.0.feed.resync(&target, at).await?;
                ahead.lock().extend(step.batch.map(|it| (Instant::now(), it, step.records)));
                let Some(next) = step.next else {
                    tracing::info!("all that {bucket} had is on its way to {target}");
                    return self
                        .write_note(&format!("{listing}.over"), Vec::new())
                        .await
                        .map(|()| true);
                };
                self.write_note(&listing, serde_json::to_vec(&next).expect("it is plain data"))
                    .await?;
                at = next;
            }
            Ok::<_, Error>(false)
        };
        let is_over = list.await.inspect_err(|error| tracing::debug!("{listing}: {error}"));
        is_over.ok()?.then_some(listing)
    }

    /// How many batches for `target` may be waiting. If that is `most`, it looks again at the oldest.
    async fn count_ahead(&self, target: &str, ahead: &Ahead, most: usize) -> Result<usize, Error> {
        let is_its = |it: &&(Instant, String, u64)| it.1.split('/').next() == Some(target);
        let waiting = Vec::from_iter(ahead.lock().iter().filter(is_its).cloned());
        for (since, name, records) in waiting.iter().filter(|_| waiting.len() >= most) {
            if since.elapsed() > LONGEST_WAIT || self.0.feed.records_in(name).await? * 2 <= *records
            {
                ahead.lock().retain(|it| it.1 != *name);
                return Ok(waiting.len() - 1);
            }
        }
        Ok(waiting.len())
    }

    /// Whether all of that listing has been spooled.
    pub(crate) async fn is_listed(&self, listing: &str) -> Result<bool, Error> {
        Ok(self.read_note(&format!("{listing}.over")).await?.is_some())
    }

    /// The buckets whose existing objects have yet to be listed for `target`, as far as can be told.
    pub async fn unlisted(&self, target: &str) -> Vec<String> {
        let (map, mut unlisted) = (self.map(), Vec::new());
        for (bucket, _) in Vec::from_iter(routes(&map).filter(|it| it.1 == target)) {
            let listing = listing_of(&map, bucket, target).unwrap_or_default();
            if listing.is_empty() || self.is_listed(&listing).await != Ok(true) {
                unlisted.push(bucket.name.clone());
            }
        }
        unlisted
    }

    fn home(&self) -> Result<Arc<Bucket>, Error> {
        self.0.feed.home().ok_or(Error::Unavailable)
    }

    async fn read_note(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        match self.0.coordinator.registers.get(&*self.home()?, name, ByteRange::ALL.into()).await {
            // The listing then begins again.
            Err(Error::NoSuchKey | Error::Damaged) => Ok(None),
            note => Ok(Some(note?.body.into_stream().try_collect::<Vec<Bytes>>().await?.concat())),
        }
    }

    async fn write_note(&self, name: &str, body: Vec<u8>) -> Result<(), Error> {
        let mut put = self.0.coordinator.put(&*self.home()?, name, body.len() as u64);
        put.write(body.into()).await?;
        put.commit(Default::default(), Bytes::new()).await.map(drop)
    }
}
