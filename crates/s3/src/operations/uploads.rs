//! Beginning, inspecting and aborting a multipart upload.

use std::mem;
use std::sync::Arc;

use cairn_cluster::{Coordinator, UploadId};
use cairn_map::Bucket;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::http::Extensions;
use s3s::dto::{
    AbortMultipartUploadInput, AbortMultipartUploadOutput, ChecksumAlgorithm, ChecksumType,
    CreateMultipartUploadInput, CreateMultipartUploadOutput, ListPartsInput, ListPartsOutput, Part,
    StorageClass,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::list::page_size;
use super::{Answer, Operations, initiator, owner, permit, submission};
use crate::checksum::{self, Algorithm, Scheme, checksum_fields};
use crate::encryption::Asked;
use crate::encryption::request::{announce, announce_checked};
use crate::error::OrS3Error;
use crate::metadata::{Annex, PartRecord, Record, UploadRecord};
use crate::tags::Tags;
use crate::text;
use crate::xml_answer::echoed;

pub const MAX_PARTS: u16 = 10_000;

/// An upload's parts lie on the same three disks, so asking for more at once would only queue.
const PART_READS_IN_FLIGHT: usize = 8;

/// Checks the number of a part.
pub fn part_number(number: i32) -> S3Result<u16> {
    match u16::try_from(number) {
        Ok(number @ 1..=MAX_PARTS) => Ok(number),
        _ => Err(s3_error!(InvalidArgument, "a part's number must be 1 to {MAX_PARTS}")),
    }
}

/// The upload that a request names, which may or may not exist.
pub struct Upload<'a> {
    coordinator: &'a Arc<Coordinator>,
    pub bucket: Arc<Bucket>,
    pub key: &'a str,
    pub id: UploadId,
}

impl Upload<'_> {
    /// What it was begun with.
    pub async fn record(&self) -> S3Result<(UploadRecord, Annex)> {
        let stored = self.coordinator.upload_metadata(&self.bucket, self.key, self.id).await;
        UploadRecord::decode_with_annex(&stored.or_s3_error()?)
    }

    /// What is stored with these parts. Each costs a read of a disk.
    pub async fn part_records(&self, numbers: Vec<u16>) -> S3Result<Vec<PartRecord>> {
        let reads = stream::iter(numbers).map(|number| async move {
            let stored =
                self.coordinator.part_metadata(&self.bucket, self.key, self.id, number).await;
            PartRecord::decode(&stored.or_s3_error()?)
        });
        reads.buffered(PART_READS_IN_FLIGHT).try_collect().await
    }
}

impl Operations {
    pub(super) fn upload<'a>(
        &'a self,
        extensions: &Extensions,
        key: &'a str,
        id: &str,
    ) -> S3Result<Upload<'a>> {
        let bucket = permit(extensions).bucket().clone();
        Ok(Upload { coordinator: &self.coordinator, bucket, key, id: id.parse().or_s3_error()? })
    }

    pub(super) async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        let input = request.input;
        let coverage = input.checksum_type.as_ref().map(ChecksumType::as_str);
        let scheme = match (input.checksum_algorithm, coverage) {
            (Some(name), _) => Some(Scheme::new(Algorithm::named(name.as_str())?, coverage)?),
            (None, Some(_)) => {
                return Err(s3_error!(InvalidRequest, "name the checksum's algorithm"));
            }
            (None, None) => None,
        };
        let headers = mem::take(&mut submission(&request.extensions).open().headers);
        let annex = Annex::of(Tags::in_headers(&request.headers)?);
        let permit = permit(&request.extensions);
        let lock = self.lock_to_write(permit, &request.headers).await?;
        let asked = Asked::in_headers(&request.headers)?;
        let sealing = self.keys.sealing(permit.bucket(), &input.key, asked).await?;
        let envelope = sealing.envelope();
        let record = UploadRecord { headers, scheme, envelope }.encode_with_annex(&annex);
        let create =
            self.coordinator.create_locked_upload(permit.bucket(), &input.key, record, lock);
        let id = sealing.confine(create).await.or_s3_error()?;
        let (checksum_algorithm, checksum_type) = scheme.map(names).unzip();
        let (abort_date, abort_rule_id) = self.abort_date(permit.bucket(), &input.key, id).unzip();
        let mut response = S3Response::new(CreateMultipartUploadOutput {
            abort_date,
            abort_rule_id,
            bucket: Some(input.bucket),
            key: echoed(input.key),
            upload_id: Some(id.to_string()),
            checksum_algorithm,
            checksum_type,
            ..Default::default()
        });
        announce(envelope.as_ref(), &request.headers, &mut response.headers);
        Ok(response)
    }

    pub(super) async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { key, upload_id, .. } = &request.input;
        let upload = self.upload(&request.extensions, key, upload_id)?;
        self.coordinator.abort_upload(&upload.bucket, key, upload.id).await.or_s3_error()?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }

    pub(super) async fn list_parts(
        &self,
        request: S3Request<ListPartsInput>,
    ) -> Answer<ListPartsOutput> {
        let input = request.input;
        let upload = self.upload(&request.extensions, &input.key, &input.upload_id)?;
        let UploadRecord { scheme, envelope, .. } = upload.record().await?.0;
        announce_checked(envelope.as_ref(), &request.headers)?;
        let limit = page_size(input.max_parts)?;
        let after = input.part_number_marker.unwrap_or(0).clamp(0, MAX_PARTS.into()) as u16;
        let found =
            self.coordinator.list_parts(&upload.bucket, upload.key, upload.id, after, limit + 1);
        let mut found = found.await.or_s3_error()?;
        let is_truncated = found.len() > limit;
        found.truncate(limit);

        let with_checksums = found.iter().filter(|_| scheme.is_some()).map(|(number, _)| *number);
        let records = upload.part_records(with_checksums.collect()).await?;
        let parts = found.iter().enumerate().map(|(index, (number, info))| {
            let mut part = Part {
                part_number: Some((*number).into()),
                size: Some(info.content_bytes() as i64),
                e_tag: Some(text::etag(&info.attributes)),
                last_modified: Some(text::timestamp(info.attributes.modified_ms)),
                ..Default::default()
            };
            let record = records.get(index).filter(|record| record.etag == info.attributes.etag);
            checksum::fill(checksum_fields!(part), record.and_then(|it| it.checksum.as_ref()));
            part
        });
        let (checksum_algorithm, checksum_type) = scheme.map(names).unzip();
        let (abort_date, abort_rule_id) =
            self.abort_date(&upload.bucket, upload.key, upload.id).unzip();
        Ok(S3Response::new(ListPartsOutput {
            abort_date,
            abort_rule_id,
            parts: Some(parts.collect()),
            bucket: Some(input.bucket),
            key: echoed(input.key),
            upload_id: Some(input.upload_id),
            part_number_marker: Some(after.into()),
            next_part_number_marker: Some(found.last().map_or(after, |(number, _)| *number).into()),
            max_parts: Some(limit as i32),
            is_truncated: Some(is_truncated),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            owner: Some(owner()),
            initiator: Some(initiator()),
            checksum_algorithm,
            checksum_type,
            ..Default::default()
        }))
    }
}

fn names(scheme: Scheme) -> (ChecksumAlgorithm, ChecksumType) {
    let algorithm = ChecksumAlgorithm::from_static(scheme.algorithm.name());
    (algorithm, ChecksumType::from_static(scheme.coverage.name()))
}
