//! Starting a large rebuild in waves.
//!
//! Each move changes its partition's epoch, has every node save its map, and sends the new member to
//! its sources at once. A rack is a tenth of all seats. Its rebuild takes hours, so it loses nothing by
//! taking some seconds to start.

use std::collections::{BTreeMap, BTreeSet};

use super::{Reason, Step};
use crate::{Change, Map};

/// A wave moves one in so many partitions.
const PARTITIONS_PER_MOVE: usize = 64;
/// So many moves disturb no cluster.
const FEW_MOVES: usize = 256;

/// Keeps those of `steps` that make up the next wave, and says whether any others are left.
///
/// A disk gets all its seats in one wave, as each further round would read its sources' indexes again.
/// A partition that is down to one good copy never waits.
pub fn keep_first_wave(map: &Map, steps: &mut Vec<Step>) -> bool {
    let size = FEW_MOVES.max(map.partition_count() as usize / PARTITIONS_PER_MOVE);
    let destination = |step: &Step| match step.change {
        Change::StartMove { to, .. } if step.reason >= Reason::Rebuild => Some(to),
        _ => None,
    };
    let destinations = Vec::from_iter(steps.iter().filter_map(destination));
    let mut seats = BTreeMap::<_, usize>::new();
    destinations.iter().for_each(|&disk| *seats.entry(disk).or_default() += 1);
    let (mut chosen, mut moves) = (BTreeSet::new(), 0);
    for disk in destinations {
        if moves < size && chosen.insert(disk) {
            moves += seats[&disk];
        }
    }
    steps.retain(|step| destination(step).is_none_or(|disk| chosen.contains(&disk)));
    chosen.len() < seats.len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, DiskId, PartitionId};

    fn moves(reason: Reason, partitions: std::ops::Range<u32>) -> impl Iterator<Item = Step> {
        partitions.map(move |id| {
            let (partition, from, to) = (PartitionId(id), DiskId(999), DiskId(id % 100));
            Step { reason, change: Change::StartMove { partition, from, to } }
        })
    }

    #[test]
    fn a_wave_has_all_that_is_endangered_and_whole_disks_of_the_rest() {
        let map = Map::new(ClusterId(1), (2, 3));
        let urgent = Vec::from_iter(moves(Reason::Endangered, 0..300));
        let mut left =
            Vec::from_iter(urgent.iter().cloned().chain(moves(Reason::Rebuild, 300..1300)));
        let mut sizes = Vec::new();
        loop {
            let mut wave = left.clone();
            let has_more = keep_first_wave(&map, &mut wave);
            left.retain(|it| !wave.contains(it));
            assert_eq!(has_more, !left.is_empty());
            sizes.push(wave.len());
            if !has_more {
                break;
            }
        }
        assert_eq!(sizes, [300 + 260, 260, 260, 220]);
    }
}
