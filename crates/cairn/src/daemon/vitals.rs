//! What a node keeps for the console's plots.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Metrics;

#[derive(Default)]
pub struct ConsoleFeed {
    metrics: OnceLock<Metrics>,
    pub verification: Mutex<Option<(Instant, Verification)>>,
}

/// One node's part of the plots.
#[derive(Default, Serialize, Deserialize)]
pub struct Vitals {
    /// The front door's series that are not zero, by the names that they have in `/metrics`.
    series: BTreeMap<String, f64>,
    /// The last that `cairn verify` told it, and how many seconds ago.
    verification: Option<(u64, Verification)>,
}

/// What a running `cairn verify` has seen, as it tells a node every few seconds.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Verification {
    pub checked: u64,
    pub failed: u64,
    pub violations: u64,
    pub first_violation: Option<String>,
}

impl ConsoleFeed {
    pub fn follow(&self, metrics: Metrics) {
        self.metrics.get_or_init(|| metrics);
    }

    pub fn vitals(&self) -> Vitals {
        let page = self.metrics.get().map(Metrics::render).unwrap_or_default();
        let series = page.lines().filter_map(|line| {
            let (name, value) = line.strip_prefix("cairn_s3_")?.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok().filter(|value| *value != 0.0)?))
        });
        let verification = self.verification.lock().clone();
        Vitals {
            series: series.collect(),
            verification: verification.map(|(at, it)| (at.elapsed().as_secs(), it)),
        }
    }
}
