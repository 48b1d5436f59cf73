//! The kinds of replicated key, and how the protocol treats each.
//!
//! A new kind does not compile until it has a column in the table of properties, and an arm in
//! each `match` here and in `maintenance/sweep.rs`.

use cairn_map::Level;

use super::{
    PART_TAIL_BYTES, Parsed, SCRAP_TAIL_BYTES, SPARE_TAIL_BYTES, TAGS_TAIL_BYTES, UPLOAD_TAIL_BYTES,
};

/// What a key holds. The numbers are stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// What a client put. In a bucket with versions, it is the null version.
    Object = 0,
    /// The record that a multipart upload is open.
    Upload = 1,
    /// One part of such an upload.
    Part = 2,
    /// The last good value of an object whose newer version has no good copy.
    Salvage = 3,
    /// The tags that an earlier release gave one version of an object after its put.
    Tags = 4,
    /// The conditional write of an object that is being agreed on.
    Claim = 5,
    /// One intact piece of an object of which no disk had a whole copy.
    Scrap = 6,
    /// The same of a part.
    PartScrap = 7,
    /// A value that could not be read when it was to replace a salvaged one. It does so once it can.
    Spare = 9,
    /// One version of an object, or a delete marker, that was written while versioning was enabled.
    Version = 16,
}

/// A key with this bit in its kind's number has a version's position after its name. So a version has
/// a salvaged value, spares and scraps of its own, which are of the same kinds as an object's.
pub(super) const POSITIONED: u8 = Kind::Version as u8;

