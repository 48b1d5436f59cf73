//! The judge of a key that has conditional writes, or writes that were answered with an error.
//!
//! A failed condition does not say which value it met, so the zones of Gibbons and Korach do not
//! apply, and Porcupine tries every subset of the clients that lost one race. This is a
//! just-in-time search (Lowe, "Testing for linearizability", 2017): it sweeps the history once, and
//! keeps every [`State`] that a legal order can have reached. It is exact, and the tests hold it
//! against Porcupine. It is quick because it leaves out orders that can do no more than another.

mod state;
#[cfg(test)]
mod tests;
mod timeline;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Operation, Outcome, Violation};
use state::State;
use timeline::Timeline;

/// Checks one key's `history`, which is in order of its starts.
pub(super) fn check(history: &[Operation]) -> Result<(), Violation> {
    let timeline = Timeline::new(history);
    match search(&timeline).dead_end {
        Some(state) => Err(witness(&timeline, &state)),
        None => Ok(()),
    }
}

struct Search {
    /// The state that got furthest, if none got to the end.
    dead_end: Option<State>,
    /// How many states were expanded. The tests bound it.
    #[cfg_attr(not(test), expect(dead_code))]
    states: usize,
}

fn search(timeline: &Timeline) -> Search {
    // Every move goes forward in this order, and a state comes before those that it covers.
    let ranked = |state: State| (state.opened, Reverse(state.open_count()), state);
    let mut furthest = State::first(timeline);
    let mut frontier = BTreeSet::from([ranked(furthest.clone())]);
    let mut expanded = BTreeMap::<_, Vec<State>>::new();
    let mut states = 0;
    while let Some((.., state)) = frontier.pop_first() {
        if state.is_complete() {
            return Search { dead_end: None, states };
        }
        if state.opened > furthest.opened {
            expanded.clear();
        }
        // A state with more optional writes covers this one. It must be as far on in time, or
        // the state that passes over an optional write would be covered by its own parent.
        let likeness = (state.value, state.most_urgent(timeline), state.required.clone());
        let alike = expanded.entry(likeness).or_default();
        if alike.iter().any(|other| other.optional.is_superset(&state.optional)) {
            continue;
        }
        frontier.extend(state.successors(timeline).into_iter().map(ranked));
        alike.push(state.clone());
        states += 1;
        furthest = state;
    }
    Search { dead_end: Some(furthest), states }
}

/// What was left to do at the dead end, with what bears on the values in question.
fn witness(timeline: &Timeline, dead_end: &State) -> Violation {
    let mut shown: BTreeSet<usize> = &dead_end.required | &dead_end.optional;
    shown.extend(dead_end.value.and_then(|value| timeline.last_to_need(value)));
    let named = shown.iter().filter_map(|&at| timeline[at].names);
    let values: BTreeSet<_> = named.chain(dead_end.value).collect();
    shown.extend(values.into_iter().filter_map(|value| timeline.put_of(value)));
    let is_acknowledged = |at: &usize| timeline[*at].outcome == Some(Outcome::Acknowledged);
    shown.extend((0..dead_end.opened).rfind(is_acknowledged));
    Violation(shown.into_iter().map(|at| timeline[at].operation).collect())
}
