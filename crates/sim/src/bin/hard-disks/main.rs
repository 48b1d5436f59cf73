//! A cluster of hard disks under an open loop, in simulated time: the shipped code with its default
//! settings, on the model of the `hdd` profile. Computing takes no time here, and a busy machine
//! cannot disturb the figures.
//!
//! `cargo run --release --bin hard-disks -- --workload archive --full 10 --phase 142x30`

mod clones;
mod load;
mod report;

use std::rc::Rc;
use std::time::Duration;

use cairn_bench::Workload;
use cairn_cluster::{Config, Upkeep};
use cairn_disk::Faults;
use cairn_map::{
    Day, DiskId, Expiration, Lifecycle, LifecycleRule, NodeId, NoncurrentExpiration, Setting,
    Versioning,
};
use cairn_sim::cluster::machinery::{Timing, executor};
use cairn_sim::cluster::{Crash, Layout, Machine, NEVER, World};
use cairn_sim::{Run, Violation};
use cairn_store::{Geometry, Placement};
use clap::Parser;
use futures::future::join;
use rand::SeedableRng;

use self::clones::Clones;
use self::load::{Load, Random};
use self::report::Reading;

/// Every read and write allocates, and the system's allocator would map fresh pages for each.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COPIES: u64 = 3;
/// How many times in a phase the free room is noted.
const SAMPLES: u32 = 10;

// The options that are off by default each stage an experiment: a fault, ageing, compactions, no
// scrub, a write cache, or scale models. They are off so that a plain run is a healthy cluster, and
// are given to measure what they stage. Three have a recorded effect, on disks that are 85% full
// (`journal/a-drives-mechanics.md`). Scale models kept the latency limits at 70 operations a
// second, and disks of 4 GiB at 50. With the write cache on, the scale models kept them only at 35.
// Without the scrub, the p99 of gets and puts at 70 fell from 42 and 81 ms to 39 and 79. No gain
// was measured for the others. `journal/expiring-objects.md` has what a trash bin costs.
/// Runs a cluster of hard disks under an open loop, in simulated time.
#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 3)]
    nodes: u32,
    /// Of each node
    #[arg(long, default_value_t = 4)]
    disks: usize,
    #[arg(long, default_value_t = 4)]
    disk_gib: u64,
    /// Use scale models of 16 TB disks, which have 16 GiB
    #[arg(long, conflicts_with = "disk_gib")]
    like_16tb: bool,
    /// Another size of extent than the disks would get
    #[arg(long)]
    extent_mib: Option<u32>,
    /// The drives' own
    #[arg(long, default_value = "off", value_parser = ["on", "off"])]
    write_cache: String,
    /// Store as many objects as fill this much of the disks
    #[arg(long, value_name = "PERCENT", conflicts_with = "objects")]
    full: Option<u64>,
    /// Do not scrub. Otherwise one pass follows another, as it does on a large disk
    #[arg(long)]
    no_scrub: bool,
    /// Write large bodies to the log, and not to small extents, to measure what those gain
    #[arg(long)]
    bodies_in_log: bool,
    /// Use the lowest free extent, and no band, likewise
    #[arg(long)]
    no_band: bool,
    /// Compact each disk's whole index this often, beside the compactions that fall due
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    compact_every_seconds: Option<u64>,
    /// All caches together, as a share of the live bytes, each object counted once
    #[arg(long, default_value_t = 2.0)]
    cache_percent: f64,
    /// The same for the caches on flash
    #[arg(long, default_value_t = 0.0)]
    flash_percent: f64,
    /// Keep each disk's log in so many extents on flash. Ten are 1% of a disk of 4 or 8 GiB
    #[arg(long, value_name = "EXTENTS", default_value_t = 0)]
    flash_log: u32,
    /// First replace this share of the objects, as fast as the disks allow
    #[arg(long, default_value_t = 0)]
    age_percent: u64,
    /// Or as many as write over the spare room this many times. At 85% full, 3 is enough
    #[arg(long, conflicts_with = "age_percent")]
    age_turnovers: Option<f64>,
    /// Operations a second a disk, and for how long. Each phase is reported by itself
    #[arg(long = "phase", value_name = "RATExSECONDS", value_parser = phase, required = true)]
    phases: Vec<(u32, u64)>,
    /// Take each phase's rate for a number of clients a disk, which wait for their answers
    #[arg(long, conflicts_with = "cloned")]
    closed_loop: bool,
    /// Kill the last node, which has no clients, as this phase begins. The first is 1
    #[arg(long, value_name = "PHASE")]
    kill_in: Option<usize>,
    /// Pause it instead
    #[arg(long, value_name = "PHASE")]
    pause_in: Option<usize>,
    /// Or make one of its disks 100 times slower
    #[arg(long, value_name = "PHASE")]
    slow_in: Option<usize>,
    /// Or let one of its disks fail for good
    #[arg(long, value_name = "PHASE")]
    fail_in: Option<usize>,
    /// Fill and age only that disk, and copy its image to the others, where all are too many to fill
    #[arg(long, requires_all = ["fail_in", "full"])]
    cloned: bool,
    /// Give up a put that fails, as `cairn bench` does. Otherwise a later put has its size
    #[arg(long)]
    no_retries: bool,
    /// Restart every node before this phase, which empties the caches
    #[arg(long, value_name = "PHASE")]
    restart_before: Option<usize>,
    /// End a kill, a pause or slowness as this phase begins
    #[arg(long, value_name = "PHASE")]
    mend_in: Option<usize>,
    /// How long a silent disk is waited for before it is rebuilt
    #[arg(long, default_value_t = Upkeep::default().rebuild_after.as_secs())]
    rebuild_after_seconds: u64,
    /// After the ageing, enable versioning and empty the trash after a day of this length
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    trash_day_seconds: Option<u64>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    workload: Workload,
}

