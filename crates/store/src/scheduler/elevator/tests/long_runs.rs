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
    for (more, first) in [(Duration::ZERO, scattered(1)), (STARVING_AFTER, LOG)] {
        let mut bench = Bench::new(POLICIES[0]);
        bench.read(LOG, 4 * MIB, Priority::Bulk, Activity::Get);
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

#[test]
fn short_reads_for_copies_go_with_their_neighbours_and_not_in_the_order_of_their_coming() {
    let mut bench = Bench::new(POLICIES[0]);
    let near = [1, 2, 3, 4].map(|nth| nth * 8 * MIB);
    for offset in near.into_iter().flat_map(|offset| [LOG + offset, offset]) {
        bench.read(offset, SECTOR, Priority::Background, Activity::Repair);
    }
    bench.submit();
    assert_eq!(bench.starts(), near);
}

#[test]
fn the_body_of_a_copy_goes_after_a_clients_and_after_garbage_collection() {
    let mut bench = Bench::new(POLICIES[0]);
    let places @ [body, gc, copy] = [3, 2, 1].map(|nth| nth * 8 * MIB);
    let (data, after) = (Bytes::from(sector(0)), Dependency::NONE);
    bench.scheduler.write(copy, data, Priority::Background, Activity::Body, after);
    bench.read(gc, SECTOR, Priority::Background, Activity::Gc);
    bench.write(body, SECTOR, Priority::Bulk);
    bench.finish();
    assert_eq!(bench.starts(), places);
}

/// How many runs `activity` gets in ten seconds in which garbage collection always has a read waiting.
fn runs_beside_gc(gc: Priority, activity: Activity) -> usize {
    let mut bench = Bench::new(POLICIES[0]);
    (1..30).for_each(|nth| bench.read(scattered(nth), MIB, Priority::Background, activity));
    (0..2).for_each(|nth| bench.read(scattered(1000 + nth), SECTOR, gc, Activity::Gc));
    for nth in 100.. {
        bench.read(scattered(nth), SECTOR, gc, Activity::Gc);
        bench.step();
        if bench.now > ms(10_000) {
            break;
        }
    }
    bench.sent.iter().filter(|io| io.activity == activity).count()
}

#[test]
fn copies_and_scrub_get_few_runs_while_garbage_collection_is_behind_and_the_index_no_fewer() {
    for activity in [Activity::Repair, Activity::Scrub] {
        assert!(runs_beside_gc(Priority::Background, activity) >= 12);
        assert!((2..=4).contains(&runs_beside_gc(Priority::Bulk, activity)));
    }
    assert!(runs_beside_gc(Priority::Bulk, Activity::Index) >= 12);
}

#[test]
fn between_the_steps_of_garbage_collection_that_is_behind_a_checkpoint_goes_before_a_nearer_copy() {
    let (copy, checkpoint) = (8 * MIB, DISK_BYTES - MIB);
    for (pause, first) in [(Duration::ZERO, checkpoint), (GC_LAG_TIME, copy)] {
        let mut bench = Bench::new(POLICIES[0]);
        bench.read(0, SECTOR, Priority::Bulk, Activity::Gc);
        bench.finish();
        bench.scheduler.set_time(bench.now + pause);
        let (data, after) = (Bytes::from(sector(0)), Dependency::NONE);
        bench.scheduler.write(checkpoint, data, Priority::Background, Activity::Index, after);
        bench.read(copy, SECTOR, Priority::Background, Activity::Repair);
        bench.submit();
        assert_eq!(bench.starts(), [0, first]);
    }
}

#[test]
fn scrub_lets_a_copy_go_first_however_near_it_is() {
    let mut bench = Bench::new(POLICIES[0]);
    bench.read(0, MIB, Priority::Background, Activity::Scrub);
    bench.read(DISK_BYTES - MIB, SECTOR, Priority::Background, Activity::Repair);
    bench.finish();
    assert_eq!(bench.starts(), [DISK_BYTES - MIB, 0]);
}
