//! A search tree over a run's last keys that seldom has to look at one.
//!
//! Each key is an allocation of its own, so a binary search of a large directory misses the
//! processor's cache twice at nearly every step. The guide is a static B-tree whose nodes hold
//! eight bytes of each key, taken from after whatever all the keys under that node share. So it
//! works as well for names with a long common beginning. It is never stored.

use super::leaf::shared_len;

/// A node then fills two cache lines.
const FANOUT: usize = 15;

#[repr(align(128))]
struct Node {
    /// Every key that is led here begins with the same so many bytes.
    shared: usize,
    /// The [`head`] of the greatest key under each child.
    heads: [u64; FANOUT],
}

/// Finds places in an ascending sequence of keys, which its owner keeps.
#[derive(Default)]
pub struct Guide {
    keys: usize,
    /// From the root down, each with how many keys lie under one child of its nodes. The first
    /// key is under none: it is the lower bound of the root.
    levels: Vec<(usize, Box<[Node]>)>,
}

impl Guide {
    pub fn new<'a>(keys: usize, key_at: impl Fn(usize) -> &'a [u8]) -> Self {
        let last = keys.saturating_sub(1);
        let node = |before: usize, stride: usize| {
            let greatest = |child: usize| key_at(last.min(before + (child + 1) * stride));
            let shared = shared_len(key_at(before), greatest(FANOUT - 1));
            Node { shared, heads: std::array::from_fn(|child| head(greatest(child), shared)) }
        };
        let level = |stride: usize| {
            (stride, (0..last).step_by(stride * FANOUT).map(|at| node(at, stride)).collect())
        };
        let strides = std::iter::successors(Some(1), |stride| Some(stride * FANOUT));
        let mut levels: Vec<_> = strides.take_while(|&stride| stride < last).map(level).collect();
        levels.reverse();
        Self { keys, levels }
    }

    /// The place of the first key that is not before `key`.
    pub fn first_from<'a>(&self, key: &[u8], key_at: impl Fn(usize) -> &'a [u8]) -> Option<usize> {
        let last = self.keys.checked_sub(1).filter(|&last| key <= key_at(last))?;
        if key <= key_at(0) {
            return Some(0);
        }
        let mut at = 0;
        for (stride, nodes) in &self.levels {
            let Node { shared, heads } = &nodes[at];
            let head = head(key, *shared);
            let count =
                |is: fn(&u64, &u64) -> bool| heads.iter().filter(|it| is(it, &head)).count();
            // Only whole keys can tell apart the children whose heads are the same as ours.
            let (mut child, mut beyond) = (count(u64::lt), count(u64::le));
            while child < beyond {
                let middle = child.midpoint(beyond);
                match key_at(last.min((at * FANOUT + middle + 1) * stride)) < key {
                    true => child = middle + 1,
                    false => beyond = middle,
                }
            }
            at = at * FANOUT + child;
        }
        Some(at + 1)
    }

    pub fn memory_bytes(&self) -> u64 {
        self.levels.iter().map(|(_, nodes)| size_of_val(&**nodes) as u64).sum()
    }
}

/// Eight bytes of `key`, as a number that never contradicts the order of keys.
fn head(key: &[u8], skip: usize) -> u64 {
    let rest = &key[skip..];
    u64::from_be_bytes(rest.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 8];
        padded[..rest.len()].copy_from_slice(rest);
        padded
    }))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Every key of up to six words. Words of zeros and long ones make heads tie.
    fn awkward_keys() -> Vec<Vec<u8>> {
        let words: [&[u8]; 5] = [b"\0", b"a", b"a long shared part/", b"\xff", &[0xff; 8]];
        let mut keys = vec![Vec::new()];
        for _ in 0..6 {
            let longer = keys.iter().flat_map(|key| words.map(|word| [key, word].concat()));
            keys = longer.chain([Vec::new()]).collect();
        }
        keys.sort();
        keys.dedup();
        keys
    }

    #[test]
    fn it_agrees_with_a_binary_search_at_every_size_of_tree() {
        let all = awkward_keys();
        for count in (0..35).chain(224..229).chain([1000, 3376, 3377]) {
            let step = all.len() / count.max(1);
            let keys: Vec<_> = all.iter().skip(count % step).step_by(step).take(count).collect();
            assert_eq!(keys.len(), count);
            let guide = Guide::new(count, |at| keys[at]);
            for key in &all {
                let expected = Some(keys.partition_point(|it| *it < key)).filter(|&at| at < count);
                assert_eq!(guide.first_from(key, |at| keys[at]), expected, "{key:?} in {count}");
            }
        }
    }

    #[test]
    fn a_search_among_100_000_keys_with_a_long_common_beginning_looks_only_at_the_two_ends() {
        let name = |number: usize| format!("one bucket/and one folder/{number:07}").into_bytes();
        let keys: Vec<_> = (0..100_000).map(|at| name(2 * at)).collect();
        let guide = Guide::new(keys.len(), |at| &keys[at]);
        for at in 1..keys.len() {
            let looks = Cell::new(0);
            let found = guide.first_from(&name(2 * at - 1), |at| {
                looks.set(looks.get() + 1);
                &keys[at]
            });
            assert_eq!((found, looks.get()), (Some(at), 2));
        }
    }
}
