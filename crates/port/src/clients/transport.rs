//! A client's connection as HTTP sees it, with or without TLS.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::{RecvFlags, recv};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::rustls::ProtocolVersion;
use tokio_rustls::server::TlsStream;

use super::{Charge, Connection};

/// How a record with an alert begins: in TLS 1.3, where only its length tells, and in TLS 1.2 with
/// AES-GCM and with ChaCha20. The last byte is the length of the rest.
const ALERT_HEADERS: [[u8; 5]; 3] = [[23, 3, 3, 0, 19], [21, 3, 3, 0, 26], [21, 3, 3, 0, 18]];
const MAX_ALERT_BYTES: usize = 5 + 26;
/// The most that TLS holds of a record which has not come whole.
const MAX_RECORD_BYTES: usize = 18 << 10;

pub(super) enum Transport {
    Plain(TcpStream),
    Tls(Box<TlsStream<Counted>>),
}

pub(super) trait Io: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Io for T {}

impl Transport {
    /// Nothing older than 1.2 is spoken.
    pub fn tls_version(&self) -> Option<f64> {
        let Self::Tls(tls) = self else { return None };
        let is_1_2 = tls.get_ref().1.protocol_version() == Some(ProtocolVersion::TLSv1_2);
        Some(if is_1_2 { 1.2 } else { 1.3 })
    }

    pub fn io(&mut self) -> Pin<&mut dyn Io> {
        Pin::new(match self {
            Self::Plain(tcp) => tcp,
            Self::Tls(tls) => &mut **tls,
        })
    }

    pub fn tcp(&self) -> &TcpStream {
        match self {
            Self::Plain(tcp) => tcp,
            Self::Tls(tls) => &tls.get_ref().0.tcp,
        }
    }

    /// Whether a FIN, a reset or TLS's `close_notify` has reached this machine, even if it lies
    /// behind bytes that are unread. Some clients send no FIN until their `close_notify` is answered.
    pub fn has_hung_up(&mut self, ahead: &mut ReadAhead) -> io::Result<bool> {
        let mut ends = [PollFd::new(self.tcp(), PollFlags::RDHUP | PollFlags::IN)];
        retry_on_intr(|| poll(&mut ends, Some(&Timespec::default())))?;
        let events = ends[0].revents();
        if events.intersects(!PollFlags::IN) {
            return Ok(true);
        }
        let Self::Tls(tls) = self else { return Ok(false) };
        let (Counted { tcp, .. }, session) = tls.get_mut();
        let mut unread_bytes = if events.is_empty() { 0 } else { ioctl_fionread(&*tcp)? as usize };
        let mut has_room = false;
        while let state = session.process_new_packets().map_err(io::Error::other)?
            && !state.peer_has_closed()
        {
            if unread_bytes == 0 {
                return Ok(false);
            }
            // It holds some of a further request. To decrypt all of that takes memory, so it is done only
            // if the last record may be an alert. With no memory, that must be taken for one.
            if !session.wants_read() && unread_bytes >= MAX_ALERT_BYTES {
                let held_bytes = state.plaintext_bytes_to_read();
                if !has_room && !ends_with_alert(tcp, unread_bytes)? {
                    return Ok(false);
                }
                has_room = has_room || ahead.reserve(held_bytes + MAX_RECORD_BYTES + unread_bytes);
                if !has_room {
                    break;
                }
                io::copy(&mut session.reader().take(held_bytes as u64), &mut ahead.bytes)?;
            }
            // Not through tokio, which may not have heard of these bytes yet.
            match session.read_tls(&mut &*SockRef::from(&*tcp))? {
                0 => break,
                bytes => unread_bytes = unread_bytes.saturating_sub(bytes),
            }
        }
        Ok(true)
    }
}

/// What has been decrypted to look behind it, and HTTP has yet to read.
pub(super) struct ReadAhead {
    bytes: VecDeque<u8>,
    charge: Charge,
}

impl ReadAhead {
    pub fn new(connection: &Arc<Connection>) -> Self {
        Self { bytes: VecDeque::new(), charge: Charge::new(connection) }
    }

    fn reserve(&mut self, bytes: usize) -> bool {
        let has_room = self.charge.for_buffers((self.bytes.len() + bytes) as u64);
        has_room.then(|| self.bytes.reserve_exact(bytes)).is_some()
    }

    /// Says how many bytes it has moved, unless it has none.
    pub fn move_to(&mut self, buffer: &mut impl BufMut) -> Option<usize> {
        let count = self.bytes.len().min(buffer.remaining_mut());
        let moved = (!self.bytes.is_empty()).then(|| buffer.put(Buf::take(&mut self.bytes, count)));
        if self.bytes.is_empty() && self.bytes.capacity() > 0 {
            *self = Self::new(self.charge.connection());
        }
        moved.map(|()| count)
    }
}

fn ends_with_alert(tcp: &TcpStream, unread_bytes: usize) -> io::Result<bool> {
    let mut unread = vec![0; unread_bytes];
    let (length, _) = recv(tcp, &mut unread[..], RecvFlags::PEEK)?;
    Ok(ALERT_HEADERS.iter().any(|header| {
        let end = length.checked_sub(header[4].into());
        end.is_some_and(|end| unread[..end].ends_with(header))
    }))
}

/// What lies beneath TLS. It counts, so that a long handshake can be charged like a long head.
pub(super) struct Counted {
    pub tcp: TcpStream,
    pub received_bytes: usize,
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.tcp).poll_read(context, buffer))?;
        self.received_bytes += buffer.filled().len() - before;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Counted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
