//! All that a node does unasked: its disks' lives, anti-entropy, hand-overs and the controller.
//! Its `server` gives each call from a peer to the part that answers it.
//!
//! It must not know about HTTP, sockets or files: those are passed in.

pub mod server;
pub mod upkeep;

pub use cairn_feed as feed;
pub use cairn_objects::coordinator;
pub use cairn_objects::*;
pub use cairn_replica::*;
pub use upkeep::{
    Diagnosis, DiskSpec, DiskState, Format, Host, Leave, Operation, Overlay, RaiseError, Readiness,
    Setup, StartError, Unready, can_forget, check_snapshot, name_of_object, read_label,
};
