use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_disk::{Hdd, IoError, IoId, Priority, WritePolicy};

use super::timings::Timings;
use super::*;
use crate::place::ExtentId;
use crate::scheduler::{Dependency, Notice, Read, Scheduler};
use crate::tuning::BACKGROUND_RUNS;

mod long_runs;

const SECTOR: u64 = 4096;
const MIB: u64 = 1 << 20;
const DISK_BYTES: u64 = 16 << 30;
const LOG: u64 = DISK_BYTES / 3;
const POLICIES: [WritePolicy; 2] = [WritePolicy::WriteThrough, WritePolicy::WriteBack];

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The `nth` of many places all over the disk, no two of them close.
fn scattered(nth: u64) -> u64 {
    nth * 1237 % 2003 * 8 * MIB
}

/// A scheduler on the model of a hard disk, in simulated time. A sector reads as its number.
struct Bench {
    scheduler: Scheduler<u64, u64>,
    hdd: Hdd<Io>,
    now: Duration,
    timers: BTreeMap<Duration, IoId>,
    /// Every request that the drive was given.
    sent: Vec<Io>,
    /// What has been read, or has become durable, by where it starts.
    done: BTreeMap<u64, Result<Bytes, IoError>>,
    bad_sector: Option<u64>,
    last_read: u64,
}

impl Bench {
    fn new(policy: WritePolicy) -> Self {
        Self::with(policy, &Config { rotational: true, ..Config::default() })
    }

    fn with(policy: WritePolicy, config: &Config) -> Self {
        let (now, timers, sent, done, bad_sector, last_read) = Default::default();
        let (scheduler, hdd) = (Scheduler::new(config, DISK_BYTES), Hdd::new(DISK_BYTES, policy));
        Self { scheduler, hdd, now, timers, sent, done, bad_sector, last_read }
    }

    /// One that has just been kept busy by gets, and is idle now.
    fn loaded(mut self) -> Self {
        while self.now < ms(3000) {
            self.get();
            self.finish();
        }
        self.sent.clear();
        self.done.clear();
        self
    }

    fn read(&mut self, offset: u64, bytes: u64, priority: Priority, activity: Activity) {
        let (extent, len) = (ExtentId(0), bytes as usize);
        let read = Read { extent, offset, len, priority, activity, reader: offset };
        self.scheduler.read(read, Dependency::NONE);
    }

    fn get_at(&mut self, offset: u64) {
        self.read(offset, SECTOR, Priority::Foreground, Activity::Get);
    }

    fn get(&mut self) -> u64 {
        self.last_read += 1;
        self.get_at(scattered(self.last_read));
        scattered(self.last_read)
    }

    fn write(&mut self, offset: u64, bytes: u64, priority: Priority) {
        let data = vec![(offset / MIB) as u8; bytes as usize].into();
        let activity = match priority {
            Priority::Foreground => Activity::Commit,
            Priority::Bulk => Activity::Body,
            Priority::Background => Activity::Gc,
        };
        let written = self.scheduler.write(offset, data, priority, activity, Dependency::NONE);
        self.scheduler.answer(offset, written);
    }

    /// Does what the log does for one put, and runs until that is durable. Says how long it took.
    fn commit(&mut self, mut meanwhile: impl FnMut(&mut Self)) -> Duration {
        let began = self.now;
        self.done.remove(&LOG);
        self.scheduler.await_batch(SECTOR);
        while !self.scheduler.may_commit() {
            assert!(self.now < began + ms(1000), "the commit is starved");
            self.step();
            meanwhile(self);
        }
        self.write(LOG, SECTOR, Priority::Foreground);
        while !self.done.contains_key(&LOG) {
            self.step();
            meanwhile(self);
        }
        self.now - began
    }

    fn submit(&mut self) {
        while let Some(io) = self.scheduler.poll_io() {
            if let Command::Yield(rest) = io.command {
                assert!(self.timers.insert(self.now + rest, io.id).is_none());
            } else {
                self.sent.push(io.clone());
                self.hdd.push(self.now, io.clone(), io);
            }
        }
    }

