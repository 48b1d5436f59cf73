//! All that a node does unasked.
#![allow(missing_docs)]

pub mod maintenance;
pub mod server;
pub mod upkeep;

pub use cairn_objects::coordinator;
pub use cairn_objects::*;
pub use cairn_replica::*;
pub use upkeep::{
    Diagnosis, DiskSpec, DiskState, Format, Host, Operation, Overlay, RaiseError, Readiness, Setup,
    StartError, Unready, can_forget, check_snapshot, read_label,
};
