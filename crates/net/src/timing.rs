//! How long connections wait, and the timer that each of them runs.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep};

/// A server that owes replies speaks in every beat, so this many silent ones mean trouble.
pub(crate) const SILENT_BEATS: u32 = 8;

/// How long connections wait. Every node of a cluster should use the same values.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// A peer that owes a reply or a handshake, and sends nothing for this long, is down.
    pub silence: Duration,
    /// A connection that carries no call for this long is closed.
    pub idle: Duration,
    /// The longest pause between two dials of a peer that is down.
    pub max_backoff: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            silence: Duration::from_secs(2),
            idle: Duration::from_secs(60),
            max_backoff: Duration::from_millis(200),
        }
    }
}

/// Beats while a connection is in use, and otherwise sleeps until it is time to close it.
///
/// Silence is counted in beats and not read off the clock, so that a process that was itself
/// paused does not blame its peers when it wakes.
pub(crate) struct Pulse {
    timer: Pin<Box<Sleep>>,
    beat: Duration,
    idle: Duration,
    /// Whether the timer is set for a beat.
    is_stirred: bool,
}

pub(crate) enum Tick {
    Beat,
    Idle,
}

impl Pulse {
    pub(crate) fn new(timing: Timing) -> Self {
        let beat = timing.silence / SILENT_BEATS;
        let timer = Box::pin(tokio::time::sleep(timing.idle));
        Self { timer, beat, idle: timing.idle, is_stirred: false }
    }

    /// Notes that the connection is in use, which earns it one more beat.
    pub(crate) fn stir(&mut self) {
        if !std::mem::replace(&mut self.is_stirred, true) {
            self.wake_after(self.beat);
        }
    }

    pub(crate) async fn tick(&mut self) -> Tick {
        poll_fn(|cx| self.poll_tick(cx)).await
    }

    pub(crate) fn poll_tick(&mut self, cx: &mut Context<'_>) -> Poll<Tick> {
        ready!(self.timer.as_mut().poll(cx));
        if !std::mem::take(&mut self.is_stirred) {
            return Poll::Ready(Tick::Idle);
        }
        self.wake_after(self.idle);
        Poll::Ready(Tick::Beat)
    }

    fn wake_after(&mut self, pause: Duration) {
        self.timer.as_mut().reset(Instant::now() + pause);
    }
}
