//! Replicas, the coordinator that makes three of them one register, and their upkeep.

mod api;
mod config;
mod env;

pub use api::*;
pub use config::Config;
pub use env::{Env, Frame, Instant, Lane, Runtime, Transport, Unreachable};