    /// Runs until one request has completed.
    fn step(&mut self) {
        self.submit();
        let completion = loop {
            let events = self.hdd.next_event().into_iter().chain(self.timers.keys().next().copied());
            self.now = events.min().expect("a completion is coming").max(self.now);
            if let Some(timer) = self.timers.first_entry().filter(|it| *it.key() <= self.now) {
                break Completion { id: timer.remove(), result: Ok(Bytes::new()) };
            } else if let Some(io) = self.hdd.poll(self.now) {
                break Completion { id: io.id, result: self.outcome(&io.command) };
            }
        };
        self.scheduler.set_time(self.now);
        self.scheduler.handle_completion(completion);
        while let Some(notice) = self.scheduler.poll_notice() {
            match notice {
                Notice::Answer(offset) => self.done.insert(offset, Ok(Bytes::new())),
                Notice::Read(offset, result) => self.done.insert(offset, result),
                _ => unreachable!("nothing else was asked for"),
            };
        }
    }

    fn outcome(&self, command: &Command) -> Result<Bytes, IoError> {
        let span = command.span().filter(|_| matches!(command, Command::Read { .. }));
        let span = span.unwrap_or_default();
        if self.bad_sector.is_some_and(|offset| span.contains(&offset)) {
            return Err(IoError("a bad sector".into()));
        }
        Ok(span.step_by(SECTOR as usize).map(sector).collect::<Vec<_>>().concat().into())
    }

    fn finish(&mut self) {
        self.submit();
        while !self.scheduler.is_idle() {
            self.step();
            self.submit();
        }
    }

    /// What the reads and writes that the drive was given cover.
    fn spans(&self) -> Vec<std::ops::Range<u64>> {
        self.sent.iter().filter_map(|io| io.command.span()).collect()
    }

    fn starts(&self) -> Vec<u64> {
        self.spans().iter().map(|span| span.start).collect()
    }

    /// Sees to it that first reads are always waiting.
    fn flood(&mut self) {
        while self.scheduler.elevator.queue(Class::First).waiting.len() < 2 {
            self.get();
        }
    }
}

fn sector(offset: u64) -> Vec<u8> {
    vec![(offset / SECTOR) as u8; SECTOR as usize]
}

/// Has a device that is not known to seek do so many reads at once, and says how many it was given.
fn read_together(elevator: &mut Elevator, reads: u64, took: Duration) -> usize {
    for nth in 0..reads {
        let id = elevator.now.as_micros() as u64 + nth;
        let command = Command::Read { offset: scattered(id), len: SECTOR as usize };
        let (priority, activity) = (Priority::Foreground, Activity::Index);
        elevator.push(Io { id: IoId(id), command, priority, activity });
    }
    let ios: Vec<_> = std::iter::from_fn(|| elevator.pop()).collect();
    elevator.now += took;
    for &Io { id, .. } in &ios {
        let len = SECTOR as usize;
        elevator.complete(&Completion { id, result: Ok(vec![0; len].into()) });
    }
    ios.len()
}

#[test]
fn a_device_that_is_slow_but_parallel_is_given_everything_at_once() {
    let mut elevator = Elevator::new(&Config::default(), DISK_BYTES);
    (0..16).for_each(|_| _ = read_together(&mut elevator, 1, ms(7)));
    assert!(elevator.seeks());
    let widest = (0..10).map(|_| read_together(&mut elevator, 32, ms(10))).max();
    assert!(!elevator.seeks() && widest >= Some(32));
}

#[test]
fn a_slow_spell_does_not_make_flash_a_hard_disk() {
    let mut elevator = Elevator::new(&Config::default(), DISK_BYTES);
    for micros in [[100; 200], [5000; 200]].concat() {
        read_together(&mut elevator, 1, Duration::from_micros(micros));
        assert!(!elevator.seeks());
    }
}

#[test]
fn a_device_that_says_it_rotates_is_believed_until_its_reads_are_quick() {
    let mut elevator = Elevator::new(&Config::default(), DISK_BYTES);
    elevator.presume(Traits { rotates: true, caches_writes: false });
    assert!(elevator.seeks());
    (0..10).for_each(|_| _ = read_together(&mut elevator, 1, Duration::from_micros(100)));
    assert!(!elevator.seeks());
}

