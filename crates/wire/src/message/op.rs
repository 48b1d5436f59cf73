//! What a replica is asked.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::{BucketId, DiskId};
use cairn_store::{Attributes, Block, Key, Stat, Version};
use serde::{Deserialize, Serialize};

use super::VersionScan;
#[cfg(doc)]
use super::{Refusal, Reply};
use crate::ByteRange;
use crate::deleted_dates::DeletedDates;

/// What a replica is asked.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Op {
    /// The key's durable version, from memory. Gives [`Reply::Stat`].
    Stat { key: Key },
    /// The same, once nothing from an earlier epoch can change it. Gives [`Reply::Stat`].
    Attest { key: Key },
    /// Has later writes of the key in this epoch go above. Gives [`Reply::Reserved`].
    Reserve { key: Key, reservation: Reservation },
    /// Which plain writes of the key may have failed half way. Gives [`Reply::Unfinished`].
    Unfinished { key: Key },
    /// Joins the queue of the key's conditional writers. Gives [`Reply::Done`] at its head, or
    /// after a moment [`Reply::Queued`].
    Lock { key: Key, lease: LeaseId },
    /// Leaves that queue. Gives [`Reply::Done`].
    Unlock { key: Key, lease: LeaseId },
    /// The version, the metadata and the start of `range`. Gives [`Reply::Opened`], or to a get
    /// [`Reply::Occupied`].
    Open { key: Key, range: ByteRange, opener: Opener },
    /// Keeps `version` readable under `lease`, reading nothing. Gives [`Reply::Done`].
    Hold { key: Key, version: Version, lease: LeaseId },
    /// More of an opened object, from within one window. Gives [`Reply::Window`].
    Read { lease: LeaseId, range: Range<u64> },
    /// The reader or the upload is still wanted, though nothing moves. Gives [`Reply::Done`].
    Renew { lease: LeaseId },
    /// How long the first window of a get would wait. Gives [`Reply::Queue`].
    Queue,
    /// Whether a body and metadata of this size would fit, in place of what it `replaces`. Gives [`Reply::Room`].
    Room { size_bytes: u64, replaces: Option<Key> },
    /// Whether an entry for `key` would fit in the headroom. Gives [`Reply::Room`].
    RoomForEntry { key: Key, purpose: EntryFor },
    /// The next bytes of a streamed put, the first of which begin it. Gives [`Reply::Done`].
    Append {
        lease: LeaseId,
        size_bytes: u64,
        offset: u64,
        /// Gets will come to this member, so its cache may want the body.
        home: bool,
        #[serde(skip)]
        blocks: Vec<Block>,
    },
    /// Ends an opened object or a streamed put. Gives [`Reply::Done`].
    Release { lease: LeaseId },
    /// A client's write. Gives [`Reply::Done`] once that version or a higher one is durable.
    Commit { key: Key, version: Version, content: Content },
    /// Copy the key from another replica, unless `version` is already here. Gives [`Reply::Stat`].
    Pull { key: Key, version: Version, from: DiskId },
    /// A page of the index. Gives [`Reply::Page`].
    Scan(Scan),
    /// What a former member has and this one lacks: a tombstone, a streamed object, or a loss. Like a
    /// copy, and unlike a commit, it may be from before the seal. Gives [`Reply::Done`].
    HandOver { key: Key, version: Version, content: Content },
    /// Marks this version as [disputed](Version::disputed), if the disk has it.
    Dispute { key: Key, version: Version },
    /// Whether it is at work on a background `Open` of the key. Gives [`Reply::Done`] if it is.
    IsOpening { key: Key },
    /// The dates of a closed bucket, whose name has this hash. Gives [`Reply::DeletedDates`].
    DeletedDates { bucket: BucketId, name: u64 },
    /// Notes these too. Gives [`Reply::Done`] once they are durable.
    InheritDates(DeletedDates),
    /// Makes what has been appended under `lease` so far readable under it, in place of a commit.
    /// Gives [`Reply::Done`].
    Recall { lease: LeaseId },
    /// Gives [`Reply::Done`] once the disk has the caller's map, and has flushed the bucket's mode of
    /// versioning.
    NoteMode { bucket: BucketId },
    /// For the cache: a whole object that was read elsewhere, as this disk was busy. Gives
    /// [`Reply::Done`].
    Cache {
        key: Key,
        stat: Box<Stat>,
        metadata: Bytes,
        #[serde(skip)]
        blocks: Vec<Block>,
    },
    /// Whether a large put may begin. Gives [`Reply::Done`], or [`Refusal::Overloaded`].
    MayPut,
    /// The day since which the disk has surely had the version with this date. Gives [`Reply::Clock`].
    HeldSince { key: Key, date_ms: u64 },
    /// Like `Scan`, but the page may [leave out](super::Skip::Hidden) names that show no object.
    ScanObjects(Scan),
}

