//! Agreeing on a key's next conditional write.
//!
//! This is Paxos, with an ordinary register for its acceptors. Each object has a second key that
//! holds its *claim*, and a claim's version is its *ballot*. A proposer
//!
//! 1. reserves a ballot, reads the claim, and finishes that if it is unfinished;
//! 2. writes its own claim under the ballot;
//! 3. confirms that no higher ballot has been reserved.
//!
//! The claim is then chosen: any higher ballot is reserved later, so its proposer reads the claim
//! and finishes it. Only now is the object written, where gets can see it. As the claim is a key
//! like any other, it survives moves, lost disks and damage in the same way.

pub mod earlier;
pub mod expiry;
pub mod head;
pub mod veto;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_map::{DiskId, Epoch, Level, Rule};
use cairn_store::{Attributes, BLOCK_BYTES, Birth, Key, Stat, Version};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use self::earlier::{Progress, Stored};
pub use self::expiry::Expiry;
use self::head::Head;
pub use self::head::ends_upload_before;
pub use self::head::{Ending, Replaced};
pub use self::veto::Veto;
use super::attempts::Attempts;
use super::commit::{Resend, once_sent};
use super::conditional::{above_the_floor, next_step};
use super::dating::Dating;
use super::failed_writes::{Sought, Surfaced};
use super::lock::Lock;
use super::quorum_read::{Finding, Goal};
use super::tally::version;
use crate::counters::Event;
use crate::deleted_dates::Dates;
use crate::fresh_dates::BALLOT_LASTS;
use crate::key::{self, Kind};
use crate::message::{Content, Refusal, Reservation, Source};
use crate::{Error, Instant, ObjectInfo, Registers, Sender, VersionId};

/// What is to happen, all or nothing.
#[derive(Debug, Clone)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Claim {
    pub write: Option<Write>,
    /// The multipart upload that ends, after the write.
    pub ends: Option<Ending>,
    /// Where the write's body is.
    pub body: Source,
    pub size_bytes: u64,
    pub expiry: Option<Expiry>,
}

impl Claim {
    /// A claim that changes nothing.
    pub const NOTHING: Self =
        Self { write: None, ends: None, body: Source::Nothing, size_bytes: 0, expiry: None };
}

/// A claim's write of the object. It is stored as the claim's metadata.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Write {
    /// Which version of the object. It is stored after the rest, where earlier releases have nothing.
    #[serde(skip)]
    pub id: VersionId,
    /// Its `born` is the epoch of the first ballot, until whoever commits it sets another.
    pub version: Version,
    /// The attributes and metadata, or `None` for a tombstone.
    pub object: Option<(Attributes, Bytes)>,
}

/// A delete by id tries for so many times `quorum_timeout`. Its next try would first have to finish
/// what this one has left, so on slow disks short tries may never get through.
const REMOVAL_TIMEOUTS: u32 = 3;

/// A hand-over waits for its turn so many times `quorum_timeout`. Those ahead may be waiting for the
/// giver's disk, each until its time is up. If it were no more patient, it would keep losing its place.
const GIVER_TIMEOUTS: u32 = 3 * REMOVAL_TIMEOUTS;

/// How long a proposer that `removes` these versions waits for its turn, and how long it then tries.
fn patience(coordinator: &Registers, removes: &[VersionId]) -> Duration {
    coordinator.node.config.quorum_timeout * if removes.is_empty() { 1 } else { REMOVAL_TIMEOUTS }
}

/// Holds a ballot under which no earlier claim is unfinished.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Proposer<'a> {
    coordinator: &'a Arc<Registers>,
    /// That of the null version, which stands for the name.
    pub key: &'a Key,
    claim_key: Key,
    pub ballot: Version,
    /// When it began to ask for that.
    asked: Instant,
    /// For a write that depends on the key's value, the last epoch in which failed puts were sought.
    surfaced_in: Option<Epoch>,
    /// The versions that it is to delete for good, which uncovers those beneath them.
    removes: &'a [VersionId],
    /// The disk whose write is being handed over. If it is a member, it shows nothing until then.
    giver: Option<DiskId>,
    /// The write's condition was that the key has no object.
    pub rests_on_absence: bool,
    /// From the voters of the ballot.
    dating: Dating,
    attempts: Attempts<'a>,
    _lock: Lock,
}

