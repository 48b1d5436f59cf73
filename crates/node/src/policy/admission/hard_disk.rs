//! Shedding load at a hard disk, which is overloaded long before a node's queues are.
//!
//! A few dozen large requests are seconds of its work. Once they time out, their work is done in vain
//! and then asked for again, which keeps the overload going. So a disk whose waits near the timeout
//! begins only as much as keeps it busy, and finishes all that it has begun.
//!
//! Long uploads take turns by the window, so each further one slows all the others. By the time that
//! shows, they have all been begun. So their number is bounded at all times.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;

use crate::policy::tuning::{
    BACKLOG_PATIENCE, DISK_SHED_TIME, FIRST_READ_DEPTH, FIRST_READ_PATIENCE, GIVE_WAY_DEPTH,
    LARGE_DEPTH, LARGE_PATIENCE, MOST_FIRST_READS, MOST_STREAMS, PILED_WRITES, PROMISE_TIME,
    RELAPSE_HASTE, RELAPSE_TIME, SHED_BACKLOG_PERCENT, STALL_PATIENCE,
};
use crate::{Config, Instant};

/// What a client's call has a disk do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Work {
    /// The read that a get's first byte waits for.
    FirstRead,
    /// That of a later window.
    LaterRead,
    /// A window of a large put.
    Write,
}

/// The work that clients wait for at one hard disk.
pub struct DiskLoad {
    timeout: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By [`Work`].
    queued: [u64; 3],
    /// How many of the writes are of streamed bodies.
    streams: u64,
    /// When each put was admitted that has not come yet, and may be one of those.
    promised: VecDeque<Instant>,
    /// Since when every put has found the log's flash nearly full, and when the last one did.
    flash_full: Option<(Instant, Instant)>,
    /// When one was last refused for that.
    spared_flash_at: Option<Instant>,
    /// When it last finished something, and when that last ended a stall.
    finished_at: Instant,
    resumed_at: Instant,
    sheds_until: Option<Instant>,
}

/// Counts toward a [`DiskLoad`] until it is dropped.
pub struct Queued<'a> {
    load: &'a DiskLoad,
    work: Work,
    count: u64,
    is_stream: bool,
    since: Instant,
}

impl DiskLoad {
    /// That of an idle disk.
    pub fn new(config: &Config) -> Self {
        Self { timeout: config.quorum_timeout, state: Mutex::default() }
    }

    /// Counts so many pieces of `work` as queued, until the answer is dropped.
    pub fn enter(&self, work: Work, count: u64, now: Instant) -> Queued<'_> {
        self.state.lock().queued[work as usize] += count;
        Queued { load: self, work, count, is_stream: false, since: now }
    }

    /// Whether to refuse a large put, as the log is about to leave the flash. Its commits would then
    /// take the time that was to empty it.
    pub fn spares_flash(&self, backlog_percent: u8, now: Instant) -> bool {
        let mut state = self.state.lock();
        let Some(since) = state.note_backlog(backlog_percent, now) else { return false };
        let has_refused = state.spared_flash_at.is_some_and(|at| now < at + RELAPSE_TIME);
        let refuses = has_refused || now >= since + BACKLOG_PATIENCE;
        if refuses {
            state.spared_flash_at = Some(now);
        }
        refuses
    }

    /// Any write shows for how long the flash has been full, and not only a put that asks first.
    pub fn note_backlog(&self, backlog_percent: u8, now: Instant) {
        self.state.lock().note_backlog(backlog_percent, now);
    }

    /// A put that it may have admitted has come.
    pub fn note_arrival(&self) {
        self.state.lock().promised.pop_front();
    }

    /// Whether to begin a request that will bring such `work`. `gc_lags` is asked only in an overload.
    pub fn admits(&self, work: Work, now: Instant, gc_lags: impl FnOnce() -> bool) -> bool {
        let mut state = self.state.lock();
        if work == Work::FirstRead && state.queued[work as usize] >= MOST_FIRST_READS {
            return false;
        }
        let refuses =
            state.sheds_until.is_some_and(|until| now < until) && !state.has_room(work, gc_lags);
        if refuses {
            state.sheds_until = Some(now + DISK_SHED_TIME);
        }
        !refuses && (work != Work::Write || state.promise(now))
    }
}

