//! Reading every disk through now and then, to find rot while its peers can still mend it.

use std::time::Duration;

use super::ServingDisk;
use crate::counters::Event;
use crate::jobs::Blocker;
use crate::upkeep::Host;

/// Small enough that a hard disk's clients do not notice one.
const STEP_BYTES: u64 = 1 << 20;
/// The first scrub waits this long, to keep out of the way of catching up.
const GRACE: Duration = Duration::from_secs(3600);

impl Host {
    /// What it finds comes as the store's events, and is repaired like damage that a get ran into.
    pub(super) async fn keep_scrubbing(&self, disk: &ServingDisk) {
        let (upkeep, runtime) = (&self.upkeep, &self.node.env.runtime);
        let step =
            Duration::from_secs_f64(STEP_BYTES as f64 / upkeep.scrub_bytes_per_second as f64);
        let mut due = runtime.now() + GRACE.min(upkeep.scrub_every);
        let job = self.node.disk_job("scrub", disk.id(), "passes");
        loop {
            runtime.within(due - runtime.now(), disk.scrub_now.notified()).await;
            due = runtime.now() + upkeep.scrub_every;
            job.set_left(1);
            let store = &disk.replica.store;
            while let Ok(finished) = store.scrub(STEP_BYTES).await.inspect_err(|it| job.fail(it)) {
                if finished {
                    self.node.counters.note(Event::Scrub);
                    break;
                }
                job.add_bytes(STEP_BYTES);
                job.wait(Blocker::ScrubRate, self.sleep(step)).await;
            }
            self.gather_partial_writes(&job, disk, |_| true).await;
            job.advance(1);
        }
    }
}
