//! Reading and changing a bucket's default encryption.

use bytes::Bytes;
use cairn_map::Setting;
use hyper::StatusCode;
use s3s::dto::*;
use s3s::{S3Request, S3Response, s3_error};
use serde::{Deserialize, Serialize};

use super::{Answer, Operations, permit};
use crate::encryption::request::{AES256, check_method};
use crate::error::unlisted;

/// As the map keeps it.
#[derive(Serialize, Deserialize)]
pub enum DefaultEncryption {
    /// With the cluster's keys. S3 uses a bucket key only with KMS, and here it is only shown again.
    Managed { has_bucket_key: bool },
}

impl Operations {
    pub(super) async fn get_bucket_encryption(
        &self,
        request: S3Request<GetBucketEncryptionInput>,
    ) -> Answer<GetBucketEncryptionOutput> {
        let stored = self.settings(permit(&request.extensions)).await?.encryption;
        if stored.is_empty() {
            let code = "ServerSideEncryptionConfigurationNotFoundError";
            return Err(unlisted(
                StatusCode::NOT_FOUND,
                code,
                "the bucket has no default encryption",
            ));
        }
        let DefaultEncryption::Managed { has_bucket_key } = postcard::from_bytes(&stored)
            .map_err(|_| s3_error!(InternalError, "it is of a newer format; upgrade this node"))?;
        let rule = ServerSideEncryptionRule {
            apply_server_side_encryption_by_default: Some(ServerSideEncryptionByDefault {
                sse_algorithm: ServerSideEncryption::from_static(AES256),
                kms_master_key_id: None,
            }),
            bucket_key_enabled: Some(has_bucket_key),
        };
        let configuration = ServerSideEncryptionConfiguration { rules: vec![rule] };
        Ok(S3Response::new(GetBucketEncryptionOutput {
            server_side_encryption_configuration: Some(configuration),
        }))
    }

    pub(super) async fn put_bucket_encryption(
        &self,
        request: S3Request<PutBucketEncryptionInput>,
    ) -> Answer<PutBucketEncryptionOutput> {
        let [
            ServerSideEncryptionRule {
                apply_server_side_encryption_by_default: Some(default),
                bucket_key_enabled,
            },
        ] = &request.input.server_side_encryption_configuration.rules[..]
        else {
            return Err(s3_error!(
                MalformedXML,
                "give one Rule, with ApplyServerSideEncryptionByDefault"
            ));
        };
        let has_kms_key = default.kms_master_key_id.as_ref().is_some_and(|it| !it.is_empty());
        check_method(default.sse_algorithm.as_str().as_bytes(), has_kms_key)?;
        // Or it would be accepted, and every put would then fail.
        self.keys.prepare().await?;
        let default =
            DefaultEncryption::Managed { has_bucket_key: bucket_key_enabled.unwrap_or(false) };
        let stored = postcard::to_stdvec(&default).expect("it is plain data");
        self.configure(permit(&request.extensions), Setting::Encryption(stored.into())).await
    }

    pub(super) async fn delete_bucket_encryption(
        &self,
        request: S3Request<DeleteBucketEncryptionInput>,
    ) -> Answer<DeleteBucketEncryptionOutput> {
        match self.configure(permit(&request.extensions), Setting::Encryption(Bytes::new())).await {
            // Below its level there is none, and earlier releases have answered so.
            Err(error) if *error.code() == s3s::S3ErrorCode::NotImplemented => {
                Ok(S3Response::new(Default::default()))
            }
            answer => answer,
        }
    }
}