impl State {
    /// Since when the flash has been nearly full, if it is.
    fn note_backlog(&mut self, backlog_percent: u8, now: Instant) -> Option<Instant> {
        let full = self.flash_full.take().filter(|&(_, last)| now < last + BACKLOG_PATIENCE);
        let since = full.map_or(now, |(since, _)| since);
        self.flash_full = (backlog_percent >= SHED_BACKLOG_PERCENT).then_some((since, now));
        self.flash_full.map(|_| since)
    }

    /// Keeps a place for a put, if there is one.
    fn promise(&mut self, now: Instant) -> bool {
        while self.promised.pop_front_if(|since| *since + PROMISE_TIME <= now).is_some() {}
        let has_place = self.streams + (self.promised.len() as u64) < MOST_STREAMS;
        self.promised.extend(has_place.then_some(now));
        has_place
    }

    fn is_full(&self, work: Work) -> bool {
        let depth = if work == Work::FirstRead { FIRST_READ_DEPTH } else { LARGE_DEPTH };
        self.queued[work as usize] >= depth
    }

    /// Large requests give way to first reads, and puts to garbage collection too. First reads give way
    /// to a pile of puts that would otherwise time out. But one of each kind at a time always gets in.
    fn has_room(&self, work: Work, gc_lags: impl FnOnce() -> bool) -> bool {
        let [first_reads, _, writes] = self.queued;
        let gives_way = || match work {
            Work::FirstRead => writes >= PILED_WRITES,
            Work::LaterRead => first_reads >= GIVE_WAY_DEPTH,
            Work::Write => first_reads >= GIVE_WAY_DEPTH || gc_lags(),
        };
        self.queued[work as usize] == 0 || !(self.is_full(work) || gives_way())
    }
}

