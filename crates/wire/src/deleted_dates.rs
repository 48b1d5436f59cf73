//! The dates of deleted objects, so that the next object of the same name gets a later one.
//!
//! Only a date that is ahead of the clocks matters, but a clock cannot tell which those are: it may
//! be the one that is wrong. So the latest dates are kept by name, and one bound for all the others.
//! The bound never dates an object ahead: it [marks](Attributes::ambiguous_until_s) it.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::ops::{Range, RangeInclusive};

use cairn_store::Attributes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The most dates that a table saves by name.
pub const MAX_SLOTS: usize = 2048;
/// A date that is within so many seconds of the clock is *current*.
const CURRENT_S: u64 = 2;
/// A date that is more than so many seconds behind the clock is behind any other that is about right.
const PAST_AFTER_S: u64 = 5;
/// So many names cost too little to be left out.
const FEW_NAMES: usize = 16;
/// The most names of one current second that are kept beside the slots.
const MAX_CURRENT_NAMES: usize = 16 * 1024;

/// What a voter knows of the dates that a key has had, or 0.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
#[serde(from = "Told", into = "Told")]
pub struct Dates {
    /// Of the key's last object, whether or not that has been deleted. One that is not
    /// [fresh](crate::fresh_dates) is told as the last millisecond of its second.
    pub own_ms: u64,
    /// That object's mark or, if it is deleted, a bound on the dates that are not kept by name.
    pub bound_s: u64,
    /// Whether another write of the key may be under way, or has only just raced one. It is told only
    /// from [`cairn_map::Level::FOURTH`] on.
    pub is_raced: bool,
}

/// [`Dates`] in the bytes that every level has.
#[derive(Serialize, Deserialize)]
struct Told {
    own_ms: u64,
    /// No date has the bit [`RACED`].
    bound_s: u64,
}

const RACED: u64 = 1 << 63;

impl From<Dates> for Told {
    fn from(Dates { own_ms, bound_s, is_raced }: Dates) -> Self {
        Self { own_ms, bound_s: bound_s.min(!RACED) | if is_raced { RACED } else { 0 } }
    }
}

impl From<Told> for Dates {
    fn from(Told { own_ms, bound_s }: Told) -> Self {
        Self { own_ms, bound_s: bound_s & !RACED, is_raced: bound_s & RACED != 0 }
    }
}

impl Dates {
    /// Those that `object` has.
    pub fn of(object: &Attributes) -> Self {
        let bound_s = object.ambiguous_until_s.map_or(0, NonZeroU64::get);
        Self { own_ms: object.modified_ms, bound_s, is_raced: false }
    }
}

/// An object as clients name it, in hashes. Unlike its key, it is the same in a bucket that was
/// removed and made again.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Name {
    pub object: u64,
    pub bucket: u64,
}

impl Name {
    /// Stands for all the objects of a removed bucket that are not named.
    const OTHERS: u64 = 0;

    /// Of the name of an object or a bucket.
    pub fn hash(name: impl AsRef<[u8]>) -> u64 {
        xxh3_64(name.as_ref())
    }

    fn range(object: u64, bucket: Option<u64>) -> RangeInclusive<Self> {
        let [first, last] = [0, u64::MAX].map(|any| Self { object, bucket: bucket.unwrap_or(any) });
        first..=last
    }
}

/// What one table tells another. Dates are in whole seconds, as clients see them.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct DeletedDates {
    pub named: Vec<(Name, u64)>,
    /// No earlier than any that is left out.
    pub others_s: u64,
}

impl DeletedDates {
    /// Leaves the dates that have passed to the bound, if they are many. A disk that is rebuilt would
    /// otherwise be sent, and write, the whole table of each of its sources.
    ///
    /// A bound that has passed marks nothing. If the clock is ahead, the bound still covers those dates,
    /// and only marks objects that their names would have spared.
    pub fn without_the_past(mut self, now_s: u64) -> Self {
        let is_past = |date_s: u64| now_s.saturating_sub(date_s) > PAST_AFTER_S;
        if self.named.iter().filter(|it| is_past(it.1)).count() > FEW_NAMES {
            let past = self.named.extract_if(.., |it| is_past(it.1));
            self.others_s = past.map(|it| it.1).fold(self.others_s, u64::max);
        }
        self
    }
}

/// A fixed number of slots, each with a name and its date, or 0 if it is empty.
pub struct DateTable {
    slots: Vec<(Name, u64)>,
    slot_of: BTreeMap<Name, usize>,
    /// The names, by date, that have no slot though their date is current. New objects would have
    /// to wait for such a bound to pass, so only the saved one covers them as yet.
    current: BTreeMap<u64, BTreeSet<Name>>,
    others_s: u64,
}

impl DateTable {
    /// An empty one, with room for so many names.
    pub fn new(slots: usize) -> Self {
        let slots = vec![Default::default(); slots];
        Self { slots, slot_of: BTreeMap::new(), current: BTreeMap::new(), others_s: 0 }
    }

