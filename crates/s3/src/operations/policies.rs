//! A bucket's policy, its public access block and its ownership controls.

use std::sync::Arc;

use cairn_cluster::Registers;
use cairn_map::{Bucket, BucketId, Level, Map, Public, Setting, Topic};
use hyper::StatusCode;
use s3s::dto::*;
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};

use super::map_changes::no_room;
use super::{Answer, Operations, permit};
use crate::error::{OrS3Error, unlisted};
use crate::guard::{Block, BucketTerms, ENFORCED, Permit};

impl Operations {
    pub(super) async fn get_bucket_policy(
        &self,
        request: S3Request<GetBucketPolicyInput>,
    ) -> Answer<GetBucketPolicyOutput> {
        let policy =
            self.terms(permit(&request.extensions)).await?.shown_policy(&request.input.bucket);
        Ok(S3Response::new(GetBucketPolicyOutput { policy: Some(policy.ok_or_else(no_policy)?) }))
    }

    pub(super) async fn get_bucket_policy_status(
        &self,
        request: S3Request<GetBucketPolicyStatusInput>,
    ) -> Answer<GetBucketPolicyStatusOutput> {
        let terms = self.terms(permit(&request.extensions)).await?;
        terms.shown_policy(&request.input.bucket).ok_or_else(no_policy)?;
        let policy_status = Some(PolicyStatus { is_public: Some(terms.publicity() != Public::No) });
        Ok(S3Response::new(GetBucketPolicyStatusOutput { policy_status }))
    }

    pub(super) async fn put_bucket_policy(
        &self,
        request: S3Request<PutBucketPolicyInput>,
    ) -> Answer<PutBucketPolicyOutput> {
        let (permit, PutBucketPolicyInput { bucket, policy: json, .. }) =
            (permit(&request.extensions), &request.input);
        let policy = BucketTerms::parse_policy(json, bucket)
            .map_err(|why| s3_error!(MalformedPolicy, "the policy cannot be used: {why}"))?;
        if policy.has_an_allow() && self.terms(permit).await?.block.block_public_policy {
            return Err(s3_error!(
                AccessDenied,
                "the bucket's public access block has BlockPublicPolicy"
            ));
        }
        self.set_terms(permit, Topic::BucketPolicy, json).await
    }

    /// A tool that deletes a policy which allows something tells its user that the bucket is private.
    pub(super) async fn delete_bucket_policy(
        &self,
        request: S3Request<DeleteBucketPolicyInput>,
    ) -> Answer<DeleteBucketPolicyOutput> {
        let permit = permit(&request.extensions);
        let terms = self.terms(permit).await?;
        // Also if a block suspends it, or it would return when that ends.
        if self.settings(permit).await?.public_read != Public::No && !terms.shows_only_denials() {
            self.configure::<()>(permit, Setting::PublicRead(Public::No)).await?;
        }
        self.set_terms(permit, Topic::BucketPolicy, "").await
    }

    pub(super) async fn get_public_access_block(
        &self,
        request: S3Request<GetPublicAccessBlockInput>,
    ) -> Answer<GetPublicAccessBlockOutput> {
        let missing = "NoSuchPublicAccessBlockConfiguration";
        let block = Block::decode(
            &self.text(permit(&request.extensions), Topic::PublicAccessBlock, missing).await?,
        );
        let public_access_block_configuration = Some(PublicAccessBlockConfiguration {
            block_public_acls: Some(block.block_public_acls),
            block_public_policy: Some(block.block_public_policy),
            ignore_public_acls: Some(block.ignore_public_acls),
            restrict_public_buckets: Some(block.restrict_public_buckets),
        });
        Ok(S3Response::new(GetPublicAccessBlockOutput { public_access_block_configuration }))
    }

    pub(super) async fn put_public_access_block(
        &self,
        request: S3Request<PutPublicAccessBlockInput>,
    ) -> Answer<PutPublicAccessBlockOutput> {
        let asked = &request.input.public_access_block_configuration;
        let block = Block {
            block_public_acls: asked.block_public_acls == Some(true),
            ignore_public_acls: asked.ignore_public_acls == Some(true),
            block_public_policy: asked.block_public_policy == Some(true),
            restrict_public_buckets: asked.restrict_public_buckets == Some(true),
        };
        self.set_terms(permit(&request.extensions), Topic::PublicAccessBlock, &block.encode()).await
    }

    pub(super) async fn delete_public_access_block(
        &self,
        request: S3Request<DeletePublicAccessBlockInput>,
    ) -> Answer<DeletePublicAccessBlockOutput> {
        self.set_terms(permit(&request.extensions), Topic::PublicAccessBlock, "").await
    }