impl Queued<'_> {
    /// Has it count as a streamed body too.
    pub fn of_stream(mut self) -> Self {
        self.load.state.lock().streams += u64::from(!std::mem::replace(&mut self.is_stream, true));
        self
    }

    /// Only a wait behind other work tells of an overload, and not one through a stall.
    pub fn finish(self, now: Instant) {
        let (timeout, mut state) = (self.load.timeout, self.load.state.lock());
        let quiet_since = std::mem::replace(&mut state.finished_at, now).max(self.since);
        if now - quiet_since > timeout.mul_f64(STALL_PATIENCE) {
            state.resumed_at = now;
        }
        let share = if self.work == Work::FirstRead { FIRST_READ_PATIENCE } else { LARGE_PATIENCE };
        let has_shed = state.sheds_until.is_some_and(|until| now < until + RELAPSE_TIME);
        let patience = timeout.mul_f64(share) / if has_shed { RELAPSE_HASTE } else { 1 };
        if now - self.since.max(state.resumed_at) > patience && state.is_full(self.work) {
            state.sheds_until = Some(now + DISK_SHED_TIME);
        }
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        let mut state = self.load.state.lock();
        state.queued[self.work as usize] -= self.count;
        state.streams -= u64::from(self.is_stream);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    /// Runs a disk that finishes one piece of `work` in each 10 ms in which it `works`, for 40 s.
    /// Gives how many it finished, the longest wait, and when it refused.
    fn serve(
        work: Work,
        arrivals: impl Fn(u64) -> u32,
        works: impl Fn(u64) -> bool,
    ) -> (u32, Duration, Vec<u64>) {
        let load = DiskLoad::new(&Config::default());
        let mut queue = VecDeque::new();
        let (mut finished, mut longest, mut refusals) = (0, Duration::ZERO, Vec::new());
        for ms in (0..40_000).step_by(10) {
            for _ in 0..arrivals(ms) {
                match load.admits(work, at(ms), || false) {
                    true => queue.push_back(load.enter(work, 1, at(ms))),
                    false => refusals.push(ms),
                }
                load.note_arrival();
            }
            if let Some(oldest) = queue.pop_front_if(|_| works(ms)) {
                (finished, longest) = (finished + 1, longest.max(at(ms) - oldest.since));
                oldest.finish(at(ms));
            }
        }
        (finished, longest, refusals)
    }

    #[test]
    fn a_surge_is_shed_before_anything_times_out_and_only_while_it_lasts() {
        for work in [Work::FirstRead, Work::LaterRead, Work::Write] {
            let half_more = |ms| u32::from(ms < 30_000) + u32::from(ms % 20 == 0);
            let (finished, longest, refusals) = serve(work, half_more, |_| true);
            assert!(finished >= 3500 && longest < Config::default().quorum_timeout, "{longest:?}");
            assert!((29_900..=30_000).contains(refusals.last().unwrap()));
        }
    }

    #[test]
    fn no_first_read_times_out_in_a_surge_of_four_times_what_the_disk_can_do() {
        let (finished, longest, _) = serve(Work::FirstRead, |_| 4, |_| true);
        assert!(finished == 4000 && longest < Config::default().quorum_timeout, "{longest:?}");
    }

    #[test]
    fn neither_a_burst_nor_a_stall_is_shed() {
        assert_eq!(serve(Work::Write, |ms| if ms == 0 { 250 } else { 1 }, |_| true).2, [0_u64; 0]);
        let stalls = |ms| !(1000..4000).contains(&ms);
        assert_eq!(serve(Work::FirstRead, |ms| (ms % 40 == 0).into(), stalls).2, [0_u64; 0]);
    }

    #[test]
    fn streams_are_bounded_before_any_has_waited_and_a_put_that_never_comes_loses_its_place() {
        let load = DiskLoad::new(&Config::default());
        let admitted = |now| (0..500).filter(|_| load.admits(Work::Write, now, || false)).count();
        assert_eq!(admitted(at(0)), MOST_STREAMS as usize);
        let arrive = |_| {
            load.note_arrival();
            load.enter(Work::Write, 1, at(1)).of_stream()
        };
        let mut streams = Vec::from_iter((10..MOST_STREAMS).map(arrive));
        assert_eq!([admitted(at(1)), admitted(at(1) + PROMISE_TIME)], [0, 10]);
        assert!(load.admits(Work::FirstRead, at(1) + PROMISE_TIME, || false));
        streams.pop();
        assert_eq!(admitted(at(1) + PROMISE_TIME), 1);
    }

    #[test]
    fn puts_are_refused_once_the_flash_has_stayed_nearly_full_and_then_whenever_it_is() {
        let load = DiskLoad::new(&Config::default());
        let refusals = |from_s: u64, backlogs: &[u8]| {
            let ask = |(s, &backlog)| load.spares_flash(backlog, at(s * 1000));
            Vec::from_iter((from_s..).zip(backlogs).map(ask).map(u8::from))
        };
        assert_eq!(refusals(0, &[90, 90, 50, 90, 90, 90, 50, 90]), [0, 0, 0, 0, 0, 1, 0, 1]);
        assert_eq!(refusals(60, &[90, 90, 90]), [0, 0, 1]);
    }

    #[test]
    fn large_requests_give_way_to_first_reads_but_one_at_a_time_gets_in() {
        let state = |large| State { queued: [GIVE_WAY_DEPTH, large, large], ..State::default() };
        for work in [Work::LaterRead, Work::Write] {
            assert!(state(0).has_room(work, || true) && !state(1).has_room(work, || false));
        }
        assert!(state(1).has_room(Work::FirstRead, || true));
    }

    #[test]
    fn first_reads_give_way_to_the_puts_that_piled_up_before_shedding_began() {
        let state = |writes| State { queued: [1, 0, writes], ..State::default() };
        assert!(state(LARGE_DEPTH).has_room(Work::FirstRead, || false));
        assert!(!state(PILED_WRITES).has_room(Work::FirstRead, || false));
    }

    #[test]
    fn large_puts_give_way_to_garbage_collection_that_lags() {
        let state = State { queued: [0, 1, 1], ..State::default() };
        assert!(state.has_room(Work::Write, || false) && !state.has_room(Work::Write, || true));
        assert!(state.has_room(Work::LaterRead, || true));
    }
}
