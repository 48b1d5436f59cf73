//! A body on its way in: read with a deadline, and hashed where that delays nobody else.

mod chunked;
pub mod form;
mod hashing;
mod verifier;

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use cairn_port::{Charge, Connection, out_of_memory};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyStream;
use hyper::body::{Frame, Incoming};
use s3s::{S3Error, S3Result, s3_error};
use tokio::time::{Instant, timeout_at};

use self::hashing::Hashing;
pub use self::verifier::{Digests, Verifier};
use crate::checksum::Algorithm;
use crate::text::is_significant;

/// A body up to this long is hashed where it is read. MD5 takes 2 µs a KiB, so a longer one would
/// hold up the other requests on that thread for more than a quarter of a millisecond.
const INLINE_BYTES: u64 = 128 * 1024;

/// How much is gathered before it is passed on, and for how long at most.
const BATCH_BYTES: usize = 256 * 1024;
const BATCH_TIME: Duration = Duration::from_secs(1);

/// Less than this is no progress, or a byte now and then would hold an upload open for ever.
const PROGRESS_BYTES: usize = 1024;

/// What a streamed body is charged at most: it is only ever held a window or two at a time.
pub const HELD_BYTES: u64 = 2 << 20;

/// The room for the first batch. After that it doubles, so a body has at most twice the room that
/// it has filled, and batches still end where the coordinator's blocks do.
const FIRST_BATCH_BYTES: usize = cairn_store::BLOCK_BYTES;

/// A body is charged for so many times what has come, up to the most that it will hold. A burst for
/// which there is no room is then refused early, before each has grown and thrown away its buffers.
const CHARGED_PER_BYTE: u64 = 4;

const FINISHED: &str = "a payload is not used once it is finished";

/// The bytes of an object or a part, which must not be committed unless [`Self::finish`] succeeds.
pub struct Payload {
    source: Source,
    is_read: bool,
    /// What has come and is not yet in `batch`.
    piece: Bytes,
    batch: BytesMut,
    copied_bytes: u64,
    size_bytes: u64,
    stall_timeout: Duration,
    /// `None` once it is finished.
    verifier: Option<Box<Verifier>>,
    hashing: Option<Hashing>,
    /// For the batches so far, up to `most_held_bytes`. Bytes that are only declared cost nothing.
    memory: Charge,
    most_held_bytes: u64,
    /// Whether its bytes are those of another object.
    pub is_copy: bool,
}

/// Bytes as they come.
pub type Source = BoxStream<'static, S3Result<Bytes>>;

/// Those of a request's body.
pub fn source_of(body: Incoming, connection: &Arc<Connection>) -> Source {
    let connection = connection.clone();
    let cut_short = move |_| match connection.is_evicted() {
        true => out_of_memory(),
        false => s3_error!(IncompleteBody, "the connection ended before the body did"),
    };
    BodyStream::new(body).map_err(cut_short).and_then(|frame| ready(data_in(frame))).boxed()
}

/// HTTP's own trailers are neither signed nor read, so they must hold no checksum or condition.
fn data_in(frame: Frame<Bytes>) -> S3Result<Bytes> {
    if frame.trailers_ref().is_some_and(|it| it.keys().any(|name| is_significant(name.as_str()))) {
        return Err(s3_error!(
            NotImplemented,
            "HTTP's trailers are not read; send a header, or the trailer of an aws-chunked body"
        ));
    }
    Ok(frame.into_data().unwrap_or_default())
}

/// The answer to a client that stopped sending.
pub fn stalled() -> S3Error {
    s3_error!(RequestTimeout, "the body stopped coming; send it again")
}

/// The answer to a body whose framing would be stored as if it were the object.
fn undecodable_chunks() -> S3Error {
    s3_error!(
        InvalidRequest,
        "an aws-chunked body needs a STREAMING- value in x-amz-content-sha256"
    )
}

impl Payload {
    /// Of the bytes that `source` brings.
    pub fn new(
        source: Source,
        verifier: Box<Verifier>,
        memory: Charge,
        stall_timeout: Duration,
    ) -> Self {
        Self {
            source,
            is_read: false,
            is_copy: false,
            piece: Bytes::new(),
            batch: BytesMut::new(),
            copied_bytes: 0,
            size_bytes: verifier.size_bytes(),
            stall_timeout,
            most_held_bytes: verifier.size_bytes().min(HELD_BYTES),
            verifier: Some(verifier),
            hashing: None,
            memory,
        }
    }

    /// Of a request's body.
    pub fn of_request(
        body: Incoming,
        verifier: Box<Verifier>,
        memory: Charge,
        stall_timeout: Duration,
    ) -> Self {
        Self::new(source_of(body, memory.connection()), verifier, memory, stall_timeout)
    }

    /// Of bytes that are all here.
    pub fn of_whole(
        whole: Bytes,
        verifier: Box<Verifier>,
        memory: Charge,
        stall_timeout: Duration,
    ) -> Self {
        Self::new(stream::iter([Ok(whole)]).boxed(), verifier, memory, stall_timeout)
    }

