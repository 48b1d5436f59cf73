//! What the planner needs to know of the past to move seats off disks that are nearly full.

use std::collections::BTreeMap;
use std::time::Duration;

use cairn_map::placement::{Obstacles, Reason, Step};
use cairn_map::{DiskId, Map, PartitionId};

use crate::Instant;

/// Within so many reporting periods, a node has made a new report and the controller has read it.
const REPORT_LAG_PERIODS: u32 = 3;

#[derive(Default)]
pub struct EarlyReliefs {
    /// See [`Obstacles::early_reliefs`].
    counts: BTreeMap<PartitionId, u32>,
    /// How many partitions each disk holds and has left over, and since when.
    holdings: BTreeMap<DiskId, ([usize; 2], Instant)>,
}

impl EarlyReliefs {
    pub fn watch(&mut self, map: &Map, now: Instant) {
        self.holdings.retain(|&disk, _| map.disk(disk).is_some());
        for disk in map.disks() {
            let holding = [disk.partitions.len(), disk.leftover.len()];
            if self.holdings.get(&disk.id).is_none_or(|&(before, _)| before != holding) {
                self.holdings.insert(disk.id, (holding, now));
            }
        }
    }

    pub fn inform(&self, obstacles: &mut Obstacles, now: Instant, report_every: Duration) {
        let lag = report_every * REPORT_LAG_PERIODS;
        let changed = self.holdings.iter().filter(|(_, (_, since))| now - *since < lag);
        obstacles.outdated = changed.map(|(&disk, _)| disk).collect();
        obstacles.early_reliefs = self.counts.clone();
    }

    pub fn note(&mut self, step: &Step) {
        if let Some(partition) = step.moves_for(Reason::Filling) {
            *self.counts.entry(partition).or_default() += 1;
        }
    }
}
