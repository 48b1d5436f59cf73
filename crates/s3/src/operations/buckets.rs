//! Buckets.

use cairn_cluster::Error;
use cairn_map::{BucketAccess, Right, Topic};
use hyper::http::Extensions;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::map_changes::{BUCKET_BYTES, no_room};
use super::{Answer, Operations, acl, owner, permit};
use crate::config::UNNAMED_REGION;
use crate::error::OrS3Error;
use crate::guard::{BucketTerms, ENFORCED, Region, key_in};
use crate::{object_lock, text};

/// Amazon gives these to other things than buckets, and its SDKs treat some of them so.
const RESERVED_PREFIXES: [&str; 2] = ["sthree-", "amzn-s3-demo-"];
const RESERVED_SUFFIXES: [&str; 5] = ["-s3alias", "--ol-s3", ".mrap", "--x-s3", "--table-s3"];

const MAX_BUCKETS_A_PAGE: i32 = 10_000;

impl Operations {
    /// A request is told that its buckets are in the region that it was signed for.
    fn region<'a>(&'a self, extensions: &'a Extensions) -> &'a str {
        extensions.get().map_or(&self.config.region, |Region(signed)| signed)
    }

    pub(super) async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Answer<CreateBucketOutput> {
        let CreateBucketInput {
            acl, bucket, create_bucket_configuration, object_ownership, ..
        } = request.input;
        if !is_free_to_take(&bucket) {
            return Err(s3_error!(
                InvalidBucketName,
                "the name is reserved, or cannot be a host's"
            ));
        }
        let mut configuration = create_bucket_configuration.unwrap_or_default();
        let (wanted, region) =
            (configuration.location_constraint.take(), self.region(&request.extensions));
        if wanted.is_some_and(|it| {
            ![self.config.region_of(Some(it.as_str())), ""].contains(&it.as_str())
        }) {
            return Err(s3_error!(InvalidLocationConstraint, "this cluster is in {region}"));
        }
        if configuration != CreateBucketConfiguration::default() {
            return Err(s3_error!(NotImplemented, "only a LocationConstraint may be configured"));
        }
        let grouping_depth = text::header(&request.headers, "x-cairn-grouping-depth")
            .map(str::parse)
            .transpose()
            .map_err(|_| s3_error!(InvalidArgument, "x-cairn-grouping-depth must be 0 to 255"))?;
        let key = permit(&request.extensions).key();
        let public_read = acl.as_ref().map_or(Ok(false), acl::is_public)?;
        let enforces_ownership = self.enforces_ownership(object_ownership.as_ref(), public_read)?;
        let has_lock = object_lock::is_set(&request.headers, object_lock::ENABLE)?;
        let grants = [(key.id.clone(), Right::Owner)].into();
        let access = BucketAccess { public_read, grants, has_lock };
        // Some clients try to create their bucket before each upload, which changes nothing.
        let exists = self.coordinator.registers.node().peek_map().bucket_named(&bucket).is_some();
        if !exists {
            self.admit_change(permit(&request.extensions), 0, BUCKET_BYTES).await?;
        }
        let created = match self.admit_creation(&key.id) {
            _ if self.coordinator.has_open_bucket(&bucket).await => Err(Error::BucketExists),
            Ok(()) => {
                self.coordinator.create_bucket(&bucket, grouping_depth.unwrap_or(0), access).await
            }
            // It is not tried, as the bucket may be removed meanwhile.
            Err(_) if exists && self.coordinator.keep_bucket(&bucket).await.is_ok() => {
                Err(Error::BucketExists)
            }
            Err(refusal) => return Err(refusal),
        };
        let map = self.coordinator.registers.node().map();
        match map.bucket_named(&bucket).filter(|_| created == Err(Error::BucketExists)) {
            Some(found) if !found.allows(Some(key), Right::Write) => {
                return Err(s3_error!(
                    BucketAlreadyExists,
                    "somebody else has a bucket of that name"
                ));
            }
            // A repeat asks for what already holds, unless it describes another bucket. In
            // other regions S3 refuses it, and only that keeps OpenTofu from adopting the bucket.
            Some(found)
                if region == UNNAMED_REGION
                    && found.allows(Some(key), Right::Owner)
                    && found.settings.public_read == public_read.into()
                    && (!enforces_ownership || !BucketTerms::of(&map, found).takes_acls)
                    && (!has_lock || found.settings.lock.is_some())
                    && grouping_depth.is_none_or(|depth| depth == found.grouping_depth) =>
            {
                if has_lock {
                    self.coordinator.bucket_in_force(found.id).await.or_s3_error()?;
                }
            }
            _ => drop(created.or_s3_error()?),
        }
        let made = map.bucket_named(&bucket).filter(|_| enforces_ownership);
        if let Some(made) = made.filter(|it| BucketTerms::of(&map, it).takes_acls) {
            self.coordinator
                .set_terms(Topic::Ownership(made.id), ENFORCED)
                .await
                .map_err(no_room)?;
        }
        Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{bucket}")) }))
    }

