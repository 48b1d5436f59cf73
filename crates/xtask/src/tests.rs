//! The two tiers of tests: `cargo xtask check`, and `cargo xtask test`.

use std::io::{Read, Seek, Write};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cairn_xtask::{cargo, run, side_by_side};
use serde_json::Value;

/// Scenes that the quick check leaves to the full one, as parts of their names.
const NOT_QUICK: &[&str] = &[
    // Each takes over ten seconds on one seed.
    "seeds::",
    "rebuild::",
    "scale::",
    "random_runs_",
    "every_move_ends_",
    // Each looks for a rare event among its seeds.
    "storms_across_a_fork_",
    "an_access_takes_a_third_of_",
    "a_backup_that_outlasts_",
    "a_holder_that_is_cut_off_between_two_looks_",
    "a_disk_that_was_formatted_since_cannot_deny_",
];

/// Packages whose tests only compute, and so can run behind those that wait for real processes.
const SIMULATIONS: &[&str] = &["cairn-scenes", "cairn-sim", "cairn-spec"];

/// Runs the unit tests, and the quick scenes on one seed.
pub fn check() -> Result<()> {
    run(cargo_test().args(["--lib", "--test", "cluster", "--no-run"]))?;
    let scenes = || {
        let skips = NOT_QUICK.iter().flat_map(|name| ["--skip", name]);
        let arguments = ["--quiet", "--test", "cluster", "--"];
        run_unseen(cargo_test().args(arguments).args(skips).env("CAIRN_SEEDS", "1"))
    };
    side_by_side(&[&|| run(cargo_test().args(["--quiet", "--lib"])), &scenes])
}

/// Runs every test. They must have been built.
pub fn all() -> Result<()> {
    let (simulations, others) = integration_tests()?;
    let others = || run(cargo_test().args(["--lib", "--bins"]).args(&others));
    let simulations = || {
        // Linux gives each thread a priority of its own, which the processes that it starts inherit.
        rustix::process::nice(10)?;
        run_unseen(cargo_test().args(&simulations))
    };
    side_by_side(&[&others, &simulations])?;
    run(cargo_test().arg("--doc"))
}

/// Always of the whole workspace: choosing packages would change their features, and rebuild them.
fn cargo_test() -> Command {
    let mut cargo = cargo();
    cargo.args(["test", "--workspace", "--no-fail-fast"]).env_remove("CAIRN_SEEDS");
    cargo
}

/// Cargo's options for the integration tests of [`SIMULATIONS`], and for all others.
fn integration_tests() -> Result<(Vec<String>, Vec<String>)> {
    let output = cargo().args(["metadata", "--no-deps", "--format-version=1"]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let metadata: Value = serde_json::from_slice(&output.stdout)?;
    let (mut simulations, mut others) = (Vec::new(), Vec::new());
    for package in metadata["packages"].as_array().context("cargo names no packages")? {
        let is_simulation = SIMULATIONS.iter().any(|&name| package["name"] == name);
        let options = if is_simulation { &mut simulations } else { &mut others };
        for target in package["targets"].as_array().context("cargo names no targets")? {
            if target["kind"][0] == "test" {
                let name = target["name"].as_str().context("a test has no name")?;
                options.push(format!("--test={name}"));
            }
        }
    }
    Ok((simulations, others))
}

/// Holds a command's output back until it ends, so that it does not mingle with another's.
fn run_unseen(command: &mut Command) -> Result<()> {
    let mut log = tempfile::tempfile()?;
    let outcome = run(command.stdout(log.try_clone()?).stderr(log.try_clone()?));
    let mut output = Vec::new();
    log.rewind()?;
    log.read_to_end(&mut output)?;
    std::io::stdout().write_all(&output)?;
    outcome
}
