//! Ending a [dispute](Version::disputed) on an operator's word.
//!
//! Either way that is a conditional write, one step above the disputed value. So it undoes no write of
//! a client's, and outranks any copy that a further disk brings.

use std::sync::Arc;

use cairn_store::{Key, Version};

use crate::coordinator::claim::{Claim, Proposer};
use crate::coordinator::conditional::next_step;
use crate::coordinator::quorum_read::{Finding, Goal};
use crate::message::EntryFor;
use crate::{Bypass, Coordinator, Error, key};

impl Coordinator {
    /// Whether the object or version at `register` is disputed, and not only some old copy of it.
    pub async fn is_disputed(self: &Arc<Self>, register: &Key) -> Result<bool, Error> {
        Ok(self.dispute_in(&self.registers.read_quorum(register, Goal::Stat).await?)?.is_some())
    }

    /// Has it served again as it was, with its id, date and lock. Says whether it was disputed.
    pub async fn keep_disputed(self: &Arc<Self>, register: &Key) -> Result<bool, Error> {
        let null = key::null_of(register);
        let mut proposer = Proposer::prepare_to_check(&self.registers, &null).await?;
        let finding = proposer.read(key::version_id(register)).await?;
        let Some(disputed) = self.dispute_in(&finding)? else { return Ok(false) };
        Box::pin(self.registers.require_room_for_claim(&null, EntryFor::Ending, async { Ok(0) }))
            .await?;
        let mut claim = self.registers.claim_to_rewrite(&finding, next_step(disputed)).await?;
        claim.write.iter_mut().for_each(|it| it.version.born = Default::default());
        proposer.propose(claim).await.map(|_| true)
    }

    /// Deletes it for good, unless it is locked. Says whether it was disputed.
    pub async fn delete_disputed(self: &Arc<Self>, register: &Key) -> Result<bool, Error> {
        let (null, ids) = (key::null_of(register), [key::version_id(register)]);
        let mut proposer = Proposer::prepare_to_remove(&self.registers, &null, &ids).await?;
        let finding = proposer.read(ids[0]).await?;
        if self.dispute_in(&finding)?.is_none() {
            return Ok(false);
        }
        let write = self.removal(&finding, proposer.ballot, Bypass::default()).await?;
        let _turn = self.registers.turn_to_delete(&null).await?;
        let found = finding.holding.and_then(|it| it.object);
        let freed_bytes = async { Ok(found.map_or(0, |it| it.size_bytes)) };
        Box::pin(self.registers.require_room_for_claim(&null, EntryFor::Ending, freed_bytes))
            .await?;
        proposer.propose(Claim { write, ..Claim::NOTHING }).await.map(|_| true)
    }

    /// While its partition is in doubt, a disk with a later write may yet return.
    fn dispute_in(&self, finding: &Finding) -> Result<Option<Version>, Error> {
        let partition = self.node.peek_map().partition(finding.route.partition);
        if partition.is_some_and(|it| it.doubt.is_some()) {
            return Err(Error::PossiblyStale);
        }
        let value = finding.holding.filter(|it| it.object.is_some());
        Ok(value.map(|it| it.version).filter(|it| it.is_disputed()))
    }
}
