//! Whether a bucket keeps the earlier versions of its objects.

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// What a put or a delete does to the object that it replaces.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Versioning {
    /// It destroys it. The bucket has never had versions, and no other mode leads back here.
    ///
    /// This is the default, as in S3: versions take room until somebody deletes them. Enable them to
    /// be able to undo a delete or an overwrite. See `journal/a-register-for-each-version.md`.
    #[default]
    Off,
    /// It keeps it, and adds a version with an id of its own.
    Enabled,
    /// It replaces the null version, and keeps all others.
    Suspended,
}

impl Versioning {
    /// Whether a name may have other versions than its null version.
    pub fn has_versions(self) -> bool {
        self != Self::Off
    }
}

/// When a bucket's [`Versioning`] or its lock changed. Each change begins an epoch in every partition.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModeChanges {
    /// Every write from before this epoch went to a null version.
    pub first: Epoch,
    /// Every write from this epoch on was made in the present mode.
    pub last: Epoch,
}

impl ModeChanges {
    /// Whether a version with an id may sort between null versions of these two epochs.
    pub fn may_separate(self, earlier: Epoch, later: Epoch) -> bool {
        earlier < later && earlier < self.last && self.first <= later
    }
}
