//! Buckets.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{BucketId, Epoch, ModeChanges, Setting, Settings};

/// A namespace for objects.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    /// What the disks know it by.
    pub id: BucketId,
    /// What clients know it by.
    pub name: String,
    /// In milliseconds since 1970.
    pub created_ms: u64,
    /// None of its keys is older.
    pub created_at: Epoch,
    /// When it was created or last reopened. It takes no requests until this epoch is ratified, as
    /// in another history of the map its name could go to another bucket, or its removal go through.
    pub opened_at: Epoch,
    /// Keys that share this many leading path segments share a few partitions, their folder's
    /// [lanes](BucketId::lanes). Zero spreads every key.
    ///
    /// A listing within one folder then asks at most 48 disks, and not every one. Zero is the default,
    /// as a huge folder would crowd its lanes. Set it if keys fall into many folders that are listed
    /// often. See `journal/lanes.md`.
    pub grouping_depth: u8,
    /// Since when it takes no writes, while somebody checks that it is empty and may be removed.
    pub closing: Option<Epoch>,
    /// Whether it was removed, and has come back with an old map. Disks may have dropped its
    /// tombstones, so it is read only by those who take "possibly stale".
    pub in_doubt: bool,
    /// What each access key may do with it, by the key's id. A later bucket of its name inherits nothing.
    pub grants: BTreeMap<String, Right>,
    /// The same for keys that may use only a part of it. No key is in both.
    pub prefix_grants: BTreeMap<String, PrefixRight>,
    /// What its owners have set.
    pub settings: Settings,
    /// When its versioning changed.
    pub mode_changes: ModeChanges,
    /// What it held when it was found to have reached its quota, or 0 while it has not.
    pub bytes_at_quota: u64,
}

impl Bucket {
    /// One that is open from `created_at` on, and that has granted nothing.
    pub(crate) fn new(
        id: BucketId,
        name: String,
        created_ms: u64,
        grouping_depth: u8,
        created_at: Epoch,
    ) -> Self {
        let (opened_at, (closing, in_doubt, grants, settings)) = (created_at, Default::default());
        Self {
            id,
            name,
            created_ms,
            created_at,
            opened_at,
            grouping_depth,
            closing,
            in_doubt,
            grants,
            prefix_grants: BTreeMap::new(),
            settings,
            mode_changes: ModeChanges::default(),
            bytes_at_quota: 0,
        }
    }

    /// Whether it takes no new data.
    pub fn has_reached_quota(&self) -> bool {
        self.settings.quota_bytes.is_some_and(|quota| self.bytes_at_quota >= quota)
    }

    /// A count below the quota is not kept, as nothing would keep it up to date.
    pub(crate) fn note_usage(&mut self, bytes: u64) {
        let is_reached = self.settings.quota_bytes.is_some_and(|quota| bytes >= quota);
        self.bytes_at_quota = if is_reached { bytes } else { 0 };
    }

    /// Replaces a setting, and gives what it was.
    pub(crate) fn set(&mut self, new: Setting) -> Setting {
        let old = self.settings.replace(new);
        self.note_usage(self.bytes_at_quota);
        old
    }

    /// Takes every right on it, and turns off each setting that a restore does not keep.
    pub(crate) fn withdraw_privileges(&mut self) {
        self.grants.clear();
        self.prefix_grants.clear();
        self.settings.withdraw();
    }

    /// For a bucket that is being created.
    pub(crate) fn give(&mut self, BucketAccess { public_read, grants, .. }: BucketAccess) {
        (self.settings.public_read, self.grants) = (public_read.into(), grants);
    }
}

/// What may be done with a bucket. Each right includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// To get and list its objects.
    Read,
    /// To put and delete them.
    Write,
    /// To change its settings, and to delete it.
    Owner,
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Owner => "owner",
        })
    }
}

impl FromStr for Right {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut all = [Self::Read, Self::Write, Self::Owner].into_iter();
        all.find(|right| right.to_string() == text).ok_or("a right is read, write or owner")
    }
}

/// A right on only those names in a bucket that begin with one of some prefixes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixRight {
    /// Below [`Right::Owner`], which is about a whole bucket.
    pub right: Right,
    /// One or more.
    pub prefixes: Vec<String>,
}

impl PrefixRight {
    /// Whether it is about `name`, and so about all that begin with that.
    pub fn covers(&self, name: &str) -> bool {
        self.prefixes.iter().any(|prefix| name.starts_with(prefix))
    }

    /// Whether it allows all that `other` does.
    pub fn includes(&self, other: &Self) -> bool {
        self.right >= other.right && other.prefixes.iter().all(|prefix| self.covers(prefix))
    }
}

/// Who may do what with a bucket, from its creation on.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketAccess {
    /// See [`Settings::public_read`].
    pub public_read: bool,
    /// By the key's id.
    pub grants: BTreeMap<String, Right>,
    /// Whether it has versioning and a [lock](Settings::lock) from the start.
    pub has_lock: bool,
}
