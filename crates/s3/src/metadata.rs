//! What the front door stores beside a body. To the cluster it is opaque.
//!
//! A record is one byte that names its format, then a `postcard` struct. An empty record means
//! the default, so an object that has no headers and no checksum pays nothing. An [`Annex`] may
//! follow, which a plain get decodes only for its tags. The record of something encrypted comes after
//! another first byte and an [`Envelope`], so that no earlier release takes ciphertext for content.

use std::borrow::Cow;

use bytes::Bytes;
use hyper::HeaderMap;
use hyper::header::{self, Entry, HeaderName, HeaderValue};
use s3s::{S3Error, S3Result, s3_error};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::checksum::{Checksum, Scheme};
use crate::envelope::Envelope;
use crate::parts::Layout;
use crate::tags::Tags;

const FORMAT: u8 = 1;
const ENCRYPTED: u8 = 2;

/// Follows an annex that has tags, and says that they are the object's own. Without it, an earlier
/// release may have changed them and kept the new ones apart.
const TAGS_ARE_CURRENT: u8 = 1;

/// The standard headers that are stored with an object, and returned with it.
pub const STANDARD_HEADERS: [HeaderName; 6] = [
    header::CACHE_CONTROL,
    header::CONTENT_DISPOSITION,
    header::CONTENT_ENCODING,
    header::CONTENT_LANGUAGE,
    header::CONTENT_TYPE,
    header::EXPIRES,
];

/// What the names of a user's own headers start with.
pub const USER_PREFIX: &str = "x-amz-meta-";

/// Where a copy at a second site names its original.
pub const ORIGIN: HeaderName = HeaderName::from_static("x-amz-meta-original-version");

/// S3's limits on a user's own headers (less the prefix), and on all of them.
const MAX_USER_BYTES: usize = 2 * 1024;
const MAX_TOTAL_BYTES: usize = 8 * 1024;
/// What a copy says of its original does not count, up to this length.
const MAX_ORIGIN_BYTES: usize = 80;

/// What is around the Base64 of an encoded word.
const WORD_START: &str = "=?UTF-8?B?";
const WORD_END: &str = "?=";

/// Beside an object.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ObjectRecord {
    pub headers: StoredHeaders,
    pub checksum: Option<Checksum>,
    /// A fingerprint of the completion that made this object, so that repeating it can succeed
    /// again. Earlier releases stored the upload's id.
    pub upload: Option<u128>,
    #[serde(skip)]
    pub envelope: Option<Envelope>,
}

impl ObjectRecord {
    /// Reads stored bytes, and the object's tags if it has any that are known to be current.
    pub fn decode_with_tags(bytes: &[u8]) -> S3Result<(Self, Option<Tags>)> {
        let (record, rest) = split(bytes)?;
        let annex = rest.strip_suffix(&[TAGS_ARE_CURRENT]).map(postcard::from_bytes::<Annex>);
        Ok((record, annex.and_then(Result::ok).map(|annex| annex.tags)))
    }
}

/// The metadata of an object that has no more than these, for those who put one without coming
/// through the front door.
pub fn plain_metadata(content_type: Option<&HeaderValue>, envelope: Option<Envelope>) -> Bytes {
    let mut headers =
        HeaderMap::from_iter(content_type.map(|it| (header::CONTENT_TYPE, it.clone())));
    let headers = StoredHeaders::take(&mut headers).unwrap_or_default();
    ObjectRecord { headers, envelope, ..ObjectRecord::default() }.encode()
}

/// The tags of an object with this metadata, and these tags kept apart.
pub fn tags_of(metadata: &[u8], apart: Option<Bytes>) -> S3Result<Tags> {
    match apart {
        Some(stored) => Tags::decode(&stored),
        None => Ok(ObjectRecord::decode_with_annex(metadata)?.1.tags),
    }
}

/// Whether a record is that of something encrypted.
pub fn has_envelope(bytes: &[u8]) -> bool {
    bytes.first() == Some(&ENCRYPTED)
}

/// Beside an upload in progress.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UploadRecord {
    pub headers: StoredHeaders,
    pub scheme: Option<Scheme>,
    #[serde(skip)]
    pub envelope: Option<Envelope>,
}

/// Beside a part. It repeats the ETag, because a part may be replaced between two reads.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartRecord {
    pub etag: [u8; 16],
    pub size_bytes: u64,
    pub checksum: Option<Checksum>,
}

/// What few objects and uploads have, and few requests need.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Annex {
    /// Those that it came with.
    pub tags: Tags,
    pub layout: Layout,
}

impl Annex {
    /// Of something that has no parts.
    pub fn of(tags: Tags) -> Self {
        Self { tags, layout: Layout::default() }
    }
}

