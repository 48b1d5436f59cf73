//! The bounds of a search.

use cairn_map::Rule;

use crate::{Allow, Request};

/// How much may happen in one run. Within that, every order is tried.
#[derive(Debug, Clone)]
pub struct Bounds {
    /// Each is made at most once, at any time, by a client of its own.
    pub requests: Vec<Request>,
    /// Each allows one fault.
    pub faults: Vec<Allow>,
    /// How many rounds may be under way together. There is no bound on how many are run.
    pub rounds_at_once: usize,
    /// A rule to do without.
    ///
    /// Off by default, as the search then fails. Only tests set it, to show that the rule is
    /// needed, and there is no other gain to measure. See `journal/modelling-the-protocol.md`.
    pub omitted: Option<Rule>,
}

impl Bounds {
    /// With every rule, and one round at a time.
    pub fn new(requests: &[Request], faults: &[Allow]) -> Self {
        Self {
            requests: requests.to_vec(),
            faults: faults.to_vec(),
            rounds_at_once: 1,
            omitted: None,
        }
    }
}
