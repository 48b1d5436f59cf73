//! What the index last said about busy keys, for those who would rather not wait for the store.
//!
//! Every get asks two disks for a version, and a store takes one step at a time. So a copy of each
//! durable answer is kept here until the key's entry changes. Both happen within the store's step,
//! so a copy is never anything but what the store itself would answer at that moment.

use std::sync::OnceLock;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Key, Stat};

const SLOTS: usize = 16_384;

type Slot = Mutex<Option<Box<(Key, Stat)>>>;

/// A key has one slot, and pushes out whichever other was there. An idle disk has no slots at all.
#[derive(Default)]
pub struct Glances(OnceLock<Box<[Slot]>>);

impl Glances {
    pub fn get(&self, key: &[u8]) -> Option<Stat> {
        let slot = self.0.get()?[place(key)].lock();
        slot.as_deref().filter(|(kept, _)| kept == key).map(|(_, stat)| *stat)
    }

    /// `stat` must be durable, and the latest.
    pub fn keep(&self, key: &Key, stat: Stat) {
        let slots = self.0.get_or_init(|| (0..SLOTS).map(|_| Slot::default()).collect());
        *slots[place(key)].lock() = Some(Box::new((key.clone(), stat)));
    }

    pub fn forget(&self, key: &[u8]) {
        if let Some(slots) = self.0.get() {
            slots[place(key)].lock().take_if(|kept| kept.0 == key);
        }
    }

    pub fn forget_all(&self) {
        self.0.get().into_iter().flatten().for_each(|slot| *slot.lock() = None);
    }
}

fn place(key: &[u8]) -> usize {
    xxh3_64(key) as usize % SLOTS
}
