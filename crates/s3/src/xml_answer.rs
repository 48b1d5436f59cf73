//! Answers in XML that `s3s` does not write.

use hyper::header::CONTENT_TYPE;
use s3s::HttpResponse;
use s3s::xml::{SerResult, Serializer};

use crate::text;

const XML_NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";

/// An answer of one element, which `write` fills.
pub fn xml_answer(
    name: &str,
    write: impl FnOnce(&mut Serializer<&mut Vec<u8>>) -> SerResult,
) -> HttpResponse {
    xml_answer_in(XML_NAMESPACE, name, write)
}

/// The same, for another service than S3.
pub fn xml_answer_in(
    namespace: &str,
    name: &str,
    write: impl FnOnce(&mut Serializer<&mut Vec<u8>>) -> SerResult,
) -> HttpResponse {
    let mut bytes = Vec::new();
    let mut xml = Serializer::new(&mut bytes);
    let written = xml.decl().and_then(|()| xml.element_with_ns(name, namespace, write));
    written.expect("XML can be written into memory");
    let mut response = HttpResponse::new(bytes.into());
    response.headers_mut().insert(CONTENT_TYPE, text::XML_TYPE);
    response
}

/// The key that a request named, for its answer to repeat. One that XML 1.0 cannot carry is left out,
/// as a strict client would take the whole answer for a failure.
pub fn echoed(key: String) -> Option<String> {
    let is_xml = |it| matches!(it, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..);
    key.chars().all(is_xml).then_some(key)
}
