//! Waiting in the queue of a key's conditional writers.

use std::sync::Arc;

use cairn_store::Key;

use super::attempts::{Access, Attempts};
use crate::message::{LeaseId, Op, Refusal, Reply};
use crate::policy::Cost;
use crate::route::{Route, Seat, home_seat};
use crate::{Error, Node};

/// A place in one member's queue, which is given up when this is dropped.
pub(super) struct Lock {
    node: Arc<Node>,
    route: Route,
    seat: Seat,
    key: Key,
    lease: LeaseId,
}

impl Node {
    /// Waits for a turn at the first member that answers. If none does, there is no queue to join.
    pub(super) async fn lock(self: &Arc<Self>, key: &Key) -> Result<Option<Lock>, Error> {
        let mut attempts = Attempts::new(self, self.config.quorum_timeout);
        let route = attempts.route(key, Access::Write).await?;
        let lease = LeaseId(self.env.runtime.random());
        for seat in self.by_health(&route, home_seat(key) as u64, Cost::Memory) {
            let lock =
                Lock { node: self.clone(), route: route.clone(), seat, key: key.clone(), lease };
            loop {
                let answer = self.ask(&route, seat, Op::Lock { key: key.clone(), lease });
                let timeout = self.config.lock_poll() + self.config.behind_after;
                match self.env.runtime.within(timeout, answer).await {
                    Some(Ok(Reply::Done)) => return Ok(Some(lock)),
                    Some(Ok(_)) if self.now() < attempts.deadline => {}
                    Some(Ok(_) | Err(Refusal::Busy)) => return Err(Error::Conflict),
                    Some(Err(_)) | None => break,
                }
            }
            self.health.breaker(route.disks[seat].disk, Cost::Memory).trip(self.now());
        }
        Ok(None)
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let (node, route, seat) = (self.node.clone(), self.route.clone(), self.seat);
        let unlock = Op::Unlock { key: self.key.clone(), lease: self.lease };
        self.node.spawn(async move { drop(node.ask_once(&route, seat, unlock).await) });
    }
}
