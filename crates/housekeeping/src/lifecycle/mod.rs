//! The daily pass over the buckets that have lifecycle rules.
//!
//! One member of each partition searches its own index for what is due (`search.rs`). That only
//! proposes: a claim decides (`coordinator/versions/expire.rs`). So two disks that both take a
//! partition for theirs only waste work, and a pass that is cut short needs no record.

mod covers;
mod cursor;
mod passes;
mod search;
mod unsent;

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Bucket, Day};
use xxhash_rust::xxh3::xxh3_64;

use self::passes::Passes;
use super::Housekeeping;
use crate::message::Refusal;

/// How often a disk looks whether a pass is due, if it has none under way.
const LOOKS_PER_DAY: u32 = 100;
const LEAST_PAUSE: Duration = Duration::from_millis(100);

/// Which rules a job applies. Tags are not in the index, so a search for them takes a read of the disk
/// for each version, and must not hold up the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Filters {
    WithoutTags,
    WithTags,
}

impl Housekeeping {
    pub(super) async fn keep_expiring(&self, filters: Filters) {
        let (node, disk, Day(day)) =
            (&self.node, self.replica.disk, self.node.config.lifecycle_day);
        let name = if filters == Filters::WithTags { "lifecycle-by-tag" } else { "lifecycle" };
        let pause = LEAST_PAUSE.max(day / LOOKS_PER_DAY);
        let (mut job, mut passes) = (None, Passes::new(self, filters));
        let mut is_idle = true;
        // The disks of a node that has just started must not all begin at once.
        let offset = xxh3_64(&disk.0.to_le_bytes()) as f64 / u64::MAX as f64;
        node.env.runtime.sleep(pause.mul_f64(offset)).await;
        loop {
            if std::mem::replace(&mut is_idle, true) {
                node.env.runtime.sleep(pause).await;
            }
            let has_rules = node.map().buckets().any(|it| filters.rules_of(it).next().is_some());
            if !has_rules && passes.are_over() {
                continue;
            }
            let job = job.get_or_insert_with(|| {
                if day < Day::REAL.0 {
                    tracing::warn!(
                        "`cluster.lifecycle_day` is {day:?}; if most nodes have that, {disk} \
                         expires objects early"
                    );
                }
                node.disk_job(name, disk, "versions")
            });
            let Ok(now) = Box::pin(node.trusted_time()).await else {
                job.fail("too few other nodes tell the time");
                continue;
            };
            if Box::pin(self.confirm_rules()).await.is_ok() {
                passes.add_those_due(now);
                let has_work = !passes.are_over();
                // The last step may run over.
                Box::pin(passes.work(job, pause / 2)).await;
                is_idle = passes.are_over();
                if has_work && is_idle {
                    Box::pin(self.drop_spent_covers()).await.ok();
                }
            } else {
                job.fail("most nodes must first confirm the rules");
            }
            if let Some(problem) = node.time_problem() {
                job.fail(problem);
            } else if now.day().0 != day {
                job.fail(
                    "`cluster.lifecycle_day` is ignored, as other nodes do not confirm it; give all \
                     nodes the same, and run `cairn admin raise-level` after an upgrade",
                );
            }
        }
    }

    /// A map that was restored may have rules which the disks know to have been removed.
    pub(super) async fn confirm_rules(&self) -> Result<(), Refusal> {
        if self.guard.must_confirm_catalog() { self.guard.confirm_catalog().await } else { Ok(()) }
    }
}

impl Filters {
    fn rules_of(self, bucket: &Arc<Bucket>) -> impl Iterator<Item = &cairn_map::LifecycleRule> {
        let rules = bucket.settings.lifecycle.in_force();
        rules.filter(move |it| {
            it.filter.tags.is_empty() == (self == Self::WithoutTags)
                && (it.current.is_some() || it.noncurrent.is_some())
        })
    }
}
