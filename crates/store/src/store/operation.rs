//! How a request waits: for a leaf of the index, for room, or for its body or answer to be durable.
//!
//! A request is a function that either finishes in one step or says what it lacks, having done
//! nothing that it cannot do again. It is simply called again when that has come.

use std::collections::{BTreeSet, VecDeque};

use futures::channel::oneshot;

use super::space::Need;
use super::{HoldId, Loader, Phase, Store};
use crate::Error;
use crate::index::{Load, Miss, PinnedLeaves};
use crate::scheduler::Dependency;

pub type Reply<T> = oneshot::Sender<Result<T, Error>>;

/// What a request gives at once.
pub enum Outcome<T> {
    Now(Result<T, Error>),
    /// If the sender is dropped, the store has stopped serving such requests.
    Later(oneshot::Receiver<Result<T, Error>>),
}

impl<T> Outcome<T> {
    pub fn failed(error: Error) -> Self {
        Self::Now(Err(error))
    }

    pub fn later() -> (Reply<T>, Self) {
        let (reply, receiver) = oneshot::channel();
        (reply, Self::Later(receiver))
    }
}

/// An answer, and what must be durable before it is given.
pub type Attempt<T> = Result<(T, Dependency), Halt>;

/// Why an attempt did not finish.
pub enum Halt {
    Missed(Miss),
    NoRoom(Need),
    /// Its body is not durable yet.
    Awaits(Dependency),
    Refused(Error),
}

impl From<Miss> for Halt {
    fn from(miss: Miss) -> Self {
        Self::Missed(miss)
    }
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

/// What finishing a request involves.
#[derive(Clone, Copy)]
pub enum Kind {
    Read,
    /// A read that no client waits for.
    Browse,
    /// A flush waits for it.
    Write,
    /// A write that ends this upload, one way or the other.
    Commit(HoldId),
}

/// Tries a request again, or with an error gives it up. Answers unless it returns what it lacks.
type Step = dyn FnMut(&mut Store, Result<&PinnedLeaves, Error>) -> Result<(), Halt> + Send;

/// A request that could not finish at once.
pub struct Operation {
    step: Box<Step>,
    pub pinned: PinnedLeaves,
    pub kind: Kind,
    ticket: u64,
}

#[derive(Default)]
pub struct Queues {
    /// For each [`Need`], those that wait for it, oldest first.
    waiting_for_room: [VecDeque<Operation>; Need::ALL.len()],
    /// Commits that wait for their bodies.
    awaiting: Vec<(Dependency, Operation)>,
    /// The tickets of writes that are not in the log yet.
    unaccepted: BTreeSet<u64>,
    /// Flushes, each waiting for the writes with lower tickets.
    barriers: VecDeque<(u64, Reply<()>)>,
    next_ticket: u64,
}

impl Queues {
    pub fn waiting_count(&self) -> usize {
        self.waiting_for_room.iter().map(VecDeque::len).sum()
    }

    /// Whether a flush waits for writes that are not in the log yet.
    pub fn has_barrier(&self) -> bool {
        !self.barriers.is_empty()
    }

    pub fn has_writes(&self) -> bool {
        !self.unaccepted.is_empty()
    }
}

impl Store {
    /// Runs a request from outside.
    pub(super) fn request<T: Send + 'static>(
        &mut self,
        kind: Kind,
        attempt: impl FnMut(&mut Self, &PinnedLeaves) -> Attempt<T> + Send + 'static,
    ) -> Outcome<T> {
        let refusal = self.refusal();
        let still_reads =
            matches!((kind, self.phase), (Kind::Read | Kind::Browse, Phase::ReadOnly));
        if let Some(error) = refusal.filter(|_| !still_reads) {
            self.finish(kind, None);
            return Outcome::Now(Err(error));
        }
        self.awaits_its_node &= matches!(kind, Kind::Read | Kind::Browse);
        let outcome = self.start(kind, attempt);
        if !matches!((kind, &outcome), (Kind::Read | Kind::Browse, Outcome::Now(_))) {
            self.advance();
        }
        outcome
    }

