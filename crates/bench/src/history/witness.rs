//! Cutting a history that is not linearizable down to what a person can read.

use super::{Action, Operation, zones};

/// Shrinks an illegal stretch of `whole` to a few operations that are illegal by themselves.
///
/// Only gets, and writes that no remaining get could have seen, are taken out. That never makes a
/// legal history illegal, so what is left is evidence against the whole.
pub(super) fn witness(stretch: &[Operation], whole: &[Operation]) -> Vec<Operation> {
    // A stale value may have been put before the stretch began, and the reader needs to see that.
    let read_in_stretch = |value| stretch.iter().any(|get| get.action == Action::Get(Some(value)));
    let earlier_puts = whole.iter().filter(|put| {
        put.start < stretch[0].start
            && matches!(put.action, Action::Put(value, _) if read_in_stretch(value))
    });
    let history = earlier_puts.chain(stretch).copied().collect();
    let gets = shrink(history, |action| matches!(action, Action::Get(_)));
    let seen: Vec<_> = gets.iter().filter(|get| matches!(get.action, Action::Get(_))).collect();
    let was_seen = |value| seen.iter().any(|get| get.action == Action::Get(value));
    shrink(gets.clone(), |action| match action {
        Action::Put(value, _) => !was_seen(Some(value)),
        Action::Delete(_) => !was_seen(None),
        _ => false,
    })
}

/// Takes out ever shorter runs of `removable` operations, for as long as the rest stays illegal.
fn shrink(mut history: Vec<Operation>, removable: impl Fn(Action) -> bool) -> Vec<Operation> {
    let mut run = history.len();
    while run > 0 {
        let mut end = history.len();
        while end > 0 {
            let begin = end.saturating_sub(run);
            let stays = history[begin..end].iter().filter(|operation| !removable(operation.action));
            let smaller: Vec<_> =
                history[..begin].iter().chain(stays).chain(&history[end..]).copied().collect();
            if smaller.len() < history.len() && !zones::passes(&smaller) {
                history = smaller;
            }
            end = begin;
        }
        run /= 2;
    }
    history
}
