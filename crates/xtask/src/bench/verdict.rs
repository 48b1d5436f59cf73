//! One row of the benchmark's table.

use std::fmt;

/// One target, and what was measured of it.
pub struct Verdict {
    target: String,
    measured: String,
    /// `None` for a figure that has no target.
    met: Option<bool>,
}

impl Verdict {
    pub fn new(target: &str, measured: impl fmt::Display, met: bool) -> Self {
        Self { met: Some(met), ..Self::figure(target, measured) }
    }

    pub fn figure(what: &str, measured: impl fmt::Display) -> Self {
        Self { target: what.into(), measured: measured.to_string(), met: None }
    }

    pub fn at_least(what: &str, measured: f64, least: f64) -> Self {
        let decimals = usize::from(least < 100.0);
        let target = format!("{what}: at least {least:.0}");
        Self::new(&target, format!("{measured:.decimals$}"), measured >= least)
    }

    pub fn at_most(what: &str, measured: f64, most: f64) -> Self {
        Self::new(&format!("{what}: at most {most:.0}"), format!("{measured:.0}"), measured <= most)
    }

    pub fn is_met(&self) -> bool {
        self.met == Some(true)
    }

    /// Says which part of its scenario it is about.
    pub fn of(self, part: &str) -> Self {
        Self { target: format!("{part}, {}", self.target), ..self }
    }

    /// Adds to what was measured.
    pub fn noting(self, note: &str) -> Self {
        Self { measured: format!("{} {note}", self.measured), ..self }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = self.met.map_or("", |met| if met { "met" } else { "**missed**" });
        write!(f, "{} | {} | {word}", self.target, self.measured)
    }
}
