//! What an operator can ask of a cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use cairn_map::{
    BucketId, Change, Disk, DiskId, Level, Loss, Map, NodeId, PartitionId, Presence, Refusal,
    placement,
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::Host;
use crate::message::{Question, Roster};
use crate::node::PastClocks;
use crate::replica::KeptBucket;
use crate::{NodeReport, OperationError};

/// An operator's command. Each only starts something, which the cluster then sees through.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Moves all partitions off these disks, if the others have room for them.
    Drain(Vec<DiskId>),
    /// Puts drained disks back to use.
    Undrain(Vec<DiskId>),
    /// Rebuilds these silent disks without waiting for the timeout. They may still return.
    GiveUp(Vec<DiskId>),
    /// These disks will never return, or must not be members if they do. There is no way back.
    DeclareLost(Vec<DiskId>),
    /// Takes empty disks out of the map.
    ForgetDisks(Vec<DiskId>),
    /// Takes a node out of the map, with its empty disks.
    ForgetNode(NodeId),
    /// In every partition that is in doubt, takes what is left for the truth. Keys may go back to
    /// older values, and deleted ones may return.
    AcceptSurvivors,
    /// The same, in one partition.
    AcceptSurvivor(PartitionId),
    /// Doubles the number of partitions.
    Split,
    /// Starts a scrub of every disk.
    Scrub,
    /// Founds the registry anew from the nodes' maps, after it lost its data or was restored from
    /// a backup. Every node must answer, but for those named. To repeat it stops the wait for a node
    /// that has gone since.
    RebuildRegistry {
        /// Nodes that are gone for good. An id might mean another node in another's map.
        without: Vec<String>,
        /// Nodes to wait for afterwards, though no saved map may know them. One that is also in
        /// `without` is not gone, but cannot answer yet.
        with: Vec<String>,
    },
    /// The registry has only restarted, and was not restored from a backup. So nodes that went down
    /// together with it need not wait for the others.
    TrustRegistry,
    /// Has every disk forget the dates of deleted objects that are ahead of the clocks, so that it
    /// marks no more new objects. One of those may then pass for a deleted one, by its date.
    ForgetFutureDates,
    /// Says that the cluster is [never restored](Map::is_never_restored), or takes that back.
    SetNeverRestored(bool),
    /// For so long from now, these nodes may be away without being given up.
    StartMaintenance(Vec<NodeId>, Duration),
    /// Ends that early. A node that has been away for long enough is then given up.
    EndMaintenance(Vec<NodeId>),
    /// Brings a removed bucket back, under another name and in doubt, with the values that are kept of it.
    ReviveBucket(KeptBucket),
    /// Has every disk erase those instead, even one that returns with more.
    PurgeBucket(BucketId),
    /// Moves the count of the time, either way, to what the clocks show, on the word that they were
    /// [right](PastClocks::Right).
    AcceptTime {
        /// What the operator has seen them show, in milliseconds since 1970.
        seen_ms: Option<u64>,
    },
}

