//! Mending an object by writing only some of its chunks again, which takes little room.

use std::ops::Range;

use super::operation::Kind;
use super::{HoldId, Outcome, Store};
use crate::Error;
use crate::scheduler::Dependency;

/// The part of a body that lies in one chunk.
#[derive(Debug, Clone)]
pub struct Segment {
    /// Where it is in the body.
    pub range: Range<u64>,
    /// Metadata lies behind it, which no read of the body verifies.
    pub has_metadata: bool,
    nth: usize,
}

impl Store {
    pub fn segments(&self, reader: HoldId) -> Vec<Segment> {
        let chunks = self.holds.snapshot(reader).map_or(&[][..], |it| it.entry.chunks());
        let mut end = 0;
        let segments = chunks.iter().enumerate().map(|(nth, chunk)| {
            let start = end;
            end += u64::from(chunk.body_bytes);
            Segment { range: start..end, has_metadata: chunk.trailer_bytes > 0, nth }
        });
        segments.collect()
    }

    /// Continues the body of `upload` with the chunk of a `segment` of what `reader` has open.
    pub fn keep(&mut self, upload: HoldId, reader: HoldId, segment: Segment) -> Outcome<()> {
        self.request(Kind::Write, move |store, _| {
            while !store.upload(upload)?.buffer.is_empty() {
                store.write_chunk(upload, None)?;
            }
            let snapshot = store.holds.snapshot(reader).ok_or(Error::Closed)?;
            let chunk = *snapshot.entry.chunks().get(segment.nth).ok_or(Error::WrongLength)?;
            if store.upload(upload)?.received_bytes != segment.range.start {
                return Err(Error::WrongLength.into());
            }
            store.holds.share_chunk(upload, chunk, &mut store.medium);
            Ok(((), Dependency::NONE))
        })
    }
}
