//! The commands that change a cluster, and what they answer.

use std::fmt;
use std::path::PathBuf;

use cairn_map::{Public, Right};
use serde::{Deserialize, Serialize};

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
    AcceptTime(crate::admin::time::Acceptance),
    /// Finishes an upgrade: turns on the new features, once every node runs a release that has them
    RaiseLevel(crate::admin::hosts::HostChoices),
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
    /// Makes an access key, and shows its secret this once. It has no rights until granted some.
    /// If a key of that name works already, nothing is changed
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
