//! A bucket's Object Lock, the retention and legal hold of its versions, and who may set them.
//!
//! **Invariant:** a `write` key can only make a version last longer. Only a key with a right of its
//! own is shown a version's lock: that a bucket is public is not enough.

use cairn_cluster::{Address, ByteRange, LockChange, ObjectLock};
use cairn_map::{Right, Setting};
use hyper::HeaderMap;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::versioning::{Place, address};
use super::{Answer, Operations, permit};
use crate::error::{OrS3Error, at_address};
use crate::guard::{BYPASS_GOVERNANCE, Permit};
use crate::object_lock;

impl Operations {
    pub(super) async fn get_object_lock_configuration(
        &self,
        request: S3Request<GetObjectLockConfigurationInput>,
    ) -> Answer<GetObjectLockConfigurationOutput> {
        let Some(lock) = self.settings(permit(&request.extensions)).await?.lock else {
            return Err(s3_error!(
                ObjectLockConfigurationNotFoundError,
                "the bucket has no Object Lock"
            ));
        };
        let object_lock_configuration = Some(object_lock::bucket_lock_as_xml(lock));
        Ok(S3Response::new(GetObjectLockConfigurationOutput { object_lock_configuration }))
    }

    pub(super) async fn put_object_lock_configuration(
        &self,
        request: S3Request<PutObjectLockConfigurationInput>,
    ) -> Answer<PutObjectLockConfigurationOutput> {
        let lock = object_lock::bucket_lock_in(
            request.input.object_lock_configuration.unwrap_or_default(),
        )?;
        self.configure(permit(&request.extensions), Setting::Lock(Some(lock))).await
    }

    pub(super) async fn get_object_retention(
        &self,
        request: S3Request<GetObjectRetentionInput>,
    ) -> Answer<GetObjectRetentionOutput> {
        let address = address(&request.input.key, request.input.version_id.as_deref())?;
        let Some(retention) = self.read_lock(&request, address).await?.retention else {
            return Err(s3_error!(NoSuchObjectLockConfiguration, "the version has no retention"));
        };
        let retention = Some(object_lock::retention_as_xml(retention));
        Ok(S3Response::new(GetObjectRetentionOutput { retention }))
    }

    pub(super) async fn put_object_retention(
        &self,
        request: S3Request<PutObjectRetentionInput>,
    ) -> Answer<PutObjectRetentionOutput> {
        let PutObjectRetentionInput { key, version_id, retention, .. } = request.input;
        let retention = object_lock::retention_in(retention.unwrap_or_default())?;
        let change = LockChange::Retention(retention, object_lock::bypass_in(&request.headers));
        self.change_lock(permit(&request.extensions), address(&key, version_id.as_deref())?, change)
            .await
    }

    pub(super) async fn get_object_legal_hold(
        &self,
        request: S3Request<GetObjectLegalHoldInput>,
    ) -> Answer<GetObjectLegalHoldOutput> {
        let address = address(&request.input.key, request.input.version_id.as_deref())?;
        let Some(is_on) = self.read_lock(&request, address).await?.legal_hold else {
            return Err(s3_error!(
                NoSuchObjectLockConfiguration,
                "the version never had a legal hold"
            ));
        };
        let legal_hold = Some(object_lock::hold_as_xml(is_on));
        Ok(S3Response::new(GetObjectLegalHoldOutput { legal_hold }))
    }

    pub(super) async fn put_object_legal_hold(
        &self,
        request: S3Request<PutObjectLegalHoldInput>,
    ) -> Answer<PutObjectLegalHoldOutput> {
        let PutObjectLegalHoldInput { key, version_id, legal_hold, .. } = request.input;
        let change = LockChange::LegalHold(object_lock::hold_in(legal_hold.unwrap_or_default())?);
        self.change_lock(permit(&request.extensions), address(&key, version_id.as_deref())?, change)
            .await
    }

    /// The lock that `headers` ask for on a new object, if its bucket allows one.
    pub(super) async fn lock_to_write(
        &self,
        permit: &Permit,
        headers: &HeaderMap,
    ) -> S3Result<ObjectLock> {
        let lock = object_lock::in_headers(headers)?;
        if lock.retention.is_some() || lock.legal_hold == Some(true) {
            Box::pin(self.coordinator.require_bucket_lock(permit.bucket())).await.or_s3_error()?;
        } else if permit.bucket().settings.lock.is_none() {
            return Ok(ObjectLock::default());
        }
        Ok(lock)
    }

    async fn read_lock<T: Sync>(
        &self,
        request: &S3Request<T>,
        address: Address<'_>,
    ) -> S3Result<ObjectLock> {
        let permit = permit(&request.extensions);
        let (bucket, purpose) = (permit.bucket(), "read a retention or a legal hold");
        permit.require(&self.coordinator, bucket, Right::Read, purpose).await?;
        self.coordinator.require_bucket_lock(bucket).await.or_s3_error()?;
        let place = Place::new(permit, address);
        Ok(self.open(place, ByteRange::Nothing, &request.headers).await?.info.lock())
    }

    async fn change_lock<T: Default>(
        &self,
        permit: &Permit,
        address: Address<'_>,
        change: LockChange,
    ) -> Answer<T> {
        let coordinator = &self.coordinator;
        match change {
            LockChange::LegalHold(false) => {
                permit
                    .require_to_own(
                        coordinator,
                        address,
                        "PutObjectLegalHold",
                        "turn a legal hold off",
                    )
                    .await?;
            }
            LockChange::Retention(_, bypass) if bypass.governance => {
                permit
                    .require_to_own(coordinator, address, BYPASS_GOVERNANCE, "bypass governance")
                    .await?;
            }
            _ => {
                permit.require(coordinator, permit.bucket(), Right::Write, "lock a version").await?
            }
        }
        if let LockChange::Retention(Some(retention), _) = change {
            permit.require_to_retain(retention.until_ms)?;
        }
        let changed =
            Box::pin(self.coordinator.change_lock(permit.bucket(), address, change)).await;
        changed.map(|_| S3Response::new(T::default())).map_err(|error| at_address(error, address))
    }
}
