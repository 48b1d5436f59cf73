//! The conditions on a write. The cluster judges them at the instant at which it takes effect.

use std::time::SystemTime;

use cairn_cluster::{Address, Condition, ObjectInfo};
use hyper::HeaderMap;
use hyper::header::{HeaderName, IF_MATCH, IF_NONE_MATCH};
use s3s::dto::{ETag, ObjectIdentifier};
use s3s::header::{X_AMZ_IF_MATCH_LAST_MODIFIED_TIME, X_AMZ_IF_MATCH_SIZE};
use s3s::{S3Result, s3_error};
use time::OffsetDateTime;

use super::conditions::lists;
use crate::guard::Permit;
use crate::text;

/// What a client demands of the object that its write replaces or deletes.
#[derive(Default, PartialEq)]
pub struct Precondition {
    /// As in `If-Match`: a list of them, or `*`.
    etags: Option<String>,
    /// As in `If-None-Match`.
    excluded_etags: Option<String>,
    size_bytes: Option<i128>,
    modified: Option<SystemTime>,
}

impl Precondition {
    /// The guard has refused those of the headers that the operation does not take.
    pub fn in_headers(headers: &HeaderMap, permit: &Permit) -> S3Result<Self> {
        let asked = Self {
            etags: sole(headers, IF_MATCH, |etags| Some(etags.into()))?,
            excluded_etags: sole(headers, IF_NONE_MATCH, |etags| {
                (etags == "*" || etags.split(',').all(could_be_an_etag)).then(|| etags.into())
            })?,
            size_bytes: sole(headers, X_AMZ_IF_MATCH_SIZE, |size| size.parse().ok())?,
            modified: sole(headers, X_AMZ_IF_MATCH_LAST_MODIFIED_TIME, text::date)?,
        };
        asked.allowed_by(permit, None)
    }

    /// That of one key in a batch of deletes.
    pub fn of_listed(object: &ObjectIdentifier, permit: &Permit) -> S3Result<Self> {
        let etags = object.e_tag.as_ref().map(|etag| match etag {
            ETag::Strong(value) => value.clone(),
            ETag::Weak(value) => format!("W/\"{value}\""),
        });
        let modified = object.last_modified_time.clone().map(OffsetDateTime::from);
        let (size_bytes, modified) = (object.size.map(Into::into), modified.map(Into::into));
        Self { etags, excluded_etags: None, size_bytes, modified }
            .allowed_by(permit, Some(object.key.as_str().into()))
    }

    /// Its outcome tells what the object is like, unless it asks only whether there is one.
    fn allowed_by(self, permit: &Permit, object: Option<Address>) -> S3Result<Self> {
        let has_etag = self.etags.iter().chain(&self.excluded_etags).any(|it| it != "*");
        if has_etag || self.size_bytes.is_some() || self.modified.is_some() {
            permit.require_on(object, "GetObject")?;
        }
        Ok(self)
    }

    /// `None` if nothing is demanded: such a write is a plain one, which costs less.
    pub fn condition(&self) -> Option<Box<Condition<'_>>> {
        (*self != Self::default()).then(|| Box::new(|it: Option<&ObjectInfo>| self.holds(it)) as _)
    }

    /// As in S3, a size or a time alone does not demand that there is an object.
    pub fn holds(&self, object: Option<&ObjectInfo>) -> bool {
        let Some(object @ ObjectInfo { attributes, .. }) = object else {
            return self.etags.is_none();
        };
        let is_excluded =
            |etags: &String| lists(etags, attributes, |etag| etag.trim_start_matches("W/"));
        !self.excluded_etags.as_ref().is_some_and(is_excluded)
            && self.etags.as_ref().is_none_or(|etags| lists(etags, attributes, |etag| etag))
            && self.size_bytes.is_none_or(|demanded| demanded == i128::from(object.content_bytes()))
            && self.modified.is_none_or(|time| time == text::whole_seconds(attributes.modified_ms))
    }

    /// Whether it would know `object` by a date that an earlier one may have had, and by no ETag.
    pub fn is_ambiguous(&self, object: &ObjectInfo) -> bool {
        let is_any = |etags: &String| etags.split(',').any(|etag| etag.trim() == "*");
        object.attributes.ambiguous_until_s.is_some()
            && self.modified.is_some()
            && self.etags.as_ref().is_none_or(is_any)
    }
}

/// Other text, such as a `*` that was quoted or escaped, would match no object, and so protect none.
fn could_be_an_etag(text: &str) -> bool {
    let bare = text.trim().trim_start_matches("W/").trim_matches('"');
    !bare.is_empty() && bare.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
}

/// A header that may be missing. One that cannot be read is refused, as to pass it over would make
/// the write unconditional.
fn sole<'a, T>(
    headers: &'a HeaderMap,
    name: HeaderName,
    parse: impl FnOnce(&'a str) -> Option<T>,
) -> S3Result<Option<T>> {
    let mut values = headers.get_all(&name).iter();
    let Some(value) = values.next() else { return Ok(None) };
    let text = value.to_str().ok().filter(|text| !text.is_empty() && values.next().is_none());
    let parsed = text.and_then(parse).map(Some);
    parsed.ok_or_else(|| s3_error!(InvalidArgument, "send {name} once, and well formed"))
}
