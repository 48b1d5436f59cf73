//! Reading an object's content, whether or not it is encrypted.

use std::ops::Range;

use bytes::Bytes;
use cairn_cipher::{Framing, Opener};
use cairn_cluster::{Body, ByteRange, ObjectInfo};
use cairn_map::Bucket;
use futures::{Stream, stream};
use s3s::{S3Error, S3Result, s3_error};

use super::{Asked, Envelope, Keys};
use crate::error::OrS3Error;
use crate::metadata::{ObjectRecord, Record, has_envelope};

/// It takes two at most, unless the object is replaced between them by one whose frames lie elsewhere.
const MAX_OPENINGS: usize = 8;

/// An object that is being read. Its length is [`ObjectInfo::content_bytes`].
pub struct Object {
    /// Its version, ETag and time.
    pub info: ObjectInfo,
    /// As it was put.
    pub metadata: Bytes,
    /// See [`cairn_cluster::Object::has_outdated_tags`].
    pub has_outdated_tags: bool,
    /// The part of its content that was asked for.
    pub range: Range<u64>,
    sealed: Option<Box<Sealed>>,
    body: Body,
}

struct Sealed {
    envelope: Envelope,
    framing: Framing,
    /// Where the body begins.
    stored_start: u64,
}

impl Object {
    /// Has `get` open the stored bytes that hold the `wanted` content. Where those lie is known only once
    /// the object has been opened, so it begins with a guess from the bucket's default.
    pub async fn open<T, F: Future<Output = S3Result<(cairn_cluster::Object, T)>>>(
        bucket: &Bucket,
        wanted: ByteRange,
        get: impl Fn(ByteRange) -> F,
    ) -> S3Result<(Self, T)> {
        let mut asked =
            if bucket.settings.encryption.is_empty() { wanted } else { in_frames(wanted) };
        for _ in 0..MAX_OPENINGS {
            let (object, beside) = get(asked).await?;
            match Self::of(object, wanted)? {
                Ok(object) => return Ok((object, beside)),
                Err(needed) => asked = needed,
            }
        }
        Err(s3_error!(SlowDown, "the object keeps changing; try again"))
    }

    /// Of one that was opened with [`ByteRange::ALL`].
    pub fn of_whole(object: cairn_cluster::Object) -> S3Result<Self> {
        Self::of(object, ByteRange::ALL)?.map_err(|_| damaged())
    }

    /// The inner error has what must be opened instead.
    fn of(object: cairn_cluster::Object, wanted: ByteRange) -> S3Result<Result<Self, ByteRange>> {
        let cairn_cluster::Object { info, metadata, has_outdated_tags, range: opened, body } =
            object;
        let (range, sealed) =
            (wanted.clip(info.content_bytes()), Sealed::of(&info, &metadata, &opened)?);
        Ok(match sealed.as_ref().map(|it| it.framing.stored_range(&range)) {
            None if opened != range => Err(wanted),
            Some(needed) if !covers(&opened, &needed) => {
                Err(ByteRange::Between(needed.start, needed.end - 1))
            }
            _ => Ok(Self { info, metadata, has_outdated_tags, range, sealed, body }),
        })
    }

    /// `None` if it is not encrypted.
    pub fn envelope(&self) -> Option<&Envelope> {
        self.sealed.as_ref().map(|it| &it.envelope)
    }

    /// The bytes in its `range`.
    pub async fn content(self, keys: &Keys, asked: &Asked) -> S3Result<Content> {
        let key = keys.open(self.envelope(), asked).await?;
        let opener = self.sealed.zip(key).map(|(sealed, key)| {
            Box::new(Opener::new(&key, sealed.framing, self.range, sealed.stored_start))
        });
        Ok(Content { body: self.body, opener, stored: Bytes::new() })
    }
}

fn covers(opened: &Range<u64>, needed: &Range<u64>) -> bool {
    needed.is_empty() || (opened.start <= needed.start && needed.end <= opened.end)
}

/// Where `range` lies in an encrypted object of one part.
fn in_frames(range: ByteRange) -> ByteRange {
    let frame = Framing::likely_frame_at;
    match range {
        ByteRange::From(first) => ByteRange::From(frame(first).start),
        ByteRange::Between(first, last) => {
            ByteRange::Between(frame(first).start, frame(last).end - 1)
        }
        // The first of its frames may have more, and there may be an empty one at the end.
        ByteRange::Last(count @ 1..) => {
            ByteRange::Last(frame(count).end.saturating_add(frame(0).end))
        }
        ByteRange::Last(0) | ByteRange::Nothing => range,
    }
}

impl Sealed {
    fn of(info: &ObjectInfo, metadata: &[u8], opened: &Range<u64>) -> S3Result<Option<Box<Self>>> {
        let overhead_bytes = info.attributes.overhead_bytes;
        if overhead_bytes == 0 && !has_envelope(metadata) {
            return Ok(None);
        }
        let (record, annex) = ObjectRecord::decode_with_annex(metadata)?;
        let sizes = annex.layout.sizes(info.attributes.parts, info.content_bytes());
        let framing = Framing::new(sizes.ok_or_else(damaged)?);
        let envelope = record.envelope.filter(|_| framing.overhead_bytes() == overhead_bytes);
        Ok(Some(Box::new(Self {
            envelope: envelope.ok_or_else(damaged)?,
            framing,
            stored_start: opened.start,
        })))
    }
}

fn damaged() -> S3Error {
    s3_error!(InternalError, "the stored object is not the one that was encrypted; put it again")
}

/// The bytes of an object as its client has put them.
pub struct Content {
    body: Body,
    opener: Option<Box<Opener>>,
    /// What has come of the body, and is not yet opened.
    stored: Bytes,
}

impl Content {
    /// The next bytes, or `None` at the end. After an error the rest cannot be had.
    pub async fn next(&mut self) -> S3Result<Option<Bytes>> {
        let Some(opener) = &mut self.opener else { return self.body.next().await.or_s3_error() };
        while !opener.is_done() {
            if self.stored.is_empty() {
                self.stored =
                    Box::pin(self.body.next()).await.or_s3_error()?.ok_or_else(damaged)?;
            }
            if let Some(content) = opener.open(&mut self.stored).map_err(|_| damaged())? {
                return Ok(Some(content));
            }
        }
        Ok(None)
    }

    /// The same as a stream.
    pub fn into_stream(self) -> impl Stream<Item = S3Result<Bytes>> {
        stream::try_unfold(self, |mut content| async {
            Ok(content.next().await?.map(|piece| (piece, content)))
        })
    }
}
