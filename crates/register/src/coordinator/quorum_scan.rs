//! One round of a listing: a page of the index from every disk that may have keys in its range.

pub mod hidden;
pub mod lengthen;
pub mod lone_members;
pub mod repair;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_map::{Disk, DiskId, Epoch, Map, Member, PartitionId, PartitionSet, Presence, REPLICAS};
use cairn_store::{Key, Stat};
use futures::future::{Either, Fuse, FusedFuture, select};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::confirm::{Witnesses, confirm, witnesses};
use super::list::{Reach, Scope};
use super::tally::{Holding, Tally};
use crate::entry::counts;
use crate::message::{Op, Page, Refusal, Reply, Scan, Target};
use crate::node::Tagged;
use crate::policy::Cost;
use crate::retry::Verdict;
use crate::route::Route;
use crate::{Instant, Node, Registers, key};

/// The pages of enough disks to make a quorum in every partition concerned.
///
/// Each quorum must come from one epoch, and in a large cluster some partition is always changing
/// its own. So the disks of those that did are asked again, and no others.
pub struct QuorumScan {
    first: Pass,
    /// The partitions that changed epoch during the first pass. The later passes show which keys
    /// they have, and each of those is read singly.
    disturbed: BTreeSet<PartitionId>,
    later: Vec<Pass>,
    /// What a disk has said of a key since its page, in the same epoch.
    repaired: BTreeMap<Key, (DiskId, Stat)>,
    /// The new epoch that has kept many tombstones from being [repaired](repair) at once.
    pub repair_cut_by: Option<Epoch>,
}

/// The pages that were asked for under one map.
struct Pass {
    map: Arc<Map>,
    /// The only partitions concerned, if not all are.
    only: Option<BTreeSet<PartitionId>>,
    /// How many keys each disk is asked for, if that is not the same for all.
    limits: BTreeMap<DiskId, usize>,
    pages: BTreeMap<DiskId, Page>,
    /// Whether the disks are asked to leave out [hidden] names.
    is_of_objects: bool,
    alone: lone_members::Confirmed,
}

/// A partition for which the last pass over all disks failed. The next asks its members first, so
/// that listings which cannot succeed do not keep every disk busy.
#[derive(Default)]
pub struct BlockedPartition(Mutex<Option<PartitionId>>);

/// How many keys to ask of each of `disks`, to get `limit` from all. Each has its share, give or take.
pub(super) fn page_limit(limit: usize, disks: usize) -> usize {
    limit.min(limit * REPLICAS * 3 / 2 / disks + 8).min(Scan::MAX_ENTRIES)
}

/// How many lanes each folder has in the bucket of `key`, if that has a grouping depth.
pub(super) fn lanes_in(key: &[u8]) -> Option<u8> {
    Some(key::bucket_of(key).filter(|_| key::depth_of(key) > 0)?.lanes())
}

/// Whether its page is worth waiting for.
fn is_well(node: &Node, disk: &Disk) -> bool {
    disk.presence == Presence::Up && !node.health.breaker(disk.id, Cost::Memory).is_tripped()
}

fn is_stale(disk: &Disk) -> bool {
    !(disk.behind.is_empty() && disk.unsynced.is_empty())
}

impl QuorumScan {
    /// `scan.limit` is how many keys are wanted from all the disks together. A caller that
    /// `wants_only_objects` must see whether the disks [have left out too much](Self::has_left_out_too_much).
    pub async fn take(
        coordinator: &Registers,
        scope: &Scope,
        (mut scan, wants_only_objects): (Scan, bool),
        mut deadline: Instant,
    ) -> Result<Self, Refusal> {
        let (node, blocked) = (&coordinator.node, &coordinator.blocked_partition.0);
        let suspect = blocked.lock().filter(|_| scope.reach == Reach::Cluster);
        if let Some(id) = suspect {
            let (mut trial, limit) = (Pass::new(node.map(), Some([id].into())), 1);
            let began = node.now();
            trial.ask(coordinator, &Scan { limit, ..scan.clone() }, 0, deadline).await?;
            blocked.lock().take_if(|it| *it == id);
            // Or the pass could fail for want of that time, and bring on a trial for the next listing.
            deadline = deadline + (node.now() - began);
        }
        let map = node.map();
        let lanes = scope.reach.partitions(&map, &scope.anchor);
        let mut first = Pass::new(map, lanes.clone().map(BTreeSet::from_iter));
        first.is_of_objects = wants_only_objects && first.expects_every_page(node);
        let is_uneven = lanes.is_none() && lanes_in(&scope.anchor).is_some();
        let wanted = if is_uneven { scan.limit } else { 0 };
        match lanes {
            Some(lanes) => first.share_out(scan.limit, &lanes),
            None => scan.limit = page_limit(scan.limit, first.disks().len().max(1)),
        }
        if let Err(refusal) = first.ask(coordinator, &scan, wanted, deadline).await {
            if refusal == Refusal::Unreachable && first.only.is_none() {
                *blocked.lock() = first.weakest_partition();
            }
            return Err(refusal);
        }
        let (mut map, mut left) = first.disturbed(node).await?;
        let mut quorum_scan = Self {
            first,
            disturbed: left.clone(),
            later: Vec::new(),
            repaired: BTreeMap::new(),
            repair_cut_by: None,
        };
        while !left.is_empty() {
            if quorum_scan.first.only.is_some() || node.now() >= deadline {
                return Err(Refusal::Stale(map.epoch()));
            }
            let mut pass = Pass::new(map, Some(left));
            pass.is_of_objects = quorum_scan.first.is_of_objects && pass.expects_every_page(node);
            pass.ask(coordinator, &scan, 0, deadline).await?;
            (map, left) = pass.disturbed(node).await?;
            quorum_scan.later.push(pass);
        }
        Box::pin(quorum_scan.repair_tombstones(coordinator)).await;
        Ok(quorum_scan)
    }

