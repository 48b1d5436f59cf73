//! Joins the store's answers to the reference model: makes up keys, versions and contents, and
//! says which answers the model allows.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;

use bytes::Bytes;
use cairn_model::store::{Model, Value, Write};
use cairn_store::{Attributes, Error, Header, Key, Stat, Version};
use rand::{Rng, RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{Hazard, Setup};
use crate::{Counters, Violation};

/// Contents are slices of this, so that the model costs no memory.
static NOISE: LazyLock<Bytes> = LazyLock::new(|| {
    let mut noise = vec![0; 16 << 20];
    Xoshiro256PlusPlus::seed_from_u64(0).fill_bytes(&mut noise);
    noise.into()
});

#[derive(Clone, PartialEq)]
pub struct Object {
    /// To be read one after the other.
    pub body: Vec<Bytes>,
    pub metadata: Bytes,
}

impl Object {
    pub fn size_bytes(&self) -> u64 {
        self.body.iter().map(|piece| piece.len() as u64).sum()
    }

    /// Whether the body has `bytes` at `offset`.
    pub fn has(&self, mut offset: usize, mut bytes: &[u8]) -> bool {
        for piece in &self.body {
            let own = piece.get(offset..).unwrap_or_default();
            let (head, tail) = bytes.split_at(own.len().min(bytes.len()));
            if !own.starts_with(head) {
                return false;
            }
            (offset, bytes) = (offset.saturating_sub(piece.len()), tail);
        }
        bytes.is_empty()
    }
}

impl std::fmt::Debug for Object {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes", self.size_bytes())
    }
}

pub type Written = Write<Rc<Object>>;

pub struct Oracle {
    pub model: Model<Key, Rc<Object>>,
    pub hazard: Hazard,
    pub rng: Xoshiro256PlusPlus,
    pub counters: Counters,
    /// Every write ever made up for a key, as equal versions must have equal contents.
    made: BTreeMap<Key, BTreeMap<u64, Written>>,
    /// For each key, the highest version that was to be forgotten. Writing it or a lower one
    /// again would rightly bring it back, which the model has no words for.
    forgotten: BTreeMap<Key, u64>,
    /// The versions of the writes in flight.
    in_flight: BTreeMap<Key, Vec<u64>>,
    /// Each promise since the last restart: the flush count then, and the promise before.
    promises: Vec<(u64, Key, Written)>,
    /// The highest flush count that a durable batch vouches for.
    pub vouched_count: u64,
    /// Whether anything has happened that may have cost an object its bytes.
    pub harmed: bool,
}

impl Oracle {
    pub fn new(setup: &Setup) -> Self {
        Self {
            model: Model::default(),
            hazard: setup.hazard,
            rng: Xoshiro256PlusPlus::seed_from_u64(setup.seed.rotate_left(32)),
            counters: Counters::default(),
            made: BTreeMap::new(),
            forgotten: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            promises: Vec::new(),
            vouched_count: 0,
            harmed: matches!(setup.hazard, Hazard::Flaky(_) | Hazard::Rotting(_)),
        }
    }

    pub fn noise(&mut self, len: u32) -> Bytes {
        let start = self.rng.random_range(0..NOISE.len() - len as usize);
        NOISE.slice(start..start + len as usize)
    }

    /// A write of `value` with a version `staleness` below the next, or the write that already
    /// has that version.
    pub fn make(&mut self, key: &Key, staleness: u64, value: Value<Rc<Object>>) -> Written {
        let made = self.made.entry(key.clone()).or_default();
        // Every other version is left unused, for stale writes that are not repeats.
        let next = made.last_key_value().map_or(0, |(version, _)| *version) + 2;
        let least = self.forgotten.get(key).map_or(1, |version| version + 1);
        let version = next.saturating_sub(staleness).max(least);
        made.entry(version).or_insert(Write { version, value }).clone()
    }

    /// The forgetting of what `key` is promised to hold, unless a write could undo it.
    pub fn make_forget(&mut self, key: &Key) -> Option<Written> {
        let Write { version, value } = self.model.promised(key);
        let undone = self.in_flight.get(key).is_some_and(|all| all.iter().any(|&v| v <= version));
        (value != Value::Absent && !undone).then(|| {
            let forgotten = self.forgotten.entry(key.clone()).or_default();
            *forgotten = version.max(*forgotten);
            Write { version, value: Value::Absent }
        })
    }

