//! Which long run goes next, and when.
//!
//! A drive that has nothing else gets the run that is nearest to its head, or one that has waited
//! much longer. The rest of a large get follows its first window with no seek at all, so the head
//! *lingers* there until that is asked for, and first reads wait a little for it.
//!
//! Only a class that is *starving* goes beside first reads, which it may overtake, or makes a commit
//! late.
//!
//! Copies and scrub can wait for hours, and garbage collection cannot. So while that is behind, they
//! get only the time that nothing else wants, and a run now and then so that they end.

use std::time::Duration;

use cairn_disk::Activity;

use super::Elevator;
use super::queue::{Class, Queue, Waiting};
use crate::tuning::{
    AGE_BONUS, AWAITED_GAP, BACKGROUND_BYTES, BACKGROUND_DEADLINE, BACKGROUND_RUNS, BODY_DEADLINE,
    BULK_DEADLINE, CANDIDATES, COPY_AGEING, COPY_HANDICAP, FIRST_READ_WAIT, FOLLOWING_BONUS,
    FOLLOWING_BYTES, GATHER_BYTES, GATHER_HANDICAP, GC_DEADLINE, HANDICAP, LATE_PERCENT,
    LAZY_DEADLINE, LEAST_BODY_GAP, NO_ROOM_URGENCY, ROOM_URGENCY, SCRUB_DEADLINE, SCRUB_HANDICAP,
    STARVING_AFTER, YIELDING_GAP,
};

/// The classes of long runs, how long each may be passed over, and what is added to its seeks.
const CLASSES: [(Class, Duration, Duration); 8] = [
    (Class::Body, BODY_DEADLINE, Duration::ZERO),
    (Class::Bulk, BULK_DEADLINE, Duration::ZERO),
    (Class::Background, BACKGROUND_DEADLINE, COPY_HANDICAP),
    (Class::Index, BACKGROUND_DEADLINE, HANDICAP),
    (Class::Gc, GC_DEADLINE, HANDICAP),
    (Class::Scrub, SCRUB_DEADLINE, SCRUB_HANDICAP),
    (Class::Lazy, LAZY_DEADLINE, HANDICAP),
    (Class::Intake, BACKGROUND_DEADLINE, COPY_HANDICAP),
];

/// A long run that could go next.
#[derive(Clone, Copy)]
pub struct Choice {
    pub class: Class,
    /// The place in that queue of the request that it begins with.
    pub lead: usize,
    /// It is more of the get that the head has just read.
    continues: bool,
}

impl Choice {
    fn oldest(class: Class) -> Self {
        Self { class, lead: 0, continues: false }
    }
}

/// A class that is past its deadline.
#[derive(Clone, Copy)]
pub struct Overdue {
    is_starving: bool,
    late_by: Duration,
    class: Class,
}

impl Elevator {
    /// The run that could go now, if it were not for commits.
    pub(super) fn next_long_run(&self) -> Option<Choice> {
        if self.drive.has_long_run() {
            return None;
        } else if let Some(oldest) = self.starving() {
            return self.has_room().then_some(oldest);
        } else if self.drive.depth() > 0 || self.is_first_read_due() {
            return None;
        }
        let run = self.nearest_run()?;
        let may_go = match self.has(Class::First) {
            true => run.continues && !self.is_commit_due(self.run_cost(run)),
            false => run.continues || !self.lingers,
        };
        may_go.then_some(run)
    }

    /// Whether first reads wait, so that the head can finish what it is at. A completion is then coming.
    pub(super) fn holds_first_reads(&self) -> bool {
        (self.drive.has_long_run() || self.is_at_long_get()) && !self.is_first_read_due()
    }

    /// Whether the later windows of a get are probably about to be asked for.
    pub(super) fn is_at_long_get(&self) -> bool {
        self.lingers || self.drive.has_first_window()
    }

    fn is_first_read_due(&self) -> bool {
        self.queue(Class::First).since().is_some_and(|since| self.now >= since + FIRST_READ_WAIT)
    }

    /// A run that fits between no two commits would never go, so an overdue one gives way once.
    /// It may then make a commit a little late, and a starving one however late.
    pub(super) fn must_not_give_way(&self, run: Choice) -> bool {
        let nearly_fits =
            || !self.is_commit_due(self.run_cost(run).saturating_sub(self.of_limit(LATE_PERCENT)));
        self.gave_way && self.overdue().is_some_and(|it| it.is_starving || nearly_fits())
    }

    pub(super) fn starving(&self) -> Option<Choice> {
        self.overdue().filter(|it| it.is_starving).map(|it| Choice::oldest(it.class))
    }

    /// The class that is furthest past its deadline, of those that are starving if any are.
    pub(super) fn overdue(&self) -> Option<Overdue> {
        let judge = |(class, deadline, _)| {
            let queue = self.queue(class);
            let (since, urgency) = (queue.since()?, urgency(queue));
            let is_starving = self.now >= since + (deadline + STARVING_AFTER) / urgency;
            let deadline: Duration = deadline / urgency;
            let gap = match class {
                // A backlog of bodies gets a growing share, or it would never drain on a busy disk.
                Class::Body => {
                    let age = self.now.saturating_sub(since).max(deadline);
                    AWAITED_GAP.mul_f64(deadline.div_duration_f64(age)).max(LEAST_BODY_GAP)
                }
                Class::Bulk => AWAITED_GAP,
                Class::Background | Class::Intake | Class::Scrub if self.gc_lags() => YIELDING_GAP,
                Class::Scrub if self.has_copies() => YIELDING_GAP,
                _ => deadline,
            };
            let late_by = self.now.checked_sub((since + deadline).max(queue.served_at + gap))?;
            Some(Overdue { is_starving, late_by, class })
        };
        CLASSES.into_iter().filter_map(judge).max_by_key(|it| (it.is_starving, it.late_by))
    }

