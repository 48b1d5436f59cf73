//! Hands one key's operations to Porcupine, with the reference model as the specification.

use std::marker::PhantomData;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cairn_model::register::{Register, Step};

use super::{Action, Operation, Outcome, ValueId};

/// The search remembers each state that it reaches; this bounds the memory for them.
const SEARCH_BUDGET_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Linearizable,
    Illegal,
    Undecided,
}

/// The reference model in Porcupine's terms. Each step carries the count of steps that the search
/// may still take: Porcupine's own limit needs a thread and a clock, and would not replay.
#[derive(Clone, Debug)]
struct Specification<'a>(PhantomData<&'a ()>);

impl<'a> porcupine_rs::Model for Specification<'a> {
    type State = Register<ValueId>;
    type Op = (Step<ValueId>, &'a AtomicU64);
    type Metadata = ();

    fn init() -> Self::State {
        Register::EMPTY
    }

    fn step(state: &Self::State, (step, steps_left): &Self::Op) -> (bool, Self::State) {
        let spend = || steps_left.fetch_update(Relaxed, Relaxed, |n| n.checked_sub(1)).is_ok();
        match state.after(*step) {
            Some(next) if spend() => (true, next),
            _ => (false, *state),
        }
    }
}

/// Searches for an order of `history`, in which every put and acknowledged delete takes effect
/// between its start and its end.
pub(super) fn judge(history: &[Operation]) -> Verdict {
    let bytes_per_state = history.len() as u64 / 8 + 200;
    let steps_left = AtomicU64::new(SEARCH_BUDGET_BYTES / bytes_per_state);
    let time = |time| i64::try_from(time).unwrap_or(i64::MAX);
    let operations: Vec<porcupine_rs::Operation<Specification>> = history
        .iter()
        .map(|operation| porcupine_rs::Operation {
            client_id: None,
            call_time: time(operation.start),
            return_time: time(operation.end),
            op: (step(operation.action), &steps_left),
            metadata: None,
        })
        .collect();
    if porcupine_rs::check_operations(&operations) {
        Verdict::Linearizable
    } else if steps_left.load(Relaxed) == 0 {
        Verdict::Undecided
    } else {
        Verdict::Illegal
    }
}

fn step(action: Action) -> Step<ValueId> {
    match action {
        Action::Put(value, _) => Step::Put(value),
        Action::Delete(Outcome::Unknown) => Step::DeleteInDoubt,
        Action::Delete(_) => Step::Delete,
        Action::Get(seen) => Step::Get(seen),
        _ => unreachable!("only plain operations come here"),
    }
}
