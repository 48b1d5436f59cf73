//! What each key should hold, a page at a time: the source's objects now, or at some time.

use std::collections::BTreeMap;

use hyper::Method;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::bucket::{Bucket, Request};
use crate::description::{Digest, bare_etag};
use crate::error::{Error, Result, Side};
use crate::xml::Element;

/// An object under more delete markers than this is copied, so that a history takes bounded memory.
const MAX_MARKERS: usize = 100;

/// A version at the source.
#[derive(Debug, PartialEq)]
pub struct Listed {
    /// `None` for whichever is current.
    pub id: Option<String>,
    pub is_in_parts: bool,
    /// Changes whenever the object is written.
    pub digest: Digest,
}

#[derive(Debug, Default, PartialEq)]
pub struct Entry {
    pub key: String,
    /// `None` if the source has, or had, no such object.
    pub wanted: Option<Listed>,
    /// What has been written since the time that is asked for.
    pub newer: Option<Newer>,
}

#[derive(Debug, PartialEq)]
pub struct Newer {
    pub newest_id: String,
    /// The ids of all of it, if that is only a few delete markers.
    pub markers: Option<Vec<String>>,
}

/// A key's versions so far, newest first.
#[derive(Default)]
struct History {
    entry: Entry,
    has_reached_the_time: bool,
}

pub struct Listing {
    prefix: String,
    as_of_s: Option<i64>,
    /// The parameters that ask for the next page. `None` after the last.
    next: Option<Vec<(&'static str, String)>>,
    /// The key whose versions may go on in the next page.
    unfinished: Option<(String, History)>,
}

impl Listing {
    pub fn new(prefix: &str, as_of_s: Option<i64>) -> Self {
        Self { prefix: prefix.into(), as_of_s, next: Some(Vec::new()), unfinished: None }
    }

    pub fn has_more(&self) -> bool {
        self.next.is_some()
    }

    pub async fn fetch(&self, bucket: &Bucket) -> Result<Element> {
        let request = Request::new(Method::GET, "")
            .query("encoding-type", "url")
            .query("prefix", &self.prefix);
        let request = self
            .next
            .iter()
            .flatten()
            .fold(request, |request, (name, value)| request.query(name, value));
        let (name, value) =
            if self.as_of_s.is_some() { ("versions", "") } else { ("list-type", "2") };
        bucket.document(request.query(name, value)).await
    }

    /// Reads the page that was fetched, and moves on.
    pub fn advance(&mut self, page: &Element) -> Result<Vec<Entry>> {
        let decode = |text: &str| match page.text("EncodingType") {
            "url" => percent_encoding::percent_decode_str(&text.replace('+', " "))
                .decode_utf8()
                .map(String::from)
                .map_err(|_| malformed(&format!("the key {text:?} is not UTF-8"))),
            _ => Ok(text.into()),
        };
        let last_key = decode(page.text("NextKeyMarker"))?;
        let mut next = vec![
            ("continuation-token", page.text("NextContinuationToken").to_owned()),
            ("key-marker", last_key.clone()),
            ("version-id-marker", page.text("NextVersionIdMarker").to_owned()),
        ];
        next.retain(|(_, value)| !value.is_empty());
        self.next = match page.text("IsTruncated") {
            "false" => None,
            "true" if !next.is_empty() && self.next.as_ref() != Some(&next) => Some(next),
            _ => return Err(malformed("a listing does not say where it goes on")),
        };

        let mut rows = Vec::new();
        for row in &page.children {
            if ["Contents", "Version", "DeleteMarker"].contains(&row.name.as_str()) {
                rows.push((
                    parse_time(row.text("LastModified"))
                        .map_err(|_| malformed("a date in a listing"))?,
                    row,
                ));
            }
        }
        // Some stores list markers apart from versions. Within one second, the order is the answer's.
        rows.sort_by_key(|&(time, row)| (row.text("IsLatest") != "true", std::cmp::Reverse(time)));
        let mut histories: BTreeMap<_, _> = self.unfinished.take().into_iter().collect();
        for (time, row) in rows {
            let key = decode(row.text("Key"))?;
            if key.is_empty() || !key.starts_with(&self.prefix) {
                return Err(malformed(&format!(
                    "a listing has the key {key:?}, which was not asked for"
                )));
            }
            histories.entry(key).or_default().add(row, time.unix_timestamp(), self.as_of_s);
        }
        if self.has_more() {
            self.unfinished = histories.remove_entry(&last_key);
        }
        Ok(histories.into_iter().map(|(key, history)| Entry { key, ..history.entry }).collect())
    }
}

impl History {
    fn add(&mut self, row: &Element, modified_s: i64, as_of_s: Option<i64>) {
        let (id, is_marker) = (row.text("VersionId"), row.name == "DeleteMarker");
        if self.has_reached_the_time {
            return;
        }
        if as_of_s.is_some_and(|as_of_s| modified_s > as_of_s) {
            let first = || Newer { newest_id: id.into(), markers: Some(Vec::new()) };
            let markers = &mut self.entry.newer.get_or_insert_with(first).markers;
            markers.take_if(|markers| !is_marker || markers.len() == MAX_MARKERS);
            markers.iter_mut().for_each(|markers| markers.push(id.into()));
            return;
        }
        let etag = bare_etag(row.text("ETag"));
        self.has_reached_the_time = true;
        self.entry.wanted = (!is_marker).then(|| Listed {
            id: as_of_s.map(|_| id.into()),
            is_in_parts: etag.contains('-'),
            digest: Digest::of(&(id, etag, row.text("Size"), row.text("LastModified"))),
        });
    }
}

pub fn parse_time(text: &str) -> std::result::Result<OffsetDateTime, &'static str> {
    OffsetDateTime::parse(text, &Rfc3339)
        .map_err(|_| "give a time with its zone, such as 2027-01-08T09:30:00Z")
}

fn malformed(what: &str) -> Error {
    Error::malformed(Side::Source, what)
}
