//! A socket that keeps its [`Connection`]'s account, and fails once that is evicted.
//!
//! The account is kept above TLS, by what HTTP is told, so every limit is the same with it and without.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use cairn_cluster::Share;

use super::connection::FREE_HEAD_BYTES;
use super::transport::{Counted, Io, ReadAhead, Transport};
use super::{BUFFER_BYTES, Charge, Connection, Resource};

const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

#[derive(Clone, Copy)]
enum Direction {
    In,
    Out,
}

/// Enters reads and writes in a connection's account. It must stay with one task. Dropping it closes
/// the account.
pub struct Meter {
    connection: Arc<Connection>,
    /// By [`Direction`]: whether the last attempt found the client not ready.
    is_blocked: [bool; 2],
    knows_task: bool,
    /// How much more it may send once it has been evicted.
    last_word_bytes: usize,
    /// Whether what it reads is thrown away.
    discards: bool,
    _place: Share,
}

impl Meter {
    pub fn new(connection: Arc<Connection>) -> Self {
        let mut place = connection.clients.pool(Resource::Connections).budget.share();
        place.resize(1);
        Self {
            last_word_bytes: FREE_HEAD_BYTES as usize,
            discards: false,
            connection,
            is_blocked: [false; 2],
            knows_task: false,
            _place: place,
        }
    }

    /// The handshake counts as a head.
    async fn shake_hands(&mut self, tcp: TcpStream, tls: TlsAcceptor) -> io::Result<Transport> {
        let connection = self.connection.clone();
        let (mut accept, mut secured) = (tls.accept(Counted { tcp, received_bytes: 0 }), None);
        let handshake = poll_fn(|context| {
            self.attempt(Direction::In, context, |context| {
                let outcome = accept.poll_unpin(context);
                if let Some(counted) = accept.get_mut() {
                    connection.received(mem::take(&mut counted.received_bytes));
                }
                secured = Some(Box::new(ready!(outcome)?));
                Poll::Ready(Ok(0))
            })
        });
        timeout(connection.clients.limits().stall, handshake).await??;
        connection.await_head();
        Ok(Transport::Tls(secured.expect("the handshake has ended")))
    }

    fn attempt(
        &mut self,
        direction: Direction,
        context: &mut Context<'_>,
        io: impl FnOnce(&mut Context<'_>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let connection = &self.connection;
        if !mem::replace(&mut self.knows_task, true) {
            connection.task.register(context.waker());
        }
        let is_leaving = connection.is_evicted() && !self.discards;
        let may_answer = matches!(direction, Direction::Out) && self.last_word_bytes > 0;
        if connection.is_cut_off() || (is_leaving && !may_answer) {
            return Poll::Ready(Err(no_room()));
        }
        let outcome = io(context);
        match outcome {
            Poll::Pending if is_leaving => return Poll::Ready(Err(no_room())),
            Poll::Ready(Ok(bytes)) if is_leaving => {
                self.last_word_bytes = self.last_word_bytes.saturating_sub(bytes);
            }
            _ => {}
        }
        match (&outcome, direction) {
            (Poll::Ready(Ok(bytes)), Direction::In) => connection.received(*bytes),
            (Poll::Ready(Ok(bytes)), Direction::Out) => connection.moved(*bytes),
            _ => {}
        }
        self.is_blocked[direction as usize] = outcome.is_pending();
        if self.is_blocked == [false; 2] {
            connection.stop_waiting();
        } else if outcome.is_pending() && !connection.start_waiting() {
            connection.evict();
        }
        outcome
    }
}

/// What HTTP reads from and writes to.
pub struct Socket {
    shared: Arc<Mutex<Shared>>,
    /// The size of a read buffer. There are two: one is filled while the other is being copied.
    buffer_bytes: usize,
    buffers: Charge,
    meter: Meter,
}

/// Between a [`Socket`] and its [`Peer`].
struct Shared {
    transport: Transport,
    ahead: ReadAhead,
    /// What is left to send of a `100 Continue`, and what to drop when that is done.
    interim: Option<(&'static [u8], oneshot::Sender<()>)>,
}

impl Socket {
    /// Returns once the handshake is over, if there is `tls`.
    pub async fn open(
        tcp: TcpStream,
        mut meter: Meter,
        tls: Option<TlsAcceptor>,
    ) -> io::Result<Self> {
        let address = tcp.peer_addr()?.ip().to_canonical();
        let transport = match tls {
            None => Transport::Plain(tcp),
            // Boxed, so that a plain connection does not carry the room for this.
            Some(tls) => Box::pin(meter.shake_hands(tcp, tls)).await?,
        };
        meter.connection.opened.get_or_init(|| (address, transport.tls_version()));
        let ahead = ReadAhead::new(&meter.connection);
        Ok(Self {
            shared: Arc::new(Shared { transport, ahead, interim: None }.into()),
            buffer_bytes: FREE_HEAD_BYTES as usize,
            buffers: Charge::new(&meter.connection),
            meter,
        })
    }

