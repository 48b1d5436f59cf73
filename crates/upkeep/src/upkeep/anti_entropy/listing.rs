//! Listing what a disk holds in some slices, a stretch at a time, and without its clients noticing.

use std::sync::Arc;
use std::time::Duration;

use cairn_store::{Key, Page, Stat};

use super::digests::{Sieve, Table};
use crate::counters::Event;
use crate::message::{Listing, Refusal, Selection, Stretch};
use crate::policy::tuning::INDEX_PAGE_COST;
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

/// How many entries the store is asked for at a time. It is locked meanwhile.
pub(in crate::upkeep) const PAGE_ENTRIES: usize = 512;
/// A stretch is no more pages than this, nor more than about so many bytes of keys.
const STRETCH_PAGES: usize = 1024;
const STRETCH_KEY_BYTES: usize = 256 * 1024;

impl Host {
    /// The next stretch of `listing`, which serves all the partitions in `slices` at once.
    pub async fn list(
        &self,
        disk: &ServingDisk,
        partition_count: u32,
        slices: &Selection,
        listing: Listing,
    ) -> Result<Stretch, Refusal> {
        let table = self.table_of(disk, partition_count).await?;
        let wanted = Arc::new(Sieve::new(&table, slices));
        let (mut entries, mut key_bytes, mut next) = (Vec::new(), 0, Some(listing));
        let end = self.node.now() + self.upkeep.peer_timeout;
        for _ in 0..STRETCH_PAGES {
            let Some(listing) = next else { break };
            let page;
            (page, next) = self.page_of(disk, &table, &wanted, listing).await?;
            key_bytes += page.iter().map(|(key, _)| key.len()).sum::<usize>();
            entries.extend(page);
            if key_bytes >= STRETCH_KEY_BYTES || self.node.now() >= end {
                break;
            }
        }
        Ok((entries, next))
    }

    /// A page of the disk's index, or of its `newest` part, when its turn has come.
    pub(super) async fn browse(
        &self,
        disk: &ServingDisk,
        newest: Option<u64>,
        from: Key,
        wanted: impl Fn(&[u8]) -> bool + Send + 'static,
    ) -> Result<Page, cairn_store::Error> {
        if let Some(delay) =
            disk.page_limiter.delay(INDEX_PAGE_COST, Duration::ZERO, self.node.now())
        {
            self.node.counters.add(Event::ThrottledPage, 1);
            self.sleep(delay).await;
        } else {
            yield_now().await;
        }
        disk.replica.store.browse(newest, from, PAGE_ENTRIES, wanted).await
    }

    async fn page_of(
        &self,
        disk: &ServingDisk,
        table: &Table,
        wanted: &Arc<Sieve>,
        listing: Listing,
    ) -> Result<Stretch, Refusal> {
        let (newest, from) = match listing {
            Listing::Latest(count) => {
                let numbers = table.recent(|recent| recent.last(count));
                let too_few = numbers.end - numbers.start < count;
                return Ok((
                    Vec::new(),
                    Some(Listing::Remembered(numbers, too_few.then_some(count))),
                ));
            }
            Listing::Remembered(numbers, then) if numbers.is_empty() => {
                return Ok((Vec::new(), then.map(|count| Listing::Newest(count, Key::new()))));
            }
            Listing::Remembered(mut numbers, then) => {
                let page = table.recent(|recent| recent.page_of(numbers.start));
                let keys = page.take(&mut numbers, |key| wanted.passes(key));
                let stats = disk.look_up(&keys).await?;
                let entries =
                    keys.into_iter().zip(stats).filter_map(|(key, stat)| Some((key, stat?)));
                return Ok((entries.collect(), Some(Listing::Remembered(numbers, then))));
            }
            Listing::Newest(count, from) => (Some(count), from),
            Listing::All(from) => (None, from),
        };
        let path = if newest.is_some() { "short-index-pass" } else { "index-pass" };
        tracing::trace!(path, "listing {} from {from:?}", disk.id());
        let wanted = wanted.clone();
        let page = self.browse(disk, newest, from, move |key| wanted.passes(key)).await?;
        let rest = |from| match newest {
            Some(count) => Listing::Newest(count, from),
            None => Listing::All(from),
        };
        Ok((page.entries, page.next.map(rest)))
    }
}

impl ServingDisk {
    /// What it has under each of a page of `keys`.
    pub async fn look_up(&self, keys: &[Key]) -> Result<Vec<Option<Stat>>, Refusal> {
        let mut stats = Vec::with_capacity(keys.len());
        for key in keys {
            tracing::trace!(path = "round-lookup");
            stats.push(self.replica.store.stat(key.clone()).await?);
            self.replica.gate.before_showing(self.replica.store.flush_count_of(key)).await?;
        }
        yield_now().await;
        Ok(stats)
    }
}

/// Lets other tasks run. A page of an index that is all in memory never has to wait.
pub async fn yield_now() {
    let mut yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut yielded, true) {
            return std::task::Poll::Ready(());
        }
        context.waker().wake_by_ref();
        std::task::Poll::Pending
    })
    .await;
}
