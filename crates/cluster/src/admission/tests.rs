use std::collections::VecDeque;

use super::line::Place;
use super::*;

/// A server that takes its line in order, a millisecond at a time.
struct Counter<'a> {
    line: &'a Line,
    queue: VecDeque<(Instant, Place<'a>)>,
    /// The least that a request takes.
    distance: Duration,
    now: Instant,
}

impl<'a> Counter<'a> {
    fn new(line: &'a Line) -> Self {
        Self { line, queue: VecDeque::new(), distance: Duration::ZERO, now: Instant::default() }
    }

    /// Gives how many were served and how many refused.
    fn run(&mut self, ms: u32, offered_per_ms: usize, capacity_per_ms: usize) -> (usize, u32) {
        let (mut served, mut refused) = (0, 0);
        for _ in 0..ms {
            for _ in 0..offered_per_ms {
                match self.line.has_room(|| self.now) {
                    true => self.queue.push_back((self.now, self.line.join(self.now))),
                    false => refused += 1,
                }
            }
            self.now = self.now + Duration::from_millis(1);
            let arrived = self.queue.partition_point(|(at, _)| *at + self.distance <= self.now);
            let count = capacity_per_ms.min(arrived);
            self.queue.drain(..count).for_each(|(_, place)| place.served(self.now));
            served += count;
        }
        (served, refused)
    }
}

/// How many are refused in some periods, each of so many ms, offered per ms and capacity per ms.
fn refused_in(periods: &[(u32, usize, usize)]) -> u32 {
    let line = Line::new(Step::Inquiry);
    let mut counter = Counter::new(&line);
    periods.iter().map(|&(ms, offered, capacity)| counter.run(ms, offered, capacity).1).sum()
}

#[test]
fn three_times_capacity_is_served_in_full_with_a_short_line_and_refusals_end_with_it() {
    for capacity in [2, 20, 200] {
        let line = Line::new(Step::Inquiry);
        let mut counter = Counter::new(&line);
        counter.run(5000, capacity / 2, capacity);
        assert!(counter.run(800, 3 * capacity, capacity).1 > 0);
        counter.run(3000, 3 * capacity, capacity);
        assert_eq!(counter.run(2000, 3 * capacity, capacity).0, 2000 * capacity);
        assert!(counter.queue.len() <= 320.max(26 * capacity), "{}", counter.queue.len());
        assert_eq!(counter.run(1000, capacity / 2, capacity).1, 0);
    }
}

#[test]
fn a_surge_is_refused_as_soon_by_a_node_that_has_just_started() {
    for capacity in [2, 20, 200] {
        assert!(refused_in(&[(800, 3 * capacity, capacity)]) > 0);
    }
}

#[test]
fn a_little_more_than_capacity_is_refused_in_the_end() {
    assert!(refused_in(&[(5000, 21, 20)]) > 0);
}

#[test]
fn a_stall_at_half_of_capacity_refuses_nobody() {
    for stall_ms in [300, 1000, 4000] {
        assert_eq!(refused_in(&[(stall_ms + 2000, 20, 40), (stall_ms, 20, 0)].repeat(4)), 0);
    }
}

#[test]
fn a_burst_that_is_then_worked_off_refuses_nobody() {
    assert_eq!(refused_in(&[(3000, 20, 40), (400, 120, 40)].repeat(4)), 0);
}

#[test]
fn a_rebuild_that_takes_the_processors_is_told_to_yield_and_nobody_is_refused() {
    let line = Line::new(Step::Inquiry);
    let mut counter = Counter::new(&line);
    for _ in 0..100 {
        let capacity = if line.is_strained(counter.now) { 16 } else { 4 };
        assert_eq!(counter.run(100, 8, capacity).1, 0);
    }
}

#[test]
fn a_line_that_stands_within_the_promised_time_refuses_nobody() {
    assert_eq!(refused_in(&[(45, 100, 0), (10_000, 100, 100)]), 0);
    assert_eq!(refused_in(&[(80, 10, 0), (10_000, 10, 10)]), 0);
}

#[test]
fn an_overload_that_is_over_is_not_held_against_the_next_burst() {
    let line = Line::new(Step::Inquiry);
    let mut counter = Counter::new(&line);
    counter.run(5000, 60, 20);
    counter.run(1000, 0, 20);
    assert_eq!(counter.run(1, 5000, 20).1, 0);
}

#[test]
fn few_clients_are_never_refused_however_slow_the_answers() {
    assert_eq!(refused_in(&[(1, 250, 0), (10_000, 1, 1)]), 0);
}

#[test]
fn requests_that_wait_for_a_lost_quorum_keep_nobody_out_however_slow_the_rest() {
    let line = Line::new(Step::Inquiry);
    let _stuck: Vec<_> = (0..10_000).map(|_| line.join(Instant::default())).collect();
    let mut counter = Counter::new(&line);
    assert_eq!(counter.run(150, 1, 0).1 + counter.run(5000, 1, 1).1, 0);
}

