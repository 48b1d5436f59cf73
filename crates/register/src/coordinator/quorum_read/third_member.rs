//! Having the third member or [the registry](crate::coordinator::confirm) bear a quorum out.

use std::pin::pin;

use cairn_map::REPLICAS;
use futures::future::{Either, FusedFuture, FutureExt, select};

use super::{QuorumRead, patience};
use crate::coordinator::calls::{CallEvent, Calls};
use crate::coordinator::confirm::{confirm, witnesses};
use crate::coordinator::tally::{Holding, version};
use crate::message::Refusal;

impl QuorumRead<'_> {
    /// Whether `holding` stands even if machines have been turned back with their memory.
    pub(super) fn is_borne_out(&self, holding: &Holding) -> bool {
        !self.expects_memory_snapshots
            || self.tally.unanimous_least().is_some_and(|least| version(&least) <= version(holding))
    }

    /// Waits until the third member bears `holding` out, or the registry the quorum. False if
    /// neither does, and the third member's version must be taken instead.
    pub(super) async fn corroborate(&mut self, holding: Holding) -> Result<bool, Refusal> {
        // One that is slow to read its disk can still vote.
        for seat in 0..REPLICAS {
            if !self.tally.has_answered(seat)
                && !self.asked[seat].vote
                && self.order.contains(&seat)
            {
                self.vote(seat);
            }
        }
        let Calls { node, route, .. } = &self.calls;
        let witnesses = witnesses(route, |seat| self.tally.has_answered(seat));
        let mut confirmation = pin!(confirm(node.clone(), witnesses, route.epoch).fuse());
        let mut is_overdue = false;
        while !self.is_borne_out(&holding) {
            let is_refused = confirmation.is_terminated();
            // A version that is damaged where it lies cannot be written back, so it saves no time.
            let will_do = |third: Holding| {
                is_refused || (is_overdue && !third.is_some_and(|it| it.is_damaged()))
            };
            if self.tally.unanimous_least().is_some_and(will_do) {
                self.needs_unanimity = true;
                return Ok(false);
            } else if is_refused && (self.calls.is_idle() || self.is_past_deadline()) {
                return Err(Refusal::Unreachable);
            }
            let alarm = self.calls.node.now() + patience(&self.calls.node.config);
            let event = match select(&mut confirmation, pin!(self.calls.next(alarm))).await {
                Either::Left((confirmed, _)) => Either::Left(confirmed),
                Either::Right((event, _)) => Either::Right(event),
            };
            match event {
                Either::Left(Ok(())) => {
                    self.calls.outrun_votes();
                    break;
                }
                Either::Right(CallEvent::Answer(seat, response)) => self.record(seat, response),
                Either::Right(CallEvent::Alarm) if is_refused && is_overdue => {
                    return Err(Refusal::Unreachable);
                }
                Either::Right(CallEvent::Alarm) => is_overdue = true,
                Either::Left(Err(_)) | Either::Right(CallEvent::Late) => {}
            }
        }
        Ok(true)
    }
}
