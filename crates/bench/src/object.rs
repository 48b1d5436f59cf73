//! Object names and bytes, made from a seed so that any answer can be checked with nothing stored.
//!
//! A body is a fixed table of noise, masked anew for each block. The masks follow from the seed,
//! the key and the [`Value`], and the first one can be inverted: a body says which value it claims
//! to be, and all its other bytes must then agree.

use std::fmt::Write;
use std::sync::LazyLock;

use crate::history::ValueId;

/// The first word names the value, and it takes a second to confirm it.
pub const SMALLEST_BYTES: u64 = 16;
/// A size must fit in its share of a [`Value`].
pub const LARGEST_BYTES: u64 = (1 << SIZE_BITS) - 1;

const SIZE_BITS: u32 = 36;
const BLOCK_BYTES: usize = 4096;
const NOISE_BYTES: usize = 16 * BLOCK_BYTES;
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
const ODD_INVERSE: u64 = 0xf1de_83e1_9937_733d;

static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    (1..=NOISE_BYTES as u64 / 8).flat_map(|word| scramble(word).to_le_bytes()).collect()
});

/// A permutation of the integers that leaves no pattern (SplitMix64's last step).
pub fn scramble(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// What one put stores under a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value {
    /// Counts the puts to the key.
    pub generation: u32,
    pub size_bytes: u64,
}

impl Value {
    pub fn id(self) -> ValueId {
        ValueId(u64::from(self.generation) << SIZE_BITS | self.size_bytes)
    }

    pub fn from_id(ValueId(id): ValueId) -> Self {
        Self { generation: (id >> SIZE_BITS) as u32, size_bytes: id & LARGEST_BYTES }
    }
}

/// The keys of one run, which no run with another seed touches.
#[derive(Clone, Debug)]
pub struct Namespace {
    prefix: String,
    seed: u64,
}

impl Namespace {
    pub fn new(tool: &str, seed: u64) -> Self {
        Self { prefix: format!("{tool}/{seed:016x}/"), seed }
    }

    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// Appends the key's name. Names are scattered, or a store would only ever append to its index.
    pub fn write_name(&self, key: u64, out: &mut String) {
        let _infallible = write!(out, "{}{:016x}", self.prefix, scramble(key));
    }

    pub fn name(&self, key: u64) -> String {
        let mut name = String::new();
        self.write_name(key, &mut name);
        name
    }

    pub fn body(&self, key: u64, value: Value) -> Body {
        Body { first_mask: (value.id().0 ^ self.salt(key)).wrapping_mul(ODD) }
    }

    /// The value whose body would begin with these bytes.
    pub fn identify(&self, key: u64, first_bytes: [u8; 8]) -> Value {
        let first_mask = u64::from_le_bytes(first_bytes) ^ scramble(1);
        Value::from_id(ValueId(first_mask.wrapping_mul(ODD_INVERSE) ^ self.salt(key)))
    }

    fn salt(&self, key: u64) -> u64 {
        scramble(scramble(self.seed) ^ key)
    }
}

/// The bytes of one value of one key.
#[derive(Clone, Copy, Debug)]
pub struct Body {
    first_mask: u64,
}

impl Body {
    /// Writes the bytes from `offset` on into `out`.
    pub fn fill(self, mut offset: u64, mut out: &mut [u8]) {
        while !out.is_empty() {
            let (noise, mask) = self.rest_of_block(offset, out.len());
            let (piece, rest) = out.split_at_mut(noise.len());
            let ((words, tail), (noise_words, noise_tail)) =
                (piece.as_chunks_mut::<8>(), noise.as_chunks::<8>());
            for (word, noise) in words.iter_mut().zip(noise_words) {
                *word = (u64::from_le_bytes(*noise) ^ mask).to_le_bytes();
            }
            for ((byte, noise), mask) in tail.iter_mut().zip(noise_tail).zip(mask.to_le_bytes()) {
                *byte = noise ^ mask;
            }
            offset += noise.len() as u64;
            out = rest;
        }
    }

    /// The offset of the first of `bytes`, which lie at `offset`, that is not this body's.
    pub fn first_difference(self, mut offset: u64, bytes: &[u8]) -> Option<u64> {
        let mut expected = [0; BLOCK_BYTES];
        for piece in bytes.chunks(BLOCK_BYTES) {
            let expected = &mut expected[..piece.len()];
            self.fill(offset, expected);
            if piece != expected {
                let same = piece.iter().zip(expected).take_while(|(a, b)| a == b).count();
                return Some(offset + same as u64);
            }
            offset += piece.len() as u64;
        }
        None
    }

    /// The noise from `offset` to the end of its block, and the mask turned to begin at `offset`.
    fn rest_of_block(self, offset: u64, at_most: usize) -> (&'static [u8], u64) {
        let at = (offset % NOISE_BYTES as u64) as usize;
        let mask = match offset / BLOCK_BYTES as u64 {
            0 => self.first_mask,
            block => scramble(self.first_mask.wrapping_add(block.wrapping_mul(ODD))),
        };
        let length = at_most.min(BLOCK_BYTES - at % BLOCK_BYTES);
        (&NOISE[at..at + length], mask.rotate_right(8 * (at % 8) as u32))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::prelude::*;

    use super::*;

    fn bytes(seed: u64, key: u64, value: Value) -> Vec<u8> {
        let mut bytes = vec![0; value.size_bytes as usize];
        Namespace::new("test", seed).body(key, value).fill(0, &mut bytes);
        bytes
    }

    #[test]
    fn no_word_repeats_within_or_between_bodies() {
        let value = |generation| Value { generation, size_bytes: 1 << 20 };
        let bodies = [(1, 1, 1), (1, 1, 2), (1, 2, 1), (2, 1, 1)];
        let all =
            bodies.map(|(seed, key, generation)| bytes(seed, key, value(generation))).concat();
        assert_eq!(all.chunks(8).collect::<HashSet<_>>().len(), all.len() / 8);
    }

    proptest! {
        #[test]
        fn a_body_names_its_value_and_a_flipped_bit_in_any_range_is_located(
            seed: u64,
            key: u64,
            generation in 0..1u32 << 28,
            size_bytes in SMALLEST_BYTES..200_000,
            from: prop::sample::Index,
            flipped: prop::sample::Index,
            bit in 0..8u8,
        ) {
            let (namespace, value) = (Namespace::new("test", seed), Value { generation, size_bytes });
            let mut bytes = bytes(seed, key, value);
            prop_assert_eq!(namespace.identify(key, bytes[..8].try_into().unwrap()), value);

            let (body, from) = (namespace.body(key, value), from.index(bytes.len()));
            prop_assert_eq!(body.first_difference(from as u64, &bytes[from..]), None);
            let flipped = from + flipped.index(bytes.len() - from);
            bytes[flipped] ^= 1 << bit;
            prop_assert_eq!(body.first_difference(from as u64, &bytes[from..]), Some(flipped as u64));
        }
    }
}
