//! Making a write durable.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Epoch, Rule};
use cairn_store::{Key, Version};
use futures::future::{Either, select};

use super::attempts::{Access, Attempts, Verdict};
use super::calls::{Calls, News, Purpose};
use super::reserve::Author;
use crate::backoff::Backoff;
use crate::counters::Event;
use crate::health::Cost;
use crate::message::{Content, Op, Refusal, Reply, Reservation, Response};
use crate::receipts::Receipt;
use crate::replica::holds;
use crate::route::{MAX_SEATS, Seat};
use crate::{Error, Instant, Node, key};

/// Whether a commit is sent again when its partition changes epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Resend {
    Freely,
    /// The voters of the new epoch must first know of it, in case it fails there.
    OnceReserved,
    /// It rests on what was read in this epoch.
    OnlyIn(Epoch),
}

impl Node {
    /// Writes `content` under a version higher than that of any write that has been answered.
    pub(super) async fn write(
        self: &Arc<Self>,
        key: &Key,
        content: Content,
        size_bytes: u64,
    ) -> Result<Version, Error> {
        // From here on the version never changes. Somebody may already have read it and seen it
        // overwritten, and under a second version the value would come back.
        let version = self.choose_version(key, Author::Plain).await?;
        let resend = if key::is_object(key) { Resend::OnceReserved } else { Resend::Freely };
        self.commit(key, version, &content, size_bytes, resend).await.map(|()| version)
    }

    /// Done once `version`, or a higher one, may be acknowledged.
    pub(super) async fn commit(
        self: &Arc<Self>,
        key: &Key,
        version: Version,
        content: &Content,
        size_bytes: u64,
        mut resend: Resend,
    ) -> Result<(), Error> {
        if resend == Resend::OnceReserved && !self.peek_map().obeys(Rule::RenewedReservations) {
            resend = Resend::Freely;
        }
        let mut reserved_in = Epoch(version.born);
        let mut attempts = Attempts::new(self, self.commit_timeout(size_bytes));
        loop {
            let route = attempts.route(key, Access::Write).await?;
            match resend {
                Resend::OnceReserved if route.epoch != reserved_in => {
                    let renewal = self.reserve_at_quorum(key, Reservation::Resent(version));
                    reserved_in = Box::pin(renewal).await.or(Err(Error::Unavailable))?.epoch;
                    continue;
                }
                Resend::OnlyIn(epoch) if route.epoch != epoch => return Err(Error::Unavailable),
                _ => {}
            }
            let calls = Calls::new(self, route);
            let place = self.admission.commits.join(self.now());
            let mut commit = Commit {
                key,
                version,
                calls,
                deadline: attempts.deadline,
                round_trip: self.config.min_hedge / 8,
                progress: [Progress::Sent; MAX_SEATS],
                verdict: Verdict::default(),
            };
            match commit.run(content).await {
                Ok(()) => {
                    place.served(self.now());
                    return Ok(());
                }
                Err(refusal) => {
                    place.failed(self.now());
                    // The write may yet take effect, which clients do not expect of a `SlowDown`.
                    attempts.recover(refusal).await.map_err(|error| match error {
                        Error::Overloaded => Error::Unavailable,
                        error => error,
                    })?;
                }
            }
        }
    }
}

/// How far a commit has come at one member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Progress {
    Sent,
    /// Its store has it, and will flush it unless the disk crashes or fails.
    Received,
    Flushed,
    Refused(Refusal),
}

/// One attempt, in one epoch. Acknowledgements from another may since have been forgotten.
struct Commit<'a> {
    key: &'a Key,
    version: Version,
    calls: Calls,
    deadline: Instant,
    /// How long the members took over the question about their version.
    round_trip: Duration,
    progress: [Progress; MAX_SEATS],
    verdict: Verdict,
}

