//! The disks that a pass has stopped waiting for.
//!
//! A pass may make millions of calls, and a disk that hangs would cost it a timeout for each. A call
//! that is not made counts as one that failed, so nothing is ever concluded from it.

use std::collections::BTreeSet;

use cairn_map::{DiskId, Presence};
use parking_lot::Mutex;

use crate::message::Refusal;
use crate::upkeep::Host;

/// Lasts for one pass. The next tries every disk again.
#[derive(Default)]
pub struct Silent(Mutex<BTreeSet<DiskId>>);

impl Silent {
    /// Whether `disk` has kept the pass waiting in vain, or is not up in the latest map.
    pub fn has(&self, host: &Host, disk: DiskId) -> bool {
        self.0.lock().contains(&disk)
            || host.node.peek_map().disk(disk).is_none_or(|it| it.presence != Presence::Up)
    }

    /// Makes a call to `disk`, unless that is silent.
    pub async fn call<T>(
        &self,
        host: &Host,
        disk: DiskId,
        call: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        if self.has(host, disk) {
            return Err(Refusal::Unreachable);
        }
        let (began, outcome) = (host.node.now(), call.await);
        // A prompt refusal costs nothing, and may be about one key only.
        if matches!(outcome, Err(Refusal::Unreachable | Refusal::Busy))
            && host.node.now() - began >= host.upkeep.peer_timeout
        {
            self.0.lock().insert(disk);
        }
        outcome
    }
}
