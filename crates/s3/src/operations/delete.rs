//! Deletes, one at a time and in batches.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use cairn_cluster::ObjectInfo;
use cairn_map::Bucket;
use futures::{StreamExt, stream};
use s3s::dto::{DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, Error, ObjectIdentifier};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::conditions::ambiguous_date;
use super::direct::ObjectRequest;
use super::precondition::Precondition;
use super::{Answer, Operations, permit};
use crate::error::OrS3Error;
use crate::text;

const MAX_KEYS_A_BATCH: usize = 1000;

/// Enough for a batch's deletes to share flushes, and too few to crowd other requests out.
pub const DELETES_IN_FLIGHT: usize = 128;

impl Operations {
    pub(super) async fn delete_object(&self, request: ObjectRequest<'_>) -> S3Result<()> {
        let precondition = Precondition::in_headers(&request.parts.headers)?;
        self.delete(request.permit.bucket(), &request.key, &precondition).await
    }

    pub(super) async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Answer<DeleteObjectsOutput> {
        let batch = request.input.delete;
        if !(1..=MAX_KEYS_A_BATCH).contains(&batch.objects.len()) {
            return Err(s3_error!(MalformedXML, "a batch has 1 to {MAX_KEYS_A_BATCH} keys"));
        }
        let bucket = permit(&request.extensions).bucket();
        let mut outcomes = stream::iter(batch.objects)
            .map(|object| async move { (self.delete_listed(bucket, &object).await, object) })
            .buffered(DELETES_IN_FLIGHT);
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        while let Some((outcome, object)) = outcomes.next().await {
            let (key, version_id) = (Some(object.key), object.version_id);
            match outcome {
                Ok(()) if batch.quiet == Some(true) => {}
                Ok(()) => deleted.push(DeletedObject { key, version_id, ..Default::default() }),
                Err(error) => {
                    let code = Some(error.code().as_str().into());
                    errors.push(Error {
                        code,
                        key,
                        message: error.message().map(Into::into),
                        version_id,
                    });
                }
            }
        }
        let (deleted, errors) = (Some(deleted), Some(errors));
        Ok(S3Response::new(DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }

    async fn delete_listed(&self, bucket: &Bucket, object: &ObjectIdentifier) -> S3Result<()> {
        if object.version_id.as_ref().is_some_and(|version| version != text::NULL_VERSION) {
            return Err(s3_error!(NotImplemented, "versions are not implemented"));
        }
        self.delete(bucket, &object.key, &Precondition::of_listed(object)).await
    }

    async fn delete(
        &self,
        bucket: &Bucket,
        key: &str,
        precondition: &Precondition,
    ) -> S3Result<()> {
        let Some(holds) = precondition.condition() else {
            return self.coordinator.delete(bucket, key).await.map(drop).or_s3_error();
        };
        let is_ambiguous = AtomicBool::new(false);
        let condition = |object: Option<&ObjectInfo>| {
            let is_met = holds(object);
            is_ambiguous
                .store(is_met && object.is_some_and(|it| precondition.is_ambiguous(it)), Relaxed);
            is_met && !is_ambiguous.load(Relaxed)
        };
        match Box::pin(self.coordinator.delete_if(bucket, key, &condition)).await {
            Err(_) if is_ambiguous.load(Relaxed) => Err(ambiguous_date()),
            deleted => deleted.map(drop).or_s3_error(),
        }
    }
}
