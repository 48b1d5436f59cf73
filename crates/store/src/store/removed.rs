//! The dates of the objects that have left the index since the store opened. A tombstone has none.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

/// At so many keys, the half with the earlier dates is forgotten.
const KEYS: usize = 4096;

/// The latest dates are kept by key, so that one in the future has no bearing on other keys.
#[derive(Default)]
pub struct RemovedDates {
    by_hash: BTreeMap<u64, u64>,
    forgotten_ms: u64,
}

impl RemovedDates {
    pub fn note(&mut self, key: &[u8], modified_ms: u64) {
        let known_ms = self.by_hash.entry(xxh3_64(key)).or_default();
        *known_ms = modified_ms.max(*known_ms);
        if self.by_hash.len() == KEYS {
            let mut dates_ms = Vec::from_iter(self.by_hash.values().copied());
            let median_ms = *dates_ms.select_nth_unstable(KEYS / 2).1;
            self.by_hash.retain(|_, date_ms| *date_ms > median_ms);
            self.forgotten_ms = self.forgotten_ms.max(median_ms);
        }
    }

    /// No earlier than any date that was noted for `key`.
    pub fn bound_ms(&self, key: &[u8]) -> u64 {
        self.by_hash.get(&xxh3_64(key)).copied().unwrap_or(0).max(self.forgotten_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_date_is_forgotten_downwards_and_a_wild_one_stays_with_its_key() {
        let (mut dates, count) = (RemovedDates::default(), 5 * KEYS as u64);
        dates.note(b"wild", u64::MAX);
        (0..count).for_each(|it| dates.note(&it.to_le_bytes(), it));
        assert!(dates.by_hash.len() < KEYS);
        assert!((0..count).all(|it| (it..count).contains(&dates.bound_ms(&it.to_le_bytes()))));
        assert_eq!(dates.bound_ms(b"wild"), u64::MAX);
    }
}
