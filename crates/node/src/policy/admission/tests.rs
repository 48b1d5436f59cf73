use std::collections::VecDeque;

use cairn_store::LatencyLimits;

use super::queue::Slot;
use super::*;

fn admission() -> AdmissionControl {
    AdmissionControl::new(&Config::default())
}

/// A server that takes its queue in order, a millisecond at a time.
struct Server<'a> {
    queue: &'a RequestQueue,
    waiting: VecDeque<(Instant, Slot<'a>)>,
    /// The least that a request takes.
    distance: Duration,
    now: Instant,
}

impl<'a> Server<'a> {
    fn new(queue: &'a RequestQueue) -> Self {
        Self { queue, waiting: VecDeque::new(), distance: Duration::ZERO, now: Instant::default() }
    }

    /// Gives how many were served and how many refused.
    fn run(&mut self, ms: u32, offered_per_ms: usize, capacity_per_ms: usize) -> (usize, u32) {
        let (mut served, mut refused) = (0, 0);
        for _ in 0..ms {
            for _ in 0..offered_per_ms {
                match self.queue.has_room(|| self.now) {
                    true => self.waiting.push_back((self.now, self.queue.join(self.now))),
                    false => refused += 1,
                }
            }
            self.now = self.now + Duration::from_millis(1);
            let arrived = self.waiting.partition_point(|(at, _)| *at + self.distance <= self.now);
            let count = capacity_per_ms.min(arrived);
            self.waiting.drain(..count).for_each(|(_, slot)| slot.served(self.now));
            served += count;
        }
        (served, refused)
    }
}

/// How many are refused in some periods, each of so many ms, offered per ms and capacity per ms.
fn refused_in(periods: &[(u32, usize, usize)]) -> u32 {
    let queue = admission().reads;
    let mut server = Server::new(&queue);
    periods.iter().map(|&(ms, offered, capacity)| server.run(ms, offered, capacity).1).sum()
}

#[test]
fn three_times_capacity_is_served_in_full_with_a_short_queue_and_refusals_end_with_it() {
    for capacity in [2, 20, 200] {
        let queue = admission().reads;
        let mut server = Server::new(&queue);
        server.run(5000, capacity / 2, capacity);
        assert!(server.run(800, 3 * capacity, capacity).1 > 0);
        server.run(3000, 3 * capacity, capacity);
        assert_eq!(server.run(2000, 3 * capacity, capacity).0, 2000 * capacity);
        assert!(server.waiting.len() <= 320.max(26 * capacity), "{}", server.waiting.len());
        assert_eq!(server.run(1000, capacity / 2, capacity).1, 0);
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
    let queue = admission().reads;
    let mut server = Server::new(&queue);
    for _ in 0..100 {
        let capacity = if queue.is_backlogged(server.now) { 16 } else { 4 };
        assert_eq!(server.run(100, 8, capacity).1, 0);
    }
}

#[test]
fn a_queue_that_stands_within_the_promised_time_refuses_nobody() {
    assert_eq!(refused_in(&[(45, 100, 0), (10_000, 100, 100)]), 0);
    assert_eq!(refused_in(&[(80, 10, 0), (10_000, 10, 10)]), 0);
}

#[test]
fn an_overload_that_is_over_is_not_held_against_the_next_burst() {
    let queue = admission().reads;
    let mut server = Server::new(&queue);
    server.run(5000, 60, 20);
    server.run(1000, 0, 20);
    assert_eq!(server.run(1, 5000, 20).1, 0);
}

#[test]
fn few_clients_are_never_refused_however_slow_the_answers() {
    assert_eq!(refused_in(&[(1, 250, 0), (10_000, 1, 1)]), 0);
}

#[test]
fn requests_that_wait_for_a_lost_quorum_keep_nobody_out_however_slow_the_rest() {
    let queue = admission().reads;
    let _stuck: Vec<_> = (0..10_000).map(|_| queue.join(Instant::default())).collect();
    let mut server = Server::new(&queue);
    assert_eq!(server.run(150, 1, 0).1 + server.run(5000, 1, 1).1, 0);
}

#[test]
fn load_is_shed_from_disks_that_answer_seldom_and_many_at_a_time() {
    let queue = admission().commits;
    let mut server = Server::new(&queue);
    let mut batch = || {
        let returning = 600 - server.waiting.len();
        let refused = server.run(1, returning, 0).1;
        server.run(2000, 0, 0);
        server.run(300, 0, 1);
        refused
    };
    assert!((0..4).map(|_| batch()).sum::<u32>() > 0);
}

#[test]
fn a_crowd_is_not_let_in_while_slow_disks_pause_between_two_batches() {
    let queue = admission().commits;
    let mut server = Server::new(&queue);
    // Of 600 clients, one comes each millisecond. Gives the most that were waiting.
    let mut crowd = |ms: u32, served_every_ms: u32| {
        let step = |ms: u32| {
            let returning = usize::from(server.waiting.len() < 600);
            server.run(1, returning, usize::from(ms.is_multiple_of(served_every_ms)));
            server.waiting.len() as u64
        };
        (1..=ms).map(step).max()
    };
    crowd(12_000, 2);
    for pause_ms in [2000, 4000, 8000] {
        assert_eq!(crowd(pause_ms, u32::MAX), Some(queue.limit()), "in a pause of {pause_ms} ms");
        assert_eq!(crowd(3000, 2), Some(queue.limit()), "after a pause of {pause_ms} ms");
    }
    // The limit outlasts neither the longest commit nor the crowd.
    assert_eq!(crowd(12_000, u32::MAX), Some(600));
    server.run(6000, 0, 1);
    assert_eq!(server.run(300, 2, 0).1, 0);
}

/// Disks that have kept 600 writers waiting for twelve seconds, and have now been silent for three.
fn paused_under_a_crowd(queue: &RequestQueue) -> Server<'_> {
    let mut server = Server::new(queue);
    for ms in 0..12_000 {
        server.run(1, usize::from(server.waiting.len() < 600), ms % 2);
    }
    server.run(3000, 1, 0);
    assert_eq!(queue.length(), queue.limit());
    server
}

