//! Copying to one disk whatever one peer has that is newer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use cairn_disk::Priority;
use cairn_map::{DiskId, Map, PartitionId};
use cairn_store::{Key, Stat};
use futures::StreamExt;
use futures::future::join;
use parking_lot::Mutex;

use super::digests::Table;
use super::passed_over::{Copier, VettedNames};
use crate::counters::Event;
use crate::entry::{counts, holds};
use crate::jobs::{Blocker, Job};
use crate::message::{Answer, Question, Refusal};
use crate::policy::{Direction, Intake, Share};
use crate::replica::Unreadable;
use crate::turns::Turns;
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;
use crate::{key, pieces};

/// How many objects a round copies at once, from all its sources together. Those of up to half a
/// window are short.
const SHORT_AT_ONCE: usize = 192;
const LONG_AT_ONCE: usize = 12;
/// No source gets more than one share in so many, or a busy one would claim what its idle partner
/// could have given sooner.
const LEAST_SHARES: usize = 8;
/// A disk stops taking in new partitions when less than this share of it is free, as what is left
/// is needed by those that it already has. This holds a rebuild to 95% where the planner's estimate errs.
const RESERVE_SHARE: u64 = 20;

/// What the pulls of one round share.
pub struct PullGroup {
    /// Two sources have each key. It comes from the one whose pull gets to it first.
    turns: Turns,
    /// The sources that lack writes of this disk's, and do not know it.
    pub ahead_of: Mutex<BTreeSet<DiskId>>,
    /// The partitions in which a partial write was passed over.
    pub passed_over: Mutex<BTreeSet<PartitionId>>,
    /// The partitions in which the disk still lacks more than tombstones of keys that it has no entry for.
    pub outdated: Mutex<BTreeSet<PartitionId>>,
    /// The sources that have failed a copy and then a probe. Nothing more is copied from them.
    stopped: Mutex<BTreeSet<DiskId>>,
    pub vetted: VettedNames,
    short_each: usize,
    long_each: usize,
}

impl PullGroup {
    pub fn of(pulls: usize) -> Self {
        let each = |all: usize| all.div_ceil(pulls.max(LEAST_SHARES));
        Self {
            turns: Turns::default(),
            ahead_of: Mutex::default(),
            passed_over: Mutex::default(),
            outdated: Mutex::default(),
            stopped: Mutex::default(),
            vetted: VettedNames::default(),
            short_each: each(SHORT_AT_ONCE),
            long_each: each(LONG_AT_ONCE),
        }
    }
}

/// One disk's pull from one peer, as of one map.
pub struct Pull<'a> {
    pub host: &'a Host,
    pub job: &'a Job,
    pub disk: &'a ServingDisk,
    pub map: &'a Map,
    pub table: &'a Table,
    pub group: &'a PullGroup,
    pub source: DiskId,
}

/// The partitions in which something could not be copied, and why.
pub type Shortfalls = BTreeMap<PartitionId, Refusal>;

/// Sorts copies that replace an object so that they all fit one after another, if they do in any order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Replacement {
    /// Each leaves at least the room that it found, so the one that needs least goes first.
    NoLonger { new_bytes: u64 },
    /// Each needs its old size beyond what it keeps, so the longest goes while there is most room.
    Longer { old_bytes: Reverse<u64> },
}

impl Replacement {
    fn of(old_bytes: u64, new_bytes: u64) -> Self {
        match new_bytes <= old_bytes {
            true => Self::NoLonger { new_bytes },
            false => Self::Longer { old_bytes: Reverse(old_bytes) },
        }
    }
}

