//! Makes one key's history smaller without changing whether it is linearizable.
//!
//! The search takes memory with the square of a history's length, and time exponential in the
//! number of operations that overlap. A write of unknown outcome overlaps all that follows it.

use std::collections::BTreeMap;

use super::{Action, Operation, Outcome, ValueId};

/// A history is cut no finer than this, as each search has a fixed cost.
const SHORTEST_STRETCH: usize = if cfg!(test) { 2 } else { 128 };

/// The gets of one value that pin down how long the key held it. A value is put once, so the key
/// held it for one unbroken span; any other get of it overlaps that span, and fits.
struct Span {
    first_to_end: usize,
    last_to_start: usize,
}

/// The operations that decide the verdict. Both they and `history` are in order of their starts.
pub(super) fn essentials(history: &[Operation]) -> Vec<Operation> {
    let mut spans = BTreeMap::<ValueId, Span>::new();
    for (at, operation) in history.iter().enumerate() {
        if let Action::Get(Some(value)) = operation.action {
            let span = spans.entry(value).or_insert(Span { first_to_end: at, last_to_start: at });
            span.last_to_start = at;
            if operation.end < history[span.first_to_end].end {
                span.first_to_end = at;
            }
        }
    }

    let mut kept = Vec::new();
    let mut earliest_end_of_later_miss = u64::MAX;
    for (at, &operation) in history.iter().enumerate().rev() {
        let end = match operation.action {
            Action::Put(_, Outcome::Refused) | Action::Delete(Outcome::Refused) => continue,
            // If nobody saw it, it may as well never have happened. If somebody did, it had by then.
            Action::Put(value, Outcome::Unknown) => match spans.get(&value) {
                Some(span) => history[span.first_to_end].end.max(operation.start),
                None => continue,
            },
            // The model keeps it in doubt from this instant on.
            Action::Delete(Outcome::Unknown) => operation.start,
            Action::Put(_, Outcome::Acknowledged) | Action::Delete(Outcome::Acknowledged) => {
                operation.end
            }
            Action::Get(Some(value)) => {
                let span = &spans[&value];
                if at != span.first_to_end && at != span.last_to_start {
                    continue;
                }
                operation.end
            }
            // A miss that encloses another can take effect together with it.
            Action::Get(None) if operation.end >= earliest_end_of_later_miss => continue,
            Action::Get(None) => {
                earliest_end_of_later_miss = operation.end;
                operation.end
            }
            _ => unreachable!("only plain operations come here"),
        };
        kept.push(Operation { end, ..operation });
    }
    kept.reverse();
    kept
}

/// Cuts `history` into stretches that can be checked apart, each from an empty register.
///
/// A write that overlaps nothing leaves the same state whatever came before it, unless a delete is
/// in doubt. So a new stretch may begin with it.
pub(super) fn stretches(history: &[Operation]) -> Vec<&[Operation]> {
    let mut stretches = Vec::new();
    let mut begin = 0;
    let mut latest_end = 0;
    for (at, pair) in history.windows(2).enumerate() {
        let (operation, next) = (pair[0], pair[1]);
        match operation.action {
            Action::Delete(Outcome::Unknown) => break,
            Action::Put(..) | Action::Delete(_) => {
                let alone = latest_end < operation.start && operation.end < next.start;
                if alone && at - begin >= SHORTEST_STRETCH {
                    stretches.push(&history[begin..at]);
                    begin = at;
                }
            }
            _ => {}
        }
        latest_end = latest_end.max(operation.end);
    }
    stretches.push(&history[begin..]);
    stretches
}