#[test]
fn quick_commits_let_no_crowd_in_while_slow_disks_pause() {
    let queue = admission().commits;
    let mut server = paused_under_a_crowd(&queue);
    for _ in 0..2 {
        queue.join(server.now).served(server.now);
        server.run(1500, 0, 0);
    }
    assert_eq!(server.run(300, 1, 0).1, 300, "the crowd was let in");
}

#[test]
fn a_commit_that_times_out_lets_no_crowd_in_while_slow_disks_pause() {
    let queue = admission().commits;
    let mut server = paused_under_a_crowd(&queue);
    server.waiting.pop_front().unwrap().1.failed(server.now);
    assert_eq!(server.run(6000, 1, 0).1, 5999, "the crowd was let in");
}

/// Otherwise a crowd is refused as fast as it can ask, and none of it may be there for the next batch.
#[test]
fn a_write_that_finds_no_room_soon_after_a_batch_waits_for_the_next() {
    let admission = admission();
    let mut server = paused_under_a_crowd(&admission.commits);
    server.run(200, 1, 1);
    assert!(!admission.has_stalled(true, server.now));
    server.run(300, 1, 0);
    assert!(admission.has_stalled(true, server.now) && !admission.has_stalled(false, server.now));
}

#[test]
fn load_that_grows_slowly_is_shed_from_slow_disks() {
    let queue = admission().commits;
    let mut server = Server { distance: Duration::from_millis(500), ..Server::new(&queue) };
    // For three seconds the queue is short, and its waits are long all the same. Then 600 clients
    // keep it full for eight, of which 700 a second are served.
    let mut refused = 0;
    for ms in 0..11_000 {
        let clients = if ms < 3000 { ms / 12 } else { 600 };
        let returning = usize::from(server.waiting.len() < clients);
        refused += server.run(1, returning, usize::from(ms % 10 < 7)).1;
    }
    assert!(refused > 0);
}

