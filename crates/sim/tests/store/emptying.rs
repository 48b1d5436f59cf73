//! A disk that is nearly all index is emptied, and must take writes afterwards.

use std::process::Command;

use cairn_disk::Image;
use cairn_sim::store::Crash;
use cairn_store::*;
use futures::future::try_join_all;

use crate::fixture::*;

const DISK_BYTES: u64 = 256 << 20;

fn long_key(n: u64) -> Key {
    let mut key = body(n, 4).to_vec();
    key.resize(1024, b'k');
    key.into()
}

/// Fills it with empty objects and deletes them, some more than once, until room is shortest.
fn fill_with_tombstones(disk: &Fixture) -> Vec<(Key, u64)> {
    const PAGE: usize = 16;
    let (store, mut keys) = (&disk.store, Vec::new());
    while store.free_bytes() > store.capacity_bytes() / 20 {
        let new = Vec::from_iter((keys.len() as u64..).take(PAGE).map(|n| (long_key(n), 1)));
        let put = |(key, _): &(Key, u64)| {
            store.put(Header { key: key.clone(), ..header("", 1) }, Vec::new())
        };
        disk.wait(try_join_all(new.iter().map(put))).unwrap();
        keys.extend(new);
    }
    let pages = keys.len() / PAGE;
    for page in 0..4 * pages {
        let delete = |(key, counter): &mut (Key, u64)| {
            *counter += 1;
            store.delete(key.clone(), version(*counter))
        };
        let deletes = keys[page % pages * PAGE..][..PAGE].iter_mut().map(delete);
        disk.wait(try_join_all(deletes)).unwrap();
        let it = store.stats();
        // What a compaction of all runs takes. Less is kept while one is running.
        let whole = (it.used_bytes / 2).div_ceil(disk.geometry.extent_bytes.into()) as u32;
        let is_short = it.free_extents <= whole + 9 && it.compaction_reserve_extents + 1 >= whole;
        if page >= pages && is_short {
            break;
        }
    }
    keys.sort();
    keys
}

fn forget_all(disk: &Fixture, keys: &[(Key, u64)]) {
    let forget = |(key, counter): &(Key, u64)| disk.store.forget(key.clone(), version(*counter));
    for page in keys.chunks(512) {
        let forgotten = disk.wait(try_join_all(page.iter().map(forget)));
        assert_eq!(forgotten, Ok(vec![true; page.len()]), "{:?}", disk.store.stats());
    }
}

fn expect_room_for_most_of_it(disk: &Fixture) {
    let bytes = body(0, 1 << 20);
    for n in 0..disk.store.capacity_bytes() * 9 / 10 / bytes.len() as u64 {
        assert_eq!(disk.put(n, 1, &bytes), Ok(Written::Applied));
    }
    disk.audit();
}

#[test]
fn a_compaction_keeps_its_room_while_the_keys_in_it_are_forgotten() {
    // Short slices, so that it lasts.
    let config = Config { slice_entries: 1, ..Config::default() };
    let disk = Fixture::with(Geometry::new(DISK_BYTES, None), config, 0);
    let keys = fill_with_tombstones(&disk);
    disk.store.compact();
    forget_all(&disk, &keys);
    assert_eq!(disk.store.stats().abandoned_compactions, 0);
    expect_room_for_most_of_it(&disk);
}

/// The test above left this disk behind in release 0.2.0: 5% full, with 2 free extents and 835 runs.
fn stuck_disk() -> Fixture {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/stuck_in_0.2.0.img.xz");
    let unpacked = Command::new("xz").args(["-dc", path]).output().expect("xz is installed");
    let mut image = Image::default();
    image.write(0, unpacked.stdout.into());
    let mut disk = Fixture::with(Geometry::new(DISK_BYTES, None), Config::default(), 0);
    disk.rig.crash(Crash::Power);
    disk.rig.disk().roll_back(image);
    disk.restart(Crash::Power).unwrap();
    assert_eq!(disk.store.stats().index_runs, 835);
    disk
}

fn expect_recovery(disk: &Fixture) {
    assert_eq!(disk.put("after", 1, &body(0, 10)), Ok(Written::Applied));
    let (mut tombstones, mut next) = (Vec::new(), Some(Key::new()));
    while let Some(start) = next {
        let page = disk.wait(disk.store.scan_readable(start, None, 1000)).unwrap();
        let deleted = page.entries.into_iter().filter(|(_, stat)| stat.object.is_none());
        tombstones.extend(deleted.map(|(key, stat)| (key, stat.version.counter)));
        next = page.next;
    }
    assert_eq!(tombstones.len(), 2606);
    forget_all(disk, &tombstones);
    expect_room_for_most_of_it(disk);
}

#[test]
fn a_disk_that_tiny_runs_have_filled_recovers() {
    expect_recovery(&stuck_disk());
}

#[test]
fn it_recovers_though_the_power_fails_again_and_again_meanwhile() {
    let mut disk = stuck_disk();
    for steps in (3..30).map(|power| 1 << power) {
        let written = disk.rig.drive(disk.store.put(header("meanwhile", 1), Vec::new()), steps);
        if let Some(written) = written {
            assert!(written.is_ok() && steps > 30, "{written:?} after {steps} steps");
            break;
        }
        disk.restart(Crash::Power).unwrap();
    }
    expect_recovery(&disk);
}
