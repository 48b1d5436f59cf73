//! The master keys that a node has, and keys that are locked with one of them.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Key, Wrapped};

const FORMAT: u8 = 1;

/// Names a master key, and tells nothing of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MasterId(pub [u8; 8]);

impl fmt::Display for MasterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "master key {}", hex::encode(self.0))
    }
}

/// A key that is wrapped by a master key, and says by which.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Locked {
    /// The one that opens it.
    pub master: MasterId,
    wrapped: Wrapped,
}

impl Locked {
    /// As it is stored: a byte for the format, the master key's id, and the wrapped key.
    pub fn encode(&self) -> Bytes {
        [&[FORMAT][..], &self.master.0, self.wrapped.as_bytes()].concat().into()
    }

    /// The reverse.
    pub fn decode(bytes: &[u8]) -> Result<Self, UnlockError> {
        let read = || {
            let (&master, wrapped) = bytes.strip_prefix(&[FORMAT])?.split_first_chunk()?;
            Some(Self { master: MasterId(master), wrapped: Wrapped::from_bytes(wrapped)? })
        };
        read().ok_or(UnlockError::Unreadable)
    }
}

/// Why a locked key cannot be had.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UnlockError {
    /// The ring lacks this one.
    #[error("this node lacks {0}; put that back in its `master_key_file`")]
    Lacks(MasterId),
    /// It is not what a ring has locked.
    #[error("a stored key is damaged, or of a newer format")]
    Unreadable,
}

/// Why some text is no ring. Neither repeats any of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RingError {
    /// It has no line with a key.
    #[error("there is no key; `openssl rand -hex 32` makes one")]
    Empty,
    /// This line, counted from one, is something else.
    #[error("line {0} is not 64 hexadecimal digits, as `openssl rand -hex 32` gives")]
    Malformed(usize),
}

/// Master keys, in the order of their file.
#[derive(Clone, Default)]
pub struct KeyRing(Vec<(MasterId, Key)>);

impl KeyRing {
    /// The first is the one that the operator wants used.
    pub fn ids(&self) -> impl Iterator<Item = MasterId> {
        self.0.iter().map(|(id, _)| *id)
    }

    /// Adds at its end those of `other` that it lacks.
    pub fn extend(&mut self, other: &Self) {
        for (id, key) in &other.0 {
            if self.master(*id).is_err() {
                self.0.push((*id, key.clone()));
            }
        }
    }

    /// Wraps `key` with one of them.
    pub fn lock(&self, master: MasterId, key: &Key) -> Result<Locked, UnlockError> {
        Ok(Locked { master, wrapped: self.master(master)?.wrap(key) })
    }

    /// The key in the [bytes](Locked::encode) of a locked one.
    pub fn unlock(&self, stored: &[u8]) -> Result<Key, UnlockError> {
        let Locked { master, wrapped } = Locked::decode(stored)?;
        self.master(master)?.unwrap(&wrapped).ok_or(UnlockError::Unreadable)
    }

    fn master(&self, id: MasterId) -> Result<&Key, UnlockError> {
        self.0.iter().find(|it| it.0 == id).map(|it| &it.1).ok_or(UnlockError::Lacks(id))
    }
}

/// One key a line, in hexadecimal. A `#` begins a comment.
impl FromStr for KeyRing {
    type Err = RingError;

    fn from_str(text: &str) -> Result<Self, RingError> {
        let mut masters = Vec::new();
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let digits = line.split('#').next().unwrap_or_default().trim();
            if !digits.is_empty() {
                let bytes = hex::decode(digits).ok().map(Zeroizing::new);
                let key = bytes.and_then(|it| Key::from_bytes(&it));
                let key = key.ok_or(RingError::Malformed(number))?;
                let id = *key.digest(b"id").first_chunk().expect("a digest is longer");
                masters.push((MasterId(id), key));
            }
        }
        if masters.is_empty() { Err(RingError::Empty) } else { Ok(Self(masters)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ring(bytes: &[u8]) -> KeyRing {
        String::from_iter(bytes.iter().map(|&it| hex::encode([it; 32]) + "\n")).parse().unwrap()
    }

    #[test]
    fn a_key_is_unlocked_only_unchanged_and_by_a_ring_with_its_master() {
        let (key, master) = (Key::generate(), ring(&[1]).ids().next().unwrap());
        let stored = ring(&[1]).lock(master, &key).unwrap().encode();
        assert_eq!(ring(&[2, 1]).unlock(&stored).unwrap().to_hex(), key.to_hex());
        assert_eq!(ring(&[2]).unlock(&stored).err(), Some(UnlockError::Lacks(master)));
        for at in 0..stored.len() {
            let mut changed = stored.to_vec();
            changed[at] ^= 1;
            assert!(
                ring(&[1]).unlock(&changed).is_err() && ring(&[1]).unlock(&stored[..at]).is_err()
            );
        }
    }

    /// The expected bytes are from Python's `hmac`, and `aes_key_wrap` of its `cryptography`.
    #[test]
    fn a_locked_key_keeps_its_stored_bytes() {
        let (ring, key) = (ring(&[1]), Key::from_bytes(&[2; 32]).unwrap());
        let stored = ring.lock(ring.ids().next().unwrap(), &key).unwrap().encode();
        assert_eq!(
            hex::encode(stored),
            "016dd9d06917bba504fe8c2cddbab1f93601996499c4d227801fdaa40b32197f6d97034433cf9b4f38992451657f60c728"
        );
    }

    #[test]
    fn a_file_may_have_comments_and_a_bad_line_is_named() {
        let key = hex::encode([1; 32]);
        let read = |text: String| text.parse::<KeyRing>().map(|it| it.ids().count());
        assert_eq!(read(format!("\u{feff}# keys\r\n\r\n {key} # of May\r\n{key}")), Ok(2));
        assert_eq!(read("# none\n".into()), Err(RingError::Empty));
        for bad in [&key[2..], &key[1..], "a password", &key.repeat(2)] {
            assert_eq!(read(format!("{key}\n{bad}")), Err(RingError::Malformed(2)));
        }
    }
}
