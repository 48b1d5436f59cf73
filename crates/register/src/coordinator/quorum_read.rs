//! One attempt to learn what a key holds: whom to ask, for what, and when to ask another.
//!
//! With nothing amiss it is one round trip: one member is asked for the bytes and the others for
//! their versions. After every answer, failure or delay, [`QuorumRead::advance`] looks at what is
//! still missing and asks for that, so hedging, failover and read repair are one mechanism.

pub mod contents;
mod every_seat;
pub mod lone_member;
mod third_member;
mod top;

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{REPLICAS, Rule};
use cairn_store::{Key, Stat, Version};
use smallvec::SmallVec;

use super::calls::{CallEvent, Calls, Purpose};
use super::dating::Dating;
use super::tally::{Holding, Tally, version};
use crate::counters::Event;
use crate::message::{Contents, Op, Refusal, Reply, Reservation, Response};
use crate::policy::selection::Terms;
use crate::policy::{Cost, Slot};
use crate::retry::Verdict;
use crate::route::{MAX_SEATS, Route, Seat, home_seat};
use crate::{ByteRange, Config, Instant, Registers, key};

/// What is to be learned.
#[derive(Debug, Clone, Copy)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Goal {
    /// How high a new version must be, from voters that each make the reservation. Nothing is shown,
    /// so nothing is written back.
    Bound(Reservation),
    /// What the index says.
    Stat,
    /// That, the metadata and the start of a range. The cache may have them at some version.
    Contents { range: ByteRange, cached: Option<Version> },
}

/// What a read may answer with.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Finding {
    /// The register that it is of.
    pub key: Key,
    pub route: Route,
    pub holding: Holding,
    /// Whether all three members had that when they were first asked.
    pub is_unanimous: bool,
    /// Who supplied the contents, if they were wanted and are not the cached ones.
    pub source: Option<(Seat, Contents)>,
    /// From those who made a reservation.
    pub dating: Dating,
}

/// How the search for a quorum has ended.
#[expect(clippy::large_enum_variant, reason = "the large one is the usual one")]
enum Step {
    Found(Finding),
    /// None is to be expected, but this member may answer alone.
    Alone(Seat),
}

/// A version, the seat that has opened it, and what that gave.
type Opened = (Stat, Seat, Contents);

/// What has been asked of one seat.
#[derive(Debug, Default, Clone, Copy)]
struct Asked {
    vote: bool,
    open: bool,
    pull: bool,
    refusal: Option<Refusal>,
    /// How long it said that its disk would keep a read waiting.
    wait: Option<Duration>,
}

/// One attempt to learn from a quorum what a register holds.
pub struct QuorumRead<'a> {
    coordinator: &'a Arc<Registers>,
    key: &'a Key,
    goal: Goal,
    calls: Calls,
    deadline: Instant,
    /// From then on, silent members are not expected to vote. Starting over does not put that off.
    overdue_at: Instant,
    /// The seats, best first.
    order: SmallVec<[Seat; MAX_SEATS]>,
    asked: [Asked; MAX_SEATS],
    tally: Tally,
    verdict: Verdict,
    dating: Dating,
    /// The newest contents that have come.
    opened: Option<Opened>,
    /// Whether to ask every member, and take nothing newer than the votes demand. That costs more
    /// calls, but needs a read repair only where there is no other way.
    pub avoids_read_repair: bool,
    /// Its place in the node's queue of reads, for as long as it waits for disks alone.
    pub slot: Option<Slot<'a>>,
    /// Whether a version that one member alone has must be honoured, as the registry has not
    /// confirmed the other two.
    needs_unanimity: bool,
    /// As it was when the read began, since an operator may change that meanwhile.
    expects_memory_snapshots: bool,
}