impl Op {
    /// The part of an object's body that it carries.
    pub fn blocks(&self) -> &[Block] {
        match self {
            Self::Append { blocks, .. }
            | Self::Cache { blocks, .. }
            | Self::Commit {
                content: Content::Object { body: Source::Inline(blocks), .. }, ..
            } => blocks,
            _ => &[],
        }
    }
}

/// What a voter is asked to reserve.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Reservation {
    /// The version of a plain write, in the epoch of the call.
    Write { counter: u64, writer: u64 },
    /// The version of a plain write from an earlier epoch, which is about to be sent again.
    Resent(Version),
    /// A counter under which only a claim will write.
    Counter(u64),
}

/// Whom an object is opened for.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Opener {
    /// A get that has yet to choose its version and its source.
    Get {
        /// If the disk would keep it waiting for longer, it will look for a better one.
        max_wait: Option<Duration>,
        /// Whether gets of this key come here first, so that it is worth caching here.
        home: bool,
    },
    /// A stream or a copy that a client waits for.
    Foreground,
    /// A copy that no client waits for.
    Background,
}

impl From<Priority> for Opener {
    fn from(priority: Priority) -> Self {
        if priority == Priority::Background { Self::Background } else { Self::Foreground }
    }
}

/// What a commit writes.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Content {
    /// A delete.
    Tombstone,
    /// An object.
    Object { attributes: Attributes, metadata: Bytes, body: Source },
}

/// Where a replica finds the body of a commit.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Source {
    /// In the message.
    Inline(#[serde(skip)] Vec<Block>),
    /// In what was appended under this lease.
    Streamed(LeaseId),
    /// In these parts of the upload recorded at this key.
    Parts(Key, Vec<(u16, Version)>),
    /// In this version of another key of the partition.
    Shared(Box<(Key, Version)>),
    /// Nowhere. Unlike an empty body in the message, this is taken on a full disk.
    Nothing,
    /// It had this many bytes, and no disk has them all. Only for a hand-over.
    Lost(u64),
    /// Like `Shared`, but this one disk refuses it if the metadata would use its headroom.
    SharedIfRoom(Box<(Key, Version)>, DiskId),
    /// Like `Shared`, but the other stays. So its bytes, which are so many, need room as in a put.
    SharedBeside(Box<(Key, Version)>, u64),
}

/// Asks for one page of a disk's keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Scan {
    pub range: Range<Key>,
    pub limit: usize,
    pub folding: Option<Folding>,
    pub versions: Option<VersionScan>,
}

impl Scan {
    /// The most entries in one answer.
    pub const MAX_ENTRIES: usize = 2048;
}

/// How a listing rolls keys up into common prefixes.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Folding {
    /// How much of every key is the listing's prefix, in which no delimiter counts.
    pub skip_bytes: usize,
    pub delimiter: Bytes,
}

impl Folding {
    /// The common prefix that `key` is rolled up into, if any.
    pub fn prefix<'a>(&self, key: &'a [u8]) -> Option<&'a [u8]> {
        let name_end = crate::key::HEAD_BYTES + crate::key::Parsed::of(key)?.name.len();
        let mut places = key.get(self.skip_bytes..name_end)?.windows(self.delimiter.len().max(1));
        let at = places.position(|place| place == self.delimiter)?;
        Some(&key[..self.skip_bytes + at + self.delimiter.len()])
    }
}

/// Names an upload or a reader that a replica keeps between calls. Drawn at random.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Why a client adds an entry, which decides how much of the headroom it may use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryFor {
    /// To delete a key that has no object. There is no end to those.
    Absence,
    /// To end an upload, or delete an object on a condition, where that frees less than it takes.
    Ending,
}
