//! Everything that a node does unasked: opening its disks, syncing them, and taking its turn as
//! the controller. `docs/healing.md` tells the whole story.
//!
//! None of this is trusted for safety. It does the work and proposes what it found; the map's
//! preconditions decide whether that still counts.

mod accept;
mod archive;
mod controller;
mod disk;
mod enrol;
mod host;
mod latch;
mod operate;
mod peer;
mod ratifier;
mod reach;
mod readiness;
mod refound;
mod report;
mod settings;
mod sync;

pub use archive::{Archive, FlushCounts};
pub use disk::{DiskSpec, DiskState, Format, read_label};
pub use host::{Host, Setup, StartError};
pub use operate::{Operation, OperationError};
pub(crate) use peer::{Answer, Question};
pub use readiness::{Readiness, Unready};
pub use refound::found;
pub use report::{DiskReport, NodeReport};
pub use settings::Upkeep;
