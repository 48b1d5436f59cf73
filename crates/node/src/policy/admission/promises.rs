//! The large puts that have been admitted, and whose bodies are still being taken in.
//!
//! They are in no queue yet, but each will want a place among the commits. A node that left them out
//! would admit far more than fit, and spend its processors on bodies that it then refuses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Config, Instant};

/// The puts' weights, summed by the second in which they began.
type Weights = Arc<Mutex<BTreeMap<u64, u64>>>;

pub struct Promises {
    weights: Weights,
    /// An older put no longer counts, so that slow clients cannot keep others out.
    longest: Duration,
}

/// Counts toward the [`Promises`] until it is dropped.
pub struct Promise {
    weights: Weights,
    second: u64,
    weight: u64,
}

impl Promises {
    pub fn new(config: &Config) -> Self {
        Self { weights: Weights::default(), longest: config.quorum_timeout }
    }

    pub fn promise(&self, weight: u64, now: Instant) -> Promise {
        let second = now.0.as_secs();
        *self.weights.lock().entry(second).or_default() += weight;
        Promise { weights: self.weights.clone(), second, weight }
    }

    pub fn promised(&self, now: Instant) -> u64 {
        let oldest = now.0.saturating_sub(self.longest).as_secs();
        self.weights.lock().range(oldest..).map(|(_, weight)| weight).sum()
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let mut weights = self.weights.lock();
        let left = weights.remove(&self.second).unwrap_or_default() - self.weight;
        weights.extend((left > 0).then_some((self.second, left)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_put_counts_until_its_body_is_in_or_its_client_has_proved_slow() {
        let (promises, at) =
            (Promises::new(&Config::default()), |s| Instant(Duration::from_secs(s)));
        let (slow, quick) = (promises.promise(3, at(1)), promises.promise(2, at(1)));
        assert_eq!(promises.promised(at(2)), 5);
        drop(quick);
        assert_eq!([6, 7].map(|second| promises.promised(at(second))), [3, 0]);
        drop(slow);
        assert!(promises.weights.lock().is_empty());
    }
}
