//! What a node reports about itself and its disks.

use bytes::Bytes;
use cairn_map::registry::RunId;
use cairn_map::{DiskId, Epoch, Level, NodeId};
use serde::{Deserialize, Serialize};

use super::old_reports;

/// The first byte of a report.
const FORMAT: u8 = 3;

/// Left with the registry about once a second.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// Each of its disks has been opened or found wanting.
    pub started: bool,
    /// Those that are not lost, whether they serve or not.
    pub disks: Vec<DiskReport>,
    /// What an operator should know, in words.
    pub problems: Vec<String>,
    /// Whether its `state_dir` cannot be written, so that its disks can acknowledge nothing.
    pub cannot_save: bool,
    /// Why the registry has taken none of its reports for some time. Only a peer can be told that.
    pub unreported: Option<String>,
    /// The peers that are up, and that it has been unable to reach for some time.
    pub severed: Vec<NodeId>,
    /// Whether it could have been restored together with the registry.
    pub trust: Trust,
    /// Who wrote it.
    pub process: ProcessId,
    /// The last other process that it has seen reporting as this node, since it began to itself.
    pub twin: Option<ProcessId>,
    /// Whether no call from a peer has come to this process yet.
    pub is_unreached: bool,
    /// The paths in its configuration whose drives it could not read, were it to start now.
    pub unreadable_drives: Vec<String>,
    /// What it has found that will stop the registry unless an operator acts.
    pub registry_trouble: Option<String>,
    /// What it runs, unless that is from before there were levels.
    pub release: Option<Release>,
}

/// What a node runs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Its version of Cairn.
    pub build: String,
    /// It knows every feature level up to this one.
    pub level: Level,
}

/// Drawn at random each time that a node starts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessId(pub u64);

/// How a node stands with the registry's [run](cairn_map::registry::Run).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trust {
    /// It has yet to find out.
    #[default]
    Unknown,
    /// It went down together with the registry, and opens no disk until the run is vouched.
    Waiting,
    /// The same, but it has read all its disks, and none knows more than the log of this run.
    Agrees(RunId),
    /// What it reports in this run is the truth.
    Believed(RunId),
}

impl Trust {
    /// Whether it is known to have gone down together with the registry.
    pub fn waits(self) -> bool {
        matches!(self, Self::Waiting | Self::Agrees(_))
    }
}

/// The last that a node knows of one disk.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// Which disk.
    pub disk: DiskId,
    /// Which of its openings this is about.
    pub opened_at: Epoch,
    /// Whether it answers now.
    pub serving: bool,
    /// Whether it stopped serving because a write failed.
    pub failed: bool,
    /// If it ever shows a lower one, it is old.
    pub flush_count: u64,
    /// What its objects and their index take.
    pub used_bytes: u64,
    /// What they may take.
    pub capacity_bytes: u64,
    /// How many objects are known to be damaged, and are not yet repaired.
    pub damaged: u64,
    /// Whether its last round stopped for lack of room.
    pub lacks_room: bool,
    /// Whether its drive has stopped answering, with no error, or has left its path.
    pub unfit: bool,
}

impl NodeReport {
    /// `None` if it is of another format.
    pub fn decode(body: &[u8]) -> Option<Self> {
        match body.split_first()? {
            (&FORMAT, rest) => postcard::from_bytes(rest).ok(),
            (2, rest) => old_reports::decode_format_2(rest),
            (1, rest) => old_reports::decode_format_1(rest),
            _ => None,
        }
    }

    /// As the registry keeps it.
    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![FORMAT]).expect("a report is plain data").into()
    }

    /// What it says of one disk.
    pub fn disk(&self, id: DiskId) -> Option<&DiskReport> {
        self.disks.iter().find(|report| report.disk == id)
    }
}
