//! What the index holds for a key.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::chunk::Chunk;
use crate::{Appearance, Attributes, Birth, Form, Geometry, Noted, ObjectStat, Stat, Version};

pub type Chunks = SmallVec<[Chunk; 1]>;

#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(from = "Stored<Object>")]
pub struct Entry {
    pub version: Version,
    /// `None` for a tombstone or a note.
    pub object: Option<Object>,
    /// The value, if it is a note.
    pub note: Option<Box<[u8]>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub attributes: Attributes,
    /// `None` if it is intact. Otherwise, how much of the body has no chunk at all.
    pub damage: Option<u64>,
    /// The body, in order. The metadata is in the last one.
    pub chunks: Chunks,
    /// A copy of the metadata, if that is short and the body long. It spares a get the seek from
    /// one end of the object to the other.
    #[serde(skip)]
    pub metadata: Option<Box<[u8]>>,
}

impl Object {
    fn size_bytes(&self) -> u64 {
        body_bytes(&self.chunks).saturating_add(self.damage.unwrap_or(0))
    }
}

/// How an entry is encoded. Every byte counts in a resident index, so the usual kind of object has
/// a form that leaves out what it does not use.
#[derive(Serialize, Deserialize)]
enum Stored<O> {
    Tombstone(StoredVersion),
    Object(StoredVersion, O),
    /// Intact, in one chunk, not put in parts, and written without a condition.
    Plain {
        order: Order,
        etag: [u8; 16],
        modified_ms: u64,
        chunk: Chunk,
    },
    WithMetadata(StoredVersion, O, Box<[u8]>),
    Note(StoredVersion, Box<[u8]>),
}

/// The part of a version that every write has.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Order {
    epoch: u64,
    /// The counter less the object's time. Both usually come from one clock, so this takes a byte.
    counter_offset: i64,
    #[serde(with = "postcard::fixint::le")]
    writer: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct StoredVersion {
    order: Order,
    /// `None` if `step` is zero and `born` is the epoch.
    step_and_born: Option<(u64, Birth)>,
}

impl StoredVersion {
    fn pack(Version { epoch, counter, writer, step, born }: Version, modified_ms: u64) -> Self {
        let counter_offset = counter.wrapping_sub(modified_ms).cast_signed();
        let step_and_born = Some((step, born)).filter(|&both| both != (0, Birth::new(epoch)));
        Self { order: Order { epoch, counter_offset, writer }, step_and_born }
    }

    fn unpack(self, modified_ms: u64) -> Version {
        let Order { epoch, counter_offset, writer } = self.order;
        let (step, born) = self.step_and_born.unwrap_or((0, Birth::new(epoch)));
        let counter = modified_ms.wrapping_add_signed(counter_offset);
        Version { epoch, counter, writer, step, born }
    }
}

fn modified_ms(object: &Option<Object>) -> u64 {
    object.as_ref().map_or(0, |object| object.attributes.modified_ms)
}

impl Serialize for Entry {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let version = StoredVersion::pack(self.version, modified_ms(&self.object));
        let stored = match (&self.object, self.chunks()) {
            (None, _) => match &self.note {
                Some(value) => Stored::Note(version, value.clone()),
                None => Stored::Tombstone(version),
            },
            (Some(object @ Object { metadata: Some(metadata), .. }), _) => {
                Stored::WithMetadata(version, object, metadata.clone())
            }
            (Some(Object { attributes, damage: None, .. }), &[chunk])
                if version.step_and_born.is_none()
                    && attributes.parts == 0
                    && attributes.tags_id.is_none()
                    && attributes.ambiguous_until_s.is_none()
                    && attributes.extension.is_empty()
                    && attributes.overhead_bytes == 0 =>
            {
                let Attributes { etag, modified_ms, .. } = *attributes;
                Stored::Plain { order: version.order, etag, modified_ms, chunk }
            }
            (Some(object), _) => Stored::Object(version, object),
        };
        stored.serialize(serializer)
    }
}

impl From<Stored<Object>> for Entry {
    fn from(stored: Stored<Object>) -> Self {
        let (version, object) = match stored {
            Stored::Tombstone(version) => (version, None),
            Stored::Note(version, value) => return Self::note(version.unpack(0), value),
            Stored::Object(version, object) => (version, Some(object)),
            Stored::WithMetadata(version, object, metadata) => {
                (version, Some(Object { metadata: Some(metadata), ..object }))
            }
            Stored::Plain { order, etag, modified_ms, chunk } => {
                let attributes = Attributes { etag, modified_ms, ..Attributes::default() };
                let object =
                    Object { attributes, damage: None, chunks: [chunk].into(), metadata: None };
                (StoredVersion { order, step_and_born: None }, Some(object))
            }
        };
        Self { version: version.unpack(modified_ms(&object)), object, note: None }
    }
}

