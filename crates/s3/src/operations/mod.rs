//! S3's operations, carried out on the coordinator.

mod acl;
mod attributes;
mod bucket_encryption;
mod bucket_tagging;
mod buckets;
mod complete;
mod conditions;
mod copy;
mod cors;
mod delete;
mod direct;
mod footprint;
mod lifecycle;
mod list;
mod list_versions;
mod locks;
mod map_changes;
mod notifications;
mod policies;
mod post;
mod precondition;
mod read;
mod replication;
mod tagging;
pub mod unset;
mod uploads;
mod versioning;
mod write;

use std::sync::Arc;

use cairn_cluster::Coordinator;
use cairn_net::Incidents;
use hyper::HeaderMap;
use hyper::http::Extensions;
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

#[cfg(test)]
pub use self::bucket_encryption::DefaultEncryption;
pub use self::buckets::{is_hidden_bucket, is_valid_bucket_name};
pub use self::map_changes::Pacer;
pub use self::notifications::TARGET_ARN;
#[cfg(test)]
pub use self::notifications::Wording;
pub use self::policies::is_kept_private;
pub use self::tagging::decode_tags;
use crate::Config;
use crate::encryption::Keys;
use crate::guard::{InUse, Permit, Submission};
use crate::metrics::Metrics;
use crate::text::ACCOUNT;

type Answer<T> = S3Result<S3Response<T>>;

/// What the frontend and `s3s` call. The guard has already refused or dropped any input that these
/// do not look at.
#[derive(Clone)]
pub struct Operations {
    pub coordinator: Arc<Coordinator>,
    pub keys: Arc<Keys>,
    pub second_sites: Option<Arc<dyn crate::SecondSites>>,
    pub config: Config,
    pub metrics: Arc<Metrics>,
    pub pacer: Arc<Pacer>,
    /// Gets that failed after their answer had begun.
    pub cut_gets: Arc<Incidents>,
}

/// What the request may reach.
fn permit(extensions: &Extensions) -> &Permit {
    let in_use: &Arc<InUse> =
        extensions.get().expect("the frontend passes every request's permit on");
    &in_use.permit
}

/// What the request brought to be stored.
fn submission(extensions: &Extensions) -> &Submission {
    extensions.get().expect("the guard and s3s agree on the operation")
}

/// Whether a request would rather have what a partition's last survivor holds than an error.
fn allows_stale(headers: &HeaderMap) -> S3Result<bool> {
    match headers.get("x-cairn-read") {
        None => Ok(false),
        Some(value) if value == "possibly-stale" => Ok(true),
        Some(_) => Err(s3_error!(InvalidArgument, "x-cairn-read must be possibly-stale")),
    }
}

/// All access keys belong to one account.
fn owner() -> Owner {
    Owner { id: Some(ACCOUNT.into()), display_name: Some(ACCOUNT.into()) }
}

/// So that account began every upload.
fn initiator() -> Initiator {
    let Owner { id, display_name } = owner();
    Initiator { id, display_name }
}

/// Points each of the trait's methods at ours of the same name, which lets those live in files
/// of their own.
macro_rules! forward {
    ($($method:ident($input:ty) -> $output:ty;)*) => {
        #[async_trait::async_trait]
        impl S3 for Operations {
            $(async fn $method(&self, request: S3Request<$input>) -> Answer<$output> {
                Operations::$method(self, request).await
            })*
        }
    };
}

