//! What was durable on a drive from one moment to the next.
//!
//! A drive keeps all that it has ever held, which costs little, as each state shares most of its
//! bytes with the one before. Reading one is dear, and is done only when a check asks.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use cairn_disk::{Image, SimDisk};
use cairn_store::{Config, Key, Label, Opened};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{Autopsy, executor};

/// How many autopsies are kept, in case they are wanted again. A check goes through all states once
/// for each key, so in a run with more states than this it finds none kept.
const KEPT_AUTOPSIES: usize = 16_384;

/// How many of the latest keep their stores open, even if nothing has been read from them.
const KEPT_STORES: usize = 4;

/// About how many polls of a task take as long as one autopsy.
const STEPS_AN_AUTOPSY: u64 = 100;

thread_local! {
    static RECENT: RefCell<VecDeque<Arc<Autopsy>>> = RefCell::default();
}

/// One state of a drive's medium.
pub struct Contents {
    /// When it came about.
    pub since: Duration,
    /// Whether a fault brought it about, and not the drive's node.
    pub by_fault: bool,
    /// How many requests had gone wrong by then without saying so.
    pub lies: u64,
    disk: SimDisk,
    /// If a fault may have struck under a running store: which store, and what that took it to hold.
    twin: Option<(usize, SimDisk)>,
    in_use: Mutex<Option<Weak<Autopsy>>>,
    autopsy: Mutex<Option<Weak<Autopsy>>>,
    outline: OnceLock<Outline>,
    outline_in_use: OnceLock<Outline>,
    /// The answers of [`bears_out`](Self::bears_out).
    notes: Mutex<BTreeMap<u64, bool>>,
}

/// The little of an autopsy that is kept for the whole run. Most keys are in few of a drive's states,
/// and this spares the others an autopsy for each.
pub struct Outline {
    /// What recovery found, if it succeeded.
    pub opened: Option<Opened>,
    /// The hash of each key, if all can be listed.
    keys: Option<Vec<u64>>,
}

impl Outline {
    fn of(autopsy: &Autopsy) -> Self {
        let keys = autopsy.is_complete.then(|| autopsy.entries.keys().map(|it| xxh3_64(it)));
        Self { opened: autopsy.opened.as_ref().ok().copied(), keys: keys.map(Vec::from_iter) }
    }

    /// Whether it opens, though part of its index cannot be read.
    pub fn has_lost_a_leaf(&self) -> bool {
        self.opened.is_some() && self.keys.is_none()
    }

    /// False only if the index certainly has nothing under `key`.
    pub fn may_have(&self, key: &Key) -> bool {
        self.keys.as_ref().is_none_or(|keys| keys.contains(&xxh3_64(key)))
    }
}

impl Contents {
    pub(super) fn of(disk: &SimDisk, by_fault: bool, twin: Option<(usize, &SimDisk)>) -> Self {
        let lies = disk.counters().flips + disk.counters().misdirected_writes;
        Self {
            since: executor::now(),
            by_fault,
            lies,
            disk: disk.durable(),
            twin: twin.map(|(store, disk)| (store, disk.durable())),
            in_use: None.into(),
            autopsy: None.into(),
            outline: OnceLock::new(),
            outline_in_use: OnceLock::new(),
            notes: Mutex::default(),
        }
    }

    /// The bytes, to put back on a drive.
    pub fn image(&self) -> Image {
        self.disk.snapshot()
    }

    /// What a store makes of it.
    pub fn autopsy(&self) -> Arc<Autopsy> {
        recall(&mut self.autopsy.lock(), || Autopsy::of(self.disk.clone()))
    }

    /// Whether a store opens it with a flush count of `noted`, if it has a note of that. With no note,
    /// as in an autopsy, rot in the last batch passes for a torn write, and the count is lower.
    pub fn bears_out(&self, noted: u64) -> bool {
        let Some(Opened { label, .. }) = self.outline().opened else { return false };
        *self.notes.lock().entry(noted).or_insert_with(|| {
            self.autopsy_with_note(label, noted).opened.is_ok_and(|it| it.flush_count == noted)
        })
    }

    /// What a store makes of it that has `noted` a flush count for `label`, and so corrects flipped bits.
    pub fn autopsy_with_note(&self, label: Label, noted: u64) -> Autopsy {
        let config = Config { noted_flush_counts: [(label, noted)].into(), ..Config::default() };
        Autopsy::with(self.disk.clone(), config)
    }

    /// What the store that was running made of it. That has its index in memory, whatever rot has
    /// done to the log, but must read each value from the medium as it is.
    pub fn in_use(&self) -> Arc<Autopsy> {
        let Some((_, twin)) = &self.twin else { return self.autopsy() };
        recall(&mut self.in_use.lock(), || Autopsy::of(twin.clone()).running_on(self.disk.clone()))
    }

    /// Tells that store from the drive's others, if it may know more than an autopsy.
    pub fn store(&self) -> Option<usize> {
        self.twin.as_ref().map(|(store, _)| *store)
    }

    /// Takes one autopsy at most, however often it is asked.
    pub fn outline(&self) -> &Outline {
        self.outline.get_or_init(|| Outline::of(&self.autopsy()))
    }

    /// The same of what is [in use](Self::in_use).
    pub fn outline_in_use(&self) -> &Outline {
        match self.twin {
            Some(_) => self.outline_in_use.get_or_init(|| Outline::of(&self.in_use())),
            None => self.outline(),
        }
    }

    /// Whether a fault has just changed it, or a write has gone astray by now.
    pub fn is_spoilt(&self) -> bool {
        self.by_fault || self.lies > 0
    }

    /// Whether any check has looked at it.
    pub fn was_examined(&self) -> bool {
        self.autopsy.lock().is_some()
    }
}

fn recall(known: &mut Option<Weak<Autopsy>>, take: impl FnOnce() -> Autopsy) -> Arc<Autopsy> {
    known.as_ref().and_then(Weak::upgrade).unwrap_or_else(|| {
        executor::spend(STEPS_AN_AUTOPSY);
        let autopsy = Arc::new(take());
        *known = Some(Arc::downgrade(&autopsy));
        RECENT.with_borrow_mut(|recent| {
            recent.push_front(autopsy.clone());
            recent.truncate(KEPT_AUTOPSIES);
            recent.get(KEPT_STORES).inspect(|it| it.close_if_unused());
        });
        autopsy
    })
}

/// Lets go of a run's autopsies.
pub(super) fn end_run() {
    RECENT.take();
}
