//! Whether a disk counts as a good copy. "Whole", "safe to stop" and the metrics all go by this.

use std::fmt;
use std::time::Duration;

use cairn_map::{Disk, DiskId, Map, OpenMarks};
use futures::future::join_all;

use super::Host;
use crate::{DiskReport, NodeReport};

/// A drive that was read so lately is not probed. Anybody may ask for health, and a probe costs a seek.
const FRESH_FOR: Duration = Duration::from_millis(200);

/// A disk that was late for a write gets so many times `peer_timeout` to catch up, before that is a fault.
const CATCH_UP_TIMEOUTS: u32 = 4;

/// What keeps a disk from standing in for another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    NotServing,
    Unfit,
    Damaged(u64),
    /// What it has is good, so the cluster may be whole.
    Full,
}

impl Fault {
    /// By the word of the disk's own node.
    pub fn of(disk: &Disk, report: &NodeReport) -> Option<Self> {
        match report.disk(disk.id).filter(|it| it.serving && it.opened_at == disk.opened_at) {
            None => Some(Self::NotServing),
            Some(it) if it.unfit || report.cannot_save => Some(Self::Unfit),
            Some(&DiskReport { damaged: count @ 1.., .. }) => Some(Self::Damaged(count)),
            Some(it) => it.lacks_room.then_some(Self::Full),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NotServing => f.write_str("is not serving"),
            Self::Unfit => f.write_str("can take no writes"),
            Self::Damaged(count) => write!(f, "has {count} damaged objects to repair"),
            Self::Full => f.write_str("is full"),
        }
    }
}

/// Where an operator finds a disk.
pub fn place(map: &Map, disk: DiskId) -> String {
    let Disk { node, path, .. } = map.seated(disk);
    format!("{disk} ({path} on {})", map.node(*node).map_or("?", |node| &node.name))
}

impl Host {
    /// Gives the marks of the present map a few moments to go, while what is left of them `matters`.
    pub(super) async fn outlast_marks(&self, matters: impl Fn(&Map) -> bool) -> OpenMarks {
        let (mut open, limit) =
            (OpenMarks::of(&self.node.map()), self.upkeep.peer_timeout * CATCH_UP_TIMEOUTS);
        let gone = self.follower().until(|later| !matters(&open.review(later)));
        self.node.env.runtime.within(limit, gone).await;
        open
    }

    /// A report for an operator who is about to act on it. An idle drive may have died since it was
    /// last read, so each is read first. One that is slow to answer is left to its watchdog.
    pub(super) async fn fresh_report(&self) -> NodeReport {
        let serving = self.serving.lock().clone();
        let looks = serving.values().map(|disk| disk.watchdog.look_afresh(FRESH_FOR));
        self.node.env.runtime.within(self.upkeep.peer_timeout / 2, join_all(looks)).await;
        self.report()
    }

    /// Has each disk that holds data write, flush and read. Gives what went wrong.
    ///
    /// A probe that only reads misses a drive that takes no writes. This costs too much for anybody
    /// to ask for, so it is done only before another node is let go.
    pub async fn exercise_disks(&self, limit: Duration) -> Vec<(DiskId, String)> {
        let (serving, map) = (self.serving.lock().clone(), &self.node.map());
        let holds_data = |id| map.disk(id).is_some_and(|it| !it.partitions.is_empty());
        let trials =
            serving.into_iter().filter(|it| holds_data(it.0)).map(|(id, disk)| async move {
                let trial = async {
                    if !disk.watchdog.shows_a_superblock().await {
                        return Some("cannot read its superblocks".into());
                    }
                    disk.raise_stamp(self)
                        .await
                        .err()
                        .map(|why| format!("has failed a trial write: {why}"))
                };
                let outcome = self.node.env.runtime.within(limit, trial).await;
                let fault =
                    outcome.unwrap_or(Some("has not finished a trial write in time".into()))?;
                Some((id, fault))
            });
        let trials = join_all(trials);
        trials.await.into_iter().flatten().collect()
    }

    /// Why a disk that this node has open counts as no good copy.
    pub fn drive_fault(&self, disk: DiskId) -> Option<String> {
        self.serving.lock().get(&disk)?.drive_fault()
    }
}
