//! Where the frames of an object lie.

use std::ops::Range;

/// A whole frame as it is stored, which is as long as a block of a disk.
const FRAME_BYTES: u64 = 64 * 1024;
pub(crate) const NONCE_BYTES: usize = 12;
/// A frame's nonce and its tag.
pub(crate) const OVERHEAD_BYTES: u64 = NONCE_BYTES as u64 + 16;
const CONTENT_BYTES: u64 = FRAME_BYTES - OVERHEAD_BYTES;

/// The frames of some parts that lie end to end. Each part is cut by itself, and has at least one.
#[derive(Debug, Clone)]
pub struct Framing {
    /// Of the content of each part.
    sizes: Vec<u64>,
}

/// One frame.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Frame {
    part: usize,
    /// Within its part.
    pub index: u64,
    pub is_last: bool,
    pub content_bytes: u64,
    /// Where it begins in all of the content, and in all that is stored.
    pub content_start: u64,
    pub stored_start: u64,
}

impl Frame {
    pub fn stored_bytes(&self) -> u64 {
        self.content_bytes + OVERHEAD_BYTES
    }
}

fn frames_in(size_bytes: u64) -> u64 {
    size_bytes.div_ceil(CONTENT_BYTES).max(1)
}

impl Framing {
    /// Of parts with so much content each.
    pub fn new(sizes: Vec<u64>) -> Self {
        Self { sizes }
    }

    /// How much more than its content is stored.
    pub fn overhead_bytes(&self) -> u64 {
        self.sizes.iter().map(|&it| frames_in(it) * OVERHEAD_BYTES).sum()
    }

    /// The stored bytes that it takes to read `content`. Empty unless all of that is there.
    pub fn stored_range(&self, content: &Range<u64>) -> Range<u64> {
        let last = content.clone().next_back().and_then(|it| self.frame_at(it));
        let both = self.frame_at(content.start).zip(last);
        both.map_or(0..0, |(first, last)| {
            first.stored_start..last.stored_start + last.stored_bytes()
        })
    }

    /// The stored bytes of the whole frame that has the content at `offset`, if that is in the first part.
    pub fn likely_frame_at(offset: u64) -> Range<u64> {
        let start = (offset / CONTENT_BYTES).saturating_mul(FRAME_BYTES);
        start..start.saturating_add(FRAME_BYTES)
    }

    pub(crate) fn first(&self) -> Option<Frame> {
        self.complete(Frame::default())
    }

    pub(crate) fn after(&self, frame: Frame) -> Option<Frame> {
        let (part, index) =
            if frame.is_last { (frame.part + 1, 0) } else { (frame.part, frame.index + 1) };
        let content_start = frame.content_start + frame.content_bytes;
        let stored_start = frame.stored_start + frame.stored_bytes();
        self.complete(Frame { part, index, content_start, stored_start, ..frame })
    }

    pub(crate) fn frame_at(&self, offset: u64) -> Option<Frame> {
        let (mut content_start, mut stored_start) = (0, 0);
        for (part, &size_bytes) in self.sizes.iter().enumerate() {
            if offset - content_start < size_bytes {
                let index = (offset - content_start) / CONTENT_BYTES;
                content_start += index * CONTENT_BYTES;
                stored_start += index * FRAME_BYTES;
                return self.complete(Frame {
                    part,
                    index,
                    content_start,
                    stored_start,
                    ..Frame::default()
                });
            }
            content_start += size_bytes;
            stored_start += size_bytes + frames_in(size_bytes) * OVERHEAD_BYTES;
        }
        None
    }

    /// Adds what follows from the size of its part.
    fn complete(&self, frame: Frame) -> Option<Frame> {
        let left_bytes = self.sizes.get(frame.part)? - frame.index * CONTENT_BYTES;
        let (content_bytes, is_last) = (left_bytes.min(CONTENT_BYTES), left_bytes <= CONTENT_BYTES);
        Some(Frame { content_bytes, is_last, ..frame })
    }
}
