//! One disk's side of the protocol: reads, reservations, commits, copies and scans of its store.
//!
//! It must not know how a coordinator counts its answers, or when a disk is opened or repaired.

pub mod replica;

pub use cairn_recovery::*;
pub use replica::Replica;
