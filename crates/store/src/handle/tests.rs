//! Clients and a device's threads at one store, in many interleavings.

use std::sync::Arc;

use cairn_disk::{Device, Faults, Io, SimDisk, Sink};
use cairn_interleave::{Mutex, block_on, explore, thread};

use crate::*;

/// Completes each request on a thread of its own.
struct Disk(Arc<Mutex<SimDisk>>);

impl Device for Disk {
    fn size_bytes(&self) -> u64 {
        self.0.lock().size_bytes()
    }

    fn submit(&self, io: Io, sink: &Sink) {
        let (disk, id, sink) = (self.0.clone(), io.id, sink.clone());
        disk.lock().submit(io);
        thread::spawn(move || {
            let completion = disk.lock().complete(id);
            sink(completion);
        });
    }
}

fn start() -> (Handle, Arc<Mutex<SimDisk>>) {
    let geometry = Geometry::tiny(32);
    let disk = Arc::new(Mutex::new(SimDisk::new(geometry.disk_bytes, 512, 0)));
    let format = Start::Format { label: Label([0; 32]), geometry };
    let config = Config { index_cache_bytes: 0, ..Config::default() };
    let starting = Handle::start(Arc::new(Disk(disk.clone())), format, config, 0, drop);
    (block_on(starting).unwrap().0, disk)
}

fn version(counter: u64) -> Version {
    Version { counter, ..Version::default() }
}

fn delete(store: &Handle, counter: u64) -> Result<Written, Error> {
    block_on(store.delete("k".into(), version(counter)))
}

/// Runs `client` on two threads, with the counters 1 and 2, while this one does `meanwhile`.
fn race(store: &Handle, client: impl Fn(&Handle, u64) + Sync, meanwhile: impl FnOnce()) {
    let client = &client;
    thread::scope(|scope| {
        (1..=2).for_each(|counter| drop(scope.spawn(move || client(store, counter))));
        meanwhile();
    });
}

#[test]
fn whoever_has_an_answer_finds_it_in_the_index_and_in_the_flush_count() {
    explore(2_000, || {
        let (store, _) = start();
        let client = |store: &Handle, counter| {
            let before = store.flush_count();
            let written = delete(store, counter).unwrap();
            let least = if written == Written::Applied { before + 1 } else { 1 };
            assert!(store.flush_count() >= least);
            let stat = block_on(store.stat("k".into())).unwrap().unwrap();
            assert!(stat.version >= version(counter));
        };
        race(&store, client, || block_on(store.checkpoint()).unwrap());
        assert_eq!(store.flush_count(), store.stats().flush_count);
    });
}

#[test]
fn a_write_that_races_a_close_is_durable_or_refused() {
    explore(2_000, || {
        let (store, disk) = start();
        let highest = Mutex::new(None);
        let client = |store: &Handle, counter| match delete(store, counter) {
            Ok(_) => {
                let mut highest = highest.lock();
                *highest = highest.max(Some(version(counter)));
            }
            Err(error) => assert_eq!(error, Error::Closed),
        };
        race(&store, client, || _ = block_on(store.close()).unwrap());

        disk.lock().lose_power();
        let device = Arc::new(Disk(disk));
        let (store, _) =
            block_on(Handle::start(device, Start::Existing, Config::default(), 1, drop)).unwrap();
        let found = block_on(store.stat("k".into())).unwrap();
        assert_eq!(found.map(|stat| stat.version), *highest.lock());
    });
}

#[test]
fn when_the_disk_fails_everybody_who_waits_is_told_why() {
    explore(2_000, || {
        let (store, disk) = start();
        disk.lock().set_faults(Faults { flush_error: 1.0, ..Faults::default() });
        let client = |store: &Handle, counter| {
            assert!(matches!(delete(store, counter), Err(Error::Failed(_))));
        };
        race(&store, client, || {
            assert!(matches!(block_on(store.checkpoint()), Err(Error::Failed(_))))
        });
    });
}
