//! What a request does in a bucket, in the terms by which prefixes and policies judge it.

use std::collections::BTreeSet;

use cairn_cluster::Address;
use hyper::HeaderMap;
use smallvec::{SmallVec, smallvec};

use super::operation::{Input, OPERATIONS, Operation, Target};
use super::policy::Circumstances;
use crate::object_lock;

/// The action that lets a request pass a retention in governance mode.
pub const BYPASS_GOVERNANCE: &str = "BypassGovernanceRetention";
/// No bucket's policy keeps its owners from these, or nobody could mend it.
pub const ABOUT_THE_POLICY: [&str; 3] =
    ["GetBucketPolicy", "PutBucketPolicy", "DeleteBucketPolicy"];

/// A write with one of these headers also does what the action beside it does.
const IMPLIED: [(&str, &str); 4] = [
    ("x-amz-tagging", "PutObjectTagging"),
    ("x-amz-object-lock-mode", "PutObjectRetention"),
    ("x-amz-object-lock-retain-until-date", "PutObjectRetention"),
    ("x-amz-object-lock-legal-hold", "PutObjectLegalHold"),
];

/// So does CreateBucket, unless the header has the value that asks for nothing.
const IMPLIED_BY_CREATION: [(&str, &str, &str); 4] = [
    ("x-amz-acl", "private", "PutBucketAcl"),
    ("x-amz-object-ownership", "", "PutBucketOwnershipControls"),
    (object_lock::ENABLE, "false", "PutBucketObjectLockConfiguration"),
    (object_lock::ENABLE, "false", "PutBucketVersioning"),
];

#[derive(Clone)]
pub enum Subject {
    /// No name in it, or none that is known yet.
    Bucket,
    /// The names that begin so.
    Listing(String),
    Object(String),
}

#[derive(Clone)]
pub struct Usage {
    pub subject: Subject,
    /// As IAM calls them.
    pub actions: Actions,
    pub circumstances: Circumstances,
}

type Actions = SmallVec<[&'static str; 2]>;

impl Usage {
    /// That of a request which came in these `circumstances`, with these `headers`.
    pub fn of(
        operation: &Operation,
        subject: Subject,
        has_version: bool,
        headers: &HeaderMap,
        circumstances: &Circumstances,
    ) -> Self {
        let mut actions = actions_of(operation.name, has_version);
        let implied =
            IMPLIED.iter().filter(|it| operation.stores_headers && headers.contains_key(it.0));
        actions.extend(implied.map(|it| it.1));
        if operation.name == "CreateBucket" {
            let implied = IMPLIED_BY_CREATION.iter().filter(|(name, nothing, _)| {
                let mut values = headers.get_all(*name).iter();
                values.any(|it| !it.as_bytes().eq_ignore_ascii_case(nothing.as_bytes()))
            });
            actions.extend(implied.map(|it| it.2));
        }
        let continues_an_upload = operation.selects("uploadId") && !operation.is_read();
        Self { subject, actions, circumstances: circumstances.asking(headers, continues_an_upload) }
    }

    /// That of the operation with this name.
    pub fn named(
        operation: &'static str,
        subject: Subject,
        has_version: bool,
        circumstances: &Circumstances,
    ) -> Self {
        Self {
            subject,
            actions: actions_of(operation, has_version),
            circumstances: circumstances.clone(),
        }
    }

    /// That of another operation on the same object or version.
    pub fn beside(&self, operation: &'static str) -> Self {
        let has_version = self.actions.contains(&"GetObjectVersion");
        Self::named(operation, self.subject.clone(), has_version, &self.circumstances)
    }

    /// That of another operation in the same request, on what `address` names.
    pub fn at(&self, Address { name, version_id }: Address, operation: &'static str) -> Self {
        Self::named(
            operation,
            Subject::Object(name.into()),
            version_id.is_some(),
            &self.circumstances,
        )
    }

    /// The same, as if a get had named no version.
    pub fn of_current_version(&self) -> Self {
        let plain = |&action| if action == "GetObjectVersion" { "GetObject" } else { action };
        Self { actions: self.actions.iter().map(plain).collect(), ..self.clone() }
    }

    /// One with no action, which rights judge by its subject and policies let pass.
    pub fn unnamed(subject: Subject) -> Self {
        Self { subject, actions: Actions::new(), circumstances: Circumstances::default() }
    }
}

/// Every action that some request is judged as, and whether it is about an object.
pub fn all_actions() -> BTreeSet<(&'static str, bool)> {
    let of = |operation: &'static Operation| {
        let on_object = operation.target == Target::Object || operation.input == Input::Form;
        let both = [false, true]
            .into_iter()
            .flat_map(|has_version| actions_of(operation.name, has_version));
        both.map(move |action| (action, on_object))
    };
    OPERATIONS.iter().flat_map(of).chain([(BYPASS_GOVERNANCE, true)]).collect()
}

