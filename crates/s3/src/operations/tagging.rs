//! Reading and changing an object's tags.
//!
//! Those that come with a put are stored with the object, so that both appear at once. Any set
//! later are kept apart by the cluster, and take their place.

use cairn_cluster::{ByteRange, Object, Read};
use cairn_map::Bucket;
use hyper::HeaderMap;
use hyper::http::Extensions;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result};

use super::{Answer, Operations, allows_stale, permit};
use crate::error::OrS3Error;
use crate::metadata::{ObjectRecord, Record};
use crate::tags::Tags;

impl Operations {
    pub(super) async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Answer<GetObjectTaggingOutput> {
        let (bucket, key) = (permit(&request.extensions).bucket(), &request.input.key);
        let (_, tags) =
            self.open_with_tags(bucket, key, ByteRange::Nothing, &request.headers).await?;
        Ok(S3Response::new(GetObjectTaggingOutput { tag_set: tags.into_set(), version_id: None }))
    }

    pub(super) async fn put_object_tagging(
        &self,
        request: S3Request<PutObjectTaggingInput>,
    ) -> Answer<PutObjectTaggingOutput> {
        let tags = Tags::from_set(request.input.tagging.tag_set)?;
        self.set_tags(&request.extensions, &request.input.key, tags).await
    }

    pub(super) async fn delete_object_tagging(
        &self,
        request: S3Request<DeleteObjectTaggingInput>,
    ) -> Answer<DeleteObjectTaggingOutput> {
        self.set_tags(&request.extensions, &request.input.key, Tags::default()).await
    }

    async fn set_tags<T: Default>(
        &self,
        extensions: &Extensions,
        key: &str,
        tags: Tags,
    ) -> Answer<T> {
        self.coordinator
            .set_tags(permit(extensions).bucket(), key, tags.encode())
            .await
            .or_s3_error()?;
        Ok(S3Response::new(T::default()))
    }

    /// Like [`Self::open`], with the tags that this very object has.
    pub(super) async fn open_with_tags(
        &self,
        bucket: &Bucket,
        key: &str,
        range: ByteRange,
        headers: &HeaderMap,
    ) -> S3Result<(Object, Tags)> {
        let read = Read { range, possibly_stale: allows_stale(headers)? };
        let (object, set_later) =
            self.coordinator.get_with_tags(bucket, key, read).await.or_s3_error()?;
        let tags = match set_later {
            Some(stored) => Tags::decode(&stored)?,
            None => ObjectRecord::decode_with_annex(&object.metadata)?.1.tags,
        };
        Ok((object, tags))
    }
}
