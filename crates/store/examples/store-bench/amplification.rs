//! Bytes written to the disk for each byte put, when object bodies take 85% of it.

use std::ops::Range;

use anyhow::Result;
use cairn_disk::Profile;
use cairn_store::{Config, Fill, Policy, Stats};

use crate::subject::Subject;
use crate::workload::{IN_FLIGHT, KIB, Population, Skew, closed_loop};

pub const LIVE_PERCENT: u64 = 85;
pub const OBJECT_BYTES: Range<u64> = 20 * KIB..40 * KIB;
const THUMBNAIL_BYTES: Range<u64> = 4 * KIB..32 * KIB;

/// Cold data takes several turnovers to sort itself out, so those do not count.
pub const AGEING_TURNOVERS: u64 = 6;
const MEASURED_TURNOVERS: u64 = 3;
const PUTS_BETWEEN_SAMPLES: u64 = 1000;

pub fn run(subject: Subject) -> Result<()> {
    println!("Bytes written per byte put: 85% live, index and log records included");
    for sizes in [OBJECT_BYTES, THUMBNAIL_BYTES] {
        for profile in [Profile::Native, subject.hard_disk()] {
            println!(" {} to {} KiB, {profile:?}", sizes.start / KIB, sizes.end / KIB);
            compare_policies(|policy, skew| {
                measure(subject, profile, policy, skew, sizes.clone())
            })?;
        }
    }
    Ok(())
}

/// Prints the report for each policy and skew. They run side by side, as time is simulated.
pub fn compare_policies(report: impl Fn(Policy, Skew) -> Result<String> + Sync) -> Result<()> {
    std::thread::scope(|scope| {
        let (report, mut runs) = (&report, Vec::new());
        for skew in [Skew::Uniform, Skew::Hot] {
            for policy in [Policy::Greedy, Policy::CostBenefit] {
                let name = format!("{skew:?}, {policy:?}");
                runs.push((name, scope.spawn(move || report(policy, skew))));
            }
        }
        for (name, run) in runs {
            println!("  {name:21} {}", run.join().expect("a run does not panic")?);
        }
        Ok(())
    })
}

fn measure(
    subject: Subject,
    profile: Profile,
    policy: Policy,
    skew: Skew,
    sizes: Range<u64>,
) -> Result<String> {
    let disk = subject.disk(profile);
    disk.block_on(async {
        let store = subject.format(&disk, Config { policy, ..Config::default() }).await?;
        let mut population =
            Population::fill(&store, subject.bytes(LIVE_PERCENT), sizes, skew).await?;
        population.turn_over(&store, AGEING_TURNOVERS).await?;

        let (before, mut cells) = (store.stats(), Vec::new());
        let puts = MEASURED_TURNOVERS * population.objects;
        closed_loop(0..puts, IN_FLIGHT, |nth| {
            if nth % PUTS_BETWEEN_SAMPLES == 0 {
                cells.extend(store.extent_map(usize::MAX));
            }
            population.overwrite(&store)
        })
        .await?;
        let after = store.stats();

        let per_byte_put = |count: fn(&Stats) -> u64| {
            (count(&after) - count(&before)) as f64 / (after.put_bytes - before.put_bytes) as f64
        };
        let percent = |part: fn(&Fill) -> u8| {
            cells.iter().map(|cell| f64::from(part(cell))).sum::<f64>() / cells.len() as f64
        };
        let (all, moved) = (per_byte_put(|s| s.io.written_bytes), per_byte_put(|s| s.moved_bytes));
        let logged = per_byte_put(|stats| stats.logged_bytes);
        Ok(format!(
            "{all:.2}: {logged:.2} to the log, {moved:.2} moved, {:.2} for the index; \
             {:.1}% of the disk is index and {:.1}% is free",
            all - moved - logged,
            percent(|cell| cell.index),
            percent(|cell| cell.free),
        ))
    })
}
