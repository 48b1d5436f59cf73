//! The log on flash: what goes where, and what is left when the flash is not.

use std::sync::Arc;

use cairn_disk::{Activity, Command, FLASH_OFFSET, Faults, Image, Io, Priority};
use cairn_sim::store::Crash;
use cairn_store::*;
use futures::FutureExt;
use parking_lot::Mutex;

use crate::fixture::*;

impl Fixture {
    fn with_flash(extents: u32) -> Self {
        Self::new(64).and_flash(extents)
    }

    fn and_flash(self, extents: u32) -> Self {
        self.rig.disk().set_flash_bytes(self.geometry.flash_area_bytes(extents));
        self.wait(self.store.use_flash(true)).unwrap();
        self.settle();
        self
    }

    fn format(&self) -> u8 {
        self.rig.disk().peek(8, 1)[0]
    }

    fn idle_for(&self, seconds: u32) {
        (0..seconds).for_each(|_| self.tick());
    }

    fn checkpoint(&self) {
        self.wait(self.store.checkpoint()).unwrap();
    }

    /// Cuts the power, and opens the disk with `image` for its flash.
    fn restart_with_flash(&mut self, image: &Image) -> Result<Opened, OpenError> {
        self.rig.crash(Crash::Power);
        self.rig.disk().replace_flash(image);
        self.restart(Crash::Power)
    }

    fn lose_flash(&mut self) -> Opened {
        self.config.may_lose_flash = true;
        self.restart_with_flash(&Image::default()).unwrap()
    }

    fn put_many(&self, names: std::ops::Range<u64>) {
        names.for_each(|n| assert_eq!(self.put(n, 1, &body(n, 3_000)), Ok(Written::Applied)));
    }

    fn expect_many(&self, names: std::ops::Range<u64>) {
        names.for_each(|n| assert!(self.get(n) == Ok(Some(body(n, 3_000))), "object {n}"));
    }
}

fn refusal(what: &str) -> Result<Opened, OpenError> {
    Err(OpenError::Flash(what.into()))
}

#[test]
fn a_disk_is_the_same_with_an_area_as_without_until_it_is_told_to_take_it() {
    let [plain, offered] = [0, 7].map(|extents| {
        let mut disk = Fixture::new(64);
        disk.rig.disk().set_flash_bytes(disk.geometry.flash_area_bytes(extents));
        disk.restart(Crash::Power).unwrap();
        disk.put_many(0..40);
        disk.checkpoint();
        disk
    });
    let bytes = |disk: &Fixture| disk.rig.disk().peek(0, disk.geometry.disk_bytes as usize);
    assert!(bytes(&plain) == bytes(&offered));
    assert_eq!((offered.format(), offered.store.stats().io.flash_written_bytes), (4, 0));

    let too_small = plain.and_flash(LEAST_FLASH_EXTENTS - 1);
    assert_eq!((too_small.format(), too_small.store.commits_on_flash()), (4, false));
    let mut taken = offered.and_flash(7);
    assert_eq!((taken.format(), taken.store.commits_on_flash()), (5, true));
    assert_eq!(taken.store.stats().moved_bytes, 0, "it is taken over in place");
    assert_eq!(taken.restart(Crash::Power).unwrap().flash_extents, 7);
    taken.expect_many(0..40);
}

#[test]
fn a_put_and_its_get_need_no_request_to_the_platter() {
    let disk = Fixture::with_flash(7);
    disk.rig.hold_back(|io| !io.command.is_for_flash());
    let before = disk.store.stats().io.flash_flushes;
    disk.put_many(0..5);
    disk.expect_many(0..5);
    assert_eq!(disk.store.stats().io.flash_flushes - before, 5);
}

#[test]
fn flash_is_added_resized_and_taken_away_without_loss() {
    let mut disk = Fixture::new(64);
    for (round, extents) in (0..).zip([7, 12, 5, 0, 7, 0]) {
        disk.put_many(round * 25..round * 25 + 25);
        disk.wait(disk.store.use_flash(false)).unwrap();
        disk.rig.disk().set_flash_bytes(0);
        let opened = disk.restart_with_flash(&Image::default()).unwrap();
        assert_eq!((opened.flash_extents, opened.gone_back), (0, false));
        disk = disk.and_flash(extents);
        assert_eq!(disk.store.stats().flash.extents, extents);
        disk.expect_many(0..round * 25 + 25);
        disk.audit();
    }
}

