//! What all parts of a node share: its map, its peers, its clock, its caches and its policies.
//!
//! It must not know about quorums, about what a disk holds, or about restores.

pub mod body;
pub mod cache;
pub mod follower;
pub mod fresh_dates;
pub mod jobs;
pub mod node;
pub mod pieces;
pub mod policy;
pub mod retry;
pub mod single_flight;
pub mod turns;
pub mod upkeep_settings;

pub use body::Body;
pub use cairn_wire::*;
pub use follower::{IdentityLost, ProposeError};
pub use jobs::{JobState, JobStatus};
pub use message::TimeCount;
pub use node::{ClusterTime, Node, PastClocks};
pub use policy::{Budget, Share};
pub use upkeep_settings::Upkeep;

#[cfg(test)]
mod tests;
