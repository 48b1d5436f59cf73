//! The cluster map and placement as pure functions, and the registry that keeps the map.

mod ids;
pub mod registry;

pub use ids::{Epoch, NodeId};
