//! The main job through S3 at a chosen fill and rate: on platter, or on the `hdd` profile.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use cairn_store::Geometry;

use super::Verdict;
use super::ageing::Stock;
use super::hard_disks::{self, PEAK, sum};
use super::platter::Platters;
use super::rig::{Cluster, Rig};
use super::ssd::COPIES;

/// How many times in a run the free room is noted.
const SAMPLES: u32 = 5;
const SECONDS_A_YEAR: f64 = 365.0 * 24.0 * 3600.0;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "For platter and hdd-model")]
pub struct Setting {
    /// Operations a second a disk. Several, with commas, run in turn on one cluster.
    #[arg(long, value_delimiter = ',', default_values_t = [PEAK])]
    rate: Vec<usize>,
    /// How much of the disks is live, as they report it.
    #[arg(long, value_name = "PERCENT", default_value_t = 85, value_parser = clap::value_parser!(u8).range(1..100))]
    pub full: u8,
    // Off by default, as full disks do worse with it: simulated scale models kept the latency
    // limits at 35 operations a second with it, and at 70 without. Turn it on to measure drives
    // that are run so. See `journal/a-drives-mechanics.md`.
    /// The drives' own.
    #[arg(long, default_value = "off", value_parser = ["on", "off"])]
    write_cache: String,
    #[arg(long, default_value_t = 3)]
    pub nodes: usize,
    /// Of each node.
    #[arg(long, default_value_t = 1)]
    disks: usize,
    /// The disks are kept in `--aged-dir`.
    #[arg(long, default_value_t = 8)]
    disk_gib: u64,
    // Off by default, for the room that it takes. Turn it on to measure full disks: in simulation
    // such models kept the latency limits at 70 operations a second, and disks of 4 GiB at 50. See
    // `journal/a-drives-mechanics.md`.
    /// Use scale models of 16 TB disks, which take 18 GiB each.
    #[arg(long, conflicts_with = "disk_gib")]
    like_16tb: bool,
    /// First write over the spare room at least so many times, with no timing.
    #[arg(long, default_value_t = 3.0)]
    age_turnovers: f64,
    // Off by default, as cold caches take minutes to settle. Turn it on to see that the figures
    // need no `storage.rotational`. See `journal/measuring-full-disks.md`.
    /// After ageing, restart on platter: with cold caches, and not told that the disks rotate.
    #[arg(long)]
    restart: bool,
    /// How long each rate runs before it is measured.
    #[arg(long, default_value_t = 30)]
    settle_seconds: u64,
    /// How long to measure each rate.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    // Off by default, as a large disk is nearly always being scrubbed. Turn it on to see what that
    // costs, which was little: at 70 operations a second the p99 of gets and puts was 39 and 79 ms
    // without the scrub, and 42 and 81 with it. See `journal/a-drives-mechanics.md`.
    /// Do not scrub meanwhile.
    #[arg(long)]
    no_scrub: bool,
    /// MiB a second. Left alone, Cairn scrubs a small disk at 8, and a full one of 16 TB at 25.
    #[arg(long, default_value_t = 8, conflicts_with = "no_scrub")]
    scrub_mib: u32,
    /// Other sizes than those of `archive`, such as 200KB..450KB.
    #[arg(long)]
    sizes: Option<String>,
    /// More for `cairn bench`, such as "--popularity uniform" or "--lifetimes skewed".
    #[arg(long, value_name = "OPTIONS", default_value = "", allow_hyphen_values = true)]
    load_options: String,
}

pub fn on_platter(rig: &Rig) -> Result<Vec<Verdict>> {
    let setting = &rig.setting;
    let platters = Platters::up(
        &rig.in_memory("platters"),
        setting.all_disks(),
        setting.geometry().disk_bytes,
        &setting.write_cache,
    )?;
    let by_node: Vec<_> = platters.devices.chunks(setting.disks).collect();
    let mut cluster = rig.cluster_in_memory(&setting.dev_options(), &by_node)?;
    let stock = Stock::fill(setting, &cluster)?;
    let mut verdicts =
        stock.age(&cluster, setting.age_turnovers, setting.rate[0] * setting.all_disks())?;
    platters.start_timing()?;
    if setting.restart {
        cluster.reopen("--set storage.rotational=false")?;
    }
    for &rate in &setting.rate {
        verdicts.extend(setting.measure(&cluster, &stock, rate, |time| watch(&platters, time))?);
    }
    Ok(verdicts)
}

pub fn on_the_model(rig: &Rig) -> Result<Vec<Verdict>> {
    let setting = &rig.setting;
    let mut cluster = rig.cluster_in_memory(&setting.dev_options(), &[])?;
    let stock = Stock::fill(setting, &cluster)?;
    let mut verdicts =
        stock.age(&cluster, setting.age_turnovers, setting.rate[0] * setting.all_disks())?;
    let profile = if setting.write_cache == "on" { "hdd" } else { "hdd-write-through" };
    cluster.reopen(&format!("--disk-profile {profile}"))?;
    let shape = (setting.nodes, setting.disks);
    let watch = |period| Ok(vec![hard_disks::watch(&cluster, shape, period)?]);
    for &rate in &setting.rate {
        verdicts.extend(setting.measure(&cluster, &stock, rate, watch)?);
    }
    Ok(verdicts)
}

