//! Carrying out what a disk has found to be due under a bucket's lifecycle rules.
//!
//! That disk may be behind, and what it has read may be hours old. So its [`Proposal`] names exactly the
//! versions that it has judged, and a claim on the name checks at a quorum that they are still so.

use std::sync::Arc;

use cairn_map::{Level, LifecycleRevision, Rule};
use cairn_store::{Key, Stat};
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::walk::{Next, Walk, one_name};
use crate::coordinator::claim::{Claim, Expiry, Proposer, Write};
use crate::coordinator::quorum_read::{Finding, Goal};
use crate::counters::Event;
use crate::message::{EntryFor, Op, Reply};
use crate::node::calendar::TrustedTime;
use crate::{Bypass, Coordinator, Error, ObjectInfo, VersionId, key};

/// What one claim is to expire.
#[derive(Debug)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Proposal {
    /// The key of the name's null version.
    pub null: Key,
    /// The rules that make it due.
    pub rules: LifecycleRevision,
    /// The time by which it was judged.
    pub now: TrustedTime,
    pub due: Due,
}

/// What a lifecycle rule removes.
#[derive(Debug)]
pub enum Due {
    /// The current object, which is deleted as if by a client that gives no id.
    Current(ObjectInfo),
    /// Versions that are no longer current.
    Versions(Box<OldVersions>),
}

/// Versions that are to be deleted for good.
#[derive(Debug)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct OldVersions {
    /// A version above them. While it exists, none of them has been current since a quorum got it.
    pub beneath: ObjectInfo,
    pub versions: Vec<ObjectInfo>,
    /// How many days ago that must have been.
    pub days: u32,
    /// How many noncurrent objects there must be, from the top down to `beneath`.
    pub newer_versions: u32,
    /// Whether `beneath` is a marker that goes too, if no other version is left.
    pub with_marker: bool,
    /// The version right beneath them, if it is to keep the age that it counts from the last of them.
    pub heir: Option<ObjectInfo>,
    /// If their days began before `beneath` came: the heir of which the disk has noted since when.
    pub noted_for: Option<ObjectInfo>,
}

/// One write of an expiry, for the audit trail.
pub struct Expired {
    /// The key of the name's null version.
    pub null: Key,
    /// The version that is deleted, or else the marker that is added.
    pub id: VersionId,
    /// Whether it deletes the current object as a client that gives no id would.
    pub is_current: bool,
    /// If not, its claim has failed, and may yet be finished.
    pub is_sure: bool,
}

impl Proposal {
    /// How many registers it would write.
    pub fn writes(&self) -> usize {
        match &self.due {
            Due::Current(_) => 1,
            Due::Versions(it) => it.versions.len() + usize::from(it.with_marker),
        }
    }
}

impl Coordinator {
    /// Expires as much of `proposal` as is still so, and says how many versions that was. `noted_ms` is
    /// since when they are [known](OldVersions::noted_for) to have been noncurrent.
    pub async fn expire(
        self: &Arc<Self>,
        proposal: &Proposal,
        noted_ms: Option<u64>,
    ) -> Result<usize, Error> {
        let Proposal { null, rules, now, due } = proposal;
        let (event, outcome) = match due {
            Due::Current(it) => (Event::ExpiredObject, self.expire_current(null, *rules, it).await),
            Due::Versions(it) => {
                (Event::ExpiredVersion, self.expire_old(null, *rules, *now, it, noted_ms).await)
            }
        };
        match outcome {
            Err(Error::ConditionFailed { .. }) => Ok(0),
            other => {
                other.inspect(|&count| (0..count).for_each(|_| self.node.counters.note(event)))
            }
        }
    }

    async fn expire_current(
        self: &Arc<Self>,
        null: &Key,
        rules: LifecycleRevision,
        judged: &ObjectInfo,
    ) -> Result<usize, Error> {
        let is_conditional = self.registers.obeys(Rule::ExpiryIsConditional);
        let is_it =
            |now: Option<&ObjectInfo>| now.is_some_and(|it| it == judged || !is_conditional);
        let (mut proposer, placement) = self.registers.prepare_if(null, &is_it).await?;
        if proposer.read(judged.version_id).await?.holding.is_some_and(|it| !is_sure_to_stay(&it)) {
            return Ok(0);
        }
        let _turn = self.registers.turn_to_delete(null).await?;
        let claim = self.registers.claim_to_delete(&proposer, placement).await?;
        self.propose_expiry(&mut proposer, claim, Expiry { rules, removals: Vec::new() }, true)
            .await
    }

