use super::*;

/// A scheduler whose I/O the test completes by hand.
struct Bench {
    scheduler: Scheduler<&'static str, ()>,
}

impl Bench {
    fn new() -> Self {
        Self {
            scheduler: Scheduler::new(&Config { window_bytes: 1000, ..Config::default() }, 1 << 30),
        }
    }

    fn write(&mut self, bytes: usize, priority: Priority, after: Dependency) -> Dependency {
        self.scheduler.write(0, vec![0; bytes].into(), priority, Activity::Commit, after)
    }

    /// What it issues now, a letter each, and their ids.
    fn issued(&mut self) -> (String, Vec<IoId>) {
        let letter = |io: Io| match io.command {
            Command::Read { .. } => ('r', io.id),
            Command::Write { .. } => ('w', io.id),
            Command::Flush | Command::FlushFlash => ('f', io.id),
            Command::Yield(_) => ('y', io.id),
        };
        std::iter::from_fn(|| self.scheduler.poll_io()).map(letter).unzip()
    }

    fn expect(&mut self, letters: &str) -> Vec<IoId> {
        let (issued, ids) = self.issued();
        assert_eq!(issued, letters);
        ids
    }

    fn complete(&mut self, id: IoId) {
        self.scheduler.handle_completion(Completion { id, result: Ok(Bytes::new()) });
    }

    fn pass(&mut self, letters: &str) {
        self.expect(letters).into_iter().for_each(|id| self.complete(id));
    }
}

#[test]
fn nothing_is_flushed_until_it_is_wanted_or_half_the_window_is_used() {
    let mut bench = Bench::new();
    let first = bench.write(499, Priority::Foreground, Dependency::NONE);
    bench.pass("w");
    bench.pass("");
    assert!(bench.scheduler.is_idle() && !bench.scheduler.is_busy());
    bench.scheduler.want(first);
    assert!(bench.scheduler.is_busy());
    bench.pass("f");
    assert!(bench.scheduler.is_durable(first));

    bench.write(250, Priority::Foreground, Dependency::NONE);
    bench.write(250, Priority::Foreground, Dependency::NONE);
    bench.pass("ww");
    assert_eq!(bench.scheduler.pending_bytes(), 500);
    bench.write(499, Priority::Foreground, Dependency::NONE);
    assert!(bench.scheduler.has_window());
    bench.write(1, Priority::Foreground, Dependency::NONE);
    assert!(!bench.scheduler.has_window());
    bench.pass("wwf");
    let IoStats { writes, written_bytes, flushes, .. } = bench.scheduler.stats;
    assert_eq!(
        (writes, written_bytes, flushes, bench.scheduler.pending_bytes()),
        (5, 1499, 2, 500)
    );
}

#[test]
fn a_flush_does_not_count_for_a_write_that_completed_after_it_was_issued() {
    let mut bench = Bench::new();
    let early = bench.write(1, Priority::Foreground, Dependency::NONE);
    let late = bench.write(1, Priority::Foreground, Dependency::NONE);
    bench.scheduler.want(early);
    let writes = bench.expect("ww");
    bench.complete(writes[0]);
    let flush = bench.expect("f");
    bench.complete(writes[1]);
    bench.scheduler.want(late);
    bench.expect("");
    bench.complete(flush[0]);
    assert!(bench.scheduler.is_durable(early) && !bench.scheduler.is_durable(late));
    bench.pass("f");
    assert!(bench.scheduler.is_durable(late));
}

#[test]
fn a_flush_waits_for_wanted_foreground_writes_that_were_in_flight_and_for_no_others() {
    let mut bench = Bench::new();
    for priority in [Priority::Foreground, Priority::Foreground, Priority::Background] {
        let write = bench.write(1, priority, Dependency::NONE);
        bench.scheduler.want(write);
    }
    let writes = bench.expect("www");
    bench.complete(writes[0]);
    let later = bench.write(1, Priority::Foreground, Dependency::NONE);
    bench.scheduler.want(later);
    bench.expect("w");
    bench.complete(writes[1]);
    bench.expect("f");
}