/// Says where the time of the disks goes for a `period`.
fn watch(platters: &Platters, period: Duration) -> Result<Vec<Verdict>> {
    let names =
        ["clock_s", "seek_s", "rotation_s", "transfer_s", "read_bytes", "written_bytes", "late"];
    let before = platters.counters(names)?;
    sleep(period);
    let after = platters.counters(names)?;
    let [_, seek, rotation, transfer, read, written, late] =
        std::array::from_fn(|nth| (after[nth] - before[nth]) / (after[0] - before[0]));
    Ok(vec![
        Verdict::figure(
            "ms of a disk's second, as seek+rotation+transfer",
            format!("{:.0}+{:.0}+{:.0}", 1e3 * seek, 1e3 * rotation, 1e3 * transfer),
        ),
        Verdict::figure("MB/s read+written", format!("{:.0}+{:.0}", read / 1e6, written / 1e6)),
        Verdict::at_most("TB a year", (read + written) * SECONDS_A_YEAR / 1e12, 550.0),
        Verdict::figure("answers a second that a busy machine made late", format!("{late:.2}")),
    ])
}

/// Percentages, in the order in which they were seen.
pub fn series(percents: &[f64]) -> String {
    percents.iter().map(|it| format!("{it:.1}")).collect::<Vec<_>>().join(" ")
}

impl Setting {
    fn all_disks(&self) -> usize {
        self.nodes * self.disks
    }

    /// The size against which a disk's fill is measured.
    fn disk_bytes(&self) -> u64 {
        if self.like_16tb { Geometry::SCALE_MODEL_BYTES } else { self.disk_gib << 30 }
    }

    fn geometry(&self) -> Geometry {
        if self.like_16tb {
            Geometry::scale_model()
        } else {
            Geometry::new(self.disk_bytes(), None)
        }
    }

    /// So many `percent` of all the disks together.
    fn bytes(&self, percent: u8) -> f64 {
        (self.all_disks() as u64 * self.disk_bytes()) as f64 * f64::from(percent) / 100.0
    }

    /// How many times the room that is not live has been written over, once clients have put `mb`.
    pub fn turnovers(&self, mb: f64) -> f64 {
        COPIES * mb * 1e6 / self.bytes(100 - self.full)
    }

    pub fn percent_live(&self, metrics: &str) -> f64 {
        sum(metrics, "disk_live_bytes", "") / self.bytes(1)
    }

    /// In free extents, and in the holes of split ones.
    pub fn percent_free(&self, metrics: &str) -> f64 {
        let whole = sum(metrics, "disk_free_extents", "") * f64::from(self.geometry().extent_bytes);
        (whole + sum(metrics, "disk_hole_bytes", "")) / self.bytes(1)
    }

    fn dev_options(&self) -> String {
        let Self { nodes, disks, .. } = self;
        let cache_bytes = (self.bytes(self.full) / COPIES / 50.0) as usize / nodes;
        let Geometry { disk_bytes, extent_bytes, .. } = self.geometry();
        let mut options = format!(
            "--nodes {nodes} --disks {disks} --disk-size {disk_bytes} --cache-size {cache_bytes}"
        );
        // Or else disks with no timing are taken for flash, and aged in the layout for flash.
        options += " --set storage.rotational=true";
        if self.like_16tb {
            options += &format!(" --extent-size {extent_bytes}");
        }
        // One pass follows another, as on a disk that is too large to finish one in a week.
        if !self.no_scrub {
            let rate = self.scrub_mib;
            options += &format!(" --set cluster.scrub_every=1s --set cluster.scrub_rate={rate}MiB");
        }
        options
    }

    /// For `cairn bench`.
    pub fn workload(&self) -> String {
        let sizes = self.sizes.as_ref().map(|sizes| format!("--size {sizes}"));
        format!("{} {}", sizes.as_deref().unwrap_or("--workload archive"), self.load_options)
    }

    fn measure(
        &self,
        cluster: &Cluster,
        stock: &Stock,
        rate: usize,
        watch: impl FnOnce(Duration) -> Result<Vec<Verdict>>,
    ) -> Result<Vec<Verdict>> {
        let Self { full, write_cache, settle_seconds, seconds, .. } = self;
        let load = cluster.load(&format!(
            "{} --rate {} --warmup {settle_seconds}s --duration {seconds}s",
            stock.options(cluster),
            rate * self.all_disks()
        ))?;
        let period = Duration::from_secs(*seconds);
        let scraper = cluster.scraper(self.nodes)?;
        let sample = |nth| {
            sleep((period * nth / SAMPLES).saturating_sub(load.began.elapsed()));
            scraper()
        };
        let (samples, time) = std::thread::scope(|scope| {
            let samples = scope.spawn(|| (0..=SAMPLES).map(sample).collect::<Result<Vec<_>>>());
            let time = watch(period);
            (samples.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), time)
        });
        let (samples, report) = (samples?, load.finish()?);

        let percents = |percent: fn(&Self, &str) -> f64| {
            series(&samples.iter().map(|it| percent(self, it)).collect::<Vec<_>>())
        };
        let put_mb = report.figure("/megabytes_written_per_second") * period.as_secs_f64();
        let [at_first, at_last] =
            [0, SAMPLES].map(|nth| sum(&samples[nth as usize], "disk_moved_bytes", ""));
        let moved = (at_last - at_first) / (COPIES * put_mb * 1e6);
        let mut verdicts = vec![
            report.no_failures(),
            report.within_limits().of(&format!("at {rate}, {full}% full, cache {write_cache}")),
            Verdict::at_most(
                "p99 of larger puts, ms",
                report.figure("/latency_ms/large_put/p99"),
                1000.0,
            ),
            Verdict::figure("bytes moved for each byte put", format!("{moved:.2}")),
            Verdict::figure(
                "turnovers of the spare room",
                format!("{:.2}", self.turnovers(put_mb)),
            ),
            Verdict::figure("% live over them", percents(Self::percent_live)),
            Verdict::figure("% free over them", percents(Self::percent_free)),
        ];
        verdicts.extend(time?);
        Ok(verdicts)
    }
}
