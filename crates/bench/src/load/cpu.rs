//! The processor time that the servers, and the load itself, use during a run.

use std::collections::BTreeMap;
use std::path::PathBuf;

/// Follows processes by their pid files, so that a node which is restarted goes on counting.
#[derive(Default)]
pub struct CpuMeter {
    pid_files: Vec<PathBuf>,
    /// For each process seen: its ticks when counting began, and when it was last seen.
    ticks: BTreeMap<u32, (u64, u64)>,
}

impl CpuMeter {
    pub fn start(pid_files: &[PathBuf]) -> Self {
        let mut meter = Self { pid_files: pid_files.to_vec(), ticks: BTreeMap::new() };
        meter.sample();
        meter.ticks.values_mut().for_each(|(first, last)| *first = *last);
        meter
    }

    /// Call this often: what a process uses after its last sample is lost when it ends.
    pub fn sample(&mut self) {
        for file in &self.pid_files {
            let pid = std::fs::read_to_string(file).ok().and_then(|pid| pid.trim().parse().ok());
            if let Some((pid, ticks)) = pid.and_then(|pid| Some((pid, ticks_of(pid)?))) {
                self.ticks.entry(pid).or_default().1 = ticks;
            }
        }
    }

    /// `None` if none of the processes is on this machine.
    pub fn core_seconds(&self) -> Option<f64> {
        let ticks = self.ticks.values().map(|(first, last)| last.saturating_sub(*first)).sum();
        (!self.ticks.is_empty()).then(|| seconds(ticks))
    }
}

pub fn own_core_seconds() -> f64 {
    seconds(ticks_of(std::process::id()).unwrap_or_default())
}

fn seconds(ticks: u64) -> f64 {
    ticks as f64 / rustix::param::clock_ticks_per_second() as f64
}

/// User and system time: the 14th and 15th fields of `stat`, whose second is a name in brackets.
fn ticks_of(pid: u32) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace();
    fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum()
}
