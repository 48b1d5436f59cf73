//! A request's query.

use std::borrow::Cow;
use std::cmp::Ordering;

use hyper::HeaderMap;
use hyper::header::{EXPIRES, HeaderName, HeaderValue};
use s3s::{S3Result, s3_error};

use super::extras::has_meaning;
use crate::metadata::STANDARD_HEADERS;
use crate::text::encode_component;
use crate::text::is_extension;

/// More than any operation takes, with room for headers that a presigned URL carries.
const MAX_PARAMETERS: usize = 128;

/// Decoded names and values. No name that has a meaning is there twice, so all who read it find the
/// same value.
#[derive(Debug, Default)]
pub struct Query {
    parameters: Vec<(String, String)>,
    /// Whether it is no longer what the request's URI says.
    pub changed: bool,
}

impl Query {
    /// From the text after the question mark.
    pub fn parse(text: &str) -> S3Result<Self> {
        let mut query = Self::default();
        for (name, value) in form_urlencoded::parse(text.as_bytes()).into_owned() {
            let is_repeated = query.get(&name).is_some() && has_meaning(&name);
            if is_repeated || query.parameters.len() == MAX_PARAMETERS {
                return Err(s3_error!(InvalidArgument, "the query repeats a name or is too long"));
            }
            query.parameters.push((name, value));
        }
        Ok(query)
    }

    /// The names and values, in the order sent.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.parameters.iter().map(|(name, value)| (name.as_str(), value.as_str()))
    }

    /// The value of `name`.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter().find_map(|(candidate, value)| (candidate == name).then_some(value))
    }

    /// Removes `name`, and returns its value.
    pub fn take(&mut self, name: &str) -> Option<String> {
        let index = self.parameters.iter().position(|(candidate, _)| candidate == name)?;
        self.changed = true;
        Some(self.parameters.remove(index).1)
    }

    /// The value that it carries for the header `name`.
    pub fn header(&self, name: &str) -> Option<&str> {
        let found =
            self.iter().filter(|(candidate, _)| candidate.eq_ignore_ascii_case(name)).last();
        found.filter(|_| is_header(name)).map(|(_, value)| value)
    }

    /// Removes the parameters for which `is_kept` is false.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&str, &str) -> bool) {
        self.parameters.retain(|(name, value)| {
            let is_kept = is_kept(name, value);
            // The SDKs add `x-id` to every request. Nothing acts on it, so the URI may keep it.
            self.changed |= !is_kept && name != "x-id";
            is_kept
        });
    }

    /// Presigners put headers into the URL. This moves them back, where they are honoured or
    /// refused like any other.
    pub fn restore_headers(&mut self, headers: &mut HeaderMap) -> S3Result<()> {
        for (name, value) in self.parameters.extract_if(.., |(name, _)| is_header(name)) {
            let (Ok(name), Ok(value)) =
                (HeaderName::try_from(name), HeaderValue::from_bytes(value.as_bytes()))
            else {
                return Err(s3_error!(InvalidArgument, "a header in the query is malformed"));
            };
            headers.insert(name, value);
            self.changed = true;
        }
        Ok(())
    }

    /// Encoded and sorted, as Signature Version 4 signs it.
    pub fn canonical(&self) -> String {
        self.sorted_by(|a, b| a.cmp(b))
    }

    /// The same as minio-go signs it, with the values of a repeated name in the order sent.
    pub fn canonical_by_name(&self) -> String {
        self.sorted_by(|a, b| a[0].cmp(&b[0]))
    }

    fn sorted_by(&self, order: impl Fn(&[Cow<str>; 2], &[Cow<str>; 2]) -> Ordering) -> String {
        let mut encoded: Vec<_> =
            self.iter().map(|(name, value)| [name, value].map(encode_component)).collect();
        encoded.sort_by(order);
        encoded.iter().map(|pair| pair.join("=")).collect::<Vec<_>>().join("&")
    }
}

/// Whether a parameter stands for the header of its name. Links use `Expires` for their own time.
pub fn is_header(parameter: &str) -> bool {
    let name = parameter.to_ascii_lowercase();
    is_extension(&name)
        || name == "content-md5"
        || STANDARD_HEADERS.iter().any(|standard| *standard == *name && standard != EXPIRES)
}