/// The encoding that all records share.
pub trait Record: Default + PartialEq + Serialize + DeserializeOwned {
    /// Its envelope, if it has one.
    fn envelope(&self) -> Option<Envelope> {
        None
    }

    /// `None` if records of its kind have no envelope.
    fn with_envelope(self, _: Envelope) -> Option<Self> {
        None
    }

    /// The bytes to store.
    fn encode(&self) -> Bytes {
        if *self == Self::default() {
            return Bytes::new();
        }
        postcard::to_extend(self, head(self.envelope())).expect("a vector has room").into()
    }

    /// The same, followed by `annex`.
    fn encode_with_annex(&self, annex: &Annex) -> Bytes {
        if *annex == Annex::default() {
            return self.encode();
        }
        let mut bytes =
            postcard::to_extend(&(self, annex), head(self.envelope())).expect("a vector has room");
        bytes.extend((annex.tags.count() > 0).then_some(TAGS_ARE_CURRENT));
        bytes.into()
    }

    /// Reads stored bytes.
    fn decode(bytes: &[u8]) -> S3Result<Self> {
        Ok(split(bytes)?.0)
    }

    /// The same, and the annex.
    fn decode_with_annex(bytes: &[u8]) -> S3Result<(Self, Annex)> {
        Ok(match split(bytes)? {
            (record, []) => (record, Annex::default()),
            (record, annex) => (record, postcard::from_bytes(annex).map_err(|_| unreadable())?),
        })
    }
}

impl Record for Tags {}

/// What comes before a record.
fn head(envelope: Option<Envelope>) -> Vec<u8> {
    let before = |it| postcard::to_extend(&it, vec![ENCRYPTED]).expect("a vector has room");
    envelope.map_or_else(|| vec![FORMAT], before)
}

/// A record, and the bytes after it.
fn split<R: Record>(bytes: &[u8]) -> S3Result<(R, &[u8])> {
    match bytes {
        [] => Ok((R::default(), bytes)),
        [FORMAT, rest @ ..] => postcard::take_from_bytes(rest).map_err(|_| unreadable()),
        [ENCRYPTED, rest @ ..] => {
            let ((envelope, record), rest) =
                postcard::take_from_bytes(rest).map_err(|_| unreadable())?;
            Ok((R::with_envelope(record, envelope).ok_or_else(unreadable)?, rest))
        }
        _ => Err(unreadable()),
    }
}

impl Record for ObjectRecord {
    fn envelope(&self) -> Option<Envelope> {
        self.envelope
    }

    fn with_envelope(self, envelope: Envelope) -> Option<Self> {
        Some(Self { envelope: Some(envelope), ..self })
    }
}

impl Record for UploadRecord {
    fn envelope(&self) -> Option<Envelope> {
        self.envelope
    }

    fn with_envelope(self, envelope: Envelope) -> Option<Self> {
        Some(Self { envelope: Some(envelope), ..self })
    }
}

impl Record for PartRecord {}

fn unreadable() -> S3Error {
    s3_error!(InternalError, "the object's metadata is of a newer format; upgrade this node")
}

/// Names and values, exactly as they were sent.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct StoredHeaders(pub Vec<(Bytes, Bytes)>);

impl StoredHeaders {
    /// Moves them out of a request, so that `s3s` neither rewrites nor refuses them.
    pub fn take(headers: &mut HeaderMap) -> S3Result<Self> {
        let names: Vec<_> = headers.keys().filter(|it| is_stored(it)).cloned().collect();
        let mut stored = Vec::with_capacity(names.len());
        let (mut user_bytes, mut total_bytes) = (0, 0);
        for name in names.iter().cloned() {
            let Entry::Occupied(entry) = headers.entry(&name) else { continue };
            let mut value = entry.iter().map(HeaderValue::as_bytes).collect::<Vec<_>>().join(&b',');
            entry.remove();
            if name == header::CONTENT_ENCODING {
                value = without_aws_chunked(&value).into_owned();
            }
            // A browser guesses an empty type, and Version 2 signs it as it does none.
            if value.is_empty() && [header::CONTENT_ENCODING, header::CONTENT_TYPE].contains(&name)
            {
                continue;
            }
            let user_name = name.as_str().strip_prefix(USER_PREFIX);
            // What was read can be put back, though `add_to` has made it longer.
            let value_bytes = user_name.and_then(|_| decoded_bytes(&value)).unwrap_or(value.len());
            // Or an object at the limit could have no copy at a second site.
            let is_of_origin =
                matches!(user_name, Some("original-version" | "original-last-modified"));
            if !(is_of_origin && value_bytes <= MAX_ORIGIN_BYTES && names.contains(&ORIGIN)) {
                user_bytes += user_name.map_or(0, |name| name.len() + value_bytes);
                total_bytes += name.as_str().len() + value_bytes;
            }
            stored.push((Bytes::copy_from_slice(name.as_ref()), value.into()));
        }
        if user_bytes > MAX_USER_BYTES || total_bytes > MAX_TOTAL_BYTES {
            return Err(s3_error!(
                MetadataTooLarge,
                "keep user metadata within {MAX_USER_BYTES} bytes, and all stored headers within \
                 {MAX_TOTAL_BYTES}"
            ));
        }
        Ok(Self(stored))
    }

