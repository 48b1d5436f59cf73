//! Planned work: ending a maintenance on time, and judging whether nodes are safe to stop.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use cairn_map::{Change, Disk, DiskId, Map, NodeId, Presence, registry};

use super::Host;
use super::fitness::{Fault, place};
use super::registry_machines::Machines;
use crate::OperationError;
use crate::message::Answer;

/// How far apart the clocks that date a maintenance may be, if there is no third to decide.
const MAX_DISAGREEMENT_MS: u64 = 60_000;

impl Host {
    /// Its end is a time of day, which the right clocks will judge. So a wrong one must not choose it.
    pub(super) async fn start_maintenance(
        &self,
        nodes: Vec<NodeId>,
        limit: Duration,
    ) -> Result<(), OperationError> {
        let now_ms = match self.node.cluster_time().await {
            Ok(it) if it.latest_ms - it.earliest_ms <= MAX_DISAGREEMENT_MS => it.latest_ms,
            Ok(_) => return Err(OperationError::UnknownTime),
            Err(_) => self.node.env.runtime.wall_ms(),
        };
        let until_ms = now_ms + limit.as_millis() as u64;
        let start = |node| Change::StartMaintenance { node, until_ms };
        let changes = nodes.into_iter().map(start).collect();
        Ok(self.follower().propose_together(changes, |_| Ok(())).await??)
    }

    /// Why requests could fail if `nodes` stopped now; nothing if they are safe to stop.
    ///
    /// The nodes that are `stopping` count as stopped. So do those in maintenance, or two operators
    /// could each be told to go ahead.
    pub async fn risks_of_stopping(
        &self,
        nodes: &BTreeSet<NodeId>,
        stopping: &BTreeSet<NodeId>,
    ) -> Result<Vec<String>, registry::Error> {
        let waits_only_for_marks = |map: &Map| {
            let is_catching_up = |it: &Disk| {
                let stays = it.presence == Presence::Up && !nodes.contains(&it.node);
                stays && it.unsynced.is_empty() && !it.behind.is_empty()
            };
            let blockers = map.stop_blockers(nodes, |_| true);
            !blockers.is_empty() && blockers.keys().all(|&id| is_catching_up(map.seated(id)))
        };
        self.follower().refresh().await?;
        let mut open_marks = self.outlast_marks(waits_only_for_marks).await;
        let answers = self.ask_for_reports().await.into_iter();
        let reports = BTreeMap::from_iter(answers.filter_map(|(node, answer)| match answer {
            Some(Answer::Report(report)) => Some((node, report)),
            _ => None,
        }));
        // Afterwards, so that the map knows of whatever opening a node has reported.
        let map = open_marks.review(&*self.follower().refresh().await?);
        let report_of = |node| match reports.get(&node) {
            _ if map.maintenance_until_ms(node).is_some() => Err("is in maintenance"),
            _ if stopping.contains(&node) => Err("is stopping"),
            report => report.ok_or("does not answer"),
        };
        let fault = |id| {
            let disk = map.seated(id);
            match report_of(disk.node) {
                Ok(report) => Fault::of(disk, report).map(|fault| fault.to_string()),
                Err(absence) => Some(absence.to_owned()),
            }
        };

        let mut risks = Vec::new();
        if !map.is_majority(|node| !nodes.contains(&node) && report_of(node).is_ok()) {
            risks.push("half of the nodes or more would be stopped or in maintenance".into());
        }
        if map.doubted().next().is_some() || map.unheard().next().is_some() {
            risks.push("a recovery is under way; finish what `cairn admin status` asks for".into());
        }
        let staying = |node| {
            let report = report_of(node).ok().filter(|_| !nodes.contains(&node))?;
            Some((&map.node(node)?.name, report))
        };
        for (name, report) in map.node_ids().filter_map(staying) {
            risks.extend(report.unreported.iter().map(|why| {
                format!("writes need the registry while a node is away, and it fails {name}: {why}")
            }));
            let peers = report.severed.iter().filter_map(|&peer| staying(peer));
            risks.extend(peers.map(|(peer, _)| format!("{name} cannot reach {peer}")));
        }
        for (disk, count) in map.stop_blockers(nodes, |disk| fault(disk).is_none()) {
            let place = place(&map, disk);
            risks.push(match nodes.contains(&map.seated(disk).node) {
                true => {
                    format!("{place} shares {count} partitions with another disk that would stop")
                }
                false => {
                    let fault = fault(disk).unwrap_or("has yet to catch up".into());
                    need(&map, disk, count, &fault)
                }
            });
        }
        Ok(risks)
    }

