//! A verifying load generator and a checker of client histories, for any S3 endpoint.
//!
//! This crate knows only S3 and the reference model, so it judges Cairn as it would any other store.
//!
//! - [`bench`] measures speed, and checks each answer in constant time as it goes.
//! - [`verify`], and the [`Verifier`] behind it, check each answer against the key's whole history.
//! - [`history`] is that check by itself, for simulations and recorded runs.

mod client;
pub mod history;
mod load;
mod object;
mod sizes;
mod target;
mod trust;
mod verify;

pub use client::{Signer, Stream, Upload, connect, escape};
pub use load::workload::{Choice, Sampler, Workload};
pub use load::{BenchArgs, bench};
pub use sizes::Sizes;
pub use target::{Credentials, Node, Target};
pub use trust::authorities;
pub use verify::{Findings, Plan, Probe, Silence, Verifier, VerifyArgs, verify};
