//! What nodes say to each other, and how it is encoded.

pub mod batch;
pub mod describe;
pub mod digest;
pub mod lease;
pub mod level;
mod old_reports;
pub mod op;
pub mod reply;
pub mod report;
pub mod time;
pub mod upkeep;
pub mod usage;
pub mod versions;
pub mod window;
mod wire;

use cairn_map::registry::Position;
use cairn_map::{Change, DiskId, Epoch, Landmark, NodeId};
use serde::{Deserialize, Serialize};

pub use self::batch::{BATCH_REQUESTS, Batch, BatchedAnswer};
pub use self::describe::Step;
pub use self::digest::{Digest, Root, SLICES, Selection, Slices};
pub use self::lease::Lease;
pub use self::op::{Content, EntryFor, Folding, LeaseId, Op, Opener, Reservation, Scan, Source};
pub use self::reply::{Contents, Page, Refusal, Reply, Response, Room, Unfinished, Verdicts};
pub use self::report::{DiskReport, NodeReport, ProcessId, Release, Trust};
pub use self::time::{Restart, TimeCount, Withheld};
pub use self::upkeep::OperationError;
pub use self::upkeep::{Absence, Answer, Held, Knowledge, Listing, Question, Roster, Stretch};
pub use self::usage::{Assignment, UsageQuery, UsageSums};
pub use self::versions::{Skip, Top, VersionScan};
pub use self::window::{Window, length};
pub use self::wire::Wire;
use crate::{Frame, Lane};

/// The most payload that a message may carry in the small lane.
pub const SMALL_LANE_BYTES: u64 = 128 * 1024;

/// The longest page that is asked for in the small lane. In a large cluster each disk's share of a
/// listing is a few keys, which are not worth a second connection to every node.
const SMALL_LANE_KEYS: usize = 16;

/// A request, who makes it, and whom it is for.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Call {
    pub from: NodeId,
    /// Its address may have passed to another node, which must not be counted in its place.
    pub to: NodeId,
    pub request: Request,
}

impl Call {
    /// `None` if the frame is of another format, malformed, or fails a checksum.
    pub fn decode(frame: Frame) -> Option<Self> {
        Wire::decode(frame)
    }

    /// Whether node `id` may answer. A rebuild of the registry goes by names instead, as two
    /// histories of the map may have given one node different ids.
    pub fn is_for(&self, id: NodeId) -> bool {
        let rebuilds =
            |it: &Question| matches!(it, Question::Standing { .. } | Question::Refound(_));
        self.to == id || matches!(&self.request, Request::Upkeep(it) if rebuilds(it))
    }

    /// Whether serving it is a step or two of one store, and so needs no task of its own.
    pub fn is_brief(&self) -> bool {
        let Request::Replica(_, op) = &self.request else { return false };
        let links = matches!(
            op,
            Op::Commit {
                content: Content::Object {
                    body: Source::Parts(..)
                        | Source::Shared(..)
                        | Source::SharedIfRoom(..)
                        | Source::SharedBeside(..),
                    ..
                },
                ..
            }
        );
        !links
            && !matches!(op, Op::Pull { .. } | Op::Scan(_) | Op::ScanObjects(_) | Op::Lock { .. })
    }
}

/// What one node asks of another.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Request {
    /// For the replica on one disk.
    Replica(Target, Op),
    /// The changes to the map after this position. Gives [`Reply::Deltas`], or [`Reply::TooFarBack`].
    Deltas(Position),
    /// Propose these changes, for a node whose map is at this position. Gives [`Reply::Verdicts`].
    Propose(Position, Vec<Change>),
    /// Never follow a history of the map that lacks this. Gives [`Reply::Done`].
    Vow(Landmark),
    /// Gives [`Reply::Upkeep`].
    Upkeep(Box<Question>),
    /// What the node's wall clock shows. Gives [`Reply::Clock`].
    Clock,
    /// See that the registry has a snapshot at or after this position. Gives [`Reply::Done`].
    Compact(Position),
    /// For several replicas. Gives [`Reply::Batch`].
    Batch(Batch),
    /// The encoded map, from this byte on. Gives [`Reply::MapPiece`].
    MapPiece { offset: u64 },
    /// The node's `lifecycle_day`. Gives [`Reply::Lifetime`].
    LifecycleDay,
    /// The node's `upload_lifetime`. Gives [`Reply::Lifetime`].
    UploadLifetime,
    /// The latest time of day that the node would believe. Gives [`Reply::TimeLimit`].
    TimeLimit,
    /// Take this count of the time, if any, which an operator has set. Gives [`Reply::TimeCount`].
    TimeCount(Option<TimeCount>),
}

/// Which disk is asked, and under which map.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Target {
    pub disk: DiskId,
    /// The epoch of the key's partition. Only a replica in this very epoch may answer.
    pub epoch: Epoch,
    /// What the caller goes by: the partition's [basis](cairn_map::Members::basis), or for a scan
    /// its whole map. Only a replica whose map has passed it may answer.
    pub basis: Landmark,
}

impl Request {
    /// The lane of the connection that it travels in.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Replica(_, op) => op.lane(),
            Self::Batch(batch) if batch.iter().all(|(_, op)| op.lane() == Lane::Small) => {
                Lane::Small
            }
            Self::Upkeep(question) if !question.is_bulky() => Lane::Small,
            Self::Propose(..) | Self::Vow(_) | Self::Clock | Self::Compact(_) => Lane::Small,
            Self::Upkeep(_) | Self::Deltas(_) | Self::Batch(_) | Self::MapPiece { .. } => {
                Lane::Bulk
            }
            Self::LifecycleDay | Self::UploadLifetime | Self::TimeLimit => Lane::Small,
            Self::TimeCount(_) => Lane::Small,
        }
    }
}

impl Op {
    fn lane(&self) -> Lane {
        match self {
            Self::Read { .. } | Self::Append { .. } => Lane::Bulk,
            Self::Scan(scan) | Self::ScanObjects(scan) if scan.limit > SMALL_LANE_KEYS => {
                Lane::Bulk
            }
            Self::Open { opener: Opener::Background, .. } | Self::IsOpening { .. } => Lane::Bulk,
            _ if length(self.blocks()) > SMALL_LANE_BYTES => Lane::Bulk,
            _ => Lane::Small,
        }
    }
}
