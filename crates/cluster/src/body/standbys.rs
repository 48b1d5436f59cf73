//! The other members that hold a body's version, so that it can go on from one of them.

use std::time::Duration;

use cairn_disk::Priority;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::oneshot;

use super::source::Source;
use super::{Body, CHECKS_PER_TIMEOUT, READ_AHEAD, is_damaged};
use crate::Config;
use crate::counters::Event;
use crate::message::{LeaseId, Op, Refusal, Reply, Response};
use crate::policy::Cost;

/// A shorter body is not worth a change of source, which wastes what was read ahead.
const LONG_WINDOWS: u64 = READ_AHEAD as u64 + 1;

impl Body {
    /// Waits briefly until a standby holds the rest of a longer range. True if none does and one
    /// came too late: the body would then not outlive its source, and is best begun anew.
    pub(crate) async fn is_too_late_for_standbys(&mut self) -> bool {
        if self.unread.is_empty() {
            return false;
        }
        let _waiting = self.share.as_ref().map(|share| self.node.body_waits(share));
        let mut answers = FuturesUnordered::from_iter(self.hold_elsewhere());
        self.keep_leases();
        let Config { quorum_timeout, min_hedge, .. } = self.node.config;
        let (mut limit, mut is_too_late) = (quorum_timeout / CHECKS_PER_TIMEOUT, false);
        while let Some(Some(answer)) = self.node.env.runtime.within(limit, answers.next()).await {
            match answer {
                Ok(Ok(_)) => return false,
                Ok(Err(Refusal::Missing | Refusal::Stale(_))) => is_too_late = true,
                _ => continue,
            }
            // That one may merely lag.
            limit = min_hedge;
        }
        is_too_late
    }

    /// Has the other members keep this version readable. Otherwise a long or stalling stream could
    /// not outlive its source once the key is overwritten. A round would just copy the newer one.
    /// Gives their answers, which nobody need wait for.
    pub(super) fn hold_elsewhere(&mut self) -> Vec<oneshot::Receiver<Response>> {
        let (node, now, mut answers) = (&self.node, self.node.now(), Vec::new());
        let due = self.held_at.is_none_or(|at| now - at > node.config.lease / 4);
        let Some(source) =
            self.source.as_ref().filter(|_| due && self.priority == Priority::Foreground)
        else {
            return answers;
        };
        if self.held_at.replace(now).is_none() {
            let (source, Ok(route)) = (source.route.disks[source.seat].disk, node.route(&self.key))
            else {
                return answers;
            };
            let others = route.seats().filter(|&seat| route.disks[seat].disk != source);
            let lease = || LeaseId(node.env.runtime.random());
            self.standbys
                .extend(others.map(|seat| Source::new(node, route.clone(), seat, lease(), 0..0)));
        }
        for &Source { ref route, seat, lease, .. } in &self.standbys {
            let hold = Op::Hold { key: self.key.clone(), version: self.value.version, lease };
            let (asker, route) = (node.clone(), route.clone());
            let (answer, answered) = oneshot::channel();
            node.spawn(async move { drop(answer.send(asker.ask_once(&route, seat, hold).await)) });
            answers.push(answered);
        }
        answers
    }

    /// Reads a long body from this node's own flash, if that is a standby. Gets go to a key's home
    /// for its cache, which is of no use to such a body, and the transfer costs more than the read.
    pub(super) async fn prefer_own_disk(&mut self) {
        let node = &self.node;
        let Config { cache_bytes, window_bytes, min_hedge, .. } = node.config;
        if self.unread.end - self.unread.start < (cache_bytes / 2).max(LONG_WINDOWS * window_bytes)
        {
            return;
        }
        let is_fit = |standby: &&mut Source| {
            let disk = standby.route.disks[standby.seat].disk;
            node.has_flash(disk) && !node.health.breaker(disk, Cost::Disk).is_tripped()
        };
        let (Some(own), Some(source)) = (self.standbys.iter_mut().find(is_fit), &mut self.source)
        else {
            return;
        };
        let hold =
            Op::Hold { key: self.key.clone(), version: self.value.version, lease: own.lease };
        let held = node.env.runtime.within(min_hedge, node.ask(&own.route, own.seat, hold));
        if let Some(Ok(Reply::Done)) = held.await {
            source.flights.clear();
            own.unasked = self.unread.clone();
            std::mem::swap(own, source);
        }
    }

    /// The next window from the first standby that has it, which is the source from then on.
    pub(super) async fn try_standbys(&mut self, limit: Duration) -> Option<Response> {
        for _ in 0..self.standbys.len() {
            let mut standby = self.standbys.pop()?;
            standby.unasked = self.unread();
            let failing = self.source.replace(Box::new(standby));
            let answer = self.await_source(limit).await;
            if let Some(Ok(Reply::Window(_))) = answer {
                self.node.counters.note(Event::Resume);
                return answer;
            }
            let tried = std::mem::replace(&mut self.source, failing);
            self.keep_damaged(tried.filter(|_| is_damaged(&answer)));
        }
        None
    }

    /// Makes the last standby of a member that has a damaged block. The others may lack another, and
    /// once the key is overwritten only its lease still reaches this version.
    pub(super) fn keep_damaged(&mut self, member: Option<Box<Source>>) {
        let Some(mut member) = member else { return };
        self.has_met_damage = true;
        member.flights.clear();
        self.standbys.insert(0, *member);
    }
}