fn actions_of(operation: &'static str, has_version: bool) -> Actions {
    let action = match (operation, has_version) {
        // Each of its names is judged by itself.
        ("DeleteObjects", _) => return Actions::new(),
        ("GetObjectAttributes", false) => return smallvec!["GetObject", operation],
        ("GetObjectAttributes", true) => {
            return smallvec!["GetObjectVersion", "GetObjectVersionAttributes"];
        }
        ("GetObject" | "HeadObject", false) => "GetObject",
        ("GetObject" | "HeadObject", true) => "GetObjectVersion",
        ("DeleteObject", true) => "DeleteObjectVersion",
        ("GetObjectAcl", true) => "GetObjectVersionAcl",
        ("PutObjectAcl", true) => "PutObjectVersionAcl",
        ("GetObjectTagging", true) => "GetObjectVersionTagging",
        ("PutObjectTagging", true) => "PutObjectVersionTagging",
        ("DeleteObjectTagging", true) => "DeleteObjectVersionTagging",
        ("CopyObject" | "PostObject" | "UploadPart" | "UploadPartCopy", _) => "PutObject",
        ("CreateMultipartUpload" | "CompleteMultipartUpload", _) => "PutObject",
        ("ListObjects" | "ListObjectsV2" | "HeadBucket", _) => "ListBucket",
        ("ListObjectVersions", _) => "ListBucketVersions",
        ("ListMultipartUploads", _) => "ListBucketMultipartUploads",
        ("ListParts", _) => "ListMultipartUploadParts",
        ("ListBuckets", _) => "ListAllMyBuckets",
        ("GetObjectLockConfiguration", _) => "GetBucketObjectLockConfiguration",
        ("PutObjectLockConfiguration", _) => "PutBucketObjectLockConfiguration",
        ("GetBucketLifecycleConfiguration", _) => "GetLifecycleConfiguration",
        ("PutBucketLifecycleConfiguration" | "DeleteBucketLifecycle", _) => {
            "PutLifecycleConfiguration"
        }
        ("GetBucketNotificationConfiguration", _) => "GetBucketNotification",
        ("PutBucketNotificationConfiguration", _) => "PutBucketNotification",
        ("GetBucketReplication", _) => "GetReplicationConfiguration",
        ("PutBucketReplication" | "DeleteBucketReplication", _) => "PutReplicationConfiguration",
        ("GetBucketEncryption", _) => "GetEncryptionConfiguration",
        ("PutBucketEncryption" | "DeleteBucketEncryption", _) => "PutEncryptionConfiguration",
        ("GetPublicAccessBlock", _) => "GetBucketPublicAccessBlock",
        ("PutPublicAccessBlock" | "DeletePublicAccessBlock", _) => "PutBucketPublicAccessBlock",
        ("DeleteBucketOwnershipControls", _) => "PutBucketOwnershipControls",
        ("DeleteBucketCors", _) => "PutBucketCors",
        ("DeleteBucketTagging", _) => "PutBucketTagging",
        (other, _) => other,
    };
    smallvec![action]
}
