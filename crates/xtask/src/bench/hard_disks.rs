//! The main job: `archive` on hard disks, with caches that hold 2% of the live bytes.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Error, Result};
use rustix::process::Signal;

use super::Verdict;
use super::report::Report;
use super::rig::{Cluster, Load, Rig};

/// Operations a second a disk.
pub const PEAK: usize = 142;
const BEYOND_PEAK: usize = 200;
const USUAL: usize = 70;

const DISK_BYTES: usize = 4 << 30;
const MEAN_OBJECT_BYTES: usize = 222_000;

const CALM: Duration = Duration::from_secs(10);

pub fn peak(rig: &Rig) -> Result<Vec<Verdict>> {
    steady(rig, PEAK)
}

pub fn beyond_peak(rig: &Rig) -> Result<Vec<Verdict>> {
    steady(rig, BEYOND_PEAK)
}

fn steady(rig: &Rig, per_disk: usize) -> Result<Vec<Verdict>> {
    let hall = Hall::start(rig, (3, 4), 10, "")?;
    let load = hall.offer(per_disk, 3, "--warmup 20s --duration 40s")?;
    let report = hall.watch(load, 3, 4 * CALM)?;
    Ok(vec![report.no_failures(), report.within_limits()])
}

pub fn killed_node(rig: &Rig) -> Result<Vec<Verdict>> {
    let hall = Hall::start(rig, (24, 1), 10, "")?;
    let load = hall.offer(PEAK, 23, "--warmup 20s --duration 40s")?;
    sleep(CALM);
    hall.cluster.signal(23, Signal::KILL)?;
    let report = hall.watch(load, 23, 3 * CALM)?;
    Ok(vec![report.no_failures(), report.within_limits()])
}

/// Clients work at half of peak while one disk in twelve is rebuilt on the others.
pub fn rebuild(rig: &Rig) -> Result<Vec<Verdict>> {
    let hall = Hall::start(rig, (12, 1), 30, "--set cluster.rebuild_after=5s")?;
    let load = hall.offer(PEAK / 2, 11, "--warmup 10s --duration 25s")?;
    hall.cluster.signal(11, Signal::KILL)?;
    let copied_mb = || Ok::<_, Error>(sum(&hall.scrape(11)?, "copied_bytes", "") / 1e6);
    let (killed, before_mb) = (Instant::now(), copied_mb()?);
    let mut began = killed;
    // The rate is that of the whole rebuild, with its start and its last straggler.
    while hall.cluster.partitions_on(11)? > 0 && killed.elapsed() < 6 * CALM {
        let now = Instant::now();
        if copied_mb()? == before_mb {
            began = now;
        }
        sleep(Duration::from_millis(200));
    }
    let rate = (copied_mb()? - before_mb) / began.elapsed().as_secs_f64() / 11.0;
    let mut verdicts = load.finish()?.through_a_fault();
    verdicts.push(Verdict::at_least("rebuild, MB/s from each disk", rate, 10.0));
    Ok(verdicts)
}

/// The warm-up writes each disk over nearly twice, so that its extents are as mixed as they get.
pub fn full(rig: &Rig) -> Result<Vec<Verdict>> {
    let hall = Hall::start(rig, (3, 4), 85, "")?;
    let load = hall.offer(USUAL, 3, "--warmup 900s --duration 120s")?;
    let report = hall.watch(load, 3, 12 * CALM)?;
    Ok(vec![report.no_failures(), report.within_limits()])
}

/// A cluster of hard disks, and what it is to hold.
pub struct Hall<'a> {
    pub cluster: Cluster<'a>,
    nodes: usize,
    disks_per_node: usize,
    objects: usize,
}

impl<'a> Hall<'a> {
    pub fn start(
        rig: &'a Rig,
        shape: (usize, usize),
        percent: usize,
        options: &str,
    ) -> Result<Self> {
        let (nodes, disks_per_node) = shape;
        let live_bytes = nodes * disks_per_node * DISK_BYTES / 100 * percent / 3;
        let cluster = rig.cluster(&format!(
            "--disk-profile hdd --nodes {nodes} --disks {disks_per_node} --disk-size {DISK_BYTES} \
             --cache-size {} {options}",
            live_bytes / 50 / nodes
        ))?;
        Ok(Self { cluster, nodes, disks_per_node, objects: live_bytes / MEAN_OBJECT_BYTES })
    }

    /// Sends the load of all the disks to the first `doors` nodes.
    pub fn offer(&self, per_disk: usize, doors: usize, times: &str) -> Result<Load> {
        let doors: Vec<_> = (1..=doors).map(|node| format!("n{node}")).collect();
        self.cluster.load(&format!(
            "--workload archive --objects {} --rate {} --nodes {} {times}",
            self.objects,
            per_disk * self.nodes * self.disks_per_node,
            doors.join(",")
        ))
    }

    /// Says where the time of the first `nodes` goes for a `period`, and lets the load end.
    fn watch(&self, load: Load, nodes: usize, period: Duration) -> Result<Report> {
        let (before, began) = (self.scrape(nodes)?, Instant::now());
        sleep(period);
        let after = self.scrape(nodes)?;
        let disk_seconds = began.elapsed().as_secs_f64() * (nodes * self.disks_per_node) as f64;
        let rate = |name, labels: String| {
            (sum(&after, name, &labels) - sum(&before, name, &labels)) / disk_seconds
        };
        let report = load.finish()?;
        for priority in ["foreground", "background"] {
            let [seek, transfer, flush] = ["seek", "transfer", "flush"].map(|doing| {
                1e3 * rate("disk_busy_seconds", format!(r#""{priority}",doing="{doing}""#))
            });
            eprintln!(
                "{priority}, ms a second: {seek:.0} seeks, {transfer:.0} transfer, {flush:.0} flushes"
            );
        }
        Ok(report)
    }

    fn scrape(&self, nodes: usize) -> Result<String> {
        (0..nodes).map(|node| self.cluster.metrics(node)).collect()
    }
}

fn sum(metrics: &str, name: &str, labels: &str) -> f64 {
    let name = format!("cairn_{name}");
    let lines = metrics.lines().filter(|line| line.starts_with(&name) && line.contains(labels));
    lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}
