//! Going through the versions in this disk's index: by name, and then from the newest down.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cairn_map::{DiskId, Map, Member, PartitionId, PartitionSet, Presence, REPLICAS};
use cairn_store::Key;

use crate::maintenance::Maintenance;
use crate::message::Refusal;
use crate::policy::tuning::INDEX_PAGE_COST;
use crate::{ObjectInfo, key};

const PAGE_ENTRIES: usize = 512;

/// A version, and the key of its name's null version.
pub(super) type Named = (Key, ObjectInfo);

/// It shows only the partitions that its disk proposes for.
pub(super) struct Cursor {
    map: Arc<Map>,
    partitions: Arc<PartitionSet>,
    /// The null versions, and those with ids.
    sides: [Side; 2],
}

#[derive(Default)]
struct Side {
    ready: VecDeque<Named>,
    /// What is yet to be read, in order.
    rest: VecDeque<Range<Key>>,
}

impl Cursor {
    /// Over `names`, which are ranges of null versions, in order and apart.
    pub fn new(map: Arc<Map>, disk: DiskId, names: VecDeque<Range<Key>>) -> Self {
        let held = map.disk(disk).into_iter().flat_map(|it| it.partitions.iter());
        let partitions = Arc::new(held.filter(|&id| proposer_of(&map, id) == Some(disk)).collect());
        let with_ids = names.iter().map(key::versions_in).collect();
        Self {
            map,
            partitions,
            sides: [names, with_ids].map(|rest| Side { rest, ..Side::default() }),
        }
    }

    pub async fn next(&mut self, disk: &Maintenance) -> Result<Option<Named>, Refusal> {
        for Side { ready, rest } in &mut self.sides {
            while ready.is_empty()
                && let Some(Range { start, end }) = rest.pop_front()
            {
                let (map, ours, last) = (self.map.clone(), self.partitions.clone(), end.clone());
                let is_wanted = move |key: &[u8]| {
                    *key < *last && key::partition(&map, key).is_some_and(|id| ours.contains(id))
                };
                disk.node.env.runtime.sleep(INDEX_PAGE_COST).await;
                let page = disk.replica.store.browse(None, start, PAGE_ENTRIES, is_wanted).await?;
                ready.extend(page.entries.into_iter().filter_map(|(register, stat)| {
                    let version_id = key::version_id(&register);
                    Some((
                        key::null_of(&register),
                        ObjectInfo { version_id, ..ObjectInfo::of(&stat)? },
                    ))
                }));
                if let Some(next) = page.next.filter(|it| *it < end) {
                    rest.push_front(next..end);
                }
            }
        }
        let place = |(null, it): &Named| (null.clone(), Reverse(it.position()));
        let sides = self.sides.iter_mut().filter(|it| !it.ready.is_empty());
        Ok(sides.min_by_key(|it| it.ready.front().map(place)).and_then(|it| it.ready.pop_front()))
    }
}

/// A member that is well, if there is one. Partitions differ in which seat they prefer.
fn proposer_of(map: &Map, id: PartitionId) -> Option<DiskId> {
    let members = map.members(id)?;
    let seats = (0..REPLICAS).map(|nth| members.disks[(id.0 as usize + nth) % REPLICAS]);
    let trouble = |it: &Member| (it.presence != Presence::Up, !it.votes, it.behind);
    seats.min_by_key(trouble).map(|it| it.disk)
}
