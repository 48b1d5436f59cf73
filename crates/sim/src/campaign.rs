//! Runs a simulation on many seeds at once, and sums up what happened.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroUsize;
use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Once};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::{Counters, Run, Violation};

/// Which seeds to run, and when to stop.
#[derive(Debug, Clone)]
pub struct Campaign {
    /// Seeds count up from here.
    pub first_seed: u64,
    /// The most seeds to run.
    pub runs: u64,
    /// No run starts later than this after the first.
    pub duration: Duration,
    /// A run that lasts longer is a violation. Nothing can stop its thread, so once the others have
    /// finished, the summary is printed and the process ends.
    pub run_timeout: Duration,
    /// How many runs go on at once.
    pub threads: NonZeroUsize,
    /// No run starts once this many have failed.
    pub max_violations: usize,
    /// Whether runs print their steps.
    pub trace: bool,
}

/// What a campaign found. It prints as the counters, the violations and a closing line.
#[derive(Debug, Clone, Default)]
pub struct Summary {
    /// How many seeds ran, failed ones included.
    pub runs: u64,
    /// Summed over the runs that passed.
    pub counters: Counters,
    /// Each seed that failed, and how.
    pub violations: Vec<(u64, Violation)>,
}

/// The run that this thread is in, for the panic hook.
struct Running {
    seed: u64,
    summary: Arc<Mutex<Summary>>,
    panic: Option<Violation>,
}

thread_local! {
    static RUNNING: RefCell<Option<Running>> = const { RefCell::new(None) };
}

/// Leave to run one seed. Tests start a campaign on every core, each with a thread for every core,
/// and so many runs at once would only fight over memory.
struct Permit;

/// How many permits are out, among all the campaigns of this process.
static PERMITS: Mutex<usize> = Mutex::new(0);
static PERMIT_RETURNED: Condvar = Condvar::new();

impl Permit {
    /// Waits until fewer than `limit` are out.
    fn acquire(limit: NonZeroUsize) -> Self {
        let mut out = PERMITS.lock();
        PERMIT_RETURNED.wait_while(&mut out, |out| *out >= limit.get());
        *out += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *PERMITS.lock() -= 1;
        PERMIT_RETURNED.notify_all();
    }
}

fn cores() -> NonZeroUsize {
    thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

impl Campaign {
    /// `runs` seeds from `first_seed` on all cores, up to the first violation.
    pub fn new(first_seed: u64, runs: u64) -> Self {
        let threads = cores();
        let (duration, run_timeout) = (Duration::MAX, Duration::MAX);
        Self { first_seed, runs, duration, run_timeout, threads, max_violations: 1, trace: false }
    }

    /// Runs `simulation` until the seeds or the time run out, or enough of them have failed.
    pub fn run(&self, simulation: impl Fn(Run) -> Result<Counters, Violation> + Sync) -> Summary {
        watch_for_panics();
        let started = Instant::now();
        let taken = AtomicU64::new(0);
        let summary = Arc::new(Mutex::new(Summary::default()));
        let under_way = Mutex::new(BTreeMap::new());
        let most_at_once = self.threads.max(cores());
        let work = |_is_working: mpsc::Sender<()>| {
            while started.elapsed() < self.duration
                && summary.lock().violations.len() < self.max_violations
            {
                let index = taken.fetch_add(1, Ordering::Relaxed);
                if index >= self.runs {
                    break;
                }
                let run =
                    Run { trace: self.trace, ..Run::quiet(self.first_seed.wrapping_add(index)) };
                let _permit = Permit::acquire(most_at_once);
                under_way.lock().insert(run.seed, Instant::now());
                let outcome = catching_panics(run.seed, &summary, || simulation(run));
                summary.lock().record(run.seed, outcome);
                under_way.lock().remove(&run.seed);
            }
        };
        thread::scope(|scope| {
            let (is_working, all_done) = mpsc::channel();
            for is_working in std::iter::repeat_n(is_working, self.threads.get()) {
                scope.spawn(move || work(is_working));
            }
            while all_done.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
                self.exit_if_all_hang(&under_way.lock(), &summary);
            }
        });
        std::mem::take(&mut summary.lock())
    }

    fn exit_if_all_hang(&self, under_way: &BTreeMap<u64, Instant>, summary: &Mutex<Summary>) {
        let hangs = |began: &Instant| began.elapsed() > self.run_timeout;
        if !under_way.is_empty() && under_way.values().all(hangs) {
            let (mut summary, hang) = (summary.lock(), Violation("the run hangs".into()));
            under_way.keys().for_each(|&seed| summary.record(seed, Err(hang.clone())));
            println!("{summary}");
            std::process::exit(1);
        }
    }
}

impl Summary {
    /// For tests: the counters, if every run passed.
    #[track_caller]
    pub fn expect_no_violation(self) -> Counters {
        assert!(self.violations.is_empty(), "{self}\nall say: {}", self.common_words());
        self.counters
    }

