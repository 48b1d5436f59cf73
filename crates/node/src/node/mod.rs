//! The lowest layer of a node: its map, its way to the other nodes, and the memory that its parts
//! share. It knows nothing of the coordinator, the replicas or upkeep, which are built on it.

pub mod batches;
pub mod calendar;
pub mod clock;
pub mod flash;
mod lifetimes;
pub mod load;
pub mod members;
pub mod opening;
pub mod peers;
mod present;

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use arc_swap::{ArcSwapOption, Guard};
use cairn_map::{Change, DiskId, Epoch, Map, NodeId, registry};
use crossbeam_utils::CachePadded;
use futures::FutureExt;
use futures::future::BoxFuture;

pub use self::batches::Tagged;
pub use self::calendar::PastClocks;
pub use self::clock::ClusterTime;
use self::peers::Peers;
use crate::cache::{Cache, Flash};
use crate::counters::Counters;
use crate::follower::{Follower, ProposeError};
use crate::jobs::{Job, JobStatus, Jobs};
use crate::message::{Answer, Call, Question, Refusal, Reply, Request, Response, Wire, level};
use crate::policy::{AdmissionControl, Budget, CpuThrottle, DiskHealth};
use crate::route::Route;
use crate::single_flight::SingleFlight;
use crate::{Config, Env, Frame, Instant};

/// The time between calls to all nodes that requests cause, for each node. So whatever the size of the
/// cluster, a node makes no more than 500 calls of one kind a second, and answers no more.
const BROADCAST_PERIOD_PER_NODE: Duration = Duration::from_millis(2);
/// The time between a node's reads of the registry for requests, for each node of the cluster. All
/// together then make no more than 5,000 a second.
const REFRESH_PERIOD_PER_NODE: Duration = Duration::from_micros(200);

/// Whoever answers the calls to a node, its own included.
pub trait Service: Send + Sync {
    /// Answers `call`.
    fn dispatch(self: Arc<Self>, call: Call) -> BoxFuture<'static, Response>;

    /// Whether `disk` is served here, and does not seek.
    fn has_flash(&self, disk: DiskId) -> bool;

    /// Whether a disk that seeks is served here.
    fn has_hard_disk(&self) -> bool;

    /// Whether one has a log on flash that waits to be emptied.
    fn has_flash_backlog(&self) -> bool;
}

/// What all parts of one node share.
///
/// Every request counts references to it, which must not be on a cache line with what they read.
#[repr(align(128))]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Node {
    pub id: NodeId,
    pub env: Env,
    pub config: Config,
    pub cache: Cache,
    pub flash_cache: ArcSwapOption<Flash>,
    pub health: DiskHealth,
    pub counters: Arc<Counters>,
    jobs: Jobs,
    calendar: calendar::Calendar,
    pub transfers: Budget,
    /// As much of `transfers` as is held by bodies that wait for the cluster, and not for a client.
    pub waiting_bodies: Budget,
    /// For the first windows that its disks are reading. No coordinator knows their sizes yet.
    pub first_windows: Budget,
    /// For the windows by which puts are ahead of their replicas.
    pub lead: Budget,
    pub admission: CachePadded<AdmissionControl>,
    pub cpu_throttle: CpuThrottle,
    pub follower: Arc<Follower>,
    /// Weak, because it is built on this node.
    pub service: OnceLock<Weak<dyn Service>>,
    asking_around: tokio::sync::Mutex<()>,
    fetching_map: tokio::sync::Mutex<()>,
    was_reached: AtomicBool,
    peers: parking_lot::Mutex<Arc<Peers>>,
    refreshes: SingleFlight<bool>,
}

impl Node {
    /// A node that follows the map through `follower`.
    pub fn new(env: Env, config: Config, id: NodeId, follower: Arc<Follower>) -> Arc<Self> {
        Arc::new(Self {
            id,
            cache: Cache::new(config.cache_bytes, config.window_bytes),
            health: DiskHealth::new(config.min_hedge / 2),
            flash_cache: ArcSwapOption::empty(),
            counters: Arc::default(),
            jobs: Jobs::new(env.runtime.clone()),
            calendar: Default::default(),
            transfers: Budget::new(config.transfer_bytes),
            waiting_bodies: Budget::new(config.transfer_bytes),
            first_windows: Budget::new(config.transfer_bytes / 4),
            lead: Budget::new(config.lead_bytes),
            admission: AdmissionControl::new(&config).into(),
            cpu_throttle: CpuThrottle::new(env.runtime.threads()),
            follower,
            service: OnceLock::new(),
            asking_around: tokio::sync::Mutex::new(()),
            fetching_map: tokio::sync::Mutex::new(()),
            was_reached: AtomicBool::new(false),
            peers: Default::default(),
            refreshes: SingleFlight::new(env.runtime.clone()),
            env,
            config,
        })
    }