    /// The declared length.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Whether the source has ended.
    pub fn is_read(&self) -> bool {
        self.is_read
    }

    /// Asks for a checksum. Call it before reading.
    pub fn compute(&mut self, algorithm: Algorithm) -> S3Result<()> {
        self.verifier.as_mut().expect(FINISHED).compute(algorithm)
    }

    /// Asks for the checksum that S3 gives an object, unless another has been asked for.
    pub fn compute_default(&mut self) {
        self.verifier.as_mut().expect(FINISHED).compute_unless_chosen(Algorithm::Crc64Nvme);
    }

    /// Some more of the bytes, or `None` at their end.
    pub async fn next(&mut self) -> S3Result<Option<Vec<Bytes>>> {
        if self.is_read {
            if let Some((hashing, verifier)) = self.hashing.take().zip(self.verifier.as_mut()) {
                verifier.take_back(hashing.finish().await?);
            }
            return Ok(None);
        }
        let batch = self.gather().await?;
        let verifier = self.verifier.as_mut().expect(FINISHED);
        let data = verifier.decode(batch)?;
        if self.size_bytes <= INLINE_BYTES {
            verifier.hashes().update(&data);
        } else if data.iter().any(|piece| !piece.is_empty()) {
            let hashing =
                self.hashing.get_or_insert_with(|| Hashing::start(verifier.lend_hashes()));
            hashing.push(data.clone()).await?;
        }
        Ok(Some(data))
    }

    /// Checks the body against all that was declared. Call it once `next` has returned `None`.
    pub fn finish(&mut self) -> S3Result<Digests> {
        assert!(self.is_read, "a payload was finished before its end");
        self.verifier.take().expect(FINISHED).finish()
    }

    /// All of a short body, checked and then amended. It stays charged for as long as it is kept.
    pub async fn collect(mut self, amend: impl FnOnce(&mut [u8])) -> S3Result<Bytes> {
        self.most_held_bytes = self.size_bytes;
        let mut whole = Vec::new();
        while let Some(pieces) = self.next().await? {
            pieces.iter().for_each(|piece| whole.extend_from_slice(piece));
        }
        self.finish()?;
        amend(&mut whole);
        Ok(Arc::new(self.memory).attach(whole.into()))
    }

    /// All of a body whose length need not be declared, unchecked. Its verifier's is the most allowed.
    pub async fn collect_undeclared(mut self, too_long: fn(u64) -> S3Error) -> S3Result<Bytes> {
        self.most_held_bytes = self.size_bytes;
        let mut whole = Vec::new();
        while !self.is_read {
            let batch = self.gather().await?;
            if self.copied_bytes > self.size_bytes {
                return Err(too_long(self.size_bytes));
            }
            whole.extend_from_slice(&batch);
        }
        Ok(Arc::new(self.memory).attach(whole.into()))
    }

    /// Copies what comes, since a piece keeps alive all of the buffer that it was read into, however
    /// little of that it is. The connection can then read into the same one again.
    async fn gather(&mut self) -> S3Result<Bytes> {
        let began = Instant::now();
        let (mut progressed, mut progress_bytes) = (began, 0);
        while !self.is_read && progressed < began + BATCH_TIME {
            if !self.piece.is_empty() {
                if self.copy_piece().await? {
                    break;
                }
                continue;
            }
            let next = timeout_at(progressed + self.stall_timeout, self.source.try_next());
            let piece = next.await.map_err(|_| stalled())??;
            (self.is_read, self.piece) = (piece.is_none(), piece.unwrap_or_default());
            progress_bytes += self.piece.len();
            if progress_bytes >= PROGRESS_BYTES {
                (progressed, progress_bytes) = (Instant::now(), 0);
            }
        }
        Ok(self.batch.split().freeze())
    }

    /// Moves as much of the piece as fits into the batch, and says whether that is now full.
    async fn copy_piece(&mut self) -> S3Result<bool> {
        if self.batch.capacity() == 0 {
            let expected_bytes = self.size_bytes.saturating_sub(self.copied_bytes) as usize;
            let most_bytes = (self.copied_bytes as usize).clamp(FIRST_BATCH_BYTES, BATCH_BYTES);
            let room_bytes = expected_bytes.max(self.piece.len()).min(most_bytes);
            let charged_bytes =
                (self.copied_bytes * CHARGED_PER_BYTE).max(self.copied_bytes + room_bytes as u64);
            self.memory.for_upload(charged_bytes, self.most_held_bytes).await?;
            self.batch = BytesMut::with_capacity(room_bytes);
        }
        let bytes = self.piece.len().min(self.batch.capacity() - self.batch.len());
        self.batch.extend_from_slice(&self.piece[..bytes]);
        self.piece =
            if bytes < self.piece.len() { self.piece.slice(bytes..) } else { Bytes::new() };
        self.copied_bytes += bytes as u64;
        Ok(self.batch.len() == self.batch.capacity())
    }
}
