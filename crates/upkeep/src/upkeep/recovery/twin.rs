//! Finding out whether another process runs as this node, at the same address.
//!
//! A copy of a node's machine looks like the node itself after a restart, but for one thing: the
//! original goes on reporting. So each report names its process, and one that has started records no
//! disk as lost or rolled back until it has had the node's report to itself for a while. A start that
//! finds its disks in order never waits for that.
//!
//! The original also goes on answering its peers, even if it cannot report. So a process asks them whom
//! they reach under its node's name: before it opens a disk, and whenever it finds a twin's report.
//!
//! A copy that starts while the original is down passes for a restart, and serves. But if no call has
//! ever reached it, it has taken no write from a peer, and it gives way when the original is back.

use std::time::Duration;

use cairn_map::{Disk, DiskId, Epoch, Map, NodeId, PartitionId, Presence};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::follower::IdentityLost;
use crate::message::{Answer, ProcessId, Question};
use crate::upkeep::Host;
use crate::{Instant, NodeReport};

/// How many peers are asked whom they reach.
const PEERS_ASKED: usize = 3;

/// What this process has seen of others that report as its node.
#[derive(Default)]
pub struct TwinWatch {
    /// The last one whose report has replaced one of this process.
    pub twin: Option<ProcessId>,
    /// When this process last reported, unless another has since.
    reported_at: Option<Instant>,
    /// How long it has been reporting undisturbed.
    quiet_for: Duration,
    /// Whether that has ever been long enough. Any twin is then the newcomer.
    is_alone: bool,
    /// Whether a running twin has reported since the peers were last asked about it.
    must_ask_peers: bool,
}

impl Host {
    /// Notes a report that the registry has taken. A long gap counts as one period, since whatever
    /// held this process up may have held up a twin too.
    pub(in crate::upkeep) fn count_quiet_time(&self) {
        let now = self.node.now();
        self.twin_watch.update(|watch| {
            let gap = watch.reported_at.replace(now).map(|last| now - last);
            watch.quiet_for += gap.unwrap_or_default().min(self.upkeep.report_every * 5 / 4);
            watch.is_alone |= watch.quiet_for >= self.upkeep.alone_after;
        });
    }

    /// Looks at the report that is about to be replaced. An error if this process must end instead.
    pub(in crate::upkeep) fn watch_for_twin(&self, last: &NodeReport) -> Result<(), IdentityLost> {
        if last.process == self.process {
            return Ok(());
        }
        let is_alone = self.twin_watch.update(|watch| {
            if watch.twin.replace(last.process) != Some(last.process) {
                tracing::warn!(
                    path = "twin",
                    "another process has reported as this node; unless the registry was restored, \
                     look for a copy of this machine"
                );
            }
            (watch.reported_at, watch.quiet_for) = (None, Duration::ZERO);
            watch.is_alone
        });
        // A restored registry has reports of earlier processes, but those cannot name this one.
        let is_running = last.twin == Some(self.process);
        let serves_more =
            last.disks.iter().filter(|it| it.serving).count() > self.serving.lock().len();
        let may_replace_it = last.is_unreached
            && self.has_every_disk() != Some(false)
            && self.is_all_elsewhere(&self.node.map(), |_| true);
        if is_running && serves_more && !is_alone && !may_replace_it {
            return Err(self.give_way());
        }
        self.twin_watch.update(|watch| watch.must_ask_peers |= is_running);
        Ok(())
    }

    /// Apart from the reports, since a twin would find itself alone if a slow peer held those up.
    pub(in crate::upkeep) async fn keep_asking_about_twins(&self) {
        loop {
            self.twin_watch.until(|watch| watch.must_ask_peers).await;
            self.twin_watch.update(|watch| watch.must_ask_peers = false);
            self.give_way_if_peers_reach_a_twin().await.ok();
        }
    }

    /// An error if calls to this node go to another process, which serves disks, and no fewer than
    /// this one; or which has them all, if this one would not be missed. The first peer that can tell
    /// decides, so one that is down holds up no start.
    pub(in crate::upkeep) async fn give_way_if_peers_reach_a_twin(
        &self,
    ) -> Result<(), IdentityLost> {
        let map = self.node.map();
        let mut peers: Vec<NodeId> = map.node_ids().filter(|&id| id != self.id()).collect();
        peers.sort_by_cached_key(|&id| !map.disks_of(id).any(|it| it.presence == Presence::Up));
        let ask = |peer| self.ask_briefly(peer, Question::WhoIs(self.id()));
        let mut answers: FuturesUnordered<_> =
            peers.into_iter().take(PEERS_ASKED).map(ask).collect();
        while let Some(answer) = answers.next().await {
            if let Some(Answer::Process { id, serving, has_every_disk }) = answer {
                let serves_as_many = serving >= self.serving.lock().len().max(1);
                let outranks = id != self.process
                    && (serves_as_many || (has_every_disk && self.is_dispensable().await));
                return if outranks { Err(self.give_way()) } else { Ok(()) };
            }
        }
        Ok(())
    }

