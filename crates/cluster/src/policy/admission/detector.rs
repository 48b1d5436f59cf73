//! Deciding whether a queue is overloaded, and how long it may then be.
//!
//! A queue gets long for one of two reasons. If more requests come than used to, clients are
//! asking for too much, and are soon told so. If not, the node itself has faltered, and is given
//! some seconds to make up for it.
//!
//! Waits are those of the requests that were *served*. Any number may wait for a quorum which is not
//! there, and hold nobody up.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;

/// The least length of a [`Tick`].
pub(super) const TICK: Duration = Duration::from_millis(100);

/// A queue this short is never refused, however slow: batching and seeking need some depth, and a
/// few clients that wait for their answers slow down by themselves.
const ALWAYS_ADMITTED: u64 = 256;

/// A queue this long is congested at the latency limit, and a shorter one at twice that.
const LONG_QUEUE: u64 = 1024;

/// How long a queue must be congested, and not draining, if clients ask for more than before.
const SURGE_DELAY: Duration = Duration::from_millis(500);
/// The same if they do not.
const STANDING_DELAY: Duration = Duration::from_secs(3);
/// And whether or not it is draining. Disks that answer in bursts always seem to be.
const MAX_DELAY: Duration = Duration::from_secs(5);

/// This many times the earlier demand is no longer chance.
const SURGE: f64 = 1.1;
/// A queue is draining if it has lost one part in so many within so many ticks.
const DRAINING_SHARE: u64 = 10;
const DRAINING_TICKS: usize = 5;
/// A episode is over after so many ticks in a row that are not congested.
const RELIEF_TICKS: u32 = 10;

/// A limit lasts so long after the last reason for it.
const SHED_HOLD_TIME: Duration = Duration::from_millis(500);
/// Refusals that have gone on for so long are such a reason. Those of one hiccup are not.
const STEADY_REFUSALS: Duration = Duration::from_millis(250);

/// No peer is farther away than this. A short queue that waits longer has slow disks, and if that were
/// taken for normal, a crowd that gathered slowly enough would never be refused.
const LONGEST_UNQUEUED_WAIT: Duration = Duration::from_millis(200);

/// The pace is that of about this much of the past.
const THROUGHPUT_WINDOW: Duration = Duration::from_millis(400);
const MARK_EVERY: Duration = Duration::from_secs(1);
const MARKS: usize = 4;

/// What a queue is for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Step {
    #[default]
    Inquiry,
    Commit,
}

/// What happened in one stretch of time, which lasts until an answer comes.
pub(super) struct Tick {
    pub ended: Instant,
    pub length: Duration,
    pub served: u64,
    pub refused: u64,
    /// By those that were served, in all.
    pub waited: Duration,
    pub left_waiting: u64,
}

#[derive(Default)]
pub(super) struct OverloadDetector {
    step: Step,
    /// What a request waits in a short queue: for distant peers, say. No limit can shorten that.
    unqueued_wait: Option<Duration>,
    pub served_per_second: f64,
    served: u64,
    /// How many had come, at some moments of the last few seconds.
    marks: VecDeque<(Instant, u64)>,
    episode: Option<Episode>,
    refusing_for: Duration,
}

/// A time in which the queue is congested again and again.
struct Episode {
    began: Instant,
    /// A mark from before whatever caused it, and how fast requests came up to then.
    before: (Instant, u64),
    demand_per_second: f64,
    served: u64,
    waited: Duration,
    /// At the ends of the last ticks.
    lengths: [u64; DRAINING_TICKS],
    /// Without a break.
    congested_for: Duration,
    relieved_ticks: u32,
}

impl Tick {
    /// How many were in queue on average, of those that went on to be served.
    pub fn mean_waiting(&self) -> u64 {
        self.waited.div_duration_f64(self.length) as u64
    }

    pub fn mean_wait(&self) -> Duration {
        mean(self.waited, self.served)
    }
}

impl OverloadDetector {
    pub fn new(step: Step) -> Self {
        Self { step, ..Self::default() }
    }

    /// Says for how long from now the queue is to be limited, if it is.
    pub fn note(&mut self, tick: &Tick) -> Option<Duration> {
        // Asked first, since it compares with the limit that was in force.
        let keeps_refusing = self.keeps_refusing(tick);
        self.learn(tick);
        let is_overloaded = self.follow_episode(tick);
        // The next verdict comes only with the next answers.
        (is_overloaded || keeps_refusing)
            .then(|| SHED_HOLD_TIME + tick.mean_wait().min(STANDING_DELAY))
    }

    /// How long a limited queue may be: a wait of half the latency limit, but enough to keep
    /// distant peers busy.
    pub fn concurrency_limit(&self) -> u64 {
        let wait = (self.latency_limit() / 2).max(self.unqueued_wait.unwrap_or_default() * 5 / 4);
        ((self.served_per_second * wait.as_secs_f64()) as u64).max(ALWAYS_ADMITTED)
    }

    /// That of gets, or of puts.
    fn latency_limit(&self) -> Duration {
        Duration::from_millis(match self.step {
            Step::Inquiry => 50,
            Step::Commit => 100,
        })
    }

