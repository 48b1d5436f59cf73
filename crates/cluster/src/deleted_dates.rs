//! The dates of deleted objects, so that the next object of the same name gets a later one.
//!
//! Only a date that is ahead of the clocks matters, but a clock cannot tell which those are: it may
//! be the one that is wrong. So the latest dates are kept by name, and one bound for all the others.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::node::clock::is_wild;

/// The most dates that a table keeps by name.
pub(crate) const MAX_SLOTS: usize = 2048;

/// An object as clients name it, in hashes. Unlike its key, it is the same in a bucket that was
/// removed and made again.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Name {
    pub object: u64,
    pub bucket: u64,
}

impl Name {
    /// Stands for all the objects of a removed bucket that are not named.
    const OTHERS: u64 = 0;

    pub fn hash(name: impl AsRef<[u8]>) -> u64 {
        xxh3_64(name.as_ref())
    }
}

/// What one table tells another. Dates are in whole seconds, as clients see them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct DeletedDates {
    pub named: Vec<(Name, u64)>,
    /// No earlier than any that is left out.
    pub others_s: u64,
}

/// A fixed number of slots, each with a name and its date, or 0 if it is empty.
pub(crate) struct DateTable {
    slots: Vec<(Name, u64)>,
    slot_of: BTreeMap<Name, usize>,
    others_s: u64,
}

impl DateTable {
    pub fn new(slots: usize) -> Self {
        Self { slots: vec![Default::default(); slots], slot_of: BTreeMap::new(), others_s: 0 }
    }

    /// The latest date of `object` in `bucket`, or in any bucket if its name is not known.
    pub fn date_s(&self, object: u64, bucket: Option<u64>) -> u64 {
        let [first, last] = [0, u64::MAX].map(|any| Name { object, bucket: bucket.unwrap_or(any) });
        self.slot_of.range(first..=last).map(|(_, &slot)| self.slots[slot].1).max().unwrap_or(0)
    }

    pub fn others_s(&self) -> u64 {
        self.others_s
    }

    /// No earlier than the date of any object of `bucket` that it does not name, unless that is wild.
    pub fn bound_s(&self, bucket: Option<u64>, now_ms: u64) -> u64 {
        latest_sound_s([self.others_s, self.date_s(Name::OTHERS, bucket)], now_ms)
    }

    /// For a table with the dates of one `bucket`. Its bound then has no bearing on other buckets.
    pub fn bequest(&self, bucket: u64) -> DeletedDates {
        let mut named = self.export(Some(bucket)).named;
        named.push((Name { object: Name::OTHERS, bucket }, self.others_s));
        named.retain(|&(_, date_s)| date_s > 0);
        DeletedDates { named, others_s: 0 }
    }

    pub fn slot(&self, slot: usize) -> (Name, u64) {
        self.slots[slot]
    }

    /// What it has of `bucket`, or of all.
    pub fn export(&self, bucket: Option<u64>) -> DeletedDates {
        let wanted = self.slot_of.iter().filter(|(it, _)| bucket.is_none_or(|b| b == it.bucket));
        let named = wanted.map(|(_, &slot)| self.slots[slot]).collect();
        DeletedDates { named, others_s: self.others_s }
    }

    /// Gives the slots that must be saved for that, each together with the bound.
    pub fn merge(&mut self, dates: &DeletedDates, now_ms: u64) -> Vec<usize> {
        let before_s = self.others_s;
        self.raise_bound(dates.others_s, now_ms);
        let insert = |&(name, date_s): &(Name, u64)| self.insert(name, date_s, now_ms);
        let mut changed: Vec<_> = dates.named.iter().filter_map(insert).collect();
        if changed.is_empty() && self.others_s != before_s {
            changed.push(0);
        }
        changed
    }

