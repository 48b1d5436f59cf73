//! Block devices with a hard disk's timing, from `tools/platter`.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use cairn_xtask::{debian, repository};
use serde_json::Value;

/// Devices that are up. Dropping this takes them down, and removes their contents.
pub struct Platters {
    pub devices: Vec<PathBuf>,
    dir: PathBuf,
}

impl Platters {
    /// Keeps their contents in `dir`, which should be in memory. At first they have no timing.
    pub fn up(dir: &Path, disks: usize, size_bytes: u64, write_cache: &str) -> Result<Self> {
        ensure!(!dir.exists(), "{} is in the way; take it down, and remove it", dir.display());
        let mut platters = Self { devices: Vec::new(), dir: dir.into() };
        let options = format!("--disks {disks} --size {size_bytes} --write-cache {write_cache}");
        let advice = "platter needs root, FUSE and loop devices; `hdd-model` needs none of them";
        let devices = platters.call("up", &options).context(advice)?;
        platters.devices = devices.split_whitespace().map(PathBuf::from).collect();
        platters.call("timing", "off")?;
        Ok(platters)
    }

    pub fn start_timing(&self) -> Result<()> {
        self.call("timing", "on").map(drop)
    }

    /// Each of the counters with these `names`, summed over the first `count` disks.
    pub fn counters<const N: usize>(&self, names: [&str; N], count: usize) -> Result<[f64; N]> {
        let lines = self.call("stats", "")?;
        let disks: Vec<Value> =
            lines.lines().take(count).map(serde_json::from_str).collect::<Result<_, _>>()?;
        Ok(names.map(|name| disks.iter().filter_map(|disk| disk[name].as_f64()).sum()))
    }

    fn call(&self, verb: &str, options: &str) -> Result<String> {
        let mut platter = Command::new(repository().join("tools/platter/platter"));
        platter.arg(verb).arg(&self.dir).args(options.split_whitespace());
        let output =
            platter.env("PATH", debian::search_path()).stderr(Stdio::inherit()).output()?;
        ensure!(output.status.success(), "`platter {verb}` failed");
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl Drop for Platters {
    fn drop(&mut self) {
        let remove = |_| Ok(std::fs::remove_dir_all(&self.dir)?);
        if let Err(error) = self.call("down", "").and_then(remove) {
            eprintln!("could not take down the disks in {}: {error:#}", self.dir.display());
        }
    }
}
