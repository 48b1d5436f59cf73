//! Changing and reading settings and rights, so that what anybody is told of them is in force.
//!
//! A change that fences is in the map before the replicas have heard of it. Until a quorum of each
//! partition has, nodes that are cut off together could still write in the old mode, expire under
//! the old rules, or serve a revoked key. A *barrier* tells them. Whoever makes a change runs one
//! before it answers. It may fail or die, so whoever reads a setting runs one too, unless it has
//! already seen one end.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use cairn_map::{
    Bucket, BucketId, Change, Epoch, Grant, Map, Public, Refusal, Rule, Setting, Topic,
};
use futures::FutureExt;
use parking_lot::Mutex;

use crate::follower::Lulls;
use crate::message::Op;
use crate::single_flight::SingleFlight;
use crate::{Coordinator, Error, Node, ProposeError};

/// For a barrier that is about all buckets. No bucket has this id.
const NO_BUCKET: BucketId = BucketId(0);
/// A change is refused if other fences keep putting off its turn for so many times a lull's length.
const MAX_WAIT_LULLS: u32 = 10;

/// Why a change of a key's rights is not acknowledged.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RightsError {
    /// It was not made, or may not last.
    #[error(transparent)]
    Unmade(#[from] ProposeError),
    /// It is in the map, but the barrier has not ended.
    #[error(
        "the change is made, but some partitions have no two disks that answer, and nodes that are \
         cut off with those may still honour the key's old rights; bring them back, and run it again"
    )]
    NotInForce,
}

/// What a node knows of barriers.
pub struct Barriers {
    /// Every fence up to this epoch is in force.
    passed: AtomicU64,
    runs: SingleFlight<bool>,
    /// Between the rights that are taken away through this node. Other fences do not count, so no
    /// client can hold up a revocation.
    lulls: Mutex<Lulls>,
}

impl Barriers {
    /// With none passed yet.
    pub fn new(node: &Node) -> Self {
        Self {
            passed: AtomicU64::new(0),
            runs: SingleFlight::new(node.env.runtime.clone()),
            lulls: Mutex::new(Lulls::new(node.config.fence_lull)),
        }
    }
}

impl Coordinator {
    /// Replaces one of a bucket's settings. [`Error::Full`] is for one that the disks cannot keep.
    pub async fn configure(self: &Arc<Self>, id: BucketId, setting: Setting) -> Result<(), Error> {
        let map = self.change(Change::Configure { bucket: id, setting: setting.clone() }).await?;
        let needs_barrier = match setting {
            Setting::Versioning(mode) => mode.has_versions() && map.obeys(Rule::ModeBarrier),
            Setting::Lock(lock) => lock.is_some() && map.obeys(Rule::ModeBarrier),
            Setting::Lifecycle(_) => map.obeys(Rule::LifecycleBarrier),
            Setting::PublicRead(public) => public < Public::Listed && map.fences_rights(),
            Setting::Encryption(_) | Setting::KeyDepth(_) => true,
            Setting::Events(_) | Setting::Replication(_) => true,
            Setting::Cors(_) | Setting::Tags(_) | Setting::Quota(_) => false,
        };
        if needs_barrier { self.barrier(id).await } else { Ok(()) }
    }

    /// Replaces the terms of a bucket, or with no text deletes them. [`Error::Full`] is as above.
    pub async fn set_terms(self: &Arc<Self>, topic: Topic, text: &str) -> Result<(), Error> {
        let map = self.change(Change::SetTerms { topic, text: text.into() }).await?;
        self.enforce(map.fenced_at()).await
    }

    /// The same for the policy of a key.
    pub async fn set_policy(self: &Arc<Self>, id: &str, text: &str) -> Result<(), RightsError> {
        let set = Change::SetTerms { topic: Topic::KeyPolicy(id.into()), text: text.into() };
        self.change_rights(id, set).await.map(drop)
    }

    /// A bucket whose settings may be shown: they lack no acknowledged change, and no request that
    /// begins after this call goes by earlier ones, through any node.
    pub async fn bucket_in_force(self: &Arc<Self>, id: BucketId) -> Result<Arc<Bucket>, Error> {
        crate::Registers::bucket_in(&*self.terms_in_force(id).await?, id).cloned()
    }

