//! What a coordinator is asked, and what it answers.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use cairn_store::{Attributes, Stat, Version};
use serde::{Deserialize, Serialize};

use crate::extension::ObjectExtension;
use crate::{ObjectLock, Position, Protection, VersionId};

/// The longest key that a client may use.
pub const MAX_KEY_BYTES: usize = 1024;
/// The end of the year 9999, in milliseconds since 1970. HTTP has no later date.
pub const LAST_DATE_MS: u64 = 253_402_300_799_000;

/// Which bytes of an object to read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ByteRange {
    /// None: only what is known about it.
    Nothing,
    /// From this offset to the end.
    From(u64),
    /// From the first offset to the second, which is included.
    Between(u64, u64),
    /// This many, at the end.
    Last(u64),
}

impl ByteRange {
    /// The whole object.
    pub const ALL: Self = Self::From(0);

    /// What it means for an object of `size_bytes`. Empty if nothing of it lies inside.
    pub fn clip(self, size_bytes: u64) -> Range<u64> {
        let (start, end) = match self {
            Self::Nothing => (0, 0),
            Self::From(first) => (first, size_bytes),
            Self::Between(first, last) => (first, last.saturating_add(1).min(size_bytes)),
            Self::Last(count) => (size_bytes.saturating_sub(count), size_bytes),
        };
        if start < end { start..end } else { 0..0 }
    }
}

/// How to read an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Read {
    /// Which bytes.
    pub range: ByteRange,
    /// Answer with what the last survivor of three replicas has, rather than with
    /// [`Error::PossiblyStale`].
    ///
    /// Off by default, as the answer may be old. Ask for it when an old value is better than none.
    /// No gain was measured. See `journal/a-failed-put-that-rots.md`.
    pub possibly_stale: bool,
}

impl From<ByteRange> for Read {
    fn from(range: ByteRange) -> Self {
        Self { range, possibly_stale: false }
    }
}

/// Which object a request is for. A name alone stands for its current version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Address<'a> {
    /// The key as the client knows it.
    pub name: &'a str,
    /// `None` for the current version.
    pub version_id: Option<VersionId>,
}

impl<'a, T: AsRef<str> + ?Sized> From<&'a T> for Address<'a> {
    fn from(name: &'a T) -> Self {
        Self { name: name.as_ref(), version_id: None }
    }
}

/// What is known of an object without reading it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ObjectInfo {
    /// Orders the writes to its key.
    pub version: Version,
    /// The length of its body, as it is stored.
    pub size_bytes: u64,
    /// Its ETag and time.
    pub attributes: Attributes,
    /// Which version of its name it is.
    pub version_id: VersionId,
}

impl ObjectInfo {
    /// `None` for a tombstone. Only its key tells its id, so it is taken for a null version.
    pub fn of(stat: &Stat) -> Option<Self> {
        let object = stat.object?;
        let (size_bytes, attributes) = (object.size_bytes, object.attributes);
        Some(Self { version: stat.version, size_bytes, attributes, version_id: VersionId::Null })
    }

    /// The length that clients know it by.
    pub fn content_bytes(&self) -> u64 {
        self.size_bytes.saturating_sub(self.attributes.overhead_bytes)
    }

    /// Its retention and legal hold.
    pub fn lock(&self) -> ObjectLock {
        (&self.attributes).into()
    }

    /// Where it stands among the versions of its name.
    pub fn position(&self) -> Position {
        self.version_id.position(self.version, Some(&self.attributes))
    }

    /// Whether it is a delete marker.
    pub fn is_marker(&self) -> bool {
        ObjectExtension::of(&self.attributes.extension).is_marker
    }
}

/// What a delete has done.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Deletion {
    /// That of the tombstone or the marker which it wrote.
    pub version: Version,
    /// The delete marker that it added or, for a delete by id, removed.
    pub marker: Option<VersionId>,
}

/// One line of a listing of versions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ListedVersion {
    /// It may be a marker.
    pub info: ObjectInfo,
    /// Whether it is the current version of its name.
    pub is_latest: bool,
}

/// What a conditional write demands of the object that it replaces, which is `None` if there is
/// none. It may be asked several times.
pub type Condition<'a> = dyn Fn(Option<&ObjectInfo>) -> bool + Send + Sync + 'a;

/// Which page of a listing.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ListQuery {
    /// Only keys that start with this.
    pub prefix: String,
    /// Keys that are alike up to where this first follows the prefix are shown as one.
    pub delimiter: Option<String>,
    /// Only keys and common prefixes that sort after this.
    pub after: Option<String>,
    /// The most entries and common prefixes, together.
    pub limit: usize,
    /// As for [`Read::possibly_stale`].
    pub possibly_stale: bool,
}

/// One page of a listing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Listing<T> {
    /// In key order.
    pub entries: Vec<(String, T)>,
    /// In order, each ending with the delimiter.
    pub prefixes: Vec<String>,
    /// If there is more: the last key or prefix here, to pass as [`ListQuery::after`].
    pub next: Option<String>,
}

/// Names a multipart upload. Ids sort by when they were made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UploadId(pub u128);

impl UploadId {
    /// When the upload began, in milliseconds since 1970.
    pub fn created_ms(self) -> u64 {
        (self.0 >> 64) as u64
    }
}

impl fmt::Display for UploadId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for UploadId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        u128::from_str_radix(text, 16).map(Self).map_err(|_| Error::NoSuchUpload)
    }
}

impl FromStr for VersionId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::from_text(text).ok_or(Error::InvalidVersionId)
    }
}

