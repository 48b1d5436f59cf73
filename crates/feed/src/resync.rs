//! Telling a target of all that its buckets hold.
//!
//! The spool and the floors are no safer than any object. This makes up for a restore, an accepted
//! survivor or a batch that has rotted everywhere, except for the deletes that those have hidden.

use std::sync::Arc;

use cairn_map::{Bucket, Map, Settings};
use cairn_objects::{Error, ListQuery, VersionId};
use serde::{Deserialize, Serialize};

use crate::record::Sighting;
use crate::spool::homes;
use crate::{Feed, is_spool};

const PAGE_VERSIONS: usize = 1000;
/// Each of these is read.
const PAGE_BATCHES: usize = 100;

/// How far a resync has come. The default is its start.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ResyncCursor {
    bucket: String,
    after: Option<String>,
    after_id: Option<VersionId>,
    #[serde(default)]
    is_for_one_bucket: bool,
}

impl ResyncCursor {
    /// The start of one that is only about this bucket.
    pub fn of_bucket(name: &str) -> Self {
        Self { bucket: name.into(), is_for_one_bucket: true, ..Self::default() }
    }
}

/// What one step of a resync has done.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Resynced {
    /// How many records it has delivered or spooled.
    pub records: u64,
    /// How many batches it has deleted from the spool, as no copy could be read.
    pub discarded_batches: u64,
    /// The name of the batch that it has spooled for a second site.
    #[serde(skip)]
    pub batch: Option<String>,
    /// Where the next step begins, if there is one.
    pub next: Option<ResyncCursor>,
}

impl Feed {
    /// One step. The spool comes first, so that what replaces its damaged batches is listed later.
    pub async fn resync(
        self: &Arc<Self>,
        target: &str,
        at: ResyncCursor,
    ) -> Result<Resynced, Error> {
        let map = self.coordinator.current_map().await?;
        let mut buckets = Vec::from_iter(homes(&map).chain(map.buckets_feeding(target)));
        buckets.retain(|it| it.name == at.bucket || (it.name > at.bucket && !at.is_for_one_bucket));
        buckets.sort_by_key(|it| &it.name);
        let Some(&bucket) = buckets.first() else { return Ok(Resynced::default()) };
        let start_of = |it: &Bucket| ResyncCursor { bucket: it.name.clone(), ..Default::default() };
        let at = if bucket.name == at.bucket { at } else { start_of(bucket) };
        let mut done = match is_spool(&bucket.name) {
            true => self.discard_damaged(bucket, target, at).await?,
            false => self.report_page(&map, bucket, target, at).await?,
        };
        done.next = done.next.or(buckets.get(1).map(|it| start_of(it)));
        Ok(done)
    }

    async fn discard_damaged(
        &self,
        home: &Arc<Bucket>,
        target: &str,
        at: ResyncCursor,
    ) -> Result<Resynced, Error> {
        let (prefix, after, limit) = (format!("{target}/"), at.after.clone(), PAGE_BATCHES);
        let query = ListQuery { prefix, after, limit, possibly_stale: true, delimiter: None };
        let page = self.coordinator.registers.list(home, &query).await?;
        let mut done = Resynced::default();
        for (name, _) in page.entries {
            let place = (home.clone(), name);
            if self.read_batch(&place).await == Err(Error::Damaged) {
                tracing::warn!(path = "feed-batch-discarded", "a resync discards {}", place.1);
                self.coordinator.delete(home, &place.1).await?;
                done.discarded_batches += 1;
            }
        }
        done.next = page.next.map(|it| ResyncCursor { after: Some(it), ..at });
        Ok(done)
    }

    async fn report_page(
        self: &Arc<Self>,
        map: &Map,
        bucket: &Bucket,
        target: &str,
        at: ResyncCursor,
    ) -> Result<Resynced, Error> {
        let query =
            ListQuery { after: at.after.clone(), limit: PAGE_VERSIONS, ..Default::default() };
        let page = self.coordinator.registers.list_versions(bucket, &query, at.after_id).await?;
        let seen_ms = self.node().env.runtime.wall_ms();
        let (mut events, mut copies) = (Vec::new(), Vec::new());
        for (name, listed) in &page.entries {
            let (version_id, version) = (listed.info.version_id, listed.info.version);
            let sighting =
                Sighting { bucket, name, version_id, version, object: Some(listed.info), seen_ms };
            let Settings { events: for_events, replication, .. } = &bucket.settings;
            for (rules, records) in [(for_events, &mut events), (replication, &mut copies)] {
                let rules =
                    rules.0.iter().filter(|it| it.target == target && it.covers(name.as_bytes()));
                records.extend(rules.filter_map(|it| sighting.record(it, false)));
            }
        }
        let records = (events.len() + copies.len()) as u64;
        // From there all nodes share the copying.
        let batch = match copies.is_empty() {
            true => None,
            false => Some(self.put_in_spool(target, map.epoch(), &copies).await?.1),
        };
        let submit = |record| self.submit(target, map.epoch(), record);
        for receipt in Vec::from_iter(events.into_iter().map(submit)) {
            receipt.await;
        }
        let after_id = page.entries.last().map(|(_, it)| it.marker());
        let next = page.next.map(|it| ResyncCursor { after: Some(it), after_id, ..at });
        Ok(Resynced { records, discarded_batches: 0, batch, next })
    }
}
