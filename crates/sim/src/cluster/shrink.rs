//! Leaves faults out of a run that fails, for as long as it fails in the same words.

use std::num::NonZeroUsize;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::machinery::tapes::{self, Lane, Tapes};
use crate::{Counters, Run, Violation};

/// Prints the trace of the least run that it finds. Leaving a fault out changes all later timing,
/// so each choice is given so many `tries` with other timings.
pub fn shrink(
    simulation: impl Fn(Run) -> Result<Counters, Violation> + Sync,
    seed: u64,
    tries: u64,
    threads: NonZeroUsize,
) {
    let play = |tapes, trace| tapes::play(tapes, || simulation(Run { trace, ..Run::quiet(seed) }));
    let (Err(first), mut least) = play(Tapes::default(), false) else {
        return println!("it does not fail");
    };
    let runs = AtomicU64::new(1);
    let without = |least: &Tapes, faults: &[usize]| {
        let mut tapes = least.clone();
        tapes.muted.extend(faults);
        tapes.lanes.entry(Lane::Rest).or_default().truncate(least.strikes[faults[0]].throws);
        let (found, end) = (OnceLock::new(), runs.load(Relaxed) + tries);
        let next = |it| (it < end && found.get().is_none()).then_some(it + 1);
        let work = || {
            while let Ok(salt) = runs.fetch_update(Relaxed, Relaxed, next) {
                let mut tapes = tapes.clone();
                tapes.salt = salt;
                match play(tapes, false) {
                    (Err(it), tapes) if gist(&it) == gist(&first) => drop(found.set(tapes)),
                    (Err(it), _) => eprintln!("another failure: {it}"),
                    (Ok(_), _) => {}
                }
            }
        };
        std::thread::scope(|scope| (0..threads.get()).for_each(|_| drop(scope.spawn(work))));
        found.into_inner()
    };
    let left = |it: &Tapes| Vec::from_iter((0..it.strikes.len()).filter(|n| !it.muted.contains(n)));

    // The last go first, since all before them then stays exactly as it was.
    let (began_with, mut at_once) = (least.strikes.len(), least.strikes.len().div_ceil(4));
    while at_once > 0 {
        for faults in left(&least).rchunks(at_once) {
            if faults[0] < least.strikes.len()
                && let Some(less) = without(&least, faults)
            {
                least = less;
                eprintln!("{} faults after {runs:?} runs", left(&least).len());
            }
        }
        at_once /= 2;
    }
    let (outcome, least) = play(least, true);
    println!("shrunk from {began_with} faults to {} in {runs:?} runs:", left(&least).len());
    for strike in left(&least).into_iter().map(|number| least.strikes[number]) {
        println!("{:11.6} {}", strike.at.as_secs_f64(), strike.name);
    }
    println!("{}", outcome.expect_err("the same tapes end the same way"));
}

/// Its first plain words, without times, keys or versions.
fn gist(Violation(text): &Violation) -> Vec<&str> {
    let words = text.lines().take(1).flat_map(|line| line.split([' ', ',', ':']));
    words
        .filter(|it| it.len() > 2 && it.bytes().all(|it| it.is_ascii_lowercase()))
        .take(3)
        .collect()
}
