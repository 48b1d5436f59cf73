//! What the parts of one node share: its map, its disks, and the way to the other nodes.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};

use arc_swap::{ArcSwap, Guard};
use cairn_map::{Change, DiskId, Epoch, Map, NodeId, registry};
use cairn_store::Handle;
use crossbeam_utils::CachePadded;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::cache::Cache;
use crate::coordinator::{Absentees, Committed};
use crate::counters::Counters;
use crate::follower::{Follower, ProposeError};
use crate::jobs::{Job, JobStatus, Jobs};
use crate::memory::Memory;
use crate::message::{Call, Refusal, Reply, Request, Response, Wire};
use crate::policy::{AdmissionControl, Budget, CpuThrottle, DiskHealth};
use crate::route::Route;
use crate::upkeep::Question;
use crate::{Config, Env, Frame, Host, Instant, Replica};

/// One node: a replica for each of its disks, and a coordinator for any key.
///
/// Every request counts references to it, which must not be on a cache line with what they read.
#[repr(align(128))]
pub struct Node {
    pub(crate) id: NodeId,
    pub(crate) env: Env,
    pub(crate) config: Config,
    pub(crate) cache: Cache,
    pub(crate) health: DiskHealth,
    pub(crate) counters: Counters,
    jobs: Jobs,
    pub(crate) transfers: Budget,
    /// For the first windows that its disks are reading. No coordinator knows their sizes yet.
    pub(crate) first_windows: Budget,
    /// For the windows by which puts are ahead of their replicas.
    pub(crate) lead: Budget,
    pub(crate) admission: CachePadded<AdmissionControl>,
    pub(crate) cpu_throttle: CpuThrottle,
    pub(crate) absentees: Absentees,
    pub(crate) committed: Committed,
    pub(crate) follower: Arc<Follower>,
    /// Who answers questions about upkeep.
    pub(crate) host: OnceLock<Weak<Host>>,
    pub(crate) memory: Memory,
    asking_around: tokio::sync::Mutex<()>,
    replicas: ArcSwap<BTreeMap<DiskId, Arc<Replica>>>,
}

