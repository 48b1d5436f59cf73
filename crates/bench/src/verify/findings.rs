//! What a verifier has seen so far.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::client::Failure;

/// Shorter gaps between successes are not worth keeping.
const SHORTEST_SILENCE: Duration = Duration::from_millis(250);
/// A verifier may run for months, so its lists keep only this many entries.
const MOST_KEPT: usize = 10_000;

/// A kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Probe {
    /// A get of a whole object.
    Get,
    /// A get of a range.
    RangedGet,
    /// A head.
    Head,
    /// A listing.
    List,
    /// A put in one request.
    Put,
    /// A multipart upload.
    Multipart,
    /// A delete.
    Delete,
    /// A get of a version by its id.
    GetVersion,
    /// A listing of a key's versions.
    ListVersions,
    /// A delete of a version that is not current.
    DeleteVersion,
}

/// A time in which no request of one kind succeeded at one node.
#[derive(Clone, Debug)]
pub struct Silence {
    /// The node's index in the target.
    pub node: usize,
    /// [`Probe::Get`] or [`Probe::Put`].
    pub probe: Probe,
    /// From one success to the next, or to the present.
    pub time: Range<Instant>,
}

/// A verifier's counts and complaints.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// Requests that were answered, by node and kind.
    pub answered: BTreeMap<(usize, Probe), u64>,
    /// Requests that failed, by cause.
    pub failed: BTreeMap<String, u64>,
    /// How many answers broke a promise.
    pub violation_count: u64,
    /// The first of those, described.
    pub violations: Vec<String>,
    /// When the latest write that was acknowledged began.
    pub last_acknowledged_write: Option<Instant>,
    silences: Vec<Silence>,
    last_success: BTreeMap<(usize, Probe), Instant>,
}

impl Findings {
    pub(super) fn new(nodes: usize) -> Self {
        let watched = (0..nodes).flat_map(|node| [(node, Probe::Get), (node, Probe::Put)]);
        let now = Instant::now();
        Self { last_success: watched.map(|watched| (watched, now)).collect(), ..Self::default() }
    }

    /// The gaps of a quarter second or more, and those that are still open.
    pub fn silences(&self, now: Instant) -> impl Iterator<Item = Silence> {
        let open = self.last_success.iter();
        let open =
            open.map(move |(&(node, probe), &last)| Silence { node, probe, time: last..now });
        self.silences.iter().cloned().chain(open)
    }

    pub(super) fn count_success(&mut self, node: usize, probe: Probe, began: Instant) {
        *self.answered.entry((node, probe)).or_default() += 1;
        if matches!(probe, Probe::Put | Probe::Multipart | Probe::Delete) {
            self.last_acknowledged_write = self.last_acknowledged_write.max(Some(began));
        }
        if let Some(last) = self.last_success.get_mut(&(node, probe)) {
            let time = std::mem::replace(last, Instant::now())..*last;
            if time.end - time.start >= SHORTEST_SILENCE {
                if self.silences.len() == 2 * MOST_KEPT {
                    self.silences.drain(..MOST_KEPT);
                }
                self.silences.push(Silence { node, probe, time });
            }
        }
    }

    pub(super) fn count_failure(&mut self, failure: &Failure) {
        *self.failed.entry(failure.to_string()).or_default() += 1;
    }

    pub(super) fn count_violation(&mut self, description: String) {
        self.violation_count += 1;
        if self.violations.len() < MOST_KEPT {
            self.violations.push(description);
        }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (answered, failed): (u64, u64) =
            (self.answered.values().sum(), self.failed.values().sum());
        write!(
            f,
            "{answered} answers checked, {} violations, {failed} requests failed",
            self.violation_count
        )?;
        self.failed.iter().try_for_each(|(cause, count)| write!(f, "; {count} × {cause}"))
    }
}
