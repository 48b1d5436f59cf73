//! Streams one object from the source to the destination, which never commits bytes that were not verified.
//!
//! The destination computes MD5s anyway, so where the source's ETag is made of MD5s, nothing is hashed here:
//! a put carries it as `Content-MD5`, and an upload is completed only if its parts give the same ETag.
//! Where the ETag proves nothing, the source is read twice, and both readings must agree.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::{HeaderMap, Method, Response};
use indicatif::ProgressBar;
use tokio::sync::Semaphore;

use crate::bucket::{Bucket, Request};
use crate::description::{self, Description, Digest, ENCRYPTION, Tags};
use crate::error::{Error, Result, Side, retry};
use crate::headers::{NULL, text, version_id};
use crate::ledger::{Ledger, Row, Stored};
use crate::listing::{Listed, bare_etag};
use crate::lock::Lock;
use crate::original::{Contents, MIN_PART_BYTES, Original, Piece, Stream, as_stored};

const MIB: u64 = 1 << 20;
const MAX_PUT_BYTES: u64 = 5 << 30;
const MAX_PARTS: u64 = 10_000;
/// The sizes of parts that common clients use.
const USUAL_PART_MIB: [u64; 8] = [8, 5, 16, 15, 64, 50, 100, 128];
const PART_BYTES: u64 = 64 * MIB;
/// A body of up to this size is read whole, so that its put is one write to the socket.
const SMALL_BYTES: u64 = 256 << 10;

/// The two buckets, and how to copy between them.
pub struct Transfer<S = Bucket> {
    pub source: S,
    pub destination: Bucket,
    /// `None` in a restore.
    pub ledger: Option<Ledger>,
    /// Whether copies are taken to have the tags and locks of their originals still.
    pub is_quick: bool,
    pub without: Vec<Extra>,
    pub options: Options,
    /// One permit for each part that may be under way.
    pub parts: Semaphore,
    /// Counts the bytes sent.
    pub progress: ProgressBar,
}

/// The options that both commands have.
#[derive(Clone, Copy, clap::Args)]
pub struct Options {
    // Off by default, as a source that was emptied would empty the copy. Give it to catch up with an
    // application that deletes. See `journal/moving-in.md`.
    /// In an import, also delete the copies of versions that the source no longer has. In a restore, put delete markers on objects that are newer than the time
    #[arg(long)]
    pub delete: bool,
    /// Only say what would be done
    #[arg(long)]
    pub dry_run: bool,
    /// The source's ETags look like MD5s and are not, so verify by reading each object twice
    #[arg(long)]
    pub opaque_etags: bool,
    /// How many keys are copied at once
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub jobs: u16,
    /// How long to go on trying a request that fails
    #[arg(long, default_value = "2m", value_name = "DURATION", value_parser = cairn_units::duration)]
    pub retry_for: Duration,
}

impl Options {
    /// For a comparison, and for the parts of an object that goes to a second site.
    pub const WITHOUT_A_COMMAND: Self = Self {
        delete: false,
        dry_run: false,
        opaque_etags: false,
        jobs: 64,
        retry_for: Duration::from_secs(20),
    };

    pub fn parts_at_once(&self) -> usize {
        usize::from(self.jobs).div_ceil(4)
    }
}

/// What an import can be told to leave behind.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Extra {
    /// For a source that has none, or refuses to show them
    Tags,
    /// The original date in the metadata. The map still has it
    Dates,
    /// Encrypt only as the destination's bucket does by default
    Encryption,
}

/// How a copy is committed.
pub struct Write<'a> {
    pub condition: HeaderMap,
    /// Where it is recorded before it is sent.
    pub row: Option<&'a Row>,
}

/// What the destination received.
struct Part {
    md5: [u8; 16],
    size_bytes: u64,
    /// As an element of the completion, or empty.
    checksum: String,
}

impl Transfer {
    /// Begins to read a version of the source.
    pub async fn open<'a>(
        &self,
        method: Method,
        key: &'a str,
        version: &'a Listed,
    ) -> Result<Original<'a>> {
        let (id, has_body) = (self.source.id(&version.id), method == Method::GET);
        let (description, answer) = self.describe(&self.source, method, key, id).await?;
        let (head, body) = answer.into_parts();
        if version.id == NULL && description.etag != version.etag {
            return Err(Error::Changed);
        } else if head.headers.contains_key("x-amz-missing-meta") {
            return Err(Error::Object(
                "it has metadata that the source cannot show; copy it by hand".into(),
            ));
        }
        let body = has_body.then(|| self.source.stream(body).boxed()).into();
        Ok(Original { key, id, description, answer: head.headers, body })
    }
}

impl<S: Contents> Transfer<S> {
    pub fn carries(&self, extra: Extra) -> bool {
        !self.without.contains(&extra)
    }

