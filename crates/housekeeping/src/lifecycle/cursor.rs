//! Going through the versions in this disk's index: by name, and then from the newest down.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cairn_map::{DiskId, Map, Member, PartitionId, PartitionSet, Presence, REPLICAS};
use cairn_store::{Key, Stat};

use crate::Housekeeping;
use crate::ObjectInfo;
use crate::key::{self, KeyCursor, VersionCursor};
use crate::message::Refusal;
use crate::policy::tuning::INDEX_PAGE_COST;

const PAGE_ENTRIES: usize = 512;

/// A version, and the key of its name's null version.
pub type Named = (Key, ObjectInfo);

/// It shows only the partitions that its disk proposes for.
pub struct Cursor {
    map: Arc<Map>,
    partitions: Arc<PartitionSet>,
    nulls: KeyCursor,
    with_ids: VersionCursor,
    /// The ranges that come after theirs.
    names: VecDeque<Range<Key>>,
}

impl Cursor {
    /// Over `names`, which are ranges of null versions, in order and apart.
    pub fn new(map: Arc<Map>, disk: DiskId, names: VecDeque<Range<Key>>) -> Self {
        let held = map.disk(disk).into_iter().flat_map(|it| it.partitions.iter());
        let partitions = Arc::new(held.filter(|&id| proposer_of(&map, id) == Some(disk)).collect());
        let (nulls, with_ids) = Default::default();
        Self { map, partitions, nulls, with_ids, names }
    }

    /// Frees its pages, which are read again when they are needed.
    pub fn unread(&mut self) {
        self.nulls.unread();
        self.with_ids.unread();
    }

    pub async fn next(&mut self, disk: &Housekeeping) -> Result<Option<Named>, Refusal> {
        let Self { map, partitions, nulls, with_ids, names } = self;
        let read = |Range { start, end }: Range<Key>| {
            let (map, ours) = (map.clone(), partitions.clone());
            let is_wanted = move |key: &[u8]| {
                *key < *end && key::partition(&map, key).is_some_and(|id| ours.contains(id))
            };
            async move {
                disk.node.env.runtime.sleep(INDEX_PAGE_COST).await;
                let mut page =
                    disk.replica.store.browse(None, start, PAGE_ENTRIES, is_wanted).await?;
                page.entries.retain(|(_, stat)| ObjectInfo::of(stat).is_some());
                Ok::<_, Refusal>((page.entries, page.next))
            }
        };
        let place = |(it, stat): &(Key, Stat)| (key::null_of(it), Reverse(key::position(it, stat)));
        let entry = loop {
            nulls.fill(&read).await?;
            with_ids.fill(&read).await?;
            match (nulls.front(), with_ids.front()) {
                (Some(null), Some(other)) if place(other) < place(null) => break with_ids.pop(),
                (Some(_), _) => break nulls.pop(),
                (None, Some(_)) => break with_ids.pop(),
                (None, None) => {}
            }
            let Some(next) = names.pop_front() else { break None };
            (*nulls, *with_ids) = (KeyCursor::new(next.clone()), VersionCursor::new(next));
        };
        Ok(entry.and_then(|(register, stat)| {
            let version_id = key::version_id(&register);
            Some((key::null_of(&register), ObjectInfo { version_id, ..ObjectInfo::of(&stat)? }))
        }))
    }
}

/// A member that is well, if there is one. Partitions differ in which seat they prefer.
fn proposer_of(map: &Map, id: PartitionId) -> Option<DiskId> {
    let members = map.members(id)?;
    let seats = (0..REPLICAS).map(|nth| members.disks[(id.0 as usize + nth) % REPLICAS]);
    let trouble = |it: &Member| (it.presence != Presence::Up, !it.votes, it.behind);
    seats.min_by_key(trouble).map(|it| it.disk)
}
