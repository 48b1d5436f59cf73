//! What a store is asked, and what it answers.

use std::ops::Range;

use bytes::Bytes;
use cairn_disk::{IoError, Priority};
use serde::{Deserialize, Serialize};

use crate::{Attributes, Block, Version};

/// Keys are opaque, and ordered bytewise.
pub type Key = Bytes;

/// The longest key: S3's 1,024 bytes, and room for what the cluster adds to them.
pub const MAX_KEY_BYTES: usize = 1280;

/// The longest value of a [note](crate::Handle::put_note).
pub const MAX_NOTE_BYTES: usize = 1024;

/// What the index knows of a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stat {
    /// The highest version written.
    pub version: Version,
    /// `None` for a tombstone.
    pub object: Option<ObjectStat>,
}

impl Stat {
    /// The length of the body. A tombstone has none.
    pub fn size_bytes(&self) -> u64 {
        self.object.map_or(0, |object| object.size_bytes)
    }

    /// Whether it is an object that is known to be damaged.
    pub fn is_damaged(&self) -> bool {
        self.object.is_some_and(|object| object.damaged)
    }

    /// Whether it is damaged, and the disk keeps none of its bytes. Otherwise the fault may pass.
    pub fn is_lost(&self) -> bool {
        self.object.is_some_and(|object| object.damaged && object.position == 0)
    }
}

/// What the index knows of an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectStat {
    /// The length of the body.
    pub size_bytes: u64,
    /// As they were put.
    pub attributes: Attributes,
    /// Some of its bytes are known to be lost. A put of the same version mends it.
    pub damaged: bool,
    /// Where on the disk it starts for now, or 0 if nowhere. Sort by this to read many objects in disk order.
    pub position: u64,
}

/// What the index has for a key that is read as a [note](crate::Handle::put_note).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Noted {
    /// The highest version written.
    pub version: Version,
    /// `None` if that is a tombstone or an object.
    pub value: Option<Bytes>,
}

/// Everything about a new object but its body.
#[derive(Debug, Clone)]
pub struct Header {
    /// Where it goes.
    pub key: Key,
    /// It is kept only if this is higher than the key's version.
    pub version: Version,
    /// Kept in the index.
    pub attributes: Attributes,
    /// Opaque, at most one block, and kept next to the body.
    pub metadata: Bytes,
}

/// How a write ended. Either way, the key now durably has that version or a higher one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Written {
    /// The write took effect.
    Applied,
    /// The key already had this version, which is at least as high.
    Superseded(Version),
}

/// Which bytes of an open object to read.
#[derive(Debug, Clone)]
pub struct Span {
    /// Of the body; clipped to its size. May be empty.
    pub range: Range<u64>,
    /// Whether to read the metadata too. For a small object that costs no further disk read.
    pub metadata: bool,
    /// Whether a client waits for it.
    pub priority: Priority,
}

/// The verified start of a [`Span`]: whole blocks, about a megabyte at most.
///
/// The first block may start before the range and the last may end after it. Unless the range
/// was empty there is at least one; ask again for the rest.
#[derive(Debug, Clone, Default)]
pub struct Piece {
    /// The object's metadata, if it was asked for.
    pub metadata: Option<Bytes>,
    /// Where in the body the first block starts.
    pub offset: u64,
    /// Consecutive blocks.
    pub blocks: Vec<Block>,
}

/// Part of an ordered scan.
#[derive(Debug, Clone)]
pub struct Page<T = Stat> {
    /// In key order, tombstones included.
    pub entries: Vec<(Key, T)>,
    /// Where to go on from, or `None` at the end. A page may be short, or empty, before the end.
    pub next: Option<Key>,
}

/// What a reader can tell of an entry. Where its bytes lie is no part of that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appearance {
    /// The highest version written.
    pub version: Version,
    /// What that is.
    pub form: Form,
    /// The length of the body, if it is an object.
    pub size_bytes: u64,
    /// That of its [`Attributes`], likewise.
    pub extension: crate::Extension,
}

/// What an entry holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// Nothing.
    Tombstone,
    /// A [note](crate::Handle::put_note), which a [`Stat`] shows as a tombstone.
    Note,
    /// An intact object.
    Object,
    /// An object of which some bytes are known to be lost.
    Damaged,
}

/// Keeps something up to date with the index, such as digests.
///
/// It is called inside the store, so it must be quick and must not call the store. It sees writes
/// as they are accepted, which is before they are durable.
pub trait Observer: Send {
    /// `key` went from `old` to `new`. What was there before observing began comes with no `old`.
    fn changed(&mut self, key: &[u8], old: Option<Appearance>, new: Option<Appearance>);

    /// Comes in place of that for a write that has just been accepted, if it leaves an object's ETag,
    /// length and date as they were.
    fn amended(&mut self, key: &[u8], old: Appearance, new: Appearance) {
        self.changed(key, Some(old), Some(new));
    }

