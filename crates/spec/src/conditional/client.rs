//! Plain and conditional requests, as their coordinators carry them out.

use cairn_map::Rule;

use super::world::{ALL, Ballot, Claim, HELD, Members, Record, World, value_of};
use crate::Value;
use crate::register::{Expected, Operation};

/// How many ballots a client takes before it dies. Two can outbid each other for ever.
const MAX_BALLOTS: u8 = 2;

/// The proposer of the claim that takes the place of one that has expired.
const NOBODY: usize = usize::MAX;

/// What a client asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Request {
    /// Reads the key.
    Get,
    /// Writes a value that nobody else does.
    Put,
    /// Writes a tombstone.
    Delete,
    /// A put, if the key is absent.
    Create,
    /// A put, if the key has its first value.
    Replace,
    /// A delete, if the key has its first value. That is also a delete by id, which a legal hold refuses.
    Remove,
    /// Writes the first value again, with a legal hold.
    Hold,
    /// Writes it again without one.
    Release,
    /// Finishes and frees whatever claim there is.
    Sweep,
    /// What a restored member does with a write that the others lack, while those vote.
    Vet,
}

impl Request {
    fn operation(self, client: usize) -> Operation {
        let (own, absent) = (Some(Value::Of(client as u8)), Some(Value::Absent));
        let (writes, expects) = match self {
            Self::Get | Self::Sweep | Self::Vet => (None, None),
            Self::Put => (own, None),
            Self::Delete => (absent, None),
            Self::Create => (own, Some(Expected::Exactly(Value::Absent))),
            Self::Replace => (own, Some(Expected::Exactly(Value::Initial))),
            Self::Remove => (absent, Some(Expected::Exactly(Value::Initial))),
            Self::Hold => (Some(HELD), Some(Expected::Present)),
            Self::Release => (Some(Value::Initial), Some(Expected::Present)),
        };
        Operation { writes, expects }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Client {
    request: Request,
    phase: Phase,
    ballot: Ballot,
    ballots_taken: u8,
    /// The last epoch in which it has looked for failed puts, if it must.
    surfaced_in: Option<u8>,
    /// It has written a claim of its own.
    proposed: bool,
    failed: bool,
}

impl Client {
    pub fn new(request: Request) -> Self {
        let (phase, ballot) = (Phase::Waiting, Ballot::default());
        Self {
            request,
            phase,
            ballot,
            ballots_taken: 0,
            surfaced_in: None,
            proposed: false,
            failed: false,
        }
    }
}

/// What a client does next.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Waiting,
    /// A plain write, the epoch in which it is sent, and who has flushed it.
    Write(Record, u8, Members),
    /// Looks for failed puts, having begun in this epoch.
    Surface(u8),
    TakeBallot,
    ReadClaim,
    /// Reads the key to see what has become of a claim, and whether all members were asked first.
    Judge(Claim, bool),
    AskAll(Claim),
    ReadKey,
    Accept(Claim),
    Confirm(Claim),
    /// Looks for puts above the claim's write, which is about to be born in the ballot's epoch.
    SeekAbove(Claim),
    Commit(Claim, Members),
    Withdraw,
    ConfirmWithdrawal,
    Free,
    Done,
}

impl World {
    /// `None` if the client's next step is not one with so many `members`.
    pub(super) fn step(&mut self, at: usize, members: Members) -> Option<()> {
        let client = self.clients[at];
        let operation = client.request.operation(at);
        let next = match (client.phase, members.count_ones()) {
            (Phase::Waiting, 0) if client.request == Request::Sweep => Phase::TakeBallot,
            (Phase::Waiting, 0) if client.request == Request::Vet => {
                self.unvetted.map(|_| Phase::TakeBallot)?
            }
            (Phase::Waiting, 2) if client.request == Request::Get => {
                self.register.begin(at, operation);
                let found = value_of(self.read(members));
                self.end(at, found)
            }
            (Phase::Waiting, 0) => {
                let value = operation.writes?;
                if self.judges_the_lock_early(at) && value_of(self.newest(ALL)) == HELD {
                    return None;
                }
                self.register.begin(at, operation);
                if operation.expects.is_none() {
                    self.reserved += 1;
                    let (order, born) = ((self.epoch, self.reserved), self.epoch);
                    self.reserve(Record { order, step: 0, born, value })
                } else if self.obeys(Rule::FailedPutsFirst) {
                    Phase::Surface(self.epoch)
                } else {
                    Phase::TakeBallot
                }
            }
            (Phase::Write(record, sent_in, flushed), 1) if sent_in == self.epoch => {
                (record.born >= self.seal).then(|| self.store(members, record))?;
                match flushed | members {
                    flushed if client.failed || flushed.count_ones() < 2 => {
                        Phase::Write(record, sent_in, flushed)
                    }
                    _ => {
                        self.acknowledged = self.acknowledged.max(Some(record));
                        self.end(at, record.value)
                    }
                }
            }
            (Phase::Write(mut record, sent_in, _), 0) if sent_in < self.epoch && !client.failed => {
                (record.order.0 >= self.seal).then_some(())?;
                if self.obeys(Rule::ResentWritesAreBornAnew) {
                    record.born = self.epoch;
                }
                match self.obeys(Rule::RenewedReservations) {
                    true => self.reserve(record),
                    false => Phase::Write(record, self.epoch, 0),
                }
            }
            (Phase::Surface(began_in), _) => {
                self.clients[at].surfaced_in = Some(self.epoch);
                self.surface(began_in, members)?
            }
            (Phase::TakeBallot, 0)
                if client.surfaced_in.is_some_and(|epoch| epoch < self.epoch)
                    && self.obeys(Rule::FailedPutsInEachEpoch) =>
            {
                Phase::Surface(self.epoch)
            }
            _ => self.propose(at, members)?,
        };
        self.clients[at].phase = next;
        Some(())
    }

