//! What nodes store and send, as plain data: messages, keys, routes, errors and settings.
//!
//! It does no I/O and starts no task. It must not know who sends a message, or what is done with one.

pub mod api;
pub mod config;
pub mod counters;
pub mod deleted_dates;
pub mod entry;
pub mod env;
pub mod extension;
pub mod floors;
pub mod key;
pub mod message;
pub mod object_lock;
pub mod route;
pub mod sender;
pub mod usage;
pub mod version_id;

pub use api::*;
pub use config::Config;
pub use env::{Env, Frame, Instant, Lane, Runtime, Transport, Unreachable};
pub use extension::lasting_attributes;
pub use message::{Call, DiskReport, NodeReport, OperationError, ProcessId, Release, Step, Trust};
pub use object_lock::{Bypass, LockChange, ObjectLock, Protection, Retention};
pub use sender::Sender;
pub use usage::{ClusterUsage, Usage};
pub use version_id::{Position, VersionId};
