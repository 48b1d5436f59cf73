//! The calling end of one lane to one peer: its queue, and the task that dials and drives it.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::{IpAddr, SocketAddr};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

#[cfg(test)]
use cairn_interleave::Mutex;
use nix::sys::socket::{setsockopt, sockopt};
#[cfg(not(test))]
use parking_lot::Mutex;
use tokio::net::TcpSocket;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::line::{CallError, Line, Waiter, silence};
use crate::link::Link;
use crate::{Message, Timing, WINDOW_BYTES};

const FIRST_BACKOFF: Duration = Duration::from_millis(10);

/// A call of at most so many bytes is written by its caller, if fewer than so many await replies.
/// On a busier connection it is cheaper to let the task write many at once.
const DIRECT_BYTES: usize = 64 << 10;
const DIRECT_CALLS: usize = 2;

pub(crate) struct Dialer {
    pub(crate) credentials: crate::Credentials,
    pub(crate) source: Option<IpAddr>,
    pub(crate) timing: Timing,
    pub(crate) runtime: tokio::runtime::Handle,
}

impl Dialer {
    pub(crate) async fn dial(&self, address: SocketAddr) -> io::Result<Link> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if let Some(source) = self.source {
            // Otherwise binding takes a port for this connection alone, whomever it is to, and the
            // kernel's search for a free one slows to a crawl at some ten thousand.
            setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
            socket.bind(SocketAddr::new(source, 0))?;
        }
        let tls = rustls::ClientConnection::new(self.credentials.client(), address.ip().into());
        let tls = tls.map_err(io::Error::other)?;
        let handshake = async {
            let mut link = Link::new(socket.connect(address).await?, tls)?;
            // In TLS 1.3 a client is done before the server has judged it, so wait to be greeted.
            let mut greeting = Vec::new();
            while greeting.is_empty() {
                link.exchange(&mut greeting, usize::MAX).await?;
            }
            Ok(link)
        };
        timeout(self.timing.silence, handshake).await.unwrap_or_else(|_| Err(silence()))
    }
}

pub(crate) struct Caller {
    address: SocketAddr,
    dialer: Arc<Dialer>,
    window: Arc<Semaphore>,
    state: Mutex<State>,
    queued: Notify,
    sent_calls: AtomicU64,
    /// The connection, while there is one. Whoever holds `state` may only try this lock.
    line: parking_lot::Mutex<Option<Line>>,
}

enum State {
    /// No connection and no task.
    Unused,
    /// A task has a connection or is making one, and will send these requests.
    Open(Vec<(Message, Waiter)>),
    /// A task redials, for as long as calls keep being turned away.
    Down { reason: Arc<str>, last_wanted: Instant },
}

impl Caller {
    pub(crate) fn new(address: SocketAddr, dialer: Arc<Dialer>) -> Self {
        let window = Arc::new(Semaphore::new(WINDOW_BYTES));
        let (state, (queued, sent_calls, line)) = (Mutex::new(State::Unused), Default::default());
        Self { address, dialer, window, state, queued, sent_calls, line }
    }

    pub(crate) fn sent_calls(&self) -> u64 {
        self.sent_calls.load(Relaxed)
    }

    pub(crate) fn is_down(&self) -> bool {
        matches!(*self.state.lock(), State::Down { .. })
    }

    pub(crate) fn is_saturated(&self) -> bool {
        WINDOW_BYTES - self.window.available_permits() > Message::default().window_bytes()
    }

    pub(crate) async fn call(self: &Arc<Self>, request: Message) -> Result<Message, CallError> {
        if request.is_too_large() {
            return Err(CallError::TooLarge);
        }
        let share = self.window.clone().acquire_many_owned(request.window_bytes() as u32);
        // Otherwise tokio may put off a task that has used up its turn, and reorder the calls.
        let share = tokio::task::unconstrained(share).await.expect("the window is never closed");
        let (outcome, finished) = oneshot::channel();
        self.enqueue(request, Waiter { outcome, _window: share })?;
        let stopped = |_| Err(CallError::Broken(self.describe("this node is stopping")));
        finished.await.unwrap_or_else(stopped)
    }

    fn enqueue(self: &Arc<Self>, request: Message, waiter: Waiter) -> Result<(), CallError> {
        let mut state = self.state.lock();
        match &mut *state {
            State::Unused => {
                *state = State::Open(vec![(request, waiter)]);
                drop(state);
                self.dialer.runtime.spawn(self.clone().run());
            }
            State::Open(queue) => {
                // To wake a task for each of a request's three calls would also wake a thread.
                if queue.is_empty()
                    && request.size_bytes() <= DIRECT_BYTES
                    && let Some(mut held) = self.line.try_lock()
                    && let Some(line) = held.as_mut()
                    && line.is_clear()
                    && line.unanswered_calls() < DIRECT_CALLS
                {
                    drop(state);
                    self.sent_calls.fetch_add(1, Relaxed);
                    line.push(request, waiter);
                    if !line.try_send() {
                        self.queued.notify_one();
                    }
                    return Ok(());
                }
                queue.push((request, waiter));
                if queue.len() == 1 {
                    drop(state);
                    self.queued.notify_one();
                }
            }
            State::Down { reason, last_wanted } => {
                *last_wanted = Instant::now();
                return Err(CallError::Unreachable(reason.clone()));
            }
        }
        Ok(())
    }

