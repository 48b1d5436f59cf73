//! `cargo xtask audit`: builds Cairn, and hands it to the Python program in `audit/`.

use std::process::Command;

use anyhow::Result;
use cairn_xtask::{cargo, debian, repository, run};

use crate::store::target;

#[derive(clap::Args)]
pub struct Audit {
    // Off by default, as it checks less. Turn it on when time is short. No saving of time is
    // recorded. See `journal/independent-check.md`.
    /// Run a few scenarios for each promise, as CI does.
    #[arg(long)]
    short: bool,
    /// Passed on to the audit: `--only PATTERN`, `--seed N`, `--seconds N`, `--jobs N`, `--dir D`.
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<String>,
}

impl Audit {
    pub fn run(&self) -> Result<()> {
        debian::install_for_the_audit()?;
        // The dev profile is optimised, and keeps the assertions.
        run(cargo().args(["build", "--bin", "cairn"]))?;
        let mut audit = Command::new("python3");
        if !self.short {
            audit.env("GUEST_KERNEL", debian::guest_kernel()?);
        }
        run(audit
            .env("PATH", debian::search_path())
            .arg("-B")
            .arg(repository().join("audit"))
            .arg(target().join("debug/cairn"))
            .args(self.short.then_some("--short"))
            .args(&self.arguments))
    }
}
