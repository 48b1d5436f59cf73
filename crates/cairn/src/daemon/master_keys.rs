//! The master keys that this process has read, and what the other nodes have.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use cairn_cipher::{KeyRing, MasterId};
use cairn_map::Map;
use cairn_s3::encryption::{Keys, MasterKeys};
use futures::future::join_all;
use parking_lot::RwLock;

use super::{AdminCall, Daemon};

/// How often a node looks again for a key that it lacks.
const RETRY_EVERY: Duration = Duration::from_secs(3);
/// A message names no more than so many nodes.
const NAMED_NODES: usize = 10;

/// The ids in a node's file when that was last read, or why it could not be.
type Reading = Result<Vec<MasterId>, String>;

pub struct HeldKeys {
    /// It only grows. If a file is overwritten by mistake, this may be the last copy.
    ring: RwLock<Arc<KeyRing>>,
    last: RwLock<Reading>,
}

impl Default for HeldKeys {
    fn default() -> Self {
        Self { ring: RwLock::default(), last: RwLock::new(Ok(Vec::new())) }
    }
}

impl Daemon {
    /// For reading and writing encrypted objects.
    pub fn keys(self: &Arc<Self>) -> Result<&Arc<Keys>> {
        let coordinator = self.host()?.coordinator();
        Ok(self.keys.get_or_init(|| Keys::new(coordinator.clone(), self.clone())))
    }

    /// A file that is wrong stops the node. A key service that is down does not, as disks need no key.
    pub async fn read_first_master_keys(&self) -> Result<()> {
        match self.read_master_keys().await {
            Err(why) if self.config.needed_master_key_file().is_some() => anyhow::bail!(why),
            Err(why) if self.config.master_key_file().is_none() => tracing::warn!("{why}"),
            _ => {}
        }
        Ok(())
    }

    pub(super) async fn read_master_keys(&self) -> Reading {
        let read = self.config.read_master_keys().await.map_err(|error| format!("{error:#}"));
        if let Ok(read) = &read {
            Arc::make_mut(&mut self.held_keys.ring.write()).extend(read);
        }
        *self.held_keys.last.write() = read.map(|it| it.ids().collect());
        self.master_keys_last_read()
    }

    pub(super) fn master_keys_last_read(&self) -> Reading {
        self.held_keys.last.read().clone()
    }

    /// So that a file which is put right needs no restart.
    pub async fn keep_looking_for_master_keys(self: Arc<Self>) {
        loop {
            crate::nap::nap(RETRY_EVERY).await;
            let needed = self.host().map(|it| Keys::masters_of(&it.node().map()));
            if lack(&needed.unwrap_or_default(), &self.master_keys_last_read()).is_some() {
                self.read_master_keys().await.ok();
            }
        }
    }

    /// Fails if this node could not encrypt, in a cluster that does.
    pub(super) fn require_master_key(&self, map: &Map) -> Result<()> {
        let Some(&in_use) = Keys::masters_of(map).first() else { return Ok(()) };
        let why = || lack(&[in_use], &self.master_keys_last_read()).unwrap_or_default();
        ensure!(self.ring().ids().any(|it| it == in_use), "this node {}", why());
        Ok(())
    }

    /// Names the nodes that could not read every encrypted object, at least after a restart.
    pub async fn master_key_warning(&self, map: &Map) -> Option<String> {
        let needed = Keys::masters_of(map);
        if needed.is_empty() {
            return None;
        }
        let readings = self.ask_for_readings(map, false).await;
        let lacks = readings.into_iter().filter_map(|(name, reading)| {
            Some(format!("{name} {}", lack(&needed, &reading.ok()?)?))
        });
        list(lacks.collect())
    }

    async fn ask_for_readings(&self, map: &Map, anew: bool) -> Vec<(String, Result<Reading>)> {
        let ask = |node: cairn_map::Node| async move {
            let reading = self.send(&node, AdminCall::MasterKeys { anew }).await;
            (node.name, reading)
        };
        join_all(Vec::from_iter(map.nodes().cloned().map(ask))).await
    }
}

/// What a node with this `reading` lacks of those `needed`, and what to do.
fn lack(needed: &[MasterId], reading: &Reading) -> Option<String> {
    let missing = needed.iter().find(|id| !reading.as_ref().is_ok_and(|it| it.contains(id)))?;
    let why = reading
        .clone()
        .err()
        .unwrap_or("give it the master keys that the cluster was last rotated to".into());
    Some(format!("lacks {missing}, which encrypted objects need: {why}"))
}

fn list(mut items: Vec<String>) -> Option<String> {
    if let more @ 1.. = items.len().saturating_sub(NAMED_NODES) {
        items.splice(NAMED_NODES.., [format!("and {more} more")]);
    }
    (!items.is_empty()).then(|| items.join("; "))
}

#[async_trait::async_trait]
impl MasterKeys for Daemon {
    fn ring(&self) -> Arc<KeyRing> {
        self.held_keys.ring.read().clone()
    }

    async fn agree(&self) -> Result<MasterId, String> {
        let map = self.host().map_err(|error| error.to_string())?.node().map();
        let firsts = self.ask_for_readings(&map, true).await.into_iter().map(|(name, reading)| {
            let first = match reading {
                Ok(Ok(ids)) => ids.first().copied().ok_or_else(|| format!("{name} has none")),
                Ok(Err(why)) => Err(format!("{name}: {why}")),
                Err(_) => Err(format!("{name} does not answer, so start it or forget it")),
            };
            (name, first)
        });
        let firsts = Vec::from_iter(firsts);
        let own =
            firsts.iter().find(|it| it.0 == self.config.name).and_then(|it| it.1.clone().ok());
        let objections = firsts.into_iter().filter_map(|(name, first)| match (first, own) {
            (Err(why), _) => Some(why),
            (Ok(id), Some(own)) if id != own => {
                Some(format!("{name} has {id} first, and {} has {own}", self.config.name))
            }
            _ => None,
        });
        match (list(objections.collect()), own) {
            (None, Some(own)) => Ok(own),
            (why, _) => Err(format!(
                "a master key is used only once every node has it on its first line, but {}",
                why.unwrap_or("this node has yet to join".into())
            )),
        }
    }
}
