//! How a drive has lately answered, so that an operator can tell a sick one from its peers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Completion, Sink};

/// The median is of so many requests at most and at least, of the last few minutes.
const MOST_SAMPLES: usize = 64;
const LEAST_SAMPLES: usize = 24;
const SAMPLE_LIFE: Duration = Duration::from_secs(300);

/// What a drive has done since it was opened. Its flash area is left out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Pulse {
    /// Whether it says that it is a hard disk, or is timed as one.
    pub is_rotational: bool,
    /// The median time of its last small reads and writes, if it has had enough.
    pub latency_ms: Option<f64>,
    /// Reads, writes and flushes.
    pub requests: u64,
    /// Those that failed.
    pub errors: u64,
    /// How long ago the last did.
    pub last_error_s: Option<u64>,
}

#[derive(Default)]
pub(super) struct Meter(Mutex<Readings>);

#[derive(Default)]
struct Readings {
    /// When each began, and how long it took.
    samples: VecDeque<(Instant, Duration)>,
    requests: u64,
    errors: u64,
    failed_at: Option<Instant>,
}

impl Meter {
    /// A sink for one request, which counts it and passes it on.
    pub fn around(self: &Arc<Self>, sink: &Sink, is_timed: bool) -> Sink {
        let (meter, sink, began) = (self.clone(), sink.clone(), is_timed.then(Instant::now));
        Arc::new(move |completion: Completion| {
            meter.0.lock().note(began, completion.result.is_err());
            sink(completion)
        })
    }

    pub fn pulse(&self, is_rotational: bool) -> Pulse {
        let Readings { ref samples, requests, errors, failed_at } = *self.0.lock();
        let recent = samples.iter().filter(|(began, _)| began.elapsed() < SAMPLE_LIFE);
        let mut times = Vec::from_iter(recent.map(|&(_, took)| took));
        times.sort();
        let median = (times.len() >= LEAST_SAMPLES).then(|| times[times.len() / 2]);
        let latency_ms = median.map(|it| it.as_micros() as f64 / 1000.0);
        let last_error_s = failed_at.map(|it| it.elapsed().as_secs());
        Pulse { is_rotational, latency_ms, requests, errors, last_error_s }
    }
}

impl Readings {
    fn note(&mut self, began: Option<Instant>, has_failed: bool) {
        self.requests += 1;
        if has_failed {
            (self.errors, self.failed_at) = (self.errors + 1, Some(Instant::now()));
        } else if let Some(began) = began {
            self.samples.truncate(MOST_SAMPLES - 1);
            self.samples.push_front((began, began.elapsed()));
        }
    }
}
