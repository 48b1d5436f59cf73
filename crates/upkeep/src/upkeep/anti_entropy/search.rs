//! Finding what one peer has that is newer, at a cost that follows the difference between the two.
//!
//! Whatever either disk has and the other lacks was written lately. So both list their latest
//! writes, four times as many each time, until the digests agree. What the peer has more is copied.
//! What this disk has more is its [`Surplus`], which it leaves out of the comparison. Only if that
//! is not enough is the peer's whole index listed.

use std::collections::BTreeMap;
use std::pin::pin;

use cairn_map::{Epoch, Map, PartitionId};
use cairn_store::{Key, Stat};
use futures::future::{Either, select};
use parking_lot::Mutex;

use super::digests::Surplus;
use super::listing::{PAGE_ENTRIES, yield_now};
use super::pull::{Pull, Shortfalls};
use crate::message::{Answer, Digest, Listing, Question, Root, Selection, Slices};

/// Writes in flight make digests differ for a moment. A slice that agrees once is done.
const COMPARISONS: usize = 4;
/// Each listing goes so many times further back than the one before, and none further than one
/// part in so many of the index.
const GROWTH: u64 = 4;
/// A listing of which one entry in so many was lacking has hardly reached the start of an absence.
const DENSE: usize = 8;
/// So many keys are gathered, and then read in the order in which they lie on the source.
const SORTED_KEYS: usize = 64 * 1024;

/// What a listing has turned up.
#[derive(Default)]
struct Difference {
    listed: usize,
    lacking: usize,
    /// Those of the lacking that have not been copied yet.
    newer: Vec<(Key, Stat)>,
    shortfalls: Mutex<Shortfalls>,
}