#[test]
fn leaving_flash_waits_for_a_scrub_that_is_reading_there() {
    let disk = Fixture::with_flash(7);
    disk.put_many(0..3);
    disk.rig.hold_back(|io| io.activity == Activity::Scrub);
    drop(disk.store.scrub(1));
    disk.settle();
    let left = disk.store.use_flash(false);
    disk.settle();
    disk.rig.release();
    assert_eq!(disk.wait(left), Ok(()));
}

#[test]
fn an_area_that_has_grown_is_used_whole() {
    let disk = Fixture::with_flash(5);
    disk.put_many(0..25);
    let disk = disk.and_flash(9);
    assert_eq!(disk.store.stats().flash.free_extents, 9 - 3);
    disk.expect_many(0..25);
}

#[test]
fn within_a_minute_a_write_rests_on_the_platter_alone_and_then_the_disk_is_quiet() {
    let mut disk = Fixture::with_flash(7);
    disk.put_many(0..4);
    disk.delete(3, 2).unwrap();
    disk.idle_for(45);
    let writes = disk.store.stats().io.writes;
    disk.idle_for(120);
    assert_eq!(disk.store.stats().io.writes, writes);
    assert!(disk.lose_flash().gone_back, "it cannot know that nothing came after");
    disk.expect_many(0..3);
    assert_eq!(disk.stat(3).unwrap().map(|it| it.version), Some(version(2)));
}

#[test]
fn a_disk_that_was_closed_with_nothing_on_flash_does_not_miss_it() {
    let mut disk = Fixture::with_flash(7);
    disk.put_many(0..4);
    disk.idle_for(45);
    let flush_count = disk.wait(disk.store.close()).unwrap();
    let opened = disk.restart_with_flash(&Image::default()).unwrap();
    assert_eq!(
        (opened.gone_back, opened.tail, opened.flush_count),
        (false, Tail::Clean, flush_count)
    );
    disk.expect_many(0..4);
}

#[test]
fn without_its_flash_a_disk_is_older_and_its_entries_there_are_lost_objects() {
    let mut disk = Fixture::with_flash(7);
    disk.put_many(0..3);
    disk.idle_for(45);
    disk.put(0, 2, &body(10, 500)).unwrap();
    disk.checkpoint();
    disk.put(1, 2, &body(11, 500)).unwrap();

    assert!(disk.lose_flash().gone_back);
    let stat = disk.stat(0).unwrap().unwrap();
    assert_eq!((stat.version, stat.is_lost(), stat.size_bytes()), (version(2), true, 500));
    assert_eq!(disk.get(0), Err(Error::Damaged(version(2))));
    disk.expect_many(1..3);
    disk = disk.and_flash(7);
    assert_eq!(disk.put(0, 2, &body(10, 500)), Ok(Written::Applied));
    disk.config.may_lose_flash = false;
    assert!(disk.restart(Crash::Power).unwrap().gone_back, "nobody has it on record yet");
    disk.wait(disk.store.forget_going_back()).unwrap();
    assert!(!disk.restart(Crash::Power).unwrap().gone_back);
    assert_eq!(disk.get(0), Ok(Some(body(10, 500))));
    disk.audit();
}

#[test]
fn a_wrong_area_is_refused_with_its_reason_and_the_right_one_still_has_everything() {
    let mut disk = Fixture::with_flash(7);
    let older = disk.rig.disk().snapshot();
    disk.checkpoint();
    disk.put_many(0..5);
    let right = disk.rig.disk().snapshot();
    let other = Fixture::with(Geometry::tiny(64), Config::default(), 0);
    other.put_many(0..1);
    let foreign = other.and_flash(7).rig.disk().snapshot();

    assert_eq!(disk.restart_with_flash(&older), refusal("is older than the disk"));
    assert_eq!(disk.restart_with_flash(&foreign), refusal("has been replaced by another"));
    assert_eq!(
        disk.restart_with_flash(&Image::default()),
        refusal("is blank, or has lost its label")
    );
    disk.rig.disk().set_flash_bytes(disk.geometry.flash_area_bytes(6));
    assert_eq!(disk.restart_with_flash(&right), refusal("is missing or too short"));
    disk.rig.disk().set_flash_bytes(disk.geometry.flash_area_bytes(7));
    assert!(!disk.restart_with_flash(&right).unwrap().gone_back);
    disk.expect_many(0..5);
}

