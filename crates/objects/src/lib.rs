//! S3's objects: puts, uploads, tags, locks, expiry and buckets.
#![allow(missing_docs)]

pub mod coordinator;

pub use cairn_register::*;
pub use coordinator::{Coordinator, Description, Put, RightsError};