    pub(super) async fn get_bucket_ownership_controls(
        &self,
        request: S3Request<GetBucketOwnershipControlsInput>,
    ) -> Answer<GetBucketOwnershipControlsOutput> {
        let text = self
            .text(permit(&request.extensions), Topic::Ownership, "OwnershipControlsNotFoundError")
            .await?;
        let rules = vec![OwnershipControlsRule { object_ownership: text.to_string().into() }];
        Ok(S3Response::new(GetBucketOwnershipControlsOutput {
            ownership_controls: Some(OwnershipControls { rules }),
        }))
    }

    /// All keys belong to one account, so the two that leave ACLs on mean the same.
    pub(super) async fn put_bucket_ownership_controls(
        &self,
        request: S3Request<PutBucketOwnershipControlsInput>,
    ) -> Answer<PutBucketOwnershipControlsOutput> {
        let permit = permit(&request.extensions);
        let ownership = match &request.input.ownership_controls.rules[..] {
            [rule] => rule.object_ownership.as_str(),
            _ => "",
        };
        if ![ENFORCED, ObjectOwnership::BUCKET_OWNER_PREFERRED, ObjectOwnership::OBJECT_WRITER]
            .contains(&ownership)
        {
            return Err(s3_error!(
                MalformedXML,
                "write one Rule, with BucketOwnerEnforced, BucketOwnerPreferred or ObjectWriter"
            ));
        } else if ownership == ENFORCED && self.settings(permit).await?.public_read != Public::No {
            return Err(public_and_enforced());
        }
        self.set_terms(permit, Topic::Ownership, ownership).await
    }

    pub(super) async fn delete_bucket_ownership_controls(
        &self,
        request: S3Request<DeleteBucketOwnershipControlsInput>,
    ) -> Answer<DeleteBucketOwnershipControlsOutput> {
        self.set_terms(permit(&request.extensions), Topic::Ownership, "").await
    }

    /// Whether CreateBucket, with this `ownership` and such an ACL, is to turn ACLs off.
    pub(super) fn enforces_ownership(
        &self,
        ownership: Option<&ObjectOwnership>,
        is_public: bool,
    ) -> S3Result<bool> {
        match ownership.map(|it| it.as_str().eq_ignore_ascii_case(ENFORCED)) {
            None => Ok(false),
            Some(false) => Err(s3_error!(InvalidArgument, "that is no x-amz-object-ownership")),
            // Below that level it has always been passed over.
            Some(true) if !self.has_terms() => Ok(false),
            Some(true) if is_public => Err(public_and_enforced()),
            Some(true) => Ok(true),
        }
    }

    /// Those of the bucket in `permit`, once they are in force.
    pub(super) async fn terms(&self, permit: &Permit) -> S3Result<BucketTerms> {
        let map = self.coordinator.terms_in_force(permit.bucket().id).await.or_s3_error()?;
        Ok(BucketTerms::of(&map, Registers::bucket_in(&map, permit.bucket().id).or_s3_error()?))
    }

    async fn text(
        &self,
        permit: &Permit,
        topic: fn(BucketId) -> Topic,
        missing: &'static str,
    ) -> S3Result<Arc<str>> {
        let id = permit.bucket().id;
        let terms = self.coordinator.terms_in_force(id).await.or_s3_error()?.terms(&topic(id));
        Ok(terms
            .ok_or_else(|| {
                unlisted(StatusCode::NOT_FOUND, missing, "the bucket has no such setting")
            })?
            .text)
    }

    fn has_terms(&self) -> bool {
        self.coordinator.registers.node().peek_map().active_level() >= Level::FOURTH
    }

    async fn set_terms<T: Default>(
        &self,
        permit: &Permit,
        topic: fn(BucketId) -> Topic,
        text: &str,
    ) -> Answer<T> {
        let topic = topic(permit.bucket().id);
        if self.has_terms() || !text.is_empty() {
            let old_bytes = self
                .coordinator
                .registers
                .node()
                .peek_map()
                .terms(&topic)
                .map_or(0, |it| it.text.len());
            self.admit_change(permit, text.len(), text.len().saturating_sub(old_bytes)).await?;
            self.coordinator.set_terms(topic, text).await.map_err(no_room)?;
        }
        Ok(S3Response::new(T::default()))
    }
}

/// Whether a bucket's own settings keep `set-public` from making it public.
pub fn is_kept_private(map: &Map, bucket: &Bucket) -> bool {
    let terms = BucketTerms::of(map, bucket);
    terms.block != Block::default() || !terms.takes_acls
}

fn no_policy() -> S3Error {
    s3_error!(NoSuchBucketPolicy, "the bucket has no policy")
}

fn public_and_enforced() -> S3Error {
    let why = "a bucket whose ACL is public-read cannot be BucketOwnerEnforced; make it private, and public by a policy";
    unlisted(StatusCode::BAD_REQUEST, "InvalidBucketAclWithObjectOwnership", why)
}
