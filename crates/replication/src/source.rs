//! Reading one of this cluster's buckets for its second site.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use cairn_cluster::{
    Address, ByteRange, Coordinator, LAST_DATE_MS, ListQuery, ObjectInfo, ObjectLock, Position,
    VersionId,
};
use cairn_map::{Bucket, BucketId};
use cairn_s3::encryption::{Asked, Keys, Object};
use cairn_transfer::{Contents, Error, Original, Piece, Result, Source, Stream, Version};
use futures::{StreamExt, TryStreamExt};
use s3s::S3Error;

const FIRST_PAGE: usize = 7;
const PAGE: usize = 1000;

/// Every read is at a quorum, and none is of what is disputed or in doubt.
pub struct Local {
    pub coordinator: Arc<Coordinator>,
    pub keys: Arc<Keys>,
    pub bucket: BucketId,
}

fn unreadable(why: impl std::fmt::Display) -> Error {
    Error::Object(format!("it cannot be read here: {why}"))
}

fn from_s3(error: S3Error) -> Error {
    match error.status_code().map(|it| it.as_u16()) {
        // A null version may have been replaced by a marker.
        Some(404 | 405) => Error::Changed,
        _ => unreadable(error.message().unwrap_or(error.code().as_str())),
    }
}

fn version(info: &ObjectInfo) -> Version {
    let date =
        UNIX_EPOCH + Duration::from_secs(info.attributes.modified_ms.min(LAST_DATE_MS) / 1000);
    let is_as_it_came = Position { nonce: 0, ..info.position() } == Position::of(info.version);
    Version {
        id: info.version_id.to_string(),
        rank: VersionId::Own(info.position()).to_string(),
        is_marker: info.is_marker(),
        size_bytes: info.content_bytes(),
        date: humantime::format_rfc3339_millis(date).to_string(),
        has_lock: info.lock() != ObjectLock::default(),
        amendment: (!is_as_it_came).then(|| format!("{:?}", info.version)),
    }
}

impl Local {
    fn bucket(&self) -> Result<Arc<Bucket>> {
        let bucket = self.coordinator.registers.node().peek_map().bucket(self.bucket).cloned();
        bucket.ok_or_else(|| unreadable("its bucket is gone"))
    }

    async fn read(&self, name: &str, id: &str, range: ByteRange) -> Result<cairn_s3::Original> {
        let address = Address { name, version_id: Some(id.parse().map_err(unreadable)?) };
        let opened =
            cairn_s3::Original::open(&self.coordinator, &*self.bucket()?, address, range).await;
        Some(opened.map_err(from_s3)?).filter(|it| !it.is_unreadable()).ok_or(Error::Unreadable)
    }

    async fn stream(&self, object: Object) -> Result<Stream> {
        let content = object.content(&self.keys, &Asked::Nothing).await.map_err(from_s3)?;
        Ok(content.into_stream().map_err(from_s3).boxed())
    }
}

impl Source for Local {
    async fn versions(&self, key: &str) -> Result<Vec<Version>> {
        let (bucket, mut versions, mut after_id) = (self.bucket()?, Vec::new(), None);
        let mut query = ListQuery { prefix: key.into(), limit: FIRST_PAGE, ..Default::default() };
        loop {
            let page =
                self.coordinator.registers.list_versions_of_one(&bucket, &query, after_id).await;
            let page = page.map_err(unreadable)?;
            versions.extend(page.entries.iter().map(|it| version(&it.1.info)));
            if page.next.is_none() {
                versions.reverse();
                return Ok(versions);
            }
            (query.after, query.limit) = (page.next, PAGE);
            after_id = page.entries.last().map(|it| it.1.marker());
        }
    }

    async fn open<'a>(
        &self,
        key: &'a str,
        of: &'a Version,
        with_body: bool,
    ) -> Result<Original<'a>> {
        // Larger ones may come in parts, which are read one by one.
        let with_body = with_body && of.size_bytes <= 5 << 20;
        let range = if with_body { ByteRange::ALL } else { ByteRange::Nothing };
        let cairn_s3::Original { headers, tags, object, .. } =
            self.read(key, &of.id, range).await?;
        if version(&object.info).rank != of.rank {
            return Err(Error::Changed);
        }
        let body = if with_body { Some(self.stream(object).await?) } else { None };
        Original::new((key, &of.id), headers, tags, body)
    }
}

impl Contents for Local {
    async fn get(&self, original: &Original<'_>, piece: &Piece) -> Result<(Stream, u64)> {
        let read = |range| self.read(original.key, original.id.unwrap_or_default(), range);
        let span = match piece {
            Piece::Whole => 0..u64::MAX,
            Piece::Range(span) => span.clone(),
            Piece::Part(number) => {
                let parts = read(ByteRange::Nothing).await?.parts;
                parts.into_iter().nth(*number as usize - 1).ok_or(Error::Changed)?
            }
        };
        let range = match span.end {
            _ if span.is_empty() => ByteRange::Nothing,
            u64::MAX => ByteRange::ALL,
            end => ByteRange::Between(span.start, end - 1),
        };
        let object = read(range).await?.object;
        if cairn_s3::etag(&object.info.attributes).value() != original.etag() {
            return Err(Error::Changed);
        }
        let size_bytes = object.range.end - object.range.start;
        Ok((self.stream(object).await?, size_bytes))
    }

    async fn shows_parts(&self, original: &Original<'_>, count: u64) -> Result<bool> {
        let opened = self.read(original.key, original.id.unwrap_or_default(), ByteRange::Nothing);
        Ok(opened.await?.parts.len() as u64 == count)
    }
}
