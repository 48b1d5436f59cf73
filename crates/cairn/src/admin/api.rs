//! What the admin endpoint takes and gives, as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use cairn_map::{Public, Right};
use serde::{Deserialize, Serialize};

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

/// A node's disks: all, or one.
#[derive(Debug, Clone, clap::Args, Serialize, Deserialize)]
pub struct Target {
    /// The node's name
    pub node: String,
    /// One of its disks, by path or by its number in `cairn admin disks`; without this, all of them
    pub disk: Option<PathBuf>,
}

impl Target {
    /// The map's paths are absolute, so none is a number.
    pub(crate) fn number(&self) -> Option<u32> {
        self.disk.as_ref()?.to_str()?.parse().ok()
    }

    /// Whether it means `disk`, which is one of its node's.
    pub(crate) fn names(&self, disk: &cairn_map::Disk) -> bool {
        self.number() == Some(disk.id.0) || self.disk.as_ref().is_none_or(|it| *it == *disk.path)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.disk {
            Some(disk) if self.number().is_some() => {
                write!(f, "disk {} on {}", disk.display(), self.node)
            }
            Some(disk) => write!(f, "{} on {}", disk.display(), self.node),
            None => write!(f, "the disks of {}", self.node),
        }
    }
}

/// One node, or all those of a zone.
#[derive(Debug, Clone, clap::Args, Serialize, Deserialize)]
#[group(required = true, multiple = false)]
pub struct Nodes {
    /// The node's name
    pub node: Option<String>,
    /// Instead, every node that is now in this zone
    #[arg(long)]
    pub zone: Option<String>,
}

impl fmt::Display for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.zone {
            Some(zone) => write!(f, "the zone {zone}"),
            None => f.write_str(self.node.as_deref().unwrap_or_default()),
        }
    }
}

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

