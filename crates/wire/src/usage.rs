//! What a bucket holds.

use std::collections::BTreeMap;
use std::ops::{AddAssign, SubAssign};

use cairn_map::BucketId;
use cairn_store::{Appearance, Form, entry_bytes};
use serde::{Deserialize, Serialize};

use crate::extension::ObjectExtension;
use crate::key::Kind;

/// Of one copy, as clients would count it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Each version is one. A delete marker is none.
    pub objects: u64,
    /// The bodies of those, and of the parts of open uploads.
    pub bytes: u64,
}

impl Usage {
    /// What one entry of an index adds.
    pub fn of(kind: Kind, entry: Appearance) -> Self {
        let is_object = matches!(entry.form, Form::Object | Form::Damaged)
            && !ObjectExtension::of(&entry.extension).is_marker;
        match kind {
            Kind::Object | Kind::Version => {
                Self { objects: is_object.into(), bytes: entry.size_bytes }
            }
            Kind::Part => Self { objects: 0, bytes: entry.size_bytes },
            Kind::Upload | Kind::Tags | Kind::Claim => Self::default(),
            Kind::Salvage | Kind::Spare | Kind::Scrap | Kind::PartScrap => Self::default(),
        }
    }
}

/// The room that a delete marker would take which covered `entry`, if that is an object.
pub fn marker_bytes(key: &[u8], kind: Kind, entry: Appearance) -> u64 {
    Usage::of(kind, entry).objects * entry_bytes(key)
}

impl AddAssign for Usage {
    fn add_assign(&mut self, more: Self) {
        self.objects = self.objects.wrapping_add(more.objects);
        self.bytes = self.bytes.wrapping_add(more.bytes);
    }
}

impl SubAssign for Usage {
    fn sub_assign(&mut self, less: Self) {
        self.objects = self.objects.wrapping_sub(less.objects);
        self.bytes = self.bytes.wrapping_sub(less.bytes);
    }
}

/// The usage of some buckets in the whole cluster.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ClusterUsage {
    /// Has each bucket that was asked about.
    pub buckets: BTreeMap<BucketId, Usage>,
    /// So many partitions are left out, as no member that is up to date gave its counts.
    pub uncounted_partitions: usize,
}
