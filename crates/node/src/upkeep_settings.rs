//! How quickly a cluster heals.

use std::fmt::Display;
use std::time::Duration;

use cairn_map::placement::PARTITIONS_PER_DISK;

use crate::Env;
use crate::policy::Backoff;

/// The settings of a node's background work. They bear on how soon things happen, never on what
/// is answered. All nodes should have the same, as any may become the controller.
#[derive(Debug, Clone)]
pub struct Upkeep {
    /// The first placement waits until this many nodes have opened their disks.
    pub first_nodes: usize,
    /// How many partitions each disk should be in, at least. The count doubles to keep it so.
    pub partitions_per_disk: u32,
    /// How often a node reports its flush counts, which also shows that it is alive. A disk that
    /// loses less than this in a power cut may pass for current.
    pub report_every: Duration,
    /// How long a disk goes unreported before the map calls it silent.
    pub silent_after: Duration,
    /// How long a node that has started must be alone in reporting under its name, before it records
    /// a disk as lost or rolled back. A twin that misses all its reports for so long goes unnoticed.
    pub alone_after: Duration,
    /// How long before it is given up, and its partitions are rebuilt elsewhere.
    pub rebuild_after: Duration,
    /// How long a dead controller goes unreplaced. Whole seconds, two or more.
    pub lease: Duration,
    /// The first delay before something is tried again.
    pub retry_after: Duration,
    /// The longest such delay.
    pub max_backoff: Duration,
    /// How long a peer may take to show that it is there. Real work may take ten times as long.
    pub peer_timeout: Duration,
    /// How often tombstones are sealed. One is dropped within about four such periods, and a put
    /// that takes longer than half a period to commit may be refused.
    pub seal_every: Duration,
    /// The least time from the start of one scrub of a disk to the next.
    pub scrub_every: Duration,
    /// How long after a disk is opened its scrub goes on, to keep out of the way of catching up.
    /// Each further opening before a pass has ended halves it, so restarts cannot put the scrub off.
    pub first_scrub_after: Duration,
    /// How fast a disk is scrubbed at most. Without it, as fast as `scrub_every` needs.
    ///
    /// A limit leaves clients more of the disk: by arithmetic, the scrub of a full disk of 16 TB
    /// takes an eighth of its time. Off by default, as a pass may then outlast `scrub_every` (19
    /// days at 8 MiB/s). Set it if latency matters more than finding rot early. See
    /// `journal/bugs/the-scrub-never-reaches-the-end.md`. The gain at today's pace was not
    /// measured; at the earlier, slower one, no scrub at all saved only 2 to 3 ms of p99
    /// (`journal/a-drives-mechanics.md`).
    pub scrub_bytes_per_second: Option<u64>,
    /// How many of a disk's last writes a round lists at first. It goes further back if it must.
    pub first_listing_writes: u64,
    /// How many deltas the registry gathers between snapshots; more if the map is large.
    pub compact_every: u64,
}

impl Default for Upkeep {
    fn default() -> Self {
        Self {
            first_nodes: 3,
            partitions_per_disk: PARTITIONS_PER_DISK,
            report_every: Duration::from_secs(1),
            silent_after: Duration::from_secs(4),
            alone_after: Duration::from_secs(4),
            rebuild_after: Duration::from_secs(600),
            lease: Duration::from_secs(3),
            retry_after: Duration::from_millis(50),
            max_backoff: Duration::from_secs(2),
            peer_timeout: Duration::from_secs(1),
            seal_every: Duration::from_secs(600),
            scrub_every: Duration::from_secs(7 * 24 * 3600),
            first_scrub_after: Duration::from_secs(300),
            scrub_bytes_per_second: None,
            first_listing_writes: 4096,
            compact_every: 512,
        }
    }
}

impl Upkeep {
    /// The delays between the tries of a background job.
    pub fn backoff(&self) -> Backoff {
        Backoff::new(self.retry_after, self.max_backoff)
    }

    /// How long a peer may take over a question that has it read a disk.
    pub fn work_timeout(&self) -> Duration {
        self.peer_timeout * 10
    }

    /// Tries until it works, and says once that it is waiting.
    pub async fn persist<T, E: Display, F: Future<Output = Result<T, E>>>(
        &self,
        env: &Env,
        mut attempt: impl FnMut() -> F,
    ) -> T {
        let (mut backoff, mut told) = (self.backoff(), false);
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) if !std::mem::replace(&mut told, true) => {
                    tracing::warn!("waiting: {error}")
                }
                Err(_) => {}
            }
            env.runtime.sleep(backoff.next_delay()).await;
        }
    }
}
