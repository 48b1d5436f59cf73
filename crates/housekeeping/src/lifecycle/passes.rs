//! The passes that a disk has under way, and whose turn it is.
//!
//! A pass that falls due gets a short first turn between two batches of another. If that does not
//! finish it, it queues for full turns. So no rule waits for another bucket's pass, and only one pass
//! at a time holds more than a batch in memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Bucket, BucketId, Day, LifecycleRevision, Map};
use futures::future::join_all;

use super::Filters;
use super::search::{Search, Turn};
use crate::Housekeeping;
use crate::coordinator::Proposal;
use crate::jobs::{Blocker, Job};
use crate::node::calendar::TrustedTime;
use crate::{Error, Instant, key};

/// How often a pass that has failed is repeated.
const RETRIES_PER_DAY: u32 = 24;

/// About so many versions are expired at once. They are of one partition, or of few, so their claims
/// share the flushes of its members.
const BATCH_WRITES: usize = 256;
/// After each batch, a disk rests for so many times as long as that took, up to a limit. So it slows
/// down when the members are busy. `journal/expiring-objects.md` has the measurements.
const REST_FACTOR: u32 = 7;
const LONGEST_REST: Duration = Duration::from_secs(4);

const FIRST_TURN: Turn = Turn { versions: BATCH_WRITES, time: Duration::from_secs(1) };
/// Enough to fill batches once they are sorted by partition.
const FULL_TURN: Turn = Turn { versions: 16_384, time: Duration::from_secs(60) };

pub struct Passes<'a> {
    disk: &'a Housekeeping,
    filters: Filters,
    /// When each bucket's next pass is due, unless its rules or the length of a day change first.
    /// `None` until the present one is over.
    schedule: BTreeMap<BucketId, (LifecycleRevision, Day, Option<Instant>)>,
    /// Those that have had no turn. The latest goes first, so that a new rule overtakes all of midnight's.
    due: Vec<(Arc<Bucket>, Plan)>,
    /// The first has its turn, of which `batches` are left.
    queue: VecDeque<Pass<'a>>,
    batches: VecDeque<Vec<Proposal>>,
    /// Whether the present step may be a first turn.
    is_for_new_pass: bool,
}

/// What a pass goes by.
#[derive(Clone, Copy)]
struct Plan {
    bucket: BucketId,
    rules: LifecycleRevision,
    now: TrustedTime,
    midnight: Instant,
}

struct Pass<'a> {
    plan: Plan,
    search: Search<'a>,
}

impl<'a> Passes<'a> {
    pub fn new(disk: &'a Housekeeping, filters: Filters) -> Self {
        let (schedule, due, queue, batches) = Default::default();
        Self { disk, filters, schedule, due, queue, batches, is_for_new_pass: false }
    }

    pub fn are_over(&self) -> bool {
        self.due.is_empty() && self.queue.is_empty()
    }

    pub fn add_those_due(&mut self, now: TrustedTime) {
        let (map, began, day) = (self.disk.node.map(), self.disk.node.now(), now.day());
        self.schedule.retain(|&id, (rules, by, due)| {
            map.lifecycle_revision(id) == Some(*rules)
                && *by == day
                && due.is_none_or(|due| began < due)
        });
        let midnight = began + now.until_midnight();
        for bucket in map.buckets().filter(|it| self.filters.rules_of(it).next().is_some()) {
            if let Some(rules) = map.lifecycle_revision(bucket.id)
                && !self.schedule.contains_key(&bucket.id)
            {
                self.schedule.insert(bucket.id, (rules, day, None));
                self.due.push((bucket.clone(), Plan { bucket: bucket.id, rules, now, midnight }));
            }
        }
    }

