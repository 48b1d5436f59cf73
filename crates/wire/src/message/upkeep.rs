//! What nodes ask each other in the course of upkeep.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cairn_map::{DiskId, Epoch, Landmark, Map, NodeId, PartitionId, registry};
use cairn_store::{Key, Stat, Version};
use serde::{Deserialize, Serialize};

use super::{Digest, NodeReport, ProcessId, Root, Selection, UsageQuery, UsageSums};
use crate::deleted_dates::DeletedDates;
use crate::floors::Floors;

/// The answer has up to 2 KiB for each.
const FEW_ROOTS: usize = 8;
/// The question has up to 1 KiB for each.
const FEW_ENTRIES: usize = 32;

/// What one node's upkeep asks of another's.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Question {
    /// Which disks serve, and what the node knows of the map. Gives [`Answer::Serving`].
    Probe,
    /// Whether this disk serves, is being opened, or waits for the registry to be rebuilt. It is
    /// refused otherwise.
    Opening(DiskId),
    /// Vow to keep to this map, finish what was accepted before, and say where the disk differs
    /// from these digests of whole partitions. Gives [`Answer::Differing`].
    Compare { disk: DiskId, under: Landmark, partition_count: u32, roots: Vec<Root> },
    /// The next entries of a listing that lie in these slices. Gives [`Answer::Entries`].
    List { disk: DiskId, partition_count: u32, slices: Selection, listing: Listing },
    /// What the disk has under each of these keys. Gives [`Answer::Stats`].
    LookUp { disk: DiskId, keys: Vec<Key> },
    /// Read a stretch of this object, to find rot. Gives [`Answer::Verified`].
    Verify { disk: DiskId, key: Key, offset: u64 },
    /// Copy soon whatever the disk `from` has that is newer. Gives [`Answer::Done`].
    Gather { disk: DiskId, from: DiskId },
    /// Copy now whatever the other members that are up have of these partitions. Gives
    /// [`Answer::Done`] if nothing was missed.
    Merge { disk: DiskId, partitions: Vec<PartitionId> },
    /// Check with the registry that this node has not been turned back, and that `disk` has served
    /// without a break since that epoch. Gives [`Answer::Done`].
    Confirm { disk: DiskId, since: Epoch },
    /// Reach this epoch, and bring the catalogs of the map and of every disk level. Gives
    /// [`Answer::Shape`].
    SyncCatalog { under: Landmark },
    /// Try now to open the disks that would be tried again later. Gives [`Answer::Done`].
    RetryDisks,
    /// Which disks have yet to hand over their keys of these partitions. Gives [`Answer::Paths`].
    HandingOver(Vec<PartitionId>),
    /// Gives [`Answer::Report`].
    Report,
    /// Scrub every disk now. Gives [`Answer::Done`].
    Scrub,
    /// How good the map of the node with this name is for rebuilding the registry from. Gives
    /// [`Answer::Standing`].
    Standing { name: String },
    /// Rebuild the registry from this node's map. Gives [`Answer::Refounded`].
    Refound(Roster),
    /// Note these floors, below which this opening of the disk has been given all that there is.
    /// Gives [`Answer::Done`].
    NoteFloors { disk: DiskId, opened_at: Epoch, floors: Floors },
    /// Whether the disk would dispute a copy of this value. Gives [`Answer::Disputed`].
    Judge { disk: DiskId, key: Key, version: Version },
    /// Whether the disk's own notes show it to have settled the partition. Gives [`Answer::Settled`].
    IsSettled { disk: DiskId, partition: PartitionId },
    /// Which process answers calls to this node. Any other node passes the question on to it. Gives
    /// [`Answer::Process`].
    WhoIs(NodeId),
    /// The bytes of this very value from `offset` to the end of their block, or else its metadata.
    /// Gives [`Answer::Piece`].
    Piece { disk: DiskId, key: Key, value: Stat, offset: Option<u64> },
    /// Reach this epoch, finish what was accepted before, and [look up](Self::LookUp) these keys.
    /// Epoch zero asks a disk that is closed until its peers answer. Release 0.2.0 has none such, and
    /// answers for one that serves.
    LookUpAfter { disk: DiskId, epoch: Epoch, keys: Vec<Key> },
    /// The dates of deleted objects that the disk has noted. Gives [`Answer::DeletedDates`].
    DeletedDates(DiskId),
    /// On every disk, take each later date of a deleted object for this one. Gives [`Answer::Done`].
    ForgetDatesAfter { last_s: u64 },
    /// Reach this map, and say where the disk differs from these digests, and of which of these entries
    /// it durably has that version or a higher one. Gives [`Answer::Held`].
    Holds {
        disk: DiskId,
        under: Landmark,
        partition_count: u32,
        roots: Vec<Root>,
        entries: Vec<(Key, Version)>,
    },
    /// Which of these entries the disk knows to be committed. Gives [`Answer::Committed`].
    AreCommitted { disk: DiskId, entries: Vec<(Key, Version)> },
    /// Look for signs that the registry has gone back. With none, gives its head as [`Answer::Shape`].
    CheckRegistry,
    /// What some buckets hold in some partitions. Gives [`Answer::Usage`].
    Usage(UsageQuery),
    /// Reach this map, and say which of these entries the node remembers having acknowledged or shown.
    /// Gives [`Answer::Committed`].
    WereAnswered { under: Landmark, entries: Vec<(Key, Version)> },
    /// How long the node has seen disks to be silent. Gives [`Answer::Absences`].
    Absences,
    /// [`Self::Confirm`], for several of the node's disks at once.
    ConfirmAll { disks: Vec<DiskId>, since: Epoch },
    /// Reach this map, and have most nodes [sync their catalogs](Self::SyncCatalog). Gives
    /// [`Answer::Shape`] if they do, and [`Answer::Done`] if too few answer.
    ConfirmCatalog { under: Landmark },
}

