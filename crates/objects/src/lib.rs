//! S3's objects, made of registers: puts, uploads, tags, locks, expiry and buckets.
//!
//! It must not know about HTTP, about replicas' stores, or about upkeep.

pub mod coordinator;

pub use cairn_register::*;
pub use coordinator::{Coordinator, Description, Put, RightsError};