    /// Puts back a slot and the bound as they were saved.
    pub fn restore(
        &mut self,
        slot: usize,
        (name, date_s): (Name, u64),
        others_s: u64,
        now_ms: u64,
    ) {
        self.raise_bound(others_s, now_ms);
        self.slots.resize(self.slots.len().max(slot + 1), Default::default());
        // A name that has changed slots is in both, if only the new one was saved.
        if date_s > self.date_s(name.object, Some(name.bucket)) {
            self.slots[slot] = (name, date_s);
            if let Some(earlier) = self.slot_of.insert(name, slot) {
                self.slots[earlier] = Default::default();
            }
        }
    }

    fn insert(&mut self, name: Name, date_s: u64, now_ms: u64) -> Option<usize> {
        if date_s <= self.others_s.max(self.date_s(name.object, Some(name.bucket))) {
            return None;
        }
        let slot = self.slot_of.get(&name).copied().unwrap_or_else(|| self.evict(now_ms));
        self.slots[slot] = (name, date_s);
        self.slot_of.insert(name, slot);
        Some(slot)
    }

    /// The earliest date gives way. But wild ones may never pass, so they keep only half the slots.
    fn evict(&mut self, now_ms: u64) -> usize {
        let dates = || self.slots.iter().enumerate().map(|(slot, &(_, date_s))| (date_s, slot));
        let wild = dates().filter(|&(date_s, _)| is_wild_s(date_s, now_ms)).count();
        let victim = if wild > self.slots.len() / 2 { dates().max() } else { dates().min() };
        let (date_s, slot) = victim.expect("a table has slots");
        self.slot_of.remove(&self.slots[slot].0);
        self.raise_bound(date_s, now_ms);
        slot
    }

    /// A wild bound would hide every sound one. The clock that let it in may have been put right.
    fn raise_bound(&mut self, date_s: u64, now_ms: u64) {
        self.others_s = latest_sound_s([self.others_s, date_s], now_ms);
    }
}

fn latest_sound_s(dates_s: [u64; 2], now_ms: u64) -> u64 {
    dates_s.into_iter().filter(|&it| !is_wild_s(it, now_ms)).max().unwrap_or(0)
}

fn is_wild_s(date_s: u64, now_ms: u64) -> bool {
    is_wild(date_s.saturating_mul(1000), now_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOTS: usize = 16;
    const WILD_S: u64 = 1_000_000;

    fn note(table: &mut DateTable, object: u64, date_s: u64, now_s: u64) -> Vec<usize> {
        let named = vec![(Name { object, bucket: 1 }, date_s)];
        table.merge(&DeletedDates { named, others_s: 0 }, now_s * 1000)
    }

    fn bound_s(table: &DateTable, object: u64) -> u64 {
        table.date_s(object, Some(1)).max(table.others_s())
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
        assert_eq!([1, 2].map(|bucket| heir.bound_s(Some(bucket), 0)), [600, 0]);
    }

    #[test]
    fn wild_dates_neither_fill_the_table_nor_hide_a_sound_one() {
        let mut table = DateTable::new(SLOTS);
        (0..100).for_each(|it| drop(note(&mut table, it, WILD_S + it, WILD_S + it)));
        (100..104).for_each(|it| drop(note(&mut table, it, 600, 0)));
        assert!((100..104).all(|it| table.date_s(it, Some(1)) == 600));
        assert_eq!(table.others_s(), 0);
    }

    #[test]
    fn no_date_is_forgotten_downwards_by_what_is_saved() {
        let (mut table, mut saved) = (DateTable::new(SLOTS), BTreeMap::new());
        let mut latest_s = BTreeMap::new();
        for step in 0..500_u64 {
            let draw = Name::hash(step.to_le_bytes());
            let (object, date_s) = (draw % 40, step + (draw >> 8) % 100);
            for slot in note(&mut table, object, date_s, step) {
                saved.insert(slot, (table.slot(slot), table.others_s()));
            }
            latest_s.insert(object, date_s.max(*latest_s.get(&object).unwrap_or(&0)));
            if step % 7 == 0 {
                table = DateTable::new(SLOTS);
                for (&slot, &(named, others_s)) in &saved {
                    table.restore(slot, named, others_s, step * 1000);
                }
            }
            assert!(latest_s.iter().all(|(&object, &date_s)| bound_s(&table, object) >= date_s));
        }
    }
}
