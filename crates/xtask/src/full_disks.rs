//! `cargo xtask full-disks`: the scenario `platter` several times, on clusters side by side.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Stdio};

use anyhow::{Result, ensure};

use crate::store::{build_cairn, cores, pinned};

#[derive(clap::Args)]
pub struct FullDisks {
    /// Options of `cargo xtask bench platter`, for one of up to eight clusters that run at once.
    /// Each needs 25 GiB of memory, and should have eight cores.
    #[arg(
        long = "cluster",
        value_name = "OPTIONS",
        default_values = ["--write-cache off", "--write-cache on"],
        allow_hyphen_values = true
    )]
    clusters: Vec<String>,
    /// Each is on fresh clusters, with new data.
    #[arg(long, default_value_t = 3)]
    runs: u32,
    /// Holds each run's log and JSON reports.
    #[arg(long, default_value = "target/full-disks")]
    dir: PathBuf,
    /// Each cluster has a hundred ports, from here on.
    #[arg(long, default_value_t = 9000)]
    port: usize,
    /// Options for all of the clusters.
    #[arg(last = true)]
    options: Vec<String>,
}

impl FullDisks {
    pub fn run(&self) -> Result<()> {
        ensure!(self.clusters.len() <= 8, "give --cluster at most eight times");
        let cairn = build_cairn()?;
        let mut all_ended_well = true;
        for run in 1..=self.runs {
            let start = |(nth, options): (usize, &String)| {
                let dir = self.dir.join(format!("run{run}-cluster{}", nth + 1));
                std::fs::create_dir_all(&dir)?;
                let eighths = 8 / self.clusters.len();
                let cores = cores(nth * eighths..(nth + 1) * eighths)?;
                let mut bench = pinned(&cores, std::env::current_exe()?);
                bench.args(["bench", "platter", "--port", &(self.port + 100 * nth).to_string()]);
                bench.arg("--build").arg(&cairn).arg("--dir").arg(&dir);
                bench.args(&self.options).args(options.split_whitespace());
                Ok(bench.stdout(Stdio::piped()).stderr(File::create(dir.join("log"))?).spawn()?)
            };
            let started: Vec<Result<Child>> = self.clusters.iter().enumerate().map(start).collect();
            for (bench, options) in started.into_iter().zip(&self.clusters) {
                let output = bench?.wait_with_output()?;
                all_ended_well &= output.status.success();
                println!("Run {run}, `{options}`:\n\n{}", String::from_utf8(output.stdout)?);
            }
        }
        ensure!(all_ended_well, "some runs broke; the logs are in {}", self.dir.display());
        Ok(())
    }
}
