//! Serving an object's bytes, a window at a time.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_store::{Handle, Key, Reader, Span, Version};
use parking_lot::Mutex;

use super::{Visit, Way, is_damaged};
use crate::ByteRange;
use crate::budget::Share;
use crate::message::{
    Contents, LeaseId, Refusal, Reply, Response, SMALL_LANE_BYTES, Window, length,
};

/// An object that is being read. It stays readable, whatever is written to its key meanwhile.
pub(super) struct Opened {
    key: Key,
    reader: Reader,
    priority: Priority,
    /// What was read on opening, but did not fit in the answer.
    surplus: Mutex<Option<(Window, Share)>>,
}

impl Visit<'_> {
    pub(super) async fn open(&self, key: Key, range: ByteRange, background: bool) -> Response {
        let Some(reader) = self.look_up(&key, Handle::open, Reader::stat).await? else {
            return Ok(Reply::Opened(None, None));
        };
        let stat = *reader.stat();
        let Some(object) = stat.object else { return Ok(Reply::Opened(Some(stat), None)) };
        if is_damaged(&stat) {
            self.node.report_damage(self.replica.disk, key.clone());
        }
        let range = range.clip(object.size_bytes);
        let priority = if background { Priority::Background } else { Priority::Foreground };
        let opened = Opened { key, reader, priority, surplus: Default::default() };
        let first = self.node.config.first_window(&range);
        let mut contents = match self.window(&opened, first, true).await {
            Err(Refusal::Damaged) => return Ok(Reply::Opened(Some(stat), None)),
            contents => contents?,
        };
        // The caller could not know the size, so the answer goes where small calls must not wait.
        if !background && self.from != self.node.id {
            let surplus = contents.window.split_off(SMALL_LANE_BYTES);
            if !surplus.blocks.is_empty() {
                let share = self.node.transfers.take(length(&surplus.blocks));
                *opened.surplus.lock() = share.map(|share| (surplus, share));
            }
        }
        if !contents.window.covers(&range) {
            let lease = LeaseId(self.node.env.runtime.random());
            self.replica.readers.grant(lease, Arc::new(opened), self.node.now())?;
            contents.lease = Some(lease);
        }
        Ok(Reply::Opened(Some(stat), Some(contents)))
    }

    pub(super) async fn hold(&self, key: Key, version: Version, lease: LeaseId) -> Response {
        if self.replica.readers.renew(lease, self.node.now()).is_err() {
            let reader = self.look_up(&key, Handle::open, Reader::stat).await?;
            let reader =
                reader.filter(|it| it.stat().version == version).ok_or(Refusal::Missing)?;
            let opened =
                Opened { key, reader, priority: Priority::Foreground, surplus: Default::default() };
            self.replica.readers.grant(lease, Arc::new(opened), self.node.now())?;
        }
        Ok(Reply::Done)
    }

    pub(super) async fn read(&self, lease: LeaseId, range: Range<u64>) -> Response {
        if range.start > range.end {
            return Err(Refusal::Missing);
        }
        let opened = self.replica.readers.renew(lease, self.node.now())?;
        let surplus = opened.surplus.lock().take_if(|(window, _)| window.covers(&range));
        Ok(Reply::Window(match surplus {
            Some((window, _)) => window,
            None => {
                self.window(&opened, self.node.config.first_window(&range), false).await?.window
            }
        }))
    }

    /// The blocks that cover `range`, from the cache if it has them at this version.
    async fn window(
        &self,
        opened: &Opened,
        range: Range<u64>,
        with_metadata: bool,
    ) -> Result<Contents, Refusal> {
        let (cache, stat) = (&self.node.cache, *opened.reader.stat());
        if let Some(entry) = cache.get(&opened.key, range.start)
            && entry.stat.version == stat.version
            && let Some(mut contents) = entry.contents(&range, with_metadata)
        {
            contents.hot = entry.hit();
            return Ok(contents);
        }
        let (pace, read) = (&self.replica.pace, opened.read_disk(&range, with_metadata));
        let (metadata, window) = match opened.priority {
            Priority::Foreground if with_metadata => pace.time(self.node, Way::Out, read).await?,
            Priority::Foreground | Priority::Bulk => read.await?,
            Priority::Background => {
                pace.admit(self.node, Way::Out, range.end - range.start).await;
                read.await?
            }
        };
        if opened.priority == Priority::Foreground {
            cache.insert(&opened.key, &range, stat, metadata.as_ref(), &window);
        }
        Ok(Contents {
            metadata: metadata.unwrap_or_default(),
            window,
            lease: None,
            hot: false,
            cached: false,
        })
    }
}

impl Opened {
    async fn read_disk(
        &self,
        range: &Range<u64>,
        metadata: bool,
    ) -> Result<(Option<Bytes>, Window), Refusal> {
        // Only the first window comes with the metadata, and only that holds up the first byte.
        let priority = if metadata { self.priority } else { self.priority.max(Priority::Bulk) };
        let span = |start, metadata| Span { range: start..range.end, metadata, priority };
        let first = self.reader.read(span(range.start, metadata)).await?;
        let mut window = Window { offset: first.offset, blocks: first.blocks };
        while !window.covers(range) {
            let piece = self.reader.read(span(window.end(), false)).await?;
            if piece.blocks.is_empty() {
                return Err(Refusal::Missing);
            }
            window.blocks.extend(piece.blocks);
        }
        Ok((first.metadata, window))
    }
}