    /// All that it has concluded from those calls, for a checkpoint to keep.
    fn save(&self) -> Option<Vec<u8>>;

    /// Takes over what an earlier observer has saved, before any other call. If it cannot use that it
    /// changes nothing and gives false, and is then shown the whole index.
    fn restore(&mut self, saved: &[u8]) -> bool;

    /// Ends a [recount](crate::Handle::recount). It has now been shown the same index as the store's
    /// own observer.
    fn end_recount(&mut self) {}
}

/// Names a disk for as long as it is not formatted again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Label(pub [u8; 32]);

/// What opening a disk found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Opened {
    /// As it was formatted.
    pub label: Label,
    /// How many times it has been opened, this time included. Durable before this is reported.
    pub openings: u64,
    /// The flush count that it had reached. See [`Stats::flush_count`].
    pub flush_count: u64,
    /// How it had stopped.
    pub tail: Tail,
    /// How many extents it has on flash, if it has a flash area.
    pub flash_extents: u32,
    /// It has lost a flash area, and with it perhaps writes that it had acknowledged. Every opening
    /// says so until [`Handle::forget_going_back`](crate::Handle::forget_going_back).
    pub gone_back: bool,
}

/// How far the end of the log can be trusted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Tail {
    /// The store was closed, or is new. Nothing is missing.
    Clean,
    /// The store crashed. Nothing acknowledged is missing, unless the last batches have also
    /// rotted: that looks the same as a torn write, and only a peer can tell.
    Uncertain,
}

/// Something that a store reports unasked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// A read, a scrub or garbage collection found that an object has lost bytes.
    Damaged {
        /// Which object.
        key: Key,
        /// The version to fetch again.
        version: Version,
    },
    /// The store takes no more writes, and the disk should be replaced.
    Failed(Error),
}

/// Why a request failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No room. Nothing was written.
    #[error("the disk is full; delete objects or add disks")]
    Full,
    /// It would not fit even if the disk were empty. Nothing was written.
    #[error("the object, its key or its metadata is too large for this disk")]
    TooLarge,
    /// An upload brought more or fewer bytes than it announced. Nothing was written.
    #[error("the upload's length is not the one it announced")]
    WrongLength,
    /// A link named a part that is not here, intact, at that version. Nothing was written.
    #[error("part {0} of the link is missing, damaged or of another version")]
    MissingPart(usize),
    /// The bytes of this version are lost. To a write: it is superseded, but by a damaged object.
    #[error("the stored bytes of version {0:?} are damaged; repair them from a replica")]
    Damaged(Version),
    /// Both copies of the index block for this key are lost, so it may have any version or none.
    #[error("part of the disk's index is unreadable; rebuild the disk from its peers")]
    Unknown,
    /// A write or a flush failed, or reads did all over the disk. Writes that were in flight may or
    /// may not have happened.
    #[error("the disk has failed ({0}); {advice}", advice = .0.advice())]
    Failed(IoError),
    /// The store was closed, or the upload or reader was.
    #[error("the store is closed")]
    Closed,
    /// The reader of a note does not understand its value. That has passed its checksum, so it is no rot.
    #[error(
        "the disk has a note that this build cannot read; run the newest build that has used it"
    )]
    ForeignNote,
}

/// Why a disk could not be opened. Nothing on it has been changed, except that after `Io` or a
/// `Damaged` index the opening may have been recorded.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// It starts and ends with zeros, or its formatting was cut short.
    #[error("the disk is blank; format it first")]
    Blank,
    /// There is something else where the superblock should be.
    #[error("this is not a Cairn disk; check the path, or `replace` it to erase what it has")]
    Foreign,
    /// Another release formatted it.
    #[error(
        "the disk has format {0}, which this program cannot read; {advice}",
        advice = match .0 {
            1 => "commit 8f6f3dc wrote it, so see docs/upgrading.md",
            _ => "run the release that wrote it",
        }
    )]
    OtherFormat(u32),
    /// Rot hides which keys were written, so the disk can answer for none.
    #[error("the disk's {0} is damaged beyond repair; replace it")]
    Damaged(&'static str),
    /// The sizes asked for, or found, do not work.
    #[error("{0}")]
    Geometry(String),
    /// The device failed.
    #[error("the disk has failed ({0}); {advice}", advice = .0.advice())]
    Io(IoError),
    /// Its latest writes are in a flash area that it cannot use. This says why not.
    #[error(
        "the disk's latest writes are in a flash area that {0}; bring that back, or give it up"
    )]
    Flash(String),
}

/// Whether a read waits for earlier writes to its key. Either way it shows only what is durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sight {
    /// It waits for all that the store has accepted.
    Latest,
    /// It may go past those that have not been answered, as if they had not yet arrived.
    Past {
        /// Writes with versions from earlier epochs are waited for all the same.
        epoch: u64,
    },
}
