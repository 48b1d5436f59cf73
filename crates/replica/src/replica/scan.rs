//! One disk's share of a listing.

pub mod versions;

use cairn_store::{Error, Handle, Key};

use super::Handler;
use crate::message::{Page, Refusal, Reply, Response, Scan, Skip};
use crate::{Instant, Node, key};

/// How many entries to take from the index at a time when most may be skipped.
const FOLDED_BATCH: usize = 64;

/// A page ends once it has left out so many names for each entry that it may have.
const LEFT_OUT_PER_ENTRY: usize = 16;
/// Or once that has taken one part in so many of the time after which its disk counts as a straggler.
const TIME_SHARE: u32 = 8;

/// What becomes of the names that show no object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Hidden {
    /// They are in the page.
    Shown,
    /// They are not.
    LeftOut,
}

/// The names that a page has left out.
struct LeftOut<'a> {
    node: &'a Node,
    first: Option<Key>,
    /// About how many.
    count: usize,
    most: usize,
    deadline: Instant,
}

impl<'a> LeftOut<'a> {
    fn new(node: &'a Node, limit: usize) -> Self {
        let deadline = node.now() + node.config.behind_after / TIME_SHARE;
        Self { node, first: None, count: 0, most: limit * LEFT_OUT_PER_ENTRY, deadline }
    }

    fn add(&mut self, name: &Key) {
        self.first.get_or_insert_with(|| name.clone());
        self.count += 1;
    }

    /// Whether the page should end.
    fn is_enough(&self) -> bool {
        self.count >= self.most || (self.count > 0 && self.node.now() >= self.deadline)
    }
}

impl Handler<'_> {
    /// A scan spans partitions, so it is fenced by the whole map: it starts in the caller's epoch
    /// or later and says in which it ended, and the caller checks that nothing changed between.
    pub async fn scan(&self, scan: Scan, hidden: Hidden) -> Response {
        self.catch_up(self.target.basis.epoch).await?;
        let (store, limit) = (&self.replica.store, scan.limit.clamp(1, Scan::MAX_ENTRIES));
        if key::is_in_closing_bucket(&self.node.peek_map(), &scan.range.start) {
            // Whether the bucket may go depends on this answer: it must show every write let in.
            self.replica.drain().await?;
        }
        let mut left_out = (hidden == Hidden::LeftOut).then(|| LeftOut::new(self.node, limit));
        let mut page = match scan.versions {
            Some(wanted) => {
                Box::pin(versions::page(store, &scan, wanted, limit, left_out.as_mut())).await?
            }
            None => page(store, scan, limit, left_out.as_mut()).await?,
        };
        page.skips.splice(..0, left_out.and_then(|it| Some((it.first?, Skip::Hidden))));
        self.replica.gate.before_showing(store.flush_count()).await?;
        let map = self.node.peek_map();
        page.finished_at = map.landmark(map.epoch());
        map.has_passed(self.target.basis).then_some(Reply::Page(page)).ok_or(Refusal::Unreachable)
    }
}

/// Up to `limit` entries of `scan`.
async fn page(
    store: &Handle,
    scan: Scan,
    limit: usize,
    mut left_out: Option<&mut LeftOut<'_>>,
) -> Result<Page, Error> {
    let mut page = Page { next: Some(scan.range.start), ..Page::default() };
    while page.entries.len() < limit
        && !left_out.as_ref().is_some_and(|it| it.is_enough())
        && let Some(start) = page.next.take()
    {
        let room = limit - page.entries.len();
        let may_skip_most =
            scan.folding.is_some() || (left_out.is_some() && page.entries.is_empty());
        let batch = if may_skip_most { room.min(FOLDED_BATCH) } else { room };
        // Only the first tombstone needs to be seen.
        let mut found = match left_out.as_mut().filter(|it| it.count > 0) {
            Some(left_out) => {
                let batch =
                    if scan.folding.is_some() { left_out.count.clamp(batch, limit) } else { limit };
                let found = store
                    .scan_past_tombstones(start.clone()..scan.range.end.clone(), batch)
                    .await?;
                left_out.count += batch - found.entries.len();
                found
            }
            None => store.scan(start.clone(), Some(scan.range.end.clone()), batch).await?,
        };
        let mut wanted = start;
        for (key, stat) in found.entries {
            if key < wanted {
                continue;
            } else if page.entries.len() == limit {
                found.next = Some(key);
                break;
            } else if let Some(left_out) = left_out.as_mut().filter(|_| stat.object.is_none()) {
                left_out.add(&key);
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
