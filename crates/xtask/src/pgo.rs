//! `cargo xtask pgo`: the binary of the packages, built with profile-guided optimization.
//!
//! A request runs once through a great deal of code, so it matters how that code is laid out. This
//! builds Cairn with counters, loads a cluster of that build, and builds it again by the counts.
//! `journal/flash-measured-again.md` has the gain.

use std::ffi::OsString;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cairn_xtask::{cargo, repository, run};

use crate::store::{Store, cores, target};

/// Enough nodes that most keys are elsewhere, and disks small enough for garbage to be collected.
const CLUSTER: &str = "--nodes 6 --disks 2 --disk-size 512MiB --cache-size 32MiB";
const ON_FLASH: &[&str] = &[
    "bench --workload thumbnails --objects 10000 --clients 64 --warmup 0s --duration 10s",
    "bench --workload archive --objects 1000 --clients 32 --warmup 0s --duration 4s",
    "bench --objects 1000 --clients 16 --warmup 0s --duration 2s --versioned --sign-payloads",
    "verify --rate 2000 --duration 4s",
    "verify --rate 1000 --duration 2s --versioned",
];

/// Code that no load reaches is made small instead of quick, so the other settings get a turn too.
const HARD_DISKS: &str = "--disk-profile hdd --flash-cache-size 64MiB --flash-log-size 64MiB";
const ON_HARD_DISKS: &[&str] =
    &["bench --workload archive --objects 500 --clients 32 --warmup 0s --duration 4s"];

/// Builds the binary, and says where it is.
pub fn build() -> Result<PathBuf> {
    let rustc = Rustc::ask()?;
    let profdata = rustc.profdata()?;
    let home = target().join("pgo");
    fs::create_dir_all(&home)?;
    let home = home.canonicalize()?;
    let counts = home.join("counts");
    let counting = rustc.build(&home, "-Cprofile-generate", &counts)?;

    // An earlier run's counts would be added to these.
    let _unless_there_is_none = fs::remove_dir_all(&counts);
    train(&counting, &home, CLUSTER, ON_FLASH)?;
    train(&counting, &home, &format!("{CLUSTER} {HARD_DISKS}"), ON_HARD_DISKS)?;
    let profile = home.join("cairn.profdata");
    run(Command::new(profdata).args(["merge", "--output"]).args([&profile, &counts]))?;

    let binary = home.join("cairn");
    fs::copy(rustc.build(&home, "-Cprofile-use", &profile)?, &binary)?;
    Ok(binary)
}

/// Runs each of `loads` on a new cluster. Its processes write their counts as they stop.
fn train(cairn: &Path, home: &Path, options: &str, loads: &[&str]) -> Result<()> {
    let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port().min(u16::MAX - 2);
    let options = format!("{options} --port {port}");
    let store = Store::Cairn { name: "Cairn".into(), binary: cairn.into(), options };
    let folder = home.join("cluster");
    let _left_by_an_interrupted_run = fs::remove_dir_all(&folder);
    let started = store.start(&folder, &cores(0..8)?)?;
    loads.iter().try_for_each(|load| {
        let mut command = Command::new(cairn);
        command.args(load.split(' ')).arg("--cluster").arg(&started.cluster_file);
        run(command.stdout(std::io::stderr()))
    })
}

/// The compiler that Cargo uses.
struct Rustc {
    host: String,
    /// The first number of its LLVM's version.
    llvm: String,
    sysroot: PathBuf,
}

impl Rustc {
    fn ask() -> Result<Self> {
        let rustc = std::env::var_os("RUSTC").unwrap_or_else(|| "rustc".into());
        let ask = |arguments: &[&str]| {
            printed_by(Command::new(&rustc).args(arguments).current_dir(repository()))
                .context("could not run rustc")
        };
        let about = ask(&["-vV"])?;
        let host = about.lines().find_map(|line| line.strip_prefix("host: "));
        Ok(Self {
            host: host.context("rustc names no host")?.into(),
            llvm: llvm_version_in(&about).context("rustc names no LLVM")?.into(),
            sysroot: ask(&["--print", "sysroot"])?.trim().into(),
        })
    }

    /// The format of the counts changes with LLVM, and only its own `llvm-profdata` is sure to read them.
    fn profdata(&self) -> Result<OsString> {
        let Self { host, llvm, sysroot } = self;
        let of_rustup = sysroot.join(format!("lib/rustlib/{host}/bin/llvm-profdata"));
        let fits = |program: &OsString| {
            let about = printed_by(Command::new(program).args(["merge", "--version"]));
            about.is_ok_and(|about| llvm_version_in(&about) == Some(llvm))
        };
        let programs =
            [of_rustup.into(), format!("llvm-profdata-{llvm}").into(), "llvm-profdata".into()];
        programs.into_iter().find(fits).with_context(|| {
            format!(
                "there is no llvm-profdata of LLVM {llvm}; run `rustup component add llvm-tools`, \
                 or put one on the PATH, such as that of conda-forge's llvm-tools={llvm}"
            )
        })
    }

    /// Both builds must agree in all but `flag`, or the counts do not fit the second one's functions.
    fn build(&self, home: &Path, flag: &str, path: &Path) -> Result<PathBuf> {
        let others = std::env::var("RUSTFLAGS").unwrap_or_default();
        let own = format!("{flag}={}", path.display());
        let flags = Vec::from_iter(others.split_whitespace().chain([own.as_str()]));
        // With a target named, build scripts and macros are built without the flags.
        run(cargo()
            .args(["build", "--profile", "pgo", "--locked", "--bin", "cairn"])
            .args(["--package", "cairn", "--target", &self.host, "--target-dir"])
            .arg(home)
            .env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f")))?;
        Ok(home.join(&self.host).join("pgo/cairn"))
    }
}

fn printed_by(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "it failed ({})", output.status);
    Ok(String::from_utf8(output.stdout)?)
}

fn llvm_version_in(about: &str) -> Option<&str> {
    let (_, rest) = about.split_once("LLVM version")?;
    rest.trim_start_matches([':', ' ']).split('.').next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_version_of_llvm_is_read_from_rustc_and_from_its_own_tools() {
        assert_eq!(llvm_version_in("release: 1.95.0\nLLVM version: 22.1.2\n"), Some("22"));
        assert_eq!(llvm_version_in("Debian LLVM version 14.0.6\n  Optimized build."), Some("14"));
        assert_eq!(llvm_version_in("llvm-profdata: Unknown command!"), None);
    }
}
