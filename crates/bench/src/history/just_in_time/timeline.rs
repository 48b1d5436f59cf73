//! One key's operations in order of their starts, with what the search asks about each.

use std::collections::BTreeMap;
use std::ops::Deref;

use crate::history::{Action, Condition, Operation, Outcome, ValueId};

pub(super) struct Timeline {
    entries: Vec<Entry>,
    uses: BTreeMap<ValueId, Uses>,
}

pub(super) struct Entry {
    pub operation: Operation,
    /// `None` for a read.
    pub outcome: Option<Outcome>,
    /// The value that it read, or that its condition is about.
    pub names: Option<ValueId>,
    /// It takes effect by this time. A write that was not acknowledged has none.
    pub deadline: Option<u64>,
}

/// Where in the timeline a value appears.
#[derive(Default)]
struct Uses {
    put: Option<usize>,
    last_to_name: Option<usize>,
    last_to_need: Option<usize>,
}

impl Timeline {
    pub fn new(history: &[Operation]) -> Self {
        let mut first_read_by = BTreeMap::new();
        for operation in history {
            if let Action::Get(Some(value)) = operation.action {
                let end = first_read_by.entry(value).or_insert(operation.end);
                *end = operation.end.min(*end);
            }
        }
        let entry = |&operation: &Operation| {
            let Operation { action, end, .. } = operation;
            let outcome = action.outcome();
            let names = match (action, action.condition()) {
                (Action::Get(Some(value)), _) | (_, Some(Condition::Is(value))) => Some(value),
                _ => None,
            };
            let read_by = action.value_put().and_then(|value| first_read_by.get(&value));
            let deadline = matches!(outcome, None | Some(Outcome::Acknowledged))
                .then(|| read_by.map_or(end, |&read_by| end.min(read_by).max(operation.start)));
            Entry { operation, outcome, names, deadline }
        };
        let entries = history.iter().map(entry);
        let entries: Vec<_> = entries.filter(|it| it.outcome != Some(Outcome::Refused)).collect();

        let mut uses = BTreeMap::<ValueId, Uses>::new();
        for (at, entry) in entries.iter().enumerate() {
            if let Some(value) = entry.operation.action.value_put() {
                uses.entry(value).or_default().put = Some(at);
            }
            if let Some(value) = entry.names {
                let uses = uses.entry(value).or_default();
                uses.last_to_name = Some(at);
                uses.last_to_need = entry.needs(value).then_some(at).or(uses.last_to_need);
            }
        }
        Self { entries, uses }
    }

    pub fn put_of(&self, value: ValueId) -> Option<usize> {
        self.uses.get(&value)?.put
    }

    pub fn last_to_name(&self, value: ValueId) -> Option<usize> {
        self.uses.get(&value)?.last_to_name
    }

    pub fn last_to_need(&self, value: ValueId) -> Option<usize> {
        self.uses.get(&value)?.last_to_need
    }
}

impl Deref for Timeline {
    type Target = [Entry];

    fn deref(&self) -> &[Entry] {
        &self.entries
    }
}

impl Entry {
    /// Whether it may take effect while the key has `value`.
    pub fn fits(&self, value: Option<ValueId>) -> bool {
        match self.operation.action {
            Action::Get(seen) => seen == value,
            Action::Unmet(condition) => !condition.holds(value),
            write => write.condition().is_none_or(|condition| condition.holds(value)),
        }
    }

    /// Whether it certainly took effect while the key had `value`.
    pub fn needs(&self, value: ValueId) -> bool {
        self.deadline.is_some() && self.names == Some(value) && self.fits(Some(value))
    }

    /// Whether this write, once it has taken effect, keeps `other` from doing so: a write that was
    /// answered with an error never overtakes an acknowledged one that began later.
    pub fn rules_out(&self, other: &Self) -> bool {
        self.outcome == Some(Outcome::Acknowledged)
            && other.outcome == Some(Outcome::Failed)
            && other.operation.end < self.operation.start
    }
}
