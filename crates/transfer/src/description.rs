//! What is copied of an object beside its bytes.

use std::collections::BTreeMap;

use cairn_bench::escape;
use hyper::header::HeaderValue;
use hyper::{HeaderMap, Method};
use serde::{Deserialize, Serialize};

use crate::bucket::{Bucket, Request};
use crate::error::{Error, Result, Side};
use crate::headers::text;
use crate::listing::bare_etag;
use crate::lock::Lock;

pub const ENCRYPTION: &str = "x-amz-server-side-encryption";

/// Where a copy at a second site names its original.
pub const ORIGIN: &str = "x-amz-meta-original-version";
/// Where a copy keeps the date of its original.
const ORIGINAL_DATE: &str = "x-amz-meta-original-last-modified";
const METADATA: &str = "x-amz-meta-";
const MAX_METADATA_BYTES: usize = 2048;
const STORED_HEADERS: [&str; 7] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
    "x-amz-website-redirect-location",
];

pub type Tags = BTreeMap<String, String>;

/// A short stand-in for a value, to compare it with later.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Digest([u8; 8]);

impl Digest {
    fn of(value: &impl Serialize) -> Self {
        let bytes = postcard::to_stdvec(value).expect("plain data can be serialized");
        Self(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes())
    }
}

/// All that S3 shows of an object but its date. The ETag stands for its bytes.
pub struct Description {
    /// Without quotation marks.
    pub etag: String,
    pub size_bytes: u64,
    pub tags: Tags,
    pub lock: Lock,
    headers: HeaderMap,
}

impl Description {
    /// From the answer to a get or head of the whole object, without tags or lock.
    pub fn new(side: Side, answer: &HeaderMap) -> Result<Self> {
        let etag = bare_etag(text(answer, "etag"));
        let size_bytes = text(answer, "content-length").parse().ok().filter(|_| !etag.is_empty());
        let size_bytes =
            size_bytes.ok_or_else(|| Error::malformed(side, "it lacks an ETag or a length"))?;
        let mut headers = HeaderMap::new();
        for name in answer.keys() {
            if name.as_str().starts_with(METADATA) || STORED_HEADERS.contains(&name.as_str()) {
                let values: Vec<_> = answer.get_all(name).iter().map(|it| it.as_bytes()).collect();
                let joined = values.join(&b',').try_into();
                headers.insert(name, joined.map_err(|error| Error::malformed(side, error))?);
            }
        }
        Ok(Self { etag, size_bytes, tags: Tags::new(), lock: Lock::default(), headers })
    }

    pub fn has_date(&self) -> bool {
        self.headers.contains_key(ORIGINAL_DATE)
    }

    /// Adds `date` to the metadata, unless an earlier import has put one there.
    pub fn keep_date(&mut self, date: &str) -> Result<()> {
        let date = date.try_into().map_err(|error| Error::malformed(Side::Source, error))?;
        self.headers.entry(ORIGINAL_DATE).or_insert(date);
        Ok(())
    }

    pub fn name_origin(&mut self, origin: &str) -> Result<()> {
        let origin = origin.try_into().map_err(|error| Error::malformed(Side::Source, error))?;
        self.headers.insert(ORIGIN, origin);
        Ok(())
    }

    pub fn is_like(&self, copy: &Self) -> bool {
        self.digest() == copy.digest() && self.tags == copy.tags && self.lock == copy.lock
    }

    /// Gives its tags and lock to the version `id`, which is as `copy` says. False if that has them.
    pub async fn amend(&self, copy: &Self, bucket: &Bucket, key: &str, id: &str) -> Result<bool> {
        if self.tags != copy.tags {
            set_tags(bucket, key, bucket.id(id), &self.tags).await?;
        }
        self.lock.replace(&copy.lock, bucket, key, id).await?;
        Ok(self.tags != copy.tags || self.lock != copy.lock)
    }

    /// Stands for what cannot change in a version.
    pub fn digest(&self) -> Digest {
        self.digest_with(&self.etag)
    }

    /// That of a copy which has this ETag.
    pub fn digest_with(&self, etag: &str) -> Digest {
        // Stores differ in the type that they give to an object which has none.
        let headers = self.headers.iter().filter(|(name, value)| {
            *name != "content-type" || !value.as_bytes().ends_with(b"/octet-stream")
        });
        let headers = headers.filter(|it| it.0 != ORIGIN);
        let headers: BTreeMap<_, _> = headers
            .map(|(name, value)| (name.as_str(), decoded(value).as_bytes().to_vec()))
            .collect();
        Digest::of(&(etag, self.size_bytes, headers))
    }

    /// Makes `request` create an object with these headers, tags and lock.
    pub fn apply(&self, request: Request) -> Result<Request> {
        let mut headers = self.headers.clone();
        let metadata: Vec<_> =
            headers.iter_mut().filter(|it| it.0.as_str().starts_with(METADATA)).collect();
        // Metadata that is not ASCII is read in Base64. It is sent back so, unless that makes it too long.
        if metadata.iter().map(|(name, value)| name.as_str().len() + value.len()).sum::<usize>()
            > MAX_METADATA_BYTES
        {
            metadata.into_iter().for_each(|(_, value)| *value = decoded(value));
        }
        let request = self.lock.apply(request.headers(headers))?;
        if self.tags.is_empty() {
            return Ok(request);
        }
        let tags =
            self.tags.iter().map(|(key, value)| format!("{}={}", escape(key), escape(value)));
        request.header("x-amz-tagging", tags.collect::<Vec<_>>().join("&"))
    }
}

/// Undoes the encoding of RFC 2047 in which S3 returns metadata that is not ASCII.
fn decoded(value: &HeaderValue) -> HeaderValue {
    let decode = || {
        let base64 = value.as_bytes().strip_prefix(b"=?UTF-8?B?")?.strip_suffix(b"?=")?;
        base64_simd::STANDARD.decode_to_vec(base64).ok()?.try_into().ok()
    };
    decode().unwrap_or_else(|| value.clone())
}

/// They are always asked for, as not every store gives `x-amz-tagging-count`.
pub async fn tags(bucket: &Bucket, key: &str, id: Option<&str>) -> Result<Tags> {
    let answer =
        bucket.document(Request::new(Method::GET, key).query("tagging", "").version(id)).await;
    let answer = answer.map_err(|error| match error.status() {
        Some(403 | 405 | 501) if !error.is_fatal() => Error::Object(format!(
            "cannot read its tags, as {error}; --without tags leaves them out"
        )),
        _ => error,
    })?;
    let tags = answer.all("TagSet").flat_map(|set| set.all("Tag"));
    Ok(tags.map(|tag| (tag.text("Key").into(), tag.text("Value").into())).collect())
}

async fn set_tags(bucket: &Bucket, key: &str, id: Option<&str>, tags: &Tags) -> Result<()> {
    let mut document = String::from("<Tagging><TagSet>");
    for (key, value) in tags {
        let [key, value] = [key, value].map(quick_xml::escape::escape);
        document += &format!("<Tag><Key>{key}</Key><Value>{value}</Value></Tag>");
    }
    let put = Request::new(Method::PUT, key).query("tagging", "").version(id);
    bucket.send(put.xml(document + "</TagSet></Tagging>")?).await.map(drop)
}
