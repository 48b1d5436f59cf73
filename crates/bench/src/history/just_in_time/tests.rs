use cairn_model::register::{Register, Step};
use proptest::prelude::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{Timeline, search};
use crate::history::Action::{Delete, DeleteIf, Get, Put, PutIf, Unmet};
use crate::history::Outcome::{Acknowledged, Failed, Refused, Unknown};
use crate::history::tests::{MISS, at, got, one_after_another, passes, put};
use crate::history::{Action, Condition, Operation, Outcome, ValueId, Violation, check};

fn is(value: u64) -> Condition {
    Condition::Is(ValueId(value))
}

fn swap(old: u64, new: u64, outcome: Outcome) -> Action {
    PutIf(is(old), ValueId(new), outcome)
}

fn create(value: u64) -> Action {
    PutIf(Condition::Absent, ValueId(value), Acknowledged)
}

#[test]
fn only_one_of_two_racing_writes_may_win() {
    let race = |a, b| check(&[at(0, 1, put(1, Acknowledged)), at(2, 9, a), at(2, 9, b)]).is_ok();
    assert!(race(swap(1, 2, Acknowledged), Unmet(is(1))));
    assert!(!race(swap(1, 2, Acknowledged), swap(1, 3, Acknowledged)));
    assert!(!race(swap(1, 2, Acknowledged), DeleteIf(is(1), Acknowledged)));
    assert!(!race(Unmet(is(1)), Unmet(is(1))));
    assert!(check(&[at(0, 9, create(1)), at(0, 9, create(2))]).is_err());
    assert!(passes(&[create(1), Delete(Acknowledged), create(2)]));
}

#[test]
fn a_conditional_write_may_not_undo_a_plain_one() {
    assert!(!passes(&[create(1), Delete(Acknowledged), swap(1, 2, Acknowledged)]));
    assert!(!passes(&[create(1), swap(1, 2, Unknown), put(3, Acknowledged), got(2)]));
}

#[test]
fn a_write_that_lost_is_never_seen() {
    assert!(!passes(&[create(1), swap(1, 2, Refused), got(2)]));
    assert!(!passes(&[create(1), DeleteIf(is(1), Refused), MISS]));
}

#[test]
fn a_write_of_unknown_outcome_may_explain_a_failed_condition_but_then_it_happened() {
    assert!(passes(&[create(1), swap(1, 2, Unknown), got(1), Unmet(is(1))]));
    assert!(!passes(&[create(1), swap(1, 2, Unknown), Unmet(is(1)), got(1)]));
}

#[test]
fn a_write_that_failed_never_overtakes_a_later_one() {
    let late = |outcome| {
        let write = PutIf(Condition::Absent, ValueId(1), outcome);
        passes(&[write, Delete(Acknowledged), got(1)])
    };
    assert!(late(Unknown));
    assert!(!late(Failed));
    assert!(passes(&[put(1, Failed), MISS, got(1)]));
    assert!(!passes(&[Delete(Failed), put(1, Acknowledged), MISS]));
}

#[test]
fn a_lost_increment_is_shown_in_a_few_lines() {
    let mut actions = vec![create(0)];
    actions.extend((0..1000).map(|count| swap(count, count + 1, Acknowledged)));
    actions.insert(502, swap(500, 7777, Acknowledged));
    let Err(Violation(witness)) = check(&one_after_another(&actions)) else { panic!("not found") };
    let witness: Vec<_> = witness.iter().map(|operation| operation.action).collect();
    assert_eq!(witness, actions[500..503]);
}

/// The textbook treatment, for Porcupine: a write that was not acknowledged never returns, and
/// does nothing if it may not take effect. The state has the latest start of an acknowledged write.
#[derive(Clone, Debug)]
struct Textbook;

impl porcupine_rs::Model for Textbook {
    type State = (Register<ValueId>, u64);
    type Op = Operation;
    type Metadata = ();

    fn init() -> Self::State {
        (Register::EMPTY, 0)
    }

    fn step(&(register, latest): &Self::State, operation: &Operation) -> (bool, Self::State) {
        let after = register.after(match operation.action {
            Put(value, _) => Step::Put(value),
            Delete(_) => Step::Delete,
            Get(seen) => Step::Get(seen),
            PutIf(condition, value, _) => Step::PutIf(condition, value),
            DeleteIf(condition, _) => Step::DeleteIf(condition),
            Unmet(condition) => Step::Unmet(condition),
        });
        let (allowed, next) = (after.is_some(), after.unwrap_or(register));
        match operation.action.outcome() {
            None => (allowed, (next, latest)),
            Some(Acknowledged) => (allowed, (next, latest.max(operation.start))),
            Some(Refused) => (true, (register, latest)),
            Some(Failed) if operation.end < latest => (true, (register, latest)),
            Some(Failed | Unknown) => (true, (next, latest)),
        }
    }
}

