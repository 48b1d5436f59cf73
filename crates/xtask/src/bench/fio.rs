//! What the device itself can do.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use cairn_xtask::debian;
use serde_json::Value;

/// Six files, like the disks of a `dev` cluster, with 4 MiB in flight to each.
const JOB: &str = "--name=fio --numjobs=6 --size=1G --bs=1M --iodepth=4 --ioengine=libaio \
                   --direct=1 --end_fsync=1 --group_reporting --output-format=json";

/// Sequential transfers, in MB/s.
pub struct Bandwidth {
    pub write: f64,
    pub read: f64,
}

/// Of the device that holds `dir`.
pub fn measure(dir: &Path) -> Result<Bandwidth> {
    debian::install_fio()?;
    let files = dir.join("fio");
    std::fs::create_dir_all(&files)?;
    let both = transfer(&files, "write")
        .and_then(|write| Ok(Bandwidth { write, read: transfer(&files, "read")? }));
    std::fs::remove_dir_all(&files)?;
    both
}

fn transfer(files: &Path, way: &str) -> Result<f64> {
    let mut fio = Command::new("fio");
    fio.args(JOB.split_whitespace()).args(["--rw", way]).current_dir(files);
    let output = fio.stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "fio could not {way} in {}", files.display());
    let report: Value = serde_json::from_slice(&output.stdout)?;
    Ok(report["jobs"][0][way]["bw_bytes"].as_f64().context("fio gave no bandwidth")? / 1e6)
}
