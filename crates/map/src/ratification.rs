//! Changes that count only once most nodes have vowed never to forget them.
//!
//! If a restored registry is written to, there are two histories of the map. Their marks need not be
//! reconciled, as a rebuilt registry marks every disk. But their *shapes* could not be: who sits
//! where, and what an id names. So nobody acts on a new shape before it is ratified by a majority,
//! which only one of two histories can have. A rebuilt registry goes on from that one.

use serde::{Deserialize, Serialize};

use crate::{Change, DiskId, Epoch, Landmark, Level, Map, NodeId, PartitionId, Refusal, Rule};

/// A node's part in ratifying.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoterRole {
    /// It has never opened a disk, so its own joining may be unratified.
    Newcomer,
    /// It has opened a disk.
    Established,
    /// An operator declared all its disks lost, so it is not waited for.
    WrittenOff,
    /// It has never started, and the cluster was founded to serve without it. From level 4.
    Listed,
}

impl Change {
    /// What puts the `nodes` of a new cluster in its first map, each by name, zone and address. They count
    /// from the start, unless the `first_nodes` that are to serve would then be no majority.
    pub fn founding(nodes: Vec<[String; 3]>, first_nodes: usize, level: Level) -> Vec<Self> {
        let all_count = first_nodes > nodes.len() / 2 || level < Level::FOURTH;
        let add = |[name, zone, address]: [String; 3]| match all_count {
            true => Self::PutNode { name, zone, address },
            false => Self::ListNode { name, zone, address },
        };
        nodes.into_iter().map(add).collect()
    }
}

impl Map {
    /// The last epoch in which seats, disks, buckets or access keys changed, or a floor rose.
    pub fn shape(&self) -> Landmark {
        self.landmark(self.reshaped_at)
    }

    /// The last epoch that is known to be ratified.
    pub fn ratified(&self) -> Epoch {
        self.ratified
    }

    /// Whether some change waits to be ratified.
    pub fn awaits_ratification(&self) -> bool {
        self.ratified < self.reshaped_at
    }

    /// Whether the vows of the chosen nodes ratify this map. They must be most of all nodes, and
    /// most of the established ones, or a history could win by enrolling nodes of its own.
    pub fn is_majority(&self, chosen: impl Fn(NodeId) -> bool) -> bool {
        self.is_majority_of(|_| true, chosen)
    }

    /// Whether `node` has a disk that is gone, and no partition is left on any of its disks.
    pub fn is_emptied_by_loss(&self, node: NodeId) -> bool {
        self.disks_of(node).all(|it| it.partitions.is_empty())
            && self.disks_of(node).any(|it| it.is_gone())
    }

    /// Whether the chosen nodes are a majority of those that count.
    pub fn is_majority_of(
        &self,
        counts: impl Fn(NodeId) -> bool,
        chosen: impl Fn(NodeId) -> bool,
    ) -> bool {
        let carries = |roles: &[VoterRole]| {
            let voters =
                self.nodes().filter(|node| roles.contains(&node.voter_role) && counts(node.id));
            let (all, ayes) = voters
                .fold((0, 0), |(all, ayes), node| (all + 1, ayes + usize::from(chosen(node.id))));
            all == 0 || ayes > all / 2
        };
        carries(&[VoterRole::Established])
            && carries(&[VoterRole::Established, VoterRole::Newcomer])
    }

    /// Whether `disk` won or kept its seat by a reseating or an end of a move that is not yet ratified.
    /// Another history may have gone the other way, so only the members that both have make a quorum.
    pub(crate) fn is_on_probation(&self, partition: PartitionId, disk: DiskId) -> bool {
        self.probation.contains_key(&(partition, disk)) && self.obeys(Rule::Probation)
    }

    /// Whether some member of a partition has its seat by a change that is not yet ratified.
    pub fn has_probation(&self, id: PartitionId) -> bool {
        self.probation.range((id, DiskId(0))..=(id, DiskId(u32::MAX))).next().is_some()
    }

    /// The epoch that must be ratified, and saved by its node, before `disk` takes part in a round of
    /// a partition, or takes its keys while it has no vote.
    ///
    /// A member that had its seat in the last ratified shape, and has it still, is a member in every
    /// history. It need not wait for what has become of the other seats since.
    ///
    /// One that is unvouched also waits for the last leap. Or a rebuild could go on from a lost history,
    /// whose puts would undo the conditional writes of this one.
    pub fn seat_rests_on(&self, id: PartitionId, disk: DiskId) -> Epoch {
        let partition = self.placed(id);
        let has_stayed = partition.seat_of(disk).is_some()
            && !self.probation.contains_key(&(id, disk))
            && self.placed_at.max(self.rebuilt_at) <= self.ratified;
        let seated_at =
            if has_stayed { partition.seated_at.min(self.ratified) } else { partition.seated_at };
        let is_unvouched = self.disk(disk).is_some_and(|it| it.unvouched.contains(id));
        if is_unvouched { seated_at.max(self.leaps.last()) } else { seated_at }
    }

    pub(crate) fn ratify(&mut self, through: Epoch) -> Result<(), Refusal> {
        if through <= self.ratified {
            return Err(Refusal::AlreadySo);
        }
        // Those vows may have been for the history that was given up.
        if through < self.rebuilt_at {
            return Err(Refusal::Overtaken);
        }
        let in_use = self.active_level();
        self.ratified = through;
        if self.active_level() > in_use {
            self.date_fourth_level();
        }
        let later = self.probation.iter().filter(|(_, since)| **since > through);
        self.probation = later.map(|(&seat, &since)| (seat, since)).collect();
        Ok(())
    }
}
