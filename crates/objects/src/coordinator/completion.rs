//! Completing or aborting a multipart upload.
//!
//! Either is a claim on the upload's object, which also ends the upload. So exactly one of them
//! happens, and a completion that is repeated finishes the first one's claim and writes nothing new.

use std::sync::Arc;

use bytes::Bytes;
use cairn_map::Bucket;
use cairn_store::{Attributes, Geometry, Key, Version};

use super::address::Address;
use super::claim::{Claim, Ending, Proposer, Replaced, Write};
use super::conditional::blind_to_markers;
use super::quorum_read::Goal;
use super::reserve::Author;
use super::versions::Placement;
use crate::message::{EntryFor, Source};
use crate::{Condition, Coordinator, Error, ObjectInfo, UploadId, VersionId, key};

/// The parts that a client has listed, each by number and ETag.
type Listed = [(u16, [u8; 16])];

impl Coordinator {
    /// Makes the object from these parts, and ends the upload. `metadata` is told their sizes, as
    /// clients know them.
    pub async fn complete_upload(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: UploadId,
        parts: &Listed,
        etag: [u8; 16],
        metadata: impl Fn(Vec<u64>) -> Bytes,
    ) -> Result<ObjectInfo, Error> {
        let key = key::object(bucket, name)?;
        let complete = self.complete(key, id, parts, etag, metadata, None);
        Address::of(bucket).confine(self.node.clone(), complete).await.map_err(unconditional)
    }

    /// The same, if `condition` holds of the object that it replaces. If not, the upload stays open.
    #[expect(clippy::too_many_arguments, reason = "they are those of `complete_upload`")]
    pub async fn complete_upload_if(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: UploadId,
        parts: &Listed,
        etag: [u8; 16],
        metadata: impl Fn(Vec<u64>) -> Bytes,
        condition: &Condition<'_>,
    ) -> Result<ObjectInfo, Error> {
        let key = key::object(bucket, name)?;
        let complete = self.complete(key, id, parts, etag, metadata, Some(condition));
        Address::of(bucket).confine(self.node.clone(), complete).await
    }

    /// Ends an upload, and frees its parts.
    pub async fn abort_upload(
        self: &Arc<Self>,
        bucket: &Bucket,
        name: &str,
        id: UploadId,
    ) -> Result<(), Error> {
        self.abort(key::object(bucket, name)?, id).await.map_err(unconditional)
    }

    /// Ends an upload without an object.
    pub async fn abort(self: &Arc<Self>, key: Key, id: UploadId) -> Result<(), Error> {
        let mut proposer = Proposer::prepare(&self.registers, &key).await?;
        let upload = key::upload_for(&key, id);
        let finding = self.registers.read_quorum(&upload, Goal::Stat).await?;
        let record = finding.holding.as_ref().and_then(ObjectInfo::of);
        let disputed = record.filter(|it| it.version.is_disputed());
        match disputed {
            Some(record) => proposer.settle_disputed_upload(record).await?,
            None => _ = finding.certain(false)?.ok_or(Error::NoSuchUpload)?,
        }
        let freed_bytes = async {
            // Parts that cannot be listed must not keep their room.
            let parts = self.registers.parts(&upload, 0, usize::from(u16::MAX)).await;
            Ok(parts.map_or(u64::MAX, |parts| parts.iter().map(|(_, it)| it.size_bytes).sum()))
        };
        Box::pin(self.registers.require_room_for_claim(&key, EntryFor::Ending, freed_bytes))
            .await?;
        let ends = Some(Ending { upload: id, replaces: None });
        let claim = Claim { ends, ..Claim::NOTHING };
        proposer.propose(claim).await?;
        // It has ended, but nobody can say whether it had been completed.
        disputed.map_or(Ok(()), |_| Err(Error::Unavailable))
    }