    /// The latest date of `object` in `bucket`, or in any bucket if its name is not known.
    pub fn date_s(&self, object: u64, bucket: Option<u64>) -> u64 {
        let names = Name::range(object, bucket);
        let current = self.current.iter().rfind(|(_, it)| it.range(names.clone()).next().is_some());
        let slotted = self.slot_of.range(names).map(|(_, &slot)| self.slots[slot].1);
        slotted.chain(current.map(|(&date_s, _)| date_s)).max().unwrap_or(0)
    }

    /// No earlier than any date that has no slot.
    pub fn saved_bound_s(&self) -> u64 {
        self.others_s.max(self.current.last_key_value().map_or(0, |(&date_s, _)| date_s))
    }

    /// No earlier than the date of any object of `bucket`, or of any, that it does not name.
    pub fn bound_s(&self, bucket: Option<u64>) -> u64 {
        self.others_s.max(self.date_s(Name::OTHERS, bucket))
    }

    /// For a table with the dates of one `bucket`. Its bound then has no bearing on other buckets.
    pub fn bequest(&self, bucket: u64) -> DeletedDates {
        let mut named = self.export(Some(bucket)).named;
        named.push((Name { object: Name::OTHERS, bucket }, self.others_s));
        named.retain(|&(_, date_s)| date_s > 0);
        DeletedDates { named, others_s: 0 }
    }

    /// The name and the date in one slot.
    pub fn slot(&self, slot: usize) -> (Name, u64) {
        self.slots[slot]
    }

    /// What it has of `bucket`, or of all.
    pub fn export(&self, bucket: Option<u64>) -> DeletedDates {
        let slotted = self.slot_of.values().map(|&slot| self.slots[slot]);
        let current = self
            .current
            .iter()
            .flat_map(|(&date_s, names)| names.iter().map(move |&it| (it, date_s)));
        let named = slotted.chain(current).filter(|(it, _)| bucket.is_none_or(|b| b == it.bucket));
        DeletedDates { named: named.collect(), others_s: self.others_s }
    }

    /// Gives the slots that must be saved for that, each together with the bound. The clock decides
    /// only which dates are kept in memory a little longer.
    pub fn merge(&mut self, dates: &DeletedDates, now_s: u64) -> Vec<usize> {
        let before_s = self.saved_bound_s();
        let passed = self.current.extract_if(.., |&date_s, _| !is_current(date_s, now_s));
        self.others_s =
            passed.fold(self.others_s.max(dates.others_s), |it, (date_s, _)| it.max(date_s));
        let insert = |&(name, date_s): &(Name, u64)| self.insert(name, date_s, now_s);
        let mut changed: Vec<_> = dates.named.iter().filter_map(insert).collect();
        if changed.is_empty() && self.saved_bound_s() != before_s {
            changed.push(0);
        }
        changed
    }

    /// Takes every date after `last_s` for that one. Gives the slots that must be saved: all if there
    /// was such a date, as each has the bound.
    pub fn forget_after(&mut self, last_s: u64) -> Range<usize> {
        if self.slots.iter().all(|it| it.1 <= last_s) && self.saved_bound_s() <= last_s {
            return 0..0;
        }
        self.slot_of.retain(|_, &mut slot| self.slots[slot].1 <= last_s);
        self.slots.iter_mut().filter(|it| it.1 > last_s).for_each(|it| *it = Default::default());
        self.current.clear();
        self.others_s = last_s;
        0..self.slots.len()
    }

    /// Puts back a slot and the bound as they were saved.
    pub fn restore(&mut self, slot: usize, (name, date_s): (Name, u64), others_s: u64) {
        self.others_s = self.others_s.max(others_s);
        self.slots.resize(self.slots.len().max(slot + 1), Default::default());
        // A name that has changed slots is in both, if only the new one was saved.
        if date_s > self.date_s(name.object, Some(name.bucket)) {
            self.slots[slot] = (name, date_s);
            if let Some(earlier) = self.slot_of.insert(name, slot) {
                self.slots[earlier] = Default::default();
            }
        }
    }

    /// The earliest date gives way, which keeps the bound as low as it can be.
    fn insert(&mut self, name: Name, date_s: u64, now_s: u64) -> Option<usize> {
        if date_s <= self.others_s.max(self.date_s(name.object, Some(name.bucket))) {
            return None;
        }
        let earliest = || (0..self.slots.len()).min_by_key(|&slot| self.slots[slot].1);
        let slot = self.slot_of.get(&name).copied().or_else(earliest).expect("a table has slots");
        let (other, other_s) = self.slots[slot];
        if other_s >= date_s {
            self.crowd_out(name, date_s, now_s);
            return None;
        } else if other != name && other_s > 0 {
            self.slot_of.remove(&other);
            self.crowd_out(other, other_s, now_s);
        }
        self.slots[slot] = (name, date_s);
        self.slot_of.insert(name, slot);
        Some(slot)
    }

