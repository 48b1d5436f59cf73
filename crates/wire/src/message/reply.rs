//! What a node or a replica answers.

use std::time::Duration;

use bytes::Bytes;
use cairn_map::registry::{Entry, Position};
use cairn_map::{Epoch, Landmark};
use cairn_store::{Key, Stat, Version};
use serde::{Deserialize, Serialize};

use super::{Answer, BatchedAnswer, Lease, Skip, TimeCount, Top, Window};
use crate::VersionId;
use crate::deleted_dates::{Dates, DeletedDates};

/// What comes of a call.
pub type Response = Result<Reply, Refusal>;

/// An answer. Each request says which it gives.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Reply {
    Done,
    /// The same as `Done`, from a disk that should be asked for room before each put.
    DoneNearlyFull,
    Room(Room),
    Stat(Option<Stat>),
    Reserved {
        /// The highest version that had been written or reserved before the call.
        highest: Version,
        /// What the voter's wall clock shows.
        wall_ms: u64,
        dates: Dates,
    },
    /// For a null version, with the other versions of its name whose puts may have failed.
    Unfinished(Box<Unfinished>, Vec<VersionId>),
    Queued,
    /// Without contents if the key has no object, or the bytes asked for are damaged.
    Opened(Option<Stat>, Option<Contents>),
    /// It has this, but reading it would take about so long to begin.
    Occupied(Stat, Duration),
    Window(Window),
    /// `None` from a disk that does not seek, and so makes no read wait for another.
    Queue(Option<Duration>),
    Page(Page),
    Deltas(Vec<Entry>),
    /// With a position that has the changes which were made.
    Verdicts(Position, Verdicts),
    Upkeep(Box<Answer>),
    /// In milliseconds since 1970.
    Clock(u64),
    DeletedDates(DeletedDates),
    /// In place of the usual answer to `Stat`, `Attest` or `Open`, if its key stands for a name's top.
    Top(Box<Top>),
    /// In the order of the requests. One that has no answer here is to be made again, singly.
    Batch(Vec<Option<BatchedAnswer>>),
    /// Those deltas are no longer kept, but the whole map can be had.
    TooFarBack,
    /// Pieces fit together only if they have the same position.
    MapPiece {
        position: Position,
        bytes: Bytes,
        is_last: bool,
    },
    Lifetime(Duration),
    /// In milliseconds since 1970. A new node has none.
    TimeLimit(Option<u64>),
    TimeCount(TimeCount),
}

impl Reply {
    /// What it has opened.
    pub fn contents(&mut self) -> Option<&mut Contents> {
        match self {
            Self::Opened(_, contents) => contents.as_mut(),
            Self::Top(top) => top.contents(),
            _ => None,
        }
    }
}

/// For each change, whether it was made.
pub type Verdicts = Vec<Result<(), cairn_map::Refusal>>;

/// What one member knows about the plain writes of a key that it has not seen finish.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Unfinished {
    /// What it has itself, once all that it has taken is durable.
    pub stat: Option<Stat>,
    /// The highest version that may lie on another member. `None` if it cannot tell.
    pub elsewhere: Option<Version>,
    /// The highest version that may yet arrive in this epoch. `None` if it cannot tell.
    pub in_flight: Option<Version>,
}

/// How much room a disk has left for puts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Room {
    /// It need not be asked before each put.
    Ample,
    /// It is nearly full.
    Scarce,
    /// Less than its headroom again. It should be asked before each put.
    NearlyFull,
    /// An entry needs none, as it replaces an object.
    Needless,
}

/// The start of what a replica has opened.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Contents {
    pub metadata: Bytes,
    pub window: Window,
    /// For the rest of the range, if the window does not cover it.
    pub lease: Option<Lease>,
    /// It is asked for so often that the coordinator should cache it too.
    pub hot: bool,
    /// It came from memory, and so says nothing about how fast the disk is.
    pub cached: bool,
    /// The rest lies on a disk that seeks, and is best asked for in long runs.
    pub seeks: bool,
}

/// What a disk has of a [`Scan`](super::Scan).
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// In order, tombstones included. Of a common prefix, nothing after its first object.
    pub entries: Vec<(Key, Stat)>,
    /// Where the scan stopped, if short of its end.
    pub next: Option<Key>,
    /// The replica's map when it had finished.
    pub finished_at: Landmark,
    /// What the scan has left out, and after which key. One of versions sets no `next`.
    pub skips: Vec<(Key, Skip)>,
}

impl Page {
    /// Whether the disk may have something under a name that is not here.
    pub fn lacks_hidden(&self) -> bool {
        self.skips.first().is_some_and(|(_, skip)| *skip == Skip::Hidden)
    }
}

/// Why a request was not served.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum Refusal {
    #[error("the caller's map is too old: it needs {0} at least")]
    Stale(Epoch),
    #[error("no answer came, or the disk is not there, has failed or holds no such partition")]
    Unreachable,
    #[error("too much is queued for the disk")]
    Busy,
    #[error("the disk is full")]
    Full,
    #[error("the object is too large for the disk")]
    TooLarge,
    #[error("the copy is damaged")]
    Damaged,
    #[error("the version is from before the partition's seal")]
    Sealed,
    #[error("the lease, the parts or the source's copy are gone")]
    Missing,
    #[error("a part or an object that a claim was to link has been replaced")]
    Replaced,
    #[error("the disk is overloaded, and begins no more of this")]
    Overloaded,
}

impl From<Refusal> for crate::Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Busy | Refusal::Overloaded => Self::Overloaded,
            Refusal::Full => Self::Full,
            Refusal::TooLarge => Self::TooLarge,
            Refusal::Damaged => Self::Damaged,
            Refusal::Replaced => Self::Conflict,
            Refusal::Stale(_) | Refusal::Unreachable | Refusal::Sealed | Refusal::Missing => {
                Self::Unavailable
            }
        }
    }
}

impl From<cairn_store::Error> for Refusal {
    fn from(error: cairn_store::Error) -> Self {
        use cairn_store::Error;
        match error {
            Error::Full => Self::Full,
            Error::TooLarge => Self::TooLarge,
            Error::Damaged(_) => Self::Damaged,
            Error::WrongLength | Error::MissingPart(_) => Self::Missing,
            Error::Unknown | Error::Failed(_) | Error::Closed | Error::ForeignNote => {
                Self::Unreachable
            }
        }
    }
}