impl Args {
    /// The size against which a disk's fill is measured.
    fn disk_bytes(&self) -> u64 {
        if self.like_16tb { Geometry::SCALE_MODEL_BYTES } else { self.disk_gib << 30 }
    }

    /// What the disks could hold, each object counted once.
    fn room_bytes(&self) -> u64 {
        self.used_disks() * self.disk_bytes() / COPIES
    }

    /// How many disks' worth of objects and requests the clients have.
    fn used_disks(&self) -> u64 {
        if self.cloned { COPIES } else { u64::from(self.nodes) * self.disks as u64 }
    }

    /// The share of the objects that is replaced before the first phase.
    fn age(&self, live_bytes: u64) -> f64 {
        let spare = self.room_bytes() as f64 / live_bytes as f64 - 1.0;
        self.age_turnovers.map_or(self.age_percent as f64 / 100.0, |turnovers| turnovers * spare)
    }
}

fn phase(text: &str) -> Result<(u32, u64), &'static str> {
    let parse = |(rate, seconds): (&str, &str)| rate.parse().ok().zip(seconds.parse().ok());
    text.split_once('x').and_then(parse).ok_or("give a rate and seconds, such as 142x30")
}

fn main() {
    let args = Args::parse();
    executor::run(Run::quiet(args.seed), run(args)).expect("every answer is right");
}

