//! The operations that are built, and all that each understands.
//!
//! A request that names another subresource is for none of them. `s3s` passes over those that it
//! does not know: to it `DELETE /bucket/key?acl` deletes the object.

use cairn_map::Right;
use hyper::{HeaderMap, Method};
use s3s::header::X_AMZ_COPY_SOURCE;
use s3s::{S3Result, s3_error};

use super::permit::Need;
use super::query::Query;
use super::unbuilt::{Subresource, Unset};
use crate::object_lock::{BYPASS, ENABLE, LEGAL_HOLD, LIFT_HOLD, MODE, UNTIL};

/// What a request's path names.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Target {
    Service,
    Bucket,
    Object,
}

/// Where an operation's input comes from, beside the request's head.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Input {
    Nothing,
    /// A body that is stored.
    Payload,
    /// The object that `x-amz-copy-source` names.
    Source,
    /// A body of XML.
    Xml,
    /// A policy.
    Json,
    /// A body of XML, whose checksum headers are not its own but those of the object it makes.
    PartList,
    /// A browser's form, which brings its own signature.
    Form,
}

/// One of S3's operations.
#[derive(Debug)]
pub struct Operation {
    pub name: &'static str,
    method: &'static str,
    pub(super) target: Target,
    pub need: Need,
    pub input: Input,
    /// Whether the request brings an object's stored headers.
    pub stores_headers: bool,
    /// The query parameters that pick it out.
    selectors: Names,
    /// Whether it stands for S3's operations on all those settings of a bucket that Cairn lacks.
    pub is_for_settings: bool,
    /// The other parameters that it understands.
    pub(super) parameters: Names,
    /// The significant headers that it understands.
    pub(super) headers: Names,
}

type Names = &'static [&'static str];

const READER: Need = Need::Right(Right::Read);
const WRITER: Need = Need::Right(Right::Write);
const OWNER: Need = Need::Right(Right::Owner);

const fn on(target: Target, method: &'static str, name: &'static str, need: Need) -> Operation {
    let (input, stores_headers) = (Input::Nothing, false);
    Operation {
        name,
        method,
        target,
        need,
        input,
        stores_headers,
        selectors: &[],
        is_for_settings: false,
        parameters: &[],
        headers: &[],
    }
}

/// An operation on an object, or on the version of it that the request names.
const fn on_version(method: &'static str, name: &'static str, need: Need) -> Operation {
    Operation { parameters: &["versionId"], ..on(Target::Object, method, name, need) }
}

const READ: Operation = Operation {
    parameters: &[
        "partNumber",
        "response-cache-control",
        "response-content-disposition",
        "response-content-encoding",
        "response-content-language",
        "response-content-type",
        "response-expires",
        "versionId",
    ],
    headers: &[
        "if-match",
        "if-modified-since",
        "if-none-match",
        "if-unmodified-since",
        "x-cairn-read",
    ],
    ..on(Target::Object, "GET", "GetObject", READER)
};

/// PutObject, whose rules a form must obey too.
pub const PUT: Operation = Operation {
    input: Input::Payload,
    stores_headers: true,
    headers: &["if-match", "if-none-match", "x-amz-acl", "x-amz-tagging", LEGAL_HOLD, MODE, UNTIL],
    ..on(Target::Object, "PUT", "PutObject", WRITER)
};

const SETTING: Operation = Operation {
    is_for_settings: true,
    parameters: &["continuation-token", "id"],
    ..on(Target::Bucket, "GET", "GetBucketSetting", OWNER)
};

