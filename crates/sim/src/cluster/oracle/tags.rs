//! Invariant: an object is read only with tags that were set on it, and with the latest of those.
//!
//! A request to set tags does not say which object it met. That is known once the tags have been
//! read, or if the same object was seen both before and after the request, and no limit applied
//! to it in between.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cairn_cluster::key::{self, Kind};
use cairn_store::{Key, Version};

use super::copies::Copies;
use super::history::time;
use super::limits::{Limits, Write};
use crate::Violation;
use crate::cluster::machinery::{executor, trace};
use crate::cluster::{Value, World};

/// All tags that were set, and every read of tags. Times are the history's.
#[derive(Default)]
pub struct Tags {
    writes: RefCell<BTreeMap<Bytes, Tagging>>,
    reads: RefCell<Vec<Reading>>,
}

struct Tagging {
    key: Key,
    start: u64,
    /// When they were first acknowledged or read.
    told: Option<u64>,
    /// The object that they have been read with.
    owner: Option<Value>,
}

impl Tagging {
    /// When the request began, and when a client was told of it, at the latest by `read`.
    fn span(&self, read: &Reading) -> (Duration, Duration) {
        (time(self.start), time(self.told.unwrap_or(read.start)))
    }
}

#[derive(Debug)]
struct Reading {
    key: Key,
    start: u64,
    end: u64,
    value: Value,
    tags: Option<Bytes>,
}

impl Tags {
    /// Enters a request to set `tags`, which must be like no others.
    pub fn begin_write(&self, key: Key, tags: Bytes, start: u64) {
        self.writes.borrow_mut().insert(tags, Tagging { key, start, told: None, owner: None });
    }

    /// That request is acknowledged.
    pub fn acknowledge(&self, tags: &Bytes, end: u64) {
        self.writes.borrow_mut().get_mut(tags).expect("they were entered").told.get_or_insert(end);
    }

    /// Enters a read that found `value` with `tags`.
    pub fn read(&self, key: Key, (start, end): (u64, u64), value: Value, tags: Option<Bytes>) {
        if let Some(tags) = &tags {
            let mut writes = self.writes.borrow_mut();
            let is_its_own = writes.get_mut(tags).is_some_and(|write| {
                write.told.get_or_insert(end);
                write.key == key && *write.owner.get_or_insert(value) == value
            });
            if !is_its_own {
                executor::fail(format!("{value:?} was read with {tags:?}, which are not its own"));
            }
            trace::count("tags read");
        }
        self.reads.borrow_mut().push(Reading { key, start, end, value, tags });
    }

    /// Checks that no read missed tags which a client had been told of before it began.
    pub fn check(&self, world: &World) -> Result<(), Violation> {
        let writes = self.writes.borrow();
        for read in self.reads.borrow().iter() {
            let shown = read.tags.as_ref().map(|tags| writes.get(tags).and_then(|it| it.told));
            let was_missed = |write: &Tagging| {
                write.key == read.key
                    && write.told.is_some_and(|told| told < read.start)
                    && shown.is_none_or(|told| told < Some(write.start))
                    && match write.owner {
                        Some(owner) => owner == read.value,
                        None => world.history.had_shown(&read.key, read.value, write.start),
                    }
            };
            for (tags, write) in writes.iter().filter(|(_, write)| was_missed(write)) {
                if !has_lapsed(world, tags, write, read)
                    && !may_have_met_another(world, write, read)
                    && !went_with_their_object(world, tags, write, read)
                {
                    return Err(Violation(format!("{read:?} misses {tags:?}")));
                }
            }
        }
        Ok(())
    }
}

/// Whether tags that nobody has read were set when the object of `read` may have been forgotten.
fn may_have_met_another(world: &World, write: &Tagging, read: &Reading) -> bool {
    let lapse = world.history.lapse_of_shown(world, &read.key, read.value, write.start);
    let lapse = lapse.filter(|(at, _)| write.owner.is_none() && Some(*at) <= write.told.map(time));
    lapse.map(|(_, excuse)| excuse.invoke()).is_some()
}

/// Whether the tags were deleted while a limit applied to the object of `read`. They are swept once
/// their object is gone, and do not return if it does.
fn went_with_their_object(world: &World, tags: &Bytes, write: &Tagging, read: &Reading) -> bool {
    let lapse = |(key, version): (Key, Version)| {
        let copies = Copies::of(world, &key);
        let deletes = copies.entries(time(read.end)).filter(|it| it.object.is_none());
        let delete = deletes.map(|it| it.version).filter(|&it| it > version).min()?;
        let swept = copies.first_flush(delete)?;
        let tick = swept.as_micros() as u64;
        let lapse = world.history.lapse_of_shown(world, &read.key, read.value, tick);
        lapse.filter(|(at, _)| read.tags.is_none() && *at <= swept)
    };
    let lapse = entries_of(world, tags, write, read).into_iter().find_map(lapse);
    lapse.map(|(_, excuse)| excuse.invoke()).is_some()
}

/// Whether a limit applied to the tags by the end of `read`.
fn has_lapsed(world: &World, tags: &Bytes, write: &Tagging, read: &Reading) -> bool {
    let (began, told) = write.span(read);
    let lapse = |(key, version)| Limits::of(world, &key).lapse(Write { version, began, told });
    let mut lapses = entries_of(world, tags, write, read).into_iter().filter_map(lapse);
    let lapse = lapses.find(|(at, _)| *at <= time(read.end));
    lapse.map(|(_, excuse)| excuse.invoke()).is_some()
}

/// The keys and versions under which the tags were stored. Only the drives know those.
fn entries_of(
    world: &World,
    tags: &Bytes,
    write: &Tagging,
    read: &Reading,
) -> BTreeSet<(Key, Version)> {
    let (began, told) = write.span(read);
    let (prefix, mut entries) = (key::as_kind(&write.key, Kind::Tags), BTreeSet::new());
    for contents in world.drives().flat_map(|(_, drive)| drive.between(began, told)) {
        let autopsy = contents.autopsy();
        let has_them = |key: &Key| {
            key.starts_with(&prefix) && autopsy.read(key).is_some_and(|(found, _)| found == tags)
        };
        let found = autopsy.entries.iter().filter(|(key, _)| has_them(key));
        entries.extend(found.map(|(key, stat)| (key.clone(), stat.version)));
    }
    entries
}
