//! `cargo xtask`: the project's chores.

mod audit;
mod bench;
mod compare;
mod deb;
mod full_disks;
mod hunt;
mod pgo;
mod store;
mod tests;

use std::process::Command;

use anyhow::Result;
use cairn_xtask::python::Client;
use cairn_xtask::{cargo, debian, old_build, repository, run, sdk, side_by_side};
use clap::Parser;

/// The project's chores.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Runs the unit tests, and the quick scenes on one seed. It installs nothing.
    Check,
    /// Checks formatting, and runs clippy, ruff, mypy and ESLint.
    Lint,
    /// Installs what the tests need, and runs them all.
    Test {
        /// Passed on to `cargo test`, for instance part of a test's name.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Only installs: etcd, Chromium, promtool and the S3 clients.
    Tools,
    /// Measures Cairn against its targets for speed, and says which are met.
    #[command(args_override_self = true)]
    Bench(Box<bench::Bench>),
    /// Measures the main figure: three runs on full hard disks, with the write cache off and on.
    FullDisks(full_disks::FullDisks),
    /// Measures a fresh Cairn cluster, and any other stores, on `thumbnails` and `archive`.
    Compare(compare::Compare),
    /// Runs fresh seeds of every simulation, and prints how to replay each that fails.
    Hunt(hunt::Hunt),
    /// Runs random faults against real processes under load, and checks every promise.
    Soak(Soak),
    /// Checks every promise from outside, with a harness that shares no code with Cairn.
    Audit(audit::Audit),
    /// Builds target/pgo/cairn, optimized by a profile of itself under load. It needs llvm-profdata.
    Pgo,
    /// Builds the Debian package of that binary, in target/debian.
    Deb(deb::Deb),
}

#[derive(Parser)]
struct Soak {
    /// How long to go on injecting faults.
    #[arg(long, default_value = "1h")]
    duration: String,
    /// Decides the faults. By default a new one is drawn, and printed.
    #[arg(long)]
    seed: Option<u64>,
    // This and `--hdd` bring the soak nearer to production. They are off by default, as one needs
    // etcd and the other slows the load. Turn them on after a change to the registry or to the
    // scheduling of disks. No gain was measured. See `journal/faults-on-real-processes.md`.
    /// Keep the map in a real etcd of three members.
    #[arg(long)]
    etcd: bool,
    /// Give the disks the timing of hard disks.
    #[arg(long)]
    hdd: bool,
}

fn main() -> Result<()> {
    match Task::parse() {
        Task::Check => tests::check(),
        Task::Lint => lint(),
        Task::Test { arguments } => test(&arguments),
        Task::Tools => install_tools(),
        Task::Bench(bench) => bench.run(),
        Task::FullDisks(runs) => runs.run(),
        Task::Compare(compare) => compare.run(),
        Task::Hunt(hunt) => hunt.run(),
        Task::Soak(options) => debian::install().and_then(|()| soak(options)),
        Task::Audit(audit) => audit.run(),
        Task::Pgo => pgo::build().map(|binary| println!("{}", binary.display())),
        Task::Deb(deb) => deb.run(),
    }
}

fn install_tools() -> Result<()> {
    let build_old_cairn = || old_build::cairn(old_build::UNOPENABLE).map(drop);
    side_by_side(&[&|| sdk::s3s_e2e().map(drop), &build_old_cairn, &install_packages])
}

fn install_packages() -> Result<()> {
    debian::install()?;
    let show_boto3 = || {
        let show_version = "import boto3; print('boto3', boto3.__version__)";
        run(Command::new(Client::Boto3.upgrade()?.join("python")).args(["-c", show_version]))
    };
    side_by_side(&[
        &show_boto3,
        &|| run(Command::new(Client::AwsCli.upgrade()?.join("aws")).arg("--version")),
        &|| Client::Playwright.programs().map(drop),
        &|| Client::DeltaLake.programs().map(drop),
        &|| Client::S3cmd.programs().map(drop),
        &|| sdk::javascript().map(drop),
    ])
}

fn test(arguments: &[String]) -> Result<()> {
    let test = |option| run(cargo().args(["test", "--workspace", option]).args(arguments));
    side_by_side(&[&install_tools, &|| test("--no-run")])?;
    if arguments.is_empty() { tests::all() } else { test("--no-fail-fast") }
}

fn lint() -> Result<()> {
    run(cargo().args(["fmt", "--all", "--check"]))?;
    debian::install()?;
    let ruff = Client::Ruff.programs()?.join("ruff");
    run(Command::new(ruff).args(["check", "--no-cache"]).current_dir(repository()))?;
    let mypy = Client::Mypy.programs()?.join("mypy");
    let options = ["--strict", "--ignore-missing-imports", "--cache-dir=/dev/null"];
    run(Command::new(&mypy).args(options).arg("tools").current_dir(repository()))?;
    let typed = [
        "--follow-imports=skip",
        "front_doors.py",
        "hosts.py",
        "late_failures.py",
        "movers.py",
        "left_open.py",
        "ordinary.py",
    ];
    let folder = repository().join("crates/cairn/tests/s3");
    run(Command::new(&mypy).args(options).args(typed).current_dir(folder))?;
    // The older files of the audit, which these import, have no annotations.
    let typed = [
        "--follow-imports=skip",
        "switches.py",
        "switches_judge.py",
        "versions.py",
        "versions_doctored.py",
        "versions_judge.py",
    ];
    run(Command::new(mypy).args(options).args(typed).current_dir(repository().join("audit")))?;
    run(sdk::eslint()?.args(["--max-warnings", "0", "crates/cairn/src"]))?;
    // In a folder of its own, so that it need not wait for another build.
    run(cargo()
        .args(["clippy", "--workspace", "--all-targets", "--target-dir"])
        .arg(store::target().join("clippy"))
        .args(["--", "-D", "warnings"]))
}

fn soak(Soak { duration, seed, etcd, hdd }: Soak) -> Result<()> {
    run(cargo()
        .args(["test", "--package", "cairn", "--test", "faults", "--", "soak", "--nocapture"])
        .env("CAIRN_SOAK_DURATION", duration)
        .env("CAIRN_SOAK_ETCD", etcd.to_string())
        .env("CAIRN_SOAK_HDD", hdd.to_string())
        .env("CAIRN_SOAK_SEED", seed.unwrap_or_else(rand::random).to_string()))
}
