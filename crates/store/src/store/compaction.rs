//! Compaction: merging runs, so that lookups stay short and replaced entries give up their room.
//!
//! Runs are tiered. Several compactions may be under way on different runs, so that the small ones
//! at the top do not pile up while a large one at the bottom takes its time. A compacted run is
//! used as soon as it is durable; the next checkpoint names it, and frees what it replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_disk::Priority;

use super::Store;
use super::walks::{Job, WalkId};
use crate::Edge;
use crate::index::{IndexStream, Run, RunBuilder, RunId, half_bytes};
use crate::place::ExtentId;
use crate::policy::runs_to_compact;
use crate::scheduler::Dependency;

/// How much room a compaction must have before it starts. One that runs out is abandoned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Room {
    /// Enough even if no key shares anything with the one before.
    Ample,
    /// More than the last one that ran out had.
    Untried,
}

pub struct Compaction {
    /// Adjacent runs, newest first.
    pub inputs: Vec<Arc<Run>>,
    /// No run is older than these.
    pub is_bottom: bool,
    pub builder: RunBuilder,
    /// A large run gets extents of its own, which short-lived runs and manifests cannot dilute.
    own_stream: Option<IndexStream>,
    /// The most that it should take.
    extents: u32,
    free_at_start: u32,
    /// It may take the one extent that is kept for checkpoints, and leaves them room in it.
    shares_last_extent: bool,
    /// The whole run, once it has been written.
    written: Option<Dependency>,
}

#[derive(Default)]
pub struct Compactions {
    running: BTreeMap<WalkId, Compaction>,
    /// All runs are to be compacted into one, as soon as none is being compacted.
    all_due: bool,
    /// Compacting everything has been tried since the last run was added.
    tight: bool,
    /// A compaction ran out of room, and none is tried until more than this many extents are free.
    failed_with_free: u32,
    /// The most that it should have taken. A smaller one is tried with so much less.
    failed_extents: u32,
    /// The newest run when runs were last [packed](Store::pack_newest_runs). If that ran out of room,
    /// it is still the newest.
    packed_from: Option<RunId>,
    /// A checkpoint would free some index extents.
    pub retired: bool,
    /// What abandoned compactions wrote. It must have landed before their extents are used again.
    pub abandoned_writes: Dependency,
}

impl Compactions {
    pub fn new(all_due: bool) -> Self {
        Self { all_due, ..Self::default() }
    }

    pub fn get(&mut self, walk: WalkId) -> &mut Compaction {
        self.running.get_mut(&walk).expect("a compaction outlives its walk")
    }

    /// Replaces every run, and with it any copy that has gone bad.
    pub fn rewrite_all(&mut self) {
        self.all_due = true;
    }

    /// Returns whether that may gain anything.
    pub fn compact_all_if_useful(&mut self) -> bool {
        let loose = !std::mem::replace(&mut self.tight, true);
        self.all_due |= loose;
        loose
    }

    pub fn clear(&mut self) {
        self.running.clear();
    }

    /// How many extents compactions have taken for themselves.
    pub fn extents(&self) -> u32 {
        let large = self.running.values().filter(|compaction| compaction.own_stream.is_some());
        large.map(|compaction| compaction.builder.run.extents.len() as u32).sum()
    }

    /// How many more they may take.
    pub fn promised_extents(&self) -> u32 {
        let most: u32 = self.running.values().map(|compaction| compaction.extents).sum();
        most.saturating_sub(self.extents())
    }

    pub fn extents_in_use(&self) -> impl Iterator<Item = ExtentId> {
        self.running.values().flat_map(|compaction| compaction.builder.run.extents.iter().copied())
    }
}

impl Store {
    /// Compacts all runs into one.
    pub fn compact(&mut self) {
        self.compactions.rewrite_all();
        self.advance();
    }

    /// After a checkpoint: compacts everything if the runs take far more room than their contents.
    pub(super) fn review_index(&mut self, grew: bool) {
        self.compactions.tight &= !grew;
        let held: BTreeSet<_> = self.index.runs.iter().flat_map(|run| &run.extents).collect();
        if held.len() as u32 > 2 * self.index_extents_for(self.index.tally.bytes)
            && self.compactions.running.is_empty()
        {
            self.compactions.compact_all_if_useful();
        }
    }

    /// Returns whether a compaction ended.
    pub(super) fn advance_compactions(&mut self) -> bool {
        let mut ended = false;
        if !self.compactions.running.is_empty() {
            for walk in self.compactions.running.keys().copied().collect::<Vec<_>>() {
                ended |= self.advance_compaction(walk);
            }
        }
        self.start_compaction(Room::Ample);
        ended
    }

