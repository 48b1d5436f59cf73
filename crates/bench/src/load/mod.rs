//! `cairn bench`: fills a bucket, loads it, checks every answer, and reports.

mod alarm;
mod cpu;
mod deck;
mod drive;
mod measure;
mod population;
mod report;
mod saved;
mod worker;
pub mod workload;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;

use crate::client::{Client, Setup};
use crate::history::{self, Clock, Recorder};
use crate::object::Namespace;
use crate::target::TargetArgs;
use cpu::{CpuMeter, own_core_seconds};
use drive::Driver;
use measure::{Measurements, Window};
use population::Population;
use report::{Pace, Report, Setting};
use saved::Saved;
use worker::Run;
use workload::Workload;

/// Measure any S3 store, checking every byte of every answer. Exits with 1 if one was wrong
#[derive(Clone, Debug, clap::Args)]
pub struct BenchArgs {
    /// How long to measure, in whole seconds
    #[arg(long, default_value = "30s", value_parser = cairn_units::duration)]
    duration: Duration,
    /// How long to run the load before measuring
    #[arg(long, default_value = "3s", value_parser = cairn_units::duration)]
    warmup: Duration,
    /// Closed loop: this many clients, each sending a request when its last is answered
    #[arg(long, default_value = "64")]
    clients: NonZeroUsize,
    // Counts the time that a stalled store keeps requests waiting, which a closed loop hides. Off
    // by default, as a closed loop finds the peak rate by itself. Give it to measure latency. It
    // has no gain in speed to measure. See `journal/a-load-generator-that-checks.md`.
    /// Open loop: this many requests a second at random times, timed from when they were due
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    // Off by default, as a steady rate is the usual measure. Give it to see how a store takes a
    // peak. It has no gain to measure. `journal/choosing-a-disk.md` has results for bursts.
    /// The open loop ends with a burst of this many requests a second
    #[arg(long, value_name = "RATE", requires = "rate", value_parser = clap::value_parser!(u32).range(1..))]
    burst: Option<u32>,
    /// How much of --duration the burst takes
    #[arg(long, default_value = "60s", requires = "burst", value_parser = cairn_units::duration)]
    burst_duration: Duration,
    /// The most connections that the open loop uses; further requests wait for one
    #[arg(long, default_value = "2048")]
    connections: NonZeroUsize,
    /// A request fails, unsent, when it has waited this long for a connection [default: --timeout]
    #[arg(long, value_parser = cairn_units::duration)]
    patience: Option<Duration>,
    /// Threads for the load [default: one a core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// A request fails when it makes no progress for this long
    #[arg(long, default_value = "30s", value_parser = cairn_units::duration)]
    timeout: Duration,
    // Off by default, as SDKs leave bodies unsigned over TLS, and the run would measure the hash.
    // Turn it on to imitate clients that sign them. Neither gain nor cost was measured. See
    // `journal/a-load-generator-that-checks.md`.
    /// Let signatures cover the bodies of puts, which costs both sides a SHA-256
    #[arg(long)]
    sign_payloads: bool,
    /// Decides the keys, their bytes and each thread's choices [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    // This and `--filled` save putting a large population again. They are off by default, so that a
    // run needs nothing and leaves nothing. Give them for several runs on one population. The gain
    // was not measured, and there is no journal entry.
    /// Leave the objects in the bucket
    #[arg(long)]
    keep: bool,
    /// Do not put the objects, or the first N: a run with the same --seed left them, and deleted none
    #[arg(long, value_name = "N", requires = "seed", conflicts_with = "history")]
    filled: Option<Option<u32>>,
    // This and `--steady-bytes` let several runs measure one aged store at one fill. They are off
    // by default, so that a run needs nothing and leaves nothing. Give them for small, full disks.
    // See `journal/measuring-full-disks.md`.
    /// Go on with the objects that this file lists, if it exists; keep them, and list them there
    #[arg(long, value_name = "FILE", conflicts_with_all = ["filled", "history", "seed"])]
    resume: Option<PathBuf>,
    /// Give new objects the sizes of dead ones, shuffled, so that the bytes stored stay the same
    #[arg(long)]
    steady_bytes: bool,
    /// The number of disks in the store, if no cluster.json says so
    #[arg(long)]
    disks: Option<NonZeroUsize>,
    /// Also write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    // Finds wrong orders of overlapping operations, which the usual check lets pass. Off by
    // default, as the record grows with the run. Give it when testing faults. The gain was not
    // measured. See `journal/checking-histories.md`.
    /// Record every operation here, and check at the end that the history is linearizable
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    // Off by default, as one run has nothing to wait for. Give it to runs side by side, which
    // otherwise drift apart. In step, a difference of about 3% between builds repeats. See
    // `journal/many-small-cuts.md`.
    /// Begin measuring at this Unix time, in step with other machines
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Send no load, but add up these JSON reports of runs made side by side
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "history")]
    merge: Vec<PathBuf>,
    /// Send no load, but check these recorded histories, each by itself
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["history", "merge"])]
    check: Vec<PathBuf>,
    #[command(flatten)]
    workload: Workload,
    #[command(flatten)]
    target: TargetArgs,
}

