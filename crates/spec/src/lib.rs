//! The replication protocol for one key, as a model that `stateright` searches exhaustively.
//!
//! The map in it is the real one: every rule about changes, votes, quorums and what a round proves
//! is `cairn-map`'s own code. Coordinators, replicas and rounds are restated here in a few lines
//! each, with no timeouts, so that any message may take for ever and any node may pause anywhere.
//!
//! | To learn | Read |
//! |---|---|
//! | What a state is | `world.rs` |
//! | What can happen | `client.rs`, `alone.rs`, `repair.rs`, `fault.rs` |
//! | What must hold, and where the promises end | `checks.rs` |
//! | Which states count as one | `fingerprint.rs` |
//! | How conditional writes are checked | `conditional/` |

mod action;
mod alone;
mod bounds;
mod checks;
mod client;
pub mod conditional;
mod disk;
mod fault;
mod fingerprint;
mod progress;
mod register;
mod repair;
mod search;
pub mod suite;
mod view;
mod world;

pub use action::{Action, Allow, Fault};
pub use bounds::Bounds;
pub use checks::{Limit, Violation};
pub use disk::{Disk, Disks};
pub use register::{Request, Value};
pub use search::{Counterexample, Outcome};
pub use world::World;
