//! Which entries a cache keeps: those that save the most disk time for each byte that they take.
//!
//! A miss costs a seek whatever the size, so one window must be read far more often than a thumbnail
//! to be worth its room. Uses are counted in a sketch that outlasts eviction, and a newcomer gets in
//! only by being worth more than what it would push out. So a scan displaces nothing of value.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use indexmap::IndexMap;

use super::{Entry, Role, SEEK_BYTES};

/// A hit on a spare copy saves a transfer and no seek, and is worth one part in so many.
const SPARE_DISCOUNT: u64 = 16;
/// Counts are halved after this many misses for each entry.
const MISSES_PER_HALVING: usize = 4;
/// Each victim is the least valuable of this many.
const SAMPLE: usize = 16;
/// An entry with so many uses is busy. Popularity is even if, in so many samples, busy entries had under
/// one part in so many of all uses.
const BUSY_USES: u64 = 8;
const CENSUS_SAMPLES: u64 = 128;
const BUSY_SHARE: u64 = 8;
/// Every entry then counts as having so many more uses. With fewer, chance would decide what is kept, and
/// with more, an object that becomes busy would take longer to get in.
const EVEN_USES: u64 = 2;
const BYTES_PER_COUNTER: u64 = 512;

/// Entries go by a hash of their slot. They carry their key, so a collision is only a miss.
pub struct Shard {
    /// Clients can choose bits of a slot, so it is hashed with a random seed. No order depends on it.
    entries: IndexMap<u64, Arc<Entry>>,
    capacity_bytes: u64,
    pub used_bytes: u64,
    /// Where the last sample ended.
    hand: usize,
    /// A count-min sketch of uses.
    counters: Box<[AtomicU8]>,
    misses: usize,
    census: Census,
}

/// Finds out whether popularity is even, as it is behind a CDN. A use then says little about the next.
#[derive(Default)]
struct Census {
    samples: u64,
    uses: u64,
    busy_uses: u64,
    is_even: bool,
}

impl Census {
    fn take(&mut self, sample: impl Iterator<Item = u64>) {
        for uses in sample {
            self.uses += uses;
            self.busy_uses += if uses >= BUSY_USES { uses } else { 0 };
        }
        self.samples += 1;
        if self.samples == CENSUS_SAMPLES {
            *self = Self { is_even: self.busy_uses * BUSY_SHARE < self.uses, ..Self::default() };
        }
    }
}

impl Shard {
    pub fn new(capacity_bytes: u64) -> Self {
        let counters = (capacity_bytes / BYTES_PER_COUNTER).max(64).next_power_of_two();
        let counters = (0..counters).map(|_| AtomicU8::new(0)).collect();
        let (entries, census) = Default::default();
        Self { entries, capacity_bytes, used_bytes: 0, hand: 0, counters, misses: 0, census }
    }

    pub fn get(&self, slot: u64) -> Option<&Arc<Entry>> {
        self.entries.get(&slot)
    }

    /// Racing counts may be lost. A busy entry's counters are full, and so are never written.
    pub fn count_use(&self, slot: u64) {
        if let Some(uses) = self.uses(slot).checked_add(1) {
            for counter in self.counters(slot) {
                counter.fetch_max(uses, Relaxed);
            }
        }
    }

    pub fn has_room_to_spare(&self) -> bool {
        self.used_bytes < self.capacity_bytes - self.capacity_bytes / 8
    }

    pub fn count_miss(&mut self, slot: u64) {
        self.age();
        self.count_use(slot);
    }

    pub fn would_admit(&mut self, slot: u64, bytes: u64) -> bool {
        let worth = self.worth(slot, bytes, Role::Home);
        self.used_bytes + bytes <= self.capacity_bytes
            || self.victim().is_some_and(|(lesser, _)| lesser < worth)
    }

    /// Makes room for an entry of `bytes` if it is worth it. Of two unused of a size, the newer is.
    pub fn admit(&mut self, slot: u64, bytes: u64, role: Role) -> bool {
        self.remove(slot);
        let worth = self.worth(slot, bytes, role) + u64::from(self.uses(slot) == 0);
        while self.used_bytes + bytes > self.capacity_bytes {
            match self.victim() {
                Some((lesser, victim)) if lesser < worth && bytes <= self.capacity_bytes => {
                    self.remove(victim);
                }
                _ => return false,
            }
        }
        true
    }