    /// Reads a version's headers, tags and lock side by side. With `Method::GET` its bytes begin to come too.
    pub async fn describe(
        &self,
        bucket: &Bucket,
        method: Method,
        key: &str,
        id: Option<&str>,
    ) -> Result<(Description, Response<Incoming>)> {
        let read =
            Request::new(method, key).version(id).header("x-amz-checksum-mode", "ENABLED")?;
        let tags = async {
            if self.carries(Extra::Tags) {
                description::tags(bucket, key, id).await
            } else {
                Ok(Tags::new())
            }
        };
        let lock = async {
            if bucket.settings.has_locks {
                Lock::read(bucket, key, id).await
            } else {
                Ok(Lock::default())
            }
        };
        let (answer, tags, lock) = tokio::join!(bucket.send(as_stored(read)?), tags, lock);
        let answer = answer.map_err(|error| {
            // The answer to a head has no code.
            let lacks_a_key = error.has_code("InvalidRequest") || error.has_code("");
            if error.status() == Some(400) && lacks_a_key { Error::Unreadable } else { error }
        })?;
        let mut description = Description::new(bucket.side, answer.headers())?;
        (description.tags, description.lock) = (tags?, lock?);
        Ok((description, answer))
    }

    /// Writes `original` as the newest version of its key.
    pub async fn copy(&self, original: Original<'_>, write: &Write<'_>) -> Result<Stored> {
        let is_encrypted = self.encrypts(&original);
        self.send(original, write).await.map_err(|error| match error.status() {
            _ if error.has_code("MetadataTooLarge") => Error::Object(format!(
                "{error}; if only its date is too much, --without dates leaves that out"
            )),
            Some(400 | 501) if is_encrypted => Error::Object(format!(
                "{error}; if it cannot encrypt, --without encryption stores it in the clear"
            )),
            _ => error,
        })
    }

    /// The same, with no advice that is only for the command line.
    pub async fn send(&self, original: Original<'_>, write: &Write<'_>) -> Result<Stored> {
        let (body, Description { etag, size_bytes, .. }) =
            (original.body.lock().take(), &original.description);
        if part_count(etag).is_none() && *size_bytes <= MAX_PUT_BYTES {
            return self.put(&original, body, write).await;
        }
        drop(body);
        let key = original.key;
        let mut create = Request::new(Method::POST, key).query("uploads", "").bytes("")?;
        if let Some((header, algorithm)) = original.checksum() {
            let kind = if original.is_whole(header) { "FULL_OBJECT" } else { "COMPOSITE" };
            create = create
                .header("x-amz-checksum-algorithm", algorithm)?
                .header("x-amz-checksum-type", kind)?;
        }
        let upload_id = self.begin_upload(self.creating(&original, create)?).await?;
        let outcome = self.upload(&original, write, &upload_id).await;
        if outcome.is_err() {
            // If this fails too, the next attempt finds the upload in the ledger.
            drop(self.abort(key, &upload_id).await);
        }
        outcome
    }

    async fn begin_upload(&self, create: Request) -> Result<String> {
        let upload_id = self.destination.document(create).await?.text("UploadId").to_owned();
        (Some(upload_id).filter(|it| !it.is_empty()))
            .ok_or_else(|| Error::malformed(Side::Destination, "an upload has no id"))
    }

    /// Whether the destination takes a part without the checksum that its upload is to have. One that
    /// refuses a real part may hang up before its answer is read, so this tries an empty one.
    pub async fn works_out_checksums(&self, key: &str) -> Result<bool> {
        let create = Request::new(Method::POST, key).query("uploads", "").bytes("")?;
        let upload_id =
            self.begin_upload(create.header("x-amz-checksum-algorithm", "CRC32")?).await?;
        let part = in_upload(Method::PUT, key, &upload_id).query("partNumber", "1").bytes("")?;
        let answer = self.destination.send(part).await;
        self.abort(key, &upload_id).await?;
        match answer {
            Err(error) if error.status() == Some(400) => Ok(false),
            answer => Ok(answer?.headers().contains_key("x-amz-checksum-crc32")),
        }
    }

    pub async fn abort(&self, key: &str, upload_id: &str) -> Result<()> {
        match self.destination.send(in_upload(Method::DELETE, key, upload_id)).await {
            Err(error) if error.status() != Some(404) => Err(error),
            _ => Ok(()),
        }
    }

    pub async fn record(&self, key: &str, row: &Row) -> Result<()> {
        self.set_row(key, row.number, Some(row.clone())).await
    }

    pub async fn forget(&self, key: &str, row: &Row) -> Result<()> {
        self.set_row(key, row.number, None).await
    }

    async fn set_row(&self, key: &str, number: u64, row: Option<Row>) -> Result<()> {
        match &self.ledger {
            Some(ledger) if !self.options.dry_run => ledger.put(key, number, row).await,
            _ => Ok(()),
        }
    }

