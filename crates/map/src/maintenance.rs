//! Planned work: the nodes that are expected to be away, and what stopping some would cost.

use std::collections::{BTreeMap, BTreeSet};

use crate::{DiskId, Map, Member, NodeId, Presence, Refusal};

impl Map {
    /// The nodes in maintenance, each with the time at which that ends, in milliseconds since 1970.
    pub fn maintenance(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.maintenance.iter().map(|(&node, &until_ms)| (node, until_ms))
    }

    /// When the maintenance of `node` ends, if it is in one. The controller ends it then.
    pub fn maintenance_until_ms(&self, node: NodeId) -> Option<u64> {
        self.maintenance.get(&node).copied()
    }

    /// The disks that keep `nodes` from stopping, each with a count of partitions. Without `nodes`,
    /// those would have no quorum of disks that have every write, and of which `works` holds.
    pub fn stop_blockers(
        &self,
        nodes: &BTreeSet<NodeId>,
        works: impl Fn(DiskId) -> bool,
    ) -> BTreeMap<DiskId, usize> {
        let stopping = nodes.iter().flat_map(|&node| self.disks_of(node));
        let held = stopping.filter(|disk| !disk.is_lost()).flat_map(|disk| disk.partitions.iter());
        let stays = |it: &Member| !nodes.contains(&it.node);
        let is_sound = |it: &Member| {
            let is_current = it.votes && !it.behind && !it.is_on_probation();
            it.presence == Presence::Up && is_current && works(it.disk)
        };
        let mut blockers = BTreeMap::new();
        for members in BTreeSet::from_iter(held).into_iter().filter_map(|id| self.members(id)) {
            if members.is_quorum(|it| stays(it) && is_sound(it)) {
                continue;
            }
            let has_too_few = members.disks.iter().filter(|it| !stays(it)).count() > 1;
            let blocks = |it: &&Member| if stays(it) { !is_sound(it) } else { has_too_few };
            for member in members.disks.iter().filter(blocks) {
                *blockers.entry(member.disk).or_default() += 1;
            }
        }
        blockers
    }

    pub(crate) fn start_maintenance(&mut self, node: NodeId, until_ms: u64) -> Result<(), Refusal> {
        self.node(node).ok_or(Refusal::NoSuchNode(node))?;
        match self.maintenance.insert(node, until_ms) == Some(until_ms) {
            true => Err(Refusal::AlreadySo),
            false => Ok(()),
        }
    }

    pub(crate) fn end_maintenance(&mut self, node: NodeId, until_ms: u64) -> Result<(), Refusal> {
        if self.maintenance_until_ms(node).ok_or(Refusal::AlreadySo)? != until_ms {
            return Err(Refusal::Overtaken);
        }
        self.maintenance.remove(&node);
        Ok(())
    }
}