impl<'a> QuorumRead<'a> {
    /// One that gives up at the `deadline`.
    pub fn new(
        coordinator: &'a Arc<Registers>,
        route: Route,
        key: &'a Key,
        goal: Goal,
        deadline: Instant,
    ) -> Self {
        let node = &coordinator.node;
        // Once its bytes are cached here, the votes on a hot key are spread.
        let order = match goal {
            Goal::Contents { cached: None, .. } => {
                node.by_health(&route, home_seat(key) as u64, Cost::Disk)
            }
            _ => node.by_health(&route, node.env.runtime.random(), Cost::Memory),
        };
        Self {
            coordinator,
            key,
            goal,
            calls: Calls::new(node, route),
            deadline,
            overdue_at: Instant(
                deadline.0.saturating_sub(
                    node.config.quorum_timeout.saturating_sub(patience(&node.config)),
                ),
            ),
            order,
            asked: Default::default(),
            tally: Tally::default(),
            verdict: Verdict::default(),
            dating: Dating::default(),
            opened: None,
            avoids_read_repair: false,
            slot: None,
            expects_memory_snapshots: node.expects_memory_snapshots(),
            // To go higher costs a writer nothing.
            needs_unanimity: matches!(goal, Goal::Bound(_)),
        }
    }

    /// Asks the members, until what they answer may be shown.
    pub async fn run(&mut self) -> Result<Finding, Refusal> {
        if let (Goal::Contents { range, cached: None }, Some(&first)) =
            (self.goal, self.order.first())
        {
            self.open(first, range, Terms::FIRST, true);
        }
        if self.avoids_read_repair {
            self.ask_all(|_, _| true);
        } else if self.expects_memory_snapshots {
            self.ask_all(|calls, seat| seat < REPLICAS && !calls.is_tripped(seat));
        }
        match self.seek_quorum(true).await? {
            Step::Found(finding) => Ok(finding),
            Step::Alone(seat) => {
                // Or its wait for the registry would pass for an overload, and shed other keys' requests.
                self.slot = None;
                Box::pin(self.go_on_alone(seat)).await
            }
        }
    }

    async fn seek_quorum(&mut self, may_go_on_alone: bool) -> Result<Step, Refusal> {
        loop {
            if let Some(holding) = self.advance() {
                // Before the waits, in which the bytes of a newer version may take their place.
                let opened = self.take_opened(&holding);
                if !self.is_borne_out(&holding) && !Box::pin(self.corroborate(holding)).await? {
                    opened.into_iter().for_each(|opened| self.keep_newer(opened));
                    continue;
                }
                self.calls.succeeded();
                if let Some(stat) = holding.filter(|stat| self.needs_every_seat(stat)) {
                    self.await_the_rest(stat).await?;
                }
                self.before_showing(&holding);
                opened.iter().for_each(|opened| self.send_home(opened));
                return Ok(Step::Found(self.finding(holding, opened)));
            }
            let (now, overdue_at) = (self.calls.node.now(), self.overdue_at);
            if may_go_on_alone && let Some(seat) = self.lone_seat(now >= overdue_at) {
                return Ok(Step::Alone(seat));
            }
            if self.calls.is_idle() {
                return Err(self.verdict.refusal());
            }
            let alarm = self.alarm().min(if now < overdue_at { overdue_at } else { self.deadline });
            match self.calls.next(alarm).await {
                // The other two could still answer in this epoch, but one may be silent.
                CallEvent::Answer(_, Err(stale @ Refusal::Stale(_))) => return Err(stale),
                CallEvent::Answer(seat, response) => {
                    self.record(seat, response);
                    self.tally.holding(seat).into_iter().for_each(|stat| self.vote_ahead(stat));
                }
                CallEvent::Late => self.calls.node.counters.note(Event::Hedge),
                CallEvent::Alarm if self.is_past_deadline() => return Err(Refusal::Unreachable),
                CallEvent::Alarm => self.check_votes()?,
            }
        }
    }

    /// Stops the process unless a quorum has voted, and has `holding` or something newer.
    fn before_showing(&self, holding: &Holding) {
        let Calls { node, route, .. } = &self.calls;
        assert!(route.is_read_quorum(|seat| self.tally.has_answered(seat)), "no quorum has voted");
        let is_exempt =
            || matches!(self.goal, Goal::Bound(_)) || !node.peek_map().obeys(Rule::ReadRepair);
        assert!(self.tally.is_held(route, holding) || is_exempt(), "no quorum has the answer");
    }

    fn finding(&self, holding: Holding, opened: Option<Opened>) -> Finding {
        let source = opened.map(|(_, seat, contents)| (seat, contents));
        Finding {
            key: self.key.clone(),
            route: self.calls.route.clone(),
            holding,
            is_unanimous: self.tally.is_unanimous(&holding),
            source,
            dating: self.dating,
        }
    }

