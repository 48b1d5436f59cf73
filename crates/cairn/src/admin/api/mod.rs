//! What the admin endpoint takes and gives, as JSON.

mod command;
mod object;
mod status;

use serde::{Deserialize, Serialize};

pub use self::command::*;
pub use self::object::*;
pub use self::status::*;

pub const STATUS_PATH: &str = "/v1/status";
pub const JOBS_PATH: &str = "/v1/jobs";
pub const USAGE_PATH: &str = "/v1/usage";
pub const KEYS_PATH: &str = "/v1/keys";
pub const LOCATE_PATH: &str = "/v1/locate";
pub const VERIFY_PATH: &str = "/v1/verify";
pub const SAFE_TO_STOP_PATH: &str = "/v1/safe-to-stop";
pub const COMMANDS_PATH: &str = "/v1/commands";

/// In place of a bucket's name: every bucket, present and future.
pub const ALL_BUCKETS: &str = "*";

/// What stops together with some nodes.
#[derive(Debug, Clone, Copy, clap::Args, Deserialize)]
pub struct StopScope {
    // Off by default, as a reboot takes a member of etcd with it. It lets a node restart beside a
    // member that etcd cannot spare. See `journal/what-the-operator-is-told.md`.
    /// Only Cairn stops, and any member of etcd on the same machine keeps running
    #[arg(long)]
    #[serde(default)]
    pub etcd_stays: bool,
}

/// Whether some nodes can stop now with every key still served.
#[derive(Debug, Serialize, Deserialize)]
pub struct StopVerdict {
    pub safe: bool,
    /// Why not.
    pub risks: Vec<String>,
}

/// What the buckets hold.
#[derive(Debug, Serialize, Deserialize)]
pub struct UsageReport {
    /// In order of name.
    pub buckets: Vec<BucketUsage>,
    /// If this is not zero, the counts may be too low.
    pub uncounted_partitions: usize,
}

/// One bucket's [usage](cairn_cluster::Usage) and quota.
#[derive(Debug, Serialize, Deserialize)]
pub struct BucketUsage {
    pub name: String,
    pub objects: u64,
    pub bytes: u64,
    pub quota_bytes: Option<u64>,
    /// Whether it refuses new data.
    pub quota_reached: bool,
}
