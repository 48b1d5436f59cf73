//! Reads a disk's durable bytes with a store of its own, so that a check need not believe a node.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use cairn_cluster::key;
use cairn_disk::{Device, Io, Priority, SimDisk, Sink};
use cairn_store::{Config, Handle, Key, OpenError, Opened, Span, Start, Stat, Version};
use parking_lot::Mutex;

/// What a disk would hold if the power failed now, and took every unflushed write with it.
pub struct Autopsy {
    /// The disk as it was, so that a store which was closed can be opened again.
    disk: SimDisk,
    open: Mutex<Option<Arc<Open>>>,
    /// Whether its store is no longer just as opening `disk` and listing it leaves one.
    is_used: AtomicBool,
    /// What recovery found.
    pub opened: Result<Opened, OpenError>,
    /// The index, as far as it can be listed.
    pub entries: BTreeMap<Key, Stat>,
    /// Whether that is all of it.
    pub is_complete: bool,
}

/// A store on its bench.
struct Open {
    bench: Arc<Bench>,
    store: Option<Handle>,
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

    fn flash_bytes(&self) -> u64 {
        self.disk.lock().flash_bytes()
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
    /// Recovers `disk`, and lists its index.
    pub(super) fn of(disk: SimDisk) -> Self {
        Self { is_used: false.into(), ..Self::with(disk, Config::default()) }
    }

    /// The same, by a store with these settings. A disk that has lost its flash is an old disk.
    pub(super) fn with(disk: SimDisk, config: Config) -> Self {
        let config = Config { may_lose_flash: true, ..config };
        let bench = Arc::new(Bench { disk: disk.clone().into(), sink: None.into() });
        let start = Handle::start(bench.clone(), Start::Existing, config, 0, drop);
        let started = bench.finish(start);
        let store = started.as_ref().ok().map(|(store, _)| store.clone());
        let (mut entries, mut next) = (BTreeMap::new(), Some(Key::new()));
        while let Some((store, start)) = store.as_ref().zip(next.clone())
            && let Ok(page) = bench.finish(store.scan_readable(start, None, 1024))
        {
            entries.extend(page.entries);
            next = page.next;
        }
        let opened = started.map(|(_, opened)| opened);
        let is_complete =
            next.is_none() && store.as_ref().is_some_and(|it| it.lost_leaves() == Ok(0));
        let open = Some(Arc::new(Open { bench, store })).into();
        Self { disk, open, is_used: true.into(), opened, entries, is_complete }
    }

    /// Frees its store, unless that has been used. Most autopsies are asked only for their entries,
    /// and a store is large enough to push all else out of the processor's caches.
    pub(super) fn close_if_unused(&self) {
        if !self.is_used.load(Relaxed) && self.opened.is_ok() {
            self.open.lock().take();
        }
    }

    fn open(&self) -> Arc<Open> {
        self.is_used.store(true, Relaxed);
        let again = || Self::of(self.disk.clone()).open();
        self.open.lock().get_or_insert_with(again).clone()
    }

    /// Has its open store read from `disk` from now on.
    pub(super) fn running_on(self, disk: SimDisk) -> Self {
        *self.open().bench.disk.lock() = disk;
        self
    }

    /// What it has under `key`; nothing, if it cannot tell.
    pub fn stat(&self, key: &Key) -> Option<Stat> {
        match self.is_complete {
            true => self.entries.get(key).copied(),
            false => {
                let Open { bench, store } = &*self.open();
                bench.finish(store.as_ref()?.stat(key.clone())).ok()?
            }
        }
    }

    /// Whether its index has `version` of `key`, or a higher one.
    pub fn shows(&self, key: &Key, version: Version) -> bool {
        self.stat(key).is_some_and(|stat| stat.version >= version)
    }

    /// Whether it has that, and every byte of it can be read.
    pub fn holds(&self, key: &Key, version: Version) -> bool {
        let is_intact = |stat: Stat| stat.object.is_none() || self.read(key).is_some();
        self.stat(key).is_some_and(|stat| stat.version >= version && is_intact(stat))
    }

    /// Whether `stores` have every byte of `entry` of `key` between them.
    pub fn make_whole(stores: &[Arc<Self>], key: &Key, entry: Stat) -> bool {
        let read = |store: &Arc<Self>, range, metadata| {
            let Open { bench, store } = &*store.open();
            let reader = bench.finish(store.as_ref()?.open(key.clone())).ok()??;
            let reader = Some(reader).filter(|it| it.stat().version == entry.version)?;
            let span = Span { range, metadata, priority: Priority::Foreground };
            bench.finish(reader.read(span)).ok()
        };
        let scraps = Vec::from_iter(stores.iter().flat_map(|it| it.scraps(key, entry)));
        let mut offset = 0;
        while offset < entry.size_bytes() {
            let piece = stores.iter().find_map(|it| read(it, offset..offset + 1, false));
            let end = piece.map(|piece| {
                piece.offset + piece.blocks.iter().map(|it| it.bytes().len() as u64).sum::<u64>()
            });
            let scrap = scraps.iter().find(|it| it.contains(&offset));
            let Some(end) = end.or(scrap.map(|it| it.end)) else { return false };
            offset = end;
        }
        scraps.contains(&(0..0)) || stores.iter().any(|it| read(it, 0..0, true).is_some())
    }

    /// The bytes of `entry` that it has intact as scraps. The metadata is `0..0`.
    fn scraps(&self, key: &Key, entry: Stat) -> Vec<std::ops::Range<u64>> {
        let attributes = |it: &Stat| it.object.map(|it| it.attributes);
        let range = |(scrap, stat): (&Key, &Stat)| {
            let (object, end) = key::scrap_of(scrap)?;
            let is_of_it = Some(object) == key::owner_of_scraps(key)
                && stat.version.is_same_write(entry.version)
                && attributes(stat) == attributes(&entry);
            (is_of_it && self.read(scrap).is_some()).then(|| end - stat.size_bytes()..end)
        };
        self.entries.iter().filter_map(range).collect()
    }

    /// The metadata and the body under `key`, if there is an object and all of it can be read.
    pub fn read(&self, key: &Key) -> Option<(Bytes, Vec<u8>)> {
        let Open { bench, store } = &*self.open();
        let reader = bench.finish(store.as_ref()?.open(key.clone())).ok()??;
        let size_bytes = reader.stat().object?.size_bytes;
        let mut body = Vec::new();
        loop {
            let range = body.len() as u64..size_bytes;
            let span = Span { range, metadata: true, priority: Priority::Foreground };
            let piece = bench.finish(reader.read(span)).ok()?;
            piece.blocks.iter().for_each(|block| body.extend(block.bytes()));
            if body.len() as u64 >= size_bytes {
                return Some((piece.metadata?, body));
            }
        }
    }
}

impl Drop for Open {
    /// The sink holds the store, which holds the bench.
    fn drop(&mut self) {
        self.bench.sink.lock().take();
    }
}
