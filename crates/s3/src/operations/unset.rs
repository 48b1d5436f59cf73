//! The settings of a bucket that S3 has and Cairn lacks. They read as never made, and a request
//! that would leave them so succeeds.

use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use quick_xml::Reader;
use quick_xml::events::Event;
use s3s::{Body, HttpResponse, S3Result};

use crate::error::unlisted;
use crate::guard::{Subresource, Unset};
use crate::xml_answer::xml_answer;

/// Answers a get, a put or a delete of one. `xml` is the request's body.
pub fn answer(request: &Parts, xml: &[u8]) -> S3Result<HttpResponse> {
    let query = || form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes());
    let (setting, unset) = query()
        .find_map(|(name, _)| Subresource::setting(&name))
        .expect("the guard has found a setting");
    let missing = |code| unlisted(StatusCode::NOT_FOUND, code, "the bucket has no such setting");
    let mut done = HttpResponse::new(Body::empty());
    match (&request.method, unset) {
        (&Method::DELETE, _) => *done.status_mut() = StatusCode::NO_CONTENT,
        (&Method::PUT, Unset::Default(root, content)) if is_document(xml, root, content) => {}
        (&Method::PUT, _) => return Err(setting.refusal(&request.method)),
        (_, Unset::Missing(code)) => return Err(missing(code)),
        (_, Unset::List(_)) if query().any(|(name, _)| name == "id") => {
            return Err(missing("NoSuchConfiguration"));
        }
        (_, Unset::List(root)) => done = xml_answer(root, |xml| xml.content("IsTruncated", &false)),
        (_, Unset::Default(root, content)) => {
            done = xml_answer(root, |xml| {
                content.map_or(Ok(()), |(name, text)| xml.content(name, text))
            });
        }
    }
    Ok(done)
}

/// Whether `xml` has this root, this element with its text, and nothing else.
fn is_document(xml: &[u8], root: &str, content: Option<(&str, &str)>) -> bool {
    let content = content.into_iter().flat_map(|(name, text)| [name, text]);
    let mut expected = [root].into_iter().chain(content).map(str::as_bytes);
    let mut reader = Reader::from_reader(xml);
    loop {
        let is_expected = match reader.read_event() {
            Ok(Event::Start(tag) | Event::Empty(tag)) => expected.next() == Some(tag.name().0),
            Ok(Event::Text(text)) => {
                text.trim_ascii().is_empty() || expected.next() == Some(text.trim_ascii())
            }
            Ok(Event::Decl(_) | Event::Comment(_) | Event::End(_)) => true,
            Ok(Event::Eof) => return expected.next().is_none(),
            _ => false,
        };
        if !is_expected {
            return false;
        }
    }
}
