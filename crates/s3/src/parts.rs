//! What an object remembers of the parts that it was uploaded in.

use std::ops::Range;

use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::checksum::Checksum;

/// The SDKs send a CRC with every part unasked. More of them would make an object's metadata too
/// long for the index, and every get of it would pay a seek for what hardly anyone reads.
const MAX_CHECKSUMS: usize = 16;

/// As it is stored. Every get of the object fetches it, so it is kept short.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// The sizes of the last parts. All before them are as long as the first of these.
    pub last_sizes: Vec<u64>,
    pub checksums: Vec<Checksum>,
}

/// One part of an object.
#[derive(Debug, PartialEq)]
pub struct Part {
    pub span: Range<u64>,
    pub checksum: Option<Checksum>,
}

impl Layout {
    /// Of parts with these sizes, and with a checksum each or none.
    pub fn new(mut sizes: Vec<u64>, mut checksums: Vec<Checksum>) -> Self {
        let alike = sizes.windows(2).take_while(|pair| pair[0] == pair[1]).count();
        if !Self::keeps(&checksums) {
            checksums.clear();
        }
        Self { last_sizes: sizes.split_off(alike), checksums }
    }

    /// Whether it would remember a checksum of each part.
    pub fn keeps(checksums: &[Checksum]) -> bool {
        (1..=MAX_CHECKSUMS).contains(&checksums.len())
    }

    /// Whether it does.
    pub fn has_checksums(&self) -> bool {
        !self.checksums.is_empty()
    }

    /// The size of each of `count` parts, if they add up to `size_bytes`. What was put whole, or is from
    /// before sizes were kept, counts as one.
    pub fn sizes(&self, count: u16, size_bytes: u64) -> Option<Vec<u64>> {
        let Some(&first) = self.last_sizes.first() else { return Some(vec![size_bytes]) };
        let sizes = Vec::from_iter(Self::repeated(first, self.last_sizes.clone(), count));
        let sum = sizes.iter().try_fold(0_u64, |sum, &it| sum.checked_add(it));
        (sum == Some(size_bytes)).then_some(sizes)
    }

    fn repeated(first: u64, last_sizes: Vec<u64>, count: u16) -> impl Iterator<Item = u64> {
        let alike = usize::from(count).saturating_sub(last_sizes.len());
        std::iter::repeat_n(first, alike).chain(last_sizes)
    }

    /// The parts in order, given how many the object's ETag says that there are.
    pub fn parts(self, count: u16) -> S3Result<impl Iterator<Item = Part>> {
        let &first = self.last_sizes.first().ok_or_else(|| {
            s3_error!(NotImplemented, "this object is from before the sizes of parts were kept")
        })?;
        let sizes = Self::repeated(first, self.last_sizes, count);
        let (mut checksums, mut end) = (self.checksums.into_iter(), 0);
        Ok(sizes.map(move |size_bytes| {
            end += size_bytes;
            Part { span: end - size_bytes..end, checksum: checksums.next() }
        }))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn many_equal_parts_take_a_few_bytes() {
        let checksum = Checksum::parse(crate::checksum::Algorithm::Crc32, "AAAAAA==").unwrap();
        let sizes = [vec![8 << 20; 9999], vec![77]].concat();
        let layout = Layout::new(sizes, vec![checksum; 10_000]);
        assert!(postcard::to_stdvec(&layout).unwrap().len() < 10);
    }

    proptest! {
        #[test]
        fn parts_lie_end_to_end_with_the_sizes_that_they_had(
            sizes in prop::collection::vec(0..3u64, 1..6),
        ) {
            let parts = Layout::new(sizes.clone(), Vec::new()).parts(sizes.len() as u16).unwrap();
            let start = |index: usize| sizes[..index].iter().sum();
            let expected = (0..sizes.len()).map(|index| start(index)..start(index + 1));
            prop_assert!(parts.map(|part| part.span).eq(expected));
        }
    }
}
