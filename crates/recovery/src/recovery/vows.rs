//! What a node remembers of the map through a restart, whatever becomes of the registry.
//!
//! Its *vow* is a position in the registry's log: it will never follow a history that lacks it.
//! That is a few bytes, saved before it acknowledges a write that rests on a new epoch. Its copy of
//! the whole map is what a lost registry is rebuilt from. That may lag, but is saved before anything
//! is destroyed on the map's word, and before a disk takes keys of a partition that is new to it.

use std::pin::pin;
use std::sync::atomic::Ordering::SeqCst;

use cairn_map::registry::{Position, Snapshot};
use cairn_map::{Change, Epoch, Landmark, Map};
use futures::channel::oneshot;
use futures::future::{Either, select};

use crate::message::Refusal;
use crate::{Archive, RestoreGuard};

impl RestoreGuard {
    /// Done when this node will never follow a history that lacks `landmark`.
    pub async fn vow(&self, landmark: Landmark) -> Result<(), Refusal> {
        self.node.catch_up(landmark.epoch).await;
        let _turn = self.vowing.lock().await;
        let (position, map) = self.node.follower.head();
        // A rebuilt map is beyond the epochs of every earlier history, but has only one of them.
        if !map.has_passed(landmark) || landmark.epoch < map.rebuilt_at() {
            return Err(Refusal::Unreachable);
        }
        if self.vowed() < landmark.epoch {
            self.save_vow(position).await.map_err(unsaved)?;
        }
        Ok(())
    }

    /// The caller holds `vowing`.
    pub async fn save_vow(&self, position: Position) -> Result<(), String> {
        // A node that has restarted may have vowed more than it has yet been told again.
        if position.epoch >= self.vowed() {
            self.archive.save_vow(position).await?;
            self.vowed.store(position.epoch.0, SeqCst);
        }
        Ok(())
    }

    /// A vow that counts toward ratifying `shape`.
    ///
    /// A registry is rebuilt from the best map of the nodes that somebody remembers. So most nodes
    /// must remember a new one before its disks hold anything, as its map may be the only good one.
    pub async fn endorse(&self, shape: Landmark) -> Result<(), Refusal> {
        if self.abstains.load(SeqCst) {
            return Err(Refusal::Unreachable);
        }
        self.vow(shape).await?;
        if self.newest_node.load(SeqCst) < newest_node(&self.node.peek_map()) {
            self.archive_through(shape.epoch).await.map_err(unsaved)?;
        }
        Ok(())
    }

    /// Done when the archived map is of `epoch` or later.
    ///
    /// The save has a task of its own. The caller may be a call to the node's own disk, which its
    /// request stops polling while it waits for something else, and must hold no lock meanwhile.
    pub async fn archive_through(&self, epoch: Epoch) -> Result<(), String> {
        if self.archived.try_lock().is_ok_and(|archived| *archived >= epoch) {
            return Ok(());
        }
        let guard = self.this.upgrade().expect("it is borrowed");
        let (mut tell, outcome) = oneshot::channel();
        self.node.spawn(async move {
            let turn = pin!(guard.archived.lock());
            let Either::Left((mut archived, _)) = select(turn, tell.cancellation()).await else {
                return;
            };
            let saved =
                if *archived < epoch { guard.save_map(&mut archived).await } else { Ok(()) };
            tell.send(saved).ok();
        });
        outcome.await.unwrap_or_else(|_| Err("the node is stopping".into()))
    }

    /// The [leavings](Map::leavings_known_to) that `map` lacks, and the archived one may alone know of.
    pub fn untold_leavings(&self, map: &Map) -> Vec<Change> {
        match (&*self.started_with.lock(), map.node(self.node.id)) {
            (Some(saved), Some(node)) => map.leavings_known_to(&node.name, saved),
            _ => Vec::new(),
        }
    }

    pub(super) async fn save_map(&self, archived: &mut Epoch) -> Result<(), String> {
        let (position, map) = self.node.follower.head();
        if !self.untold_leavings(&map).is_empty() {
            return Err("the saved map knows of moves that the registry has yet to hear of".into());
        }
        let deltas = self.node.follower.deltas_between(*archived, position);
        match deltas.and_then(|it| self.archive.extend(it)) {
            Some(extension) => extension.await?,
            None => self.archive.save(Snapshot { position, map: map.encode() }).await?,
        }
        *archived = position.epoch;
        self.secured.store(map.ratified().0, SeqCst);
        self.newest_node.store(newest_node(&map), SeqCst);
        Ok(())
    }

    /// Done when any rebuilt registry will have the changes of shape up to `landmark`, which made
    /// one: they are ratified, and the archived map says so.
    pub async fn secure(&self, landmark: Landmark) -> Result<(), Refusal> {
        let epoch = landmark.epoch;
        if self.secured() < epoch {
            let ratified = self.node.map_where(|map| map.ratified() >= epoch);
            let map = self.node.env.runtime.within(self.node.config.quorum_timeout, ratified).await;
            let map = map.ok_or(Refusal::Unreachable)?;
            self.archive_through(map.epoch()).await.map_err(unsaved)?;
        }
        // The registry may have been rebuilt meanwhile, from a history that lacks them.
        (self.node.peek_map().landmark(epoch) == landmark).then_some(()).ok_or(Refusal::Unreachable)
    }
}

pub(super) fn newest_node(map: &Map) -> u32 {
    map.node_ids().last().map_or(0, |id| id.0)
}

fn unsaved(error: String) -> Refusal {
    tracing::debug!("{error}");
    Refusal::Unreachable
}