#[test]
fn a_platter_that_has_gone_back_alone_does_not_replay_a_later_log() {
    let mut disk = Fixture::with_flash(7);
    disk.put_many(0..5);
    disk.idle_for(45);
    let platter = disk.rig.disk().snapshot();
    disk.put_many(5..10);
    disk.idle_for(45);
    let flash = disk.rig.disk().snapshot();
    disk.rig.crash(Crash::Power);
    disk.rig.disk().roll_back(platter);
    assert_eq!(disk.restart_with_flash(&flash), refusal("is newer than the disk"));
    disk.config.may_lose_flash = true;
    assert!(disk.restart(Crash::Power).unwrap().gone_back);
    disk.expect_many(0..5);
    assert_eq!(disk.stat(5), Ok(None));
}

#[test]
#[should_panic(expected = "it lacks bytes, and does not know")]
fn known_issue_a_platter_that_goes_back_by_less_than_a_checkpoint_is_not_noticed() {
    let bodies = Bodies { placement: Placement::Apart, above_bytes: 2_000, ..Bodies::default() };
    let config = Config { bodies, may_lose_flash: true, ..Config::default() };
    let mut disk = Fixture::with(Geometry::tiny(64), config, 0).and_flash(7);
    let platter = disk.rig.disk().snapshot();
    disk.put_many(0..3);
    disk.rig.crash(Crash::Power);
    let flash = disk.rig.disk().snapshot();
    disk.rig.disk().roll_back(platter);
    let has_gone_back = disk.restart_with_flash(&flash).unwrap().gone_back;
    let passes_for_whole = disk.stat(0).unwrap().is_some_and(|it| !it.is_damaged());
    let knows = has_gone_back || !passes_for_whole;
    assert!(knows || disk.get(0) == Ok(Some(body(0, 3_000))), "it lacks bytes, and does not know");
}

#[test]
#[should_panic(expected = "bytes that were on the platter are gone")]
fn known_issue_a_change_of_tags_leaves_an_old_object_to_the_flash() {
    let mut disk = Fixture::with_flash(7);
    disk.put_many(0..1);
    disk.idle_for(45);
    let (attributes, metadata) = (Attributes::default(), "new tags".into());
    let header = Header { key: key(0), version: version(2), attributes, metadata };
    disk.wait(disk.store.link_when_full(header, vec![(key(0), version(1))])).unwrap();
    disk.checkpoint();
    disk.lose_flash();
    assert!(disk.get(0) == Ok(Some(body(0, 3_000))), "bytes that were on the platter are gone");
}

/// Its node may crash before it has noted that the disk is old.
#[test]
fn a_disk_that_lacks_a_noted_flush_does_not_make_up_for_it_by_itself() {
    let mut disk = Fixture::with_flash(7);
    // An opening hurries to empty flash that is full, and to take the log back there.
    disk.rig.hold_back(|io| io.activity == Activity::Gc);
    disk.put_many(0..50);
    assert_eq!(disk.store.flash_backlog_percent(), 100);
    let noted = disk.store.stats().flush_count + 1;
    disk.rig.crash(Crash::Power);
    disk.rig.release();
    disk.config.noted_flush_counts.insert(disk.opened.label, noted);
    for _ in 0..3 {
        assert!(disk.restart(Crash::Power).unwrap().flush_count < noted);
        disk.expect_many(0..50);
        disk.settle();
    }
    disk.idle_for(45);
    assert_eq!(disk.store.stats().flash.live_bytes, 0);
}