#[test]
fn reads_from_the_drives_buffer_hide_a_hard_disk_unless_it_is_declared() {
    for rotational in [false, true] {
        let mut bench = Bench::with(POLICIES[0], &Config { rotational, ..Config::default() });
        for nth in 0..100 {
            bench.get_at(nth * SECTOR);
            bench.finish();
        }
        assert_eq!(bench.scheduler.seeks(), rotational);
    }
}

#[test]
fn the_drive_gets_a_few_first_reads_to_sort_and_no_long_run_beside_them() {
    let mut bench = Bench::new(POLICIES[0]);
    bench.read(SECTOR, SECTOR, Priority::Bulk, Activity::Get);
    let gets: Vec<_> = (0..20).map(|_| bench.get()).collect();
    bench.submit();
    assert_eq!(bench.starts(), gets[..DEPTH]);
}

#[test]
fn a_lightly_loaded_disk_commits_at_once_however_many_commits_come() {
    for policy in POLICIES {
        let mut bench = Bench::new(policy);
        for _ in 0..500 {
            bench.scheduler.await_batch(SECTOR);
            assert!(bench.scheduler.may_commit());
            bench.commit(|_| {});
        }
    }
}

#[test]
fn a_busy_disk_that_falls_idle_gathers_writes_until_a_timer_or_a_reader_says_otherwise() {
    for (put, gathering) in [(ms(100), ms(40)), (ms(200), ms(80))] {
        let latency_limits = crate::LatencyLimits { put, ..Default::default() };
        let config = Config { rotational: true, latency_limits, ..Config::default() };
        let mut bench = Bench::with(POLICIES[0], &config).loaded();
        let took = bench.commit(|_| {});
        assert!((gathering..gathering + ms(25)).contains(&took), "{took:?}");

        bench.scheduler.await_batch(SECTOR);
        assert!(!bench.scheduler.may_commit() && bench.scheduler.is_busy());
        bench.scheduler.elevator.hurry();
        assert!(bench.scheduler.may_commit());
    }
}

#[test]
fn the_timer_ends_the_wait_of_a_commit_although_the_clock_stands_still() {
    let mut bench = Bench::new(POLICIES[0]).loaded();
    bench.scheduler.await_batch(SECTOR);
    assert!(!bench.scheduler.may_commit());
    let id = bench.scheduler.poll_io().unwrap().id;
    bench.scheduler.handle_completion(Completion { id, result: Ok(Bytes::new()) });
    assert!(bench.scheduler.may_commit());
}

#[test]
fn among_long_runs_without_end_commits_are_few_and_on_time() {
    for policy in POLICIES {
        let mut bench = Bench::new(policy).loaded();
        let collect = |bench: &mut Bench| {
            if !bench.scheduler.elevator.has(Class::Gc) {
                bench.last_read += 1;
                bench.read(scattered(bench.last_read), MIB, Priority::Background, Activity::Gc);
            }
        };
        let waits: Vec<_> = (0..100).map(|_| bench.commit(collect)).collect();
        assert!(waits.iter().all(|wait| (ms(35)..ms(100)).contains(wait)), "{waits:?}");
    }
}

#[test]
fn a_long_first_read_is_held_back_only_by_a_commit_that_it_would_make_late() {
    for (is_due, requests) in [(false, 2), (true, 1)] {
        let mut bench = Bench::new(POLICIES[0]);
        bench.write(LOG, SECTOR, Priority::Foreground);
        if is_due {
            bench.scheduler.elevator.hurry();
        }
        bench.submit();
        bench.scheduler.set_time(ms(1));
        bench.read(0, MIB, Priority::Foreground, Activity::Get);
        bench.submit();
        assert_eq!(bench.starts().len(), requests);
    }
}

#[test]
fn first_reads_and_commits_without_end_starve_nobody() {
    for policy in POLICIES {
        let mut bench = Bench::new(policy).loaded();
        let places @ [body, bulk, gc, scrub, copy, lazy] =
            [1, 2, 3, 4, 5, 6].map(|nth| scattered(nth) + 2 * MIB);
        bench.write(body, 5 * MIB, Priority::Bulk);
        bench.read(bulk, 5 * MIB, Priority::Bulk, Activity::Get);
        bench.read(gc, 5 * MIB, Priority::Background, Activity::Gc);
        bench.read(scrub, 5 * MIB, Priority::Background, Activity::Scrub);
        bench.read(copy, MIB, Priority::Background, Activity::Repair);
        bench.write(lazy, 5 * MIB, Priority::Background);
        bench.flood();
        let until = bench.now + ms(2000);
        while bench.now < until {
            // Each is due as soon as it comes.
            bench.scheduler.await_batch(SECTOR);
            bench.scheduler.elevator.hurry();
            bench.commit(Bench::flood);
        }
        assert_eq!(places.map(|place| bench.done.contains_key(&place)), [true; 6]);
        assert!(bench.done.len() > 50, "{}", bench.done.len());
    }
}