#[test]
fn load_is_shed_from_disks_that_stall_again_and_again() {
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
fn short_stalls_with_quick_answers_between_them_refuse_nobody() {
    assert_eq!(refused_in(&[(750, 20, 40), (250, 20, 0)].repeat(30)), 0);
}

#[test]
fn short_stalls_do_not_keep_a_limit_in_force() {
    let queue = admission().reads;
    let mut server = Server::new(&queue);
    server.run(3000, 120, 40);
    let mut short_stall = || server.run(300, 20, 40).1 + server.run(60, 20, 0).1;
    assert_eq!((0..20).map(|_| short_stall()).skip(3).sum::<u32>(), 0);
}

#[test]
fn distant_peers_are_no_overload_and_are_kept_busy_through_one() {
    for distance_ms in [60, 150] {
        let queue = admission().reads;
        let distance = Duration::from_millis(distance_ms);
        let mut server = Server { distance, ..Server::new(&queue) };
        server.run(5000, 1, 20);
        assert_eq!(server.run(8000, 18, 20).1, 0);
        server.run(6000, 60, 20);
        assert!(server.run(1000, 60, 20).0 > 18_000);
        server.run(1000, 15, 20);
        assert_eq!(server.run(3000, 15, 20).1, 0);
    }
}

#[test]
fn only_a_shedding_queue_that_gets_no_answers_has_stalled() {
    let queue = admission().reads;
    let mut server = Server::new(&queue);
    for (ms, capacity, has_stalled) in
        [(1100, 0, false), (5000, 20, false), (800, 0, false), (300, 0, true)]
    {
        server.run(ms, 60, capacity);
        assert_eq!(queue.has_stalled(server.now), has_stalled);
    }
}

/// How many of 600 writers are refused, if each of their commits fails after five seconds, and
/// somebody else's succeeds at once every `healthy_every_ms`.
fn refused_while_commits_time_out(healthy_every_ms: u64) -> usize {
    let (queue, mut waiting, mut refused) = (admission().commits, VecDeque::new(), 0);
    for ms in 1..30_000 {
        let now = Instant(Duration::from_millis(ms));
        if ms % healthy_every_ms == 0 {
            queue.join(now).served(now);
        }
        if let Some((_, slot)) = waiting.pop_front_if(|(due, _)| *due <= ms) {
            Slot::failed(slot, now);
        }
        match waiting.len() {
            600 => {}
            _ if queue.has_room(|| now) => waiting.push_back((ms + 5000, queue.join(now))),
            _ => refused += 1,
        }
    }
    refused
}

#[test]
fn writers_whose_commits_all_time_out_are_shed_unless_those_of_others_succeed() {
    assert!(refused_while_commits_time_out(u64::MAX) > 0);
    assert_eq!(refused_while_commits_time_out(1000), 0);
}

/// The writers whose commits hang take each slot again as soon as they have left it.
#[test]
fn writers_whose_commits_hang_do_not_keep_a_later_writer_out() {
    for arrives_every_ms in [1, 8, 14] {
        let (queue, mut waiting, mut refused) = (admission().commits, VecDeque::new(), 0);
        for ms in 1..60_000_u64 {
            let now = Instant(Duration::from_millis(ms));
            if let Some((_, slot)) = waiting.pop_front_if(|(due, _)| *due <= ms) {
                Slot::failed(slot, now);
            }
            if ms % arrives_every_ms == 0 && waiting.len() < 600 && queue.has_room(|| now) {
                waiting.push_back((ms + 5000, queue.join(now)));
            }
            if ms > 20_000 && ms % 100 == 0 {
                match queue.has_room(|| now) {
                    true => queue.join(now).served(now),
                    false => refused += u32::from(ms > 30_000),
                }
            }
        }
        assert_eq!(refused, 0, "if one arrives every {arrives_every_ms} ms");
    }
}

#[test]
fn a_higher_latency_limit_bears_a_longer_queue() {
    let refused_under = |get| {
        let latency_limits = LatencyLimits { get, ..LatencyLimits::default() };
        let queue = AdmissionControl::new(&Config { latency_limits, ..Config::default() }).reads;
        let mut server = Server::new(&queue);
        server.run(2000, 1, 20).1 + server.run(300, 20, 0).1 + server.run(10_000, 20, 20).1
    };
    assert!(refused_under(Duration::from_millis(50)) > 0);
    assert_eq!(refused_under(Duration::from_millis(500)), 0);
}

#[test]
fn refusals_are_held_only_when_they_would_take_much_of_the_processors_and_never_for_long() {
    // Of a second's refusals by a node of four threads.
    let longest_hold = |refused: u32, served| {
        let (admission, gap) = (admission(), Duration::from_secs(1) / refused);
        (0..refused).filter_map(|nth| admission.hold(4, served, Instant(gap * nth))).max()
    };
    assert_eq!(longest_hold(2500, 1250), None);
    assert_eq!(longest_hold(8000, 50_000), None);
    assert_eq!(longest_hold(40_000, 20_000), Some(MAX_REFUSAL_HOLD));
}

/// What share of their time members spend on reads that succeed, late in a flood of 2,000 a second.
/// They answer one every `cost_ms`, in order, even if it has timed out after five seconds.
fn useful_share_in_a_flood(cost_ms: u64) -> f64 {
    let (queue, mut waiting) = (admission().reads, VecDeque::<(u64, Slot)>::new());
    let (mut abandoned, mut served) = (0, 0);
    for ms in 1..40_000 {
        let now = Instant(Duration::from_millis(ms));
        for _ in 0..2 {
            abandoned += u32::from(waiting.pop_front_if(|(due, _)| *due <= ms).is_some());
            waiting.extend(queue.has_room(|| now).then(|| (ms + 5000, queue.join(now))));
        }
        if ms % cost_ms != 0 {
            continue;
        } else if abandoned > 0 {
            abandoned -= 1;
        } else if let Some((_, slot)) = waiting.pop_front() {
            slot.served(now);
            served += u64::from(ms >= 20_000);
        }
    }
    (served * cost_ms) as f64 / 20_000.0
}

#[test]
fn a_flood_of_four_times_capacity_wastes_little() {
    assert!(useful_share_in_a_flood(2) > 0.9);
}

#[test]
#[should_panic(expected = "under half is served")]
fn known_issue_a_starved_node_lets_in_a_flood_of_reads_that_all_time_out() {
    assert!(useful_share_in_a_flood(10) > 0.5, "under half is served");
}