impl Commit<'_> {
    async fn run(&mut self, content: &Content) -> Result<(), Refusal> {
        for seat in self.calls.route.clone().seats() {
            let commit = Op::Commit {
                key: self.key.clone(),
                version: self.version,
                content: content.clone(),
            };
            self.calls.send(seat, Purpose::Commit, commit);
        }
        let sent = self.calls.node.now();
        self.await_quorum().await?;
        if !self.collect_receipts() {
            Box::pin(self.await_receipts(sent)).await;
        }
        if self.absentees().next().is_some() {
            Box::pin(self.await_excuses()).await?;
        }
        Ok(())
    }

    async fn await_quorum(&mut self) -> Result<(), Refusal> {
        let mut rescued = [false; MAX_SEATS];
        while !self.calls.route.can_hold(|seat| self.progress[seat] == Progress::Flushed) {
            // A member that missed the body is worth a copy only if the quorum may need it.
            let hopeful = |seat| match self.progress[seat] {
                Progress::Refused(_) => false,
                progress => progress == Progress::Flushed || !self.calls.is_shunned(seat),
            };
            if !self.calls.route.can_hold(hopeful) {
                self.rescue(&mut rescued);
            }
            let possible = |seat: Seat| match self.progress[seat] {
                Progress::Refused(refusal) => refusal == Refusal::Missing && !rescued[seat],
                _ => true,
            };
            if self.calls.is_idle() || !self.calls.route.can_hold(possible) {
                return Err(self.verdict.refusal());
            }
            match self.calls.next(self.deadline).await {
                // The other two could still make a quorum in this epoch, but one may be silent.
                News::Answer(_, _, Err(stale @ Refusal::Stale(_))) => return Err(stale),
                News::Answer(seat, purpose, response) => self.record(seat, purpose, response),
                News::Late | News::Alarm => return Err(Refusal::Unreachable),
            }
        }
        Ok(())
    }

    fn rescue(&mut self, rescued: &mut [bool; MAX_SEATS]) {
        let Some(holder) = self.progress.iter().position(|p| *p == Progress::Flushed) else {
            return;
        };
        let from = self.calls.route.disks[holder].disk;
        for (seat, rescued) in rescued.iter_mut().enumerate() {
            if self.progress[seat] == Progress::Refused(Refusal::Missing) && !*rescued {
                (*rescued, self.progress[seat]) = (true, Progress::Sent);
                self.calls.node.counters.note(Event::Rescue);
                let pull = Op::Pull { key: self.key.clone(), version: self.version, from };
                self.calls.send(seat, Purpose::Pull, pull);
            }
        }
    }

    /// The members that could be the last survivor without this write, and without knowing it.
    fn absentees(&self) -> impl Iterator<Item = Seat> {
        self.calls.route.seats().filter(|&seat| {
            !matches!(self.progress[seat], Progress::Received | Progress::Flushed)
                && !self.calls.route.disks[seat].excused
        })
    }

    /// Counts the receipts that have come unasked. Returns whether nobody is absent any more.
    fn collect_receipts(&mut self) -> bool {
        let Calls { node, route, .. } = &self.calls;
        for seat in route.seats() {
            if self.progress[seat] == Progress::Sent
                && node.receipts.has(Receipt::of(self.version, route.target(seat)))
            {
                self.progress[seat] = Progress::Received;
            }
        }
        self.absentees().next().is_none()
    }

    /// Gives the rest a short time to receive the commit. Their flush is not waited for: they are
    /// asked whether they have it, but not at once, since on fast disks the flush comes first.
    /// Asking takes a round trip, so that is how long it is worth waiting to be spared it.
    async fn await_receipts(&mut self, sent: Instant) {
        let node = self.calls.node.clone();
        let (limit, began) = (node.config.behind_after, node.now());
        let mut pauses = Backoff::new(self.round_trip.clamp(limit / 256, limit / 16), limit / 8);
        // When everything is slow, a record and the round that follows it only add to the load.
        let leeway = (began - sent).min(2 * limit) + node.queueing(began) * 2;
        let mut alarm = began + pauses.next_delay();
        while !self.collect_receipts()
            && self.absentees().all(|seat| self.progress[seat] == Progress::Sent)
        {
            // Other requests may find out meanwhile that it has fallen silent.
            let silent = self.absentees().any(|seat| self.calls.is_shunned(seat));
            let end = began + leeway + if silent { limit / 4 } else { limit };
            match self.calls.next(alarm.min(end)).await {
                News::Answer(seat, purpose, response) => self.record(seat, purpose, response),
                _ if self.collect_receipts() || alarm >= end => return,
                _ => {
                    self.ask_for_receipts();
                    alarm = node.now() + pauses.next_delay();
                }
            }
        }
    }

    fn ask_for_receipts(&mut self) {
        while let Some(seat) = { self.absentees().find(|&s| !self.calls.owes(s, Purpose::Receipt)) }
        {
            let ask = Op::Received { key: self.key.clone(), version: self.version };
            self.calls.send(seat, Purpose::Receipt, ask);
        }
    }

    /// Has the absentees recorded as behind, unless they answer first. The write then starts over
    /// under the record, so that those who hold it know of the record too, and keep a restored
    /// registry from forgetting it.
    async fn await_excuses(&mut self) -> Result<(), Refusal> {
        let node = self.calls.node.clone();
        node.counters.note(Event::Behind);
        for seat in self.absentees().filter(|&seat| self.progress[seat] == Progress::Sent) {
            self.calls.gauge(seat, Cost::Stream).failed(node.now());
        }
        let alarm = self.deadline.min(node.now() + node.config.quorum_timeout / 5);
        loop {
            let route = node.route(self.key)?;
            if route.basis != self.calls.route.basis {
                return Err(Refusal::Stale(route.basis));
            }
            self.calls.route = route;
            if self.absentees().next().is_none() {
                return Ok(());
            }
            for seat in self.absentees() {
                match self.progress[seat] {
                    Progress::Refused(stale @ Refusal::Stale(_)) => return Err(stale),
                    _ => node.record_behind(self.calls.route.disks[seat].disk),
                }
            }
            let seen = self.calls.route.map_epoch();
            let news = {
                let change = std::pin::pin!(node.map_where(|map| map.epoch() > seen));
                match select(std::pin::pin!(self.calls.next(alarm)), change).await {
                    Either::Left((news, _)) => news,
                    Either::Right(_) => continue,
                }
            };
            match news {
                News::Answer(seat, purpose, response) => self.record(seat, purpose, response),
                // With the registry down, only the absentee's return can help: send again.
                _ => return Err(Refusal::Unreachable),
            }
        }
    }

    fn record(&mut self, seat: Seat, purpose: Purpose, response: Response) {
        self.progress[seat] = match (self.progress[seat], response) {
            (_, Ok(Reply::Done)) => Progress::Flushed,
            (_, Ok(Reply::Stat(stat))) if holds(stat, self.version) => Progress::Flushed,
            (Progress::Sent, Ok(Reply::Received(true))) => Progress::Received,
            (progress, _) if purpose == Purpose::Receipt => progress,
            (_, other) => {
                let refusal = other.err().unwrap_or(Refusal::Missing);
                self.verdict.note(refusal);
                Progress::Refused(refusal)
            }
        };
    }
}