    fn crowd_out(&mut self, name: Name, date_s: u64, now_s: u64) {
        let has_room = self.current.get(&date_s).is_none_or(|it| it.len() < MAX_CURRENT_NAMES);
        if is_current(date_s, now_s) && has_room {
            self.current.entry(date_s).or_default().insert(name);
        } else {
            self.others_s = self.others_s.max(date_s);
        }
    }
}

fn is_current(date_s: u64, now_s: u64) -> bool {
    date_s.abs_diff(now_s) <= CURRENT_S
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_heir_is_told_only_recent_names_and_a_bound_that_covers_the_rest_and_has_passed() {
        let named = (1..=1010).map(|date_s| (Name { object: date_s, bucket: 1 }, date_s));
        let all = DeletedDates { named: named.collect(), others_s: 0 };
        let (told, mut heir) = (all.clone().without_the_past(1000), DateTable::new(MAX_SLOTS));
        assert_eq!((heir.merge(&told, 1000).len(), heir.bound_s(None)), (16, 994));
        for (name, date_s) in all.named {
            assert!(heir.date_s(name.object, Some(1)).max(heir.bound_s(Some(1))) >= date_s);
        }
    }

    const SLOTS: usize = 16;
    const WILD_S: u64 = 1_000_000;

    fn note(table: &mut DateTable, object: u64, date_s: u64, now_s: u64) -> Vec<usize> {
        let named = vec![(Name { object, bucket: 1 }, date_s)];
        table.merge(&DeletedDates { named, others_s: 0 }, now_s)
    }

    fn bound_s(table: &DateTable, object: u64) -> u64 {
        table.date_s(object, Some(1)).max(table.others_s)
    }

    #[test]
    fn a_date_in_the_future_stays_with_its_name_however_many_others_follow() {
        let mut table = DateTable::new(SLOTS);
        note(&mut table, 0, 600, 0);
        (1..=100).for_each(|it| drop(note(&mut table, it, it, it)));
        assert!((1..=100).all(|it| (it..=100).contains(&bound_s(&table, it))));
        assert_eq!([Some(1), None, Some(2)].map(|bucket| table.date_s(0, bucket)), [600, 600, 0]);
    }

    #[test]
    fn the_bound_of_a_removed_bucket_holds_for_its_name_and_no_other() {
        let (mut removed, mut heir) = (DateTable::new(SLOTS), DateTable::new(2 * SLOTS));
        (1..=100).for_each(|it| drop(note(&mut removed, it, 600, 0)));
        heir.merge(&removed.bequest(1), 0);
        assert_eq!([1, 2].map(|bucket| heir.bound_s(Some(bucket))), [600, 0]);
    }

    #[test]
    fn however_wild_a_date_is_the_bound_covers_it_until_it_is_given_up() {
        let mut table = DateTable::new(SLOTS);
        (0..100).for_each(|it| drop(note(&mut table, it, WILD_S + it, 0)));
        assert!((0..100).all(|it| bound_s(&table, it) >= WILD_S + it));
        assert_eq!(table.forget_after(50), 0..SLOTS);
        assert!((0..100).all(|it| bound_s(&table, it) == 50));
        assert!(table.forget_after(40 + WILD_S).is_empty());
        note(&mut table, 7, 600, 50);
        assert_eq!([7, 8].map(|it| bound_s(&table, it)), [600, 50]);
    }

    #[test]
    fn with_a_right_clock_the_bound_stays_in_the_past_however_fast_objects_come_and_go() {
        let mut table = DateTable::new(SLOTS);
        for object in 10_000..30_000 {
            let now_s = object / 1000;
            note(&mut table, object, now_s, now_s);
            assert!(table.bound_s(None) < now_s - CURRENT_S && table.date_s(object, None) == now_s);
        }
        assert!(table.export(None).named.len() <= 3000);
        (0..2 * MAX_CURRENT_NAMES as u64).for_each(|it| drop(note(&mut table, it + 1, 99, 99)));
        assert_eq!(table.export(None).named.len(), SLOTS + MAX_CURRENT_NAMES);
        assert_eq!(table.bound_s(None), 99);
    }

    #[test]
    fn no_date_is_forgotten_downwards_by_what_is_saved() {
        let (mut table, mut saved) = (DateTable::new(SLOTS), BTreeMap::new());
        let mut latest_s = BTreeMap::new();
        for step in 0..500_u64 {
            let draw = Name::hash(step.to_le_bytes());
            let (object, date_s) =
                (draw % 40, step + (draw >> 8) % if step % 3 == 0 { 100 } else { 3 });
            for slot in note(&mut table, object, date_s, step) {
                saved.insert(slot, (table.slot(slot), table.saved_bound_s()));
            }
            latest_s.insert(object, date_s.max(*latest_s.get(&object).unwrap_or(&0)));
            if step % 7 == 0 {
                table = DateTable::new(SLOTS);
                for (&slot, &(named, others_s)) in &saved {
                    table.restore(slot, named, others_s);
                }
            }
            assert!(latest_s.iter().all(|(&object, &date_s)| bound_s(&table, object) >= date_s));
        }
    }
}
