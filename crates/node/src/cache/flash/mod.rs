//! A node's read cache on flash, behind the one in memory.
//!
//! It holds only copies, and outlives the process. A record serves a get only if it is intact, and names
//! the very value that the replica's own index has. So the device may rot, hang, go back in time or
//! vanish, and that costs only reads of the disks. Nothing waits for a write to it.

pub mod drive;
#[cfg(test)]
mod figures;
pub mod index;
mod layout;
#[cfg(test)]
mod tests;
pub mod writer;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::Device;
use cairn_map::ClusterId;
use cairn_store::{Key, Stat};
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::drive::Drive;
use self::index::Index;
use self::layout::{Layout, Name};
use self::writer::{Origin, Queued, Writer};
use crate::counters::{Counters, Event};
use crate::message::{SMALL_LANE_BYTES, Window, length};
use crate::policy::Budget;
use crate::{Config, Runtime};

/// The memory of the records that wait to be written. Long ones may take only half of it, so when more is
/// offered than may be written, the short ones get in.
const QUEUE_BYTES: u64 = 32 << 20;
/// What each takes of that beside its bytes.
const QUEUED_BYTES: u64 = 128;

/// A node's cache on flash.
pub struct Flash {
    layout: Layout,
    drive: Drive,
    state: Mutex<State>,
    queue_memory: Budget,
    queued: Notify,
    writer: AbortHandle,
    runtime: Arc<dyn Runtime>,
    counters: Arc<Counters>,
    window_bytes: u64,
    write_bytes_per_second: u64,
    /// See [`Name::new`].
    process: u64,
}

struct State {
    index: Index,
    queue: VecDeque<Queued>,
}

impl Flash {
    /// Returns at once, and finds what `device` holds in the background. `None` if it is too small.
    pub fn open(
        device: Arc<dyn Device>,
        cluster: ClusterId,
        config: &Config,
        runtime: Arc<dyn Runtime>,
        counters: Arc<Counters>,
    ) -> Option<Arc<Self>> {
        let layout = Layout::new(device.size_bytes(), config.window_bytes, cluster)?;
        // That leaves a disk the other half.
        let timeout = config.latency_limits.get / 2;
        let (writer, registration) = AbortHandle::new_pair();
        let flash = Arc::new(Self {
            layout,
            drive: Drive::new(device, runtime.clone(), counters.clone(), timeout),
            state: Mutex::new(State { index: Index::new(layout), queue: VecDeque::new() }),
            queue_memory: Budget::new(QUEUE_BYTES),
            queued: Notify::new(),
            writer,
            window_bytes: config.window_bytes,
            write_bytes_per_second: config.flash_write_bytes_per_second.max(1),
            process: runtime.random(),
            runtime,
            counters,
        });
        let work = Abortable::new(flash.clone().load_and_write(), registration);
        flash.runtime.spawn(Box::pin(work.map(drop)));
        Some(flash)
    }

    async fn load_and_write(self: Arc<Self>) {
        let (began, writer) = (self.runtime.now(), Writer::open(self.clone()).await);
        let ((entries, bytes), took) = (self.contents(), self.runtime.now() - began);
        tracing::info!(entries, bytes, ?took, "the flash cache is loaded");
        writer.run().await;
    }

    /// Writes no more, so that the device is let go with the last reference.
    pub fn close(&self) {
        self.writer.abort();
    }

    /// How many records it has, and the room that they take.
    pub fn contents(&self) -> (u64, u64) {
        let index = &self.state.lock().index;
        (index.records, index.used_bytes())
    }

    /// The metadata of the value `stat`, and its blocks that cover `range` of one window.
    pub async fn read(
        &self,
        key: &Key,
        stat: &Stat,
        range: &Range<u64>,
    ) -> Option<(Bytes, Window)> {
        let (metadata, window) = self.find(key, stat, range.start).await?;
        let window = window.narrowed(range)?;
        self.counters.note(Event::FlashHit);
        Some((metadata, window))
    }