impl Pull<'_> {
    /// `None` if the source could not be compared.
    pub async fn run(&self, partitions: &[PartitionId]) -> Option<Shortfalls> {
        let mut left = partitions.iter().map(|&id| (id, Slices::ALL)).collect();
        self.narrow(&mut left, &Surplus::default(), COMPARISONS).await?;

        let first_depth = self.host.upkeep.first_listing_writes.max(1);
        let (mut depth, mut at_first) = (first_depth, count(&left));
        while self.may_list(&left, depth) {
            self.take_latest(&mut left, depth).await?;
            depth *= GROWTH;
            // What is left then has probably been missed meanwhile, or was in flight.
            if count(&left) <= at_first / 2 {
                (depth, at_first) = (first_depth, count(&left));
            }
        }
        let shortfalls = self.take_all(left).await?;
        self.inherit_dates(partitions).await.map(|()| shortfalls)
    }

    /// A disk that is new to a partition, or was rolled back, must know the dates of what has been
    /// deleted there. It asks last, as the source may delete an object before it is copied.
    async fn inherit_dates(&self, partitions: &[PartitionId]) -> Option<()> {
        let disk = self.map.disk(self.disk.id())?;
        let is_new = |&id: &PartitionId| {
            disk.rolled_back.contains(id) || self.map.settled_members(id).all(|it| it != disk.id)
        };
        if !partitions.iter().any(is_new) {
            return Some(());
        }
        match self.ask(Question::DeletedDates(self.source)).await? {
            Answer::DeletedDates(dates) => self.disk.replica.inherit_dates(&dates).await.ok(),
            _ => None,
        }
    }

    /// Whether the last `depth` writes are worth a try. What is being rebuilt is mostly old.
    fn may_list(&self, left: &Selection, depth: u64) -> bool {
        let (me, mut ids) = (self.disk.id(), left.iter().map(|&(id, _)| id));
        if depth <= self.host.upkeep.first_listing_writes {
            return ids.any(|id| self.table.entries(id) > 0);
        }
        let is_member = |id| {
            let partition = self.map.partition(id);
            partition.is_some_and(|it| it.seat_of(me).is_some_and(|seat| !it.newcomers[seat]))
        };
        depth <= self.table.all_entries() / GROWTH && ids.any(is_member)
    }

    /// Deals with the last `depth` writes of both disks.
    async fn take_latest(&self, left: &mut Selection, depth: u64) -> Option<()> {
        let (mut difference, mut next) = (Difference::default(), Some(Listing::Latest(depth)));
        // A copy that fails here leaves its slice different, and is tried again.
        while let Some(listing) = next {
            next = self.take_stretch(left, listing, &mut difference).await?;
        }
        self.narrow(left, &Surplus::default(), COMPARISONS).await?;
        let dense =
            difference.lacking >= PAGE_ENTRIES && difference.lacking * DENSE > difference.listed;
        if !left.is_empty() && !dense {
            let surplus = self.surplus(left, depth).await?;
            if !surplus.is_empty() {
                // A source that is marked will come for it in a round of its own.
                if surplus.partitions().any(|id| self.map.seated(self.source).is_unmarked(id)) {
                    self.group.ahead_of.lock().insert(self.source);
                }
                self.narrow(left, &surplus, COMPARISONS).await?;
            }
        }
        let (me, source, Difference { listed, lacking, .. }) =
            (self.disk.id(), self.source, difference);
        let differing = count(left);
        tracing::debug!(depth, listed, lacking, differing, "{me} has the latest of {source}");
        Some(())
    }

    /// One pass over the source's index, which ends early if the digests come to agree.
    async fn take_all(&self, mut left: Selection) -> Option<Shortfalls> {
        let (mut difference, mut next) = (Difference::default(), Some(Listing::All(Key::new())));
        if !left.is_empty() {
            let (me, differing) = (self.disk.id(), count(&left));
            tracing::debug!(differing, "{me} goes through the whole index of {}", self.source);
        }
        while let Some(listing) = next.filter(|_| !left.is_empty()) {
            let lacking = difference.lacking;
            next = self.take_stretch(&left, listing, &mut difference).await?;
            if next.is_some() && difference.lacking == lacking {
                self.copy_all(std::mem::take(&mut difference.newer), &difference.shortfalls).await;
                self.narrow(&mut left, &Surplus::default(), 1).await?;
            }
        }
        Some(difference.shortfalls.into_inner())
    }

    /// Adds the next stretch of the source's `listing` to `difference`, and gives the rest of it.
    /// By the end all that is lacking has been copied.
    async fn take_stretch(
        &self,
        slices: &Selection,
        listing: Listing,
        difference: &mut Difference,
    ) -> Option<Option<Listing>> {
        let (disk, partition_count, slices) = (self.source, self.table.count(), slices.clone());
        let list = Question::List { disk, partition_count, slices, listing };
        let Answer::Entries((entries, next)) = self.ask(list).await? else { return None };
        difference.listed += entries.len();
        for page in entries.chunks(PAGE_ENTRIES) {
            for (key, theirs) in page {
                tracing::trace!(path = "round-lookup");
                if self.lacks(key, theirs).await? {
                    difference.lacking += 1;
                    difference.newer.push((key.clone(), *theirs));
                }
            }
            yield_now().await;
        }
        if next.is_none() || difference.newer.len() >= SORTED_KEYS {
            self.copy_all(std::mem::take(&mut difference.newer), &difference.shortfalls).await;
        }
        Some(next)
    }

    /// Where this disk's last `depth` writes have put it ahead of the source.
    async fn surplus(&self, slices: &Selection, depth: u64) -> Option<Surplus> {
        let (mut surplus, mut next) = (Surplus::default(), Some(Listing::Latest(depth)));
        while let Some(listing) = next {
            let entries;
            (entries, next) =
                self.host.list(self.disk, self.table.count(), slices, listing).await.ok()?;
            for page in entries.chunks(PAGE_ENTRIES) {
                let keys = page.iter().map(|(key, _)| key.clone()).collect();
                let look_up = Question::LookUp { disk: self.source, keys };
                let Answer::Stats(stats) = self.ask(look_up).await? else { return None };
                for ((key, ours), theirs) in page.iter().zip(stats) {
                    let partition = self.table.partition_of(key)?;
                    if self.give_way(key, Some(ours), theirs.as_ref()).await? {
                        return None;
                    }
                    self.disk.replica.note_missed_delete(key, Some(ours), theirs.as_ref()).await;
                    surplus.note(partition, self.horizon(partition), key, ours, theirs.as_ref());
                }
            }
        }
        Some(surplus)
    }

    /// Drops those of the slices `left` whose digests agree with the source's, with or without
    /// `surplus`, at any of so many `tries`.
    async fn narrow(&self, left: &mut Selection, surplus: &Surplus, tries: usize) -> Option<()> {
        let ours = |id| self.table.slices(id, self.horizon(id));
        let root = |&(partition, _): &(PartitionId, Slices)| Root {
            partition,
            horizon: self.horizon(partition),
            digest: Digest::sum(&ours(partition)),
        };
        for _ in 0..tries {
            if left.is_empty() {
                break;
            }
            let compare = Question::Compare {
                disk: self.source,
                under: self.map.landmark(self.map.epoch()),
                partition_count: self.table.count(),
                roots: left.iter().map(root).collect(),
            };
            let Answer::Differing(differing) = self.ask(compare).await? else { return None };
            let differing: BTreeMap<_, _> = differing.into_iter().collect();
            left.retain_mut(|(id, slices)| {
                differing.get(id).is_some_and(|theirs| {
                    let ours = ours(*id);
                    slices.narrow(&ours, theirs);
                    slices.narrow(&surplus.taken_from(*id, ours), theirs);
                    !slices.is_empty()
                })
            });
        }
        Some(())
    }

    fn horizon(&self, id: PartitionId) -> Epoch {
        self.map.partition(id).map(|partition| partition.horizon).unwrap_or_default()
    }

    /// A source that has opened again cannot count in this round, and its last process never answers.
    async fn ask(&self, question: Question) -> Option<Answer> {
        let source = self.map.seated(self.source);
        let has_reopened =
            |map: &Map| map.disk(source.id).is_some_and(|it| it.opened_at > source.opened_at);
        let reopening = self.host.follower().until(has_reopened);
        match select(pin!(self.host.ask(source.node, question)), pin!(reopening)).await {
            Either::Left((answer, _)) => answer,
            Either::Right(_) => None,
        }
    }
}

fn count(selection: &Selection) -> usize {
    selection.iter().map(|(_, slices)| slices.count()).sum()
}
