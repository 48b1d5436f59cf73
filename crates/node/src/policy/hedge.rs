//! Hedged requests: when to put a read to a second replica (Dean and Barroso, "The Tail at Scale").

use std::time::Duration;

use super::tuning::BACKLOG_HEDGE_FACTOR;
use crate::Config;

/// How long a read may take before it is hedged: as long as the best of the `alternatives` would.
/// Going by the disk's own latency would make a slow disk the one that is waited for longest.
///
/// When everything queues, asking twice only lengthens the queues. In a large cluster the node
/// sees that in its `backlog_wait` long before it has heard enough of any one disk.
pub fn delay(
    config: &Config,
    alternatives: impl Iterator<Item = Duration>,
    backlog_wait: Duration,
) -> Duration {
    let usual = alternatives.min().unwrap_or_default().max(backlog_wait * BACKLOG_HEDGE_FACTOR);
    usual.min(config.quorum_timeout / 4).max(config.min_hedge)
}
