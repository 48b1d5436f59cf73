//! Maps and deltas as bytes, for the registry.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Change, Map};

/// The first byte of every encoding.
const FORMAT: u8 = 3;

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
        encode(self)
    }

    /// From a snapshot.
    pub fn decode(snapshot: &[u8]) -> Result<Self, Undecodable> {
        decode(snapshot)
    }
}

impl Change {
    /// The changes of one epoch, as a delta.
    pub fn encode(changes: &[Self]) -> Bytes {
        encode(&changes)
    }

    /// From a delta.
    pub fn decode(delta: &[u8]) -> Result<Vec<Self>, Undecodable> {
        decode(delta)
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![FORMAT]).expect("a vector takes any length").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Undecodable> {
    match bytes.split_first() {
        Some((&FORMAT, rest)) => postcard::from_bytes(rest).map_err(|_| Undecodable::Corrupt),
        Some((&format, _)) => Err(Undecodable::Format(format)),
        None => Err(Undecodable::Corrupt),
    }
}
