//! Partitions share sets of three nodes, so that few such sets hold all copies of anything.
//!
//! Three nodes that are lost at once lose data only if they are the *triple* (or copyset) of some
//! partition. The partitions of one triple are on different disks of its nodes, so each disk still
//! has peers all over the cluster. See `journal/sharing-node-triples.md`.

use std::collections::BTreeSet;

use super::fleet::Fleet;
use crate::{NodeId, REPLICAS};

/// A node's triples are its sources in a rebuild, so it needs many.
const MIN_TRIPLES_PER_NODE: usize = 64;
/// No data is moved to bring the average node into fewer triples than this.
const TOLERATED_TRIPLES_PER_NODE: usize = 100;
/// Nor to bring the chance that three nodes are a triple below one in so many.
const TOLERATED_ODDS: usize = 100;

/// In order of id.
pub(super) type Triple = [NodeId; REPLICAS];

pub(super) fn sorted(mut nodes: [NodeId; REPLICAS]) -> Triple {
    nodes.sort_unstable();
    nodes
}

/// `triple`, with `to` in place of `from`.
pub(super) fn replaced(triple: Triple, from: NodeId, to: NodeId) -> Triple {
    sorted(triple.map(|node| if node == from { to } else { node }))
}

/// How far a cluster's partitions should share triples.
pub(super) struct Sharing {
    /// How many partitions a new cluster puts on each triple: a power of two, and about as many as
    /// a node has disks.
    pub(super) group: usize,
    /// With more triples than this, seats are swapped. It is a third more than a new cluster has.
    /// `None` if the cluster is so small, or so large, that it cannot have too many.
    pub(super) max_triples: Option<usize>,
}

impl Sharing {
    pub(super) fn new(fleet: &Fleet<'_>, partitions: usize) -> Self {
        let nodes = BTreeSet::from_iter(fleet.serving().map(|it| fleet.node_of[it])).len().max(1);
        let disks_per_node = fleet.serving().count() / nodes;
        let largest = partitions * REPLICAS / nodes / MIN_TRIPLES_PER_NODE;
        let group = disks_per_node.next_power_of_two().min(1 << largest.max(1).ilog2());
        let possible = nodes * (nodes - 1) * nodes.saturating_sub(2) / 6;
        let max_triples = (partitions / group * 4 / 3)
            .max(nodes * TOLERATED_TRIPLES_PER_NODE / REPLICAS)
            .max(possible / TOLERATED_ODDS);
        Self { group, max_triples: Some(max_triples).filter(|&it| it < partitions.min(possible)) }
    }

    /// Moves aim for no more partitions on one triple, as all of them would be lost together.
    pub(super) fn max_group(&self) -> usize {
        self.group * 3 / 2
    }
}
