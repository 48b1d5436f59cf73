//! One end of a connection: frames over TLS over TCP.
//!
//! This drives rustls itself and not through an `AsyncRead` adapter, which would read the socket
//! one record at a time or need a large buffer for every connection.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::frame::{Decoder, Encoder, Frame};

/// The most that is encrypted, written or read in one turn.
const TURN_BYTES: usize = 256 << 10;

/// The kernel gives up on bytes that the peer has not taken by then. It is what frees a server of a
/// client that vanished or stopped reading.
const STUCK_WRITE: Duration = Duration::from_secs(30);

thread_local! {
    /// Emptied within each turn, so all the connections of a thread can share it.
    static CIPHERTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; TURN_BYTES]);
}

pub(crate) struct Link {
    socket: TcpStream,
    tls: rustls::Connection,
    encoder: Encoder,
    decoder: Decoder,
}

impl Link {
    pub(crate) fn new(socket: TcpStream, tls: impl Into<rustls::Connection>) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(STUCK_WRITE))?;
        let mut tls = tls.into();
        tls.set_buffer_limit(Some(TURN_BYTES));
        Ok(Self { socket, tls, encoder: Encoder::default(), decoder: Decoder::default() })
    }

    /// Queues a frame for [`exchange`](Self::exchange) to send.
    pub(crate) fn push(&mut self, frame: Frame) {
        self.encoder.push(frame);
    }

    pub(crate) fn backlog_bytes(&self) -> usize {
        self.encoder.backlog_bytes()
    }

    pub(crate) fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    /// Sends the backlog until some bytes arrive, and appends to `frames` any that they complete.
    /// Reads nothing while the backlog is above `max_backlog_bytes`. Safe to cancel.
    pub(crate) async fn exchange(
        &mut self,
        frames: &mut Vec<Frame>,
        max_backlog_bytes: usize,
    ) -> io::Result<()> {
        poll_fn(|cx| {
            if self.poll_send(cx)?.is_ready() && self.can_encrypt() {
                // The rest waits for another turn, so that sending cannot starve receiving.
                cx.waker().wake_by_ref();
            }
            if self.backlog_bytes() > max_backlog_bytes {
                return Poll::Pending;
            }
            self.poll_receive(cx, frames)
        })
        .await
    }

    fn can_encrypt(&self) -> bool {
        self.backlog_bytes() > 0 && !self.is_handshaking()
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.can_encrypt() && !self.tls.wants_write() {
            self.encoder.drain(|slices| self.tls.writer().write_vectored(slices))?;
        }
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut SocketWriter { socket: &mut self.socket, cx }) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Poll::Pending,
                written => written?,
            };
        }
        Poll::Ready(Ok(()))
    }

    fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        frames: &mut Vec<Frame>,
    ) -> Poll<io::Result<()>> {
        CIPHERTEXT.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer))?;
            let result = self.decrypt(buffer.filled(), frames);
            if result.is_err() {
                // An alert may be waiting that tells the peer why it is being turned away.
                let _ = self.poll_send(cx);
            }
            Poll::Ready(result)
        })
    }

    fn decrypt(&mut self, mut ciphertext: &[u8], frames: &mut Vec<Frame>) -> io::Result<()> {
        loop {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the peer"));
            }
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            let mut unread = state.plaintext_bytes_to_read();
            let mut reader = self.tls.reader();
            while unread > 0 {
                let plaintext = reader.fill_buf()?;
                let length = plaintext.len();
                self.decoder.feed(plaintext, frames)?;
                reader.consume(length);
                unread -= length;
            }
            if ciphertext.is_empty() {
                return Ok(());
            }
        }
    }
}

/// Lets rustls, which expects blocking I/O, write to the socket from within a poll.
struct SocketWriter<'a, 'b> {
    socket: &'a mut TcpStream,
    cx: &'a mut Context<'b>,
}

impl Write for SocketWriter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match Pin::new(&mut *self.socket).poll_write_vectored(self.cx, slices) {
            Poll::Ready(result) => result,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
