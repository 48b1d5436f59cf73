//! Reads a disk's durable bytes with a store of its own, so that a check need not believe a node.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use cairn_disk::{Device, Image, Io, Priority, SimDisk, Sink};
use cairn_store::{Config, Geometry, Handle, Key, Opened, Span, Start, Stat};
use parking_lot::Mutex;

/// What a disk would hold if the power failed now, and took every unflushed write with it.
pub struct Autopsy {
    bench: Arc<Bench>,
    store: Handle,
    /// What recovery found.
    pub opened: Opened,
}

/// A disk that takes no time, and works only when asked to.
struct Bench {
    disk: Mutex<SimDisk>,
    sink: Mutex<Option<Sink>>,
}

impl Device for Bench {
    fn size_bytes(&self) -> u64 {
        self.disk.lock().size_bytes()
    }

    fn submit(&self, io: Io, sink: &Sink) {
        self.disk.lock().submit(io);
        *self.sink.lock() = Some(sink.clone());
    }
}

impl Bench {
    fn finish<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            if let Poll::Ready(done) = work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                return done;
            }
            let completion =
                self.disk.lock().complete_oldest().expect("a store waits only for I/O");
            let sink = self.sink.lock().clone().expect("something was submitted");
            sink(completion);
        }
    }
}

impl Autopsy {
    /// `None` if `image` does not open.
    pub fn of(image: Image, geometry: Geometry) -> Option<Self> {
        let mut disk = SimDisk::new(geometry.disk_bytes, geometry.sector_bytes as usize, 0);
        disk.roll_back(image);
        let bench = Arc::new(Bench { disk: disk.into(), sink: None.into() });
        let start = Handle::start(bench.clone(), Start::Existing, Config::default(), 0, drop);
        let started = bench.finish(start).inspect_err(|_| drop(bench.sink.lock().take()));
        started.ok().map(|(store, opened)| Self { bench, store, opened })
    }

    /// What it has under `key`; nothing, if it cannot tell.
    pub fn stat(&self, key: Key) -> Option<Stat> {
        self.bench.finish(self.store.stat(key)).ok().flatten()
    }

    /// The metadata and the body under `key`, if there is an object and all of it can be read.
    pub fn read(&self, key: Key) -> Option<(Bytes, Vec<u8>)> {
        let reader = self.bench.finish(self.store.open(key)).ok()??;
        let size_bytes = reader.stat().object?.size_bytes;
        let mut body = Vec::new();
        loop {
            let range = body.len() as u64..size_bytes;
            let span = Span { range, metadata: true, priority: Priority::Foreground };
            let piece = self.bench.finish(reader.read(span)).ok()?;
            piece.blocks.iter().for_each(|block| body.extend(block.bytes()));
            if body.len() as u64 >= size_bytes {
                return Some((piece.metadata?, body));
            }
        }
    }
}

impl Drop for Autopsy {
    /// The sink holds the store, which holds the bench.
    fn drop(&mut self) {
        self.bench.sink.lock().take();
    }
}
