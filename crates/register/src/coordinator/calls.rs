//! The calls that one request has in flight to the members of a partition.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use cairn_store::{Key, Version};
use futures::future::{BoxFuture, MaybeDone};
use smallvec::SmallVec;

use super::tops::Tops;
use crate::message::{Contents, Op, Refusal, Reply, Response};
use crate::policy::{CircuitBreaker, Cost, LatencyEstimator, hedge};
use crate::route::{MAX_SEATS, Route, Seat};
use crate::{Instant, Node};

/// Why a call was made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Purpose {
    Vote,
    Open,
    Append,
    Commit,
    Pull,
    Search,
}

impl Purpose {
    /// Only reads are timed and hedged: writes go to every member anyway.
    fn cost(self) -> Option<Cost> {
        match self {
            Self::Vote => Some(Cost::Memory),
            Self::Open => Some(Cost::Disk),
            _ => None,
        }
    }
}

/// What happened next.
#[expect(clippy::large_enum_variant, reason = "the large one is the usual one")]
pub enum CallEvent {
    /// A seat has answered.
    Answer(Seat, Response),
    /// A read has taken so long that another member should be asked. It may still be answered.
    Late,
    /// The time that was given has come.
    Alarm,
}

struct Flight {
    seat: Seat,
    purpose: Purpose,
    answer: MaybeDone<BoxFuture<'static, Response>>,
    sent: Instant,
    /// When it becomes late; `None` once it is, or if it never will be.
    due: Option<Instant>,
}

/// Runs in its request's own task and on one timer, and tells [`crate::policy::DiskHealth`] what it
/// sees.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Calls {
    pub node: Arc<Node>,
    pub route: Route,
    flights: SmallVec<[Flight; MAX_SEATS]>,
    timer: Option<(Instant, BoxFuture<'static, ()>)>,
    /// For a read of a name's top. It turns the calls and their answers into those about one key.
    pub tops: Option<Box<Tops>>,
}

impl Calls {
    /// With no call made yet.
    pub fn new(node: &Arc<Node>, route: Route) -> Self {
        Self { node: node.clone(), route, flights: SmallVec::new(), timer: None, tops: None }
    }

    /// The call leaves by the next poll.
    pub fn send(&mut self, seat: Seat, purpose: Purpose, mut op: Op) {
        if let Some(tops) = &mut self.tops {
            tops.aim(seat, &mut op);
        }
        let sent = self.node.now();
        let due = purpose.cost().map(|cost| sent + self.hedge_delay(seat, cost, sent));
        let answer = MaybeDone::Future(match purpose {
            // A put does not poll its calls while it waits for its client.
            Purpose::Append => self.node.ask_ahead(&self.route, seat, op),
            _ => self.node.ask(&self.route, seat, op),
        });
        self.flights.push(Flight { seat, purpose, answer, sent, due });
    }

    /// The last call is expected to queue, and becomes late only so much later.
    pub fn hedge_later(&mut self, wait: Duration) {
        if let Some(Flight { due: Some(due), .. }) = self.flights.last_mut() {
            *due = *due + wait;
        }
    }

    fn hedge_delay(&self, seat: Seat, cost: Cost, now: Instant) -> Duration {
        let Node { config, health, admission, .. } = &*self.node;
        let others = self.route.seats().filter(|&other| other != seat);
        let others = others.map(|other| health.tail_latency(self.route.disks[other].disk, cost));
        hedge::delay(config, others, admission.reads.backlog_wait(now))
    }

    /// That of the disk in `seat`.
    pub fn breaker(&self, seat: Seat, cost: Cost) -> &CircuitBreaker {
        self.node.health.breaker(self.route.disks[seat].disk, cost)
    }

    /// How long `seat` takes over a window of a streamed put.
    pub fn window_latency(&self, seat: Seat) -> &LatencyEstimator {
        self.node.health.latency(self.route.disks[seat].disk, Cost::Stream)
    }

    /// Whether `seat` is unlikely to answer.
    pub fn is_tripped(&self, seat: Seat) -> bool {
        self.node.seems_away(&self.route.disks[seat])
    }

    /// Where the members have `version`, which they have reported of `key`.
    pub fn register_of<'a>(&'a self, key: &'a Key, version: Version) -> &'a Key {
        self.tops.as_ref().and_then(|it| it.register_of(version)).unwrap_or(key)
    }

    /// Whether every call has been answered.
    pub fn is_idle(&self) -> bool {
        self.flights.is_empty()
    }

    /// Whether `seat` has yet to answer some call.
    pub fn awaits(&self, seat: Seat) -> bool {
        self.flights.iter().any(|flight| flight.seat == seat)
    }

