//! An exponentially weighted moving average (EWMA) of latency and of its deviation.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use super::tuning::LATENCY_SAMPLES;

/// Smooths latency as TCP does round trips (RFC 6298), over more samples.
#[derive(Debug, Default)]
pub struct LatencyEstimator {
    mean_us: AtomicU32,
    deviation_us: AtomicU32,
}

impl LatencyEstimator {
    /// Blends `latency` into the mean and the deviation.
    pub fn sample(&self, latency: Duration) {
        let sample = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX);
        let (mean, deviation) = (self.mean_us.load(Relaxed), self.deviation_us.load(Relaxed));
        let blend = |old, new| old - old / LATENCY_SAMPLES + new / LATENCY_SAMPLES;
        self.mean_us.store(blend(mean, sample), Relaxed);
        self.deviation_us.store(blend(deviation, mean.abs_diff(sample)), Relaxed);
    }

    /// The time within which nearly all answers come.
    pub fn tail(&self) -> Duration {
        let (mean, deviation) = (self.mean_us.load(Relaxed), self.deviation_us.load(Relaxed));
        Duration::from_micros(u64::from(mean) + 4 * u64::from(deviation))
    }
}
