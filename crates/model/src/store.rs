//! One disk, as a plain map.
//!
//! The map holds what the disk has *promised*: for each key, the highest write that it has
//! acknowledged or shown to a reader. Beside it are the writes that were merely *attempted*.
//! There is one rule, [`Model::observe`]:
//!
//! > A key holds one whole write that was attempted on it, and none lower than was promised.
//!
//! It is the rule for a read, and it is also the rule for what a crash may leave. So what was
//! promised persists, nothing older comes back, and an unfinished write is there whole or not at
//! all. Flushes, compaction, garbage collection and scrub do not appear, because they must change
//! nothing.

use std::collections::BTreeMap;

/// What a write leaves under a key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Value<V> {
    /// Put.
    Object(V),
    /// Deleted.
    Tombstone,
    /// A note, whose bytes follow from its version. It replaces a tombstone of that version too.
    Note,
    /// Never written, or forgotten.
    Absent,
}

/// One write to a key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Write<V> {
    /// The higher version wins. Forgetting a version comes just after writing it.
    pub version: u64,
    /// What it leaves.
    pub value: Value<V>,
}

impl<V> Write<V> {
    /// How every key starts.
    pub const NOTHING: Self = Self { version: 0, value: Value::Absent };

    /// The order in which writes supersede each other.
    pub fn rank(&self) -> (u64, bool, bool) {
        (self.version, matches!(self.value, Value::Absent), matches!(self.value, Value::Note))
    }
}

/// See the [module](self).
#[derive(Debug, Clone)]
pub struct Model<K, V> {
    promised: BTreeMap<K, Write<V>>,
    attempted: BTreeMap<K, Vec<Write<V>>>,
}

impl<K, V> Default for Model<K, V> {
    fn default() -> Self {
        Self { promised: BTreeMap::new(), attempted: BTreeMap::new() }
    }
}

impl<K: Ord + Clone, V: Clone + PartialEq> Model<K, V> {
    /// The least that `key` may hold from now on.
    pub fn promised(&self, key: &K) -> Write<V> {
        self.promised.get(key).cloned().unwrap_or(Write::NOTHING)
    }

    /// Every key that was ever written.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.attempted.keys()
    }

    /// A write was submitted, and may take effect at any time.
    pub fn attempt(&mut self, key: &K, write: Write<V>) {
        self.attempted.entry(key.clone()).or_default().push(write);
    }

    /// A write was refused, and must never take effect.
    pub fn refuse(&mut self, key: &K, write: &Write<V>) {
        let writes = self.attempted.entry(key.clone()).or_default();
        if let Some(nth) = writes.iter().rposition(|other| other == write) {
            writes.remove(nth);
        }
    }

    /// The disk said that `key` holds the write that `is_it` recognises, in answer to a question
    /// asked when `since` was promised. Returns that write, which is promised from now on, or
    /// `None` if the disk may not say so.
    pub fn observe(
        &mut self,
        key: &K,
        since: &Write<V>,
        is_it: impl Fn(&Write<V>) -> bool,
    ) -> Option<Write<V>> {
        let allowed = self.attempted.get(key).into_iter().flatten().chain([since]);
        let allowed = allowed.filter(|write| write.rank() >= since.rank() && is_it(write));
        let seen = allowed.min_by_key(|write| write.rank())?.clone();
        if seen.rank() > self.promised(key).rank() {
            self.promised.insert(key.clone(), seen.clone());
        }
        Some(seen)
    }

    /// The disk has restarted, and `key` has been observed since. What did not survive the crash
    /// must never appear later.
    pub fn settle(&mut self, key: &K) {
        self.attempted.insert(key.clone(), vec![self.promised(key)]);
    }

    /// Takes back a promise, down to an `earlier` one. This is only for a disk that admits to
    /// having lost its last writes to rot, which is for its peers to mend.
    pub fn retract(&mut self, key: &K, earlier: Write<V>) {
        self.promised.insert(key.clone(), earlier);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(version: u64) -> Write<u64> {
        Write { version, value: Value::Object(version) }
    }

    fn may_hold(model: &Model<(), u64>, write: &Write<u64>) -> bool {
        model.clone().observe(&(), &model.promised(&()), |other| other == write).is_some()
    }

    #[test]
    fn a_write_may_be_lost_until_it_is_seen_and_never_after() {
        let mut model = Model::default();
        [1, 2].into_iter().for_each(|version| model.attempt(&(), put(version)));
        assert!([Write::NOTHING, put(1), put(2)].iter().all(|write| may_hold(&model, write)));
        assert!(!may_hold(&model, &put(3)));

        model.observe(&(), &Write::NOTHING, |write| write.version == 2).unwrap();
        assert!(may_hold(&model, &put(2)));
        assert!(!may_hold(&model, &put(1)) && !may_hold(&model, &Write::NOTHING));
    }

    #[test]
    fn a_write_that_was_refused_or_lost_in_a_crash_never_appears() {
        let mut model = Model::default();
        [1, 2].into_iter().for_each(|version| model.attempt(&(), put(version)));
        model.refuse(&(), &put(1));
        assert!(!may_hold(&model, &put(1)));
        model.settle(&());
        assert!(!may_hold(&model, &put(2)));
    }
}