impl Node {
    /// A node with no disks yet.
    pub(crate) fn new(
        env: Env,
        config: Config,
        id: NodeId,
        follower: Arc<Follower>,
        memory: Memory,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            cache: Cache::new(config.cache_bytes, config.window_bytes),
            health: DiskHealth::new(config.min_hedge / 2),
            counters: Counters::default(),
            jobs: Jobs::new(env.runtime.clone()),
            transfers: Budget::new(config.transfer_bytes),
            first_windows: Budget::new(config.transfer_bytes / 4),
            lead: Budget::new(config.lead_bytes),
            admission: AdmissionControl::new(&config).into(),
            cpu_throttle: CpuThrottle::new(env.runtime.threads()),
            absentees: Absentees::default(),
            committed: Committed::new(config.cache_bytes),
            follower,
            host: OnceLock::new(),
            memory,
            asking_around: tokio::sync::Mutex::new(()),
            replicas: ArcSwap::default(),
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

    /// Makes `change`, and gives a map that has it.
    pub async fn propose(&self, change: Change) -> Result<Arc<Map>, ProposeError> {
        self.follower.propose(change).await
    }

    /// Whether this node's map reaches `epoch`, which another node has shown to exist, in time.
    pub(crate) async fn catch_up(self: &Arc<Self>, epoch: Epoch) -> bool {
        let arrival = pin!(self.map_where(|map| map.epoch() >= epoch));
        // The change is nearly always on its way already; ask only when it is overdue.
        let inquiry = pin!(async {
            let overdue = (self.config.behind_after / 4).max(self.follower.period() * 10);
            self.env.runtime.sleep(overdue).await;
            futures::join!(self.refresh(), self.ask_around()).1
        });
        let either = futures::future::select(arrival, inquiry);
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

    /// Asks one peer, chosen at random, for the deltas that this node lacks.
    pub async fn ask_a_peer(self: &Arc<Self>) {
        let (runtime, (head, map)) = (&self.env.runtime, self.follower.head());
        let peers: Vec<_> = map.node_ids().filter(|&id| id != self.id).collect();
        if let Some(&peer) = peers.get(runtime.random() as usize % peers.len().max(1)) {
            let answer = self.call(peer, Request::Deltas(head));
            if let Some(Ok(Reply::Deltas(deltas))) =
                runtime.within(self.config.behind_after, answer).await
            {
                self.follower.absorb(deltas);
            }
        }
    }

    pub(crate) fn route(&self, key: &[u8]) -> Result<Route, Refusal> {
        Route::of(&self.peek_map(), key).ok_or(Refusal::Unreachable)
    }

    /// Starts serving `disk`. This node's map must already show that it has opened.
    pub(crate) fn attach(self: &Arc<Self>, disk: DiskId, store: Handle) -> Arc<Replica> {
        let replica = Arc::new(Replica::new(disk, store, &self.config));
        self.change_replicas(|replicas| drop(replicas.insert(disk, replica.clone())));
        self.spawn(self.clone().tend(replica.clone()));
        replica
    }

    /// Stops serving `disk`. Requests that have begun may still reach its store.
    pub(crate) fn detach(&self, disk: DiskId) {
        if let Some(replica) = self.replica(disk) {
            replica.detached.notify_one();
        }
        self.change_replicas(|replicas| drop(replicas.remove(&disk)));
    }

    fn change_replicas(&self, change: impl Fn(&mut BTreeMap<DiskId, Arc<Replica>>)) {
        self.replicas.rcu(|replicas| {
            let mut replicas = BTreeMap::clone(replicas);
            change(&mut replicas);
            replicas
        });
    }

    /// One of the disks that this node serves.
    pub fn replica(&self, disk: DiskId) -> Option<Arc<Replica>> {
        self.replicas.load().get(&disk).cloned()
    }

    /// All the disks that this node serves, in order of id.
    pub fn replicas(&self) -> Vec<Arc<Replica>> {
        self.replicas.load().values().cloned().collect()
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
    pub(crate) fn job(&self, name: &str, path: Option<&str>, unit: &str) -> Job {
        self.jobs.add(name, path, unit)
    }

    /// The same, for a disk that is in the map.
    pub(crate) fn disk_job(&self, name: &str, disk: DiskId, unit: &str) -> Job {
        self.job(name, self.peek_map().disk(disk).map(|disk| &*disk.path), unit)
    }

    /// How much of [`Config::cache_bytes`] is in use.
    pub fn cached_bytes(&self) -> u64 {
        self.cache.used_bytes()
    }

    /// Answers another node's call. Run it to its end.
    pub fn serve(self: &Arc<Self>, call: Call) -> impl Future<Output = Frame> + use<> {
        self.dispatch(call).map(Wire::encode)
    }

    /// Each kind of request gets a box of its own size, so that the common ones stay small.
    fn dispatch(self: &Arc<Self>, Call { from, request }: Call) -> BoxFuture<'static, Response> {
        let node = self.clone();
        match request {
            Request::Replica(target, op) => Box::pin(node.serve_replica(from, target, op)),
            Request::Deltas(after) => {
                Box::pin(async move { Ok(Reply::Deltas(node.follower.deltas_after(after))) })
            }
            Request::Propose(head, changes) => Box::pin(async move {
                node.follower.gather(head, changes).await.map_err(|_| Refusal::Unreachable)
            }),
            Request::Vow(landmark) => {
                Box::pin(async move { node.endorse(landmark).await.map(|()| Reply::Done) })
            }
            Request::Clock => Box::pin(async move { Ok(Reply::Clock(node.env.runtime.wall_ms())) }),
            // A node without upkeep makes no reports, and so has none to have forgotten.
            Request::Upkeep(question)
                if matches!(*question, Question::Confirm) && self.host.get().is_none() =>
            {
                Box::pin(async { Ok(Reply::Done) })
            }
            Request::Upkeep(question) => Box::pin(async move {
                let host = node.host.get().and_then(Weak::upgrade).ok_or(Refusal::Unreachable)?;
                host.answer(*question).await.map(|answer| Reply::Upkeep(answer.into()))
            }),
        }
    }

    /// Calls node `to`, with no time limit. A call to this node is neither encoded nor spawned, so
    /// unlike any other it stops where it is when dropped.
    pub(crate) fn call(
        self: &Arc<Self>,
        to: NodeId,
        request: Request,
    ) -> BoxFuture<'static, Response> {
        match to == self.id {
            true => self.dispatch(Call { from: self.id, request }),
            false => self.call_remote(to, request),
        }
    }

    /// Calls whoever is at the address that the map has for `to`.
    pub(crate) fn call_remote(
        self: &Arc<Self>,
        to: NodeId,
        request: Request,
    ) -> BoxFuture<'static, Response> {
        let call = Call { from: self.id, request };
        let answer = self.env.transport.call(to, call.request.lane(), call.encode());
        Box::pin(
            answer
                .map(|frame| frame.ok().and_then(Response::decode).ok_or(Refusal::Unreachable)?),
        )
    }

    pub(crate) fn now(&self) -> Instant {
        self.env.runtime.now()
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.env.runtime.spawn(Box::pin(task));
    }
}
