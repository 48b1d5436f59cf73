//! Serving an object's bytes, a window at a time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_store::{Block, Handle, Key, ObjectStat, Reader, Sight, Span, Stat, Version};
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;

use super::Handler;
use crate::ByteRange;
use crate::cache::{Flash, Role};
use crate::counters::Event;
use crate::message::{
    Contents, Lease, LeaseId, Opener, Refusal, Reply, Response, SMALL_LANE_BYTES, Window, length,
};
use crate::policy::tuning::CACHED_BESIDE_FLASH_BYTES;
use crate::policy::{Direction, Share, Work, selection};

/// An object that is being read. It stays readable, whatever is written to its key meanwhile.
pub struct Opened {
    key: Key,
    reader: Reader,
    priority: Priority,
    /// Whether what is read is cached here. Copies on other members would only take room.
    home: bool,
    /// The get was quoted a wait here before, and its use of the first window was counted then.
    has_returned: bool,
    /// Each window on flash has it, so that a range can start in any. `None` if nothing goes there.
    metadata: Option<Bytes>,
    /// What was read on opening, but did not fit in the answer.
    surplus: Mutex<Option<(Window, Share)>>,
}

/// The key of each background open that has yet to be answered. The disk's queue bounds them.
#[derive(Default)]
pub struct BackgroundOpens(Mutex<Vec<Key>>);

/// Ends one of those when it is dropped.
struct BackgroundOpen<'a>(&'a BackgroundOpens, Key);

impl BackgroundOpens {
    fn begin(&self, key: &Key) -> BackgroundOpen<'_> {
        self.0.lock().push(key.clone());
        BackgroundOpen(self, key.clone())
    }

    /// Answers whether `key` is being opened.
    pub fn confirm(&self, key: &Key) -> Response {
        self.0.lock().contains(key).then_some(Reply::Done).ok_or(Refusal::Missing)
    }
}

impl Drop for BackgroundOpen<'_> {
    fn drop(&mut self) {
        let mut keys = self.0.0.lock();
        if let Some(place) = keys.iter().position(|key| *key == self.1) {
            keys.swap_remove(place);
        }
    }
}

