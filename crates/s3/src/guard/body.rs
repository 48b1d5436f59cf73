//! Taking in the body of a request that has been admitted.

use std::sync::Arc;

use cairn_port::{Charge, Connection};
use hyper::HeaderMap;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONTENT_LENGTH, HeaderValue, TRANSFER_ENCODING};
use s3s::header::X_AMZ_DECODED_CONTENT_LENGTH;
use s3s::{Body, S3Error, S3Result, s3_error};

use super::operation::Input;
use super::{Guard, xml};
use crate::payload::{Payload, Verifier};
use crate::signing::Chain;

/// Room for 10,000 parts with their checksums, or for 1,000 of the longest keys.
const MAX_XML_BYTES: u64 = 4 << 20;

/// A put needs its length before it begins. A body up to this long is read whole to find that out.
pub const MAX_SHORT_BYTES: u64 = 16 << 20;

/// From a proxy that has joined a body's chunks: the `Content-Length` is its own, not the client's.
/// Anybody may send it, as it only makes the rules stricter.
const FORWARDED_TRANSFER_ENCODING: &str = "x-forwarded-transfer-encoding";

impl Guard {
    /// The body for `s3s`, which is verified XML or nothing; and the payload for the operation.
    pub(super) async fn read_body(
        &self,
        input: Input,
        headers: &mut HeaderMap,
        body: Incoming,
        chain: Option<Chain>,
        connection: &Arc<Connection>,
    ) -> S3Result<(Body, Option<Payload>)> {
        let stall_timeout = connection.stall_timeout();
        // `hyper` undoes only the chunks, so any other coding would be taken for the body itself.
        let is_chunks = |coding: &HeaderValue| coding.as_bytes().eq_ignore_ascii_case(b"chunked");
        if !headers.get_all(TRANSFER_ENCODING).iter().all(is_chunks) {
            return Err(s3_error!(NotImplemented, "Transfer-Encoding can only be chunked"));
        }
        match input {
            Input::Nothing | Input::Source if body.size_hint().lower() > 0 => {
                Err(s3_error!(UnexpectedContent, "this operation takes no body"))
            }
            Input::Nothing | Input::Source => Ok((Body::empty(), None)),
            Input::Form => Err(s3_error!(InvalidArgument, "a form is signed in its fields")),
            Input::Payload if is_undeclared(&body, headers) => {
                let (most, memory) = (Verifier::new(MAX_SHORT_BYTES), Charge::new(connection));
                let whole = Payload::of_request(body, most, memory, stall_timeout);
                let whole = Box::pin(whole.collect_undeclared(needs_length)).await?;
                let verifier = Verifier::for_request(headers, Some(whole.len() as u64), chain)?;
                let (mut verifier, memory) =
                    (verifier.with_checksum(headers)?, Charge::new(connection));
                // A client that tries again sends only what is left of its stream.
                if !verifier.has_digest() {
                    return Err(s3_error!(
                        MissingContentLength,
                        "declare the body's length, or else a digest of it such as Content-MD5"
                    ));
                }
                Ok((Body::empty(), Some(Payload::of_whole(whole, verifier, memory, stall_timeout))))
            }
            Input::Payload => {
                let length =
                    body.size_hint().exact().filter(|_| headers.contains_key(CONTENT_LENGTH));
                let verifier =
                    Verifier::for_request(headers, length, chain)?.with_checksum(headers)?;
                let memory = Charge::new(connection);
                Ok((
                    Body::empty(),
                    Some(Payload::of_request(body, verifier, memory, stall_timeout)),
                ))
            }
            Input::Xml | Input::Json | Input::PartList => {
                let mut verifier = Verifier::for_request(headers, body.size_hint().exact(), chain)?;
                if input != Input::PartList {
                    verifier = verifier.with_checksum(headers)?;
                }
                if verifier.size_bytes() > MAX_XML_BYTES {
                    return Err(s3_error!(MaxMessageLengthExceeded, "the XML is too long"));
                }
                let memory = Charge::new(connection);
                let xml = Payload::of_request(body, verifier, memory, stall_timeout);
                let xml = match input {
                    Input::Json => xml.collect(|_| ()).await?,
                    _ => {
                        let xml = xml.collect(xml::rename_list_of_parts).await?;
                        xml::check(&xml).map(|()| xml)?
                    }
                };
                headers.remove(X_AMZ_DECODED_CONTENT_LENGTH);
                Ok((xml.into(), None))
            }
        }
    }
}

fn needs_length(most_bytes: u64) -> S3Error {
    s3_error!(MissingContentLength, "a body over {} MiB needs a Content-Length", most_bytes >> 20)
}

/// Whether its client sent it in HTTP's chunks, with no header for its length. One may be signed.
fn is_undeclared(body: &Incoming, headers: &HeaderMap) -> bool {
    let had_no_length = match body.size_hint().exact() {
        Some(_) => headers.contains_key(FORWARDED_TRANSFER_ENCODING),
        None => !headers.contains_key(CONTENT_LENGTH),
    };
    had_no_length && !headers.contains_key(X_AMZ_DECODED_CONTENT_LENGTH)
}
