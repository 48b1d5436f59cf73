//! Reading from a quorum that the third member does not bear out.
//!
//! A machine that is restored from a snapshot, memory and all, does not know it, and a member that
//! is cut off may not know that it is behind. So any two members may agree on a past. Only the third
//! can tell, or the registry, by a report that a machine does not remember making.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_map::{DiskId, Epoch, Level, Members, NodeId, REPLICAS, Rule};
use futures::future::try_join_all;

use crate::Node;
use crate::message::{Question, Refusal, Request};
use crate::route::Seat;

/// Disks, each with its node.
pub type Witnesses = BTreeSet<(DiskId, NodeId)>;

/// The voters that `answered`.
pub fn witnesses(members: &Members, answered: impl Fn(Seat) -> bool) -> Witnesses {
    let voters = (0..REPLICAS).filter(|&seat| answered(seat) && members.disks[seat].votes);
    voters.map(|seat| (members.disks[seat].disk, members.disks[seat].node)).collect()
}

/// Fails unless each of `witnesses` finds now that it was not turned back when it answered in `since`.
pub async fn confirm(node: Arc<Node>, witnesses: Witnesses, since: Epoch) -> Result<(), Refusal> {
    if !node.expects_memory_snapshots() || !node.peek_map().obeys(Rule::WitnessesConfirm) {
        return Ok(());
    }
    let level = node.peek_map().active_level();
    let ask = |(id, question): (_, Question)| node.call(id, Request::Upkeep(question.into()));
    let answers = try_join_all(questions(witnesses, since, level).into_iter().map(ask));
    let answers = node.env.runtime.within(node.config.quorum_timeout / 4, answers).await;
    answers.ok_or(Refusal::Unreachable)?.map(drop)
}

/// One for each node, or before [`Level::FOURTH`] for each disk. A listing may need most disks.
fn questions(witnesses: Witnesses, since: Epoch, level: Level) -> Vec<(NodeId, Question)> {
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    witnesses.into_iter().for_each(|(disk, id)| by_node.entry(id).or_default().push(disk));
    let mut questions = Vec::new();
    for (id, disks) in by_node {
        if disks.len() > 1 && level >= Level::FOURTH {
            questions.push((id, Question::ConfirmAll { disks, since }));
        } else {
            questions.extend(disks.into_iter().map(|disk| (id, Question::Confirm { disk, since })));
        }
    }
    questions
}
