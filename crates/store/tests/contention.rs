//! Threads that use one store at once, which the simulator cannot show.

#![cfg(test)]

use std::thread;

use cairn_disk::Options;
use cairn_store::{Config, Geometry, Handle, Key, Label, Start, Version};
use futures::executor::block_on;

const DISK_BYTES: u64 = 40 << 20;

fn with_a_store(test: impl FnOnce(&Handle)) {
    let folder = tempfile::tempdir().unwrap();
    let options = Options { create_bytes: Some(DISK_BYTES), ..Options::default() };
    let disk = cairn_disk::open(&folder.path().join("disk"), &options).unwrap();
    let start = Start::Format { label: Label([1; 32]), geometry: Geometry::new(DISK_BYTES, None) };
    test(&block_on(Handle::start(disk, start, Config::default(), 1, drop)).unwrap().0);
}

fn version(counter: u64) -> Version {
    Version { counter, ..Version::default() }
}

#[test]
fn requests_are_served_in_the_order_in_which_they_were_made_though_none_is_polled() {
    with_a_store(|store| {
        let before = store.stat("k".into());
        drop(store.delete("k".into(), version(7)));
        let after = store.stat("k".into());
        assert_eq!(block_on(after).unwrap().unwrap().version, version(7));
        assert_eq!(block_on(before), Ok(None));
    });
}

#[test]
fn no_thread_sees_a_version_older_than_one_that_it_has_written_or_seen() {
    const WRITERS: u64 = 4;
    const WRITES: u64 = 50;
    with_a_store(|store| {
        let latest = || block_on(store.stat(Key::from("k"))).unwrap().map(|stat| stat.version);
        thread::scope(|scope| {
            for writer in 1..=WRITERS {
                scope.spawn(move || {
                    for written in (0..WRITES).map(|nth| version(nth * WRITERS + writer)) {
                        block_on(store.delete("k".into(), written)).unwrap();
                        let seen: Vec<_> = (0..200).map(|_| latest()).collect();
                        assert!(seen[0] >= Some(written) && seen.is_sorted());
                    }
                });
            }
        });
    });
}
