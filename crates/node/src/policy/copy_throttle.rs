//! Slowing background copies while a node's clients queue, or a hard disk runs short of free extents.
//!
//! A disk already serves clients first, and [`CpuThrottle`](super::CpuThrottle) keeps processors
//! for them. This covers whatever else copies can use up, such as a network link.
//!
//! Copies to a joining disk free nothing, so garbage collection must make room for all of them on top
//! of what clients put. They slow down as it falls behind, before any client has to wait for it.

use std::time::Duration;

use super::RateLimiter;
use super::tuning::{
    BACKLOG_COPY_BYTES_PER_SECOND, COPY_OVERHEAD_BYTES, FLASH_SLACK_WEIGHT, INTAKE_BACKLOG_PERCENT,
    INTAKE_SECONDS, INTAKE_TURN_BYTES, LEAST_INTAKE_BYTES_PER_SECOND, LONG_COPY_BYTES_PER_SECOND,
};
use crate::{Instant, Runtime};

/// Whether bytes go to a disk or come from it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// To the disk.
    In,
    /// From the disk.
    Out,
}

/// One disk's limits on copies.
#[derive(Default)]
pub struct CopyThrottle {
    /// For each [`Direction`], while its node has a backlog.
    in_backlog: [RateLimiter; 2],
    without_slack: RateLimiter,
}

impl CopyThrottle {
    /// How long a copy of `bytes` has to wait for those before it.
    pub fn delay(&self, direction: Direction, bytes: u64, now: Instant) -> Option<Duration> {
        let seconds = (bytes + COPY_OVERHEAD_BYTES) as f64 / BACKLOG_COPY_BYTES_PER_SECOND as f64;
        let cost = Duration::from_secs_f64(seconds);
        self.in_backlog[direction as usize].delay(cost, cost, now)
    }

    /// How long a long copy rests after so many `bytes`, if the disk has no slack. It has waited its
    /// turns before it began, and could now take all free extents at once.
    pub fn rest_without_slack(&self, bytes: u64, now: Instant) -> Option<Duration> {
        let cost = Duration::from_secs_f64(bytes as f64 / LONG_COPY_BYTES_PER_SECOND as f64);
        self.without_slack.delay(cost, Duration::ZERO, now)
    }
}

/// One hard disk's limit on copies into the partitions that it is joining, or through its log on flash.
#[derive(Default)]
pub struct Intake(tokio::sync::Mutex<RateLimiter>);

impl Intake {
    /// The slack for copies that pass through a log in so many bytes of flash.
    pub fn slack_of_flash(area_bytes: u64, backlog_percent: u8) -> u64 {
        let percent = INTAKE_BACKLOG_PERCENT.saturating_sub(backlog_percent);
        area_bytes * u64::from(percent) / 100 * FLASH_SLACK_WEIGHT
    }

    /// Waits until `bytes` may come. Each turn is charged by what `slack_bytes` gives when it begins.
    pub async fn wait(&self, runtime: &dyn Runtime, bytes: u64, slack_bytes: impl Fn() -> u64) {
        for paid_bytes in (0..bytes).step_by(INTAKE_TURN_BYTES as usize) {
            let limiter = self.0.lock().await;
            let rate = (slack_bytes() / INTAKE_SECONDS).max(LEAST_INTAKE_BYTES_PER_SECOND);
            let seconds = INTAKE_TURN_BYTES.min(bytes - paid_bytes) as f64 / rate as f64;
            let cost = Duration::from_secs_f64(seconds);
            if let Some(delay) = limiter.delay(cost, Duration::ZERO, runtime.now()) {
                runtime.sleep(delay).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copying_is_slowed_in_each_direction_and_does_not_starve() {
        let (throttle, mut now) = (CopyThrottle::default(), Instant::default());
        let mut copied_mib = 0;
        while now.0 < Duration::from_secs(10) {
            let delays = [Direction::In, Direction::Out].map(|it| throttle.delay(it, 1 << 20, now));
            now = now + delays[0].max(delays[1]).unwrap_or(Duration::from_micros(500));
            copied_mib += 1;
        }
        assert!((130..=150).contains(&copied_mib), "{copied_mib}");
    }

    #[test]
    fn long_copies_to_a_disk_with_no_slack_share_one_rate() {
        let throttle = CopyThrottle::default();
        let rests = [0; 3].map(|_| throttle.rest_without_slack(1 << 20, Instant::default()));
        assert_eq!(rests, [1, 2, 3].map(|seconds| Some(Duration::from_secs(seconds))));
    }
}
