//! Making sure that a read's answer is [committed](crate::coordinator::committed).

use std::future::ready;
use std::time::Duration;

use cairn_map::{REPLICAS, Rule};
use cairn_store::Stat;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::{Goal, QuorumRead, patience};
use crate::coordinator::behind::{Lacking, StragglerWait};
use crate::coordinator::tally::version;
use crate::message::Refusal;
use crate::route::{JOINER, Seat};

impl QuorumRead<'_> {
    pub(super) fn needs_every_seat(&self, stat: &Stat) -> bool {
        let (route, key) = (&self.calls.route, self.calls.register_of(self.key, stat.version));
        !matches!(self.goal, Goal::Bound { .. })
            && !self.coordinator.knows_committed(route, key, stat.version)
    }

    /// Asks the seats that will be waited for if `stat` is the answer, while its bytes are read.
    pub(super) fn vote_ahead(&mut self, stat: Stat) {
        if self.needs_every_seat(&stat) {
            self.ask_all(|calls, seat| !calls.route.disks[seat].excused);
        }
    }

    /// Finishes what the writer of `stat` may have left undone: a quorum has it, and every other
    /// seat must get it too, or be put on record as behind.
    ///
    /// A disk that is well begins an epoch to clear such a record, which starts this read over. So before
    /// one that is silent gets it, the others are asked whether the writer has left anything undone.
    pub(super) async fn await_the_rest(&mut self, stat: Stat) -> Result<(), Refusal> {
        let mut is_settled = None;
        if self.may_lack(JOINER, stat) {
            is_settled = Some(Box::pin(self.is_settled(stat)).await);
        }
        let mut stragglers = StragglerWait::new(self.coordinator, Duration::ZERO, self.deadline);
        loop {
            let (route, holding) = (&self.calls.route, Some(stat));
            let lacking = self.tally.lacking(route, &holding);
            let is_skipped = |seat| {
                is_settled == Some(true) && (seat == JOINER || !self.tally.has_answered(seat))
            };
            let lacking = lacking.filter(|&seat| !is_skipped(seat));
            let lacking: Lacking = lacking.map(|seat| (seat, self.asked[seat].refusal)).collect();
            if lacking.is_empty() {
                // Votes on a name's top say less of its register than a member that has settled it.
                let register = self.calls.register_of(self.key, stat.version);
                let key = if is_settled == Some(true) { register } else { self.key };
                self.coordinator.committed.insert(key, stat.version);
                return Ok(());
            }
            let is_any_silent = lacking.iter().any(|it| !self.tally.has_answered(it.0));
            if is_settled.is_none() && is_any_silent && stragglers.may_record(&lacking) {
                is_settled = Some(Box::pin(self.is_settled(stat)).await);
                continue;
            }
            for &(seat, _) in &lacking {
                if self.tally.has_answered(seat) {
                    self.read_repair(seat, stat);
                } else if !self.asked[seat].vote {
                    self.vote(seat);
                }
            }
            if let Some((seat, response)) =
                stragglers.next(&mut self.calls, self.key, &lacking).await?
            {
                self.record(seat, response);
            }
        }
    }

    fn may_lack(&self, seat: Seat, stat: Stat) -> bool {
        self.tally.lacking(&self.calls.route, &Some(stat)).any(|lacking| lacking == seat)
    }

    /// Whether a member knows `stat` to be committed. Every other then has it or is marked as behind, and
    /// so is a joining disk by the end of its round. Any other version may be a failed put.
    async fn is_settled(&mut self, stat: Stat) -> bool {
        let (coordinator, node, map) = (self.coordinator, &self.calls.node, &self.calls.node.map());
        if !map.obeys(Rule::OnlySettledVersionsSkipTheJoiner) {
            return true;
        }
        let entry = &[(self.calls.register_of(self.key, stat.version).clone(), stat.version)];
        let has = |&seat: &Seat| version(&self.tally.holding(seat)) >= Some(stat.version);
        let holders = (0..REPLICAS).filter(has).map(|seat| self.calls.route.disks[seat].disk);
        let answers: FuturesUnordered<_> =
            holders.map(|disk| coordinator.are_committed(map, disk, entry)).collect();
        let any_knows = answers.any(|answer| ready(answer.is_ok_and(|each| each == [true])));
        let limit = patience(&node.config).min(self.deadline - node.now());
        let is_settled = node.env.runtime.within(limit, any_knows).await == Some(true);
        if is_settled {
            tracing::debug!(path = "read-of-settled-version");
        }
        is_settled
    }
}
