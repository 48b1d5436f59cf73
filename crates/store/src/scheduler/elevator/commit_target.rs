//! How long a commit may be put off, learnt from how long commits have taken.
//!
//! A drive serves reads ahead of a commit as it sees fit, so commits end later than planned. By how
//! much depends on the drive and on the load. The target falls by a step after each late commit, and
//! regains that step over many timely ones. So it settles where a fixed share of commits is late.

use std::time::Duration;

use crate::tuning::{COMMIT_PERCENTS, COMMIT_STEP_PERCENT, LATE_COMMIT_PERCENT, TIMELY_PER_LATE};

pub struct CommitTarget {
    put_limit: Duration,
    target: Duration,
}

impl CommitTarget {
    pub fn new(put_limit: Duration) -> Self {
        let percent = COMMIT_PERCENTS.start().midpoint(*COMMIT_PERCENTS.end());
        Self { put_limit, target: put_limit * percent / 100 }
    }

    /// A commit is planned to be over this long after its oldest write came.
    pub fn get(&self) -> Duration {
        if crate::knob("commit", 0) > 0 { return self.put_limit * crate::knob("commit", 0) as u32 / 100; }
        self.target
    }

    /// The oldest write of a commit has `waited` so long in all.
    pub fn learn(&mut self, waited: Duration) {
        let of_limit = |percent| self.put_limit * percent / 100;
        let step = of_limit(COMMIT_STEP_PERCENT);
        let target = match waited > of_limit(LATE_COMMIT_PERCENT) {
            true => self.target.saturating_sub(step),
            false => self.target + step / TIMELY_PER_LATE,
        };
        self.target = target.clamp(of_limit(*COMMIT_PERCENTS.start()), of_limit(*COMMIT_PERCENTS.end()));
    }
}
