//! `cargo xtask`: the project's chores.

use std::process::Command;

use anyhow::Result;
use cairn_xtask::python::Client;
use cairn_xtask::{debian, repository, run};
use clap::Parser;

/// The project's chores.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Installs what the tests need, and runs them all.
    Test {
        /// Passed on to `cargo test`, for instance part of a test's name.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Only installs: etcd, nftables, iproute2 and Python from Debian; the AWS CLI and boto3 from PyPI.
    Tools,
}

fn main() -> Result<()> {
    match Task::parse() {
        Task::Test { arguments } => install_tools().and_then(|()| test(&arguments)),
        Task::Tools => install_tools(),
    }
}

fn install_tools() -> Result<()> {
    debian::install()?;
    run(Command::new(Client::AwsCli.upgrade()?.join("aws")).arg("--version"))?;
    let show_version = "import boto3; print('boto3', boto3.__version__)";
    run(Command::new(Client::Boto3.upgrade()?.join("python")).args(["-c", show_version]))
}

fn test(arguments: &[String]) -> Result<()> {
    let cargo = std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into());
    run(Command::new(cargo)
        .args(["test", "--workspace", "--no-fail-fast"])
        .args(arguments)
        .env("PATH", debian::search_path())
        .current_dir(repository()))
}
