//! Reading the claim that an earlier proposer has left, and finishing it.

use bytes::Bytes;
use cairn_map::{Epoch, Rule};
use cairn_store::{Birth, Key, Stat, Version};

use super::head::{Head, Replaced};
use super::veto::is_multipart;
use super::{Claim, Expiry, Proposer, Write};
use crate::coordinator::failed_writes::Sought;
use crate::coordinator::quorum_read::{Finding, Goal};
use crate::counters::Event;
use crate::floors::may_be_below_forgotten_floor;
use crate::message::{Refusal, Source};
use crate::{Error, ObjectInfo, VersionId, key};

/// A claim as it was read.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Stored {
    /// Drawn by its first proposer, who knows it by this.
    pub id: u64,
    pub claim: Claim,
    /// If it has rotted, the versions of the object that members have and cannot read.
    pub damaged: Vec<Stat>,
}

/// What has become of a claim's write.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    /// The key has a lower version.
    Due,
    /// The key has its version or a higher one, or there is nothing to write.
    Done,
    /// The same, but the bytes are lost. If only one disk ever flushed them, they will be made void.
    Damaged,
    /// It is on no member. It may have been written and deleted since, so it must not be again. A
    /// completion has not: the floor passes none that is unfinished (`anti_entropy/seal.rs`). Or it
    /// is a completion that never happened and never can, as its claim has rotted.
    Expired,
    /// It is a completion whose claim has rotted, and nobody can tell whether it has happened, or will.
    Unknown,
}

/// The id, the write and the expiry in a claim's metadata.
fn decode(metadata: &[u8]) -> postcard::Result<(u64, Option<Write>, Option<Expiry>)> {
    let ((claim, write), rest): ((_, Option<Write>), _) = postcard::take_from_bytes(metadata)?;
    let (id, rest) =
        if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest)? };
    let expiry = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
    Ok((claim, write.map(|it| Write { id, ..it }), expiry))
}