    async fn complete(
        self: &Arc<Self>,
        key: Key,
        id: UploadId,
        parts: &Listed,
        etag: [u8; 16],
        metadata: impl Fn(Vec<u64>) -> Bytes,
        condition: Option<&Condition<'_>>,
    ) -> Result<ObjectInfo, Error> {
        if parts.is_empty() || !parts.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Error::InvalidPartOrder);
        }
        let count = u16::try_from(parts.len()).map_err(|_| Error::TooLarge)?;
        let mut proposer = match condition {
            Some(_) => Proposer::prepare_to_check(&self.registers, &key).await?,
            None => Proposer::prepare(&self.registers, &key).await?,
        };
        proposer.await_date().await?;
        let upload = key::upload_for(&key, id);
        loop {
            // The record is read last, as the parts of an upload that has ended are missing too.
            let found = self.find_parts(&upload, parts).await;
            let record = self.registers.stat(&upload, false).await?.ok_or(Error::NoSuchUpload)?;
            let found = found?;
            let sizes = Vec::from_iter(found.iter().map(|it| it.size_bytes));
            let size_bytes = sizes.iter().sum();
            self.registers.require_fit(&key, Geometry::linked_bytes(&sizes)).await?;
            // Too few larger uploads fit on a disk for their entries to fill its headroom.
            if size_bytes < self.node.config.min_part_bytes {
                self.registers.require_room_for_entry(&key, EntryFor::Ending).await?;
            }
            let (Placement { id: version_id, version, dating, .. }, only) = match condition {
                Some(condition) => {
                    let (placement, replaced) = self
                        .registers
                        .place_if(&mut proposer, &blind_to_markers(condition))
                        .await?;
                    (placement, Some(Replaced::only(&replaced)))
                }
                None => {
                    let placement = self.registers.choose_version(&key, Author::Claim).await?;
                    // The ballot could not be confirmed now, and the counter is not of its epoch.
                    if placement.version.epoch > proposer.epoch().0 {
                        proposer.prepare_again().await?;
                        continue;
                    }
                    (placement, None)
                }
            };
            let Version { epoch, counter, .. } = version;
            let replaces = match version_id {
                VersionId::Null => only.unwrap_or(Replaced::Below { epoch, counter }),
                VersionId::Own(_) => Replaced::Nothing { epoch, counter },
            };
            let extension = record.lock().into();
            let overhead_bytes = found.iter().map(|it| it.attributes.overhead_bytes).sum();
            let undated = Attributes {
                etag,
                parts: count,
                extension,
                overhead_bytes,
                ..Attributes::default()
            };
            let attributes = self.attributes_of_claim(&key, version_id, undated, dating).await?;
            let write = Some(Write {
                id: version_id,
                version,
                object: Some((
                    attributes,
                    metadata(found.iter().map(ObjectInfo::content_bytes).collect()),
                )),
            });
            let versions = parts.iter().zip(&found).map(|(listed, it)| (listed.0, it.version));
            let body = Source::Parts(upload.clone(), versions.collect());
            let ends = Some(Ending { upload: id, replaces: Some(replaces) });
            match proposer.propose(Claim { write, ends, body, size_bytes, expiry: None }).await {
                // A part has been sent again, perhaps with the same bytes.
                Err(Error::Conflict) => proposer.prepare_again().await?,
                written => {
                    let version = written?.unwrap_or(version);
                    return Ok(ObjectInfo { version, size_bytes, attributes, version_id });
                }
            }
        }
    }

    /// Each listed part.
    async fn find_parts(
        self: &Arc<Self>,
        upload: &Key,
        parts: &Listed,
    ) -> Result<Vec<ObjectInfo>, Error> {
        let uploaded = self.registers.parts(upload, 0, usize::from(u16::MAX)).await?;
        let find = |(index, &(number, etag)): (usize, &(u16, [u8; 16]))| {
            let found = uploaded.binary_search_by_key(&number, |(number, _)| *number).ok();
            let part = found.map(|at| uploaded[at].1).filter(|part| part.attributes.etag == etag);
            let part = part.ok_or(Error::InvalidPart(number))?;
            if part.content_bytes() < self.node.config.min_part_bytes && index + 1 < parts.len() {
                return Err(Error::PartTooSmall(number));
            }
            Ok(part)
        };
        parts.iter().enumerate().map(find).collect()
    }
}

/// A client that set no condition expects no conflict, but knows what to do about overload.
pub(super) fn unconditional(error: Error) -> Error {
    if error == Error::Conflict { Error::Overloaded } else { error }
}