impl Handler<'_> {
    pub async fn open(&self, key: Key, range: ByteRange, opener: Opener) -> Response {
        let (sight, max_wait, home) = match opener {
            Opener::Get { max_wait, home } => (self.prompt_sight(), max_wait, home),
            Opener::Foreground => (Sight::Latest, None, true),
            Opener::Background => (Sight::Latest, None, false),
        };
        let background = matches!(opener, Opener::Background);
        let _at_work = background.then(|| self.replica.background_opens.begin(&key));
        let flash = self.flash().filter(|_| home);
        // A get that comes back with no `max_wait` has been here before.
        let is_new = !matches!(opener, Opener::Get { max_wait: None, .. });
        let count_use = |key: &Key, offset| {
            flash.iter().filter(|_| is_new).for_each(|flash| flash.count_use(key, offset));
        };
        if !background && let Some(reply) = self.open_cached(&key, range, sight).await? {
            if let (Some(flash), Reply::Opened(Some(stat), Some(contents))) = (&flash, &reply) {
                count_use(&key, 0);
                flash.offer(&key, 0, stat, &contents.metadata, &contents.window);
            }
            return Ok(reply);
        }
        let Some(reader) = self.look_up(&key, sight, Handle::open_with, Reader::stat).await? else {
            return Ok(Reply::Opened(None, None));
        };
        let stat = *reader.stat();
        let Some(object) = stat.object else { return Ok(Reply::Opened(Some(stat), None)) };
        if stat.is_damaged() {
            self.replica.report_damage(key.clone());
        }
        if self.replica.damage.withholds(&key, &stat) {
            // As if it had been discarded, so that nobody puts it together from scraps either.
            let object = Some(ObjectStat { position: 0, ..object });
            return Ok(Reply::Opened(Some(Stat { object, ..stat }), None));
        }
        let range = range.clip(object.size_bytes);
        let priority = if background { Priority::Background } else { Priority::Foreground };
        let mut opened =
            Opened { priority, home, has_returned: !is_new, ..Opened::uncached(key, reader) };
        let first = self.node.config.first_window(&range);
        count_use(&opened.key, first.start);
        let cached = self.cached(&opened, &first, true).await;
        if matches!(opener, Opener::Get { .. }) {
            self.begin_get(&range, cached.is_some())?;
        }
        let contents = match cached {
            Some(contents) => Ok(contents),
            None => match self.too_long_a_wait(&opened, &range, max_wait) {
                Some(wait) => return Ok(Reply::Occupied(stat, wait)),
                None => {
                    let _share = self.charge_first_window(&first, priority)?;
                    self.fetch(&opened, first, true).await
                }
            },
        };
        let mut contents = match contents {
            Err(Refusal::Damaged) => return Ok(Reply::Opened(Some(stat), None)),
            contents => contents?,
        };
        if let Some(flash) = &flash {
            flash.offer(&opened.key, range.start, &stat, &contents.metadata, &contents.window);
            opened.metadata = Some(Bytes::copy_from_slice(&contents.metadata));
        }
        // The caller could not know the size, so the answer goes where small calls must not wait.
        if !background && self.from != self.node.id {
            let surplus = contents.window.split_off(SMALL_LANE_BYTES);
            if !surplus.blocks.is_empty() {
                let share = self.node.transfers.take(length(&surplus.blocks));
                *opened.surplus.lock() = share.map(|share| (surplus, share));
            }
        }
        if !contents.window.covers(&range) {
            let seeks = self.replica.store.seeks();
            opened.home &= seeks || range.end - range.start <= CACHED_BESIDE_FLASH_BYTES;
            let lease = LeaseId(self.node.env.runtime.random());
            self.replica.readers.grant(lease, Arc::new(opened), self.node.now())?;
            (contents.lease, contents.seeks) = (Some(Lease::new(lease)), seeks);
        }
        Ok(Reply::Opened(Some(stat), Some(contents)))
    }

    /// Without this, many clients that open long objects all at once would hold a window each before
    /// any of them was charged.
    fn charge_first_window(
        &self,
        first: &Range<u64>,
        priority: Priority,
    ) -> Result<Option<Share>, Refusal> {
        let bytes = first.end - first.start;
        let is_charged = bytes > SMALL_LANE_BYTES && priority == Priority::Foreground;
        is_charged.then(|| self.node.first_windows.take(bytes).ok_or(Refusal::Busy)).transpose()
    }

    /// The whole answer, if the cache has it. The store then need not keep anything readable.
    async fn open_cached(
        &self,
        key: &Key,
        range: ByteRange,
        sight: Sight,
    ) -> Result<Option<Reply>, Refusal> {
        let cached = self.node.cache.get(key, 0).and_then(|entry| {
            let size_bytes = entry.stat.object?.size_bytes;
            let is_small = size_bytes <= SMALL_LANE_BYTES;
            Some((entry.contents(&range.clip(size_bytes), true).filter(|_| is_small)?, entry))
        });
        let Some((contents, entry)) = cached else { return Ok(None) };
        let stat = self.look_up(key, sight, Handle::stat_with, |stat| stat).await?;
        let stat = stat.filter(|stat| stat.version == entry.stat.version && !stat.is_damaged());
        Ok(stat
            .map(|stat| Reply::Opened(Some(stat), Some(Contents { hot: entry.hit(), ..contents }))))
    }

    /// How long `range` would wait for the disk, if that is beyond a get's `max_wait`.
    fn too_long_a_wait(
        &self,
        opened: &Opened,
        range: &Range<u64>,
        max_wait: Option<Duration>,
    ) -> Option<Duration> {
        let max_wait = max_wait.filter(|_| !range.is_empty())?;
        let queued = self.replica.store.read_wait(range.end - range.start)?;
        let wait = selection::quote(queued, opened.reader.seek_time(range.start));
        let first = self.node.config.first_window(range);
        let comes_anyway = selection::is_sent_home(range, opened.reader.stat().size_bytes());
        let on_flash =
            |it: Arc<Flash>| it.would_keep(&opened.key, first.start, first.end - first.start);
        let has_room = || {
            self.node.cache.would_keep(&opened.key, &first) || self.flash().is_some_and(on_flash)
        };
        let keeps = || opened.home && !comes_anyway && has_room();
        if wait <= max_wait || (selection::is_worth_caching(wait, max_wait) && keeps()) {
            return None;
        }
        if opened.home {
            self.node.cache.count_use(&opened.key, first.start);
        }
        Some(wait)
    }

    /// Caches what another member has read, if this disk has the very same.
    pub async fn cache(
        &self,
        key: Key,
        read: Stat,
        metadata: Bytes,
        blocks: Vec<Block>,
    ) -> Response {
        let value =
            |stat: &Stat| (stat.version, stat.object.map(|it| ObjectStat { position: 0, ..it }));
        let own = self.look_up(&key, self.prompt_sight(), Handle::stat_with, |stat| stat).await?;
        let own = own.filter(|own| value(own) == value(&read) && !own.is_damaged());
        let own = own.filter(|own| own.size_bytes() == length(&blocks)).ok_or(Refusal::Missing)?;
        self.node.cache.offer(&key, own, &metadata, &blocks, Role::Home);
        if let Some(flash) = self.flash() {
            flash.offer(&key, 0, &own, &metadata, &Window { offset: 0, blocks });
        }
        Ok(Reply::Done)
    }

    pub(super) async fn hold(&self, key: Key, version: Version, lease: LeaseId) -> Response {
        if self.replica.readers.advance(lease, self.node.now()).is_err() {
            let reader = self.look_up(&key, Sight::Latest, Handle::open_with, Reader::stat).await?;
            let reader =
                reader.filter(|it| it.stat().version == version).ok_or(Refusal::Missing)?;
            let opened = Opened::uncached(key, reader);
            self.replica.readers.grant(lease, Arc::new(opened), self.node.now())?;
        }
        Ok(Reply::Done)
    }

    pub async fn read(&self, lease: LeaseId, range: Range<u64>) -> Response {
        if range.start > range.end {
            return Err(Refusal::Missing);
        }
        let opened = self.replica.readers.advance(lease, self.node.now())?;
        let surplus = opened.surplus.lock().take_if(|(window, _)| window.covers(&range));
        Ok(Reply::Window(match surplus {
            Some((window, _)) => window,
            None => {
                let range = self.node.config.first_window(&range);
                let window = match self.cached(&opened, &range, false).await {
                    Some(contents) => contents.window,
                    None => self.fetch(&opened, range.clone(), false).await?.window,
                };
                if let (Some(metadata), Some(flash)) = (&opened.metadata, self.flash()) {
                    flash.count_use(&opened.key, range.start);
                    flash.offer(&opened.key, range.start, opened.reader.stat(), metadata, &window);
                }
                window
            }
        }))
    }

    fn flash(&self) -> Option<Arc<Flash>> {
        self.node.flash_cache.load_full()
    }

    /// The blocks that cover `range`, if a cache has them at this version.
    async fn cached(
        &self,
        opened: &Opened,
        range: &Range<u64>,
        with_metadata: bool,
    ) -> Option<Contents> {
        if let Some(contents) = self.in_memory(opened, range, with_metadata) {
            return Some(contents);
        }
        let flash = self.flash()?;
        let (metadata, window) =
            Box::pin(flash.read(&opened.key, opened.reader.stat(), range)).await?;
        let contents = self.keep(opened, range, with_metadata.then_some(metadata), window);
        Some(Contents { cached: true, ..contents })
    }

    fn in_memory(
        &self,
        opened: &Opened,
        range: &Range<u64>,
        with_metadata: bool,
    ) -> Option<Contents> {
        let entry = self.node.cache.get(&opened.key, range.start)?;
        // What has been discarded may be about to be made void, and must not spread from here.
        let stat = opened.reader.stat();
        let current = entry.stat.version == stat.version && !stat.is_lost();
        let contents = current.then(|| entry.contents(range, with_metadata))??;
        Some(Contents { hot: entry.hit(), ..contents })
    }

    /// The same from the disk.
    async fn fetch(
        &self,
        opened: &Opened,
        range: Range<u64>,
        with_metadata: bool,
    ) -> Result<Contents, Refusal> {
        if opened.priority == Priority::Background {
            self.replica.throttle_copy(self.node, Direction::Out, range.end - range.start).await;
        } else if self.flash().is_some() {
            self.node.counters.note(Event::FlashMiss);
        }
        let work = if with_metadata { Work::FirstRead } else { Work::LaterRead };
        let queued = self.queue(work, (opened.priority != Priority::Background).into());
        let (metadata, window) = opened.read_disk(&range, with_metadata).await?;
        self.finish(queued);
        Ok(self.keep(opened, &range, metadata, window))
    }

    /// Offers what has been read to the cache in memory.
    fn keep(
        &self,
        opened: &Opened,
        range: &Range<u64>,
        metadata: Option<Bytes>,
        window: Window,
    ) -> Contents {
        if opened.home {
            let (cache, stat) = (&self.node.cache, *opened.reader.stat());
            if !(opened.has_returned && metadata.is_some()) {
                cache.count_use(&opened.key, range.start);
            }
            cache.fill(&opened.key, range.start, stat, metadata.as_ref(), &window);
        }
        Contents {
            metadata: metadata.unwrap_or_default(),
            window,
            lease: None,
            hot: false,
            cached: false,
            seeks: false,
        }
    }
}

