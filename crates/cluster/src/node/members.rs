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

/// An open whose lease is released if it is dropped before its answer has been taken.
struct Opening<'a> {
    node: &'a Arc<Node>,
    route: &'a Route,
    seat: Seat,
    answer: Option<BoxFuture<'static, Response>>,
}

impl Drop for Opening<'_> {
    fn drop(&mut self) {
        let Some(answer) = self.answer.take() else { return };
        let (node, route, seat) = (self.node.clone(), self.route.clone(), self.seat);
        self.node.spawn(async move {
            if let Ok(Reply::Opened(_, Some(contents))) = answer.await
                && let Some(lease) = contents.lease
            {
                node.release(&route, seat, lease);
            }
        });
    }
}

impl Node {
    /// Calls one member, with no time limit.
    pub(crate) fn ask(
        self: &Arc<Self>,
        route: &Route,
        seat: Seat,
        op: Op,
    ) -> BoxFuture<'static, Response> {
        let (member, target) = (&route.disks[seat], route.target(seat));
        let to = member.node;
        // A disk that is behind may be hung, and its node's other disks would wait for it each time.
        match batches::is_gathering(&op) && member.presence == Presence::Up && !member.excused {
            true => batches::gather(to, target, op),
            false => self.call(to, Request::Replica(target, op)),
        }
    }

    /// The same for a caller that may not poll the answer for long. A call to this node's own disk
    /// would stand still meanwhile, with its place in the disk's queue, so it gets a task of its own.
    pub(crate) fn ask_ahead(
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
    pub(crate) async fn ask_once(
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

    /// [`ask_once`](Self::ask_once) for an `open` whose caller may be dropped meanwhile. Only the answer
    /// names the lease, which would keep a replaced version on the member's disk for its whole term.
    pub(crate) async fn open_or_release(
        self: &Arc<Self>,
        route: &Route,
        seat: Seat,
        open: Op,
    ) -> Response {
        let (node, owned_route) = (self.clone(), route.clone());
        let answer = Box::pin(async move { node.ask_once(&owned_route, seat, open).await });
        let mut opening = Opening { node: self, route, seat, answer: None };
        let response = opening.answer.insert(answer).await;
        opening.answer = None;
        response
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
    pub(crate) fn keep_renewing(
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
    pub(crate) fn release(self: &Arc<Self>, route: &Route, seat: Seat, lease: LeaseId) {
        let (node, route) = (self.clone(), route.clone());
        self.spawn(async move { drop(node.ask_once(&route, seat, Op::Release { lease }).await) });
    }

    /// The seats in the order in which to ask them: by `rotation`, the unhealthy ones last.
    pub(crate) fn by_health(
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
    pub(crate) fn heed_warning(&self, disk: DiskId, response: Response) -> Response {
        if let Ok(Reply::DoneNearlyFull) | Err(Refusal::Full) = response {
            self.health.set_nearly_full(disk, true);
        }
        match response {
            Ok(Reply::DoneNearlyFull) => Ok(Reply::Done),
            response => response,
        }
    }
}
