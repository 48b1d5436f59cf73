//! The most memory that a request may come to hold, which is charged before its operation begins.
//!
//! The bytes of objects are charged as they move, and are not counted here. Nor is an answer that
//! is made in one step, such as a list of buckets: a thread makes one at a time, and it is charged
//! once it is made.

use hyper::http::request::Parts;
use s3s::{S3Result, s3_error};

use super::Operations;
use super::complete::SEARCHED_VERSIONS;
use super::direct::parameter;
use super::list::page_size;
use super::uploads::MAX_PARTS;
use crate::guard::{Operation, Permit};

/// A head is kept as it came, decoded, in an operation's input, and perhaps in its answer.
const HEAD_COPIES: u64 = 4;

/// Room for 10,000 parts with all that can be said of each.
const MAX_XML_ELEMENTS: u64 = 100_000;
/// What an element takes once it is parsed, however short it was.
const ELEMENT_BYTES: u64 = 512;

/// An answer repeats names, and XML writes one byte as up to six.
const ESCAPED_BYTES: u64 = 6;
/// An entry of a listing's answer, with the longest key.
const LISTED_BYTES: u64 = ESCAPED_BYTES * cairn_cluster::MAX_KEY_BYTES as u64 + 512;
/// A delete that is under way.
const DELETE_BYTES: u64 = 16 * 1024;

impl Operations {
    /// `xml` is the request's body, if the guard has read it.
    pub fn footprint_bytes(
        &self,
        operation: &Operation,
        permit: &Permit,
        parts: &Parts,
        xml: &[u8],
    ) -> S3Result<u64> {
        let (path, query) = (parts.uri.path(), parts.uri.query().unwrap_or_default());
        let header_bytes = parts.headers.iter().map(|(name, it)| name.as_str().len() + it.len());
        let head_bytes = (path.len() + query.len() + header_bytes.sum::<usize>()) as u64;

        let tags = memchr::memchr_iter(b'<', xml);
        let elements = tags.filter(|&at| xml.get(at + 1) != Some(&b'/')).count() as u64;
        if elements > MAX_XML_ELEMENTS {
            return Err(s3_error!(MalformedXML, "the XML has too many elements"));
        }
        let input_bytes = HEAD_COPIES * head_bytes + xml.len() as u64 + elements * ELEMENT_BYTES;

        let parameter = |name| parameter(parts, name);
        // One that cannot be read is refused later.
        let limit = |name| page_size(parameter(name).and_then(|text| text.parse().ok()));
        let listing_bytes = |limit| {
            let prefix = parameter("prefix").unwrap_or_default();
            let scan_bytes =
                self.coordinator.registers.listing_bytes(permit.bucket(), &prefix, limit);
            // The pages are gone before the answer is made.
            scan_bytes.max(limit as u64 * LISTED_BYTES)
        };
        let parts_bytes = |limit| self.coordinator.registers.parts_listing_bytes(path.len(), limit);
        let work_bytes = match operation.name {
            "ListObjects" | "ListObjectsV2" | "ListObjectVersions" => {
                listing_bytes(limit("max-keys")?)
            }
            "ListMultipartUploads" => listing_bytes(limit("max-uploads")?),
            "DeleteBucket" => listing_bytes(1),
            "ListParts" => parts_bytes(limit("max-parts")?),
            // It looks at all parts, however few it lists.
            "CompleteMultipartUpload" => {
                let has_versions = permit.bucket().settings.versioning.has_versions();
                let search_bytes = if has_versions { listing_bytes(SEARCHED_VERSIONS) } else { 0 };
                parts_bytes(MAX_PARTS.into()).max(search_bytes)
            }
            "DeleteObjects" => {
                let in_flight = (elements / 2).min(self.deletes_in_flight() as u64);
                ESCAPED_BYTES * xml.len() as u64 + in_flight * DELETE_BYTES
            }
            _ => 0,
        };
        Ok(input_bytes + work_bytes)
    }
}
