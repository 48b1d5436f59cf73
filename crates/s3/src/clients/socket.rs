//! A socket that keeps its [`Connection`]'s account, and fails once that is evicted.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::Connection;

#[derive(Clone, Copy)]
enum Direction {
    In,
    Out,
}

/// It must stay with one task. Dropping it closes the account.
pub struct Socket {
    stream: TcpStream,
    connection: Arc<Connection>,
    /// By [`Direction`]: whether the last attempt found the client not ready.
    is_blocked: [bool; 2],
    knows_task: bool,
}

impl Socket {
    pub fn new(stream: TcpStream, connection: Arc<Connection>) -> Self {
        Self { stream, connection, is_blocked: [false; 2], knows_task: false }
    }

    pub fn connection(&self) -> &Arc<Connection> {
        &self.connection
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
        if connection.is_evicted() {
            return Poll::Ready(Err(no_room()));
        }
        let outcome = io(Pin::new(&mut self.stream), context);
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
        let before = buffer.filled().len();
        let read = self.attempt(Direction::In, context, |stream, context| {
            stream.poll_read(context, buffer).map_ok(|()| buffer.filled().len() - before)
        });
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
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
