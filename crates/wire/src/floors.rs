//! The floors that a disk has settled, apart from any map.

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{Epoch, Map, PartitionId};
use cairn_store::Version;
use serde::{Deserialize, Serialize};

use crate::key::{self, Kind, Parsed};

/// The floors of some partitions, which may have split further than in the map.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Floors {
    pub partition_count: u32,
    pub floors: BTreeMap<PartitionId, Epoch>,
    /// Those that are only an upper bound. They put values in dispute, and show no disk to be settled.
    pub presumed: BTreeSet<PartitionId>,
}

impl Floors {
    /// The partitions of `map` that they are of, or of a piece of.
    pub fn partitions(&self, map: &Map) -> BTreeSet<PartitionId> {
        self.floors.keys().map(|&id| whole_of(map, id)).collect()
    }

    /// Those that lie in the `wanted` partitions of `map`.
    pub fn within(&self, map: &Map, wanted: impl Fn(PartitionId) -> bool) -> Self {
        let floors = self.floors.iter().filter(|(id, _)| wanted(whole_of(map, **id)));
        Self { floors: floors.map(|(&id, &floor)| (id, floor)).collect(), ..self.clone() }
    }

    /// Whether this is a write from below its floor, and of a kind that can be disputed.
    pub fn cover(&self, map: &Map, key: &[u8], version: Version) -> bool {
        let floor = piece_of(map, self.partition_count, key).and_then(|id| self.floors.get(&id));
        floor.is_some_and(|floor| version.born_in() < floor.0)
    }
}

/// Whether a disk may have settled a floor above this write that `map` lacks.
pub fn may_be_below_forgotten_floor(map: &Map, key: &[u8], version: Version) -> bool {
    key::partition(map, key).is_some_and(|id| version.born_in() < map.forgotten_floors_end(id).0)
}

/// A half of a partition keeps the low bits of its number.
pub fn whole_of(map: &Map, piece: PartitionId) -> PartitionId {
    PartitionId(piece.0 % map.partition_count().max(1))
}

/// Which of `count` partitions has `key`, if that is of a kind which can be disputed.
pub fn piece_of(map: &Map, count: u32, key: &[u8]) -> Option<PartitionId> {
    let key = Parsed::of(key).filter(|_| key::can_be_disputed(key))?;
    key.partition(map.partitioner().split_to(count))
}

/// Unlike `{:?}`, this leaves combining marks alone, so that the name can be copied into a command.
fn quoted(name: &str) -> String {
    let escape = |it: char| match it.is_control() || matches!(it, '"' | '\\') {
        true => it.escape_debug().to_string(),
        false => it.to_string(),
    };
    format!("\"{}\"", String::from_iter(name.chars().map(escape)))
}

/// What to tell an operator when a copy of `key` becomes disputed. Another disk may have a later
/// write, or a client may make one, so only a read can say whether anything is to be done.
pub fn dispute_notice(map: &Map, key: &[u8]) -> String {
    let id = key::version_id(key);
    let Some(key) = Parsed::of(key) else { return "a copy of a record is disputed".into() };
    let name = quoted(&String::from_utf8_lossy(key.name));
    let place = match map.bucket(key.bucket) {
        Some(bucket) => format!("{name} in bucket {:?}", bucket.name),
        None => format!("{name} in the bucket with id {}", key.bucket.0),
    };
    match (key.kind, key.upload()) {
        (Kind::Object, _) => format!(
            "a copy of object {place} is disputed, but the object may be current; act only if a \
             plain get of it answers PossiblyStale when no partition is in doubt"
        ),
        (Kind::Version, _) => format!(
            "a copy of version {id} of {place} is disputed, as it may have been deleted, or its \
             put may have failed; act only \
             if a get of that version answers PossiblyStale when no partition is in doubt"
        ),
        (Kind::Upload, Some(id)) => format!(
            "a copy of upload {id} of {place} is disputed; abort the upload only if listing its \
             parts answers PossiblyStale when no partition is in doubt, and leave the object alone"
        ),
        (Kind::Upload, None)
        | (Kind::Part | Kind::Salvage | Kind::Spare | Kind::Tags, _)
        | (Kind::Claim | Kind::Scrap | Kind::PartScrap, _) => {
            format!("a record that is kept beside {place} is disputed; nothing need be done")
        }
    }
}
