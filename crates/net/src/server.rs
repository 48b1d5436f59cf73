//! Answering calls.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::frame::{CallId, Frame, Kind, violation};
use crate::link::Link;
use crate::timing::{Pulse, Tick};
use crate::{Credentials, Message, Timing, WINDOW_BYTES, WINDOW_CALLS};

/// Bounds the sockets and memory that strangers can hold.
const MAX_HANDSHAKES: usize = 256;

/// Room for every node of a large cluster to dial both lanes at once.
const LISTEN_BACKLOG: u32 = 4096;

/// With this much waiting to be sent, no more requests are read from a connection.
const MAX_BACKLOG_BYTES: usize = 16 << 20;

/// What a [`Server`] does with requests.
pub trait Handler: Send + Sync + 'static {
    /// Takes one request. This runs on the connection's task, in the order of sending, so it must
    /// not block: it answers at once, or passes `responder` on to whatever will.
    fn handle(&self, request: Message, responder: Responder);
}

impl<F: Fn(Message, Responder) + Send + Sync + 'static> Handler for F {
    fn handle(&self, request: Message, responder: Responder) {
        self(request, responder);
    }
}

/// The way back to one caller. Dropping it fails the call.
pub struct Responder {
    call: CallId,
    window_bytes: usize,
    reply: Option<Message>,
    /// Bounded by the window: there is one answer for each call.
    answers: mpsc::UnboundedSender<Answer>,
}

struct Answer {
    frame: Frame,
    window_bytes: usize,
}

impl Responder {
    /// Answers the call. Never blocks, and works from any thread.
    pub fn reply(mut self, message: Message) {
        if message.is_too_large() {
            tracing::error!("dropped a reply of {} bytes as too large", message.size_bytes());
        } else {
            self.reply = Some(message);
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        let kind = if self.reply.is_some() { Kind::Reply } else { Kind::Unanswered };
        let frame = Frame { kind, call: self.call, message: self.reply.take().unwrap_or_default() };
        // If the connection has closed, the caller already knows.
        let _ = self.answers.send(Answer { frame, window_bytes: self.window_bytes });
    }
}

/// Listens for calls. Dropping it closes the port and every connection.
pub struct Server {
    address: SocketAddr,
    task: AbortHandle,
}

impl Server {
    /// Starts serving at `address`, on the current tokio runtime.
    pub async fn bind(
        address: SocketAddr,
        credentials: Credentials,
        timing: Timing,
        handler: impl Handler,
    ) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let address = listener.local_addr()?;
        let service = Arc::new(Service { tls: credentials.server, timing, handler });
        Ok(Self { address, task: tokio::spawn(service.listen(listener)).abort_handle() })
    }

    /// Where it listens, which is news if the port asked for was 0.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Service<H> {
    tls: Arc<rustls::ServerConfig>,
    timing: Timing,
    handler: H,
}

impl<H: Handler> Service<H> {
    async fn listen(self: Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
        let mut connections = JoinSet::new();
        loop {
            let turn = handshakes.clone().acquire_owned().await.expect("it is never closed");
            match listener.accept().await {
                Ok((socket, from)) => {
                    let service = self.clone();
                    connections.spawn(async move {
                        if let Err(error) = service.serve(socket, turn).await {
                            tracing::debug!("closed the connection from {from}: {error}");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!("cannot accept a connection from a peer: {error}");
                    // Most likely there are no file descriptors left, which time may mend.
                    sleep(Duration::from_millis(50)).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn serve(&self, socket: TcpStream, turn: OwnedSemaphorePermit) -> io::Result<()> {
        let tls = rustls::ServerConnection::new(self.tls.clone()).map_err(io::Error::other)?;
        let mut link = Link::new(socket, tls)?;
        let handshake = async {
            let mut early = Vec::new();
            while link.is_handshaking() {
                link.exchange(&mut early, usize::MAX).await?;
            }
            early.is_empty().then_some(()).ok_or_else(|| violation("a frame before it was greeted"))
        };
        timeout(self.timing.silence, handshake).await??;
        drop(turn);
        link.push(Frame::heartbeat());
        self.converse(link).await
    }

    /// Hands out requests and sends replies until the connection is idle or fails.
    async fn converse(&self, mut link: Link) -> io::Result<()> {
        // The client should be the one to close: only it knows that no request is on its way.
        let mut pulse = Pulse::new(Timing { idle: 2 * self.timing.idle, ..self.timing });
        let (answers, mut answered) = mpsc::unbounded_channel::<Answer>();
        let (mut batch, mut frames) = (Vec::new(), Vec::new());
        let (mut owed_bytes, mut has_replied) = (0, false);
        loop {
            tokio::select! {
                biased;
                _ = answered.recv_many(&mut batch, WINDOW_CALLS) => {
                    for Answer { frame, window_bytes } in batch.drain(..) {
                        owed_bytes -= window_bytes;
                        link.push(frame);
                    }
                    has_replied = true;
                }
                tick = pulse.tick() => {
                    let Tick::Beat = tick else { return Ok(()) };
                    if owed_bytes > 0 || link.backlog_bytes() > 0 {
                        pulse.stir();
                    }
                    // A reply shows life as well. In a large cluster most connections carry few
                    // calls in a beat, and a heartbeat after each would add half to their packets.
                    if !std::mem::take(&mut has_replied) && link.backlog_bytes() == 0 {
                        link.push(Frame::heartbeat());
                    }
                }
                result = link.exchange(&mut frames, MAX_BACKLOG_BYTES) => {
                    result?;
                    pulse.stir();
                    for Frame { kind, call, message } in frames.drain(..) {
                        let window_bytes = message.window_bytes();
                        owed_bytes += window_bytes;
                        if kind != Kind::Request || owed_bytes > WINDOW_BYTES {
                            return Err(violation("more than requests within the window"));
                        }
                        let answers = answers.clone();
                        let responder = Responder { call, window_bytes, reply: None, answers };
                        self.handler.handle(message, responder);
                    }
                }
            }
        }
    }
}
