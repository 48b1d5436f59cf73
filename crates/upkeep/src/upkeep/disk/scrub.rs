//! Reading every disk through now and then, to find rot while its peers can still mend it.

use std::pin::pin;
use std::time::Duration;

use cairn_store::{Error, Handle};
use futures::FutureExt;
use futures::future::{Either, select};

use super::ServingDisk;
use crate::counters::Event;
use crate::jobs::Blocker;
use crate::notes::{self, ScrubOpenings};
use crate::upkeep::Host;
use crate::{Instant, Upkeep};

/// Small enough that a hard disk's clients do not notice one.
const STEP_BYTES: u64 = 1 << 20;
/// Unless a rate is set, a pass is planned to take at most this share of `scrub_every`, and a disk
/// with little on it is read at the least rate.
const PLANNED_SHARE: f64 = 0.9;
const LEAST_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// An opening is noted on the disk when one part in so many of the wait is over: a second, by default.
const NOTED_AFTER_SHARE: u32 = 300;

/// When the steps of one pass are due.
struct Pace<'a> {
    upkeep: &'a Upkeep,
    next_step: Instant,
}

impl Pace<'_> {
    /// How long to wait after a step. Time that was lost to clients is made up when the disk has
    /// some to spare, unless the rate is set, and so is a limit.
    fn pause(&mut self, used_bytes: u64, now: Instant) -> Duration {
        let Upkeep { scrub_every, scrub_bytes_per_second: limit, .. } = *self.upkeep;
        let needed = used_bytes as f64 / (PLANNED_SHARE * scrub_every.as_secs_f64());
        let rate = limit.map_or(needed.max(LEAST_BYTES_PER_SECOND), |limit| limit as f64);
        let due = self.next_step + Duration::from_secs_f64(STEP_BYTES as f64 / rate);
        self.next_step = if limit.is_some() { due.max(now) } else { due };
        due.max(now) - now
    }
}

impl Host {
    /// What it finds comes as the store's events, and is repaired like damage that a get ran into.
    pub(super) async fn keep_scrubbing(&self, disk: &ServingDisk) {
        let (upkeep, runtime) = (&self.upkeep, &self.node.env.runtime);
        let store = &disk.replica.store;
        let mut wait = self.wait_after_opening(store).boxed();
        let job = self.node.disk_job("scrub", disk.id(), "passes");
        loop {
            if let Either::Left(_) = select(pin!(disk.scrub_now.notified()), wait).await {
                store.rewind_scrub();
            }
            let due = runtime.now() + upkeep.scrub_every;
            job.set_left(1);
            let mut pace = Pace { upkeep, next_step: runtime.now() };
            while let Ok(finished) = store.scrub(STEP_BYTES).await.inspect_err(|it| job.fail(it)) {
                if finished {
                    self.node.counters.note(Event::Scrub);
                    notes::forget::<ScrubOpenings>(store, &()).await.ok();
                    break;
                }
                job.add_bytes(STEP_BYTES);
                let pause = pace.pause(store.capacity_bytes() - store.free_bytes(), runtime.now());
                job.wait(Blocker::ScrubRate, self.sleep(pause)).await;
                if disk.scrub_now.notified().now_or_never().is_some() {
                    store.rewind_scrub();
                }
            }
            self.recount_digests(disk).await.unwrap_or_else(|error| job.fail(error));
            self.gather_partial_writes(&job, disk, |_| true).await;
            job.advance(1);
            wait = self.sleep(due - runtime.now()).boxed();
        }
    }

    /// Each opening since a pass ended halves the wait, or a disk that is restarted often would never
    /// be scrubbed. The time of day is of no use here: a machine may start with the same one each time.
    async fn wait_after_opening(&self, store: &Handle) {
        let (upkeep, runtime) = (&self.upkeep, &self.node.env.runtime);
        let wait = upkeep.first_scrub_after.min(upkeep.scrub_every);
        let opened = runtime.now();
        self.sleep(wait / NOTED_AFTER_SHARE).await;
        if let Ok(earlier) = count_opening(store).await {
            self.sleep(opened + wait / (1 << earlier.min(31)) - runtime.now()).await;
        }
    }
}

/// Gives how many there were before this one, since a pass ended.
async fn count_opening(store: &Handle) -> Result<u64, Error> {
    let earlier = notes::read(store).await?.map_or(0, |ScrubOpenings(count)| count);
    notes::write(store, &(), &ScrubOpenings(earlier + 1)).await.map(|_| earlier)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(24 * 3600);

    /// How long a pass takes if each step takes 10 ms, and clients leave the disk no time on one day.
    fn pass_over(used_bytes: u64, upkeep: &Upkeep) -> Duration {
        let start = Instant(Duration::ZERO);
        let (mut pace, mut now) = (Pace { upkeep, next_step: start }, start + DAY);
        for _ in 0..used_bytes / STEP_BYTES {
            now = now + Duration::from_millis(10);
            now = now + pace.pause(used_bytes, now);
        }
        now - start
    }

    #[test]
    fn a_full_disk_of_16_tb_is_scrubbed_within_a_week_and_not_much_faster() {
        let took = pass_over(15_000_000_000_000, &Upkeep::default());
        assert!((6 * DAY..7 * DAY).contains(&took), "{took:?}");
    }

    #[test]
    fn a_rate_that_is_set_is_never_exceeded() {
        let upkeep = Upkeep { scrub_bytes_per_second: Some(STEP_BYTES), ..Upkeep::default() };
        assert!(pass_over(1000 * STEP_BYTES, &upkeep) >= DAY + Duration::from_secs(999));
    }
}
