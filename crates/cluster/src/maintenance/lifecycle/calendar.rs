//! The time by which ages are judged.
//!
//! It is the lower median of several nodes' clocks. But they may all follow one source, and that may
//! go wrong. So a time that has leapt ahead of this node's steady clock is believed only a day later.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Day, Rule};

use crate::node::clock::MAX_LEAD_MS;
use crate::{Instant, Node};

pub(super) struct Calendar {
    /// The latest time that has been believed, less what the steady clock showed then.
    origin_ms: u64,
    leapt_at: Option<Instant>,
}

impl Calendar {
    pub fn new(node: &Node) -> Self {
        Self { origin_ms: origin_ms(node.env.runtime.wall_ms(), node.now()), leapt_at: None }
    }

    /// In milliseconds since 1970. The error is for the operator.
    pub async fn now_ms(&mut self, node: &Arc<Node>, day: Day) -> Result<u64, &'static str> {
        let obeys = |rule| node.peek_map().obeys(rule);
        let time = node.cluster_time().await.or(Err("no other node tells the time"))?;
        let own_ms = node.env.runtime.wall_ms();
        let now_ms = if obeys(Rule::ExpiryByClusterTime) { time.earliest_ms } else { own_ms };
        let is_believed = self.believes(now_ms, node.now(), day.0);
        (is_believed || !obeys(Rule::ExpiryWaitsOutLeaps)).then_some(now_ms).ok_or(
            "the nodes' clocks have leapt ahead, so nothing expires for a day; check them now",
        )
    }

    fn believes(&mut self, time_ms: u64, now: Instant, day: Duration) -> bool {
        let origin_ms = origin_ms(time_ms, now);
        let has_leapt = origin_ms.saturating_sub(self.origin_ms) > MAX_LEAD_MS;
        if has_leapt && now - *self.leapt_at.get_or_insert(now) < day {
            return false;
        }
        *self = Self { origin_ms: origin_ms.max(self.origin_ms), leapt_at: None };
        true
    }
}

fn origin_ms(time_ms: u64, now: Instant) -> u64 {
    time_ms.saturating_sub(now.0.as_millis() as u64)
}
