//! The keys that a disk wrote last.
//!
//! Nearly every round follows a restart or a hiccup, and wants nothing but these. They spare the
//! source a pass over its whole index. They are only a shortcut: the digests have the last word.

/// Two generations are kept, each of at most so many keys and bytes.
const GENERATION_KEYS: usize = 32 * 1024;
const GENERATION_BYTES: usize = 1 << 20;

/// Keys packed end to end, so that noting one allocates nothing.
#[derive(Debug, Clone, Default)]
pub(super) struct Recent {
    older: Generation,
    newer: Generation,
}

#[derive(Debug, Clone, Default)]
struct Generation {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl Recent {
    pub fn note(&mut self, key: &[u8]) {
        let Generation { bytes, ends } = &self.newer;
        if ends.len() == GENERATION_KEYS || bytes.len() + key.len() > GENERATION_BYTES {
            std::mem::swap(&mut self.older, &mut self.newer);
            self.newer.bytes.clear();
            self.newer.ends.clear();
        }
        self.newer.bytes.extend_from_slice(key);
        self.newer.ends.push(self.newer.bytes.len() as u32);
    }

    /// Oldest first, and as often as each was written.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        [&self.older, &self.newer].into_iter().flat_map(|Generation { bytes, ends }| {
            let starts = std::iter::once(&0).chain(ends);
            starts.zip(ends).map(|(&start, &end)| &bytes[start as usize..end as usize])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_keys_make_way_a_generation_at_a_time() {
        let mut recent = Recent::default();
        let written = 2 * GENERATION_KEYS + 5;
        (0..written).for_each(|number| recent.note(number.to_string().as_bytes()));
        let kept = (GENERATION_KEYS..written).map(|number| number.to_string().into_bytes());
        assert!(recent.keys().map(<[u8]>::to_vec).eq(kept));
    }
}
