//! Installs the outside programs that the tests drive.
//!
//! `cargo xtask test` does it up front. It is a library so that a test which is run on its own can
//! ask for its tools too, and never has to be skipped.

pub mod debian;
pub mod old_build;
pub mod python;
pub mod sdk;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// The root of the repository.
pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Cargo, in the root of the repository, with the installed tools on its path.
pub fn cargo() -> Command {
    let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo.env("PATH", debian::search_path()).current_dir(repository());
    cargo
}

/// Shows a command, runs it, and fails unless it succeeds.
pub fn run(command: &mut Command) -> Result<()> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    eprintln!("$ {line}");
    let status = command.status().with_context(|| format!("could not start `{line}`"))?;
    ensure!(status.success(), "`{line}` failed ({status})");
    Ok(())
}

/// Runs each job on a thread of its own, waits for all, and returns the first error.
pub fn side_by_side(jobs: &[&(dyn Fn() -> Result<()> + Sync)]) -> Result<()> {
    std::thread::scope(|scope| {
        let running: Vec<_> = jobs.iter().map(|job| scope.spawn(job)).collect();
        running.into_iter().try_for_each(|job| job.join().expect("a job does not panic"))
    })
}

/// A folder under `target/` that `install` has filled. It is made afresh if `version` has changed.
fn install_once(
    name: &str,
    version: &str,
    install: impl FnOnce(&Path) -> Result<()>,
) -> Result<PathBuf> {
    // Tests run side by side, and any of them may be the first to ask.
    let _turn = take_turn(name)?;
    let home = clients().join(name);
    let stamp = home.join("installed");
    if fs::read_to_string(&stamp).ok().as_deref() != Some(version) {
        if home.exists() {
            fs::remove_dir_all(&home)?;
        }
        fs::create_dir(&home)?;
        install(&home).with_context(|| format!("installing {name}"))?;
        fs::write(stamp, version)?;
    }
    Ok(home)
}

fn clients() -> PathBuf {
    repository().join("target/clients")
}

/// Waits for any other process that is installing `name`. Dropping the file lets the next one in.
fn take_turn(name: &str) -> Result<File> {
    fs::create_dir_all(clients())?;
    let lock = File::create(clients().join(name).with_extension("lock"))?;
    lock.lock()?;
    Ok(lock)
}

/// Whether a command can be started and succeeds. Its output is dropped.
fn succeeds(program: impl AsRef<std::ffi::OsStr>, args: &[&str]) -> bool {
    Command::new(program).args(args).output().is_ok_and(|output| output.status.success())
}
