//! Multipart uploads.
//!
//! An upload's record and each of its parts are registers like any other key, in the partition of
//! the object that they will become. So completing moves no bytes: each replica links the parts
//! that it has.

use std::sync::Arc;

use bytes::Bytes;
use cairn_map::Bucket;
use cairn_store::{Attributes, Key, ObjectStat};

use super::Put;
use super::commit::once_sent;
use super::completion::unconditional;
use super::lock::Lock;
use super::quorum_read::Goal;
use crate::key::{self};
use crate::message::Source;
use crate::{Coordinator, Error, ObjectInfo, ObjectLock, UploadId};

impl Coordinator {
    /// Begins an upload, and keeps `metadata` with it.
    pub async fn create_upload(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        metadata: Bytes,
    ) -> Result<UploadId, Error> {
        self.create_locked_upload(bucket, name, metadata, ObjectLock::default()).await
    }

    /// The same, for an object that is to have `lock`. See [`Self::require_bucket_lock`] first.
    pub async fn create_locked_upload(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        metadata: Bytes,
        lock: ObjectLock,
    ) -> Result<UploadId, Error> {
        let created_ms = self.node.date_by(self.node.cluster_time().await?).await?;
        let id =
            UploadId(u128::from(created_ms) << 64 | u128::from(self.node.env.runtime.random()));
        let upload = key::new_upload(bucket, name, id, self.node.peek_map().active_level())?;
        let empty = Source::Inline(Vec::new());
        self.registers.require_room(&upload, 0, metadata.len()).await?;
        let attributes = Attributes { extension: lock.into(), ..Attributes::default() };
        self.write_object(&upload, attributes, metadata, empty, 0).await?;
        Ok(id)
    }

    /// What an upload was created with.
    pub async fn upload_metadata(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: UploadId,
    ) -> Result<Bytes, Error> {
        self.registers.metadata(key::upload(bucket, name, id)?).await?.ok_or(Error::NoSuchUpload)
    }

    /// Begins a put of one part, which replaces any of the same number.
    pub async fn put_part(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: UploadId,
        number: u16,
        size_bytes: u64,
    ) -> Result<Put, Error> {
        let upload = self.open_upload(bucket, name, id).await?;
        Ok(Put::new(self, bucket, Ok(key::part(&upload, number)), size_bytes))
    }

    /// Writes a part, if its upload is still open.
    ///
    /// An ending may overtake it, and nothing tells whether that has used it. So it is refused only
    /// before it is written, and afterwards counts as having come just before the ending. That is
    /// untrue only if a completion has used other bytes that it replaced, so such a part takes a turn.
    pub(super) async fn write_part(
        self: &Arc<Self>,
        part: &Key,
        Attributes { etag, overhead_bytes, .. }: Attributes,
        metadata: Bytes,
        body: Source,
        size_bytes: u64,
    ) -> Result<ObjectInfo, Error> {
        let upload = key::upload_of(part);
        self.settle_endings(&upload, None).await?;
        let is_same = |it: ObjectStat| (it.attributes.etag, it.size_bytes) == (etag, size_bytes);
        let replaced =
            self.registers.read_quorum(part, Goal::Stat).await.map(|it| it.holding?.object);
        let (needs_turn, mut turn) = (!replaced.is_ok_and(|it| it.is_none_or(is_same)), None);
        if needs_turn {
            // If a crowd of parts leaves no time for its turn, it goes on as one that has lost it.
            turn = self.registers.lock(&key::object_of(&upload)).await.ok();
            self.settle_endings(&upload, turn.as_ref()).await?;
        }
        self.registers.stat(&upload, false).await?.ok_or(Error::NoSuchUpload)?;

        let attributes = Attributes { etag, overhead_bytes, ..Attributes::default() };
        let info = self.write_object(part, attributes, metadata, body, size_bytes).await?;
        self.settle_endings(&upload, turn.as_ref()).await.map_err(once_sent)?;
        if self.registers.stat(&upload, false).await.map_err(once_sent)?.is_none() {
            // The ending may have come too early to delete it.
            self.registers.erase(part).await.map_err(once_sent)?;
            // It has lost its turn.
            if needs_turn {
                return Err(Error::Unavailable);
            }
        }
        Ok(info)
    }

    /// Comes before a client is told of a part. A completion that has not seen that part must take
    /// effect now or never, even one that has failed.
    async fn settle_endings(
        self: &Arc<Self>,
        upload: &Key,
        turn: Option<&Lock>,
    ) -> Result<(), Error> {
        self.registers.settle_any_claim(&key::object_of(upload), turn).await.map_err(unconditional)
    }

    /// Fails unless the upload is open, and no completion can still undo the parts that were read
    /// before this call.
    pub async fn confirm_parts(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: UploadId,
    ) -> Result<(), Error> {
        self.settle_endings(&key::upload(bucket, name, id)?, None).await?;
        self.open_upload(bucket, name, id).await.map(drop)
    }

    /// What a part was committed with. See [`Self::confirm_parts`] before telling a client of it.
    pub async fn part_metadata(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: UploadId,
        number: u16,
    ) -> Result<Bytes, Error> {
        let part = key::part(&key::upload(bucket, name, id)?, number);
        self.registers.metadata(part).await?.ok_or(Error::InvalidPart(number))
    }

    /// The first `limit` parts whose numbers are above `after`.
    pub async fn list_parts(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: UploadId,
        after: u16,
        limit: usize,
    ) -> Result<Vec<(u16, ObjectInfo)>, Error> {
        let upload = key::upload(bucket, name, id)?;
        let parts = self.registers.parts(&upload, after, limit).await;
        if parts.as_ref().is_ok_and(|parts| !parts.is_empty()) {
            self.settle_endings(&upload, None).await?;
        }
        // The record is read last, as the parts of an upload that has ended are missing too.
        self.open_upload(bucket, name, id).await.and(parts)
    }

    /// The key of the upload's record, if it is open.
    async fn open_upload(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: UploadId,
    ) -> Result<Key, Error> {
        let upload = key::upload(bucket, name, id)?;
        self.registers.stat(&upload, false).await?.map(|_| upload).ok_or(Error::NoSuchUpload)
    }
}
