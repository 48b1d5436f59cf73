//! Writes that depend on what the key holds.
//!
//! A conditional write takes the version that it read, plus one *step*. No plain write can sort
//! between the two, so one that overlaps it is simply the later. Plain gets and puts therefore need
//! not know of it. Conditional writes of one key do compete for that step, which `claim.rs` settles.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_map::{Bucket, DiskId, Epoch, Level, REPLICAS, Rule, Versioning};
use cairn_store::{Key, Stat, Version};

use super::claim::{Claim, Proposer, Veto, Write};
use super::get::Subject;
use super::quorum_read::{Finding, Goal};
use super::tally::{Holding, version};
use super::versions::{Placement, marker};
use crate::extension::{self, ObjectExtension};
use crate::message::{Content, EntryFor, Op, Reply, Source};
use crate::route::Route;
use crate::{Condition, Deletion, Error, ObjectInfo, Position, Registers, VersionId, key};

impl Registers {
    /// Deletes the object if `condition` holds of it. In a bucket with versions it writes a delete marker.
    pub async fn delete_if(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        condition: &Condition<'_>,
    ) -> Result<Deletion, Error> {
        self.delete_if_current(bucket, name, &blind_to_markers(condition)).await
    }

    /// The same, but `condition` is shown a current delete marker too.
    pub async fn delete_if_current(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        condition: &Condition<'_>,
    ) -> Result<Deletion, Error> {
        let key = key::object(bucket, name)?;
        let (mut proposer, placement) = self.prepare_if(&key, condition).await?;
        let _turn = self.turn_to_delete(&key).await?;
        let claim = self.claim_to_delete(&proposer, placement).await?;
        let marker = placement.versioning.has_versions().then_some(placement.id);
        Ok(Deletion {
            version: proposer.propose(claim).await?.unwrap_or(placement.version),
            marker,
        })
    }

    /// The claim that writes a tombstone or a marker there, if there is room for it.
    pub async fn claim_to_delete(
        self: &Arc<Self>,
        proposer: &Proposer<'_>,
        Placement { id, version, dating, versioning }: Placement,
    ) -> Result<Claim, Error> {
        let key = proposer.key;
        let frees_nothing = proposer.rests_on_absence || id != VersionId::Null;
        let purpose = if frees_nothing { EntryFor::Absence } else { EntryFor::Ending };
        let freed_bytes =
            async { Ok(proposer.read(id).await?.holding.map_or(0, |it| it.size_bytes())) };
        Box::pin(self.require_room_for_claim(key, purpose, freed_bytes)).await?;
        let mut object = versioning.has_versions().then(marker);
        if let Some((attributes, _)) = &mut object {
            self.require_room_to_delete(key).await?;
            *attributes = dating.date(&self.node, key, *attributes).await?.attributes;
        }
        let write = Some(Write { id, version, object });
        Ok(Claim { write, ..Claim::NOTHING })
    }

