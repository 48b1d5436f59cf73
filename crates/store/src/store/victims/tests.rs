//! The choices of garbage collection, in states that a workload reaches only by luck.

use std::time::Duration;

use super::*;
use crate::scheduler::Dependency;
use crate::store::space::Loan;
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
        let (mut store, _) = Store::new(
            recovery::format(Label([0; 32]), geometry, geometry.disk_bytes),
            Config::default(),
            0,
        );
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

    fn kept_and_unsaved(&self) -> (u32, u32) {
        let (reserve, demand) = (&self.store.compaction_reserve, self.store.compaction_demand());
        (reserve.kept(demand), reserve.unsaved(demand))
    }

    fn best(&self) -> ExtentId {
        self.store.rank([self.old, self.young].into_iter())[0]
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
fn flash_keeps_more_extents_free_once_a_writer_has_waited_for_one() {
    let mut bench = Bench::new();
    let extent_bytes = u64::from(bench.store.medium.geometry.extent_bytes);
    let wait = |store: &mut Store| {
        for now in [Duration::ZERO, Duration::from_secs(1)] {
            store.headroom.observe(true, now, Duration::from_millis(25));
        }
        store.adapt_headroom();
    };
    bench.leave_free(bench.store.watermarks().high);
    assert!(!bench.store.wants_room());
    wait(&mut bench.store);
    assert!(bench.store.wants_room() && bench.store.headroom.bytes == extent_bytes);
    bench.store.medium.extents.resetting += 1;
    assert!(!bench.store.wants_room());

    for _ in 0..20 {
        bench.store.medium.extents.clock += 1;
        wait(&mut bench.store);
    }
    assert_eq!(bench.store.headroom.bytes / extent_bytes, 256 / 8);
}

#[test]
fn padding_is_collected_only_with_room_to_spare_and_then_to_the_last_victim_chosen() {
    let mut bench = Bench::new();
    bench.store.medium.extents.padded.extend((0..40).map(ExtentId));
    assert_eq!(bench.store.watermarks().low, 8);
    bench.leave_free(18);
    assert!(bench.store.wants_victim() && bench.store.index_victims());
    bench.leave_free(17);
    assert!(bench.store.wants_victim());
    bench.store.victims.left = 0;
    assert!(!bench.store.wants_victim());
}

#[test]
fn moves_borrow_until_a_delete_has_room_again() {
    for (spare, loan) in [(0, Some(Loan::Most)), (1, None)] {
        let mut bench = Bench::new();
        bench.leave_free(bench.store.reserve_for(Need::Record) + spare);
        bench.store.gc_loan = Some(Loan::Most);
        bench.store.advance_gc();
        assert_eq!(bench.store.gc_loan, loan);
    }
}

#[test]
fn an_extent_that_is_unprofitable_is_passed_over_while_room_is_owed_and_until_the_next_compaction()
{
    let mut bench = Bench::new();
    bench.store.index.tally.bytes = 100_000;
    bench.store.victims.unprofitable.insert(bench.old);
    bench.leave_free(13);
    assert_eq!(bench.best(), bench.old);
    bench.leave_free(12);
    assert_eq!(bench.best(), bench.young);
    bench.store.victims.reconsider();
    assert_eq!(bench.best(), bench.old);
}

#[test]
fn a_compaction_that_lacks_room_is_saved_for_at_half_the_pace_of_the_log() {
    let mut bench = Bench::new();
    bench.store.index.tally.bytes = 100_000;
    let (high, needed) = (bench.store.watermarks().high, 8);
    bench.leave_free(high);
    assert!(!bench.store.wants_room() && bench.kept_and_unsaved().0 == 1);
    assert!(!bench.store.admit_compaction(Some(needed)) && bench.store.wants_room());
    for (filled, kept) in [(1, 1), (5, 3), (100, needed)] {
        bench.store.medium.extents.clock += filled;
        let room = bench.kept_and_unsaved();
        assert_eq!(room, (kept, needed - kept));
    }
    bench.store.admit_compaction(None);
    assert!(bench.store.owes_compaction_reserve() && bench.store.recall_compaction_reserve());
    assert!(bench.kept_and_unsaved().0 == needed && !bench.store.owes_compaction_reserve());
}
