//! Finding out which release each node runs, and raising the feature level once all are ready.

use std::collections::BTreeMap;

use cairn_map::{Change, Level, Map, NodeId};

use super::Host;
use crate::message::Answer;
use crate::{ProposeError, Release};

/// An error names no more than so many nodes.
const NAMED_NODES: usize = 20;

/// Why the feature level was not raised, or may not have been.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RaiseError {
    /// Some nodes would have to stop.
    #[error(
        "nothing was done, as these nodes are not ready for {level}: {}. Upgrade and start them, \
         or forget those that are gone",
        list(nodes)
    )]
    NotReady {
        /// The highest that any node knows.
        level: Level,
        /// Each one's name, and what it runs if that is known.
        nodes: Vec<(String, Option<Release>)>,
    },
    /// To repeat the command is harmless.
    #[error(transparent)]
    Unmade(#[from] ProposeError),
}

fn list(nodes: &[(String, Option<Release>)]) -> String {
    let named = nodes.iter().take(NAMED_NODES).map(|(name, release)| match release {
        Some(Release { build, level }) => format!("{name} ({build}, up to level {})", level.0),
        None => format!("{name} (not heard from)"),
    });
    let more = nodes.len().saturating_sub(NAMED_NODES);
    named.chain((more > 0).then(|| format!("and {more} more"))).collect::<Vec<_>>().join(", ")
}

impl Host {
    /// What this node runs.
    pub fn release(&self) -> Release {
        Release { build: env!("CARGO_PKG_VERSION").into(), level: self.node.config.max_level }
    }

    /// Raises the cluster to the highest level that any node knows, if all know it. Done when that is
    /// ratified and on the disks of most nodes. Gives the level that was active before, and the new one.
    ///
    /// A node that is down counts with what it last reported. One that goes back to an earlier release
    /// at this very moment is missed, and then stops.
    pub async fn raise_level(&self) -> Result<(Level, Level), RaiseError> {
        let map = self.follower().refresh().await.map_err(ProposeError::from)?;
        let releases = self.releases(&self.ask_for_reports().await).await;
        let level = releases.values().map(|it| it.level).fold(map.level(), Level::max);
        if map.active_level() == level {
            self.guard.confirm_catalog().await.map_err(|_| ProposeError::Unratified)?;
            return Ok((level, level));
        }
        // Once it is raised, all that is left is to have that ratified.
        let nodes = unready(&map, &releases, level);
        if map.level() < level && !nodes.is_empty() {
            return Err(RaiseError::NotReady { level, nodes });
        }
        self.guard.reshape(Change::RaiseLevel { level, last_node: map.last_node() }).await?;
        tracing::info!(path = "level-raised", "the cluster is now at {level}");
        Ok((map.active_level(), level))
    }

    /// From the nodes' `answers`, and from the last reports of those that gave none.
    pub(super) async fn releases(
        &self,
        answers: &[(NodeId, Option<Answer>)],
    ) -> BTreeMap<NodeId, Release> {
        let release = |(node, answer): &(NodeId, _)| match answer {
            Some(Answer::Report(report)) => Some((*node, report.release.clone()?)),
            _ => None,
        };
        let mut releases: BTreeMap<_, _> = answers.iter().filter_map(release).collect();
        if releases.len() < answers.len() {
            let last = self.node.env.runtime.within(self.upkeep.peer_timeout, self.reports()).await;
            let map = self.node.map();
            for (node, report) in last.into_iter().flatten().flatten() {
                if let Some(release) = report.release.filter(|_| map.node(node).is_some()) {
                    releases.entry(node).or_insert(release);
                }
            }
        }
        releases
    }

    /// The last epoch in which this process's rules gave another map than the proposer's did.
    pub fn last_map_mismatch(&self) -> Option<cairn_map::Epoch> {
        self.follower().last_mismatch()
    }

    pub(super) fn mismatch_problem(&self) -> Option<String> {
        Some(format!(
            "its rules gave another map at {} than another node's did; see docs/upgrading.md",
            self.last_map_mismatch()?
        ))
    }
}

fn unready(
    map: &Map,
    releases: &BTreeMap<NodeId, Release>,
    level: Level,
) -> Vec<(String, Option<Release>)> {
    let nodes = map.nodes().map(|node| (node.name.clone(), releases.get(&node.id).cloned()));
    nodes.filter(|(_, release)| release.as_ref().is_none_or(|it| it.level < level)).collect()
}