    /// A map of which the same is true for that bucket's settings and terms.
    pub async fn terms_in_force(self: &Arc<Self>, id: BucketId) -> Result<Arc<Map>, Error> {
        let map = self.current_map().await?;
        self.enforce(map.settings_fenced_by(crate::Registers::bucket_in(&map, id)?)).await?;
        Ok(map)
    }

    /// The latest map, once no write that begins from now on goes by earlier keys for encryption.
    pub async fn keys_in_force(self: &Arc<Self>) -> Result<Arc<Map>, Error> {
        let map = self.current_map().await?;
        self.enforce(map.fenced_at()).await.map(|()| map)
    }

    /// Sets one thing that a key may do, and gives a map that has that.
    pub async fn grant(self: &Arc<Self>, id: &str, grant: Grant) -> Result<Arc<Map>, RightsError> {
        self.change_rights(id, Change::Grant { id: id.into(), grant }).await
    }

    /// Ends a key for ever.
    pub async fn revoke(self: &Arc<Self>, id: &str) -> Result<(), RightsError> {
        let remove = || self.change_rights(id, Change::RemoveAccessKey { id: id.into() });
        match remove().await {
            // An import that has failed may be on its way, and may land just before the fence.
            Err(RightsError::Unmade(ProposeError::Refused(Refusal::NoSuchAccessKey))) => {
                self.node.follower.fence_swaps().await.map_err(ProposeError::from)?;
                remove().await.map(drop)
            }
            removed => removed.map(drop),
        }
    }

    /// The latest map, once no node honours a key or a right that has been taken from it.
    pub async fn rights_in_force(self: &Arc<Self>) -> Result<Arc<Map>, Error> {
        let map = self.current_map().await?;
        self.enforce(map.all_rights_fenced_by()).await.map(|()| map)
    }

    async fn change_rights(
        self: &Arc<Self>,
        id: &str,
        change: Change,
    ) -> Result<Arc<Map>, RightsError> {
        let (node, lulls) = (&self.node, &self.barriers.lulls);
        if node.map().is_fenced_by(&change) {
            let delay = || lulls.lock().delay(node.now());
            while let Some(delay) = delay() {
                node.env.runtime.sleep(delay).await;
            }
            lulls.lock().note_fence(node.now());
        }
        let made = self.guard.reshape(change).await;
        // A repeat is told that there is no such key, which must be as true as a success.
        if let Ok(_) | Err(ProposeError::Refused(_)) = made {
            let fenced_by = self.node.peek_map().rights_fenced_by(id);
            self.enforce(fenced_by).await.or(Err(RightsError::NotInForce))?;
        }
        Ok(made?)
    }

    /// Holds up a change to a bucket during a lull between fences, if it may fence.
    pub(super) async fn await_turn_to_fence(&self, change: &Change) -> Result<(), Error> {
        let node = &self.node;
        let deadline = node.now() + node.config.fence_lull * MAX_WAIT_LULLS;
        let delay = || node.follower.lulls.lock().delay(node.now());
        while let Some(delay) = delay().filter(|_| node.map().may_be_fenced_by(change)) {
            if node.now() + delay > deadline {
                return Err(Error::Overloaded);
            }
            node.env.runtime.sleep(delay).await;
        }
        Ok(())
    }

    /// Done when the fences up to `epoch`, which this node's map has reached, are in force.
    async fn enforce(self: &Arc<Self>, epoch: Epoch) -> Result<(), Error> {
        if epoch.0 <= self.barriers.passed.load(SeqCst) {
            return Ok(());
        }
        let this = self.clone();
        let run = move || {
            let this = this.clone();
            // As for an acknowledged change, most nodes save it first, so that no rebuild undoes it.
            async move { this.confirmed_map().await.is_ok() && this.barrier(NO_BUCKET).await.is_ok() }
                .boxed()
        };
        let has_passed = self.barriers.runs.run(self.node.broadcast_period(), run).await;
        (has_passed == Some(true)).then_some(()).ok_or(Error::Unavailable)
    }

    /// Done when a quorum of every partition has this node's map, and has flushed the mode of `bucket`.
    async fn barrier(self: &Arc<Self>, bucket: BucketId) -> Result<(), Error> {
        let epoch = self.node.peek_map().epoch();
        let told = self.ask_every_partition(Op::NoteMode { bucket }, drop, || self.current_map());
        told.await.or(Err(Error::Unavailable))?;
        self.barriers.passed.fetch_max(epoch.0, SeqCst);
        Ok(())
    }
}
