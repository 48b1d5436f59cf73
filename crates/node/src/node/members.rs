//! Calling the members of a partition, which coordinators, replicas and upkeep all do.

use std::pin::pin;
use std::sync::Arc;

use cairn_map::{DiskId, Map, Member, Presence, REPLICAS};
use cairn_store::Key;
use futures::future::{BoxFuture, Either, select};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::{Node, batches};
use crate::message::{LeaseId, Op, Opener, Refusal, Reply, Request, Response};
use crate::policy::Cost;
use crate::route::{MAX_SEATS, Route, Seat};

impl Node {
    /// Calls one member, with no time limit.
    pub fn ask(
        self: &Arc<Self>,
        route: &Route,
        seat: Seat,
        op: Op,
    ) -> BoxFuture<'static, Response> {
        let (member, target) = (&route.disks[seat], route.target(seat));
        let (to, is_open) = (member.node, matches!(op, Op::Open { .. }));
        // A disk that is behind may be hung, and its node's other disks would wait for it each time.
        let is_prompt = member.presence == Presence::Up && !member.excused;
        let answer = match batches::is_gathering(&op) && is_prompt {
            true => batches::gather(to, target, op),
            false => self.call(to, Request::Replica(target, op)),
        };
        if is_open { self.guard_open(to, target, answer) } else { answer }
    }

    /// The same for a caller that may not poll the answer for long. A call to this node's own disk
    /// would stand still meanwhile, with its place in the disk's queue, so it gets a task of its own.
    pub fn ask_ahead(
        self: &Arc<Self>,
        route: &Route,
        seat: Seat,
        op: Op,
    ) -> BoxFuture<'static, Response> {
        let call = self.ask(route, seat, op);
        if route.disks[seat].node != self.id {
            return call;
        }
        let (mut tell, answer) = oneshot::channel();
        self.spawn(async move {
            let response = match select(pin!(tell.closed()), call).await {
                Either::Left(_) => return,
                Either::Right((response, _)) => response,
            };
            tell.send(response).ok();
        });
        Box::pin(async { answer.await.unwrap_or(Err(Refusal::Unreachable)) })
    }

    /// Calls one member, and gives up after the usual time.
    pub async fn ask_once(
        self: &Arc<Self>,
        route: &Route,
        seat: Seat,
        op: Op,
    ) -> Result<Reply, Refusal> {
        let in_background = match &op {
            Op::Open { key, opener: Opener::Background, .. } => Some(key.clone()),
            _ => None,
        };
        // A disk that is down in the map may be answering all the same, but gets no longer than usual.
        let is_up = route.disks[seat].presence == Presence::Up;
        let limit = self.config.call_timeout(in_background.is_some() && is_up);
        let answer = pin!(self.env.runtime.within(limit, self.ask(route, seat, op)));
        let Some(key) = in_background else {
            return answer.await.unwrap_or(Err(Refusal::Unreachable));
        };
        let unseated = Box::pin(self.until_unseated(route, seat));
        let lost = Box::pin(self.until_open_is_lost(route, seat, key));
        match select(answer, select(unseated, lost)).await {
            Either::Left((Some(response), _)) => response,
            _ => Err(Refusal::Unreachable),
        }
    }

    /// Done when the disk in `seat` falls silent, is given up, is lost or leaves the partition. A
    /// background call has a long time limit, and a disk's repairs would all wait that long behind one
    /// that cannot be answered.
    async fn until_unseated(&self, route: &Route, seat: Seat) {
        let asked = &route.disks[seat];
        let has_gone_down = |it: &Member| ![Presence::Up, asked.presence].contains(&it.presence);
        let is_there = |it: &Member| it.disk == asked.disk && !it.is_lost() && !has_gone_down(it);
        let is_seated = |map: &Map| {
            map.members(route.partition).is_some_and(|it| it.disks.iter().any(is_there))
        };
        self.map_where(|map| !is_seated(map)).await;
    }

    /// Done when the disk in `seat` says that it is not opening `key`, so that the call or its answer
    /// was lost. To send the call again unasked would double the work of a disk that is merely busy.
    async fn until_open_is_lost(self: &Arc<Self>, route: &Route, seat: Seat, key: Key) {
        let (runtime, pause) = (&self.env.runtime, self.config.quorum_timeout);
        let mut is_lost = false;
        // After the last answer there is one more pause, as that may have overtaken the call's own.
        loop {
            runtime.sleep(pause).await;
            if is_lost {
                return;
            }
            let asked = self.ask(route, seat, Op::IsOpening { key: key.clone() });
            is_lost = matches!(runtime.within(pause, asked).await, Some(Err(Refusal::Missing)));
        }
    }

    /// Renews a lease at a member until the result is dropped.
    pub fn keep_renewing(
        self: &Arc<Self>,
        route: &Route,
        seat: Seat,
        lease: LeaseId,
    ) -> oneshot::Sender<()> {
        let (renewal, mut dropped) = oneshot::channel();
        let (node, route) = (self.clone(), route.clone());
        self.spawn(async move {
            while node.env.runtime.within(node.config.lease / 4, &mut dropped).await.is_none() {
                node.ask_once(&route, seat, Op::Renew { lease }).await.ok();
            }
        });
        renewal
    }

    /// Tells a member that a lease is no longer needed. If it never hears, the lease expires.
    pub fn release(self: &Arc<Self>, route: &Route, seat: Seat, lease: LeaseId) {
        self.release_at(route.disks[seat].node, route.target(seat), lease);
    }

    /// What `work` gives. While it is late, as it is if a member hangs, `hedge` is tried beside it again
    /// and again, and may give the outcome first.
    pub async fn hedged<T, H: Future<Output = Option<T>>>(
        &self,
        work: impl Future<Output = T>,
        hedge: impl Fn() -> H,
    ) -> T {
        let hedging = async {
            loop {
                self.env.runtime.sleep(self.config.lock_silence()).await;
                if let Some(outcome) = Box::pin(hedge()).await {
                    return outcome;
                }
            }
        };
        select(pin!(work), pin!(hedging)).await.factor_first().0
    }

    /// Whether `member` is unlikely to answer.
    pub fn seems_away(&self, member: &Member) -> bool {
        member.presence != Presence::Up
            || self.health.breaker(member.disk, Cost::Memory).is_tripped()
    }

    /// Whether that is so of any member of `key`.
    pub fn misses_a_member(&self, key: &[u8]) -> bool {
        self.route(key).is_ok_and(|it| it.seats().any(|seat| self.seems_away(&it.disks[seat])))
    }

    /// The seats in the order in which to ask them: by `rotation`, the unhealthy ones last.
    pub fn by_health(
        &self,
        route: &Route,
        rotation: u64,
        cost: Cost,
    ) -> SmallVec<[Seat; MAX_SEATS]> {
        let trusted = |seat: Seat| {
            let member = &route.disks[seat];
            let cooldown = self.config.breaker_cooldown;
            member.presence == Presence::Up
                && member.votes
                && self.health.allows_read(member.disk, cost, || self.now(), cooldown)
        };
        // A joining disk may have nothing yet, so it keeps its place at the end.
        let first = (rotation % REPLICAS as u64) as usize;
        let place = |seat: Seat| match seat < REPLICAS {
            true => (seat + REPLICAS - first) % REPLICAS,
            false => seat,
        };
        let mut ranked: SmallVec<[_; MAX_SEATS]> =
            route.seats().map(|seat| (!trusted(seat), place(seat), seat)).collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, _, seat)| seat).collect()
    }

    /// Takes note of what `response` says about the room on `disk`, and gives the rest of it.
    pub fn heed_warning(&self, disk: DiskId, response: Response) -> Response {
        if let Ok(Reply::DoneNearlyFull) | Err(Refusal::Full) = response {
            self.health.set_nearly_full(disk, true);
        }
        match response {
            Ok(Reply::DoneNearlyFull) => Ok(Reply::Done),
            response => response,
        }
    }
}
