//! One disk's share of a listing of versions: its two ranges of the index, merged by name.

use std::ops::Range;

use cairn_map::Map;
use cairn_store::{Error, Handle, Key, Stat};

use super::{FOLDED_BATCH, LeftOut};
use crate::ObjectInfo;
use crate::key::{self, KeyCursor, VersionCursor};
use crate::message::{Page, Scan, Skip, VersionScan};

/// Up to `limit` entries of `scan`.
pub(super) async fn page(
    store: &Handle,
    scan: &Scan,
    VersionScan { after, only_current }: VersionScan,
    mut limit: usize,
    mut left_out: Option<&mut LeftOut<'_>>,
) -> Result<Page, Error> {
    let batch = limit.min(FOLDED_BATCH);
    let read = |Range { start, end }: Range<Key>| async move {
        let page = store.scan(start, Some(end), batch).await;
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
        let is_resumed = after.is_some() && null == scan.range.start;
        let is_hidden = |left_out: &&mut &mut LeftOut<'_>| {
            let held = nulls.front().filter(|_| has_null);
            match others.front().filter(|(it, _)| key::null_of(it) == null) {
                Some(newest) => {
                    only_current && has_long_been_hidden(&left_out.node.peek_map(), newest, held)
                }
                // A search for the current version takes a second look at a name that has a tombstone.
                None => !only_current && held.is_some_and(|(_, stat)| stat.object.is_none()),
            }
        };
        if !is_resumed && let Some(left_out) = left_out.as_mut().filter(is_hidden) {
            if left_out.is_enough() {
                // Such a page can only end at an entry.
                limit = page.entries.len() + 1;
            } else {
                left_out.add(&null);
                has_null.then(|| nulls.pop());
                others.skip_to(key::successor(&null));
                continue;
            }
        }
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

/// Whether the `newest` version with an id is a marker, and stands above any `null` one. Both must be
/// from before the floor, so that they are on every member. Newer ones may be failed writes.
fn has_long_been_hidden(map: &Map, newest: &(Key, Stat), null: Option<&(Key, Stat)>) -> bool {
    let position = |(register, stat): &(Key, Stat)| key::position(register, stat);
    let is_settled = |(register, Stat { version, .. }): &(Key, Stat)| {
        let partition = key::partition(map, register).and_then(|id| map.partition(id));
        partition.is_some_and(|it| version.born_in() < it.floor.0) && !version.is_disputed()
    };
    ObjectInfo::of(&newest.1).is_some_and(|it| it.is_marker())
        && is_settled(newest)
        && null.is_none_or(|null| is_settled(null) && position(null) < position(newest))
}
