//! Invariant: nothing gets past a lock that was acknowledged, by the rules of [`cairn_model::lock`].
//!
//! As in `stacks.rs`, nothing is promised of a version from when a limit applies to it.

use std::cell::RefCell;
use std::collections::BTreeMap;

use cairn_cluster::{Bypass, ObjectLock, VersionId, key};
use cairn_map::{NodeId, RetentionMode};
use cairn_model::lock::{Event, Line, Lock, Mode, breaches};
use cairn_store::Key;

use super::stacks::first_lapse;
use crate::Violation;
use crate::cluster::World;
use crate::cluster::machinery::{SimRuntime, trace};

/// The record of a run with locks. Times are the history's.
#[derive(Default)]
pub struct Locks {
    /// By register.
    versions: RefCell<BTreeMap<Key, Vec<Line>>>,
    /// By when each began.
    waivers: RefCell<BTreeMap<u64, Waiver>>,
    /// The most that each node's wall clock has ever been ahead.
    leads_ms: RefCell<BTreeMap<NodeId, u64>>,
}

/// A request that is entitled to pass a lock.
struct Waiver {
    null: Key,
    /// Without one it may be for any version.
    id: Option<VersionId>,
    bypass: Bypass,
    end: u64,
}

impl Locks {
    /// A write that left `lock` at `register` has been acknowledged.
    pub fn promise(&self, register: Key, (start, end): (u64, u64), lock: ObjectLock) {
        if in_model(lock) != Lock::default() {
            trace::count("acknowledged locks");
            let line = Line { start, end, event: Event::Locked(in_model(lock)) };
            self.versions.borrow_mut().entry(register).or_default().push(line);
        }
    }

    /// An answer has just shown the lock of a version, or that it is gone.
    pub fn see(&self, register: &Key, (start, end): (u64, u64), lock: Option<ObjectLock>) {
        if let Some(lines) = self.versions.borrow_mut().get_mut(register) {
            let mut leads_ms = Vec::from_iter(self.leads_ms.borrow().values().copied());
            leads_ms.sort_unstable();
            let clocks = SimRuntime::right_ms() + leads_ms.iter().nth_back(1).unwrap_or(&0);
            lines.push(Line {
                start,
                end,
                event: Event::Seen { lock: lock.map(in_model), clocks },
            });
        }
    }

    /// A request that may pass a lock of the name at `null` begins.
    pub fn begin_waiver(&self, start: u64, null: Key, id: Option<VersionId>, bypass: Bypass) {
        self.waivers.borrow_mut().insert(start, Waiver { null, id, bypass, end: u64::MAX });
    }

    /// It is answered.
    pub fn end_waiver(&self, (start, end): (u64, u64), is_refused: bool) {
        let waiver = self.waivers.borrow_mut().remove(&start).filter(|_| !is_refused);
        self.waivers.borrow_mut().extend(waiver.map(|it| (start, Waiver { end, ..it })));
    }

    /// The wall clock of `node` has been made wrong by so much.
    pub fn note_clock(&self, node: NodeId, error_ms: i64) {
        let mut leads_ms = self.leads_ms.borrow_mut();
        let lead_ms = leads_ms.entry(node).or_default();
        *lead_ms = u64::try_from(error_ms).unwrap_or(0).max(*lead_ms);
    }

    /// Checks each version that was ever locked.
    pub fn check(&self, world: &World) -> Result<(), Violation> {
        for (register, lines) in self.versions.borrow().iter() {
            let history = [&lines[..], &self.waivers_of(register)].concat();
            let Some((write, answer)) = breaches(&history).min_by_key(|it| it.1.end) else {
                continue;
            };
            match first_lapse(world, register).filter(|it| it.0 <= answer.end) {
                Some((_, excuse)) => excuse.invoke(),
                None => {
                    return Err(Violation(format!(
                        "the lock of {register:?} was broken: {answer:?} follows {write:?}"
                    )));
                }
            }
        }
        Ok(())
    }

    fn waivers_of(&self, register: &Key) -> Vec<Line> {
        let mut lines = Vec::new();
        for (&start, &Waiver { ref null, id, bypass, end }) in self.waivers.borrow().iter() {
            if *null == key::null_of(register)
                && id.is_none_or(|id| id == key::version_id(register))
            {
                let line = |event| Line { start, end, event };
                lines.extend(bypass.governance.then(|| line(Event::Bypassed)));
                lines.extend(bypass.legal_hold.then(|| line(Event::Lifted)));
            }
        }
        lines
    }
}

fn in_model(lock: ObjectLock) -> Lock {
    let retention = lock.retention.map(|it| match it.mode {
        RetentionMode::Governance => (Mode::Governance, it.until_ms),
        RetentionMode::Compliance => (Mode::Compliance, it.until_ms),
    });
    Lock { retention, is_held: lock.legal_hold == Some(true) }
}
