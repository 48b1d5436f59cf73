//! Going on with [one member](crate::coordinator::alone), when a read finds no quorum.

use std::pin::pin;

use cairn_map::{Map, REPLICAS};
use futures::future::{Either, select};

use super::{Finding, Goal, QuorumRead, Step};
use crate::coordinator::alone::{self, LoneMembers};
use crate::coordinator::calls::CallEvent;
use crate::coordinator::tally::{Holding, version};
use crate::message::Refusal;
use crate::policy::selection::Terms;
use crate::route::Seat;

/// How often in one `quorum_timeout` a read tries to have its lone answer confirmed.
const TRIES_ALONE: u32 = 5;

impl QuorumRead<'_> {
    /// A member that has answered and may do so alone, if a quorum is not to be expected.
    pub(super) fn lone_seat(&self, is_overdue: bool) -> Option<Seat> {
        let (route, tally) = (&self.calls.route, &self.tally);
        let may_vote = |seat: Seat| {
            let is_away = self.asked[seat].refusal == Some(Refusal::Unreachable);
            tally.has_answered(seat) || !(is_overdue || is_away || self.calls.is_tripped(seat))
        };
        if route.is_read_quorum(may_vote) || matches!(self.goal, Goal::Bound(_)) {
            return None;
        }
        let map = self.calls.node.peek_map();
        let seats = (0..REPLICAS).filter(|_| alone::is_allowed(&map, self.key));
        let mut seats = seats.filter(|&seat| may_vote(seat) && self.was_asked_under(&map, seat));
        // One that has only just taken its seat has had no time to settle what it copied.
        let has_stayed = |seat: Seat| !route.disks[seat].is_on_probation();
        let has_any_stayed = seats.clone().any(has_stayed);
        seats.find(|&seat| tally.has_answered(seat) && has_stayed(seat) == has_any_stayed)
    }

    /// Whether `map` lets `seat` answer alone, and says the same of it as the route's map did. The end
    /// of a round clears marks within an epoch, and the answer may be from before that.
    fn was_asked_under(&self, map: &Map, seat: Seat) -> bool {
        let (route, then) = (&self.calls.route, self.calls.route.disks[seat]);
        let members = map.members(route.partition).filter(|it| it.epoch == route.epoch);
        let now = members.and_then(|it| it.get(then.disk).copied());
        now.is_some_and(|now| (now.votes, now.behind) == (then.votes, then.behind))
            && map.may_answer_alone(route.partition, then.disk)
    }

    /// Has the answer of `seat` confirmed, while the others still get their chance.
    pub(super) async fn go_on_alone(&mut self, seat: Seat) -> Result<Finding, Refusal> {
        let (coordinator, key, map) = (self.coordinator, self.key, self.calls.node.map());
        let (route, holding) = (&self.calls.route, self.tally.holding(seat));
        let (id, disk) = (route.partition, route.disks[seat].disk);
        let is_fit = self.was_asked_under(&map, seat);
        let entry = holding.map(|it| (self.calls.register_of(key, it.version).clone(), it.version));
        let confirm = || async {
            if !is_fit || coordinator.are_committed(&map, disk, entry.as_slice()).await? == [false]
            {
                return Err(Refusal::Unreachable);
            }
            coordinator.confirm_alone(&map, &LoneMembers::from([(id, disk)])).await
        };
        let (node, deadline) = (&coordinator.node, self.deadline);
        let (runtime, mut quorum) = (&node.env.runtime, Box::pin(self.insist_on_quorum()));
        loop {
            let confirmed = pin!(async {
                let confirmed = runtime.within(deadline - node.now(), confirm()).await;
                confirmed.unwrap_or(Err(Refusal::Unreachable))
            });
            match select(confirmed, &mut quorum).await {
                Either::Left((Err(Refusal::Unreachable), _)) => {}
                Either::Left((confirmed, _)) => break confirmed?,
                Either::Right((Err(Refusal::Unreachable), confirmed)) => break confirmed.await?,
                Either::Right((outcome, _)) => return outcome,
            }
            // The version may settle while the others stay silent.
            let pause = node.config.quorum_timeout / TRIES_ALONE;
            if let Some(outcome) = runtime.within(pause, &mut quorum).await {
                return outcome;
            }
        }
        drop(quorum);
        self.fetch_alone(seat, holding).await
    }

    async fn insist_on_quorum(&mut self) -> Result<Finding, Refusal> {
        match self.seek_quorum(false).await? {
            Step::Found(finding) => Ok(finding),
            Step::Alone(_) => Err(Refusal::Unreachable),
        }
    }

    /// Opens `holding` at `seat`, unless its bytes are not needed or are in hand.
    async fn fetch_alone(&mut self, seat: Seat, holding: Holding) -> Result<Finding, Refusal> {
        let mut opened = self.take_opened(&holding);
        if let Goal::Contents { range, cached } = self.goal
            && holding.is_some_and(|stat| stat.object.is_some())
            && (opened.is_none() && cached != version(&holding))
        {
            self.open(seat, range, Terms { max_wait: None, ..Terms::FIRST }, true);
            while opened.is_none() {
                // Its copy is damaged, or has changed. Starting over would lose the others' answers.
                if !self.calls.awaits(seat) {
                    return Box::pin(self.insist_on_quorum()).await;
                }
                match self.calls.next(self.deadline).await {
                    CallEvent::Answer(_, Err(stale @ Refusal::Stale(_))) => return Err(stale),
                    CallEvent::Answer(seat, response) => self.record(seat, response),
                    CallEvent::Late => {}
                    CallEvent::Alarm => return Err(Refusal::Unreachable),
                }
                opened = self.take_opened(&holding);
            }
        }
        self.calls.succeeded();
        Ok(self.finding(holding, opened))
    }
}
