//! All that clients can learn of an object beside its name, bytes and date, in a form that outlasts
//! the disk. The stored records are taken apart field by field, so a new field does not compile
//! until it is carried too.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use cairn_cipher::Framing;
use cairn_cluster::{Coordinator, Description, ObjectInfo, ObjectLock};
use cairn_map::{Bucket, CatalogEntry};
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::checksum::{Algorithm, Checksum};
use crate::encryption::{Asked, Envelope, Keys, Sealing, Writer};
use crate::error::OrS3Error;
use crate::metadata::{Annex, ObjectRecord, Record, StoredHeaders, is_stored};
use crate::parts::Layout;
use crate::tags::Tags;
use crate::text;

/// One object or version, as an export lists it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectDescription {
    /// The length of its content.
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
    #[serde(default, skip_serializing_if = "Encryption::is_off")]
    encryption: Encryption,
}

/// What it takes to read the bytes that go with a description, if they are ciphertext.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Encryption {
    envelope: Option<Envelope>,
    /// The one that the envelope names, under its master key.
    cluster_key: Option<Bytes>,
}

impl Encryption {
    fn is_off(&self) -> bool {
        self.envelope.is_none()
    }
}

/// A put of the bytes that go with a description, and what to commit it with.
pub struct PutBack {
    /// Takes those bytes.
    pub writer: Writer,
    /// The commit must be [confined](Sealing::confine) by it.
    pub sealing: Sealing,
    /// The digest in its ETag.
    pub etag: [u8; 16],
    /// Its record.
    pub metadata: Bytes,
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
        let (ObjectRecord { headers, checksum, upload: _, envelope }, Annex { tags, layout }) =
            ObjectRecord::decode_with_annex(&metadata).ok()?;
        let Layout { last_sizes, checksums } = layout;
        let headers = headers.0.into_iter().map(|(name, value)| {
            let text = String::from_utf8(value.into());
            let value = text.map_or_else(|error| Value::Bytes(error.into_bytes()), Value::Text);
            Some((String::from_utf8(name.into()).ok()?, value))
        });
        Some(Self {
            size_bytes: info.content_bytes(),
            etag: text::etag(&info.attributes).value().into(),
            lock: info.lock(),
            headers: headers.collect::<Option<_>>()?,
            tags: tags_apart.map_or(Ok(tags), |it| Tags::decode(&it)).ok()?,
            checksum: checksum.map(NamedChecksum::of),
            last_part_sizes: last_sizes,
            part_checksums: checksums.into_iter().map(NamedChecksum::of).collect(),
            encryption: Encryption { envelope, cluster_key: None },
        })
    }

    /// Whether the bytes that go with it are ciphertext.
    pub fn is_encrypted(&self) -> bool {
        !self.encryption.is_off()
    }

    /// Whether only its client has its key.
    pub fn is_under_a_customers_key(&self) -> bool {
        self.encryption.envelope.is_some_and(|it| it.is_customers())
    }

    /// Adds the cluster key that it needs, if any, so that another cluster can take it. False if
    /// `catalog` lacks that.
    pub fn carry_key_from(&mut self, catalog: &BTreeSet<CatalogEntry>) -> bool {
        let Some(id) = self.encryption.envelope.and_then(|it| it.cluster_key()) else {
            return true;
        };
        self.encryption.cluster_key = catalog.iter().rev().find_map(|entry| match entry {
            CatalogEntry::Key(key) if key.id == id => Some(key.wrapped.clone()),
            _ => None,
        });
        self.encryption.cluster_key.is_some()
    }

    /// Begins to write such an object as `name`. Ciphertext is stored as it is, with its key wrapped
    /// anew, and only if this cluster can open that. Plaintext follows the bucket's default.
    pub async fn put_back(
        self,
        coordinator: &Arc<Coordinator>,
        keys: &Keys,
        bucket: &Bucket,
        name: &str,
    ) -> S3Result<PutBack> {
        let (size_bytes, lock, encryption) = (self.size_bytes, self.lock, self.encryption.clone());
        let malformed = |why| s3_error!(InvalidArgument, "{why}");
        let (etag, parts, mut record, annex) = self.into_stored().map_err(malformed)?;
        let sizes = annex.layout.sizes(parts, size_bytes).filter(|_| size_bytes <= i64::MAX as u64);
        let sizes = sizes.ok_or_else(|| malformed("the parts do not add up to the size"))?;
        let begin = |bytes| coordinator.put(bucket, name, bytes).with_lock(lock).with_parts(parts);
        let (writer, sealing) = match encryption.envelope {
            None => {
                let sealing = keys.sealing(bucket, name, Asked::Nothing).await?;
                record.envelope = sealing.envelope();
                (
                    sealing.writer(&sizes, |bytes| ready(Ok(begin(bytes)))).await.or_s3_error()?,
                    sealing,
                )
            }
            Some(envelope) => {
                let (envelope, sealing) =
                    keys.adopt(bucket, name, envelope, encryption.cluster_key.as_deref()).await?;
                record.envelope = Some(envelope);
                let overhead_bytes = Framing::new(sizes).overhead_bytes();
                (
                    Writer::verbatim(
                        begin(size_bytes + overhead_bytes).with_overhead(overhead_bytes),
                    ),
                    sealing,
                )
            }
        };
        Ok(PutBack { writer, sealing, etag, metadata: record.encode_with_annex(&annex) })
    }

    /// The digest and the count of parts in its ETag, and its metadata; or what is wrong with it.
    fn into_stored(self) -> Result<([u8; 16], u16, ObjectRecord, Annex), &'static str> {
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
        Ok((etag, parts, ObjectRecord { headers, checksum, ..ObjectRecord::default() }, annex))
    }
}