    /// Starts the compaction that is due, if there is one and `room` for it. Returns whether it
    /// did.
    pub(super) fn start_compaction(&mut self, room: Room) -> bool {
        let runs = &self.index.runs;
        let compacting =
            |run: &Arc<Run>| self.compactions.running.values().any(|m| m.inputs[0].id == run.id);
        let idle = &runs[..runs.iter().position(compacting).unwrap_or(runs.len())];
        let all = self.compactions.all_due && self.compactions.running.is_empty();
        let inputs =
            if all { idle } else { &idle[..runs_to_compact(idle.iter().map(|run| run.bytes))] };
        if inputs.is_empty() {
            self.compactions.all_due &= !all;
            return self.admit_compaction(None);
        }

        let input_bytes: u64 = inputs.iter().map(|run| run.bytes).sum();
        let is_bottom = inputs.len() == runs.len();
        let bytes = if is_bottom { input_bytes.min(self.index.tally.bytes) } else { input_bytes };
        let (count, extents) = (inputs.len(), self.index_extents_for(bytes));
        let shrunk = self.compactions.failed_extents.saturating_sub(extents);
        let beyond_failure = (self.compactions.failed_with_free + 1)
            .saturating_sub(self.checkpoint_extents() + shrunk);
        let wanted = if room == Room::Ample { extents } else { 1 };
        if !self.admit_compaction(Some(wanted.max(beyond_failure))) {
            return false;
        }
        self.compactions.all_due &= !all;
        self.compact_newest(count, bytes, false);
        true
    }

    /// For a stall in which the compaction that is due does not fit. Each checkpoint in a stall writes a
    /// tiny run, which keeps the old manifests beside it from being freed. So this compacts as many of
    /// the newest runs as do fit, if that frees more extents than it takes. Returns whether it began.
    pub(super) fn pack_newest_runs(&mut self) -> bool {
        let (runs, free) = (&self.index.runs, self.medium.extents.free_count());
        let newest = runs.first().map(|run| run.id);
        if !self.compactions.running.is_empty() || self.compactions.packed_from == newest {
            return false;
        }
        let shares_last_extent = free == 1;
        let room = free.saturating_sub(self.checkpoint_extents()).max(shares_last_extent.into());
        // An extent is freed with the oldest run that is in it.
        let mut seen = BTreeSet::new();
        let own = |run: &Arc<Run>| run.extents.iter().filter(|&&it| seen.insert(it)).count() as u32;
        let own_extents = Vec::from_iter(runs.iter().rev().map(own));
        let (manifest_bytes, mut bytes, mut freed, mut chosen) =
            (self.manifest_bytes(), 0, 0, None);
        for (count, (run, own)) in (1..).zip(runs.iter().zip(own_extents.iter().rev())) {
            (bytes, freed) = (bytes + run.bytes, freed + own);
            let extents = self.index_extents_for(bytes + manifest_bytes);
            if count > 1 && extents <= room && extents < freed {
                chosen = Some((count, bytes));
            }
        }
        let Some((count, bytes)) = chosen else { return false };
        self.compactions.packed_from = newest;
        self.compact_newest(count, bytes, shares_last_extent);
        true
    }

    /// Begins to compact the newest `count` runs, into one of at most about `bytes`.
    fn compact_newest(&mut self, count: usize, bytes: u64, shares_last_extent: bool) {
        let inputs = self.index.runs[..count].to_vec();
        let run = Run::new(self.index.next_run_id(), inputs[0].cut_at);
        let compaction = Compaction {
            inputs,
            is_bottom: count == self.index.runs.len(),
            builder: RunBuilder::new(run, self.config.leaf_bytes),
            own_stream: (bytes > half_bytes(&self.medium.geometry).into())
                .then(IndexStream::default),
            extents: self.index_extents_for(bytes),
            free_at_start: self.medium.extents.free_count(),
            shares_last_extent,
            written: None,
        };
        self.compactions.running.insert(self.walks.start(Job::Compaction), compaction);
    }

    /// Returns whether it ended.
    fn advance_compaction(&mut self, walk: WalkId) -> bool {
        let for_checkpoints = self.checkpoint_extents();
        let Self { compactions, medium, index, index_stream, .. } = self;
        let compaction = compactions.get(walk);
        let leave_free = if compaction.shares_last_extent { 0 } else { for_checkpoints };
        let stream = compaction.own_stream.as_mut().unwrap_or(index_stream);
        stream.priority = Priority::Background;
        let stored =
            compaction.builder.store(stream, medium, &mut index.cache, leave_free).is_some();
        if !stored || (compaction.builder.finished && compaction.written.is_none()) {
            let written = *compaction.written.insert(stream.write_out(medium));
            medium.scheduler.want(written);
        }
        let scheduler = &medium.scheduler;
        let landed =
            |written| scheduler.is_durable(scheduler.edge(Edge::CompactionBeforeUse, written));
        let Some(written) = compaction.written.filter(|&written| !stored || landed(written)) else {
            return false;
        };

        let compaction = compactions.running.remove(&walk).expect("it was there a moment ago");
        compactions.retired = true;
        if stored {
            compactions.failed_with_free = 0;
            index.install(compaction.builder.run, &compaction.inputs);
            self.stats.compactions += 1;
            self.victims.reconsider();
            // Or writers would wait for the room that it replaced until the next one is due.
            if compaction.own_stream.is_some() {
                self.checkpoints.request();
            }
        } else {
            // Checkpoints may have taken some of what was free at its start.
            let had = compaction.builder.run.extents.len() as u32 + leave_free;
            compactions.failed_with_free = had.min(compaction.free_at_start);
            compactions.failed_extents = compaction.extents;
            compactions.abandoned_writes =
                medium.scheduler.and(compactions.abandoned_writes, written);
            index.evict(&compaction.builder.run);
            self.walks.cancel(walk);
            self.stats.abandoned_compactions += 1;
        }
        true
    }
}

#[cfg(test)]
mod tests;
