//! Compaction: merging runs, so that lookups stay short and replaced entries give up their room.
//!
//! Runs are tiered. Several merges may be under way on different runs, so that the small ones at
//! the top do not pile up while a large one at the bottom takes its time. A merged run is used as
//! soon as it is durable; the next checkpoint names it, and frees what it replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Store;
use super::walks::{Job, WalkId};
use crate::Edge;
use crate::index::{IndexStream, Run, RunBuilder, half_bytes};
use crate::place::ExtentId;
use crate::scheduler::Dependency;

/// Fewer runs than this are not worth merging.
const LEAST_RUNS: usize = 4;
/// A run joins a merge unless it is this many times larger than all the newer ones together.
const TIER_RATIO: u64 = 2;

/// How much room a merge must have before it starts. One that runs out is abandoned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Room {
    /// Enough even if no key shares anything with the one before.
    Ample,
    /// More than the last one that ran out had.
    Untried,
}

pub struct Merge {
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
pub struct Merges {
    running: BTreeMap<WalkId, Merge>,
    /// All runs are to be merged into one, as soon as none is being merged.
    all_due: bool,
    /// Merging everything has been tried since the last run was added.
    tight: bool,
    /// A merge ran out of room, and none is tried until more than this many extents are free.
    failed_with_free: u32,
    /// A checkpoint would free some index extents.
    pub retired: bool,
    /// What abandoned merges wrote. It must have landed before their extents are used again.
    pub abandoned_writes: Dependency,
}

impl Merges {
    pub fn new(all_due: bool) -> Self {
        Self { all_due, ..Self::default() }
    }

    pub fn get(&mut self, walk: WalkId) -> &mut Merge {
        self.running.get_mut(&walk).expect("a merge outlives its walk")
    }

    /// Replaces every run, and with it any copy that has gone bad.
    pub fn rewrite_all(&mut self) {
        self.all_due = true;
    }

    /// Returns whether that may gain anything.
    pub fn merge_all_if_loose(&mut self) -> bool {
        let loose = !std::mem::replace(&mut self.tight, true);
        self.all_due |= loose;
        loose
    }

    pub fn clear(&mut self) {
        self.running.clear();
    }

    /// How many extents merges have taken for themselves.
    pub fn extents(&self) -> u32 {
        let large = self.running.values().filter(|merge| merge.own_stream.is_some());
        large.map(|merge| merge.builder.run.extents.len() as u32).sum()
    }

    /// How many more they may take.
    pub fn promised_extents(&self) -> u32 {
        let most: u32 = self.running.values().map(|merge| merge.extents).sum();
        most.saturating_sub(self.extents())
    }

    pub fn extents_in_use(&self) -> impl Iterator<Item = ExtentId> {
        self.running.values().flat_map(|merge| merge.builder.run.extents.iter().copied())
    }
}

impl Store {
    /// Merges all runs into one.
    pub fn compact(&mut self) {
        self.merges.rewrite_all();
        self.advance();
    }

    /// After a checkpoint: merges everything if the runs take far more room than their contents.
    pub(super) fn review_index(&mut self, grew: bool) {
        self.merges.tight &= !grew;
        let held: BTreeSet<_> = self.index.runs.iter().flat_map(|run| &run.extents).collect();
        if held.len() as u32 > 2 * self.index_extents_for(self.index.tally.bytes)
            && self.merges.running.is_empty()
        {
            self.merges.merge_all_if_loose();
        }
    }

    /// Returns whether a merge ended.
    pub(super) fn advance_merges(&mut self) -> bool {
        let mut ended = false;
        if !self.merges.running.is_empty() {
            for walk in self.merges.running.keys().copied().collect::<Vec<_>>() {
                ended |= self.advance_merge(walk);
            }
        }
        self.start_merge(Room::Ample);
        ended
    }