    /// Whether each disk that the map has for this node is here, however old. `None` while a drive has
    /// yet to be read.
    pub(in crate::upkeep) fn has_every_disk(&self) -> Option<bool> {
        let map = self.node.map();
        let mut disks = map.disks_of(self.id()).filter(|it| it.opened_at > Epoch(0));
        self.slots.read(|slots| {
            let has_all = disks.all(|disk| slots.values().any(|it| it.label == Some(disk.id)));
            (has_all || slots.values().all(|it| it.examined)).then_some(has_all)
        })
    }

    /// Whether no peer has ever called this process, and all that its node holds is on two other disks.
    /// The twin's copies may be of any age.
    async fn is_dispensable(&self) -> bool {
        // The map takes seconds to hear of a death, and hears of a crash only when the disk opens again.
        let map = self.node.map();
        let partitions = map.disks_of(self.id()).flat_map(held);
        let seats = partitions.filter_map(|id| map.partition(id)).flat_map(|it| it.seats);
        let peers = seats.map(|seat| map.seated(seat).node).filter(|&it| it != self.id()).collect();
        let Ok(Some(present)) = self.probe_all(peers).await else { return false };
        let Ok(map) = self.follower().refresh().await else { return false };
        !self.node.was_reached() && self.is_all_elsewhere(&map, |disk| present.contains(&disk))
    }

    /// Whether each partition of this node has two sound members on others, which are `present`.
    fn is_all_elsewhere(&self, map: &Map, present: impl Fn(DiskId) -> bool) -> bool {
        let is_elsewhere = |id| {
            let has_it = |it: &&Disk| {
                let is_sound = it.presence == Presence::Up && it.is_unmarked(id);
                it.node != self.id() && is_sound && present(it.id)
            };
            map.partition(id).is_some_and(|it| {
                let seats = it.seats.into_iter().map(|seat| map.seated(seat));
                it.doubt.is_none() && seats.filter(has_it).count() > 1
            })
        };
        map.disks_of(self.id()).flat_map(held).all(is_elsewhere)
    }

    /// Has this process end.
    fn give_way(&self) -> IdentityLost {
        let address = self.node.map().node(self.id()).map(|node| node.address.clone());
        let (name, address) = (self.name.clone(), address.unwrap_or_default());
        let duplicate = IdentityLost::Duplicate { name, address };
        self.follower().give_up_identity(duplicate.clone());
        duplicate
    }

    /// Whether what this process finds on its drives may be held against the node's disks.
    pub(in crate::upkeep) fn is_alone(&self) -> bool {
        self.twin_watch.read(|watch| watch.is_alone)
    }

    /// Done when that is so. If it takes much longer than it should, gives the reason instead.
    pub(in crate::upkeep) async fn until_alone(&self) -> Result<(), String> {
        let runtime = &self.node.env.runtime;
        let time_left = |watch: &TwinWatch| {
            let since = watch.reported_at.map_or(Duration::ZERO, |at| self.node.now() - at);
            self.upkeep.alone_after.saturating_sub(watch.quiet_for + since)
        };
        let alone = async {
            loop {
                let left = self.twin_watch.read(time_left).max(self.upkeep.retry_after);
                if runtime.within(left, self.twin_watch.until(|it| it.is_alone)).await.is_some() {
                    break;
                }
                // Only a report can show it, and the next may not be due for a whole period.
                self.report_due.notify_one();
            }
        };
        let waited =
            runtime.within(self.upkeep.alone_after + self.upkeep.silent_after, alone).await;
        waited.ok_or_else(|| {
            let what = "it is not the disk that this node had here, or is an old copy";
            match self.twin_watch.read(|watch| watch.twin) {
                Some(_) => format!("{what}, and another process reports as this node; stop one"),
                None => format!("{what}, which is recorded once the registry takes reports"),
            }
        })
    }
}

/// The partitions of which `disk` may have keys.
fn held(disk: &Disk) -> impl Iterator<Item = PartitionId> {
    disk.partitions.iter().chain(disk.leftover.iter())
}