#[test]
fn a_crowd_is_turned_away_from_disks_that_answer_seldom_and_many_at_a_time() {
    let line = Line::new(Step::Commit);
    let mut counter = Counter::new(&line);
    let mut batch = || {
        let returning = 600 - counter.queue.len();
        let refused = counter.run(1, returning, 0).1;
        counter.run(2000, 0, 0);
        counter.run(300, 0, 1);
        refused
    };
    assert!((0..4).map(|_| batch()).sum::<u32>() > 0);
}

#[test]
fn a_crowd_that_gathers_slowly_is_turned_away_from_slow_disks() {
    let line = Line::new(Step::Commit);
    let mut counter = Counter { distance: Duration::from_millis(500), ..Counter::new(&line) };
    // For three seconds the line is short, and its waits are long all the same. Then 600 clients
    // keep it full for eight, of which 700 a second are served.
    let mut refused = 0;
    for ms in 0..11_000 {
        let clients = if ms < 3000 { ms / 12 } else { 600 };
        let returning = usize::from(counter.queue.len() < clients);
        refused += counter.run(1, returning, usize::from(ms % 10 < 7)).1;
    }
    assert!(refused > 0);
}

#[test]
fn a_crowd_is_turned_away_from_disks_that_stall_again_and_again() {
    assert!(refused_in(&[(1000, 1, 4), (1000, 1, 0)].repeat(5)) > 0);
}

#[test]
fn a_node_that_falters_is_given_seconds_before_it_refuses() {
    let faltering_for = |ms| refused_in(&[(5000, 20, 40), (ms, 20, 10), (5000, 20, 40)]);
    assert_eq!(faltering_for(2500), 0);
    assert!(faltering_for(4000) > 0);
}

#[test]
fn clients_that_pause_and_then_make_up_for_it_are_no_surge() {
    assert_eq!(refused_in(&[(5000, 20, 40), (2000, 0, 40), (800, 70, 40), (3000, 20, 40)]), 0);
}

#[test]
fn hiccups_with_quick_answers_between_them_refuse_nobody() {
    assert_eq!(refused_in(&[(750, 20, 40), (250, 20, 0)].repeat(30)), 0);
}

#[test]
fn hiccups_do_not_keep_a_limit_in_force() {
    let line = Line::new(Step::Inquiry);
    let mut counter = Counter::new(&line);
    counter.run(3000, 120, 40);
    let mut hiccup = || counter.run(300, 20, 40).1 + counter.run(60, 20, 0).1;
    assert_eq!((0..20).map(|_| hiccup()).skip(3).sum::<u32>(), 0);
}

#[test]
fn distant_peers_are_no_overload_and_are_kept_busy_through_one() {
    for distance_ms in [60, 150] {
        let line = Line::new(Step::Inquiry);
        let distance = Duration::from_millis(distance_ms);
        let mut counter = Counter { distance, ..Counter::new(&line) };
        counter.run(5000, 1, 20);
        assert_eq!(counter.run(8000, 18, 20).1, 0);
        counter.run(6000, 60, 20);
        assert!(counter.run(1000, 60, 20).0 > 18_000);
        counter.run(1000, 15, 20);
        assert_eq!(counter.run(3000, 15, 20).1, 0);
    }
}

#[test]
fn only_a_limited_line_that_gets_no_answers_has_stalled() {
    let line = Line::new(Step::Inquiry);
    let mut counter = Counter::new(&line);
    for (ms, capacity, has_stalled) in [(400, 0, false), (5000, 20, false), (400, 0, true)] {
        counter.run(ms, 60, capacity);
        assert_eq!(line.has_stalled(counter.now), has_stalled);
    }
}

/// How many of 600 writers are refused, if each of their commits fails after five seconds, and
/// somebody else's succeeds at once every `healthy_every_ms`.
fn refused_while_commits_time_out(healthy_every_ms: u64) -> usize {
    let (line, mut queue, mut refused) = (Line::new(Step::Commit), VecDeque::new(), 0);
    for ms in 1..30_000 {
        let now = Instant(Duration::from_millis(ms));
        if ms % healthy_every_ms == 0 {
            line.join(now).served(now);
        }
        if let Some((_, place)) = queue.pop_front_if(|(due, _)| *due <= ms) {
            Place::failed(place, now);
        }
        match queue.len() {
            600 => {}
            _ if line.has_room(|| now) => queue.push_back((ms + 5000, line.join(now))),
            _ => refused += 1,
        }
    }
    refused
}

#[test]
fn a_crowd_whose_commits_all_time_out_is_turned_away_unless_those_of_others_succeed() {
    assert!(refused_while_commits_time_out(u64::MAX) > 0);
    assert_eq!(refused_while_commits_time_out(1000), 0);
}
