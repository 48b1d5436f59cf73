//! The calling end of one lane to one peer: its queue, and the task that dials and drives it.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::{IpAddr, SocketAddr};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use parking_lot::Mutex;
use tokio::net::TcpSocket;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::conversation::{Conversation, Waiter, silence};
use crate::link::Link;
use crate::{CallError, Message, Timing, WINDOW_BYTES};

const FIRST_BACKOFF: Duration = Duration::from_millis(10);

/// A longer request is left to the connection's task, so that its copies for several peers are
/// encrypted side by side.
const SHORT_REQUEST_BYTES: usize = 64 << 10;

pub(crate) struct Dialer {
    pub(crate) tls: Arc<rustls::ClientConfig>,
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
        let tls = rustls::ClientConnection::new(self.tls.clone(), address.ip().into());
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
    /// While there is a connection. Locked before `state`, if both are.
    conversation: Mutex<Option<Conversation>>,
    queued: Notify,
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
        Self {
            address,
            dialer,
            window,
            state: Mutex::new(State::Unused),
            conversation: Mutex::new(None),
            queued: Notify::new(),
        }
    }

    pub(crate) fn is_down(&self) -> bool {
        matches!(*self.state.lock(), State::Down { .. })
    }

    pub(crate) fn is_crowded(&self) -> bool {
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
                let is_short = request.size_bytes() <= SHORT_REQUEST_BYTES;
                queue.push((request, waiter));
                // Otherwise whoever queued the first sees to this one too.
                let is_first = queue.len() == 1;
                drop(state);
                if is_first && !(is_short && self.send_at_once()) {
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

    /// Writes to a quiet connection from the calling task, and says whether that sent everything.
    /// Waking another task would often wake another thread, which costs more than the write.
    fn send_at_once(&self) -> bool {
        let mut conversation = self.conversation.try_lock();
        let quiet = conversation.as_mut().and_then(|it| it.as_mut()).filter(|it| !it.is_busy());
        quiet.is_some_and(|conversation| {
            self.hand_queue_to(conversation);
            conversation.flush()
        })
    }

    fn hand_queue_to(&self, conversation: &mut Conversation) {
        let requests = match &mut *self.state.lock() {
            State::Open(queue) => mem::replace(queue, Vec::with_capacity(queue.len())),
            _ => Vec::new(),
        };
        requests.into_iter().for_each(|(request, waiter)| conversation.push(request, waiter));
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

    /// Sends requests and hands out replies until the connection is idle or fails.
    async fn use_connection(&self, link: Link) {
        *self.conversation.lock() = Some(Conversation::new(link, self.dialer.timing));
        self.queued.notify_one();
        loop {
            tokio::select! {
                biased;
                () = self.queued.notified() => self.gather().await,
                turn = poll_fn(|cx| self.poll_turn(cx)) => {
                    if turn.is_break() {
                        return;
                    }
                }
            }
        }
    }

    async fn gather(&self) {
        // On a busy connection, the tasks that are ready add their calls first.
        if self.conversation.lock().as_ref().is_some_and(Conversation::is_busy) {
            tokio::task::yield_now().await;
        }
        if let Some(conversation) = &mut *self.conversation.lock() {
            self.hand_queue_to(conversation);
        }
    }

    /// A conversation that ends is taken away in the same step, so that no call joins it afterwards.
    fn poll_turn(&self, cx: &mut Context<'_>) -> Poll<ControlFlow<()>> {
        let mut slot = self.conversation.lock();
        let turn = ready!(slot.as_mut().expect("only this ends it").poll_turn(cx));
        let Some(ended) = slot.take_if(|_| !matches!(turn, Ok(ControlFlow::Continue(())))) else {
            return Poll::Ready(ControlFlow::Continue(()));
        };
        drop(slot);
        if let Err(error) = turn {
            // After a reset the peer may well be back, and one dial will tell. After silence that
            // dial would keep the next calls waiting just as long again.
            if error.kind() == ErrorKind::TimedOut {
                self.mark_down(&error);
            }
            ended.fail(&CallError::Broken(self.describe(error)));
        }
        Poll::Ready(ControlFlow::Break(()))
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