    /// Records what a write is about to do.
    async fn announce(
        &self,
        key: &str,
        write: &Write<'_>,
        upload_id: Option<&str>,
        sent: Option<Digest>,
    ) -> Result<()> {
        let Some(row) = write.row else { return Ok(()) };
        self.record(key, &Row { upload_id: upload_id.map(Into::into), sent, ..row.clone() }).await
    }

    async fn put(
        &self,
        original: &Original<'_>,
        mut body: Option<Stream>,
        write: &Write<'_>,
    ) -> Result<Stored> {
        let Original { key, description, answer, .. } = original;
        let md5 = match md5_in(&description.etag).filter(|_| self.has_md5s(original)) {
            Some(md5) => md5,
            None => {
                body = None;
                self.hash(original, &Piece::Whole).await?
            }
        };
        let etag = hex::encode(md5);
        self.announce(key, write, None, Some(description.digest_with(&etag))).await?;

        let mut put = Request::new(Method::PUT, key).headers(write.condition.clone()).md5(md5)?;
        if let Some((header, _)) = original.checksum().filter(|it| original.is_whole(it.0)) {
            put = put.header(header, text(answer, header))?;
        }
        let put = self.creating(original, put)?;
        let body = match body {
            Some(body) => body,
            None => self.source.get(original, &Piece::Whole).await?.0,
        };
        match self.forward(put, body, description.size_bytes).await {
            Err(error) if error.has_code("BadDigest") => Err(mismatch()),
            answer => Ok(Stored { id: version_id(&answer?), etag }),
        }
    }

    async fn upload(
        &self,
        original: &Original<'_>,
        write: &Write<'_>,
        upload_id: &str,
    ) -> Result<Stored> {
        let (Original { key, description, .. }, patience) = (original, self.options.retry_for);
        self.announce(key, write, Some(upload_id), None).await?;

        let pieces = self.pieces(original).await?;
        let send = |(piece, number): (Piece, u64)| async move {
            let _permit = self.parts.acquire().await;
            retry(patience, || self.upload_part(original, &piece, upload_id, number)).await
        };
        let parts = stream::iter(pieces.clone().into_iter().zip(1..)).map(send);
        let parts: Vec<_> = parts.buffered(self.options.parts_at_once()).try_collect().await?;
        let md5s: Vec<_> = parts.iter().map(|part| part.md5).collect();
        let etag = format!("{}-{}", hex::encode(fast_md5::digest(md5s.as_flattened())), md5s.len());
        if parts.iter().map(|part| part.size_bytes).sum::<u64>() != description.size_bytes {
            return Err(Error::malformed(Side::Source, "the parts do not add up to the object"));
        } else if etag != description.etag {
            if matches!(pieces[0], Piece::Part(_)) && self.has_md5s(original) {
                return Err(mismatch());
            }
            let check = |(piece, md5): (Piece, [u8; 16])| async move {
                let _permit = self.parts.acquire().await;
                let again = retry(patience, || self.hash(original, &piece)).await?;
                if again == md5 {
                    Ok(())
                } else {
                    Err(Error::Object("two readings of it differ; check the source".into()))
                }
            };
            let checks = stream::iter(pieces.into_iter().zip(md5s.clone())).map(check);
            checks.buffer_unordered(self.options.parts_at_once()).try_collect::<()>().await?;
        }

        self.announce(key, write, Some(upload_id), Some(description.digest_with(&etag))).await?;
        let mut list = String::from("<CompleteMultipartUpload>");
        for (Part { md5, checksum, .. }, number) in parts.iter().zip(1..) {
            let md5 = hex::encode(md5);
            list += &format!(
                "<Part><PartNumber>{number}</PartNumber><ETag>\"{md5}\"</ETag>{checksum}</Part>"
            );
        }
        list += "</CompleteMultipartUpload>";
        let complete = || async {
            let request = in_upload(Method::POST, key, upload_id).bytes(list.clone())?;
            let (head, body) =
                self.destination.send(request.headers(write.condition.clone())).await?.into_parts();
            self.destination.parse(body).await?;
            Ok(version_id(&head.headers))
        };
        Ok(Stored { id: retry(patience, complete).await?, etag })
    }

    async fn upload_part(
        &self,
        original: &Original<'_>,
        piece: &Piece,
        upload_id: &str,
        number: u64,
    ) -> Result<Part> {
        let (body, size_bytes) = self.source.get(original, piece).await?;
        let put = in_upload(Method::PUT, original.key, upload_id)
            .query("partNumber", &number.to_string());
        let answer = self.forward(put, body, size_bytes).await?;
        let md5 = md5_in(&bare_etag(text(&answer, "etag")));
        let md5 =
            md5.ok_or_else(|| Error::malformed(Side::Destination, "a part's ETag is no MD5"))?;
        let checksum = original.checksum().filter(|it| answer.contains_key(it.0));
        let checksum = checksum.map_or_else(String::new, |(header, name)| {
            let value = quick_xml::escape::escape(text(&answer, header));
            format!("<Checksum{name}>{value}</Checksum{name}>")
        });
        Ok(Part { md5, size_bytes, checksum })
    }

