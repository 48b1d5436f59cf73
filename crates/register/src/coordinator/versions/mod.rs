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
//! - Listings (`list.rs`, `list_current.rs`) go through the registers name by name (`walk.rs`).

pub mod claims;
mod covered;
pub mod current;
mod failed_puts;
pub mod list;
mod list_current;
mod second_look;
pub mod walk;

use cairn_map::Rule;

pub use self::claims::{Placement, marker};
pub use self::failed_puts::shows_a_claim;
use crate::{Registers, key};

impl Registers {
    /// Whether the bucket of `key` has ever had versioning, as far as this node knows.
    pub fn has_versions(&self, key: &[u8]) -> bool {
        key::versioning(&self.node.peek_map(), key).has_versions()
    }

    /// Always, unless a test has left the `rule` out.
    pub fn obeys(&self, rule: Rule) -> bool {
        self.node.peek_map().obeys(rule)
    }
}