    fn passes(&self) -> impl Iterator<Item = &Pass> {
        std::iter::once(&self.first).chain(&self.later)
    }

    pub fn pages(&self) -> impl Iterator<Item = &Page> {
        self.passes().flat_map(|pass| pass.pages.values())
    }

    /// Whether keys of the bucket of `anchor` may be missing or stale.
    pub fn is_in_doubt(&self, anchor: &[u8]) -> bool {
        self.passes().any(|pass| {
            let doubted = pass.map.doubted().filter(|&id| pass.concerns(id));
            let mut doubts = doubted.filter_map(|id| pass.map.partition(id)?.doubt);
            key::is_in_doubted_bucket(&pass.map, anchor)
                || doubts.any(|doubt| key::may_predate(&pass.map, anchor, doubt))
        })
    }

    /// Where the first disk stopped, if any stopped short. Only keys below it are fully scanned.
    pub fn horizon(&self) -> Option<Key> {
        self.pages().filter_map(|page| page.next.clone()).min()
    }

    /// Every key below the horizon that any disk has, and whether any has an object there.
    pub fn sightings(&self) -> Vec<(Key, bool)> {
        let horizon = self.horizon();
        let is_scanned = |(key, _): &&(Key, Stat)| horizon.as_ref().is_none_or(|end| key < end);
        let entries = self.pages().flat_map(|page| page.entries.iter().take_while(is_scanned));
        let mut entries = Vec::from_iter(entries);
        // This sort merges the pages, which are in order.
        entries.sort_by(|(one, _), (other, _)| one.cmp(other));
        let copies = entries.chunk_by(|(one, _), (other, _)| one == other);
        copies
            .map(|it| (it[0].0.clone(), it.iter().any(|(_, stat)| stat.object.is_some())))
            .collect()
    }

    fn tally(&self, route: &Route, key: &[u8]) -> Tally {
        let mut tally = Tally::default();
        let counted = |stat: Stat| Some(stat).filter(|it| counts(it, route.horizon));
        for seat in route.seats() {
            let disk = route.disks[seat].disk;
            if let Some(Page { entries, .. }) = self.first.pages.get(&disk) {
                let at = entries.binary_search_by(|(listed, _)| listed[..].cmp(key)).ok();
                tally.record(seat, at.and_then(|at| counted(entries[at].1)));
            }
            let repaired = self.repaired.get(key).filter(|(repaired, _)| *repaired == disk);
            if let Some(stat) = repaired.and_then(|&(_, stat)| counted(stat)) {
                tally.record(seat, Some(stat));
            }
        }
        tally
    }

    /// Whether the pages of all three members have `stat` under `key`.
    pub fn is_unanimous(&self, key: &[u8], stat: Stat) -> bool {
        Route::of(&self.first.map, key).is_some_and(|route| {
            !self.disturbed.contains(&route.partition)
                && self.tally(&route, key).is_unanimous(&Some(stat))
        })
    }

    /// What `key` holds, if the pages of the first pass alone prove it as a get would.
    pub fn settle(&self, coordinator: &Registers, key: &[u8]) -> Option<Holding> {
        let route = Route::of(&self.first.map, key)?;
        if !self.first.concerns(route.partition) {
            return Some(None);
        }
        let tally = self.tally(&route, key);
        if self.disturbed.contains(&route.partition) || self.may_have_left_out(&route, &tally) {
            return None;
        }
        if let Some(&disk) = self.first.alone.members.get(&route.partition) {
            let holding = tally.holding(route.seat_of(disk)?);
            return (holding.is_none() || !self.first.alone.unsettled.contains(key))
                .then_some(holding);
        }
        // Where a member is missing, the others have been confirmed.
        let least = tally.unanimous_least().or_else(|| tally.least(&route));
        let least = least.filter(|least| tally.is_held(&route, least))?;
        let Some(stat) = least else { return Some(None) };
        let is_committed = tally.lacking(&route, &least).next().is_none()
            || coordinator.knows_committed(&route, key, stat.version);
        // An object in a closed bucket is read singly, which calls off the bucket's removal.
        let is_closed = stat.object.is_some() && key::is_in_closing_bucket(&self.first.map, key);
        (is_committed && !is_closed).then_some(least)
    }
}

