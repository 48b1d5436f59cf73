//! The main job: `archive` on hard disks, with caches that hold 2% of the live bytes.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Error, Result};
use rustix::process::Signal;

use super::Verdict;
use super::rig::{Cluster, Load, Rig};
use super::ssd::COPIES;

/// Operations a second a disk.
pub const PEAK: usize = 142;
const BEYOND_PEAK: usize = 200;
const USUAL: usize = 70;

const DISK_BYTES: usize = 4 << 30;
const EXTENT_BYTES: usize = DISK_BYTES / 1024;
pub const MEAN_OBJECT_BYTES: usize = 227_700;
/// Of every 256 operations, 40 are puts.
pub const PUT_BYTES_PER_OPERATION: f64 = MEAN_OBJECT_BYTES as f64 * 40.0 / 256.0;

const HARD: &str = "--disk-profile hdd";
/// Lets one load find what another has left.
const AGED_OBJECTS: &str = "--seed 1";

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
    let time = hall.watch(3, 4 * CALM)?;
    let report = load.finish()?;
    Ok(vec![report.no_failures(), report.within_limits(), time])
}

pub fn killed_node(rig: &Rig) -> Result<Vec<Verdict>> {
    let hall = Hall::start(rig, (24, 1), 10, "")?;
    let load = hall.offer(PEAK, 23, "--warmup 20s --duration 40s")?;
    sleep(CALM);
    hall.cluster.signal(23, Signal::KILL)?;
    let time = hall.watch(23, 3 * CALM)?;
    let report = load.finish()?;
    Ok(vec![report.no_failures(), report.within_limits(), time])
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

/// The usual load until clients have written over twice the room that is left, and a burst.
pub fn full(rig: &Rig) -> Result<Vec<Verdict>> {
    const USUAL_SECONDS: usize = 150;
    const BURST_SECONDS: usize = 60;
    let (hall, age) = Hall::aged(rig, (3, 4), 85)?;
    let disks = hall.nodes * hall.disks_per_node;
    let (seconds, peak) = (USUAL_SECONDS + BURST_SECONDS, PEAK * disks);
    let burst = format!("--burst {peak} --burst-duration {BURST_SECONDS}s");
    let options = format!("{AGED_OBJECTS} --filled --warmup 60s --duration {seconds}s {burst}");
    let load = hall.offer(USUAL, 3, &options)?;
    let at_first = hall.room()?;
    let usual_time = hall.watch(3, Duration::from_secs(USUAL_SECONDS as u64))?;
    let before_burst = hall.room()?;
    let burst_time = hall.watch(3, Duration::from_secs(BURST_SECONDS as u64))?;
    let rooms = [at_first, before_burst, hall.room()?];
    let report = load.finish()?;

    let at_each = |figure: fn(&Room) -> String| rooms.each_ref().map(figure).join(", ");
    let live = at_each(|it| format!("{:.1} ({:.1})", percent(it.live), percent(it.fullest)));
    let free = at_each(|it| format!("{:.0} ({:.0})", it.free / 1e6, it.least_free / 1e6));
    // Free extents alone would rise and fall with the luck of the sizes.
    let lag_bytes = at_first.free + at_first.live - before_burst.free - before_burst.live;
    let put_bytes = COPIES * PUT_BYTES_PER_OPERATION * (USUAL * USUAL_SECONDS) as f64;
    let reclaimed = 100.0 * (1.0 - lag_bytes / put_bytes);
    Ok(vec![
        age,
        Verdict::figure("% live at first, before the burst and after (fullest disk)", live),
        Verdict::figure("MB free on a disk at those times (least)", free),
        report.no_failures(),
        report.within_limits_in(0..USUAL_SECONDS).of("at 70"),
        Verdict::at_least("room reclaimed, % of what was put", reclaimed, 95.0).of("at 70"),
        usual_time.of("at 70"),
        report.within_limits_in(USUAL_SECONDS..seconds).of("in the burst"),
        burst_time.of("in the burst"),
    ])
}

/// In bytes: of the mean disk, and of the worst.
#[derive(Clone, Copy)]
struct Room {
    live: f64,
    fullest: f64,
    free: f64,
    least_free: f64,
}

fn percent(bytes: f64) -> f64 {
    100.0 * bytes / DISK_BYTES as f64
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
        Self::at_any_speed(rig, shape, percent, &format!("{HARD} {options}"))
    }

    /// Objects are replaced at random until extents are as mixed as they get. That would take hard
    /// disks a quarter of an hour, so they get their timing only afterwards.
    fn aged(rig: &'a Rig, shape: (usize, usize), percent: usize) -> Result<(Self, Verdict)> {
        const SECONDS: f64 = 60.0;
        let mut hall = Self::at_any_speed(rig, shape, percent, "")?;
        let churn = hall.cluster.measure(&format!(
            "--workload archive --objects {} {AGED_OBJECTS} --mix 0,0,1 --popularity uniform \
             --warmup 0s --duration {SECONDS}s",
            hall.objects
        ))?;
        hall.cluster.reopen(HARD)?;
        drop(rig.ageing.take());
        let times = format!("{:.1}", churn.rate() * SECONDS / hall.objects as f64);
        Ok((hall, Verdict::figure("times that an object was replaced beforehand", times)))
    }

    fn at_any_speed(
        rig: &'a Rig,
        shape: (usize, usize),
        percent: usize,
        options: &str,
    ) -> Result<Self> {
        let (nodes, disks_per_node) = shape;
        let live_bytes = nodes * disks_per_node * DISK_BYTES / 100 * percent / 3;
        let cluster = rig.cluster(&format!(
            "--nodes {nodes} --disks {disks_per_node} --disk-size {DISK_BYTES} \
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

    /// Says where the time of the first `nodes` goes for a `period`.
    fn watch(&self, nodes: usize, period: Duration) -> Result<Verdict> {
        watch(&self.cluster, (nodes, self.disks_per_node), period)
    }

    fn room(&self) -> Result<Room> {
        let metrics = self.scrape(self.nodes)?;
        let live = || values(&metrics, "disk_live_bytes", "");
        let free = || values(&metrics, "disk_free_extents", "").map(|it| it * EXTENT_BYTES as f64);
        let disks = (self.nodes * self.disks_per_node) as f64;
        Ok(Room {
            live: live().sum::<f64>() / disks,
            fullest: live().fold(0.0, f64::max),
            free: free().sum::<f64>() / disks,
            least_free: free().fold(f64::INFINITY, f64::min),
        })
    }

    fn scrape(&self, nodes: usize) -> Result<String> {
        self.cluster.scraper(nodes)?()
    }
}

/// Says where the time of disks on the `hdd` profile goes for a `period`.
pub fn watch(cluster: &Cluster, shape: (usize, usize), period: Duration) -> Result<Verdict> {
    let (nodes, disks_per_node) = shape;
    let scrape = cluster.scraper(nodes)?;
    let (before, began) = (scrape()?, Instant::now());
    sleep(period);
    let after = scrape()?;
    let disk_seconds = began.elapsed().as_secs_f64() * (nodes * disks_per_node) as f64;
    let rate = |name, labels: String| {
        (sum(&after, name, &labels) - sum(&before, name, &labels)) / disk_seconds
    };
    let spent = |activity: &&str| {
        let parts = ["seek", "rotation", "transfer"].map(|doing| {
            1e3 * rate("disk_busy_seconds", format!(r#""{activity}",doing="{doing}""#))
        });
        format!("{activity} {:.0}+{:.0}+{:.0}", parts[0], parts[1], parts[2])
    };
    let activities = ["get", "commit", "gc", "scrub", "index", "repair"];
    Ok(Verdict::figure(
        "ms of a disk's second, as seek+rotation+transfer",
        activities.iter().map(spent).collect::<Vec<_>>().join(", "),
    ))
}

pub fn sum(metrics: &str, name: &str, labels: &str) -> f64 {
    values(metrics, name, labels).sum()
}

pub fn values(metrics: &str, name: &str, labels: &str) -> impl Iterator<Item = f64> {
    let name = format!("cairn_{name}");
    let lines =
        metrics.lines().filter(move |line| line.starts_with(&name) && line.contains(labels));
    lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok())
}