async fn run(mut args: Args) -> Result<(), Violation> {
    let random = &mut Random::seed_from_u64(args.seed);
    let wanted_bytes = args.full.map(|percent| args.room_bytes() * percent / 100);
    let mut sizes = load::first_sizes(&args.workload, wanted_bytes, random);
    let live_bytes = sizes.iter().sum();
    args.workload.objects = sizes.len() as u64;
    let world = World::found(layout(&args, live_bytes)).await?;
    let doors = args.nodes - u32::from(args.kill_in.or(args.pause_in).or(args.slow_in).is_some());
    let load = Rc::new(Load::new(world.clone(), &args.workload, doors));
    let clones = args.cloned.then(|| {
        Clones::new(world.clone(), victims(&args, &world)[0], args.workload.sampler(), sizes.len())
    });
    if let Some(clones) = &clones {
        clones.fill(&mut sizes, args.age(live_bytes), random).await;
        load.adopt(clones.names.clone(), sizes);
        clones.rate.set(args.phases[0].0);
        executor::spawn(clones.clone().keep_loading(Random::from_rng(random)));
    } else {
        load.fill(sizes).await;
        load.age((args.workload.objects as f64 * args.age(live_bytes)) as u64, random).await;
    }
    // Filling at full speed leaves some disks behind.
    if let Err(Violation(trouble)) = world.until_whole().await {
        println!("not whole: {trouble}");
    }
    if let Some(seconds) = args.compact_every_seconds {
        executor::spawn(keep_compacting(world.clone(), Duration::from_secs(seconds)));
    }
    if args.trash_day_seconds.is_some() {
        keep_a_trash_bin(&world).await;
    }
    for nth in 1.. {
        if nth > args.phases.len() {
            let Some(more) = fork_variants() else { break };
            let objects = args.workload.objects;
            args = Args::parse_from(std::env::args().chain(more));
            args.workload.objects = objects;
            load.sampler.replace(args.workload.sampler());
        }
        let (rate, seconds) = args.phases[nth - 1];
        load.retries.set(!args.no_retries);
        if args.restart_before == Some(nth) {
            restart(&world).await?;
        }
        strike(&args, &world, nth);
        let duration = Duration::from_secs(seconds);
        let total = u64::from(rate) * args.used_disks();
        clones.iter().for_each(|clones| clones.rate.set(rate));
        let requests = async {
            match args.closed_loop {
                true => load.loop_closed(total, duration, random).await,
                false => load.offer(total as f64, duration, random).await,
            }
        };
        let ((), readings) = join(requests, watch(&world, duration)).await;
        let unit = if args.closed_loop { "clients" } else { "operations a second" };
        println!("{rate} {unit} a disk for {seconds} s");
        load.take_latencies().print();
        report::print_disks(&world, args.disk_bytes(), &readings);
        clones.iter().for_each(|clones| clones.print_disks());
    }
    Ok(())
}

/// Each line of the file `VARIANTS` is a report's path, switches, and further options.
#[expect(unsafe_code, reason = "an experiment")]
fn fork_variants() -> Option<Vec<String>> {
    use std::io::BufRead;
    use std::os::fd::IntoRawFd;
    let path = std::env::var("VARIANTS").ok()?;
    // SAFETY: there is one thread, and the descriptors are this process's own.
    unsafe {
        std::env::remove_var("VARIANTS");
        let mut running = 0;
        for line in std::io::BufReader::new(std::fs::File::open(path).ok()?).lines() {
            let mut words = line.ok()?.split_whitespace().map(String::from).collect::<Vec<_>>().into_iter();
            let (report, knobs) = words.next().zip(words.next())?;
            if running >= cairn_disk::knob!("jobs", 1) {
                libc::wait(std::ptr::null_mut());
                running -= 1;
            }
            running += 1;
            if libc::fork() == 0 {
                let file = std::fs::File::create(report).ok()?.into_raw_fd();
                libc::dup2(file, 1);
                libc::dup2(file, 2);
                cairn_disk::knobs::set(&knobs);
                return Some(words.collect());
            }
        }
        while libc::wait(std::ptr::null_mut()) > 0 {}
        libc::_exit(0);
    }
}

async fn restart(world: &Rc<World>) -> Result<(), Violation> {
    for machine in world.machines() {
        machine.crash(Crash::Process);
        machine.start();
        world.until_whole().await?;
    }
    Ok(())
}

async fn keep_a_trash_bin(world: &World) {
    let noncurrent = Some(NoncurrentExpiration { days: 1, newer_versions: 0 });
    let rule = LifecycleRule {
        current: Some(Expiration::LoneMarkers(true)),
        noncurrent,
        ..Default::default()
    };
    let (bucket, machine) = (world.bucket.id, world.machine(NodeId(1)));
    for setting in
        [Setting::Versioning(Versioning::Enabled), Setting::Lifecycle(Lifecycle([rule].into()))]
    {
        let set =
            machine.perform(async move |host| host.coordinator().configure(bucket, setting).await);
        assert_eq!(set.await, Some(Ok(())));
    }
}

async fn watch(world: &World, duration: Duration) -> Vec<Reading> {
    let mut readings = vec![Reading::of(world)];
    for _ in 0..SAMPLES {
        executor::sleep(duration / SAMPLES).await;
        readings.push(Reading::of(world));
    }
    readings
}

async fn keep_compacting(world: Rc<World>, every: Duration) {
    loop {
        executor::sleep(every).await;
        for machine in world.machines() {
            machine.replicas().iter().for_each(|replica| replica.store.compact());
        }
    }
}