/// Why a request failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No bucket has that name.
    #[error("the bucket does not exist")]
    NoSuchBucket,
    /// A bucket already has that name.
    #[error("the bucket already exists")]
    BucketExists,
    /// The bucket holds objects.
    #[error("the bucket is not empty; delete its objects first")]
    BucketNotEmpty,
    /// The key has no value.
    #[error("the key does not exist")]
    NoSuchKey,
    /// The upload was completed, aborted or never begun.
    #[error("the upload does not exist; it may have been completed or aborted, or have expired")]
    NoSuchUpload,
    /// The part with this number is missing or has another ETag.
    #[error("part {0} was not uploaded, or has another ETag")]
    InvalidPart(u16),
    /// The parts are out of order, or there are none.
    #[error("list one part or more, in ascending order of number")]
    InvalidPartOrder,
    /// The part with this number is not the last, and is too small.
    #[error("part {0} is too small; only the last part may be")]
    PartTooSmall(u16),
    /// A conditional write found something other than it demanded. Nothing was written.
    #[error("the key does not hold what the condition demands")]
    ConditionFailed {
        /// Whether it found an object.
        exists: bool,
    },
    /// A conditional write did not get its turn among others of its key. Nothing was written.
    #[error("other conditional writes of this key came first; try again")]
    Conflict,
    /// A body was longer or shorter than announced. Nothing was written.
    #[error("the body's length is not the one announced")]
    WrongLength,
    /// The key is longer than [`MAX_KEY_BYTES`].
    #[error("the key is longer than {MAX_KEY_BYTES} bytes")]
    KeyTooLong,
    /// The object or its metadata would not fit even on an empty disk.
    #[error("the object or its metadata is too large for the cluster's disks")]
    TooLarge,
    /// Too few replicas have room. A write may have taken effect, or may yet.
    #[error("the disks for this key are full; delete objects or add disks")]
    Full,
    /// A queue is full. A write may have taken effect, or may yet.
    #[error("the cluster is overloaded; slow down and try again")]
    Overloaded,
    /// No quorum answered. A write may have taken effect, or may yet.
    #[error("too few replicas can be reached; try again")]
    Unavailable,
    /// No replica that can be reached has the bytes intact.
    #[error("every reachable copy of the object is damaged; put it again")]
    Damaged,
    /// Two replicas were lost and the third may have missed writes, or the object or upload is disputed.
    #[error(
        "two of this key's three disks were lost, and the third may have missed writes, or a disk has \
         diverged after a restore; read it \
         as possibly stale, or have an operator accept the survivor's state; if no partition is in \
         doubt, a restore has brought back an object that was probably deleted, so delete or put it again; \
         or an upload may have been completed, so abort it (a possibly stale listing of uploads shows it)"
    )]
    PossiblyStale,
    /// The cluster has yet to finish an upgrade.
    #[error("{}", cairn_map::Refusal::NeedsLevel(*.0))]
    NeedsLevel(cairn_map::Level),
    /// The key has no version with that id.
    #[error("the version does not exist; it may have been deleted")]
    NoSuchVersion,
    /// The current version, or the one that was asked for, is a delete marker.
    #[error("the version is a delete marker; delete that to bring back the one beneath it")]
    DeleteMarker {
        /// The marker's id.
        version_id: VersionId,
        /// Its date, in milliseconds since 1970.
        modified_ms: u64,
    },
    /// The text is no [`VersionId`].
    #[error("the version id is malformed; take one from a listing of versions")]
    InvalidVersionId,
    /// A listing was to go on after a null version, whose place among its name's others is not certain.
    #[error(
        "that key's null version may have been replaced or deleted, so nothing shows which of its \
         versions come after it; go on from the last page's NextVersionIdMarker, or list the key again"
    )]
    LostMarker,
    /// The key cannot be written so. Nothing was written.
    #[error("{0}")]
    BadName(NameFault),
    /// The version's lock forbids it. Nothing was written.
    #[error("{0}")]
    Locked(Protection),
    /// A bucket was to have a lock without versioning.
    #[error("{}", cairn_map::Refusal::LockNeedsVersioning)]
    LockNeedsVersioning,
    /// Only the versions of a bucket with a lock can have one.
    #[error("the bucket has no Object Lock; have an owner enable versioning, and then the lock")]
    NoBucketLock,
    /// The clocks can give the write no date, or no default retention. Nothing was written.
    #[error(
        "the nodes' clocks disagree with each other or with the cluster's count of the time; have an \
         operator put them right or, if they are, run `cairn admin accept-time`"
    )]
    WrongClocks,
}

/// Why a name cannot be written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum NameFault {
    /// No URL can name it, and no listing can go on from it.
    #[error("a key cannot be empty; delete one that is listed by its version id")]
    Empty,
    /// A zero ends the name in a version's key, and earlier releases count on there being no other.
    #[error(
        "below feature level 4, a key with a zero byte cannot be written while versioning is enabled; \
         have the operator run `cairn admin raise-level`, or delete it as the version `null`"
    )]
    Unversionable,
    /// Two zeros follow the name in an upload's key, so its uploads would sort among those of a shorter name.
    #[error(
        "a key that ends with a zero byte, or has two in a row, cannot be uploaded in parts; choose \
         another, or put it whole"
    )]
    NotInParts,
}

impl ListedVersion {
    /// The `after_id` of a page that begins after this one. Unlike the id `null`, it keeps its place.
    pub fn marker(&self) -> VersionId {
        VersionId::Own(self.info.position())
    }
}