#[test]
fn gc_does_not_queue_behind_a_rebuild_of_small_objects() {
    let mut bench = Bench::new(POLICIES[0]).loaded();
    (1..100).for_each(|n| bench.read(scattered(n), SECTOR, Priority::Background, Activity::Repair));
    bench.read(scattered(100), 4 * MIB, Priority::Background, Activity::Gc);
    bench.finish();
    assert!(bench.starts()[..=BACKGROUND_RUNS].contains(&scattered(100)));
}

#[test]
fn adjacent_writes_go_as_one_request_up_to_the_longest_run() {
    let mut bench = Bench::new(POLICIES[0]);
    [0, 1, 2, 3, 4, 5, 7].into_iter().for_each(|n| bench.write(n * MIB, MIB, Priority::Bulk));
    bench.finish();
    assert_eq!(bench.spans(), [0..5 * MIB, 5 * MIB..6 * MIB, 7 * MIB..8 * MIB]);
    let Command::Write { data, .. } = &bench.sent[0].command else { panic!("not a write") };
    assert!(*data == [0, 1, 2, 3, 4].map(|byte| vec![byte; MIB as usize]).concat());
    assert_eq!(bench.done.len(), 7);
}

#[test]
fn adjacent_writes_of_the_log_or_the_index_go_together_but_never_as_one_request() {
    for (priority, activity) in
        [(Priority::Foreground, Activity::Commit), (Priority::Background, Activity::Index)]
    {
        let mut bench = Bench::new(POLICIES[0]);
        for offset in [0, SECTOR] {
            bench.scheduler.write(offset, sector(0).into(), priority, activity, Dependency::NONE);
        }
        bench.submit();
        assert_eq!(bench.starts(), [0, SECTOR]);
    }
}

#[test]
fn reads_that_lie_close_go_as_one_and_each_gets_its_own_bytes() {
    let mut bench = Bench::new(POLICIES[0]);
    let offsets = [90, 7, 200].map(|nth| nth * SECTOR);
    offsets.into_iter().for_each(|at| bench.read(at, SECTOR, Priority::Bulk, Activity::Get));
    bench.finish();
    assert_eq!(bench.starts(), [7 * SECTOR]);
    assert_eq!(bench.done, offsets.map(|at| (at, Ok(sector(at).into()))).into());
}

#[test]
fn a_bad_sector_fails_only_the_read_that_it_is_in() {
    let mut bench = Bench { bad_sector: Some(SECTOR), ..Bench::new(POLICIES[0]) };
    (0..3).for_each(|nth| bench.get_at(nth * SECTOR));
    bench.finish();
    assert_eq!(bench.done.values().map(Result::is_ok).collect::<Vec<_>>(), [true, false, true]);
}

#[test]
fn a_get_shares_a_read_in_flight_unless_its_bytes_have_been_written_since() {
    for (written_at, reads) in [(LOG, 1), (SECTOR, 2)] {
        let mut bench = Bench::new(POLICIES[0]);
        bench.read(0, MIB, Priority::Foreground, Activity::Get);
        bench.write(written_at, SECTOR, Priority::Foreground);
        bench.submit();
        let id = bench.sent.iter().find(|io| io.activity == Activity::Commit).unwrap().id;
        bench.scheduler.handle_completion(Completion { id, result: Ok(Bytes::new()) });
        bench.get_at(SECTOR);
        bench.submit();
        assert_eq!(bench.sent.iter().filter(|io| io.activity == Activity::Get).count(), reads);
    }
}

