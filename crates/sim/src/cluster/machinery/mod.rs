//! The simulated world that the shipped code runs in: time, tasks, wires, drives and a registry.
//!
//! Nothing here knows what Cairn promises, or decides when a fault strikes.

mod autopsy;
mod contents;
pub mod dice;
mod drive;
pub mod executor;
pub mod knobs;
mod network;
mod registry;
mod runtime;
mod sink;
pub mod tapes;
pub mod trace;

pub use autopsy::Autopsy;
pub use contents::Contents;
pub use drive::{Drive, Hang, Timing};
pub use network::{Hold, Message, Network, REGISTRY, Weather, address_of};
pub use registry::{DELTA_BYTES, Revision, SimRegistry};
pub use runtime::{DAWN_MS, SimRuntime};
pub use sink::{Arrival, Sink, SinkHealth};
