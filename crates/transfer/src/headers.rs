//! Reading the headers of an answer.

use hyper::HeaderMap;

/// The id of a version that was written without versioning. A later write can replace it.
pub const NULL: &str = "null";

/// Empty if there is no such header.
pub fn text<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

pub fn version_id(answer: &HeaderMap) -> String {
    Some(text(answer, "x-amz-version-id")).filter(|id| !id.is_empty()).unwrap_or(NULL).into()
}
