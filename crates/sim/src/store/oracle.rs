//! Joins the store's answers to the reference model: makes up keys, versions and contents, and
//! says which answers the model allows.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use cairn_model::store::{Model, Value, Write};
use cairn_store::{
    Attributes, Birth, Error, Extension, Header, Key, MAX_NOTE_BYTES, Noted, Stat, Version,
};
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::damage::{Damage, READS};
use super::room::Room;
use super::{Allowance, Hazard, Rig, Setup, noise};
use crate::{Counters, Violation};

pub struct Object {
    /// To be read one after the other.
    pub body: Vec<Bytes>,
    pub metadata: Bytes,
    pub extension_bytes: usize,
    /// For each way in which it was handed to the store, the pieces, with the metadata as one.
    pub cuts: RefCell<Vec<Vec<Bytes>>>,
    /// It must have left any flash area since it was last written.
    pub is_on_platter: Cell<bool>,
    /// A flash area was lost while that was not so.
    was_exposed: Cell<bool>,
}

impl PartialEq for Object {
    fn eq(&self, other: &Self) -> bool {
        (&self.body, &self.metadata) == (&other.body, &other.metadata)
    }
}

impl Object {
    /// Notes that the store is given its body in these pieces.
    pub fn cut_into(&self, pieces: &[Bytes]) {
        self.cuts.borrow_mut().push([pieces, std::slice::from_ref(&self.metadata)].concat());
    }

    /// All the pieces that it may lie in.
    pub fn pieces(&self) -> Vec<Bytes> {
        self.cuts.borrow().concat()
    }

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
    /// How long the extension of each new object is.
    pub extension_bytes: usize,
    pub rng: Xoshiro256PlusPlus,
    pub counters: Counters,
    /// Every write ever made up for a key, as equal versions must have equal contents.
    made: BTreeMap<Key, BTreeMap<u64, Written>>,
    /// For each key, the highest version that was to be forgotten. Writing it or a lower one
    /// again would rightly bring it back, which the model has no words for.
    forgotten: BTreeMap<Key, u64>,
    /// The keys that may have a note.
    pub noted: BTreeSet<Key>,
    /// The versions of the writes in flight.
    in_flight: BTreeMap<Key, Vec<u64>>,
    /// Each promise since the last restart: the flush count then, and the promise before.
    promises: Vec<(u64, Key, Written)>,
    /// So many of those are on the platter, and cannot be taken back.
    covered_promises: usize,
    /// The highest flush count that a durable batch confirms.
    pub confirmed_count: u64,
    pub room: Room,
    rig: Rig,
    /// How many requests the disk had failed when the store last started.
    earlier_errors: u64,
    allowed: BTreeSet<Allowance>,
    /// How many errors have been let pass.
    pub excused_errors: u64,
}

impl Oracle {
    pub fn new(setup: &Setup, rig: Rig) -> Self {
        Self {
            model: Model::default(),
            hazard: setup.hazard,
            extension_bytes: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(setup.seed.rotate_left(32)),
            counters: Counters::default(),
            made: BTreeMap::new(),
            forgotten: BTreeMap::new(),
            noted: BTreeSet::new(),
            in_flight: BTreeMap::new(),
            promises: Vec::new(),
            covered_promises: 0,
            confirmed_count: 0,
            room: Room::new(setup.geometry),
            rig,
            earlier_errors: 0,
            allowed: BTreeSet::new(),
            excused_errors: 0,
        }
    }

    pub fn noise(&mut self, len: u32) -> Bytes {
        noise::draw(&mut self.rng, len as usize)
    }

