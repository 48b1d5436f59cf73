//! A cluster on a local SSD: its peak, one large object, and at rest.
//!
//! The rates to beat are multiples of the best other store's on 16 cores of the machine in the
//! README. On any other, `cargo xtask compare` gives the ratio.

use std::time::Duration;

use anyhow::{Context, Result};

use super::Verdict;
use super::report::Report;
use super::rig::{Cluster, Rig};

const CLOSED_LOOP: &str = "--clients 256 --warmup 2s --duration 10s";
const PER_CORE: &str = "/operations_per_server_core_second";

/// One disk a node, so that none is fuller than the rest. On a smaller one, the luck of
/// `archive`'s sizes is enough to fill it.
const SMALL_DISKS: &str = "--disks 1 --disk-size 4GiB";

struct Workload {
    name: &'static str,
    objects: u32,
    /// Three such caches hold a tenth of `objects`.
    tenth_cache: &'static str,
    /// What fills [`SMALL_DISKS`] to 85%.
    full_objects: u32,
    least_rate: f64,
    least_rate_per_core: Option<f64>,
}

pub fn thumbnails(rig: &Rig) -> Result<Vec<Verdict>> {
    let workload = Workload {
        name: "thumbnails",
        objects: 20_000,
        tenth_cache: "9MiB",
        full_objects: 264_000,
        least_rate: 15.0 * 5766.0,
        least_rate_per_core: Some(15.0 * 385.0),
    };
    workload.run(rig)
}

pub fn archive(rig: &Rig) -> Result<Vec<Verdict>> {
    let workload = Workload {
        name: "archive",
        objects: 6_000,
        tenth_cache: "42MiB",
        full_objects: 16_400,
        least_rate: 3.0 * 3420.0,
        least_rate_per_core: None,
    };
    workload.run(rig)
}

impl Workload {
    fn run(&self, rig: &Rig) -> Result<Vec<Verdict>> {
        let small_cache = format!("--cache-size {}", self.tenth_cache);
        let cases = [
            ("as defined", "", self.objects, "zipf"),
            ("uniform, ten times the cache", &small_cache, self.objects, "uniform"),
            ("85% full", SMALL_DISKS, self.full_objects, "zipf"),
        ];
        let mut verdicts = Vec::new();
        for (case, cluster, objects, popularity) in cases {
            let load =
                format!("--workload {} --objects {objects} --popularity {popularity}", self.name);
            let peak = rig.cluster(cluster)?.measure(&format!("{load} {CLOSED_LOOP}"))?;
            verdicts.push(Verdict::at_least(
                &format!("{case}, ops/s"),
                peak.rate(),
                self.least_rate,
            ));
            verdicts.extend(
                self.least_rate_per_core
                    .map(|least| Verdict::at_least("a core-second", peak.figure(PER_CORE), least)),
            );
            // Latencies count only in an open loop, which cannot be run at the very peak.
            let pace = format!("--rate {:.0} --warmup 2s --duration 10s", 0.8 * peak.rate());
            let mut limits =
                rig.cluster(cluster)?.measure(&format!("{load} {pace}"))?.within_limits();
            limits.target.insert_str(0, "at 80% of that, ");
            verdicts.push(limits);
        }
        Ok(verdicts)
    }
}

/// One client moves one object, too large to be cached, while others ask for thumbnails.
pub fn large_object(rig: &Rig) -> Result<Vec<Verdict>> {
    let cluster = rig.cluster("")?;
    let (read, beside_reads) = beside_thumbnails(&cluster, "--mix 1,0,0")?;
    let (written, beside_writes) = beside_thumbnails(&cluster, "--mix 0,0,1 --parts-at-once 4")?;
    Ok(vec![
        Verdict::at_least("read, MB/s", read.figure("/megabytes_read_per_second"), 1000.0),
        beside_reads.within_limits(),
        Verdict::at_least("uploaded, MB/s", written.figure("/megabytes_written_per_second"), 500.0),
        beside_writes.within_limits(),
    ])
}

fn beside_thumbnails(cluster: &Cluster, options: &str) -> Result<(Report, Report)> {
    let small = cluster.load("--objects 5000 --rate 5000 --warmup 0s --duration 10s")?;
    let large = "--size 256MiB --objects 1 --clients 1 --warmup 1s --duration 8s";
    Ok((cluster.measure(&format!("{large} {options}"))?, small.finish()?))
}

pub fn idle(rig: &Rig) -> Result<Vec<Verdict>> {
    const WATCHED: Duration = Duration::from_secs(10);
    let cluster = rig.cluster("--disks 12")?;
    let before = cpu_time(&cluster)?;
    std::thread::sleep(WATCHED);
    let share = cpu_time(&cluster)?.saturating_sub(before).div_duration_f64(WATCHED);
    Ok(vec![
        Verdict::at_most("a node's memory, MiB", cluster.memory_mib(0, "VmRSS")?, 100.0),
        Verdict::at_most("thousandths of a core", 1000.0 * share, 10.0),
    ])
}

/// The user and system time of the first node, which Linux gives in hundredths of a second.
fn cpu_time(cluster: &Cluster) -> Result<Duration> {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", cluster.pid(0)?.as_raw_nonzero()))?;
    let fields = stat.rsplit_once(')').context("no name")?.1.split_whitespace();
    let ticks: u64 = fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
    Ok(Duration::from_millis(10 * ticks))
}
