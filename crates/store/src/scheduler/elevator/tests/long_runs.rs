use super::*;
use crate::tuning::{BULK_DEADLINE, FIRST_READ_WAIT, GATHER_BYTES, STARVING_AFTER};

#[test]
fn long_runs_go_one_at_a_time_and_housekeeping_last_unless_it_is_much_nearer() {
    let mut bench = Bench::new(POLICIES[0]);
    let [body, bulk, gc, lazy, scrub] = [18, 4, 3, 2, 1].map(|nth| LOG + nth * 8 * MIB);
    bench.write(lazy, GATHER_BYTES, Priority::Background);
    bench.read(scrub, SECTOR, Priority::Background, Activity::Scrub);
    bench.read(gc, SECTOR, Priority::Background, Activity::Gc);
    bench.write(body, SECTOR, Priority::Bulk);
    bench.read(bulk, SECTOR, Priority::Bulk, Activity::Get);
    bench.submit();
    assert_eq!(bench.starts(), [bulk]);
    bench.finish();
    assert_eq!(bench.starts(), [bulk, body, gc, lazy, scrub]);

    let mut bench = Bench::new(POLICIES[0]);
    bench.write(DISK_BYTES - MIB, SECTOR, Priority::Bulk);
    bench.read(MIB, SECTOR, Priority::Background, Activity::Gc);
    bench.finish();
    assert_eq!(bench.starts(), [MIB, DISK_BYTES - MIB]);
}

#[test]
fn the_nearest_run_goes_first_unless_another_has_waited_much_longer() {
    let (near, far) = (8 * MIB, DISK_BYTES / 2);
    for (waited, first) in [(Duration::ZERO, near), (BULK_DEADLINE * 2, far)] {
        let mut bench = Bench::new(POLICIES[0]);
        bench.read(far, MIB, Priority::Bulk, Activity::Get);
        bench.scheduler.set_time(waited);
        bench.read(near, MIB, Priority::Bulk, Activity::Get);
        bench.submit();
        assert_eq!(bench.starts(), [first]);
    }
}

#[test]
fn a_run_does_not_begin_in_the_middle_of_a_body_that_lies_before_the_head() {
    let mut bench = Bench::new(POLICIES[0]);
    bench.get_at(LOG);
    bench.finish();
    bench.sent.clear();
    (0..3).for_each(|nth| bench.write(nth * MIB, MIB, Priority::Bulk));
    bench.finish();
    assert_eq!(bench.starts(), [0]);
    assert_eq!(bench.spans()[0].end, 3 * MIB);
}

/// One that has just read the first window of a get, while a scrub was waiting.
fn after_first_window() -> Bench {
    let mut bench = Bench::new(POLICIES[0]);
    bench.read(0, MIB, Priority::Foreground, Activity::Get);
    bench.submit();
    bench.read(LOG, MIB, Priority::Background, Activity::Scrub);
    bench.step();
    bench.submit();
    bench
}

#[test]
fn the_rest_of_a_get_follows_its_first_window_unless_a_first_read_has_waited_too_long() {
    for waited in [Duration::ZERO, FIRST_READ_WAIT] {
        let mut bench = after_first_window();
        let other = bench.get();
        bench.scheduler.set_time(bench.now + waited);
        bench.submit();
        bench.read(MIB, 4 * MIB, Priority::Bulk, Activity::Get);
        bench.submit();
        assert_eq!(bench.starts(), [0, if waited.is_zero() { MIB } else { other }]);
    }
}

#[test]
fn the_timer_ends_the_wait_for_the_rest_of_a_get_although_the_clock_stands_still() {
    let mut bench = after_first_window();
    let other = bench.get();
    bench.submit();
    assert_eq!(bench.starts(), [0]);
    let (_, id) = bench.timers.pop_first().unwrap();
    bench.scheduler.handle_completion(Completion { id, result: Ok(Bytes::new()) });
    bench.submit();
    assert_eq!(bench.starts(), [0, other]);
}

#[test]
fn an_overdue_run_goes_beside_a_first_read_only_once_it_is_starving() {
    for (more, first) in [(Duration::ZERO, scattered(1)), (STARVING_AFTER, 0)] {
        let mut bench = Bench::new(POLICIES[0]);
        bench.read(0, 4 * MIB, Priority::Bulk, Activity::Get);
        bench.scheduler.set_time(BULK_DEADLINE + more);
        bench.get();
        bench.submit();
        assert_eq!(bench.starts(), [first]);
    }
}

#[test]
fn a_run_that_has_given_way_goes_ahead_of_a_commit_that_is_due_only_once_it_is_starving() {
    for (more, commits) in [(Duration::ZERO, true), (STARVING_AFTER, false)] {
        let mut bench = Bench::new(POLICIES[0]);
        bench.read(0, 4 * MIB, Priority::Bulk, Activity::Get);
        bench.scheduler.elevator.gave_way = true;
        bench.scheduler.await_batch(SECTOR);
        bench.scheduler.set_time(BULK_DEADLINE + more);
        assert_eq!(bench.scheduler.may_commit(), commits);
    }
}

#[test]
fn a_commit_of_records_alone_lets_runs_pass_for_longer_but_not_once_it_has_a_put_or_a_reader() {
    for (bytes, is_hurried, commits) in [(0, false, false), (SECTOR, false, true), (0, true, true)]
    {
        let mut bench = Bench::new(POLICIES[0]).loaded();
        bench.read(0, MIB, Priority::Background, Activity::Gc);
        bench.scheduler.await_batch(0);
        bench.scheduler.await_batch(bytes);
        bench.scheduler.set_time(bench.now + ms(70));
        if is_hurried {
            bench.scheduler.elevator.hurry();
        }
        assert_eq!(bench.scheduler.may_commit(), commits);
    }
}
