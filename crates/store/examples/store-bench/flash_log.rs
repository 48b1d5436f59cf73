//! One full and aged hard disk under its share of a cluster's load, with the log on flash or not.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result};
use cairn_disk::{Device, Priority, Profile};
use cairn_store::{Bodies, Config, Geometry, Handle, Span, Stats};
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;

use crate::hard_disk::percentiles;
use crate::simulated::SimulatedDisk;
use crate::workload::{GIB, KIB, MIB, closed_loop, format_as, key, put, rng};

/// For each operation of `archive`, a disk has so many gets and puts.
const GETS: f64 = 0.703;
const PUTS: f64 = 0.469;
const SHEDDING_PERCENT: u8 = 70;
const FULL_PERCENT: u64 = 85;
/// The disk is aged by overwriting this much of it.
const AGE_PERCENT: u64 = 60;

#[derive(Clone, clap::Args)]
pub struct Arguments {
    /// Operations a second, one phase for each.
    #[arg(long, required = true, num_args = 1..)]
    rates: Vec<f64>,
    #[arg(long, default_value_t = 100)]
    seconds: u64,
    #[arg(long, default_value_t = 8)]
    disk_gib: u64,
    /// With 0 the log is on the platter.
    #[arg(long, default_value_t = 10)]
    flash_extents: u32,
    /// Which sizes objects have.
    #[arg(long, value_enum, default_value_t = Sizes::Archive)]
    sizes: Sizes,
    /// The share of gets that a cache would answer.
    #[arg(long, default_value_t = 0.0)]
    hit_percent: f64,
    /// Bodies of more than this go to small extents.
    #[arg(long, default_value_t = Bodies::default().above_bytes / KIB)]
    bodies_above_kib: u64,
    #[arg(long, default_value_t = Bodies::default().small_extent_bytes >> 10)]
    small_extent_kib: u32,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Sizes {
    /// Those of `archive`, without its videos.
    Archive,
    /// From 32 KiB to 1 MiB.
    Medium,
}

impl Sizes {
    fn draw(self, rng: &mut impl Rng) -> u64 {
        let (least, most) = match (self, rng.random_range(0..100)) {
            (Self::Medium, _) => (32 * KIB, MIB),
            (Self::Archive, ..70) => (4 * KIB, 32 * KIB),
            (Self::Archive, ..94) => (32 * KIB, 512 * KIB),
            (Self::Archive, _) => (512 * KIB, 8 * MIB),
        };
        rng.random_range((least as f64).ln()..(most as f64).ln()).exp() as u64
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let geometry = Geometry::new(arguments.disk_gib * GIB, None);
    let disk = SimulatedDisk::new(geometry.disk_bytes, Profile::HddWriteThrough);
    disk.add_flash(geometry.flash_area_bytes(arguments.flash_extents));
    let bodies = Bodies {
        above_bytes: arguments.bodies_above_kib * KIB,
        small_extent_bytes: arguments.small_extent_kib << 10,
        ..Bodies::default()
    };
    let config = Config { rotational: true, bodies, ..Config::default() };
    disk.block_on(async {
        let store = format_as(disk.clone(), geometry, config).await?;
        store.use_flash(true).await?;
        let (mut rng, mut objects) = (rng(1), 0);
        // As a node does, it lets the flash be emptied.
        let put = async |object, counter, size_bytes| {
            while store.flash_backlog_percent() >= SHEDDING_PERCENT {
                disk.sleep_until(disk.now() + Duration::from_millis(20)).await;
            }
            put(&store, object, counter, size_bytes).await
        };
        while store.stats().used_bytes < store.capacity_bytes() / 100 * FULL_PERCENT {
            let fill = |object| put(object, 1, arguments.sizes.draw(&mut rng));
            closed_loop(objects..objects + 32, 8, fill).await?;
            objects += 32;
        }
        let age = |nth| put(rng.random_range(0..objects), 2 + nth, arguments.sizes.draw(&mut rng));
        closed_loop(0..objects * AGE_PERCENT / 100, 8, age).await?;
        // The first phase lets garbage collection catch up.
        for (nth, rate) in [arguments.rates[0] / 2.0].iter().chain(&arguments.rates).enumerate() {
            let report = offer(&disk, &store, objects, *rate, arguments).await?;
            if nth > 0 {
                println!("{report}");
            }
        }
        Ok(())
    })
}

async fn offer(
    disk: &SimulatedDisk,
    store: &Handle,
    objects: u64,
    rate: f64,
    arguments: &Arguments,
) -> Result<String> {
    let (started, usage, before) = (disk.now(), disk.usage(), store.stats());
    let (gets, puts) = (rate * GETS * (1.0 - arguments.hit_percent / 100.0), rate * PUTS);
    let [get_times, put_times, large_times] = [(); 3].map(|()| RefCell::new(Vec::new()));
    let (mut rng, mut due, mut backlog) = (rng(rate as u64), started, 0);
    let arrivals = (0..((gets + puts) * arguments.seconds as f64) as u64).map(|_| {
        let second = due.as_secs();
        due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / (gets + puts));
        let size_bytes =
            rng.random_bool(puts / (gets + puts)).then(|| arguments.sizes.draw(&mut rng));
        backlog = backlog.max(store.flash_backlog_percent());
        (due, due.as_secs() > second, rng.random_range(0..objects), size_bytes)
    });
    let arrived = stream::iter(arrivals).then(async |arrival| {
        disk.sleep_until(arrival.0).await;
        anyhow::Ok(arrival)
    });
    let served = arrived.try_for_each_concurrent(None, async |(due, ticks, object, size_bytes)| {
        if ticks {
            store.tick();
        }
        let Some(size_bytes) = size_bytes else {
            return get(store, object, || get_times.borrow_mut().push(disk.now() - due)).await;
        };
        put(store, object, due.as_micros() as u64, size_bytes).await?;
        let times = if size_bytes > MIB { &large_times } else { &put_times };
        times.borrow_mut().push(disk.now() - due);
        Ok(())
    });
    served.await?;
    let (after, elapsed) = (store.stats(), disk.now() - started);
    let gained = |count: fn(&Stats) -> u64| (count(&after) - count(&before)) as f64;
    Ok(format!(
        "{rate}: gets {}, puts {}, large puts {}\n  {:.2} bytes moved for each put, {:.2} checkpoints a \
         second, free extents {} to {} of {}, backlog up to {backlog}%, {} spills\n{}",
        percentiles(get_times.take()),
        percentiles(put_times.take()),
        percentiles(large_times.take()),
        gained(|it| it.moved_bytes) / gained(|it| it.put_bytes),
        gained(|it| it.checkpoints) / elapsed.as_secs_f64(),
        before.free_extents,
        after.free_extents,
        after.watermarks.high,
        gained(|it| it.flash.spills),
        disk.usage().since(&usage).table(elapsed),
    ))
}

/// Reads a whole object, and says when its first bytes have come.
async fn get(store: &Handle, object: u64, has_begun: impl FnOnce()) -> Result<()> {
    let reader = store.open(key(object)).await?.context("an object is missing")?;
    let read = |start, priority| {
        reader.read(Span { range: start..start + MIB, metadata: false, priority })
    };
    read(0, Priority::Foreground).await?;
    has_begun();
    let rest = (MIB..reader.stat().size_bytes()).step_by(MIB as usize);
    futures::future::try_join_all(rest.map(|start| read(start, Priority::Bulk))).await?;
    Ok(())
}
