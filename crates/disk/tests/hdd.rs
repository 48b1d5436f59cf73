//! The model of a hard disk, in simulated time.

#![cfg(test)]

use std::time::Duration;

use cairn_disk::WritePolicy::{WriteBack, WriteThrough};
use cairn_disk::{Activity, Command, Hdd, Io, IoId, Priority, WritePolicy};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const DISK_BYTES: u64 = 4 << 30;
const SECTOR: u64 = 4096;
const MIB: u64 = 1 << 20;

static ZEROS: [u8; MIB as usize] = [0; MIB as usize];

fn read(offset: u64, len: u64) -> Command {
    Command::Read { offset, len: len as usize }
}

fn write(offset: u64, len: u64) -> Command {
    Command::Write { offset, data: ZEROS[..len as usize].into() }
}

/// The same sector for the same `nth`, anywhere in the first `bytes`.
fn scattered(nth: u64, bytes: u64) -> u64 {
    Xoshiro256PlusPlus::seed_from_u64(nth).random_range(0..bytes / SECTOR) * SECTOR
}

/// A disk and its clock. Requests are numbered from 0.
struct Bench {
    hdd: Hdd<u64>,
    now: Duration,
    pushed: u64,
}

impl Bench {
    fn new(size_bytes: u64, policy: WritePolicy) -> Self {
        Self { hdd: Hdd::new(size_bytes, policy), now: Duration::ZERO, pushed: 0 }
    }

    fn push(&mut self, command: Command) -> u64 {
        let activity = match command {
            Command::Read { .. } => Activity::Get,
            _ => Activity::Commit,
        };
        let io = Io { id: IoId(self.pushed), command, priority: Priority::Foreground, activity };
        self.hdd.push(self.now, io, self.pushed);
        self.pushed += 1;
        self.pushed - 1
    }

    fn complete(&mut self) -> u64 {
        loop {
            self.now = self.hdd.next_event().expect("something is in flight");
            if let Some(nth) = self.hdd.poll(self.now) {
                return nth;
            }
        }
    }

    /// Keeps `depth` requests in flight, as `fio` does, and says how many complete in a second.
    fn rate(&mut self, depth: u64, command: impl Fn(u64) -> Command) -> f64 {
        const WARMUP: u64 = 600;
        const MEASURED: u64 = 3600;
        (0..depth).for_each(|nth| _ = self.push(command(nth)));
        let mut run = |requests| {
            for _ in 0..requests {
                self.complete();
                self.push(command(self.pushed));
            }
            self.now
        };
        let began = run(WARMUP);
        MEASURED as f64 / (run(MEASURED) - began).as_secs_f64()
    }
}

fn rate(policy: WritePolicy, depth: u64, command: impl Fn(u64) -> Command) -> f64 {
    Bench::new(DISK_BYTES, policy).rate(depth, command)
}

#[track_caller]
fn assert_near(what: &str, measured: f64, expected: f64) {
    println!("{what}: {measured:.1} for {expected}");
    assert!((measured / expected - 1.0).abs() < 0.1, "{what}: {measured:.1} for {expected}");
}

fn random_read(nth: u64) -> Command {
    read(scattered(nth, DISK_BYTES), SECTOR)
}

fn random_write(nth: u64) -> Command {
    write(scattered(nth, DISK_BYTES), SECTOR)
}

/// Every `group` of writes is followed by a flush.
fn flushed(group: u64, write: impl Fn(u64) -> Command) -> impl Fn(u64) -> Command {
    move |nth| match nth % (group + 1) == group {
        true => Command::Flush,
        false => write(nth - nth / (group + 1)),
    }
}

#[test]
fn it_agrees_within_a_tenth_with_the_table_in_platters_readme() {
    for (depth, expected) in [(1, 80.0), (4, 109.0), (16, 176.0)] {
        assert_near("random reads", rate(WriteBack, depth, random_read), expected);
    }
    assert_near("cached random writes", rate(WriteBack, 16, random_write), 399.0);
    assert_near("uncached random writes", rate(WriteThrough, 16, random_write), 178.0);
    for (first_mib, expected) in [(0, 256.0), (3896, 130.0)] {
        let mibs = rate(WriteBack, 2, |nth| read((first_mib + nth % 200) * MIB, MIB));
        assert_near("sequential MB", mibs * MIB as f64 / 1e6, expected);
    }
    for policy in [WriteBack, WriteThrough] {
        let appends = rate(policy, 1, flushed(1, |nth| write(nth * SECTOR, SECTOR))) / 2.0;
        assert_near("flushed appends", appends, 120.0);
    }
}

