//! Copying to one disk whatever one peer has that is newer.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cairn_disk::Priority;
use cairn_map::{DiskId, Map, PartitionId};
use cairn_store::{Key, Stat};
use futures::StreamExt;
use futures::future::join;
use parking_lot::Mutex;

use super::digests::{Slices, Table};
use super::source::{PAGE_ENTRIES, yield_now};
use crate::budget::Share;
use crate::counters::Event;
use crate::key;
use crate::message::Refusal;
use crate::replica::{Way, counts};
use crate::turns::Turns;
use crate::upkeep::disk::ServingDisk;
use crate::upkeep::{Answer, Host, Question};

/// Writes in flight make digests differ for a moment. A slice that agrees once is done.
const COMPARISONS: usize = 4;
/// What a disk has missed lies at the top of its source's index, however large that is. So these
/// shares of it are listed first, until the digests agree.
const SHARES: [u64; 3] = [256, 32, 4];
/// If no more than this share of the slices differ, they are given so many pauses to come to agree.
const FEW_SLICES_SHARE: usize = 4;
const PAUSES: usize = 4;
/// So many keys are gathered, and then read in the order in which they lie on the source.
const SORTED_KEYS: usize = 64 * 1024;
/// How many objects a round copies at once, from all its sources together. Those of up to half a
/// window are short.
const SHORT_AT_ONCE: usize = 192;
const LONG_AT_ONCE: usize = 12;
/// No source gets more than one share in so many, or a busy one would claim what its idle partner
/// could have given sooner.
const LEAST_SHARES: usize = 8;
/// A disk stops taking in new partitions when less than this share of it is free, as what is left
/// is needed by those that it already has.
const RESERVE_SHARE: u64 = 25;

/// What the pulls of one round share.
pub(super) struct Crew {
    /// Two sources have each key. It comes from the one whose pull gets to it first.
    turns: Turns,
    short_each: usize,
    long_each: usize,
}

impl Crew {
    pub fn of(pulls: usize) -> Self {
        let each = |all: usize| all.div_ceil(pulls.max(LEAST_SHARES));
        Self {
            turns: Turns::default(),
            short_each: each(SHORT_AT_ONCE),
            long_each: each(LONG_AT_ONCE),
        }
    }
}

/// One disk's pull from one peer, as of one map.
pub(super) struct Pull<'a> {
    pub host: &'a Host,
    pub disk: &'a ServingDisk,
    pub map: &'a Map,
    pub table: &'a Table,
    pub crew: &'a Crew,
    pub source: DiskId,
}

/// The partitions in which something could not be copied, and why.
pub(super) type Shortfalls = BTreeMap<PartitionId, Refusal>;