    pub fn is_forgotten(&self, key: &Key, version: u64) -> bool {
        self.forgotten.get(key).is_some_and(|&forgotten| version <= forgotten)
    }

    pub fn begin(&mut self, key: &Key, write: &Written) {
        self.in_flight.entry(key.clone()).or_default().push(write.version);
        self.model.attempt(key, write.clone());
    }

    pub fn end(&mut self, key: &Key, write: &Written) {
        let in_flight = self.in_flight.entry(key.clone()).or_default();
        let nth = in_flight.iter().position(|&version| version == write.version);
        in_flight.swap_remove(nth.expect("it began"));
    }

    /// Checks that `key` may hold what `is_it` recognises, and notes the promise.
    pub fn observe(
        &mut self,
        key: &Key,
        since: &Written,
        flush_count: u64,
        is_it: impl Fn(&Written) -> bool,
    ) -> Option<Written> {
        let before = self.model.promised(key);
        let seen = self.model.observe(key, since, is_it)?;
        if seen.rank() > before.rank() {
            self.promises.push((flush_count, key.clone(), before));
        }
        Some(seen)
    }

    pub fn observe_stat(
        &mut self,
        key: &Key,
        since: &Written,
        flush_count: u64,
        stat: Option<&Stat>,
    ) -> Result<Written, Violation> {
        let damaged = stat.and_then(|stat| stat.object).is_some_and(|object| object.damaged);
        let seen = self.observe(key, since, flush_count, |write| describes(stat, write));
        seen.filter(|_| self.harmed || !damaged)
            .ok_or_else(|| Violation(format!("{key:?} has {stat:?}, and was promised {since:?}")))
    }

    /// The store has restarted with this flush count. Takes back the promises made beyond it.
    pub fn restart(&mut self, flush_count: u64) {
        self.in_flight.clear();
        for (_, key, before) in self.promises.drain(..).rev().filter(|(at, ..)| *at > flush_count) {
            self.model.retract(&key, before);
        }
    }

    /// Whether the disk's faults excuse `error`.
    pub fn excuse(&mut self, error: &Error) -> Result<(), Violation> {
        let excused = match error {
            Error::Damaged(_) => self.harmed,
            Error::Unknown => matches!(self.hazard, Hazard::Flaky(_) | Hazard::Rotting(_)),
            Error::Failed(_) => matches!(self.hazard, Hazard::Failing(_)),
            _ => false,
        };
        self.counters.hit("errors that a disk fault excuses");
        excused
            .then_some(())
            .ok_or_else(|| Violation(format!("an error with no excuse: {error:?}")))
    }
}

/// Keys that sort unlike their numbers, are prefixes of each other, and are sometimes long.
pub fn key(number: u32) -> Key {
    match number % 50 {
        0 if number == 0 => Key::new(),
        49 if number < 200 => format!("{number:0>300}").into(),
        _ => format!("{}/{number}", ["a", "photos", "photos/2027"][number as usize % 3]).into(),
    }
}

pub fn version(number: u64) -> Version {
    let (epoch, writer) = (number / 8, number.wrapping_mul(!0 / 7));
    Version { epoch, counter: number % 8, writer, step: 0, born: epoch }
}

fn attributes(version: u64) -> Attributes {
    Attributes { etag: [version as u8; 16], parts: 0, modified_ms: version }
}

pub fn header(key: &Key, number: u64, object: &Object) -> Header {
    let (key, metadata) = (key.clone(), object.metadata.clone());
    Header { key, version: version(number), attributes: attributes(number), metadata }
}

fn describes(stat: Option<&Stat>, write: &Written) -> bool {
    let Some(stat) = stat else { return write.value == Value::Absent };
    stat.version == version(write.version)
        && match (&stat.object, &write.value) {
            (None, Value::Tombstone) => true,
            (Some(stat), Value::Object(object)) => {
                (stat.size_bytes, stat.attributes)
                    == (object.size_bytes(), attributes(write.version))
            }
            _ => false,
        }
}
