//! Quorum reads, writes, scans and claims.
#![allow(missing_docs)]

pub mod coordinator;

pub use cairn_recovery::*;
pub use coordinator::{Object, Registers, Veto};
