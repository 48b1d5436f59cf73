//! `cairn verify`: the reference model, checked continuously against a running store.

mod findings;
mod ledger;
mod metrics;
mod prober;
mod verifier;
mod versions;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

pub use findings::{Findings, Probe, Silence};
pub use verifier::{Plan, Verifier};

use crate::sizes::Sizes;
use crate::target::TargetArgs;

const HOT_KEYS: usize = 2;
const STATUS_INTERVAL: Duration = Duration::from_secs(60);
/// A run that checked nothing must not pass for a clean one.
const NOTHING_CHECKED: u8 = 3;

/// Check a running store against the reference model, on keys of its own. Exits with 1 if an answer
/// broke a promise, and with 3 if there was no answer to check
#[derive(Clone, Debug, clap::Args)]
pub struct VerifyArgs {
    /// How long to run [default: until Ctrl-C or SIGTERM]
    #[arg(long, value_parser = cairn_units::duration)]
    duration: Option<Duration>,
    /// Requests a second, over all nodes. The default is safe in production
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Clients for each node
    #[arg(long, default_value = "2")]
    clients: NonZeroUsize,
    /// Keys to keep, besides two busy ones
    #[arg(long, default_value_t = 1000)]
    keys: usize,
    /// The sizes of objects
    #[arg(long, value_name = "SIZE[..SIZE]", default_value = "16B..256KiB")]
    size: Sizes,
    /// A request fails when it makes no progress for this long
    #[arg(long, default_value = "10s", value_parser = cairn_units::duration)]
    timeout: Duration,
    // Off by default, as it opens a port. Give it when `verify` runs for good, to alert on a wrong
    // answer. No gain was measured, and there is no journal entry.
    /// Serve Prometheus metrics here; alert on cairn_verify_violations_total
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    // Off by default, so that a long watch goes on and counts every violation. Turn it on in a
    // test, to keep the scene of the first. No gain was measured, and there is no journal entry.
    /// Stop at the first violation
    #[arg(long)]
    fail_fast: bool,
    // Lets a run be judged again later. Off by default, as the file grows without end. Give it for
    // a limited run with faults. No gain was measured. See `journal/checking-histories.md`.
    /// Record every operation here, as lines of JSON
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    target: TargetArgs,
}

impl VerifyArgs {
    /// The cluster.json or its folder, unless endpoints were given instead.
    pub fn cluster(&self) -> Option<&std::path::Path> {
        self.target.cluster()
    }
}

/// Runs `cairn verify`. It makes a runtime of its own, so call it outside any other. `report` is
/// shown the findings several times a second, and must not block.
pub fn verify(args: VerifyArgs, report: impl Fn(&Findings)) -> Result<ExitCode> {
    let plan = Plan {
        seed: rand::random(),
        clients_per_node: args.clients.get(),
        rate: args.rate.into(),
        hot_keys: HOT_KEYS,
        cold_keys: args.keys,
        sizes: args.size,
        timeout: args.timeout,
        history: args.history.clone(),
    };
    let listener = args.metrics.map(|address| {
        std::net::TcpListener::bind(address)
            .with_context(|| format!("cannot serve --metrics on {address}"))
    });
    let listener = listener.transpose()?;
    let mut verifier = Verifier::start(args.target.resolve()?, &plan)?;
    let prefix = verifier.prober().setup.namespace.prefix().to_owned();
    println!("Verifying with the keys under {prefix}");

    let mut shown = 0;
    verifier.runtime().block_on(watch(&verifier, &args, listener, &mut shown, &report))?;
    verifier.stop()?;
    let findings = verifier.findings();
    show_violations(&findings, &mut shown);
    println!("{findings}");

    // After a violation the keys are evidence.
    if findings.violation_count > 0 {
        println!("The keys under {prefix} are left as they are.");
        return Ok(ExitCode::FAILURE);
    }
    if let left @ 1.. = verifier.clean_up() {
        println!("Up to {left} objects could not be deleted from under {prefix}");
    }
    verifier.stop()?;
    Ok(if findings.answered.is_empty() { NOTHING_CHECKED.into() } else { ExitCode::SUCCESS })
}

/// Prints violations as they come, until it is time to stop.
async fn watch(
    verifier: &Verifier,
    args: &VerifyArgs,
    metrics: Option<std::net::TcpListener>,
    shown: &mut usize,
    report: impl Fn(&Findings),
) -> Result<()> {
    if let Some(listener) = metrics {
        listener.set_nonblocking(true)?;
        tokio::spawn(metrics::serve(
            TcpListener::from_std(listener)?,
            Arc::clone(verifier.prober()),
        ));
    }
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (started, mut last_status) = (Instant::now(), Instant::now());
    while args.duration.is_none_or(|duration| started.elapsed() < duration) {
        tokio::select! {
            _ = interrupt.recv() => break,
            _ = terminate.recv() => break,
            () = tokio::time::sleep(Duration::from_millis(200)) => {}
        }
        let findings = verifier.findings();
        show_violations(&findings, shown);
        report(&findings);
        if args.fail_fast && findings.violation_count > 0 {
            break;
        }
        if last_status.elapsed() >= STATUS_INTERVAL {
            last_status = Instant::now();
            println!("{findings}");
        }
    }
    Ok(())
}

fn show_violations(findings: &Findings, shown: &mut usize) {
    findings.violations[*shown..].iter().for_each(|violation| println!("VIOLATION: {violation}"));
    *shown = findings.violations.len();
}
