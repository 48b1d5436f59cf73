//! What a request costs a hard disk, fitted to the times that its reads take.
//!
//! The cost is a weighted sum of four *terms*: one for settling and rotation, the root of the
//! distance, the bytes, and the bytes again by how far in they lie, as inner tracks are slower.
//! A Kalman filter keeps the weights. It starts from those of a drive that turns 7,200 times a
//! minute, and never grows so sure of them that it could not follow a drive that slows down.

use std::ops::Range;
use std::time::Duration;

type Terms = [f64; 4];

/// In milliseconds: for any jump, for one over the whole disk, for a megabyte at the rim, and what
/// that takes longer at the hub.
const FIRST_WEIGHTS: Terms = [4.5, 14.0, 3.8, 3.2];
/// The variances, in square milliseconds, of those guesses, of one reading, and of how far the
/// weights drift from one reading to the next.
const FIRST_VARIANCE: f64 = 4.0;
const READING_VARIANCE: f64 = 9.0;
const DRIFT_VARIANCE: f64 = 1e-4;
/// A reading counts as at most so many times the estimate. A retried sector says little of others.
const OUTLIER: f64 = 3.0;

pub struct Timings {
    disk_bytes: f64,
    weights: Terms,
    covariance: [Terms; 4],
}

fn dot(a: &Terms, b: &Terms) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

impl Timings {
    pub fn new(disk_bytes: u64) -> Self {
        let row = |i| std::array::from_fn(|j| if i == j { FIRST_VARIANCE } else { 0.0 });
        let covariance = std::array::from_fn(row);
        Self { disk_bytes: disk_bytes.max(1) as f64, weights: FIRST_WEIGHTS, covariance }
    }

    /// Reaching `span` from `head`, and passing over it.
    pub fn cost(&self, head: u64, span: &Range<u64>) -> Duration {
        self.price(&self.terms(head, span))
    }

    /// The part of that which depends on the distance.
    pub fn seek(&self, head: u64, offset: u64) -> Duration {
        let [_, distance, ..] = self.terms(head, &(offset..offset));
        self.price(&[0.0, distance, 0.0, 0.0])
    }

    /// Passing over so many bytes in the middle of the disk.
    pub fn transfer(&self, bytes: u64) -> Duration {
        let megabytes = bytes as f64 / 1e6;
        self.price(&[0.0, 0.0, megabytes, megabytes / 2.0])
    }

    pub fn learn(&mut self, head: u64, span: &Range<u64>, took: Duration) {
        let terms = self.terms(head, span);
        let expected = dot(&self.weights, &terms);
        let error = (took.as_secs_f64() * 1e3).min(OUTLIER * expected.max(1.0)) - expected;
        let spread = self.covariance.map(|row| dot(&row, &terms));
        let variance = dot(&spread, &terms) + READING_VARIANCE;
        for (i, row) in self.covariance.iter_mut().enumerate() {
            self.weights[i] = (self.weights[i] + spread[i] / variance * error).max(0.0);
            row.iter_mut().zip(spread).for_each(|(it, other)| *it -= spread[i] * other / variance);
            if row[i] < FIRST_VARIANCE {
                row[i] += DRIFT_VARIANCE;
            }
        }
    }

    fn terms(&self, head: u64, span: &Range<u64>) -> Terms {
        let share = |bytes: u64| (bytes as f64 / self.disk_bytes).min(1.0);
        let megabytes = (span.end - span.start) as f64 / 1e6;
        let distance = share(head.abs_diff(span.start)).sqrt();
        [1.0, distance, megabytes, megabytes * share(span.start)]
    }

    fn price(&self, terms: &Terms) -> Duration {
        Duration::from_micros((dot(&self.weights, terms) * 1e3) as u64)
    }
}
