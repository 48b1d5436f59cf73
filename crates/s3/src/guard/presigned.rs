//! The headers that the holder of a presigned URL may add to an upload.
//!
//! The standard ones are stored, and decide what a browser later does with the object. So they must
//! be signed, but for the harmless values that browsers and HTTP libraries send unasked.

use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderName};
use s3s::{S3Result, s3_error};

use super::Head;
use crate::metadata::STANDARD_HEADERS;
use crate::pages::is_inert;

/// Refuses a header that would be stored, though whoever signed the URL did not choose it.
pub fn check_unsigned_headers(head: &Head, is_signed: impl Fn(&str) -> bool) -> S3Result<()> {
    if !head.operation.is_some_and(|operation| operation.stores_headers) {
        return Ok(());
    }
    for name in STANDARD_HEADERS.iter().filter(|name| !is_signed(name.as_str())) {
        let mut values = head.parts.headers.get_all(name).iter();
        let Some(value) = values.next() else { continue };
        if values.next().is_some() || !value.to_str().is_ok_and(|text| is_harmless(name, text)) {
            return Err(s3_error!(
                AccessDenied,
                "the URL does not allow this {name}; sign that header, with Signature Version 4 \
                 (in the JavaScript SDK 3, give getSignedUrl the option \
                 signableHeaders: new Set(['{name}']))"
            ));
        }
    }
    Ok(())
}

fn is_harmless(name: &HeaderName, value: &str) -> bool {
    let value = value.to_ascii_lowercase();
    match *name {
        CONTENT_TYPE => value.is_empty() || is_inert(&value),
        CACHE_CONTROL => ["no-cache", "no-store", "max-age=0"].contains(&value.as_str()),
        _ => false,
    }
}
