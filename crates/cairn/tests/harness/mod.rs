//! Starts real processes for tests, and ends them afterwards.

#![allow(dead_code, unused_imports, reason = "each test file uses its own part of this")]
#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

mod etcd;
mod ports;
mod process;

pub use etcd::{EtcdCluster, MEMBERS};
pub use ports::Ports;
pub use process::{DEADLINE, Process, Signal, eventually};

/// The body of a 200, or what came instead.
pub fn http_get(url: &str) -> Result<String, String> {
    let config = ureq::config::Config::builder().http_status_as_error(false).proxy(None);
    let agent = config.timeout_global(Some(DEADLINE / 10)).build().new_agent();
    let mut response = agent.get(url).call().map_err(|error| error.to_string())?;
    let body = response.body_mut().read_to_string().map_err(|error| error.to_string())?;
    if response.status() == 200 { Ok(body) } else { Err(format!("{}: {body}", response.status())) }
}
