//! What an S3 client may see of one key: a register.
//!
//! A history is linearizable when its operations can be put in one order, each at some instant
//! between its request and its answer, such that [`Register::after`] allows every step.

use serde::{Deserialize, Serialize};

/// One key, as its clients see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Register<V> {
    value: Option<V>,
    /// Deletes that were sent and never answered. Each may take effect once, at any later time.
    deletes_in_doubt: u32,
}

/// What a conditional write asks of the key, at the instant at which it takes effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition<V> {
    /// It has no value: `If-None-Match: *`.
    Absent,
    /// It has any value: `If-Match: *`.
    Present,
    /// It has this value: `If-Match` with an ETag.
    Is(V),
}

impl<V: Eq> Condition<V> {
    /// Whether a key that has `value` meets the condition.
    pub fn holds(self, value: Option<V>) -> bool {
        match self {
            Self::Absent => value.is_none(),
            Self::Present => value.is_some(),
            Self::Is(expected) => value == Some(expected),
        }
    }
}

/// One operation on a key, with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step<V> {
    /// A put took effect.
    Put(V),
    /// A delete took effect.
    Delete,
    /// A delete was sent, and its client never learned what became of it.
    DeleteInDoubt,
    /// A get answered with this value, or that there is none.
    Get(Option<V>),
    /// A conditional put took effect.
    PutIf(Condition<V>, V),
    /// A conditional delete took effect.
    DeleteIf(Condition<V>),
    /// A conditional write was turned down, as its condition did not hold. It changed nothing.
    Unmet(Condition<V>),
}

impl<V: Copy + Eq> Register<V> {
    /// A key that was never written.
    pub const EMPTY: Self = Self { value: None, deletes_in_doubt: 0 };

    /// The register after `step`, or `None` if the step may not happen now.
    pub fn after(self, step: Step<V>) -> Option<Self> {
        let Self { value, deletes_in_doubt } = self;
        match step {
            Step::Put(new) => Some(Self { value: Some(new), deletes_in_doubt }),
            Step::Delete => Some(Self { value: None, deletes_in_doubt }),
            Step::DeleteInDoubt => Some(Self { value, deletes_in_doubt: deletes_in_doubt + 1 }),
            Step::Get(seen) => self.showing(|value| value == seen),
            Step::PutIf(condition, new) => {
                self.showing(|value| condition.holds(value))?.after(Step::Put(new))
            }
            Step::DeleteIf(condition) => {
                self.showing(|value| condition.holds(value))?.after(Step::Delete)
            }
            Step::Unmet(condition) => self.showing(|value| !condition.holds(value)),
        }
    }

    /// The register once a client has learned that its value `fits`.
    fn showing(self, fits: impl Fn(Option<V>) -> bool) -> Option<Self> {
        if fits(self.value) {
            return Some(self);
        }
        // A delete in doubt shows only when the value is missed, so that is when it is spent.
        let deletes_in_doubt = self.deletes_in_doubt.checked_sub(1).filter(|_| fits(None))?;
        Some(Self { value: None, deletes_in_doubt })
    }
}