impl Pull<'_> {
    /// `None` if the source could not be compared.
    pub async fn run(&self, partitions: &[PartitionId]) -> Option<Shortfalls> {
        let everything = partitions.iter().map(|&id| (id, Slices::ALL)).collect();
        let mut slices = self.differences(everything).await?;
        if slices.iter().any(|(id, _)| self.table.entries(*id) > 0) {
            slices = self.take_recent(slices).await?;
        }

        let entries: u64 = partitions.iter().map(|&id| self.table.entries(id)).sum();
        let worthwhile = |share: &u64| entries / share >= self.host.upkeep.short_pass_entries;
        for share in SHARES.into_iter().filter(worthwhile) {
            slices = self.let_settle(slices, partitions.len()).await?;
            self.pass(&slices, Some(share)).await?;
            slices = self.differences(slices).await?;
        }
        if SHARES.iter().any(worthwhile) {
            slices = self.let_settle(slices, partitions.len()).await?;
        }
        self.pass(&slices, None).await
    }

    /// Under load a few slices differ only by writes that have yet to reach one side. A pass would
    /// find nothing there, and slow its source enough to have that one left behind in turn.
    async fn let_settle(
        &self,
        mut slices: Vec<(PartitionId, Slices)>,
        partitions: usize,
    ) -> Option<Vec<(PartitionId, Slices)>> {
        let few = 1..=partitions * Slices::ALL.count() / FEW_SLICES_SHARE;
        let mut pauses = self.host.upkeep.backoff();
        for _ in 0..PAUSES {
            if few.contains(&slices.iter().map(|(_, slices)| slices.count()).sum()) {
                self.host.node.env.runtime.sleep(pauses.next_delay()).await;
                slices = self.take_recent(slices).await?;
            }
        }
        Some(slices)
    }

    /// Copies the source's latest writes in `slices`, and gives those that differ even so.
    async fn take_recent(
        &self,
        slices: Vec<(PartitionId, Slices)>,
    ) -> Option<Vec<(PartitionId, Slices)>> {
        if !slices.is_empty() {
            let (disk, partition_count) = (self.source, self.table.count());
            let list = Question::ListRecent { disk, partition_count, slices: slices.clone() };
            let mut newer = Vec::new();
            self.gather(list, &mut newer).await?;
            // Whatever fails here leaves its slice different, and is tried again by a pass.
            self.copy_all(newer, &Mutex::default()).await;
        }
        self.differences(slices).await
    }

    /// Copies what a pass over the source's index, or over its newest `share`th, finds in `slices`.
    async fn pass(
        &self,
        slices: &[(PartitionId, Slices)],
        share: Option<u64>,
    ) -> Option<Shortfalls> {
        let (disk, partition_count) = (self.source, self.table.count());
        let (mut newer, shortfalls) = (Vec::new(), Mutex::default());
        let mut next = (!slices.is_empty()).then(Key::new);
        while let Some(from) = next {
            let path = if share.is_some() { "short-index-pass" } else { "index-pass" };
            tracing::debug!(path, "listing {disk} from {from:?}");
            let list =
                Question::List { disk, partition_count, slices: slices.to_vec(), share, from };
            next = self.gather(list, &mut newer).await?;
            if next.is_none() || newer.len() >= SORTED_KEYS {
                self.copy_all(std::mem::take(&mut newer), &shortfalls).await;
            }
        }
        Some(shortfalls.into_inner())
    }

    /// Adds to `newer` those of the listed entries that this disk lacks, and says where the
    /// listing goes on.
    async fn gather(&self, list: Question, newer: &mut Vec<(Key, Stat)>) -> Option<Option<Key>> {
        let Answer::Entries(entries, next) = self.ask(list).await? else { return None };
        for page in entries.chunks(PAGE_ENTRIES) {
            for (key, theirs) in page {
                if self.lacks(key, theirs).await? {
                    newer.push((key.clone(), *theirs));
                }
            }
            yield_now().await;
        }
        Some(next)
    }

    async fn ask(&self, question: Question) -> Option<Answer> {
        self.host.ask(self.map.seated(self.source).node, question).await
    }

    /// Those of the slices `left` whose digests never agree with the source's.
    async fn differences(
        &self,
        mut left: Vec<(PartitionId, Slices)>,
    ) -> Option<Vec<(PartitionId, Slices)>> {
        for _ in 0..COMPARISONS {
            if left.is_empty() {
                break;
            }
            let compare = Question::Compare {
                disk: self.source,
                under: self.map.landmark(self.map.epoch()),
                partition_count: self.table.count(),
                roots: left.iter().map(|&(id, _)| (id, self.table.root(id))).collect(),
            };
            let Answer::Differing(differing) = self.ask(compare).await? else { return None };
            let differing: BTreeMap<_, _> = differing.into_iter().collect();
            left.retain_mut(|(id, slices)| {
                differing.get(id).is_some_and(|theirs| {
                    slices.narrow(&self.table.slices(*id), theirs);
                    !slices.is_empty()
                })
            });
        }
        Some(left)
    }

    async fn lacks(&self, key: &Key, theirs: &Stat) -> Option<bool> {
        let floor = self.map.partition(self.table.partition_of(key)?)?.floor;
        if !counts(theirs, floor) || key::is_in_removed_bucket(&self.host.node.map(), key) {
            return Some(false);
        }
        let ours = self.disk.replica.store.stat(key.clone()).await.ok()?;
        Some(ours.is_none_or(|ours| ours.version < theirs.version))
    }

    /// Short objects cost a seek each unless the source is asked for their neighbours too, so many
    /// go at once, in the order in which they lie, after the tombstones that make room. Long ones
    /// go a few at a time, which shares them out by how quick each source is; and the longest
    /// first, or it would be the one that everybody waits for.
    async fn copy_all(&self, newer: Vec<(Key, Stat)>, shortfalls: &Mutex<Shortfalls>) {
        let short_bytes = self.host.node.config.window_bytes / 2;
        let (mut short, mut long): (Vec<_>, Vec<_>) =
            newer.into_iter().partition(|(_, stat)| stat.size_bytes() <= short_bytes);
        short.sort_by_key(|(_, stat)| stat.object.map(|object| object.position));
        long.sort_by_key(|(_, stat)| Reverse(stat.size_bytes()));
        let Crew { short_each, long_each, .. } = *self.crew;
        join(self.share(short, short_each, shortfalls), self.share(long, long_each, shortfalls))
            .await;
    }

    /// Keys that another pull is at are left until last, when they have nearly always arrived.
    async fn share(&self, newer: Vec<(Key, Stat)>, at_once: usize, shortfalls: &Mutex<Shortfalls>) {
        let (turns, passed_over) = (&self.crew.turns, &Mutex::new(Vec::new()));
        let unless_taken = |(key, stat): (Key, Stat)| async move {
            match turns.take(&key) {
                Some(_turn) => self.bring(&key, &stat, shortfalls).await,
                None => passed_over.lock().push((key, stat)),
            }
        };
        futures::stream::iter(newer).for_each_concurrent(at_once, unless_taken).await;
        let in_turn = |(key, stat): (Key, Stat)| async move {
            let _turn = turns.wait_for(&key).await;
            self.bring(&key, &stat, shortfalls).await;
        };
        let rest = std::mem::take(&mut *passed_over.lock());
        futures::stream::iter(rest).for_each_concurrent(at_once, in_turn).await;
    }

    /// Afterwards the disk has `stat` or better, or its partition is among the `shortfalls`.
    async fn bring(&self, key: &Key, stat: &Stat, shortfalls: &Mutex<Shortfalls>) {
        let Some(partition) = self.table.partition_of(key) else { return };
        // Once the source has stopped answering, each further key would cost a timeout.
        if shortfalls.lock().get(&partition) == Some(&Refusal::Unreachable)
            || self.lacks(key, stat).await == Some(false)
        {
            return;
        }
        if let Err(refusal) = self.copy(partition, key, stat).await
            && self.lacks(key, stat).await != Some(false)
        {
            tracing::debug!("cannot copy {key:?} from {}: {refusal:?}", self.source);
            shortfalls.lock().insert(partition, refusal);
        }
    }

    async fn copy(&self, partition: PartitionId, key: &Key, stat: &Stat) -> Result<(), Refusal> {
        let (node, replica) = (&self.host.node, &self.disk.replica);
        let size_bytes = stat.size_bytes();
        let joining = self.map.partition(partition).is_some_and(|it| it.is_joined_by(replica.disk));
        let _room = (joining && size_bytes > 0).then(|| self.claim_room(size_bytes)).transpose()?;
        replica.pace_copy(node, Way::In, size_bytes.min(node.config.window_bytes)).await;
        let held_kib = size_bytes.min(2 * node.config.window_bytes).div_ceil(1024) as u32;
        let _memory = self.host.copy_kib.acquire_many(held_kib).await;
        tracing::trace!(path = "round-copy", "{key:?} from {}", self.source);
        match node.copy(replica, key, self.source, Priority::Background).await {
            Err(Refusal::Damaged) => node.copy_loss(replica, key, self.source).await,
            outcome => outcome.inspect(|()| node.counters.add(Event::CopiedByte, size_bytes)),
        }
    }

    /// Counts the copies under way too, or all of them would be let into the same last room.
    fn claim_room(&self, size_bytes: u64) -> Result<Share, Refusal> {
        let stats = self.disk.replica.store.stats();
        let claim = self.disk.arriving.take(size_bytes.min(stats.capacity_bytes));
        let room_bytes = stats.capacity_bytes - stats.capacity_bytes / RESERVE_SHARE;
        let fits = stats.used_bytes + self.disk.arriving.used() <= room_bytes;
        claim.filter(|_| fits).ok_or(Refusal::Full)
    }
}
