//! A bucket's versioning, how requests and answers name versions, and who may reach old ones.
//!
//! **Invariant:** only an `owner`, or a key whose policy allows just that, destroys or changes a version
//! that is not current, and only a key with a right of its own reads one. That a bucket is public is not enough.

use cairn_cluster::{Address, ByteRange, Error, Object, Sender, VersionId};
use cairn_map::{Bucket, ModeChanges, Right, Setting, Versioning};
use hyper::HeaderMap;
use s3s::dto::*;
use s3s::header::X_AMZ_VERSION_ID;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::{Answer, Operations, permit};
use crate::error::{OrS3Error, at_address};
use crate::guard::Permit;
use crate::text;

impl Operations {
    /// No status means that versioning was never turned on.
    pub(super) async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Answer<GetBucketVersioningOutput> {
        let status = match self.settings(permit(&request.extensions)).await?.versioning {
            Versioning::Off => None,
            Versioning::Enabled => Some(BucketVersioningStatus::ENABLED),
            Versioning::Suspended => Some(BucketVersioningStatus::SUSPENDED),
        };
        let status = status.map(BucketVersioningStatus::from_static);
        Ok(S3Response::new(GetBucketVersioningOutput { status, mfa_delete: None }))
    }

    pub(super) async fn put_bucket_versioning(
        &self,
        request: S3Request<PutBucketVersioningInput>,
    ) -> Answer<PutBucketVersioningOutput> {
        let VersioningConfiguration { mfa_delete, status } =
            &request.input.versioning_configuration;
        match mfa_delete.as_ref().map(MFADelete::as_str) {
            None | Some(MFADelete::DISABLED) => {}
            Some(MFADelete::ENABLED) => {
                let message = "MFA delete is not implemented; nothing was done";
                return Err(s3_error!(NotImplemented, "{message}"));
            }
            Some(_) => return Err(s3_error!(MalformedXML, "MfaDelete is Enabled or Disabled")),
        }
        let advice = "the Status must be Enabled or Suspended";
        let mode = match status.as_ref().map(BucketVersioningStatus::as_str) {
            Some(BucketVersioningStatus::ENABLED) => Versioning::Enabled,
            Some(BucketVersioningStatus::SUSPENDED) => Versioning::Suspended,
            Some(_) => return Err(s3_error!(MalformedXML, "{advice}")),
            None => return Err(s3_error!(IllegalVersioningConfigurationException, "{advice}")),
        };
        let permit = permit(&request.extensions);
        if mode == Versioning::Suspended && !permit.bucket().settings.replication.0.is_empty() {
            let advice = "replication needs versioning; delete the bucket's rules for it first";
            return Err(s3_error!(InvalidBucketState, "{advice}"));
        }
        self.configure(permit, Setting::Versioning(mode)).await
    }

    /// Has `get` read at `address`, if the sender may see that version.
    pub(super) async fn read_version<'a, T, F>(
        &self,
        Place { permit, bucket, address }: Place<'a>,
        get: impl Fn(Address<'a>) -> F,
    ) -> S3Result<(Object, T)>
    where
        F: Future<Output = Result<(Object, T), Error>>,
    {
        if address.version_id.is_some() && !permit.is_granted(bucket, Right::Read) {
            // Some clients name the current version, so that all ranges come from one object.
            match Box::pin(get(address.name.into())).await {
                Ok(found) if Some(found.0.info.version_id) != address.version_id => {}
                Err(Error::DeleteMarker { .. }) => {}
                current => return current.or_s3_error(),
            }
            let purpose = "read a version that is not current";
            Box::pin(permit.require(&self.coordinator, bucket, Right::Read, purpose)).await?;
        }
        get(address).await.map_err(|error| at_address(error, address))
    }

