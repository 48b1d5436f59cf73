//! What clients saw in one phase, what garbage collection cost, and where the disks' time went.

use std::collections::BTreeMap;
use std::time::Duration;

use cairn_disk::Usage;
use cairn_sim::cluster::World;
use cairn_sim::cluster::machinery::executor;
use cairn_store::Stats;

/// For the 99th percentile of a get's first byte, and of a put of up to 1 MiB.
const LIMITS_MS: (u128, u128) = (50, 100);

#[derive(Default)]
pub struct Latencies {
    pub first_bytes: Vec<Duration>,
    pub puts: Vec<Duration>,
    pub large_gets: Vec<Duration>,
    pub large_puts: Vec<Duration>,
    pub served: u64,
    pub refusals: u64,
    /// By cause.
    pub failures: BTreeMap<String, u64>,
    /// First bytes and puts again, by the second in which they were asked for.
    pub by_second: BTreeMap<u64, [Vec<Duration>; 2]>,
}

impl Latencies {
    pub fn print(&self) {
        let Self { first_bytes, puts, large_gets, large_puts, served, refusals, .. } = self;
        let failed: u64 = self.failures.values().sum();
        let is_met = percentile(first_bytes, 99) < LIMITS_MS.0
            && percentile(puts, 99) < LIMITS_MS.1
            && refusals + failed == 0;
        let verdict = if is_met { "within the limits" } else { "MISSED" };
        let large = format!("{} gets and {} puts over 1 MiB", large_gets.len(), large_puts.len());
        let [gets, puts, large_gets, large_puts] = [first_bytes, puts, large_gets, large_puts]
            .map(|times| format!("{}/{}", percentile(times, 50), percentile(times, 99)));
        println!("  {verdict}; p50/p99 ms: first byte {gets}, put {puts}");
        println!("  worst second {}; worst 30 s {}", self.worst(1), self.worst(30));
        println!("  over 1 MiB: get {large_gets}, put {large_puts}");
        println!("  {served} requests served, {refusals} refused as overload, {failed} failed");
        println!("  among the served: {large}");
        self.failures.iter().for_each(|(cause, count)| println!("    {count}: {cause}"));
    }

    /// The highest p99 of first bytes, and of puts, in any one stretch of so many `seconds`.
    fn worst(&self, seconds: usize) -> String {
        let all = Vec::from_iter(self.by_second.values());
        let [get, put] = [0, 1].map(|kind: usize| {
            let p99 = |stretch: &[&[Vec<Duration>; 2]]| {
                percentile(&Vec::from_iter(stretch.iter().flat_map(|it| it[kind].clone())), 99)
            };
            all.chunks_exact(seconds).map(p99).max().unwrap_or(0)
        });
        format!("{get}, {put}")
    }
}

fn percentile(times: &[Duration], percent: usize) -> u128 {
    let mut times = times.to_vec();
    times.sort_unstable();
    times.get(times.len() * percent / 100).map_or(0, Duration::as_millis)
}

/// The counters of the nodes that run, at one moment.
pub struct Reading {
    at: Duration,
    /// By node and slot.
    usages: BTreeMap<(u32, usize), Usage>,
    stores: Vec<Stats>,
    pub events: BTreeMap<&'static str, u64>,
}

impl Reading {
    pub fn of(world: &World) -> Self {
        let (mut usages, mut stores, mut events) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        for machine in world.machines() {
            let Some(host) = machine.host() else { continue };
            let drives = machine.drives().into_iter().enumerate();
            usages.extend(drives.map(|(slot, drive)| ((machine.id.0, slot), drive.usage())));
            stores.extend(machine.replicas().iter().map(|replica| replica.store.stats()));
            for (name, _, count) in host.node().counters() {
                *events.entry(name).or_default() += count;
            }
        }
        Self { at: executor::now(), usages, stores, events }
    }

    fn mean(&self, part: impl Fn(&Stats) -> u64) -> f64 {
        self.stores.iter().map(part).sum::<u64>() as f64 / self.stores.len() as f64
    }
}

/// Prints what the disks did from the first of `readings` to the last. Shares are of `disk_bytes`.
pub fn print_disks(world: &World, disk_bytes: u64, readings: &[Reading]) {
    let [before, .., after] = readings else { return };
    let gained = |part: fn(&Stats) -> u64| after.mean(part) - before.mean(part);
    let percent = |bytes: f64| 100.0 * bytes / disk_bytes as f64;
    let (put_bytes, live_bytes) = (gained(|it| it.put_bytes), after.mean(|it| it.live_bytes));
    let fullest = after.stores.iter().map(|it| it.live_bytes).max().unwrap_or(0);
    println!(
        "  {:.1}% full (most {:.1}%); for each byte put, {:.2} moved and {:.2} written in all",
        percent(live_bytes),
        percent(fullest as f64),
        gained(|it| it.moved_bytes) / put_bytes,
        gained(|it| it.io.written_bytes) / put_bytes,
    );
    if after.mean(|it| it.flash.extents.into()) > 0.0 {
        let backlogs = readings.iter().flat_map(|it| &it.stores).map(|it| it.flash.backlog_percent);
        println!(
            "  log on flash: {:.2} moved to the platter for each byte put; backlog of up to {}%; \
             {:.1} spills a disk",
            gained(|it| it.flash.moved_bytes) / put_bytes,
            backlogs.max().unwrap_or(0),
            gained(|it| it.flash.spills),
        );
    }
    let extent_bytes = u64::from(world.layout.geometry.extent_bytes);
    let free = |reading: &Reading| reading.mean(|it| u64::from(it.free_extents) * extent_bytes);
    let free: Vec<_> = readings.iter().map(|it| format!("{:.1}", percent(free(it)))).collect();
    let turnovers = put_bytes / (disk_bytes as f64 - live_bytes);
    println!("  % free over {turnovers:.1} turnovers of the spare room: {}", free.join(" "));
    println!(
        "  {:.1}% in split extents, {:.1}% in holes; {:.0} large bodies a disk went to the log",
        percent(after.mean(|it| u64::from(it.split_extents) * extent_bytes)),
        percent(after.mean(|it| it.hole_bytes)),
        gained(|it| it.bodies_sent_to_log),
    );

    // A node that has come back meanwhile has started its counts again, and is left out.
    let throughout = |disk| readings.iter().all(|reading| reading.usages.contains_key(disk));
    let disks: Vec<_> = after.usages.keys().filter(|&disk| throughout(disk)).collect();
    let usage: Usage = disks.iter().map(|it| after.usages[it].since(&before.usages[it])).sum();
    println!("{}", usage.table((after.at - before.at) * disks.len() as u32));

    let events = after.events.iter().filter(|(name, count)| **count > before.events[*name]);
    let events = events.map(|(name, count)| format!("; {} {name}", count - before.events[name]));
    println!(
        "  {:.0} checkpoints and {:.0} compactions a disk; {} partitions moving{}",
        gained(|it| it.checkpoints),
        gained(|it| it.compactions),
        world.map().moving().count(),
        events.collect::<String>()
    );
}
