//! Which modes a write may have met.
//!
//! A change of mode binds every write that begins after its acknowledgement. Until then, and for as
//! long as a failed change is the last, a write may go by either mode.

use std::collections::BTreeSet;

use super::{Action, History, Mode, Operation, Rank};

/// The changes of a bucket's mode.
pub(super) struct Modes<'a, R> {
    first: Mode,
    changes: Vec<(&'a Operation<R>, Mode)>,
}

impl<'a, R: Rank> Modes<'a, R> {
    pub fn of(history: &'a History<R>) -> Self {
        let change = |it: &'a Operation<R>| match it.action {
            Action::SetMode(mode) => Some((it, mode)),
            _ => None,
        };
        let changes = history.operations.iter().filter_map(change).collect();
        Self { first: history.first_mode, changes }
    }

    pub fn during(&self, write: &Operation<R>) -> BTreeSet<Mode> {
        let over = self.changes.iter().filter(|(it, _)| it.is_done() && it.end() < write.start);
        let last_start = over.map(|(it, _)| it.start).max();
        let may_hold = |it: &Operation<R>| it.start <= write.end() && Some(it.end()) >= last_start;
        let changed = self.changes.iter().filter(|it| may_hold(it.0)).map(|it| it.1);
        changed.chain(last_start.is_none().then_some(self.first)).collect()
    }
}
