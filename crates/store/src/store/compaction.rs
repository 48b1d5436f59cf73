//! Compaction: merging runs, so that lookups stay short and replaced entries give up their room.
//!
//! Runs are tiered. Several compactions may be under way on different runs, so that the small ones
//! at the top do not pile up while a large one at the bottom takes its time. A compacted run is
//! used as soon as it is durable; the next checkpoint names it, and frees what it replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Store;
use super::walks::{Job, WalkId};
use crate::Edge;
use crate::index::{IndexStream, Run, RunBuilder, half_bytes};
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
        let free = self.medium.extents.free_count();
        let beyond_failure =
            (self.compactions.failed_with_free + 1).saturating_sub(self.checkpoint_extents());
        let wanted = if room == Room::Ample { extents } else { 1 };
        if !self.admit_compaction(Some(wanted.max(beyond_failure))) {
            return false;
        }
        let inputs = self.index.runs[..count].to_vec();
        let run = Run::new(self.index.next_run_id(), inputs[0].cut_at);
        let compaction = Compaction {
            inputs,
            is_bottom,
            builder: RunBuilder::new(run, self.config.leaf_bytes),
            own_stream: (bytes > half_bytes(&self.medium.geometry).into())
                .then(IndexStream::default),
            extents,
            free_at_start: free,
            written: None,
        };
        self.compactions.all_due &= !all;
        self.compactions.running.insert(self.walks.start(Job::Compaction), compaction);
        true
    }

    /// Returns whether it ended.
    fn advance_compaction(&mut self, walk: WalkId) -> bool {
        let leave_free = self.checkpoint_extents();
        let Self { compactions, medium, index, index_stream, .. } = self;
        let compaction = compactions.get(walk);
        let stream = compaction.own_stream.as_mut().unwrap_or(index_stream);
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
            compactions.abandoned_writes =
                medium.scheduler.and(compactions.abandoned_writes, written);
            index.evict(&compaction.builder.run);
            self.walks.cancel(walk);
            self.stats.abandoned_compactions += 1;
        }
        true
    }
}