/// Something that an operator asks for.
#[derive(Debug, Clone, clap::Subcommand, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "kebab-case")]
pub enum Command {
    /// Formats blank disks that a node's configuration lists, and takes them into service
    Add(Target),
    /// Formats what is at the path of a disk that does not serve, even if it is not blank
    Replace {
        /// The node's name
        node: String,
        /// The disk's path
        disk: PathBuf,
        /// Erases it even if it may have the last good copy of this damaged object. May be repeated
        #[arg(long, value_name = "BUCKET/KEY")]
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        give_up: Vec<String>,
    },
    /// Opens the disks of a node that miss their logs on flash without them, as old disks
    GiveUpFlash {
        /// The node's name
        node: String,
    },
    /// Moves everything off disks, keeping three copies all the while
    Drain(Target),
    /// Stops draining disks, and lets them fill again
    Undrain(Target),
    /// Lets a node or a zone be away for a time without its data being rebuilt elsewhere
    Maintenance {
        /// Which
        #[command(flatten)]
        #[serde(flatten)]
        nodes: Nodes,
        /// For how long from now, such as 30m; at most 7d. Repeat the command to change it
        #[arg(long = "for", value_name = "TIME", default_value = "1h")]
        #[serde(rename = "for")]
        duration: String,
    },
    /// Ends a maintenance before its time is up
    EndMaintenance(Nodes),
    /// Rebuilds what silent disks held, without waiting any longer. They are trusted if they return
    GiveUp(Target),
    /// Stops waiting for disks for ever, and gives up any write that only they have
    DeclareLost(Target),
    /// Removes empty disks, or a node with nothing on it, from the cluster
    Forget(Target),
    /// Where two disks lost their writes, takes what is left for the truth
    AcceptSurvivors {
        /// Only in this partition; `cairn admin doubts` lists them
        #[arg(long)]
        #[serde(default)]
        partition: Option<u32>,
    },
    /// Makes the map anew from the nodes' copies, after the registry was lost or restored
    RebuildRegistry {
        /// Nodes that will never return, and need not be asked. Their disks are declared lost
        #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
        #[serde(default)]
        without: Vec<String>,
        /// Nodes to wait for besides those in cluster.json; with --config, every node. No key is
        /// served until they have handed over what they hold
        #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
        #[serde(default)]
        with: Vec<String>,
    },
    /// Says that the registry has only restarted, so that nodes which went down with it stop waiting
    TrustRegistry,
    /// Says whether machines and etcd are never put back to a snapshot or a backup. If so, the cluster
    /// starts by itself after a power cut, and most reads do not need etcd
    NeverRestored {
        /// true or false
        #[arg(action = clap::ArgAction::Set)]
        promised: bool,
    },
    /// Has every disk forget the future dates that wrong clocks gave to objects that are now deleted
    ForgetFutureDates,
    /// Brings a removed bucket back under another name, with the objects that the disks keep of it
    ReviveBucket {
        /// Its id, as `status` shows it
        id: String,
    },
    /// Erases the objects that the disks keep of a removed bucket
    PurgeBucket {
        /// Its id, as `status` shows it
        id: String,
    },
    /// Moves the time that expiry and locks go by, either way, to what the nodes' clocks show
    AcceptTime {
        /// What the operator has seen them show, in milliseconds since 1970
        #[arg(skip)]
        #[serde(default)]
        seen_ms: Option<u64>,
    },
    /// Finishes an upgrade: turns on the new features, once every node runs a release that has them
    RaiseLevel(super::hosts::HostChoices),
    /// Serves S3 by path at this host name, such as a balancer's or a CDN's
    AddHost {
        /// Such as files.example.com
        name: String,
    },
    /// Undoes `add-host`
    RemoveHost {
        /// The host's name
        name: String,
    },
    /// Starts verifying every byte on every disk now
    Scrub,
    /// Makes an access key, and shows its secret this once. It has no rights until granted some
    CreateKey {
        /// Whose it is
        name: String,
        // Off by default, so that a new key can do nothing. Give it to a client that manages its
        // own buckets. No gain was measured. See `journal/who-may-do-what.md`.
        /// Let it create buckets, which it then owns
        #[arg(long)]
        #[serde(default)]
        create_buckets: bool,
        /// Have it stop working after this time, such as 90d [default: never]
        #[arg(long, value_name = "TIME")]
        expires_in: Option<String>,
    },
    /// Adds an access key that clients have from another store. It has no rights until granted some
    ImportKey {
        /// Whose it is
        name: String,
        /// Its id
        id: String,
        /// A file with its secret, which may be /dev/stdin
        #[arg(long = "secret-file", value_name = "FILE", value_parser = Secret::read)]
        secret: Secret,
        /// Have it stop working after this time, such as 90d [default: never]
        #[arg(long, value_name = "TIME")]
        expires_in: Option<String>,
    },
    /// Says what anybody may do with a bucket, even without a key
    SetPublic {
        /// The bucket's name
        bucket: String,
        /// no; unlisted, to get the objects whose names they know; or listed
        public: Public,
    },
    /// Has a bucket refuse new data once it holds so much, with old versions and uploaded parts
    SetQuota {
        /// The bucket's name
        bucket: String,
        /// A size such as 500GiB, or none
        size: String,
    },
    /// Sets a key's right on a bucket, in place of any that it had there
    Grant {
        /// The key's id
        id: String,
        /// read, write (which includes read) or owner (which includes both)
        right: Right,
        /// The bucket's name, or '*' for every bucket, present and future
        bucket: String,
        /// Only for the names that begin so, such as users/7/. It may be given several times
        #[arg(long)]
        #[serde(default)]
        prefix: Vec<String>,
    },
    /// Takes back what `grant` gave for a bucket, or for '*'
    Withdraw {
        /// The key's id
        id: String,
        /// The bucket's name, or '*'
        bucket: String,
    },
    /// Gives a key a policy in IAM's language, which allows and forbids more than its rights say
    SetPolicy {
        /// The key's id
        id: String,
        /// A file with the JSON, which may be /dev/stdin
        #[arg(value_name = "FILE", value_parser = read_text)]
        policy: String,
    },
    /// Takes a key's policy away, with all that it allowed and forbade
    RemovePolicy {
        /// The key's id
        id: String,
    },
    /// Limits what a key may ask of each node in a second. With no option, lifts its limit
    SetLimit {
        /// The key's id
        id: String,
        /// Requests of any kind
        #[arg(long, value_name = "COUNT")]
        requests: Option<std::num::NonZeroU64>,
        /// Bytes in both directions, such as 20MiB
        #[arg(long, value_name = "SIZE")]
        bytes: Option<String>,
    },
    /// Makes an admin token for one person or program. The logs then name it
    CreateToken {
        /// Whose it is
        name: String,
        /// Let it only look at the cluster's state: it can change nothing, and read no object or secret
        #[arg(long)]
        #[serde(default)]
        read_only: bool,
    },
    /// Ends an admin token
    RevokeToken {
        /// As `tokens` shows it
        name: String,
    },
    /// Says whether a key may create buckets
    MayCreateBuckets {
        /// The key's id
        id: String,
        /// true or false
        #[arg(action = clap::ArgAction::Set)]
        allowed: bool,
    },
    /// Creates a bucket. Then `grant` keys their rights on it
    CreateBucket {
        /// Its name
        name: String,
        /// Give this if folders are listed often: 1 for keys like ann/cat.jpg, 2 for users/ann/cat.jpg.
        /// Listing such a folder then asks 48 disks at most, and not every one. It cannot be changed
        #[arg(long, value_name = "N", default_value_t = 0)]
        #[serde(default)]
        grouping_depth: u8,
    },
    /// Revokes an access key
    RevokeKey {
        /// The key's id
        id: String,
    },
}

