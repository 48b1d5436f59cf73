//! What clients and lifecycle rules do to versions.

pub mod delete;
pub mod disputes;
pub mod expire;
mod locks;

pub use cairn_register::coordinator::versions::*;

pub use self::expire::{Due, Expired, OldVersions, Proposal};