    /// All that a write needs for its claim, if `condition` holds.
    pub async fn prepare_if<'a>(
        self: &'a Arc<Self>,
        key: &'a Key,
        condition: &Condition<'_>,
    ) -> Result<(Proposer<'a>, Placement), Error> {
        // A condition that fails is only a read, and need wait for nobody.
        let current = self.locate(&Subject::Current(key.clone()), Goal::Stat).await?;
        check_current(condition, current.certain(false)?)?;
        let mut proposer = Proposer::prepare_to_check(self, key).await?;
        proposer.await_date().await?;
        let (placement, _) = self.place_if(&mut proposer, condition).await?;
        Ok((proposer, placement))
    }

    /// Where a write goes that follows the current version, if `condition` holds of that; and what it
    /// replaces there. That may be a delete marker.
    pub async fn place_if(
        self: &Arc<Self>,
        proposer: &mut Proposer<'_>,
        condition: &Condition<'_>,
    ) -> Result<(Placement, Holding), Error> {
        let subject = Subject::Current(proposer.key.clone());
        let mut current = self.locate(&subject, Goal::Stat).await?;
        let mut null = None;
        if current.route.versioning == Versioning::Suspended
            && (current.key != proposer.key || current.holding.is_none())
        {
            // In this order, so that the condition judges any null version which the write steps from.
            null = Some(proposer.read(VersionId::Null).await?);
            current = self.locate(&subject, Goal::Stat).await?;
        }
        let null = null.as_ref().unwrap_or(&current);
        let found = current.certain(false)?;
        check_current(condition, found)?;
        let (id, version) = self.place_above(proposer.ballot, &current, null).await?;
        let replaced = null.holding.filter(|_| id == VersionId::Null);
        proposer.rests_on_absence = found.is_none() && id == VersionId::Null;
        let (dating, versioning) = (proposer.dating(found.as_ref()), current.route.versioning);
        Ok((Placement { id, version, dating, versioning }, replaced))
    }

    /// Writes `content` under the version that it already has on `giver`, if that `is_wanted` in
    /// place of what `key` holds and has no [`Veto`] against it. Unless an operator may have given
    /// it up, no claim on another version of its name may have passed it over either.
    pub async fn write_as_claim(
        self: &Arc<Self>,
        giver: DiskId,
        key: &Key,
        (ours, is_given_up): (Stat, bool),
        content: Content,
        is_wanted: impl Fn(Option<Stat>) -> bool,
    ) -> Result<(), Error> {
        let (version, size_bytes) = (ours.version, ours.size_bytes());
        let null = key::null_of(key);
        let mut proposer = Proposer::prepare_for(self, &null, giver).await?;
        for veto in Veto::possible(key, ours) {
            if veto.is_cast(self.read_quorum(&veto.key, Goal::Stat).await?.holding) {
                return Ok(());
            }
        }
        let holdings = match self.holdings_beside_damage(giver, key).await {
            Some((_, holdings)) => holdings,
            None => match self.read_quorum(key, Goal::Stat).await {
                Ok(finding) => vec![finding.holding],
                Err(error) => self.holdings_of_two_beside_damage(key).await.ok_or(error)?,
            },
        };
        // The floor has risen while this waited its turn, so absence may now mean a delete.
        if version.born_in() < self.node.route(key)?.floor.0 {
            return Err(Error::Conflict);
        }
        if !holdings.into_iter().all(is_wanted)
            || (!is_given_up && self.is_passed_over(key, ours, None).await?)
        {
            return Ok(());
        }
        let (object, body) = match content {
            Content::Tombstone => (None, Source::Nothing),
            Content::Object { attributes, metadata, body } => (Some((attributes, metadata)), body),
        };
        let write = Some(Write { id: key::version_id(key), version, object });
        proposer.propose(Claim { write, body, size_bytes, ..Claim::NOTHING }).await.map(drop)
    }

    /// What a quorum of voters have of `key`, if `giver` is a member and one of them has it damaged.
    /// Such a key may be unreadable until all members have answered, which `giver` does only later.
    pub(super) async fn holdings_beside_damage(
        &self,
        giver: DiskId,
        key: &Key,
    ) -> Option<(Route, Vec<Option<Stat>>)> {
        let route = self.node.route(key).ok().filter(|it| it.seat_of(giver).is_some())?;
        let holdings = self.attest_beside_damage(&route, key).await?;
        Some((route, holdings))
    }

    /// The same for any giver, if a member is lost. Every quorum then has the damaged copy in it, and
    /// the lost member's seat may not be filled until it has handed over.
    async fn holdings_of_two_beside_damage(&self, key: &Key) -> Option<Vec<Option<Stat>>> {
        let route = self.node.route(key).ok().filter(|it| it.seats().count() < REPLICAS)?;
        self.attest_beside_damage(&route, key).await
    }

    async fn attest_beside_damage(&self, route: &Route, key: &Key) -> Option<Vec<Option<Stat>>> {
        let mut answers = BTreeMap::new();
        for seat in route.seats().filter(|&seat| route.disks[seat].votes) {
            let attest = Op::Attest { key: key.clone() };
            if let Ok(Reply::Stat(holding)) = self.node.ask_once(route, seat, attest).await {
                answers.insert(seat, holding);
            }
        }
        let is_quorum = route.is_read_quorum(|seat| answers.contains_key(&seat));
        (is_quorum && answers.values().flatten().any(Stat::is_damaged))
            .then(|| answers.into_values().collect())
    }

    /// Writes what `key` holds again, one step above `partial`. It must hold `least` or more.
    pub async fn rewrite_above(
        self: &Arc<Self>,
        key: &Key,
        partial: Version,
        least: Option<Version>,
    ) -> Result<(), Error> {
        let null = key::null_of(key);
        let mut proposer = Proposer::prepare(self, &null).await?;
        let finding = proposer.read(key::version_id(key)).await?;
        if !(least..Some(partial)).contains(&version(&finding.holding)) {
            return Err(Error::Conflict);
        }
        let claim = self.claim_to_rewrite(&finding, next_step(partial)).await?;
        proposer.propose(claim).await.map(drop)
    }

    /// The claim that writes what was found again as `version`, in the same place among its name's
    /// versions.
    pub async fn claim_to_rewrite(
        self: &Arc<Self>,
        finding: &Finding,
        version: Version,
    ) -> Result<Claim, Error> {
        let (key, holding) = (&finding.key, finding.holding);
        let (mut object, mut body, mut size_bytes) = (None, Source::Nothing, 0);
        if let Some(held @ Stat { object: Some(found), .. }) = holding {
            let mut attributes = found.attributes;
            if self.needs_pin(finding, held.version, version)? {
                attributes =
                    ObjectExtension::change(attributes, |it| it.pinned_at = finding.position());
            } else if self.node.peek_map().active_level() >= Level::FOURTH
                && !Position::of(held.version).is_on_one_put_with(Position::of(version))
            {
                let origin = extension::origin(&attributes).unwrap_or(Position::of(held.version));
                attributes = ObjectExtension::change(attributes, |it| it.origin = Some(origin));
            }
            object = Some((attributes, self.metadata_at(key, held).await?));
            (body, size_bytes) =
                (Source::Shared((key.clone(), held.version).into()), found.size_bytes);
        }
        let is_disputed = holding.is_some_and(|it| it.version.is_disputed());
        let version = if is_disputed { version.disputed() } else { version };
        Ok(Claim {
            write: Some(Write { id: key::version_id(key), version, object }),
            body,
            size_bytes,
            ..Claim::NOTHING
        })
    }

    /// A null version stands where its write does. So if it is rewritten across a change of mode, it
    /// would pass the versions with ids in between, unless it is pinned to its old position.
    fn needs_pin(&self, finding: &Finding, old: Version, new: Version) -> Result<bool, Error> {
        let Route { versioning, mode_changes, .. } = finding.route;
        let may_pass_others = versioning.has_versions()
            && key::version_id(&finding.key) == VersionId::Null
            && mode_changes.may_separate(Epoch(old.epoch), Epoch(new.epoch))
            && self.obeys(Rule::NullIsNotLifted);
        if may_pass_others && self.node.peek_map().active_level() < Level::THIRD {
            return Err(Error::NeedsLevel(Level::THIRD));
        }
        Ok(may_pass_others)
    }
}

/// To a client's condition, a delete marker is no object.
pub fn blind_to_markers(condition: &Condition<'_>) -> impl Fn(Option<&ObjectInfo>) -> bool {
    move |current| condition(current.filter(|it| !it.is_marker()))
}

fn check_current(condition: &Condition<'_>, current: Option<ObjectInfo>) -> Result<(), Error> {
    let exists = current.is_some_and(|it| !it.is_marker());
    check(condition, current).or(Err(Error::ConditionFailed { exists }))
}

/// Fails unless what was `found` meets the `condition`.
pub fn check(condition: &Condition<'_>, found: Option<ObjectInfo>) -> Result<(), Error> {
    let unmet = Error::ConditionFailed { exists: found.is_some() };
    condition(found.as_ref()).then_some(()).ok_or(unmet)
}

/// Higher than every version whose tombstone may have been dropped.
pub fn above_the_floor(route: &Route) -> Version {
    Version { epoch: route.floor.0, ..Version::default() }
}

/// Only a forged version has the last step, and no message may stop a node.
pub fn next_step(base: Version) -> Version {
    Version { step: base.step.saturating_add(1), ..base }
}
