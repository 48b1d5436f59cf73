//! The keys that a disk wrote last.
//!
//! What a peer has missed is among these, unless it was away for a good share of all the writes
//! that the index holds. They are only a shortcut: the digests have the last word.

use std::collections::VecDeque;
use std::ops::Range;

use cairn_store::Key;

use super::listing::PAGE_ENTRIES;

/// The memory that they may take: a fortieth or so of what the index does, and enough on a small one.
const BYTES_PER_ENTRY: u64 = 2;
const LEAST_BYTES: u64 = 2 << 20;

/// Writes are numbered from the disk's opening, and kept and dropped a page at a time.
#[derive(Default)]
pub struct Recent {
    pages: VecDeque<Page>,
    kept: Range<u64>,
    bytes: u64,
    last_key: Vec<u8>,
}

/// For each key: how much it shares with the one before, the length of the rest, and the rest.
#[derive(Clone, Default)]
pub struct Page(Vec<u8>);

impl Recent {
    /// Notes a write to an index that has so many `entries`.
    pub fn note(&mut self, key: &[u8], entries: u64) {
        if self.kept.end.is_multiple_of(PAGE_ENTRIES as u64) {
            self.turn_page((entries * BYTES_PER_ENTRY).max(LEAST_BYTES));
        }
        let Some(Page(page)) = self.pages.back_mut() else { return };
        let same = key.iter().zip(&self.last_key).take_while(|(new, old)| new == old);
        let shared = same.take(u8::MAX.into()).count();
        page.push(shared as u8);
        page.extend_from_slice(&((key.len() - shared) as u16).to_le_bytes());
        page.extend_from_slice(&key[shared..]);
        key.clone_into(&mut self.last_key);
        self.kept.end += 1;
    }

    /// The numbers of the last `count` writes, or of as many as are kept.
    pub fn last(&self, count: u64) -> Range<u64> {
        self.kept.end.saturating_sub(count).max(self.kept.start)..self.kept.end
    }

    /// The page that has the write `number`. It is empty if that is not kept.
    pub fn page_of(&self, number: u64) -> Page {
        let nth = number.checked_sub(self.kept.start).map(|since| since as usize / PAGE_ENTRIES);
        nth.and_then(|nth| self.pages.get(nth)).cloned().unwrap_or_default()
    }

    fn turn_page(&mut self, most_bytes: u64) {
        if let Some(Page(full)) = self.pages.back_mut() {
            full.shrink_to_fit();
            self.bytes += full.len() as u64;
        }
        while self.bytes > most_bytes
            && let Some(Page(oldest)) = self.pages.pop_front()
        {
            self.bytes -= oldest.len() as u64;
            self.kept.start += PAGE_ENTRIES as u64;
        }
        self.pages.push_back(Page::default());
        self.last_key.clear();
    }
}

impl Page {
    /// Takes those of `numbers` that belong on this page off their front, and gives the `wanted`
    /// among their keys: oldest first, and as often as each was written.
    pub fn take(&self, numbers: &mut Range<u64>, wanted: impl Fn(&[u8]) -> bool) -> Vec<Key> {
        let mut number = numbers.start - numbers.start % PAGE_ENTRIES as u64;
        let after = number.saturating_add(PAGE_ENTRIES as u64);
        let (mut rest, mut key, mut keys) = (&self.0[..], Vec::new(), Vec::new());
        while let [shared, low, high, tail @ ..] = rest {
            let suffix;
            (suffix, rest) = tail.split_at(u16::from_le_bytes([*low, *high]).into());
            key.truncate((*shared).into());
            key.extend_from_slice(suffix);
            if numbers.contains(&number) && wanted(&key) {
                keys.push(Key::copy_from_slice(&key));
            }
            number += 1;
        }
        numbers.start = after;
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(number: u64) -> Key {
        format!("{}/{:020}", "folder".repeat(number as usize / 700 % 50), number * 7919).into()
    }

    fn after(writes: u64, entries: u64) -> Recent {
        let mut recent = Recent::default();
        (0..writes).for_each(|number| recent.note(&name(number), entries));
        recent
    }

    fn last_keys(recent: &Recent, count: u64) -> Vec<Key> {
        let (mut numbers, mut keys) = (recent.last(count), Vec::new());
        while !numbers.is_empty() {
            keys.extend(recent.page_of(numbers.start).take(&mut numbers, |_| true));
        }
        keys
    }

    #[test]
    fn the_last_writes_come_back_in_order_wherever_the_pages_end() {
        for (writes, count) in [(0, 9), (5, 9), (512, 512), (513, 2), (40_000, 12_345)] {
            let expected = (writes - count.min(writes)..writes).map(name);
            assert!(last_keys(&after(writes, 0), count).into_iter().eq(expected));
        }
    }

    #[test]
    fn a_larger_index_remembers_more_and_the_oldest_make_way() {
        const WRITES: u64 = 600_000;
        let [few, many] = [0, 2_000_000].map(|entries| {
            let recent = after(WRITES, entries);
            assert!(recent.bytes <= LEAST_BYTES.max(entries * BYTES_PER_ENTRY));
            let keys = last_keys(&recent, WRITES);
            assert!(keys.iter().cloned().eq((WRITES - keys.len() as u64..WRITES).map(name)));
            keys.len()
        });
        assert!(few > 50_000 && many > few * 3 / 2, "{few} and {many}");
    }
}