    /// What to delete or retag, if the sender may. In a bucket that never had versioning a writer may
    /// name the null version. That is passed on as the object, in case this node's map is old.
    pub(super) async fn address_to_change<'a>(
        &self,
        permit: &Permit,
        address: Address<'a>,
        operation: &'static str,
    ) -> S3Result<Address<'a>> {
        let bucket = permit.bucket();
        if address.version_id.is_none() || permit.owns(&self.coordinator, address, operation) {
            return Ok(address);
        }
        if address.version_id == Some(VersionId::Null) && !bucket.settings.versioning.has_versions()
        {
            return Ok(address.name.into());
        }
        let purpose = "delete a version for good, or change its tags";
        Box::pin(permit.require_to_own(&self.coordinator, address, operation, purpose)).await?;
        Ok(address)
    }

    /// Runs a `change` that was `asked` of one address and is `made` to another, unless versioning turns
    /// out to have been enabled. The two would then no longer be the same version.
    pub(super) async fn while_the_same<T>(
        &self,
        bucket: &Bucket,
        asked: Address<'_>,
        made: Address<'_>,
        change: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        if asked == made {
            return change.await;
        }
        let (coordinator, id) = (self.coordinator.clone(), bucket.id);
        let is_unversioned = move || {
            let map = coordinator.registers.node().peek_map();
            map.bucket(id).is_none_or(|it| !it.settings.versioning.has_versions())
        };
        let outcome = Sender::only_while(is_unversioned.clone()).scope(Box::pin(change)).await;
        if outcome.is_ok() || is_unversioned() { outcome } else { Err(Error::Unavailable) }
    }

    /// The sender in whose scope a write fails if it meets another mode than `bucket` was admitted in.
    pub(super) fn in_the_mode_of(&self, bucket: &Bucket) -> Sender {
        let (coordinator, id, changes) = (self.coordinator.clone(), bucket.id, bucket.mode_changes);
        Sender::only_while(move || {
            coordinator
                .registers
                .node()
                .peek_map()
                .bucket(id)
                .is_none_or(|it| it.mode_changes == changes)
        })
    }

    /// The sender in whose scope `name` may be written or deleted. In a suspended bucket that replaces
    /// its null version, even one that newer versions have made history.
    pub(super) async fn spare_history(&self, permit: &Permit, name: &str) -> S3Result<Sender> {
        let (coordinator, bucket) = (self.coordinator.clone(), permit.bucket());
        let (id, is_owner) =
            (bucket.id, permit.owns(&self.coordinator, null_version(name), "DeleteObject"));
        let mode = move || {
            let map = coordinator.registers.node().peek_map();
            map.bucket(id).map(|it| (it.settings.versioning, it.mode_changes)).unwrap_or_default()
        };
        let (versioning, changes) = mode();
        if versioning == Versioning::Suspended && !is_owner {
            Box::pin(self.refuse_if_null_is_old(permit, name)).await?;
        }
        // A write takes the mode that its replicas are in, and this has judged only the node's. Until
        // the second change of mode, no write can replace a version that is not current.
        let is_judged = move |now: ModeChanges| now == changes || now.first == now.last;
        Ok(Sender::only_while(move || is_owner || is_judged(mode().1)))
    }

    async fn refuse_if_null_is_old(&self, permit: &Permit, name: &str) -> S3Result<()> {
        let bucket = permit.bucket();
        let head = |version_id| {
            let address = Address { name, version_id };
            self.coordinator.registers.get_ignoring_tags(bucket, address, ByteRange::Nothing.into())
        };
        let current = match head(None).await {
            Err(Error::NoSuchKey) => VersionId::Null,
            Err(Error::DeleteMarker { version_id, .. }) => version_id,
            found => found.or_s3_error()?.info.version_id,
        };
        // The read may have brought a newer map.
        if current == VersionId::Null || self.versioning_now(bucket) != Versioning::Suspended {
            return Ok(());
        }
        match head(Some(VersionId::Null)).await.map(drop) {
            Err(Error::NoSuchVersion | Error::DeleteMarker { .. }) => return Ok(()),
            found => found.or_s3_error()?,
        }
        let purpose = "replace this object's old null version, as a write does while versioning is \
                       suspended; have an owner enable versioning, or delete that version";
        permit.require_to_own(&self.coordinator, null_version(name), "DeleteObject", purpose).await
    }

    /// By this node's map, which may be newer than the one that a request was admitted by.
    pub(super) fn versioning_now(&self, bucket: &Bucket) -> Versioning {
        let map = self.coordinator.registers.node().peek_map();
        map.bucket(bucket.id).map_or(bucket.settings.versioning, |now| now.settings.versioning)
    }
}

/// An object that a request reads: in its own bucket, or in that of a copy's source.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    permit: &'a Permit,
    pub bucket: &'a Bucket,
    pub address: Address<'a>,
}

impl<'a> Place<'a> {
    pub fn new(permit: &'a Permit, address: Address<'a>) -> Self {
        Self { permit, bucket: permit.bucket(), address }
    }

    pub fn of_source(permit: &'a Permit, address: Address<'a>) -> Self {
        Self { permit, bucket: permit.source(), address }
    }
}

fn null_version(name: &str) -> Address<'_> {
    Address { name, version_id: Some(VersionId::Null) }
}

/// What a request names by a key, and perhaps the id of a version.
pub fn address<'a>(name: &'a str, version_id: Option<&str>) -> S3Result<Address<'a>> {
    Ok(Address { name, version_id: version_id.map(str::parse).transpose().or_s3_error()? })
}

/// The id to give of a version that was read. A bucket that never had versioning gives none.
pub fn id_of_read(bucket: &Bucket, id: VersionId) -> Option<String> {
    (id != VersionId::Null || bucket.settings.versioning.has_versions()).then(|| id.to_string())
}

/// The id to give of an object that was written. S3 gives none of a null version.
pub fn id_of_written(id: VersionId) -> Option<String> {
    (id != VersionId::Null).then(|| id.to_string())
}

pub fn add_id(headers: &mut HeaderMap, id: Option<String>) {
    if let Some(id) = id {
        headers.insert(X_AMZ_VERSION_ID, text::header_value(id));
    }
}