impl Registers {
    /// Finishes what a coordinator has left of a conditional write of `key`, and frees its claim.
    /// Afterwards every claim that was begun before this call has taken effect, or never will.
    pub async fn settle_claim(self: &Arc<Self>, key: Key) -> Result<(), Error> {
        self.settle_claim_in_turn(&key, self.lock(&key).await?).await
    }

    /// The same, but usually with no write, and no wait for a `turn` in the queue.
    pub async fn settle_any_claim(
        self: &Arc<Self>,
        key: &Key,
        turn: Option<&Lock>,
    ) -> Result<(), Error> {
        if self.is_claim_settled(key).await? {
            return Ok(());
        } else if let Some(lock) = turn {
            return self.settle_claim_in_turn(key, lock.clone()).await;
        }
        let lock = self.lock(key).await?;
        // The parts of an upload come in crowds, and the first in the queue does it for all.
        if self.is_claim_settled(key).await? {
            return Ok(());
        }
        self.settle_claim_in_turn(key, lock).await
    }

    async fn settle_claim_in_turn(self: &Arc<Self>, key: &Key, lock: Lock) -> Result<(), Error> {
        let proposer = Proposer::begin(self, key, lock, None, None, &[]).await?;
        self.commit(&proposer.claim_key, proposer.ballot, &Content::Tombstone, 0, Resend::Freely)
            .await
            .map(drop)
    }

    /// Whether the claim of `key` has been freed under the highest ballot that anybody has taken.
    async fn is_claim_settled(self: &Arc<Self>, key: &Key) -> Result<bool, Error> {
        let claim_key = key::as_kind(key, Kind::Claim);
        let reserved = self.reserve_at_quorum(&claim_key, Reservation::Counter(0)).await?;
        let holding = self.read_quorum(&claim_key, Goal::Stat).await?.holding;
        let last_ballot = reserved.version(reserved.highest, 0);
        Ok(holding.is_some_and(|stat| stat.object.is_none() && stat.version >= last_ballot))
    }
}

impl<'a> Proposer<'a> {
    /// What is read of `key` after this call stays as it is until the proposal, but for plain writes.
    pub async fn prepare(coordinator: &'a Arc<Registers>, key: &'a Key) -> Result<Self, Error> {
        Self::begin(coordinator, key, coordinator.lock(key).await?, None, None, &[]).await
    }

    /// The same for a write that `giver` hands over.
    pub async fn prepare_for(
        coordinator: &'a Arc<Registers>,
        key: &'a Key,
        giver: DiskId,
    ) -> Result<Self, Error> {
        let limit = coordinator.node.config.quorum_timeout * GIVER_TIMEOUTS;
        let lock = coordinator.lock_within(key, limit).await?;
        Self::begin(coordinator, key, lock, None, Some(giver), &[]).await
    }

    /// The same for a write that depends on what is read. No plain write that has failed undoes it.
    pub async fn prepare_to_check(
        coordinator: &'a Arc<Registers>,
        key: &'a Key,
    ) -> Result<Self, Error> {
        Self::begin_settled(coordinator, key, &[]).await
    }

    /// The same for a delete of the versions `ids`.
    pub async fn prepare_to_remove(
        coordinator: &'a Arc<Registers>,
        key: &'a Key,
        ids: &'a [VersionId],
    ) -> Result<Self, Error> {
        Self::begin_settled(coordinator, key, ids).await
    }

    async fn begin_settled(
        coordinator: &'a Arc<Registers>,
        key: &'a Key,
        removes: &'a [VersionId],
    ) -> Result<Self, Error> {
        let mut surfaced_in = None;
        if coordinator.obeys(Rule::FailedPutsFirst) && !coordinator.has_versions(key) {
            surfaced_in = Some(coordinator.surface(key, Sought::Puts).await?.route.epoch);
        }
        let rule =
            removes.first().map_or(Rule::SettleBeforeConditions, |_| Rule::SettleBeforeDeletes);
        let settles_versions = || coordinator.has_versions(key) && coordinator.obeys(rule);
        // A search that needs a member that is away must not spend its time in the key's turn.
        if settles_versions() && coordinator.node.misses_a_member(key) {
            Box::pin(coordinator.surface_known_puts(key)).await?;
        }
        let lock = coordinator.lock_within(key, patience(coordinator, removes)).await?;
        let mut proposer = Self::begin(coordinator, key, lock, surfaced_in, None, removes).await?;
        // Which versions matter depends on the claims before this one, so it needs the ballot.
        if settles_versions() {
            proposer.surface_puts().await?;
        }
        Ok(proposer)
    }

