//! Progress, the keys that need a person's attention, and the exit status.

use std::collections::BTreeMap;
use std::io::Write;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use indicatif::{HumanBytes, ProgressBar};

use crate::error::Result;
use crate::object::Outcome;

/// How often progress is printed where there is no terminal.
const LOG_EVERY: Duration = Duration::from_secs(10);
/// Nothing failed, but the keys that were printed are not as at the source. 2 is for a wrong command line.
const DIFFERS: u8 = 3;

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

    pub fn note(&mut self, key: &str, outcome: &Result<Outcome>) {
        let outcome = match outcome {
            Ok(Outcome::Skipped) => return,
            Ok(outcome) => *outcome,
            Err(error) => {
                self.failures += 1;
                return self.print(&format!("failed {key:?}: {error}"));
            }
        };
        *self.counts.entry(outcome).or_default() += 1;
        let reason = match outcome {
            Outcome::Kept => ": someone else has written or deleted it at the destination",
            Outcome::Extra => ": --delete would delete it",
            Outcome::Vanished => ": the source listed it, and then had no such object",
            Outcome::Copied | Outcome::Undeleted | Outcome::Deleted if self.is_dry_run => "",
            _ => return,
        };
        self.print(&format!("{} {key:?}{reason}", self.name(outcome)));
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
        let differs = [Outcome::Kept, Outcome::Extra, Outcome::Vanished]
            .iter()
            .any(|it| self.counts.contains_key(it));
        match self.failures {
            0 if differs => DIFFERS.into(),
            0 => ExitCode::SUCCESS,
            _ => ExitCode::FAILURE,
        }
    }

    fn summary(&self) -> String {
        let counts = self.counts.iter().map(|(&it, count)| format!("{count} {}, ", self.name(it)));
        let (sent, seconds) = (self.progress.position(), self.progress.elapsed().as_secs_f64());
        format!(
            "{}{} failed; sent {} in {seconds:.1} s, {}/s",
            counts.collect::<String>(),
            self.failures,
            HumanBytes(sent),
            HumanBytes((sent as f64 / seconds) as u64)
        )
    }

    fn name(&self, outcome: Outcome) -> &'static str {
        match (outcome, self.is_dry_run) {
            (Outcome::Copied, false) => "copied",
            (Outcome::Copied, true) => "to copy",
            (Outcome::Undeleted, false) => "undeleted",
            (Outcome::Undeleted, true) => "to undelete",
            (Outcome::Deleted, false) => "deleted",
            (Outcome::Deleted, true) => "to delete",
            (Outcome::Unchanged, _) => "unchanged",
            (Outcome::Kept, _) => "kept",
            (Outcome::Extra, _) => "extra",
            (Outcome::Vanished, _) => "vanished",
            (Outcome::Skipped, _) => "skipped",
        }
    }

    fn print(&self, line: &str) {
        self.progress.suspend(|| drop(writeln!(std::io::stdout(), "{line}")));
    }
}
