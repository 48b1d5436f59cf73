//! Objects with more than one version.
//!
//! Each version is a register of its own (`key/version.rs`), and a delete marker is an empty object. So
//! rounds, repair and garbage collection know nothing of versions.
//!
//! - A put, or a delete without an id, reserves under the name and commits to a new register.
//! - A get reads whichever register stands highest (`current.rs`).
//! - All else is a claim on the name (`claims.rs`), which first settles its failed puts (`failed_puts.rs`).
//! - So is what a lifecycle rule expires (`expire.rs`).
//! - A delete by id is held to the version's lock (`locks.rs`).
//! - Listings (`list.rs`) go through the registers name by name (`walk.rs`).

mod claims;
mod current;
mod expire;
mod failed_puts;
mod list;
mod locks;
mod walk;

use std::sync::Arc;

use cairn_map::{BucketId, Rule};

pub(super) use self::claims::{Placement, marker};
pub(crate) use self::expire::{Due, OldVersions, Proposal};
use crate::message::Op;
use crate::{Coordinator, Error, key};

impl Coordinator {
    /// Whether the bucket of `key` has ever had versioning, as far as this node knows.
    pub(super) fn has_versions(&self, key: &[u8]) -> bool {
        key::versioning(&self.node.peek_map(), key).has_versions()
    }

    /// Comes after a change of mode or of lifecycle rules. Until a quorum of each partition has heard of
    /// it, a node with an old map could still write in the old mode, or expire under the old rules.
    pub(super) async fn spread_mode(self: &Arc<Self>, bucket: BucketId) -> Result<(), Error> {
        self.ask_every_partition(Op::NoteMode { bucket }, drop).await.or(Err(Error::Unavailable))
    }

    pub(super) fn obeys(&self, rule: Rule) -> bool {
        self.node.peek_map().obeys(rule)
    }
}
