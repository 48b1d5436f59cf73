//! Asking only some disks for more, where a bucket's keys are grouped.
//!
//! Every disk is first asked for an even share of a page. But the next thousand keys of a grouped
//! bucket are on a few disks, which stop early, and a new round would ask all the others again.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::{DiskId, REPLICAS};
use cairn_store::Key;
use futures::StreamExt;

use super::{Pass, lanes_in};
use crate::message::{Page, Reply, Scan, Skip, VersionScan};
use crate::{Node, key};

/// For each key that is wanted, the pages grow by at most so many entries.
pub(in crate::coordinator) const ENTRIES_PER_KEY: usize = 4 * REPLICAS;
/// So many disks are asked at first, and so many times more whenever those were too few.
const FIRST_DISKS: usize = 4 * REPLICAS;
const GROWTH: usize = 3;

/// Where a page ends, in the order in which disks scan.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Stop {
    /// The first name that it may not have all of.
    name: Key,
    /// In a scan of versions, the last register that it has.
    after: Option<Key>,
}

impl Stop {
    fn of(page: &Page) -> Option<Self> {
        match page.skips.last() {
            Some((last, Skip::Rest)) => {
                Some(Self { name: key::null_of(last), after: Some(last.clone()) })
            }
            _ => Some(Self { name: page.next.clone()?, after: None }),
        }
    }

    /// The part of `scan` from here to `end`.
    fn scan_to(&self, end: Option<&Self>, scan: &Scan, limit: usize) -> Scan {
        let end = match end {
            Some(Self { name, after: Some(_) }) => key::successor(name),
            Some(Self { name, after: None }) => name.clone(),
            None => scan.range.end.clone(),
        };
        let after = self.after.as_ref().map(|it| key::version_id(it));
        let versions = scan.versions.map(|it| VersionScan { after, ..it });
        Scan { range: self.name.clone()..end, limit, folding: scan.folding.clone(), versions }
    }
}

/// Adds what a disk has given from its page's stop to `end`.
fn extend(page: &mut Page, mut more: Page, end: Option<&Stop>) {
    match end.filter(|_| Stop::of(&more).is_none()).cloned() {
        Some(Stop { after: Some(last), .. }) => more.skips.push((last, Skip::Rest)),
        Some(Stop { name, after: None }) => more.next = Some(name),
        None => {}
    }
    page.skips.pop_if(|(_, skip)| *skip == Skip::Rest);
    if more.lacks_hidden() {
        page.skips.insert(0, more.skips.remove(0));
    }
    page.next = more.next;
    page.skips.extend(more.skips);
    page.entries.extend(more.entries);
    page.entries.sort_by(|(one, _), (other, _)| one.cmp(other));
}

impl Pass {
    /// Has the disks that stopped first go on, until about `wanted` keys are fully scanned. It ends at
    /// the first trouble, as the pages are sound at any length.
    pub async fn lengthen(&mut self, node: &Arc<Node>, scan: &Scan, wanted: usize) -> Option<()> {
        // The next keys are on the disks of one folder at the least, which may end at once.
        let lanes = usize::from(lanes_in(&scan.range.start)?);
        let mut count = FIRST_DISKS.max(2 * REPLICAS * lanes);
        let mut room = wanted * ENTRIES_PER_KEY;
        let mut filled = None::<BTreeSet<DiskId>>;
        loop {
            let stops = self.pages.iter().filter_map(|(&id, page)| Some((Stop::of(page)?, id)));
            let mut stops = Vec::from_iter(stops);
            stops.sort_unstable();
            let (first, first_disk) = stops.first()?;
            let missing = wanted.checked_sub(self.entries_before(&first.name) / REPLICAS)?;
            if filled.is_some_and(|it| !it.contains(first_disk)) {
                count = (count * GROWTH).min(self.pages.len());
            }
            // What lies beyond the first stop that stays would be thrown away.
            let last = &stops[count.min(stops.len()) - 1].0;
            let (asked, staying) = stops.split_at(stops.partition_point(|(stop, _)| stop <= last));
            let end = staying.first().map(|(stop, _)| stop);
            let limit = Some(missing.min(room / asked.len())).filter(|&it| it > 0)?;

            tracing::trace!(path = "pages-lengthened");
            let request =
                |(stop, id): &(Stop, _)| self.request(*id, *id, stop.scan_to(end, scan, limit));
            let answers =
                node.call_all(Vec::from_iter(asked.iter().map(request))).collect::<Vec<_>>();
            let mut full = BTreeSet::new();
            for (id, answer) in node.env.runtime.within(node.config.behind_after, answers).await? {
                let (Ok(Reply::Page(more)), page) = (answer, self.pages.get_mut(&id)?) else {
                    return None;
                };
                // A page names one map, by which the partitions that changed epoch are found.
                (more.finished_at == page.finished_at).then_some(())?;
                room = room.saturating_sub(more.entries.len());
                full.extend(Stop::of(&more).map(|_| id));
                extend(page, more, end);
            }
            filled = Some(full);
        }
    }

    /// About how many entries the pages have of the names before that of the key `name`.
    fn entries_before(&self, name: &Key) -> usize {
        let is_before = |key: &Key| key.get(key::HEAD_BYTES..) < name.get(key::HEAD_BYTES..);
        self.pages.values().flat_map(|page| &page.entries).filter(|(key, _)| is_before(key)).count()
    }
}
