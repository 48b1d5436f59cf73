//! The parts of a node that serve requests, put together: who gets which call.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use cairn_map::DiskId;
use cairn_store::Handle;
use futures::future::BoxFuture;
use tokio::sync::Notify;

use crate::feed::Feed;
use crate::message::{Answer, Call, Question, Refusal, Reply, Request, Response};
use crate::node::Service;
use crate::{Coordinator, Node, Replica, RestoreGuard};
use cairn_housekeeping::Housekeeping;

type Answerer = Box<dyn Fn(Question) -> BoxFuture<'static, Result<Answer, Refusal>> + Send + Sync>;

/// A coordinator for any key, and a replica for each of the node's disks.
///
/// Every call counts references to it, which must not be on a cache line with what they read.
#[repr(align(128))]
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Server {
    pub node: Arc<Node>,
    pub guard: Arc<RestoreGuard>,
    pub coordinator: Arc<Coordinator>,
    /// Set before any disk is attached, unless nothing keeps the node up.
    pub feed: OnceLock<Arc<Feed>>,
    /// Answers questions about upkeep.
    pub upkeep: OnceLock<Answerer>,
    replicas: ArcSwap<BTreeMap<DiskId, Arc<Replica>>>,
    /// Wakes all who wait on it when a disk is attached.
    pub attached: Notify,
}

impl Server {
    /// Answers the calls to `node` for as long as it is kept. It has no disks yet.
    pub fn new(node: Arc<Node>, guard: Arc<RestoreGuard>) -> Arc<Self> {
        let coordinator = Coordinator::new(node.clone(), guard.clone());
        let (upkeep, replicas, attached) = Default::default();
        let feed = OnceLock::new();
        let server = Arc::new(Self { node, guard, coordinator, feed, upkeep, replicas, attached });
        server.node.service.get_or_init(|| Arc::<Self>::downgrade(&server));
        server
    }

    /// Starts serving `disk`. This node's map must already show that it has opened.
    pub fn attach(&self, disk: DiskId, store: Handle) -> Arc<Replica> {
        let Self { node, guard, coordinator, .. } = self;
        let replica = Arc::new(Replica::new(node, guard, disk, store));
        self.change_replicas(|replicas| drop(replicas.insert(disk, replica.clone())));
        self.attached.notify_waiters();
        let (node, guard, coordinator) = (node.clone(), guard.clone(), coordinator.clone());
        let feed = self.feed.get().cloned();
        let housekeeping =
            Housekeeping { node, guard, coordinator, feed, replica: replica.clone() };
        self.node.spawn(housekeeping.run());
        replica
    }

    /// Stops serving `disk`. Requests that have begun may still reach its store.
    pub fn detach(&self, disk: DiskId) {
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
}

impl Service for Server {
    /// Each kind of request gets a box of its own size, so that the common ones stay small.
    fn dispatch(self: Arc<Self>, Call { from, request, .. }: Call) -> BoxFuture<'static, Response> {
        match request {
            Request::Replica(target, op) => Box::pin(async move {
                self.replica(target.disk).ok_or(Refusal::Unreachable)?.serve(from, target, op).await
            }),
            Request::Batch(batch) => {
                Box::pin(async move { self.node.serve_batch(from, batch).await })
            }
            Request::Deltas(after) => {
                Box::pin(async move { self.node.follower.deltas_after(after) })
            }
            Request::MapPiece { offset } => {
                Box::pin(async move { Ok(self.node.follower.map_piece(offset)) })
            }
            Request::Propose(head, changes) => Box::pin(async move {
                self.node.follower.gather(head, changes).await.map_err(|_| Refusal::Unreachable)
            }),
            Request::Vow(landmark) => {
                Box::pin(async move { self.guard.endorse(landmark).await.map(|()| Reply::Done) })
            }
            Request::Compact(through) => Box::pin(async move {
                let compacted = self.node.follower.compact_through(through).await;
                compacted.map(|()| Reply::Done).map_err(|_| Refusal::Unreachable)
            }),
            Request::Clock => {
                Box::pin(async move { Ok(Reply::Clock(self.node.env.runtime.wall_ms())) })
            }
            Request::LifecycleDay => {
                Box::pin(async move { Ok(Reply::Lifetime(self.node.config.lifecycle_day.0)) })
            }
            Request::UploadLifetime => {
                Box::pin(async move { Ok(Reply::Lifetime(self.node.config.upload_lifetime)) })
            }
            Request::TimeLimit => {
                Box::pin(async move { Ok(Reply::TimeLimit(self.node.time_limit_ms())) })
            }
            Request::TimeCount(accepted) => Box::pin(async move {
                accepted.into_iter().for_each(|it| self.node.take_time_count(it));
                Ok(Reply::TimeCount(self.node.time_count()))
            }),
            Request::Upkeep(question) => Box::pin(async move {
                let answer = match (self.upkeep.get(), *question) {
                    (Some(answer), question) => answer(question).await?,
                    // A node without upkeep makes no reports, and so has none to have forgotten.
                    (None, Question::Confirm { .. } | Question::ConfirmAll { .. }) => Answer::Done,
                    (None, Question::SyncCatalog { under }) => Answer::Shape(under),
                    (None, _) => return Err(Refusal::Unreachable),
                };
                Ok(Reply::Upkeep(answer.into()))
            }),
        }
    }

    fn has_flash(&self, disk: DiskId) -> bool {
        self.replica(disk).is_some_and(|replica| !replica.store.seeks())
    }

    fn has_hard_disk(&self) -> bool {
        self.replicas.load().values().any(|replica| replica.store.seeks())
    }

    fn has_flash_backlog(&self) -> bool {
        self.replicas.load().values().any(|replica| replica.store.flash_backlog_percent() > 0)
    }
}
