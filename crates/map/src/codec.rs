//! Maps and deltas as bytes, for the registry.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::compat::changes_9::Change9;
use crate::compat::format_7::Map7;
use crate::compat::format_9::Map9;
use crate::format::Format;
use crate::level::LevelState;
use crate::{
    BucketId, Change, Checksum, ClusterId, Level, Map, Refusal, Setting, Undecodable, registry,
};

const AMPLE_BYTES_PER_PARTITION: usize = 32;

/// How a snapshot begins, in format 10 and in every later one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct SnapshotHeader {
    level: LevelState,
    /// Whose map it is.
    pub cluster: ClusterId,
}

/// How a delta begins, in format 10 and in every later one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeltaHeader {
    /// That of the map to which it leads.
    pub level: Level,
    /// Likewise, unless it was [made without a map](Change::encode).
    pub checksum: Option<Checksum>,
}

impl SnapshotHeader {
    /// `None` if it is of an earlier format.
    pub fn of(snapshot: &[u8]) -> Option<Self> {
        header(snapshot)
    }

    /// What a node must know in order to read the rest.
    pub fn level(&self) -> Level {
        self.level.level
    }
}

impl DeltaHeader {
    /// `None` if it is a leap, or of an earlier format.
    pub fn of(delta: &[u8]) -> Option<Self> {
        header(delta).filter(|_| registry::skipped_by(delta).is_none())
    }
}

fn header<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (_, body) = bytes.split_first().filter(|&(&format, _)| format >= Format::V10 as u8)?;
    postcard::from_bytes(body).ok()
}

impl Map {
    /// As a snapshot.
    pub fn encode(&self) -> Bytes {
        // Growing a buffer of megabytes step by step would touch three times as much memory.
        let expected_bytes = self.partition_count() as usize * AMPLE_BYTES_PER_PARTITION;
        let added = self.buckets().flat_map(|it| it.settings.added().map(|added| (it.id, added)));
        let settings = Vec::from_iter(added);
        match self.additions.is_empty() && settings.is_empty() {
            true => encode(self, expected_bytes),
            false => encode(&(self, &self.additions, settings), expected_bytes),
        }
    }

    /// With what follows it in a snapshot.
    fn with_additions(mut self, rest: &[u8]) -> Result<Self, Undecodable> {
        let settings: Vec<(BucketId, Setting)>;
        (self.additions, settings) = decode(rest)?;
        if self.additions.is_empty() && settings.is_empty() {
            return Err(Undecodable::Corrupt);
        }
        for (id, setting) in settings {
            let bucket = self.buckets.get_mut(&id).ok_or(Undecodable::Corrupt)?;
            Arc::make_mut(bucket).settings.replace(setting);
        }
        Ok(self)
    }

    /// Fails if this build cannot read the format of `snapshot`.
    pub fn check_format(snapshot: &[u8]) -> Result<(), Undecodable> {
        split_format(snapshot).map(drop)
    }

    /// From a snapshot.
    pub fn decode(snapshot: &[u8]) -> Result<Self, Undecodable> {
        match split_format(snapshot)? {
            (Format::V7, body) => decode::<Map7>(body).map(Self::from),
            (Format::V9, body) => decode::<Map9>(body).map(Self::from),
            (Format::V10, body) => match postcard::take_from_bytes::<Self>(body) {
                Ok((map, [])) => Ok(map),
                Ok((map, rest)) => map.with_additions(rest),
                Err(_) => Err(Undecodable::Corrupt),
            },
        }
    }

    /// The delta that makes `changes` to this map, whose checksum is given.
    pub fn delta(&self, checksum: Checksum, changes: &[Change]) -> Result<Bytes, Refusal> {
        let mut next = self.clone();
        next.apply(changes)?;
        let checksum = Some(checksum.updated(self, &next));
        Ok(encode(&(DeltaHeader { level: next.level(), checksum }, changes), 0))
    }

    /// Goes on to the next epoch by an encoded delta. False, and nothing changes, if that cannot be
    /// read or does not apply. Its [header](DeltaHeader) is for the caller to check.
    #[must_use]
    pub fn follow(&mut self, delta: &[u8]) -> bool {
        if let Some(skipped) = registry::skipped_by(delta) {
            self.leap(skipped);
            return true;
        }
        let Ok((format, changes)) = decode_changes(delta) else { return false };
        self.rules = format;
        let applied = self.apply(&changes).is_ok();
        self.rules = Format::default();
        if applied && format == Format::V7 {
            self.drop_those_heard_from_roll_call();
            // A node that starts from that release's next snapshot has none either.
            self.acceptances = Default::default();
        }
        applied
    }
}