    /// The reads that are neither answered nor late.
    pub fn expected(&self) -> impl Iterator<Item = (Seat, Purpose)> {
        let timely = self.flights.iter().filter(|flight| flight.due.is_some());
        timely.map(|flight| (flight.seat, flight.purpose))
    }

    /// Stops waiting for `seat`.
    pub fn abandon(&mut self, seat: Seat) {
        self.flights.retain(|flight| flight.seat != seat);
    }

    /// Something slower than a vote has ended first, so the votes in flight are late.
    pub fn outrun_votes(&mut self) {
        let votes = self.flights.iter_mut().filter(|flight| flight.purpose == Purpose::Vote);
        votes.for_each(|flight| flight.due = None);
    }

    /// The request has succeeded; late reads count against their disks.
    pub fn succeeded(&self) {
        for flight in self.flights.iter().filter(|flight| flight.due.is_none()) {
            if let Some(cost) = flight.purpose.cost() {
                let (disk, now) = (self.route.disks[flight.seat].disk, self.node.now());
                self.node.health.outrun(disk, cost, now - flight.sent, now);
            }
        }
    }

    /// An answer that is there already.
    pub async fn ready(&mut self) -> Option<CallEvent> {
        poll_fn(|context| Poll::Ready(self.poll_answer(context))).await
    }

    /// Waits for an answer or a timer, until `alarm` at the latest.
    pub async fn next(&mut self, alarm: Instant) -> CallEvent {
        poll_fn(|context| match self.poll_answer(context) {
            Some(answer) => Poll::Ready(answer),
            None => self.poll_time(alarm, context),
        })
        .await
    }

    fn poll_answer(&mut self, context: &mut Context<'_>) -> Option<CallEvent> {
        // All are polled, so that each has left even if the request ends on the first answer.
        let mut done = None;
        for (index, flight) in self.flights.iter_mut().enumerate() {
            if Pin::new(&mut flight.answer).poll(context).is_ready() {
                done = done.or(Some(index));
            }
        }
        let Flight { seat, purpose, mut answer, sent, .. } = self.flights.remove(done?);
        let response = Pin::new(&mut answer).take_output()?;
        let mut response = self.node.heed_warning(self.route.disks[seat].disk, response);
        if let Some(tops) = &mut self.tops {
            response = response.and_then(|reply| tops.note(seat, reply));
        }
        self.note_health(seat, purpose, &response, sent);
        Some(CallEvent::Answer(seat, response))
    }

    fn note_health(&self, seat: Seat, purpose: Purpose, response: &Response, sent: Instant) {
        let (node, disk) = (&self.node, self.route.disks[seat].disk);
        if matches!(response, Err(Refusal::Unreachable)) {
            return self.breaker(seat, Cost::Memory).trip(node.now());
        }
        self.breaker(seat, Cost::Memory).reset();
        if response.is_ok() {
            node.health.note_heard(disk);
        }
        match (response, purpose.cost()) {
            // A read may also be refused for lack of memory.
            (Err(Refusal::Busy), _) if purpose != Purpose::Open => {
                node.health.note_busy(disk, node.now())
            }
            (Ok(Reply::Occupied(..)) | Err(_), _) | (_, None) => {}
            // Timing hits would make every miss on a hard disk look late, and cost a second seek.
            (Ok(Reply::Opened(_, Some(Contents { cached: true, .. }))), Some(cost)) => {
                self.breaker(seat, cost).reset();
            }
            (Ok(_), Some(cost)) => node.health.answered(disk, cost, node.now() - sent),
        }
    }

    fn poll_time(&mut self, alarm: Instant, context: &mut Context<'_>) -> Poll<CallEvent> {
        loop {
            let wanted = self.flights.iter().filter_map(|flight| flight.due).fold(alarm, Ord::min);
            // A timer that is set too early is left to ring: that is cheaper than setting another.
            let (rings, timer) = match &mut self.timer {
                Some(timer) if timer.0 <= wanted => timer,
                unset => {
                    unset.insert((wanted, self.node.env.runtime.sleep(wanted - self.node.now())))
                }
            };
            std::task::ready!(timer.as_mut().poll(context));
            let now = self.node.now().max(*rings);
            self.timer = None;
            if now >= alarm {
                return Poll::Ready(CallEvent::Alarm);
            }
            if now >= wanted {
                for flight in &mut self.flights {
                    flight.due.take_if(|due| *due <= now);
                }
                return Poll::Ready(CallEvent::Late);
            }
        }
    }
}
