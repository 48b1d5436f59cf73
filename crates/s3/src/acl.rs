//! The canned ACLs of objects. An object has none of its own, and is as public as its bucket.

use s3s::{S3Error, S3Result, s3_error};

/// Whether a canned ACL lets anybody read an object. Its owner is also its bucket's.
pub fn opens_object(canned: &str) -> S3Result<bool> {
    match canned {
        "private" | "bucket-owner-read" | "bucket-owner-full-control" => Ok(false),
        "public-read" => Ok(true),
        _ => Err(unlike_bucket()),
    }
}

/// The answer to an ACL that would set an object apart from its bucket.
pub fn unlike_bucket() -> S3Error {
    s3_error!(
        NotImplemented,
        "an object's ACL must be that of its bucket, private or public-read; leave the ACL out, or \
         change the bucket's with PutBucketAcl; nothing was done"
    )
}
