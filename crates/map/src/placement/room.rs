//! How much a cluster can hold, and whether it can spare some disks.

use super::fleet::Fleet;
use crate::{DiskId, Map, REPLICAS, Shortfall};

/// No operator's change may fill the disks beyond this: garbage collection needs the rest to keep
/// pace.
pub(super) const PLANNED_FILL_PERCENT: u64 = 90;

/// A disk that is fuller than this gives seats to those that stay within the planned fill. The gap
/// between the two keeps seats from going to and fro.
pub const RELIEF_FILL_PERCENT: u64 = 93;

/// A rebuild may go further, as a slow cluster is better than one with two copies. But see
/// `plan/slack.rs` for one that cannot end.
pub(super) const REBUILD_FILL_PERCENT: u64 = 95;

/// How many bytes of objects the disks in service should be asked to hold, in three copies.
pub fn room_bytes(map: &Map) -> u64 {
    room(&Fleet::new(map, &[])).unwrap_or(0)
}

/// Whether the cluster can do without `disks`, when one copy of its objects is `stored_bytes`.
pub fn check_removal(map: &Map, disks: &[DiskId], stored_bytes: u64) -> Result<(), Shortfall> {
    let room_bytes = room(&Fleet::new(map, disks))?;
    if stored_bytes > room_bytes {
        return Err(Shortfall::TooLittleRoom { stored_bytes, room_bytes });
    }
    Ok(())
}

pub(super) fn room(fleet: &Fleet<'_>) -> Result<u64, Shortfall> {
    let mut capacities = vec![0; fleet.domains];
    for disk in fleet.serving() {
        capacities[fleet.domain_of[disk]] += fleet.disks[disk].capacity_bytes;
    }
    capacities.retain(|&bytes| bytes > 0);
    if capacities.len() < REPLICAS {
        return Err(Shortfall::TooFewNodes { nodes: capacities.len() });
    }
    capacities.sort_unstable();
    // However large the largest domains are, each holds one copy, and the others the rest.
    let beside = |largest: usize| {
        let others: u64 = capacities[..capacities.len() - largest].iter().sum();
        others / (REPLICAS - largest) as u64
    };
    Ok((0..REPLICAS).map(beside).fold(u64::MAX, u64::min) / 100 * PLANNED_FILL_PERCENT)
}
