//! What terms of access are, and what they can be about. The map's rules for them are in `terms`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::BucketId;

/// What some [`Terms`] are about.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// Whether requests may name this host. Any text says so.
    Host(String),
    /// Whether an upgraded cluster has had its hosts listed. Any text says so.
    HostsAreListed,
    /// The policy of the access key with this id.
    KeyPolicy(String),
    /// A bucket's policy.
    BucketPolicy(BucketId),
    /// The ways in which a bucket cannot be made public.
    PublicAccessBlock(BucketId),
    /// Whether a bucket takes ACLs.
    Ownership(BucketId),
    /// The address of the [target](crate::Target) with this name.
    Target(String),
    /// How much the access key with this id may ask of a node.
    KeyLimit(String),
    /// The admin token with this name.
    AdminToken(String),
}

impl Topic {
    /// Those of one bucket.
    pub fn of_bucket(id: BucketId) -> [Self; 3] {
        [Self::BucketPolicy, Self::PublicAccessBlock, Self::Ownership].map(|topic| topic(id))
    }

    /// The bucket that it is about, if any.
    pub fn bucket(&self) -> Option<BucketId> {
        match *self {
            Self::BucketPolicy(id) | Self::PublicAccessBlock(id) | Self::Ownership(id) => Some(id),
            Self::Host(_) | Self::HostsAreListed | Self::Target(_) => None,
            Self::KeyPolicy(_) | Self::KeyLimit(_) | Self::AdminToken(_) => None,
        }
    }

    /// The id of the access key that it is about, if any.
    pub fn key(&self) -> Option<&str> {
        if let Self::KeyPolicy(id) | Self::KeyLimit(id) = self { Some(id) } else { None }
    }

    /// Whether a change of it may take a right away, and so fences.
    pub fn bears_on_rights(&self) -> bool {
        !matches!(self, Self::Host(_) | Self::HostsAreListed | Self::Target(_) | Self::KeyLimit(_))
    }

    /// Whether it can allow something.
    pub(crate) fn is_a_policy(&self) -> bool {
        matches!(self, Self::KeyPolicy(_) | Self::BucketPolicy(_) | Self::AdminToken(_))
    }
}

/// What was last set for one [`Topic`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Empty if they were deleted.
    pub text: Arc<str>,
    /// Whether this is a policy that has come back from a disk, so that only what it forbids holds.
    pub only_forbids: bool,
}

/// Terms as the map holds them, and as a backup does.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CountedTerms {
    /// Later ones have a higher count, even after a rebuild: it leaps to the epoch.
    pub count: u64,
    pub terms: Terms,
}
