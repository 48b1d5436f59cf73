//! A cluster on a local SSD: against other stores, and at rest.

use std::time::Duration;

use anyhow::Result;

use super::Verdict;
use super::hard_disks::PUT_BYTES_PER_OPERATION;
use super::report::Report;
use super::rig::Rig;

/// All of them go to the one device of this machine.
pub const COPIES: f64 = 3.0;
/// A target for speed gives way to this share of what the device allows.
pub const SHARE_OF_DEVICE: f64 = 0.7;

const CLOSED_LOOP: &str = "--clients 256";
const PER_CORE: &str = "/operations_per_server_core_second";

struct Workload {
    name: &'static str,
    objects: u32,
    /// Three such caches hold a tenth of `objects`.
    tenth_cache: &'static str,
    /// What fills a disk of 4 GiB to 85%.
    full_objects: u32,
    /// Operations a second, and a core-second, of the best other store, as recorded earlier.
    recorded_best: (f64, f64),
}

const THUMBNAILS: Workload = Workload {
    name: "thumbnails",
    objects: 20_000,
    tenth_cache: "9MiB",
    full_objects: 264_000,
    recorded_best: (7058.0, 482.0),
};

const ARCHIVE: Workload = Workload {
    name: "archive",
    objects: 6_000,
    tenth_cache: "42MiB",
    full_objects: 16_000,
    recorded_best: (4732.0, 339.0),
};

pub fn thumbnails(rig: &Rig) -> Result<Vec<Verdict>> {
    let mut verdicts = Vec::new();
    let (rate, per_core) = THUMBNAILS.best_peer(rig, &mut verdicts)?;
    let served = THUMBNAILS.as_defined(rig, 15.0 * rate, &mut verdicts)?;
    let times = |figure, best| served.as_ref().map_or(0.0, |it| it.figure(figure) / best);
    verdicts.extend([
        Verdict::at_least(
            "times the best other store",
            times("/operations_per_second", rate),
            15.0,
        ),
        Verdict::at_least("the same a core-second", times(PER_CORE, per_core), 15.0),
    ]);
    THUMBNAILS.harder_cases(rig, &mut verdicts)?;
    Ok(verdicts)
}

pub fn archive(rig: &Rig) -> Result<Vec<Verdict>> {
    let mut verdicts = Vec::new();
    let (rate, _) = ARCHIVE.best_peer(rig, &mut verdicts)?;
    let by_fio = rig.device()?.write;
    verdicts.push(Verdict::figure("fio writes, MB/s", by_fio.round()));
    let device_rate = by_fio * 1e6 / (COPIES * PUT_BYTES_PER_OPERATION);
    let least = f64::min(3.0 * rate, SHARE_OF_DEVICE * device_rate);
    let served = ARCHIVE.as_defined(rig, least, &mut verdicts)?;
    let figure = |name| served.as_ref().map_or(0.0, |it| it.figure(name));
    let times = figure("/operations_per_second") / rate;
    let share = COPIES * figure("/megabytes_written_per_second") / by_fio;
    verdicts.push(Verdict::new(
        "3 times the best other store, or copies written at 70% of fio's rate",
        format!("{times:.2} times, {:.0}%", 100.0 * share),
        times >= 3.0 || share >= SHARE_OF_DEVICE,
    ));
    ARCHIVE.harder_cases(rig, &mut verdicts)?;
    Ok(verdicts)
}

impl Workload {
    /// The best rate, and the best a core-second, of the other stores, within the limits or not.
    fn best_peer(&self, rig: &Rig, verdicts: &mut Vec<Verdict>) -> Result<(f64, f64)> {
        let mut best = if rig.peers.is_empty() { self.recorded_best } else { (0.0, 0.0) };
        for peer in &rig.peers {
            let load = self.load(self.objects, "--warmup 2s");
            let peak = rig.start(peer)?.measure(&format!("{load} {CLOSED_LOOP}"))?;
            verdicts.push(rates(&peak).of(&peer.name()));
            best = (best.0.max(peak.rate()), best.1.max(peak.figure(PER_CORE)));
        }
        let source = if rig.peers.is_empty() { "as recorded" } else { "in this run" };
        let what = format!("the best other store {source}, ops/s, and a core-second");
        verdicts.push(Verdict::figure(&what, format!("{:.0}, {:.0}", best.0, best.1)));
        Ok(best)
    }

