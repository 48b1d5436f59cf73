//! Reading from a quorum in which only one member must have every write.
//!
//! A machine that is restored from a snapshot, memory and all, does not know it. Another member
//! usually makes up for what it has lost. Where that one is behind and the third is away, only the
//! registry can tell, by a report that the machine does not remember making.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_map::{DiskId, Epoch, Members, NodeId, REPLICAS, Rule};
use futures::future::try_join_all;

use crate::Node;
use crate::message::{Question, Refusal, Request};
use crate::route::Seat;

/// Disks, each with its node.
pub(super) type Witnesses = BTreeSet<(DiskId, NodeId)>;

/// Those voters that `answered`, and for which no other that did can make up.
pub(super) fn sole_witnesses(members: &Members, answered: impl Fn(Seat) -> bool) -> Witnesses {
    (0..REPLICAS)
        .filter(|&seat| answered(seat) && members.disks[seat].votes)
        .map(|seat| (members.disks[seat].disk, members.disks[seat].node))
        .collect()
}

/// Fails unless each of `witnesses` finds now that it was not turned back when it answered in `since`.
pub(super) async fn confirm(
    node: &Arc<Node>,
    witnesses: Witnesses,
    since: Epoch,
) -> Result<(), Refusal> {
    if !node.peek_map().obeys(Rule::SoleWitnessesConfirm) {
        return Ok(());
    }
    let ask = |(disk, id)| node.call(id, Request::Upkeep(Question::Confirm { disk, since }.into()));
    let answers = try_join_all(witnesses.into_iter().map(ask));
    let answers = node.env.runtime.within(node.config.quorum_timeout / 4, answers).await;
    answers.ok_or(Refusal::Unreachable)?.map(drop)
}
