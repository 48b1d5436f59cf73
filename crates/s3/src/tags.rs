//! The tags of an object or a bucket, and S3's rules for them.

use std::collections::BTreeMap;

use hyper::HeaderMap;
use percent_encoding::percent_decode;
use s3s::dto::Tag;
use s3s::header::X_AMZ_TAGGING;
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::text::encode_component;

/// Who has them, and how many at most.
type Limit = (&'static str, usize);
const OBJECT: Limit = ("an object", 10);
const BUCKET: Limit = ("a bucket", 50);

/// S3 counts them in UTF-16.
const MAX_KEY_UNITS: usize = 128;
const MAX_VALUE_UNITS: usize = 256;

/// Keys and values that obey the rules.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Tags(BTreeMap<String, String>);

impl Tags {
    /// Those in `x-amz-tagging`, where they are written like a query.
    pub fn in_headers(headers: &HeaderMap) -> S3Result<Self> {
        let values = headers.get_all(X_AMZ_TAGGING);
        if values.iter().any(|value| percent_decode(value.as_bytes()).decode_utf8().is_err()) {
            return Err(s3_error!(InvalidTag, "write x-amz-tagging in UTF-8"));
        }
        Self::new(
            values.iter().flat_map(|value| form_urlencoded::parse(value.as_bytes()).into_owned()),
            OBJECT,
        )
    }

    /// Those that came in XML.
    pub fn from_set(set: Vec<Tag>) -> S3Result<Self> {
        Self::from_xml(set, OBJECT)
    }

    /// The same for a bucket, which may have more.
    pub fn of_a_bucket(set: Vec<Tag>) -> S3Result<Self> {
        Self::from_xml(set, BUCKET)
    }

    fn from_xml(set: Vec<Tag>, limit: Limit) -> S3Result<Self> {
        let pairs: Option<Vec<_>> = set.into_iter().map(|tag| tag.key.zip(tag.value)).collect();
        Self::new(
            pairs.ok_or_else(|| s3_error!(MalformedXML, "a tag needs a Key and a Value"))?,
            limit,
        )
    }

    fn new(
        pairs: impl IntoIterator<Item = (String, String)>,
        (holder, most): Limit,
    ) -> S3Result<Self> {
        let mut tags = BTreeMap::new();
        for (key, value) in pairs {
            if key.is_empty() || key.starts_with("aws:") || !is_allowed(&key, MAX_KEY_UNITS) {
                return Err(s3_error!(
                    InvalidTag,
                    "a tag's key has 1 to {MAX_KEY_UNITS} printable characters, and does not start \
                     with aws:"
                ));
            } else if !is_allowed(&value, MAX_VALUE_UNITS) {
                return Err(s3_error!(
                    InvalidTag,
                    "a tag's value has up to {MAX_VALUE_UNITS} printable characters"
                ));
            } else if tags.insert(key, value).is_some() {
                return Err(s3_error!(InvalidTag, "two tags have the same key"));
            } else if tags.len() > most {
                return Err(s3_error!(InvalidTag, "{holder} has at most {most} tags"));
            }
        }
        Ok(Self(tags))
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// For a lifecycle rule.
    pub fn into_map(self) -> cairn_map::TagSet {
        self.0
    }

    /// For an answer in XML.
    pub fn into_set(self) -> Vec<Tag> {
        self.0.into_iter().map(|(key, value)| Tag { key: Some(key), value: Some(value) }).collect()
    }

    /// As `x-amz-tagging` has them.
    pub fn to_query(&self) -> String {
        let pair = |(key, value): (&String, &String)| {
            [key, value].map(|it| encode_component(it).into_owned()).join("=")
        };
        self.0.iter().map(pair).collect::<Vec<_>>().join("&")
    }
}

/// XML could not carry a control character back, nor U+FFFE or U+FFFF.
fn is_allowed(text: &str, max_units: usize) -> bool {
    let is_unprintable = |it: char| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}');
    text.encode_utf16().count() <= max_units && !text.contains(is_unprintable)
}
