//! Which of an exported disk's writes a cluster has had.
//!
//! That the cluster lacks one says nothing by itself, as it may have deleted it.

use cairn_map::{Branch, Epoch, Map, PartitionId, Timeline};
use cairn_store::Version;
use serde::{Deserialize, Serialize};

/// Which cluster the disk is of, and which history of that.
#[derive(Serialize, Deserialize)]
pub struct History {
    pub label: [u8; 32],
    /// `None` if it is damaged, or the disk is of a release that kept none.
    pub timeline: Option<Timeline>,
}

/// Where a disk's history left the cluster's.
#[derive(Serialize, Deserialize)]
pub struct Parting {
    /// The last epoch that they all came through.
    shared: Epoch,
    /// For each partition, the last of the disk's epochs from which the cluster may have had a write.
    /// A half of a partition that has split keeps the low bits of its number.
    reached: Vec<Epoch>,
}

/// Whose a write on the disk is.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Origin {
    /// It is of an epoch that the cluster came through too.
    Shared,
    /// The cluster has never had it.
    Apart,
    Unknown,
}

impl Parting {
    pub fn find(map: &Map, disk: Option<&Timeline>) -> Self {
        let Some(disk) = disk else { return Self { shared: Epoch(0), reached: Vec::new() } };
        let shared = map.timeline(Epoch(0), map.epoch()).last_shared(disk);
        if shared >= map.rebuilt_at() {
            // A map that merely ends there may be lagging.
            let reached = Vec::from_iter((shared < map.epoch()).then_some(shared));
            return Self { shared, reached };
        }
        let (partition_count, branches) = map.admitted_branches();
        Self::among(&branches, &Vec::from_iter(map.rebuilds()), partition_count, disk)
    }

    /// A rebuilt map has admitted `branches`. One may be the disk's own, in other partitions.
    fn among(
        branches: &[&Branch],
        rebuilds: &[Epoch],
        partition_count: u32,
        disk: &Timeline,
    ) -> Self {
        let partings = Vec::from_iter(branches.iter().map(|it| it.timeline.last_shared(disk)));
        let shared = partings.iter().copied().min().unwrap_or_default();
        let reached = |id| {
            let each = branches.iter().zip(&partings).filter_map(|(branch, parting)| {
                let written = branch.written.get(&PartitionId(id))?;
                // Nothing records which histories an earlier rebuild admitted.
                let merged = rebuilds.iter().filter(|&&it| it <= branch.timeline.last);
                merged.chain([written.min(parting)]).copied().max()
            });
            each.fold(shared, Epoch::max)
        };
        Self { shared, reached: (0..partition_count).map(reached).collect() }
    }

    /// Of a `write` in that `partition` of the `disk` that this was found for.
    pub fn origin(&self, disk: &Timeline, partition: PartitionId, write: Version) -> Origin {
        // A step may be a change of tags, whose bytes are as old as the write that it stands on.
        let stands_on_nothing = (write.counter, write.writer, write.step) == (0, 0, 1);
        let epoch = Epoch(if stands_on_nothing { write.born_in() } else { write.epoch });
        let nth = (partition.0 as usize).checked_rem(self.reached.len());
        // What is of a skipped epoch is a copy from a third history.
        let is_apart = nth.is_some_and(|nth| epoch.min(disk.last) > self.reached[nth])
            && disk.skip_over(epoch).is_none();
        match (write.born_in() <= self.shared.0, is_apart) {
            (true, _) => Origin::Shared,
            (false, true) => Origin::Apart,
            (false, false) => Origin::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Origin::{Apart, Shared, Unknown};
    use super::*;

    /// One that has skipped from `start` to `end`, and has last `written` each partition then.
    fn branch((start, end): (u64, u64), last: u64, written: &[(u32, u64)]) -> Branch {
        let skips = Vec::from_iter((start < end).then_some(Epoch(start)..Epoch(end)));
        Branch {
            timeline: Timeline { last: Epoch(last), skips, ..Timeline::default() },
            written: written.iter().map(|&(id, at)| (PartitionId(id), Epoch(at))).collect(),
        }
    }

    #[test]
    fn a_write_is_apart_only_if_no_admitted_disk_can_have_had_it() {
        let disk = branch((30, 40), 50, &[]).timeline;
        let kept = branch((11, 100), 110, &[(0, 105)]);
        let same_side = branch((30, 40), 50, &[(1, 20)]);
        let merged = branch((11, 1000), 1010, &[(2, 5)]);
        let parting = Parting::among(&[&kept, &same_side, &merged], &[Epoch(1000)], 4, &disk);
        for (partition, write, origin) in [
            (0, [10, 1, 1, 0, 10], Shared),
            (0, [11, 1, 1, 0, 11], Apart),
            (0, [35, 1, 1, 0, 35], Unknown),
            // New tags on an old object, and a conditional put of a new one.
            (0, [10, 1, 1, 1, 20], Unknown),
            (0, [10, 0, 0, 1, 20], Apart),
            (1, [20, 1, 1, 0, 20], Unknown),
            (5, [20, 1, 1, 0, 20], Unknown),
            (1, [21, 1, 1, 0, 21], Apart),
            (2, [21, 1, 1, 0, 21], Unknown),
        ] {
            let found = parting.origin(&disk, PartitionId(partition), Version::from_words(write));
            assert_eq!(found, origin, "{write:?} in {partition}");
        }
    }
}
