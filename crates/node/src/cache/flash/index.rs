//! Where each record of a flash cache lies, and which records are worth their room.
//!
//! The table has a fixed size, and twelve bytes a slot. It keeps only a part of each hash, so it may be
//! wrong: the record itself says what it is of. A slot with no record still counts uses.

use super::layout::{LISTINGS_PER_PAGE, Layout, Place, UNIT_BYTES};
use crate::cache::SEEK_BYTES;

/// One for each 12 KiB, so the table takes a thousandth of the cache's size.
const SLOTS_PER_SEGMENT: usize = 85;
/// A hash may be in any of so many adjacent slots.
const PROBES: usize = 16;
/// The most valuable records may fill this much of the ring. The rest is slack, without which each
/// turn would copy nearly everything, to make room for little.
const KEPT_PERCENT: u64 = 85;
/// Each record counts as used so many times more than it was. Less would let a large object that was
/// read twice by chance push out many small ones. More would be slower to find the busy ones.
const ASSUMED_USES: u64 = 2;
/// Worth is rounded to eight steps in each power of two.
const GRADES: usize = 8 * 32;
/// The position of a record that has yet to be written: the highest that a slot can hold.
const QUEUED: u64 = (u64::MAX >> LENGTH_BITS) * UNIT_BYTES;
const LENGTH_BITS: u32 = 15;

/// Plain numbers, so that an empty table takes no memory until it is used.
type Packed = [u32; 3];

#[derive(Clone, Copy)]
struct Slot {
    /// 24 bits of the hash. Zero in a slot that was never used.
    tag: u32,
    uses: u8,
    /// With no bytes, there is no record.
    place: Place,
}

/// Where the records on flash lie, and how often each is used.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Index {
    layout: Layout,
    slots: Vec<Packed>,
    /// The room that the records of each grade take.
    graded_bytes: [u64; GRADES],
    /// Everything before this position has been written over.
    pub oldest: u64,
    pub records: u64,
    /// Each use halves the count of one more slot, so that what was once popular does not stay for ever.
    hand: usize,
}

impl Slot {
    fn unpack([first, low, high]: Packed) -> Self {
        let word = u64::from(high) << 32 | u64::from(low);
        let (position, bytes) = (word >> LENGTH_BITS, word & ((1 << LENGTH_BITS) - 1));
        let place = Place { position: position * UNIT_BYTES, bytes: bytes * UNIT_BYTES };
        Self { tag: first >> 8, uses: first as u8, place }
    }

    fn pack(self) -> Packed {
        let Place { position, bytes } = self.place;
        let word = ((position / UNIT_BYTES) << LENGTH_BITS) | (bytes / UNIT_BYTES);
        [self.tag << 8 | u32::from(self.uses), word as u32, (word >> 32) as u32]
    }

    fn emptied(self) -> Self {
        Self { place: Place { bytes: 0, ..self.place }, ..self }
    }

    /// Rises with the disk time that its record saves for each byte, as in the cache in memory.
    fn grade(self) -> usize {
        let bytes = self.place.bytes.max(UNIT_BYTES);
        let worth = (u64::from(self.uses) + ASSUMED_USES) * 8 * (SEEK_BYTES + bytes) / bytes;
        let power = worth.ilog2() - 3;
        8 * power as usize + (worth >> power) as usize - 8
    }
}

impl Index {
    /// An empty one.
    pub fn new(layout: Layout) -> Self {
        let slots = vec![[0; 3]; layout.segments as usize * SLOTS_PER_SEGMENT + PROBES];
        Self { layout, slots, graded_bytes: [0; GRADES], oldest: 0, records: 0, hand: 0 }
    }

    /// The size of all records that it knows.
    pub fn used_bytes(&self) -> u64 {
        self.graded_bytes.iter().sum()
    }

    /// Where the record of `hash` can be read.
    pub fn place(&self, hash: u64) -> Option<Place> {
        let place = self.find(hash)?.1.place;
        (self.is_held(place) && place.position != QUEUED).then_some(place)
    }

    /// How often the record of `hash` has been asked for.
    pub fn uses(&self, hash: u64) -> u8 {
        self.find(hash).map_or(0, |(_, slot)| slot.uses)
    }

    /// Notes that the record of `hash` was asked for.
    pub fn count_use(&mut self, hash: u64) {
        if let Some((at, slot)) = self.find_or_take(hash, None) {
            self.set(at, Slot { uses: slot.uses.saturating_add(1), ..slot });
        }
        self.hand = (self.hand + 1) % self.slots.len();
        let slot = self.slot(self.hand);
        self.set(self.hand, Slot { uses: slot.uses / 2, ..slot });
    }

    /// Whether a record of `bytes` is worth its room, and longer than any that `hash` has. It displaces
    /// none of its own grade, or a scan would wear the drive and gain nothing.
    pub fn wants(&self, hash: u64, bytes: u64) -> bool {
        let slot = self.find(hash).map_or(Slot::unpack([0; 3]), |(_, slot)| slot);
        if self.is_held(slot.place) && slot.place.bytes >= bytes {
            return false;
        }
        let grade = Slot { place: Place { position: QUEUED, bytes }, ..slot }.grade();
        self.has_room(grade, bytes)
    }