    /// Adds them to a response. As in S3, a user's value that is not ASCII goes out as an encoded
    /// word (RFC 2047), because clients disagree about what such bytes in a header mean.
    pub fn add_to(self, headers: &mut HeaderMap) -> S3Result<()> {
        for (name, mut value) in self.0 {
            if !value.is_ascii() && name.starts_with(USER_PREFIX.as_bytes()) {
                let base64 = base64_simd::STANDARD.encode_to_string(value);
                value = [WORD_START, &base64, WORD_END].concat().into();
            }
            let name = HeaderName::from_bytes(&name).map_err(|_| unreadable())?;
            headers.insert(name, HeaderValue::from_maybe_shared(value).map_err(|_| unreadable())?);
        }
        Ok(())
    }
}

/// The length of the value that would be answered with this encoded word, if any would.
fn decoded_bytes(word: &[u8]) -> Option<usize> {
    let base64 = word.strip_prefix(WORD_START.as_bytes())?.strip_suffix(WORD_END.as_bytes())?;
    let value = base64_simd::STANDARD.decode_to_vec(base64).ok()?;
    (!value.is_ascii()).then_some(value.len())
}

/// Whether an object keeps the header of that name.
pub fn is_stored(name: &HeaderName) -> bool {
    name.as_str().starts_with(USER_PREFIX) || STANDARD_HEADERS.contains(name)
}

/// Whether one of the names in `Content-Encoding` is that of S3's framing.
pub fn is_aws_chunked(encoding: &[u8]) -> bool {
    encoding.trim_ascii().eq_ignore_ascii_case(b"aws-chunked")
}

/// `aws-chunked` describes the request, not the object.
fn without_aws_chunked(encodings: &[u8]) -> Cow<'_, [u8]> {
    let all = encodings.split(|&byte| byte == b',');
    if !all.clone().any(is_aws_chunked) {
        return encodings.into();
    }
    let others: Vec<_> = all.filter(|name| !is_aws_chunked(name)).map(<[u8]>::trim_ascii).collect();
    others.join(&b',').into()
}

#[cfg(test)]
mod tests {
    use s3s::header::X_AMZ_TAGGING;

    use super::*;
    use crate::checksum::Algorithm;

    #[test]
    fn the_first_format_stays_as_it_is() {
        let mut headers = HeaderMap::new();
        headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static("aws-chunked, gzip"));
        headers.insert(header::HOST, HeaderValue::from_static("not stored"));
        let record = ObjectRecord {
            headers: StoredHeaders::take(&mut headers).unwrap(),
            checksum: Some(Checksum::parse(Algorithm::Crc32c, "AQIDBA==-7").unwrap()),
            upload: Some(9),
            envelope: None,
        };
        let stored =
            b"\x01\x01\x10content-encoding\x04gzip\x01\x01\x04\x01\x02\x03\x04\x07\x01\x09";
        assert_eq!(record.encode(), stored[..]);
        assert_eq!(ObjectRecord::decode(stored).unwrap(), record);
    }

    #[test]
    fn tags_that_an_earlier_release_may_have_replaced_are_not_counted() {
        let headers = HeaderMap::from_iter([(X_AMZ_TAGGING, HeaderValue::from_static("a=1&b=2"))]);
        // The second ends with the same byte as an annex of this release.
        let counted = Checksum::parse(Algorithm::Crc32, "AQIDBA==-1").unwrap();
        for layout in [Layout::default(), Layout::new(vec![1], vec![counted])] {
            let annex = Annex { tags: Tags::in_headers(&headers).unwrap(), layout };
            let stored = ObjectRecord::default().encode_with_annex(&annex);
            let earlier = postcard::to_extend(&(ObjectRecord::default(), &annex), vec![FORMAT]);
            let count = |bytes: &[u8]| {
                ObjectRecord::decode_with_tags(bytes).unwrap().1.map(|it| it.count())
            };
            assert_eq!((count(&stored), count(&earlier.unwrap())), (Some(2), None));
            assert_eq!(ObjectRecord::decode_with_annex(&stored).unwrap().1, annex);
        }
    }

    #[test]
    fn a_newer_format_is_an_error_and_not_an_object_without_headers() {
        assert!(ObjectRecord::decode(&[ENCRYPTED + 1, 0, 0, 0]).is_err());
    }
}
