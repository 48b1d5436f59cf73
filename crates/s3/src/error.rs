//! The cluster's errors in S3's words.

use cairn_cluster::{Address, Error};
use hyper::header::{ALLOW, HeaderValue, LAST_MODIFIED};
use hyper::{HeaderMap, StatusCode};
use s3s::header::{X_AMZ_DELETE_MARKER, X_AMZ_VERSION_ID};
use s3s::{S3Error, S3ErrorCode, S3Result};

use crate::text;

/// An error whose code `s3s` does not list.
pub fn unlisted(status: StatusCode, code: &'static str, message: &'static str) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
}

/// S3 has no quotas. Clients do not retry this status.
pub fn quota_exceeded() -> S3Error {
    let message = "the bucket has reached its quota; delete objects or old versions, abort uploads, \
        or have an operator raise it with `cairn admin set-quota`";
    unlisted(StatusCode::FORBIDDEN, "QuotaExceeded", message)
}

/// Gives one of the coordinator's errors the code that makes clients do the right thing.
pub fn from_cluster(error: Error) -> S3Error {
    let (code, status) = match error {
        Error::NoSuchBucket => (S3ErrorCode::NoSuchBucket, None),
        Error::BucketExists => (S3ErrorCode::BucketAlreadyOwnedByYou, None),
        Error::BucketNotEmpty => (S3ErrorCode::BucketNotEmpty, None),
        Error::NoSuchKey | Error::ConditionFailed { exists: false } => {
            (S3ErrorCode::NoSuchKey, None)
        }
        Error::DeleteMarker { .. } => (S3ErrorCode::NoSuchKey, None),
        Error::NoSuchVersion => (S3ErrorCode::NoSuchVersion, None),
        Error::InvalidVersionId | Error::LostMarker | Error::BadName(_) => {
            (S3ErrorCode::InvalidArgument, None)
        }
        Error::Locked(_) => (S3ErrorCode::AccessDenied, None),
        Error::LockNeedsVersioning => (S3ErrorCode::InvalidBucketState, None),
        Error::NoBucketLock => (S3ErrorCode::InvalidRequest, None),
        Error::NoSuchUpload => (S3ErrorCode::NoSuchUpload, None),
        Error::InvalidPart(_) => (S3ErrorCode::InvalidPart, None),
        Error::InvalidPartOrder => (S3ErrorCode::InvalidPartOrder, None),
        Error::PartTooSmall(_) => (S3ErrorCode::EntityTooSmall, None),
        Error::WrongLength => (S3ErrorCode::IncompleteBody, None),
        Error::ConditionFailed { exists: true } => (S3ErrorCode::PreconditionFailed, None),
        Error::Conflict => (S3ErrorCode::ConditionalRequestConflict, None),
        Error::KeyTooLong => (S3ErrorCode::KeyTooLongError, None),
        Error::TooLarge => (S3ErrorCode::EntityTooLarge, None),
        Error::Overloaded => (S3ErrorCode::SlowDown, None),
        Error::Unavailable | Error::WrongClocks => (S3ErrorCode::ServiceUnavailable, None),
        Error::Damaged => (S3ErrorCode::InternalError, None),
        Error::NeedsLevel(_) => (S3ErrorCode::NotImplemented, None),
        // Amazon's S3 has no words for these two.
        Error::Full => (
            S3ErrorCode::Custom("InsufficientStorage".into()),
            Some(StatusCode::INSUFFICIENT_STORAGE),
        ),
        Error::PossiblyStale => {
            (S3ErrorCode::Custom("PossiblyStale".into()), Some(StatusCode::SERVICE_UNAVAILABLE))
        }
    };
    let mut answer = S3Error::with_message(code, error.to_string());
    if let Some(status) = status {
        answer.set_status_code(status);
    }
    if let Error::DeleteMarker { version_id, .. } = error {
        answer.set_headers(HeaderMap::from_iter([
            (X_AMZ_DELETE_MARKER, HeaderValue::from_static("true")),
            (X_AMZ_VERSION_ID, text::header_value(version_id.to_string())),
        ]));
    }
    answer
}

/// The same, for a request that may have named a version. A marker that is named is not missing.
pub fn at_address(error: Error, address: Address<'_>) -> S3Error {
    let mut answer = from_cluster(error);
    if let (Error::DeleteMarker { modified_ms, .. }, Some(_)) = (error, address.version_id) {
        let mut headers = answer.headers().cloned().unwrap_or_default();
        headers.insert(ALLOW, HeaderValue::from_static("DELETE"));
        headers.insert(LAST_MODIFIED, text::http_date(modified_ms));
        answer.set_headers(headers);
        answer.set_code(S3ErrorCode::MethodNotAllowed);
    }
    answer
}

/// [`from_cluster`] for results.
pub trait OrS3Error<T> {
    /// Translates the error, if there is one.
    fn or_s3_error(self) -> S3Result<T>;
}

impl<T> OrS3Error<T> for Result<T, Error> {
    fn or_s3_error(self) -> S3Result<T> {
        self.map_err(from_cluster)
    }
}
