//! How few free extents a busy disk makes do with, and who waits when they run out.

use std::collections::VecDeque;

use cairn_disk::Priority;
use cairn_store::*;
use futures::FutureExt;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::fixture::*;

const EXTENTS: u32 = 512;

/// Objects of one size that are overwritten evenly.
struct Churn {
    disk: Fixture,
    keys: u64,
    blocks: Vec<Block>,
    rng: Xoshiro256PlusPlus,
    puts: u64,
}

impl Churn {
    fn new(disk: Fixture, keys: u64, size: usize) -> Self {
        let rng = Xoshiro256PlusPlus::seed_from_u64(0);
        Self { disk, keys, blocks: blocks(&body(0, size)), rng, puts: 0 }
    }

    fn submit(&mut self) -> Pending<Written> {
        let name =
            if self.puts < self.keys { self.puts } else { self.rng.random_range(0..self.keys) };
        self.puts += 1;
        self.disk.store.put(header(format!("{name:020}"), self.puts), self.blocks.clone())
    }

    /// Puts eight at once, and gives the state after.
    fn step(&mut self) -> Stats {
        let puts: Vec<_> = (0..8).map(|_| self.submit()).collect();
        puts.into_iter().for_each(|put| assert!(self.disk.wait(put).is_ok()));
        self.disk.store.stats()
    }

    fn turn_over(&mut self, times: u64) -> Vec<Stats> {
        (0..times * self.keys / 8).map(|_| self.step()).collect()
    }
}

#[test]
fn the_room_for_a_compaction_is_lent_while_there_is_garbage_enough_and_saved_up_when_one_is_due() {
    let mean_free = [3_000, 4_100].map(|keys| {
        let mut churn = Churn::new(Fixture::new(EXTENTS), keys, 3_000);
        let before = churn.turn_over(3).pop().unwrap();
        let steady = churn.turn_over(2);
        let after = churn.disk.store.stats();
        assert!(after.compactions > before.compactions + 5 && after.index_runs < 10);
        assert_eq!(after.abandoned_compactions, 0);
        steady.iter().map(|stats| stats.free_extents).sum::<u32>() / steady.len() as u32
    });
    // A compaction of everything takes about 20 extents of the first and 27 of the second.
    assert!(mean_free[0] < 16 && mean_free[1] > 27, "{mean_free:?}");
}

#[test]
fn with_the_room_for_a_compaction_lent_extents_of_tiny_objects_are_left_alone() {
    const TINY: u64 = 12_000;
    let disk = Fixture::new(EXTENTS);
    // One at a time, so that they are mostly padding, and are packed together at once.
    (0..TINY).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 10)), Ok(Written::Applied)));
    let mut churn = Churn::new(disk, 2_400, 3_000);
    // Until some are forgotten the index is too large for lending.
    churn.turn_over(2);
    for n in (0..TINY).filter(|n| n % 3 != 0) {
        assert_eq!(churn.disk.wait(churn.disk.store.forget(key(n), version(1))), Ok(true));
    }
    let place = |churn: &Churn, n| churn.disk.stat(n).unwrap().unwrap().object.unwrap().position;
    let places = |churn: &Churn| (0..TINY).step_by(3).map(|n| place(churn, n)).collect::<Vec<_>>();
    let before = places(&churn);
    churn.turn_over(3);
    let moved = before.iter().zip(places(&churn)).filter(|(was, is)| *was != is).count();
    assert!(moved < before.len() / 10, "{moved} were moved");
}