impl Proposer<'_> {
    pub(super) async fn finish_earlier_claims(&mut self) -> Result<(), Error> {
        let coordinator = self.coordinator;
        loop {
            self.take_ballot().await?;
            let Some(Stored { mut id, mut claim, damaged }) = self.read_claim().await? else {
                return Ok(());
            };
            let progress = match self.progress(&mut claim, &damaged).await? {
                // An upload must not end on the strength of a write that may yet be made void.
                Progress::Damaged if self.open_upload(&claim).await?.is_some() => Progress::Due,
                Progress::Damaged => Progress::Done,
                progress => progress,
            };
            match progress {
                Progress::Due if self.awaits_acceptance(&claim)? => {
                    return Err(Error::PossiblyStale);
                }
                Progress::Due => {}
                Progress::Done | Progress::Damaged => claim.write = None,
                // Under another id, so that its proposer does not take this for success.
                Progress::Expired if self.may_carry_what_was_given_up(&claim)? => {
                    tracing::debug!(path = "expired-gift-freed");
                    (id, claim) = (coordinator.node.env.runtime.random(), Claim::NOTHING);
                }
                Progress::Expired => {
                    let void =
                        self.void(claim.write.as_ref().map(|it| it.id).unwrap_or_default()).await?;
                    self.veto(&claim).await?;
                    (id, claim) = (coordinator.node.env.runtime.random(), void);
                }
                Progress::Unknown => {
                    self.dispute_upload(&claim).await?;
                    (id, claim) = (coordinator.node.env.runtime.random(), Claim::NOTHING);
                }
            }
            claim.ends = self.open_upload(&claim).await?.and(claim.ends);
            // One that has rotted is replaced even by nothing: each reading of it ends an epoch.
            if progress == Progress::Done && claim.ends.is_none() {
                return Ok(());
            }
            coordinator.node.counters.note(Event::Adoption);
            // A delete by id that is repeated through another node would be interrupted afresh.
            if coordinator.has_versions(self.key) {
                coordinator.note_interrupted_claim(self.key);
            }
            if self.carry_out(id, &claim).await? {
                self.conclude(&claim).await?;
            } else {
                self.attempts.retries.recover(Refusal::Busy).await.or(Err(Error::Conflict))?;
            }
        }
    }

    /// The key and the record of the upload that `claim` is to end, unless that has ended.
    pub async fn open_upload(&self, claim: &Claim) -> Result<Option<(Key, ObjectInfo)>, Error> {
        let Some(ending) = claim.ends else { return Ok(None) };
        let upload = key::upload_for(self.key, ending.upload);
        Ok(self.coordinator.stat(&upload, true).await?.map(|record| (upload, record)))
    }

    /// Whether `claim` may be a hand-over's, of an object that an operator has given up: its write sorts
    /// before an accepted doubt, and was proposed after that. It must not be made [void](Self::void).
    /// The disk that has the last copy would take that tombstone for a client's delete.
    ///
    /// Once it has expired it sorts below the floor, so every later write outranks it as it is.
    fn may_carry_what_was_given_up(&self, claim: &Claim) -> Result<bool, Error> {
        let Claim { write: Some(Write { version, object: Some(_), .. }), ends: None, .. } = claim
        else {
            return Ok(false);
        };
        let (route, map) = (self.coordinator.node.route(self.key)?, self.coordinator.node.map());
        let is_older = |epoch| map.precedes_accepted_doubt(route.partition, Epoch(epoch));
        Ok(is_older(version.epoch) && !is_older(version.born_in()))
    }

    /// Whether `claim` is from before a doubt, and must not be finished until that is accepted. The members
    /// may have lost a rival that was chosen in its place, which a new commit would outrank when it is
    /// handed over. And one below a forgotten floor may have been finished, and its value deleted.
    pub(super) fn awaits_acceptance(&self, claim: &Claim) -> Result<bool, Error> {
        let (route, map) = (self.coordinator.node.route(self.key)?, self.coordinator.node.map());
        // Not a bucket's own doubt, which never ends. All in it is read as possibly stale anyway.
        let doubt = map.partition(route.partition).and_then(|it| it.doubt);
        Ok(claim.write.as_ref().zip(doubt).is_some_and(|(Write { version, .. }, doubt)| {
            version.born_in() < doubt.0 || may_be_below_forgotten_floor(&map, self.key, *version)
        }))
    }

    /// A claim that was lost in a partition's doubt was on a value that is doubted too.
    pub(super) async fn read_claim(&mut self) -> Result<Option<Stored>, Error> {
        let (coordinator, claim_key) = (self.coordinator, &self.claim_key);
        let (info, metadata, damaged) = loop {
            let Some(stat) = coordinator.read_quorum(claim_key, Goal::Stat).await?.holding else {
                return Ok(None);
            };
            // One that is disputed was freed long ago, and what it wrote may have been deleted.
            let info = ObjectInfo::of(&stat).filter(|it| !it.version.is_disputed());
            let Some(info) = info else { return Ok(None) };
            match coordinator.metadata_at(claim_key, stat).await {
                Ok(metadata) => break (info, Some(metadata), Vec::new()),
                // Nobody can finish it, so it is enough to know whether it has been committed.
                Err(it) if it == Refusal::Damaged || self.is_damaged_beside_giver().await => {
                    coordinator.fence(&coordinator.node.route(claim_key)?).await?;
                    break (info, None, self.surface_unread_claim(self.giver).await?);
                }
                Err(refusal) => self.attempts.retries.recover(refusal).await?,
            }
        };
        let decode = |bytes: Bytes| decode(&bytes).or(Err(Error::Damaged));
        let (id, write, expiry) = metadata.map(decode).transpose()?.unwrap_or_default();
        // Nobody may finish this one either. The change of rules has fenced its commits off.
        if expiry.as_ref().is_some_and(|it| self.is_withdrawn(it))
            && coordinator.obeys(Rule::WithdrawnExpiriesAreDropped)
        {
            self.surface_unread_claim(self.giver).await?;
            coordinator.node.counters.note(Event::WithdrawnExpiry);
            return Ok(None);
        }
        let (ends, size_bytes) = (Head::read(&info).ending(info.version), info.size_bytes);
        let body = Source::Shared((claim_key.clone(), info.version).into());
        Ok(Some(Stored { id, claim: Claim { write, ends, body, size_bytes, expiry }, damaged }))
    }

    /// A giver that is a member shows no copy of the claim, and no damage, until that is finished.
    async fn is_damaged_beside_giver(&self) -> bool {
        let Some(giver) = self.giver else { return false };
        let others = self.coordinator.holdings_beside_damage(giver, &self.claim_key).await;
        others.is_some_and(|(_, all)| all.iter().all(|it| it.is_some_and(|it| it.is_damaged())))
    }

    /// How much of `claim` has happened.
    pub async fn progress(&self, claim: &mut Claim, damaged: &[Stat]) -> Result<Progress, Error> {
        let Some(write) = &claim.write else { return self.progress_unread(claim, damaged).await };
        let of_write = self.progress_of(write).await?;
        Box::pin(self.progress_with_removals(claim, of_write)).await
    }

    pub(super) async fn progress_of(&self, write: &Write) -> Result<Progress, Error> {
        let obeys = |rule| self.coordinator.node.peek_map().obeys(rule);
        let judge = |Finding { route, holding, .. }| {
            let is_absent = holding.is_none_or(|stat| stat.object.is_none());
            // What a late backup hands over is below the floor from the start, and is never served.
            let is_given_up = write.version.is_disputed()
                && (self.coordinator.node.peek_map())
                    .precedes_accepted_doubt(route.partition, Epoch(write.version.epoch));
            // A delete by id brings nothing back if it is written again, and hides no later write. Were it
            // to expire, so could each tombstone that took its place, for as long as floors rose.
            let is_removal = write.object.is_none() && route.versioning.has_versions();
            let may_expire = is_absent && !is_given_up && !is_removal;
            if holding
                .is_some_and(|stat| stat.version >= Version { born: Birth::MIN, ..write.version })
            {
                let is_damaged = holding.is_some_and(|stat| stat.is_damaged());
                if is_damaged { Progress::Damaged } else { Progress::Done }
            } else if is_removal
                && is_absent
                && !is_given_up
                && write.version.born_in() < route.floor.0
            {
                // It is as if it had been written and dropped. A later tombstone may have been, too.
                Progress::Done
            } else if may_expire && write.version.epoch < route.floor.0 && obeys(Rule::ClaimsExpire)
            {
                Progress::Expired
            } else {
                Progress::Due
            }
        };
        let progress = judge(self.read(write.id).await?);
        if progress != Progress::Expired {
            return Ok(progress);
        }
        self.coordinator.node.counters.note(Event::ExpiredClaim);
        if write.object.is_some() && obeys(Rule::ExpiredClaimsSought) {
            let key = key::register(self.key, write.id);
            self.coordinator.surface(&key, Sought::Claim { hidden: self.giver }).await?;
        }
        Ok(judge(self.read(write.id).await?))
    }

    /// For a claim that shows no write, as it has none or has rotted. A completion has not happened if
    /// the key holds what it was to replace. Otherwise it has been written, or would be as if replaced.
    async fn progress_unread(&self, claim: &Claim, damaged: &[Stat]) -> Result<Progress, Error> {
        let Some(replaces) = claim.ends.and_then(|it| it.replaces) else {
            return Ok(Progress::Done);
        };
        let holding = match replaces {
            Replaced::Nothing { .. } => self.added_by(replaces.veto_id()).await?,
            _ => self.read(VersionId::Null).await?.holding,
        };
        let Some(held) = holding.filter(|_| !replaces.includes(&holding)) else {
            let may_be_its_commit = |&it: &Stat| is_multipart(it) && !replaces.includes(&Some(it));
            let may_turn_up = damaged.iter().any(may_be_its_commit);
            return Ok(if may_turn_up { Progress::Unknown } else { Progress::Expired });
        };
        let may_be_older =
            matches!(replaces, Replaced::Unknown { epoch } if held.version.epoch <= epoch);
        // A giver is shown what one member has, and that may yet be made void.
        let may_go = held.is_damaged() && self.giver.is_some();
        Ok(if may_be_older || may_go { Progress::Unknown } else { Progress::Done })
    }
}