    /// More of the get that the head is at. Or else overdue garbage collection. Or else the run with the
    /// shortest seek, plus its class's handicap, less a bonus for the time that it has waited.
    fn nearest_run(&self) -> Option<Choice> {
        let head = self.drive.last_offset();
        let rate = |(class, deadline, handicap): (Class, Duration, Duration)| {
            let queue = self.queue(class);
            let deadline = deadline / urgency(queue);
            let handicap = if queue.makes_room() { Duration::ZERO } else { handicap };
            let is_gathering = class == Class::Lazy
                && queue.bytes < GATHER_BYTES
                && queue.waiting.front().is_some_and(|it| it.io.activity == Activity::Gc);
            let handicap = handicap + if is_gathering { GATHER_HANDICAP } else { Duration::ZERO };
            let leads = queue.leads(if self.yields(class) { 0 } else { CANDIDATES });
            leads.map(move |(lead, Waiting { span, since, .. })| {
                let follows = class.reads() && (head..head + FOLLOWING_BYTES).contains(&span.start);
                let way = match follows {
                    true => -FOLLOWING_BONUS.as_secs_f64(),
                    false => self.seek_time(span.start).as_secs_f64(),
                };
                let age = |since| self.now.saturating_sub(since).div_duration_f64(deadline);
                // A rebuild's queue is always long, so its age says little.
                let waited = match class.is_copy() {
                    true => age(queue.served_at.max(*since)).max(age(*since) / COPY_AGEING),
                    false => age(*since),
                };
                let cost = way + handicap.as_secs_f64() - AGE_BONUS.as_secs_f64() * waited;
                (Choice { class, lead, continues: follows && class == Class::Bulk }, cost)
            })
        };
        // Garbage collection has only one read at a time, so a backlog of others would always be older.
        let is_gc_overdue = self.overdue().is_some_and(|it| it.class == Class::Gc);
        let rank = |run: Choice| (!run.continues, !(is_gc_overdue && run.class == Class::Gc));
        let rated = CLASSES.into_iter().flat_map(rate);
        let best = rated.min_by(|a, b| rank(a.0).cmp(&rank(b.0)).then(a.1.total_cmp(&b.1)));
        best.map(|(run, _)| run)
    }

    /// Whether `class` must let another go first, however near it is, until it starves.
    fn yields(&self, class: Class) -> bool {
        let others = [Class::Body, Class::Bulk, Class::Index, Class::Lazy];
        let is_pressed = || {
            self.has(Class::Gc)
                || self.queue(Class::Lazy).makes_room()
                || (self.gc_lags() && others.into_iter().any(|it| self.has(it)))
        };
        match class {
            Class::Background | Class::Intake => is_pressed(),
            Class::Scrub => self.has_copies() || is_pressed(),
            _ => false,
        }
    }

    fn gc_lags(&self) -> bool {
        self.now < self.gc_lags_until
    }

    fn has_copies(&self) -> bool {
        self.has(Class::Background) || self.has(Class::Intake)
    }

    /// The requests that go to the drive for `run`, each with its neighbours. A short background read
    /// takes along those that are nearest to it.
    pub(super) fn leads_of(&self, run: Choice) -> impl Iterator<Item = &Waiting> {
        let waiting = &self.queue(run.class).waiting;
        let lead = &waiting[run.lead];
        let candidates = if run.class.is_scattered() { CANDIDATES } else { 0 };
        let others = waiting.iter().take(candidates).filter(|it| it.io.id != lead.io.id);
        let mut others = Vec::from_iter(others);
        others.sort_by_key(|it| it.span.start.abs_diff(lead.span.start));
        let mut bytes = lead.span.end - lead.span.start;
        let fitting = others.into_iter().take(BACKGROUND_RUNS - 1).take_while(move |read| {
            bytes += read.span.end - read.span.start;
            bytes <= BACKGROUND_BYTES
        });
        std::iter::once(lead).chain(fitting)
    }

    /// By how much `run` would put off a commit, with the way back to the log.
    pub(super) fn run_cost(&self, run: Choice) -> Duration {
        let (queue, timings) = (self.queue(run.class), &self.drive.timings);
        if run.class.is_scattered() {
            return self.leads_of(run).map(|read| self.drive.cost(&read.span)).sum();
        }
        queue.span_from(run.lead).map_or(Duration::ZERO, |span| {
            (self.drive.cost(&span) + timings.seek(span.end, self.log_offset))
                .saturating_sub(self.seek_time(self.log_offset))
        })
    }
}

/// How many times shorter than usual the waits of `queue` are.
fn urgency(queue: &Queue) -> u32 {
    match (queue.is_awaited, queue.makes_room()) {
        (true, _) => NO_ROOM_URGENCY,
        (_, true) => ROOM_URGENCY,
        _ => 1,
    }
}
