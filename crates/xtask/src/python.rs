//! The real S3 clients, from PyPI, in virtual environments under `target/`.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{repository, run};

/// A client. Each has an environment of its own: both pin `botocore`, so in a shared one the
/// older would hold the newer back.
#[derive(Debug, Clone, Copy)]
pub enum Client {
    /// The `aws` command.
    AwsCli,
    /// The Python SDK, with the C runtime that it needs for CRC-32C and CRC-64.
    Boto3,
    /// Drives Debian's Chromium.
    Playwright,
}

impl Client {
    /// The folder of its programs (`aws`, `python`). Installs it first if it is not there.
    pub fn programs(self) -> Result<PathBuf> {
        self.install(false)
    }

    /// Installs its current release.
    pub fn upgrade(self) -> Result<PathBuf> {
        self.install(true)
    }

    fn install(self, upgrade: bool) -> Result<PathBuf> {
        let (name, requirement) = match self {
            Self::AwsCli => ("awscli", "awscli"),
            Self::Boto3 => ("boto3", "boto3[crt]"),
            Self::Playwright => ("playwright", "playwright"),
        };
        let home = repository().join("target/clients").join(name);
        fs::create_dir_all(&home).with_context(|| format!("creating {}", home.display()))?;
        // Tests run side by side, and any of them may be the first to ask.
        let lock = File::create(home.with_extension("lock"))?;
        lock.lock()?;

        let programs = home.join("bin");
        let stamp = home.join("installed");
        let is_installed = stamp.exists() && programs.join("python").exists();
        if !is_installed {
            run(Command::new("python3").args(["-m", "venv", "--clear"]).arg(&home))
                .context("run `cargo xtask tools`, which installs Python")?;
        }
        if upgrade || !is_installed {
            let pip = ["-m", "pip", "install", "--quiet", "--upgrade", requirement];
            run(Command::new(programs.join("python")).args(pip))?;
            File::create(stamp)?;
        }
        Ok(programs)
    }
}