    /// Follows [`Self::admit`].
    pub fn insert(&mut self, slot: u64, entry: Arc<Entry>) {
        self.used_bytes += entry.bytes;
        self.entries.insert(slot, entry);
    }

    pub fn remove(&mut self, slot: u64) {
        self.used_bytes -= self.entries.swap_remove(&slot).map_or(0, |entry| entry.bytes);
    }

    fn counters(&self, slot: u64) -> [&AtomicU8; 2] {
        [slot, slot >> 28].map(|bits| &self.counters[bits as usize & (self.counters.len() - 1)])
    }

    fn uses(&self, slot: u64) -> u8 {
        let [first, second] = self.counters(slot);
        first.load(Relaxed).min(second.load(Relaxed))
    }

    /// The first use counts for half: most of what is read once is not read again. No use counts for
    /// a quarter, or one large put would push out a hundred small objects that are as likely to be read.
    fn worth(&self, slot: u64, bytes: u64, role: Role) -> u64 {
        self.worth_of(self.uses(slot).into(), bytes, role)
    }

    fn worth_of(&self, uses: u64, bytes: u64, role: Role) -> u64 {
        let quarter_uses = match role {
            Role::Home if self.census.is_even => 4 * (uses + EVEN_USES),
            Role::Home => (4 * uses).saturating_sub(2).max(1),
            Role::Spare => 4 * uses / SPARE_DISCOUNT,
        };
        quarter_uses * 8 * (SEEK_BYTES + bytes) / bytes
    }

    fn victim(&mut self) -> Option<(u64, u64)> {
        let count = self.entries.len();
        self.hand = (self.hand + SAMPLE).checked_rem(count)?;
        let sample: [_; SAMPLE] = std::array::from_fn(|nth| {
            let (&slot, entry) =
                self.entries.get_index((self.hand + nth) % count).expect("in range");
            let uses = self.uses(slot).into();
            (self.worth_of(uses, entry.bytes, entry.role), slot, uses)
        });
        self.census.take(sample.iter().map(|&(.., uses)| uses));
        sample.into_iter().map(|(worth, slot, _)| (worth, slot)).min()
    }