    /// The `wanted` rate is among those offered, unless it is far beyond the peak.
    fn as_defined(
        &self,
        rig: &Rig,
        wanted: f64,
        verdicts: &mut Vec<Verdict>,
    ) -> Result<Option<Report>> {
        let load = self.load(self.objects, "--warmup 2s");
        let offers = |peak: f64| {
            let mut rates = vec![0.9 * peak, 0.8 * peak, 0.65 * peak];
            rates.extend([1.02 * wanted].into_iter().filter(|&rate| rate < 1.1 * peak));
            rates.sort_by(|a, b| b.total_cmp(a));
            rates
        };
        Case { name: "as defined", cluster: "", load }.run(rig, offers, verdicts)
    }

    fn harder_cases(&self, rig: &Rig, verdicts: &mut Vec<Verdict>) -> Result<()> {
        let uniform = Case {
            name: "uniform, ten times the cache",
            cluster: &format!("--cache-size {}", self.tenth_cache),
            load: self.load(self.objects, "--warmup 2s --popularity uniform"),
        };
        // One disk a node, so that none is fuller than the rest. The warm-up uses up the free room.
        let full = Case {
            name: "85% full",
            cluster: "--disks 1 --disk-size 4GiB",
            load: self.load(self.full_objects, "--warmup 8s"),
        };
        for case in [uniform, full] {
            case.run(rig, |peak| vec![0.8 * peak, 0.6 * peak], verdicts)?;
        }
        Ok(())
    }

    fn load(&self, objects: u32, options: &str) -> String {
        format!("--workload {} --objects {objects} --duration 8s {options}", self.name)
    }
}

/// The options of a cluster, and of its load.
struct Case<'a> {
    name: &'a str,
    cluster: &'a str,
    load: String,
}

impl Case<'_> {
    /// Finds the peak in a closed loop. The limits count only in an open one, which is given each
    /// of the `offers` for that peak on a fresh cluster. Returns the first run that is within them.
    fn run(
        &self,
        rig: &Rig,
        offers: impl Fn(f64) -> Vec<f64>,
        verdicts: &mut Vec<Verdict>,
    ) -> Result<Option<Report>> {
        let measure =
            |pace: &str| rig.cluster(self.cluster)?.measure(&format!("{} {pace}", self.load));
        let peak = measure(CLOSED_LOOP)?;
        verdicts.push(rates(&peak).of("closed loop").of(self.name));
        for rate in offers(peak.rate()) {
            let report = measure(&format!("--rate {rate:.0} {CLOSED_LOOP}"))?;
            let limits = report.within_limits().of(&format!("{rate:.0} offered")).of(self.name);
            if limits.is_met() {
                verdicts.extend([limits, rates(&report).of("within the limits").of(self.name)]);
                return Ok(Some(report));
            }
            verdicts.push(limits);
        }
        Ok(None)
    }
}

fn rates(report: &Report) -> Verdict {
    let both = format!("{:.0}, {:.0}", report.rate(), report.figure(PER_CORE));
    Verdict::figure("ops/s, and a core-second", both)
}

pub fn idle(rig: &Rig) -> Result<Vec<Verdict>> {
    const WATCHED: Duration = Duration::from_secs(10);
    let cluster = rig.cluster("--disks 12")?;
    let before = cluster.cpu_time(0)?;
    std::thread::sleep(WATCHED);
    let share = cluster.cpu_time(0)?.saturating_sub(before).div_duration_f64(WATCHED);
    Ok(vec![
        Verdict::at_most("a node's memory, MiB", cluster.memory_mib(0, "VmRSS")?, 100.0),
        Verdict::at_most("thousandths of a core", 1000.0 * share, 10.0),
    ])
}
