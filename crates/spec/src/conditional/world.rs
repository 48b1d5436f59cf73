//! Three members of one partition, and what happens to them apart from requests.

use cairn_map::Rule;

use super::Bounds;
use super::client::Client;
use crate::Value;
use crate::register::Register;

const MEMBERS: usize = 3;

/// The first value, with a legal hold.
pub(super) const HELD: Value = Value::Of(u8::MAX);

/// One bit for each member.
pub(super) type Members = u8;
pub(super) const ALL: Members = 0b111;
const PAIRS: [Members; 3] = [0b011, 0b101, 0b110];

/// An epoch and a counter.
pub(super) type Ballot = (u8, u8);

/// A value or a tombstone. The fields are in the order in which versions compare.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Record {
    /// Reservations are single steps here, so no two writers get the same counter.
    pub order: Ballot,
    pub step: u8,
    pub born: u8,
    pub value: Value,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Claim {
    pub proposer: usize,
    pub write: Record,
    /// Its proposer has found that the write needs no commit.
    pub is_done: bool,
}

/// A failure, or a change that nothing forces.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Fault {
    /// A write is answered with an error. What it has sent may still arrive.
    Fail,
    /// A part that a claim was to link is replaced, so that only some members accept the claim.
    ReplacePart,
    /// The members restart, and forget all reservations.
    Restart,
    /// Every epoch so far is sealed.
    Seal,
    /// A member is rolled back to before a write that it alone has, and later restored to after it.
    RestoreTwice,
    /// A floor is followed by a second, with no other step in between. That saves many states.
    Expire,
    /// What the first member holds is copied to a disk that goes away, and may hand it over later.
    Leave,
}

/// One atomic step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// A client takes its next step, with these members if it needs any.
    Step(usize, Members),
    /// A client's write fails.
    Fail(usize),
    /// See [`Fault::ReplacePart`].
    ReplacePart(usize),
    /// See [`Fault::Restart`].
    Restart,
    /// See [`Fault::Seal`].
    Seal,
    /// The first half of [`Fault::RestoreTwice`].
    RollBack(usize),
    /// The second half.
    Restore,
    /// The restored member judges its write with no claim, as the others have restarted.
    VetAlone,
    /// These members give each other what they have.
    Copy(Members),
    /// See [`Fault::Expire`].
    Expire,
    /// See [`Fault::Leave`].
    Leave,
    /// The disk that went away hands over.
    HandOver,
    /// The floor rises to the seal, and the horizon to the floor before.
    RaiseFloor,
    /// A member drops a tombstone that is below the horizon.
    Forget(usize),
}

/// One state of the model.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct World {
    pub(super) epoch: u8,
    pub(super) seal: u8,
    pub(super) floor: u8,
    horizon: u8,
    /// All members have compared what they have since the seal.
    settled: bool,
    held: [Option<Record>; MEMBERS],
    /// What a disk that has gone away holds.
    away: Option<Record>,
    /// The highest counters that are reserved, of the key and of its claim.
    pub(super) reserved: u8,
    pub(super) promised: u8,
    /// The highest plain write that voters know of, and the epoch in which they last heard of one.
    pub(super) unfinished: Option<(Record, u8)>,
    /// They have compared since they restarted, and so have any write that they do not know of.
    pub(super) compared: bool,
    /// The claim's version, whether it has been freed, and what it was.
    pub(super) claim: (Ballot, bool, Option<Claim>),
    pub(super) clients: Vec<Client>,
    pub(super) register: Register,
    /// A member, and the write that only a backup of it has.
    backup: Option<(Members, Record)>,
    /// The same once that is restored. The member answers nothing until it has vetted the write.
    pub(super) unvetted: Option<(Members, Record)>,
    /// The highest plain write that has been acknowledged.
    pub(super) acknowledged: Option<Record>,
    /// A chosen claim could not be committed.
    pub(super) stuck: bool,
    faults: Vec<Fault>,
    omitted: Option<Rule>,
    pub(super) is_upgrading: bool,
}

impl World {
    pub(super) fn new(bounds: &Bounds) -> Self {
        let value = if bounds.starts_held { HELD } else { Value::Initial };
        let first = Record { order: (1, 1), step: 0, born: 1, value };
        let held = bounds.starts_present.then_some(first);
        Self {
            epoch: 1,
            seal: 0,
            floor: 0,
            horizon: 0,
            settled: false,
            held: [held; MEMBERS],
            away: None,
            reserved: 1,
            promised: 0,
            unfinished: None,
            compared: true,
            claim: Default::default(),
            clients: bounds.requests.iter().copied().map(Client::new).collect(),
            register: Register::new(value_of(held)),
            backup: None,
            unvetted: None,
            acknowledged: None,
            stuck: false,
            faults: bounds.faults.clone(),
            omitted: bounds.omitted,
            is_upgrading: bounds.is_upgrading,
        }
    }

    /// The requests so far are strictly linearizable, and any get that ran now would keep them so.
    /// Nor would a disk that was left alone with a write take that for a failed one, if it was acknowledged
    /// or can be read.
    pub(super) fn keeps_promises(&self) -> bool {
        let mut pairs = PAIRS.into_iter().filter(|&pair| self.answer(pair));
        let readable = self.newest(self.shown()).filter(|_| !self.is_upgrading);
        let mut told = self.acknowledged.into_iter().chain(readable);
        let looks_failed = told.any(|it| self.has_passed_over(ALL, it));
        !self.stuck
            && !looks_failed
            && pairs.all(|pair| self.register.allows(value_of(self.newest(pair))))
    }

    pub(super) fn shown(&self) -> Members {
        self.unvetted.map_or(ALL, |(member, _)| ALL & !member)
    }

