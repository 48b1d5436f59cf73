//! Puts and copies, of objects and of parts.

use std::mem;

use bytes::Bytes;
use cairn_cluster::{ByteRange, Object, ObjectInfo, Put};
use futures::StreamExt;
use hyper::HeaderMap;
use hyper::header::ETAG;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::conditions::{self, Verdict};
use super::direct::ObjectRequest;
use super::uploads::{Upload, part_number};
use super::{Answer, Operations, permit, read, submission};
use crate::checksum::{self, Algorithm, Checksum, checksum_fields};
use crate::clients::Charge;
use crate::error::OrS3Error;
use crate::guard::Permit;
use crate::metadata::{Annex, ObjectRecord, PartRecord, Record, StoredHeaders};
use crate::payload::{Digests, Payload, Verifier};
use crate::tags::Tags;
use crate::text;

/// S3's limit on one put or part.
const MAX_PAYLOAD_BYTES: u64 = 5 << 30;

/// An object or a part that has been committed.
struct Stored {
    info: ObjectInfo,
    checksum: Option<Checksum>,
}

impl Stored {
    fn etag(&self) -> Option<ETag> {
        Some(text::etag(&self.info.attributes))
    }

    fn modified(&self) -> Option<Timestamp> {
        Some(text::timestamp(self.info.attributes.modified_ms))
    }

    fn answer<T>(&self, output: T) -> S3Response<T> {
        let mut response = S3Response::new(output);
        if let Some(checksum) = &self.checksum {
            checksum.add_to(&mut response.headers);
        }
        response
    }
}

impl Operations {
    pub(super) async fn put_object(&self, request: ObjectRequest<'_>) -> S3Result<HeaderMap> {
        let ObjectRequest { permit, key, parts } = request;
        let mut contents = submission(&parts.extensions).open();
        let headers = mem::take(&mut contents.headers);
        let tags = Tags::in_headers(&parts.headers)?;
        let stored = self.store_object(permit, &key, contents.payload(), headers, tags).await?;
        let mut headers = stored.answer(()).headers;
        headers.insert(ETAG, text::etag_header(&stored.info.attributes));
        Ok(headers)
    }

    pub(super) async fn upload_part(
        &self,
        request: S3Request<UploadPartInput>,
    ) -> Answer<UploadPartOutput> {
        let UploadPartInput { key, upload_id, part_number, .. } = &request.input;
        let upload = self.upload(&request.extensions, key, upload_id)?;
        let mut contents = submission(&request.extensions).open();
        let stored = self
            .store_part(permit(&request.extensions), &upload, *part_number, contents.payload())
            .await?;
        Ok(stored.answer(UploadPartOutput { e_tag: stored.etag(), ..Default::default() }))
    }

    pub(super) async fn copy_object(
        &self,
        request: S3Request<CopyObjectInput>,
    ) -> Answer<CopyObjectOutput> {
        let input = &request.input;
        let replaces_headers = replaces(input.metadata_directive.as_ref().map(|it| it.as_str()))?;
        let replaces_tags = replaces(input.tagging_directive.as_ref().map(|it| it.as_str()))?;
        let algorithm = input.checksum_algorithm.as_ref().map(|it| Algorithm::named(it.as_str()));
        let algorithm = algorithm.transpose()?;
        let is_onto_itself = locate(&input.copy_source)? == (&input.bucket, &input.key);
        if is_onto_itself && !replaces_headers && algorithm.is_none() {
            return Err(s3_error!(InvalidRequest, "a copy onto itself must replace the metadata"));
        }

        let permit = permit(&request.extensions);
        let (bucket, (_, key)) = (permit.source(), locate(&input.copy_source)?);
        let (object, tags) = if replaces_tags {
            let tags = Tags::in_headers(&request.headers)?;
            (self.open(bucket, key, ByteRange::ALL, &request.headers).await?, tags)
        } else {
            self.open_with_tags(bucket, key, ByteRange::ALL, &request.headers).await?
        };
        let source = ObjectRecord::decode(&object.metadata)?;
        let mut payload = self.copy_of(object, &request)?;
        if let Some(algorithm) = algorithm.or(source.checksum.map(|it| it.algorithm)) {
            payload.compute(algorithm)?;
        }
        let sent = mem::take(&mut submission(&request.extensions).open().headers);
        let headers = if replaces_headers { sent } else { source.headers };
        let stored = self.store_object(permit, &input.key, &mut payload, headers, tags).await?;

        let (e_tag, last_modified) = (stored.etag(), stored.modified());
        let mut result = CopyObjectResult { e_tag, last_modified, ..Default::default() };
        checksum::fill(checksum_fields!(result), stored.checksum.as_ref());
        Ok(S3Response::new(CopyObjectOutput {
            copy_object_result: Some(result),
            ..Default::default()
        }))
    }

