//! One disk's share of a listing of versions: its two ranges of the index, merged by name.

use std::collections::VecDeque;
use std::ops::Range;

use cairn_store::{Error, Handle, Key, Stat};

use super::FOLDED_BATCH;
use crate::message::{Page, Scan, Skip, VersionScan};
use crate::{ObjectInfo, VersionId, key};

/// Goes through one range of the index.
struct Cursor<'a> {
    store: &'a Handle,
    batch: usize,
    ready: VecDeque<(Key, Stat)>,
    rest: Range<Key>,
}

impl<'a> Cursor<'a> {
    fn new(store: &'a Handle, rest: Range<Key>, limit: usize) -> Self {
        Self { store, batch: limit.min(FOLDED_BATCH), ready: VecDeque::new(), rest }
    }

    async fn peek(&mut self) -> Result<Option<&Key>, Error> {
        while self.ready.is_empty() && !self.rest.is_empty() {
            let Range { start, end } = self.rest.clone();
            let page = self.store.scan(start, Some(end.clone()), self.batch).await?;
            (self.ready, self.rest.start) = (page.entries.into(), page.next.unwrap_or(end));
        }
        Ok(self.ready.front().map(|(key, _)| key))
    }

    async fn next_below(&mut self, end: &Key) -> Result<Option<(Key, Stat)>, Error> {
        self.peek().await?;
        Ok(self.ready.pop_front_if(|(key, _)| *key < *end))
    }

    fn skip_to(&mut self, start: Key) {
        while self.ready.pop_front_if(|(key, _)| *key < start).is_some() {}
        self.rest.start = start.max(self.rest.start.clone());
    }
}

/// Up to `limit` entries of `scan`.
pub(super) async fn page(
    store: &Handle,
    scan: &Scan,
    VersionScan { after, only_current }: VersionScan,
    limit: usize,
) -> Result<Page, Error> {
    let mut nulls = Cursor::new(store, scan.range.clone(), limit);
    let mut others = Cursor::new(store, key::versions_in(&scan.range), limit);
    if let Some(id) = after {
        nulls.skip_to(key::successor(&scan.range.start));
        if id != VersionId::Null {
            others.skip_to(key::successor(&key::register(&scan.range.start, id)));
        }
    }
    let mut page = Page::default();
    'names: loop {
        let next = [nulls.peek().await?.cloned(), others.peek().await?.map(key::null_of)];
        let Some(null) = next.into_iter().flatten().min() else { break };
        let prefix = scan.folding.as_ref().and_then(|it| it.prefix(&null));
        let end = key::versions_of(&null).end;
        let mut current = None;
        let mut entry = nulls.next_below(&key::successor(&null)).await?;
        if entry.is_none() {
            entry = others.ready.pop_front();
        }
        while let Some((register, stat)) = entry {
            page.entries.push((register.clone(), stat));
            if page.entries.len() == limit {
                page.skips.push((register, Skip::Rest));
                break 'names;
            }
            let position = key::position(&register, &stat);
            current = current.max(ObjectInfo::of(&stat).map(|it| (position, it.is_marker())));
            entry = others.next_below(&end).await?;
            let has_current =
                key::is_version(&register) && current.is_some_and(|(at, _)| at >= position);
            if has_current && entry.is_some() && (only_current || prefix.is_some()) {
                others.skip_to(end);
                page.skips.push((register, Skip::Versions));
                break;
            }
        }
        // One name that shows is enough to suggest that a common prefix exists.
        let shows = current.is_some_and(|(_, is_marker)| !(is_marker && only_current));
        if let Some(beyond) = prefix.filter(|_| shows).map(key::beyond) {
            others.skip_to(key::versions_in(&(null.clone()..beyond.clone())).end);
            nulls.skip_to(beyond);
            page.skips.push((null, Skip::Names));
        }
    }
    page.entries.sort_by(|(one, _), (other, _)| one.cmp(other));
    Ok(page)
}