impl Host {
    /// Carries out a command, on any node. To repeat one is harmless, except for a split.
    pub async fn operate(&self, operation: Operation) -> Result<(), OperationError> {
        match operation {
            Operation::RebuildRegistry { without, with } => {
                let roster = Roster { without, with };
                match self.guard.rebuild_registry(roster.clone()).await {
                    Err(OperationError::RegistryIsSound)
                        if self.excuse_from_roll_call(roster.gone()).await? =>
                    {
                        Ok(())
                    }
                    outcome => outcome,
                }
            }
            Operation::AcceptSurvivors => {
                let doubted = self.follower().refresh().await?.doubted().collect();
                self.accept(doubted).await
            }
            Operation::AcceptSurvivor(partition) => self.accept(vec![partition]).await,
            Operation::TrustRegistry => self.trust_registry().await,
            Operation::SetNeverRestored(is_so) => self.set_never_restored(is_so).await,
            Operation::StartMaintenance(nodes, limit) => self.start_maintenance(nodes, limit).await,
            Operation::ReviveBucket(kept) => self.revive_bucket(kept).await,
            Operation::PurgeBucket(bucket) => self.purge_bucket(bucket).await,
            Operation::AcceptTime { seen_ms } => {
                self.node.accept_time(seen_ms, PastClocks::Right).await.map(drop)
            }
            Operation::Scrub => self.ask_every_node(|| Question::Scrub).await,
            Operation::ForgetFutureDates => {
                let last_s = self.node.time_of_day_ms().await / 1000;
                self.ask_every_node(|| Question::ForgetDatesAfter { last_s }).await
            }
            operation => {
                let map = self.follower().refresh().await?;
                let drain = match &operation {
                    Operation::Drain(disks) => {
                        let reports = self.reports().await?;
                        Some((disks.clone(), stored_bytes(&map, reports.iter().map(|it| &it.1))))
                    }
                    _ => None,
                };
                // Judged by the map that it lands on, which has any drain that was quicker.
                let asked = operation.clone();
                let is_safe = move |map: &Map| match &drain {
                    Some((disks, bytes)) => Ok(placement::check_removal(map, disks, *bytes)?),
                    None => check_forgetting(&asked, map),
                };
                let changes = changes_for(&operation, &map);
                self.follower().propose_together(changes, is_safe).await??;
                if let Operation::ForgetNode(node) = operation {
                    let registry = &self.node.env.registry;
                    while let Some(last) = registry.reports(Some(node)).await?.pop() {
                        match registry.report(node, Some(last.revision), None).await {
                            // It reports until it hears that it is forgotten.
                            Err(cairn_map::registry::Error::Conflict) => {}
                            removed => return Ok(removed?),
                        }
                    }
                }
                Ok(())
            }
        }
    }

    async fn ask_every_node(&self, question: impl Fn() -> Question) -> Result<(), OperationError> {
        let nodes: Vec<_> = self.node.map().node_ids().collect();
        let answers = join_all(nodes.iter().map(|&node| self.ask_briefly(node, question())));
        let silent = nodes.iter().zip(answers.await).find(|(_, answer)| answer.is_none());
        silent.map_or(Ok(()), |(&node, _)| Err(OperationError::unanswered(&self.node.map(), node)))
    }
}

/// Whether the cluster needs nothing more of `disk`, so that it can be forgotten and pulled.
pub fn can_forget(map: &Map, disk: &Disk) -> bool {
    disk.partitions.is_empty()
        && check_forgetting(&Operation::ForgetDisks(vec![disk.id]), map).is_ok()
}

fn check_forgetting(operation: &Operation, map: &Map) -> Result<(), Refusal> {
    check_rebuild(operation, map).and_then(|()| check_hand_over(operation, map))
}

/// While a rebuilt map may lack members, the disks that it has are what tells those from disks that
/// were removed long ago. The controller removes none either.
fn check_rebuild(operation: &Operation, map: &Map) -> Result<(), Refusal> {
    let forgets_a_disk = match operation {
        Operation::ForgetDisks(_) => true,
        &Operation::ForgetNode(node) => map.disks_of(node).next().is_some(),
        _ => false,
    };
    if forgets_a_disk && map.may_lack_any_members() {
        return Err(Refusal::StillRebuilding);
    }
    Ok(())
}

/// A disk that has left a partition may have the last copy of a write until it has handed over, and
/// once it is out of the map no round waits for it. Only a node that has been given up is taken to
/// be gone for good, keys and all.
fn check_hand_over(operation: &Operation, map: &Map) -> Result<(), Refusal> {
    let disks: Vec<_> = match operation {
        Operation::ForgetDisks(disks) => disks.iter().filter_map(|&it| map.disk(it)).collect(),
        &Operation::ForgetNode(node) => map.disks_of(node).filter(|it| !it.is_gone()).collect(),
        _ => Vec::new(),
    };
    let mut drained = disks.into_iter().filter(|it| it.partitions.is_empty() && !it.is_lost());
    drained
        .find(|it| !it.leftover.is_empty())
        .map_or(Ok(()), |it| Err(Refusal::NotHandedOver(it.id)))
}

