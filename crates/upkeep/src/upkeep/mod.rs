//! Everything that a node does unasked: opening its disks, anti-entropy, and taking its turn as
//! the controller. `crates/upkeep/README.md` has the rules.
//!
//! None of this is trusted for safety. It does the work and proposes what it found; the map's
//! preconditions decide whether that still counts.

mod accept;
mod anti_entropy;
mod controller;
pub mod disk;
mod enrol;
mod fitness;
mod host;
mod latch;
mod levels;
mod lone_members;
mod maintenance;
mod operate;
mod peer;
mod reach;
mod readiness;
pub mod recovery;
mod registry_machines;
mod removed_buckets;
pub mod report;
pub mod usage;

pub use anti_entropy::name_of_object;
pub use disk::{DiskSpec, DiskState, Format, Leave, Overlay, read_label};
pub use host::{Host, Setup, StartError, check_snapshot};
pub use levels::RaiseError;
pub use operate::{Operation, can_forget};
pub use readiness::{Readiness, Unready};
pub use report::Diagnosis;