    async fn expire_old(
        self: &Arc<Self>,
        null: &Key,
        rules: LifecycleRevision,
        now: TrustedTime,
        old: &OldVersions,
        noted_ms: Option<u64>,
    ) -> Result<usize, Error> {
        // This only saves a claim on each day for which a name's versions are overdue and locked.
        let is_locked = |it: &ObjectInfo| {
            it.lock().binds_unless(|end_ms| now.has_reached(end_ms, it.attributes.modified_ms))
        };
        if !old.versions.is_empty() && old.versions.iter().all(is_locked) {
            return Ok(0);
        }
        let marker = old.with_marker.then_some(&old.beneath);
        let ids = Vec::from_iter(old.versions.iter().chain(marker).map(|it| it.version_id));
        let mut proposer = Proposer::prepare_to_remove(&self.registers, null, &ids).await?;
        let above = proposer.read(old.beneath.version_id).await?;
        let is_covered = !self.registers.obeys(Rule::OnlyNoncurrentExpire)
            || (above.is_intact(&old.beneath)
                && self.is_long_covered(&above, old, noted_ms, now).await?);
        if !is_covered || !self.has_enough_newer(null, old).await? {
            return Ok(0);
        }
        let removals = old.versions.iter().map(|it| self.removal_if_unchanged(&proposer, it));
        let mut writes = Vec::from_iter(try_join_all(removals).await?.into_iter().flatten());
        if let Some(marker) = marker
            && self.is_left_alone(null, marker.version_id, &writes).await?
        {
            writes.extend(self.removal_if_unchanged(&proposer, marker).await?);
        }
        let goes = |it: &&ObjectInfo| writes.iter().any(|write| write.id == it.version_id);
        let freed_bytes = old.versions.iter().filter(goes).map(|it| it.size_bytes).sum();
        let write @ Some(_) = writes.pop() else { return Ok(0) };
        let _turn = self.registers.turn_to_delete(null).await?;
        self.registers
            .require_room_for_claim(null, EntryFor::Ending, async { Ok(freed_bytes) })
            .await?;
        let claim = Claim { write, ..Claim::NOTHING };
        let removals = writes.into_iter().map(|it| (it.id, it.version)).collect();
        self.propose_expiry(&mut proposer, claim, Expiry { rules, removals }, false).await
    }

    /// This node's map has the epoch of the ballot, in which alone the claim can be chosen.
    async fn propose_expiry(
        &self,
        proposer: &mut Proposer<'_>,
        claim: Claim,
        expiry: Expiry,
        is_current: bool,
    ) -> Result<usize, Error> {
        if self.node.route(proposer.key)?.doubt.is_some()
            && self.registers.obeys(Rule::NoExpiryInDoubt)
        {
            return Err(Error::PossiblyStale);
        } else if !proposer.is_under(expiry.rules)
            && self.registers.obeys(Rule::ExpiryChecksItsRules)
        {
            return Ok(0);
        }
        let count = 1 + expiry.removals.len();
        let own = claim.write.as_ref().map(|it| it.id);
        let ids = Vec::from_iter(expiry.removals.iter().map(|it| it.0).chain(own));
        let outcome = proposer.propose(Claim { expiry: Some(expiry), ..claim }).await;
        if let Some(tell) = self.on_expiry.get() {
            let (null, is_sure) = (proposer.key, outcome.is_ok());
            ids.into_iter()
                .for_each(|id| tell(Expired { null: null.clone(), id, is_current, is_sure }));
        }
        outcome.map(|_| count)
    }

    /// Its tags, among all else, must be as they were when it was `judged`.
    async fn removal_if_unchanged(
        self: &Arc<Self>,
        proposer: &Proposer<'_>,
        judged: &ObjectInfo,
    ) -> Result<Option<Write>, Error> {
        let finding = proposer.read(judged.version_id).await?;
        if !finding.is_intact(judged) && self.registers.obeys(Rule::ExpiryIsConditional) {
            return Ok(None);
        }
        match self.removal(&finding, proposer.ballot, Bypass::default()).await {
            Err(Error::Locked(_)) => Ok(None),
            removal => removal,
        }
    }

    /// Whether a quorum has had the version above them for all the days. Its date does not show that, as it
    /// may be a failed put that has long been on one disk.
    async fn is_long_covered(
        &self,
        above: &Finding,
        old: &OldVersions,
        noted_ms: Option<u64>,
        now: TrustedTime,
    ) -> Result<bool, Error> {
        let is_long_ago =
            |since_ms| now.has_reached(now.day().midnight_after(since_ms, old.days), since_ms);
        if old.noted_for.is_some() {
            return Ok(noted_ms.is_some_and(is_long_ago));
        }
        let can_ask = self.node.peek_map().active_level() >= Level::THIRD;
        if old.versions.is_empty() || !can_ask || !self.registers.obeys(Rule::NoncurrentSinceShown)
        {
            return Ok(true);
        }
        Ok(self.held_since_ms(above, &old.beneath, is_long_ago).await?.is_some())
    }

