//! Waiting in the queue of a key's conditional writers.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::REPLICAS;
use cairn_store::Key;
use tokio::sync::oneshot;

use super::attempts::{Access, Attempts};
use crate::message::{LeaseId, Op, Refusal, Reply};
use crate::policy::Cost;
use crate::route::{Route, Seat, home_seat};
use crate::{Error, Instant, Registers};

/// Places at the head of members' queues, which are given up when the last clone of this is dropped.
#[derive(Clone)]
pub struct Lock {
    _held: Arc<[oneshot::Sender<()>]>,
}

impl Registers {
    /// Waits for a turn at two members, or at as many as answer.
    ///
    /// Coordinators differ on which member is best avoided, but any two pairs have one in common.
    /// All go through the members in the same order, so none waits for another that waits for it.
    pub async fn lock(self: &Arc<Self>, key: &Key) -> Result<Lock, Error> {
        self.lock_within(key, self.node.config.quorum_timeout).await
    }

    /// The same, with a `limit` of its own on the wait.
    pub(super) async fn lock_within(
        self: &Arc<Self>,
        key: &Key,
        limit: Duration,
    ) -> Result<Lock, Error> {
        let mut attempts = Attempts::new(self, limit);
        let route = attempts.route(key, Access::Write).await?;
        let home = home_seat(key);
        let mut by_health = self.node.by_health(&route, home as u64, Cost::Memory);
        by_health.retain(|seat| *seat < REPLICAS);
        let mut spare = by_health.get(REPLICAS - 1).copied();
        let mut held = Vec::new();
        for seat in (0..REPLICAS).map(|nth| (home + nth) % REPLICAS) {
            if Some(seat) != spare && by_health.contains(&seat) {
                match self.await_turn(&route, seat, key, attempts.retries.deadline).await? {
                    Some(place) => held.push(place),
                    None => spare = None,
                }
            }
        }
        Ok(Lock { _held: held.into() })
    }

    /// `None` if the member does not answer.
    async fn await_turn(
        self: &Arc<Self>,
        route: &Route,
        seat: Seat,
        key: &Key,
        deadline: Instant,
    ) -> Result<Option<oneshot::Sender<()>>, Error> {
        let lease = LeaseId(self.node.env.runtime.random());
        let (place, dropped) = oneshot::channel();
        self.node.spawn(self.clone().keep_place(route.clone(), seat, key.clone(), lease, dropped));
        loop {
            let answer = self.node.ask(route, seat, Op::Lock { key: key.clone(), lease });
            match self.node.env.runtime.within(self.node.config.lock_silence(), answer).await {
                Some(Ok(Reply::Done)) => return Ok(Some(place)),
                Some(Ok(_)) if self.node.now() < deadline => {}
                Some(Ok(_) | Err(Refusal::Busy)) => return Err(Error::Conflict),
                Some(Err(_)) | None => break,
            }
        }
        self.node.health.breaker(route.disks[seat].disk, Cost::Memory).trip(self.node.now());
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