/// Runs `cairn bench`. It makes threads of its own, so call it outside any async runtime.
pub fn bench(args: BenchArgs) -> Result<ExitCode> {
    let mut all_right = true;
    if args.check.is_empty() {
        let report = match args.merge.split_first() {
            Some((first, rest)) => (rest.iter())
                .try_fold(Report::load(first)?, |sum, path| sum.merge(Report::load(path)?))?,
            None => run(&args)?,
        };
        print!("{report}");
        if let Some(path) = &args.json {
            report.save(path)?;
        }
        all_right = report.measurements.wrong_answers == 0;
    }
    for path in args.check.iter().chain(&args.history) {
        let operations = history::read(path)?;
        let verdict = history::check(&operations);
        all_right &= verdict.is_ok();
        let verdict = verdict.map_or_else(|why| why.to_string(), |()| "linearizable".into());
        println!("{}, {} operations: {verdict}", path.display(), operations.len());
    }
    Ok(if all_right { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run(args: &BenchArgs) -> Result<Report> {
    ensure!(args.duration.as_secs() > 0, "--duration must be at least 1s");
    let saved = args.resume.as_deref().map(Saved::load).transpose()?.flatten();
    let seed = args.seed.unwrap_or_else(rand::random);
    let saved = saved.unwrap_or(Saved { seed, ..Saved::default() });
    let stored = saved.objects.len() as u64;
    let driver = prepare(args, saved)?;
    args.resume.as_deref().map(Saved::void).transpose()?;
    driver.delete_strays(&ProgressBar::hidden())?;
    let run = &driver.run;
    let objects = args.workload.objects;
    let filled = args.filled.map_or(stored, |first| first.map_or(objects, u64::from));
    if filled < objects {
        driver.fill(filled as usize, &progress_bar("filling", objects - filled))?;
    }

    let window = schedule(args)?;
    let (loaded, (server_core_seconds, load_core_seconds)) = std::thread::scope(|scope| {
        let watcher = scope.spawn(|| watch(run, window));
        let loaded = match args.rate {
            Some(rate) => driver.open_loop(
                window,
                |left| args.burst.filter(|_| left <= args.burst_duration).unwrap_or(rate),
                args.connections.get(),
                args.patience.unwrap_or(args.timeout),
            ),
            None => driver.closed_loop(window),
        };
        (loaded, watcher.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    });
    loaded?;

    if let Some(path) = &args.resume {
        driver.delete_strays(&ProgressBar::hidden())?;
        Saved::after(&driver).save(path)?;
    } else if !args.keep {
        driver.empty(&progress_bar("emptying", 0))?;
        if let left @ 1.. = run.strays.lock().len() {
            eprintln!("Up to {left} objects are left under {}.", run.setup.namespace.prefix());
        }
        runtime()?.block_on(run.setup.delete_versions());
    }
    run.recorder.as_ref().map(Recorder::flush).transpose()?;
    let mut workload = args.workload.describe();
    if run.setup.has_versions.load(Relaxed) {
        workload += ", in a versioned bucket";
    }
    let setting = Setting {
        workload: match args.burst {
            Some(burst) => format!("{workload}, ending in a burst of {burst}/s"),
            None => workload,
        },
        objects: args.workload.objects,
        pace: match args.rate {
            Some(rate) => Pace::OpenLoop { requests_per_second: rate.into() },
            None => Pace::ClosedLoop { clients: driver.clients },
        },
        signed_payloads: args.sign_payloads,
        disks: args.disks.map(NonZeroUsize::get).or(run.setup.target.disks),
        seeds: vec![driver.seed.to_string()],
    };
    let measurements = std::mem::take(&mut *run.measurements.lock());
    Ok(Report { setting, server_core_seconds, load_core_seconds, measurements })
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

fn prepare(args: &BenchArgs, saved: Saved) -> Result<Driver> {
    let Saved { seed, runs, mut objects, last_key, mut strays, deck } = saved;
    let wanted = objects.len().min(args.workload.objects as usize);
    strays.extend(objects.drain(wanted..).map(|object| object.key));
    let setup = Arc::new(Setup {
        target: args.target.resolve()?,
        namespace: Namespace::new("cairn-bench", seed),
        timeout: args.timeout,
        sign_payloads: args.sign_payloads,
        has_versions: false.into(),
    });
    let runtime = runtime()?;
    for node in 0..setup.target.nodes.len() {
        runtime.block_on(Client::new(&setup, node).ensure_bucket())?;
    }
    let run = Arc::new(Run {
        setup,
        sampler: args.workload.sampler(),
        population: Population::resume(objects, last_key, args.workload.objects),
        deck: args.steady_bytes.then_some(Mutex::new(deck)),
        measurements: Mutex::new(Measurements::new(args.duration.as_secs())),
        strays: Mutex::new(strays),
        clock: Clock::start(),
        recorder: args.history.as_deref().map(Recorder::create).transpose()?,
    });
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    Ok(Driver { run, seed, earlier_runs: runs, threads, clients: args.clients.get() })
}

/// Waits until the warm-up is due, and returns the time to measure.
fn schedule(args: &BenchArgs) -> Result<Window> {
    if let Some(unix_seconds) = args.start_at {
        let lead = Duration::from_secs(unix_seconds).saturating_sub(args.warmup);
        let wait = (SystemTime::UNIX_EPOCH + lead).duration_since(SystemTime::now());
        std::thread::sleep(
            wait.context("filling ended too late for --start-at: give a later time")?,
        );
    }
    let start = Instant::now() + args.warmup;
    Ok(Window { start, end: start + Duration::from_secs(args.duration.as_secs()) })
}

/// Shows progress until the window ends. Returns the core-seconds of the servers and of the load.
fn watch(run: &Run, window: Window) -> (Option<f64>, f64) {
    let sleep_until =
        |time: Instant| std::thread::sleep(time.saturating_duration_since(Instant::now()));
    let seconds = (window.end - window.start).as_secs();
    let progress = progress_bar("warming up", seconds);
    sleep_until(window.start);
    progress.set_prefix("measuring");
    if progress.is_hidden() {
        // A script that injects faults takes its cue from this.
        eprintln!("measuring for {seconds} s");
    }
    let (mut servers, own_before) =
        (CpuMeter::start(&run.setup.target.pid_files), own_core_seconds());
    for second in 1..=seconds {
        sleep_until(window.start + Duration::from_secs(second));
        servers.sample();
        // The second that has just ended is still being handed over.
        let settled = run.measurements.lock().seconds[second.saturating_sub(2) as usize].operations;
        progress.set_message(format!("{settled} operations/s"));
        progress.set_position(second);
    }
    (servers.core_seconds(), own_core_seconds() - own_before)
}

/// A bar on standard error, if that is a terminal. It is gone when dropped.
fn progress_bar(phase: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>10} [{bar:40}] {pos}/{len} {msg}");
    let style = style.expect("the template is valid").progress_chars("=> ");
    let bar = ProgressBar::new(length).with_style(style).with_prefix(phase);
    bar.tick();
    bar
}
