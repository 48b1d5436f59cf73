//! Amazon's SDKs for JavaScript and for Rust, and ESLint, from npm and crates.io, under `target/`.

use std::ffi::OsStr;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use crate::python::Client;
use crate::{cargo, debian, install_once, repository, run};

const S3S_E2E: &str = "s3s-e2e@0.14.1";

/// The `node_modules` that has the JavaScript SDK.
pub fn javascript() -> Result<PathBuf> {
    let locked = include_str!("../javascript/package-lock.json");
    node_modules("javascript", include_str!("../javascript/package.json"), locked)
}

/// ESLint, with the repository's settings.
pub fn eslint() -> Result<Command> {
    let locked = include_str!("../eslint/package-lock.json");
    let modules = node_modules("eslint", include_str!("../eslint/package.json"), locked)?;
    let mut eslint = with_node(modules.join(".bin/eslint"))?;
    eslint.env("NODE_PATH", modules).current_dir(repository());
    Ok(eslint)
}

fn node_modules(name: &str, packages: &str, locked: &str) -> Result<PathBuf> {
    let mut npm = with_node("npm")?;
    let home = install_once(name, locked, |home| {
        fs::write(home.join("package.json"), packages)?;
        fs::write(home.join("package-lock.json"), locked)?;
        run(npm.args(["ci", "--ignore-scripts", "--no-audit", "--no-fund"]).current_dir(home))
    })?;
    Ok(home.join("node_modules"))
}

fn with_node(program: impl AsRef<OsStr>) -> Result<Command> {
    let mut command = Command::new(program);
    command
        .env("PATH", format!("{}:{}", Client::Node.programs()?.display(), debian::search_path()));
    Ok(command)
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
