//! The judge of a key that has conditional writes, or writes that were answered with an error.
//!
//! A failed condition does not say which value it met, so the zones of Gibbons and Korach do not
//! apply, and Porcupine tries every subset of the clients that lost one race. This is a
//! just-in-time search (Lowe, "Testing for linearizability", 2017): it goes through the [`State`]s
//! that a legal order can reach. It is exact, and the tests hold it against Porcupine. It is quick
//! because it leaves out orders that can do no more than another.

mod state;
#[cfg(test)]
mod tests;
mod timeline;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Operation, Outcome, ValueId, Violation};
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

/// The states that have opened the same entries.
#[derive(Default)]
struct Layer {
    /// A state comes before those that it covers, and before its successors.
    waiting: BTreeSet<(Reverse<usize>, State)>,
    /// The optional writes of those that were expanded, by all else about them.
    expanded: BTreeMap<Likeness, Vec<BTreeSet<usize>>>,
}

/// A state's value, its most urgent entry, and its required ones.
type Likeness = (Option<ValueId>, Option<usize>, BTreeSet<usize>);

impl Layer {
    /// The next state that none before it covers, by being the same with more optional writes.
    fn pop(&mut self, timeline: &Timeline) -> Option<State> {
        loop {
            let (_, state) = self.waiting.pop_first()?;
            // It must be as far on in time too, or the state that passes over an optional write
            // would be covered by its own parent.
            let likeness = (state.value, state.most_urgent(timeline), state.required.clone());
            let alike = self.expanded.entry(likeness).or_default();
            if !alike.iter().any(|optional| optional.is_superset(&state.optional)) {
                alike.push(state.optional.clone());
                return Some(state);
            }
        }
    }
}

fn search(timeline: &Timeline) -> Search {
    let mut layers = BTreeMap::<usize, Layer>::new();
    let mut unfinished = BTreeSet::new();
    let mut furthest = State::first(timeline);
    let mut successors = vec![furthest.clone()];
    let mut states = 0;
    loop {
        for state in successors.drain(..) {
            unfinished.insert(state.opened);
            let waiting = &mut layers.entry(state.opened).or_default().waiting;
            waiting.insert((Reverse(state.open_count()), state));
        }
        // Going depth first soon finds an order, if there is one. Going breadth first is the
        // quicker way to show that there is none. So the two take turns.
        let next = if states % 2 == 0 { unfinished.last() } else { unfinished.first() };
        let Some(&opened) = next else { return Search { dead_end: Some(furthest), states } };
        let Some(state) = layers.get_mut(&opened).and_then(|layer| layer.pop(timeline)) else {
            if unfinished.first() == Some(&opened) {
                layers = layers.split_off(&(opened + 1));
            }
            unfinished.remove(&opened);
            continue;
        };
        if state.is_complete() {
            return Search { dead_end: None, states };
        }
        successors = state.successors(timeline);
        states += 1;
        if state.opened >= furthest.opened {
            furthest = state;
        }
    }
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