    /// Which node this is.
    pub fn id(&self) -> NodeId {
        self.id
    }

    /// The newest map that this node has.
    pub fn map(&self) -> Arc<Map> {
        self.follower.map()
    }

    /// The same, for a moment's use, without touching a count that all threads share.
    pub fn peek_map(&self) -> Guard<Arc<Map>> {
        self.follower.peek()
    }

    /// The first map, from the present one on, of which `wanted` is true.
    pub async fn map_where(&self, wanted: impl FnMut(&Map) -> bool) -> Arc<Map> {
        self.follower.until(wanted).await
    }

    /// A map with every change that was made before this call.
    pub async fn refresh(&self) -> Result<Arc<Map>, registry::Error> {
        self.follower.refresh().await
    }

    /// The same for a request, of which there may be any number. `None` if the registry fails.
    pub async fn refresh_paced(&self) -> Option<Arc<Map>> {
        let follower = self.follower.clone();
        let read = move || {
            let follower = follower.clone();
            async move { follower.refresh().await.is_ok() }.boxed()
        };
        let period = REFRESH_PERIOD_PER_NODE * self.peek_map().node_count() as u32;
        self.refreshes.run(period, read).await?.then(|| self.map())
    }

    /// How often requests may make this node put one question to all nodes.
    pub fn broadcast_period(&self) -> Duration {
        BROADCAST_PERIOD_PER_NODE * self.peek_map().node_count() as u32
    }

    /// Makes `change`, and gives a map that has it.
    pub async fn propose(&self, change: Change) -> Result<Arc<Map>, ProposeError> {
        self.follower.propose(change).await
    }

    /// Whether this node's map reaches `epoch`, which another node has shown to exist, in time.
    pub async fn catch_up(self: &Arc<Self>, epoch: Epoch) -> bool {
        let arrival = pin!(self.map_where(|map| map.epoch() >= epoch));
        // The change is nearly always on its way already; ask only when it is overdue.
        let asking = pin!(async {
            let overdue = (self.config.behind_after / 4).max(self.follower.period() * 10);
            self.env.runtime.sleep(overdue).await;
            futures::join!(self.refresh_paced(), self.ask_around()).1
        });
        let either = futures::future::select(arrival, asking);
        self.env.runtime.within(self.config.quorum_timeout / 2, either).await.is_some()
    }

    /// Asks peers for the deltas that this node lacks, for ever. The registry may have gone down
    /// when it had told only some of the nodes, and the rest must not be stranded.
    async fn ask_around(self: &Arc<Self>) {
        let _turn = self.asking_around.lock().await;
        loop {
            self.ask_a_peer().await;
            self.env.runtime.sleep(self.config.behind_after / 4).await;
        }
    }

    /// Asks one peer, chosen at random, for the changes of the map that this node lacks.
    pub async fn ask_a_peer(self: &Arc<Self>) {
        if let Some(peer) = self.peers().any(self.env.runtime.random()) {
            self.env.runtime.within(self.config.behind_after, self.learn_from(peer)).await;
        }
    }

    /// Whether `peer` has given this node all the changes of the map that it has.
    pub async fn learn_from(self: &Arc<Self>, peer: NodeId) -> bool {
        loop {
            let (head, _) = self.follower.head();
            match self.call(peer, Request::Deltas(head)).await {
                Ok(Reply::Deltas(deltas)) => {
                    if !deltas.is_empty() {
                        self.follower.absorb(deltas);
                    }
                    return true;
                }
                Ok(Reply::TooFarBack) => {}
                _ => return false,
            }
            // In a task of its own, as a large map takes longer than any caller waits.
            let (node, (tell, has_moved)) = (self.clone(), tokio::sync::oneshot::channel());
            self.spawn(async move {
                let _turn = node.fetching_map.lock().await;
                if !tell.is_closed() {
                    tell.send(node.follower.fetch_map(node.id, peer, head).await).ok();
                }
            });
            if has_moved.await != Ok(true) {
                return false;
            }
        }
    }

    /// Whether a machine may be restored with its memory. See [`Config::memory_snapshots`].
    pub fn expects_memory_snapshots(&self) -> bool {
        self.config.expects_memory_snapshots(&self.peek_map())
    }