    fn reserve(&mut self, record: Record) -> Phase {
        let highest = self.unfinished.map_or(record, |(other, _)| other.max(record));
        self.unfinished = Some((highest, self.epoch));
        Phase::Write(record, self.epoch, 0)
    }

    /// With no members, it ends the epoch.
    fn surface(&mut self, began_in: u8, members: Members) -> Option<Phase> {
        let unseen = self.unfinished.filter(|&(record, _)| Some(record) > self.newest(members));
        let in_flight =
            unseen.is_some_and(|(_, epoch)| epoch == self.epoch) && began_in == self.epoch;
        match members.count_ones() {
            0 if in_flight => self.epoch += 1,
            2 if self.compared && unseen.is_none() => _ = self.read(members),
            3 if !in_flight => _ = self.read(members),
            _ => return None,
        }
        Some(if members == 0 { Phase::Surface(began_in) } else { Phase::TakeBallot })
    }

    /// The steps of a conditional write from its ballot on.
    fn propose(&mut self, at: usize, members: Members) -> Option<Phase> {
        let Client { request, phase, ballot, ballots_taken, surfaced_in, proposed, failed } =
            self.clients[at];
        let must_seek = surfaced_in < Some(ballot.0)
            && !self.is_upgrading
            && self.obeys(Rule::FailedPutsBeforeEachBirth);
        let is_fresh = ballot.0 == self.epoch || !self.obeys(Rule::FreshBallots);
        let is_outbid = self.promised > ballot.1 && self.obeys(Rule::ConfirmedClaims);
        Some(match (phase, members.count_ones()) {
            (Phase::TakeBallot, 0) if ballots_taken < MAX_BALLOTS => {
                self.promised += 1;
                self.clients[at].ballot = (self.epoch, self.promised);
                self.clients[at].ballots_taken += 1;
                Phase::ReadClaim
            }
            (Phase::ReadClaim, 0) => match self.claim.2 {
                Some(claim) if !proposed || claim.proposer == at => Phase::Judge(claim, false),
                _ if proposed => self.give_up(at),
                _ => Phase::ReadKey,
            },
            (Phase::Judge(claim, asked_all), 2) => self.judge(at, claim, asked_all, members),
            // A member that vets a write does without its own answer.
            (Phase::AskAll(claim), 2 | 3)
                if members == ALL || (request == Request::Vet && self.unvetted.is_some()) =>
            {
                self.read(members);
                Phase::Judge(claim, true)
            }
            (Phase::ReadKey, 0) if request == Request::Sweep => Phase::Free,
            (Phase::ReadKey, 2) if request == Request::Vet => self.vet(at, members)?,
            (Phase::ReadKey, 2) if request != Request::Sweep => {
                self.check(at, request.operation(at), members)?
            }
            (Phase::Accept(claim), 0) if ballot.0 >= self.seal => {
                if (ballot, false) > (self.claim.0, self.claim.1) {
                    self.claim = (ballot, false, Some(claim));
                }
                if failed { Phase::Done } else { Phase::Confirm(claim) }
            }
            (Phase::Confirm(claim), 0) if !failed => match is_fresh && !is_outbid {
                true if claim.is_done => self.succeed(at, claim),
                true if must_seek && claim.write.step > 0 => Phase::SeekAbove(claim),
                true => Phase::Commit(claim, 0),
                false => Phase::TakeBallot,
            },
            (Phase::SeekAbove(_) | Phase::Commit(..), 0) if !is_fresh && !failed => {
                Phase::TakeBallot
            }
            (Phase::SeekAbove(claim), _) if is_fresh => self.seek_above(at, claim, members)?,
            (Phase::Commit(claim, flushed), 1) if is_fresh => {
                let born =
                    if self.obeys(Rule::BornEpochs) { ballot.0 } else { claim.write.order.0 };
                self.stuck |= born < self.seal && ballot.0 == self.epoch;
                (born >= self.seal || self.stuck).then_some(())?;
                self.store(members, Record { born, ..claim.write });
                match flushed | members {
                    flushed if failed || flushed.count_ones() < 2 => Phase::Commit(claim, flushed),
                    _ => self.committed(at, claim),
                }
            }
            (Phase::Withdraw, 0) if ballot.0 >= self.seal => {
                if ballot >= self.claim.0 && self.obeys(Rule::Withdrawals) {
                    self.claim = (ballot, true, None);
                }
                Phase::ConfirmWithdrawal
            }
            (Phase::ConfirmWithdrawal, 0) => {
                if (is_fresh && !is_outbid) || !self.obeys(Rule::ConfirmedWithdrawals) {
                    self.register.withdraw(at);
                    Phase::Done
                } else {
                    Phase::TakeBallot
                }
            }
            (Phase::Free, 0) if ballot.0 >= self.seal && ballot >= self.claim.0 => {
                self.claim = (ballot, true, None);
                Phase::Done
            }
            _ => return None,
        })
    }

