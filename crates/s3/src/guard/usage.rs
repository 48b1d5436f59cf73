//! What a request does in a bucket, in the terms by which prefixes and policies judge it.

use hyper::HeaderMap;
use smallvec::{SmallVec, smallvec};

use super::operation::Operation;

/// A write with one of these headers also does what the action beside it does.
const IMPLIED: [(&str, &str); 4] = [
    ("x-amz-tagging", "PutObjectTagging"),
    ("x-amz-object-lock-mode", "PutObjectRetention"),
    ("x-amz-object-lock-retain-until-date", "PutObjectRetention"),
    ("x-amz-object-lock-legal-hold", "PutObjectLegalHold"),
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
    pub actions: SmallVec<[&'static str; 2]>,
}

impl Usage {
    /// That of another operation on the same object or version.
    pub fn beside(&self, operation: &'static str) -> Self {
        Self::named(operation, self.subject.clone(), self.actions.contains(&"GetObjectVersion"))
    }

    pub fn of(
        operation: &Operation,
        subject: Subject,
        has_version: bool,
        headers: &HeaderMap,
    ) -> Self {
        let mut usage = Self::named(operation.name, subject, has_version);
        let implied =
            IMPLIED.iter().filter(|it| operation.stores_headers && headers.contains_key(it.0));
        usage.actions.extend(implied.map(|it| it.1));
        usage
    }

    /// That of the operation with this name.
    pub fn named(operation: &'static str, subject: Subject, has_version: bool) -> Self {
        let action = match (operation, has_version) {
            // Each of its names is judged by itself.
            ("DeleteObjects", _) => return Self { subject, actions: SmallVec::new() },
            ("GetObjectAttributes", _) => {
                let mut usage = Self::named("GetObject", subject, has_version);
                usage.actions.push(if has_version {
                    "GetObjectVersionAttributes"
                } else {
                    operation
                });
                return usage;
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
            (other, _) => other,
        };
        Self { subject, actions: smallvec![action] }
    }
}
