//! A copy onto itself that changes only headers and tags, and so moves no bytes.

use cairn_cluster::{Description, Object, ObjectInfo};
use s3s::S3Result;

use super::CopyRequest;
use crate::checksum::Coverage;
use crate::error::OrS3Error;
use crate::metadata::{Annex, ObjectRecord, Record};
use crate::operations::tagging::tags_of;
use crate::operations::write::{Described, MAX_PAYLOAD_BYTES, Stored};
use crate::operations::{Operations, permit};

/// So much has been read already when the source is opened.
const MOST_COPIED_BYTES: u64 = 1 << 20;

impl Operations {
    /// A new checksum needs the bytes to be read, as does the ETag that a copy gives to an object in
    /// parts. A new version needs bytes of its own.
    pub(super) fn may_link(&self, copy: &CopyRequest<'_>, source: &Object) -> S3Result<bool> {
        let checksum = ObjectRecord::decode(&source.metadata)?.checksum;
        let known =
            checksum.filter(|it| it.coverage() == Coverage::FullObject).map(|it| it.algorithm);
        Ok((MOST_COPIED_BYTES + 1..=MAX_PAYLOAD_BYTES).contains(&source.info.size_bytes)
            && source.info.attributes.parts == 0
            && copy.algorithm.is_none_or(|it| Some(it) == known)
            && !self.versioning_now(permit(&copy.request.extensions).bucket()).has_versions())
    }

    /// The object keeps its ETag and checksum, and gets a new date.
    pub(super) async fn link_onto_itself(
        &self,
        copy: &CopyRequest<'_>,
        source: &ObjectInfo,
    ) -> S3Result<Stored> {
        let permit = permit(&copy.request.extensions);
        permit.confirm(&self.coordinator)?;
        let (mut checksum, mut new_tags) = (None, None);
        let record = |now: Description| {
            let kept = tags_of(&now.metadata, now.tags_apart).ok()?;
            let Described { headers, tags, .. } = copy.describe(&now.metadata, kept).ok()?;
            let (record, annex) = ObjectRecord::decode_with_annex(&now.metadata).ok()?;
            (checksum, new_tags) = (record.checksum.clone(), Some(tags.clone()));
            let record = ObjectRecord { headers, upload: None, ..record };
            Some(record.encode_with_annex(&Annex { tags, ..annex }))
        };
        let link = self.coordinator.link_over(permit.bucket(), copy.source.name, source, record);
        Ok(Stored { info: link.await.or_s3_error()?, checksum, tags: new_tags })
    }
}
