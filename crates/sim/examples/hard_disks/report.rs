//! What clients saw in one phase, and where the disks' time went.

use std::collections::BTreeMap;
use std::time::Duration;

use cairn_sim::cluster::World;
use cairn_sim::cluster::machinery::executor;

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

/// The counters of the nodes that run, at one moment.
pub struct Reading {
    at: Duration,
    /// Each is a mean over the disks.
    rates: Vec<(&'static str, f64)>,
    pub events: BTreeMap<&'static str, u64>,
    state: String,
}

impl Reading {
    pub fn of(world: &World) -> Self {
        let machines = world.machines().into_iter().filter(|machine| machine.host().is_some());
        let (mut usages, mut stats, mut events) = (Vec::new(), Vec::new(), BTreeMap::new());
        for machine in machines {
            usages.extend(machine.drives().iter().map(|drive| drive.usage()));
            stats.extend(machine.replicas().iter().map(|replica| replica.store.stats()));
            for (name, _, count) in machine.host().expect("it runs").node().counters() {
                *events.entry(name).or_default() += count;
            }
        }
        let ms = |part: fn(&cairn_disk::Usage) -> Duration| {
            usages.iter().map(part).sum::<Duration>().as_secs_f64() * 1e3 / usages.len() as f64
        };
        let mean = |part: fn(&cairn_store::Stats) -> u64| {
            stats.iter().map(part).sum::<u64>() as f64 / stats.len() as f64
        };
        let rates = vec![
            ("ms seeking", ms(|usage| usage.total().time.seek)),
            ("ms turning", ms(|usage| usage.total().time.rotation)),
            ("ms transferring", ms(|usage| usage.total().time.transfer)),
            ("reads", mean(|stats| stats.io.reads)),
            ("MB read", mean(|stats| stats.io.read_bytes) / 1e6),
            ("MB put", mean(|stats| stats.put_bytes) / 1e6),
            ("MB gained", mean(|stats| stats.live_bytes) / 1e6),
            ("MB reclaimed", mean(|stats| stats.moved_bytes) / 1e6),
        ];
        let percent = |bytes: f64| 100.0 * bytes / world.layout.geometry.disk_bytes as f64;
        let state = format!(
            "{:.1}% full (most {:.1}%), {:.0} free extents (least {}), {} partitions moving",
            percent(mean(|stats| stats.live_bytes)),
            percent(stats.iter().map(|stats| stats.live_bytes).max().unwrap_or(0) as f64),
            mean(|stats| stats.free_extents.into()),
            stats.iter().map(|stats| stats.free_extents).min().unwrap_or(0),
            world.map().moving().count(),
        );
        Self { at: executor::now(), rates, events, state }
    }
}

pub fn print(latencies: Latencies, before: &Reading, after: &Reading) {
    let Latencies {
        first_bytes,
        puts,
        large_gets,
        large_puts,
        served,
        refusals,
        failures,
        by_second,
    } = latencies;
    let p99s = |kind: usize| by_second.values().map(move |it| percentile(&it[kind], 99));
    let [worst_get, worst_put] = [0, 1].map(|kind| p99s(kind).max().unwrap_or(0));
    let (gets, puts) = (percentiles(first_bytes), percentiles(puts));
    println!("  p50/p99 ms: first byte {gets}, put {puts}; worst second {worst_get}, {worst_put}");
    let (gets, puts) = (percentiles(large_gets), percentiles(large_puts));
    println!("  over 1 MiB: whole get {gets}, put {puts}");
    let failed: u64 = failures.values().sum();
    println!("  {served} requests served, {refusals} refused as overload, {failed} failed");
    failures.iter().for_each(|(cause, count)| println!("    {count}: {cause}"));
    let seconds = (after.at - before.at).as_secs_f64();
    let rates = after.rates.iter().zip(&before.rates);
    let rates =
        rates.map(|((name, now), (_, then))| format!("{:.1} {name}", (now - then) / seconds));
    println!("  a disk's second: {}", rates.collect::<Vec<_>>().join(", "));
    let events = after.events.iter().filter(|(name, count)| **count > before.events[*name]);
    let events = events.map(|(name, count)| format!("; {} {name}", count - before.events[name]));
    println!("  {}{}", after.state, events.collect::<String>());
}

fn percentiles(times: Vec<Duration>) -> String {
    format!("{}/{}", percentile(&times, 50), percentile(&times, 99))
}

fn percentile(times: &[Duration], percent: usize) -> u128 {
    let mut times = times.to_vec();
    times.sort_unstable();
    times.get(times.len() * percent / 100).map_or(0, Duration::as_millis)
}