    fn is_past_deadline(&self) -> bool {
        self.calls.node.now() >= self.deadline
    }

    /// No answer need tell of a member that has opened again, regained its vote or had its seat
    /// ratified. Only looking at the map ends the wait for one that is silent.
    fn alarm(&self) -> Instant {
        self.deadline.min(self.calls.node.now() + patience(&self.calls.node.config))
    }

    fn check_votes(&self) -> Result<(), Refusal> {
        let voters = |route: &Route| {
            route.disks.iter().filter(|it| it.votes && !it.is_on_probation()).count()
        };
        let latest = self.calls.node.route(self.key)?;
        let route = &self.calls.route;
        // That eases the quorum which must hold the answer too, and not only that of the votes.
        let is_ratified = route.has_probationer() && !latest.has_probationer();
        let may_find_votes = voters(&latest) > voters(route) || latest.epoch > route.epoch;
        match is_ratified || (may_find_votes && self.tally.least(route).is_none()) {
            true => Err(Refusal::Stale(latest.map_epoch())),
            false => Ok(()),
        }
    }

    /// Gives the answer, or asks for what it lacks.
    fn advance(&mut self) -> Option<Holding> {
        let least = self.least()?;
        if self.avoids_read_repair {
            self.opened.take_if(|(stat, ..)| Some(stat.version) > version(&least));
        }
        let choice = match self.goal {
            Goal::Bound(_) => return Some(least),
            Goal::Stat => least,
            Goal::Contents { range, cached } => {
                let Some(choice) = self.in_hand(&least, cached) else {
                    self.seek_contents(&least, range);
                    return None;
                };
                choice
            }
        };
        match choice {
            Some(stat)
                if !self.tally.is_held(&self.calls.route, &choice)
                    && self.calls.node.peek_map().obeys(Rule::ReadRepair) =>
            {
                self.seek_holders(stat);
                None
            }
            _ => Some(choice),
        }
    }

    /// What the votes show that the key holds at least. Asks for more votes if they are too few.
    fn least(&mut self) -> Option<Holding> {
        let Some(least) = self.tally.least(&self.calls.route) else {
            self.seek_votes();
            return None;
        };
        // The third member is cheaper to wait for than the registry.
        let is_awaited = |(seat, _)| seat < REPLICAS && !self.tally.has_answered(seat);
        if self.expects_memory_snapshots && self.calls.expected().any(is_awaited) {
            return None;
        }
        let unanimous = self.tally.unanimous_least().filter(|_| self.needs_unanimity);
        unanimous.into_iter().chain([least]).max_by_key(version)
    }

    fn seek_votes(&mut self) {
        loop {
            let counted = |seat| {
                self.tally.has_answered(seat) || self.calls.expected().any(|(s, _)| s == seat)
            };
            if self.calls.route.is_read_quorum(counted) {
                return;
            }
            let disks = &self.calls.route.disks;
            let fresh = self.unasked().filter(|&seat| disks[seat].votes);
            // A vote from this very node costs no message.
            let Some(seat) = fresh.min_by_key(|&seat| disks[seat].node != self.calls.node.id)
            else {
                return;
            };
            self.vote(seat);
        }
    }

    /// Looks for a further member that has `stat` before paying for a copy.
    fn seek_holders(&mut self, stat: Stat) {
        self.vote_once_more();
        if self.calls.expected().next().is_some() {
            return;
        }
        for seat in self.order.clone() {
            if self.read_repair(seat, stat) {
                let node = &self.calls.node;
                self.deadline = node.now() + node.config.copy_timeout(stat.size_bytes());
            }
        }
    }

