//! The contents of objects. All are slices of one buffer, so that the model costs no memory. Each
//! word of it says where it belongs, so that bytes on the disk can be traced to their objects.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use rand::Rng;

const WORD_BYTES: usize = 8;
const WORDS: u64 = 2 << 20;
/// A slice with this many bytes has a whole word.
pub const TRACEABLE_BYTES: usize = 2 * WORD_BYTES - 1;

/// Word `n`, counting from one, is `n` times this. Times the inverse, it is `n` again.
const SCRAMBLE: u64 = 0x9e37_79b9_7f4a_7c15;
const UNSCRAMBLE: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(SCRAMBLE.wrapping_mul(UNSCRAMBLE) == 1);

static NOISE: LazyLock<Bytes> =
    LazyLock::new(|| (1..=WORDS).flat_map(|n| n.wrapping_mul(SCRAMBLE).to_le_bytes()).collect());

/// A random slice.
pub fn draw(rng: &mut impl Rng, len: usize) -> Bytes {
    let start = rng.random_range(0..NOISE.len() - len);
    NOISE.slice(start..start + len)
}

/// The numbers of the words that lie wholly in a slice of the noise.
pub fn words_of(slice: &[u8]) -> Range<u64> {
    let start = slice.as_ptr().addr().saturating_sub(NOISE.as_ptr().addr());
    start.div_ceil(WORD_BYTES) as u64..((start + slice.len()) / WORD_BYTES) as u64
}

/// The numbers of the words that occur anywhere in `bytes`, in ascending order.
pub fn words_in(bytes: &[u8]) -> Vec<u64> {
    let number = |word: &[u8; WORD_BYTES]| u64::from_le_bytes(*word).wrapping_mul(UNSCRAMBLE);
    let numbers = bytes.array_windows().filter_map(|word| number(word).checked_sub(1));
    let mut words: Vec<_> = numbers.filter(|number| *number < WORDS).collect();
    words.sort_unstable();
    words
}