    /// Runs a request, allocating nothing if it can be answered at once.
    pub(super) fn start<T: Send + 'static>(
        &mut self,
        kind: Kind,
        mut attempt: impl FnMut(&mut Self, &PinnedLeaves) -> Attempt<T> + Send + 'static,
    ) -> Outcome<T> {
        let halt = match attempt(self, &PinnedLeaves::default()) {
            Ok((value, after)) => {
                self.finish(kind, None);
                if self.medium.scheduler.is_durable(after) {
                    return Outcome::Now(Ok(value));
                }
                let (reply, outcome) = Outcome::later();
                self.answer(reply, Ok(value), after);
                return outcome;
            }
            Err(Halt::Refused(error)) => {
                self.finish(kind, None);
                return Outcome::Now(Err(error));
            }
            Err(halt) => halt,
        };

        let (reply, outcome) = Outcome::later();
        let mut reply = Some(reply);
        let step = Box::new(move |store: &mut Self, pinned: Result<&PinnedLeaves, Error>| {
            let attempted = pinned.map_err(Halt::Refused).and_then(|pinned| attempt(store, pinned));
            let (result, after) = match attempted {
                Ok((value, after)) => (Ok(value), after),
                Err(Halt::Refused(error)) => (Err(error), Dependency::NONE),
                Err(halt) => return Err(halt),
            };
            store.answer(reply.take().expect("a request finishes once"), result, after);
            Ok(())
        });
        let ticket = self.queues.next_ticket;
        self.queues.next_ticket += 1;
        if !matches!(kind, Kind::Read | Kind::Browse) {
            self.queues.unaccepted.insert(ticket);
        }
        self.park(Operation { step, pinned: PinnedLeaves::default(), kind, ticket }, halt);
        outcome
    }

    pub(super) fn answer<T: Send + 'static>(
        &mut self,
        reply: Reply<T>,
        result: Result<T, Error>,
        after: Dependency,
    ) {
        // The asker may have lost interest.
        self.medium.scheduler.answer(Box::new(move || drop(reply.send(result))), after);
    }

    /// Done when every earlier write has been answered.
    pub fn flush(&mut self) -> Outcome<()> {
        self.when_running(|store, reply| {
            store.queues.barriers.push_back((store.queues.next_ticket, reply));
        })
    }

    /// Done when the writes that have joined the log are durable. It waits for no body.
    pub fn flush_accepted(&mut self) -> Outcome<()> {
        self.when_running(|store, reply| store.answer(reply, Ok(()), store.log.dependency()))
    }

    /// Starts long work that answers through `reply`.
    pub(super) fn when_running<T>(
        &mut self,
        start: impl FnOnce(&mut Self, Reply<T>),
    ) -> Outcome<T> {
        if let Some(error) = self.refusal() {
            return Outcome::Now(Err(error));
        }
        let (reply, outcome) = Outcome::later();
        self.awaits_its_node = false;
        start(self, reply);
        self.advance();
        outcome
    }

    pub(super) fn release_barriers(&mut self) {
        let oldest = self.queues.unaccepted.first().copied().unwrap_or(u64::MAX);
        while let Some((_, reply)) = self.queues.barriers.pop_front_if(|(at, _)| *at <= oldest) {
            self.answer(reply, Ok(()), self.log.dependency());
        }
    }

    pub(super) fn resume(&mut self, mut operation: Operation) {
        match (operation.step)(self, Ok(&operation.pinned)) {
            Ok(()) => self.finish(operation.kind, Some(operation.ticket)),
            Err(halt) => self.park(operation, halt),
        }
    }

    pub(super) fn refuse(&mut self, mut operation: Operation, error: Error) {
        let answered = (operation.step)(self, Err(error)).is_ok();
        debug_assert!(answered);
        self.finish(operation.kind, Some(operation.ticket));
    }

    /// Lets those that wait for room go on, for as long as there is some. So whenever anyone is
    /// waiting there is none, and a newcomer cannot overtake.
    pub(super) fn resume_waiting(&mut self) -> bool {
        let mut progressed = false;
        for need in Need::ALL {
            while !self.queues.waiting_for_room[need as usize].is_empty() && self.has_room(need) {
                progressed |= self.resume_first(need);
            }
        }
        let scheduler = &self.medium.scheduler;
        let landed = self.queues.awaiting.extract_if(.., |it| scheduler.is_durable(it.0));
        for (_, operation) in Vec::from_iter(landed) {
            self.resume(operation);
            progressed = true;
        }
        progressed
    }

    /// Small puts may never let up, and a flush waits for every earlier write. So a large write
    /// gives way only until the next tick, and then queues among the puts by its age.
    pub(super) fn end_giving_way(&mut self) {
        self.holds.mark_overdue();
        for operation in std::mem::take(&mut self.queues.waiting_for_room[Need::Stream as usize]) {
            self.park(operation, Halt::NoRoom(Need::Chunk));
        }
    }

    /// Returns whether there was one.
    pub(super) fn resume_first(&mut self, need: Need) -> bool {
        let first = self.queues.waiting_for_room[need as usize].pop_front();
        first.map(|operation| self.resume(operation)).is_some()
    }

    pub(super) fn refuse_waiting(&mut self, error: &Error) {
        let for_room = std::mem::take(&mut self.queues.waiting_for_room).into_iter().flatten();
        let for_bodies = std::mem::take(&mut self.queues.awaiting).into_iter().map(|it| it.1);
        for operation in for_room.chain(for_bodies) {
            self.refuse(operation, error.clone());
        }
    }

    fn park(&mut self, operation: Operation, halt: Halt) {
        match halt {
            Halt::Missed(miss) => self.load_leaves(Load::new(miss), Loader::Operation(operation)),
            Halt::Refused(error) => self.refuse(operation, error),
            Halt::Awaits(written) => self.queues.awaiting.push((written, operation)),
            Halt::NoRoom(need) => {
                let queue = &mut self.queues.waiting_for_room[need as usize];
                let behind = queue.partition_point(|other| other.ticket < operation.ticket);
                queue.insert(behind, operation);
            }
        }
    }

    fn finish(&mut self, kind: Kind, ticket: Option<u64>) {
        if let Some(ticket) = ticket {
            self.queues.unaccepted.remove(&ticket);
        }
        if let Kind::Commit(upload) = kind {
            self.holds.release(upload, &mut self.medium);
        }
    }
}
