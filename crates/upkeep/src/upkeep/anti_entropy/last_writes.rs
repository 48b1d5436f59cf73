//! [Settling](super::settle) the last writes that a disk took before it was left alone.
//!
//! Its peers can no longer say that they have those too. But the node that acknowledged one knew it
//! to be committed, and may still. Nothing names that node, so all are asked.

use cairn_map::{Landmark, Level, Map, NodeId, PartitionId, Presence};
use cairn_store::{Key, Version};
use futures::StreamExt;

use super::PAGE_ENTRIES;
use super::digests::Table;
use super::settle::{PEERS_AT_ONCE, is_worth_asking};
use crate::message::{Answer, Question, Refusal};
use crate::upkeep::Host;
use crate::upkeep::disk::ServingDisk;

type Write = (PartitionId, Key, Version);

impl Host {
    /// Gives the number of nodes that were asked.
    pub(super) async fn settle_last_writes(&self, disk: &ServingDisk, table: &Table) -> u32 {
        let map = self.node.map();
        let is_alone = |id| {
            map.partition_count() == table.count()
                && map
                    .members(id)
                    .is_some_and(|all| !all.is_quorum(|it| is_worth_asking(&map, id, it)))
                && map.may_answer_alone(id, disk.id())
        };
        let writes: Vec<Write> = table.unsettled(|it| {
            let lone = it.partitions().iter().filter(|&(&id, _)| is_alone(id));
            lone.flat_map(|(&id, it)| it.keys.iter().map(move |(key, &at)| (id, key.clone(), at)))
                .collect()
        });
        if writes.is_empty() || map.active_level() < Level::FOURTH {
            return 0;
        }
        let may_run = |&node: &NodeId| {
            let mut disks = map.disks_of(node).peekable();
            disks.peek().is_none() || disks.any(|it| it.presence == Presence::Up)
        };
        let asked =
            map.node_ids().filter(may_run).map(|it| self.settle_by(it, &map, table, &writes));
        futures::stream::iter(Vec::from_iter(asked)).buffered(PEERS_AT_ONCE).count().await as u32
    }

    async fn settle_by(&self, node: NodeId, map: &Map, table: &Table, writes: &[Write]) {
        for page in writes.chunks(PAGE_ENTRIES) {
            let entries = page.iter().map(|(_, key, version)| (key.clone(), *version)).collect();
            let question = Question::WereAnswered { under: map.landmark(map.epoch()), entries };
            let Some(Answer::Committed(each)) = self.ask_briefly(node, question).await else {
                return;
            };
            for ((id, key, version), _) in page.iter().zip(each).filter(|&(_, is_so)| is_so) {
                tracing::trace!(path = "settled-by-a-coordinator");
                table.unsettled(|it| it.settle_key(*id, key, *version));
            }
        }
    }

    /// A node's side of that. What it has acknowledged in another history of the map counts for nothing.
    pub(in crate::upkeep) async fn were_answered(
        &self,
        under: Landmark,
        entries: &[(Key, Version)],
    ) -> Result<Vec<bool>, Refusal> {
        if !self.node.catch_up(under.epoch).await || !self.node.peek_map().has_passed(under) {
            return Err(Refusal::Unreachable);
        }
        let coordinator = self.coordinator();
        Ok(entries
            .iter()
            .map(|(key, version)| coordinator.registers.remembers_committed(key, *version))
            .collect())
    }
}
