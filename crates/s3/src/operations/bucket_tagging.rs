//! Reading and changing a bucket's tags.

use cairn_map::Setting;
use s3s::dto::*;
use s3s::{S3Request, S3Response, s3_error};

use super::{Answer, Operations, permit};
use crate::metadata::Record;
use crate::tags::Tags;

impl Operations {
    pub(super) async fn get_bucket_tagging(
        &self,
        request: S3Request<GetBucketTaggingInput>,
    ) -> Answer<GetBucketTaggingOutput> {
        let tag_set =
            Tags::decode(&self.settings(permit(&request.extensions)).await?.tags)?.into_set();
        if tag_set.is_empty() {
            return Err(s3_error!(NoSuchTagSet, "the bucket has no tags"));
        }
        Ok(S3Response::new(GetBucketTaggingOutput { tag_set }))
    }

    pub(super) async fn put_bucket_tagging(
        &self,
        request: S3Request<PutBucketTaggingInput>,
    ) -> Answer<PutBucketTaggingOutput> {
        let tags = Tags::of_a_bucket(request.input.tagging.tag_set)?;
        self.configure(permit(&request.extensions), Setting::Tags(tags.encode())).await
    }

    pub(super) async fn delete_bucket_tagging(
        &self,
        request: S3Request<DeleteBucketTaggingInput>,
    ) -> Answer<DeleteBucketTaggingOutput> {
        self.configure(permit(&request.extensions), Setting::Tags(Tags::default().encode())).await
    }
}
