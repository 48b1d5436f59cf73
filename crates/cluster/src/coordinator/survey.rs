//! One round of a listing: a page of the index from every disk that may have keys in its range.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_map::{Disk, DiskId, Map, PartitionId, Presence, REPLICAS};
use cairn_store::{Key, Stat};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use smallvec::SmallVec;

use super::attempts::Verdict;
use super::tally::{Holding, Tally};
use crate::health::Cost;
use crate::message::{Op, Page, Refusal, Reply, Request, Scan, Target};
use crate::replica::counts;
use crate::route::Route;
use crate::{Instant, Node, key};

/// What some disks have under one key.
pub(super) type Sightings = SmallVec<[(DiskId, Stat); REPLICAS]>;

/// The pages of enough disks to make a quorum in every partition concerned.
pub(super) struct Survey {
    map: Arc<Map>,
    /// The only partition concerned, if the range lies in one.
    only: Option<PartitionId>,
    pages: BTreeMap<DiskId, Page>,
}

impl Survey {
    /// `scan.limit` is how many keys are wanted from all the disks together. `group` is a key
    /// of the partition in which they all lie, if there is one.
    pub async fn take(
        node: &Arc<Node>,
        group: Option<&[u8]>,
        mut scan: Scan,
        deadline: Instant,
    ) -> Result<Self, Refusal> {
        let map = node.map();
        let only = group.and_then(|key| key::partition(&map, key));
        let disks: Vec<&Disk> = match only.and_then(|id| map.partition(id)) {
            Some(partition) => partition.disks().map(|disk| map.seated(disk)).collect(),
            None => map.disks().filter(|disk| disk.partitions.iter().next().is_some()).collect(),
        };
        // Each disk has its share of the keys, give or take.
        scan.limit = scan.limit.min(scan.limit * REPLICAS * 3 / 2 / disks.len().max(1) + 8);
        let mut calls = FuturesUnordered::new();
        let mut awaited = 0;
        for disk in disks.iter().filter(|disk| !disk.is_lost()) {
            let (id, epoch) = (disk.id, map.epoch());
            let well =
                disk.presence == Presence::Up && !node.health.of(id, Cost::Memory).is_shunned();
            awaited += usize::from(well);
            let request = Request::Replica(
                Target { disk: id, epoch, map_epoch: epoch },
                Op::Scan(scan.clone()),
            );
            let call = node.call(disk.node, request);
            calls.push(async move { (id, well, call.await) });
        }
        let mut survey = Self { map: map.clone(), only, pages: BTreeMap::new() };
        let (mut verdict, patience) = (Verdict::default(), node.now() + node.config.behind_after);
        let mut unproven = &disks[..];
        // With every page in hand, no key needs a second look merely because one replica lags.
        while (awaited > 0 && node.now() < patience) || !survey.is_quorate(&mut unproven) {
            let now = node.now();
            let until = if awaited > 0 && now < patience { patience } else { deadline };
            match node.env.runtime.within(until - now, calls.next()).await {
                Some(Some((disk, well, response))) => {
                    awaited = awaited.saturating_sub(usize::from(well));
                    match response {
                        Ok(Reply::Page(page)) => drop(survey.pages.insert(disk, page)),
                        other => verdict.note(other.err().unwrap_or(Refusal::Unreachable)),
                    }
                }
                None if until < deadline => awaited = 0,
                None | Some(None) => return Err(verdict.refusal()),
            }
        }
        survey.check_epochs(node).await?;
        Ok(survey)
    }

    /// Only partitions with a member that is silent or may not vote can lack a quorum.
    ///
    /// This is asked after every page, and no page takes a quorum away. So the disks whose
    /// partitions all have one are dropped from `unproven`, and never looked at again.
    fn is_quorate(&self, unproven: &mut &[&Disk]) -> bool {
        let quorate = |id| {
            let members = self.map.members(id);
            members.is_some_and(|m| m.is_quorum(|m| m.votes && self.pages.contains_key(&m.disk)))
        };
        if let Some(id) = self.only {
            return quorate(id);
        }
        let proven = unproven.iter().take_while(|disk| match self.pages.contains_key(&disk.id) {
            true => disk.voteless.iter().all(quorate),
            false => disk.partitions.iter().all(quorate),
        });
        *unproven = &unproven[proven.count()..];
        unproven.is_empty()
    }

    /// Every page was begun under our map or a later one. If no partition concerned has changed
    /// epoch up to the latest map under which one ended, each quorum is from a single epoch.
    async fn check_epochs(&self, node: &Arc<Node>) -> Result<(), Refusal> {
        let ours = self.map.epoch();
        let latest = self.pages.values().map(|page| page.map_epoch).fold(ours, Ord::max);
        if latest == ours {
            return Ok(());
        }
        let caught_up = node.catch_up(latest).await;
        let map = node.map();
        let unchanged = |id| map.members(id).is_some_and(|members| members.epoch <= ours);
        let steady = match self.only {
            Some(id) => unchanged(id),
            None => map.partitions().all(|(id, _)| unchanged(id)),
        };
        (caught_up && steady).then_some(()).ok_or(Refusal::Stale(latest))
    }

    /// Whether keys may be missing or stale because a partition lost two disks.
    pub fn is_in_doubt(&self) -> bool {
        self.map.doubted().any(|id| self.only.is_none_or(|only| only == id))
    }

    /// Where the first disk stopped, if any stopped short. Only keys below it are fully surveyed.
    pub fn horizon(&self) -> Option<Key> {
        self.pages.values().filter_map(|page| page.next.clone()).min()
    }

    /// Every key below the horizon that any disk has.
    pub fn sightings(&self) -> BTreeMap<Key, Sightings> {
        let horizon = self.horizon();
        let mut keys = BTreeMap::<Key, Sightings>::new();
        for (&disk, page) in &self.pages {
            for (key, stat) in &page.entries {
                if horizon.as_ref().is_none_or(|horizon| key < horizon) {
                    keys.entry(key.clone()).or_default().push((disk, *stat));
                }
            }
        }
        keys
    }

    /// What `key` holds, if the pages alone prove it as a get would.
    pub fn settle(&self, key: &[u8], sightings: &Sightings) -> Option<Holding> {
        let route = Route::of(&self.map, key)?;
        if self.only.is_some_and(|only| only != route.partition) {
            return Some(None);
        }
        let mut tally = Tally::default();
        for seat in route.seats() {
            let disk = route.disks[seat].disk;
            if self.pages.contains_key(&disk) {
                let seen = sightings.iter().find(|(by, _)| *by == disk).map(|(_, stat)| *stat);
                tally.record(seat, seen.filter(|stat| counts(stat, route.floor)));
            }
        }
        tally.least(&route).filter(|least| tally.is_held(&route, least))
    }
}
