//! The map's disks, numbered densely and grouped into domains.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::{Disk, DiskId, Map, NodeId, REPLICAS};

/// A disk's place in [`Fleet::disks`].
pub(super) type DiskIndex = usize;

/// A zone or a node, counted from zero.
pub(super) type Domain = usize;

/// How full a disk is, in seats for each byte of capacity. Only the order means anything.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fullness(u64);

pub(super) struct Fleet<'a> {
    /// Shuffled, so that ties between equal disks do not all go to the first few nodes.
    pub(super) disks: Vec<&'a Disk>,
    pub(super) domain_of: Vec<Domain>,
    pub(super) node_of: Vec<NodeId>,
    pub(super) domains: usize,
    /// Whether each disk is one that partitions may stay on.
    pub(super) in_service: Vec<bool>,
    pub(super) random: Xoshiro256PlusPlus,
    index_by_id: Vec<DiskIndex>,
}

impl<'a> Fleet<'a> {
    /// The disks of `map`, as if those in `leaving` were being drained as well.
    pub(super) fn new(map: &'a Map, leaving: &[DiskId]) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(map.epoch().0);
        let mut disks: Vec<_> = map.disks().collect();
        disks.shuffle(&mut random);
        let mut index_by_id = vec![DiskIndex::MAX; map.last_disk.0 as usize + 1];
        for (index, disk) in disks.iter().enumerate() {
            index_by_id[disk.id.0 as usize] = index;
        }

        let stays = |disk: &Disk| disk.is_in_service() && !leaving.contains(&disk.id);
        let zone = |disk: &Disk| map.node(disk.node).map(|node| node.zone.as_str());
        let zones: BTreeSet<_> = map.disks().filter(|disk| stays(disk)).map(zone).collect();
        let mut numbers = BTreeMap::new();
        let number = |disk: &&Disk| {
            let next = numbers.len();
            let node = (zones.len() < REPLICAS).then_some(disk.node);
            *numbers.entry((zone(disk), node)).or_insert(next)
        };
        let domain_of = disks.iter().map(number).collect();
        let in_service = disks.iter().map(|disk| stays(disk)).collect();
        let node_of = disks.iter().map(|disk| disk.node).collect();
        Self { disks, domain_of, node_of, domains: numbers.len(), in_service, random, index_by_id }
    }

    pub(super) fn index(&self, disk: DiskId) -> DiskIndex {
        self.index_by_id[disk.0 as usize]
    }

    pub(super) fn serving(&self) -> impl Iterator<Item = DiskIndex> {
        (0..self.disks.len()).filter(|&disk| self.in_service[disk])
    }

    /// How full `disk` is halfway through taking its `nth` seat. The lower, the stronger its claim.
    pub(super) fn fullness(&self, disk: DiskIndex, nth: usize) -> Fullness {
        let capacity_bytes = self.disks[disk].capacity_bytes as f64;
        // The bits of positive floating-point numbers sort as the numbers do.
        Fullness(((nth as f64 - 0.5).max(0.0) / capacity_bytes).to_bits())
    }
}