#[test]
fn three_copies_of_the_label_may_rot_and_a_log_with_a_hole_costs_only_the_flash() {
    let mut disk = Fixture::with_flash(7);
    disk.put_many(0..3);
    disk.idle_for(45);
    let end = disk.geometry.flash_area_bytes(7);
    [20, 4096 + 20, end - 20].into_iter().for_each(|at| disk.flip(FLASH_OFFSET + at));
    assert!(!disk.restart(Crash::Power).unwrap().gone_back);

    disk.put_many(3..9);
    for name in [4, 5] {
        let position = disk.stat(name).unwrap().unwrap().object.unwrap().position;
        disk.rig.disk().spoil_sector(position);
    }
    assert_eq!(disk.restart(Crash::Power), refusal("has lost a part of the log"));
    disk.config.may_lose_flash = true;
    assert!(disk.restart(Crash::Power).unwrap().gone_back);
    disk.expect_many(0..3);
}

/// No read can then show that the flash still works, and nothing is written that would bring a checkpoint.
#[test]
fn a_rotten_object_is_moved_from_flash_though_every_copy_of_the_label_has_rotted() {
    let disk = Fixture::with_flash(7);
    disk.put_many(0..3);
    disk.checkpoint();
    disk.flip(disk.stat(1).unwrap().unwrap().object.unwrap().position + 100);
    let mut left = disk.store.use_flash(false);
    disk.rig.hold_back(|io| io.activity == Activity::Gc);
    disk.settle();
    let end = disk.geometry.flash_area_bytes(7);
    for at in [0, 4096, end - 8192, end - 4096] {
        disk.flip(FLASH_OFFSET + at + 20);
    }
    disk.rig.release();
    disk.settle();
    disk.idle_for(2);
    assert_eq!((&mut left).now_or_never(), Some(Ok(())));
    assert!(disk.stat(1).unwrap().unwrap().is_damaged());
    disk.expect_many(2..3);
}

#[test]
fn flash_that_fails_for_a_while_stops_the_store_and_costs_nothing() {
    let failures = [
        Faults { failed: true, ..Faults::default() },
        Faults { read_error: 1.0, ..Faults::default() },
    ];
    for faults in failures {
        let mut disk = Fixture::with_flash(7);
        disk.config.may_lose_flash = true;
        disk.put_many(0..5);
        disk.rig.disk().set_flash_faults(Some(faults));
        disk.idle_for(45);
        assert!(matches!(disk.get(0), Err(Error::Failed(error)) if error.is_of_flash()));
        assert!(matches!(disk.restart(Crash::Process), Err(OpenError::Io(it)) if it.is_of_flash()));
        disk.rig.disk().set_flash_faults(None);
        assert!(!disk.restart(Crash::Process).unwrap().gone_back);
        disk.expect_many(0..5);
    }
}

#[test]
fn a_full_flash_shows_in_the_gauge_and_the_log_comes_back_as_soon_as_there_is_room() {
    let mut disk = Fixture::with_flash(7);
    disk.rig.hold_back(|io| io.activity == Activity::Gc);
    let (mut gauge, mut count) = (vec![0], 0);
    while disk.store.commits_on_flash() {
        disk.put_many(count..count + 1);
        count += 1;
        gauge.push(disk.store.flash_backlog_percent());
        assert!(disk.store.stats().flash.spills == 0 || gauge.ends_with(&[100, 100]));
    }
    gauge.dedup();
    assert_eq!(gauge, [0, 25, 50, 75, 100]);
    disk.rig.release();
    disk.settle();
    assert!(disk.store.commits_on_flash() && disk.store.flash_backlog_percent() == 0);
    disk.put_many(count..count + 1);
    disk.restart(Crash::Power).unwrap();
    disk.expect_many(0..count + 1);
}

#[test]
fn a_hard_disks_checkpoint_is_a_commit_once_half_of_the_flash_is_taken() {
    let config = Config { rotational: true, ..Config::default() };
    let disk = Fixture::with(Geometry::tiny(256), config, 0).and_flash(10);
    disk.rig.seek();
    let priorities = Arc::new(Mutex::new(Vec::new()));
    let noted = priorities.clone();
    // With no moves, no extent of flash is freed.
    disk.rig.hold_back(move |io| {
        if is_index_write(io) && io.command.span().is_some_and(|span| span.start == 0) {
            noted.lock().push(io.priority);
        }
        io.activity == Activity::Gc
    });
    disk.checkpoint();
    for name in (0..).take_while(|_| disk.store.flash_backlog_percent() < 70) {
        disk.put_many(name..name + 1);
        disk.settle();
    }
    disk.checkpoint();
    priorities.lock().dedup();
    assert_eq!(*priorities.lock(), [Priority::Bulk, Priority::Foreground]);
}