#[test]
fn timings_show_whether_writes_are_cached_whatever_the_drive_says() {
    for (policy, says) in POLICIES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = Bench::new(policy);
        bench.scheduler.presume(Traits { rotates: true, caches_writes: says });
        assert_eq!(bench.scheduler.elevator.drive.caches_writes(), says);
        (0..10).for_each(|_| _ = bench.commit(|_| {}));
        let caches = bench.scheduler.elevator.drive.caches_writes();
        assert_eq!(caches, policy == WritePolicy::WriteBack);
    }
}

#[test]
fn the_cost_of_a_read_is_learnt_for_a_drive_that_is_unlike_the_first_guess() {
    let truth = |head: u64, offset: u64, bytes: u64| {
        let share = head.abs_diff(offset) as f64 / DISK_BYTES as f64;
        Duration::from_secs_f64(7e-3 + 22e-3 * share.sqrt() + bytes as f64 / 100e6)
    };
    let mut timings = Timings::new(DISK_BYTES);
    for nth in 0..3000 {
        let (head, offset, bytes) = (scattered(nth * nth), scattered(nth), nth % 5 * MIB);
        // Give or take half a turn.
        let took = truth(head, offset, bytes) + ms(nth % 9) - ms(4);
        timings.learn(head, &(offset..offset + bytes), took);
    }
    for (offset, bytes) in [(MIB, SECTOR), (DISK_BYTES / 2, SECTOR), (DISK_BYTES / 9, 4 * MIB)] {
        let cost = timings.cost(0, &(offset..offset + bytes));
        assert!(cost.abs_diff(truth(0, offset, bytes)) < ms(2), "{cost:?}");
    }
}

#[test]
fn a_slow_drive_comes_to_quote_longer_seeks() {
    let [usual, slow] = [1, 2].map(|slowdown| {
        let mut bench = Bench::new(POLICIES[0]);
        bench.hdd.set_slowdown(slowdown);
        let mut bench = bench.loaded();
        bench.get_at(0);
        bench.finish();
        assert!(bench.scheduler.seek_time(MIB) < ms(1));
        bench.scheduler.seek_time(DISK_BYTES)
    });
    assert!(slow > usual * 5 / 4, "{usual:?} {slow:?}");
}

#[test]
fn the_wait_quoted_to_a_get_is_for_what_the_drive_has_other_first_reads_and_a_commit_that_is_due() {
    let mut bench = Bench::new(POLICIES[0]).loaded();
    let mut last = bench.scheduler.read_wait(true);
    assert_eq!(last, Duration::ZERO);
    let mut grows = |bench: &Bench, long| {
        let wait = bench.scheduler.read_wait(long);
        wait > std::mem::replace(&mut last, wait)
    };
    bench.get();
    bench.submit();
    assert!(grows(&bench, false));
    bench.get();
    assert!(grows(&bench, false));
    bench.scheduler.await_batch(SECTOR);
    bench.read(0, MIB, Priority::Bulk, Activity::Get);
    assert!(!grows(&bench, false));
    bench.scheduler.elevator.hurry();
    assert!(grows(&bench, false) && grows(&bench, true));
}

#[test]
fn a_disk_that_is_short_of_room_collects_sooner_and_not_behind_its_long_gets() {
    let gets_before = |priority| {
        let mut bench = Bench::new(WritePolicy::WriteThrough);
        (1..=100).for_each(|nth| bench.read(scattered(nth), SECTOR, Priority::Bulk, Activity::Get));
        bench.read(0, SECTOR, priority, Activity::Gc);
        bench.finish();
        bench.starts().iter().position(|&start| start == 0).unwrap()
    };
    let (short, ample) = (gets_before(Priority::Bulk), gets_before(Priority::Background));
    assert!(short < ample && ample < 100, "{short}, {ample}");
}

#[test]
fn short_reads_for_copies_go_to_the_drive_together_and_long_ones_singly() {
    for (bytes, together) in [(4 * SECTOR, 4), (MIB / 4, 2), (MIB, 1)] {
        let mut bench = Bench::new(WritePolicy::WriteThrough);
        for nth in 0..8 {
            bench.read(scattered(nth), bytes, Priority::Background, Activity::Repair);
        }
        bench.submit();
        assert_eq!(bench.sent.len(), together);
        bench.finish();
        assert_eq!(bench.done.len(), 8);
    }
}