fn changes_for(operation: &Operation, map: &Map) -> Vec<Change> {
    let each = |disks: &[DiskId], change: &dyn Fn(DiskId) -> Change| {
        disks.iter().copied().map(change).collect::<Vec<_>>()
    };
    let forget = |disk| Change::RemoveDisk { disk };
    // By way of the opposite, within one epoch, so that there is a delta even if it is already so.
    // An abandoned command that is still on its way then loses its swap.
    let set_draining = |disks, is_so: bool| {
        let set = |draining| each(disks, &|disk| Change::SetDraining { disk, draining });
        [set(!is_so), set(is_so)].concat()
    };
    match operation {
        Operation::Drain(disks) => set_draining(disks, true),
        Operation::Undrain(disks) => set_draining(disks, false),
        Operation::GiveUp(disks) => each(disks, &|disk| {
            let opened_at = map.disk(disk).map(|disk| disk.opened_at).unwrap_or_default();
            match map.active_level() >= Level::FOURTH {
                true => Change::ReleaseDisk { disk, opened_at },
                false => Change::SetPresence { disk, opened_at, presence: Presence::GivenUp },
            }
        }),
        Operation::DeclareLost(disks) => {
            each(disks, &|disk| Change::LoseDisk { disk, loss: Loss::Declared })
        }
        Operation::ForgetDisks(disks) => each(disks, &forget),
        &Operation::ForgetNode(node) => {
            let disks = map.disks_of(node).map(|disk| forget(disk.id));
            disks.chain([Change::RemoveNode { node }]).collect()
        }
        Operation::EndMaintenance(nodes) => {
            // Even where there is none, the map must change, or a start that has failed could still land.
            let end = |&node| {
                [
                    Change::StartMaintenance { node, until_ms: 0 },
                    Change::EndMaintenance { node, until_ms: 0 },
                ]
            };
            nodes.iter().flat_map(end).collect()
        }
        Operation::Split => vec![Change::Split { count: map.partition_count() }],
        Operation::AcceptSurvivors
        | Operation::AcceptSurvivor(_)
        | Operation::Scrub
        | Operation::StartMaintenance(..)
        | Operation::TrustRegistry
        | Operation::SetNeverRestored(_)
        | Operation::ForgetFutureDates
        | Operation::ReviveBucket(_)
        | Operation::PurgeBucket(_)
        | Operation::AcceptTime { .. }
        | Operation::RebuildRegistry { .. } => Vec::new(),
    }
}

/// The size of one copy of everything, from how much the reported disks hold for each seat.
pub(super) fn stored_bytes<'a>(map: &Map, reports: impl Iterator<Item = &'a NodeReport>) -> u64 {
    let mut joins = BTreeMap::<DiskId, usize>::new();
    for moving in map.moving().filter_map(|id| map.partition(id)?.moving) {
        *joins.entry(moving.to).or_default() += 1;
    }
    let (mut used_bytes, mut seats) = (0, 0);
    for report in reports.flat_map(|report| &report.disks) {
        // A disk that is gone loses its seats, and its last report does not shrink with them.
        let Some(disk) = map.disk(report.disk).filter(|disk| !disk.is_gone()) else { continue };
        // The planner compares this with whole devices, of which a store keeps a part for itself.
        let share = report.used_bytes as f64 / report.capacity_bytes.max(1) as f64;
        used_bytes += (share * disk.capacity_bytes as f64) as u64;
        seats += disk.partitions.len() - joins.get(&disk.id).unwrap_or(&0);
    }
    used_bytes / (seats as u64).max(1) * u64::from(map.partition_count())
}
