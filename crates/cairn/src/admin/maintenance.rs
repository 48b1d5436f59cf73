//! Planned work on a node or a zone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use axum::http::StatusCode;
use cairn_cluster::{Host, Operation};
use cairn_map::{DiskId, Level, Map, NodeId};
use futures::{StreamExt, stream};

use super::api::{Nodes, StopScope, StopVerdict};
use super::commands::node;
use super::status::NODES_AT_ONCE;
use super::{Answer, unavailable};
use crate::daemon::{AdminCall, Daemon};

/// Data has two copies meanwhile. For longer work, a drain is better.
const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
/// The last second of the year 9999, beyond which no date can be written.
const LAST_DATE_S: u64 = 253_402_300_799;

pub async fn start(host: &Host, nodes: &Nodes, duration: &str) -> Result<String> {
    let limit = cairn_units::duration(duration).map_err(anyhow::Error::msg)?;
    ensure!(
        (Duration::from_secs(1)..=MAX_DURATION).contains(&limit),
        "a maintenance lasts from 1s to 7d; repeat the command to extend it, or `drain` instead"
    );
    let ids = resolve(&host.node().map(), nodes)?;
    host.operate(Operation::StartMaintenance(Vec::from_iter(ids), limit)).await?;
    Ok(format!(
        "Put {nodes} in maintenance for {}. Check `cairn admin safe-to-stop` before you stop it.",
        humantime::format_duration(limit)
    ))
}

pub async fn end(host: &Host, nodes: &Nodes) -> Result<String> {
    let ids = resolve(&host.node().map(), nodes)?;
    host.operate(Operation::EndMaintenance(Vec::from_iter(ids))).await?;
    Ok(format!("Ended any maintenance of {nodes}."))
}

pub async fn judge_stop(daemon: &Daemon, nodes: &Nodes, scope: StopScope) -> Answer<StopVerdict> {
    let host = daemon.host().map_err(unavailable)?;
    let map = host.node().map();
    let ids = resolve(&map, nodes).map_err(|why| (StatusCode::BAD_REQUEST, format!("{why}\n")))?;
    let ask = |node: cairn_map::Node| async move {
        daemon.send(&node, AdminCall::IsStopping).await.unwrap_or(false).then_some(node.id)
    };
    let asked = stream::iter(Vec::from_iter(map.nodes().cloned())).map(ask);
    let stopping = asked.buffer_unordered(NODES_AT_ONCE).flat_map(stream::iter).collect().await;
    let to_registry = async {
        if scope.etcd_stays { Ok(None) } else { host.risk_to_the_registry(&ids, &stopping).await }
    };
    let judged =
        tokio::try_join!(host.risks_of_stopping(&ids, &stopping), to_registry, host.reports());
    let risks = match judged {
        Ok((risks, None, reports)) if risks.is_empty() => {
            // An upgrade stops every node before the level is raised. A trial leaves nothing that an
            // older release cannot read, so it is enough that the node knows the call.
            let levels = reports.into_iter().filter_map(|(id, it)| Some((id, it.release?.level)));
            let levels = BTreeMap::from_iter(levels);
            let can_try =
                |id: &NodeId| levels.get(id).copied().unwrap_or(map.active_level()) >= Level::THIRD;
            let able = map.node_ids().filter(can_try).collect();
            host.risks_from_faults(&ids, &exercise_partners(daemon, &map, &ids, &able).await)
        }
        Ok((risks, to_registry, _)) => to_registry.into_iter().chain(risks).collect(),
        Err(error) => vec![format!("writes need the registry while a node is away: {error}")],
    };
    Ok(StopVerdict { safe: risks.is_empty(), risks })
}

/// Has the `able` nodes that share a partition with `nodes` try their disks. Gives those that fail.
async fn exercise_partners(
    daemon: &Daemon,
    map: &Map,
    nodes: &BTreeSet<NodeId>,
    able: &BTreeSet<NodeId>,
) -> BTreeMap<DiskId, String> {
    let needed = map.stop_blockers(nodes, |_| false).into_iter();
    let partners = &BTreeSet::from_iter(needed.map(|(disk, _)| map.seated(disk).node)) - nodes;
    let exercise = |node: cairn_map::Node| async move {
        let faults: Result<Vec<_>> = daemon.send(&node, AdminCall::ExerciseDisks).await;
        faults.unwrap_or_else(|why| {
            map.disks_of(node.id)
                .map(|it| (it.id, format!("could not be tried: {why:#}")))
                .collect()
        })
    };
    let partners =
        Vec::from_iter(partners.intersection(able).filter_map(|&id| map.node(id).cloned()));
    stream::iter(partners)
        .map(exercise)
        .buffer_unordered(NODES_AT_ONCE)
        .flat_map(stream::iter)
        .collect()
        .await
}

/// When the maintenance of `node` ends, as in RFC 3339.
pub fn until(map: &Map, node: NodeId) -> Option<String> {
    let since_1970 = Duration::from_secs((map.maintenance_until_ms(node)? / 1000).min(LAST_DATE_S));
    Some(humantime::format_rfc3339_seconds(UNIX_EPOCH + since_1970).to_string())
}

fn resolve(map: &Map, nodes: &Nodes) -> Result<BTreeSet<NodeId>> {
    match (&nodes.node, &nodes.zone) {
        (Some(name), None) => Ok([node(map, name)?.id].into()),
        (None, Some(zone)) => {
            // An unset variable in a script must not mean every node that has no zone.
            let found = map.nodes().filter(|it| it.zone == *zone && !zone.is_empty());
            let found = BTreeSet::from_iter(found.map(|it| it.id));
            ensure!(
                !found.is_empty(),
                "no zone is called {zone:?}; `cairn admin nodes` lists them"
            );
            Ok(found)
        }
        _ => bail!("name either a node or a zone"),
    }
}
