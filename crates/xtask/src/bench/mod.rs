//! `cargo xtask bench`: each target for speed as a scenario, with a verdict.

mod ageing;
mod fio;
mod hard_disks;
mod large_object;
mod many_objects;
mod mechanical;
mod overload;
mod platter;
mod report;
mod rig;
mod ssd;
mod tails;
mod verdict;

use std::convert::Infallible;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::{Mutex, mpsc};
use std::time::Instant;

use anyhow::{Result, anyhow, ensure};
use clap::builder::PossibleValuesParser;

use crate::store::build_cairn;
use rig::{Lane, Rig};
use tails::{ARCHIVE, THUMBNAILS};
use verdict::Verdict;

type Scenario = (&'static str, fn(&Rig) -> Result<Vec<Verdict>>);

/// Nearly as long as all other scenarios on hard disks together, so they run beside it.
const AGED: &[Scenario] = &[("hdd-full", hard_disks::full)];

const HARD_DISKS: &[Scenario] = &[
    ("hdd-peak", hard_disks::peak),
    ("hdd-beyond-peak", hard_disks::beyond_peak),
    ("hdd-killed-node", hard_disks::killed_node),
    ("hdd-rebuild", hard_disks::rebuild),
    ("killed-node-hdd", |rig| tails::on_hard_disks(rig, tails::killed_node)),
    ("paused-node-hdd", |rig| tails::on_hard_disks(rig, tails::paused_node)),
    ("slow-disk-hdd", |rig| tails::on_hard_disks(rig, tails::slow_disk)),
    ("overload-hdd", overload::on_hard_disks),
];

/// These have the machine to themselves.
const FLASH: &[Scenario] = &[
    ("thumbnails", ssd::thumbnails),
    ("archive", ssd::archive),
    ("large-object", large_object::run),
    ("idle", ssd::idle),
    ("killed-node", |rig| tails::on_flash(rig, THUMBNAILS, tails::killed_node)),
    ("paused-node", |rig| tails::on_flash(rig, THUMBNAILS, tails::paused_node)),
    ("slow-disk", |rig| tails::on_flash(rig, THUMBNAILS, tails::slow_disk)),
    ("rebuild", |rig| tails::rebuild(rig, THUMBNAILS)),
    ("killed-node-archive", |rig| tails::on_flash(rig, ARCHIVE, tails::killed_node)),
    ("paused-node-archive", |rig| tails::on_flash(rig, ARCHIVE, tails::paused_node)),
    ("slow-disk-archive", |rig| tails::on_flash(rig, ARCHIVE, tails::slow_disk)),
    ("rebuild-archive", |rig| tails::rebuild(rig, ARCHIVE)),
    ("overload", overload::on_flash),
    ("overload-archive", overload::of_archive_on_flash),
    ("hot-key", overload::hot_key),
];

/// This runs only if it is named, as it takes an hour.
const ON_REQUEST: &[Scenario] = &[("many-objects", many_objects::run)];

/// So do these, as they have options.
const MECHANICAL: &[Scenario] =
    &[("platter", mechanical::on_platter), ("hdd-model", mechanical::on_the_model)];

fn names() -> impl Iterator<Item = &'static str> {
    [AGED, HARD_DISKS, FLASH, ON_REQUEST, MECHANICAL].into_iter().flatten().map(|(name, _)| *name)
}

