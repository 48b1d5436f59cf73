//! More than the cluster can serve, and one key that everybody wants.

use anyhow::{Result, ensure};

use super::Verdict;
use super::rig::{Cluster, Rig};

const CLUSTER: &str = "--disk-size 4GiB";
const NODES: usize = 3;
const WORKLOAD: &str = "--workload thumbnails --objects 10000";

const STEADY_SECONDS: usize = 28;
const SURGE_SECONDS: usize = 10;

/// The defaults for the cache, for bodies in transfer and for bodies being checked.
const BUDGET_MIB: f64 = 256.0 + 1024.0 + 1024.0;

/// Processors are what is short.
pub fn on_flash(rig: &Rig) -> Result<Vec<Verdict>> {
    surge(&rig.cluster(CLUSTER)?, WORKLOAD)
}

/// Bandwidth is what is short.
pub fn of_archive_on_flash(rig: &Rig) -> Result<Vec<Verdict>> {
    surge(&rig.cluster(CLUSTER)?, "--workload archive --objects 3000")
}

/// Seeks are what is short.
pub fn on_hard_disks(rig: &Rig) -> Result<Vec<Verdict>> {
    let options = format!("{CLUSTER} --disks 4 --disk-profile hdd --cache-size 4MiB");
    surge(&rig.cluster(&options)?, "--workload archive --objects 2000")
}

/// Steady clients ask for half of peak throughout. For a while, others add five times as much.
/// Clients give up on a request that they cannot even send, or the surge would outlast itself.
fn surge(cluster: &Cluster, workload: &str) -> Result<Vec<Verdict>> {
    let peak = cluster.peak(workload)?;
    let offer = |share: f64, seconds| {
        let pace = format!("--rate {:.0} --connections 6144 --patience 100ms", share * peak);
        cluster.load(&format!("{workload} {pace} --warmup 0s --duration {seconds}s"))
    };
    let steady = offer(0.5, STEADY_SECONDS)?;
    let surge = offer(2.5, SURGE_SECONDS)?;
    let start = (surge.began - steady.began).as_secs_f64().ceil() as usize;
    let end = start + SURGE_SECONDS;
    ensure!(end + 2 < STEADY_SECONDS, "the surge took too long to begin");
    let (surge, steady) = (surge.finish()?, steady.finish()?);

    let served = surge.rate() + steady.rate_in(start..end - 1);
    let otherwise = |cause: &str| !cause.ends_with("503 SlowDown");
    let failed = |counts: &dyn Fn(&str) -> bool, from: usize| {
        surge.failures(from..usize::MAX, counts) + steady.failures(start + from..usize::MAX, counts)
    };
    let not_told =
        surge.failures(0..usize::MAX, otherwise) + steady.failures(0..usize::MAX, otherwise);
    let told_early = 100.0 - 100.0 * failed(&otherwise, 1) / failed(&|_| true, 1);
    let mut memory_mib: f64 = 0.0;
    for node in 0..NODES {
        memory_mib = memory_mib.max(cluster.memory_mib(node, "VmHWM")?);
    }
    let afterwards = steady.failures(end + 1..STEADY_SECONDS, |_| true);
    Ok(vec![
        Verdict::at_least(&format!("served, % of {peak:.0} ops/s"), 100.0 * served / peak, 80.0),
        Verdict::at_least("of the excess from a second in, % told SlowDown", told_early, 99.0),
        Verdict::figure("failures other than SlowDown, in all", format!("{not_told}")),
        Verdict::at_most(
            "p99 of served gets, ms",
            surge.figure("/latency_ms/get_first_byte/p99"),
            1000.0,
        ),
        Verdict::at_most("a node's memory, MiB", memory_mib, BUDGET_MIB),
        Verdict::at_most("failures from a second after", afterwards, 0.0),
    ])
}

pub fn hot_key(rig: &Rig) -> Result<Vec<Verdict>> {
    let cluster = rig.cluster(CLUSTER)?;
    let usual = cluster.peak(WORKLOAD)?;
    let hot = cluster.peak(&format!("{WORKLOAD} --hot-key 50"))?;
    Ok(vec![Verdict::at_least(
        &format!("served, % of {usual:.0} ops/s"),
        100.0 * hot / usual,
        50.0,
    )])
}
