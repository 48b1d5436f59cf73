//! The guards against a restored registry, machine or disk, and the notes that a disk keeps about itself.
//!
//! A guard delays or refuses a request, and never changes its data. It must not know how a request
//! is carried out, on either side.

pub mod notes;
pub mod recovery;

pub use cairn_node::*;
pub use recovery::{Archive, FlushCounts, RestoreGuard, found, read_catalog, read_timeline};
