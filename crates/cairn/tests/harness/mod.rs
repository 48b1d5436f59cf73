//! Starts real processes for tests, and ends them afterwards.

#![allow(dead_code, unused_imports, reason = "each test file uses its own part of this")]
#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

mod balancer;
mod cluster;
mod etcd;
mod load;
mod ports;
mod process;
mod s3;

pub use balancer::Balancer;
pub use cluster::{Cluster, cairn, is_running, succeeded};
pub use etcd::{EtcdCluster, MEMBERS};
pub use load::Load;
pub use ports::Ports;
pub use process::{DEADLINE, Process, Signal, eventually};
pub use s3::{S3, body};

/// An HTTP client that takes no proxy from the environment, and no status for an error.
pub fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    config.timeout_global(Some(DEADLINE / 2)).build().new_agent()
}
