//! Streaming a large body to the members of its partition.
//!
//! The client is held back by the slower of the fastest two. The third may hold it back too, but
//! only for a bounded share of the time; after that it is left behind, and a round brings it the
//! object later.
//!
//! A member that restarts loses what it was sent. If only one is left, what the client has sent so far
//! is read back from there into a new stream, which those that have returned are in again.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::REPLICAS;
use cairn_store::{Block, Key};
use futures::future::{BoxFuture, Either, select};

use super::attempts::{Access, Attempts};
use super::calls::{CallEvent, Calls, Purpose};
use super::restream::Holders;
use crate::counters::Event;
use crate::message::{LeaseId, Op, Refusal, length};
use crate::policy::tuning::{FAST_WINDOW, MAX_IN_FLIGHT, MAX_LEAD};
use crate::policy::{Cost, Share, StreamAllowance};
use crate::retry::Verdict;
use crate::route::{MAX_SEATS, Route, Seat, home_seat};
use crate::{Error, Instant, Registers, key};

/// How often a body is begun again: enough for each of its disks to restart in turn.
const NEW_STARTS: usize = MAX_SEATS;

/// Sends the body of a large put to its members, window by window.
pub struct PutStream {
    coordinator: Arc<Registers>,
    calls: Calls,
    key: Key,
    lease: LeaseId,
    size_bytes: u64,
    /// Whom gets will ask, if this is an object.
    home: Option<Seat>,
    /// Those that some member still lacks, each with its offset.
    windows: VecDeque<(u64, Vec<Block>)>,
    /// The memory for each of `windows` that the client has not had to wait for.
    lead: Vec<Share>,
    /// How many windows, and how many bytes, there have been.
    pushed: u64,
    pushed_bytes: u64,
    /// How many windows each seat has taken; `None` once it is out.
    taken: [Option<u64>; MAX_SEATS],
    /// When each was sent those that it has not answered for.
    sent_at: [VecDeque<Instant>; MAX_SEATS],
    /// The members that have dropped the stream, and whose answers for other windows may yet say why.
    dropped_by: [bool; MAX_SEATS],
    /// The members that have lately been left behind by another write.
    lagging: [bool; MAX_SEATS],
    verdict: Verdict,
    last_push: Instant,
    stragglers: StreamAllowance,
    new_starts_left: usize,
}

impl PutStream {
    /// Begins a body of `size_bytes` for `key`.
    pub async fn new(
        coordinator: &Arc<Registers>,
        key: &Key,
        size_bytes: u64,
    ) -> Result<Self, Error> {
        // A body cannot be sent twice, so it waits here for enough members to be up.
        let node = &coordinator.node;
        let mut attempts = Attempts::new(coordinator, node.config.quorum_timeout);
        let mut route = attempts.route(key, Access::Write).await?;
        while !route.is_write_quorum(|_| true) {
            attempts.retries.recover(Refusal::Unreachable).await?;
            route = attempts.route(key, Access::Write).await?;
        }
        let mut taken = [None; MAX_SEATS];
        let mut lagging = [false; MAX_SEATS];
        for seat in route.seats() {
            let breaker = node.health.breaker(route.disks[seat].disk, Cost::Stream);
            lagging[seat] = !breaker.allows_request(|| node.now(), node.config.breaker_cooldown);
            taken[seat] = Some(0);
        }
        Ok(Self {
            coordinator: coordinator.clone(),
            home: key::is_cached(key).then(|| home_seat(key)),
            calls: Calls::new(node, route),
            key: key.clone(),
            lease: LeaseId(node.env.runtime.random()),
            size_bytes,
            windows: VecDeque::new(),
            lead: Vec::new(),
            pushed: 0,
            pushed_bytes: 0,
            taken,
            sent_at: Default::default(),
            dropped_by: [false; MAX_SEATS],
            lagging,
            verdict: Verdict::default(),
            last_push: node.now(),
            stragglers: StreamAllowance::new(node.now()),
            new_starts_left: NEW_STARTS,
        })
    }

    /// Whether the members' leases would soon run out for lack of windows.
    pub fn needs_renewal(&self) -> bool {
        self.calls.node.now() - self.last_push > self.calls.node.config.lease / 4
    }

    /// Takes the next window, which the client took `filled_in` to send.
    pub async fn push(&mut self, blocks: Vec<Block>, filled_in: Duration) -> Result<(), Error> {
        let offset = self.pushed_bytes;
        self.pushed_bytes += length(&blocks);
        self.pushed += 1;
        self.windows.push_back((offset, blocks));
        self.last_push = self.calls.node.now();
        if self.lead.len() < MAX_LEAD && filled_in < FAST_WINDOW {
            self.lead.extend(self.calls.node.lead.take(self.calls.node.config.window_bytes));
        }
        self.catch_up().await
    }

