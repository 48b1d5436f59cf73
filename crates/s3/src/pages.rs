//! Objects that a browser would run.

use hyper::HeaderMap;
use hyper::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, HeaderValue};

const INERT_TEXTS: [&str; 8] =
    ["calendar", "csv", "markdown", "plain", "rtf", "tab-separated-values", "vcard", "vtt"];

/// For the answer to a get by path. All buckets share that origin, so a page of one must run no script
/// there. Other types are left alone, as browsers show no PDF in a sandbox.
pub fn confine(answer: &mut HeaderMap) {
    let is_harmless =
        |it: &HeaderValue| it.to_str().is_ok_and(|it| is_inert(&it.to_ascii_lowercase()));
    if !answer.get_all(CONTENT_TYPE).iter().all(is_harmless) {
        answer.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static("sandbox"));
    }
}

/// Whether no browser runs content of this lower-case type as a page or a script, or guesses its type.
pub fn is_inert(content_type: &str) -> bool {
    let essence = content_type.split(';').next().unwrap_or_default().trim();
    let Some((kind, subtype)) = essence.split_once('/') else { return false };
    let is_token = |byte: u8| byte.is_ascii_alphanumeric() || b"+-._*".contains(&byte);
    let is_active = ["", "xml", "unknown", "wasm"].contains(&subtype)
        || ["+xml", "javascript", "ecmascript"].iter().any(|end| subtype.ends_with(end));
    let is_known = match kind {
        "text" => INERT_TEXTS.contains(&subtype),
        _ => ["application", "audio", "binary", "font", "image", "video"].contains(&kind),
    };
    // Of a list, a browser takes the last.
    is_known && !is_active && subtype.bytes().all(is_token) && !content_type.contains(',')
}
