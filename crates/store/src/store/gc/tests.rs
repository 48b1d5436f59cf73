//! The choices of garbage collection, in states that a workload reaches only by luck.

use std::time::Duration;

use bytes::Bytes;
use cairn_disk::{Command, Completion, Priority};

use super::*;
use crate::store::Reading;
use crate::{Config, Geometry, Label, recovery};

/// A store whose table of extents is made up, and that does no I/O of its own accord.
struct Bench {
    store: Store,
    /// Half live, and closed long ago.
    old: ExtentId,
    /// A quarter live, and closed just now.
    young: ExtentId,
}

impl Bench {
    fn new() -> Self {
        let geometry = Geometry::tiny(256);
        let (mut store, _) =
            Store::new(recovery::format(Label([0; 32]), geometry), Config::default(), 0);
        let extents = &mut store.medium.extents;
        let [old, young] = [2, 4].map(|share| {
            extents.clock += 1000;
            let extent = extents.allocate(Role::GcOutput).unwrap();
            extents.add_live(extent, (geometry.extent_bytes / share).into());
            extents.close(extent, Dependency::NONE);
            extent
        });
        Self { store, old, young }
    }

    fn leave_free(&mut self, free: u32) {
        while self.store.medium.extents.free_count() > free {
            self.store.medium.extents.allocate(Role::Index);
        }
    }

    fn best(&self) -> ExtentId {
        self.store.rank([self.old, self.young].into_iter())[0]
    }

    fn show_that_it_seeks(&mut self) {
        let (medium, place) = (&mut self.store.medium, Place::start_of(self.old));
        while !medium.scheduler.seeks() {
            let span = (place, place.plus(1));
            medium.read(span, Priority::Foreground, Dependency::NONE, Reading::IndexScrub);
            let mut issued = std::iter::from_fn(|| medium.scheduler.poll_io());
            let id = issued.find(|io| matches!(io.command, Command::Read { .. })).unwrap().id;
            medium.scheduler.set_time(medium.scheduler.now() + Duration::from_millis(8));
            medium.scheduler.handle_completion(Completion { id, result: Ok(Bytes::from("read")) });
        }
    }
}

#[test]
fn with_no_room_even_for_deletes_the_emptiest_extent_goes_first() {
    let mut bench = Bench::new();
    let reserve_for = bench.store.reserve_for(Need::Record);
    bench.leave_free(reserve_for);
    assert_eq!(bench.best(), bench.old);
    bench.leave_free(reserve_for - 1);
    assert_eq!(bench.best(), bench.young);
    bench.store.medium.extents.resetting += 1;
    assert_eq!(bench.best(), bench.old);
}

#[test]
fn a_hard_disk_that_is_short_of_room_is_greedy_only_for_as_long_as_a_peak_can_last() {
    let mut bench = Bench::new();
    bench.show_that_it_seeks();
    bench.store.medium.extents.clock += 100_000;
    bench.store.medium.extents.claim(bench.young, Role::Closed);
    bench.store.advance_gc();
    assert_eq!(bench.best(), bench.old);
    bench.leave_free(bench.store.low_water());
    assert_eq!(bench.best(), bench.young);
    bench.store.medium.extents.clock += 100_000;
    bench.store.medium.extents.claim(bench.young, Role::Closed);
    assert_eq!(bench.best(), bench.old);
}

#[test]
fn flash_keeps_more_extents_free_once_a_writer_has_waited_for_one() {
    let mut bench = Bench::new();
    let extent_bytes = u64::from(bench.store.medium.geometry.extent_bytes);
    bench.leave_free(bench.store.low_water());
    assert!(!bench.store.wants_room());
    for waited in [Duration::ZERO, Duration::from_secs(1)] {
        bench.store.gc.cushion.observe(true, waited);
    }
    bench.store.adapt_cushion();
    assert!(bench.store.wants_room() && bench.store.gc.cushion.bytes == extent_bytes);
    bench.store.medium.extents.resetting += 1;
    assert!(!bench.store.wants_room());

    for _ in 0..20 {
        bench.store.gc.cushion.observe(true, Duration::ZERO);
        bench.store.gc.cushion.observe(true, Duration::from_secs(1));
        bench.store.medium.extents.clock += 1;
        bench.store.adapt_cushion();
    }
    assert_eq!(bench.store.gc.cushion.bytes / extent_bytes, 256 / CUSHION_SHARE);
}

#[test]
fn padding_is_squeezed_out_only_with_room_to_spare_and_then_to_the_end_of_the_survey() {
    let mut bench = Bench::new();
    bench.store.medium.extents.padded.extend((0..40).map(ExtentId));
    assert_eq!(bench.store.low_water(), 8);
    bench.leave_free(18);
    assert!(bench.store.wants_victim() && bench.store.index_victims());
    bench.leave_free(17);
    assert!(bench.store.wants_victim());
    bench.store.gc.victims_left = 0;
    assert!(!bench.store.wants_victim());
}

#[test]
fn moves_borrow_until_a_delete_has_room_again() {
    for (spare, loan) in [(0, Some(Loan::Most)), (1, None)] {
        let mut bench = Bench::new();
        bench.leave_free(bench.store.reserve_for(Need::Record) + spare);
        bench.store.gc.borrows = Some(Loan::Most);
        bench.store.advance_gc();
        assert_eq!(bench.store.gc.borrows, loan);
    }
}

#[test]
fn an_extent_that_is_dear_is_passed_over_while_room_is_owed_and_until_the_next_compaction() {
    let mut bench = Bench::new();
    bench.store.index.tally.bytes = 100_000;
    bench.store.gc.dear.insert(bench.old);
    bench.leave_free(13);
    assert_eq!(bench.best(), bench.old);
    bench.leave_free(12);
    assert_eq!(bench.best(), bench.young);
    bench.store.gc.reconsider();
    assert_eq!(bench.best(), bench.old);
}

#[test]
fn a_compaction_that_lacks_room_is_saved_for_at_half_the_pace_of_the_log() {
    let mut bench = Bench::new();
    bench.store.index.tally.bytes = 100_000;
    let (low_water, needed) = (bench.store.low_water(), 8);
    bench.leave_free(low_water);
    assert!(!bench.store.wants_room() && bench.store.kept_for_compactions() == 1);
    assert!(!bench.store.admit_compaction(Some(needed)) && bench.store.wants_room());
    for (filled, kept) in [(1, 1), (5, 3), (100, needed)] {
        bench.store.medium.extents.clock += filled;
        let room = (bench.store.kept_for_compactions(), bench.store.unsaved_for_compactions());
        assert_eq!(room, (kept, needed - kept));
    }
    bench.store.admit_compaction(None);
    assert!(bench.store.owes_compaction_room() && bench.store.recall_compaction_room());
    assert!(bench.store.kept_for_compactions() == needed && !bench.store.owes_compaction_room());
}