pub fn body_bytes(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.body_bytes)).sum()
}

impl Entry {
    pub fn tombstone(version: Version) -> Self {
        Self { version, object: None, note: None }
    }

    pub fn note(version: Version, value: Box<[u8]>) -> Self {
        Self { version, object: None, note: Some(value) }
    }

    /// An object of which no byte is kept.
    pub fn lost(version: Version, attributes: Attributes, size_bytes: u64) -> Self {
        let (damage, chunks) = (Some(size_bytes), Chunks::new());
        let object = Some(Object { attributes, damage, chunks, metadata: None });
        Self { version, object, note: None }
    }

    pub fn chunks(&self) -> &[Chunk] {
        self.object.as_ref().map_or(&[], |object| &object.chunks)
    }

    pub fn is_damaged(&self) -> bool {
        self.object.as_ref().is_some_and(|object| object.damage.is_some())
    }

    pub fn appearance(&self) -> Appearance {
        let form = match (&self.object, &self.note) {
            (Some(_), _) if self.is_damaged() => Form::Damaged,
            (Some(_), _) => Form::Object,
            (None, Some(_)) => Form::Note,
            (None, None) => Form::Tombstone,
        };
        let object = self.object.as_ref().map(|it| (it.size_bytes(), it.attributes.extension));
        let (size_bytes, extension) = object.unwrap_or_default();
        Appearance { version: self.version, form, size_bytes, extension }
    }

    /// Whether it is a note that takes the place of `old`, a tombstone of its own version.
    pub fn annotates(&self, old: &Self) -> bool {
        self.note.is_some() && *old == Self::tombstone(self.version)
    }

    pub fn into_noted(self) -> Noted {
        Noted { version: self.version, value: self.note.map(Into::into) }
    }

    pub fn into_damaged(mut self) -> Self {
        if let Some(object) = &mut self.object {
            object.damage.get_or_insert(0);
        }
        self
    }

    pub fn stat(&self, geometry: &Geometry) -> Stat {
        let object = self.object.as_ref().map(|object| ObjectStat {
            size_bytes: object.size_bytes(),
            attributes: object.attributes,
            damaged: object.damage.is_some(),
            position: object.chunks.first().map_or(0, |chunk| geometry.device_offset(chunk.place)),
        });
        Stat { version: self.version, object }
    }

    /// The value that the index stores. It is empty for a key that has been forgotten.
    pub fn encode(entry: Option<&Self>) -> Box<[u8]> {
        entry.map(crate::codec::encode).unwrap_or_default().into()
    }

    /// The inverse of [`Self::encode`], for values that have passed [`Self::is_plausible`].
    pub fn decode(value: &[u8]) -> Option<Self> {
        crate::codec::decode(value)
    }

    /// Whether it would be decoded as one. Its first byte says which [form](Stored) it has.
    pub fn is_tombstone(value: &[u8]) -> bool {
        value.first() == Some(&0)
    }

    /// Whether a value that was read from disk can be used.
    pub fn is_plausible(value: &[u8], geometry: &Geometry) -> bool {
        value.is_empty()
            || Self::decode(value).is_some_and(|entry| {
                entry.chunks().len() <= geometry.most_chunks()
                    && entry.chunks().iter().all(|chunk| chunk.is_plausible(geometry))
            })
    }
}

/// The size of the index's live contents, before compression. It is kept exactly, so that whether
/// a put is admitted depends on what is stored and not on when runs were last compacted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub entries: u64,
    pub bytes: u64,
}

impl Tally {
    /// Counts a change of `key`'s value from one length to another; zero means no entry.
    pub fn count(&mut self, key: &[u8], old_value_bytes: usize, new_value_bytes: usize) {
        if old_value_bytes > 0 {
            self.entries = self.entries.saturating_sub(1);
            self.bytes = self.bytes.saturating_sub((key.len() + old_value_bytes) as u64);
        }
        if new_value_bytes > 0 {
            self.entries += 1;
            self.bytes += (key.len() + new_value_bytes) as u64;
        }
    }
}