forward! {
    create_bucket(CreateBucketInput) -> CreateBucketOutput;
    head_bucket(HeadBucketInput) -> HeadBucketOutput;
    get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput;
    list_buckets(ListBucketsInput) -> ListBucketsOutput;
    delete_bucket(DeleteBucketInput) -> DeleteBucketOutput;
    get_bucket_acl(GetBucketAclInput) -> GetBucketAclOutput;
    put_bucket_acl(PutBucketAclInput) -> PutBucketAclOutput;
    get_bucket_cors(GetBucketCorsInput) -> GetBucketCorsOutput;
    put_bucket_cors(PutBucketCorsInput) -> PutBucketCorsOutput;
    delete_bucket_cors(DeleteBucketCorsInput) -> DeleteBucketCorsOutput;
    get_bucket_encryption(GetBucketEncryptionInput) -> GetBucketEncryptionOutput;
    put_bucket_encryption(PutBucketEncryptionInput) -> PutBucketEncryptionOutput;
    delete_bucket_encryption(DeleteBucketEncryptionInput) -> DeleteBucketEncryptionOutput;
    get_bucket_lifecycle_configuration(GetBucketLifecycleConfigurationInput)
        -> GetBucketLifecycleConfigurationOutput;
    put_bucket_lifecycle_configuration(PutBucketLifecycleConfigurationInput)
        -> PutBucketLifecycleConfigurationOutput;
    delete_bucket_lifecycle(DeleteBucketLifecycleInput) -> DeleteBucketLifecycleOutput;
    get_bucket_notification_configuration(GetBucketNotificationConfigurationInput)
        -> GetBucketNotificationConfigurationOutput;
    put_bucket_notification_configuration(PutBucketNotificationConfigurationInput)
        -> PutBucketNotificationConfigurationOutput;
    get_bucket_replication(GetBucketReplicationInput) -> GetBucketReplicationOutput;
    put_bucket_replication(PutBucketReplicationInput) -> PutBucketReplicationOutput;
    delete_bucket_replication(DeleteBucketReplicationInput) -> DeleteBucketReplicationOutput;
    get_bucket_tagging(GetBucketTaggingInput) -> GetBucketTaggingOutput;
    put_bucket_tagging(PutBucketTaggingInput) -> PutBucketTaggingOutput;
    delete_bucket_tagging(DeleteBucketTaggingInput) -> DeleteBucketTaggingOutput;
    get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput;
    put_bucket_versioning(PutBucketVersioningInput) -> PutBucketVersioningOutput;

    get_bucket_policy(GetBucketPolicyInput) -> GetBucketPolicyOutput;
    put_bucket_policy(PutBucketPolicyInput) -> PutBucketPolicyOutput;
    delete_bucket_policy(DeleteBucketPolicyInput) -> DeleteBucketPolicyOutput;
    get_public_access_block(GetPublicAccessBlockInput) -> GetPublicAccessBlockOutput;
    put_public_access_block(PutPublicAccessBlockInput) -> PutPublicAccessBlockOutput;
    delete_public_access_block(DeletePublicAccessBlockInput) -> DeletePublicAccessBlockOutput;
    get_bucket_ownership_controls(GetBucketOwnershipControlsInput) -> GetBucketOwnershipControlsOutput;
    put_bucket_ownership_controls(PutBucketOwnershipControlsInput) -> PutBucketOwnershipControlsOutput;
    delete_bucket_ownership_controls(DeleteBucketOwnershipControlsInput) -> DeleteBucketOwnershipControlsOutput;
    get_bucket_policy_status(GetBucketPolicyStatusInput) -> GetBucketPolicyStatusOutput;

    get_object_acl(GetObjectAclInput) -> GetObjectAclOutput;
    put_object_acl(PutObjectAclInput) -> PutObjectAclOutput;
    get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput;
    put_object_tagging(PutObjectTaggingInput) -> PutObjectTaggingOutput;
    delete_object_tagging(DeleteObjectTaggingInput) -> DeleteObjectTaggingOutput;
    copy_object(CopyObjectInput) -> CopyObjectOutput;
    delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput;
    list_objects(ListObjectsInput) -> ListObjectsOutput;
    list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output;

    get_object_lock_configuration(GetObjectLockConfigurationInput) -> GetObjectLockConfigurationOutput;
    put_object_lock_configuration(PutObjectLockConfigurationInput) -> PutObjectLockConfigurationOutput;
    get_object_retention(GetObjectRetentionInput) -> GetObjectRetentionOutput;
    put_object_retention(PutObjectRetentionInput) -> PutObjectRetentionOutput;
    get_object_legal_hold(GetObjectLegalHoldInput) -> GetObjectLegalHoldOutput;
    put_object_legal_hold(PutObjectLegalHoldInput) -> PutObjectLegalHoldOutput;

    create_multipart_upload(CreateMultipartUploadInput) -> CreateMultipartUploadOutput;
    upload_part(UploadPartInput) -> UploadPartOutput;
    upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput;
    complete_multipart_upload(CompleteMultipartUploadInput) -> CompleteMultipartUploadOutput;
    abort_multipart_upload(AbortMultipartUploadInput) -> AbortMultipartUploadOutput;
    list_parts(ListPartsInput) -> ListPartsOutput;
    list_multipart_uploads(ListMultipartUploadsInput) -> ListMultipartUploadsOutput;
}
