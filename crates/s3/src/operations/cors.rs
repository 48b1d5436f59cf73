//! Reading and changing a bucket's CORS rules.

use cairn_map::Setting;
use s3s::dto::*;
use s3s::{S3Request, S3Response, s3_error};

use super::{Answer, Operations, permit};
use crate::cors::Rules;
use crate::metadata::Record;

impl Operations {
    pub(super) async fn get_bucket_cors(
        &self,
        request: S3Request<GetBucketCorsInput>,
    ) -> Answer<GetBucketCorsOutput> {
        let rules =
            Rules::decode(&self.settings(permit(&request.extensions)).await?.cors)?.into_xml();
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
        self.configure(permit(&request.extensions), Setting::Cors(rules.encode())).await
    }

    pub(super) async fn delete_bucket_cors(
        &self,
        request: S3Request<DeleteBucketCorsInput>,
    ) -> Answer<DeleteBucketCorsOutput> {
        self.configure(permit(&request.extensions), Setting::Cors(Rules::default().encode())).await
    }
}