    pub fn connection(&self) -> &Arc<Connection> {
        &self.meter.connection
    }

    pub fn peer(&self) -> Peer {
        Peer(Arc::downgrade(&self.shared))
    }

    /// Reads until the client stops sending. That takes no memory for bodies, so call it only when
    /// the buffers that were read into are gone.
    pub async fn discard(&mut self) -> io::Result<u64> {
        (self.meter.discards, self.buffers) = (true, Charge::new(self.connection()));
        self.connection().admit();
        tokio::io::copy(self, &mut tokio::io::sink()).await
    }

    fn attempt(
        &mut self,
        direction: Direction,
        context: &mut Context<'_>,
        io: impl FnOnce(Pin<&mut dyn Io>, &mut Context<'_>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        self.meter
            .attempt(direction, context, |context| io(self.shared.lock().transport.io(), context))
    }

    /// Sends what TLS has buffered. That is an attempt only if it has to wait: hyper flushes at every
    /// turn, and a failure would drop the request that is running.
    fn drain(
        &mut self,
        context: &mut Context<'_>,
        io: impl FnOnce(Pin<&mut dyn Io>, &mut Context<'_>) -> Poll<io::Result<()>>,
    ) -> Poll<io::Result<()>> {
        let outcome = io(self.shared.lock().transport.io(), context);
        if outcome.is_ready() && !self.meter.is_blocked[Direction::Out as usize] {
            return outcome;
        }
        self.meter.attempt(Direction::Out, context, |_| outcome.map_ok(|()| 0)).map_ok(drop)
    }
}

/// The other end of a [`Socket`].
#[derive(Clone)]
pub struct Peer(Weak<Mutex<Shared>>);

impl Peer {
    /// Looks afresh each time.
    pub fn is_connected(&self) -> bool {
        self.0.upgrade().is_some_and(|shared| {
            let Shared { transport, ahead, .. } = &mut *shared.lock();
            matches!(transport.has_hung_up(ahead), Ok(false))
        })
    }

    /// Sends `100 Continue`. It goes with the next flush, and so follows all of the answer before.
    pub async fn send_continue(&self) {
        let (done, sent) = oneshot::channel();
        match self.0.upgrade() {
            Some(shared) => shared.lock().interim = Some((CONTINUE, done)),
            None => return,
        }
        sent.await.ok();
    }

    /// Has TCP acknowledge the present request at once, and not with its answer. When a link heals,
    /// the peer sends the request again, and holds its FIN back until that is acknowledged.
    pub fn acknowledge(&self) {
        if let Some(shared) = self.0.upgrade() {
            socket2::SockRef::from(shared.lock().transport.tcp()).set_tcp_quickack(true).ok();
        }
    }
}

fn no_room() -> io::Error {
    io::Error::other("it was closed to make room for others")
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.connection.close();
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // hyper doubles its buffer whenever a read fills it, so none may until that is charged.
        let most_bytes = self.buffer_bytes - 1;
        let mut room = (&mut *buffer).limit(most_bytes);
        let Self { shared, meter, .. } = &mut *self;
        let read = meter.attempt(Direction::In, context, |context| {
            let Shared { transport, ahead, .. } = &mut *shared.lock();
            match ahead.move_to(&mut room) {
                Some(bytes) => Poll::Ready(Ok(bytes)),
                None => pin!(transport.io().read_buf(&mut room)).poll(context),
            }
        });
        let doubled_bytes = 2 * self.buffer_bytes;
        if matches!(read, Poll::Ready(Ok(bytes)) if bytes == most_bytes)
            && doubled_bytes <= BUFFER_BYTES
            && !self.meter.discards
            && self.connection().is_admitted.load(Relaxed)
            && self.buffers.for_buffers(2 * doubled_bytes as u64)
        {
            self.buffer_bytes = doubled_bytes;
            self.connection().has_grown.store(true, Relaxed);
        }
        read.map_ok(drop)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.attempt(Direction::Out, context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.attempt(Direction::Out, context, |stream, context| {
            stream.poll_write_vectored(context, pieces)
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut interim = self.shared.lock().interim.take();
        while let Some((unsent @ [_, ..], _)) = &mut interim {
            let Poll::Ready(bytes) = self.as_mut().poll_write(context, unsent)? else {
                self.shared.lock().interim = interim;
                return Poll::Pending;
            };
            *unsent = &unsent[bytes..];
        }
        self.drain(context, |stream, context| stream.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.drain(context, |stream, context| stream.poll_shutdown(context))
    }
}