    pub fn object(&self, body: Vec<Bytes>, metadata: Bytes) -> Object {
        let (cuts, is_on_platter, was_exposed) = Default::default();
        let extension_bytes = self.extension_bytes;
        Object { body, metadata, extension_bytes, cuts, is_on_platter, was_exposed }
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

    /// The same for a note. If a tombstone has that version, the note takes its place.
    pub fn make_note(&mut self, key: &Key, staleness: u64) -> Written {
        self.noted.insert(key.clone());
        let write = self.make(key, staleness, Value::Note);
        if write.value != Value::Tombstone {
            return write;
        }
        self.counters.hit("notes over their own tombstones");
        Write { value: Value::Note, ..write }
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
        if let Value::Object(object) = &write.value {
            object.is_on_platter.set(false);
        }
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
        self.room.store(key, &self.model.promised(key));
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
        seen.filter(|seen| !damaged || self.allow(Allowance::DamagedObject, self.is_hit(seen)))
            .ok_or_else(|| Violation(format!("{key:?} has {stat:?}, and was promised {since:?}")))
    }

    /// The store has restarted with this flush count. Takes back the promises made beyond it.
    pub fn restart(&mut self, flush_count: u64) {
        self.in_flight.clear();
        self.rig.damage().iter_mut().for_each(|damage| damage.note_opening());
        self.promises.drain(..std::mem::take(&mut self.covered_promises));
        for (_, key, before) in self.promises.drain(..).rev().filter(|(at, ..)| *at > flush_count) {
            self.model.retract(&key, before);
        }
    }

    /// How many promises there have been since the last restart.
    pub fn promise_count(&self) -> usize {
        self.promises.len()
    }

    /// A checkpoint has covered the first `count`. Only the rot of every superblock undoes that.
    pub fn cover(&mut self, count: usize) {
        if !matches!(self.hazard, Hazard::Rotting(_)) {
            self.covered_promises = self.covered_promises.max(count);
        }
    }

    /// The flash area is lost, and with it perhaps the bytes of these.
    pub fn expose_objects_on_flash(&self) {
        for write in self.made.values().flat_map(BTreeMap::values) {
            if let Value::Object(object) = &write.value {
                object.was_exposed.update(|was| was || !object.is_on_platter.get());
            }
        }
    }

    /// A process is about to start. Only the errors from now on can excuse anything that it does.
    pub fn forget_errors(&mut self) {
        self.earlier_errors = self.rig.disk().counters().errors;
        self.rig.damage().iter_mut().for_each(|damage| damage.note_new_process());
    }

    pub fn disk_errors(&self) -> u64 {
        self.rig.disk().counters().errors - self.earlier_errors
    }

    /// Asks what faults have hit. On a healthy disk they have hit nothing.
    pub fn faults(&self, have_hit: impl FnOnce(&Damage) -> bool) -> bool {
        self.rig.damage().is_some_and(|damage| have_hit(&damage))
    }

    /// Whether no read may be left by which a store could tell that its flash area still works.
    pub fn has_hit_every_label(&self) -> bool {
        let bytes = self.rig.disk().flash_bytes();
        self.faults(|damage| damage.hit_labels(bytes) == 2)
    }

    /// Whether something has happened to `key` that may keep a link from having its `version`.
    pub fn may_have_gone(&self, key: &Key, version: u64) -> bool {
        let made = &self.made[key];
        made.range(version + 1..).next().is_some()
            || self.is_forgotten(key, version)
            || self.is_hit(&made[&version])
    }

    fn is_hit(&self, write: &Written) -> bool {
        let Value::Object(object) = &write.value else { return false };
        object.was_exposed.get() || self.faults(|damage| damage.has_hit_object(&object.pieces()))
    }

    /// Notes that this run needed `allowance`, and gives back whether it had the `cause` for it.
    pub fn allow(&mut self, allowance: Allowance, cause: bool) -> bool {
        self.allowed.insert(allowance);
        cause
    }

    /// Whether the disk's faults excuse `error`, in answer to a request about `key`.
    pub fn excuse(&mut self, key: Option<&Key>, error: &Error) -> Result<(), Violation> {
        let excused = match error {
            Error::Damaged(damaged) => {
                let mut made = key.and_then(|key| self.made.get(key)).into_iter().flatten();
                let write = made.find(|(number, _)| version(**number) == *damaged);
                let is_hit = write.is_some_and(|(_, write)| self.is_hit(write));
                self.allow(Allowance::DamagedObject, is_hit)
            }
            Error::Unknown => {
                self.allow(Allowance::LostIndex, self.faults(Damage::has_hit_both_copies_of_index))
            }
            Error::Failed(_) => {
                let cause = match self.hazard {
                    Hazard::Failing(_) => self.disk_errors() > 0,
                    Hazard::Flaky(_) => self.disk_errors() >= READS as u64,
                    Hazard::Rotting(_) => self.has_hit_every_label(),
                    _ => false,
                };
                self.allow(Allowance::Stop, cause)
            }
            _ => false,
        };
        self.excused_errors += 1;
        excused
            .then_some(())
            .ok_or_else(|| Violation(format!("an error with no excuse: {error:?} of {key:?}")))
    }

    /// What happened in this run, and which allowances it needed.
    pub fn summary(&self) -> Counters {
        let mut counters = self.counters.clone();
        for allowance in Allowance::ALL {
            counters.add(allowance.counter(), self.allowed.contains(&allowance).into());
        }
        counters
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
    Version { epoch, counter: number % 8, writer, step: 0, born: Birth::new(epoch) }
}

fn attributes(version: u64, object: &Object) -> Attributes {
    let filling = object.extension_bytes.checked_sub(1).map(|it| vec![version as u8; it]);
    let extension = filling.map(|it| Extension::of(&it).expect("it fits")).unwrap_or_default();
    Attributes { etag: [version as u8; 16], modified_ms: version, extension, ..Default::default() }
}

pub fn header(key: &Key, number: u64, object: &Object) -> Header {
    let (key, metadata) = (key.clone(), object.metadata.clone());
    Header { key, version: version(number), attributes: attributes(number, object), metadata }
}

/// The value of the note with this version. Some are empty, and some as long as can be.
pub fn note(number: u64) -> Bytes {
    let len =
        [number as usize * 7 % 60, 0, number as usize % 9, MAX_NOTE_BYTES][number as usize / 2 % 4];
    (0..len).map(|at| (at as u64 + number) as u8).collect()
}

pub fn describes_note(noted: Option<&Noted>, write: &Written) -> bool {
    let value = (write.value == Value::Note).then(|| note(write.version));
    let expected = Noted { version: version(write.version), value };
    noted == Some(&expected).filter(|_| write.value != Value::Absent)
}

fn describes(stat: Option<&Stat>, write: &Written) -> bool {
    let Some(stat) = stat else { return write.value == Value::Absent };
    stat.version == version(write.version)
        && match (&stat.object, &write.value) {
            (None, Value::Tombstone | Value::Note) => true,
            (Some(stat), Value::Object(object)) => {
                (stat.size_bytes, stat.attributes)
                    == (object.size_bytes(), attributes(write.version, object))
            }
            _ => false,
        }
}
