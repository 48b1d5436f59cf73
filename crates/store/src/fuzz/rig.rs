//! A store on a simulated disk, which tells a hang from slow work by counting I/O.

use std::pin::pin;
use std::sync::Arc;

use cairn_disk::{Device, Image, Io, SimDisk, Sink};
use futures::FutureExt;
use parking_lot::Mutex;

use super::specimen::{self, GEOMETRY, KEYS};
use crate::{Config, Handle, Key, OpenError, Opened, Start};

/// Opening and exercising a disk takes about a thousand.
const MOST_IOS: u64 = 200_000;

pub struct Rig(Arc<Disk>);

struct Disk(Mutex<(SimDisk, Option<Sink>)>);

impl Device for Disk {
    fn size_bytes(&self) -> u64 {
        GEOMETRY.disk_bytes
    }

    fn submit(&self, io: Io, sink: &Sink) {
        let (disk, latest_sink) = &mut *self.0.lock();
        disk.submit(io);
        *latest_sink = Some(sink.clone());
    }
}

impl Rig {
    pub fn new(image: Image) -> Self {
        let mut disk = SimDisk::new(GEOMETRY.disk_bytes, GEOMETRY.sector_bytes as usize, 0);
        disk.roll_back(image);
        Self(Arc::new(Disk(Mutex::new((disk, None)))))
    }

    pub fn start(&self, start: Start) -> Result<(Handle, Opened), OpenError> {
        let config = Config {
            leaf_bytes: 256,
            index_cache_bytes: 4096,
            slice_entries: 20,
            ..Config::default()
        };
        self.run(Handle::start(self.0.clone(), start, config, 0, drop))
    }

    pub fn start_and_lose_power(&self, start: Start, after_ios: u32, seed: u64) {
        let mut starting = pin!(Handle::start(self.0.clone(), start, Config::default(), 0, drop));
        assert!(starting.as_mut().now_or_never().is_none());
        (0..after_ios).for_each(|_| _ = self.step());
        let (disk, _) = &mut *self.0.0.lock();
        disk.reseed(seed);
        disk.lose_power();
    }

    pub fn run<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            if let Some(value) = future.as_mut().now_or_never() {
                return value;
            }
            assert!(self.step(), "a request waits for nothing");
        }
    }

    /// Completes one I/O, if there is any.
    pub fn step(&self) -> bool {
        let mut state = self.0.0.lock();
        let (disk, sink) = &mut *state;
        assert!(disk.counters().submitted < MOST_IOS, "the store goes round in circles");
        let Some((completion, sink)) = disk.complete_oldest().zip(sink.clone()) else {
            return false;
        };
        drop(state);
        sink(completion);
        true
    }

    pub fn settle(&self) {
        while self.step() {}
    }

    pub fn writes(&self) -> u64 {
        self.0.0.lock().0.counters().writes
    }

    pub fn snapshot(&self) -> Image {
        self.0.0.lock().0.snapshot()
    }

    /// Has the store follow every pointer that it has, and write on top of what it believes.
    /// Any request may fail, so long as it ends.
    pub fn exercise(&self, store: &Handle) {
        self.run(async {
            let mut next = Some(Key::new());
            while let Some(start) = next.take()
                && let Ok(page) = store.scan(start, None, 50).await
            {
                for (key, _) in page.entries {
                    drop(specimen::read(store, key).await);
                }
                next = page.next;
            }
            while store.scrub(1 << 20).await == Ok(false) {}
            // These go on beside the writes.
            let mut under_way = Vec::new();
            for number in 0..KEYS {
                if number % 10 == 0 {
                    let reader = store.open(specimen::key(number + 5));
                    under_way.push((store.audit(), store.scrub(20_000), reader));
                }
                store.reclaim();
                drop(specimen::write(store, number, 1000 + number).await);
            }
        });
        store.compact();
        for _ in 0..3 {
            store.tick();
            self.settle();
        }
        drop(self.run(store.close()));
        self.settle();
        drop(self.start(Start::Existing));
    }
}
