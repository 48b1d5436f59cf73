//! The slowest requests while something fails, at half of peak, for clients of the other nodes.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;

use super::Verdict;
use super::hard_disks::{Hall, PEAK};
use super::rig::{Cluster, Rig};

/// A fourth node gives a rebuild somewhere to go.
const NODES: usize = 4;
const VICTIM: usize = NODES - 1;

pub const THUMBNAILS: &str = "--workload thumbnails --objects 20000";
pub const ARCHIVE: &str = "--workload archive --objects 6000";

/// The run is this long before the fault, and twice this with it and again after it.
const CALM: Duration = Duration::from_secs(5);

/// Each of six disks takes in some 250 MB, which at 10 MB/s is 25 s.
const REBUILD_SECONDS: f64 = 30.0;

/// Begins a fault, and ends it after a while.
pub type Fault = fn(&Cluster) -> Result<()>;

pub fn killed_node(cluster: &Cluster) -> Result<()> {
    cluster.signal(VICTIM, Signal::KILL)?;
    sleep(2 * CALM);
    cluster.restart(VICTIM)
}

pub fn paused_node(cluster: &Cluster) -> Result<()> {
    cluster.signal(VICTIM, Signal::STOP)?;
    sleep(2 * CALM);
    cluster.signal(VICTIM, Signal::CONT)
}

pub fn slow_disk(cluster: &Cluster) -> Result<()> {
    let control = cluster.disk(VICTIM, 0)?.with_added_extension("faults");
    std::fs::write(&control, r#"{"slowdown": 100}"#)?;
    sleep(2 * CALM);
    Ok(std::fs::remove_file(control)?)
}

pub fn on_flash(rig: &Rig, workload: &str, fault: Fault) -> Result<Vec<Verdict>> {
    through(&flash(rig, "--faults")?, workload, fault)
}

pub fn on_hard_disks(rig: &Rig, fault: Fault) -> Result<Vec<Verdict>> {
    let hall = Hall::start(rig, (NODES, 3), 10, "--faults")?;
    let load = hall.offer(PEAK / 2, VICTIM, &format!("--warmup 10s {}", duration()))?;
    sleep(CALM);
    fault(&hall.cluster)?;
    Ok(load.finish()?.through_a_fault())
}

/// A node is lost for good, and its disks are rebuilt on the others.
pub fn rebuild(rig: &Rig, workload: &str) -> Result<Vec<Verdict>> {
    let cluster = flash(rig, "--set cluster.rebuild_after=2s")?;
    // An archive's worth to rebuild, if the load does not bring one.
    if workload != ARCHIVE {
        cluster.measure(&format!("{ARCHIVE} --warmup 0s --duration 1s"))?;
    }
    let mut seconds = 0.0;
    let mut verdicts = through(&cluster, workload, |cluster| {
        cluster.signal(VICTIM, Signal::KILL)?;
        let killed = Instant::now();
        while seconds <= REBUILD_SECONDS && cluster.partitions_on(VICTIM)? > 0 {
            sleep(Duration::from_secs(1));
            seconds = killed.elapsed().as_secs_f64();
        }
        Ok(())
    })?;
    verdicts.push(Verdict::at_most("seconds until rebuilt", seconds, REBUILD_SECONDS));
    Ok(verdicts)
}

fn flash<'a>(rig: &'a Rig, options: &str) -> Result<Cluster<'a>> {
    rig.cluster(&format!("--nodes {NODES} --disk-size 4GiB {options}"))
}

fn through(
    cluster: &Cluster,
    workload: &str,
    fault: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<Vec<Verdict>> {
    let rate = cluster.peak(workload)? / 2.0;
    let pace = format!("--rate {rate:.0} --connections 12288 --warmup 2s {}", duration());
    let load = cluster.load(&format!("{workload} --nodes n1,n2,n3 {pace}"))?;
    sleep(CALM);
    fault(cluster)?;
    Ok(load.finish()?.through_a_fault())
}

fn duration() -> String {
    format!("--duration {}s", 5 * CALM.as_secs())
}
