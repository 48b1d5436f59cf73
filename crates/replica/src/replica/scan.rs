//! One disk's share of a listing.

pub mod versions;

use cairn_store::{Error, Handle};

use super::Handler;
use crate::key;
use crate::message::{Page, Refusal, Reply, Response, Scan};

/// How many entries to take from the index at a time when most may be skipped.
const FOLDED_BATCH: usize = 64;

impl Handler<'_> {
    /// A scan spans partitions, so it is fenced by the whole map: it starts in the caller's epoch
    /// or later and says in which it ended, and the caller checks that nothing changed between.
    pub async fn scan(&self, scan: Scan) -> Response {
        self.catch_up(self.target.basis.epoch).await?;
        let (store, limit) = (&self.replica.store, scan.limit.clamp(1, Scan::MAX_ENTRIES));
        if key::is_in_closing_bucket(&self.node.peek_map(), &scan.range.start) {
            // Whether the bucket may go depends on this answer: it must show every write let in.
            self.replica.drain().await?;
        }
        let mut page = match scan.versions {
            Some(wanted) => Box::pin(versions::page(store, &scan, wanted, limit)).await?,
            None => page(store, scan, limit).await?,
        };
        self.replica.gate.before_showing(store.flush_count()).await?;
        let map = self.node.peek_map();
        page.finished_at = map.landmark(map.epoch());
        map.has_passed(self.target.basis).then_some(Reply::Page(page)).ok_or(Refusal::Unreachable)
    }
}

/// Up to `limit` entries of `scan`.
async fn page(store: &Handle, scan: Scan, limit: usize) -> Result<Page, Error> {
    let mut page = Page { next: Some(scan.range.start), ..Page::default() };
    while page.entries.len() < limit
        && let Some(start) = page.next.take()
    {
        let room = limit - page.entries.len();
        let batch = if scan.folding.is_some() { room.min(FOLDED_BATCH) } else { room };
        let found = store.scan(start.clone(), Some(scan.range.end.clone()), batch).await?;
        let mut wanted = start;
        for (key, stat) in found.entries {
            if key < wanted {
                continue;
            }
            // One object is enough to suggest that a common prefix exists.
            let folding = scan.folding.as_ref().filter(|_| stat.object.is_some());
            if let Some(prefix) = folding.and_then(|folding| folding.prefix(&key)) {
                wanted = key::beyond(prefix);
            }
            page.entries.push((key, stat));
        }
        page.next = found.next.map(|next| next.max(wanted)).filter(|next| *next < scan.range.end);
    }
    Ok(page)
}
