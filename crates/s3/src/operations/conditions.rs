//! The conditions on a read, or on the source of a copy (RFC 9110, section 13).

use std::time::UNIX_EPOCH;

use cairn_cluster::may_share_date;
use cairn_store::Attributes;
use hyper::header::{self, HeaderName};
use hyper::{HeaderMap, StatusCode};
use s3s::header::{
    X_AMZ_COPY_SOURCE_IF_MATCH, X_AMZ_COPY_SOURCE_IF_MODIFIED_SINCE,
    X_AMZ_COPY_SOURCE_IF_NONE_MATCH, X_AMZ_COPY_SOURCE_IF_UNMODIFIED_SINCE,
};
use s3s::{S3Error, S3Result};

use crate::error::unlisted;
use crate::text;

/// The names of the four headers.
pub struct Conditions {
    matches: HeaderName,
    unmodified_since: HeaderName,
    none_matches: HeaderName,
    modified_since: HeaderName,
    /// Whether an object counts as modified where its date cannot tell, or `None` for an error.
    is_modified_in_doubt: Option<bool>,
}

/// For a get or a head. To send an object needlessly does no harm.
pub static ON_READ: Conditions = Conditions {
    matches: header::IF_MATCH,
    unmodified_since: header::IF_UNMODIFIED_SINCE,
    none_matches: header::IF_NONE_MATCH,
    modified_since: header::IF_MODIFIED_SINCE,
    is_modified_in_doubt: Some(true),
};

/// For the source of a copy.
pub static ON_SOURCE: Conditions = Conditions {
    matches: X_AMZ_COPY_SOURCE_IF_MATCH,
    unmodified_since: X_AMZ_COPY_SOURCE_IF_UNMODIFIED_SINCE,
    none_matches: X_AMZ_COPY_SOURCE_IF_NONE_MATCH,
    modified_since: X_AMZ_COPY_SOURCE_IF_MODIFIED_SINCE,
    is_modified_in_doubt: None,
};

/// What the conditions say of an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Met,
    NotModified,
    Failed,
}

impl Conditions {
    /// Where a request has both an ETag and a date, the ETag decides.
    pub fn judge(&self, headers: &HeaderMap, object: &Attributes) -> S3Result<Verdict> {
        let is_modified = |name, in_doubt: Option<bool>| {
            let since = text::header(headers, name).and_then(text::date)?;
            let since_s = since.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_secs());
            // So common a doubt is heeded only where that gives no error.
            let if_shared = in_doubt.filter(|_| may_share_date(object, since_s));
            Some(
                if_shared
                    .or(object.is_modified_since(since_s))
                    .or(in_doubt)
                    .ok_or_else(ambiguous_date),
            )
        };
        let is_expected = match text::header(headers, &self.matches) {
            Some(tags) => lists(tags, object, |tag| tag),
            None => is_modified(&self.unmodified_since, None).transpose()? != Some(true),
        };
        if !is_expected {
            return Ok(Verdict::Failed);
        }
        let is_known = match text::header(headers, &self.none_matches) {
            Some(tags) => lists(tags, object, |tag| tag.trim_start_matches("W/")),
            None => {
                is_modified(&self.modified_since, self.is_modified_in_doubt).transpose()?
                    == Some(false)
            }
        };
        Ok(if is_known { Verdict::NotModified } else { Verdict::Met })
    }
}

/// For a condition on a date that an earlier object of the same name may have had.
pub fn ambiguous_date() -> S3Error {
    let message = "an earlier object of this name may have had that date, as clocks were wrong; \
                   send the ETag in place of the date, as in If-Match or If-None-Match";
    unlisted(StatusCode::CONFLICT, "AmbiguousDate", message)
}

/// Whether `If-Range` lets the range stand: a client that resumes a download must not be handed
/// the rest of another object. Only its ETag shows that, since two writes can share a date.
pub fn range_stands(headers: &HeaderMap, object: &Attributes) -> bool {
    text::header(headers, header::IF_RANGE)
        .is_none_or(|tag| tag.trim_matches('"') == text::etag(object).value())
}

/// Whether a list of ETags has the object's, or `*`.
pub fn lists(tags: &str, object: &Attributes, normalize: impl Fn(&str) -> &str) -> bool {
    let etag = text::etag(object);
    let mut tags = tags.split(',').map(|tag| normalize(tag.trim()));
    tags.any(|tag| tag == "*" || tag.trim_matches('"') == etag.value())
}
