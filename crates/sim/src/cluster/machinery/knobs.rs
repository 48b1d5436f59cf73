//! Draws that a campaign may override, to spend its time where failures are likelier.
//!
//! With none overridden, a seed draws just what it would without this.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use super::dice;

/// A knob's name, and the values from which it is drawn evenly.
pub type Forced = (String, Vec<f64>);

/// Every knob.
pub const NAMES: &[&str] = &[
    "behind_ms",
    "clients",
    "copies",
    "drive_ms",
    "drives",
    "fault_ms",
    "feed",
    "flash_log",
    "gap_ms",
    "index_cache",
    "keys",
    "links",
    "lists",
    "loss",
    "memtable",
    "never_restored",
    "nodes",
    "partitions",
    "reckless",
    "scrub_ms",
    "seal_ms",
    "share",
    "stall",
    "stall_ms",
    "storm_ms",
    "straggle",
    "think_ms",
    "timeout_ms",
    "undoing",
];

static FORCED: OnceLock<Vec<Forced>> = OnceLock::new();

thread_local! {
    static DRAWN: RefCell<BTreeMap<&'static str, f64>> = RefCell::default();
}

/// Holds for every run of this process.
pub fn force(forced: Vec<Forced>) {
    FORCED.set(forced).expect("knobs are forced once");
}

/// What has been drawn on this thread since it last asked.
pub fn take_drawn() -> BTreeMap<&'static str, f64> {
    DRAWN.take()
}

/// The `usual` value, unless the knob is forced.
pub fn number(name: &'static str, usual: f64) -> f64 {
    debug_assert!(NAMES.contains(&name), "{name} is not among the knobs");
    let forced = FORCED.get().and_then(|all| all.iter().find(|it| it.0 == name));
    let value = forced.and_then(|it| dice::pick(&it.1)).map_or(usual, |it| *it);
    DRAWN.with_borrow_mut(|drawn| drawn.insert(name, value));
    value
}

/// The same, with 0 for no and 1 for yes.
pub fn flag(name: &'static str, usual: bool) -> bool {
    number(name, usual.into()) != 0.0
}

/// The same, in milliseconds.
pub fn time(name: &'static str, usual: Duration) -> Duration {
    Duration::from_micros((number(name, usual.as_micros() as f64 / 1e3) * 1e3) as u64)
}
