//! A second way to pass a history, for when the search gives up: Gibbons and Korach's ("Testing
//! shared memories", 1997). It takes quadratic time however much overlaps, but needs every get to
//! name the put that it saw, which a miss does not.

use std::collections::BTreeMap;

use super::{Action, Operation};

/// A put and the gets of its value, which any legal order keeps together.
struct Zone {
    put_start: u64,
    first_end: u64,
    last_start: u64,
}

/// True only if `history` is linearizable; and if it has no delete and no miss, exactly then.
/// Each of its puts takes effect between its start and its end.
pub(super) fn passes(history: &[Operation]) -> bool {
    let mut zones = BTreeMap::new();
    for &Operation { start, end, action, .. } in history {
        if let Action::Put(value, _) = action {
            zones.insert(value, Zone { put_start: start, first_end: end, last_start: start });
        }
    }
    for &Operation { start, end, action, .. } in history {
        let zone = match action {
            Action::Put(..) => continue,
            Action::Get(Some(value)) => zones.get_mut(&value),
            Action::Get(None) | Action::Delete(_) => None,
        };
        let Some(zone) = zone.filter(|zone| zone.put_start <= end) else { return false };
        zone.first_end = zone.first_end.min(end);
        zone.last_start = zone.last_start.max(start);
    }
    // The zones can be put in order unless two must each come before the other.
    let zones: Vec<_> = zones.into_values().collect();
    let precedes = |a: &Zone, b: &Zone| a.first_end < b.last_start;
    let mut each = zones.iter().enumerate();
    each.all(|(at, a)| !zones[..at].iter().any(|b| precedes(a, b) && precedes(b, a)))
}