/// Begins or ends the fault, if phase `nth` is the one for that.
fn strike(args: &Args, world: &Rc<World>, nth: usize) {
    let (machine, now) = (world.machine(NodeId(args.nodes)), Some(nth));
    if args.kill_in == now {
        machine.crash(Crash::Process);
        executor::spawn(time_the_rebuild(world.clone(), victims(args, world)));
    } else if args.fail_in == now {
        machine.drives()[0].disk().set_faults(Faults { failed: true, ..Faults::default() });
        executor::spawn(time_the_rebuild(world.clone(), victims(args, world)[..1].to_vec()));
    } else if args.slow_in == now {
        machine.drives()[0].set_slowdown(100);
    } else if args.pause_in == now {
        machine.life().expect("it runs").process.pause();
    } else if args.mend_in == now {
        machine.drives()[0].set_slowdown(1);
        machine.life().inspect(|life| life.process.resume());
        machine.start();
    }
}

/// The disks of the last node.
fn victims(args: &Args, world: &World) -> Vec<DiskId> {
    let map = world.map();
    let at = |slot| map.disk_at(NodeId(args.nodes), &Machine::path(slot)).map(|disk| disk.id);
    (0..args.disks).filter_map(at).collect()
}

/// From the first move until the `lost` disks have no seat left. It says nothing if the run ends
/// before that.
async fn time_the_rebuild(world: Rc<World>, lost: Vec<DiskId>) {
    const STEP: Duration = Duration::from_millis(50);
    let is_seated =
        |&disk: &DiskId| world.map().disk(disk).is_some_and(|it| !it.partitions.is_empty());
    while world.map().moving().next().is_none() {
        executor::sleep(STEP).await;
    }
    let copied_mb = || Reading::of(&world).events["copied_bytes"] as f64 / 1e6;
    let (before_mb, mut progress) = (copied_mb(), Vec::new());
    while lost.iter().any(is_seated) {
        executor::sleep(STEP).await;
        progress.push(copied_mb() - before_mb);
    }
    let all_mb = copied_mb() - before_mb;
    let seconds_until =
        |share| STEP.as_secs_f64() * progress.partition_point(|&mb| mb <= share * all_mb) as f64;
    let (seconds, middle) = (seconds_until(1.0), seconds_until(0.9) - seconds_until(0.1));
    let (rate, middle_rate) = (all_mb / seconds, 0.8 * all_mb / middle);
    println!(
        "rebuilt {all_mb:.0} MB in {seconds:.2} s: {rate:.0} MB/s, \
         and {middle_rate:.0} without the first and last tenth"
    );
}

fn layout(args: &Args, live_bytes: u64) -> Layout {
    let share = |percent: f64| (live_bytes as f64 * percent / 100.0 / f64::from(args.nodes)) as u64;
    let mut geometry = match args.like_16tb {
        true => Geometry::scale_model(),
        false => Geometry::new(args.disk_bytes(), None),
    };
    geometry.extent_bytes = args.extent_mib.map_or(geometry.extent_bytes, |mib| mib << 20);
    let mut layout = Layout {
        drives: args.disks,
        geometry,
        timing: if args.write_cache == "on" { Timing::Hdd } else { Timing::HddWriteThrough },
        flash_bytes: share(args.flash_percent),
        config: Config { cache_bytes: share(args.cache_percent), ..Config::default() },
        upkeep: Upkeep {
            first_nodes: args.nodes as usize,
            rebuild_after: Duration::from_secs(args.rebuild_after_seconds),
            scrub_every: if args.no_scrub || args.cloned { NEVER } else { Duration::from_secs(1) },
            first_scrub_after: NEVER,
            scrub_bytes_per_second: Some(8 << 20),
            ..Upkeep::default()
        },
        ..Layout::plain(args.nodes)
    };
    layout.keep_logs_on_flash(args.flash_log);
    // The default is for a node of twelve disks.
    layout.config.flash_write_bytes_per_second = layout.config.flash_write_bytes_per_second * args.disks as u64 / 12;
    layout.weather.delay = Duration::from_micros(400);
    // Clones are opened just before they are measured.
    layout.store.rotational = args.cloned;
    if let Some(seconds) = args.trash_day_seconds {
        layout.config.lifecycle_day = Day(Duration::from_secs(seconds));
    }
    if args.bodies_in_log {
        layout.store.bodies.placement = Placement::Log;
    }
    layout.store.band_percent.take_if(|_| args.no_band);
    layout
}
