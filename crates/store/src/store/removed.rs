//! The latest dates of the objects that have left the index since the store opened. A tombstone has none.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

/// At so many keys, the half with the earlier dates is forgotten.
const KEYS: usize = 4096;

#[derive(Default)]
pub struct RemovedDates {
    by_hash: BTreeMap<u64, u64>,
}

impl RemovedDates {
    pub fn note(&mut self, key: &[u8], modified_ms: u64) {
        let known_ms = self.by_hash.entry(xxh3_64(key)).or_default();
        *known_ms = modified_ms.max(*known_ms);
        if self.by_hash.len() == KEYS {
            let mut dates_ms = Vec::from_iter(self.by_hash.values().copied());
            let median_ms = *dates_ms.select_nth_unstable(KEYS / 2).1;
            self.by_hash.retain(|_, date_ms| *date_ms > median_ms);
        }
    }

    pub fn forget_after(&mut self, last_ms: u64) {
        self.by_hash.retain(|_, date_ms| *date_ms <= last_ms);
    }

    /// The latest date that is remembered for `key`, or 0.
    pub fn date_ms(&self, key: &[u8]) -> u64 {
        self.by_hash.get(&xxh3_64(key)).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_dates_are_kept_and_a_wild_one_stays_with_its_key() {
        let (mut dates, count) = (RemovedDates::default(), 5 * KEYS as u64);
        dates.note(b"wild", u64::MAX);
        (0..count).for_each(|it| dates.note(&it.to_le_bytes(), it));
        assert!(dates.by_hash.len() < KEYS);
        let mut latest = (0..count).rev().take(KEYS / 2 - 2);
        assert!(latest.all(|it| dates.date_ms(&it.to_le_bytes()) == it));
        assert_eq!(dates.date_ms(b"other"), 0);
        assert_eq!(dates.date_ms(b"wild"), u64::MAX);
    }
}
