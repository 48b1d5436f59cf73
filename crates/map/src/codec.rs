//! Maps and deltas as bytes, for the registry.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::format_7::OldMap;
use crate::{Change, Epoch, Map, registry};

/// The first byte of every encoding.
const FORMAT: u8 = 9;
/// Still read. Its changes are the same, and its maps end before five collections and a trail.
const SHORTER_FORMAT: u8 = 8;
/// Still read, by [`crate::format_7`].
const OLD_FORMAT: u8 = 7;

const AMPLE_BYTES_PER_PARTITION: usize = 32;

/// Why bytes from the registry could not be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Undecodable {
    /// Another release wrote them.
    #[error(
        "the map has format {0}, which this program does not know; use the Cairn that wrote it"
    )]
    Format(u8),
    /// They are not what they should be.
    #[error("the registry's copy of the map is corrupt; rebuild the registry from the nodes")]
    Corrupt,
}

impl Map {
    /// As a snapshot.
    pub fn encode(&self) -> Bytes {
        // Growing a buffer of megabytes step by step would touch three times as much memory.
        encode(self, self.partition_count() as usize * AMPLE_BYTES_PER_PARTITION)
    }

    /// From a snapshot.
    pub fn decode(snapshot: &[u8]) -> Result<Self, Undecodable> {
        match snapshot.first() {
            Some(&OLD_FORMAT) => decode::<OldMap>(OLD_FORMAT, snapshot).map(Self::from),
            Some(&SHORTER_FORMAT) => {
                let mut map: Self = decode(SHORTER_FORMAT, &[snapshot, &[0; 7]].concat())?;
                // It does not say which removals came after its rebuild.
                if map.rebuilt_at > Epoch(0) {
                    map.unsure_removals = map.removed_buckets.clone();
                }
                Ok(map)
            }
            _ => decode(FORMAT, snapshot),
        }
    }

    /// Goes on to the next epoch by an encoded delta. False, and nothing changes, if that cannot be
    /// read or does not apply.
    #[must_use]
    pub fn follow(&mut self, delta: &[u8]) -> bool {
        if let Some(skipped) = registry::skipped_by(delta) {
            self.leap(skipped);
            return true;
        }
        self.follows_format_7 = delta.first() == Some(&OLD_FORMAT);
        let format = match delta.first() {
            Some(&earlier @ (OLD_FORMAT | SHORTER_FORMAT)) => earlier,
            _ => FORMAT,
        };
        let applied = decode::<Vec<Change>>(format, delta).is_ok_and(|it| self.apply(&it).is_ok());
        self.follows_format_7 = false;
        if applied && format != FORMAT {
            self.drop_those_heard_from_roll_call();
            // A node that starts from that release's next snapshot has none either.
            self.acceptances = Default::default();
        }
        applied
    }
}

impl Change {
    /// The changes of one epoch, as a delta.
    pub fn encode(changes: &[Self]) -> Bytes {
        encode(&changes, 0)
    }

    /// From a delta. A leap has none.
    pub fn decode(delta: &[u8]) -> Result<Vec<Self>, Undecodable> {
        registry::skipped_by(delta).map_or_else(|| decode(FORMAT, delta), |_| Ok(Vec::new()))
    }
}

fn encode(value: &impl Serialize, expected_bytes: usize) -> Bytes {
    let mut bytes = Vec::with_capacity(expected_bytes);
    bytes.push(FORMAT);
    postcard::to_extend(value, bytes).expect("a vector takes any length").into()
}

fn decode<T: DeserializeOwned>(expected: u8, bytes: &[u8]) -> Result<T, Undecodable> {
    match bytes.split_first() {
        Some((&format, rest)) if format == expected => {
            postcard::from_bytes(rest).map_err(|_| Undecodable::Corrupt)
        }
        Some((&format, _)) => Err(Undecodable::Format(format)),
        None => Err(Undecodable::Corrupt),
    }
}