    /// Sends what can be sent, and waits while a member lacks more than the lead.
    pub async fn catch_up(&mut self) -> Result<(), Error> {
        self.pump(self.lead.len() as u64).await?;
        self.lead.truncate(self.windows.len());
        Ok(())
    }

    /// Done when every member that is still in has the whole body.
    pub async fn finish(&mut self) -> Result<LeaseId, Error> {
        self.pump(0).await?;
        let holders = self.holders();
        holders.seats.iter().for_each(|&seat| self.calls.breaker(seat, Cost::Stream).reset());
        self.coordinator.streamed.lock().insert(self.lease, holders);
        Ok(self.lease)
    }

    /// Whether a member was left behind because it ran out of room.
    pub fn has_outgrown_a_member(&self) -> bool {
        self.verdict.refusal() == Refusal::Full
    }

    /// Those that have all of the body so far.
    fn holders(&self) -> Holders {
        let route = self.calls.route.clone();
        let seats = route.seats().filter(|&seat| self.taken[seat] == Some(self.pushed)).collect();
        Holders { route, seats, size_bytes: self.pushed_bytes }
    }

    /// Sends until no member lacks more than `lead` windows.
    async fn pump(&mut self, lead: u64) -> Result<(), Error> {
        match self.pump_to_those_left(lead).await {
            // Disks that are full or overloaded would gain nothing from more work.
            Err(Error::Unavailable) => self.start_again().await.ok_or(Error::Unavailable),
            outcome => outcome,
        }
    }

