//! The operations that are built, and all that each understands.
//!
//! This is a list of what is allowed, because clients gain features faster than we do. `s3s`
//! passes over what it does not know: to it `DELETE /bucket/key?acl` deletes the object, and
//! `PUT /bucket/key?renameObject` empties it.

use cairn_map::Right;
use hyper::header::CONTENT_ENCODING;
use hyper::{HeaderMap, Method};
use s3s::header::{X_AMZ_CONTENT_SHA256, X_AMZ_COPY_SOURCE};
use s3s::{S3Result, s3_error};

use super::permit::Need;
use super::query::Query;
use crate::checksum::Algorithm;
use crate::metadata::{USER_PREFIX, is_aws_chunked};
use crate::payload::undecodable_chunks;
use crate::text;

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
    target: Target,
    pub need: Need,
    pub input: Input,
    /// Whether the request brings an object's stored headers.
    pub stores_headers: bool,
    /// The query parameters that pick it out.
    selectors: Names,
    /// The other parameters that it understands.
    parameters: Names,
    /// The significant headers that it understands.
    headers: Names,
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
        parameters: &[],
        headers: &[],
    }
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
    headers: &["if-match", "if-none-match", "x-amz-tagging"],
    ..on(Target::Object, "PUT", "PutObject", WRITER)
};

/// Headers that both kinds of copy understand.
const SOURCE_HEADERS: Names = &[
    "x-amz-copy-source",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-unmodified-since",
    "x-cairn-read",
];

