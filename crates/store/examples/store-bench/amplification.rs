//! Bytes written to the disk for each byte put, when object bodies take 85% of it.

use std::ops::Range;

use anyhow::Result;
use cairn_store::{Config, Policy};

use crate::simulated::SimulatedHdd;
use crate::workload::{GIB, KIB, Population, Skew, format};

/// Its extents have 4 MiB, of which a hundredth is 41 KiB.
pub const DISK_BYTES: u64 = 4 * GIB;
pub const LIVE_BYTES: u64 = DISK_BYTES * 85 / 100;
pub const OBJECT_BYTES: Range<u64> = 20 * KIB..40 * KIB;
const THUMBNAIL_BYTES: Range<u64> = 4 * KIB..32 * KIB;

/// Cold data takes several turnovers to sort itself out, so those do not count.
pub const AGEING_TURNOVERS: u64 = 6;
const MEASURED_TURNOVERS: u64 = 3;

pub fn run() -> Result<()> {
    println!("Bytes written per byte put: 4 GiB, 85% live, index and log records included");
    for sizes in [OBJECT_BYTES, THUMBNAIL_BYTES] {
        compare_policies(|policy, skew| measure(policy, skew, sizes.clone()))?;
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

fn measure(policy: Policy, skew: Skew, sizes: Range<u64>) -> Result<String> {
    let disk = SimulatedHdd::new(DISK_BYTES);
    disk.block_on(async {
        let store = format(disk.clone(), Config { policy, ..Config::default() }).await?;
        let mut population = Population::fill(&store, LIVE_BYTES, sizes.clone(), skew).await?;
        population.turn_over(&store, AGEING_TURNOVERS).await?;
        let before = store.stats();
        population.turn_over(&store, MEASURED_TURNOVERS).await?;
        let after = store.stats();
        let per_byte_put = |bytes| bytes as f64 / (after.put_bytes - before.put_bytes) as f64;
        Ok(format!(
            "{} to {} KiB: {:.2}, of which {:.2} moved",
            sizes.start / KIB,
            sizes.end / KIB,
            per_byte_put(after.io.written_bytes - before.io.written_bytes),
            per_byte_put(after.moved_bytes - before.moved_bytes),
        ))
    })
}
