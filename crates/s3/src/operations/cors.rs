//! Reading and changing a bucket's CORS rules.

use hyper::http::Extensions;
use s3s::dto::*;
use s3s::{S3Request, S3Response, s3_error};

use super::{Answer, Operations, permit};
use crate::cors::Rules;
use crate::error::OrS3Error;
use crate::metadata::Record;

impl Operations {
    pub(super) async fn get_bucket_cors(
        &self,
        request: S3Request<GetBucketCorsInput>,
    ) -> Answer<GetBucketCorsOutput> {
        let rules = Rules::decode(&permit(&request.extensions).bucket().cors)?.into_xml();
        if rules.is_empty() {
            return Err(s3_error!(NoSuchCORSConfiguration, "the bucket has no CORS rules"));
        }
        Ok(S3Response::new(GetBucketCorsOutput { cors_rules: Some(rules) }))
    }

    pub(super) async fn put_bucket_cors(
        &self,
        request: S3Request<PutBucketCorsInput>,
    ) -> Answer<PutBucketCorsOutput> {
        let rules = Rules::from_xml(request.input.cors_configuration.cors_rules)?;
        self.set_cors(&request.extensions, rules).await
    }

    pub(super) async fn delete_bucket_cors(
        &self,
        request: S3Request<DeleteBucketCorsInput>,
    ) -> Answer<DeleteBucketCorsOutput> {
        self.set_cors(&request.extensions, Rules::default()).await
    }

    async fn set_cors<T: Default>(&self, extensions: &Extensions, rules: Rules) -> Answer<T> {
        let (permit, rules) = (permit(extensions), rules.encode());
        let added_bytes = rules.len().saturating_sub(permit.bucket().cors.len());
        self.admit_change(permit, rules.len(), added_bytes).await?;
        self.coordinator.set_cors(permit.bucket().id, rules).await.or_s3_error()?;
        Ok(S3Response::new(T::default()))
    }
}