#[test]
fn gc_goes_on_while_the_next_victims_are_indexed() {
    let config = Config { slice_entries: 32, ..Config::default() };
    let mut churn = Churn::new(Fixture::with(Geometry::tiny(EXTENTS), config, 0), 3_600, 3_000);
    let mut before = churn.turn_over(2).pop().unwrap();
    let mut reverse_index_builds = 0;
    for _ in 0..churn.keys {
        let mut put = churn.submit();
        loop {
            let now = churn.disk.store.stats();
            if now.reverse_index_builds > before.reverse_index_builds {
                assert!(now.reclaimed_extents > before.reclaimed_extents);
                reverse_index_builds += 1;
            }
            before = now;
            if (&mut put).now_or_never().is_some() {
                break;
            }
            assert!(churn.disk.rig.step());
        }
    }
    assert!(reverse_index_builds > 10);
}

#[test]
fn when_room_runs_short_long_bodies_wait_and_small_puts_go_on() {
    let mut churn = Churn::new(Fixture::new(EXTENTS), 3_600, 3_000);
    churn.turn_over(2);
    let store = churn.disk.store.clone();
    let before = store.stats().put_bytes;
    let long = |n| store.put_at(Priority::Bulk, header(n, 1), blocks(&body(n, 10_000)));
    let long: Vec<_> = (0..100).map(long).collect();
    let stuck = store.stats().put_bytes;
    assert!(stuck < before + 100 * 10_000);
    assert!(store.stats().controls.is_active(Control::LargeWriteThrottle));

    let small: Vec<_> = (0..3).map(|_| churn.submit()).collect();
    assert_eq!(store.stats().put_bytes, stuck + 3 * 3_000);
    long.into_iter().chain(small).for_each(|put| assert!(churn.disk.wait(put).is_ok()));
}

#[test]
fn a_control_loop_is_reported_once_when_it_starts_and_once_when_it_stops() {
    let mut churn = Churn::new(Fixture::new(EXTENTS), 3_600, 3_000);
    let store = churn.disk.store.clone();
    churn.step();
    assert_eq!(store.tick(), []);
    churn.turn_over(2);
    assert!(store.tick().contains(&("gc", true)));
    churn.turn_over(1);
    churn.disk.settle();
    assert!(store.stats().controls.is_active(Control::Gc));
    let changes = (0..60).flat_map(|_| store.tick()).filter(|(name, _)| *name == "gc");
    assert_eq!(changes.collect::<Vec<_>>(), [("gc", false)]);
    assert!(!store.stats().controls.is_active(Control::Gc));
}

/// Whether a flush ends within three turnovers of a disk that 400 clients keep overwriting.
fn a_flush_ends_among_small_puts(with_abandoned_upload: bool) -> bool {
    let config = Config { rotational: true, ..Config::default() };
    let disk = Fixture::with(Geometry::tiny(1_000), config, 0);
    let (bytes, mut rng) = (body(0, 2_000), Xoshiro256PlusPlus::seed_from_u64(0));
    let keys = disk.store.capacity_bytes() * 92 / 100 / 2_300;
    (0..keys).for_each(|n| assert_eq!(disk.put(n, 1, &bytes), Ok(Written::Applied)));

    disk.rig.seek();
    let (mut puts, mut flush) = (VecDeque::new(), None);
    for counter in 2..4 * keys {
        puts.push_back(disk.store.put(header(rng.random_range(0..keys), counter), blocks(&bytes)));
        if puts.len() == 400 {
            disk.wait(puts.pop_front().unwrap()).unwrap();
        }
        if counter % 100 == 0 {
            disk.store.tick();
        }
        if counter == keys {
            if with_abandoned_upload {
                let mut upload = disk.wait(disk.store.upload(20_000)).unwrap();
                drop(upload.append(blocks(&body(1, 10_000))));
            }
            flush = Some(disk.store.flush());
        }
        if flush.as_mut().is_some_and(|flush| flush.now_or_never().is_some()) {
            return true;
        }
    }
    false
}

#[test]
fn a_large_write_that_gives_way_does_not_hold_up_a_flush_for_ever() {
    assert!(a_flush_ends_among_small_puts(false), "the control");
    assert!(a_flush_ends_among_small_puts(true), "the flush never ends");
}