#[derive(clap::Args)]
pub struct Bench {
    /// The scenarios to run [default: all but many-objects, platter and hdd-model].
    #[arg(value_parser = PossibleValuesParser::new(names()))]
    scenarios: Vec<String>,
    /// Measure this build of Cairn, and do not make one.
    #[arg(long, value_name = "BINARY")]
    build: Option<PathBuf>,
    /// Make the load with this build, if the one that is measured is too old [default: that one].
    #[arg(long, value_name = "BINARY")]
    load_with: Option<PathBuf>,
    /// Another store to measure for the targets that are ratios, as `cargo xtask compare` takes it
    /// [default: figures that were recorded earlier].
    #[arg(long = "peer", value_name = "STORE")]
    peers: Vec<String>,
    /// Holds the disks while a scenario runs, and then `results.md` and each run's JSON report.
    #[arg(long, default_value = "target/bench")]
    dir: PathBuf,
    /// Holds the 48 GiB of `hdd-full`, which age fastest in memory, and the disks of `platter`
    /// and `hdd-model`.
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    aged_dir: PathBuf,
    /// How many objects `many-objects` puts. Each takes about 1,100 bytes of disk and 300 of memory.
    #[arg(long, value_name = "N", default_value = "50000000")]
    objects: u64,
    // Saves filling the clusters again. Off by default, as they stay on the disk. Give it to repeat
    // or resume that scenario. The gain was not measured. See
    // `journal/many-objects-and-many-disks.md`.
    /// Keep the clusters of `many-objects` here, and go on with those that are there already.
    #[arg(long, value_name = "DIR")]
    populations: Option<PathBuf>,
    /// The first of the six ports that the nodes use.
    #[arg(long, default_value = "9000")]
    port: u16,
    #[command(flatten)]
    setting: mechanical::Setting,
}

impl Bench {
    /// A missed target is a result. Only a run that broke, or a wrong answer, is an error.
    pub fn run(mut self) -> Result<()> {
        let cairn = self.build.take().map_or_else(build_cairn, Ok)?.canonicalize()?;
        std::fs::create_dir_all(&self.dir)?;
        let results = File::create(self.dir.join("results.md"))?;
        let (ageing, aged_enough) = mpsc::channel();
        let sitting = Sitting { options: self, cairn, results, ageing: Mutex::new(Some(ageing)) };
        sitting.publish("| Scenario | Target | Measured | |\n|---|---|--:|---|\n");
        let mut broken = std::thread::scope(|scope| {
            let aged = scope.spawn(|| (sitting.run(AGED, Lane::Aside), sitting.take_ageing()).0);
            let Err(mpsc::RecvError) = aged_enough.recv();
            let mut broken = sitting.run(HARD_DISKS, Lane::Main);
            broken.extend(aged.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            broken
        });
        broken.extend(sitting.run(FLASH, Lane::Alone));
        if !sitting.options.scenarios.is_empty() {
            broken.extend(sitting.run(ON_REQUEST, Lane::Alone));
            broken.extend(sitting.run(MECHANICAL, Lane::Ageing));
        }
        let dir = sitting.options.dir.display();
        ensure!(broken.is_empty(), "{} broke; the logs are in {dir}", broken.join(", "));
        Ok(())
    }
}

/// One run of the command.
struct Sitting {
    options: Bench,
    cairn: PathBuf,
    results: File,
    /// Ageing disks at full speed disturbs the whole machine, so the rest wait until this is dropped.
    ageing: Mutex<Option<Ageing>>,
}

type Ageing = mpsc::Sender<Infallible>;

impl Sitting {
    fn take_ageing(&self) -> Option<Ageing> {
        self.ageing.lock().ok()?.take()
    }

    /// Runs those of `scenarios` that are wanted, one after another, and names those that broke.
    fn run(&self, scenarios: &[Scenario], lane: Lane) -> Vec<&'static str> {
        let wanted = &self.options.scenarios;
        let is_wanted = |name| wanted.is_empty() || wanted.iter().any(|it| it == name);
        let mut broken = Vec::new();
        for &(name, scenario) in scenarios.iter().filter(|(name, _)| is_wanted(*name)) {
            eprintln!("\n== {name}");
            let began = Instant::now();
            let outcome = std::panic::catch_unwind(|| scenario(&Rig::new(self, name, lane)?));
            let mut rows = match outcome.unwrap_or_else(|_| Err(anyhow!("it panicked"))) {
                Ok(verdicts) => verdicts.iter().map(|it| format!("| {name} | {it} |\n")).collect(),
                Err(error) => {
                    broken.push(name);
                    format!("| {name} | | {error:#} | **broke** |\n")
                }
            };
            rows += &format!("| {name} | took, s | {} | |\n", began.elapsed().as_secs());
            self.publish(&rows);
        }
        broken
    }

    fn publish(&self, rows: &str) {
        print!("{rows}");
        if let Err(error) = (&self.results).write_all(rows.as_bytes()) {
            eprintln!("these results are not saved: {error}");
        }
    }
}
