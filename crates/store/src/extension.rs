//! Room in an object's index entry for what the store knows nothing of.

use std::fmt;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec;

/// A small value of a type that the writer of a key chooses. It goes wherever the object's other
/// [attributes](crate::Attributes) go, and is known even if the object's bytes are lost.
///
/// An empty one takes no room on the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Extension {
    len: u8,
    /// Zeros after the first `len`.
    bytes: [u8; Self::MAX_BYTES],
}

impl Extension {
    /// It is held inline, so that a [`Stat`](crate::Stat) is copied without allocating.
    pub const MAX_BYTES: usize = 41;

    /// Holds `value`, unless that is too long.
    pub fn of<T: Serialize>(value: &T) -> Option<Self> {
        Self::from_bytes(&codec::encode(value))
    }

    /// What it holds, unless it is empty or holds no `T`.
    pub fn get<T: DeserializeOwned>(&self) -> Option<T> {
        codec::decode(self.as_bytes())
    }

    /// Whether it holds nothing.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn from_bytes(value: &[u8]) -> Option<Self> {
        let mut bytes = [0; Self::MAX_BYTES];
        bytes.get_mut(..value.len())?.copy_from_slice(value);
        Some(Self { len: value.len() as u8, bytes })
    }

    fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }
}

impl Default for Extension {
    fn default() -> Self {
        Self { len: 0, bytes: [0; Self::MAX_BYTES] }
    }
}

impl fmt::Debug for Extension {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:02x?}", self.as_bytes())
    }
}

impl Serialize for Extension {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Extension {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // JSON has no bytes to borrow.
        let extension = match deserializer.is_human_readable() {
            true => Self::from_bytes(&Vec::deserialize(deserializer)?),
            false => Self::from_bytes(<&[u8]>::deserialize(deserializer)?),
        };
        extension.ok_or_else(|| D::Error::custom("an extension is too long"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_a_value_up_to_its_limit_and_a_longer_one_is_neither_made_nor_read() {
        // Each has a byte for its length.
        let [most, more] = [1, 0].map(|less| vec![7_u8; Extension::MAX_BYTES - less]);
        let full = Extension::of(&most).unwrap();
        assert_eq!(codec::decode::<Extension>(&codec::encode(&full)).unwrap().get(), Some(most));
        assert_eq!(Extension::of(&more), None);
        assert_eq!(codec::decode::<Extension>(&codec::encode(&codec::encode(&more))), None);
        assert_eq!(Extension::default().get::<u64>(), None);
    }
}