    /// Halves every count now and then, so that what was once popular does not stay for ever.
    fn age(&mut self) {
        self.misses += 1;
        if self.misses >= (MISSES_PER_HALVING * self.entries.len()).max(self.counters.len() / 64) {
            self.misses = 0;
            self.counters.iter_mut().for_each(|counter| *counter.get_mut() /= 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use cairn_store::{Block, Stat, Version};

    use crate::cache::{Cache, Role};
    use crate::message::Window;

    const KIB: u64 = 1024;

    /// Reads an object through `cache`, and says whether that was a hit.
    fn read(cache: &Cache, name: &str, bytes: u64) -> bool {
        let hit = cache.get(name.as_bytes(), 0).is_some();
        if !hit {
            let blocks = vec![Block::new(vec![0; KIB as usize].into()); (bytes / KIB) as usize];
            let stat = Stat { version: Version::default(), object: None };
            cache.insert(name.as_bytes(), &(0..bytes), stat, None, &Window { offset: 0, blocks });
        }
        assert!(cache.used_bytes() <= 1024 * KIB);
        hit
    }

    /// How many of 200 thumbnails, which nearly fill the cache, are hits.
    fn read_thumbnails(cache: &Cache, album: &str) -> usize {
        (0..200).filter(|nth| read(cache, &format!("{album}{nth}"), 4 * KIB)).count()
    }

    fn cache_of_thumbnails() -> Cache {
        let cache = Cache::new(1024 * KIB, 1024 * KIB);
        (0..4).for_each(|_| _ = read_thumbnails(&cache, "old"));
        cache
    }

    #[test]
    fn clients_cannot_know_which_keys_collide() {
        let hash = || super::Shard::new(0).entries.hasher().hash_one(0_u64);
        assert_ne!(hash(), hash());
    }

    #[test]
    fn a_scan_of_large_objects_displaces_no_small_ones() {
        let cache = cache_of_thumbnails();
        (0..500).for_each(|nth| _ = read(&cache, &format!("video{nth}"), 512 * KIB));
        assert_eq!(read_thumbnails(&cache, "old"), 200);
    }

    #[test]
    fn puts_displace_one_another_and_nothing_that_is_being_read() {
        let cache = cache_of_thumbnails();
        let stat = Stat { version: Version::default(), object: None };
        let body = vec![Block::new(vec![0; 4 * KIB as usize].into())];
        let mut kept = 0;
        for name in (0..1000).map(|nth| format!("new{nth}")) {
            cache.offer(name.as_bytes(), stat, &Default::default(), &body, Role::Home);
            let (slot, shard) = cache.slot(name.as_bytes(), 0);
            kept += usize::from(shard.read().get(slot).is_some());
        }
        assert!(kept > 100, "{kept}");
        assert!(read_thumbnails(&cache, "old") >= 195);
    }

    #[test]
    fn an_entry_does_not_keep_alive_the_buffer_that_its_blocks_were_read_into() {
        let stat = Stat { version: Version::default(), object: None };
        for kib in [4, 64, 100, 128] {
            let cache = Cache::new(8192 * KIB, 1024 * KIB);
            let buffer = bytes::Bytes::from(vec![7; 1 << 20]);
            let blocks = Vec::from_iter(Block::split(buffer.slice(..kib << 10)));
            cache.offer(b"put", stat, &Default::default(), &blocks, Role::Home);
            cache.insert(b"read", &(0..4 * KIB), stat, None, &Window { offset: 0, blocks });
            assert!(cache.get(b"put", 0).is_some() && cache.get(b"read", 0).is_some());
            assert!(buffer.is_unique(), "{kib} KiB are charged for, and 1 MiB is kept");
        }
    }

    /// Offers `count` objects, and gives their names.
    fn put(cache: &Cache, album: &str, count: usize, bytes: u64, role: Role) -> Vec<String> {
        let stat = Stat { version: Version::default(), object: None };
        let body = vec![Block::new(vec![0; KIB as usize].into()); (bytes / KIB) as usize];
        let names = (0..count).map(|nth| format!("{album}{nth}"));
        let offer =
            |name: &String| cache.offer(name.as_bytes(), stat, &Default::default(), &body, role);
        names.inspect(offer).collect()
    }

    fn count_kept(cache: &Cache, names: &[String]) -> usize {
        names.iter().filter(|name| cache.get(name.as_bytes(), 0).is_some()).count()
    }

    #[test]
    fn large_puts_displace_no_small_ones_though_none_has_been_read() {
        let cache = Cache::new(1024 * KIB, 1024 * KIB);
        let small = put(&cache, "small", 200, 4 * KIB, Role::Home);
        put(&cache, "large", 10, 512 * KIB, Role::Home);
        assert_eq!(count_kept(&cache, &small), 200);
    }

    #[test]
    fn spare_copies_give_way_to_larger_objects_that_are_at_home() {
        let cache = Cache::new(1024 * KIB, 1024 * KIB);
        put(&cache, "spare", 200, 4 * KIB, Role::Spare);
        let own = put(&cache, "own", 12, 64 * KIB, Role::Home);
        assert_eq!(count_kept(&cache, &own), 12);
    }

    #[test]
    fn while_popularity_is_even_the_smallest_objects_stay() {
        let (cache, mut random) = (Cache::new(1024 * KIB, 1024 * KIB), 1_u64);
        // The cache could hold the 200 smallest of these, which get a fifth of the reads.
        let mut hits = |reads| {
            let hit = |_: &usize| {
                random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                let nth = (random >> 33) % 1000;
                read(&cache, &format!("k{nth}"), if nth < 200 { 4 * KIB } else { 12 * KIB })
            };
            (0..reads).filter(hit).count()
        };
        hits(20_000);
        let hits = hits(10_000);
        assert!(hits > 1850, "{hits}");
    }

    #[test]
    fn a_large_object_gets_in_once_it_is_busy_enough() {
        let cache = cache_of_thumbnails();
        assert!((0..3000).any(|_| read(&cache, "video", 512 * KIB)));
    }

    #[test]
    fn what_was_popular_gives_way_to_what_is() {
        let cache = cache_of_thumbnails();
        (0..300).for_each(|_| _ = read_thumbnails(&cache, "old"));
        assert!((0..50).any(|_| read_thumbnails(&cache, "new") >= 195));
    }
}