/// An answer. Each [`Question`] says which it gives.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Answer {
    Done,
    Serving(Vec<DiskId>, Knowledge),
    /// The digest of each slice, for the partitions that differ.
    Differing(Vec<(PartitionId, Vec<Digest>)>),
    Entries(Stretch),
    Stats(Vec<Option<Stat>>),
    /// Where the next stretch begins, if there is more.
    Verified(Option<u64>),
    Paths(Vec<String>),
    /// The last change of shape in the node's map.
    Shape(Landmark),
    Report(NodeReport),
    /// Whether the node can go on under the registry as it is, what its map has as ratified, and its map's epoch.
    Standing {
        level: bool,
        ratified: Epoch,
        epoch: Epoch,
        /// Whether a disk of its has diverged, and has not been declared lost.
        has_diverged: bool,
    },
    Refounded(Result<(), OperationError>),
    Disputed(bool),
    /// `None` if no note says, and an earlier release may have left the partition without one.
    Settled(Option<bool>),
    /// A process, how many disks it serves, and whether it has a copy of each of its node's disks.
    Process {
        id: ProcessId,
        serving: usize,
        has_every_disk: bool,
    },
    /// With its checksum. `None` if the disk has no such piece intact.
    Piece(Option<(Bytes, u64)>),
    DeletedDates(DeletedDates),
    Held(Held),
    Committed(Vec<bool>),
    Usage(UsageSums),
    /// By disk and opening.
    Absences(Vec<((DiskId, Epoch), Absence)>),
}

/// How long the map has shown a disk as silent.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Absence {
    pub whole: Duration,
    /// Since its node was last in maintenance.
    pub unplanned: Duration,
}

/// The answer to [`Question::Holds`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Held {
    /// As in [`Answer::Differing`].
    pub differing: Vec<(PartitionId, Vec<Digest>)>,
    /// For as many of the first entries as it had time to look up.
    pub entries: Vec<bool>,
    /// Where the node's map was afterwards.
    pub finished_at: Landmark,
}