    /// How many were in each other's way. An inquiry counts once it is served, as it may have no
    /// quorum. A commit has just heard from one, so it is work for disks even if it never ends.
    fn waiting(&self, tick: &Tick) -> u64 {
        match self.step {
            Step::Inquiry => tick.mean_waiting(),
            Step::Commit => tick.mean_waiting().max(tick.left_waiting),
        }
    }

    fn keeps_refusing(&mut self, tick: &Tick) -> bool {
        // Going by the served alone, so that requests which are stuck cannot keep a limit in force.
        let is_full = tick.refused > 0 && tick.mean_waiting() > self.concurrency_limit() / 4;
        self.refusing_for = if is_full { self.refusing_for + tick.length } else { Duration::ZERO };
        self.refusing_for > STEADY_REFUSALS
    }

    fn learn(&mut self, tick: &Tick) {
        let memory = THROUGHPUT_WINDOW.as_secs_f64();
        self.served_per_second = (self.served_per_second * memory + tick.served as f64)
            / (memory + tick.length.as_secs_f64());
        self.served += tick.served;
        if self.marks.back().is_none_or(|&(at, _)| tick.ended - at >= MARK_EVERY) {
            self.marks.drain(..usize::from(self.marks.len() == MARKS));
            self.marks.push_back((tick.ended, self.served + tick.left_waiting));
        }
        // It rises slowly, since the first answers after a stall also come from a short queue.
        if tick.mean_waiting().max(tick.left_waiting) <= ALWAYS_ADMITTED + 1 {
            let known = self.unqueued_wait.unwrap_or(self.latency_limit());
            let most = (known + known / 16 + TICK / 100).min(LONGEST_UNQUEUED_WAIT);
            self.unqueued_wait = Some(tick.mean_wait().min(most));
        }
    }

    fn slow_wait(&self) -> Duration {
        self.latency_limit().max(self.unqueued_wait.unwrap_or_default()) * 2
    }

    fn is_congested(&self, tick: &Tick) -> bool {
        let (waiting, wait, slow) = (self.waiting(tick), tick.mean_wait(), self.slow_wait());
        let is_queued = wait > self.unqueued_wait.unwrap_or_default() * 2;
        (waiting > ALWAYS_ADMITTED && wait > slow)
            || (waiting > LONG_QUEUE && wait > self.latency_limit() && is_queued)
    }

    /// Says whether the queue has been congested for too long.
    fn follow_episode(&mut self, tick: &Tick) -> bool {
        let (is_congested, slow_wait) = (self.is_congested(tick), self.slow_wait());
        // Hiccups that come often, with quick answers between them, add up to nothing.
        self.episode.take_if(|episode| {
            episode.relieved_ticks >= RELIEF_TICKS
                || (tick.ended - episode.began > MAX_DELAY && episode.mean_wait() <= slow_wait)
        });
        if is_congested && self.episode.is_none() {
            self.episode = Some(Episode::new(tick.ended, &self.marks));
        }
        let Some(episode) = &mut self.episode else { return false };
        episode.extend(tick, is_congested);

        let stands =
            episode.lengths.iter().all(|&it| it - it / DRAINING_SHARE <= tick.left_waiting);
        let come = self.served + tick.left_waiting;
        let surges = episode.congested_for >= SURGE_DELAY && episode.is_surge(tick.ended, come);
        let delay = if stands { STANDING_DELAY } else { MAX_DELAY };
        let lasts = tick.ended - episode.began >= delay && episode.mean_wait() > slow_wait;
        is_congested && (lasts || (stands && surges))
    }
}

impl Episode {
    fn new(began: Instant, marks: &VecDeque<(Instant, u64)>) -> Self {
        let (first, before) = (marks[0], marks[marks.len().saturating_sub(2)]);
        let seconds = (before.0 - first.0).max(TICK).as_secs_f64();
        Self {
            began,
            before,
            demand_per_second: before.1.saturating_sub(first.1) as f64 / seconds,
            served: 0,
            waited: Duration::ZERO,
            lengths: [0; DRAINING_TICKS],
            congested_for: Duration::ZERO,
            relieved_ticks: 0,
        }
    }

    fn extend(&mut self, tick: &Tick, is_congested: bool) {
        self.served += tick.served;
        self.waited += tick.waited;
        self.lengths.rotate_right(1);
        self.lengths[0] = tick.left_waiting;
        (self.congested_for, self.relieved_ticks) = match is_congested {
            true => (self.congested_for + TICK, 0),
            false => (Duration::ZERO, self.relieved_ticks + 1),
        };
    }

    fn mean_wait(&self) -> Duration {
        mean(self.waited, self.served)
    }

    /// Whether more have `come` by `now` than would have at the earlier demand. Those that a stall
    /// held up, here or at their clients, only make up for it.
    fn is_surge(&self, now: Instant, come: u64) -> bool {
        let expected = self.demand_per_second * (now - self.before.0).as_secs_f64();
        come.saturating_sub(self.before.1) as f64 > expected * SURGE
    }
}

fn mean(waited: Duration, served: u64) -> Duration {
    waited.div_f64(served.max(1) as f64)
}
