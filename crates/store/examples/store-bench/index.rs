//! Millions of objects: the index's memory, the time to restart, and a cache that is too small.

use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use cairn_disk::{Options, Profile};
use cairn_store::{Config, Handle, Key};
use futures::executor::block_on;
use indicatif::ProgressBar;
use rand::Rng;

use crate::workload::{GIB, KIB, MIB, closed_loop, format, get, put, reopen, rng};

const RESIDENT_OBJECTS: u64 = 5_000_000;
const TINY_BYTES: u64 = 16;
/// Sparse, and of the size that gives the extents of a real disk.
const OPTIONS: Options = Options {
    create_bytes: Some(128 * GIB),
    faults: false,
    profile: Profile::Native,
    interface: cairn_disk::Interface::Auto,
};
/// An object takes 67 in the index.
const SMALL_CACHE_BYTES_PER_OBJECT: u64 = 7;
const SAMPLES: u64 = 100_000;

pub fn resident(path: &Path) -> Result<()> {
    println!("5 million objects with keys of 40 bytes, after an unclean stop");
    block_on(async {
        let store = format(cairn_disk::open(path, &OPTIONS)?, Config::default()).await?;
        load(&store, RESIDENT_OBJECTS).await?;
        let bytes = store.stats().index_memory_bytes as f64 / RESIDENT_OBJECTS as f64;
        println!("  while loading, by the store's count: {bytes:.1} bytes an object");
        anyhow::Ok(())
    })?;
    for (round, flags) in (2..).zip([&[][..], &[], &[], &["--hdd"]]) {
        block_on(crash_with_a_long_log(path, round))?;
        let mut restart = Command::new(std::env::current_exe()?);
        restart.arg("--dir").arg(path.parent().context("a path has a folder")?);
        ensure!(restart.arg("restart").arg(path).args(flags).status()?.success(), "no restart");
    }
    Ok(())
}

/// Stops just short of a checkpoint on both counts, index updates and bytes of log.
async fn crash_with_a_long_log(path: &Path, counter: u64) -> Result<()> {
    let config = Config::default();
    let store = reopen(cairn_disk::open(path, &OPTIONS)?, config.clone()).await?;
    let objects = config.memtable_bytes / 100;
    let size_bytes = config.checkpoint_bytes / objects - KIB / 4;
    closed_loop(0..objects, 1000, |object| put(&store, object, counter, size_bytes)).await?;
    ensure!(store.stats().checkpoints == 1, "a checkpoint has shortened the log");
    Ok(())
}

pub fn restart(path: &Path, hdd: bool) -> Result<()> {
    let options = Options { profile: if hdd { Profile::Hdd } else { Profile::Native }, ..OPTIONS };
    block_on(async {
        let (started, memory_before) = (Instant::now(), resident_bytes()?);
        let store = reopen(cairn_disk::open(path, &options)?, Config::default()).await?;
        get(&store, RESIDENT_OBJECTS / 2).await?;
        put(&store, RESIDENT_OBJECTS, 1, TINY_BYTES).await?;
        print!("  {:?}: a get and a put served in {:.2?}", options.profile, started.elapsed());
        audit(&store).await?;
        println!(
            ", all resident in {:.1?}; {:.1} bytes an object, {:.1} with all else in the process",
            started.elapsed(),
            store.stats().index_memory_bytes as f64 / RESIDENT_OBJECTS as f64,
            (resident_bytes()? - memory_before) as f64 / RESIDENT_OBJECTS as f64
        );
        Ok(())
    })
}

pub fn huge(path: &Path, objects: u64) -> Result<()> {
    let index_cache_bytes = objects * SMALL_CACHE_BYTES_PER_OBJECT;
    println!("{objects} objects with an index cache of {} MiB", index_cache_bytes / MIB);
    let config = Config { index_cache_bytes, ..Config::default() };
    block_on(async {
        let store = format(cairn_disk::open(path, &OPTIONS)?, config.clone()).await?;
        load(&store, objects).await?;
        drop(store);

        let started = Instant::now();
        let store = reopen(cairn_disk::open(path, &OPTIONS)?, config).await?;
        get(&store, 0).await?;
        println!("  serving {:.2?} after an unclean stop", started.elapsed());
        audit(&store).await?;

        let mut rng = rng(3);
        sample(&store, "gets", |_| get(&store, rng.random_range(0..objects))).await?;
        sample(&store, "new puts", |nth| put(&store, objects + nth, 1, TINY_BYTES)).await?;
        sample(&store, "overwrites", |_| put(&store, rng.random_range(0..objects), 2, 32)).await?;
        ensure!(count_by_scan(&store).await? == objects + SAMPLES, "a scan lost count");
        let stats = store.stats();
        println!(
            "  a scan and an audit agree; the index has {} MiB on disk and {} MiB in memory",
            stats.index_bytes / MIB,
            stats.index_memory_bytes / MIB
        );
        Ok(())
    })
}

async fn load(store: &Handle, objects: u64) -> Result<()> {
    let started = Instant::now();
    let progress = ProgressBar::new(objects);
    closed_loop(0..objects, 4096, |object| {
        progress.inc(1);
        put(store, object, 1, TINY_BYTES)
    })
    .await?;
    progress.finish_and_clear();
    let stats = store.stats();
    println!(
        "  loaded at {:.0} puts/s, writing {} bytes for each; {} runs",
        objects as f64 / started.elapsed().as_secs_f64(),
        stats.io.written_bytes / objects,
        stats.index_runs
    );
    Ok(())
}

async fn sample<F: Future<Output = Result<()>>>(
    store: &Handle,
    name: &str,
    operation: impl FnMut(u64) -> F,
) -> Result<()> {
    let (started, reads_before) = (Instant::now(), store.stats().io.reads);
    closed_loop(0..SAMPLES, 64, operation).await?;
    println!(
        "  {name}: {:.0} a second, {:.2} reads each",
        SAMPLES as f64 / started.elapsed().as_secs_f64(),
        (store.stats().io.reads - reads_before) as f64 / SAMPLES as f64
    );
    Ok(())
}

/// This also reads every leaf, and so fills the cache.
async fn audit(store: &Handle) -> Result<()> {
    let problems = store.audit().await?;
    ensure!(problems.is_empty(), "{problems:?}");
    Ok(())
}

async fn count_by_scan(store: &Handle) -> Result<u64> {
    let (mut count, mut next) = (0, Some(Key::new()));
    while let Some(start) = next {
        let page = store.scan(start, None, 4096).await?;
        (count, next) = (count + page.entries.len() as u64, page.next);
    }
    Ok(count)
}

fn resident_bytes() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
    Ok(kib.context("the kernel does not report RssAnon")?.trim().parse::<u64>()? * KIB)
}