    async fn begin(
        coordinator: &'a Arc<Registers>,
        key: &'a Key,
        _lock: Lock,
        surfaced_in: Option<Epoch>,
        giver: Option<DiskId>,
        removes: &'a [VersionId],
    ) -> Result<Self, Error> {
        let attempts = Attempts::new(coordinator, patience(coordinator, removes));
        let (claim_key, ballot) = (key::as_kind(key, Kind::Claim), Version::default());
        let mut proposer = Self {
            coordinator,
            key,
            claim_key,
            ballot,
            asked: coordinator.node.now(),
            surfaced_in,
            removes,
            giver,
            rests_on_absence: false,
            dating: Dating::default(),
            attempts,
            _lock,
        };
        proposer.finish_earlier_claims().await?;
        Ok(proposer)
    }

    /// Makes ready for another proposal after a [`Error::Conflict`], without losing its turn.
    pub async fn prepare_again(&mut self) -> Result<(), Error> {
        self.attempts.retries.recover(Refusal::Busy).await.or(Err(Error::Conflict))?;
        self.finish_earlier_claims().await
    }

    /// For a write that takes the place of `replaced`. Its date tells it from a
    /// [change of tags](crate::pieces::is_retagged).
    pub fn dating(&self, replaced: Option<&ObjectInfo>) -> Dating {
        let mut dating = self.dating;
        dating.note_dates(replaced.map(|it| Dates::of(&it.attributes)).unwrap_or_default());
        dating.strictly_later()
    }

    /// Comes before the key is read, if the write is to have a date of its own.
    pub async fn await_date(&mut self) -> Result<(), Error> {
        if self.dating.has_waited(&self.coordinator.node).await {
            Box::pin(self.finish_earlier_claims()).await?;
        }
        Ok(())
    }

    /// What one version of the key holds, with no regard to doubt.
    pub async fn read(&self, id: VersionId) -> Result<Finding, Error> {
        let (coordinator, key) = (self.coordinator, key::register(self.key, id));
        if let Some(giver) = self.giver
            && let Some((route, holdings)) = coordinator.holdings_beside_damage(giver, &key).await
        {
            // What a read would find, if it could write that back.
            return Ok(Finding::of(key, route, holdings.into_iter().max_by_key(version).flatten()));
        }
        coordinator.read_quorum(&key, Goal::Stat).await
    }

