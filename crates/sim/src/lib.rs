//! Deterministic simulation of one store and of a whole cluster.
//!
//! A [`Simulation`] is a pure function of its seed. A [`Campaign`] runs one on many seeds.

mod campaign;
pub mod cluster;
mod outcome;
pub mod store;

pub use campaign::{Campaign, Summary};
pub use outcome::{Counters, Run, Simulation, Violation};