    pub(super) async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> Answer<HeadBucketOutput> {
        self.confirm_bucket(&request.input.bucket).await?;
        let bucket_region = Some(self.region(&request.extensions).into());
        let mut response =
            S3Response::new(HeadBucketOutput { bucket_region, ..Default::default() });
        if let Some(bucket) =
            self.coordinator.registers.node().peek_map().bucket_named(&request.input.bucket)
        {
            response
                .headers
                .insert("x-cairn-grouping-depth", u16::from(bucket.grouping_depth).into());
        }
        Ok(response)
    }

    pub(super) async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Answer<GetBucketLocationOutput> {
        self.confirm_bucket(&request.input.bucket).await?;
        let region = self.region(&request.extensions);
        let location_constraint = (region != UNNAMED_REGION).then(|| region.to_owned().into());
        Ok(S3Response::new(GetBucketLocationOutput { location_constraint }))
    }

    /// For a request that asks no replica. Others need not: the replicas notice a deleted bucket.
    pub(super) async fn confirm_bucket(&self, name: &str) -> S3Result<()> {
        self.coordinator.current_map().await.or_s3_error()?;
        self.coordinator.bucket(name).await.map(drop).or_s3_error()
    }

    pub(super) async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
    ) -> Answer<ListBucketsOutput> {
        let ListBucketsInput { bucket_region, continuation_token, max_buckets, prefix } =
            request.input;
        let limit @ 1..=MAX_BUCKETS_A_PAGE = max_buckets.unwrap_or(MAX_BUCKETS_A_PAGE) else {
            return Err(s3_error!(
                InvalidArgument,
                "max-buckets must be 1 to {MAX_BUCKETS_A_PAGE}"
            ));
        };
        let region = self.region(&request.extensions);
        let mut found = self.coordinator.buckets().await.or_s3_error()?;
        found.retain(|it| !is_hidden_bucket(&it.name));
        let (map, signer) =
            (self.coordinator.registers.node().map(), permit(&request.extensions).key());
        let key = key_in(&map, &signer.id)?;
        found.retain(|bucket| {
            (key.right_on(bucket).is_some()
                || bucket.prefix_grants.contains_key(&key.id)
                || permit(&request.extensions).has_a_policy_for(bucket))
                && bucket.name.starts_with(prefix.as_deref().unwrap_or_default())
                && continuation_token.as_deref().is_none_or(|after| *bucket.name > *after)
                && bucket_region.as_ref().is_none_or(|wanted| wanted == region)
        });
        let limit = limit as usize;
        let continuation_token = (found.len() > limit).then(|| found[limit - 1].name.clone());
        let buckets = found.iter().take(limit).map(|bucket| Bucket {
            name: Some(bucket.name.clone()),
            creation_date: Some(text::timestamp(bucket.created_ms)),
            bucket_region: Some(region.into()),
        });
        let (buckets, owner) = (Some(buckets.collect()), Some(owner()));
        Ok(S3Response::new(ListBucketsOutput { buckets, continuation_token, owner, prefix }))
    }

    pub(super) async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Answer<DeleteBucketOutput> {
        let permit = permit(&request.extensions);
        // It is closed, and then removed or opened again.
        for _ in 0..2 {
            self.admit_change(permit, 0, 0).await?;
        }
        self.coordinator.delete_bucket(permit.bucket().id).await.or_s3_error()?;
        Ok(S3Response::new(DeleteBucketOutput::default()))
    }
}

/// Whether S3 lets a new bucket have this name.
pub fn is_valid_bucket_name(name: &str) -> bool {
    s3s::path::check_bucket_name(name) && is_free_to_take(name)
}

/// Whether the bucket of this name is one of the cluster's own, which no client can name.
pub fn is_hidden_bucket(name: &str) -> bool {
    crate::encryption::is_home_of_keys(name) || cairn_cluster::feed::is_spool(name)
}

/// The rules for names that `s3s` does not know.
fn is_free_to_take(name: &str) -> bool {
    !(RESERVED_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
        || RESERVED_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
        || name.contains(".-")
        || name.contains("-."))
}