impl Pass {
    fn new(map: Arc<Map>, only: Option<BTreeSet<PartitionId>>) -> Self {
        let (limits, pages, is_of_objects, alone) = Default::default();
        Self { map, only, limits, pages, is_of_objects, alone }
    }

    /// Gives each disk a share of `wanted` keys for each of the `lanes` that it has. With equal shares,
    /// one that has two lanes would stop short, and all would be asked again.
    fn share_out(&mut self, wanted: usize, lanes: &[PartitionId]) {
        let share = page_limit(wanted, REPLICAS * lanes.len());
        for disk in lanes.iter().filter_map(|&id| self.map.partition(id)).flat_map(|it| it.disks())
        {
            let limit = self.limits.entry(disk).or_default();
            *limit = (*limit + share).min(wanted).min(Scan::MAX_ENTRIES);
        }
    }

    fn concerns(&self, id: PartitionId) -> bool {
        self.only.as_ref().is_none_or(|only| only.contains(&id))
    }

    fn disks(&self) -> Vec<DiskId> {
        let Some(only) = &self.only else {
            let seated = self.map.disks().filter(|disk| !disk.partitions.is_empty());
            return seated.map(|disk| disk.id).collect();
        };
        let partitions = only.iter().filter_map(|&id| self.map.partition(id));
        Vec::from_iter(partitions.flat_map(|it| it.disks()).collect::<BTreeSet<_>>())
    }

    fn request<T>(&self, tag: T, disk: DiskId, scan: Scan) -> Tagged<T> {
        let epoch = self.map.epoch();
        let target = Target { disk, epoch, basis: self.map.landmark(epoch) };
        let op = if self.is_of_objects { Op::ScanObjects(scan) } else { Op::Scan(scan) };
        Tagged { tag, to: self.map.seated(disk).node, target, op }
    }

    /// Gathers pages until every partition concerned has a quorum, or a member that answers alone. Then
    /// it [lengthens](lengthen) them, if they have fewer than `wanted` keys.
    async fn ask(
        &mut self,
        coordinator: &Registers,
        scan: &Scan,
        wanted: usize,
        deadline: Instant,
    ) -> Result<(), Refusal> {
        let (node, map) = (&coordinator.node, self.map.clone());
        let disks: Vec<&Disk> = self.disks().into_iter().map(|disk| map.seated(disk)).collect();
        let request = |disk: &&Disk| {
            let limit = self.limits.get(&disk.id).copied().unwrap_or(scan.limit);
            self.request((disk.id, is_well(node, disk)), disk.id, Scan { limit, ..scan.clone() })
        };
        let (well, unwell): (Vec<_>, Vec<_>) =
            disks.iter().filter(|disk| !disk.is_lost()).map(request).partition(|it| it.tag.1);
        let (mut awaited, mut calls) = (well.len(), node.call_all(well));
        // Their nodes would wait for them.
        calls.push(node.call_singly(unwell));
        let (mut verdict, stragglers_until) =
            (Verdict::default(), node.now() + node.config.behind_after);
        // A pass that starts late must leave time to confirm its lone members.
        let alone_at = stragglers_until.min(node.now() + (deadline - node.now()) / 5);
        let mut unproven = &disks[..];
        let (mut confirmation, mut has_tried_alone) = (Fuse::terminated(), false);
        // With every page in hand, no key needs a second look merely because one replica lags.
        while (awaited > 0 && node.now() < stragglers_until) || !self.is_quorate(&mut unproven) {
            let now = node.now();
            let is_early = awaited > 0 && now < stragglers_until;
            let holds_off = is_early && now < alone_at;
            if !(holds_off || has_tried_alone)
                && let Some(members) = self.lone_members(scan).filter(|it| !it.is_empty())
            {
                confirmation = self.confirm_alone(coordinator, members).boxed().fuse();
                has_tried_alone = true;
            }
            if calls.is_empty() && confirmation.is_terminated() {
                return Err(verdict.refusal());
            }
            let until = match (holds_off, is_early) {
                (true, _) => alone_at,
                (_, true) => stragglers_until,
                _ => deadline,
            };
            let mut pages = calls.by_ref().chain(futures::stream::pending());
            match node
                .env
                .runtime
                .within(until - now, select(pages.next(), &mut confirmation))
                .await
            {
                Some(Either::Left((Some(((disk, well), response)), _))) => {
                    awaited = awaited.saturating_sub(usize::from(well));
                    match response {
                        Ok(Reply::Page(page)) => drop(self.pages.insert(disk, page)),
                        other => verdict.note(other.err().unwrap_or(Refusal::Unreachable)),
                    }
                }
                Some(Either::Right((Ok(confirmed), _))) => (self.alone, awaited) = (confirmed, 0),
                Some(Either::Right((Err(stale @ Refusal::Stale(_)), _))) => return Err(stale),
                Some(Either::Right((Err(_), _))) => {}
                None if until < stragglers_until.min(deadline) => {}
                None if until < deadline => awaited = 0,
                None | Some(Either::Left((None, _))) => return Err(verdict.refusal()),
            }
        }
        // A call to this very node may hold a lock, and nothing would poll it.
        drop((confirmation, calls));
        // A lone member has been confirmed only for what it had listed by then.
        if wanted > scan.limit && self.alone.members.is_empty() {
            Box::pin(self.lengthen(node, scan, wanted)).await;
        }
        confirm(node.clone(), self.unopposed_witnesses(), map.epoch()).await
    }