#[test]
fn objects_of_medium_size_leave_flash_for_pieces_and_are_never_moved_again() {
    let bodies = Bodies {
        placement: Placement::Apart,
        above_bytes: 6_000,
        small_extent_bytes: 512,
        ..Bodies::default()
    };
    let moved_bytes = [0, 7].map(|extents| {
        let config = Config { bodies, ..Config::default() };
        let mut disk = Fixture::with(Geometry::tiny(96), config, 0).and_flash(extents);
        // Each is overwritten in an order of its own, so that no extent of the log dies whole.
        for (counter, step) in (1..).zip([1, 7, 13, 31]) {
            for name in (0..500).map(|n| n * step % 500) {
                disk.put(name, counter, &body(name, 3_000)).unwrap();
                disk.settle();
            }
        }
        let stats = disk.store.stats();
        disk.restart(Crash::Power).unwrap();
        disk.expect_many(0..500);
        disk.audit();
        assert_eq!(stats.moved_pieces > 1_500, extents > 0);
        stats.moved_bytes
    });
    assert!(moved_bytes[1] * 4 < moved_bytes[0], "{moved_bytes:?}");
}

/// Recovery otherwise gives up after 32 MiB without a batch.
#[test]
fn recovery_follows_a_log_that_has_left_large_extents_early() {
    let geometry = Geometry::new(1 << 40, None);
    let mut disk = Fixture::with(geometry, Config::default(), 0).and_flash(12);
    assert_eq!(geometry.extent_bytes, 128 << 20);
    disk.put_many(0..3);
    disk.restart(Crash::Power).unwrap();
    disk.expect_many(0..3);
}

/// The first label area is only in the cache as the next opening rewrites the second.
pub fn kill_in_a_label_then_cut_the_power(seed: u64, omit: Option<Edge>) {
    let config = Config { omit, ..Config::default() };
    let mut disk = Fixture::with(Geometry::tiny(64), config, seed).and_flash(5);
    for name in 0..40 {
        disk.put(name, 1, &body(name, 100)).unwrap();
        disk.rig.hold_back(|io| matches!(io.command, Command::FlushFlash));
        drop(disk.store.checkpoint());
        disk.settle();
        disk.rig.crash(Crash::Process);
        let opening =
            Handle::start(disk.rig.device(), Start::Existing, disk.config.clone(), 0, drop);
        assert!(disk.rig.drive(opening, u64::MAX).is_none());
        disk.rig.crash(Crash::Power);
        disk.rig.release();
        disk.restart(Crash::Power).unwrap();
        assert_eq!(disk.get(name), Ok(Some(body(name, 100))));
    }
}

/// Deletes on flash empty extents of the platter, which the next opening would like for its
/// checkpoint. The flash is lost before that ends, so the objects are back, and must be intact.
pub fn lose_flash_in_an_opening(seed: u64, omit: Option<Edge>) {
    let mut disk = Fixture::with(Geometry::tiny(64), Config { omit, ..Config::default() }, seed);
    disk.put_many(0..40);
    disk = disk.and_flash(7);
    // With some number of these, the one that matters is the first in a new extent of the index.
    (0..=seed % 32).for_each(|_| disk.checkpoint());
    (0..40).for_each(|n| drop(disk.store.delete(key(n), version(2))));
    disk.settle();
    disk.tick();

    disk.rig.crash(Crash::Process);
    let is_label = |io: &Io| matches!(io.command, Command::Write { offset: FLASH_OFFSET, .. });
    disk.rig.hold_back(is_label);
    let opening = Handle::start(disk.rig.device(), Start::Existing, disk.config.clone(), 0, drop);
    assert!(disk.rig.drive(opening, u64::MAX).is_none());
    disk.rig.crash(Crash::Process);
    disk.rig.release();
    assert!(disk.lose_flash().gone_back);
    disk.expect_many(0..40);
}
