//! Every kind of note. `crates/store/FORMAT.md` lists them too.
//!
//! They are stored with `postcard`, so a field may not be moved or retyped, and an enum gains variants
//! only at its end.

use bytes::Bytes;
use cairn_map::{DigestBlock, Epoch, Landmark, PartitionId};
use cairn_store::{Error, Handle};
use serde::{Deserialize, Serialize};

use super::Note;

macro_rules! notes {
    ($($note:ident $prefix:literal $name:ty, $rank:expr;)*) => {
        $(impl Note for $note {
            type Name = $name;
            const PREFIX: &[u8] = $prefix;

            fn rank(&self) -> (u64, u64) {
                let rank: fn(&Self) -> _ = $rank;
                rank(self)
            }
        })*

        /// Converts those of each kind, in the table's order.
        pub(super) async fn convert_each_kind(store: &Handle) -> Result<(), Error> {
            $(super::earlier::convert_kind::<$note>(store).await?;)*
            Ok(())
        }

        #[test]
        fn notes_have_the_bytes_of_their_samples() {
            cairn_samples::Samples::default()$(.of::<$note>())*.check("notes");
        }

        #[test]
        fn no_key_can_be_of_two_kinds() {
            let kinds = [$(($note::PREFIX, stringify!($name) != "()")),*];
            for (prefix, has_names) in kinds {
                let is_alike = |it: &&(&[u8], _)| it.0 == prefix || has_names && it.0.starts_with(prefix);
                assert_eq!(kinds.iter().filter(is_alike).count(), 1, "{}", prefix.escape_ascii());
            }
        }
    };
}

notes! {
    // Kind          Prefix         Name                 Rank
    CatalogPiece     b"catalog/"    Bytes,               |_| (0, 0);
    Cover            b"covered/"    Bytes,               |it| (it.sequence, 0);
    DeletedDate      b"deleted/"    u16,                 |it| (it.sequence, 0);
    FloorRise        b"floor"       (),                  |it| (it.0.0, 0);
    FloorNote        b"floors/"     (u32, PartitionId),  |it| (it.sequence, 0);
    Heard            b"heard"       (),                  |it| (it.0.0, 0);
    KnownNode        b"nodes/"      String,              |_| (0, 0);
    LateArrivals     b"late/"       (u32, PartitionId),  |it| (it.sequence, 0);
    ScrubOpenings    b"scrub"       (),                  |it| (0, it.0);
    TimelineBlock    b"timeline/b"  u64,                 |it| (it.last.0, 0);
    TimelineOpening  b"timeline/o"  u64,                 |it| (it.at.epoch.0, it.number);
    TimelineSkip     b"timeline/s"  u64,                 |it| (it.end.0, 0);
    Vow              b"vow"         (),                  |it| (it.landmark.epoch.0, it.blocks);
    // Last, as it shows that the others have been converted.
    StampNote        b"stamp"       (),                  |it| (it.landmark.epoch.0, it.count);
}

/// Its name is an entry of the catalog, or a piece of one (`recovery/catalog_names.rs`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogPiece;

/// One slot of the table of deleted objects' dates (`replica/dates.rs`).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedDate {
    /// Counts the saves of the whole table.
    pub sequence: u64,
    /// The hash of the object's name.
    #[serde(with = "postcard::fixint::le")]
    pub object: u64,
    /// That of its bucket's.
    #[serde(with = "postcard::fixint::le")]
    pub bucket: u64,
    /// The object's date.
    pub date_s: u64,
    /// The table's bound on the dates that have no slot.
    pub bound_s: u64,
}

/// The last rise of any floor before the disk last dropped tombstones (`recovery/catalog.rs`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloorRise(pub Epoch);

/// How far the disk has come in one partition (`recovery/floor_notes.rs`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloorNote {
    /// Counts the writes of such notes. Epochs would not do, as two histories may use the same.
    pub sequence: u64,
    /// What it says.
    pub standing: Standing,
}

/// What a [`FloorNote`] says.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// The disk has had a round that may make it a settled member, and has not left since.
    Kept,
    /// It has settled this floor.
    Settled(Epoch),
    /// It began to forget the partition.
    Left {
        /// What the map then had for the disk.
        stamp: u64,
    },
    /// It may have settled any floor up to this one, or none.
    Presumed(Epoch),
    /// It has left, was seated again by a rebuilt map, and has been passed a presumed floor. From level 3.
    LeftAndPresumed {
        /// As for [`Left`](Self::Left).
        stamp: u64,
        /// As for [`Presumed`](Self::Presumed).
        floor: Epoch,
    },
}

/// The epoch up to which the members have heard the disk (`upkeep/disk/heard.rs`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard(pub Epoch);

/// Its name is that of a node of the cluster (`recovery/known_nodes.rs`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownNode;

/// Since when a version has been noncurrent (`maintenance/lifecycle/covers.rs`). Its name is that version's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    /// Rises with each write of this note.
    pub sequence: u64,
    /// The version's position, as a null version may be replaced.
    pub heir: [u8; 32],
    /// The position of one above it. The note holds while that exists.
    pub witness: [u8; 32],
    /// Since 1970.
    pub since_ms: u64,
}

impl Cover {
    /// Its time, if that is its `witness`.
    pub fn beneath(self, witness: &crate::ObjectInfo) -> Option<u64> {
        (self.witness == witness.position().to_bytes()).then_some(self.since_ms)
    }
}

/// The versions of one partition that came on a later day than that of their date (`replica/arrivals.rs`).
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateArrivals {
    /// Rises with each write of this note.
    pub sequence: u64,
    /// In the order in which they came.
    pub spans: Vec<Arrival>,
}

/// Versions with dates in a span may have come as late as on one day. Times count from 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The first of those dates.
    pub first_ms: u64,
    /// The last.
    pub last_ms: u64,
    /// Some time on that day.
    pub arrived_ms: u64,
}

/// How often the disk has been opened since a scrub ended (`upkeep/disk/scrub.rs`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubOpenings(pub u64);

/// The history of the map that the disk's writes rest on (`recovery/disk_vow.rs`).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vow {
    /// The disk opens under no map that lacks it.
    pub landmark: Landmark,
    /// How many [blocks](TimelineBlock) have been begun. An earlier release began none.
    pub blocks: u64,
}

/// The digests of some epochs before the [`Vow`]. Its name is a slot, and those are used in turn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineBlock {
    /// The last epoch that it has.
    pub last: Epoch,
    /// One for each epoch of the block.
    pub digests: DigestBlock,
}

/// An epoch before the [`Vow`] in which a disk opened. Its name is a slot too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineOpening {
    /// Counts such epochs.
    pub number: u64,
    /// The epoch.
    pub at: Landmark,
}

/// Epochs before the [`Vow`] that its history has skipped. Its name is the first of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineSkip {
    /// The one after the last.
    pub end: Epoch,
}

/// The count that shows whether the disk has been rolled back (`recovery/stamp.rs`).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampNote {
    /// What the map has a copy of.
    pub count: u64,
    /// Where the node's map was when it was raised.
    pub landmark: Landmark,
    /// Since when the disk has kept [`FloorNote`]s. `None` if it was raised by a release that kept none.
    pub notes_floors_since: Option<Epoch>,
    /// Whether it was raised by a release that keeps the note [`Heard`].
    pub notes_acceptances: bool,
}
