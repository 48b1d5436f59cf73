//! Replicas, the coordinator that makes three of them one register, and their upkeep.
//!
//! A put goes `coordinator/put` → `coordinator/commit` → `replica/write`, and a get
//! `coordinator/get` → `coordinator/inquiry` → `replica/read`. `docs/replication.md` says why each
//! step is there.

mod api;
mod cache;
mod clock;
mod config;
mod coordinator;
mod counters;
mod env;
mod follower;
mod jobs;
pub mod key;
mod load;
mod memory;
mod message;
mod node;
mod policy;
mod ratify;
mod replica;
mod route;
#[cfg(test)]
mod tests;
mod turns;
mod upkeep;

pub use api::*;
pub use clock::ClusterTime;
pub use config::Config;
pub use coordinator::{Body, Object, Put};
pub use env::{Env, Frame, Instant, Lane, Runtime, Transport, Unreachable};
pub use follower::{Estranged, ProposeError};
pub use jobs::{JobState, JobStatus};
pub use message::{Call, Step};
pub use node::Node;
pub use replica::Replica;
pub use upkeep::{
    Archive, DiskReport, DiskSpec, DiskState, FlushCounts, Format, Host, NodeReport, Operation,
    OperationError, Readiness, Setup, StartError, Unready, Upkeep, found, read_label,
};
