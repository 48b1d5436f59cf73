//! Making sure that a read's answer is [committed](crate::coordinator::committed).

use std::time::Duration;

use cairn_store::Stat;

use super::{Goal, QuorumRead};
use crate::coordinator::behind::{Lacking, StragglerWait};
use crate::message::Refusal;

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
    pub(super) async fn await_the_rest(&mut self, stat: Stat) -> Result<(), Refusal> {
        let mut stragglers = StragglerWait::new(self.coordinator, Duration::ZERO, self.deadline);
        loop {
            let (route, holding) = (&self.calls.route, Some(stat));
            let lacking = self.tally.lacking(route, &holding);
            let lacking: Lacking = lacking.map(|seat| (seat, self.asked[seat].refusal)).collect();
            if lacking.is_empty() {
                self.coordinator.committed.insert(self.key, stat.version);
                return Ok(());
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
}
