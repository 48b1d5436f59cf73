//! One key's history, checked each time that it grows.
//!
//! A write is entered as unknown before it is sent, and corrected when it ends. So the ledger is a
//! true history at every instant, and a wrong answer is caught as it arrives.

use std::collections::BTreeMap;

use super::versions::Versions;
use crate::history::{self, Action, Operation, Outcome, Violation};
use crate::object::Value;

#[derive(Default)]
pub struct Ledger {
    operations: Vec<Operation>,
    /// Those of the values, by generation.
    pub etags: BTreeMap<u32, String>,
    pub versions: Versions,
    /// Once a key has failed the check it would go on failing it, with nothing new to say.
    violated: bool,
}

/// A write that has been entered and has not ended.
pub struct Pending(usize);

impl Ledger {
    pub fn len(&self) -> usize {
        self.operations.len()
    }

    fn values(&self) -> impl DoubleEndedIterator<Item = Value> {
        self.operations.iter().filter_map(|operation| match operation.action {
            Action::Put(value, _) => Some(Value::from_id(value)),
            _ => None,
        })
    }

    pub fn latest_value(&self) -> Option<Value> {
        self.values().next_back()
    }

    pub fn value_of_size(&self, size_bytes: u64) -> Option<Value> {
        self.values().find(|value| value.size_bytes == size_bytes)
    }

    /// A value of about this size. No two are of the same, so a head or a listing tells them apart.
    pub fn next_value(&self, mut size_bytes: u64) -> Value {
        while self.value_of_size(size_bytes).is_some() {
            size_bytes += 1;
        }
        Value {
            generation: self.latest_value().map_or(0, |value| value.generation + 1),
            size_bytes,
        }
    }

    pub fn begin_write(&mut self, write: Operation) -> Pending {
        self.operations.push(write);
        Pending(self.operations.len() - 1)
    }

    pub fn end_write(&mut self, Pending(at): Pending, end: u64, learned: Outcome) -> Operation {
        let write = &mut self.operations[at];
        write.end = end;
        if let Action::Put(_, outcome) | Action::Delete(outcome) = &mut write.action {
            *outcome = learned;
        }
        *write
    }

    pub fn add_read(&mut self, read: Operation) {
        self.operations.push(read);
    }

    /// The violation, the first time that there is one.
    pub fn check(&mut self) -> Option<Violation> {
        if self.violated {
            return None;
        }
        let violation = history::check(&self.operations).err();
        self.violated = violation.is_some();
        violation
    }

    /// Whether the key may have held a value of at most `size_bytes` during `read`.
    pub fn may_have_held_short(&self, size_bytes: u64, read: Operation) -> bool {
        self.values().filter(|value| value.size_bytes <= size_bytes).any(|value| {
            let read = Operation { action: Action::Get(Some(value.id())), ..read };
            self.check_listing(read).is_none()
        })
    }

    /// A listing must show every write that was acknowledged, but need not agree with gets about
    /// those that were not. So it is held against the writes alone, and is not kept.
    pub fn check_listing(&self, listing: Operation) -> Option<Violation> {
        let writes = self.operations.iter().filter(|write| !matches!(write.action, Action::Get(_)));
        history::check(&writes.copied().chain([listing]).collect::<Vec<_>>()).err()
    }
}