    /// Starts the merge that is due, if there is one and `room` for it. Returns whether it did.
    pub(super) fn start_merge(&mut self, room: Room) -> bool {
        let runs = &self.index.runs;
        let merging =
            |run: &Arc<Run>| self.merges.running.values().any(|m| m.inputs[0].id == run.id);
        let idle = &runs[..runs.iter().position(merging).unwrap_or(runs.len())];
        let all = self.merges.all_due && self.merges.running.is_empty();
        let inputs = if all { idle } else { &idle[..tier(idle)] };
        if inputs.is_empty() {
            self.merges.all_due &= !all;
            return self.admit_merge(None);
        }

        let input_bytes: u64 = inputs.iter().map(|run| run.bytes).sum();
        let is_bottom = inputs.len() == runs.len();
        let bytes = if is_bottom { input_bytes.min(self.index.tally.bytes) } else { input_bytes };
        let (count, extents) = (inputs.len(), self.index_extents_for(bytes));
        let free = self.medium.extents.free_count();
        let beyond_failure =
            (self.merges.failed_with_free + 1).saturating_sub(self.checkpoint_extents());
        let wanted = if room == Room::Ample { extents } else { 1 };
        if !self.admit_merge(Some(wanted.max(beyond_failure))) {
            return false;
        }
        let inputs = self.index.runs[..count].to_vec();
        let run = Run::new(self.index.next_run_id(), inputs[0].cut_at);
        let merge = Merge {
            inputs,
            is_bottom,
            builder: RunBuilder::new(run, self.config.leaf_bytes),
            own_stream: (bytes > half_bytes(&self.medium.geometry).into())
                .then(IndexStream::default),
            extents,
            free_at_start: free,
            written: None,
        };
        self.merges.all_due &= !all;
        self.merges.running.insert(self.walks.start(Job::Merge), merge);
        true
    }

    /// Returns whether it ended.
    fn advance_merge(&mut self, walk: WalkId) -> bool {
        let leave_free = self.checkpoint_extents();
        let Self { merges, medium, index, index_stream, .. } = self;
        let merge = merges.get(walk);
        let stream = merge.own_stream.as_mut().unwrap_or(index_stream);
        let stored = merge.builder.store(stream, medium, &mut index.cache, leave_free).is_some();
        if !stored || (merge.builder.finished && merge.written.is_none()) {
            let written = *merge.written.insert(stream.write_out(medium));
            medium.scheduler.want(written);
        }
        let scheduler = &medium.scheduler;
        let landed = |written| scheduler.is_durable(scheduler.edge(Edge::MergeBeforeUse, written));
        let Some(written) = merge.written.filter(|&written| !stored || landed(written)) else {
            return false;
        };

        let merge = merges.running.remove(&walk).expect("it was there a moment ago");
        merges.retired = true;
        if stored {
            merges.failed_with_free = 0;
            index.install(merge.builder.run, &merge.inputs);
            self.stats.merges += 1;
            self.reclaim.reconsider();
            // Or writers would wait for the room that it replaced until the next one is due.
            if merge.own_stream.is_some() {
                self.checkpoints.request();
            }
        } else {
            // Checkpoints may have taken some of what was free at its start.
            let had = merge.builder.run.extents.len() as u32 + leave_free;
            merges.failed_with_free = had.min(merge.free_at_start);
            merges.abandoned_writes = medium.scheduler.and(merges.abandoned_writes, written);
            index.evict(&merge.builder.run);
            self.walks.cancel(walk);
            self.stats.abandoned_merges += 1;
        }
        true
    }
}

/// How many of `runs`, from the newest, should be merged now.
fn tier(runs: &[Arc<Run>]) -> usize {
    let (mut newer_bytes, mut count) = (0, 0);
    for (nth, run) in runs.iter().enumerate() {
        if run.bytes <= TIER_RATIO * newer_bytes {
            count = nth + 1;
        }
        newer_bytes += run.bytes;
    }
    if count >= LEAST_RUNS { count } else { 0 }
}