impl Question {
    /// Whether it, or its answer, may be large.
    pub fn is_bulky(&self) -> bool {
        match self {
            // In a large cluster two disks share a partition or two. To compare those on the
            // connection that the probe made saves a second one to nearly every node.
            Self::Compare { roots, .. } => roots.len() > FEW_ROOTS,
            Self::Holds { roots, entries, .. } => {
                roots.len() > FEW_ROOTS || entries.len() > FEW_ENTRIES
            }
            Self::AreCommitted { entries, .. } | Self::WereAnswered { entries, .. } => {
                entries.len() > FEW_ENTRIES
            }
            Self::Usage(query) => query.is_bulky(),
            _ => self.is_listing(),
        }
    }

    /// Whether it reads many entries of an index.
    pub fn is_listing(&self) -> bool {
        matches!(self, Self::List { .. } | Self::LookUp { .. } | Self::LookUpAfter { .. })
    }
}

/// How far a node knows the map to have come. A registry that lacks any of it has gone back.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Knowledge {
    /// Where its map is, and any vow that its map has yet to reach.
    pub positions: Vec<registry::Position>,
    /// What its disks have seen, if that keeps them closed.
    pub seen_by_disks: Vec<Landmark>,
}

/// What an operator says of the nodes for a [rebuild](crate::Operation::RebuildRegistry).
#[derive(Debug, Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Roster {
    pub without: Vec<String>,
    pub with: Vec<String>,
}

impl Roster {
    /// The nodes that nobody is to wait for.
    pub fn gone(&self) -> impl Iterator<Item = &String> {
        self.without.iter().filter(|name| !self.with.contains(name))
    }
}

/// What is left of a listing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Listing {
    /// The keys of about so many of the last writes.
    Latest(u64),
    /// Those of these writes; and then the `Newest` of so many, if the disk remembers too few.
    Remembered(Range<u64>, Option<u64>),
    /// The newest runs of the index, with about so many entries at most, from a key on.
    Newest(u64, Key),
    /// The whole index, from a key on. Only this leaves nothing out.
    All(Key),
}

/// Some entries, and the rest of their listing.
pub type Stretch = (Vec<(Key, Stat)>, Option<Listing>);

/// Why a command was not carried out.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum OperationError {
    /// It does not apply, and no part of it was done.
    #[error(transparent)]
    Refused(#[from] cairn_map::Refusal),
    /// It may have been carried out.
    #[error(transparent)]
    Registry(#[from] registry::Error),
    /// A node that had to take part did not.
    #[error(
        "node {0} does not answer; start it. For `rebuild-registry`, name it in --without if it is \
         gone for good, and in both --without and --with if it has a new address or has yet to join"
    )]
    Unanswered(String),
    /// A disk that can be read may have newer values than the survivors.
    #[error(
        "{0} has yet to hand over what it has, so nothing was accepted; try again later, and see \
         that most nodes answer and that the partitions have members with room"
    )]
    HandingOver(String),
    /// There is nothing to rebuild.
    #[error("the registry has every change that the nodes have seen, so it was left as it is")]
    RegistryIsSound,
    /// It cannot be trusted.
    #[error(
        "a node has seen changes that the registry lacks, so it was restored; run `cairn admin \
         rebuild-registry`"
    )]
    RegistryIsRestored,
    /// See [`Run::shows_restore`](cairn_map::registry::Run::shows_restore).
    #[error(
        "etcd's Raft index shows that it was restored from a snapshot; start every node, and run \
         `cairn admin rebuild-registry`"
    )]
    RegistryShowsRestore,
    /// The change is in the registry, but a rebuild could still lose it.
    #[error("most nodes must answer before that is sure to last; start them, and run it again")]
    Unratified,
    /// The clocks are evenly split. No node tells another this.
    #[error(
        "the nodes in reach disagree on the time, so nothing was done; put their clocks right, or \
         ask a node that reaches more of the others"
    )]
    UnknownTime,
    /// The clocks no longer show what an operator has accepted. No node tells another this.
    #[error("the clocks have moved on since they were shown, so nothing was done; run it again")]
    TimeHasChanged,
}

impl OperationError {
    /// Names the node that has not answered.
    pub fn unanswered(map: &Map, id: NodeId) -> Self {
        Self::Unanswered(map.node(id).map_or_else(|| id.0.to_string(), |node| node.name.clone()))
    }
}
