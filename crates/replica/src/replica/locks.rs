//! The queues in which the conditional writers of a key wait for their turn.
//!
//! Nothing but speed depends on them. Writers that do not wait for each other are still
//! kept apart by their ballots, but may outbid each other for ever.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cairn_store::Key;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Handler;
use crate::Instant;
use crate::message::{LeaseId, Refusal, Reply, Response};

/// How many keys have a queue on one disk, and how many writers one queue has.
const MAX_QUEUES: usize = 4096;
const MAX_WRITERS: usize = 1024;

struct Writer {
    lease: LeaseId,
    /// When it last asked. Its coordinator may have died since.
    heard: Instant,
    called: Arc<Notify>,
}

/// For each key, the queue of its conditional writers.
#[derive(Default)]
pub struct Locks(Mutex<BTreeMap<Key, VecDeque<Writer>>>);

impl Locks {
    /// `None` at the head of the queue. Otherwise, what rings when `lease` gets there.
    fn join(
        &self,
        key: &Key,
        lease: LeaseId,
        now: Instant,
    ) -> Result<Option<Arc<Notify>>, Refusal> {
        let mut queues = self.0.lock();
        if queues.len() >= MAX_QUEUES && !queues.contains_key(key) {
            return Err(Refusal::Busy);
        }
        let queue = queues.entry(key.clone()).or_default();
        let place = queue.iter().position(|writer| writer.lease == lease).unwrap_or(queue.len());
        if place == MAX_WRITERS {
            return Err(Refusal::Busy);
        } else if place == queue.len() {
            queue.push_back(Writer { lease, heard: now, called: Arc::default() });
        }
        queue[place].heard = now;
        Ok((place > 0).then(|| queue[place].called.clone()))
    }

    /// Takes the writer with this `lease` out of the queue of `key`.
    pub fn leave(&self, key: &Key, lease: LeaseId) {
        self.keep(key, |writer| writer.lease != lease);
    }

    /// Drops the writers, of every key, that have been silent for `term`.
    pub fn expire(&self, now: Instant, term: Duration) {
        let keys: Vec<Key> = self.0.lock().keys().cloned().collect();
        keys.iter().for_each(|key| self.keep(key, |writer| now - writer.heard < term));
    }

    fn keep(&self, key: &Key, stays: impl Fn(&Writer) -> bool) {
        let mut queues = self.0.lock();
        let Some(queue) = queues.get_mut(key) else { return };
        queue.retain(stays);
        match queue.front() {
            Some(head) => head.called.notify_one(),
            None => drop(queues.remove(key)),
        }
    }
}

impl Handler<'_> {
    /// Answers soon in any case, so that the caller can tell a long queue from a silent node.
    pub async fn lock(&self, key: Key, lease: LeaseId) -> Response {
        let (node, locks) = (self.node, &self.replica.locks);
        let now = node.now();
        locks.keep(&key, |writer| now - writer.heard < node.config.lock_term());
        if let Some(called) = locks.join(&key, lease, now)? {
            let timeout = node.config.lock_poll();
            if node.env.runtime.within(timeout, called.notified()).await.is_none() {
                return Ok(Reply::Queued);
            }
        }
        Ok(Reply::Done)
    }
}
