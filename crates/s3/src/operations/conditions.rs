//! The conditions on a read, or on the source of a copy (RFC 9110, section 13).

use cairn_store::Attributes;
use hyper::HeaderMap;
use hyper::header::{self, HeaderName};
use s3s::header::{
    X_AMZ_COPY_SOURCE_IF_MATCH, X_AMZ_COPY_SOURCE_IF_MODIFIED_SINCE,
    X_AMZ_COPY_SOURCE_IF_NONE_MATCH, X_AMZ_COPY_SOURCE_IF_UNMODIFIED_SINCE,
};

use crate::text;

/// The names of the four headers.
pub struct Conditions {
    matches: HeaderName,
    unmodified_since: HeaderName,
    none_matches: HeaderName,
    modified_since: HeaderName,
}

/// For a get or a head.
pub static ON_READ: Conditions = Conditions {
    matches: header::IF_MATCH,
    unmodified_since: header::IF_UNMODIFIED_SINCE,
    none_matches: header::IF_NONE_MATCH,
    modified_since: header::IF_MODIFIED_SINCE,
};

/// For the source of a copy.
pub static ON_SOURCE: Conditions = Conditions {
    matches: X_AMZ_COPY_SOURCE_IF_MATCH,
    unmodified_since: X_AMZ_COPY_SOURCE_IF_UNMODIFIED_SINCE,
    none_matches: X_AMZ_COPY_SOURCE_IF_NONE_MATCH,
    modified_since: X_AMZ_COPY_SOURCE_IF_MODIFIED_SINCE,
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
    pub fn judge(&self, headers: &HeaderMap, object: &Attributes) -> Verdict {
        let modified = text::whole_seconds(object.modified_ms);
        let date = |name| text::header(headers, name).and_then(text::date);
        let is_expected = match text::header(headers, &self.matches) {
            Some(tags) => lists(tags, object, |tag| tag),
            None => date(&self.unmodified_since).is_none_or(|since| modified <= since),
        };
        let is_known = match text::header(headers, &self.none_matches) {
            Some(tags) => lists(tags, object, |tag| tag.trim_start_matches("W/")),
            None => date(&self.modified_since).is_some_and(|since| modified <= since),
        };
        match (is_expected, is_known) {
            (false, _) => Verdict::Failed,
            (true, true) => Verdict::NotModified,
            (true, false) => Verdict::Met,
        }
    }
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
