use cairn_disk::{Activity, IoError};

use super::*;

const MIB: u64 = 1 << 20;
const SECTOR: u64 = 4096;

/// Every seek takes the same here, so that a test can count what fits into a turn.
const SEEK: Duration = Duration::from_millis(7);
const FLUSH: Duration = Duration::from_millis(8);
const TURN_INTERVAL: Duration = Duration::from_millis(40);
const NANOS_PER_BYTE: u64 = 5;

/// An elevator over a hard disk whose every byte is the number of its sector.
#[derive(Default)]
struct Bench {
    elevator: Elevator,
    head: u64,
    last_id: u64,
}

impl Bench {
    fn seeking() -> Self {
        let mut bench = Self { elevator: Elevator::new(&Config::default()), ..Self::default() };
        for _ in 0..16 {
            bench.read(MIB, Priority::Foreground);
            bench.serve();
        }
        assert!(bench.elevator.seeks());
        bench
    }

    fn push(&mut self, command: Command, priority: Priority) -> IoId {
        self.last_id += 1;
        self.elevator.push(Io {
            id: IoId(self.last_id),
            command,
            priority,
            activity: Activity::Get,
        });
        IoId(self.last_id)
    }

    fn read(&mut self, offset: u64, priority: Priority) -> IoId {
        self.push(Command::Read { offset, len: SECTOR as usize }, priority)
    }

    fn scan(&mut self, offset: u64) -> IoId {
        self.push(Command::Read { offset, len: 4 * MIB as usize }, Priority::Background)
    }

    fn write(&mut self, offset: u64, priority: Priority) -> IoId {
        self.push(Command::Write { offset, data: vec![0; SECTOR as usize].into() }, priority)
    }

    fn price(&mut self, command: &Command) -> Duration {
        let Some(span) = command.span() else { return FLUSH };
        let follows = std::mem::replace(&mut self.head, span.end) == span.start;
        SEEK * u32::from(!follows) + Duration::from_nanos((span.end - span.start) * NANOS_PER_BYTE)
    }

    /// Carries out the next request, and gives the completions that come of it.
    fn serve(&mut self) -> Vec<Completion> {
        let Io { id, command, .. } = self.elevator.pop().expect("something waits");
        let price = self.price(&command);
        self.elevator.now += price;
        let span = command.span().filter(|_| matches!(command, Command::Read { .. }));
        let bytes = span.unwrap_or_default().map(|at| (at / SECTOR) as u8).collect();
        let completion = Completion { id, result: Ok(bytes) };
        let parts = self.elevator.complete(&completion);
        self.elevator.end_idle_turn();
        parts.unwrap_or(vec![completion])
    }
}

#[test]
fn a_device_that_is_slow_but_parallel_is_given_everything_at_once() {
    let mut bench = Bench::seeking();
    let mut widest = 0;
    for _ in 0..10 {
        (0..32)
            .for_each(|nth| _ = bench.read((nth + 32 * bench.last_id) * MIB, Priority::Foreground));
        let ios: Vec<_> = std::iter::from_fn(|| bench.elevator.pop()).collect();
        widest = widest.max(ios.len());
        bench.elevator.now += Duration::from_millis(10);
        for Io { id, .. } in ios {
            bench.elevator.complete(&Completion { id, result: Ok(vec![0; 512].into()) });
        }
    }
    assert!(!bench.elevator.seeks() && widest >= 32);
}

#[test]
fn a_slow_spell_does_not_make_flash_a_hard_disk() {
    let mut bench = Bench::default();
    for micros in [[100; 200], [5000; 200]].concat() {
        let id = bench.read(MIB, Priority::Foreground);
        bench.elevator.pop();
        bench.elevator.now += Duration::from_micros(micros);
        bench.elevator.complete(&Completion { id, result: Ok(vec![0; 512].into()) });
        assert!(!bench.elevator.seeks());
    }
}

#[test]
fn reads_from_the_drives_buffer_hide_a_hard_disk_unless_it_is_declared() {
    for rotational in [false, true] {
        let mut bench = Bench::seeking();
        bench.elevator = Elevator::new(&Config { rotational, ..Config::default() });
        for nth in 0..100 {
            bench.read(nth * SECTOR, Priority::Foreground);
            bench.serve();
        }
        assert_eq!(bench.elevator.seeks(), rotational);
    }
}

#[test]
fn a_first_byte_overtakes_everything_and_housekeeping_nothing() {
    let mut bench = Bench::seeking();
    let lazy = bench.write(10 * MIB, Priority::Background);
    let background = bench.read(20 * MIB, Priority::Background);
    let bulk = bench.read(30 * MIB, Priority::Bulk);
    let commit = bench.write(40 * MIB, Priority::Foreground);
    let first = bench.read(50 * MIB, Priority::Foreground);
    for id in [first, commit, bulk, background, lazy] {
        assert_eq!(bench.serve()[0].id, id);
    }
}

#[test]
fn commits_take_turns_with_other_work_and_do_not_wait_on_an_idle_disk() {
    let mut bench = Bench::seeking();
    let (began, mut turns) = (bench.elevator.now, 0);
    while bench.elevator.now < began + 10 * TURN_INTERVAL {
        bench.read(MIB, Priority::Bulk);
        turns += u32::from(bench.elevator.take_turn());
        bench.serve();
    }
    assert!((8..=10).contains(&turns), "{turns}");
    for _ in 0..3 {
        assert!(bench.elevator.admit_flush());
    }
}

