//! `cargo xtask compare`: `thumbnails` and `archive` on Cairn and on other stores, in one sitting.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::store::{Store, build_cairn, cores, pinned};

/// Each with its number of live objects.
const WORKLOADS: [(&str, u32); 2] = [("thumbnails", 20_000), ("archive", 6_000)];

#[derive(clap::Args)]
pub struct Compare {
    /// Other stores: the cluster.json of one that is running, or a shell command that is given
    /// `up DIR`, on which it starts a cluster and writes DIR/cluster.json, and later `down DIR`.
    stores: Vec<String>,
    /// Another build of Cairn to measure beside this one.
    #[arg(long, value_name = "BINARY")]
    build: Vec<PathBuf>,
    /// Options for `cairn dev`.
    #[arg(
        long,
        value_name = "OPTIONS",
        default_value = "--disk-size 4GiB",
        allow_hyphen_values = true
    )]
    dev: String,
    /// Options for `cairn bench`.
    #[arg(
        long,
        value_name = "OPTIONS",
        default_value = "--clients 128 --duration 20s",
        allow_hyphen_values = true
    )]
    bench: String,
    /// Runs of each workload on each store, every one on a fresh cluster.
    #[arg(long, default_value = "3")]
    runs: NonZeroUsize,
    /// Holds the stores' data while they run, and then each run's JSON report.
    #[arg(long, default_value = "target/compare")]
    dir: PathBuf,
}

impl Compare {
    pub fn run(&self) -> Result<()> {
        let cairn = build_cairn()?;
        let build = |name, binary: &Path| Store::Cairn {
            name,
            binary: binary.into(),
            options: self.dev.clone(),
        };
        let mut stores = vec![build("Cairn".into(), &cairn)];
        stores.extend(self.build.iter().map(|binary| build(binary.display().to_string(), binary)));
        stores.extend(self.stores.iter().map(|argument| Store::other(argument)));
        std::fs::create_dir_all(&self.dir)?;
        let (dir, server_cores, load_cores) =
            (self.dir.canonicalize()?, cores(0..4)?, cores(4..8)?);

        // The stores take turns, so that a machine which drifts does so under all of them.
        let mut summaries = WORKLOADS.map(|_| vec![Vec::new(); stores.len()]);
        for round in 1..=self.runs.get() {
            for ((workload, objects), by_store) in WORKLOADS.iter().zip(&mut summaries) {
                for (index, store) in stores.iter().enumerate() {
                    eprintln!("\n== {}, {workload}, run {round} of {}", store.name(), self.runs);
                    let report = dir.join(format!("{workload}-store{index}-run{round}.json"));
                    let mut bench = pinned(&load_cores, &cairn);
                    bench.args([
                        "bench",
                        "--workload",
                        workload,
                        "--objects",
                        &objects.to_string(),
                    ]);
                    bench.args(["--seed", &round.to_string()]).args(self.bench.split_whitespace());
                    bench.args((!matches!(store, Store::Running(_))).then_some("--keep"));
                    let mut measure = || {
                        let started = store.start(&dir.join("data"), &server_cores)?;
                        let _from_an_earlier_comparison = std::fs::remove_file(&report);
                        bench
                            .arg("--cluster")
                            .arg(&started.cluster_file)
                            .arg("--json")
                            .arg(&report);
                        // It fails on a wrong answer too, which then shows in the table.
                        let status = bench.stdout(std::io::stderr()).status()?;
                        let json = std::fs::read(&report)
                            .with_context(|| format!("no report ({status})"))?;
                        anyhow::Ok(serde_json::from_slice::<Value>(&json)?["summary"].take())
                    };
                    match measure() {
                        Ok(summary) => by_store[index].push(summary),
                        Err(error) => eprintln!("this run is left out: {error:#}"),
                    }
                }
            }
        }

        println!(
            "Servers on cores {server_cores}; `cairn bench {}` on cores {load_cores}.",
            self.bench
        );
        for ((workload, _), by_store) in WORKLOADS.iter().zip(&summaries) {
            print_table(workload, stores.iter().map(Store::name).zip(by_store));
        }
        let complete = summaries.iter().flatten().all(|runs| runs.len() == self.runs.get());
        ensure!(complete, "some runs failed, and are missing from the tables");
        Ok(())
    }
}

fn print_table<'a>(workload: &str, rows: impl Iterator<Item = (String, &'a Vec<Value>)>) {
    println!(
        "\n| `{workload}`, medians | ops/s | all runs | per core-second | get p99 to first byte, ms | put p99, ms | failed | wrong |"
    );
    println!("|---|--:|--:|--:|--:|--:|--:|--:|");
    for (name, runs) in rows {
        let figures = |pointer| runs.iter().filter_map(move |run| run.pointer(pointer)?.as_f64());
        let median = |pointer, decimals| {
            let mut figures: Vec<_> = figures(pointer).collect();
            figures.sort_by(f64::total_cmp);
            figures
                .get(figures.len() / 2)
                .map_or("-".into(), |median| format!("{median:.decimals$}"))
        };
        let all: Vec<_> =
            figures("/operations_per_second").map(|rate| format!("{rate:.0}")).collect();
        let errors = runs
            .iter()
            .filter_map(|run| run["errors"].as_object())
            .flat_map(|by_kind| by_kind.values());
        let cells = [
            name,
            median("/operations_per_second", 0),
            all.join(", "),
            median("/operations_per_server_core_second", 0),
            median("/latency_ms/get_first_byte/p99", 1),
            median("/latency_ms/small_put/p99", 1),
            errors.filter_map(Value::as_u64).sum::<u64>().to_string(),
            figures("/wrong_answers").map(|count| count as u64).sum::<u64>().to_string(),
        ];
        println!("| {} |", cells.join(" | "));
    }
}
