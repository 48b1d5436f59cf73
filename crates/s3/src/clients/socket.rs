//! A socket that keeps its [`Connection`]'s account, and fails once that is evicted.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use bytes::BufMut;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use cairn_cluster::Share;

use super::connection::FREE_HEAD_BYTES;
use super::{BUFFER_BYTES, Charge, Connection, Resource};

#[derive(Clone, Copy)]
enum Direction {
    In,
    Out,
}

/// It must stay with one task. Dropping it closes the account.
pub struct Socket {
    /// Shared with its [`Peer`].
    stream: Arc<Mutex<TcpStream>>,
    connection: Arc<Connection>,
    /// By [`Direction`]: whether the last attempt found the client not ready.
    is_blocked: [bool; 2],
    knows_task: bool,
    /// The size of a read buffer. There are two: one is filled while the other is being copied.
    buffer_bytes: usize,
    buffers: Charge,
    /// How much more it may send once it has been evicted.
    last_word_bytes: usize,
    /// Whether what it reads is thrown away.
    discards: bool,
    _place: Share,
}

impl Socket {
    pub fn new(stream: TcpStream, connection: Arc<Connection>) -> Self {
        let mut place = connection.clients.pool(Resource::Connections).budget.share();
        place.resize(1);
        Self {
            stream: Arc::new(stream.into()),
            buffer_bytes: FREE_HEAD_BYTES as usize,
            buffers: Charge::new(&connection),
            last_word_bytes: FREE_HEAD_BYTES as usize,
            discards: false,
            connection,
            is_blocked: [false; 2],
            knows_task: false,
            _place: place,
        }
    }

    pub fn connection(&self) -> &Arc<Connection> {
        &self.connection
    }

    pub fn peer(&self) -> Peer {
        Peer(Arc::downgrade(&self.stream))
    }

    /// Reads until the client stops sending. That takes no memory for bodies, so call it only when
    /// the buffers that were read into are gone.
    pub async fn discard(&mut self) -> io::Result<u64> {
        (self.discards, self.buffers) = (true, Charge::new(&self.connection));
        self.connection.admit();
        tokio::io::copy(self, &mut tokio::io::sink()).await
    }

    fn attempt(
        &mut self,
        direction: Direction,
        context: &mut Context<'_>,
        io: impl FnOnce(Pin<&mut TcpStream>, &mut Context<'_>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let connection = &self.connection;
        if !std::mem::replace(&mut self.knows_task, true) {
            connection.task.register(context.waker());
        }
        let is_leaving = connection.is_evicted() && !self.discards;
        let may_answer = matches!(direction, Direction::Out) && self.last_word_bytes > 0;
        if connection.is_cut_off() || (is_leaving && !may_answer) {
            return Poll::Ready(Err(no_room()));
        }
        let outcome = io(Pin::new(&mut *self.stream.lock()), context);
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

/// The other end of a [`Socket`].
#[derive(Clone)]
pub struct Peer(Weak<Mutex<TcpStream>>);

impl Peer {
    /// Asks the kernel, which knows of a FIN or a reset even if it lies behind bytes that are unread.
    pub fn is_connected(&self) -> bool {
        self.0.upgrade().is_some_and(|stream| {
            let stream = stream.lock();
            let mut ends = [PollFd::new(&*stream, PollFlags::RDHUP)];
            retry_on_intr(|| poll(&mut ends, Some(&Timespec::default()))) == Ok(0)
        })
    }

    /// Has TCP acknowledge the present request at once, and not with its answer. When a link heals,
    /// the peer sends the request again, and holds its FIN back until that is acknowledged.
    pub fn acknowledge(&self) {
        if let Some(stream) = self.0.upgrade() {
            socket2::SockRef::from(&*stream.lock()).set_tcp_quickack(true).ok();
        }
    }
}

fn no_room() -> io::Error {
    io::Error::other("it was closed to make room for others")
}

impl Drop for Socket {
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
        let read = self.attempt(Direction::In, context, |stream, context| {
            pin!(stream.get_mut().read_buf(&mut room)).poll(context)
        });
        let doubled_bytes = 2 * self.buffer_bytes;
        if matches!(read, Poll::Ready(Ok(bytes)) if bytes == most_bytes)
            && doubled_bytes <= BUFFER_BYTES
            && !self.discards
            && self.connection.is_admitted.load(Relaxed)
            && self.buffers.for_buffers(2 * doubled_bytes as u64)
        {
            self.buffer_bytes = doubled_bytes;
            self.connection.has_grown.store(true, Relaxed);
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
        self.stream.lock().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(context)
    }
}
