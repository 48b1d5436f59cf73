//! Makes three replicas one register: quorum reads, commits, scans and claims.
//!
//! It knows a name's versions, their order and their dates, and that a claim can end an upload or
//! carry expiries, since any node must be able to finish any claim. It must not know how a replica
//! works, or what a lock forbids.

pub mod coordinator;

pub use cairn_recovery::*;
pub use coordinator::{Object, Registers, Veto};
