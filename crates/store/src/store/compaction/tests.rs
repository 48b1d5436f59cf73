//! A state that only an earlier release could reach.

use cairn_disk::SimDisk;

use super::*;
use crate::entry::Entry;
use crate::extent::Role;
use crate::store::{Admission, Outcome, Output};
use crate::{Config, Geometry, Label, Version, recovery};

fn settle(store: &mut Store, disk: &mut SimDisk) {
    loop {
        std::iter::from_fn(|| store.poll_io()).for_each(|io| disk.submit(io));
        while let Some(output) = store.poll_output() {
            let Output::Answer(answer) = output else { panic!("the store has stopped") };
            answer();
        }
        let Some(completion) = disk.complete_oldest() else { return };
        store.handle_completion(completion);
    }
}

/// A node keeps trying to open a disk that is stuck, and the manifests of that can take an extent.
#[test]
fn tiny_runs_are_packed_with_only_one_extent_free() {
    let geometry = Geometry::tiny(256);
    let mut disk = SimDisk::new(geometry.disk_bytes, geometry.sector_bytes as usize, 0);
    let formatted = recovery::format(Label([0; 32]), geometry, geometry.disk_bytes);
    let (mut store, _) = Store::new(formatted, Config::default(), 0);
    settle(&mut store, &mut disk);
    let mut delete = |store: &mut Store, n: u32| {
        let entry = Entry { version: Version::default(), object: None, note: None };
        let outcome = store.put_entry(n.to_string().into(), entry, Admission::Checked);
        settle(store, &mut disk);
        drop(store.checkpoint());
        settle(store, &mut disk);
        let Outcome::Later(mut answer) = outcome else { panic!("it needs no flush") };
        answer.try_recv().expect("it is answered").expect("it is answered by now")
    };
    // Barred from compacting, it writes a run for each delete.
    store.compactions.failed_with_free = geometry.extents();
    for n in 0..200 {
        store.last_resort = true;
        assert!(delete(&mut store, n).is_ok());
    }
    assert_eq!(store.index.runs.len(), 200);
    while store.medium.extents.free_count() > 1 {
        store.medium.extents.allocate(Role::Log);
    }
    store.last_resort = false;
    assert!(delete(&mut store, 200).is_ok());
    assert!(store.index.runs.len() < 10 && store.medium.extents.free_count() > 10);
}