/// Makes a function of each row, which says whether a key is of a kind with that property. It is
/// false for a local key, and for one of an unknown kind.
macro_rules! properties {
    ([$($kind:ident)*] $($(#[$doc:meta])* $property:ident [$($cell:tt)*])*) => {
        impl Kind {
            /// Every kind, in the order of the table's columns.
            pub const ALL: [Self; [$(Self::$kind),*].len()] = [$(Self::$kind),*];

            const fn column(self) -> usize {
                enum Column { $($kind),* }
                match self { $(Self::$kind => Column::$kind as usize),* }
            }
        }
        $($(#[$doc])*
        pub fn $property(key: &[u8]) -> bool {
            const ROW: [bool; Kind::ALL.len()] = [$(properties!(@ $cell)),*];
            Parsed::of(key).is_some_and(|it| ROW[it.kind.column()])
        })*
    };
    (@ yes) => { true };
    (@ -) => { false };
}

properties! {
                            [Object Upload Part Salvage Tags Claim Scrap PartScrap Version Spare]

    /// A plain write is sent only in an epoch whose voters have reserved its version, and they
    /// remember it until it ends. So if it fails, it can be settled later.
    has_tracked_writes      [yes    -      -    -       -    -     -     -         yes     -    ]

    /// Conditional writes reach it through a claim: it may be retagged, completed, vetoed, or
    /// written again with the same bytes. Whatever rewrites it must take the claim too.
    is_written_by_claims    [yes    -      -    -       -    -     -     -         yes     -    ]

    /// Its body goes into the cache as it is written.
    is_cached               [yes    -      -    -       -    -     -     -         yes     -    ]

    /// Its date is shown to clients, so a disk remembers the date of a value that it deletes.
    is_dated                [yes    -      -    -       -    -     -     -         yes     -    ]

    /// A value of it shows that its bucket is not empty. So it reopens a bucket that is being
    /// removed, and is kept if that has been.
    keeps_its_bucket        [yes    -      -    -       -    -     -     -         yes     -    ]

    /// If a version has no good copy, the value before it is kept under [`Kind::Salvage`], and
    /// its intact pieces under [`Kind::Scrap`].
    is_salvaged             [yes    -      -    -       -    -     -     -         yes     -    ]

    /// After a restore, a write or delete that only one disk has is checked against the members,
    /// and counts towards the digest that tells two images of a disk apart.
    is_vetted_after_restore [yes    -      -    -       -    -     -     -         yes     -    ]

    /// A write from below a floor that the map has forgotten is disputed. The other kinds are
    /// reached only through one of these.
    can_be_disputed         [yes    yes    -    -       -    yes   -     -         yes     -    ]

    /// Whoever reads it goes on to write another key. So it is handed over with its dispute.
    causes_other_writes     [-      yes    -    -       -    yes   -     -         -       -    ]

    /// If an operator has given its write up, a disk that returns with it hands it over as disputed.
    can_be_given_up         [yes    -      -    -       yes  -     -     -         yes     -    ]

    /// A disk keeps a copy that it must hand over and cannot read, in case the fault passes.
    is_kept_if_unreadable   [yes    -      yes  yes     yes  -     -     -         yes     yes  ]

    /// Of two writes, the one that was born later came later. Salvaged values keep old versions.
    is_ordered_by_birth     [yes    yes    yes  -       yes  yes   yes   yes       yes     -    ]
}

impl Kind {
    pub(super) fn from_byte(byte: u8) -> Option<Self> {
        let is_it = |&kind: &Self| match kind {
            Self::Salvage | Self::Spare | Self::Scrap => kind as u8 == byte & !POSITIONED,
            _ => kind as u8 == byte,
        };
        Self::ALL.into_iter().find(is_it)
    }

    /// Whether `key` is of this kind. That is for the mechanism to which the kind belongs; what
    /// concerns several kinds is a row of the table.
    pub fn is_kind_of(self, key: &[u8]) -> bool {
        Parsed::of(key).is_some_and(|it| it.kind == self)
    }

    /// The feature level that must be active before such a key is written.
    pub fn level(self) -> Level {
        match self {
            Self::Object | Self::Upload | Self::Part | Self::Salvage | Self::Spare => Level::FIRST,
            Self::Tags | Self::Claim | Self::Scrap | Self::PartScrap => Level::FIRST,
            Self::Version => Level::FIRST,
        }
    }

    /// The length of what follows the name and any position.
    pub(super) fn tail_bytes(self) -> usize {
        match self {
            Self::Object | Self::Version | Self::Salvage | Self::Claim => 0,
            Self::Upload => UPLOAD_TAIL_BYTES,
            Self::Part => PART_TAIL_BYTES,
            Self::Tags => TAGS_TAIL_BYTES,
            Self::Scrap => SCRAP_TAIL_BYTES,
            Self::PartScrap => PART_TAIL_BYTES + SCRAP_TAIL_BYTES,
            Self::Spare => SPARE_TAIL_BYTES,
        }
    }

    /// The kind of key that owns the intact pieces of a damaged value of this kind, and the kind
    /// that they are kept under. `None` if no pieces are kept.
    pub fn scraps(self) -> Option<(Self, Self)> {
        match self {
            Self::Object | Self::Version | Self::Salvage | Self::Spare => {
                Some((Self::Object, Self::Scrap))
            }
            Self::Part => Some((Self::Part, Self::PartScrap)),
            Self::Upload | Self::Tags | Self::Claim | Self::Scrap | Self::PartScrap => None,
        }
    }

    /// Whether `cairn` exports it from a stopped disk, as something that a client can get.
    pub fn is_exported(self) -> bool {
        match self {
            Self::Object | Self::Version => true,
            Self::Upload | Self::Part | Self::Salvage | Self::Tags | Self::Claim => false,
            Self::Scrap | Self::PartScrap | Self::Spare => false,
        }
    }

    /// What comes before the name, when such a key is described to an operator.
    pub fn description(self) -> &'static str {
        match self {
            Self::Object => "",
            Self::Upload => "an open upload of ",
            Self::Part => "a part of an open upload of ",
            Self::Salvage => "the salvaged value of ",
            Self::Spare => "a later salvaged value of ",
            Self::Tags => "the tags of ",
            Self::Claim => "an unfinished conditional write of ",
            Self::Scrap => "a piece of a damaged copy of ",
            Self::PartScrap => "a piece of a damaged part of an open upload of ",
            Self::Version => "a version of ",
        }
    }
}