    /// Of the partitions with a member that gave no page or may not vote, the one with fewest votes.
    fn weakest_partition(&self) -> Option<PartitionId> {
        let voted = |it: &&Member| it.votes && self.pages.contains_key(&it.disk);
        let votes = |&id: &_| self.map.members(id).map(|it| it.disks.iter().filter(voted).count());
        self.map.disks().flat_map(|disk| self.lacking_votes_of(disk).iter()).min_by_key(votes)
    }

    /// The partitions in which `disk` has cast no vote.
    fn lacking_votes_of<'a>(&self, disk: &'a Disk) -> &'a PartitionSet {
        if self.pages.contains_key(&disk.id) { &disk.unsynced } else { &disk.partitions }
    }

    /// The members of those partitions in which one has given no page.
    fn unopposed_witnesses(&self) -> Witnesses {
        let has_page = |disk: &DiskId| self.pages.contains_key(disk);
        let unheard = self.disks().into_iter().filter(|disk| !has_page(disk));
        let partitions = unheard.flat_map(|disk| self.map.seated(disk).partitions.iter());
        let members =
            partitions.filter(|&id| self.concerns(id)).filter_map(|id| self.map.members(id));
        members.flat_map(|it| witnesses(&it, |seat| has_page(&it.disks[seat].disk))).collect()
    }

    /// Whether partition `id` has one, or needs none.
    fn has_quorum(&self, id: PartitionId) -> bool {
        let voted = |member: &Member| member.votes && self.pages.contains_key(&member.disk);
        !self.concerns(id) || self.map.members(id).is_some_and(|it| it.is_quorum(voted))
    }

    /// Only partitions with a member that is silent or may not vote can lack a quorum.
    ///
    /// This is asked after every page, and no page takes a quorum away. So the disks whose
    /// partitions all have one are dropped from `unproven`, and never looked at again.
    fn is_quorate(&self, unproven: &mut &[&Disk]) -> bool {
        let quorate = |id| self.has_quorum(id) || self.alone.members.contains_key(&id);
        let proven =
            unproven.iter().take_while(|disk| self.lacking_votes_of(disk).iter().all(quorate));
        *unproven = &unproven[proven.count()..];
        unproven.is_empty()
    }

    /// The partitions concerned whose quorums may be from more than one epoch, and a map to ask
    /// them again under.
    ///
    /// Every page was begun under our map or a later one. So a partition's quorum is from a single
    /// epoch if that has not changed up to the latest map under which a page ended.
    async fn disturbed(
        &self,
        node: &Arc<Node>,
    ) -> Result<(Arc<Map>, BTreeSet<PartitionId>), Refusal> {
        let ours = self.map.epoch();
        let latest = self.pages.values().map(|page| page.finished_at.epoch).fold(ours, Ord::max);
        if latest == ours {
            return Ok((self.map.clone(), BTreeSet::new()));
        }
        let stale = Refusal::Stale(latest);
        let map = node.catch_up(latest).await.then(|| node.map()).ok_or(stale)?;
        if !self.pages.values().all(|page| map.has_passed(page.finished_at)) {
            return Err(stale);
        }
        // After a split the keys are in other partitions, and after a fence of all the bucket may
        // be gone.
        if map.partition_count() != self.map.partition_count() || map.fenced_at() > ours {
            return Err(stale);
        }
        let changed = |&id: &PartitionId| map.members(id).is_none_or(|it| it.epoch > ours);
        let disturbed = match &self.only {
            Some(only) => only.iter().copied().filter(changed).collect(),
            None => map.fenced_since(ours).collect(),
        };
        Ok((map, disturbed))
    }
}