impl Opened {
    /// For a client's read that is to leave nothing in the cache.
    pub fn uncached(key: Key, reader: Reader) -> Self {
        Self {
            key,
            reader,
            priority: Priority::Foreground,
            home: false,
            has_returned: false,
            metadata: None,
            surplus: Mutex::default(),
        }
    }

    async fn read_disk(
        &self,
        range: &Range<u64>,
        metadata: bool,
    ) -> Result<(Option<Bytes>, Window), Refusal> {
        // Only the first window comes with the metadata, and only that holds up the first byte.
        let priority = if metadata { self.priority } else { self.priority.max(Priority::Bulk) };
        let mut start = range.start;
        let early = self.reader.breaks(range.clone()).into_iter().map(|end| {
            Box::pin(self.read_stretch(std::mem::replace(&mut start, end)..end, false, priority))
        });
        let early = try_join_all(early);
        // The metadata lies at the object's end.
        let last = self.read_stretch(start..range.end, metadata, priority);
        let (early, (metadata, mut window)) = try_join(early, last).await?;
        for (_, mut before) in early.into_iter().rev() {
            before.blocks.append(&mut window.blocks);
            window = before;
        }
        Ok((metadata, window))
    }

    async fn read_stretch(
        &self,
        range: Range<u64>,
        metadata: bool,
        priority: Priority,
    ) -> Result<(Option<Bytes>, Window), Refusal> {
        let span = |start, metadata| Span { range: start..range.end, metadata, priority };
        let first = self.reader.read(span(range.start, metadata)).await?;
        let mut window = Window { offset: first.offset, blocks: first.blocks };
        while !window.covers(&range) {
            let piece = self.reader.read(span(window.end(), false)).await?;
            if piece.blocks.is_empty() {
                return Err(Refusal::Missing);
            }
            window.blocks.extend(piece.blocks);
        }
        Ok((first.metadata, window))
    }
}
