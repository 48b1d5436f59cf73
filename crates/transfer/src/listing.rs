//! A bucket's keys in order, each with all its versions.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use hyper::Method;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::bucket::{Bucket, Request};
use crate::error::{Error, Result, retry};
use crate::headers::NULL;
use crate::xml::Element;

/// A version or a delete marker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub id: String,
    pub is_marker: bool,
    pub etag: String,
    /// As the listing gave it.
    pub date: String,
    pub modified_s: i64,
}

impl Listed {
    /// Tells it from every other version that its key ever had.
    pub fn identity(&self) -> (&str, &str, &str) {
        if self.id == NULL { (NULL, &self.etag, &self.date) } else { (&self.id, "", "") }
    }

    pub fn is_in_parts(&self) -> bool {
        self.etag.contains('-')
    }
}

pub struct Listing<'a> {
    bucket: &'a Bucket,
    prefix: &'a str,
    patience: Duration,
    /// The parameters that ask for the next page. `None` after the last.
    next: Option<Vec<(&'static str, String)>>,
    /// What has been fetched and not taken, newest first. The last key may go on in the next page.
    fetched: BTreeMap<String, Vec<Listed>>,
    last_taken: String,
    /// Whether only the key that equals the prefix is wanted.
    is_of_one: bool,
}

impl<'a> Listing<'a> {
    pub fn new(bucket: &'a Bucket, prefix: &'a str, patience: Duration) -> Self {
        let (next, fetched) = (Some(Vec::new()), BTreeMap::new());
        Self {
            bucket,
            prefix,
            patience,
            next,
            fetched,
            last_taken: String::new(),
            is_of_one: false,
        }
    }

    /// The versions of one key, oldest first, after one attempt.
    pub async fn of_one(bucket: &'a Bucket, key: &'a str) -> Result<Vec<Listed>> {
        Self { is_of_one: true, ..Self::new(bucket, key, Duration::ZERO) }.take(key).await
    }

    /// The next key.
    pub async fn peek(&mut self) -> Result<Option<&String>> {
        while self.fetched.len() < 2 && self.next.is_some() {
            let page = retry(self.patience, || self.fetch()).await?;
            self.add(&page)?;
        }
        Ok(self.fetched.keys().next())
    }

    /// The versions of `key`, oldest first. It must not come after the next key.
    pub async fn take(&mut self, key: &str) -> Result<Vec<Listed>> {
        self.peek().await?;
        key.clone_into(&mut self.last_taken);
        let (mut versions, mut ids) =
            (self.fetched.remove(key).unwrap_or_default(), HashSet::new());
        // A store may begin a key again if the version at which a page ended is deleted.
        versions.retain(|version| ids.insert(version.id.clone()));
        versions.reverse();
        Ok(versions)
    }

    async fn fetch(&self) -> Result<Element> {
        let has_versions = self.bucket.settings.has_versions();
        let (name, value) = if has_versions { ("versions", "") } else { ("list-type", "2") };
        let mut request = Request::new(Method::GET, "").query(name, value);
        for (name, value) in self.next.iter().flatten() {
            request = request.query(name, value);
        }
        if self.is_of_one {
            // Cairn then asks three disks, and not all. Other stores pass over it.
            request = request.query("x-exact-key", "true");
            if self.fetched.is_empty() {
                request = request.query("max-keys", "20");
            }
        }
        self.bucket
            .document(request.query("encoding-type", "url").query("prefix", self.prefix))
            .await
    }

    fn add(&mut self, page: &Element) -> Result<()> {
        let side = self.bucket.side;
        let malformed = |what: &str| Error::malformed(side, what);
        let decode = |text: &str| match page.text("EncodingType") {
            "url" => percent_encoding::percent_decode_str(&text.replace('+', " "))
                .decode_utf8()
                .map(String::from)
                .map_err(|_| malformed(&format!("the key {text:?} is not UTF-8"))),
            _ => Ok(text.into()),
        };
        let mut next = vec![
            ("continuation-token", page.text("NextContinuationToken").to_owned()),
            ("key-marker", decode(page.text("NextKeyMarker"))?),
            ("version-id-marker", page.text("NextVersionIdMarker").to_owned()),
        ];
        next.retain(|(_, value)| !value.is_empty());
        self.next = match page.text("IsTruncated") {
            "false" => None,
            "true" if !next.is_empty() && self.next.as_ref() != Some(&next) => Some(next),
            _ => return Err(malformed("a listing does not say where it goes on")),
        };

        let (mut rows, mut earliest) = (Vec::new(), HashMap::new());
        for row in &page.children {
            if ["Contents", "Version", "DeleteMarker"].contains(&row.name.as_str()) {
                let time = parse_time(row.text("LastModified"));
                let time = time.map_err(|_| malformed("a date in a listing"))?;
                // Two puts that have raced may be dated the other way round, and must keep their order.
                let place = earliest.entry((row.text("Key"), &row.name)).or_insert(time);
                *place = time.min(*place);
                rows.push((*place, time, row));
            }
        }
        // Some stores list markers apart from versions. Among equal dates, the order is the answer's.
        rows.sort_by_key(|&(place, _, row)| {
            (row.text("IsLatest") != "true", std::cmp::Reverse(place))
        });
        for (_, time, row) in rows {
            let key = decode(row.text("Key"))?;
            if key <= self.last_taken || !key.starts_with(self.prefix) {
                return Err(malformed(&format!("a listing has the key {key:?} out of its order")));
            }
            self.fetched.entry(key).or_default().push(Listed {
                id: Some(row.text("VersionId")).filter(|id| !id.is_empty()).unwrap_or(NULL).into(),
                is_marker: row.name == "DeleteMarker",
                etag: bare_etag(row.text("ETag")),
                date: row.text("LastModified").into(),
                modified_s: time.unix_timestamp(),
            });
        }
        Ok(())
    }
}

pub fn bare_etag(etag: &str) -> String {
    etag.trim_matches('"').into()
}

pub fn parse_time(text: &str) -> std::result::Result<OffsetDateTime, &'static str> {
    OffsetDateTime::parse(text, &Rfc3339)
        .map_err(|_| "give a time with its zone, such as 2027-01-08T09:30:00Z")
}