    /// The members of the partition of `key`, in the newest map.
    pub fn route(&self, key: &[u8]) -> Result<Route, Refusal> {
        Route::of(&self.peek_map(), key).ok_or(Refusal::Unreachable)
    }

    /// The name, meaning and value of each of the data path's counters.
    pub fn counters(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
        self.counters.read()
    }

    /// What each background job is doing.
    pub fn jobs(&self) -> Vec<JobStatus> {
        self.jobs.statuses(&self.map())
    }

    /// Lists a job of the whole node, or of the device at `path`, which counts its work in `unit`.
    pub fn job(&self, name: &str, path: Option<&str>, unit: &str) -> Job {
        self.jobs.add(name, path, unit)
    }

    /// The same, for a disk that is in the map.
    pub fn disk_job(&self, name: &str, disk: DiskId, unit: &str) -> Job {
        self.job(name, self.peek_map().disk(disk).map(|disk| &*disk.path), unit)
    }

    /// How much of [`Config::cache_bytes`] is in use.
    pub fn cached_bytes(&self) -> u64 {
        self.cache.used_bytes()
    }

    /// Answers another node's call, or refuses one that is not for this node. Run it to its end.
    pub fn serve(self: &Arc<Self>, call: Call) -> impl Future<Output = Frame> + use<> {
        if !self.was_reached() && call.is_for(self.id) {
            self.was_reached.store(true, Relaxed);
        }
        // The caller's map may be the later one.
        let active = self.peek_map().active_level().max(call.request.level());
        self.dispatch(call).map(move |response| {
            level::require(level::of_response(&response), || active).and(response).encode()
        })
    }

    /// Whether any call to this node's address has ever come to this process.
    pub fn was_reached(&self) -> bool {
        self.was_reached.load(Relaxed)
    }

    fn dispatch(&self, call: Call) -> BoxFuture<'static, Response> {
        match self.service.get().filter(|_| call.is_for(self.id)).and_then(Weak::upgrade) {
            Some(service) => service.dispatch(call),
            None => Box::pin(async { Err(Refusal::Unreachable) }),
        }
    }

    /// Whether `disk` is one of this node's, and does not seek.
    pub fn has_flash(&self, disk: DiskId) -> bool {
        self.service.get().and_then(Weak::upgrade).is_some_and(|service| service.has_flash(disk))
    }

    /// Whether it serves a disk that seeks. Its peers then probably do too.
    pub fn has_hard_disk(&self) -> bool {
        self.service.get().and_then(Weak::upgrade).is_some_and(|service| service.has_hard_disk())
    }

    /// Whether commits pile up, and the likely cause is that disks cannot empty their flash.
    pub fn commits_wait_for_flash(&self) -> bool {
        self.admission.commits.has_piled_up(|| self.now())
            && self.service.get().and_then(Weak::upgrade).is_some_and(|it| it.has_flash_backlog())
    }

    /// Asks `node` a question of upkeep.
    pub async fn ask_within(
        self: &Arc<Self>,
        limit: Duration,
        node: NodeId,
        question: Question,
    ) -> Option<Answer> {
        let call = self.call(node, Request::Upkeep(question.into()));
        match self.env.runtime.within(limit, call).await? {
            Ok(Reply::Upkeep(answer)) => Some(*answer),
            _ => None,
        }
    }

    /// Calls node `to`, with no time limit. A call to this node is neither encoded nor spawned, so
    /// unlike any other it stops where it is when dropped.
    pub fn call(self: &Arc<Self>, to: NodeId, request: Request) -> BoxFuture<'static, Response> {
        match (level::require(request.level(), || self.peek_map().active_level()), to == self.id) {
            (Err(refusal), _) => Box::pin(async move { Err(refusal) }),
            (Ok(()), true) => self.dispatch(Call { from: self.id, to, request }),
            (Ok(()), false) => self.call_remote(to, request),
        }
    }

    /// Calls the process at the address that the map has for `to`, even if that is this node's id.
    pub fn call_remote(
        self: &Arc<Self>,
        to: NodeId,
        request: Request,
    ) -> BoxFuture<'static, Response> {
        let call = Call { from: self.id, to, request };
        let answer = self.env.transport.call(to, call.request.lane(), call.encode());
        Box::pin(
            answer
                .map(|frame| frame.ok().and_then(Response::decode).ok_or(Refusal::Unreachable)?),
        )
    }

    /// By the clock that never goes back.
    pub fn now(&self) -> Instant {
        self.env.runtime.now()
    }

    /// Runs `task` beside the caller.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.env.runtime.spawn(Box::pin(task));
    }
}