/// A request is for the first of these that it matches.
pub static OPERATIONS: [Operation; 35] = {
    use Target::{Bucket, Object, Service};
    [
        Operation {
            selectors: &["tagging"],
            headers: &["x-cairn-read"],
            ..on(Object, "GET", "GetObjectTagging", READER)
        },
        Operation {
            input: Input::Xml,
            selectors: &["tagging"],
            ..on(Object, "PUT", "PutObjectTagging", WRITER)
        },
        Operation {
            selectors: &["tagging"],
            ..on(Object, "DELETE", "DeleteObjectTagging", WRITER)
        },
        Operation {
            selectors: &["attributes"],
            headers: &[
                "x-amz-max-parts",
                "x-amz-object-attributes",
                "x-amz-part-number-marker",
                "x-cairn-read",
            ],
            ..on(Object, "GET", "GetObjectAttributes", READER)
        },
        Operation {
            selectors: &["uploadId"],
            parameters: &["max-parts", "part-number-marker"],
            ..on(Object, "GET", "ListParts", WRITER)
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
            // No object has annotations, so whatever is asked for them holds.
            headers: &[
                "if-match",
                "if-none-match",
                "x-amz-checksum-algorithm",
                "x-amz-metadata-directive",
                "x-amz-object-annotation-directive",
                "x-amz-tagging",
                "x-amz-tagging-directive",
            ],
            ..on(Object, "PUT", "CopyObject", WRITER)
        },
        PUT,
        Operation {
            selectors: &["uploadId"],
            ..on(Object, "DELETE", "AbortMultipartUpload", WRITER)
        },
        Operation {
            headers: &["if-match", "x-amz-if-match-last-modified-time", "x-amz-if-match-size"],
            ..on(Object, "DELETE", "DeleteObject", WRITER)
        },
        Operation {
            stores_headers: true,
            selectors: &["uploads"],
            headers: &["x-amz-checksum-algorithm", "x-amz-checksum-type", "x-amz-tagging"],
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
            selectors: &["versioning"],
            ..on(Bucket, "GET", "GetBucketVersioning", READER)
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
            headers: &["x-amz-acl", "x-cairn-grouping-depth"],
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
        OPERATIONS.iter().find(|operation| {
            operation.target == target
                && operation.method == method
                && operation.selectors.iter().all(|name| query.get(name).is_some())
                && (operation.input != Input::Source || headers.contains_key(X_AMZ_COPY_SOURCE))
        })
    }

    /// Whether the body of its answer is an object's, rather than XML or nothing.
    pub fn returns_object(&self) -> bool {
        self.name == READ.name
    }

    /// Whether it moves an object's bytes while its client has nothing to do.
    pub fn is_copy(&self) -> bool {
        self.input == Input::Source
    }

    /// Refuses a request that asks for anything which this operation would not do.
    pub fn check(&self, query: &Query, headers: &HeaderMap) -> S3Result<()> {
        let parameter = query.iter().find(|(name, value)| !self.knows_parameter(name, value));
        let header = || {
            let mut all = headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
            all.find(|(name, value)| !self.knows_header(name, value))
        };
        let unknown = match parameter {
            Some((name, _)) => format!("parameter {}", name.escape_default()),
            None => match header() {
                Some((name, _)) => format!("header {name}"),
                None => return self.check_values(headers),
            },
        };
        let name = self.name;
        Err(s3_error!(
            NotImplemented,
            "the {unknown} is not implemented for {name}; nothing was done"
        ))
    }

    /// Refuses a header of which an operation would read only a part, or nothing.
    fn check_values(&self, headers: &HeaderMap) -> S3Result<()> {
        for name in headers.keys().filter(|name| has_one_value(name.as_str())) {
            let mut values = headers.get_all(name).iter();
            let text = values.next().and_then(|value| value.to_str().ok());
            if values.next().is_some() || !text.is_some_and(|it| is_readable(name.as_str(), it)) {
                return Err(s3_error!(InvalidArgument, "send {name} once, and well formed"));
            }
        }
        let is_decoded = text::header(headers, X_AMZ_CONTENT_SHA256)
            .is_some_and(|hash| hash.starts_with("STREAMING-"));
        let encodings = headers.get_all(CONTENT_ENCODING).iter();
        let mut encodings = encodings.flat_map(|list| list.as_bytes().split(|&byte| byte == b','));
        if self.input == Input::Payload && !is_decoded && encodings.any(is_aws_chunked) {
            return Err(undecodable_chunks());
        }
        Ok(())
    }

    fn knows_parameter(&self, name: &str, value: &str) -> bool {
        match name {
            "versionId" => value == text::NULL_VERSION && self.target == Target::Object,
            "list-type" if value != "2" => false,
            // S3 leaves names that start so to clients, for their logs.
            _ if name.starts_with("x-") => true,
            _ => self.selectors.contains(&name) || self.parameters.contains(&name),
        }
    }

    fn knows_header(&self, name: &str, value: &[u8]) -> bool {
        if name == "range" {
            // Its sender would expect only those bytes to be written.
            return !matches!(self.input, Input::Payload | Input::Source);
        } else if !(is_extension(name) || name.starts_with("if-") || name == "content-range") {
            return true;
        }
        let has_body = matches!(self.input, Input::Payload | Input::Xml | Input::PartList);
        let is_algorithm = || Algorithm::named(&String::from_utf8_lossy(value)).is_ok();
        match name {
            "x-amz-date" | "x-amz-content-sha256" => true,
            // These only describe the client, and what it would like in an answer.
            "x-amz-user-agent" | "x-amz-api-version" | "x-amz-te" | "x-amz-checksum-mode" => true,
            "if-range" => matches!(self.method, "GET" | "HEAD"),
            // These values ask for what always holds.
            "x-amz-acl" if self.target == Target::Object => {
                matches!(value, b"private" | b"bucket-owner-full-control")
            }
            "x-amz-storage-class" => value == b"STANDARD",
            "x-amz-metadata-directive" if self.name == "CreateMultipartUpload" => {
                value == b"REPLACE"
            }
            "x-amz-object-ownership" => value == b"BucketOwnerEnforced",
            "x-amz-bucket-object-lock-enabled" => value.eq_ignore_ascii_case(b"false"),
            "x-amz-sdk-checksum-algorithm" => is_algorithm(),
            "x-amz-checksum-algorithm" if has_body => is_algorithm(),
            "x-amz-checksum-type" if self.input == Input::PartList => {
                matches!(value, b"FULL_OBJECT" | b"COMPOSITE")
            }
            "x-amz-checksum-type" if self.input == Input::Payload => value == b"FULL_OBJECT",
            "x-amz-decoded-content-length" | "x-amz-trailer" => has_body,
            _ if name.starts_with(USER_PREFIX) => self.stores_headers,
            _ => {
                self.headers.contains(&name)
                    || (self.input == Input::Source && SOURCE_HEADERS.contains(&name))
                    || (has_body && Algorithm::carried_by(name).is_some())
            }
        }
    }
}

/// Whether a header bears on what a request does, and is read as a single text.
fn has_one_value(header: &str) -> bool {
    let is_free = header.starts_with(USER_PREFIX)
        || ["x-amz-object-attributes", "x-amz-tagging", "x-amz-user-agent"].contains(&header);
    (is_extension(header) && !is_free)
        || header.starts_with("if-")
        || ["content-md5", "host"].contains(&header)
}

/// `s3s` takes an empty header for none, and reads only the leading digits of a number.
fn is_readable(header: &str, value: &str) -> bool {
    match header {
        // HTTP has a server ignore a bad one, which only costs its sender a download.
        "if-modified-since" => true,
        "x-amz-mp-object-size" => value.parse::<i64>().is_ok(),
        _ if header.ends_with("modified-since") => text::date(value).is_some(),
        _ => !(is_extension(header) && value.is_empty()),
    }
}

/// Whether a header is one of S3's or ours. Those change what a request does, so they must be signed.
pub fn is_extension(header: &str) -> bool {
    header.starts_with("x-amz-") || header.starts_with("x-cairn-")
}