/// The secret of an access key, which commands are logged without.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(pub(crate) String);

impl Secret {
    fn read(path: &str) -> std::io::Result<Self> {
        read_text(path).map(Self)
    }
}

/// No more is read than any command takes.
fn read_text(path: &str) -> std::io::Result<String> {
    let text = std::io::read_to_string(std::io::Read::take(std::fs::File::open(path)?, 64 << 10))?;
    Ok(text.trim_start_matches('\u{feff}').trim().into())
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("hidden")
    }
}

/// What a command did.
#[derive(Serialize, Deserialize)]
pub struct Done {
    /// For people.
    pub message: String,
    /// The key that was made, if one was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<cairn_map::AccessKey>,
    /// Likewise an admin token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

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
    pub removed_buckets: Vec<super::removed_buckets::RemovedBucket>,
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
    pub targets: Vec<super::targets::TargetStatus>,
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
    pub tokens: Vec<super::named_tokens::TokenStatus>,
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
    pub(super) kept: Vec<cairn_cluster::KeptBucket>,
    /// Its part in [`Status::warnings`].
    #[serde(skip)]
    pub(super) large_folders: Vec<crate::daemon::LargeFolder>,
    /// Its part in [`Status::old_uploads`].
    #[serde(skip)]
    pub(super) old_uploads: cairn_cluster::OldUploads,
    /// Its part in [`Status::disputed`].
    #[serde(skip)]
    pub(super) disputes: Vec<(cairn_map::PartitionId, u64)>,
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

/// Names an object.
#[derive(Debug, Clone, clap::Args, Serialize, Deserialize)]
pub struct ObjectName {
    /// Its bucket
    pub bucket: String,
    /// Its key
    pub key: String,
}

/// Names an object, or one of its versions.
#[derive(Debug, Clone, clap::Args, Deserialize)]
pub struct VersionName {
    /// Its bucket
    pub bucket: String,
    /// Its key
    pub key: String,
    /// The id of a version [default: the current one]
    #[arg(long = "version-id", id = "version_id", value_name = "ID")]
    pub version: Option<String>,
}

/// Where an object's copies are.
#[derive(Debug, Serialize, Deserialize)]
pub struct Location {
    pub partition: u32,
    /// The partitions that a listing of its folder needs, if the bucket groups that.
    #[serde(default)]
    pub lanes: Vec<u32>,
    pub replicas: Vec<Replica>,
}

/// What one disk has of an object.
#[derive(Debug, Serialize, Deserialize)]
pub struct Replica {
    pub node: String,
    pub disk: PathBuf,
    pub votes: bool,
    pub version: Option<String>,
    /// In words.
    pub holds: String,
}
