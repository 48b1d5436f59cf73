//! Progress, the keys that need a person's attention, and the exit status.

use std::collections::BTreeMap;
use std::io::Write;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use indicatif::{HumanBytes, ProgressBar};
use parking_lot::Mutex;

use crate::error::Result;

/// How often progress is printed where there is no terminal.
const LOG_EVERY: Duration = Duration::from_secs(10);
/// Nothing failed, but the keys that were printed are not as at the source. 2 is for a wrong command line.
const DIFFERS: u8 = 3;

/// What became of a version in an import, or of a key in a restore. Or how two sites compare in one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Copied,
    /// Its tags or its lock were carried over again.
    Updated,
    /// The delete markers above it were removed.
    Undeleted,
    Deleted,
    Unchanged,
    Changed,
    Kept,
    Extra,
    Left,
    Equal,
    /// Only the second site has it, as deletes by id do not travel.
    Outlived,
    /// The second site has it twice.
    Repeated,
    /// It is a marker that hides nothing, and the second site has made none for it.
    Idle,
    Missing,
    Misplaced,
    Differs,
    Foreign,
}

impl Outcome {
    /// Why it needs a person's attention, if it does.
    pub fn trouble(self) -> Option<&'static str> {
        Some(match self {
            Self::Changed => "it has changed since it was listed; run this again",
            Self::Kept => {
                "someone else has written or deleted it at the destination, so its key is left alone"
            }
            Self::Extra => "--delete would delete it",
            Self::Left => {
                "the source will not read it without a key of its own (SSE-C); copy it by hand"
            }
            Self::Missing => "the second site lacks it",
            Self::Misplaced => "the second site has its key's history in another order",
            Self::Differs => "its copy has another ETag, other headers or tags, or another lock",
            Self::Foreign => "somebody has written it at the second site",
            _ => return None,
        })
    }
}

/// What the attempts at one key have done.
#[derive(Default)]
pub struct Notes {
    /// By version. The name is empty for the whole key.
    outcomes: Mutex<BTreeMap<String, Outcome>>,
    stopped_at: Mutex<String>,
}

impl Notes {
    pub fn add(&self, version: &str, outcome: Outcome) {
        let mut outcomes = self.outcomes.lock();
        // A later attempt finds unchanged what an earlier one copied.
        if outcome != Outcome::Unchanged || !outcomes.contains_key(version) {
            outcomes.insert(version.into(), outcome);
        }
    }

    pub fn stopped_at(&self, version: &str) {
        *self.stopped_at.lock() = version.into();
    }
}

pub struct Report {
    progress: ProgressBar,
    is_dry_run: bool,
    counts: BTreeMap<Outcome, u64>,
    failures: u64,
    logged: Instant,
}

impl Report {
    pub fn new(progress: ProgressBar, is_dry_run: bool) -> Self {
        Self { progress, is_dry_run, counts: BTreeMap::new(), failures: 0, logged: Instant::now() }
    }

    pub fn note(&mut self, key: &str, notes: Notes, ending: &Result<()>) {
        let name = |version: &str| match version {
            "" => format!("{key:?}"),
            _ => format!("{key:?}, version {}", version.escape_debug()),
        };
        for (version, outcome) in notes.outcomes.into_inner() {
            *self.counts.entry(outcome).or_default() += 1;
            if let Some(trouble) = outcome.trouble() {
                self.print(&format!("{} {}: {trouble}", self.name(outcome), name(&version)));
            } else if self.is_dry_run && outcome != Outcome::Unchanged {
                self.print(&format!("{} {}", self.name(outcome), name(&version)));
            }
        }
        if let Err(error) = ending {
            self.failures += 1;
            let version = notes.stopped_at.into_inner();
            let rest = if version.is_empty() { "" } else { " and any newer" };
            self.print(&format!("failed {}{rest}: {error}", name(&version)));
        }
    }

    pub fn show_progress(&mut self) {
        self.progress.set_message(self.summary());
        if self.progress.is_hidden() && self.logged.elapsed() >= LOG_EVERY {
            self.logged = Instant::now();
            drop(writeln!(std::io::stderr(), "so far {}", self.summary()));
        }
    }

    pub fn finish(&self) -> ExitCode {
        let summary = self.summary();
        self.progress.finish_and_clear();
        self.print(&summary);
        let differs = self.counts.keys().any(|outcome| {
            outcome.trouble().is_some() || self.is_dry_run && *outcome != Outcome::Unchanged
        });
        match self.failures + self.counts.get(&Outcome::Left).unwrap_or(&0) {
            0 if differs => DIFFERS.into(),
            0 => ExitCode::SUCCESS,
            _ => ExitCode::FAILURE,
        }
    }

    fn summary(&self) -> String {
        let counts = self.counts.iter().map(|(&it, count)| format!("{count} {}, ", self.name(it)));
        let (sent, seconds) = (self.progress.position(), self.progress.elapsed().as_secs_f64());
        let counts = format!("{}{} failed", counts.collect::<String>(), self.failures);
        if self.counts.keys().any(|&it| it >= Outcome::Equal) {
            return counts;
        }
        format!(
            "{counts}; sent {} in {seconds:.1} s, {}/s",
            HumanBytes(sent),
            HumanBytes((sent as f64 / seconds) as u64)
        )
    }

    fn name(&self, outcome: Outcome) -> &'static str {
        match (outcome, self.is_dry_run) {
            (Outcome::Copied, false) => "copied",
            (Outcome::Copied, true) => "to copy",
            (Outcome::Updated, false) => "updated",
            (Outcome::Updated, true) => "to update",
            (Outcome::Undeleted, false) => "undeleted",
            (Outcome::Undeleted, true) => "to undelete",
            (Outcome::Deleted, false) => "deleted",
            (Outcome::Deleted, true) => "to delete",
            (Outcome::Unchanged, _) => "unchanged",
            (Outcome::Kept, _) => "kept",
            (Outcome::Extra, _) => "extra",
            (Outcome::Changed, _) => "changed",
            (Outcome::Left, _) => "left",
            (Outcome::Equal, _) => "equal",
            (Outcome::Outlived, _) => "outlived",
            (Outcome::Repeated, _) => "repeated",
            (Outcome::Idle, _) => "idle",
            (Outcome::Missing, _) => "missing",
            (Outcome::Misplaced, _) => "misplaced",
            (Outcome::Differs, _) => "different",
            (Outcome::Foreign, _) => "foreign",
        }
    }

    fn print(&self, line: &str) {
        self.progress.suspend(|| drop(writeln!(std::io::stdout(), "{line}")));
    }
}
