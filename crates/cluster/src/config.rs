//! A node's settings.

use std::time::Duration;

use cairn_map::NodeId;

const MIB: u64 = 1 << 20;

/// A rule of the protocol, which the simulator can leave out to show that it notices the loss.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    /// A get answers only with a version that a quorum holds, and copies it there if need be.
    WriteBack,
    /// A replica refuses requests from an earlier epoch of the partition.
    Fencing,
    /// A replica reports and acknowledges only what it has flushed.
    DurableVersions,
    /// During a move, a quorum is two of the previous members and two of the next.
    JointQuorums,
    /// A disk that may have lost writes does not vote until a round has synced it.
    UnsyncedDoNotVote,
    /// A write is not acknowledged until a member that missed it is on record as behind.
    BehindRecords,
    /// A replica refuses a client's commit whose version is older than the partition's seal.
    Seal,
}

/// A node's settings. Times and sizes bear on speed and memory, never on what is answered.
#[derive(Debug, Clone)]
pub struct Config {
    /// Which node this is.
    pub id: NodeId,
    /// Memory for cached object bytes.
    pub cache_bytes: u64,
    /// Memory for the bodies that this node is passing to or from its clients. Requests beyond it
    /// are refused as overload.
    pub transfer_bytes: u64,
    /// How much may wait to be written to one disk before its replica refuses more.
    pub disk_queue_bytes: u64,
    /// How much of an object travels in one call. Objects up to this size are not streamed.
    pub window_bytes: u64,
    /// The least size of any part of an upload but the last.
    pub min_part_bytes: u64,
    /// How long one step of a request may wait for a quorum.
    pub quorum_timeout: Duration,
    /// How long a write that has its quorum waits for the third replica, before recording it as
    /// behind.
    pub behind_after: Duration,
    /// The least time before a read turns to another replica. It adapts upwards from here.
    pub min_hedge: Duration,
    /// How long a disk that failed to answer is asked last, before it is tried again.
    pub shun_for: Duration,
    /// How long a replica keeps an unused upload or reader for a coordinator.
    pub lease: Duration,
    /// How often a disk is searched for abandoned uploads and the keys of deleted buckets.
    pub sweep_every: Duration,
    /// The age at which a multipart upload counts as abandoned.
    pub upload_lifetime: Duration,
    /// A rule to leave out. Only the simulator sets it.
    pub omit: Option<Rule>,
}

impl Config {
    /// The settings for production.
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            cache_bytes: 256 * MIB,
            transfer_bytes: 1024 * MIB,
            disk_queue_bytes: 128 * MIB,
            window_bytes: MIB,
            min_part_bytes: 5 * MIB,
            quorum_timeout: Duration::from_secs(10),
            behind_after: Duration::from_millis(200),
            min_hedge: Duration::from_millis(10),
            shun_for: Duration::from_millis(500),
            lease: Duration::from_secs(60),
            sweep_every: Duration::from_secs(600),
            upload_lifetime: Duration::from_secs(7 * 24 * 3600),
            omit: None,
        }
    }

    /// Whether `rule` is in force.
    pub fn obeys(&self, rule: Rule) -> bool {
        self.omit != Some(rule)
    }
}
