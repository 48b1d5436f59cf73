//! The registry: where the map is kept, as a log of deltas that grows by compare-and-swap.
//!
//! Nothing here knows what a map or a delta means.

mod api;
mod state;

pub use api::{Entry, Error, Position, Registry, Reply, Report, Snapshot, Tail, WATCH_PATIENCE};
pub use state::State;
