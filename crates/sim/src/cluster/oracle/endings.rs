//! Invariant: a multipart upload is completed or aborted, but not both.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::{VersionId, key};
use cairn_store::{Key, Version};

use super::Excuse;
use super::limits::{Limits, Write};
use crate::cluster::World;
use crate::cluster::machinery::executor;

/// What a client has been told became of an upload.
#[derive(Debug, Clone, Copy)]
pub enum Ending {
    /// It is now the object with this id and version.
    Completed(VersionId, Version),
    /// It left no object.
    Aborted,
}

/// How one upload is ending.
#[derive(Debug, Default)]
pub struct Endings {
    /// Every ending that was acknowledged, and when.
    told: RefCell<Vec<(Ending, Duration)>>,
    /// Each completion that is under way holds a clone.
    completions: Rc<()>,
}

impl Endings {
    /// A completion is under way for as long as the result is kept.
    pub fn begin_completion(&self) -> Rc<()> {
        self.completions.clone()
    }

    /// Whether one is.
    pub fn is_being_completed(&self) -> bool {
        Rc::strong_count(&self.completions) > 1
    }

    /// Enters an ending of the upload whose key is `record`, and checks it against those before it.
    pub fn acknowledge(&self, world: &World, record: &Key, ending: Ending) {
        let is_abort = |it| matches!(it, Ending::Aborted);
        let mut endings = self.told.borrow_mut();
        for &(earlier, told) in endings.iter().filter(|it| is_abort(it.0) != is_abort(ending)) {
            match earlier.excuses(world, record, told) {
                Some(excuses) => excuses.into_iter().for_each(Excuse::invoke),
                None => executor::fail("an upload was both completed and aborted".into()),
            }
        }
        endings.push((ending, executor::now()));
    }
}

impl Ending {
    /// Why it no longer binds, if a limit has applied to everything that it wrote. A completion may
    /// be acknowledged before the upload's record is deleted.
    fn excuses(self, world: &World, record: &Key, told: Duration) -> Option<Vec<Excuse>> {
        let limits = Limits::of(world, record);
        let (copies, highest) = limits.copies_behind(told, told);
        let tombstone = copies.tombstone_up_to(highest, told);
        let mut writes = Vec::from_iter(tombstone.map(|version| (record.clone(), version)));
        if let Self::Completed(id, version) = self {
            writes.push((key::register(&key::object_of(record), id), version));
        }
        let excuse = |(key, version): &(Key, Version)| {
            let limits = Limits::of(world, key);
            let began = limits.copies_behind(told, told).0.first_flush(*version).unwrap_or(told);
            Some(limits.lapse(Write { version: *version, began, told })?.1)
        };
        writes.iter().map(excuse).collect::<Option<_>>().filter(|_| !writes.is_empty())
    }
}
