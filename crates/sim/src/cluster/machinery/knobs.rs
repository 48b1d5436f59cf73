//! Draws that a campaign may override, to spend its time where failures are likelier.
//!
//! With none overridden, a seed draws just what it would without this.

use std::cell::RefCell;
use std::sync::OnceLock;
use std::time::Duration;

use super::dice;

/// A knob's name, and the values from which it is drawn evenly.
pub type Forced = (String, Vec<f64>);

static FORCED: OnceLock<Vec<Forced>> = OnceLock::new();

thread_local! {
    static DRAWN: RefCell<Vec<(&'static str, f64)>> = RefCell::default();
}

/// Holds for every run of this process.
pub fn force(forced: Vec<Forced>) {
    FORCED.set(forced).expect("knobs are forced once");
}

/// What has been drawn on this thread since it last asked.
pub fn take_drawn() -> Vec<(&'static str, f64)> {
    DRAWN.take()
}

/// The `usual` value, unless the knob is forced.
pub fn number(name: &'static str, usual: f64) -> f64 {
    let forced = FORCED.get().and_then(|all| all.iter().find(|it| it.0 == name));
    let value = forced.and_then(|it| dice::pick(&it.1)).map_or(usual, |it| *it);
    DRAWN.with_borrow_mut(|drawn| drawn.push((name, value)));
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
