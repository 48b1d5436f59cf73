//! The calls that are out on one connection, as its calling end sees them.

use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::task::{Context, Poll, ready};

use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::frame::{CallId, Frame, Kind, violation};
use crate::link::Link;
use crate::timing::{Pulse, SILENT_BEATS, Tick};
use crate::{CallError, Message, Timing};

/// With so many calls out, the next is likely to have company if it waits for other tasks to run.
const BUSY_CALLS: usize = 4;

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

pub(crate) fn silence() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "it is silent")
}

pub(crate) struct Conversation {
    link: Link,
    pulse: Pulse,
    silent_beats: u32,
    last_call: CallId,
    sent: FxHashMap<CallId, Waiter>,
    /// Empty between turns, and kept for its room.
    frames: Vec<Frame>,
}

impl Conversation {
    pub(crate) fn new(link: Link, timing: Timing) -> Self {
        Self {
            link,
            pulse: Pulse::new(timing),
            silent_beats: 0,
            last_call: CallId::default(),
            sent: FxHashMap::default(),
            frames: Vec::new(),
        }
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.sent.len() >= BUSY_CALLS || self.link.backlog_bytes() > 0
    }

    /// Queues a request for the next turn or [`flush`](Self::flush).
    pub(crate) fn push(&mut self, message: Message, waiter: Waiter) {
        self.last_call.0 += 1;
        self.sent.insert(self.last_call, waiter);
        self.link.push(Frame { kind: Kind::Request, call: self.last_call, message });
        self.pulse.stir();
    }

    /// Writes what is queued, and says whether nothing is left for a turn to do.
    pub(crate) fn flush(&mut self) -> bool {
        self.link.flush()
    }

    /// Sends requests and hands out some replies. Breaks when the connection is idle or has failed.
    pub(crate) fn poll_turn(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<ControlFlow<()>>> {
        while let Poll::Ready(tick) = self.pulse.poll_tick(cx) {
            match tick {
                Tick::Idle => return Poll::Ready(Ok(ControlFlow::Break(()))),
                Tick::Beat if self.sent.is_empty() => {}
                Tick::Beat if self.silent_beats == SILENT_BEATS => {
                    return Poll::Ready(Err(silence()));
                }
                Tick::Beat => {
                    self.silent_beats += 1;
                    self.pulse.stir();
                }
            }
        }
        let result = ready!(self.link.poll_exchange(cx, &mut self.frames, usize::MAX));
        self.silent_beats = 0;
        self.frames.drain(..).try_for_each(|frame| deliver(frame, &mut self.sent))?;
        Poll::Ready(result.map(ControlFlow::Continue))
    }

    /// Ends the calls that are still out.
    pub(crate) fn fail(self, error: &CallError) {
        self.sent.into_values().for_each(|waiter| waiter.finish(Err(error.clone())));
    }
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
