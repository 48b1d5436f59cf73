//! A node's settings.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cairn_map::{Day, Level, Map, Rule, TagSet};
use cairn_store::LatencyLimits;

const MIB: u64 = 1 << 20;
const BACKGROUND_TIMEOUT_FACTOR: u32 = 10;
const SLOWEST_COPY_BYTES_PER_MS: u64 = 5000;

/// A node's settings. Times and sizes bear on speed and memory, never on what is answered.
#[derive(Debug, Clone)]
pub struct Config {
    /// Memory for cached object bytes.
    pub cache_bytes: u64,
    /// The most that is written to a flash cache, which bounds its wear.
    pub flash_write_bytes_per_second: u64,
    /// Memory for the bodies that this node is passing to or from its clients. Requests beyond it
    /// are refused as overload.
    pub transfer_bytes: u64,
    /// Memory that all puts share for running ahead of their replicas. That speeds up a few; many
    /// keep the disks busy without it.
    pub lead_bytes: u64,
    /// How much may wait for one disk before its replica refuses more. A call counts as 16 KiB
    /// and its payload.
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
    /// How long conditional writes are left in peace after a spell of changes to buckets that fence
    /// every partition. Further such changes wait meanwhile.
    pub fence_lull: Duration,
    /// Whether a machine may be restored from a snapshot with its memory. If so, two members are no
    /// proof: every read also hears the third, or has the registry confirm the two. And one member
    /// [answers no read](Self::allows_lone_reads).
    ///
    /// `false` saves a call for each get and put, and lets two members serve reads while the third
    /// and the registry are both down. Reads could then be old after such a restore, so only an
    /// operator may say it. The gain in speed is not settled: the median of three runs was 45,321
    /// operations a second against 41,506, but the ranges overlap. See
    /// `journal/hearing-the-third-member.md`. A cluster that is
    /// [never restored](cairn_map::Map::is_never_restored) takes the shortcut whatever this says.
    pub memory_snapshots: bool,
    /// The feature level from which `memory_snapshots` forbids lone reads. If an operator has not
    /// [answered](Self::answer_memory_snapshots), an upgrade takes no reads away until it is finished.
    pub memory_snapshots_bind_from: Level,
    /// Whether this node takes the word of one member for a read that finds no quorum, where no
    /// machine is restored with its memory.
    ///
    /// With `false` such reads fail there too. That is off by default, as it makes objects unreadable
    /// of which a good copy is in reach. See `journal/attacking-lone-reads.md`.
    pub lone_reads: bool,
    /// In a cluster of up to so many nodes, one that needs the word of all the others asks them itself.
    /// In a larger one it has three *deputies* ask, or the calls would grow with the square of its size.
    pub most_nodes_without_deputies: usize,
    /// The least time before a read turns to another replica. It adapts upwards from here.
    pub min_hedge: Duration,
    /// How long a disk that failed to answer is asked last, before it is tried again.
    pub breaker_cooldown: Duration,
    /// What gets and puts should take at most. Admission control sheds load in order to keep to them.
    pub latency_limits: LatencyLimits,
    /// How long a replica keeps an unused upload or reader for a coordinator.
    pub lease: Duration,
    /// How often a disk is searched for abandoned uploads and the keys of deleted buckets.
    pub sweep_every: Duration,
    /// The age at which a multipart upload counts as abandoned, unless a lifecycle rule gives one.
    /// By default it is [`Duration::MAX`], so that only such a rule ends an upload.
    pub upload_lifetime: Duration,
    /// How long the days of lifecycle rules are.
    ///
    /// A shorter one is off by default, as everything then expires early. It lets a test see a month
    /// pass in seconds, and gains nothing else. See `journal/expiring-objects.md`.
    pub lifecycle_day: Day,
    /// Finds the tags in an object's metadata, or in what was [kept apart](crate::Description). Only the
    /// frontend knows how they are encoded. With `None`, no lifecycle rule that names a tag applies.
    pub decode_tags: fn(&[u8], Option<Bytes>) -> Option<TagSet>,
    /// The highest feature level that this node admits to knowing.
    ///
    /// A lower one than the build's is off by default, and gains no speed. Set it to rehearse an
    /// upgrade with one build. See `journal/feature-levels.md`.
    pub max_level: Level,
    /// A rule to break. Only for simulations, which must notice; it gains nothing.
    pub omit: Option<Rule>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cache_bytes: 256 * MIB,
            flash_write_bytes_per_second: 32 * MIB,
            transfer_bytes: 1024 * MIB,
            lead_bytes: 12 * Self::LEAD_BYTES_PER_DISK,
            disk_queue_bytes: 128 * MIB,
            window_bytes: MIB,
            min_part_bytes: 5 * MIB,
            quorum_timeout: Duration::from_secs(5),
            behind_after: Duration::from_millis(200),
            fence_lull: Duration::from_secs(1),
            memory_snapshots: true,
            memory_snapshots_bind_from: Level::FOURTH,
            lone_reads: true,
            most_nodes_without_deputies: 16,
            min_hedge: Duration::from_millis(10),
            breaker_cooldown: Duration::from_millis(500),
            latency_limits: LatencyLimits::default(),
            lease: Duration::from_secs(60),
            sweep_every: Duration::from_secs(600),
            upload_lifetime: Duration::MAX,
            lifecycle_day: Day::REAL,
            decode_tags: |_, _| None,
            max_level: Level::LATEST,
            omit: None,
        }
    }
}

