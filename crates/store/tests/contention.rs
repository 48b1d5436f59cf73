//! Threads that use one store at once, which the simulator cannot show.

#![cfg(test)]

use std::sync::mpsc;
use std::thread;

use cairn_disk::Options;
use cairn_store::{Config, Geometry, Handle, Key, Label, Observer, Start, Stat, Version};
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

/// Keeps the store in the step that writes "slow", until it is let go.
struct Stall {
    entered: mpsc::Sender<()>,
    let_go: mpsc::Receiver<()>,
}

impl Observer for Stall {
    fn changed(&mut self, key: &[u8], _: Option<&Stat>, _: Option<&Stat>) {
        if key == b"slow" {
            self.entered.send(()).unwrap();
            self.let_go.recv().unwrap();
        }
    }
}

#[test]
fn requests_to_a_store_in_use_return_at_once_and_are_served_in_order() {
    with_a_store(|store| {
        let ((entered, has_entered), (release, let_go)) = (mpsc::channel(), mpsc::channel());
        block_on(store.observe(Box::new(Stall { entered, let_go }))).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| drop(store.delete("slow".into(), version(1))));
            has_entered.recv().unwrap();
            let before = store.stat("k".into());
            drop(store.delete("k".into(), version(7)));
            let after = store.stat("k".into());
            release.send(()).unwrap();
            assert_eq!(block_on(before), Ok(None));
            assert_eq!(block_on(after).unwrap().unwrap().version, version(7));
        });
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
