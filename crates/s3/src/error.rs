//! The cluster's errors in S3's words.

use cairn_cluster::Error;
use hyper::StatusCode;
use s3s::{S3Error, S3ErrorCode, S3Result};

/// An error whose code `s3s` does not list.
pub fn unlisted(status: StatusCode, code: &'static str, message: &'static str) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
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
        Error::InvalidVersionId | Error::UnversionableKey => (S3ErrorCode::InvalidArgument, None),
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
        Error::Unavailable => (S3ErrorCode::ServiceUnavailable, None),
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
