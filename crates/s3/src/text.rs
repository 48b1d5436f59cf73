//! The ways in which S3 writes bytes and times as text.

use std::borrow::Cow;
use std::fmt::Write;
use std::time::{Duration, SystemTime};

use cairn_store::Attributes;
use hex_simd::{AsOut, AsciiCase};
use hyper::HeaderMap;
use hyper::header::{AsHeaderName, HeaderValue};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use s3s::dto::{ETag, Timestamp};

const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const RESERVED_IN_PATH: &AsciiSet = &RESERVED.remove(b'/');

/// The id of an object's version where there is no versioning.
pub const NULL_VERSION: &str = "null";
/// The id and the name of the one account that all access keys belong to.
pub const ACCOUNT: &str = "cairn";
/// What every XML answer begins with.
pub const XML_DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;
/// The content type of every XML answer.
pub const XML_TYPE: HeaderValue = HeaderValue::from_static("application/xml");

/// Percent-encodes a name or a value of a query.
pub fn encode_component(text: &str) -> Cow<'_, str> {
    percent_encode(text.as_bytes(), RESERVED).into()
}

/// Percent-encodes all but the slashes.
pub fn encode_path(path: &[u8]) -> Cow<'_, str> {
    percent_encode(path, RESERVED_IN_PATH).into()
}

/// A SHA-256 digest in lower-case hexadecimal.
pub fn hex(digest: &[u8; 32]) -> [u8; 64] {
    let mut text = [0; 64];
    let _ = hex_simd::encode(digest, text.as_mut_slice().as_out(), AsciiCase::Lower);
    text
}

/// A request's number, as S3 writes it.
pub fn request_id(number: u64) -> String {
    hex_simd::encode_to_string(number.to_be_bytes(), AsciiCase::Upper)
}

/// Exactly `N` bytes from hexadecimal.
pub fn parse_hex<const N: usize>(text: &[u8]) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    let parsed =
        text.len() == 2 * N && hex_simd::decode(text, bytes.as_mut_slice().as_out()).is_ok();
    parsed.then_some(bytes)
}

/// A header's first value, if it is ASCII.
pub fn header(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

/// Text that we made ourselves, as a header's value.
pub fn header_value(text: String) -> HeaderValue {
    HeaderValue::try_from(text).expect("text that we make has no control characters")
}

/// The MD5 of the body; or that of the parts' digests, followed by their number.
pub fn etag(attributes: &Attributes) -> ETag {
    let mut text = hex_simd::encode_to_string(attributes.etag, AsciiCase::Lower);
    if attributes.parts > 0 {
        let _ = write!(text, "-{}", attributes.parts);
    }
    ETag::Strong(text)
}

/// The same as a header's value.
pub fn etag_header(attributes: &Attributes) -> HeaderValue {
    if attributes.parts > 0 {
        return header_value(["\"", etag(attributes).value(), "\""].concat());
    }
    let mut text = [b'"'; 34];
    let _ = hex_simd::encode(&attributes.etag, text[1..33].as_out(), AsciiCase::Lower);
    HeaderValue::from_bytes(&text).expect("digits and quotes")
}

/// A stored time, cut to the whole seconds that HTTP dates have, so that listings, heads and
/// conditions all agree.
pub fn whole_seconds(time_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(time_ms / 1000)
}

/// A date as HTTP writes it, or with a day of one digit, as older Java SDKs do.
pub fn date(text: &str) -> Option<SystemTime> {
    let parse = |text: &str| httpdate::parse_http_date(text).ok();
    parse(text).or_else(|| parse(&text.replacen(", ", ", 0", 1)))
}

/// A stored time for a header.
pub fn http_date(time_ms: u64) -> HeaderValue {
    header_value(httpdate::fmt_http_date(whole_seconds(time_ms)))
}

/// A stored time for an XML answer.
pub fn timestamp(time_ms: u64) -> Timestamp {
    whole_seconds(time_ms).into()
}

/// Whether a header may bear on what a request does, other than by being stored.
pub fn is_significant(header: &str) -> bool {
    is_extension(header)
        || header.starts_with("if-")
        || matches!(header, "content-md5" | "content-range" | "host" | "range")
}

/// Whether a header is one of S3's or ours.
pub fn is_extension(header: &str) -> bool {
    header.starts_with("x-amz-") || header.starts_with("x-cairn-")
}
