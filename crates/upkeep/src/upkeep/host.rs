//! A whole node: its start, its background tasks and its stop.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use cairn_disk::Device;
use cairn_map::{
    Change, DiskId, Epoch, Landmark, Level, Map, NodeId, Refusal, Undecodable, registry,
};
use cairn_store::Handle;
use futures::FutureExt;
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::disk::{ServingDisk, Slot};
use super::enrol::Enrolment;
use super::latch::Latch;
use super::reach::Reach;
use super::recovery::{TwinWatch, UnreadDrives, Voters};
use super::report::LastReport;
use super::{Diagnosis, DiskSpec};
use crate::feed::Feed;
use crate::follower::{Follower, IdentityLost, ProposeError, check_level};
use crate::jobs::Blocker;
use crate::message::ProcessId;
use crate::server::Server;
use crate::single_flight::SingleFlight;
use crate::{
    Archive, ClusterUsage, Config, Coordinator, DiskReport, Env, Node, Replica, RestoreGuard,
    Trust, Upkeep,
};

/// Memory for the bodies that rounds are copying to this node's disks, in KiB.
const COPY_KIB: usize = 64 * 1024;
/// See [`Host::debounce`].
const DEBOUNCE_PER_NODE: Duration = Duration::from_millis(1);

/// What a node is made of.
pub struct Setup {
    /// Unique in the cluster, and the same at every start.
    pub name: String,
    /// Its rack or site.
    pub zone: String,
    /// Where other nodes reach it.
    pub address: String,
    /// Whether calls to that address are known to reach this process. If not, it may be a copy of
    /// the node that is there, and must prove itself as one that has moved.
    pub holds_address: bool,
    /// Leave out a device that did not open: the cluster will miss it and act.
    pub disks: Vec<DiskSpec>,
    /// The paths of those that were left out.
    pub absent: Vec<String>,
    /// How quickly it heals.
    pub upkeep: Upkeep,
    /// Where it keeps its own copy of the map.
    pub archive: Arc<dyn Archive>,
}

/// Why a node cannot start.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    /// The map is not one that this program can read.
    #[error(transparent)]
    Map(#[from] Undecodable),
    /// Its zone could be mistaken for another.
    #[error("`zone`: {0}")]
    Zone(Refusal),
    /// It must not go on under the cluster's map.
    #[error(transparent)]
    Stopped(#[from] IdentityLost),
}

/// A [`Node`] with its disks and their upkeep.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Host {
    pub name: String,
    pub(super) process: ProcessId,
    pub(super) twin_watch: Latch<TwinWatch>,
    pub node: Arc<Node>,
    pub guard: Arc<RestoreGuard>,
    pub server: Arc<Server>,
    pub upkeep: Upkeep,
    pub feed: Arc<Feed>,
    /// Told each time that the archived flush counts are brought up to date.
    pub(super) report_due: Notify,
    /// Held while a report is sent, so that two do not try to replace the same one.
    pub(super) reporting: tokio::sync::Mutex<()>,
    /// What the rest of the process has found wrong.
    pub(super) outside_problems: Mutex<BTreeMap<&'static str, Vec<String>>>,
    /// Since when every report has failed, and why the last one did.
    pub(super) unreported: Mutex<Option<(crate::Instant, String)>>,
    /// How often this node has begun to check its last report; and the last check to end, by number.
    pub(super) confirmations_begun: AtomicU64,
    pub(super) latest_confirmation: tokio::sync::Mutex<(u64, Option<LastReport>)>,
    pub(super) requested_confirmations: SingleFlight<bool>,
    pub phase: Latch<Phase>,
    pub(super) trust: Latch<Trust>,
    /// The registry's run, as this node last read it.
    pub(super) last_run: Mutex<registry::Run>,
    /// By path.
    pub(super) slots: Latch<BTreeMap<String, Slot>>,
    pub(super) unread_drives: UnreadDrives,
    pub(super) serving: Mutex<BTreeMap<DiskId, Arc<ServingDisk>>>,
    /// The last that is known of each of this node's disks, earlier runs included.
    pub(super) ledger: Mutex<BTreeMap<DiskId, DiskReport>>,
    /// Why this node, as the controller, cannot place all partitions as it should.
    pub(super) shortfall: Mutex<Option<String>>,
    /// By path, what this node's disks have been found to know of that the registry lacked.
    pub(super) seen_by_disks: Mutex<BTreeMap<String, Landmark>>,
    /// The stores of the disks that are closed until their peers have answered.
    pub waiting: Mutex<BTreeMap<DiskId, Handle>>,
    pub(super) copy_kib: Semaphore,
    pub(super) reach: Reach,
    pub voters: Mutex<Voters>,
    diagnoses: SingleFlight<Diagnosis>,
    pub(super) usage_counts: SingleFlight<Arc<ClusterUsage>>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// Its map may be long out of date, so it opens no disk.
    #[default]
    Unconfirmed,
    Running,
    Stopping,
    Stopped,
}

