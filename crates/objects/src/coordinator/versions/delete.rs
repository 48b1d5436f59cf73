//! Deleting versions by their ids: one, or many of one name with one claim.

use std::sync::Arc;

use cairn_map::{Bucket, Epoch, Level, LifecycleRevision, Rule};
use cairn_store::{Key, Stat, Version};
use futures::future::join_all;

use super::Placement;
use crate::coordinator::claim::{Claim, Expiry, Proposer, Write};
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

/// How the delete of one version went. `None` if there was no such version.
type Removed = Result<Option<Deletion>, Error>;

/// A version that a claim is about to delete.
struct Removal {
    write: Write,
    found: Option<ObjectInfo>,
    was_marker: bool,
}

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
        let removed = Box::pin(self.remove(&null, &[id], condition, bypass)).await;
        let removed = removed.and_then(|each| each[0]);
        if condition.is_some() { removed } else { removed.map_err(unconditional) }
    }

    /// Deletes the first of `ids`, and as many of the next as can share its claim. Gives the outcome
    /// for each of those. Only ids that ascend share a claim.
    pub async fn delete_first_versions(
        self: &Arc<Self>,
        bypass: Bypass,
        bucket: &Bucket,
        name: &str,
        ids: &[VersionId],
    ) -> Vec<Removed> {
        let Some(&first) = ids.first() else { return Vec::new() };
        if let ids @ [_, _, ..] = self.sharing_a_claim(bucket, name, ids)
            && let Ok(null) = key::object(bucket, name)
        {
            let removed = Box::pin(self.remove(&null, ids, None, bypass)).await;
            let each = removed.unwrap_or_else(|error| vec![Err(error); ids.len()]);
            return each.into_iter().map(|it| it.map_err(unconditional)).collect();
        }
        vec![self.delete_version_past(bypass, bucket, name, first, None).await]
    }

    /// The first of `ids`, as far as one claim could delete them. The null version shares none, as it
    /// can be put again. Nor does any where a nearly full member might have room only for a short
    /// claim, or in a doubt.
    pub fn sharing_a_claim<'a>(
        &self,
        bucket: &Bucket,
        name: &str,
        ids: &'a [VersionId],
    ) -> &'a [VersionId] {
        let route = key::object(bucket, name).ok().and_then(|null| self.node.route(&null).ok());
        let Some(route) = route else { return &[] };
        // Nodes of earlier levels would take the claim for that of a lifecycle rule which has gone.
        let may_share = self.node.peek_map().active_level() >= Level::FOURTH
            && route.versioning.has_versions()
            && route.doubt.is_none()
            && !self.registers.has_a_nearly_full_member(&route);
        let follows = |&a: &_, &b: &_| may_share && a < b && ![a, b].contains(&VersionId::Null);
        let most = ids.len().min(self.node.config.versions_a_claim());
        ids[..most].chunk_by(follows).next().unwrap_or_default()
    }

    /// In a bucket that has never had versions, the null version is the object, and needs no claim.
    async fn delete_if_unversioned(self: &Arc<Self>, null: &Key) -> Result<Option<Version>, Error> {
        if self.registers.has_versions(null) {
            return Ok(None);
        }
        let _turn = self.registers.turn_to_delete(null).await?;
        self.registers.require_room_to_delete(null).await?;
        let Placement { version, versioning, .. } =
            self.registers.choose_version(null, Author::Plain).await?;
        if versioning.has_versions() {
            return Ok(None);
        }
        Sender::confirm()?;
        self.registers
            .commit(null, version, &Content::Tombstone, 0, Resend::of_plain_write(null))
            .await
            .map(Some)
    }

    /// The last of `ids` goes last, so that no get has to pass the others' tombstones before it.
    async fn remove(
        self: &Arc<Self>,
        null: &Key,
        ids: &[VersionId],
        condition: Option<&Condition<'_>>,
        mut bypass: Bypass,
    ) -> Result<Vec<Removed>, Error> {
        if !self.registers.obeys(Rule::LocksAreReadUnderTheClaim) {
            for &id in ids {
                let found = self.registers.stat(&key::register(null, id), true).await?;
                self.require_unlocked(found, bypass).await?;
            }
            bypass = Bypass { governance: true, legal_hold: true };
        }
        let mut proposer = Proposer::prepare_to_remove(&self.registers, null, ids).await?;
        let judge = |&id| self.judge_removal(&proposer, id, condition, bypass);
        let judged = join_all(Vec::from_iter(ids.iter().map(judge))).await;
        let due = Vec::from_iter(judged.iter().flatten().flatten());
        let mut born = Default::default();
        if let Some((last, others)) = due.split_last() {
            let _turn = self.registers.turn_to_delete(null).await?;
            let ends_one = due.iter().any(|it| it.found.is_some());
            let purpose = if ends_one { EntryFor::Ending } else { EntryFor::Absence };
            let freed_bytes = due.iter().filter_map(|it| it.found).map(|it| it.size_bytes).sum();
            Box::pin(
                self.registers.require_room_for_claim(null, purpose, async { Ok(freed_bytes) }),
            )
            .await?;
            let expiry = (!others.is_empty()).then(|| Expiry {
                rules: LifecycleRevision::OF_A_CLIENT,
                removals: others.iter().map(|it| (it.write.id, it.write.version)).collect(),
            });
            let claim = Claim { write: Some(last.write.clone()), expiry, ..Claim::NOTHING };
            born = proposer.propose(claim).await?.unwrap_or(last.write.version).born;
        }
        let deletion = |Removal { write, found, was_marker }| {
            let version = Version { born, ..write.version };
            found.map(|_| Deletion { version, marker: was_marker.then_some(write.id) })
        };
        Ok(judged.into_iter().map(|it| Ok(it?.and_then(deletion))).collect())
    }

    async fn judge_removal(
        &self,
        proposer: &Proposer<'_>,
        id: VersionId,
        condition: Option<&Condition<'_>>,
        bypass: Bypass,
    ) -> Result<Option<Removal>, Error> {
        let finding = proposer.read(id).await?;
        // A bucket's own doubt never ends, and is about what may have come back, not what is missing.
        let lacks_nothing = finding.route.doubt.is_none() || {
            let map = self.node.peek_map();
            key::is_in_doubted_bucket(&map, proposer.key) && map.doubted().next().is_none()
        };
        let found = finding.certain(condition.is_none() && lacks_nothing)?;
        condition.map_or(Ok(()), |it| check(it, found))?;
        // One that is disputed or in doubt may have been deleted before, so the answer must not say that it was there.
        let was_marker = found.is_some_and(|it| it.is_marker()) && finding.certain(false).is_ok();
        let write = self.removal(&finding, proposer.ballot, bypass).await?;
        Ok(write.map(|write| Removal { write, found, was_marker }))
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
