//! A bucket's keys in order, each with all its versions.

use std::cmp::Reverse;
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

/// Whom every release of Cairn lists as the owner of everything.
const CAIRNS_OWNER: &str = "cairn";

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

        for (time, row) in newest_first(page).map_err(|_| malformed("a date in a listing"))? {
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

/// The rows of a page with their dates, each key's from its newest to its oldest.
///
/// Writes that have raced may be dated the other way round, so the page's order comes first. But some
/// stores list markers apart from versions, and then only the dates can place them.
fn newest_first(
    page: &Element,
) -> std::result::Result<Vec<(OffsetDateTime, &Element)>, &'static str> {
    let is_row = |it: &&Element| ["Contents", "Version", "DeleteMarker"].contains(&&*it.name);
    let mut kinds = HashMap::<_, Vec<_>>::new();
    for row in page.children.iter().filter(is_row) {
        kinds.entry(row.text("Key")).or_default().push(&row.name);
    }
    kinds.values_mut().for_each(Vec::dedup);

    let (mut rows, mut earliest) = (Vec::new(), HashMap::new());
    for row in page.children.iter().filter(is_row) {
        let (key, time) = (row.text("Key"), parse_time(row.text("LastModified"))?);
        let is_cairns = row.all("Owner").any(|it| it.text("ID") == CAIRNS_OWNER);
        let may_be_apart = !is_cairns && kinds[key].len() <= 2;
        let place = earliest.entry((key, may_be_apart.then_some(&row.name))).or_insert(time);
        *place = time.min(*place);
        rows.push((*place, time, row));
    }
    // Among equal places, the order is the page's.
    rows.sort_by_key(|&(place, _, row)| (row.text("IsLatest") != "true", Reverse(place)));
    Ok(rows.into_iter().map(|(_, time, row)| (time, row)).collect())
}

pub fn bare_etag(etag: &str) -> String {
    etag.trim_matches('"').into()
}

pub fn parse_time(text: &str) -> std::result::Result<OffsetDateTime, &'static str> {
    OffsetDateTime::parse(text, &Rfc3339)
        .map_err(|_| "give a time with its zone, such as 2027-01-08T09:30:00Z")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ids in their order, of a page whose rows are an id and a second. Markers' ids begin with `m`.
    fn order(owner: &str, rows: &[(&str, u8)]) -> Vec<String> {
        let row = |&(id, second): &(&str, u8)| {
            let kind = if id.starts_with('m') { "DeleteMarker" } else { "Version" };
            format!(
                "<{kind}><Key>k</Key><VersionId>{id}</VersionId><IsLatest>{}</IsLatest>\
                 <LastModified>2027-01-10T17:12:{second:02}Z</LastModified>\
                 <Owner><ID>{owner}</ID></Owner></{kind}>",
                id == "top"
            )
        };
        let page = format!("<Page>{}</Page>", String::from_iter(rows.iter().map(row)));
        let page = Element::parse(page.as_bytes()).unwrap();
        newest_first(&page).unwrap().iter().map(|(_, row)| row.text("VersionId").into()).collect()
    }

    #[test]
    fn a_marker_that_raced_a_put_keeps_its_place_whatever_its_date() {
        for owner in ["cairn", "another"] {
            assert_eq!(order(owner, &[("top", 3), ("m", 2), ("v", 3)]), ["top", "m", "v"]);
        }
        assert_eq!(order("cairn", &[("top", 5), ("v", 2), ("m", 3)]), ["top", "v", "m"]);
    }

    #[test]
    fn markers_that_may_be_listed_apart_are_placed_by_their_dates() {
        let versions_first = [("top", 9), ("v", 3), ("m1", 5), ("m2", 1)];
        let markers_first = [("m1", 5), ("m2", 1), ("top", 9), ("v", 3)];
        for rows in [versions_first, markers_first] {
            assert_eq!(order("another", &rows), ["top", "m1", "v", "m2"]);
        }
    }

    #[test]
    fn puts_that_raced_keep_their_order() {
        assert_eq!(order("another", &[("top", 9), ("v1", 2), ("v2", 3)]), ["top", "v1", "v2"]);
    }
}
