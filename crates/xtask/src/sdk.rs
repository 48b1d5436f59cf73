//! Amazon's SDKs for JavaScript and for Rust, from npm and crates.io, under `target/`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use crate::python::Client;
use crate::{cargo, debian, install_once, run};

const PACKAGES: &str = include_str!("../javascript/package.json");
const LOCKED: &str = include_str!("../javascript/package-lock.json");
const S3S_E2E: &str = "s3s-e2e@0.14.1";

/// The `node_modules` that has the JavaScript SDK.
pub fn javascript() -> Result<PathBuf> {
    let node = Client::Node.programs()?;
    let home = install_once("javascript", LOCKED, |home| {
        fs::write(home.join("package.json"), PACKAGES)?;
        fs::write(home.join("package-lock.json"), LOCKED)?;
        run(Command::new(node.join("npm"))
            .args(["ci", "--ignore-scripts", "--no-audit", "--no-fund"])
            .env("PATH", format!("{}:{}", node.display(), debian::search_path()))
            .current_dir(home))
    })?;
    Ok(home.join("node_modules"))
}

/// The folder that has `s3s-e2e`: conformance tests that use the Rust SDK.
pub fn s3s_e2e() -> Result<PathBuf> {
    let home = install_once("s3s-e2e", S3S_E2E, |home| {
        // Optimizing would take minutes, for a program that runs for a second.
        run(cargo()
            .args(["install", "--quiet", "--locked", "--debug", S3S_E2E])
            .args(["--config", "profile.dev.debug=false", "--root"])
            .arg(home)
            .env("CARGO_TARGET_DIR", home.join("build")))?;
        Ok(fs::remove_dir_all(home.join("build"))?)
    })?;
    Ok(home.join("bin"))
}