    /// The same, for disks that seemed fit and have since shown these `faults`.
    pub fn risks_from_faults(
        &self,
        nodes: &BTreeSet<NodeId>,
        faults: &BTreeMap<DiskId, String>,
    ) -> Vec<String> {
        let map = self.node.map();
        let blockers = map.stop_blockers(nodes, |disk| !faults.contains_key(&disk)).into_iter();
        blockers
            .filter_map(|(disk, count)| Some(need(&map, disk, count, faults.get(&disk)?)))
            .collect()
    }

    /// Why the registry would stop if the machines of `nodes` did.
    ///
    /// Those of nodes that are `stopping` or in maintenance count as stopped, with their members.
    pub async fn risk_to_the_registry(
        &self,
        nodes: &BTreeSet<NodeId>,
        stopping: &BTreeSet<NodeId>,
    ) -> Result<Option<String>, registry::Error> {
        let (voters, map) =
            (self.node.env.registry.voters().await?, self.follower().refresh().await?);
        let machine = |id| {
            let address = map.node(id)?.address.parse::<SocketAddr>().ok()?;
            Some(address.ip().to_canonical())
        };
        let away = map.maintenance().map(|(id, _)| id).chain(stopping.iter().copied());
        let machines = Machines {
            all: map.node_ids().filter_map(machine).collect(),
            going: nodes.iter().copied().filter_map(machine).collect(),
            away: away.filter_map(machine).collect(),
        };
        Ok(machines.risk_to(&voters))
    }

    /// Ends each maintenance whose time is up by most clocks.
    ///
    /// A controller that hears no peer goes by its own, as it may be the very node that must be given up.
    /// If that clock is ahead, a rebuild only begins when it would have with no maintenance.
    pub(super) async fn expired_maintenance(&self, map: &Map) -> Vec<Change> {
        if map.maintenance().next().is_none() {
            return Vec::new();
        }
        let runtime = &self.node.env.runtime;
        let now_ms = match runtime.within(self.upkeep.report_every, self.node.cluster_time()).await
        {
            Some(Ok(time)) => time.earliest_ms,
            _ => runtime.wall_ms(),
        };
        let expired = map.maintenance().filter(|&(_, until_ms)| until_ms < now_ms);
        expired.map(|(node, until_ms)| Change::EndMaintenance { node, until_ms }).collect()
    }
}

fn need(map: &Map, disk: DiskId, count: usize, fault: &str) -> String {
    format!("{count} partitions would need {}, which {fault}", place(map, disk))
}

/// Asks for each node in maintenance that a rebuild waits for. A rebuild needs two members, so to
/// give the node up would not help.
pub(super) fn needed_nodes(map: &Map) -> impl Iterator<Item = String> {
    map.maintenance().filter_map(|(node, _)| {
        let away = map.disks_of(node).filter(|disk| disk.presence == Presence::Silent);
        let count = away
            .flat_map(|disk| map.partitions_of(disk).filter(|(_, it)| it.seats.contains(&disk.id)))
            .filter(|(_, it)| it.seats.iter().any(|&seat| map.seated(seat).is_gone()))
            .count();
        let name = &map.node(node).filter(|_| count > 0)?.name;
        Some(format!(
            "node {name} is away for maintenance, and {count} of its partitions have lost another \
             disk; they take no writes and cannot be rebuilt without it, so bring it back now"
        ))
    })
}