    /// Since when all that lies beneath `going` has been noncurrent, for as long as `staying` exists. That
    /// is `noted_ms`, if the same was noted of `going`. `None` unless both are there at once.
    pub async fn covered_since_ms(
        self: &Arc<Self>,
        null: &Key,
        [staying, going]: [&ObjectInfo; 2],
        noted_ms: Option<u64>,
    ) -> Result<Option<u64>, Error> {
        let [above, below] = [staying, going].map(|it| key::register(null, it.version_id));
        // In this order, so that there is no moment between the two at which neither exists.
        let above = self.registers.read_quorum(&above, Goal::Stat).await?;
        let below = self.registers.read_quorum(&below, Goal::Stat).await?;
        if !above.is_intact(staying) || !below.is_intact(going) || below.route.doubt.is_some() {
            return Ok(None);
        }
        match noted_ms {
            Some(_) => Ok(noted_ms),
            None => self.held_since_ms(&below, going, |_| true).await,
        }
    }

    /// A time since which a quorum has had `version`, unless there is none that `is_early_enough`.
    async fn held_since_ms(
        &self,
        Finding { key, route, .. }: &Finding,
        version: &ObjectInfo,
        is_early_enough: impl Fn(u64) -> bool,
    ) -> Result<Option<u64>, Error> {
        let op = Op::HeldSince { key: key.clone(), date_ms: version.attributes.modified_ms };
        let ask = |seat| self.node.ask_once(route, seat, op.clone()).map(move |it| (seat, it));
        let mut calls: FuturesUnordered<_> = route.seats().map(ask).collect();
        let (mut seats, mut latest_ms, mut otherwise) = (Vec::new(), 0, Err(Error::Unavailable));
        while let Some((seat, response)) = calls.next().await {
            let Ok(Reply::Clock(since_ms)) = response else { continue };
            if is_early_enough(since_ms) {
                seats.push(seat);
                latest_ms = latest_ms.max(since_ms);
            } else {
                otherwise = Ok(None);
            }
            if route.is_write_quorum(|seat| seats.contains(&seat)) {
                return Ok(Some(latest_ms));
            }
        }
        otherwise
    }

    async fn has_enough_newer(
        self: &Arc<Self>,
        null: &Key,
        OldVersions { beneath, newer_versions, .. }: &OldVersions,
    ) -> Result<bool, Error> {
        if *newer_versions == 0 || !self.registers.obeys(Rule::ExpiryCountsNewerVersions) {
            return Ok(true);
        }
        let (mut count, mut has_current) = (0, false);
        let visit = |register: Key, stat: Stat| {
            if let Some(info) = ObjectInfo::of(&stat).filter(|_| is_sure_to_stay(&stat)) {
                count += u32::from(std::mem::replace(&mut has_current, true) && !info.is_marker());
            }
            let is_last =
                count == *newer_versions || key::version_id(&register) == beneath.version_id;
            Ok(if is_last { Next::Stop } else { Next::Older })
        };
        let walk = Walk { limit: *newer_versions as usize + 1, ..Walk::default() };
        self.registers.walk(one_name(null), walk, visit).await?;
        Ok(count == *newer_versions)
    }

    /// Whether `removals` leave no version but `marker`. Failed puts must have been settled.
    async fn is_left_alone(
        self: &Arc<Self>,
        null: &Key,
        marker: VersionId,
        removals: &[Write],
    ) -> Result<bool, Error> {
        let mut is_alone = true;
        let visit = |register: Key, stat: Stat| {
            let id = key::version_id(&register);
            is_alone &=
                stat.object.is_none() || id == marker || removals.iter().any(|it| it.id == id);
            Ok(if is_alone { Next::Older } else { Next::Stop })
        };
        self.registers
            .walk(one_name(null), Walk { limit: removals.len() + 2, ..Walk::default() }, visit)
            .await?;
        Ok(is_alone || !self.registers.obeys(Rule::OnlyLoneMarkersExpire))
    }
}

trait Judged {
    fn is_intact(&self, judged: &ObjectInfo) -> bool;
}

impl Judged for Finding {
    /// Whether it is exactly `judged`, and is sure to stay so.
    fn is_intact(&self, judged: &ObjectInfo) -> bool {
        let found = self.holding.filter(is_sure_to_stay).and_then(|it| ObjectInfo::of(&it));
        found.is_some_and(|it| ObjectInfo { version_id: judged.version_id, ..it } == *judged)
    }
}

/// One that is damaged may yet be made void, and one that is disputed may have been deleted.
fn is_sure_to_stay(stat: &Stat) -> bool {
    !stat.is_damaged() && !stat.version.is_disputed()
}
