use proptest::prelude::*;

use super::Outcome::{Acknowledged, Refused, Unknown};
use super::search::Verdict;
use super::*;

pub(super) fn at(start: u64, end: u64, action: Action) -> Operation {
    Operation { key: 7, node: 0, start, end, action }
}

pub(super) fn put(value: u64, outcome: Outcome) -> Action {
    Action::Put(ValueId(value), outcome)
}

pub(super) fn got(value: u64) -> Action {
    Action::Get(Some(ValueId(value)))
}

pub(super) const MISS: Action = Action::Get(None);

pub(super) fn one_after_another(actions: &[Action]) -> Vec<Operation> {
    (0..).zip(actions).map(|(i, &action)| at(2 * i, 2 * i + 1, action)).collect()
}

pub(super) fn passes(actions: &[Action]) -> bool {
    check(&one_after_another(actions)).is_ok()
}

#[test]
fn a_stale_read_is_rejected() {
    assert!(passes(&[put(1, Acknowledged), put(2, Acknowledged), got(2)]));
    assert!(!passes(&[put(1, Acknowledged), put(2, Acknowledged), got(1)]));
}

#[test]
fn a_lost_put_and_a_reverted_delete_are_rejected() {
    assert!(!passes(&[put(1, Acknowledged), MISS]));
    assert!(!passes(&[put(1, Acknowledged), Action::Delete(Acknowledged), got(1)]));
}

#[test]
fn a_value_that_was_refused_or_not_yet_sent_is_rejected() {
    assert!(!passes(&[put(1, Refused), got(1)]));
    assert!(!passes(&[got(1), put(1, Unknown)]));
}

#[test]
fn reads_during_a_put_may_not_go_back_to_the_old_value() {
    let history = |first, second| {
        let (old, new) = (at(0, 1, put(1, Acknowledged)), at(2, 9, put(2, Acknowledged)));
        check(&[old, new, at(3, 4, got(first)), at(5, 6, got(second))])
    };
    assert!(history(1, 2).is_ok());
    assert!(history(2, 1).is_err());
}

#[test]
fn a_put_of_unknown_outcome_happens_late_or_never_but_not_twice() {
    assert!(passes(&[put(1, Unknown), MISS]));
    assert!(passes(&[put(1, Unknown), put(2, Acknowledged), got(2), got(1)]));
    assert!(!passes(&[put(1, Unknown), got(1), put(2, Acknowledged), got(1)]));
}

#[test]
fn a_delete_of_unknown_outcome_excuses_one_miss_only() {
    let doubt = Action::Delete(Unknown);
    assert!(passes(&[doubt, put(1, Acknowledged), got(1), MISS]));
    assert!(!passes(&[doubt, put(1, Acknowledged), MISS, got(1)]));
    assert!(!passes(&[doubt, put(1, Acknowledged), MISS, put(2, Acknowledged), MISS]));
}

#[test]
fn keys_do_not_see_each_other() {
    let elsewhere = |action| Operation { key: 8, ..at(2, 3, action) };
    assert!(check(&[at(0, 1, put(1, Acknowledged)), elsewhere(MISS)]).is_ok());
    assert!(check(&[at(0, 1, put(1, Acknowledged)), elsewhere(got(1))]).is_err());
}

#[test]
fn one_stale_read_among_a_million_is_found_and_shown_in_three_lines() {
    let mut history = Vec::new();
    for value in 1..=20_000 {
        let now = value * 1000;
        history.push(at(now, now + 10, put(value, Acknowledged)));
        history.extend((0..50).map(|i| at(now + 20 + i, now + 500 + i, got(value))));
    }
    assert_eq!(check(&history), Ok(()));
    history.push(at(15_000_015, 15_000_016, got(14_999)));
    let Err(Violation(witness)) = check(&history) else { panic!("not found") };
    let actions: Vec<_> = witness.iter().map(|operation| operation.action).collect();
    assert_eq!(actions, [put(14_999, Acknowledged), put(15_000, Acknowledged), got(14_999)]);
}

/// The textbook treatment: nothing is left out, and an unknown write never returns.
fn unreduced_verdict(history: &[Operation]) -> Verdict {
    let plain = |&operation: &Operation| match operation.action {
        Action::Put(_, Refused) | Action::Delete(Refused) => None,
        Action::Put(_, Unknown) => Some(Operation { end: u64::MAX, ..operation }),
        Action::Delete(Unknown) => {
            Some(Operation { end: u64::MAX, action: Action::Delete(Acknowledged), ..operation })
        }
        _ => Some(operation),
    };
    search::judge(&history.iter().filter_map(plain).collect::<Vec<_>>())
}

/// Histories of a register that is nearly right, so that both verdicts are common.
fn nearly_linearizable(length: usize, overlap: u64) -> impl Strategy<Value = Vec<Operation>> {
    let outcome = prop_oneof![6 => Just(Acknowledged), 3 => Just(Unknown), 1 => Just(Refused)];
    let staleness = prop_oneof![4 => Just(0), 1 => 1..3usize];
    let operation = (0..6u8, outcome, staleness, 0..overlap, 0..overlap);
    prop::collection::vec(operation, 1..length).prop_map(move |operations| {
        let mut values = vec![None];
        let build = |(i, (kind, outcome, staleness, before, after))| {
            let action = match kind {
                0 | 1 => put(i, outcome),
                2 => Action::Delete(outcome),
                _ => Action::Get(values[(values.len() - 1).saturating_sub(staleness)]),
            };
            match action {
                Action::Put(value, _) => values.push(Some(value)),
                Action::Delete(_) => values.push(None),
                _ => {}
            }
            at(overlap + 4 * i - before, overlap + 4 * i + after, action)
        };
        (0u64..).zip(operations).map(build).collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(50_000))]

    #[test]
    fn reducing_a_history_never_changes_its_verdict(history in nearly_linearizable(14, 6)) {
        let expected = unreduced_verdict(&history) == Verdict::Linearizable;
        prop_assert_eq!(check(&history).is_ok(), expected);
    }

    #[test]
    fn zones_and_the_search_give_the_same_verdict(
        mut history in prop_oneof![nearly_linearizable(14, 6), nearly_linearizable(24, 16)],
    ) {
        history.sort_by_key(|operation| operation.start);
        let essentials = reduce::essentials(&history);
        let expected = search::judge(&essentials) == Verdict::Linearizable;
        prop_assert_eq!(zones::passes(&essentials), expected);
    }
}

#[test]
fn a_history_in_which_too_much_overlaps_for_the_search_is_still_decided() {
    let mut history: Vec<_> = (1..=60).map(|value| at(0, 10, put(value, Acknowledged))).collect();
    history.extend([at(0, 10, Action::Delete(Acknowledged)), at(11, 12, MISS), at(13, 14, got(1))]);
    assert_eq!(search::judge(&history), Verdict::Undecided);
    assert!(check(&history).is_err());
    history.pop();
    assert_eq!(check(&history), Ok(()));
}
