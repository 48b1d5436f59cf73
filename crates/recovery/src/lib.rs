//! The guards against a restored registry, machine or disk.
#![allow(missing_docs)]

pub mod notes;
pub mod recovery;

pub use cairn_node::*;
pub use recovery::{Archive, FlushCounts, RestoreGuard, found, read_catalog, read_timeline};
