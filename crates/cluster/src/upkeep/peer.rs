//! What nodes ask each other in the course of upkeep.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{DiskId, Epoch, Landmark, NodeId, PartitionId};
use cairn_store::{Key, Stat};
use serde::{Deserialize, Serialize};

use super::sync::{Digest, Listing, Root, Selection, Stretch};
use super::{Host, NodeReport, OperationError};
use crate::message::{Refusal, Reply, Request};

/// The answer has up to 2 KiB for each.
const FEW_ROOTS: usize = 8;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    /// Which disks serve. Gives [`Answer::Serving`].
    Probe,
    /// Vow to keep to this map, finish what was accepted before, and say where the disk differs
    /// from these digests of whole partitions. Gives [`Answer::Differing`].
    Compare { disk: DiskId, under: Landmark, partition_count: u32, roots: Vec<Root> },
    /// The next entries of a listing that lie in these slices. Gives [`Answer::Entries`].
    List { disk: DiskId, partition_count: u32, slices: Selection, listing: Listing },
    /// What the disk has under each of these keys. Gives [`Answer::Stats`].
    LookUp { disk: DiskId, keys: Vec<Key> },
    /// Copy soon whatever the disk `from` has that is newer. Gives [`Answer::Done`].
    Gather { disk: DiskId, from: DiskId },
    /// Check with the registry that this node has not been turned back. Gives [`Answer::Done`].
    Confirm,
    /// Which disks have yet to hand over their keys of these partitions. Gives [`Answer::Paths`].
    HandingOver(Vec<PartitionId>),
    /// Gives [`Answer::Report`].
    Report,
    /// Scrub every disk now. Gives [`Answer::Done`].
    Scrub,
    /// How good this node's map is for rebuilding the registry from. Gives [`Answer::Standing`].
    Standing,
    /// Rebuild the registry from this node's map. Gives [`Answer::Refounded`].
    Refound { without: Vec<String> },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Done,
    Serving(Vec<DiskId>),
    /// The digest of each slice, for the partitions that differ.
    Differing(Vec<(PartitionId, Vec<Digest>)>),
    Entries(Stretch),
    Stats(Vec<Option<Stat>>),
    Paths(Vec<String>),
    Report(NodeReport),
    /// Whether the node can follow the registry, what its map has as ratified, and its map's epoch.
    Standing {
        level: bool,
        ratified: Epoch,
        epoch: Epoch,
    },
    Refounded(Result<(), OperationError>),
}

impl Question {
    /// Whether it, or its answer, may be large.
    pub fn is_bulky(&self) -> bool {
        match self {
            // In a large cluster two disks share a partition or two. To compare those on the
            // connection that the probe made saves a second one to nearly every node.
            Self::Compare { roots, .. } => roots.len() > FEW_ROOTS,
            _ => self.is_listing(),
        }
    }

    fn is_listing(&self) -> bool {
        matches!(self, Self::List { .. } | Self::LookUp { .. })
    }
}

impl Host {
    pub(crate) async fn answer(self: Arc<Self>, question: Question) -> Result<Answer, Refusal> {
        match question.is_listing() {
            true => self.node.in_background(self.answer_now(question)).await,
            false => self.answer_now(question).await,
        }
    }

    async fn answer_now(self: &Arc<Self>, question: Question) -> Result<Answer, Refusal> {
        let serving = |disk| self.serving.lock().get(&disk).cloned().ok_or(Refusal::Unreachable);
        match question {
            Question::Probe => Ok(Answer::Serving(self.serving.lock().keys().copied().collect())),
            Question::Compare { disk, under, partition_count, roots } => {
                self.node.vow(under).await?;
                self.compare(&*serving(disk)?, partition_count, roots).await.map(Answer::Differing)
            }
            Question::List { disk, partition_count, slices, listing } => {
                let disk = serving(disk)?;
                self.list(&disk, partition_count, &slices, listing).await.map(Answer::Entries)
            }
            Question::LookUp { disk, keys } => {
                serving(disk)?.look_up(&keys).await.map(Answer::Stats)
            }
            Question::Gather { disk, from } => {
                serving(disk)?.strays.expect_at(from);
                Ok(Answer::Done)
            }
            Question::Confirm => {
                self.confirm_last_report().await.map(|()| Answer::Done).ok_or(Refusal::Unreachable)
            }
            Question::HandingOver(partitions) => {
                self.handing_over(&partitions).await.map(Answer::Paths)
            }
            Question::Report => Ok(Answer::Report(self.report())),
            Question::Scrub => {
                self.serving.lock().values().for_each(|disk| disk.scrub_now.notify_one());
                Ok(Answer::Done)
            }
            Question::Standing => {
                let level = self.follower().is_level().await.ok_or(Refusal::Unreachable)?;
                let map = self.node.map();
                // If the folders have gone back too, only the disks remember.
                let level = level && *self.seen_by_disks.lock() <= map.epoch();
                Ok(Answer::Standing { level, ratified: map.ratified(), epoch: map.epoch() })
            }
            Question::Refound { without } => Ok(Answer::Refounded(self.refound(&without).await)),
        }
    }

    /// Asks something that a healthy node answers at once.
    pub(super) async fn ask_briefly(&self, node: NodeId, question: Question) -> Option<Answer> {
        self.ask_within(self.upkeep.peer_timeout, node, question).await
    }

    pub(super) async fn ask(&self, node: NodeId, question: Question) -> Option<Answer> {
        self.ask_within(self.upkeep.work_timeout(), node, question).await
    }

    pub(super) async fn ask_within(
        &self,
        limit: Duration,
        node: NodeId,
        question: Question,
    ) -> Option<Answer> {
        let call = self.node.call(node, Request::Upkeep(question.into()));
        match self.node.env.runtime.within(limit, call).await? {
            Ok(Reply::Upkeep(answer)) => Some(*answer),
            _ => None,
        }
    }
}
