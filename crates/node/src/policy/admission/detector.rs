//! Deciding whether a queue is overloaded, and how long it may then be.
//!
//! A queue gets long for one of two reasons. If more requests arrive than used to, clients are
//! asking for too much, and are soon told so. If not, the node itself has slowed down, and is given
//! some seconds to make up for it.
//!
//! Waits are those of the requests that were *served*. Any number may wait for a quorum which is not
//! there, and hold nobody up.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;
use crate::policy::tuning::{
    DEMAND_SECONDS, DRAINING_SHARE, DRAINING_TICKS, LONG_QUEUE, MAX_BASE_WAIT, MAX_DELAY,
    MIN_LIMIT, RELIEF_TICKS, SHED_HOLD_TIME, STANDING_DELAY, STEADY_REFUSALS, SURGE_DELAY,
    SURGE_FACTOR, THROUGHPUT_WINDOW, TICK,
};

/// What a queue is for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Read,
    Commit,
}

/// What happened in one stretch of time, which lasts until an answer comes.
pub struct Tick {
    pub ended: Instant,
    pub length: Duration,
    pub served: u64,
    pub refused: u64,
    /// By those that were served, in all.
    pub waited: Duration,
    pub left_waiting: u64,
}

#[derive(Default)]
pub struct OverloadDetector {
    phase: Phase,
    latency_limit: Duration,
    /// What a request waits in a short queue: for distant peers, say. No limit can shorten that.
    base_wait: Option<Duration>,
    pub served_per_second: f64,
    served: u64,
    /// How many had arrived, at some moments of the last few seconds.
    arrivals: VecDeque<(Instant, u64)>,
    episode: Option<Episode>,
    refusing_for: Duration,
}

/// A period in which the queue is congested again and again.
struct Episode {
    began: Instant,
    /// A moment before whatever caused it, and how many requests had arrived by then.
    before: (Instant, u64),
    /// Up to that moment.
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
    /// How many were waiting on average, of those that went on to be served.
    pub fn mean_waiting(&self) -> u64 {
        self.waited.div_duration_f64(self.length) as u64
    }

    pub fn mean_wait(&self) -> Duration {
        mean(self.waited, self.served)
    }
}

impl OverloadDetector {
    pub fn new(phase: Phase, latency_limit: Duration) -> Self {
        Self { phase, latency_limit, ..Self::default() }
    }

    /// Says for how long from now the queue is to shed load, if it is.
    pub fn note(&mut self, tick: &Tick) -> Option<Duration> {
        // Asked first, since it compares with the limit that was in force.
        let keeps_refusing = self.keeps_refusing(tick);
        self.learn(tick);
        let is_overloaded = self.follow_episode(tick);
        // The next assessment comes only with the next answers.
        (is_overloaded || keeps_refusing)
            .then(|| SHED_HOLD_TIME + tick.mean_wait().min(STANDING_DELAY))
    }

    /// How long the queue may be while it sheds: a wait of half the latency limit, but enough to keep
    /// distant peers busy.
    pub fn concurrency_limit(&self) -> u64 {
        let wait = (self.latency_limit / 2).max(self.base_wait.unwrap_or_default() * 5 / 4);
        ((self.served_per_second * wait.as_secs_f64()) as u64).max(MIN_LIMIT)
    }

    /// How many were in each other's way. A read counts once it is served, as it may have no
    /// quorum. A commit has just heard from one, so it is work for disks even if it never ends.
    fn waiting(&self, tick: &Tick) -> u64 {
        match self.phase {
            Phase::Read => tick.mean_waiting(),
            Phase::Commit => tick.mean_waiting().max(tick.left_waiting),
        }
    }

    fn keeps_refusing(&mut self, tick: &Tick) -> bool {
        // Going by the served, so that requests which are stuck cannot keep a limit in force.
        let is_full = tick.refused > 0 && tick.mean_waiting() > self.concurrency_limit() / 4;
        self.refusing_for = if is_full { self.refusing_for + tick.length } else { Duration::ZERO };
        self.refusing_for > STEADY_REFUSALS
    }

    fn learn(&mut self, tick: &Tick) {
        let memory = THROUGHPUT_WINDOW.as_secs_f64();
        self.served_per_second = (self.served_per_second * memory + tick.served as f64)
            / (memory + tick.length.as_secs_f64());
        self.served += tick.served;
        if self.arrivals.back().is_none_or(|&(at, _)| tick.ended - at >= Duration::from_secs(1)) {
            self.arrivals.drain(..usize::from(self.arrivals.len() == DEMAND_SECONDS));
            self.arrivals.push_back((tick.ended, self.served + tick.left_waiting));
        }
        // It rises slowly, since the first answers after a stall also arrived from a short queue.
        if tick.mean_waiting().max(tick.left_waiting) <= MIN_LIMIT + 1 {
            let known = self.base_wait.unwrap_or(self.latency_limit);
            let most = (known + known / 16 + TICK / 100).min(MAX_BASE_WAIT);
            self.base_wait = Some(tick.mean_wait().min(most));
        }
    }

    fn slow_wait(&self) -> Duration {
        self.latency_limit.max(self.base_wait.unwrap_or_default()) * 2
    }

    fn is_congested(&self, tick: &Tick) -> bool {
        let (waiting, wait, slow) = (self.waiting(tick), tick.mean_wait(), self.slow_wait());
        let is_queued = wait > self.base_wait.unwrap_or_default() * 2;
        (waiting > MIN_LIMIT && wait > slow)
            || (waiting > LONG_QUEUE && wait > self.latency_limit && is_queued)
    }

    /// Says whether the queue has been congested for too long.
    fn follow_episode(&mut self, tick: &Tick) -> bool {
        let (is_congested, slow_wait) = (self.is_congested(tick), self.slow_wait());
        // Short stalls that come often, with quick answers between them, add up to nothing.
        self.episode.take_if(|episode| {
            episode.relieved_ticks >= RELIEF_TICKS
                || (tick.ended - episode.began > MAX_DELAY && episode.mean_wait() <= slow_wait)
        });
        if is_congested && self.episode.is_none() {
            self.episode = Some(Episode::new(tick.ended, &self.arrivals));
        }
        let Some(episode) = &mut self.episode else { return false };
        episode.extend(tick, is_congested);

        let stands =
            episode.lengths.iter().all(|&it| it - it / DRAINING_SHARE <= tick.left_waiting);
        let arrived = self.served + tick.left_waiting;
        let surges = episode.congested_for >= SURGE_DELAY && episode.is_surge(tick.ended, arrived);
        let delay = if stands { STANDING_DELAY } else { MAX_DELAY };
        let lasts = tick.ended - episode.began >= delay && episode.mean_wait() > slow_wait;
        is_congested && (lasts || (stands && surges))
    }
}

impl Episode {
    fn new(began: Instant, arrivals: &VecDeque<(Instant, u64)>) -> Self {
        let (first, before) = (arrivals[0], arrivals[arrivals.len().saturating_sub(2)]);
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

    /// Whether more have `arrived` by `now` than would have at the earlier demand. Those that a stall
    /// held up, here or at their clients, only make up for it.
    fn is_surge(&self, now: Instant, arrived: u64) -> bool {
        let expected = self.demand_per_second * (now - self.before.0).as_secs_f64();
        arrived.saturating_sub(self.before.1) as f64 > expected * SURGE_FACTOR
    }
}

fn mean(waited: Duration, served: u64) -> Duration {
    waited.div_f64(served.max(1) as f64)
}
