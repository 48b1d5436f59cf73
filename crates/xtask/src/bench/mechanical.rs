//! The main job through S3 at a chosen fill and rate: on platter, or on the `hdd` profile.

mod features;
mod trial;

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use cairn_store::Geometry;

use self::features::Features;
use self::trial::Trial;
use super::Verdict;
use super::ageing::Stock;
use super::hard_disks::{self, PEAK, sum};
use super::platter::Platters;
use super::rig::Rig;
use super::ssd::COPIES;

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
    /// All nodes' memory caches together, as a share of the live bytes, each object counted once.
    #[arg(long, default_value_t = 2.0)]
    cache_percent: f64,
    /// The same for their flash caches, which are files beside the disks in `--aged-dir`.
    #[arg(long, default_value_t = 0.0)]
    flash_percent: f64,
    /// Each disk's log on flash, as a share of the disk. It too is a file in `--aged-dir`.
    #[arg(long, default_value_t = 0.0)]
    flash_log_percent: f64,
    // These two are off by default, so that a plain run is of a healthy cluster. Turn them on to
    // measure what they stage. See `journal/no-cliff.md`.
    /// Afterwards offer this rate, which should be twice what the disks can take, and the first again.
    #[arg(long, value_name = "RATE")]
    surge: Option<usize>,
    /// Run the first rate last, while a node that has no clients is killed, given up and rebuilt.
    #[arg(long)]
    kill: bool,
    /// How long the load goes on after the node is given up.
    #[arg(long, default_value_t = 180, value_parser = clap::value_parser!(u64).range(30..))]
    rebuild_seconds: u64,
    /// How long each rate runs before its latencies count. Its failures count from the start.
    #[arg(long, default_value_t = 30)]
    settle_seconds: u64,
    /// How long to measure each rate.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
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
    #[command(flatten)]
    features: Features,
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
    setting.features.before_filling(&cluster)?;
    let stock = Stock::fill(setting, &cluster)?;
    let mut verdicts =
        stock.age(&cluster, setting.age_turnovers, setting.rate[0] * setting.all_disks())?;
    let targets = &setting.features.after_ageing(rig, &cluster)?;
    platters.start_timing()?;
    if setting.restart {
        cluster.reopen("--set storage.rotational=false")?;
    }
    let watch = &|period, nodes| watch(&platters, period, nodes * setting.disks);
    verdicts.extend(Trial { setting, cluster: &cluster, stock: &stock, targets, watch }.run()?);
    Ok(verdicts)
}

pub fn on_the_model(rig: &Rig) -> Result<Vec<Verdict>> {
    let setting = &rig.setting;
    let mut cluster = rig.cluster_in_memory(&setting.dev_options(), &[])?;
    setting.features.before_filling(&cluster)?;
    let stock = Stock::fill(setting, &cluster)?;
    let mut verdicts =
        stock.age(&cluster, setting.age_turnovers, setting.rate[0] * setting.all_disks())?;
    let targets = &setting.features.after_ageing(rig, &cluster)?;
    let profile = if setting.write_cache == "on" { "hdd" } else { "hdd-write-through" };
    cluster.reopen(&format!("--disk-profile {profile}"))?;
    let watch =
        &|period, nodes| Ok(vec![hard_disks::watch(&cluster, (nodes, setting.disks), period)?]);
    verdicts.extend(Trial { setting, cluster: &cluster, stock: &stock, targets, watch }.run()?);
    Ok(verdicts)
}

/// Says where the time of the first so many `disks` goes for a `period`.
fn watch(platters: &Platters, period: Duration, disks: usize) -> Result<Vec<Verdict>> {
    let names = [
        "clock_s",
        "seek_s",
        "rotation_s",
        "transfer_s",
        "read_bytes",
        "written_bytes",
        "late",
        "reads",
        "writes",
    ];
    let before = platters.counters(names, disks)?;
    sleep(period);
    let after = platters.counters(names, disks)?;
    let [_, seek, rotation, transfer, read, written, late, reads, writes] =
        std::array::from_fn(|nth| (after[nth] - before[nth]) / (after[0] - before[0]));
    Ok(vec![
        Verdict::figure(
            "ms of a disk's second, as seek+rotation+transfer",
            format!("{:.0}+{:.0}+{:.0}", 1e3 * seek, 1e3 * rotation, 1e3 * transfer),
        ),
        Verdict::figure("reads+writes a second", format!("{reads:.0}+{writes:.0}")),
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
        let of_live = |percent| (self.bytes(self.full) / COPIES * percent / 100.0) as usize / nodes;
        let cache_bytes = of_live(self.cache_percent);
        let Geometry { disk_bytes, extent_bytes, .. } = self.geometry();
        let mut options = format!(
            "--nodes {nodes} --disks {disks} --disk-size {disk_bytes} --cache-size {cache_bytes}"
        );
        // Or else disks with no timing are taken for flash, and aged in the layout for flash.
        options += " --set storage.rotational=true";
        if self.flash_percent > 0.0 {
            options += &format!(" --flash-cache-size {}", of_live(self.flash_percent));
        }
        if self.flash_log_percent > 0.0 {
            let mib = (disk_bytes as f64 * self.flash_log_percent / 100.0) as u64 >> 20;
            options += &format!(" --flash-log-size {mib}MiB");
        }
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
}
