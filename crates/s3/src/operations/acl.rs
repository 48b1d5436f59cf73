//! The two ACLs that a bucket can have, and its objects with it: `private` and `public-read`.

use cairn_cluster::{Address, ByteRange};
use cairn_map::{Public, Setting};
use hyper::HeaderMap;
use s3s::dto::*;
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};

use super::versioning::{Place, add_id, address, id_of_read};
use super::{Answer, Operations, owner, permit};
use crate::acl::{opens_object, unlike_bucket};

/// S3's name for anybody, with or without a key.
const EVERYBODY: &str = "http://acs.amazonaws.com/groups/global/AllUsers";

impl Operations {
    pub(super) async fn get_bucket_acl(
        &self,
        request: S3Request<GetBucketAclInput>,
    ) -> Answer<GetBucketAclOutput> {
        let terms = self.terms(permit(&request.extensions)).await?;
        // No ACL says "unlisted", and to call that private would hide it from whoever checks.
        let grants = grants(terms.public_read != Public::No);
        Ok(S3Response::new(GetBucketAclOutput { grants: Some(grants), owner: Some(owner()) }))
    }

    pub(super) async fn put_bucket_acl(
        &self,
        request: S3Request<PutBucketAclInput>,
    ) -> Answer<PutBucketAclOutput> {
        let permit = permit(&request.extensions);
        let public_read = match (&request.input.acl, &request.input.access_control_policy) {
            (Some(canned), None) => is_public(canned)?.into(),
            (None, Some(policy)) => {
                match (spells_public(policy)?, permit.bucket().settings.public_read) {
                    // Whoever writes back what they have read must not make it listable.
                    (true, Public::Unlisted) => Public::Unlisted,
                    (is_public, _) => is_public.into(),
                }
            }
            _ => return Err(not_one_acl()),
        };
        permit.terms().check_acl(public_read != Public::No)?;
        self.configure(permit, Setting::PublicRead(public_read)).await
    }

    pub(super) async fn get_object_acl(
        &self,
        request: S3Request<GetObjectAclInput>,
    ) -> Answer<GetObjectAclOutput> {
        // As in S3, to read an object is not to read its ACL.
        permit(&request.extensions).require_key()?;
        let address = address(&request.input.key, request.input.version_id.as_deref())?;
        let (is_public, headers) = self.find_object_acl(&request, address).await?;
        let (grants, owner) = (Some(grants(is_public)), Some(owner()));
        let output = GetObjectAclOutput { grants, owner, request_charged: None };
        Ok(S3Response::with_headers(output, headers))
    }

    /// Succeeds if the ACL is the one that holds, and changes nothing.
    pub(super) async fn put_object_acl(
        &self,
        request: S3Request<PutObjectAclInput>,
    ) -> Answer<PutObjectAclOutput> {
        let wanted = match (&request.input.acl, &request.input.access_control_policy) {
            (Some(canned), None) => opens_object(canned.as_str())?,
            (None, Some(policy)) => spells_public(policy)?,
            _ => return Err(not_one_acl()),
        };
        let address = address(&request.input.key, request.input.version_id.as_deref())?;
        let (is_public, headers) = self.find_object_acl(&request, address).await?;
        permit(&request.extensions).terms().check_acl(wanted)?;
        if wanted != is_public {
            return Err(unlike_bucket());
        }
        Ok(S3Response::with_headers(PutObjectAclOutput::default(), headers))
    }

    /// Whether an object's bucket is public, and the header that names the object's version. Fails
    /// if there is no such object.
    async fn find_object_acl<T: Sync>(
        &self,
        request: &S3Request<T>,
        address: Address<'_>,
    ) -> S3Result<(bool, HeaderMap)> {
        let place @ Place { bucket, .. } = Place::new(permit(&request.extensions), address);
        let found = self.open(place, ByteRange::Nothing, &request.headers).await?.info;
        let mut headers = HeaderMap::new();
        add_id(&mut headers, id_of_read(bucket, found.version_id));
        let terms = self.terms(permit(&request.extensions)).await?;
        Ok((terms.public_read != Public::No, headers))
    }
}

/// One of the two ACLs, written out.
fn grants(public_read: bool) -> Vec<Grant> {
    let grant = |permission, kind, Owner { id, display_name }, uri| Grant {
        permission: Some(Permission::from_static(permission)),
        grantee: Some(Grantee {
            type_: Type::from_static(kind),
            id,
            display_name,
            uri,
            email_address: None,
        }),
    };
    let mut grants = vec![grant(Permission::FULL_CONTROL, Type::CANONICAL_USER, owner(), None)];
    if public_read {
        grants.push(grant(Permission::READ, Type::GROUP, Owner::default(), Some(EVERYBODY.into())));
    }
    grants
}

fn not_one_acl() -> S3Error {
    s3_error!(InvalidRequest, "send either x-amz-acl or a body")
}

/// Whether a canned ACL lets anybody read.
pub fn is_public(acl: &BucketCannedACL) -> S3Result<bool> {
    match acl.as_str() {
        BucketCannedACL::PRIVATE => Ok(false),
        BucketCannedACL::PUBLIC_READ => Ok(true),
        _ => Err(other_acl()),
    }
}

/// The same for one that is written out, as s3cmd sends it.
fn spells_public(policy: &AccessControlPolicy) -> S3Result<bool> {
    let mut public_read = false;
    for Grant { grantee, permission } in policy.grants.iter().flatten() {
        match (grantee, permission.as_ref().map(Permission::as_str)) {
            (Some(to), Some(Permission::FULL_CONTROL)) if to.id == owner().id => {}
            (Some(to), Some(Permission::READ)) if to.uri.as_deref() == Some(EVERYBODY) => {
                public_read = true;
            }
            _ => return Err(other_acl()),
        }
    }
    Ok(public_read)
}

fn other_acl() -> S3Error {
    s3_error!(
        NotImplemented,
        "an ACL is private or public-read; keys are granted rights with `cairn admin`"
    )
}
