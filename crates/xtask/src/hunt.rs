//! `cargo xtask hunt`: far more fresh seeds than CI runs, half of them biased toward rare failures.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cairn_xtask::{cargo, run, side_by_side};
use clap::Parser;

use crate::store;

/// Each campaign's name, its share of the time, and its arguments for `cairn-sim`.
const CAMPAIGNS: &[(&str, u32, &str)] = &[
    ("cluster", 30, "cluster"),
    (
        "thick storms",
        25,
        "cluster --force reckless=1 --force undoing=1,4 --force share=0.3,0.5,1 \
         --force gap_ms=300,1000,3000 --force storm_ms=3000,8000",
    ),
    (
        "busy versions",
        25,
        "cluster --versions always --force reckless=1 --force nodes=3,3,4 --force drives=1 \
         --force seal_ms=300,1000 --force partitions=1,2,4 --force think_ms=100,300 \
         --force clients=3,5 --force keys=1,2,4 --force share=0.15,0.3,0.5 \
         --force gap_ms=1000,3000 --force storm_ms=3000,8000",
    ),
    ("store", 4, "store"),
    ("upgrades", 4, "upgrades"),
    ("lifecycle", 4, "lifecycle"),
    ("restores", 3, "restores"),
    ("swarm", 3, "swarm"),
    ("forks", 1, "forks"),
    ("healing", 1, "healing"),
];

/// How long one process runs one campaign. A panic ends only that process.
const TURN: Duration = Duration::from_secs(60);

/// What a profile is taken of: a simulation, and how many of its runs.
const TRAINING: &[(&str, &str)] =
    &[("cluster", "120"), ("store", "250"), ("lifecycle", "12"), ("upgrades", "15")];

#[derive(Parser)]
pub struct Hunt {
    /// How long to go on.
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How many seeds run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    // Off by default, as it needs a program that Rust does not bring, and gained only 6% in one noisy
    // trial. Try it for hunts of many hours. See `journal/hunting-seeds.md`.
    /// Build with a profile, made by this `llvm-profdata` of the LLVM that `rustc -vV` names.
    #[arg(long, value_name = "PROGRAM")]
    profdata: Option<PathBuf>,
    /// Use this build of `cairn-sim`, and make none.
    #[arg(long, value_name = "PROGRAM", conflicts_with = "profdata")]
    sim: Option<PathBuf>,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    turns: u32,
    runs: u64,
    failures: u64,
}

impl Hunt {
    pub fn run(self) -> Result<()> {
        let sim = self.sim.map_or_else(|| build(self.profdata.as_deref()), Ok)?;
        let ends_at = Instant::now() + self.duration;
        let tallies = Mutex::new(vec![Tally::default(); CAMPAIGNS.len()]);
        let lock = || tallies.lock().expect("no holder panics");
        let work = || loop {
            let seconds = ends_at.saturating_duration_since(Instant::now()).min(TURN).as_secs();
            if seconds == 0 {
                return Ok(());
            }
            let campaign = take_turn(&mut lock());
            let (runs, failures) = run_turn(&sim, CAMPAIGNS[campaign].2, seconds)?;
            let tally = &mut lock()[campaign];
            (tally.runs, tally.failures) = (tally.runs + runs, tally.failures + failures);
        };
        let threads = self.threads.map_or_else(std::thread::available_parallelism, Ok)?;
        side_by_side(&vec![&work as &(dyn Fn() -> Result<()> + Sync); threads.get()])?;
        for ((name, ..), Tally { runs, failures, .. }) in CAMPAIGNS.iter().zip(&*lock()) {
            println!("{name:>14}: {runs} runs, {failures} failed");
        }
        ensure!(lock().iter().all(|it| it.failures == 0), "some seeds failed");
        Ok(())
    }
}

/// Gives the next turn to the campaign that is furthest behind its share.
fn take_turn(tallies: &mut [Tally]) -> usize {
    let lead = |&at: &usize| (2 * tallies[at].turns + 1) * 1000 / CAMPAIGNS[at].1;
    let campaign = (0..tallies.len()).min_by_key(lead).expect("there are campaigns");
    tallies[campaign].turns += 1;
    campaign
}

/// Prints each failure with the command that replays it. Gives how many seeds ran, and failed.
fn run_turn(sim: &Path, arguments: &str, seconds: u64) -> Result<(u64, u64)> {
    let output = Command::new(sim)
        .args(arguments.split(' '))
        .args(["--threads", "1", "--max-violations", "10", "--seconds", &seconds.to_string()])
        .output()
        .with_context(|| format!("could not start {}", sim.display()))?;
    let text = String::from_utf8_lossy(&output.stdout);
    let failure = |line| str::strip_prefix(line, "VIOLATION (replay it with ")?.split_once("): ");
    let failures = Vec::from_iter(text.lines().filter_map(failure));
    for (seed, words) in &failures {
        println!("FAILED: {words}\n    {} {arguments} {seed}", sim.display());
    }
    let runs = text.lines().last().and_then(|it| it.split_once(" runs, ")?.0.parse().ok());
    let runs = runs.with_context(|| {
        let errors = String::from_utf8_lossy(&output.stderr);
        format!("`{arguments}` ended with no summary ({}):\n{text}{errors}", output.status)
    })?;
    Ok((runs, failures.len() as u64))
}

/// Builds into `target/hunt`, so that other builds do not replace the program while it runs.
fn build(profdata: Option<&Path>) -> Result<PathBuf> {
    let home = store::target().join("hunt");
    let Some(profdata) = profdata else { return build_in(&home.join("plain"), "") };
    // A profile still serves after small changes. Delete it to have a new one made.
    let profile = home.join("sim.profdata");
    if !profile.exists() {
        let (counting, counts) = (home.join("counting"), home.join("counting/counts"));
        let sim = build_in(&counting, &format!("-Cprofile-generate={}", counts.display()))?;
        // Threads would fight over the counters.
        for (simulation, runs) in TRAINING {
            Command::new(&sim).args([simulation, "--runs", runs, "--threads", "1"]).output()?;
        }
        run(Command::new(profdata).args(["merge", "-o"]).args([&profile, &counts]))?;
        fs::remove_dir_all(counting)?;
    }
    build_in(&home.join("guided"), &format!("-Cprofile-use={}", profile.display()))
}

fn build_in(folder: &Path, flag: &str) -> Result<PathBuf> {
    // With both a profile and thin LTO, rustc 1.95 crashes.
    let lto = if flag.is_empty() { "thin" } else { "off" };
    run(cargo()
        .env("CARGO_PROFILE_RELEASE_LTO", lto)
        .args(["build", "--release", "--package", "cairn-sim", "--bin", "cairn-sim"])
        .args(["--target", "host-tuple", "--target-dir"])
        .arg(folder)
        .env("CARGO_ENCODED_RUSTFLAGS", flag))?;
    let host = Command::new("rustc").args(["--print", "host-tuple"]).output()?.stdout;
    Ok(folder.join(String::from_utf8(host)?.trim()).join("release/cairn-sim"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hundred_turns_give_each_campaign_its_share() {
        let mut tallies = vec![Tally::default(); CAMPAIGNS.len()];
        (0..100).for_each(|_| _ = take_turn(&mut tallies));
        let shares = CAMPAIGNS.iter().map(|it| it.1);
        assert!(tallies.iter().map(|it| it.turns).eq(shares));
    }
}