    /// The epoch of its ballot.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.ballot.epoch)
    }

    /// Has `claim` chosen and carried out, and gives the version that it wrote. After an error it
    /// may have happened, or may yet. Only two say that it never will: [`Error::TooLarge`], and
    /// [`Error::Conflict`] if what it was to link has been replaced.
    pub async fn propose(&mut self, claim: Claim) -> Result<Option<Version>, Error> {
        // Its ballot and its version are fixed, and nothing has been written under either.
        Sender::confirm()?;
        let is_dated = claim.write.as_ref().is_some_and(|it| it.object.is_some());
        if is_dated && self.coordinator.node.now() - self.asked > BALLOT_LASTS {
            return Err(Error::Unavailable);
        }
        let id = self.coordinator.node.env.runtime.random();
        // Whoever commits it may date it later than this, but not earlier.
        let mut version = claim.write.as_ref().map(|write| self.with_birth_epoch(write.version));
        let mut claim = claim;
        let removals = claim.expiry.iter_mut().flat_map(|it| &mut it.removals).map(|it| &mut it.1);
        for version in claim.write.iter_mut().map(|it| &mut it.version).chain(removals) {
            *version = version.reborn_in(self.ballot.epoch);
        }
        // After its first ballot it may have been chosen, and cannot be withdrawn.
        let first_ballot = self.ballot;
        let mut was_chosen = false;
        loop {
            let outcome = match self.choose(id, &claim).await {
                Ok(true) => {
                    was_chosen = true;
                    self.commit_chosen(&claim).await
                }
                // Or a member that has taken it would keep it for the sweep to carry out.
                Err(Error::Full) if self.ballot == first_ballot => {
                    self.withdraw().await.ok();
                    Err(Error::Full)
                }
                unchosen => unchosen,
            };
            match outcome {
                Ok(true) => break,
                Err(refusal @ (Error::Conflict | Error::TooLarge))
                    if self.ballot == first_ballot && self.withdraw().await? =>
                {
                    return Err(refusal);
                }
                Ok(false) | Err(Error::Conflict) => {}
                // Even an absent version may need a tombstone. A repeat of its delete would then start
                // over, so it pays to finish this one.
                Err(Error::Unavailable | Error::Overloaded) if !self.removes.is_empty() => {}
                Err(error) => return Err(once_sent(error)),
            }
            self.coordinator.node.counters.note(Event::Outbid);
            // On slow disks the first try may have taken all its time, and the client's next would too.
            if !self.removes.is_empty() && self.ballot == first_ballot {
                let timeout = patience(self.coordinator, self.removes);
                self.attempts = Attempts::new(self.coordinator, timeout);
            }
            claim = self.recover_own(id, &mut version).await.or(Err(Error::Unavailable))?;
            // Had it never been chosen, the tombstone could be a rival's.
            if was_chosen && self.is_finished_removal(&claim).await {
                break;
            }
        }
        let concluded = self.conclude(&claim).await;
        match version {
            // It was placed under one mode, and may have taken effect under another.
            Some(_) if self.has_met_change_of_mode(first_ballot) => Err(Error::Unavailable),
            // The object is there whatever happens now, and the sweep ends its upload.
            Some(version) => Ok(Some(version)),
            None => concluded.map(|()| None).map_err(once_sent),
        }
    }

    /// Whether `rest` is what is left of a delete by id, asks for nothing more, and the version is gone.
    /// To have that chosen would take another whole epoch, which slow disks may never grant.
    async fn is_finished_removal(&self, rest: &Claim) -> bool {
        let (&[id], Claim { write: None, ends: None, expiry: None, .. }) = (self.removes, rest)
        else {
            return false;
        };
        self.read(id).await.is_ok_and(|it| it.holding.is_none_or(|stat| stat.object.is_none()))
    }

    fn has_met_change_of_mode(&self, first_ballot: Version) -> bool {
        let route = || self.coordinator.node.route(self.key);
        self.ballot.epoch > first_ballot.epoch
            && route().is_ok_and(|it| it.mode_changes.last.0 > first_ballot.epoch)
            && self.coordinator.obeys(Rule::NoResendAcrossModes)
    }

    /// If another proposer has replaced the claim, nothing tells whether it was finished first.
    /// `written` is the version that the claim was to write, born in the epoch of its first ballot.
    async fn recover_own(
        &mut self,
        id: u64,
        written: &mut Option<Version>,
    ) -> Result<Claim, Error> {
        self.attempts.retries.recover(Refusal::Busy).await?;
        self.take_ballot().await?;
        let stored = self.read_claim().await?.filter(|stored| stored.id == id);
        let Stored { mut claim, damaged, .. } = stored.ok_or(Error::Unavailable)?;
        let mut progress = self.progress(&mut claim, &damaged).await?;
        if let Some((write, written)) = claim.write.as_mut().zip(written.as_mut()) {
            if progress == Progress::Expired && self.rests_on_absence {
                write.version = self.lift(write.version, Epoch(written.born_in())).await?;
                progress = Progress::Due;
            }
            *written = Version { born: written.born, ..write.version };
        }
        match progress {
            Progress::Due if self.awaits_acceptance(&claim)? => Err(Error::Unavailable),
            Progress::Due => Ok(claim),
            Progress::Done => {
                // A write from before the first ballot may have failed before this one began, and
                // have come back with a restored disk. This one cannot be said to have preceded it.
                let id = claim.write.as_ref().map_or(VersionId::Null, |it| it.id);
                let now = self.read(id).await?.holding.map(|stat| stat.version);
                let is_undone = written.zip(now).is_some_and(|(written, now)| {
                    now.epoch < written.born_in() && now.step == 0 && now > written
                });
                // Committed again it would be born anew, and could outlive a tombstone that replaced it.
                (!is_undone).then_some(Claim { write: None, ..claim }).ok_or(Error::Unavailable)
            }
            Progress::Damaged | Progress::Expired | Progress::Unknown => Err(Error::Unavailable),
        }
    }

    /// A write on an absent key steps from the floor, so any rise of that expires it. If the floor
    /// has not passed its first ballot, a delete that had replaced it would still show. So it has
    /// not happened, and may step from the new floor.
    async fn lift(&self, expired: Version, first_ballot: Epoch) -> Result<Version, Error> {
        let finding = self.read(VersionId::Null).await?;
        Sender::confirm()?;
        let is_young = first_ballot >= finding.route.floor
            || !self.coordinator.node.peek_map().obeys(Rule::OnlyYoungClaimsAreLifted);
        let is_unwritten = is_young
            && finding.certain(false)?.is_none()
            && finding
                .holding
                .is_none_or(|it| it.version < Version { born: Birth::MIN, ..expired });
        let lifted = Version { born: expired.born, ..next_step(above_the_floor(&finding.route)) };
        is_unwritten.then_some(lifted).ok_or(Error::Unavailable)
    }

    /// Frees a claim that some member may have accepted. True if no rival can have read it.
    async fn withdraw(&self) -> Result<bool, Error> {
        let version = Version { step: 1, ..self.ballot };
        let freed = self.coordinator.commit(
            &self.claim_key,
            version,
            &Content::Tombstone,
            0,
            Resend::Freely,
        );
        let obeys = |rule| self.coordinator.node.peek_map().obeys(rule);
        if obeys(Rule::Withdrawals) {
            freed.await.or(Err(Error::Unavailable))?;
        }
        Ok(!obeys(Rule::ConfirmedWithdrawals) || self.is_confirmed().await?)
    }

    /// Whether the ballot is still the highest.
    async fn is_confirmed(&self) -> Result<bool, Error> {
        let obeys = |rule| self.coordinator.node.peek_map().obeys(rule);
        let confirmation =
            self.coordinator.reserve_at_quorum(&self.claim_key, Reservation::Counter(0));
        let reserved = confirmation.await.or(Err(Error::Unavailable))?;
        Ok((reserved.highest <= self.ballot.counter || !obeys(Rule::ConfirmedClaims))
            && (reserved.epoch == self.epoch() || !obeys(Rule::FreshBallots)))
    }

    /// Unlike a plain write's version, a ballot must be the highest at the moment it is reserved.
    async fn take_ballot(&mut self) -> Result<(), Error> {
        let runtime = &self.coordinator.node.env.runtime;
        let (guess, writer) =
            (runtime.wall_ms().max(self.ballot.counter.saturating_add(1)), runtime.random());
        let mut counter = guess;
        loop {
            let reservation = Reservation::Counter(counter);
            self.asked = self.coordinator.node.now();
            let reserved = self.coordinator.reserve_at_quorum(&self.claim_key, reservation).await?;
            if reserved.highest < counter {
                if (1..reserved.epoch.0).contains(&self.ballot.epoch) {
                    self.coordinator.note_interrupted_claim(self.key);
                }
                (self.ballot, self.dating) = (reserved.version(counter, writer), reserved.dating);
                return self.surface_again().await;
            } else if counter != guess {
                self.attempts.retries.recover(Refusal::Busy).await.or(Err(Error::Conflict))?;
            }
            counter = reserved.next()?;
        }
    }

    /// The ballot's epoch may have begun with the restore of a disk that has a failed put. Or a put has
    /// begun since the last search, and could pass for this write by its date if it landed above it.
    async fn surface_again(&mut self) -> Result<(), Error> {
        let is_new =
            |epoch| epoch < self.epoch() && self.coordinator.obeys(Rule::FailedPutsInEachEpoch);
        if self.surfaced_in.is_some_and(|epoch| is_new(epoch) || self.dating.is_raced()) {
            self.surface_puts().await?;
        }
        Ok(())
    }

    async fn surface_puts(&mut self) -> Result<(), Error> {
        let search = self.coordinator.surface_name(self.key, Sought::Puts, self.removes);
        self.surfaced_in = Some(Box::pin(search).await?.route.epoch);
        Ok(())
    }

    /// Looks for the commit of a claim that cannot be read, and gives what members have damaged.
    async fn surface_unread_claim(&self, hidden: Option<DiskId>) -> Result<Vec<Stat>, Error> {
        let search = self.coordinator.surface_name(self.key, Sought::Claim { hidden }, &[]);
        Ok(Box::pin(search).await?.damaged)
    }

    /// Whether the claim was chosen and its write committed. If not, it needs a new ballot.
    async fn carry_out(&self, id: u64, claim: &Claim) -> Result<bool, Error> {
        Ok(self.choose(id, claim).await? && self.commit_chosen(claim).await?)
    }

    async fn choose(&self, id: u64, claim: &Claim) -> Result<bool, Error> {
        if !self.coordinator.node.peek_map().obeys(Rule::Claims) {
            return Ok(true);
        }
        self.accept(id, claim).await?;
        self.is_confirmed().await
    }

    async fn commit_chosen(&self, claim: &Claim) -> Result<bool, Error> {
        let Some(write) = claim.write.clone() else { return Ok(true) };
        let early = (!self.coordinator.obeys(Rule::MarkersExpireLast)).then(|| write.clone());
        let removals = Vec::from_iter(claim.removals().chain(early));
        for outcome in join_all(removals.into_iter().map(|it| self.commit_write(claim, it))).await {
            if outcome != Ok(true) {
                return outcome;
            }
        }
        self.commit_write(claim, write).await
    }

    async fn commit_write(
        &self,
        claim: &Claim,
        Write { id, version, object }: Write,
    ) -> Result<bool, Error> {
        let obeys = |rule| self.coordinator.node.peek_map().obeys(rule);
        let (mut body, epoch) = (claim.body.clone(), self.epoch());
        if obeys(Rule::Claims) {
            body = Source::Shared((self.claim_key.clone(), self.ballot).into());
        }
        let content = object.map_or(Content::Tombstone, |(attributes, metadata)| Content::Object {
            attributes,
            metadata,
            body,
        });
        let resend = if obeys(Rule::FreshBallots) { Resend::OnlyIn(epoch) } else { Resend::Freely };
        let (key, version) = (key::register(self.key, id), self.with_birth_epoch(version));
        if id == VersionId::Null && version.step > 0 && self.surfaced_in < Some(epoch) {
            // This birth says that any earlier put above it has failed for good, which must be true.
            match Box::pin(self.seek_puts_above(version)).await? {
                Some(Surfaced { has_found: true, .. }) => return self.read(id).await.map(|_| true),
                Some(Surfaced { route, .. }) if route.epoch != epoch => return Ok(false),
                _ => {}
            }
        }
        match self.coordinator.commit(&key, version, &content, claim.size_bytes, resend).await {
            Err(_) if self.coordinator.node.route(self.key)?.epoch != epoch => Ok(false),
            committed => committed.map(|_| true),
        }
    }

    async fn seek_puts_above(&self, version: Version) -> Result<Option<Surfaced>, Error> {
        // Below that level a put that was sent again looks failed anyway.
        let is_due = self.coordinator.node.peek_map().active_level() >= Level::FOURTH;
        let rules = [Rule::FailedPutsBeforeEachBirth, Rule::SettleBeforeConditions];
        match is_due && rules.into_iter().all(|it| self.coordinator.obeys(it)) {
            true => self.coordinator.surface(self.key, Sought::PutsAbove(version)).await.map(Some),
            false => Ok(None),
        }
    }

    async fn accept(&self, id: u64, claim: &Claim) -> Result<(), Error> {
        let version_id = claim.write.as_ref().map_or(VersionId::Null, |it| it.id);
        let metadata = postcard::to_extend(&(id, &claim.write, version_id), Vec::new());
        let metadata = metadata.and_then(|it| {
            claim.expiry.iter().try_fold(it, |bytes, it| postcard::to_extend(it, bytes))
        });
        let metadata = Bytes::from(metadata.expect("a claim is plain data"));
        if metadata.len() > BLOCK_BYTES {
            return Err(Error::TooLarge);
        }
        let attributes = Head::of(claim).into_attributes();
        let has_body = claim.write.as_ref().is_some_and(|write| write.object.is_some());
        let body = if has_body { claim.body.clone() } else { Source::Nothing };
        let content = Content::Object { attributes, metadata, body };
        self.coordinator
            .commit(&self.claim_key, self.ballot, &content, claim.size_bytes, Resend::Freely)
            .await
            .map(drop)
    }

    /// Ends the upload of a claim that has been carried out, and frees the claim.
    async fn conclude(&self, claim: &Claim) -> Result<(), Error> {
        if let Some(Ending { upload, .. }) = claim.ends {
            self.coordinator.remove_upload(key::upload_for(self.key, upload)).await?;
        }
        // One step above the ballot, it cannot replace the claim of a later proposer.
        let version = Version { step: 1, ..self.ballot };
        let (coordinator, claim_key) = (self.coordinator.clone(), self.claim_key.clone());
        self.coordinator.node.spawn(async move {
            coordinator
                .commit(&claim_key, version, &Content::Tombstone, 0, Resend::Freely)
                .await
                .ok();
        });
        Ok(())
    }

    fn with_birth_epoch(&self, version: Version) -> Version {
        let has_birth_epoch = self.coordinator.node.peek_map().obeys(Rule::BornEpochs);
        version.reborn_in(if has_birth_epoch { self.ballot.epoch } else { version.epoch })
    }
}
