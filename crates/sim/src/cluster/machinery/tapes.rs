//! A record of a run's dice, from which a like run can be made.
//!
//! All of a run throws one die, so any change shifts every later throw. On tapes, each fault and
//! each request gets its own throws back, whatever has become of the others.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use super::executor;

/// Who throws.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The nodes, the wires, the drives and the order of tasks.
    #[default]
    Rest,
    /// What decides when faults strike, and which.
    Storm,
    /// The fault with this number.
    Fault(usize),
    /// A client, and the number of its request.
    Request(usize, usize),
}

/// One fault of a run.
#[derive(Debug, Clone, Copy)]
pub struct Strike {
    /// Its kind.
    pub name: &'static str,
    /// When it was due.
    pub at: Duration,
    /// How many throws of [`Lane::Rest`] came before it.
    pub throws: usize,
}

/// All that a run threw. Where a tape ends, the dice take over.
#[derive(Clone, Default)]
pub struct Tapes {
    /// The throws.
    pub lanes: BTreeMap<Lane, Vec<u64>>,
    /// Changes what the dice give.
    pub salt: u64,
    /// Every fault that was due.
    pub strikes: Vec<Strike>,
    /// The numbers of those that are left out.
    pub muted: BTreeSet<usize>,
    played: BTreeMap<Lane, usize>,
    lane: Lane,
}

thread_local! {
    static TAPES: RefCell<Option<Tapes>> = const { RefCell::new(None) };
}

/// Has `run` throw from `tapes`, and gives them back with what it added. Blank ones change nothing.
pub fn play<T>(tapes: Tapes, run: impl FnOnce() -> T) -> (T, Tapes) {
    TAPES.set(Some(Tapes { strikes: Vec::new(), played: BTreeMap::new(), ..tapes }));
    (run(), TAPES.take().expect("they were just set"))
}

pub(super) fn salt() -> u64 {
    TAPES.with_borrow(|tapes| tapes.as_ref().map_or(0, |it| it.salt))
}

pub(super) fn throw(fresh: impl FnOnce() -> u64) -> u64 {
    TAPES.with_borrow_mut(|tapes| {
        let Some(Tapes { lanes, played, lane, .. }) = tapes else { return fresh() };
        let (tape, played) = (lanes.entry(*lane).or_default(), played.entry(*lane).or_default());
        if *played == tape.len() {
            tape.push(fresh());
        }
        *played += 1;
        tape[*played - 1]
    })
}

/// The lane of a fault that is due now, unless it is left out.
pub fn strike(name: &'static str) -> Option<Lane> {
    TAPES.with_borrow_mut(|tapes| {
        let Some(Tapes { strikes, muted, played, .. }) = tapes else { return Some(Lane::Rest) };
        let (number, throws) = (strikes.len(), played.get(&Lane::Rest).copied().unwrap_or(0));
        strikes.push(Strike { name, at: executor::now(), throws });
        (!muted.contains(&number)).then_some(Lane::Fault(number))
    })
}

/// Whatever `future` itself throws is of `lane`.
pub async fn in_lane<T>(lane: Lane, future: impl Future<Output = T>) -> T {
    let switch = |to| {
        TAPES.with_borrow_mut(|it| it.as_mut().map_or(to, |it| std::mem::replace(&mut it.lane, to)))
    };
    let mut future = pin!(future);
    poll_fn(|context| {
        let outer = switch(lane);
        let poll = future.as_mut().poll(context);
        switch(outer);
        poll
    })
    .await
}