impl Config {
    /// The `lead_bytes` that each of a node's disks is worth.
    pub const LEAD_BYTES_PER_DISK: u64 = 4 * MIB;

    /// Takes an operator's word on whether a machine may be restored with its memory.
    pub fn answer_memory_snapshots(&mut self, are_possible: bool) {
        (self.memory_snapshots, self.memory_snapshots_bind_from) = (are_possible, Level::FIRST);
    }

    /// Whether a machine of the cluster that has `map` may be restored with its memory.
    pub fn expects_memory_snapshots(&self, map: &Map) -> bool {
        self.memory_snapshots && !map.is_never_restored()
    }

    /// Whether one member may answer a read. A restore of its machine or of the registry, with the
    /// memory, could make that answer stale and leave no trace.
    pub fn allows_lone_reads(&self, map: &Map) -> bool {
        let binds = map.level() >= self.memory_snapshots_bind_from;
        self.lone_reads && !(binds && self.expects_memory_snapshots(map))
    }

    /// How long one call may take. A busy disk gives background reads a small share of its time,
    /// and goes on with those whose caller has given up: a caller who gave up as soon as a client
    /// would, and asked again, could keep the disk busy for ever and get nothing.
    pub fn call_timeout(&self, background: bool) -> Duration {
        self.quorum_timeout * if background { BACKGROUND_TIMEOUT_FACTOR } else { 1 }
    }

    /// How long a conditional writer keeps its place in a key's queue, or its turn, without a word.
    pub fn lock_term(&self) -> Duration {
        self.quorum_timeout / 4
    }

    /// How often one that is waiting asks again.
    pub fn lock_poll(&self) -> Duration {
        self.lock_term() / 16
    }

    /// After how long a member that has not answered it is taken to be away. However short
    /// `behind_after` is, this must outlast a poll and its round trip, or no writer would wait its turn.
    pub fn lock_silence(&self) -> Duration {
        self.lock_poll() + self.behind_after.max(self.quorum_timeout / 25)
    }

    /// As much of `range` as lies in the window where it starts.
    pub fn first_window(&self, range: &Range<u64>) -> Range<u64> {
        let next = (range.start / self.window_bytes + 1).saturating_mul(self.window_bytes);
        range.start..range.end.min(next)
    }

    /// How long a quorum may take over a step in which a replica may have to copy `bytes`.
    pub fn copy_timeout(&self, bytes: u64) -> Duration {
        self.quorum_timeout + Duration::from_millis(bytes / SLOWEST_COPY_BYTES_PER_MS)
    }

    /// The most versions that one claim deletes. It must fit in a window, at 100 bytes for each.
    pub fn versions_a_claim(&self) -> usize {
        (self.window_bytes / 100).clamp(1, 127) as usize
    }
}