    /// Notes that a record waits to be written. False if there is no slot for it.
    pub fn expect(&mut self, hash: u64, bytes: u64) -> bool {
        let place = Place { position: QUEUED, bytes };
        let found = self.find_or_take(hash, Some(place));
        found.map(|(at, slot)| self.set(at, Slot { place, ..slot })).is_some()
    }

    /// Notes that a record has been written to `place`, unless it has since been removed or replaced.
    /// It was copied `from` another place, or else is new.
    pub fn settle(&mut self, hash: u64, from: Option<Place>, place: Place) {
        // Two versions of the same length may be in the queue at once, and the later must win.
        let is_wanted = |now: Place| from.map_or(now.bytes == place.bytes, |from| from == now);
        if let Some((at, slot)) = self.find(hash).filter(|(_, slot)| is_wanted(slot.place)) {
            self.set(at, Slot { place, ..slot });
        }
    }

    /// Notes what a page lists, unless something later is known.
    pub fn load(&mut self, hash: u64, place: Place, uses: u8) {
        let found = self.find_or_take(hash, Some(place).filter(|it| it.bytes > 0));
        if let Some((at, slot)) = found.filter(|(_, it)| it.place.position <= place.position) {
            self.set(at, Slot { place, uses, ..slot });
        }
    }

    /// Forgets the record of `hash`, and says whether it had one. `None` if `hash` is unknown.
    pub fn remove(&mut self, hash: u64) -> Option<bool> {
        let (at, slot) = self.find(hash)?;
        self.set(at, slot.emptied());
        Some(self.is_held(slot.place))
    }

    /// The same, if it is the one at `place`.
    pub fn remove_at(&mut self, hash: u64, place: Place) {
        if self.find(hash).is_some_and(|(_, slot)| slot.place == place) {
            self.remove(hash);
        }
    }

    /// The grade of the record of `hash`, if that is the one at `place`.
    pub fn grade_at(&self, hash: u64, place: Place) -> Option<usize> {
        self.find(hash).filter(|(_, slot)| slot.place == place).map(|(_, slot)| slot.grade())
    }

    /// Whether the records from `grade` up can all be kept, and `more_bytes` too.
    pub fn has_room(&self, grade: usize, more_bytes: u64) -> bool {
        let usable_bytes = self.layout.ring_bytes() - self.layout.longest_write_bytes();
        self.graded_bytes[grade..].iter().sum::<u64>() + more_bytes
            <= usable_bytes / 100 * KEPT_PERCENT
    }

    /// The room that a record of `bytes` takes. Short ones fill their page before their segment.
    pub fn room_for(&self, bytes: u64) -> u64 {
        bytes.max(self.layout.segment_bytes / LISTINGS_PER_PAGE as u64)
    }

    /// Forgets records that have been written over, in the part of the table that goes with `segment`.
    /// There are such only where a page was damaged.
    pub fn sweep(&mut self, segment: u64) {
        let start = (segment % self.layout.segments) as usize * SLOTS_PER_SEGMENT;
        for at in start..start + SLOTS_PER_SEGMENT + PROBES {
            let slot = self.slot(at);
            if slot.place.bytes > 0 && !self.is_held(slot.place) {
                self.set(at, slot.emptied());
            }
        }
    }

    fn is_held(&self, place: Place) -> bool {
        place.bytes > 0 && place.position >= self.oldest
    }

    fn slot(&self, at: usize) -> Slot {
        Slot::unpack(self.slots[at])
    }

    fn set(&mut self, at: usize, new: Slot) {
        let old = Slot::unpack(std::mem::replace(&mut self.slots[at], new.pack()));
        if old.place.bytes > 0 {
            self.graded_bytes[old.grade()] -= self.room_for(old.place.bytes);
            self.records -= 1;
        }
        if new.place.bytes > 0 {
            self.graded_bytes[new.grade()] += self.room_for(new.place.bytes);
            self.records += 1;
        }
    }

    fn probe(&self, hash: u64) -> impl Iterator<Item = (usize, Slot)> {
        let start = ((hash >> 24) % (self.slots.len() - PROBES) as u64) as usize;
        (start..start + PROBES).map(|at| (at, self.slot(at)))
    }

    fn find(&self, hash: u64) -> Option<(usize, Slot)> {
        self.probe(hash).find(|(_, slot)| slot.tag == tag(hash))
    }

    /// The slot of `hash`, or else one that it may have. Only for a `record` does a lesser one give way.
    fn find_or_take(&self, hash: u64, record: Option<Place>) -> Option<(usize, Slot)> {
        let new = Slot { tag: tag(hash), ..Slot::unpack([0; 3]) };
        // Slots are taken in order, and never become unused again.
        match self.probe(hash).find(|(_, slot)| [new.tag, 0].contains(&slot.tag)) {
            Some((at, slot)) => Some((at, Slot { tag: new.tag, ..slot })),
            None => {
                let grade = |slot: Slot| self.is_held(slot.place).then(|| slot.grade());
                let (at, least) = self.probe(hash).min_by_key(|&(_, it)| (grade(it), it.uses))?;
                let own = record.map(|place| Slot { place, ..new }.grade());
                (grade(least) <= own).then_some((at, new))
            }
        }
    }
}

fn tag(hash: u64) -> u32 {
    (hash as u32 & 0xff_ffff).max(1)
}
