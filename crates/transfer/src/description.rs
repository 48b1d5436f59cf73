//! What is copied of an object beside its bytes, and what a key holds now.

use std::collections::BTreeMap;

use cairn_bench::escape;
use hyper::header::HeaderValue;
use hyper::{HeaderMap, Method, StatusCode};
use serde::{Deserialize, Serialize};

use crate::bucket::{Bucket, Request};
use crate::error::{Error, Result, Side};

/// Has Cairn write only above this version or delete marker.
pub const IF_VERSION: &str = "x-cairn-if-version";
pub const ENCRYPTION: &str = "x-amz-server-side-encryption";

const METADATA: &str = "x-amz-meta-";
const MAX_METADATA_BYTES: usize = 2048;
const STORED_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];

pub type Tags = BTreeMap<String, String>;

/// A short stand-in for a value, to compare it with later.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Digest([u8; 8]);

impl Digest {
    pub fn of(value: &impl Serialize) -> Self {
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
    headers: HeaderMap,
}

impl Description {
    /// From the answer to a get or head of the whole object, which has no tags.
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
        Ok(Self { etag, size_bytes, tags: Tags::new(), headers })
    }

    pub fn digest(&self) -> Digest {
        self.digest_with(&self.etag)
    }

    /// That of a copy which has this ETag.
    pub fn digest_with(&self, etag: &str) -> Digest {
        // Stores differ in the type that they give to an object which has none.
        let headers = self.headers.iter().filter(|(name, value)| {
            *name != "content-type" || !value.as_bytes().ends_with(b"/octet-stream")
        });
        let headers: BTreeMap<_, _> = headers
            .map(|(name, value)| (name.as_str(), decoded(value).as_bytes().to_vec()))
            .collect();
        Digest::of(&(etag, self.size_bytes, headers, &self.tags))
    }

    /// Makes `request` create an object with these headers and tags.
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
        let request = request.headers(headers);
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

/// The newest version of a key at the destination.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Current {
    #[default]
    Nothing,
    Marker {
        id: String,
    },
    Object {
        id: String,
        etag: String,
        digest: Digest,
    },
}

impl Current {
    pub async fn read(bucket: &Bucket, key: &str, with_tags: bool) -> Result<Self> {
        let answer = bucket.exchange(Request::new(Method::HEAD, key)).await?;
        let id = version_id(answer.headers());
        if answer.status() == StatusCode::NOT_FOUND {
            return Ok(Self::deleted(answer.headers()));
        }
        let mut object =
            Description::new(bucket.side, bucket.require_success(answer).await?.headers())?;
        if with_tags {
            object.tags = tags(bucket, key, None).await?;
        }
        Ok(Self::Object { id, digest: object.digest(), etag: object.etag })
    }

    /// From the answer to a delete, or a 404.
    pub fn deleted(answer: &HeaderMap) -> Self {
        let is_marker = text(answer, "x-amz-delete-marker") == "true";
        if is_marker { Self::Marker { id: version_id(answer) } } else { Self::Nothing }
    }

    pub fn id(&self) -> &str {
        match self {
            Self::Nothing => "none",
            Self::Marker { id } | Self::Object { id, .. } => id,
        }
    }

    pub fn digest(&self) -> Option<Digest> {
        if let Self::Object { digest, .. } = self { Some(*digest) } else { None }
    }

    /// Makes `write` fail unless this is still the newest version. S3's own condition is sent too, for a
    /// node that is too old to know Cairn's, and that a load balancer hid from the check at the start.
    pub fn guard(&self, write: Request) -> Result<Request> {
        let write = write.header(IF_VERSION, self.id())?;
        match self {
            Self::Object { etag, .. } => write.header("if-match", format!("\"{etag}\"")),
            _ => write.header("if-none-match", "*"),
        }
    }
}

/// They are always asked for, as not every store gives `x-amz-tagging-count`.
pub async fn tags(bucket: &Bucket, key: &str, id: Option<&str>) -> Result<Tags> {
    let answer =
        bucket.document(Request::new(Method::GET, key).query("tagging", "").version(id)).await;
    let answer = answer.map_err(|error| match error.status() {
        Some(403 | 405 | 501) if !error.is_fatal() => Error::Object(format!(
            "cannot read its tags, as {error}; --no-tags copies without them"
        )),
        _ => error,
    })?;
    let tags = answer.all("TagSet").flat_map(|set| set.all("Tag"));
    Ok(tags.map(|tag| (tag.text("Key").into(), tag.text("Value").into())).collect())
}

/// Empty if there is no such header.
pub fn text<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

pub fn version_id(answer: &HeaderMap) -> String {
    Some(text(answer, "x-amz-version-id")).filter(|id| !id.is_empty()).unwrap_or("null").into()
}

pub fn bare_etag(etag: &str) -> String {
    etag.trim_matches('"').into()
}