    /// How every violation begins, without its time or place, and with `N` for each number. A test
    /// that is expected to fail names this, so that its bug cannot hide another on some seeds.
    fn common_words(&self) -> String {
        let words = self.violations.iter().map(|(_, Violation(text))| {
            let mut text = &text[..];
            for lead in ["at ", "panicked at ", "assertion "] {
                let rest = text.strip_prefix(lead).and_then(|it| it.split_once(": "));
                text = rest.map_or(text, |(_, rest)| rest);
            }
            let mut chars = Vec::from_iter(text.chars());
            chars.dedup_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit());
            chars.into_iter().map(|it| if it.is_ascii_digit() { 'N' } else { it }).collect()
        });
        let common = |a: String, b: String| {
            a.chars().zip(b.chars()).map_while(|(a, b)| (a == b).then_some(a)).collect()
        };
        words.reduce(common).unwrap_or_default()
    }

    fn record(&mut self, seed: u64, outcome: Result<Counters, Violation>) {
        self.runs += 1;
        match outcome {
            Ok(counters) => self.counters.merge(&counters),
            Err(violation) => {
                // At once, in case the campaign is stopped before its summary.
                eprintln!("{}", describe(seed, &violation));
                self.violations.push((seed, violation));
            }
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.counters)?;
        for (seed, violation) in &self.violations {
            writeln!(f, "{}", describe(*seed, violation))?;
        }
        let crashes = self.counters.get(Counters::CRASHES);
        write!(f, "{} runs, {crashes} crashes, {} violations", self.runs, self.violations.len())
    }
}

fn describe(seed: u64, violation: &Violation) -> String {
    format!("VIOLATION (replay it with --seed {seed}): {violation}")
}

fn catching_panics(
    seed: u64,
    summary: &Arc<Mutex<Summary>>,
    run: impl FnOnce() -> Result<Counters, Violation>,
) -> Result<Counters, Violation> {
    RUNNING.set(Some(Running { seed, summary: summary.clone(), panic: None }));
    let outcome = panic::catch_unwind(AssertUnwindSafe(run));
    let panic = RUNNING.take().and_then(|running| running.panic);
    outcome.unwrap_or_else(|_| Err(panic.unwrap_or_else(|| Violation("it panicked".into()))))
}

fn watch_for_panics() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            usual(info);
            RUNNING.with_borrow_mut(|running| running.as_mut().map(|running| running.note(info)));
        }));
    });
}

impl Running {
    fn note(&mut self, info: &PanicHookInfo<'_>) {
        let violation = Violation(info.to_string().replace('\n', " "));
        // A release build aborts once the hook returns, and so does a second panic while
        // unwinding: this is the last chance to name the seed.
        if cfg!(panic = "abort") || self.panic.is_some() {
            let mut summary = self.summary.lock();
            summary.record(self.seed, Err(self.panic.take().unwrap_or(violation)));
            println!("{summary}");
            std::process::exit(1);
        }
        self.panic = Some(violation);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crash_as_often_as_the_seed(run: Run) -> Result<Counters, Violation> {
        assert!(run.seed != 13, "unlucky");
        let mut counters = Counters::default();
        counters.add(Counters::CRASHES, run.seed);
        Ok(counters)
    }

    #[test]
    fn every_seed_runs_once_and_counters_add_up() {
        let summary = Campaign::new(1, 10).run(crash_as_often_as_the_seed);
        assert!(summary.to_string().ends_with("10 runs, 55 crashes, 0 violations"));
    }

    #[test]
    fn campaigns_side_by_side_have_no_more_runs_under_way_than_there_are_cores() {
        let under_way = AtomicU64::new(0);
        let run = |_| {
            let others = under_way.fetch_add(1, Ordering::SeqCst);
            thread::sleep(Duration::from_millis(10));
            under_way.fetch_sub(1, Ordering::SeqCst);
            assert!(others < cores().get() as u64);
            Ok(Counters::default())
        };
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| Campaign::new(0, 64).run(run).expect_no_violation());
            }
        });
    }

    #[test]
    fn one_seed_that_fails_for_another_reason_ends_the_common_words() {
        let common = |texts: &'static [&str]| {
            let seeds = Campaign::new(0, texts.len() as u64);
            let campaign = Campaign { max_violations: usize::MAX, ..seeds };
            campaign.run(move |run| Err(Violation(texts[run.seed as usize].into()))).common_words()
        };
        const ONE: &str = "at 1.5s: disk 1 is lost";
        assert_eq!(common(&[ONE, "panicked at a.rs:1:2: disk 23 is lost"]), "disk N is lost");
        assert_eq!(common(&[ONE, "stuck", ONE]), "");
    }

    #[test]
    fn a_panic_is_a_violation_that_names_its_seed_and_ends_the_campaign() {
        let campaign = Campaign { threads: NonZeroUsize::MIN, ..Campaign::new(10, 100) };
        let summary = campaign.run(crash_as_often_as_the_seed);
        let [(13, violation)] = &summary.violations[..] else { panic!("{summary}") };
        assert!(violation.0.contains("unlucky"));
        assert_eq!(summary.runs, 4);
    }
}
