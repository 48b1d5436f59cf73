//! All that clients can learn of an object beside its name, bytes and date, in a form that outlasts
//! the disk. The stored records are taken apart field by field, so a new field does not compile
//! until it is carried too.

use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_cluster::{Description, ObjectInfo, ObjectLock};
use cairn_store::Attributes;
use hyper::header::{HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};

use crate::checksum::{Algorithm, Checksum};
use crate::metadata::{Annex, ObjectRecord, Record, StoredHeaders, is_stored};
use crate::parts::Layout;
use crate::tags::Tags;
use crate::text;

/// One object or version, as an export lists it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectDescription {
    /// The length of its body.
    pub size_bytes: u64,
    /// Without quotes.
    pub etag: String,
    /// Its retention and legal hold.
    pub lock: ObjectLock,
    /// The standard ones, and the user's own.
    headers: BTreeMap<String, Value>,
    tags: Tags,
    checksum: Option<NamedChecksum>,
    /// As in a [`Layout`].
    last_part_sizes: Vec<u64>,
    part_checksums: Vec<NamedChecksum>,
}

/// A header's value need not be UTF-8.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Value {
    Text(String),
    Bytes(Vec<u8>),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct NamedChecksum {
    algorithm: String,
    value: String,
}

impl NamedChecksum {
    fn of(checksum: Checksum) -> Self {
        Self { algorithm: checksum.algorithm.name().into(), value: checksum.to_string() }
    }

    fn parse(self) -> Result<Checksum, &'static str> {
        let parsed =
            Algorithm::named(&self.algorithm).and_then(|it| Checksum::parse(it, &self.value));
        parsed.or(Err("a checksum is malformed"))
    }
}

impl ObjectDescription {
    /// `None` if what is stored is of a format that this build does not know.
    pub fn of(
        info: &ObjectInfo,
        Description { metadata, tags_apart }: Description,
    ) -> Option<Self> {
        // The upload only lets a client repeat its completion.
        let (ObjectRecord { headers, checksum, upload: _ }, Annex { tags, layout }) =
            ObjectRecord::decode_with_annex(&metadata).ok()?;
        let Layout { last_sizes, checksums } = layout;
        let headers = headers.0.into_iter().map(|(name, value)| {
            let text = String::from_utf8(value.into());
            let value = text.map_or_else(|error| Value::Bytes(error.into_bytes()), Value::Text);
            Some((String::from_utf8(name.into()).ok()?, value))
        });
        Some(Self {
            size_bytes: info.size_bytes,
            etag: text::etag(&info.attributes).value().into(),
            lock: info.lock(),
            headers: headers.collect::<Option<_>>()?,
            tags: tags_apart.map_or(Ok(tags), |it| Tags::decode(&it)).ok()?,
            checksum: checksum.map(NamedChecksum::of),
            last_part_sizes: last_sizes,
            part_checksums: checksums.into_iter().map(NamedChecksum::of).collect(),
        })
    }

    /// The attributes, but for a date, and the metadata of such an object; or what is wrong with it.
    pub fn into_stored(self) -> Result<(Attributes, Bytes), &'static str> {
        let (digest, parts) = self.etag.split_once('-').unwrap_or((&self.etag, "0"));
        let (etag, parts) = text::parse_hex(digest.as_bytes())
            .zip(parts.parse().ok())
            .ok_or("the ETag is malformed")?;
        let headers = self.headers.into_iter().map(|(name, value)| {
            let value = match value {
                Value::Text(text) => Bytes::from(text),
                Value::Bytes(bytes) => Bytes::from(bytes),
            };
            HeaderName::from_lowercase(name.as_bytes()).ok().filter(is_stored)?;
            HeaderValue::from_bytes(&value).is_ok().then(|| (name.into(), value))
        });
        let headers =
            StoredHeaders(headers.collect::<Option<_>>().ok_or("a header cannot be stored")?);
        let checksum = self.checksum.map(NamedChecksum::parse).transpose()?;
        let checksums = self.part_checksums.into_iter().map(NamedChecksum::parse);
        let annex = Annex {
            tags: Tags::from_set(self.tags.into_set()).or(Err("the tags break S3's rules"))?,
            layout: Layout {
                last_sizes: self.last_part_sizes,
                checksums: checksums.collect::<Result<_, _>>()?,
            },
        };
        Ok((
            Attributes { etag, parts, extension: self.lock.into(), ..Attributes::default() },
            ObjectRecord { headers, checksum, upload: None }.encode_with_annex(&annex),
        ))
    }
}
