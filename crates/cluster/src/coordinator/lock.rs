//! Waiting in the queue of a key's conditional writers.

use std::sync::Arc;

use cairn_store::Key;
use tokio::sync::oneshot;

use super::attempts::{Access, Attempts};
use crate::message::{LeaseId, Op, Refusal, Reply};
use crate::policy::Cost;
use crate::route::{Route, Seat, home_seat};
use crate::{Coordinator, Error};

/// A place in one member's queue, which is given up when this is dropped.
pub(super) struct Lock {
    _held: oneshot::Sender<()>,
}

impl Coordinator {
    /// Waits for a turn at the first member that answers. If none does, there is no queue to join.
    pub(super) async fn lock(self: &Arc<Self>, key: &Key) -> Result<Option<Lock>, Error> {
        let mut attempts = Attempts::new(self, self.node.config.quorum_timeout);
        let route = attempts.route(key, Access::Write).await?;
        let lease = LeaseId(self.node.env.runtime.random());
        for seat in self.node.by_health(&route, home_seat(key) as u64, Cost::Memory) {
            let (_held, dropped) = oneshot::channel();
            self.node.spawn(self.clone().keep_place(
                route.clone(),
                seat,
                key.clone(),
                lease,
                dropped,
            ));
            loop {
                let answer = self.node.ask(&route, seat, Op::Lock { key: key.clone(), lease });
                let timeout = self.node.config.lock_poll() + self.node.config.behind_after;
                match self.node.env.runtime.within(timeout, answer).await {
                    Some(Ok(Reply::Done)) => return Ok(Some(Lock { _held })),
                    Some(Ok(_)) if self.node.now() < attempts.retries.deadline => {}
                    Some(Ok(_) | Err(Refusal::Busy)) => return Err(Error::Conflict),
                    Some(Err(_)) | None => break,
                }
            }
            self.node.health.breaker(route.disks[seat].disk, Cost::Memory).trip(self.node.now());
        }
        Ok(None)
    }

    /// Renews the place for as long as its write takes, and then leaves the queue.
    async fn keep_place(
        self: Arc<Self>,
        route: Route,
        seat: Seat,
        key: Key,
        lease: LeaseId,
        mut dropped: oneshot::Receiver<()>,
    ) {
        let node = &self.node;
        while node.env.runtime.within(node.config.lock_term() / 2, &mut dropped).await.is_none() {
            node.ask_once(&route, seat, Op::Lock { key: key.clone(), lease }).await.ok();
        }
        node.ask_once(&route, seat, Op::Unlock { key, lease }).await.ok();
    }
}