    /// The same parts give the same ETag. If the source does not show them, their size is guessed.
    async fn pieces(&self, original: &Original<'_>) -> Result<Vec<Piece>> {
        let (size_bytes, count) =
            (original.description.size_bytes, part_count(&original.description.etag));
        if let Some(count @ 2..) = count
            && self.source.shows_parts(original, count).await?
        {
            return Ok((1..=count).map(Piece::Part).collect());
        }
        let part_bytes = guess_part_bytes(size_bytes, count);
        if size_bytes <= part_bytes {
            return Ok(vec![Piece::Whole]);
        }
        let starts = (0..size_bytes.div_ceil(part_bytes)).map(|index| index * part_bytes);
        Ok(starts.map(|start| Piece::Range(start..size_bytes.min(start + part_bytes))).collect())
    }

    async fn hash(&self, original: &Original<'_>, piece: &Piece) -> Result<[u8; 16]> {
        let ((mut body, _), mut md5) =
            (self.source.get(original, piece).await?, fast_md5::Md5::new());
        while let Some(bytes) = body.try_next().await? {
            md5.update(&bytes);
        }
        Ok(md5.finalize())
    }

    /// Sends a body of the source on to the destination.
    async fn forward(&self, put: Request, body: Stream, size_bytes: u64) -> Result<HeaderMap> {
        let progress = self.progress.clone();
        let put = if size_bytes <= SMALL_BYTES {
            progress.inc(size_bytes);
            put.bytes(body.try_collect::<Vec<_>>().await?.concat())?
        } else {
            let pieces = body.inspect_ok(move |it| progress.inc(it.len() as u64));
            put.body(StreamBody::new(pieces.map_ok(Frame::data)).boxed_unsync(), size_bytes)?
        };
        Ok(self.destination.send(put).await?.into_parts().0.headers)
    }

    fn creating(&self, original: &Original<'_>, request: Request) -> Result<Request> {
        let request = original.description.apply(request)?;
        if self.encrypts(original) { request.header(ENCRYPTION, "AES256") } else { Ok(request) }
    }

    fn encrypts(&self, original: &Original<'_>) -> bool {
        original.answer.contains_key(ENCRYPTION) && self.carries(Extra::Encryption)
    }

    fn has_md5s(&self, original: &Original<'_>) -> bool {
        !self.options.opaque_etags && !text(&original.answer, ENCRYPTION).starts_with("aws:kms")
    }
}

fn in_upload(method: Method, key: &str, upload_id: &str) -> Request {
    Request::new(method, key).query("uploadId", upload_id)
}

fn mismatch() -> Error {
    Error::Object("its bytes do not match its ETag or checksum, so it was not stored; if the source's ETags are no MD5s, give --opaque-etags".into())
}

fn md5_in(etag: &str) -> Option<[u8; 16]> {
    hex::FromHex::from_hex(etag).ok()
}

fn part_count(etag: &str) -> Option<u64> {
    let (md5, count) = etag.split_once('-')?;
    md5_in(md5).and(count.parse().ok()).filter(|count| (1..=MAX_PARTS).contains(count))
}

fn guess_part_bytes(size_bytes: u64, count: Option<u64>) -> u64 {
    let least_mib = count.map(|count| size_bytes.div_ceil(count * MIB));
    let mut sizes = USUAL_PART_MIB.into_iter().chain(least_mib).map(|mib| mib.saturating_mul(MIB));
    let fits = |bytes: &u64| {
        (MIN_PART_BYTES..=MAX_PUT_BYTES).contains(bytes)
            && Some(size_bytes.div_ceil(*bytes)) == count
    };
    sizes.find(fits).unwrap_or(PART_BYTES.max(size_bytes.div_ceil(MAX_PARTS)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guessed_parts_are_a_common_clients_or_else_within_the_limits_of_s3() {
        assert_eq!(guess_part_bytes(20 * MIB, Some(3)), 8 * MIB);
        assert_eq!(guess_part_bytes(700 * MIB - 1, Some(100)), 7 * MIB);
        assert_eq!(guess_part_bytes(3 * MIB, Some(3)), PART_BYTES);
        assert_eq!(guess_part_bytes(0, Some(1)), PART_BYTES);
        assert_eq!((5u64 << 40).div_ceil(guess_part_bytes(5 << 40, None)), MAX_PARTS);
    }
}
