//! The main job through S3 at a chosen fill and rate: on platter, or on the `hdd` profile.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cairn_store::Geometry;

use super::Verdict;
use super::hard_disks::{self, MEAN_OBJECT_BYTES, PEAK, sum};
use super::platter::Platters;
use super::rig::{Cluster, Rig};
use super::ssd::COPIES;

/// How many times in a run the free room is noted.
const SAMPLES: u32 = 5;
const SECONDS_A_YEAR: f64 = 365.0 * 24.0 * 3600.0;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "For platter and hdd-model")]
pub struct Setting {
    /// Operations a second a disk.
    #[arg(long, default_value_t = PEAK)]
    rate: usize,
    /// How much of the disks is live.
    #[arg(long, value_name = "PERCENT", default_value_t = 85, value_parser = clap::value_parser!(u8).range(1..100))]
    full: u8,
    // Off by default, as full disks do worse with it: simulated scale models kept the latency
    // limits at 35 operations a second with it, and at 70 without. Turn it on to measure drives
    // that are run so. See `journal/a-drives-mechanics.md`.
    /// The drives' own.
    #[arg(long, default_value = "off", value_parser = ["on", "off"])]
    write_cache: String,
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Of each node.
    #[arg(long, default_value_t = 2)]
    disks: usize,
    /// The disks are kept in `--aged-dir`.
    #[arg(long, default_value_t = 4)]
    disk_gib: u64,
    // Off by default, for the room that it takes. Turn it on to measure full disks: in simulation
    // such models kept the latency limits at 70 operations a second, and disks of 4 GiB at 50. See
    // `journal/a-drives-mechanics.md`.
    /// Use scale models of 16 TB disks, which take 18 GiB each.
    #[arg(long, conflicts_with = "disk_gib")]
    like_16tb: bool,
    /// First replace objects for this long, with no timing.
    #[arg(long, default_value_t = 30)]
    age_seconds: u64,
    /// How long to measure, after 20 s of warming up.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    // Off by default, as a large disk is nearly always being scrubbed. Turn it on to see what that
    // costs, which was little: at 70 operations a second the p99 of gets and puts was 39 and 79 ms
    // without the scrub, and 42 and 81 with it. See `journal/a-drives-mechanics.md`.
    /// Do not scrub meanwhile.
    #[arg(long)]
    no_scrub: bool,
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
    let cluster = rig.cluster_in_memory(&setting.dev_options(), &by_node)?;
    let mut verdicts = setting.age(&cluster)?;
    platters.start_timing()?;
    verdicts.extend(setting.measure(&cluster, |period| watch(&platters, period))?);
    Ok(verdicts)
}

pub fn on_the_model(rig: &Rig) -> Result<Vec<Verdict>> {
    let setting = &rig.setting;
    let mut cluster = rig.cluster_in_memory(&setting.dev_options(), &[])?;
    let mut verdicts = setting.age(&cluster)?;
    let profile = if setting.write_cache == "on" { "hdd" } else { "hdd-write-through" };
    cluster.reopen(&format!("--disk-profile {profile}"))?;
    let shape = (setting.nodes, setting.disks);
    let watch = |period| Ok(vec![hard_disks::watch(&cluster, shape, period)?]);
    verdicts.extend(setting.measure(&cluster, watch)?);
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
        Verdict::at_most("TB a year", (read + written) * SECONDS_A_YEAR / 1e12, 550.0),
        Verdict::figure("answers a second that a busy machine made late", format!("{late:.1}")),
    ])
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
    fn turnovers(&self, mb: f64) -> String {
        format!("{:.2}", COPIES * mb * 1e6 / self.bytes(100 - self.full))
    }

    fn dev_options(&self) -> String {
        let Self { nodes, disks, .. } = self;
        let cache_bytes = (self.bytes(self.full) / COPIES / 50.0) as usize / nodes;
        let Geometry { disk_bytes, extent_bytes, .. } = self.geometry();
        let mut options = format!(
            "--nodes {nodes} --disks {disks} --disk-size {disk_bytes} --cache-size {cache_bytes}"
        );
        if self.like_16tb {
            options += &format!(" --extent-size {extent_bytes}");
        }
        // One pass follows another, as on a disk that is too large to finish one in a week.
        options
            + if self.no_scrub {
                ""
            } else {
                " --set cluster.scrub_every=1s --set cluster.scrub_rate=8MiB"
            }
    }

    /// With the same seed, each load finds what the one before has left.
    fn objects(&self) -> String {
        let objects = (self.bytes(self.full) / COPIES) as usize / MEAN_OBJECT_BYTES;
        format!("--workload archive --objects {objects} --seed 1")
    }

    /// Fills the disks, replaces objects at random, and waits for any disk that fell behind.
    fn age(&self, cluster: &Cluster) -> Result<Vec<Verdict>> {
        let (mix, seconds) = match self.age_seconds {
            0 => ("1,0,0", 1),
            seconds => ("0,0,1", seconds),
        };
        let churn = cluster.measure(&format!(
            "{} --mix {mix} --popularity uniform --warmup 0s --duration {seconds}s",
            self.objects()
        ))?;
        let deadline = Instant::now() + Duration::from_secs(120);
        while !cluster.is_whole(0)? {
            ensure!(
                Instant::now() < deadline,
                "not whole after ageing; a small disk may have filled up"
            );
            sleep(Duration::from_millis(200));
        }
        let mb = churn.figure("/megabytes_written_per_second") * seconds as f64;
        Ok(vec![Verdict::figure("turnovers of the spare room beforehand", self.turnovers(mb))])
    }

    fn measure(
        &self,
        cluster: &Cluster,
        watch: impl FnOnce(Duration) -> Result<Vec<Verdict>>,
    ) -> Result<Vec<Verdict>> {
        let Self { rate, full, write_cache, seconds, load_options, .. } = self;
        let load = cluster.load(&format!(
            "{} --filled --rate {} --warmup 20s --duration {seconds}s {load_options}",
            self.objects(),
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

        let percents = |metric, unit_bytes: u32| {
            let bytes = |metrics: &String| sum(metrics, metric, "") * f64::from(unit_bytes);
            let percent = |metrics| format!("{:.1}", bytes(metrics) / self.bytes(1));
            samples.iter().map(percent).collect::<Vec<_>>().join(", ")
        };
        let put_mb = report.figure("/megabytes_written_per_second") * period.as_secs_f64();
        let [at_first, at_last] =
            [0, SAMPLES].map(|nth| sum(&samples[nth as usize], "disk_moved_bytes", ""));
        let moved = (at_last - at_first) / (COPIES * put_mb * 1e6);
        let mut verdicts = vec![
            report.no_failures(),
            report.within_limits().of(&format!("at {rate}, {full}% full, cache {write_cache}")),
            Verdict::figure("bytes moved for each byte put", format!("{moved:.2}")),
            Verdict::figure("turnovers of the spare room", self.turnovers(put_mb)),
            Verdict::figure("% live over them", percents("disk_live_bytes", 1)),
            Verdict::figure(
                "% free over them",
                percents("disk_free_extents", self.geometry().extent_bytes),
            ),
        ];
        verdicts.extend(time?);
        Ok(verdicts)
    }
}
