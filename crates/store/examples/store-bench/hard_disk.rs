//! What clients would see on a hard disk, in an open loop.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::Result;
use cairn_disk::Device;
use cairn_store::{Config, Handle, Policy};
use futures::future::Either;
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;

use crate::amplification::{AGEING_TURNOVERS, LIVE_PERCENT, OBJECT_BYTES, compare_policies};
use crate::simulated::SimulatedDisk;
use crate::subject::Subject;
use crate::workload::{KIB, Population, Skew, closed_loop, get, rng};

/// Requests a second, as Poisson arrivals.
#[derive(Clone, Copy)]
struct Load {
    gets: f64,
    puts: f64,
    seconds: f64,
}

pub fn run(subject: Subject) -> Result<()> {
    println!("Commits: hdd profile, 10% full, 4 to 32 KiB");
    commits(subject)?;
    println!("Garbage collection policies: hdd profile, aged at 85% live, 20 to 40 KiB");
    compare_policies(|policy, skew| gc(subject, policy, skew))
}

fn commits(subject: Subject) -> Result<()> {
    let disk = subject.disk(subject.hard_disk());
    disk.block_on(async {
        let store = subject.format(&disk, Config::default()).await?;
        let mut population =
            Population::fill(&store, subject.bytes(10), 4 * KIB..32 * KIB, Skew::Uniform).await?;
        for (gets, puts) in [(0.0, 1.0), (25.0, 17.0), (50.0, 33.0), (75.0, 50.0), (100.0, 67.0)] {
            let load = Load { gets, puts, seconds: 300.0 };
            println!("    {}", offer(&disk, &store, &mut population, load).await?);
        }
        for clients in [1, 64] {
            let (started, puts) = (disk.now(), 200 * clients);
            closed_loop(0..puts, clients as usize, |_| population.overwrite(&store)).await?;
            let rate = puts as f64 / (disk.now() - started).as_secs_f64();
            println!("    {clients} in flight: {rate:.0} puts/s");
        }
        Ok(())
    })
}

fn gc(subject: Subject, policy: Policy, skew: Skew) -> Result<String> {
    let disk = subject.disk(subject.hard_disk());
    disk.block_on(async {
        let store = subject.format(&disk, Config { policy, ..Config::default() }).await?;
        let mut population =
            Population::fill(&store, subject.bytes(LIVE_PERCENT), OBJECT_BYTES, skew).await?;
        population.turn_over(&store, AGEING_TURNOVERS).await?;
        let started = disk.now();
        population.turn_over(&store, 1).await?;
        let rate = population.objects as f64 / (disk.now() - started).as_secs_f64();
        let mut report = format!("32 in flight: {rate:.0} puts/s");
        for (gets, puts) in [(25.0, 17.0), (50.0, 33.0)] {
            let load = Load { gets, puts, seconds: 1800.0 };
            report += &format!("\n    {}", offer(&disk, &store, &mut population, load).await?);
        }
        Ok(report)
    })
}

async fn offer(
    disk: &SimulatedDisk,
    store: &Handle,
    population: &mut Population,
    Load { gets, puts, seconds }: Load,
) -> Result<String> {
    let (started, before, mut rng) = (disk.now(), disk.usage(), rng(2));
    let (get_times, put_times) = (RefCell::default(), RefCell::default());
    let mut due = started;
    let arrivals = (0..((gets + puts) * seconds) as u64).map(|_| {
        due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / (gets + puts));
        if rng.random_bool(gets / (gets + puts)) {
            (due, Either::Left(get(store, population.any())), &get_times)
        } else {
            (due, Either::Right(population.overwrite(store)), &put_times)
        }
    });
    let arrived = stream::iter(arrivals).then(async |arrival| {
        disk.sleep_until(arrival.0).await;
        anyhow::Ok(arrival)
    });
    let served = arrived.try_for_each_concurrent(None, async |(due, request, times)| {
        request.await?;
        Vec::push(&mut times.borrow_mut(), disk.now() - due);
        Ok(())
    });
    served.await?;
    Ok(format!(
        "{gets:3} gets/s {}, {puts:2} puts/s {}\n{}",
        percentiles(get_times.take()),
        percentiles(put_times.take()),
        disk.usage().since(&before).table(disk.now() - started)
    ))
}

pub fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let at = |percent| times.get(times.len() * percent / 100).map_or(0, Duration::as_millis);
    format!("p50 {:3} p99 {:4} ms", at(50), at(99))
}
