//! What a claim holds beside its write, if a lifecycle rule is behind it or it deletes many versions.

use cairn_map::{LifecycleRevision, Rule};
use cairn_store::Version;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::earlier::Progress;
use super::{Claim, Proposer, Write};
use crate::{Error, VersionId, key};

/// It is stored after the rest of the claim.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Expiry {
    /// Once the bucket's rules are others, nobody finishes the claim. A client's is always finished.
    pub rules: LifecycleRevision,
    /// Further versions that it deletes, each with the version of its tombstone. They are committed
    /// before the claim's own write, which may delete the marker that hides them.
    pub removals: Vec<(VersionId, Version)>,
}

impl Claim {
    /// The tombstones that its expiry writes.
    pub fn removals(&self) -> impl Iterator<Item = Write> {
        let removals = self.expiry.iter().flat_map(|it| &it.removals);
        removals.map(|&(id, version)| Write { id, version, object: None })
    }
}

impl Proposer<'_> {
    /// Whether its bucket still has these rules. To replace them ends the epoch of every ballot.
    pub fn is_under(&self, rules: LifecycleRevision) -> bool {
        let map = self.coordinator.node.peek_map();
        key::bucket_of(self.key).and_then(|id| map.lifecycle_revision(id)) == Some(rules)
    }

    /// Whether nobody may finish a claim with this `expiry`.
    pub(super) fn is_withdrawn(&self, expiry: &Expiry) -> bool {
        expiry.rules != LifecycleRevision::OF_A_CLIENT && !self.is_under(expiry.rules)
    }

    /// Takes the removals that are done out of `claim`, and gives the progress of it all. If its own
    /// write is no longer due, one of the others takes its place.
    pub(super) async fn progress_with_removals(
        &self,
        claim: &mut Claim,
        of_write: Progress,
    ) -> Result<Progress, Error> {
        let mut removals = Vec::from_iter(claim.removals());
        let Some(expiry) = &mut claim.expiry else { return Ok(of_write) };
        let mut each =
            try_join_all(removals.iter().map(|it| self.progress_of(it))).await?.into_iter();
        let is_finished = self.coordinator.obeys(Rule::EveryRemovalIsFinished);
        removals.retain(|_| each.next() == Some(Progress::Due) && is_finished);
        let successor = if of_write == Progress::Due { None } else { removals.pop() };
        expiry.removals = removals.into_iter().map(|it| (it.id, it.version)).collect();
        if successor.is_none() {
            return Ok(of_write);
        }
        claim.write = successor;
        Ok(Progress::Due)
    }
}