impl Host {
    /// Joins the cluster, under the id that the map has for this name. The disks then open in the
    /// background, each at its own pace.
    ///
    /// With no map in the archive this waits for the registry, however long. With one it does not,
    /// so that a lost registry can be rebuilt from nodes that have restarted since.
    pub async fn start(env: Env, config: Config, setup: Setup) -> Result<Arc<Self>, StartError> {
        let Setup { name, zone, address, holds_address, disks, absent, upkeep, archive } = setup;
        let saved = archive.load().await;
        let snapshot = match saved {
            Some(snapshot) => snapshot,
            None => {
                let first = upkeep.persist(&env, || first_snapshot(&env)).await;
                check_snapshot(&first, config.max_level)?;
                upkeep.persist(&env, || archive.save(first.clone())).await;
                first
            }
        };
        check_snapshot(&snapshot, config.max_level)?;
        let vow = archive.load_vow().await;
        let follower = Follower::new(env.clone(), &snapshot, vow, &config)?;
        let (vowed, archived) = (vow.map_or(Epoch(0), |vow| vow.epoch), follower.map());
        env.runtime.spawn(Box::pin(follower.clone().run()));

        let enrolment = Enrolment { name, zone, address, holds_address };
        let id = upkeep.persist(&env, || async {
            let enrolled = enrolment.propose(&follower, &enrolment.address).await;
            if let Err(ProposeError::Refused(refusal @ Refusal::AmbiguousZone(_))) = enrolled {
                return Ok(Err(StartError::Zone(refusal)));
            }
            let known = follower.assume(&enrolment.name, &enrolment.address);
            known.map(Ok).ok_or_else(|| enrolled.err().unwrap_or(Refusal::Overtaken.into()))
        });
        let id = match select(pin!(follower.until_identity_is_lost()), pin!(id)).await {
            Either::Left((why, _)) => return Err(why.into()),
            Either::Right((id, _)) => id?,
        };
        let node = Node::new(env.clone(), config, id, follower.clone());
        crate::recovery::archive::load_time_count(&node, &*archive).await;
        let guard = RestoreGuard::new(node.clone(), upkeep.clone(), archive, vowed, &archived);
        let server = Server::new(node.clone(), guard.clone());
        let host = Arc::new(Self {
            name: enrolment.name.clone(),
            process: ProcessId(env.runtime.random()),
            twin_watch: Latch::default(),
            feed: (server.feed)
                .get_or_init(|| Feed::new(server.coordinator.clone(), upkeep.clone()))
                .clone(),
            server,
            node,
            guard,
            upkeep,
            report_due: Notify::new(),
            reporting: tokio::sync::Mutex::default(),
            outside_problems: Mutex::default(),
            unreported: Mutex::default(),
            confirmations_begun: AtomicU64::new(0),
            latest_confirmation: tokio::sync::Mutex::default(),
            requested_confirmations: SingleFlight::new(env.runtime.clone()),
            phase: Latch::default(),
            trust: Latch::default(),
            last_run: Mutex::default(),
            slots: Latch::default(),
            unread_drives: UnreadDrives::new(absent),
            serving: Mutex::default(),
            ledger: Mutex::default(),
            shortfall: Mutex::default(),
            seen_by_disks: Mutex::default(),
            waiting: Mutex::default(),
            copy_kib: Semaphore::new(COPY_KIB),
            reach: Reach::new(),
            voters: Mutex::default(),
            diagnoses: SingleFlight::new(env.runtime.clone()),
            usage_counts: SingleFlight::new(env.runtime.clone()),
        });
        host.set_trust(Trust::Unknown);
        let weak = Arc::downgrade(&host);
        host.server.upkeep.get_or_init(|| {
            Box::new(move |question| {
                let host = weak.upgrade().ok_or(crate::message::Refusal::Unreachable);
                Box::pin(async { host?.answer(question).await })
            })
        });
        let devices = disks.iter().map(|disk| disk.device.clone()).collect();
        disks.into_iter().for_each(|disk| host.add_disk(disk));
        env.runtime.spawn(Box::pin(host.clone().run(enrolment, devices)));
        Ok(host)
    }

