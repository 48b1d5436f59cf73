//! Faults on real processes, under load, with every answer held against the reference model.
//!
//! `crates/cairn/tests/README.md` says how they are judged. When one fails, the system is to be
//! fixed, and not the test's limits, timing, workload or seed.

#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

#[path = "../harness/mod.rs"]
mod harness;

mod buckets;
mod conditional;
mod damage;
mod disks;
mod events;
mod firewall;
mod flash;
mod flash_logs;
mod histories;
mod isolation;
mod no_room;
mod outages;
mod restored;
mod revocation;
mod rig;
mod soak;
