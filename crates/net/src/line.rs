//! The calling end of one connection: the calls that have gone into it, and their replies.

use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::frame::{CallId, Frame, Kind, violation};
use crate::link::Link;
use crate::timing::{Pulse, SILENT_BEATS, Tick};
use crate::{Message, Timing};

/// Where a call's outcome goes. It holds the call's share of the window even when the caller has
/// given up, because the server is still at work.
pub(crate) struct Waiter {
    pub(crate) outcome: oneshot::Sender<Result<Message, CallError>>,
    pub(crate) _window: OwnedSemaphorePermit,
}

impl Waiter {
    pub(crate) fn finish(self, outcome: Result<Message, CallError>) {
        let _ = self.outcome.send(outcome);
    }
}

pub(crate) struct Line {
    link: Link,
    pulse: Pulse,
    sent: FxHashMap<CallId, Waiter>,
    last_call: CallId,
    frames: Vec<Frame>,
    silent_beats: u32,
    has_ended: bool,
}

impl Line {
    pub(crate) fn new(link: Link, timing: Timing) -> Self {
        let (sent, last_call, frames, silent_beats, has_ended) = Default::default();
        Self { link, pulse: Pulse::new(timing), sent, last_call, frames, silent_beats, has_ended }
    }

    pub(crate) fn unanswered_calls(&self) -> usize {
        self.sent.len()
    }

    /// Whether a call would go out at once.
    pub(crate) fn is_clear(&self) -> bool {
        !self.has_ended && self.link.has_sent_all()
    }

    /// Queues a call for [`poll_step`](Self::poll_step) or [`try_send`](Self::try_send).
    pub(crate) fn push(&mut self, message: Message, waiter: Waiter) {
        self.last_call.0 += 1;
        self.sent.insert(self.last_call, waiter);
        self.link.push(Frame { kind: Kind::Request, call: self.last_call, message });
        self.pulse.stir();
    }

    /// See [`Link::try_send`].
    pub(crate) fn try_send(&mut self) -> bool {
        self.link.try_send()
    }

    /// Sends until a beat or some replies have come. Breaks when the connection is idle or has failed.
    pub(crate) fn poll_step(&mut self, cx: &mut Context<'_>) -> Poll<ControlFlow<io::Result<()>>> {
        let ended = match self.pulse.poll_tick(cx) {
            Poll::Ready(Tick::Idle) => Some(Ok(())),
            Poll::Ready(Tick::Beat) if self.sent.is_empty() => None,
            Poll::Ready(Tick::Beat) if self.silent_beats == SILENT_BEATS => Some(Err(silence())),
            Poll::Ready(Tick::Beat) => {
                self.silent_beats += 1;
                self.pulse.stir();
                None
            }
            Poll::Pending => {
                let result = ready!(self.link.poll_exchange(cx, &mut self.frames, usize::MAX));
                self.silent_beats = 0;
                let mut frames = self.frames.drain(..);
                let delivered = frames.try_for_each(|frame| deliver(frame, &mut self.sent));
                delivered.and(result).err().map(Err)
            }
        };
        self.has_ended = ended.is_some();
        Poll::Ready(ended.map_or(ControlFlow::Continue(()), ControlFlow::Break))
    }

    pub(crate) fn take_unanswered(&mut self) -> impl Iterator<Item = Waiter> + use<> {
        std::mem::take(&mut self.sent).into_values()
    }
}

pub(crate) fn silence() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "it is silent")
}

fn deliver(frame: Frame, sent: &mut FxHashMap<CallId, Waiter>) -> io::Result<()> {
    let outcome = match frame.kind {
        Kind::Reply => Ok(frame.message),
        Kind::Unanswered => Err(CallError::Unanswered),
        Kind::Heartbeat => return Ok(()),
        Kind::Request => return Err(violation("a request to a client")),
    };
    sent.remove(&frame.call).ok_or_else(|| violation("a reply to no call"))?.finish(outcome);
    Ok(())
}

/// Why a call has no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request was not sent.
    #[error("cannot reach {0}")]
    Unreachable(Arc<str>),
    /// The request may or may not have been handled.
    #[error("lost the connection to {0}")]
    Broken(Arc<str>),
    /// The handler gave no reply, or its reply was too large to send.
    #[error("the peer took the call and did not answer it")]
    Unanswered,
    /// The request has too many bytes or pieces, and was not sent.
    #[error("the request is too large for one message")]
    TooLarge,
}