    fn answer(&self, members: Members) -> bool {
        members & !self.shown() == 0
    }

    /// The restored member catches up, and keeps its write if that `may_stay`.
    pub(super) fn rejoin(&mut self, may_stay: bool) {
        let Some((member, record)) = self.unvetted.take() else { return };
        let newest = self.newest(ALL & !member).max(may_stay.then_some(record));
        each(member).for_each(|member| self.held[member] = newest);
    }

    /// Whether one of `members` has a conditional write that came after `record` and sorts below it.
    pub(super) fn has_passed_over(&self, members: Members, record: Record) -> bool {
        let mut held = each(members).filter_map(|member| self.held[member]);
        held.any(|it| it < record && it.step > 0 && it.born > record.born)
    }

    pub(super) fn obeys(&self, rule: Rule) -> bool {
        self.omitted != Some(rule)
    }

    pub(super) fn actions(&self, actions: &mut Vec<Action>) {
        for client in 0..self.clients.len() {
            actions.extend((0..=ALL).map(|members| Action::Step(client, members)));
            actions.extend([Action::Fail(client), Action::ReplacePart(client)]);
        }
        actions.extend(PAIRS.into_iter().chain([ALL]).map(Action::Copy));
        actions.extend((0..MEMBERS).map(Action::Forget));
        // The members are alike, so one will do.
        actions.extend([Action::RollBack(0), Action::Restore, Action::VetAlone]);
        actions.extend([Action::Restart, Action::Seal, Action::RaiseFloor]);
        actions.extend([Action::Expire, Action::Leave, Action::HandOver]);
    }

    pub(super) fn after(&self, action: Action) -> Option<Self> {
        let mut next = self.clone();
        match action {
            Action::Step(_, members) | Action::Copy(members) if !self.answer(members) => {
                return None;
            }
            Action::RollBack(member) => {
                let others = self.newest(ALL & !(1 << member));
                let record = self.held[member].filter(|&it| Some(it) > others)?;
                next.spend(Fault::RestoreTwice)?;
                (next.held[member], next.backup) = (others, Some((1 << member, record)));
                next.epoch += 1;
            }
            Action::Restore => {
                (next.unvetted, next.epoch) = (Some(next.backup.take()?), self.epoch + 1);
                if !self.obeys(Rule::RestoredWritesAreVetted) {
                    next.rejoin(true);
                }
            }
            Action::VetAlone => {
                let (member, record) = self.unvetted.filter(|_| !self.compared)?;
                next.rejoin(!self.has_passed_over(ALL & !member, record));
            }
            Action::Step(client, members) => next.step(client, members)?,
            Action::Fail(client) => next.spend(Fault::Fail).and_then(|()| next.fail(client))?,
            Action::ReplacePart(client) => {
                next.spend(Fault::ReplacePart).and_then(|()| next.replace_part(client))?
            }
            Action::Restart => {
                next.spend(Fault::Restart)?;
                (next.reserved, next.promised, next.unfinished) = (0, 0, None);
                (next.epoch, next.compared) = (self.epoch + 1, false);
            }
            Action::Seal => {
                next.spend(Fault::Seal).filter(|()| self.floor == self.seal)?;
                (next.epoch, next.seal) = (self.epoch + 1, self.epoch + 1);
            }
            Action::Copy(members) => {
                next.read(members);
                if members == ALL {
                    (next.settled, next.compared) = (self.floor < self.seal, true);
                    next.unfinished.take_if(|(_, epoch)| *epoch < self.epoch);
                }
            }
            Action::RaiseFloor => {
                self.settled.then_some(())?;
                (next.epoch, next.floor, next.settled) = (self.epoch + 1, self.seal, false);
                // A seal is of all epochs so far, so it has passed the last rise.
                next.horizon = if self.obeys(Rule::Horizon) { self.floor } else { self.seal };
            }
            Action::Expire => {
                next.spend(Fault::Expire).filter(|()| self.horizon < self.floor)?;
                next.faults.push(Fault::Seal);
                let steps = [Action::Seal, Action::Copy(ALL), Action::RaiseFloor];
                next = steps.into_iter().try_fold(next, |world, step| world.after(step))?;
            }
            Action::Leave => next.away = next.spend(Fault::Leave).and(self.held[0]).map(Some)?,
            Action::HandOver => {
                // Below the floor, what the members lack has been deleted.
                let record = next.away.take().filter(|record| record.born >= self.floor)?;
                next.store(ALL, record);
            }
            Action::Forget(member) => next.held[member] = self.newest(1 << member),
        }
        Some(next)
    }

    fn spend(&mut self, fault: Fault) -> Option<()> {
        self.faults.iter().position(|&it| it == fault).map(|at| _ = self.faults.remove(at))
    }

    /// The highest that any of `members` reports.
    pub(super) fn newest(&self, members: Members) -> Option<Record> {
        let counts = |record: &Record| record.value != Value::Absent || record.born >= self.horizon;
        each(members).filter_map(|member| self.held[member]).filter(counts).max()
    }

    /// The same, written back to all of them.
    pub(super) fn read(&mut self, members: Members) -> Option<Record> {
        self.newest(members).inspect(|&newest| self.store(members, newest))
    }

    pub(super) fn store(&mut self, members: Members, record: Record) {
        each(members).for_each(|member| self.held[member] = self.held[member].max(Some(record)));
    }
}

fn each(members: Members) -> impl Iterator<Item = usize> {
    (0..MEMBERS).filter(move |member| members & 1 << member != 0)
}

pub(super) fn value_of(holding: Option<Record>) -> Value {
    holding.map_or(Value::Absent, |record| record.value)
}
