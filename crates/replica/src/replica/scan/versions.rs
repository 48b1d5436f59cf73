//! One disk's share of a listing of versions: its two ranges of the index, merged by name.

use std::ops::Range;

use cairn_store::{Error, Handle, Key};

use super::FOLDED_BATCH;
use crate::ObjectInfo;
use crate::key::{self, KeyCursor, VersionCursor};
use crate::message::{Page, Scan, Skip, VersionScan};

/// Up to `limit` entries of `scan`.
pub async fn page(
    store: &Handle,
    scan: &Scan,
    VersionScan { after, only_current }: VersionScan,
    limit: usize,
) -> Result<Page, Error> {
    let read = |Range { start, end }: Range<Key>| async move {
        let page = store.scan(start, Some(end), limit.min(FOLDED_BATCH)).await;
        page.map(|it| (it.entries, it.next))
    };
    let mut nulls = KeyCursor::new(scan.range.clone());
    let mut others = VersionCursor::beneath(scan.range.clone(), after.unwrap_or_default());
    if after.is_some() {
        nulls.skip_to(key::successor(&scan.range.start));
    }
    let mut page = Page::default();
    'names: loop {
        nulls.fill(&read).await?;
        others.fill(&read).await?;
        let next = [nulls.front(), others.front()].into_iter().flatten();
        let Some(null) = next.map(|(it, _)| key::null_of(it)).min() else { break };
        let prefix = scan.folding.as_ref().and_then(|it| it.prefix(&null));
        let mut current = None;
        let has_null = nulls.front().is_some_and(|(it, _)| *it == null);
        let mut entry = if has_null { nulls.pop() } else { others.pop() };
        while let Some((register, stat)) = entry {
            page.entries.push((register.clone(), stat));
            if page.entries.len() == limit {
                page.skips.push((register, Skip::Rest));
                break 'names;
            }
            let position = key::position(&register, &stat);
            current = current.max(ObjectInfo::of(&stat).map(|it| (position, it.is_marker())));
            others.fill(&read).await?;
            let has_more = others.front().is_some_and(|(it, _)| key::null_of(it) == null);
            entry = has_more.then(|| others.pop()).flatten();
            let has_current =
                key::is_version(&register) && current.is_some_and(|(at, _)| at >= position);
            if has_current && entry.is_some() && (only_current || prefix.is_some()) {
                others.skip_to(key::successor(&null));
                page.skips.push((register, Skip::Versions));
                break;
            }
        }
        // One name that shows is enough to suggest that a common prefix exists.
        let shows = current.is_some_and(|(_, is_marker)| !(is_marker && only_current));
        if let Some(beyond) = prefix.filter(|_| shows).map(key::beyond) {
            others.skip_to(beyond.clone());
            nulls.skip_to(beyond);
            page.skips.push((null, Skip::Names));
        }
    }
    page.entries.sort_by(|(one, _), (other, _)| one.cmp(other));
    Ok(page)
}
