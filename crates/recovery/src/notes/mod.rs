//! What a disk keeps about itself. Notes are never replicated, and can be written to a full disk.
//!
//! `table.rs` has every kind. Each is a [note of the store](Handle::put_note) under a [local](key::local)
//! key: the kind's prefix, and then a name if the disk has several of that kind.

pub mod arrivals;
pub mod earlier;
pub mod table;

use bytes::Bytes;
use cairn_map::PartitionId;
use cairn_store::{Error, Handle, Key, Noted, Pending, Version, Written};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::earlier::FromTombstone;
pub use self::earlier::convert;
pub use self::table::*;
use crate::key;

const PAGE_ENTRIES: usize = 1024;

/// One kind of note. Only the table implements it.
pub trait Note: Serialize + DeserializeOwned + FromTombstone {
    /// Tells the notes of this kind apart.
    type Name: Name;
    /// What their keys start with.
    const PREFIX: &[u8];

    /// Of two notes of one name the disk keeps the higher, in whichever order they are written.
    fn rank(&self) -> (u64, u64);

    /// Where the one of that name is kept.
    fn key(name: &Self::Name) -> Key {
        key::local(&[Self::PREFIX, &name.to_bytes()].concat())
    }
}

/// The end of a note's key.
pub trait Name: Sized {
    /// Numbers are big-endian, so that the keys sort as they do.
    fn to_bytes(&self) -> Vec<u8>;
    /// `None` if the key is not one of these.
    fn from_bytes(bytes: Bytes) -> Option<Self>;
}

/// The note of a kind of which a disk has one at most.
pub async fn read<N: Note<Name = ()>>(store: &Handle) -> Result<Option<N>, Error> {
    read_one(store, &()).await
}

/// The note of this kind with this `name`.
pub async fn read_one<N: Note>(store: &Handle, name: &N::Name) -> Result<Option<N>, Error> {
    store.note(N::key(name)).await?.as_ref().map(decode).transpose()
}

/// All of one kind, in the order of their names. It leaves out those in a lost leaf of the index.
pub async fn read_all<N: Note>(store: &Handle) -> Result<Vec<(N::Name, N)>, Error> {
    let decode = |(name, noted)| Ok((name, decode(&noted)?));
    scan::<N>(store).await?.into_iter().map(decode).collect()
}

/// Submits it at once, and is done when it or a higher one is durable.
pub fn write<N: Note>(store: &Handle, name: &N::Name, note: &N) -> Pending<Written> {
    store.put_note(N::key(name), version_of(note), encode(note))
}

/// Whether it or a higher one is in the log, so that any later flush covers it.
pub fn is_logged<N: Note>(store: &Handle, name: &N::Name, note: &N) -> bool {
    store.has_accepted(&N::key(name), version_of(note))
}

/// Drops the note of that name, if there is one.
pub async fn forget<N: Note>(store: &Handle, name: &N::Name) -> Result<(), Error> {
    let key = N::key(name);
    if let Some(stat) = store.stat(key.clone()).await? {
        store.forget(key, stat.version).await?;
    }
    Ok(())
}

async fn scan<N: Note>(store: &Handle) -> Result<Vec<(N::Name, Noted)>, Error> {
    let (mut found, mut next) = (Vec::new(), Some(start::<N>()));
    while let Some(start) = next {
        let more;
        (more, next) = page::<N>(store, start).await?;
        found.extend(more);
    }
    Ok(found)
}

/// Where the first [`page`] of a kind starts.
pub fn start<N: Note>() -> Key {
    key::local(N::PREFIX)
}

/// Some notes of one kind, and where the next page starts.
pub async fn page<N: Note>(
    store: &Handle,
    from: Key,
) -> Result<(Vec<(N::Name, Noted)>, Option<Key>), Error> {
    let prefix = start::<N>();
    let page = store.notes(from, Some(key::beyond(&prefix)), PAGE_ENTRIES).await?;
    let name = |(key, noted): (Key, _)| Some((Name::from_bytes(key.slice(prefix.len()..))?, noted));
    Ok((page.entries.into_iter().filter_map(name).collect(), page.next))
}

fn version_of(note: &impl Note) -> Version {
    let (epoch, counter) = note.rank();
    Version { epoch, counter, ..Version::default() }
}

fn encode(note: &impl Note) -> Bytes {
    postcard::to_stdvec(note).expect("a note is plain data").into()
}

fn decode<N: Note>(Noted { version, value }: &Noted) -> Result<N, Error> {
    let note = match value {
        Some(value) => postcard::from_bytes(value).ok(),
        None => N::from_tombstone(*version),
    };
    note.ok_or(Error::ForeignNote)
}

impl Name for () {
    fn to_bytes(&self) -> Vec<u8> {
        Vec::new()
    }

    fn from_bytes(bytes: Bytes) -> Option<Self> {
        bytes.is_empty().then_some(())
    }
}

impl Name for Bytes {
    fn to_bytes(&self) -> Vec<u8> {
        self.to_vec()
    }

    fn from_bytes(bytes: Bytes) -> Option<Self> {
        Some(bytes)
    }
}

impl Name for String {
    fn to_bytes(&self) -> Vec<u8> {
        self.clone().into()
    }

    fn from_bytes(bytes: Bytes) -> Option<Self> {
        Self::from_utf8(bytes.into()).ok()
    }
}

macro_rules! numbers_are_names {
    ($($number:ty),*) => {$(
        impl Name for $number {
            fn to_bytes(&self) -> Vec<u8> {
                self.to_be_bytes().into()
            }

            fn from_bytes(bytes: Bytes) -> Option<Self> {
                bytes[..].try_into().ok().map(Self::from_be_bytes)
            }
        }
    )*};
}

numbers_are_names!(u16, u64);

/// One partition of so many.
impl Name for (u32, PartitionId) {
    fn to_bytes(&self) -> Vec<u8> {
        [self.0, self.1.0].map(u32::to_be_bytes).concat()
    }

    fn from_bytes(bytes: Bytes) -> Option<Self> {
        let (&[count, id], []) = bytes.as_chunks() else { return None };
        Some((u32::from_be_bytes(count), PartitionId(u32::from_be_bytes(id))))
    }
}