impl Pull<'_> {
    pub async fn lacks(&self, key: &Key, theirs: &Stat) -> Option<bool> {
        let horizon = self.map.partition(self.table.partition_of(key)?)?.horizon;
        if !counts(theirs, horizon) || key::is_garbage(&self.host.node.map(), key) {
            return Some(false);
        }
        let mut ours = self.disk.replica.store.stat(key.clone()).await.ok()?;
        if self.give_way(key, ours.as_ref(), Some(theirs)).await? {
            ours = None;
        }
        self.disk.replica.note_missed_delete(key, ours.as_ref(), Some(theirs)).await;
        Some(ours.is_none_or(|ours| ours.version < theirs.version))
    }

    /// Short objects cost a seek each unless the source is asked for their neighbours too, so many
    /// go at once, in the order in which they lie, after the tombstones that make room. Long ones
    /// go a few at a time, which shares them out by how quick each source is; and the longest
    /// first, or it would be the one that everybody waits for.
    pub async fn copy_all(&self, newer: Vec<(Key, Stat)>, shortfalls: &Mutex<Shortfalls>) {
        let short_bytes = self.host.node.config.window_bytes / 2;
        self.replace_first_if_tight(&newer, shortfalls).await;
        let (mut short, mut long): (Vec<_>, Vec<_>) =
            newer.into_iter().partition(|(_, stat)| stat.size_bytes() <= short_bytes);
        short.sort_by_key(|(_, stat)| stat.object.map(|object| object.position));
        long.sort_by_key(|(_, stat)| Reverse(stat.size_bytes()));
        let PullGroup { short_each, long_each, .. } = *self.group;
        join(self.share(short, short_each, shortfalls), self.share(long, long_each, shortfalls))
            .await;
    }

    /// A long copy that replaces an object needs room for both, and gives one back. New keys would take
    /// that room for good. So on a disk that cannot take all of `newer` at once, what frees room goes
    /// first, and then such copies, one at a time.
    async fn replace_first_if_tight(&self, newer: &[(Key, Stat)], shortfalls: &Mutex<Shortfalls>) {
        let (replica, config) = (&self.disk.replica, &self.host.node.config);
        let sizes = newer.iter().map(|(_, stat)| stat.size_bytes());
        let wanted_bytes = sizes.fold(replica.headroom_bytes(config), u64::saturating_add);
        if wanted_bytes <= replica.store.free_bytes() {
            return;
        }
        let (mut freeing, mut replacing) = (Vec::new(), Vec::new());
        for (key, stat) in newer {
            let held_bytes = self.held(key).await.map_or(0, |it| it.size_bytes());
            if held_bytes > 0 && stat.size_bytes() > config.window_bytes {
                replacing.push((Replacement::of(held_bytes, stat.size_bytes()), key, stat));
            } else if held_bytes > stat.size_bytes() {
                freeing.push((key.clone(), *stat));
            }
        }
        if replacing.is_empty() {
            return;
        }
        self.share(freeing, self.group.short_each, shortfalls).await;
        replacing.sort_by_key(|&(replacement, key, _)| (replacement, key));
        for (_, key, stat) in replacing {
            let _turn = self.group.turns.wait_for(key).await;
            self.bring(key, stat, shortfalls).await;
        }
    }

    async fn held(&self, key: &Key) -> Option<Stat> {
        self.disk.replica.store.stat(key.clone()).await.ok()?
    }

    /// Keys that another pull is at are left until last, when they have nearly always arrived.
    async fn share(&self, newer: Vec<(Key, Stat)>, at_once: usize, shortfalls: &Mutex<Shortfalls>) {
        let (turns, passed_over) = (&self.group.turns, &Mutex::new(Vec::new()));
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

    /// Afterwards the disk has `stat` or better, or its partition is among the `shortfalls`, or its bucket
    /// has been removed.
    async fn bring(&self, key: &Key, stat: &Stat, shortfalls: &Mutex<Shortfalls>) {
        let Some(partition) = self.table.partition_of(key) else { return };
        // Once the source has stopped answering, each further key would cost a timeout.
        if shortfalls.lock().get(&partition) == Some(&Refusal::Unreachable)
            || self.lacks(key, stat).await == Some(false)
        {
            return;
        }
        if let Err(refusal) = self.copy_or_replace(partition, key, stat).await
            && self.lacks(key, stat).await != Some(false)
        {
            tracing::debug!("cannot copy {key:?} from {}: {refusal:?}", self.source);
            // No vote or floor says anything of a removed bucket, so none waits for one. Its holder
            // offers it again, and forgets it only by a hand-over.
            if key::is_in_removed_bucket(&self.host.node.map(), key)
                && (refusal != Refusal::Unreachable
                    || (!self.has_stopped() && self.source_serves().await))
            {
                return;
            }
            self.job.fail(format_args!("cannot copy {key:?} from {}: {refusal}", self.source));
            let is_unanswered = refusal == Refusal::Unreachable;
            shortfalls.lock().insert(partition, refusal);
            let changes_nothing = refusal == Refusal::Full
                && stat.object.is_none()
                && self.disk.replica.store.stat(key.clone()).await == Ok(None);
            if !changes_nothing {
                self.group.outdated.lock().insert(partition);
            }
            // Or each further partition would. But the fault may lie with this key alone.
            if is_unanswered && !self.has_stopped() && !self.source_serves().await {
                self.group.stopped.lock().insert(self.source);
            }
        }
    }

    fn has_stopped(&self) -> bool {
        self.group.stopped.lock().contains(&self.source)
    }

    /// Whether its node answers, and does not find it hung.
    async fn source_serves(&self) -> bool {
        let answer = self.host.ask_briefly(self.map.seated(self.source).node, Question::Probe);
        matches!(answer.await, Some(Answer::Serving(disks, _)) if disks.contains(&self.source))
    }

    /// A long object that fits only in the place of the one before is given that.
    async fn copy_or_replace(
        &self,
        partition: PartitionId,
        key: &Key,
        stat: &Stat,
    ) -> Result<(), Refusal> {
        let (replica, outcome) = (&self.disk.replica, self.copy(partition, key, stat).await);
        // Anything shorter fits once the copies beside it have ended, or the disk is simply too full.
        let is_long = stat.size_bytes() > replica.headroom_bytes(&self.host.node.config) / 4;
        if outcome != Err(Refusal::Full) || !is_long || self.is_joining(partition) {
            return outcome;
        }
        let own = self.held(key).await.filter(|own| !pieces::is_same_value(key, *stat, *own));
        let freed_bytes = own.map_or(0, |own| own.size_bytes());
        if freed_bytes == 0 {
            return outcome;
        }
        drop(self.claim_room(stat.size_bytes().saturating_sub(freed_bytes), false)?);
        Box::pin(replica.give_way(key, *stat)).await?;
        let outcome = Box::pin(self.copy(partition, key, stat)).await;
        if !holds(self.held(key).await, stat.version) {
            replica.report_damage(key.clone());
        }
        outcome
    }

    fn is_joining(&self, partition: PartitionId) -> bool {
        self.map.partition(partition).is_some_and(|it| it.is_joined_by(self.disk.id()))
    }

    async fn copy(&self, partition: PartitionId, key: &Key, stat: &Stat) -> Result<(), Refusal> {
        if self.has_stopped() {
            return Err(Refusal::Unreachable);
        }
        let (node, replica) = (&self.host.node, &self.disk.replica);
        Box::pin(self.host.vet_name(key, Copier::Member, &self.group.vetted)).await?;
        let is_linked = stat.size_bytes() > node.config.window_bytes
            && self.held(key).await.is_some_and(|own| replica.shares_bytes(key, *stat, own));
        // A link writes only metadata, for which a window is ample.
        let size_bytes = if is_linked { node.config.window_bytes } else { stat.size_bytes() };
        let joining = self.is_joining(partition);
        if size_bytes > 0 && replica.store.seeks() {
            self.await_intake(size_bytes, joining).await?;
        }
        let _room = (size_bytes > 0).then(|| self.claim_room(size_bytes, joining)).transpose()?;
        let turn =
            replica.throttle_copy(node, Direction::In, size_bytes.min(node.config.window_bytes));
        self.job.wait(Blocker::CopyThrottle, turn).await;
        let held_kib = size_bytes.min(2 * node.config.window_bytes).div_ceil(1024) as u32;
        let _memory =
            self.job.wait(Blocker::CopyMemory, self.host.copy_kib.acquire_many(held_kib)).await;
        let _copying = self.job.block(Blocker::Source(self.source));
        tracing::trace!(path = "round-copy", "{key:?} from {}", self.source);
        match replica.copy(key, self.source, Priority::Background).await {
            Err(Refusal::Damaged) => {
                if replica.copy_loss(key, self.source).await? == Unreadable::PartialWrite {
                    self.group.passed_over.lock().insert(partition);
                }
                Ok(())
            }
            outcome => outcome.inspect(|()| {
                node.counters.add(Event::CopiedByte, size_bytes);
                self.job.add_bytes(size_bytes);
            }),
        }
    }

    /// Paces a hard disk's copies that free nothing, and those that would fill its log's flash.
    async fn await_intake(&self, size_bytes: u64, joining: bool) -> Result<(), Refusal> {
        let (node, store) = (&self.host.node, &self.disk.replica.store);
        let passes_flash =
            size_bytes <= node.config.window_bytes && store.flash_backlog_percent() > 0;
        if joining {
            // What cannot fit is refused at once, so that the move soon goes to another disk.
            drop(self.claim_room(size_bytes, joining)?);
        } else if !passes_flash {
            return Ok(());
        }
        let slack_bytes = || {
            let of_flash = passes_flash.then(|| {
                Intake::slack_of_flash(store.flash_bytes(), store.flash_backlog_percent())
            });
            of_flash.into_iter().chain(joining.then(|| store.slack_bytes())).min().unwrap_or(0)
        };
        let turn = self.disk.intake.wait(&*node.env.runtime, size_bytes, slack_bytes);
        self.job.wait(Blocker::Gc, turn).await;
        Ok(())
    }

    /// Counts the copies under way too, or all of them would be let into the same last room.
    fn claim_room(&self, size_bytes: u64, joining: bool) -> Result<Share, Refusal> {
        let (replica, store) = (&self.disk.replica, &self.disk.replica.store);
        let claim = self.disk.arriving.take(size_bytes.min(store.capacity_bytes()));
        let kept_bytes = match joining {
            true => store.capacity_bytes() / RESERVE_SHARE + replica.marker_bytes(),
            false => replica.headroom_bytes(&self.host.node.config) / 2,
        };
        let fits = self.disk.arriving.used() + kept_bytes <= store.free_bytes();
        claim.filter(|_| fits).ok_or(Refusal::Full)
    }
}