#[test]
fn a_write_behind_a_barrier_is_issued_once_the_barrier_is_durable() {
    let mut bench = Bench::new();
    let promise = bench.scheduler.promise();
    let second = bench.write(1, Priority::Foreground, promise);
    bench.scheduler.answer("done", second);
    bench.pass("");
    let first = bench.write(1, Priority::Foreground, Dependency::NONE);
    bench.scheduler.keep(promise, &[first]);
    for letters in ["w", "f", "w", "f"] {
        assert!(bench.scheduler.poll_notice().is_none());
        bench.pass(letters);
    }
    assert!(matches!(bench.scheduler.poll_notice(), Some(Notice::Answer("done"))));
}

#[test]
fn a_reset_waits_for_the_last_read_of_its_extent() {
    let mut bench = Bench::new();
    for extent in [ExtentId(1), ExtentId(1), ExtentId(2)] {
        let read = Read {
            extent,
            offset: 0,
            len: 512,
            priority: Priority::Foreground,
            activity: Activity::Get,
            reader: (),
        };
        bench.scheduler.read(read, Dependency::NONE);
    }
    assert!(!bench.scheduler.is_idle() && !bench.scheduler.is_busy());
    bench.scheduler.reset(ExtentId(1), &[]);
    let reads = bench.expect("rrr");
    for read in &reads[..2] {
        assert!(bench.scheduler.poll_notice().is_none());
        bench.complete(*read);
        assert!(matches!(bench.scheduler.poll_notice(), Some(Notice::Read((), Ok(_)))));
    }
    assert!(matches!(bench.scheduler.poll_notice(), Some(Notice::Reset(ExtentId(1)))));
    let IoStats { reads, read_bytes, resets, resets_behind_reads, .. } = bench.scheduler.stats;
    assert_eq!((reads, read_bytes, resets, resets_behind_reads), (3, 1536, 1, 1));
}

#[test]
fn joining_with_what_is_durable_adds_nothing_and_wanting_visits_each_node_once() {
    let mut bench = Bench::new();
    let [a, b] = [(); 2].map(|()| bench.write(1, Priority::Foreground, Dependency::NONE));
    let scheduler = &mut bench.scheduler;
    assert_eq!([scheduler.and(a, Dependency::NONE), scheduler.and(Dependency::NONE, a)], [a, a]);

    let before = scheduler.stats.graph_steps;
    let both = scheduler.and(a, b);
    assert!(!scheduler.is_wanted(a));
    scheduler.want(both);
    scheduler.want(both);
    assert!(scheduler.is_wanted(a));
    assert_eq!(scheduler.stats.graph_steps - before, 1 + 3 + 1);
}

#[test]
fn only_the_edge_that_is_omitted_is_left_out() {
    let mut scheduler = Scheduler::<(), ()>::new(
        &Config { omit: Some(Edge::RunBeforeSuperblock), ..Config::default() },
        1 << 30,
    );
    let promise = scheduler.promise();
    assert_eq!(scheduler.edge(Edge::RunBeforeSuperblock, promise), Dependency::NONE);
    assert_eq!(scheduler.edge(Edge::LogBeforeSuperblock, promise), promise);
}

#[test]
fn on_flash_long_bodies_wait_while_much_of_what_clients_wrote_is_in_flight() {
    let (mut bench, half_bytes) = (Bench::new(), FLASH_QUEUE_BYTES as usize / 2);
    bench.write(half_bytes, Priority::Foreground, Dependency::NONE);
    bench.write(half_bytes, Priority::Background, Dependency::NONE);
    assert!(!bench.scheduler.is_turn_full());
    bench.write(half_bytes, Priority::Bulk, Dependency::NONE);
    let writes = bench.expect("www");
    bench.complete(writes[1]);
    assert!(bench.scheduler.is_turn_full());
    bench.complete(writes[0]);
    assert!(!bench.scheduler.is_turn_full());
    bench.write(half_bytes, Priority::Foreground, Dependency::NONE);
    assert!(bench.scheduler.is_turn_full());
}
