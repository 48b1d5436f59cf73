//! A store on a simulated disk, with blocking calls, for tests that tell one story each.

use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::{Activity, Command, Io, Priority};
use cairn_sim::store::{Crash, Rig};
use cairn_store::*;
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

pub struct Fixture {
    pub rig: Rig,
    pub store: Handle,
    pub opened: Opened,
    pub geometry: Geometry,
    pub config: Config,
    pub events: Arc<Mutex<Vec<Event>>>,
}

pub fn key(name: impl ToString) -> Key {
    name.to_string().into()
}

pub fn version(counter: u64) -> Version {
    Version { counter, ..Version::default() }
}

pub fn header(name: impl ToString, counter: u64) -> Header {
    let (attributes, metadata) = Default::default();
    Header { key: key(name), version: version(counter), attributes, metadata }
}

/// Bytes that occur nowhere else.
pub fn body(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

pub fn blocks(body: &Bytes) -> Vec<Block> {
    Block::split(body.clone()).collect()
}

pub fn is_index_write(io: &Io) -> bool {
    io.activity == Activity::Index && matches!(io.command, Command::Write { .. })
}

impl Fixture {
    pub fn new(extents: u32) -> Self {
        Self::with(Geometry::tiny(extents), Config::default(), 0)
    }

    pub fn with(geometry: Geometry, config: Config, seed: u64) -> Self {
        let (rig, events) = (Rig::new(geometry, 0, seed), Arc::default());
        let format = Start::Format { label: Label([1; 32]), geometry };
        let (store, opened) = start(&rig, format, &config, &events).expect("it formats");
        Self { rig, store, opened, geometry, config, events }
    }

    pub fn wait<T>(&self, future: impl Future<Output = T>) -> T {
        self.rig.drive(future, u64::MAX).expect("it hangs")
    }

    pub fn settle(&self) {
        while self.rig.step() {}
    }

    /// Has everything so far confirmed.
    pub fn tick(&self) {
        self.store.tick();
        self.settle();
    }

    pub fn put(&self, name: impl ToString, counter: u64, body: &Bytes) -> Result<Written, Error> {
        self.wait(self.store.put(header(name, counter), blocks(body)))
    }

    pub fn delete(&self, name: impl ToString, counter: u64) -> Result<Written, Error> {
        self.wait(self.store.delete(key(name), version(counter)))
    }

    pub fn stat(&self, name: impl ToString) -> Result<Option<Stat>, Error> {
        self.wait(self.store.stat(key(name)))
    }

    pub fn get(&self, name: impl ToString) -> Result<Option<Bytes>, Error> {
        let reader = self.wait(self.store.open(key(name)))?;
        reader
            .filter(|reader| reader.stat().object.is_some())
            .map(|reader| self.read(&reader))
            .transpose()
    }

    pub fn read(&self, reader: &Reader) -> Result<Bytes, Error> {
        let mut body = Vec::new();
        loop {
            let span = Span {
                range: body.len() as u64..u64::MAX,
                metadata: false,
                priority: Priority::Foreground,
            };
            let piece = self.wait(reader.read(span))?;
            if piece.blocks.is_empty() {
                return Ok(body.into());
            }
            piece.blocks.iter().for_each(|block| body.extend_from_slice(block.bytes()));
        }
    }

    pub fn restart(&mut self, crash: Crash) -> Result<Opened, OpenError> {
        self.rig.crash(crash);
        (self.store, self.opened) = start(&self.rig, Start::Existing, &self.config, &self.events)?;
        Ok(self.opened)
    }

    pub fn audit(&self) {
        assert_eq!(self.wait(self.store.audit()), Ok(Vec::new()));
    }

    /// Everywhere that the disk has `needle`.
    pub fn find(&self, needle: &[u8]) -> Vec<u64> {
        let disk = self.rig.disk().peek(0, self.geometry.disk_bytes as usize);
        let windows = (0..).zip(disk.windows(needle.len()));
        windows.filter(|(_, window)| *window == needle).map(|(offset, _)| offset).collect()
    }

    pub fn flip(&self, offset: u64) {
        self.rig.disk().flip_bit(offset);
    }
}

pub fn start(
    rig: &Rig,
    start: Start,
    config: &Config,
    events: &Arc<Mutex<Vec<Event>>>,
) -> Result<(Handle, Opened), OpenError> {
    let events = events.clone();
    let starting = Handle::start(rig.device(), start, config.clone(), 0, move |event| {
        events.lock().push(event)
    });
    rig.drive(starting, u64::MAX).expect("it hangs")
}
