//! Checking with most nodes that this node's map has the whole catalog.
//!
//! The registry's word is not enough to deny that a bucket exists, since it may have been restored
//! from before the bucket was created. A change to the catalog is answered only when the disks of
//! most nodes have it, and any two majorities share a node. One whose disks are gone, and have been
//! rebuilt elsewhere, answers only for its map. So most of the others must agree as well.
//!
//! If most nodes do not answer, a node may still use what its map has, once a registry that is
//! [vouched for](super::vouched_map) shows that their disks have nothing to add.
//!
//! A round of calls costs as much as the cluster is large. So requests only wait for one, and the
//! rate of rounds does not depend on the rate of requests.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use cairn_map::Map;
use futures::FutureExt;

use super::ratify::{canvass, canvass_until};
use crate::RestoreGuard;
use crate::message::{Answer, Question, Refusal};
use crate::single_flight::SingleFlight;

impl RestoreGuard {
    /// Whether this node's map may have a key, a right or a bucket back. A running node
    /// follows no registry that has gone back, so that takes a start or a rebuild.
    pub fn must_confirm_catalog(&self) -> bool {
        !self.has_confirmed_catalog.load(SeqCst) || self.node.peek_map().unheard().next().is_some()
    }

    /// Whether requests may use the keys, rights and buckets that this node's map has.
    pub fn trusts_catalog(&self) -> bool {
        (self.has_confirmed_catalog.load(SeqCst) || self.has_vouched_catalog.load(SeqCst))
            && self.node.peek_map().unheard().next().is_none()
    }

    /// Done when they may. Most nodes come first, as they can also show that an operator who vouched
    /// for the registry was wrong.
    pub async fn come_to_trust_catalog(&self) -> Result<(), Refusal> {
        if self.trusts_catalog() || self.have_catalog_confirmed().await.is_ok() {
            return Ok(());
        }
        let is_whole = |map: &Map| !self.abstains.load(SeqCst) && map.has_heard_the_catalogs();
        if !self.trusts_catalog() && is_whole(&self.node.map()) {
            let (runtime, limit) = (&self.node.env.runtime, self.node.config.quorum_timeout / 2);
            let vouched = runtime.within(limit, self.vouched_map()).await.flatten();
            self.has_vouched_catalog.fetch_or(vouched.is_some_and(|it| is_whole(&it)), SeqCst);
        }
        self.trusts_catalog().then_some(()).ok_or(Refusal::Unreachable)
    }

    /// Takes from most nodes the recent changes that this node lacks. Confirming the catalog fetches
    /// them only up to the last change of shape, and a bucket's first CORS rules are none.
    pub async fn learn_from_most_nodes(&self) -> Result<(), Refusal> {
        self.await_round(&self.delta_rounds, Self::ask_for_deltas).await
    }

    /// Done when most nodes have flushed this node's catalog to their disks, and this node's map has
    /// all that they and their disks knew.
    pub async fn confirm_catalog(&self) -> Result<(), Refusal> {
        self.await_round(&self.catalog_rounds, Self::ask_to_sync_catalogs).await
    }

    /// Done when a `round` that began after this call has found a majority.
    pub(super) async fn await_round<F: Future<Output = bool> + Send + 'static>(
        &self,
        rounds: &SingleFlight<bool>,
        round: fn(Arc<Self>) -> F,
    ) -> Result<(), Refusal> {
        let (guard, node) = (self.this.upgrade().expect("it is borrowed"), &self.node);
        let (runtime, limit) = (node.env.runtime.clone(), node.config.quorum_timeout);
        let timed = move || {
            let (runtime, round) = (runtime.clone(), round(guard.clone()));
            async move { runtime.within(limit, round).await == Some(true) }.boxed()
        };
        let period = node.broadcast_period();
        let carried = node.env.runtime.within(limit + period, rounds.run(period, timed)).await;
        (carried.flatten() == Some(true)).then_some(()).ok_or(Refusal::Unreachable)
    }

    async fn ask_for_deltas(self: Arc<Self>) -> bool {
        canvass(&self.node.map(), |id| self.node.learn_from(id)).await
    }

    async fn ask_to_sync_catalogs(self: Arc<Self>) -> bool {
        let (node, map) = (&self.node, self.node.map());
        let under = map.landmark(map.epoch());
        let agrees = |id| async move {
            let question = Question::SyncCatalog { under };
            let answer = node.ask_within(node.config.quorum_timeout, id, question).await;
            let Some(Answer::Shape(shape)) = answer else { return false };
            node.catch_up(shape.epoch).await && node.peek_map().has_passed(shape)
        };
        // By the latest map, as a node may have been emptied since the round began.
        let have_catalogs = |agreed: &BTreeSet<_>| {
            let latest = node.map();
            map.is_majority_of(|it| !latest.is_emptied_by_loss(it), |it| agreed.contains(&it))
        };
        let carried = canvass_until(&map, agrees, have_catalogs).await;
        self.has_confirmed_catalog.fetch_or(carried, SeqCst);
        carried
    }
}