fn passes_the_textbook(history: &[Operation]) -> bool {
    let operation = |&op: &Operation| porcupine_rs::Operation::<Textbook> {
        client_id: None,
        call_time: op.start as i64,
        return_time: match op.action.outcome() {
            Some(Unknown | Failed) => i64::MAX,
            _ => op.end as i64,
        },
        op,
        metadata: None,
    };
    porcupine_rs::check_operations(&history.iter().map(operation).collect::<Vec<_>>())
}

/// Makes histories of a register that is right, or nearly so.
struct Clients {
    operations: u64,
    /// About this many operations overlap.
    overlap: u64,
    /// The chance that a write is not acknowledged.
    trouble: f64,
    /// The chance that an operation meets an old value.
    staleness: f64,
}

impl Clients {
    fn history(&self, seed: u64) -> Vec<Operation> {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut values = vec![None];
        let operation = |i| {
            let recent = &values[values.len().saturating_sub(3)..];
            let (&known, &old) = (recent.choose(random).unwrap(), recent.choose(random).unwrap());
            let met =
                if random.random_bool(self.staleness) { old } else { recent[recent.len() - 1] };
            let condition = match random.random_range(0..8) {
                0 => Condition::Absent,
                1 => Condition::Present,
                _ => known.map_or(Condition::Absent, Condition::Is),
            };
            let outcome = match random.random_bool(self.trouble) {
                true => *[Unknown, Failed, Failed, Refused].choose(random).unwrap(),
                false => Acknowledged,
            };
            let action = match random.random_range(0..12) {
                0..2 => put(i, outcome),
                2 => Delete(outcome),
                3..7 => Get(met),
                _ if outcome == Acknowledged && !condition.holds(met) => Unmet(condition),
                7 => DeleteIf(condition, outcome),
                _ => PutIf(condition, ValueId(i), outcome),
            };
            let takes_effect = action.condition().is_none_or(|condition| condition.holds(met))
                && action.outcome().is_some_and(|outcome| {
                    outcome == Acknowledged || (outcome != Refused && random.random())
                });
            values.extend(takes_effect.then(|| action.value_put()));
            let [before, after] = [(); 2].map(|()| random.random_range(0..=2 * self.overlap));
            let instant = 2 * (self.overlap + i);
            at(instant - before, instant + after, action)
        };
        let mut history: Vec<_> = (0..self.operations).map(operation).collect();
        history.sort_by_key(|operation| operation.start);
        history
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(50_000))]

    #[test]
    fn porcupine_gives_the_same_verdict(
        seed: u64,
        operations in 1..20u64,
        overlap in 0..5u64,
        trouble in 0.0..0.5,
    ) {
        let history = Clients { operations, overlap, trouble, staleness: 0.4 }.history(seed);
        prop_assert_eq!(super::check(&history).is_ok(), passes_the_textbook(&history));
    }
}

#[test]
fn sixteen_clients_on_one_key_cost_few_states_whatever_the_verdict() {
    let operations = 3000;
    let mut history = Clients { operations, overlap: 16, trouble: 0.05, staleness: 0.0 }.history(1);
    for (is_legal, states_each) in [(true, 4), (false, 50)] {
        let search = search(&Timeline::new(&history));
        assert_eq!(search.dead_end.is_none(), is_legal);
        assert!(search.states < states_each * operations as usize, "{} states", search.states);
        history.push(at(3 * operations, 3 * operations, got(u64::MAX)));
    }
}

#[test]
fn a_hundred_overlapping_writes_are_put_in_order_in_few_states() {
    let history =
        Clients { operations: 1000, overlap: 100, trouble: 0.1, staleness: 0.0 }.history(1);
    let is_plain = |operation: &Operation| operation.action.condition().is_none();
    let plain = history.into_iter().map(|operation| match operation.action {
        PutIf(_, value, outcome) => Operation { action: Put(value, outcome), ..operation },
        DeleteIf(_, outcome) => Operation { action: Delete(outcome), ..operation },
        _ => operation,
    });
    let search = search(&Timeline::new(&plain.filter(is_plain).collect::<Vec<_>>()));
    assert!(search.dead_end.is_none() && search.states < 4000, "{} states", search.states);
}
