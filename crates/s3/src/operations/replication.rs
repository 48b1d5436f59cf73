//! A bucket's rules for a second site, and what a read says of an object's copy.

use cairn_map::{FeedRules, Level, Right, Setting, Versioning};
use hyper::header::HeaderValue;
use hyper::{HeaderMap, Method, StatusCode};
use s3s::dto::*;
use s3s::header::X_AMZ_REPLICATION_STATUS;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::direct::ObjectRequest;
use super::{Answer, Operations, permit};
use crate::encryption::Object;
use crate::error::{OrS3Error, unlisted};
use crate::metadata::ORIGIN;
use crate::second_site::SecondSites;

impl Operations {
    pub(super) async fn get_bucket_replication(
        &self,
        request: S3Request<GetBucketReplicationInput>,
    ) -> Answer<GetBucketReplicationOutput> {
        let rules = self.settings(permit(&request.extensions)).await?.replication;
        if rules.0.is_empty() {
            let code = "ReplicationConfigurationNotFoundError";
            return Err(unlisted(
                StatusCode::NOT_FOUND,
                code,
                "the bucket has no replication rules",
            ));
        }
        let replication_configuration = Some(self.second_sites()?.show(&rules)?);
        Ok(S3Response::new(GetBucketReplicationOutput { replication_configuration }))
    }

    pub(super) async fn put_bucket_replication(
        &self,
        request: S3Request<PutBucketReplicationInput>,
    ) -> Answer<PutBucketReplicationOutput> {
        let permit = permit(&request.extensions);
        let bucket = self.coordinator.bucket_in_force(permit.bucket().id).await.or_s3_error()?;
        let level = self.coordinator.registers.node().map().require_level(Level::FOURTH);
        level.map_err(|why| s3_error!(NotImplemented, "{why}"))?;
        if bucket.settings.versioning != Versioning::Enabled {
            return Err(s3_error!(
                InvalidRequest,
                "replication needs versioning; enable that first"
            ));
        }
        let asked = request.input.replication_configuration;
        let rules = self.second_sites()?.accept(&bucket, asked).await?;
        // Each change has all objects looked at again.
        if rules == bucket.settings.replication {
            return Ok(S3Response::new(Default::default()));
        }
        self.configure(permit, Setting::Replication(rules)).await
    }

    pub(super) async fn delete_bucket_replication(
        &self,
        request: S3Request<DeleteBucketReplicationInput>,
    ) -> Answer<DeleteBucketReplicationOutput> {
        let permit = permit(&request.extensions);
        if self.settings(permit).await?.replication.0.is_empty() {
            return Ok(S3Response::new(Default::default()));
        }
        self.configure(permit, Setting::Replication(FeedRules::default())).await
    }

    fn second_sites(&self) -> S3Result<&dyn SecondSites> {
        let sites = self.second_sites.as_deref();
        sites.ok_or_else(|| s3_error!(NotImplemented, "this node keeps no second site"))
    }

    /// Adds it to the `headers` that describe `object`.
    pub(super) fn add_replication_status(
        &self,
        headers: &mut HeaderMap,
        object: &Object,
        ObjectRequest { permit, key, parts }: &ObjectRequest<'_>,
    ) {
        let bucket = permit.bucket();
        if !bucket.settings.versioning.has_versions() {
            return;
        }
        let sites =
            self.second_sites.as_ref().filter(|_| !bucket.settings.replication.0.is_empty());
        let may_ask = || parts.method == Method::HEAD && permit.is_granted(bucket, Right::Read);
        let status = match sites.and_then(|it| it.have(bucket, key, &object.info, may_ask())) {
            Some(_) if object.envelope().is_some_and(|it| it.is_customers()) => "FAILED",
            Some(true) => "COMPLETED",
            Some(false) => "PENDING",
            None if headers.contains_key(ORIGIN) => "REPLICA",
            None => return,
        };
        headers.insert(X_AMZ_REPLICATION_STATUS, HeaderValue::from_static(status));
    }
}
