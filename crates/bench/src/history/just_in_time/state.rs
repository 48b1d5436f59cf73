//! How far one order of a history has got, and the moves that are worth trying from there.

use std::collections::BTreeSet;

use super::timeline::{Entry, Timeline};
use crate::history::{Action, Condition, Outcome, ValueId};

/// An entry of the timeline is *open* once it may come next, that is when nothing that must come
/// before its start is left.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct State {
    /// How many entries have been opened. Those in neither set below are done with.
    pub opened: usize,
    pub value: Option<ValueId>,
    /// Open entries that have yet to take effect.
    pub required: BTreeSet<usize>,
    /// Open writes that may take effect or not. More of them never do harm.
    pub optional: BTreeSet<usize>,
}

/// Open writes of one kind differ only in how long they can wait, so only the most urgent is tried.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    condition: Option<Condition>,
    /// `None` for a delete. `Some(None)` for a put of a value that nothing is going to name.
    puts: Option<Option<ValueId>>,
    is_required: bool,
    is_acknowledged: bool,
    rules_out: usize,
}

impl State {
    pub fn first(timeline: &Timeline) -> Self {
        let (required, optional) = Default::default();
        Self { opened: 0, value: None, required, optional }.advanced(timeline)
    }

    pub fn is_complete(&self) -> bool {
        self.required.is_empty() && self.optional.is_empty()
    }

    pub fn open_count(&self) -> usize {
        self.required.len() + self.optional.len()
    }

    pub fn successors(&self, timeline: &Timeline) -> Vec<Self> {
        let most_urgent = self.most_urgent(timeline);
        let is_worth_trying = |&at: &usize| {
            timeline[at].outcome.is_some()
                && timeline[at].fits(self.value)
                && !self.is_needed_after(timeline, at)
                // An optional write can be put off until something is waiting for it.
                && (self.required.contains(&at)
                    || most_urgent == Some(at)
                    || self.is_awaited(timeline, at))
        };
        let mut writes: Vec<_> = self.open().filter(is_worth_trying).collect();
        writes.sort_by_key(|&at| match &timeline[at] {
            Entry { outcome: Some(Outcome::Unknown), .. } => u64::MAX,
            entry => entry.deadline.unwrap_or(entry.operation.end),
        });
        let mut kinds = BTreeSet::new();
        writes.retain(|&at| kinds.insert(self.kind(timeline, at)));
        let mut successors: Vec<_> = writes.iter().map(|&at| self.after(timeline, at)).collect();

        if let Some(at) = most_urgent.filter(|at| self.optional.contains(at)) {
            let mut without = self.clone();
            without.optional.remove(&at);
            successors.push(without.advanced(timeline));
        }
        successors
    }

    fn open(&self) -> impl Iterator<Item = usize> {
        self.required.iter().chain(&self.optional).copied()
    }

    pub fn most_urgent(&self, timeline: &Timeline) -> Option<usize> {
        self.open().filter_map(|at| Some((timeline[at].deadline?, at))).min().map(|(_, at)| at)
    }

    /// A value never comes back, so it must not be replaced while anything else needs it.
    fn is_needed_after(&self, timeline: &Timeline, write: usize) -> bool {
        self.value.is_some_and(|value| {
            timeline.last_to_need(value) >= Some(self.opened)
                || self.required.iter().any(|&at| at != write && timeline[at].needs(value))
        })
    }

    fn may_come(&self, timeline: &Timeline, value: ValueId) -> bool {
        timeline.put_of(value).is_some_and(|put| {
            put >= self.opened || self.required.contains(&put) || self.optional.contains(&put)
        })
    }

    fn is_awaited(&self, timeline: &Timeline, write: usize) -> bool {
        let new = timeline[write].operation.action.value_put();
        self.open().any(|at| timeline[at].fits(new) && !timeline[at].fits(self.value))
    }

    fn kind(&self, timeline: &Timeline, at: usize) -> Kind {
        let write = &timeline[at];
        let is_named = |value: &ValueId| {
            timeline.last_to_name(*value) >= Some(self.opened)
                || self.open().any(|at| timeline[at].names == Some(*value))
        };
        Kind {
            condition: write.operation.action.condition(),
            puts: write.operation.action.value_put().map(|value| Some(value).filter(is_named)),
            is_required: self.required.contains(&at),
            is_acknowledged: write.deadline.is_some(),
            rules_out: self.optional.iter().filter(|&&at| write.rules_out(&timeline[at])).count(),
        }
    }

    fn after(&self, timeline: &Timeline, at: usize) -> Self {
        let write = &timeline[at];
        let mut next = self.clone();
        next.required.remove(&at);
        next.optional.retain(|&other| {
            let other = &timeline[other];
            !write.rules_out(other) && other.names.is_none_or(|it| self.may_come(timeline, it))
        });
        if write.operation.action.condition().is_none() {
            next.hide_writes(timeline);
        }
        next.optional.remove(&at);
        next.value = write.operation.action.value_put();
        next.advanced(timeline)
    }

    /// Just before a plain write, any other plain write and the gets of its value can take effect
    /// and leave no trace. Such a write then need not happen later, but still may. This one state
    /// stands for every subset of them.
    fn hide_writes(&mut self, timeline: &Timeline) {
        for at in self.required.clone() {
            let write = &timeline[at];
            if !matches!(write.operation.action, Action::Put(..) | Action::Delete(_))
                || self.optional.iter().any(|&other| write.rules_out(&timeline[other]))
            {
                continue;
            }
            if let Some(value) = write.operation.action.value_put() {
                let mut users = self.required.iter().filter(|&&it| timeline[it].needs(value));
                if timeline.last_to_need(value) >= Some(self.opened)
                    || users.any(|&it| timeline[it].outcome.is_some())
                {
                    continue;
                }
                self.required.retain(|&get| !timeline[get].needs(value));
            }
            self.required.remove(&at);
            self.optional.insert(at);
        }
    }

    /// Lets every read that fits take effect, which can do no harm, and opens what may follow.
    fn advanced(mut self, timeline: &Timeline) -> Self {
        let is_left = |at: usize| timeline[at].outcome.is_some() || !timeline[at].fits(self.value);
        self.required.retain(|&at| is_left(at));
        let mut now = self.open().filter_map(|at| timeline[at].deadline).min().unwrap_or(u64::MAX);
        while let Some(entry) = timeline.get(self.opened).filter(|it| it.operation.start <= now) {
            match entry.deadline {
                Some(deadline) if is_left(self.opened) => {
                    self.required.insert(self.opened);
                    now = now.min(deadline);
                }
                Some(_) => {}
                None => drop(self.optional.insert(self.opened)),
            }
            self.opened += 1;
        }
        if self.opened == timeline.len() && self.required.is_empty() {
            self.optional.clear();
        }
        self
    }
}
