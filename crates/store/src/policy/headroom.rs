//! Adaptive headroom: multiplicative increase, and exponential decay.
//!
//! Free extents absorb bursts, but make every victim fuller, and even traffic needs none. So on
//! flash the high watermark rises only when writers have had to wait, and sinks as the log goes on.

use std::time::Duration;

use crate::tuning::HEADROOM_DECAY;

#[derive(Default)]
pub struct Headroom {
    pub bytes: u64,
    waiting_since: Option<Duration>,
    /// A wait has been too long since the extents' clock took this reading.
    was_short: bool,
    clock: u64,
}

impl Headroom {
    /// Notes whether any writer is `waiting` for free extents.
    pub fn observe(&mut self, waiting: bool, now: Duration, too_long: Duration) {
        self.waiting_since = waiting.then(|| self.waiting_since.unwrap_or(now));
        self.was_short |= self.waiting_since.is_some_and(|since| now >= since + too_long);
    }

    /// Takes one step if the log has gone on to another extent.
    pub fn adapt(&mut self, clock: u64, extent_bytes: u64, most_bytes: u64) {
        if std::mem::replace(&mut self.clock, clock) != clock {
            self.bytes = match std::mem::take(&mut self.was_short) {
                true => (self.bytes * 3 / 2 + extent_bytes).min(most_bytes),
                false => self.bytes - self.bytes / HEADROOM_DECAY,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOO_LONG: Duration = Duration::from_millis(25);
    const EXTENT_BYTES: u64 = 1 << 20;

    fn fill_extents(headroom: &mut Headroom, extents: u64, each_after: Duration) {
        for _ in 0..extents {
            for (waiting, now) in [(true, Duration::ZERO), (true, each_after), (false, each_after)]
            {
                headroom.observe(waiting, now, TOO_LONG);
            }
            headroom.adapt(headroom.clock + 1, EXTENT_BYTES, 16 * EXTENT_BYTES);
        }
    }

    #[test]
    fn it_grows_quickly_to_its_bound_while_waits_are_long_and_decays_slowly_after() {
        let mut headroom = Headroom::default();
        fill_extents(&mut headroom, 100, TOO_LONG / 2);
        assert_eq!(headroom.bytes, 0);
        fill_extents(&mut headroom, 6, TOO_LONG);
        assert_eq!(headroom.bytes, 16 * EXTENT_BYTES);
        fill_extents(&mut headroom, 50, Duration::ZERO);
        assert_eq!(headroom.bytes / EXTENT_BYTES, 10);
        fill_extents(&mut headroom, 400, Duration::ZERO);
        assert_eq!(headroom.bytes / EXTENT_BYTES, 0);
    }
}