    pub(super) async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Answer<UploadPartCopyOutput> {
        let input = &request.input;
        let upload = self.upload(&request.extensions, &input.key, &input.upload_id)?;
        let range = match input.copy_source_range.as_deref().map(Range::parse) {
            None => None,
            Some(Ok(Range::Int { first, last: Some(last) })) => Some((first, last)),
            Some(_) => return Err(s3_error!(InvalidArgument, "write the range like bytes=0-99")),
        };
        let permit = permit(&request.extensions);
        let (_, key) = locate(&input.copy_source)?;
        let wanted = range.map_or(ByteRange::ALL, |(first, last)| ByteRange::Between(first, last));
        let object = self.open(permit.source(), key, wanted, &request.headers).await?;
        let size_bytes = object.info.size_bytes;
        let mut payload = self.copy_of(object, &request)?;
        if range.is_some_and(|(_, last)| last >= size_bytes) {
            return Err(s3_error!(InvalidRange, "the source has {size_bytes} bytes"));
        }
        let stored = self.store_part(permit, &upload, input.part_number, &mut payload).await?;

        let (e_tag, last_modified) = (stored.etag(), stored.modified());
        let mut result = CopyPartResult { e_tag, last_modified, ..Default::default() };
        checksum::fill(checksum_fields!(result), stored.checksum.as_ref());
        Ok(S3Response::new(UploadPartCopyOutput {
            copy_part_result: Some(result),
            ..Default::default()
        }))
    }

    /// What was opened of a copy's source, if that meets the conditions of `request`.
    fn copy_of<T>(&self, object: Object, request: &S3Request<T>) -> S3Result<Payload> {
        let S3Request { headers, extensions, .. } = request;
        if conditions::ON_SOURCE.judge(headers, &object.info.attributes) != Verdict::Met {
            return Err(s3_error!(PreconditionFailed, "the source does not meet the conditions"));
        }
        let size_bytes = object.range.end - object.range.start;
        Ok(Payload::new(
            read::pieces(object.body).boxed(),
            Verifier::new(size_bytes),
            Charge::new(extensions.get().expect("the guard passes a copy's connection on")),
            self.config.stall_timeout(),
        ))
    }

    async fn store_object(
        &self,
        permit: &Permit,
        key: &str,
        payload: &mut Payload,
        headers: StoredHeaders,
        tags: Tags,
    ) -> S3Result<Stored> {
        let put = self.node.put(permit.bucket(), key, allowed_size(payload)?);
        self.store(permit, put, payload, |digests| {
            ObjectRecord { headers, checksum: digests.checksum.clone(), upload: None }
                .encode_with_annex(&Annex::of(tags))
        })
        .await
    }

    async fn store_part(
        &self,
        permit: &Permit,
        upload: &Upload<'_>,
        number: i32,
        payload: &mut Payload,
    ) -> S3Result<Stored> {
        let (number, size_bytes) = (part_number(number)?, allowed_size(payload)?);
        if let Some(scheme) = upload.record().await?.0.scheme {
            payload.compute(scheme.algorithm)?;
        }
        let put = self.node.put_part(&upload.bucket, upload.key, upload.id, number, size_bytes);
        self.store(permit, put.await.or_s3_error()?, payload, |digests| {
            PartRecord { etag: digests.md5, size_bytes, checksum: digests.checksum.clone() }
                .encode()
        })
        .await
    }

    /// The one place where a body is committed. Any early return drops the put, which aborts it.
    async fn store(
        &self,
        permit: &Permit,
        mut put: Put,
        payload: &mut Payload,
        record: impl FnOnce(&Digests) -> Bytes,
    ) -> S3Result<Stored> {
        while let Some(pieces) = payload.next().await? {
            for piece in pieces {
                put.write(piece).await.or_s3_error()?;
            }
        }
        let digests = payload.finish()?;
        permit.confirm(&self.node)?;
        let info = put.commit(digests.md5, record(&digests)).await.or_s3_error()?;
        self.metrics.received_bytes.inc_by(info.size_bytes);
        Ok(Stored { info, checksum: digests.checksum })
    }
}

/// Whether a copy's directive asks for what was sent, rather than for what the source has.
fn replaces(directive: Option<&str>) -> S3Result<bool> {
    match directive {
        None | Some("COPY") => Ok(false),
        Some("REPLACE") => Ok(true),
        Some(_) => Err(s3_error!(InvalidArgument, "a directive is COPY or REPLACE")),
    }
}

fn allowed_size(payload: &Payload) -> S3Result<u64> {
    match payload.size_bytes() {
        size_bytes @ ..=MAX_PAYLOAD_BYTES => Ok(size_bytes),
        _ => Err(s3_error!(EntityTooLarge, "upload or copy more than 5 GiB in parts")),
    }
}

/// The bucket and key of a copy's source.
fn locate(source: &CopySource) -> S3Result<(&str, &str)> {
    match source {
        CopySource::Bucket { bucket, key, version_id }
            if matches!(version_id.as_deref(), None | Some(text::NULL_VERSION)) =>
        {
            Ok((bucket, key))
        }
        _ => Err(s3_error!(NotImplemented, "versions and access points are not implemented")),
    }
}
