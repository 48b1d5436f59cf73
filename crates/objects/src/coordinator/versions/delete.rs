//! Deleting a version by its id.

use super::Placement;
use crate::coordinator::claim::{Claim, Proposer, Write};
use crate::coordinator::commit::Resend;
use crate::coordinator::completion::unconditional;
use crate::coordinator::conditional::{above_the_floor, check, next_step};
use crate::coordinator::get::Subject;
use crate::coordinator::quorum_read::Finding;
use crate::coordinator::reserve::Author;
use crate::coordinator::tally::version;
use crate::message::{Content, EntryFor};
use crate::{
    Address, Bypass, Condition, Coordinator, Deletion, Error, ObjectInfo, Sender, VersionId, key,
};
use cairn_map::{Bucket, Epoch, Rule};
use cairn_store::{Key, Stat, Version};
use std::sync::Arc;

impl Coordinator {
    /// Deletes one version or marker for good, if `condition` holds of it. `None` if there is no such
    /// version. Without a condition, one that is damaged or disputed is deleted too, unless it is locked.
    pub async fn delete_version(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: VersionId,
        condition: Option<&Condition<'_>>,
    ) -> Result<Option<Deletion>, Error> {
        self.delete_version_past(Bypass::default(), bucket, name, id, condition).await
    }

    /// The same, past those parts of its lock that `bypass` names.
    pub async fn delete_version_past(
        self: &Arc<Self>,
        bypass: Bypass,
        bucket: &Bucket,
        name: &str,
        id: VersionId,
        condition: Option<&Condition<'_>>,
    ) -> Result<Option<Deletion>, Error> {
        let null = key::null_of(Subject::of(bucket, Address { name, version_id: Some(id) })?.key());
        if id == VersionId::Null
            && condition.is_none()
            && let Some(version) = self.delete_if_unversioned(&null).await?
        {
            return Ok(Some(Deletion { version, marker: None }));
        }
        let removed = Box::pin(self.remove(&null, id, condition, bypass)).await;
        if condition.is_some() { removed } else { removed.map_err(unconditional) }
    }

    /// In a bucket that has never had versions, the null version is the object, and needs no claim.
    async fn delete_if_unversioned(self: &Arc<Self>, null: &Key) -> Result<Option<Version>, Error> {
        if self.has_versions(null) {
            return Ok(None);
        }
        let _turn = self.turn_to_delete(null).await?;
        self.require_room_to_delete(null).await?;
        let Placement { version, versioning, .. } =
            self.choose_version(null, Author::Plain).await?;
        if versioning.has_versions() {
            return Ok(None);
        }
        Sender::confirm()?;
        self.commit(null, version, &Content::Tombstone, 0, Resend::of_plain_write(null))
            .await
            .map(Some)
    }

    async fn remove(
        self: &Arc<Self>,
        null: &Key,
        id: VersionId,
        condition: Option<&Condition<'_>>,
        mut bypass: Bypass,
    ) -> Result<Option<Deletion>, Error> {
        if !self.obeys(Rule::LocksAreReadUnderTheClaim) {
            self.require_unlocked(self.stat(&key::register(null, id), true).await?, bypass).await?;
            bypass = Bypass { governance: true, legal_hold: true };
        }
        let mut proposer =
            Proposer::prepare_to_remove(self, null, std::slice::from_ref(&id)).await?;
        let finding = proposer.read(id).await?;
        // A bucket's own doubt never ends, and is about what may have come back, not what is missing.
        let lacks_nothing = finding.route.doubt.is_none() || {
            let map = self.node.peek_map();
            key::is_in_doubted_bucket(&map, null) && map.doubted().next().is_none()
        };
        let found = finding.certain(condition.is_none() && lacks_nothing)?;
        condition.map_or(Ok(()), |it| check(it, found))?;
        let Some(write) = self.removal(&finding, proposer.ballot, bypass).await? else {
            return Ok(None);
        };
        let _turn = self.turn_to_delete(null).await?;
        let purpose = if found.is_some() { EntryFor::Ending } else { EntryFor::Absence };
        let freed_bytes = async { Ok(found.map_or(0, |it| it.size_bytes)) };
        Box::pin(self.require_room_for_claim(null, purpose, freed_bytes)).await?;
        let (version, claim) = (write.version, Claim { write: Some(write), ..Claim::NOTHING });
        let version = proposer.propose(claim).await?.unwrap_or(version);
        // One that is disputed or in doubt may have been deleted before, so the answer must not say that it was there.
        let was_marker = |info: ObjectInfo| info.is_marker() && finding.certain(false).is_ok();
        Ok(found.map(|info| Deletion { version, marker: was_marker(info).then_some(id) }))
    }

    /// The tombstone for the version in `finding`, if it needs one. Every delete by id gets it here,
    /// whether it is a client's or a lifecycle rule's, and none gets one for a locked version.
    pub async fn removal(
        &self,
        finding: &Finding,
        ballot: Version,
        bypass: Bypass,
    ) -> Result<Option<Write>, Error> {
        self.require_unlocked(finding.holding.as_ref().and_then(ObjectInfo::of), bypass).await?;
        let Some(below) = self.version_to_remove(finding, ballot) else { return Ok(None) };
        // A tombstone is never disputed.
        let version = Version { born: Default::default(), ..next_step(below) };
        Ok(Some(Write { id: key::version_id(&finding.key), version, object: None }))
    }

    /// What the tombstone of a delete by id must follow. Even a version that is absent needs one, if a
    /// disk that was not asked may yet hand it over: a failed put of the null version, or a version
    /// that an operator has given up. No client knows the id of any other that the members lack.
    fn version_to_remove(
        &self,
        Finding { key, route, holding, .. }: &Finding,
        ballot: Version,
    ) -> Option<Version> {
        let was_given_up =
            |epoch| self.node.peek_map().precedes_accepted_doubt(route.partition, Epoch(epoch));
        match (*holding, key::version_id(key)) {
            (Some(Stat { version, object: Some(_) }), _) => Some(version),
            (_, VersionId::Null) => version(holding).max(Some(above_the_floor(route))),
            (None, VersionId::Own(position)) if was_given_up(position.epoch) => Some(ballot),
            (_, VersionId::Own(_)) => None,
        }
    }
}
