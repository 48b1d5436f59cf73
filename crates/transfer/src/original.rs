//! An object that is being copied, and how its bytes are read.

use std::ops::Range;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use hyper::{HeaderMap, Method};
use parking_lot::Mutex;

use crate::bucket::{Bucket, Request};
use crate::description::{Description, Tags};
use crate::error::{Error, Result, Side};
use crate::headers::text;
use crate::lock::Lock;

/// Each as in its header, and as in XML.
const CHECKSUMS: [(&str, &str); 5] = [
    ("x-amz-checksum-crc32", "CRC32"),
    ("x-amz-checksum-crc32c", "CRC32C"),
    ("x-amz-checksum-crc64nvme", "CRC64NVME"),
    ("x-amz-checksum-sha1", "SHA1"),
    ("x-amz-checksum-sha256", "SHA256"),
];

pub const MIN_PART_BYTES: u64 = 5 << 20;

/// Some of an object's bytes.
pub type Stream = BoxStream<'static, Result<Bytes>>;

/// An object at the source.
pub struct Original<'a> {
    /// Its name.
    pub key: &'a str,
    /// `None` in a bucket without versions.
    pub id: Option<&'a str>,
    pub(crate) description: Description,
    pub(crate) answer: HeaderMap,
    /// Its bytes, if they have been asked for already.
    pub(crate) body: Mutex<Option<Stream>>,
}

/// Which of an object's bytes.
#[derive(Clone)]
pub enum Piece {
    /// All.
    Whole,
    /// Those of a part, counted from 1.
    Part(u64),
    /// These.
    Range(Range<u64>),
}

/// Where the bytes of originals come from.
pub trait Contents: Sync {
    /// Gives them with their length.
    fn get(
        &self,
        of: &Original,
        piece: &Piece,
    ) -> impl Future<Output = Result<(Stream, u64)>> + Send;

    /// Whether each of its `count` parts can be asked for.
    fn shows_parts(&self, of: &Original, count: u64) -> impl Future<Output = Result<bool>> + Send;
}

impl Contents for Bucket {
    async fn get(&self, original: &Original<'_>, piece: &Piece) -> Result<(Stream, u64)> {
        let answer = self.send(original.request(Method::GET, piece)?).await?;
        let Description { etag, size_bytes, .. } = Description::new(self.side, answer.headers())?;
        let expected_bytes = match piece {
            Piece::Whole => original.description.size_bytes,
            Piece::Part(_) => size_bytes,
            Piece::Range(range) => range.end - range.start,
        };
        if etag != original.description.etag || size_bytes != expected_bytes {
            return Err(Error::malformed(self.side, "it has other bytes than were asked for"));
        }
        Ok((self.stream(answer.into_body()).boxed(), size_bytes))
    }

    async fn shows_parts(&self, original: &Original<'_>, count: u64) -> Result<bool> {
        let first = self.exchange(original.request(Method::HEAD, &Piece::Part(1))?).await?;
        if matches!(first.status().as_u16(), 400 | 416 | 501) {
            return Ok(false);
        }
        let first = self.require_success(first).await?;
        let (length, size_bytes) =
            (text(first.headers(), "content-length").parse(), original.description.size_bytes);
        Ok(text(first.headers(), "x-amz-mp-parts-count").parse() == Ok(count)
            && length.is_ok_and(|length| (MIN_PART_BYTES..size_bytes).contains(&length)))
    }
}

impl<'a> Original<'a> {
    /// From the `answer` that a get would give to an owner who asks for the checksum.
    pub fn new(
        (key, id): (&'a str, &'a str),
        answer: HeaderMap,
        tags: Tags,
        body: Option<Stream>,
    ) -> Result<Self> {
        let mut description = Description::new(Side::Source, &answer)?;
        (description.tags, description.lock) = (tags, Lock::in_headers(Side::Source, &answer)?);
        Ok(Self { key, id: Some(id), description, answer, body: body.into() })
    }

    /// Without quotation marks.
    pub fn etag(&self) -> &str {
        &self.description.etag
    }

    pub(crate) fn has_checksummed_parts(&self) -> bool {
        self.description.etag.contains('-') && self.checksum().is_some()
    }

    pub(crate) fn without_checksum(mut self) -> Self {
        CHECKSUMS.iter().for_each(|it| drop(self.answer.remove(it.0)));
        self
    }

    pub(crate) fn checksum(&self) -> Option<(&'static str, &'static str)> {
        CHECKSUMS.into_iter().find(|(header, _)| self.answer.contains_key(*header))
    }

    /// Whether the checksum in `header` is that of the bytes, and not of the parts' checksums.
    pub(crate) fn is_whole(&self, header: &str) -> bool {
        !text(&self.answer, header).contains('-')
    }

    fn request(&self, method: Method, piece: &Piece) -> Result<Request> {
        let request = as_stored(Request::new(method, self.key).version(self.id))?;
        let request = request.header("if-match", format!("\"{}\"", self.description.etag))?;
        match piece {
            Piece::Whole => Ok(request),
            Piece::Part(number) => Ok(request.query("partNumber", &number.to_string())),
            Piece::Range(range) => {
                request.header("range", format!("bytes={}-{}", range.start, range.end - 1))
            }
        }
    }
}

/// Some stores unpack an object with `Content-Encoding: gzip` for a client that does not say this.
pub fn as_stored(read: Request) -> Result<Request> {
    read.header("accept-encoding", "gzip")
}
