//! A cluster with very many tiny objects, against one with a million.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::Signal;

use super::Verdict;
use super::rig::{Cluster, Rig};

const FEW: u64 = 1_000_000;
/// A fill that is cut short loses no more than this.
const FILL_STEP: u64 = 1_000_000;
const TURNS: usize = 3;
const NODES: usize = 3;
const DISKS: u64 = 2;
const VICTIM: usize = NODES - 1;
const CALM: Duration = Duration::from_secs(5);
const MINUTE: Duration = Duration::from_secs(60);
/// The public workloads' share of writes, all as overwrites, which leave the population as it is.
const MIX: &str = "--mix 180,0,76";

/// What the sizing guide gives the index for each object.
const INDEX_BYTES: u64 = 96;
/// The defaults of `cache_size` and `transfer_memory`.
const OTHER_MIB: u64 = 256 + 1024;

/// A cluster, and the objects that it has.
struct Population<'a> {
    cluster: Cluster<'a>,
    objects: u64,
}

pub fn run(rig: &Rig) -> Result<Vec<Verdict>> {
    let (few, many) =
        (Population::of(rig, "few", FEW, 1)?, Population::of(rig, "many", rig.objects, 0)?);
    let mut verdicts = Vec::new();
    for (what, mix) in [("gets", "--mix 1,0,0"), ("puts", "--mix 0,0,1")] {
        let turn = |_| Ok([few.peak(mix)?, many.peak(mix)?]);
        let turns = (0..TURNS).map(turn).collect::<Result<Vec<_>>>()?;
        let mut percents: Vec<_> = turns.iter().map(|[few, many]| 100.0 * many / few).collect();
        percents.sort_by(f64::total_cmp);
        let rates = turns.iter().map(|[few, many]| format!("{many:.0} of {few:.0}"));
        let verdict = Verdict::at_least("% of the rate at a million", percents[TURNS / 2], 75.0);
        verdicts
            .push(verdict.of(what).noting(&format!("({})", rates.collect::<Vec<_>>().join("; "))));
    }
    drop(few);
    verdicts.push(many.slowest_page()?);
    verdicts.push(many.memory()?);
    verdicts.extend(many.through_an_outage()?.into_iter().map(|it| it.of("a node down a minute")));
    Ok(verdicts)
}

impl<'a> Population<'a> {
    /// Starts the `nth` cluster, and puts whichever of the objects it does not have yet.
    fn of(rig: &'a Rig, name: &str, objects: u64, nth: u16) -> Result<Self> {
        // A kilobyte for each object, of which a sparse file takes a quarter or so.
        let (disk_mib, index_mib) = ((objects / DISKS / 1024).max(24 << 10), index_mib(objects));
        let options = format!(
            "--nodes {NODES} --disks {DISKS} --disk-size {disk_mib}MiB \
             --set storage.index_cache_size={index_mib}MiB --set cluster.rebuild_after=10m"
        );
        let population = Self { cluster: rig.populous(name, nth, &options)?, objects };
        let note = population.cluster.folder().join("filled");
        let mut filled = std::fs::read_to_string(&note).map_or(Ok(0), |it| it.trim().parse())?;
        while filled < objects {
            let next = objects.min(filled + FILL_STEP);
            let briefly = "--mix 1,0,0 --clients 384 --warmup 0s --duration 1s";
            population.cluster.measure(&format!("{} {filled} {briefly}", workload(next)))?;
            std::fs::write(&note, next.to_string())?;
            filled = next;
        }
        population.await_rest()?;
        Ok(population)
    }

    /// Waits until the nodes have read their indexes, and finished what the last load left them.
    fn await_rest(&self) -> Result<()> {
        let (mut used, deadline) = (Duration::ZERO, Instant::now() + MINUTE);
        while Instant::now() < deadline {
            let before = used;
            used = (0..NODES).map(|node| self.cluster.cpu_time(node)).sum::<Result<_>>()?;
            if used - before < Duration::from_millis(100) {
                break;
            }
            sleep(Duration::from_millis(500));
        }
        Ok(())
    }

    fn peak(&self, mix: &str) -> Result<f64> {
        let rate = self.cluster.peak(&format!("{} {mix}", workload(self.objects)))?;
        self.await_rest().map(|()| rate)
    }

    fn slowest_page(&self) -> Result<Verdict> {
        let page = |nth: usize| {
            let after = format!("cairn-bench%2F{:016x}%2F{:02x}", 1, nth * 10);
            self.cluster.time_a_page(nth % NODES, &after)
        };
        let times = (0..24).map(page).collect::<Result<Vec<_>>>()?;
        let slowest_ms = times.into_iter().max().unwrap_or_default().as_secs_f64() * 1000.0;
        Ok(Verdict::at_most("slowest of 24 pages of 1,000 keys, ms", slowest_ms, 100.0))
    }

    fn memory(&self) -> Result<Verdict> {
        let mut most = (0..NODES).map(|node| self.cluster.memory_mib(node, "VmHWM"));
        let most = most.try_fold(0.0, |most, mib| mib.map(|mib| mib.max(most)))?;
        let budget_mib = DISKS * index_mib(self.objects) + OTHER_MIB;
        Ok(Verdict::at_most("the most memory that a node had, MiB", most, budget_mib as f64))
    }

    /// At half of what two of the three nodes can serve, for the clients of those.
    fn through_an_outage(&self) -> Result<Vec<Verdict>> {
        let rate = self.peak(MIX)? / 3.0;
        let seconds = (CALM + 2 * MINUTE).as_secs();
        let pace =
            format!("--rate {rate:.0} --connections 12288 --warmup 2s --duration {seconds}s");
        let load = format!("{} {MIX} --nodes n1,n2 {pace}", workload(self.objects));
        let load = self.cluster.load(&load)?;
        sleep(CALM);
        self.cluster.signal(VICTIM, Signal::KILL)?;
        sleep(MINUTE);
        self.cluster.restart(VICTIM)?;
        let returned = Instant::now();
        while !self.cluster.is_whole(0)? && returned.elapsed() < 5 * MINUTE {
            sleep(Duration::from_millis(200));
        }
        let synced =
            Verdict::at_most("seconds until whole", returned.elapsed().as_secs_f64(), 60.0);
        let mut verdicts = vec![synced.noting(&format!("at {rate:.0} operations a second"))];
        verdicts.extend(load.finish()?.through_a_fault());
        verdicts.push(self.memory()?);
        Ok(verdicts)
    }
}

/// Ends in `--filled`, which may be followed by how many are.
fn workload(objects: u64) -> String {
    format!("--size 64 --popularity uniform --seed 1 --objects {objects} --filled")
}

/// For each disk. A small index needs room for its compactions, which is a larger share of it.
fn index_mib(objects: u64) -> u64 {
    ((objects / DISKS * INDEX_BYTES) >> 20).max(256)
}