    async fn find(&self, key: &Key, stat: &Stat, offset: u64) -> Option<(Bytes, Window)> {
        // A damaged write may be about to be made void, and must not spread from here.
        let hash = (!stat.is_damaged()).then(|| self.hash(key, offset))?;
        let place = self.state.lock().index.place(hash)?;
        let read = self.drive.read_in_time(self.layout.span(place)).await?;
        match read.map(|bytes| self.layout.decode_record(&bytes)) {
            Ok(Some((name, metadata, window)))
                if name == Name::new(key, stat, self.process)
                    && self.belongs_at(&window, offset) =>
            {
                return Some((metadata, window));
            }
            Ok(None) if place.position >= self.state.lock().index.oldest => {
                self.counters.note(Event::FlashDamage);
            }
            _ => {}
        }
        self.state.lock().index.remove_at(hash, place);
        None
    }

    /// Whether `window` has no block beyond the window at `offset`. 0.2.0 filed some one too early, where
    /// they would keep the right ones out.
    fn belongs_at(&self, window: &Window, offset: u64) -> bool {
        let last_bytes = window.blocks.last().map_or(0, |it| it.bytes().len() as u64);
        (window.end() - last_bytes) / self.window_bytes <= offset / self.window_bytes
    }

    /// Counts a get of the window at `offset`, whoever serves it.
    pub fn count_use(&self, key: &[u8], offset: u64) {
        let hash = self.hash(key, offset);
        self.state.lock().index.count_use(hash);
    }

    /// Whether `bytes` of the window at `offset` would probably be kept, if they were offered now.
    pub fn would_keep(&self, key: &[u8], offset: u64, bytes: u64) -> bool {
        let (hash, bytes) = (self.hash(key, offset), key.len() as u64 + bytes);
        let limit_bytes = if bytes > SMALL_LANE_BYTES { QUEUE_BYTES / 2 } else { QUEUE_BYTES };
        self.queue_memory.used() < limit_bytes
            && self.state.lock().index.wants(hash, bytes)
            && !self.drive.hangs()
    }

    /// Queues `window` of the value `stat`, if it is worth the room and is not here already.
    ///
    /// It is filed under the `offset` that it was read for. After a part that ends within a block, its
    /// first block starts in the window before.
    pub fn offer(&self, key: &Key, offset: u64, stat: &Stat, metadata: &Bytes, window: &Window) {
        let least_bytes = metadata.len() as u64 + length(&window.blocks);
        if stat.is_damaged() || !self.would_keep(key, offset, least_bytes) {
            return;
        }
        let bytes = self.layout.encode_record(Name::new(key, stat, self.process), metadata, window);
        let (hash, len) = (self.hash(key, offset), bytes.len() as u64);
        let mut state = self.state.lock();
        if len <= self.layout.longest_record_bytes()
            && state.index.expect(hash, len)
            && !self.enqueue(&mut state, hash, bytes)
        {
            state.index.remove(hash);
        }
    }

    /// Frees the room of the windows of `key`, up to the first that has never been asked for.
    pub fn remove(&self, key: &[u8]) {
        for hash in (0..).map(|nth| self.layout.hash(key, nth)) {
            let mut state = self.state.lock();
            match state.index.remove(hash) {
                // Or it would take room again after a restart.
                Some(true) => drop(self.enqueue(&mut state, hash, Bytes::new())),
                Some(false) => {}
                None => return,
            }
        }
    }

    fn enqueue(&self, state: &mut State, hash: u64, bytes: Bytes) -> bool {
        let share = self.queue_memory.take(QUEUED_BYTES + bytes.len() as u64);
        let Some(_share) = share else { return false };
        state.queue.push_back(Queued { hash, bytes, origin: Origin::New { _share } });
        self.queued.notify_one();
        true
    }

    fn hash(&self, key: &[u8], offset: u64) -> u64 {
        self.layout.hash(key, offset / self.window_bytes)
    }
}