#[test]
fn it_agrees_within_a_tenth_with_what_fio_gets_from_platter_in_a_stores_patterns() {
    let narrow = |nth| read(scattered(nth, 400 * MIB), SECTOR);
    assert_near("reads within a tenth of the disk", rate(WriteBack, 1, narrow), 142.3);
    let long = |nth| read(scattered(nth, DISK_BYTES - MIB), MIB);
    assert_near("random reads of 1 MiB", rate(WriteBack, 1, long), 53.5);
    for (policy, scattered, streamed) in [(WriteBack, 106.9, 251.7), (WriteThrough, 78.5, 80.8)] {
        let writes = rate(policy, 1, flushed(8, random_write)) * 8.0 / 9.0;
        assert_near("random writes, flushed in eights", writes, scattered);
        let writes = rate(policy, 1, |nth| write(nth % 200 * MIB, MIB));
        assert_near("sequential writes of 1 MiB, one at a time", writes, streamed);
    }
}

#[test]
fn a_disk_of_any_size_spans_the_whole_stroke_and_accounts_for_all_its_time() {
    for size_bytes in [2 * MIB, 256 * MIB, DISK_BYTES, 16_000_000_000_000] {
        let mut bench = Bench::new(size_bytes, WriteBack);
        bench.rate(1, |nth| read(scattered(nth, size_bytes), SECTOR));
        let work = bench.hdd.usage().of(Activity::Get);
        let mean_ms = |time: Duration| time.as_secs_f64() * 1e3 / work.accesses as f64;
        assert_near("mean seek", mean_ms(work.time.seek), 8.1);
        assert_near("mean rotation", mean_ms(work.time.rotation), 4.1);
        let on_the_link = Duration::from_micros(100) * work.accesses as u32;
        assert_eq!(work.time.total() + on_the_link, bench.now);
        assert_eq!((work, work.bytes), (bench.hdd.usage().total(), work.accesses * SECTOR));
    }
}

#[test]
fn a_flush_pays_for_every_cached_write_and_holds_up_a_later_read() {
    let mut bench = Bench::new(DISK_BYTES, WriteBack);
    for nth in 0..20 {
        assert_eq!(bench.push(random_write(nth)), bench.complete());
    }
    let cached_read = bench.push(random_read(19));
    assert_eq!(bench.complete(), cached_read);
    assert!(bench.now < Duration::from_millis(3), "none of that needed the head");

    let later = [Command::Flush, random_read(100)].map(|command| bench.push(command));
    assert_eq!(bench.complete(), later[0]);
    let written = bench.hdd.usage().of(Activity::Commit);
    assert!(written.accesses == 20 && bench.now >= written.time.total());
    assert_eq!(bench.complete(), later[1]);
}

#[test]
fn with_the_cache_off_a_write_waits_for_the_platter_and_a_flush_for_nothing() {
    let mut bench = Bench::new(DISK_BYTES, WriteThrough);
    let pushed = [write(DISK_BYTES - SECTOR, SECTOR), Command::Flush].map(|it| bench.push(it));
    assert_eq!([bench.complete(), bench.complete()], [pushed[1], pushed[0]]);
    assert!(bench.now > Duration::from_millis(15));
}

#[test]
fn a_sequential_run_overtakes_a_far_read_for_half_a_second_and_no_longer() {
    let mut bench = Bench::new(DISK_BYTES, WriteBack);
    bench.push(read(0, MIB));
    let far = bench.push(read(DISK_BYTES - SECTOR, SECTOR));
    bench.push(read(MIB, MIB));
    for nth in 2..1000 {
        if bench.complete() == far {
            break;
        }
        bench.push(read(nth * MIB, MIB));
    }
    assert!((500..530).contains(&bench.now.as_millis()), "{:?}", bench.now);
}

#[test]
fn a_caller_that_polls_late_does_not_slow_the_disk() {
    let [mut prompt, mut late] = [(); 2].map(|()| Bench::new(DISK_BYTES, WriteBack));
    for nth in 0..50 {
        prompt.push(random_read(nth));
        late.push(random_read(nth));
    }
    let order: Vec<_> = (0..50).map(|_| prompt.complete()).collect();
    assert_eq!(std::iter::from_fn(|| late.hdd.poll(prompt.now)).collect::<Vec<_>>(), order);
    assert_eq!(late.hdd.usage(), prompt.hdd.usage());
}
