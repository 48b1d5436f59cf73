//! A Bloom filter for each leaf, always in memory, so that a put of a new key reads nothing and a
//! lookup reads only the run that has its key.

use serde::{Deserialize, Serialize};

/// Together these let through about one absent key in a hundred.
const BITS_PER_KEY: usize = 10;
const PROBES: u64 = 6;

#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    pub fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }

    /// The bytes that it selects in a filter of `len` bytes, and a bit in each.
    fn probes(self, len: usize) -> impl Iterator<Item = (usize, u8)> {
        (0..PROBES).map(move |probe| {
            let spread = (self.0 as u32).wrapping_add((self.0 >> 32).wrapping_mul(probe) as u32);
            let bit = (u64::from(spread) * len as u64 * 8) >> 32;
            ((bit / 8) as usize, 1 << (bit % 8))
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Filter(Box<[u8]>);

impl Filter {
    pub fn of(keys: &[KeyHash]) -> Self {
        let mut bits = vec![0; (keys.len() * BITS_PER_KEY).div_ceil(8)];
        for key in keys {
            key.probes(bits.len()).for_each(|(byte, bit)| bits[byte] |= bit);
        }
        Self(bits.into())
    }

    pub fn may_contain(&self, key: KeyHash) -> bool {
        key.probes(self.0.len()).all(|(byte, bit)| self.0.get(byte).is_none_or(|b| b & bit != 0))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