    /// With no members, it ends the epoch.
    fn seek_above(&mut self, at: usize, claim: Claim, members: Members) -> Option<Phase> {
        let write = Record { born: self.clients[at].ballot.0, ..claim.write };
        let newest = self.newest(members).max(Some(write));
        let unseen = self.unfinished.filter(|&(record, _)| Some(record) > newest);
        let in_flight = unseen.is_some_and(|(_, epoch)| epoch == self.epoch);
        if members == 0 {
            return in_flight.then(|| self.epoch += 1).map(|()| Phase::TakeBallot);
        }
        let voters_know = members.count_ones() == 2 && self.compared && unseen.is_none();
        (voters_know || (members == self.shown() && !in_flight)).then_some(())?;
        if newest == Some(write) {
            return Some(Phase::Commit(claim, 0));
        }
        self.read(members);
        Some(self.committed(at, claim))
    }

    fn committed(&mut self, at: usize, claim: Claim) -> Phase {
        if claim.proposer == at { self.succeed(at, claim) } else { Phase::TakeBallot }
    }

    fn judge(&mut self, at: usize, claim: Claim, asked_all: bool, members: Members) -> Phase {
        let (found, Record { order, step, .. }) = (self.read(members), claim.write);
        let is_done =
            claim.is_done || found.is_some_and(|found| (found.order, found.step) >= (order, step));
        let is_expired = !is_done
            && value_of(found) == Value::Absent
            && order.0 < self.floor
            && self.obeys(Rule::ClaimsExpire);
        let may_be_read =
            claim.write.value != Value::Absent && self.obeys(Rule::ExpiredClaimsSought);
        let is_undone = found
            .is_some_and(|found| is_done && found.step == 0 && found.order.0 < claim.write.born);
        let may_lift = self.clients[at].request == Request::Create
            && (claim.write.born >= self.floor || !self.obeys(Rule::OnlyYoungClaimsAreLifted));
        match claim.proposer == at {
            _ if is_expired && may_be_read && !asked_all => Phase::AskAll(claim),
            true if is_expired && may_lift => {
                let write = Record { order: (self.floor, 0), step: 1, ..claim.write };
                Phase::Accept(Claim { write, ..claim })
            }
            true if is_expired || is_undone => self.give_up(at),
            // A rival may have written the same version, so this too has to be confirmed.
            true if is_done => Phase::Accept(Claim { is_done, ..claim }),
            false if is_done => Phase::ReadKey,
            false if is_expired => {
                let void =
                    Record { order: (self.floor, 0), step: 1, born: 0, value: Value::Absent };
                Phase::Accept(Claim { proposer: NOBODY, write: void, is_done: false })
            }
            _ => Phase::Accept(claim),
        }
    }

