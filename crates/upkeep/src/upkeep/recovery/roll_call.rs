//! Answering the roll call that follows a rebuild of the registry.
//!
//! The rebuilt map may not know where the latest writes are, so a node looks at what its devices
//! really hold. Whatever the map does not place there is handed over in the usual ways. This only
//! tells the map how far that has got.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::{Change, Disk, Epoch, Map, PartitionSet, Refusal};

use crate::OperationError;
use crate::follower::ProposeError;
use crate::jobs::Blocker;
use crate::recovery::known_nodes;
use crate::upkeep::Host;
use crate::upkeep::disk::Slot;

impl Host {
    pub(in crate::upkeep) async fn keep_answering_roll_calls(self: &Arc<Self>) {
        let name = &self.name;
        let job = self.node.job("roll-call", None, "times");
        let is_called = |map: &Map| map.is_unheard(name) && map.partition_count() > 0;
        loop {
            job.set_left(0);
            self.follower().until(is_called).await;
            job.set_left(1);
            self.begin_to_wait_for_drives(&self.node.map());
            self.retry_disks();
            let mut backoff = self.upkeep.backoff();
            while let Some(map) = Some(self.node.map()).filter(|map| is_called(map)) {
                let except = job.wait(Blocker::Index, self.not_handed_over(&map)).await;
                if let Some(except) = except.filter(|it| it.len() < map.partition_count() as usize)
                {
                    let answer = self.ensure(answer(&map, name, except));
                    job.attempt(Blocker::Registry, answer).await.ok();
                }
                self.sleep(backoff.next_delay()).await;
                // A timer alone may keep step with somebody who offers a drive again and again.
                self.slots.until(|slots| slots.values().all(Slot::is_decided)).await;
            }
        }
    }

    /// The partitions of which this node's devices may have something that the members lack. `None`
    /// if it cannot tell, as one of its disks is away or one of its drives is missing or fails.
    async fn not_handed_over(self: &Arc<Self>, map: &Map) -> Option<PartitionSet> {
        let mut serving = self.serving.lock().clone();
        serving.retain(|_, disk| disk.is_admitted_by(map));
        let is_away = |disk: &Disk| {
            let is_here = serving.contains_key(&disk.id) || self.divergence(disk.id, map).is_some();
            !disk.is_lost() && disk.opened_at > Epoch(0) && !is_here
        };
        let are_known = self.slots.read(|slots| slots.values().all(|it| it.is_known(&serving)))
            && self.unread_drives(map).is_empty();
        if !are_known || map.disks_of(self.id()).any(is_away) {
            return None;
        }
        let all = map.partitions().map(|(id, _)| id);
        let mut left: Vec<_> = self.slots.read(|slots| {
            all.filter(|&id| slots.values().any(|slot| slot.is_handing_over(&serving, map, id)))
                .collect()
        });
        self.resume_hand_overs(map, &left);
        for disk in serving.values() {
            self.call_nodes(known_nodes::read(&disk.replica.store).await.ok()?, map).await?;
            left.extend(self.strays(disk, map).await?);
        }
        Some(left.into_iter().collect())
    }

    /// Done when a rebuilt map knows who has left this node's partitions, going by the map that it had
    /// saved when it started. A rebuild does not ask a node that is unknown, or at a new address.
    pub(in crate::upkeep) async fn recall_leavings(&self) -> Result<(), ProposeError> {
        let map = self.node.map();
        let changes = self.guard.untold_leavings(&map);
        if changes.is_empty() {
            return Ok(());
        }
        tracing::warn!(path = "leaving-remembered", "this node's map was later: {changes:?}");
        // Once a round has counted, they are members again.
        let is_in_time = move |now: &Map| {
            let mut awaited =
                map.partitions().map(|it| it.0).filter(|&it| map.awaits_roll_call(it));
            awaited.all(|it| now.awaits_roll_call(it)).then_some(()).ok_or(Refusal::Overtaken)
        };
        Ok(self.follower().propose_together(changes, is_in_time).await??)
    }

    /// Done when the roll call has all the `nodes` that a disk knows of.
    pub(in crate::upkeep) async fn call_nodes(
        &self,
        mut nodes: BTreeSet<String>,
        map: &Map,
    ) -> Option<()> {
        nodes.retain(|node| !self.node.peek_map().has_called(node));
        if nodes.is_empty() {
            return Some(());
        }
        tracing::warn!(
            path = "nodes-recalled",
            "a disk knows of nodes that the map lacks: {nodes:?}"
        );
        let call = |node| Change::CallNode { node, rebuilt_at: map.rebuilt_at() };
        // Each is refused only if it has been called, or this roll call is over.
        self.follower().propose_each(nodes.into_iter().map(call).collect()).await.ok().map(drop)
    }

    /// Stops waiting for those of `nodes` that have not answered, and says whether there were any.
    pub(in crate::upkeep) async fn excuse_from_roll_call(
        &self,
        nodes: impl Iterator<Item = &String>,
    ) -> Result<bool, OperationError> {
        let map = self.follower().refresh().await?;
        let unheard = nodes.filter(|name| map.is_unheard(name));
        let answers: Vec<_> =
            unheard.map(|name| answer(&map, name, PartitionSet::default())).collect();
        let are_any = !answers.is_empty();
        self.follower().propose_each(answers).await?.into_iter().try_for_each(|it| it)?;
        Ok(are_any)
    }
}

fn answer(map: &Map, node: &str, except: PartitionSet) -> Change {
    let (rebuilt_at, partition_count) = (map.rebuilt_at(), map.partition_count());
    Change::AnswerRollCall { node: node.into(), rebuilt_at, partition_count, except }
}