/// A request is for the first of these that it matches.
pub static OPERATIONS: &[Operation] = {
    use Target::{Bucket, Object, Service};
    &[
        Operation {
            selectors: &["tagging"],
            headers: &["x-cairn-read"],
            ..on_version("GET", "GetObjectTagging", READER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["tagging"],
            ..on_version("PUT", "PutObjectTagging", WRITER)
        },
        Operation {
            selectors: &["tagging"],
            ..on_version("DELETE", "DeleteObjectTagging", WRITER)
        },
        Operation {
            selectors: &["attributes"],
            headers: &[
                "x-amz-max-parts",
                "x-amz-object-attributes",
                "x-amz-part-number-marker",
                "x-cairn-read",
            ],
            ..on_version("GET", "GetObjectAttributes", READER)
        },
        Operation {
            selectors: &["uploadId"],
            parameters: &["max-parts", "part-number-marker"],
            ..on(Object, "GET", "ListParts", WRITER)
        },
        Operation { selectors: &["acl"], ..on_version("GET", "GetObjectAcl", READER) },
        Operation {
            input: Input::Xml,
            selectors: &["acl"],
            headers: &["x-amz-acl"],
            ..on_version("PUT", "PutObjectAcl", WRITER)
        },
        Operation {
            selectors: &["retention"],
            headers: &["x-cairn-read"],
            ..on_version("GET", "GetObjectRetention", READER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["retention"],
            headers: &[BYPASS],
            ..on_version("PUT", "PutObjectRetention", WRITER)
        },
        Operation {
            selectors: &["legal-hold"],
            headers: &["x-cairn-read"],
            ..on_version("GET", "GetObjectLegalHold", READER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["legal-hold"],
            ..on_version("PUT", "PutObjectLegalHold", WRITER)
        },
        READ,
        Operation { name: "HeadObject", method: "HEAD", ..READ },
        Operation {
            input: Input::Source,
            selectors: &["partNumber", "uploadId"],
            headers: &["x-amz-copy-source-range"],
            ..on(Object, "PUT", "UploadPartCopy", WRITER)
        },
        Operation {
            input: Input::Payload,
            selectors: &["partNumber", "uploadId"],
            ..on(Object, "PUT", "UploadPart", WRITER)
        },
        Operation {
            input: Input::Source,
            stores_headers: true,
            headers: &[
                "if-match",
                "if-none-match",
                "x-amz-acl",
                "x-amz-checksum-algorithm",
                "x-amz-metadata-directive",
                "x-amz-tagging",
                "x-amz-tagging-directive",
                LEGAL_HOLD,
                MODE,
                UNTIL,
            ],
            ..on(Object, "PUT", "CopyObject", WRITER)
        },
        PUT,
        Operation {
            selectors: &["uploadId"],
            ..on(Object, "DELETE", "AbortMultipartUpload", WRITER)
        },
        Operation {
            headers: &[
                "if-match",
                "x-amz-if-match-last-modified-time",
                "x-amz-if-match-size",
                BYPASS,
                LIFT_HOLD,
            ],
            ..on_version("DELETE", "DeleteObject", WRITER)
        },
        Operation {
            stores_headers: true,
            selectors: &["uploads"],
            headers: &[
                "x-amz-acl",
                "x-amz-checksum-algorithm",
                "x-amz-checksum-type",
                "x-amz-tagging",
                LEGAL_HOLD,
                MODE,
                UNTIL,
            ],
            ..on(Object, "POST", "CreateMultipartUpload", WRITER)
        },
        Operation {
            input: Input::PartList,
            selectors: &["uploadId"],
            headers: &["if-match", "if-none-match", "x-amz-mp-object-size"],
            ..on(Object, "POST", "CompleteMultipartUpload", WRITER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["delete"],
            headers: &[BYPASS],
            ..on(Bucket, "POST", "DeleteObjects", WRITER)
        },
        Operation { input: Input::Form, ..on(Bucket, "POST", "PostObject", WRITER) },
        Operation { selectors: &["cors"], ..on(Bucket, "GET", "GetBucketCors", OWNER) },
        Operation {
            input: Input::Xml,
            selectors: &["cors"],
            ..on(Bucket, "PUT", "PutBucketCors", OWNER)
        },
        Operation { selectors: &["cors"], ..on(Bucket, "DELETE", "DeleteBucketCors", OWNER) },
        Operation { selectors: &["tagging"], ..on(Bucket, "GET", "GetBucketTagging", OWNER) },
        Operation {
            input: Input::Xml,
            selectors: &["tagging"],
            ..on(Bucket, "PUT", "PutBucketTagging", OWNER)
        },
        Operation { selectors: &["tagging"], ..on(Bucket, "DELETE", "DeleteBucketTagging", OWNER) },
        Operation {
            selectors: &["lifecycle"],
            ..on(Bucket, "GET", "GetBucketLifecycleConfiguration", OWNER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["lifecycle"],
            ..on(Bucket, "PUT", "PutBucketLifecycleConfiguration", OWNER)
        },
        Operation {
            selectors: &["lifecycle"],
            ..on(Bucket, "DELETE", "DeleteBucketLifecycle", OWNER)
        },
        Operation { selectors: &["encryption"], ..on(Bucket, "GET", "GetBucketEncryption", OWNER) },
        Operation {
            input: Input::Xml,
            selectors: &["encryption"],
            ..on(Bucket, "PUT", "PutBucketEncryption", OWNER)
        },
        Operation {
            selectors: &["encryption"],
            ..on(Bucket, "DELETE", "DeleteBucketEncryption", OWNER)
        },
        Operation {
            selectors: &["notification"],
            ..on(Bucket, "GET", "GetBucketNotificationConfiguration", OWNER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["notification"],
            // No target is tried before there is an event for it.
            headers: &["x-amz-skip-destination-validation"],
            ..on(Bucket, "PUT", "PutBucketNotificationConfiguration", OWNER)
        },
        Operation {
            selectors: &["replication"],
            ..on(Bucket, "GET", "GetBucketReplication", OWNER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["replication"],
            // The operator has allowed it, by naming the bucket to the target.
            headers: &["x-amz-bucket-object-lock-token"],
            ..on(Bucket, "PUT", "PutBucketReplication", OWNER)
        },
        Operation {
            selectors: &["replication"],
            ..on(Bucket, "DELETE", "DeleteBucketReplication", OWNER)
        },
        Operation { selectors: &["policy"], ..on(Bucket, "GET", "GetBucketPolicy", OWNER) },
        Operation {
            input: Input::Json,
            selectors: &["policy"],
            ..on(Bucket, "PUT", "PutBucketPolicy", OWNER)
        },
        Operation { selectors: &["policy"], ..on(Bucket, "DELETE", "DeleteBucketPolicy", OWNER) },
        Operation {
            selectors: &["publicAccessBlock"],
            ..on(Bucket, "GET", "GetPublicAccessBlock", OWNER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["publicAccessBlock"],
            ..on(Bucket, "PUT", "PutPublicAccessBlock", OWNER)
        },
        Operation {
            selectors: &["publicAccessBlock"],
            ..on(Bucket, "DELETE", "DeletePublicAccessBlock", OWNER)
        },
        Operation {
            selectors: &["ownershipControls"],
            ..on(Bucket, "GET", "GetBucketOwnershipControls", OWNER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["ownershipControls"],
            ..on(Bucket, "PUT", "PutBucketOwnershipControls", OWNER)
        },
        Operation {
            selectors: &["ownershipControls"],
            ..on(Bucket, "DELETE", "DeleteBucketOwnershipControls", OWNER)
        },
        Operation {
            selectors: &["policyStatus"],
            ..on(Bucket, "GET", "GetBucketPolicyStatus", OWNER)
        },
        SETTING,
        Operation { name: "PutBucketSetting", method: "PUT", input: Input::Xml, ..SETTING },
        Operation { name: "DeleteBucketSetting", method: "DELETE", ..SETTING },
        Operation {
            selectors: &["versioning"],
            ..on(Bucket, "GET", "GetBucketVersioning", READER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["versioning"],
            ..on(Bucket, "PUT", "PutBucketVersioning", OWNER)
        },
        Operation {
            selectors: &["object-lock"],
            ..on(Bucket, "GET", "GetObjectLockConfiguration", READER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["object-lock"],
            ..on(Bucket, "PUT", "PutObjectLockConfiguration", OWNER)
        },
        Operation {
            selectors: &["versions"],
            parameters: &[
                "delimiter",
                "encoding-type",
                "key-marker",
                "max-keys",
                "prefix",
                "version-id-marker",
                "x-exact-key",
            ],
            headers: &["x-cairn-read"],
            ..on(Bucket, "GET", "ListObjectVersions", READER)
        },
        Operation { selectors: &["acl"], ..on(Bucket, "GET", "GetBucketAcl", OWNER) },
        Operation {
            input: Input::Xml,
            selectors: &["acl"],
            headers: &["x-amz-acl"],
            ..on(Bucket, "PUT", "PutBucketAcl", OWNER)
        },
        Operation { selectors: &["location"], ..on(Bucket, "GET", "GetBucketLocation", READER) },
        Operation {
            selectors: &["uploads"],
            parameters: &[
                "delimiter",
                "encoding-type",
                "key-marker",
                "max-uploads",
                "prefix",
                "upload-id-marker",
            ],
            headers: &["x-cairn-read"],
            ..on(Bucket, "GET", "ListMultipartUploads", WRITER)
        },
        Operation {
            selectors: &["list-type"],
            parameters: &[
                "continuation-token",
                "delimiter",
                "encoding-type",
                "fetch-owner",
                "max-keys",
                "prefix",
                "start-after",
            ],
            headers: &["x-cairn-read"],
            ..on(Bucket, "GET", "ListObjectsV2", READER)
        },
        Operation {
            parameters: &["delimiter", "encoding-type", "marker", "max-keys", "prefix"],
            headers: &["x-cairn-read"],
            ..on(Bucket, "GET", "ListObjects", READER)
        },
        on(Bucket, "HEAD", "HeadBucket", READER),
        Operation {
            input: Input::Xml,
            headers: &["x-amz-acl", "x-amz-object-ownership", "x-cairn-grouping-depth", ENABLE],
            ..on(Bucket, "PUT", "CreateBucket", Need::Creation)
        },
        on(Bucket, "DELETE", "DeleteBucket", OWNER),
        Operation {
            parameters: &["bucket-region", "continuation-token", "max-buckets", "prefix"],
            ..on(Service, "GET", "ListBuckets", Need::Key)
        },
    ]
};

impl Operation {
    /// The operation that a request is for, if it is built.
    pub fn find(
        method: &Method,
        target: Target,
        query: &Query,
        headers: &HeaderMap,
    ) -> Option<&'static Self> {
        let names = || query.iter().map(|(name, _)| name);
        let found = OPERATIONS.iter().find(|operation| {
            operation.target == target
                && operation.method == method
                && operation.selectors.iter().all(|name| query.get(name).is_some())
                && (operation.input != Input::Source || headers.contains_key(X_AMZ_COPY_SOURCE))
                && (!operation.is_for_settings || names().any(|name| operation.selects(name)))
        })?;
        names().all(|name| !found.is_ruled_out_by(name)).then_some(found)
    }

    /// SDKs name what they mean in `x-id`. If one leaves out a parameter that it was not given, an abort
    /// looks like a delete, and a copy like the put of nothing.
    pub(super) fn check_intent(&self, query: &Query) -> S3Result<()> {
        let meant = query.get("x-id").and_then(|id| OPERATIONS.iter().find(|it| it.name == id));
        // A presigned put or part becomes a copy by a header alone, which its SDK does not look at.
        let is_other = |it: &&Self| {
            it.name != self.name && !(self.is_copy() && it.selectors == self.selectors)
        };
        match meant.filter(|_| !self.is_read()).filter(is_other) {
            None => Ok(()),
            Some(Self { name, .. }) => Err(s3_error!(
                InvalidRequest,
                "this {name} lacks a parameter or a header, and would act as {}",
                self.name
            )),
        }
    }

    /// Whether `parameter` is one that picks it out.
    pub(super) fn selects(&self, parameter: &str) -> bool {
        // Only a default can be put.
        let is_taken = |(_, unset)| self.method != "PUT" || matches!(unset, Unset::Default(..));
        self.selectors.contains(&parameter)
            || (self.is_for_settings && Subresource::setting(parameter).is_some_and(is_taken))
    }

    /// Whether `parameter` picks out another operation. A link to an object may have any name that
    /// only buckets use, such as `?session=7`.
    fn is_ruled_out_by(&self, parameter: &str) -> bool {
        let is_link = self.target == Target::Object && self.is_read();
        // S3 leaves names that start so to clients, and the SDKs send one with every request.
        let is_ordinary = parameter.starts_with("x-") || self.parameters.contains(&parameter);
        !(is_ordinary || self.selects(parameter))
            && selected_on(parameter).any(|target| target == self.target || !is_link)
    }

    /// Whether it changes nothing.
    pub fn is_read(&self) -> bool {
        matches!(self.method, "GET" | "HEAD")
    }

    /// Whether the body of its answer is JSON.
    pub fn returns_json(&self) -> bool {
        self.name == "GetBucketPolicy"
    }

    /// Whether the body of its answer is an object's, rather than XML or nothing.
    pub fn returns_object(&self) -> bool {
        self.name == READ.name
    }

    /// Whether its answer has an object's stored headers.
    pub fn describes_object(&self) -> bool {
        matches!(self.name, "GetObject" | "HeadObject")
    }

    /// Whether it moves an object's bytes while its client has nothing to do.
    pub fn is_copy(&self) -> bool {
        self.input == Input::Source
    }
}

/// What the operations that `parameter` picks out are applied to, whether or not they are built.
pub fn selected_on(parameter: &str) -> impl Iterator<Item = Target> {
    [Target::Bucket, Target::Object].into_iter().filter(move |&target| {
        Subresource::named(target, parameter).is_some()
            || OPERATIONS.iter().any(|it| it.target == target && it.selectors.contains(&parameter))
    })
}
