//! Starting, stopping, configuring and operating clusters of real processes.

#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

mod admin;
mod backup;
mod balancers;
mod block_devices;
mod certificates;
mod check_disk;
mod configuration;
mod defaults;
mod dev;
mod disks;
mod etcd;
mod etcd_settings;
mod first_release;
mod fleet;
#[path = "../harness/mod.rs"]
mod harness;
mod identity;
mod inspection;
mod jobs;
mod logs;
mod maintenance;
mod master_keys;
mod membership;
mod memory_snapshots;
mod never_restored;
mod recovery;
mod removed_buckets;
mod runbook;
mod secrets;
mod setup;
mod sick_disks;
mod signals;
mod time;
mod true_words;
mod trusted;
mod two_histories;
mod upgrades;
mod usage;
mod zones;

/// What [`harness::Load`] gives when no request failed.
const NO_FAILURES: [String; 0] = [];