    /// Keeps a connection for as long as there is a use for one.
    async fn run(self: Arc<Self>) {
        let mut backoff = FIRST_BACKOFF;
        loop {
            match self.dialer.dial(self.address).await {
                Ok(link) => {
                    backoff = FIRST_BACKOFF;
                    self.mark_up();
                    self.use_connection(link).await;
                }
                Err(error) => {
                    self.mark_down(&error);
                    sleep(backoff).await;
                    backoff = self.dialer.timing.max_backoff.min(backoff * 2);
                }
            }
            if self.retire() {
                return;
            }
        }
    }

    async fn use_connection(&self, link: Link) {
        /// Fails the calls in flight also if the task is dropped, as when the node stops.
        struct Hangup<'a>(&'a Caller);
        impl Drop for Hangup<'_> {
            fn drop(&mut self) {
                self.0.line.lock().take();
            }
        }
        *self.line.lock() = Some(Line::new(link, self.dialer.timing));
        let hangup = Hangup(self);
        let Err(error) = self.converse().await else { return };
        let unanswered = self.on_line(Line::take_unanswered);
        drop(hangup);
        // After a reset the peer may well be back, and one dial will tell. After silence that dial
        // would keep the next calls waiting just as long again.
        if error.kind() == ErrorKind::TimedOut {
            self.mark_down(&error);
        }
        let broken = CallError::Broken(self.describe(error));
        unanswered.for_each(|waiter| waiter.finish(Err(broken.clone())));
    }

    /// Sends requests and hands out replies until the connection is idle or fails.
    async fn converse(&self) -> io::Result<()> {
        let mut batch = Vec::new();
        self.queued.notify_one();
        loop {
            tokio::select! {
                biased;
                () = self.queued.notified() => {
                    // On a busy connection, the tasks that are ready add their calls first.
                    if self.on_line(|line| line.unanswered_calls() > 0) {
                        tokio::task::yield_now().await;
                    }
                    // In one step, or a caller could find the queue empty and overtake these.
                    self.on_line(|line| {
                        self.take_queued(&mut batch);
                        self.sent_calls.fetch_add(batch.len() as u64, Relaxed);
                        batch.drain(..).for_each(|(message, waiter)| line.push(message, waiter));
                    });
                }
                step = poll_fn(|cx| self.on_line(|line| line.poll_step(cx))) => {
                    if let ControlFlow::Break(ended) = step {
                        return ended;
                    }
                }
            }
        }
    }

    fn on_line<T>(&self, work: impl FnOnce(&mut Line) -> T) -> T {
        work(self.line.lock().as_mut().expect("only this task takes it away"))
    }

    /// Moves the whole queue into the empty `batch`, so that the next call notifies again.
    fn take_queued(&self, batch: &mut Vec<(Message, Waiter)>) {
        if let State::Open(queue) = &mut *self.state.lock() {
            mem::swap(queue, batch);
        }
    }

    fn mark_up(&self) {
        let mut state = self.state.lock();
        if let State::Down { .. } = *state {
            tracing::info!("reached {} again", self.address);
            *state = State::Open(Vec::new());
        }
    }

    fn mark_down(&self, error: &io::Error) {
        let reason = self.describe(error);
        let mut state = self.state.lock();
        if let State::Down { reason: earlier, .. } = &mut *state {
            *earlier = reason;
            return;
        }
        let down = State::Down { reason: reason.clone(), last_wanted: Instant::now() };
        let State::Open(unsent) = mem::replace(&mut *state, down) else { return };
        drop(state);
        tracing::warn!("cannot reach {reason}");
        for (_, waiter) in unsent {
            waiter.finish(Err(CallError::Unreachable(reason.clone())));
        }
    }

    /// Goes back to having no task if nobody needs one, and says whether it did.
    fn retire(&self) -> bool {
        let mut state = self.state.lock();
        let needed = match &*state {
            State::Unused => false,
            State::Open(queue) => !queue.is_empty(),
            // In a large cluster a peer is seldom wanted by any one node, but all of them
            // together would dial it thousands of times a second.
            State::Down { last_wanted, .. } => last_wanted.elapsed() < self.dialer.timing.silence,
        };
        if !needed {
            *state = State::Unused;
        }
        !needed
    }

    fn describe(&self, what: impl std::fmt::Display) -> Arc<str> {
        format!("{}: {what}", self.address).into()
    }
}

#[cfg(test)]
mod tests {
    use cairn_interleave::{block_on, explore, thread};

    use super::*;
    use crate::{Credentials, Secret};

    const CALLS: usize = 3;

    /// Makes calls from several threads, while `task` stands in for that of the connection.
    fn race(task: fn(&Caller)) {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (credentials, runtime) =
            (Credentials::new(&Secret::generate(), &[]), runtime.handle().clone());
        let dialer = Dialer { credentials, source: None, timing: Timing::default(), runtime };
        let caller = Arc::new(Caller::new(([127, 0, 0, 1], 1).into(), Arc::new(dialer)));
        *caller.state.lock() = State::Open(Vec::new());
        thread::scope(|scope| {
            (0..CALLS)
                .for_each(|_| drop(scope.spawn(|| block_on(caller.call(Message::default())))));
            task(&caller);
        });
    }

    #[test]
    fn every_call_wakes_the_connection_or_is_taken_with_another_in_any_interleaving() {
        explore(300, || {
            race(|caller| {
                let (mut batch, mut taken) = (Vec::new(), 0);
                while taken < CALLS {
                    block_on(caller.queued.notified());
                    caller.take_queued(&mut batch);
                    taken += batch.drain(..).count();
                }
            });
        });
    }

    #[test]
    fn no_call_is_left_waiting_by_a_failed_dial_in_any_interleaving() {
        explore(300, || race(|caller| caller.mark_down(&silence())));
    }
}
