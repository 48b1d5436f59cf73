//! `cargo xtask bench`: each target for speed as a scenario, with a verdict.

mod hard_disks;
mod overload;
mod report;
mod rig;
mod ssd;
mod tails;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::builder::PossibleValuesParser;

use crate::store::build_cairn;
use rig::Rig;

type Scenario = fn(&Rig) -> Result<Vec<Verdict>>;

const SCENARIOS: &[(&str, Scenario)] = &[
    ("hdd-peak", hard_disks::peak),
    ("hdd-beyond-peak", hard_disks::beyond_peak),
    ("hdd-killed-node", hard_disks::killed_node),
    ("hdd-rebuild", hard_disks::rebuild),
    ("hdd-full", hard_disks::full),
    ("thumbnails", ssd::thumbnails),
    ("archive", ssd::archive),
    ("large-object", ssd::large_object),
    ("idle", ssd::idle),
    ("killed-node", |rig| tails::on_flash(rig, tails::killed_node)),
    ("paused-node", |rig| tails::on_flash(rig, tails::paused_node)),
    ("slow-disk", |rig| tails::on_flash(rig, tails::slow_disk)),
    ("killed-node-hdd", |rig| tails::on_hard_disks(rig, tails::killed_node)),
    ("paused-node-hdd", |rig| tails::on_hard_disks(rig, tails::paused_node)),
    ("slow-disk-hdd", |rig| tails::on_hard_disks(rig, tails::slow_disk)),
    ("rebuild", tails::rebuild),
    ("overload", overload::on_flash),
    ("overload-hdd", overload::on_hard_disks),
    ("hot-key", overload::hot_key),
];

#[derive(clap::Args)]
pub struct Bench {
    /// The scenarios to run [default: all].
    #[arg(value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|(name, _)| name)))]
    scenarios: Vec<String>,
    /// Measure this build of Cairn, and do not make one.
    #[arg(long, value_name = "BINARY")]
    build: Option<PathBuf>,
    /// Holds the disks while a scenario runs, and then each run's JSON report.
    #[arg(long, default_value = "target/bench")]
    dir: PathBuf,
    /// The first of the three ports that the nodes use.
    #[arg(long, default_value = "9000")]
    port: u16,
}

/// One target, and what was measured of it.
struct Verdict {
    target: String,
    measured: String,
    met: bool,
}

impl Verdict {
    fn at_least(what: &str, measured: f64, least: f64) -> Self {
        let target = format!("{what}: at least {least:.0}");
        let decimals = usize::from(least < 100.0);
        Self { target, measured: format!("{measured:.decimals$}"), met: measured >= least }
    }

    fn at_most(what: &str, measured: f64, most: f64) -> Self {
        let target = format!("{what}: at most {most:.0}");
        Self { target, measured: format!("{measured:.0}"), met: measured <= most }
    }
}

impl Bench {
    /// A missed target is a result. Only a run that broke, or a wrong answer, is an error.
    pub fn run(&self) -> Result<()> {
        let cairn = self.build.clone().map_or_else(build_cairn, Ok)?.canonicalize()?;
        let wanted = |name| self.scenarios.is_empty() || self.scenarios.iter().any(|it| it == name);
        let mut all_ran = true;
        println!("| Scenario | Target | Measured | |\n|---|---|--:|---|");
        for (name, scenario) in SCENARIOS.iter().filter(|(name, _)| wanted(*name)) {
            eprintln!("\n== {name}");
            match scenario(&Rig::new(&cairn, &self.dir.join(name), self.port)?) {
                Ok(verdicts) => {
                    for Verdict { target, measured, met } in verdicts {
                        let verdict = if met { "met" } else { "**missed**" };
                        println!("| {name} | {target} | {measured} | {verdict} |");
                    }
                }
                Err(error) => {
                    all_ran = false;
                    println!("| {name} | | {error:#} | **broke** |");
                }
            }
        }
        ensure!(all_ran, "some scenarios broke; their logs are in {}", self.dir.display());
        Ok(())
    }
}
