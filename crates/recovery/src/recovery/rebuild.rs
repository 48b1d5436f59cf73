//! Founding the registry: for a new cluster, or anew from the nodes when it has lost its data.

use cairn_map::registry::{Error, Position, Snapshot};
use cairn_map::{Epoch, Map, Node, NodeId};
use futures::future::join_all;

use crate::message::{Answer, Question, Roster};
use crate::{Env, OperationError, RestoreGuard};

/// Starts a cluster with `map`. It is a [`Conflict`](Error::Conflict) if the registry has one.
pub async fn found(env: &Env, map: &Map) -> Result<(), Error> {
    env.registry.found(None, founding(env, map)).await
}

fn founding(env: &Env, map: &Map) -> Snapshot {
    Snapshot { position: Position::founding(env.runtime.random(), map.epoch()), map: map.encode() }
}

impl RestoreGuard {
    /// Has the registry rebuilt by the node with the best map.
    pub async fn rebuild_registry(&self, roster: Roster) -> Result<(), OperationError> {
        let (best, _) = self.best_map(&roster.without).await?;
        self.ask_to_refound(best, roster).await
    }

    async fn ask_to_refound(&self, best: NodeId, roster: Roster) -> Result<(), OperationError> {
        let limit = self.upkeep.work_timeout() * 3;
        match self.node.ask_within(limit, best, Question::Refound(roster)).await {
            Some(Answer::Refounded(outcome)) => outcome,
            _ => Err(OperationError::unanswered(&self.node.map(), best)),
        }
    }

    /// Replaces what the registry holds by this node's map.
    pub async fn refound(&self, roster: &Roster) -> Result<(), OperationError> {
        loop {
            match self.try_refound(roster).await {
                // A node moves the head by disowning it, and being asked may prompt that.
                Err(OperationError::Registry(Error::Conflict)) => {}
                outcome => return outcome,
            }
        }
    }

    async fn try_refound(&self, roster: &Roster) -> Result<(), OperationError> {
        let (env, registry) = (&self.node.env, &self.node.env.registry);
        let wall_ms = self.node.time_of_day_ms().await;
        // Read first: if somebody else rebuilds it meanwhile, the swap fails.
        let replacing = match registry.read(None).await {
            Ok(tail) if self.node.follower.is_of_another_cluster(&tail) => {
                return Err(Error::OtherCluster.into());
            }
            Ok(tail) => tail.end(),
            Err(Error::Empty) => None,
            Err(error) => return Err(error.into()),
        };
        // This map may name nodes that the first node to be asked had never heard of.
        let (best, latest) = self.best_map(&roster.without).await?;
        if best != self.node.id {
            return self.ask_to_refound(best, roster.clone()).await;
        }
        let latest = replacing.map_or(latest, |head| head.epoch.max(latest));
        // A lost history may have been rebuilt from the same copies, but earlier.
        let beyond = latest.max(latest.at_time(wall_ms));
        let map = self.node.map();
        let rebuilt = map.rebuilt(beyond).with_roll_call(&roster.without, &roster.with);
        registry.found(replacing, founding(env, &rebuilt)).await?;
        tracing::warn!(path = "registry-rebuilt", "rebuilt the registry from {}", map.epoch());
        self.node.follower.refresh().await?;
        Ok(())
    }

    /// Asks twice, since calls to a node that has only just started fail until it has been redialed.
    async fn ask_for_standing(&self, node: &Node) -> Option<Answer> {
        let question = || Question::Standing { name: node.name.clone() };
        let ask = || self.node.ask_within(self.upkeep.work_timeout(), node.id, question());
        if let Some(answer) = ask().await {
            return Some(answer);
        }
        self.node.env.runtime.sleep(self.upkeep.peer_timeout).await;
        ask().await
    }

    /// The node whose map is ratified furthest, and then the newest. If there are two histories,
    /// nobody has acted on a change of shape that this one lacks. Also gives the latest epoch of any
    /// node, which may be another's: a node follows only a map that was rebuilt beyond its own.
    async fn best_map(&self, without: &[String]) -> Result<(NodeId, Epoch), OperationError> {
        let map = self.node.map();
        let asked = map.nodes().filter(|node| !without.contains(&node.name));
        let standings = join_all(asked.map(|node| async move {
            match self.ask_for_standing(node).await {
                Some(Answer::Standing { level, ratified, epoch, has_diverged }) => {
                    // An operator takes the side of a diverged disk by leaving out the other.
                    let level = level && (!has_diverged || without.is_empty());
                    // Ties go by name, on which two histories agree.
                    Ok((ratified, epoch, &node.name, node.id, level))
                }
                _ => Err(OperationError::unanswered(&self.node.map(), node.id)),
            }
        }));
        let standings: Vec<_> = standings.await.into_iter().collect::<Result<_, _>>()?;
        let latest = standings.iter().map(|&(_, epoch, ..)| epoch).max().unwrap_or_default();
        match standings.iter().max() {
            Some(&(.., node, _)) if standings.iter().any(|&(.., level)| !level) => {
                Ok((node, latest))
            }
            _ => Err(OperationError::RegistryIsSound),
        }
    }
}
