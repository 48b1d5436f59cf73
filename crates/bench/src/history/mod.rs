//! What clients sent and got back, and the check that it is linearizable.
//!
//! The search is [Porcupine](https://docs.rs/porcupine-rs)'s, and the specification is
//! [`cairn_model::register`]. This module only prepares the question: it splits a history by key,
//! settles the writes whose outcome is unknown, and leaves out what cannot change the verdict. It
//! does so without threads, clock or randomness, so a simulation can call [`check`].
//!
//! Porcupine is a feature, which the simulator and the tests turn on. The server is built without it,
//! and goes by the zones of Gibbons and Korach alone, which are exact too.
//!
//! A key with conditional writes, or with writes that failed, has a search of its own.

mod file;
mod just_in_time;
mod reduce;
#[cfg(any(test, feature = "porcupine"))]
mod search;
#[cfg(test)]
mod tests;
mod witness;
mod zones;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use file::read;
pub(crate) use file::{Clock, Recorder};

/// Names one put's bytes. No two puts to a key may share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ValueId(pub u64);

/// What a conditional write asks of its key.
pub type Condition = cairn_model::register::Condition<ValueId>;

/// What a client learned about its write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It took effect before the answer came.
    Acknowledged,
    /// No answer came: it may take effect at any later time, or never.
    Unknown,
    /// The answer was an error. It may still take effect, but not after an acknowledged write
    /// that began after that answer.
    Failed,
    /// It certainly had no effect, for instance because it was never sent whole.
    Refused,
}

/// A request and its answer. A get that failed says nothing, and is not recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// A put of these bytes.
    Put(ValueId, Outcome),
    /// A delete.
    Delete(Outcome),
    /// A get, head or listing that showed these bytes, or that the key is absent.
    Get(Option<ValueId>),
    /// A put on a condition. One that lost a race, and was told so, is [`Outcome::Refused`].
    PutIf(Condition, ValueId, Outcome),
    /// A delete on a condition.
    DeleteIf(Condition, Outcome),
    /// A conditional write was told that its condition did not hold. Its bytes must never be seen.
    Unmet(Condition),
}

impl Action {
    /// What the client learned, if this is a write.
    pub fn outcome(self) -> Option<Outcome> {
        match self {
            Self::Put(_, outcome)
            | Self::Delete(outcome)
            | Self::PutIf(.., outcome)
            | Self::DeleteIf(_, outcome) => Some(outcome),
            Self::Get(_) | Self::Unmet(_) => None,
        }
    }

    /// The same write with another outcome. A read stays as it is.
    #[must_use]
    pub fn with_outcome(self, outcome: Outcome) -> Self {
        match self {
            Self::Put(value, _) => Self::Put(value, outcome),
            Self::Delete(_) => Self::Delete(outcome),
            Self::PutIf(condition, value, _) => Self::PutIf(condition, value, outcome),
            Self::DeleteIf(condition, _) => Self::DeleteIf(condition, outcome),
            Self::Get(_) | Self::Unmet(_) => self,
        }
    }

    /// The bytes that it puts, if it is a put.
    pub fn value_put(self) -> Option<ValueId> {
        match self {
            Self::Put(value, _) | Self::PutIf(_, value, _) => Some(value),
            _ => None,
        }
    }

    /// The condition that it was sent with.
    pub fn condition(self) -> Option<Condition> {
        match self {
            Self::PutIf(condition, ..) | Self::DeleteIf(condition, _) | Self::Unmet(condition) => {
                Some(condition)
            }
            Self::Put(..) | Self::Delete(_) | Self::Get(_) => None,
        }
    }
}

/// One line of a history.
///
/// All times come from one clock, in any unit. Operations whose times touch count as concurrent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// The key, which is absent when the history begins.
    pub key: u64,
    /// The node that was asked. It only helps the reader of a violation.
    pub node: u32,
    /// A time before the request was sent.
    pub start: u64,
    /// A time after the answer came, or after the client gave up.
    pub end: u64,
    /// What was asked and answered.
    pub action: Action,
}

/// No order explains these operations, which are a small part of those on their key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation(pub Vec<Operation>);

/// Checks that `history`, which may be in any order, is linearizable.
pub fn check(history: &[Operation]) -> Result<(), Violation> {
    let mut history = history.to_vec();
    history.sort_by_key(|operation| (operation.key, operation.start));
    for of_key in history.chunk_by(|a, b| a.key == b.key) {
        if !of_key.iter().all(|operation| is_plain(operation.action)) {
            just_in_time::check(of_key)?;
            continue;
        }
        let essentials = reduce::essentials(of_key);
        for stretch in reduce::stretches(&essentials) {
            if !is_legal(stretch) {
                return Err(Violation(witness::witness(stretch, &essentials)));
            }
        }
    }
    Ok(())
}

/// Whether [`reduce`], Porcupine and [`zones`] can deal with it.
fn is_plain(action: Action) -> bool {
    action.condition().is_none() && action.outcome() != Some(Outcome::Failed)
}

fn is_legal(stretch: &[Operation]) -> bool {
    #[cfg(any(test, feature = "porcupine"))]
    match search::judge(stretch) {
        search::Verdict::Undecided => {}
        verdict => return verdict == search::Verdict::Linearizable,
    }
    zones::passes(stretch)
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key, node, start, end, action } = self;
        write!(f, "{start:>14} ..{end:>14}  key {key} at node {node}: ")?;
        match action {
            Action::Put(ValueId(value), outcome) => write!(f, "put {value:#x} ({outcome:?})"),
            Action::Delete(outcome) => write!(f, "delete ({outcome:?})"),
            Action::Get(Some(ValueId(value))) => write!(f, "get gave {value:#x}"),
            Action::Get(None) => write!(f, "get gave nothing"),
            Action::PutIf(condition, ValueId(value), outcome) => {
                write!(f, "put {value:#x} if {} ({outcome:?})", in_words(*condition))
            }
            Action::DeleteIf(condition, outcome) => {
                write!(f, "delete if {} ({outcome:?})", in_words(*condition))
            }
            Action::Unmet(condition) => write!(f, "told that it is not {}", in_words(*condition)),
        }
    }
}

fn in_words(condition: Condition) -> String {
    match condition {
        Condition::Absent => "absent".into(),
        Condition::Present => "present".into(),
        Condition::Is(ValueId(value)) => format!("{value:#x}"),
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "not linearizable: no order explains these operations")?;
        self.0.iter().try_for_each(|operation| write!(f, "\n{operation}"))
    }
}

impl std::error::Error for Violation {}