    /// Takes steps until all passes are over, or `time` is.
    pub async fn work(&mut self, job: &Job, time: Duration) {
        let (disk, end) = (self.disk, self.disk.node.now() + time);
        while disk.node.now() < end {
            // By turns, or somebody who keeps changing rules could hold up all long passes.
            self.is_for_new_pass = !self.is_for_new_pass || self.queue.is_empty();
            let pass = if let Some((bucket, plan)) = self.due.pop_if(|_| self.is_for_new_pass) {
                let mut search = Search::new(disk, (&bucket, plan.rules), self.filters, plan.now);
                for batch in disk.gather(job, &mut search, FIRST_TURN).await {
                    disk.expire_batch(job, &mut search, &batch).await;
                }
                Pass { plan, search }
            } else if let Some(mut pass) = self.queue.pop_front() {
                match self.batches.iter().flatten().map(Proposal::writes).sum() {
                    0 => self.batches = disk.gather(job, &mut pass.search, FULL_TURN).await.into(),
                    writes => job.set_left(writes),
                }
                if let Some(batch) = self.batches.pop_front() {
                    disk.expire_batch(job, &mut pass.search, &batch).await;
                }
                if !self.batches.is_empty() {
                    self.queue.push_front(pass);
                    continue;
                }
                pass
            } else {
                return;
            };
            self.end_turn(job, pass);
        }
    }

    fn end_turn(&mut self, job: &Job, mut pass: Pass<'a>) {
        if !pass.search.is_over() {
            pass.search.set_aside();
            return self.queue.push_back(pass);
        }
        let (node, Plan { bucket, rules, now, midnight: mut next }) = (&self.disk.node, pass.plan);
        job.set_left(0);
        if let Err(error) = pass.search.outcome
            && let Some(bucket) = node.map().bucket(bucket)
        {
            let why: &dyn std::fmt::Display = if pass.search.awaits_a_second_site {
                &"its second site lacks some"
            } else {
                &error
            };
            job.fail(format_args!("not all that is due in {} has expired: {why}", bucket.name));
            next = next.min(node.now() + now.day().0 / RETRIES_PER_DAY);
        }
        let entry = self.schedule.get_mut(&bucket);
        if let Some((.., due)) = entry.filter(|it| (it.0, it.1) == (rules, now.day())) {
            *due = Some(next);
        }
    }
}

impl Housekeeping {
    async fn gather(&self, job: &Job, search: &mut Search<'_>, turn: Turn) -> Vec<Vec<Proposal>> {
        if search.is_over() {
            return Vec::new();
        }
        let node = &self.node;
        job.set_left(1);
        let found = job.in_background(&node.cpu_throttle, &node.counters, search.gather(turn));
        let proposals = job.wait(Blocker::Index, found).await;
        job.set_left(proposals.iter().map(Proposal::writes).sum());
        batches(&node.map(), proposals)
    }

    /// A name that fails does not keep the others from expiring.
    async fn expire_batch(&self, job: &Job, search: &mut Search<'_>, batch: &[Proposal]) {
        if !search.has_its_rules() {
            return;
        }
        let unsent = job.wait(Blocker::Peers, Box::pin(self.unsent(batch))).await;
        if !unsent.is_empty() {
            tracing::debug!(path = "expiry-awaits-the-second-site", "{unsent:?}");
            search.outcome = Err(Error::Unavailable);
            search.awaits_a_second_site = true;
        }
        let (node, began) = (&self.node, self.node.now());
        let names = batch.chunk_by(|one, other| one.null == other.null);
        let names = names.filter(|it| !unsent.contains(&it[0].null));
        let expired = join_all(names.map(|it| self.expire_in_turn(job, it)));
        search.outcome =
            job.wait(Blocker::Peers, expired).await.into_iter().fold(search.outcome, Result::and);
        let longest = LONGEST_REST.min(node.config.lifecycle_day.0 / RETRIES_PER_DAY);
        let rest = node.env.runtime.sleep(longest.min((node.now() - began) * REST_FACTOR));
        job.wait(Blocker::ExpiryRate, rest).await;
    }

    /// Those of one name. The last may be for its marker, which must wait for the others.
    async fn expire_in_turn(&self, job: &Job, proposals: &[Proposal]) -> Result<(), Error> {
        for proposal in proposals {
            job.advance(Box::pin(self.expire(proposal)).await?);
        }
        Ok(())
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
