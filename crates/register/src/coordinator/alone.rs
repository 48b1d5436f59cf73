//! Reading from one member, when there is no quorum.
//!
//! Its answer stands if all of these hold:
//!
//! 1. It had no mark in the map under which it was asked. So it had every write that had been
//!    acknowledged or read by then.
//! 2. The answer is absence, or a version that is [committed](super::committed). Any other may be a
//!    failed write, which the other two would undo.
//! 3. The registry shows afterwards that it has not been marked since.
//! 4. Neither the registry nor the member's machine has been restored, and forgotten a mark or a write.
//!    A restore with the memory need leave no trace, so where that may happen there are no such reads.

use std::collections::BTreeMap;

use cairn_map::{DiskId, Map, PartitionId, Rule};
use cairn_store::{Key, Version};
use futures::future::try_join_all;

use super::confirm::confirm;
use crate::counters::Event;
use crate::message::{Answer, Question, Refusal};
use crate::{Registers, key};

/// How many entries one call asks about.
const ENTRIES_PER_CALL: usize = 512;

tokio::task_local! {
    static ALLOWED: ();
}

/// For each partition that has no quorum, the member that answers for it.
pub type LoneMembers = BTreeMap<PartitionId, DiskId>;

/// Lets one member answer the reads and listings in `reads`. It is for those that are only shown. What
/// a write or a sweep decides rests on quorums, which also fence and wait for writes in flight.
pub fn allowed<F: Future>(reads: F) -> impl Future<Output = F::Output> {
    ALLOWED.scope((), reads)
}

/// Whether one member may answer the present request about `key`. A listing of a closed bucket decides
/// whether that is removed.
pub fn is_allowed(map: &Map, key: &[u8]) -> bool {
    ALLOWED.try_with(|()| ()).is_ok() && !key::is_in_closing_bucket(map, key)
}

impl Registers {
    /// For each of `entries`, which `disk` has shown, whether it or this node knows it to be committed.
    pub async fn are_committed(
        &self,
        map: &Map,
        disk: DiskId,
        entries: &[(Key, Version)],
    ) -> Result<Vec<bool>, Refusal> {
        let is_known = |(key, version): &(Key, Version)| {
            self.committed.contains(key, *version) || !map.obeys(Rule::LoneVersionsAreCommitted)
        };
        let ask = async |page: &[(Key, Version)]| {
            if page.iter().all(is_known) {
                return Ok(vec![true; page.len()]);
            }
            // It may have answered under an earlier map, and have been removed since.
            let node = map.disk(disk).ok_or(Refusal::Unreachable)?.node;
            let limit = self.node.config.quorum_timeout;
            let question = Question::AreCommitted { disk, entries: page.to_vec() };
            match self.node.ask_within(limit, node, question).await {
                Some(Answer::Committed(each)) if each.len() == page.len() => {
                    Ok(page.iter().zip(each).map(|(it, is_so)| is_so || is_known(it)).collect())
                }
                _ => Err(Refusal::Unreachable),
            }
        };
        let pages = Vec::from_iter(entries.chunks(ENTRIES_PER_CALL).map(|page| ask(page)));
        Ok(try_join_all(pages).await?.concat())
    }

    /// Fails unless the registry shows now that `members` had missed nothing when they answered.
    pub(super) async fn confirm_alone(
        &self,
        asked_under: &Map,
        members: &LoneMembers,
    ) -> Result<(), Refusal> {
        let node = &self.node;
        if !node.config.allows_lone_reads(&node.peek_map()) {
            return Err(Refusal::Unreachable);
        }
        let witnesses =
            members.values().map(|&disk| (disk, asked_under.seated(disk).node)).collect();
        let confirmed = confirm(node.clone(), witnesses, asked_under.epoch());
        let latest = async {
            match asked_under.obeys(Rule::LoneReadsAskTheRegistry) {
                true => self.guard.vouched_map().await.ok_or(Refusal::Unreachable),
                false => Ok(node.map()),
            }
        };
        let (latest, ()) = futures::future::try_join(latest, confirmed).await?;
        if !members.iter().all(|(&id, &disk)| latest.bears_out(asked_under, id, disk)) {
            return Err(Refusal::Stale(latest.epoch()));
        }
        node.counters.note(Event::LoneRead);
        Ok(())
    }
}
