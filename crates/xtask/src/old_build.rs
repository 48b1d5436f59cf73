//! Cairn as it was at an earlier commit, built from the repository's history.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use crate::{cargo, install_once, repository, run, succeeds};

/// A commit whose disks this build cannot open.
pub const UNOPENABLE: &str = "8f6f3dc0ecfe6e022e4d2e8956672df18b4beca8";

/// The binary of `commit`. It is built once, unoptimized so that this is quick.
/// `None` in a shallow clone or an archive of the source, which lacks the commit.
pub fn cairn(commit: &str) -> Result<Option<PathBuf>> {
    if !succeeds("git", &["-C", &repository().to_string_lossy(), "cat-file", "-e", commit]) {
        return Ok(None);
    }
    let home = install_once(&format!("cairn-{commit}"), commit, |home| {
        let work = tempfile::tempdir()?;
        let (source, archive) = (work.path(), work.path().join("source.tar"));
        let mut export = Command::new("git");
        export.args(["archive", commit, "--output"]).arg(&archive).current_dir(repository());
        run(&mut export)?;
        run(Command::new("tar").arg("-xf").arg(&archive).current_dir(source))?;
        run(cargo()
            .args(["build", "--quiet", "--locked", "--bin", "cairn", "--target-dir", "target"])
            .env("CARGO_PROFILE_DEV_OPT_LEVEL", "0")
            .env("CARGO_INCREMENTAL", "0")
            .current_dir(source))?;
        fs::copy(source.join("target/debug/cairn"), home.join("cairn"))?;
        Ok(())
    })?;
    Ok(Some(home.join("cairn")))
}
