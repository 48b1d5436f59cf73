//! The daily pass over the buckets that have lifecycle rules.
//!
//! One member of each partition searches its own index for what is due (`search.rs`). That only
//! proposes: a claim decides (`coordinator/versions/expire.rs`). So two disks that both take a
//! partition for theirs only waste work, and a pass that is cut short needs no record.

mod cursor;
mod search;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Bucket, BucketId, Day, LifecycleRevision, Map};
use futures::future::join_all;
use xxhash_rust::xxh3::xxh3_64;

use self::search::Search;
use super::Maintenance;
use crate::coordinator::Proposal;
use crate::jobs::{Blocker, Job};
use crate::message::Refusal;
use crate::node::calendar::{LEAP_WARNING, TrustedTime};
use crate::{Error, Instant, key};

/// How often a disk looks whether a pass is due, and how often one that has failed is repeated.
const LOOKS_PER_DAY: u32 = 100;
const RETRIES_PER_DAY: u32 = 24;
const LEAST_PAUSE: Duration = Duration::from_millis(100);

/// About so many versions are expired at once. They are of one partition, or of few, so their claims
/// share the flushes of its members.
const BATCH_WRITES: usize = 256;
/// After each batch, a disk rests for so many times as long as that took, up to a limit. So it slows
/// down when the members are busy. `journal/expiring-objects.md` has the measurements.
const REST_FACTOR: u32 = 7;
const LONGEST_REST: Duration = Duration::from_secs(4);

/// Which rules a job applies. Tags are not in the index, so a search for them takes a read of the disk
/// for each version, and must not hold up the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Filters {
    WithoutTags,
    WithTags,
}

/// When each bucket's next pass is due, unless its rules or the length of a day change first.
type Schedule = BTreeMap<BucketId, (LifecycleRevision, Day, Instant)>;

impl Maintenance {
    pub(super) async fn keep_expiring(&self, filters: Filters) {
        let (node, disk, Day(day)) =
            (&self.node, self.replica.disk, self.node.config.lifecycle_day);
        let name = if filters == Filters::WithTags { "lifecycle-by-tag" } else { "lifecycle" };
        let pause = LEAST_PAUSE.max(day / LOOKS_PER_DAY);
        let (mut job, mut schedule) = (None, Schedule::new());
        // The disks of a node that has just started must not all begin at once.
        let offset = xxh3_64(&disk.0.to_le_bytes()) as f64 / u64::MAX as f64;
        node.env.runtime.sleep(pause.mul_f64(offset)).await;
        loop {
            node.env.runtime.sleep(pause).await;
            if !node.map().buckets().any(|it| filters.rules_of(it).next().is_some()) {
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
                job.fail("no other node tells the time");
                continue;
            };
            Box::pin(self.make_passes(job, filters, now, &mut schedule)).await;
            if now.is_held_back() {
                job.fail(LEAP_WARNING);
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

    /// Makes the passes that are due.
    async fn make_passes(
        &self,
        job: &Job,
        filters: Filters,
        now: TrustedTime,
        schedule: &mut Schedule,
    ) {
        if self.confirm_rules().await.is_err() {
            return job.fail("most nodes must first confirm the rules");
        }
        let (began, day) = (self.node.now(), now.day());
        let midnight = began + now.until_midnight();
        let map = self.node.map();
        schedule.retain(|&id, (rules, by, due)| {
            map.lifecycle_revision(id) == Some(*rules) && *by == day && began < *due
        });
        for bucket in map.buckets().filter(|it| filters.rules_of(it).next().is_some()) {
            let rules = map.lifecycle_revision(bucket.id);
            let Some(rules) = rules.filter(|_| !schedule.contains_key(&bucket.id)) else {
                continue;
            };
            let search = Search::new(self, (bucket, rules), filters, now);
            let outcome = self.pass(job, search).await;
            job.set_left(0);
            let due = match outcome {
                Ok(()) => midnight,
                Err(error) => {
                    job.fail(format_args!(
                        "not all that is due in {} has expired: {error}",
                        bucket.name
                    ));
                    midnight.min(self.node.now() + day.0 / RETRIES_PER_DAY)
                }
            };
            schedule.insert(bucket.id, (rules, day, due));
        }
    }

    /// A name that fails does not keep the others from expiring.
    async fn pass(&self, job: &Job, mut search: Search<'_>) -> Result<(), Error> {
        let (node, mut outcome) = (&self.node, Ok(()));
        while !search.is_over() {
            job.set_left(1);
            let found = job.in_background(&node.cpu_throttle, &node.counters, search.gather());
            let proposals = job.wait(Blocker::Index, found).await?;
            job.set_left(proposals.iter().map(Proposal::writes).sum());
            for batch in batches(&node.map(), proposals) {
                if !search.has_its_rules() {
                    break;
                }
                let began = node.now();
                let names = batch.chunk_by(|one, other| one.null == other.null);
                let expired = join_all(names.map(|it| self.expire_in_turn(job, it)));
                outcome =
                    job.wait(Blocker::Peers, expired).await.into_iter().fold(outcome, Result::and);
                let longest = LONGEST_REST.min(node.config.lifecycle_day.0 / RETRIES_PER_DAY);
                let rest = node.env.runtime.sleep(longest.min((node.now() - began) * REST_FACTOR));
                job.wait(Blocker::ExpiryRate, rest).await;
            }
        }
        outcome.and(search.outcome)
    }

    /// Those of one name. The last may be for its marker, which must wait for the others.
    async fn expire_in_turn(&self, job: &Job, proposals: &[Proposal]) -> Result<(), Error> {
        for proposal in proposals {
            job.advance(Box::pin(self.coordinator.expire(proposal)).await?);
        }
        Ok(())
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

/// By partition. Those of one name keep their order.
fn batches(map: &Map, mut proposals: Vec<Proposal>) -> Vec<Vec<Proposal>> {
    proposals.sort_by_cached_key(|it| key::partition(map, &it.null));
    let (mut batches, mut writes) = (Vec::<Vec<_>>::new(), 0);
    for proposal in proposals {
        writes += proposal.writes();
        match batches.last_mut().filter(|_| writes <= BATCH_WRITES) {
            Some(batch) => batch.push(proposal),
            None => {
                writes = proposal.writes();
                batches.push(vec![proposal]);
            }
        }
    }
    batches
}