#[test]
fn a_lower_latency_limit_brings_the_next_turn_forward() {
    let latency_limits =
        crate::LatencyLimits { put: Duration::from_millis(40), ..Default::default() };
    let mut elevator =
        Elevator::new(&Config { latency_limits, rotational: true, ..Config::default() });
    assert!(elevator.take_turn());
    assert_eq!(elevator.next_turn_at, Duration::from_millis(16));
}

#[test]
fn a_commit_goes_ahead_of_a_run_that_would_make_it_late_and_of_no_other() {
    for (long, runs_between) in [(true, 1), (false, 5)] {
        let mut bench = Bench::seeking();
        assert!(bench.elevator.admit_flush());
        for nth in 1..20 {
            let offset = nth * 10 * MIB;
            _ = if long { bench.scan(offset) } else { bench.read(offset, Priority::Background) };
        }
        let mut runs = 0;
        while !bench.elevator.take_turn() {
            bench.serve();
            runs += 1;
        }
        assert_eq!(runs, runs_between);
    }
}

#[test]
fn gc_does_not_queue_behind_a_rebuild_of_small_objects() {
    let mut bench = Bench::seeking();
    (1..100).for_each(|nth| _ = bench.read(nth * 10 * MIB, Priority::Background));
    let scan = bench.scan(5000 * MIB);
    assert!((0..2).any(|_| bench.serve()[0].id == scan));
}

#[test]
fn first_bytes_without_end_starve_nobody() {
    let mut bench = Bench::seeking();
    let long_runs = [bench.write(10 * MIB, Priority::Background), bench.scan(24 * MIB)];
    let mut others = vec![
        bench.read(20 * MIB, Priority::Background),
        bench.read(30 * MIB, Priority::Bulk),
        bench.write(40 * MIB, Priority::Foreground),
    ];
    others.extend(long_runs);
    for (serves, left) in [(0..50, &long_runs[..]), (50..125, &[])] {
        for nth in serves {
            bench.read((100 + 10 * nth) * MIB, Priority::Foreground);
            let served = bench.serve()[0].id;
            others.retain(|&id| id != served);
        }
        assert_eq!(others, left);
    }
}

#[test]
fn reads_that_lie_close_go_as_one_and_each_gets_its_own_bytes() {
    let mut bench = Bench::seeking();
    let reads =
        [90, 7, 90, 200].map(|sector| (bench.read(sector * SECTOR, Priority::Bulk), sector));
    let parts = bench.serve();
    for (id, sector) in reads {
        let part = parts.iter().find(|part| part.id == id).unwrap();
        assert_eq!(part.result, Ok(vec![sector as u8; SECTOR as usize].into()));
    }
}

#[test]
fn a_bad_sector_between_two_reads_fails_neither() {
    let mut bench = Bench::seeking();
    let reads = [0, 2].map(|sector| bench.read(sector * SECTOR, Priority::Foreground));
    let id = bench.elevator.pop().unwrap().id;
    let failure = Completion { id, result: Err(IoError("sector 1".into())) };
    assert!(bench.elevator.complete(&failure).unwrap().is_empty());
    for id in reads {
        let [part] = &bench.serve()[..] else { panic!("merged again") };
        assert_eq!((part.id, part.result.as_ref().unwrap().len()), (id, SECTOR as usize));
    }
}

#[test]
fn the_wait_quoted_to_a_get_is_for_the_run_in_flight_other_first_reads_and_a_commit_that_is_due() {
    let mut bench = Bench::seeking();
    let [one, flush] = [SECTOR, 0].map(|bytes| bench.elevator.detector.price(1, bytes));
    assert_eq!(bench.elevator.read_wait(true), Duration::ZERO);
    bench.read(100 * MIB, Priority::Foreground);
    bench.elevator.pop().unwrap();
    bench.read(200 * MIB, Priority::Foreground);
    bench.read(300 * MIB, Priority::Bulk);
    bench.write(400 * MIB, Priority::Foreground);
    let elevator = &mut bench.elevator;
    assert_eq!(elevator.read_wait(false), 2 * one);
    assert_eq!(elevator.read_wait(true), 2 * one + transfer_time(SECTOR / 2));

    assert!(!elevator.take_turn());
    elevator.next_turn_at = elevator.now + 3 * one;
    assert_eq!(elevator.read_wait(false), 2 * one);
    elevator.next_turn_at = elevator.now + one;
    assert_eq!(elevator.read_wait(false), 3 * one + flush);
    (elevator.turn, elevator.turn_awaited) = (Some(elevator.now), false);
    assert_eq!(elevator.read_wait(false), 3 * one + flush);
}

#[test]
fn few_long_reads_go_at_once_while_a_commit_waits() {
    for (len, commit_waits, at_once) in [(MIB, true, 2), (MIB, false, 16), (SECTOR, true, 16)] {
        let mut bench = Bench::seeking();
        for nth in 1..=64 {
            let read = Command::Read { offset: 10 * nth * MIB, len: len as usize };
            bench.push(read, Priority::Foreground);
        }
        if commit_waits {
            bench.write(0, Priority::Foreground);
        }
        assert_eq!(std::iter::from_fn(|| bench.elevator.pop()).count(), at_once);
    }
}
