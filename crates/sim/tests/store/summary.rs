//! An observer takes over from the last opening's, and is not shown the whole index.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_sim::store::Crash;
use cairn_store::*;
use parking_lot::Mutex;

use crate::fixture::*;

const KEYS: u64 = 400;
const MARK: &[u8] = b"what a mirror has saved";

/// Keeps all that it is told, and counts the calls.
#[derive(Clone, Default)]
struct Mirror(Arc<Mutex<(BTreeMap<Key, Appearance>, u64)>>);

impl Observer for Mirror {
    fn changed(&mut self, key: &[u8], old: Option<Appearance>, new: Option<Appearance>) {
        let (entries, calls) = &mut *self.0.lock();
        assert_eq!(entries.remove(key), old);
        entries.extend(new.map(|new| (Key::copy_from_slice(key), new)));
        *calls += 1;
    }

    fn save(&self) -> Option<Vec<u8>> {
        postcard::to_extend(&self.0.lock().0, MARK.to_vec()).ok()
    }

    fn restore(&mut self, saved: &[u8]) -> bool {
        self.0.lock().0 = postcard::from_bytes(&saved[MARK.len()..]).unwrap();
        true
    }
}

/// How many calls it takes until a new observer knows what a scan shows.
fn calls_to_observe(disk: &Fixture) -> u64 {
    let mirror = Mirror::default();
    disk.wait(disk.store.observe(Box::new(mirror.clone()))).unwrap();
    let (entries, calls) = mirror.0.lock().clone();
    assert_eq!(entries.len() as u64, disk.store.stats().entries);
    for (key, told) in entries {
        let stat = disk.wait(disk.store.stat(key)).unwrap().unwrap();
        assert_eq!(
            (told.version, told.form == Form::Object),
            (stat.version, stat.object.is_some())
        );
    }
    calls
}

fn observed_disk(summary_ratio: u64) -> Fixture {
    let disk = Fixture::with(Geometry::tiny(256), Config { summary_ratio, ..Config::default() }, 0);
    (0..KEYS).for_each(|name| assert!(disk.put(name, 1, &body(name, 9)).is_ok()));
    assert_eq!(calls_to_observe(&disk), KEYS);
    disk.wait(disk.store.checkpoint()).unwrap();
    disk
}

#[test]
fn after_a_crash_it_is_told_only_of_the_writes_since_the_checkpoint() {
    for unobserved_openings in 0..3 {
        let mut disk = observed_disk(1);
        disk.put(0, 2, &body(0, 9)).unwrap();
        disk.put("new", 1, &body(0, 9)).unwrap();
        disk.delete(1, 2).unwrap();
        disk.wait(disk.store.forget(key(2), version(1))).unwrap();
        disk.restart(Crash::Power).unwrap();
        for nth in 0..unobserved_openings {
            disk.delete(10 + nth, 2).unwrap();
            disk.restart(Crash::Power).unwrap();
        }
        assert_eq!(calls_to_observe(&disk), 4 + unobserved_openings);
    }
}

#[test]
fn a_summary_that_has_rotted_in_both_copies_costs_only_a_pass_over_the_index() {
    let mut disk = observed_disk(1);
    let copies = disk.find(MARK);
    assert_eq!(copies.len(), 2);
    copies.into_iter().for_each(|offset| disk.flip(offset));
    disk.restart(Crash::Power).unwrap();
    assert_eq!(calls_to_observe(&disk), KEYS);
    disk.audit();
}

#[test]
fn a_summary_that_is_large_beside_the_index_is_not_kept() {
    let mut disk = observed_disk(Config::default().summary_ratio);
    assert!(disk.find(MARK).is_empty());
    disk.restart(Crash::Power).unwrap();
    assert_eq!(calls_to_observe(&disk), KEYS);
}

/// Gives the free extents after many openings, of which every other has no observer, and once emptied.
fn free_extents_after_many_openings(keeps_summaries: bool) -> [u32; 2] {
    let mut disk = observed_disk(if keeps_summaries { 1 } else { u64::MAX });
    let free_extents = |disk: &Fixture| {
        disk.wait(disk.store.checkpoint()).unwrap();
        disk.store.compact();
        disk.settle();
        disk.wait(disk.store.checkpoint()).unwrap();
        disk.settle();
        disk.store.stats().free_extents
    };
    for turn in 0..100 {
        disk.put(turn, 2, &body(turn, 9)).unwrap();
        disk.restart(Crash::Power).unwrap();
        assert!(turn % 2 == 1 || (calls_to_observe(&disk) < KEYS) == keeps_summaries);
        disk.wait(disk.store.checkpoint()).unwrap();
    }
    let in_use = free_extents(&disk);
    for name in 0..KEYS {
        disk.wait(disk.store.forget(key(name), version(if name < 100 { 2 } else { 1 }))).unwrap();
    }
    [in_use, free_extents(&disk)]
}

#[test]
fn each_summary_gives_its_room_back_and_an_emptied_disk_keeps_none() {
    let [with, without] = [true, false].map(free_extents_after_many_openings);
    println!("free extents: {with:?} with summaries, {without:?} without");
    // The last summary may straddle two extents.
    assert!(with[0] + 2 >= without[0] && with[1] >= without[1]);
}
