//! How the cluster, its nodes, disks, keys and jobs stand.

use std::collections::BTreeMap;
use std::path::PathBuf;

use cairn_map::Right;
use serde::{Deserialize, Serialize};

/// The cluster, as one node sees it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Status {
    /// Of the map.
    pub epoch: u64,
    /// Most nodes have vowed to the map's changes up to this epoch.
    #[serde(default)]
    pub ratified_epoch: u64,
    /// The feature level that is in use.
    #[serde(default)]
    pub level: u8,
    /// Why the cluster is not whole; empty if it is.
    pub troubles: Vec<String>,
    /// What is broken though the cluster is whole.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// Why some requests fail now; empty if none need.
    #[serde(default)]
    pub outages: Vec<String>,
    /// What disks that are away mean for requests, if those are still served, and when they are rebuilt.
    #[serde(default)]
    pub outlook: Vec<String>,
    /// Of the disks that can be given new objects.
    #[serde(default)]
    pub room: Room,
    /// Whether an operator has said that machines and etcd are never restored.
    #[serde(default)]
    pub never_restored: bool,
    /// How many there are.
    pub partitions: u32,
    /// How many partitions are being moved or rebuilt.
    pub moving: usize,
    /// The epoch in which a move last began or ended. A backup is whole only if it stays the same.
    #[serde(default)]
    pub last_move_epoch: u64,
    /// How many are known to need moving, those under way and those that a drained disk has yet to
    /// hand over included.
    pub to_move: usize,
    /// How many have lost two copies, and wait for an operator.
    pub doubted: usize,
    /// Which those are.
    #[serde(default)]
    pub doubts: Vec<Doubt>,
    /// How many objects and versions wait for `settle-disputes`.
    #[serde(default)]
    pub disputed: u64,
    /// Those whose objects wait for `revive-bucket` or `purge-bucket`.
    #[serde(default)]
    pub removed_buckets: Vec<crate::admin::removed_buckets::RemovedBucket>,
    /// The unfinished uploads that began over a week ago, by the disks' last sweeps, for one copy.
    #[serde(default)]
    pub old_uploads: cairn_cluster::OldUploads,
    /// By name.
    pub nodes: Vec<NodeStatus>,
    /// The host names that `add-host` has listed.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// Where events can be sent.
    #[serde(default)]
    pub targets: Vec<crate::admin::targets::TargetStatus>,
    /// Their names.
    pub buckets: Vec<String>,
    /// The names of those that anybody may read.
    pub public_buckets: Vec<String>,
    /// The grouping depth of each bucket that has one, by name.
    #[serde(default)]
    pub grouping_depths: BTreeMap<String, u8>,
    /// The public buckets that not everybody may list.
    #[serde(default)]
    pub unlisted_buckets: Vec<String>,
    /// Without their secrets, and by this node's map. `/v1/keys` has those that are in force.
    pub keys: Vec<KeyStatus>,
    /// The admin tokens that have names.
    #[serde(default)]
    pub tokens: Vec<crate::admin::named_tokens::TokenStatus>,
}

/// How full some disks are, with every copy counted.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Room {
    /// What they hold, or are about to be given by draining disks.
    pub used_bytes: u64,
    /// What they can hold.
    pub capacity_bytes: u64,
}

/// A partition that is in doubt.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Doubt {
    /// Which one.
    pub partition: u32,
    /// The disks that are there to be believed, each as a path on a node.
    pub survivors: Vec<String>,
    /// Those that have held it and do not serve. What only they have would be given up.
    pub absent: Vec<String>,
}

/// One access key in a [`Status`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeyStatus {
    /// What its requests carry.
    pub id: String,
    /// Whose it is.
    pub name: String,
    /// Whether it may create buckets.
    pub creates_buckets: bool,
    /// By the bucket's name, or `*` for every bucket.
    pub rights: BTreeMap<String, Right>,
    /// For each bucket on only a part of which it has that right, how those names begin.
    #[serde(default)]
    pub prefixes: BTreeMap<String, Vec<String>>,
    /// What is in force of its policy, as JSON.
    #[serde(default)]
    pub policy: Option<String>,
    /// What it may ask of each node in a second.
    #[serde(default)]
    pub limit: cairn_traffic::Limit,
    /// When it stops working, as in RFC 3339, if ever.
    #[serde(default)]
    pub expires: Option<String>,
}

/// One node in a [`Status`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    /// From its configuration.
    pub name: String,
    /// Its rack or site.
    pub zone: String,
    /// Where other nodes reach it.
    pub address: String,
    /// The URL of its admin endpoint, if it answered.
    #[serde(default)]
    pub console: Option<String>,
    /// Whether it answered just now.
    pub answers: bool,
    /// When its maintenance ends, as in RFC 3339, if it is in one.
    #[serde(default)]
    pub maintenance_until: Option<String>,
    /// The version of Cairn that it runs, or ran when it last reported.
    #[serde(default)]
    pub build: Option<String>,
    /// The highest feature level that it knows.
    #[serde(default)]
    pub max_level: Option<u8>,
    /// Those in the map or in its configuration, by path and then by age.
    pub disks: Vec<DiskStatus>,
}

/// One disk in a [`Status`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DiskStatus {
    /// `None` if it is not in the map.
    pub id: Option<u32>,
    /// Where its node finds it.
    pub path: PathBuf,
    /// In a word.
    pub state: DiskState,
    /// Why it does not serve, if that is known.
    pub problem: Option<String>,
    /// How many it holds, or is joining.
    pub partitions: usize,
    /// In how many of those it has yet to catch up.
    #[serde(default)]
    pub to_catch_up: usize,
    /// How many a draining disk has left, and has yet to hand over.
    #[serde(default)]
    pub to_hand_over: usize,
    /// What counts against its capacity, the index included; `None` unless it serves.
    pub used_bytes: Option<u64>,
    /// What it can hold; `None` unless it serves.
    pub capacity_bytes: Option<u64>,
    /// How far its scrub has come, if one is under way.
    pub scrubbed_percent: Option<u8>,
    /// Its log, if it serves and has that on flash.
    #[serde(default)]
    pub flash_log: Option<crate::FlashLog>,
    /// How its drive has lately answered, if that is open.
    #[serde(default)]
    pub pulse: Option<cairn_disk::Pulse>,
    /// Its part in [`Status::removed_buckets`].
    #[serde(skip)]
    pub(in crate::admin) kept: Vec<cairn_cluster::KeptBucket>,
    /// Its part in [`Status::warnings`].
    #[serde(skip)]
    pub(in crate::admin) large_folders: Vec<crate::daemon::LargeFolder>,
    /// Its part in [`Status::old_uploads`].
    #[serde(skip)]
    pub(in crate::admin) old_uploads: cairn_cluster::OldUploads,
    /// Its part in [`Status::disputed`].
    #[serde(skip)]
    pub(in crate::admin) disputes: Vec<(cairn_map::PartitionId, u64)>,
}

/// How a disk stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DiskState {
    /// It serves, and has everything.
    Up,
    /// It serves, and is fetching what it missed or was given.
    CatchingUp,
    /// It is being emptied.
    Draining,
    /// It is empty, and may be forgotten.
    Drained,
    /// It has stopped, or does not answer.
    Silent,
    /// It was silent so long that its partitions go elsewhere.
    GivenUp,
    /// Its contents will never be used again.
    Lost,
    /// It is configured, but is not part of the cluster.
    Unused,
}

/// The background jobs of one node.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeJobs {
    /// Its name.
    pub node: String,
    /// `None` if it does not answer.
    pub jobs: Option<Vec<cairn_cluster::JobStatus>>,
}
