//! Measures the store of one disk: `cargo run --release -p cairn-store --example store-bench`.
//!
//! Counts, and times on the `hdd` profile, come from a simulated disk in simulated time, and so
//! are the same on every machine. Throughput, memory and restarts are measured on a real file.

mod amplification;
mod costs;
mod flash_log;
mod hard_disk;
mod index;
mod simulated;
mod subject;
mod throughput;
mod workload;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::subject::Subject;

/// Measures the store of one disk. With no subcommand it runs all but `huge-index` and `flash-log`.
#[derive(Parser)]
struct Arguments {
    /// Where to keep the disk files, which are removed afterwards.
    #[arg(long, default_value = "target")]
    dir: PathBuf,
    #[command(subcommand)]
    only: Option<Section>,
}

#[derive(Subcommand)]
enum Section {
    /// Flushes for a batch of puts, and reads for a get.
    Costs,
    /// Large puts against fio.
    Throughput,
    /// Bytes written per byte put at 85% live, for each garbage collection policy.
    Amplification(Subject),
    /// Latency on a hard disk: of commits, and under each garbage collection policy.
    HardDisk(Subject),
    /// A full hard disk at given rates, with the log on flash.
    FlashLog(flash_log::Arguments),
    /// Memory and restart with 5 million objects. Needs 4 GB of disk.
    Index,
    /// 45 million objects with a cache a tenth of the index's size. Needs 25 GB of disk, and
    /// about 40 minutes.
    HugeIndex {
        #[arg(long, default_value_t = 45_000_000)]
        objects: u64,
    },
    /// The half of `index` that needs a fresh process.
    #[command(hide = true)]
    Restart {
        path: PathBuf,
        #[arg(long)]
        hdd: bool,
    },
}

fn main() -> Result<()> {
    use Section::*;
    let Arguments { dir, only } = Arguments::parse();
    let usual = Subject::default();
    let all = || vec![Costs, Throughput, Amplification(usual), HardDisk(usual), Index];
    for section in only.map_or_else(all, |section| vec![section]) {
        let scratch = tempfile::tempdir_in(&dir)?;
        let path = scratch.path().join("disk");
        match section {
            Costs => costs::run(),
            Throughput => throughput::run(&path),
            Amplification(subject) => amplification::run(subject),
            HardDisk(subject) => hard_disk::run(subject),
            FlashLog(arguments) => flash_log::run(&arguments),
            Index => index::resident(&path),
            HugeIndex { objects } => index::huge(&path, objects),
            Restart { path, hdd } => index::restart(&path, hdd),
        }?;
    }
    Ok(())
}