    /// Has `seat` copy `stat` from a member that has it. False if there is no call to make.
    fn read_repair(&mut self, seat: Seat, stat: Stat) -> bool {
        let has = |seat: Seat| version(&self.tally.holding(seat)) >= Some(stat.version);
        let holders = self.order.iter().copied().filter(|&seat| has(seat));
        let damaged = |&seat: &Seat| self.tally.holding(seat).is_some_and(|stat| stat.is_damaged());
        let is_due = !has(seat) && self.asked[seat].refusal.is_none() && !self.asked[seat].pull;
        let Some(holder) = holders.min_by_key(damaged).filter(|_| is_due) else { return false };
        self.asked[seat].pull = true;
        let from = self.calls.route.disks[holder].disk;
        let pull = Op::Pull { key: self.key.clone(), version: stat.version, from };
        self.calls.send(seat, Purpose::Pull, pull);
        self.calls.node.counters.note(Event::ReadRepair);
        true
    }

    /// Asks for the vote of each `wanted` seat that has not been asked.
    fn ask_all(&mut self, wanted: impl Fn(&Calls, Seat) -> bool) {
        let seats = self.unasked().filter(|&seat| wanted(&self.calls, seat));
        let seats: SmallVec<[_; MAX_SEATS]> = seats.collect();
        seats.into_iter().for_each(|seat| self.vote(seat));
    }

    fn vote_once_more(&mut self) {
        let unasked = self.unasked().find(|&seat| !self.calls.is_tripped(seat));
        if let Some(seat) = unasked {
            self.vote(seat);
        }
    }

    fn unasked(&self) -> impl Iterator<Item = Seat> {
        self.order.iter().copied().filter(|&seat| !self.asked[seat].vote && !self.asked[seat].open)
    }

    fn vote(&mut self, seat: Seat) {
        self.asked[seat].vote = true;
        let key = self.key.clone();
        let op = match self.goal {
            Goal::Bound(reservation) => Op::Reserve { key, reservation },
            _ if self.may_decide_removal() => Op::Attest { key },
            _ => Op::Stat { key },
        };
        self.calls.send(seat, Purpose::Vote, op);
    }

    /// A closing bucket is removed if it lists as empty. So a write that was let in before it closed
    /// must be waited for, though it is not acknowledged yet and any other read could pass it by.
    fn may_decide_removal(&self) -> bool {
        matches!(self.goal, Goal::Stat)
            && key::is_in_closing_bucket(&self.calls.node.peek_map(), self.key)
    }

    fn record(&mut self, seat: Seat, response: Response) {
        match response {
            Ok(Reply::Stat(holding)) => self.tally.record(seat, holding),
            Ok(Reply::Reserved { highest, wall_ms, dates }) => {
                self.tally.record(seat, Some(Stat { version: highest, object: None }));
                self.dating.note_vote(&self.calls, seat, wall_ms, dates);
            }
            Ok(Reply::Opened(holding, contents)) => {
                self.tally.record(seat, holding);
                match (holding, contents) {
                    (Some(stat), Some(contents)) => self.keep_newer((stat, seat, contents)),
                    (Some(Stat { object: Some(_), .. }), None) => {
                        self.verdict.note(Refusal::Damaged)
                    }
                    _ => {}
                }
            }
            Ok(Reply::Occupied(stat, wait)) => {
                self.tally.record(seat, Some(stat));
                self.calls.node.counters.note(Event::Occupied);
                let asked = &mut self.asked[seat];
                (asked.vote, asked.open, asked.wait) = (true, false, Some(wait));
            }
            // That is no reason to record it as behind, or to leave it out of a read repair.
            Err(Refusal::Overloaded) => {
                self.verdict.note(Refusal::Overloaded);
                if !self.asked[seat].vote {
                    self.vote(seat);
                }
            }
            // A disk too busy to read can still vote.
            Err(Refusal::Busy) if !self.asked[seat].vote => {
                self.verdict.note(Refusal::Busy);
                self.vote(seat);
            }
            // What could not be written back may be a failed put that has rotted.
            Err(Refusal::Damaged) if self.would_settle_for_less() => {
                self.verdict.note(Refusal::Damaged);
                self.opened = None;
            }
            other => {
                let refusal = match other.err().unwrap_or(Refusal::Unreachable) {
                    // That is about a write-back, and no fault of the reader's request.
                    Refusal::TooLarge => Refusal::Full,
                    refusal => refusal,
                };
                self.asked[seat].refusal = Some(refusal);
                self.verdict.note(refusal);
            }
        }
    }
}

fn patience(config: &Config) -> Duration {
    config.behind_after.max(config.min_hedge)
}
