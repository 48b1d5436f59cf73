//! The slowest requests while something fails, at half of peak, for clients of the other nodes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::Verdict;
use super::report::Report;
use super::rig::{Cluster, Rig};

/// A fourth node gives a rebuild somewhere to go.
const CLUSTER: &str = "--nodes 4 --disk-size 4GiB";
const WORKLOAD: &str = "--workload thumbnails --objects 20000";
const SURVIVORS: &str = "--nodes n1,n2,n3";
const VICTIM: usize = 3;

/// The run is this long before the fault, twice this with it, and as long again after it.
const CALM: Duration = Duration::from_secs(5);

/// Each of six disks takes in some 250 MB, which at 10 MB/s is 25 s.
const REBUILD_SECONDS: f64 = 30.0;

pub fn killed_node(rig: &Rig) -> Result<Vec<Verdict>> {
    through_fault(&rig.cluster(CLUSTER)?, |cluster| cluster.signal(VICTIM, Signal::KILL))
}

pub fn paused_node(rig: &Rig) -> Result<Vec<Verdict>> {
    through_fault(&rig.cluster(CLUSTER)?, |cluster| {
        cluster.signal(VICTIM, Signal::STOP)?;
        std::thread::sleep(2 * CALM);
        cluster.signal(VICTIM, Signal::CONT)
    })
}

pub fn slow_disk(rig: &Rig) -> Result<Vec<Verdict>> {
    through_fault(&rig.cluster(&format!("{CLUSTER} --faults"))?, |cluster| {
        let control = cluster.disk(VICTIM, 0)?.with_added_extension("faults");
        std::fs::write(&control, r#"{"slowdown": 100}"#)?;
        std::thread::sleep(2 * CALM);
        Ok(std::fs::remove_file(control)?)
    })
}

/// A node is lost for good, and its disks are rebuilt on the others.
pub fn rebuild(rig: &Rig) -> Result<Vec<Verdict>> {
    let cluster = rig.cluster(&format!("{CLUSTER} --set cluster.rebuild_after=2s"))?;
    cluster.measure("--workload archive --objects 6000 --warmup 0s --duration 1s")?;
    let mut seconds = 0.0;
    let mut verdicts = through_fault(&cluster, |cluster| {
        cluster.signal(VICTIM, Signal::KILL)?;
        let killed = Instant::now();
        while seconds <= REBUILD_SECONDS && partitions_on_victim(cluster)? > 0 {
            std::thread::sleep(Duration::from_secs(1));
            seconds = killed.elapsed().as_secs_f64();
        }
        Ok(())
    })?;
    verdicts.push(Verdict::at_most("seconds until rebuilt", seconds, REBUILD_SECONDS));
    Ok(verdicts)
}

fn partitions_on_victim(cluster: &Cluster) -> Result<u64> {
    let status = cluster.admin("status")?;
    let disks = status["nodes"][VICTIM]["disks"].as_array().context("no disks in the status")?;
    Ok(disks.iter().filter_map(|disk| disk["partitions"].as_u64()).sum())
}

fn through_fault(
    cluster: &Cluster,
    fault: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<Vec<Verdict>> {
    let rate = cluster.peak(WORKLOAD)? / 2.0;
    let seconds = 4 * CALM.as_secs();
    let pace = format!("--rate {rate:.0} --connections 12288 --warmup 1s --duration {seconds}s");
    let load = cluster.load(&format!("{WORKLOAD} {SURVIVORS} {pace}"))?;
    std::thread::sleep(CALM);
    fault(cluster)?;
    Ok(judge(&load.finish()?))
}

/// What clients of the other nodes are promised of a run with a fault in it.
pub fn judge(report: &Report) -> Vec<Verdict> {
    let worst = |timing| report.figure(&format!("/latency_ms/{timing}/worst_second_p99"));
    vec![
        report.no_failures(),
        Verdict::at_most("worst second's get p99, ms", worst("get_first_byte"), 100.0),
        Verdict::at_most("worst second's put p99, ms", worst("small_put"), 500.0),
        report.within_limits(),
    ]
}
