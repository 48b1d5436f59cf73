//! `cargo xtask full-disks`: the scenario `platter` several times, on clusters side by side.

use std::fmt;
use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Stdio};

use anyhow::{Result, ensure};

use crate::store::{build_cairn, cores, pinned};

/// Each target for full hard disks: steady, and then through a node's death.
const TARGETS: [&str; 10] = [
    "--rate 180",
    "--rate 240 --flash-log-percent 1",
    "--rate 284 --flash-log-percent 1 --cache-percent 0.5 --flash-percent 8",
    "--rate 210 --flash-log-percent 1 --cache-percent 0.5 --flash-percent 8 --load-options=--popularity=uniform",
    "--rate 70,85 --flash-log-percent 1 --sizes 32KiB..1MiB --load-options=--popularity=uniform",
    "--rate 142 --nodes 12 --disk-gib 4 --full 70 --age-turnovers 4.5 --kill",
    "--rate 190 --nodes 12 --disk-gib 4 --full 70 --age-turnovers 4.5 --kill --flash-log-percent 1",
    "--rate 220 --nodes 12 --disk-gib 4 --full 70 --age-turnovers 4.5 --kill --flash-log-percent 1 --cache-percent 0.5 --flash-percent 8",
    "--rate 170 --nodes 12 --disk-gib 4 --full 70 --age-turnovers 4.5 --kill --flash-log-percent 1 --cache-percent 0.5 --flash-percent 8 --load-options=--popularity=uniform",
    "--rate 70 --nodes 12 --disk-gib 4 --full 70 --age-turnovers 4.5 --kill --flash-log-percent 1 --sizes 32KiB..1MiB --load-options=--popularity=uniform",
];

#[derive(clap::Args)]
pub struct FullDisks {
    /// Options of `cargo xtask bench platter`, for one cluster. Give it once for each.
    #[arg(
        long = "cluster",
        value_name = "OPTIONS",
        default_values = TARGETS,
        allow_hyphen_values = true
    )]
    clusters: Vec<String>,
    /// How many run side by side. Twelve disks need 52 GiB of memory, and should have 16 cores.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=8))]
    at_once: u8,
    /// Each is on fresh clusters, with new data.
    #[arg(long, default_value_t = 3)]
    runs: u32,
    /// Holds each run's log and JSON reports.
    #[arg(long, default_value = "target/full-disks")]
    dir: PathBuf,
    /// Each running cluster has a hundred ports, from here on.
    #[arg(long, default_value_t = 9000)]
    port: usize,
    /// Options for all of the clusters.
    #[arg(last = true)]
    options: Vec<String>,
}

impl FullDisks {
    pub fn run(&self) -> Result<()> {
        let cairn = build_cairn()?;
        let (mut all_ended_well, mut table) = (true, Table::default());
        let clusters = Vec::from_iter(self.clusters.iter().enumerate());
        for run in 1..=self.runs {
            for wave in clusters.chunks(self.at_once.into()) {
                let start = |(place, &(nth, options)): (usize, &(usize, &String))| {
                    let dir = self.dir.join(format!("run{run}-cluster{}", nth + 1));
                    std::fs::create_dir_all(&dir)?;
                    let eighths = 8 / wave.len();
                    let cores = cores(place * eighths..(place + 1) * eighths)?;
                    let mut bench = pinned(&cores, std::env::current_exe()?);
                    let port = (self.port + 100 * place).to_string();
                    bench.args(["bench", "platter", "--port", &port]);
                    bench.arg("--build").arg(&cairn).arg("--dir").arg(&dir);
                    bench.args(&self.options).args(options.split_whitespace());
                    bench.stdout(Stdio::piped()).stderr(File::create(dir.join("log"))?);
                    Ok(bench.spawn()?)
                };
                let started: Vec<Result<Child>> = wave.iter().enumerate().map(start).collect();
                for (bench, (_, options)) in started.into_iter().zip(wave) {
                    let output = bench?.wait_with_output()?;
                    all_ended_well &= output.status.success();
                    let results = String::from_utf8(output.stdout)?;
                    println!("Run {run}, `{options}`:\n\n{results}");
                    table.add(options, &results);
                }
            }
        }
        print!("{table}");
        ensure!(all_ended_well, "some runs broke; the logs are in {}", self.dir.display());
        Ok(())
    }
}

/// Each target of each cluster, with what every run measured and whether that met it.
#[derive(Default)]
struct Table(Vec<(String, Vec<(String, bool)>)>);

impl Table {
    /// Takes the rows of one run's `results` that have a verdict.
    fn add(&mut self, cluster: &str, results: &str) {
        for row in results.lines() {
            let cells = Vec::from_iter(row.split('|').map(str::trim));
            let ["", _, target, measured, word @ ("met" | "**missed**" | "**broke**"), ""] =
                cells[..]
            else {
                continue;
            };
            let (name, run) = (format!("`{cluster}` | {target}"), (measured.into(), word == "met"));
            match self.0.iter_mut().find(|(known, _)| *known == name) {
                Some((_, runs)) => runs.push(run),
                None => self.0.push((name, vec![run])),
            }
        }
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "| Cluster | Target | Each run | Met |\n|---|---|--:|--:|")?;
        for (name, runs) in &self.0 {
            let measured = Vec::from_iter(runs.iter().map(|run| run.0.as_str())).join("; ");
            let met = runs.iter().filter(|run| run.1).count();
            writeln!(f, "| {name} | {measured} | {met} of {} |", runs.len())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_has_every_run_of_each_target_and_no_other_figure() {
        let mut table = Table::default();
        table.add("a", "| platter | p99 | 40 | met |\n| platter | took, s | 9 | |");
        table.add("b", "| platter | | no room | **broke** |");
        table.add("a", "|---|---|--:|---|\n| platter | p99 | 60 | **missed** |");
        let rows = table.to_string();
        let rows = Vec::from_iter(rows.lines().skip(2));
        assert_eq!(rows, ["| `a` | p99 | 40; 60 | 1 of 2 |", "| `b` |  | no room | 0 of 1 |"]);
    }
}