    fn check(&mut self, at: usize, operation: Operation, members: Members) -> Option<Phase> {
        let found = self.read(members);
        let overlooks_hold = value_of(found) == HELD && self.judges_the_lock_early(at);
        if !operation.applies_to(value_of(found)) && !overlooks_hold {
            self.register.refuse(at, value_of(found));
            return Some(Phase::Done);
        } else if operation.writes == Some(value_of(found))
            && !self.obeys(Rule::UnchangedLocksAreWritten)
        {
            return Some(self.end(at, value_of(found)));
        }
        let mut base = found.map_or(((0, 0), 0), |found| (found.order, found.step));
        if value_of(found) == Value::Absent && self.obeys(Rule::StepFromFloor) {
            base = base.max(((self.floor, 0), 0));
        }
        let (born, value) = (self.clients[at].ballot.0, operation.writes?);
        let write = Record { order: base.0, step: base.1 + 1, born, value };
        let claim = Claim { proposer: at, write, is_done: false };
        self.clients[at].proposed = true;
        Some(if self.obeys(Rule::Claims) { Phase::Accept(claim) } else { Phase::Commit(claim, 0) })
    }

    fn judges_the_lock_early(&self, at: usize) -> bool {
        self.clients[at].request == Request::Remove && !self.obeys(Rule::LocksAreReadUnderTheClaim)
    }

    fn vet(&mut self, at: usize, members: Members) -> Option<Phase> {
        let (_, write) = self.unvetted?;
        if self.read(members) >= Some(write) || self.has_passed_over(members, write) {
            self.rejoin(false);
            return Some(Phase::Done);
        }
        self.clients[at].proposed = true;
        Some(Phase::Accept(Claim { proposer: at, write, is_done: false }))
    }

    fn succeed(&mut self, at: usize, claim: Claim) -> Phase {
        match self.clients[at].request {
            Request::Vet => self.rejoin(true),
            _ => _ = self.end(at, claim.write.value),
        }
        Phase::Free
    }

    fn end(&mut self, at: usize, value: Value) -> Phase {
        self.register.end(at, Some(value));
        Phase::Done
    }

    fn give_up(&mut self, at: usize) -> Phase {
        self.register.fail(at);
        Phase::Done
    }

    /// The worst case: whoever reads the claim before it is freed finds it.
    pub(super) fn replace_part(&mut self, at: usize) -> Option<()> {
        let Client { phase, ballots_taken, failed, .. } = self.clients[at];
        // A later try links the claim's own bytes.
        let is_own = matches!(phase, Phase::Accept(claim) if claim.proposer == at);
        (is_own && ballots_taken == 1 && !failed).then(|| self.step(at, 0))??;
        self.clients[at].phase = Phase::Withdraw;
        Some(())
    }

    pub(super) fn fail(&mut self, at: usize) -> Option<()> {
        let client = &mut self.clients[at];
        let is_writing =
            matches!(client.phase, Phase::Write(..) | Phase::Accept(_) | Phase::Commit(..));
        (is_writing && !client.failed && client.request.operation(at).writes.is_some())
            .then(|| client.failed = true)?;
        self.register.fail(at);
        Some(())
    }
}
