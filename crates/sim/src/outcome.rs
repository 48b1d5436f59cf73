//! What goes into one run of a simulation, and what comes out.

use std::collections::BTreeMap;
use std::fmt;

use cairn_map::Rule;

/// Runs one seed. The same seed must always do exactly the same. A panic counts as a violation.
pub type Simulation = fn(Run) -> Result<Counters, Violation>;

/// All that a simulation may depend on.
#[derive(Debug, Clone, Copy)]
pub struct Run {
    /// Decides every choice.
    pub seed: u64,
    /// Whether to print each step. It must change nothing else.
    pub trace: bool,
    /// Whether the clients of a random cluster use versioning.
    pub has_versions: bool,
    /// Whether they then use Object Lock too.
    pub has_locks: bool,
    /// A rule of the protocol that a random cluster leaves out.
    pub omit: Option<Rule>,
}

impl Run {
    /// A run that prints nothing, has no versions, and keeps every rule.
    pub fn quiet(seed: u64) -> Self {
        Self { seed, trace: false, has_versions: false, has_locks: false, omit: None }
    }
}

/// A promise that was broken, in words.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation(pub String);

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// How often each named thing happened. A run that passes proves little unless these show that
/// it reached the rare paths.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Counters(BTreeMap<&'static str, u64>);

impl Counters {
    /// The counter that a campaign's closing line quotes.
    pub const CRASHES: &str = "crashes";

    /// Counts `name` once.
    pub fn hit(&mut self, name: &'static str) {
        self.add(name, 1);
    }

    /// Counts `name` `times` times. Zero still lists it, which shows a path that was never reached.
    pub fn add(&mut self, name: &'static str, times: u64) {
        *self.0.entry(name).or_default() += times;
    }

    /// How often `name` was counted.
    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Each name, with its count.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(name, times)| (*name, *times))
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (name, times) in &other.0 {
            self.add(name, *times);
        }
    }
}

impl fmt::Display for Counters {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, times)| writeln!(f, "{times:>14}  {name}"))
    }
}
