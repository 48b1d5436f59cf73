//! One disk's side of the protocol.
#![allow(missing_docs)]

pub mod replica;

pub use cairn_recovery::*;
pub use replica::Replica;
