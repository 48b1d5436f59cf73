//! A Bloom filter of names. All versions of a name count as one.

use cairn_store::Key;
use xxhash_rust::xxh3::xxh3_128;

use crate::key;

/// One MiB. It mistakes one name in 200,000 once it has 100,000, and one in 50 at a million.
const WORDS: usize = 1 << 17;

/// It takes no memory while it is empty.
#[derive(Default)]
pub struct NameFilter(Vec<u64>);

impl NameFilter {
    pub fn insert(&mut self, register: &Key) {
        self.0.resize(WORDS, 0);
        bits(register).into_iter().for_each(|(word, mask)| self.0[word] |= mask);
    }

    pub fn may_contain(&self, register: &Key) -> bool {
        let is_set = |(word, mask): (usize, u64)| self.0.get(word).is_some_and(|it| it & mask != 0);
        bits(register).into_iter().all(is_set)
    }
}

/// The word and the mask of each of a name's bits.
fn bits(register: &Key) -> [(usize, u64); 4] {
    let hash = xxh3_128(&key::null_of(register));
    [0, 32, 64, 96].map(|shift| {
        let bit = (hash >> shift) as u32 as usize;
        (bit / 64 % WORDS, 1 << (bit % 64))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_every_name_that_was_put_in_and_few_others() {
        let (mut filter, name) = (NameFilter::default(), |n: u32| key::local(&n.to_be_bytes()));
        (0..100_000).for_each(|n| filter.insert(&name(n)));
        assert!((0..100_000).all(|n| filter.may_contain(&name(n))));
        assert!((100_000..200_000).filter(|&n| filter.may_contain(&name(n))).count() < 10);
    }
}