    /// What carries out clients' requests.
    pub fn coordinator(&self) -> &Arc<Coordinator> {
        &self.server.coordinator
    }

    /// What makes changes to the map that no restored registry may lack.
    pub fn restore_guard(&self) -> &RestoreGuard {
        &self.guard
    }

    /// One of the disks that this node serves.
    pub fn replica(&self, disk: DiskId) -> Option<Arc<Replica>> {
        self.server.replica(disk)
    }

    /// All the disks that this node serves, in order of id.
    pub fn replicas(&self) -> Vec<Arc<Replica>> {
        self.server.replicas()
    }

    /// The name, meaning and value of each gauge of a control loop's state.
    pub fn gauges(&self) -> Vec<(&'static str, &'static str, f64)> {
        self.node.gauges(self.replicas().iter().map(|it| it.queue.waiting_bytes()).max())
    }

    /// What has the map, and takes calls from peers.
    pub fn node(&self) -> &Arc<Node> {
        &self.node
    }

    /// Whether it has read the current map, the cluster has partitions, and each disk has been
    /// opened or found wanting.
    pub fn is_ready(&self) -> bool {
        let map = self.node.map();
        self.has_started() && map.partition_count() > 0 && map.placed_at() <= map.ratified()
    }

    /// [`diagnose`](Self::diagnose), for any number of callers. `None` if the node is stopping.
    pub async fn diagnose_paced(self: &Arc<Self>) -> Option<Diagnosis> {
        let host = self.clone();
        let diagnose = move || {
            let host = host.clone();
            async move { host.diagnose().await }.boxed()
        };
        self.diagnoses.run(self.node.broadcast_period(), diagnose).await
    }

    /// What is wrong with the registry, as seen from here.
    pub fn registry_problem(&self) -> Option<registry::Error> {
        self.follower().problem()
    }

    /// Done if this process must end, so that the node can start again.
    pub async fn until_identity_is_lost(&self) -> IdentityLost {
        self.follower().until_identity_is_lost().await
    }

    /// Closes the disks and tells the map, so that they come back with their votes.
    pub async fn stop(&self) {
        self.phase.update(|phase| *phase = Phase::Stopping.max(*phase));
        let runtime = &self.node.env.runtime;
        let closed = self.slots.until(|slots| slots.values().all(|slot| !slot.has_task));
        if runtime.within(self.upkeep.work_timeout(), closed).await.is_none() {
            tracing::warn!("a disk or the registry is too slow; the next start may need a round");
        }
        self.resign().await;
        self.guard.archive_through(self.node.map().epoch()).await.ok();
        self.phase.update(|phase| *phase = Phase::Stopped);
    }