    /// Becomes a new stream with the same bytes, if a member has dropped out that may be back by now.
    fn start_again(&mut self) -> BoxFuture<'_, Option<()>> {
        Box::pin(async {
            let (node, new_starts_left) =
                (self.calls.node.clone(), self.new_starts_left.checked_sub(1)?);
            self.calls.route.seats().find(|&seat| self.taken[seat].is_none())?;
            while self.holders().seats.is_empty() {
                self.send();
                let asked = self.sent_at.iter().filter_map(|it| it.front()).max()?;
                match self.calls.next(*asked + node.config.quorum_timeout).await {
                    CallEvent::Alarm => return None,
                    answer => self.record(answer),
                }
            }
            let again = Self::new(&self.coordinator, &self.key, self.size_bytes).await;
            let mut again = again.ok()?;
            // If too few are back, that is the end.
            again.new_starts_left = 0;
            self.holders().pour(&node, self.lease, &mut again).await?;
            again.new_starts_left = new_starts_left;
            tracing::debug!(path = "stream-started-again");
            *self = again;
            Some(())
        })
    }

    async fn pump_to_those_left(&mut self, lead: u64) -> Result<(), Error> {
        let node = self.calls.node.clone();
        // While it waits for a quorum, a window is as much in others' way as a commit is.
        let mut slot = None;
        loop {
            self.send();
            if let Some(answer) = self.calls.ready().await {
                self.record(answer);
                continue;
            }
            let (route, taken, pushed) = (&self.calls.route, self.taken, self.pushed);
            let abreast = |seat: Seat| taken[seat].is_some_and(|taken| pushed - taken <= lead);
            if !route.is_write_quorum(|seat| taken[seat].is_some()) {
                self.calls.route = self.await_ratification().await.ok_or(self.verdict.refusal())?;
                continue;
            }
            let (needed, since) = (!route.is_write_quorum(abreast), node.now());
            if needed {
                let join = || node.admission.commits.join_with(node.config.window_bytes, since);
                slot.get_or_insert_with(join);
            } else if let Some(slot) = slot.take() {
                slot.served(since);
            }
            let Some(straggler) =
                route.seats().find(|&seat| taken[seat].is_some() && !abreast(seat))
            else {
                return Ok(());
            };
            let limit = if needed {
                node.admission.commit_timeout(&node.config, 0, since)
            } else {
                self.straggler_wait(straggler, since)
            };
            let event = if needed && self.calls.route.has_probationer() {
                let eased = self.route_with_quorum(abreast);
                match select(pin!(eased), pin!(self.calls.next(since + limit))).await {
                    Either::Left((route, _)) => Err(route),
                    Either::Right((event, _)) => Ok(event),
                }
            } else {
                Ok(self.calls.next(since + limit).await)
            };
            let Ok(event) = event.map_err(|route| self.calls.route = route) else { continue };
            match event {
                CallEvent::Alarm if needed => return Err(node.timeout_error()),
                CallEvent::Alarm => {
                    node.counters.note(Event::Straggler);
                    if !self.lagging[straggler] {
                        self.calls.breaker(straggler, Cost::Stream).trip(node.now());
                    }
                    self.dismiss(straggler);
                }
                answer => self.record(answer),
            }
            if !needed {
                self.stragglers.spend(node.now() - since);
            }
        }
    }

    /// The route under which the members that are still in make a quorum, if all that they lack is
    /// the ratification of a seat, and it comes in time.
    fn await_ratification(&self) -> impl Future<Output = Option<Route>> + use<> {
        let (node, route, taken) = (self.calls.node.clone(), &self.calls.route, self.taken);
        let may_come = route.has_probationer() && taken.iter().flatten().count() > REPLICAS / 2;
        let eased = may_come.then(|| self.route_with_quorum(move |seat| taken[seat].is_some()));
        async move { node.env.runtime.within(node.config.quorum_timeout, eased?).await }
    }

    /// Done when the same disks have a route under which the `chosen` ones are a quorum.
    fn route_with_quorum<F: Fn(Seat) -> bool>(
        &self,
        chosen: F,
    ) -> impl Future<Output = Route> + use<F> {
        let disks = |route: &Route| Vec::from_iter(route.disks.iter().map(|it| it.disk));
        let (node, key, own) =
            (self.calls.node.clone(), self.key.clone(), disks(&self.calls.route));
        async move {
            loop {
                let map = node.map();
                match Route::of(&map, &key) {
                    Some(it) if disks(&it) == own && it.is_write_quorum(&chosen) => return it,
                    _ => drop(node.follower.after(map.epoch()).await),
                }
            }
        }
    }

    fn straggler_wait(&self, straggler: Seat, now: Instant) -> Duration {
        let Calls { node, route, .. } = &self.calls;
        let tripped = self.calls.is_tripped(straggler);
        // A record alone is no reason to leave it. A healthy disk that every stream left would be
        // recorded again as soon as its round began, and so never catch up.
        if route.disks[straggler].excused && (tripped || self.lagging[straggler]) {
            return Duration::ZERO;
        }
        let others = route.seats().filter(|&seat| seat != straggler);
        let others =
            others.map(|seat| self.calls.window_latency(seat).tail()).max().unwrap_or_default();
        self.stragglers.next_wait(&node.config, tripped, others, self.pushed, now)
    }

    /// Gives each member the windows that it is ready for, and lets go of those that all have.
    fn send(&mut self) {
        let slowest = self.taken.iter().flatten().min().map_or(self.pushed, |taken| *taken);
        self.windows.drain(..self.windows.len() - (self.pushed - slowest) as usize);
        for seat in 0..MAX_SEATS {
            while let Some(taken) = self.taken[seat]
                && !self.dropped_by[seat]
                && let in_flight = self.sent_at[seat].len()
                && let Some((offset, blocks)) =
                    self.windows.get((taken - slowest) as usize + in_flight)
                && (in_flight == 0
                    || taken > 0 && in_flight < MAX_IN_FLIGHT && self.is_prompt(seat))
            {
                let (lease, size_bytes) = (self.lease, self.size_bytes);
                let home = self.home == Some(seat);
                let (offset, blocks) = (*offset, blocks.clone());
                let append = Op::Append { lease, size_bytes, offset, home, blocks };
                self.calls.send(seat, Purpose::Append, append);
                self.sent_at[seat].push_back(self.calls.node.now());
            }
        }
    }

    /// A window for a disk that has a queue would only wait there.
    fn is_prompt(&self, seat: Seat) -> bool {
        self.calls.window_latency(seat).tail() < self.calls.node.config.min_hedge
    }

    fn record(&mut self, event: CallEvent) {
        match event {
            CallEvent::Answer(seat, Ok(_)) => {
                if let Some(sent_at) = self.sent_at[seat].pop_front() {
                    self.calls.window_latency(seat).sample(self.calls.node.now() - sent_at);
                }
                self.taken[seat] = self.taken[seat].map(|taken| taken + 1);
                self.dismiss_if_dropped(seat);
            }
            // A window that is refused ends the stream, and the answer for the next may overtake it.
            CallEvent::Answer(seat, Err(Refusal::Missing)) => {
                self.verdict.note(Refusal::Missing);
                self.sent_at[seat].pop_front();
                self.dropped_by[seat] = true;
                self.dismiss_if_dropped(seat);
            }
            CallEvent::Answer(seat, Err(refusal)) => {
                self.verdict.note(refusal);
                self.dismiss(seat);
            }
            CallEvent::Late | CallEvent::Alarm => {}
        }
    }

    fn dismiss_if_dropped(&mut self, seat: Seat) {
        if self.dropped_by[seat] && self.sent_at[seat].is_empty() {
            self.dismiss(seat);
        }
    }

    fn dismiss(&mut self, seat: Seat) {
        if self.taken[seat].take().is_some() {
            self.calls.abandon(seat);
            self.sent_at[seat].clear();
            self.calls.node.release(&self.calls.route, seat, self.lease);
        }
    }
}

impl Drop for PutStream {
    fn drop(&mut self) {
        self.coordinator.streamed.lock().remove(&self.lease);
        (0..MAX_SEATS).for_each(|seat| self.dismiss(seat));
    }
}
