//! Checking with most nodes that this node's map has the whole catalog.
//!
//! The registry's word is not enough to deny that a bucket exists, since it may have been restored
//! from before the bucket was created. A change to the catalog is answered only when the disks of
//! most nodes have it, and any two majorities share a node.

use std::sync::atomic::Ordering::SeqCst;

use super::ratify::canvass;
use crate::RestoreGuard;
use crate::message::{Answer, Question, Refusal, Reply, Request};

impl RestoreGuard {
    /// Whether this node's map may have a key, a right or a bucket back. A running node
    /// follows no registry that has gone back, so that takes a start or a rebuild.
    pub(crate) fn must_confirm_catalog(&self) -> bool {
        !self.has_confirmed_catalog.load(SeqCst) || self.node.peek_map().unheard().next().is_some()
    }

    /// Takes from most nodes the recent changes that this node lacks. Confirming the catalog fetches
    /// them only up to the last change of shape, and a bucket's first CORS rules are none.
    pub(crate) async fn learn_from_most_nodes(&self) -> Result<(), Refusal> {
        let (node, (head, map)) = (&self.node, self.node.follower.head());
        let tells = |id| async move {
            let answer = node.call(id, Request::Deltas(head)).await;
            let Ok(Reply::Deltas(deltas)) = answer else { return false };
            if !deltas.is_empty() {
                node.follower.absorb(deltas);
            }
            true
        };
        let told = node.env.runtime.within(node.config.quorum_timeout, canvass(&map, tells)).await;
        (told == Some(true)).then_some(()).ok_or(Refusal::Unreachable)
    }

    /// Done when most nodes have flushed this node's catalog to their disks, and this node's map has
    /// all that they and their disks knew. Callers share one round of calls.
    pub(crate) async fn confirm_catalog(&self) -> Result<(), Refusal> {
        let (node, asked_at, limit) =
            (&self.node, self.node.now(), self.node.config.quorum_timeout);
        let confirm = async {
            let mut confirmed_at = self.catalog_confirmed_at.lock().await;
            if *confirmed_at <= asked_at {
                let (began_at, map) = (node.now(), node.map());
                let under = map.landmark(map.epoch());
                let agrees = |id| async move {
                    let question = Question::SyncCatalog { under };
                    let answer = node.ask_within(limit, id, question).await;
                    let Some(Answer::Shape(shape)) = answer else { return false };
                    node.catch_up(shape.epoch).await && node.peek_map().has_passed(shape)
                };
                canvass(&map, agrees).await.then_some(())?;
                *confirmed_at = began_at;
                self.has_confirmed_catalog.store(true, SeqCst);
            }
            Some(())
        };
        let confirmed = node.env.runtime.within(limit, confirm).await;
        confirmed.flatten().ok_or(Refusal::Unreachable)
    }
}
