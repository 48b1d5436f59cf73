//! Answering calls.

use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::frame::{CallId, Frame, Kind, violation};
use crate::handshakes::Handshakes;
use crate::link::Link;
use crate::timing::{Pulse, Tick};
use crate::{Credentials, Incidents, Message, Timing, WINDOW_BYTES};

/// Room for every node of a large cluster to dial both lanes at once.
const LISTEN_BACKLOG: u32 = 4096;

/// With this much waiting to be sent, no more requests are read from a connection.
const MAX_BACKLOG_BYTES: usize = 16 << 20;

/// What a [`Server`] does with requests.
pub trait Handler: Send + Sync + 'static {
    /// Takes one request, in the order of sending. Giving no reply fails the call.
    ///
    /// The connection's own task runs the future, so that replies which one flush releases cost
    /// one wake-up and one write between them. Work that computes for long needs a task of its
    /// own. The future runs to its end even if the connection breaks.
    fn handle(&self, request: Message) -> impl Future<Output = Option<Message>> + Send + 'static;
}

impl<H, F> Handler for H
where
    H: Fn(Message) -> F + Send + Sync + 'static,
    F: Future<Output = Option<Message>> + Send + 'static,
{
    fn handle(&self, request: Message) -> impl Future<Output = Option<Message>> + Send + 'static {
        self(request)
    }
}

/// Listens for calls. Dropping it closes the port and every connection.
pub struct Server {
    address: SocketAddr,
    task: AbortHandle,
    failed_handshakes: Counter,
    evicted_handshakes: Counter,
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
        let [failed_handshakes, evicted_handshakes] = <[Counter; 2]>::default();
        let service = Arc::new(Service {
            credentials,
            timing,
            handler,
            failures: Incidents::new(
                "a connection to the port for peers did not prove the cluster's secret",
                failed_handshakes.clone(),
            ),
            evictions: Incidents::new(
                "the port for peers is short of room for handshakes, and closed one",
                evicted_handshakes.clone(),
            ),
        });
        let task = tokio::spawn(service.listen(listener)).abort_handle();
        Ok(Self { address, task, failed_handshakes, evicted_handshakes })
    }

    /// Adds its metrics to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        let help = "Connections that did not prove the cluster's secret";
        registry.register("peer_failed_handshakes", help, self.failed_handshakes.clone());
        let help = "Handshakes closed to make room for others";
        registry.register("peer_evicted_handshakes", help, self.evicted_handshakes.clone());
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
    credentials: Credentials,
    timing: Timing,
    handler: H,
    failures: Incidents,
    evictions: Incidents,
}

impl<H: Handler> Service<H> {
    async fn listen(self: Arc<Self>, listener: TcpListener) {
        let (mut handshakes, mut connections) = (Handshakes::new(), JoinSet::new());
        let failed_accepts =
            Incidents::new("cannot accept a connection from a peer", Counter::default());
        loop {
            tokio::select! {
                ended = handshakes.next() => match ended {
                    Some((from, Ok(link))) => {
                        let service = self.clone();
                        connections.spawn(async move {
                            if let Err(error) = service.converse(link).await {
                                tracing::debug!("closed the connection from {from}: {error}");
                            }
                        });
                    }
                    Some((from, Err(error))) => self.failures.report(format_args!("{from} ({error})")),
                    None => {}
                },
                accepted = listener.accept(), if handshakes.has_room() => match accepted {
                    Ok((socket, from)) => {
                        let service = self.clone();
                        let handshake = async move { (from, service.greet(socket).await) };
                        if let Some(evicted) = handshakes.start(from.ip(), handshake) {
                            self.evictions.report(evicted);
                        }
                    }
                    Err(error) => {
                        failed_accepts.report(format_args!("unknown ({error})"));
                        // Most likely there are no file descriptors left, which time may mend.
                        sleep(Duration::from_millis(50)).await;
                    }
                },
            }
            while connections.try_join_next().is_some() {}
        }
    }

    /// Gives the link once the peer has proved the cluster's secret.
    async fn greet(&self, socket: TcpStream) -> io::Result<Link> {
        let tls =
            rustls::ServerConnection::new(self.credentials.server()).map_err(io::Error::other)?;
        let mut link = Link::new(socket, tls)?;
        let handshake = async {
            let mut early = Vec::new();
            while link.is_handshaking() {
                link.exchange(&mut early, usize::MAX).await?;
            }
            early.is_empty().then_some(()).ok_or_else(|| violation("a frame before it was greeted"))
        };
        timeout(self.timing.silence, handshake).await??;
        link.push(Frame::heartbeat());
        Ok(link)
    }

    /// Takes requests and sends replies until the connection is idle or fails.
    async fn converse(&self, mut link: Link) -> io::Result<()> {
        // The client should be the one to close: only it knows that no request is on its way.
        let mut pulse = Pulse::new(Timing { idle: 2 * self.timing.idle, ..self.timing });
        let (mut answers, mut frames) = (FuturesUnordered::new(), Vec::new());
        // Having polled all its futures, the set asks to be polled again, and tokio then wakes
        // another thread. With this one in it, it has never polled all.
        answers.push(pending().left_future());
        let (mut owed_bytes, mut has_replied) = (0, false);
        let ended = 'open: loop {
            tokio::select! {
                biased;
                Some((frame, window_bytes)) = answers.next() => {
                    owed_bytes -= window_bytes;
                    link.push(frame);
                    has_replied = true;
                }
                tick = pulse.tick() => {
                    let Tick::Beat = tick else { break Ok(()) };
                    if !link.peer_key().is_some_and(|key| self.credentials.accepts(key)) {
                        break Err(violation("a secret that is no longer accepted"));
                    }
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
                    if result.is_err() {
                        break result;
                    }
                    pulse.stir();
                    for Frame { kind, call, message } in frames.drain(..) {
                        let window_bytes = message.window_bytes();
                        owed_bytes += window_bytes;
                        if kind != Kind::Request || owed_bytes > WINDOW_BYTES {
                            break 'open Err(violation("more than requests within the window"));
                        }
                        let reply = self.handler.handle(message);
                        let answer = reply.map(move |reply| (ending(call, reply), window_bytes));
                        answers.push(answer.right_future());
                    }
                }
            }
        };
        if let unanswered @ 1.. = answers.len() - 1 {
            tokio::spawn(answers.take(unanswered).count());
        }
        ended
    }
}

/// The frame that ends a call.
fn ending(call: CallId, reply: Option<Message>) -> Frame {
    match reply {
        Some(message) if message.is_too_large() => {
            tracing::error!("dropped a reply of {} bytes as too large", message.size_bytes());
            ending(call, None)
        }
        Some(message) => Frame { kind: Kind::Reply, call, message },
        None => Frame { kind: Kind::Unanswered, call, message: Message::default() },
    }
}
