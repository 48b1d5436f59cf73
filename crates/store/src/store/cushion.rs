//! How far ahead of its writers garbage collection keeps on flash.
//!
//! Free extents absorb bursts, but what is free is not garbage, so they make every victim fuller.
//! Even traffic needs none. So the cushion grows only when writers have had to wait, and then wears
//! away as the log goes on.

use std::time::Duration;

/// A quarter of what a put may take.
const NOTICEABLE_WAIT: Duration = Duration::from_millis(25);
/// It loses one part in so many for each extent that the log fills.
const WEAR: u64 = 128;

#[derive(Default)]
pub struct Cushion {
    pub bytes: u64,
    waiting_since: Option<Duration>,
    /// A wait has been noticeable since the extents' clock took this reading.
    pinched: bool,
    clock: u64,
}

impl Cushion {
    /// Notes whether any writer is `waiting` for free extents.
    pub fn observe(&mut self, waiting: bool, now: Duration) {
        self.waiting_since = waiting.then(|| self.waiting_since.unwrap_or(now));
        self.pinched |= self.waiting_since.is_some_and(|since| now >= since + NOTICEABLE_WAIT);
    }

    /// Takes one step if the log has gone on to another extent.
    pub fn adapt(&mut self, clock: u64, extent_bytes: u64, most_bytes: u64) {
        if std::mem::replace(&mut self.clock, clock) != clock {
            self.bytes = match std::mem::take(&mut self.pinched) {
                true => (self.bytes * 3 / 2 + extent_bytes).min(most_bytes),
                false => self.bytes - self.bytes / WEAR,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXTENT_BYTES: u64 = 1 << 20;

    fn fill_extents(cushion: &mut Cushion, extents: u64, each_after: Duration) {
        for _ in 0..extents {
            for (waiting, now) in [(true, Duration::ZERO), (true, each_after), (false, each_after)]
            {
                cushion.observe(waiting, now);
            }
            cushion.adapt(cushion.clock + 1, EXTENT_BYTES, 16 * EXTENT_BYTES);
        }
    }

    #[test]
    fn it_grows_quickly_to_its_bound_while_waits_are_long_and_wears_away_slowly_after() {
        let mut cushion = Cushion::default();
        fill_extents(&mut cushion, 100, NOTICEABLE_WAIT / 2);
        assert_eq!(cushion.bytes, 0);
        fill_extents(&mut cushion, 6, NOTICEABLE_WAIT);
        assert_eq!(cushion.bytes, 16 * EXTENT_BYTES);
        fill_extents(&mut cushion, 50, Duration::ZERO);
        assert_eq!(cushion.bytes / EXTENT_BYTES, 10);
        fill_extents(&mut cushion, 400, Duration::ZERO);
        assert_eq!(cushion.bytes / EXTENT_BYTES, 0);
    }
}
