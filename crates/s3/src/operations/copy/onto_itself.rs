//! A copy onto itself. It gives the same answer whether the bytes are written again or stay in place.

use bytes::Bytes;
use cairn_cluster::{ByteRange, Description, Error, ObjectInfo, Put, Sender, VersionId};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

use super::CopyRequest;
use crate::encryption::{Asked, Sealing};
use crate::error::{OrS3Error, from_cluster};
use crate::metadata::tags_of;
use crate::metadata::{ObjectRecord, Record};
use crate::operations::write::{Stored, allowed_size};
use crate::operations::{Operations, permit};
use crate::payload::{Digests, Payload};
use crate::tags::Tags;

/// A copy onto itself starts again each time that another write of its key comes first.
const MAX_TRIES_ONTO_ITSELF: usize = 32;

impl Operations {
    /// It may replace only the object that it read, or it would undo a write that came between. What
    /// it keeps of the headers and tags is read when its turn among conditional writes has come.
    pub(super) async fn copy_onto_itself(
        &self,
        copy: &CopyRequest<'_>,
    ) -> S3Result<(VersionId, Stored)> {
        let mut covered = None;
        for _ in 0..MAX_TRIES_ONTO_ITSELF {
            let ((object, _), charge) =
                self.open_source(copy.request, copy.source, ByteRange::ALL, false).await?;
            let source = object.info;
            // It was there both before and after another version was found to be current.
            if covered == Some(source.version) {
                return Err(s3_error!(
                    InvalidRequest,
                    "enable versioning to copy an old null version onto its own key"
                ));
            } else if copy.source.version_id.is_some() {
                let current = self.current_at_target(copy).await.map_err(from_cluster)?;
                if current.is_none_or(|it| it.version_id != source.version_id) {
                    covered = Some(source.version);
                    continue;
                }
            }
            let (asked, record) =
                (copy.encryption_for(&object), ObjectRecord::decode(&object.metadata)?);
            let payload = self.bytes_to_copy(copy, object, charge).await?;
            if !copy.precondition.holds(Some(&source)) {
                return Err(from_cluster(Error::ConditionFailed { exists: true }));
            }
            let stored = match self.sealing_of_link(copy, &source, &record, &asked).await? {
                Some(sealing) => {
                    let known = known_digests(copy, &source, record);
                    Box::pin(self.link_over(copy, &source, &sealing, known, payload)).await
                }
                None => Box::pin(self.write_over(copy, &source, asked, payload)).await,
            };
            match stored {
                Err(error) if came_second(&error) => {}
                outcome => return Ok((source.version_id, outcome?)),
            }
        }
        Err(s3_error!(SlowDown, "the object keeps changing; try again"))
    }

    /// How the copy is encrypted, if the stored bytes of `source` can stay as they are.
    async fn sealing_of_link(
        &self,
        copy: &CopyRequest<'_>,
        source: &ObjectInfo,
        record: &ObjectRecord,
        asked: &Asked,
    ) -> S3Result<Option<Sealing>> {
        let (bucket, key) = (permit(&copy.request.extensions).bucket(), copy.source.name);
        allowed_size(source.content_bytes())?;
        // Each part has frames of its own, and a copy has no parts.
        let is_framed_in_parts = record.envelope.is_some() && source.attributes.parts > 0;
        if is_framed_in_parts || !self.coordinator.should_link(bucket, key, source) {
            return Ok(None);
        }
        self.keys.sealing_in_place(bucket, key, asked, record.envelope).await
    }

    /// Writes no bytes, and reads them only if their digests are not `known`.
    async fn link_over(
        &self,
        copy: &CopyRequest<'_>,
        source: &ObjectInfo,
        sealing: &Sealing,
        known: Option<Digests>,
        mut payload: Payload,
    ) -> S3Result<Stored> {
        let (permit, key) = (permit(&copy.request.extensions), copy.source.name);
        let digests = match known {
            Some(digests) => digests,
            None => {
                while payload.next().await?.is_some() {
                    Sender::confirm().or_s3_error()?;
                }
                let digests = payload.finish()?;
                Digests { md5: sealing.etag(digests.md5), ..digests }
            }
        };
        drop(payload);
        let mut tags = None;
        let record = |now| copy.record_over(now, &digests, sealing, &mut tags);
        let (address, attributes) = ((&**permit.bucket(), key), (digests.md5, copy.lock));
        let link = || self.coordinator.link_over(address, source, attributes, record);
        let info = self.commit_if_allowed(permit, Some(key), sealing, link).await?;
        Ok(Stored { info, checksum: digests.checksum, tags, envelope: sealing.envelope() })
    }

    async fn write_over(
        &self,
        copy: &CopyRequest<'_>,
        source: &ObjectInfo,
        asked: Asked,
        mut payload: Payload,
    ) -> S3Result<Stored> {
        let (permit, key) = (permit(&copy.request.extensions), copy.source.name);
        let (writer, sealing) =
            self.begin_put(permit, key, payload.size_bytes(), copy.lock, asked).await?;
        let mut tags = None;
        let commit = async |put: Put, digests: &Digests| {
            let record = |now| copy.record_over(now, digests, &sealing, &mut tags);
            put.commit_over(source, digests.md5, record).await
        };
        let stored = self.store(permit, Some(key), writer, &sealing, &mut payload, commit).await?;
        Ok(Stored { tags, ..stored })
    }
}

impl CopyRequest<'_> {
    /// The copy's metadata, if its source has this `now`. It leaves the copy's `tags` for the answer.
    fn record_over(
        &self,
        now: Description,
        digests: &Digests,
        sealing: &Sealing,
        tags: &mut Option<Tags>,
    ) -> Option<Bytes> {
        let kept = tags_of(&now.metadata, now.tags_apart).ok()?;
        let described = self.describe(&now.metadata, kept).ok()?;
        *tags = Some(described.tags.clone());
        Some(described.record(digests, sealing))
    }
}

/// Those of the copy, if `source` has them already. As in S3, a copy of an object in parts has the ETag
/// and the checksum of the whole, and those have never been computed.
fn known_digests(
    copy: &CopyRequest<'_>,
    source: &ObjectInfo,
    record: ObjectRecord,
) -> Option<Digests> {
    let checksum =
        record.checksum.filter(|it| copy.algorithm.is_none_or(|to| to == it.algorithm))?;
    (source.attributes.parts == 0)
        .then_some(Digests { md5: source.attributes.etag, checksum: Some(checksum) })
}

/// Whether a conditional write did nothing because of another write of its key.
fn came_second(error: &S3Error) -> bool {
    use S3ErrorCode::{ConditionalRequestConflict, NoSuchKey, PreconditionFailed};
    matches!(error.code(), PreconditionFailed | NoSuchKey | ConditionalRequestConflict)
}