    async fn run(self: Arc<Self>, enrolment: Enrolment, devices: Vec<Arc<dyn Device>>) {
        let work = async {
            let job = self.node.job("join", None, "times");
            self.persist(|| job.attempt(Blocker::Registry, self.enrol(&enrolment, &devices))).await;
            self.guard.started_with.lock().take();
            // A device that the node gives up must be closed, so that it can be pulled.
            drop((devices, job));
            self.phase.update(|phase| *phase = Phase::Running.max(*phase));
            futures::join!(
                self.keep_reporting(),
                self.keep_asking_about_twins(),
                self.keep_following_runs(),
                self.keep_probing(),
                self.guard.keep_archive(),
                self.guard.keep_counting_time(),
                self.guard.keep_retrying_saves(),
                self.guard.keep_ratifying(),
                self.keep_flush_counts(),
                self.keep_answering_roll_calls(),
                self.stand_for_controller()
            );
        };
        self.unless_stopping(work).await;
    }

    pub(super) fn has_started(&self) -> bool {
        self.phase.read(|phase| *phase == Phase::Running)
            && self.slots.read(|slots| slots.values().all(Slot::is_decided))
    }

    pub(super) fn disks_have_seen_more_than(&self, map: &Map) -> bool {
        self.seen_by_disks.lock().values().any(|&seen| !map.has_passed(seen))
    }

    /// That of its node.
    pub fn id(&self) -> NodeId {
        self.node.id
    }

    /// Holds its node's map.
    pub fn follower(&self) -> &Follower {
        &self.node.follower
    }

    /// By its node's clock.
    pub async fn sleep(&self, duration: Duration) {
        self.node.env.runtime.sleep(duration).await;
    }

    /// See [`Runtime::nap`](crate::Runtime::nap).
    pub(super) async fn nap(&self, period: Duration) {
        self.node.env.runtime.nap(period).await;
    }

    /// How long to let changes to the map pile up before looking at them. They come more often in
    /// a larger cluster, and this keeps what they cost each node the same.
    pub(super) fn debounce(&self) -> Duration {
        DEBOUNCE_PER_NODE * self.node.peek_map().node_count() as u32
    }

    /// Done when the map is as `wanted`, which is costly to tell. So it lets each burst of changes pass.
    pub(super) async fn until_seen(&self, wanted: impl Fn(&Map) -> bool) {
        let mut map = self.node.map();
        while !wanted(&map) {
            let epoch = map.epoch();
            drop(map);
            self.follower().after(epoch).await;
            self.sleep(self.debounce() * 4).await;
            map = self.node.map();
        }
    }

    /// A random share of `period`.
    pub(super) fn some_of(&self, period: Duration) -> Duration {
        period / 1024 * (self.node.env.runtime.random() % 1024) as u32
    }

    /// Makes a change, unless it is already so.
    pub(super) async fn ensure(&self, change: Change) -> Result<(), ProposeError> {
        match self.follower().propose(change).await {
            Ok(_) | Err(ProposeError::Refused(Refusal::AlreadySo)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Proposes a change until the registry has given a verdict on it.
    pub(super) async fn insist(&self, change: Change) -> Result<(), Refusal> {
        let verdicts = self.persist(|| self.follower().propose_each(vec![change.clone()])).await;
        verdicts.into_iter().collect()
    }

    pub(super) async fn persist<T, E: Display, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl FnMut() -> F,
    ) -> T {
        self.upkeep.persist(&self.node.env, attempt).await
    }

    /// What `work` gives, or `None` if the node is told to stop first.
    pub(super) async fn unless_stopping<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let stopping = self.phase.until(|phase| *phase >= Phase::Stopping);
        match select(pin!(stopping), pin!(work)).await {
            Either::Left(_) => None,
            Either::Right((output, _)) => Some(output),
        }
    }
}

/// Fails unless a node that knows levels up to `max_level` can start from `snapshot`.
pub fn check_snapshot(snapshot: &registry::Snapshot, max_level: Level) -> Result<(), StartError> {
    check_level(snapshot, max_level)?;
    Ok(Map::check_format(&snapshot.map)?)
}

async fn first_snapshot(env: &Env) -> Result<registry::Snapshot, registry::Error> {
    env.registry.read(None).await?.snapshot.ok_or(registry::Error::Empty)
}
