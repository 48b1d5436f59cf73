//! A second judge, for when the search gives up or is not built in. It always decides, in time n log n.
//!
//! Gibbons and Korach ("Testing shared memories", 1997) showed that a put and the gets of its value
//! either fill a fixed stretch of time, which no other write may enter, or can all take effect at
//! one instant of a window. They need every get to name the write that it saw, which a miss does
//! not. So the windows are swept in order of time, with each write put off until it must happen:
//! the later a delete comes, the more misses it explains, and the more puts it hides.

use std::collections::{BTreeMap, BTreeSet};

use super::{Action, Operation, Outcome};

/// A put and the gets of its value, which any legal order keeps together.
struct Zone {
    put_start: u64,
    first_end: u64,
    last_start: u64,
}

/// What takes effect at one instant, in the order in which those of the same instant best do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Put,
    Delete,
    Miss,
    /// The put that begins a stretch.
    Stretch,
}

/// It must take effect between `from` and `until`, unless that is [`NEVER`].
#[derive(Clone, Copy)]
struct Window {
    kind: Kind,
    from: u64,
    until: u64,
}

const NEVER: u64 = u64::MAX;

/// Whether `history` is linearizable. Each of its puts takes effect between its start and its end.
pub(super) fn passes(history: &[Operation]) -> bool {
    windows(history).is_some_and(sweep)
}

/// `None` if the puts and the gets of their values alone cannot be put in order.
fn windows(history: &[Operation]) -> Option<Vec<Window>> {
    let (mut zones, mut windows) = (BTreeMap::new(), Vec::new());
    for &Operation { start, end, action, .. } in history {
        if let Action::Put(value, _) = action {
            zones.insert(value, Zone { put_start: start, first_end: end, last_start: start });
        }
    }
    for &Operation { start: from, end: until, action, .. } in history {
        match action {
            Action::Put(..) => {}
            Action::Get(Some(value)) => {
                let zone = zones.get_mut(&value).filter(|zone| zone.put_start <= until)?;
                zone.first_end = zone.first_end.min(until);
                zone.last_start = zone.last_start.max(from);
            }
            Action::Get(None) => windows.push(Window { kind: Kind::Miss, from, until }),
            Action::Delete(outcome) => {
                let until = if outcome == Outcome::Unknown { NEVER } else { until };
                windows.push(Window { kind: Kind::Delete, from, until });
            }
            _ => unreachable!("only plain operations come here"),
        }
    }

    let mut stretches = Vec::new();
    for Zone { first_end, last_start, .. } in zones.into_values() {
        match first_end < last_start {
            true => stretches.push(first_end..last_start),
            false => windows.push(Window { kind: Kind::Put, from: last_start, until: first_end }),
        }
    }
    stretches.sort_by_key(|stretch| stretch.start);
    stretches.windows(2).all(|pair| pair[0].end <= pair[1].start).then_some(())?;
    let around = |time| {
        let begun = stretches.partition_point(|stretch| stretch.start < time);
        stretches[..begun].last().filter(|stretch| time < stretch.end)
    };
    for Window { from, until, .. } in &mut windows {
        *from = around(*from).map_or(*from, |stretch| stretch.end);
        *until = around(*until).map_or(*until, |stretch| stretch.start);
        (from <= until).then_some(())?;
    }
    let beginnings = stretches.iter().map(|stretch| stretch.start);
    windows.extend(beginnings.map(|at| Window { kind: Kind::Stretch, from: at, until: at }));
    Some(windows)
}

fn sweep(mut windows: Vec<Window>) -> bool {
    windows.sort_by_key(|window| window.from);
    let mut closings: Vec<_> =
        windows.iter().zip(0..).map(|(it, at)| (it.until, it.kind, at)).collect();
    closings.sort_unstable();
    // Those that have opened and not yet taken effect, the most urgent first.
    let [mut puts, mut deletes, mut misses] = [(); 3].map(|()| BTreeSet::new());
    let mut unopened = windows.iter().zip(0..).peekable();
    let mut present = false;
    for (now, kind, at) in closings.into_iter().take_while(|&(until, ..)| until != NEVER) {
        while let Some((window, at)) = unopened.next_if(|(window, _)| window.from <= now) {
            let waiting = match window.kind {
                // One value more or less makes no difference to a miss.
                Kind::Put if !present => &mut puts,
                Kind::Miss if present => &mut misses,
                Kind::Delete => &mut deletes,
                _ => continue,
            };
            waiting.insert((window.until, at));
        }
        present = match kind {
            Kind::Stretch => true,
            Kind::Put if puts.contains(&(now, at)) => true,
            Kind::Delete if deletes.remove(&(now, at)) => false,
            Kind::Miss if misses.contains(&(now, at)) => match deletes.pop_first() {
                Some(_) => false,
                None => return false,
            },
            _ => continue,
        };
        puts.clear();
        if !present {
            misses.clear();
        }
    }
    true
}