impl Change {
    /// The changes of one epoch, as a delta whose result nobody can check. Nodes append only what
    /// [`Map::delta`] gives.
    pub fn encode(changes: &[Self]) -> Bytes {
        encode(&(DeltaHeader { level: Level::FIRST, checksum: None }, changes), 0)
    }

    /// From a delta. A leap has none.
    pub fn decode(delta: &[u8]) -> Result<Vec<Self>, Undecodable> {
        match registry::skipped_by(delta) {
            Some(_) => Ok(Vec::new()),
            None => decode_changes(delta).map(|(_, changes)| changes),
        }
    }
}

fn encode(value: &impl Serialize, expected_bytes: usize) -> Bytes {
    let mut bytes = Vec::with_capacity(expected_bytes);
    bytes.push(Format::default() as u8);
    postcard::to_extend(value, bytes).expect("a vector takes any length").into()
}

fn decode_changes(delta: &[u8]) -> Result<(Format, Vec<Change>), Undecodable> {
    let (format, body) = split_format(delta)?;
    let changes = match format {
        Format::V7 | Format::V9 => {
            decode::<Vec<Change9>>(body)?.into_iter().map(Change::from).collect()
        }
        Format::V10 => decode::<(DeltaHeader, _)>(body)?.1,
    };
    Ok((format, changes))
}

fn split_format(bytes: &[u8]) -> Result<(Format, &[u8]), Undecodable> {
    let (&number, body) = bytes.split_first().ok_or(Undecodable::Corrupt)?;
    let known = [Format::V7, Format::V9, Format::V10].into_iter().find(|&it| it as u8 == number);
    let unknown = if number == 3 { Undecodable::FirstRelease } else { Undecodable::Format(number) };
    Ok((known.ok_or(unknown)?, body))
}

/// Bytes that are left over would be lost, so they are refused.
fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Undecodable> {
    match postcard::take_from_bytes(body) {
        Ok((value, [])) => Ok(value),
        _ => Err(Undecodable::Corrupt),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maps_and_deltas_have_the_bytes_of_their_samples() {
        let map = Map::blank();
        let delta = map.delta(Checksum::of(&map), &[Change::Ratify { through: map.epoch() }]);
        cairn_samples::Samples::default()
            .of::<Map>()
            .of::<DeltaHeader>()
            .of::<Change>()
            .of::<Refusal>()
            .of::<registry::Call>()
            .of::<Result<registry::Answer, registry::Error>>()
            .of::<registry::State>()
            .of::<(crate::additions::Additions, Vec<(BucketId, Setting)>)>()
            .with("a whole map", map.encode())
            .with("a whole delta", delta.unwrap())
            .with("a leap", registry::leap(7))
            .check("map");
    }

    #[test]
    fn a_snapshot_says_which_disks_an_operator_has_given_up() {
        let (mut map, disk) = (Map::new(ClusterId(7), (2, 3)), crate::DiskId(1));
        let (name, zone, address, path) = Default::default();
        let add = Change::AddDisk { node: crate::NodeId(1), path, capacity_bytes: 1 };
        map.apply(&[Change::PutNode { name, zone, address }, add]).unwrap();
        let opened_at = crate::Epoch(0);
        let set = |presence| Change::SetPresence { disk, opened_at, presence };
        let [up, given_up] = [crate::Presence::Up, crate::Presence::GivenUp].map(set);
        let changes = [given_up.clone(), Change::ReleaseDisk { disk, opened_at }, up, given_up];
        let is_released = changes.map(|change| {
            map.apply(&[change]).unwrap();
            assert_eq!(Map::decode(&map.encode()).as_ref(), Ok(&map));
            map.is_released(map.seated(disk))
        });
        assert_eq!(is_released, [false, true, false, false]);
    }

    #[test]
    fn the_level_is_read_even_of_a_format_that_is_unknown() {
        let map = Map::new(ClusterId(7), (2, 3)).starting_at(Level(9));
        let of_a_later_release = |bytes: Bytes| [&[42], &bytes[1..], b"and more"].concat();
        let header = SnapshotHeader::of(&of_a_later_release(map.encode())).unwrap();
        assert_eq!((header.level(), header.cluster), (Level(9), ClusterId(7)));
        let delta = of_a_later_release(map.delta(Checksum::of(&map), &[]).unwrap());
        assert_eq!(DeltaHeader::of(&delta).map(|it| it.level), Some(Level(9)));
        assert_eq!(DeltaHeader::of(&registry::leap(7)), None);
    }
}
