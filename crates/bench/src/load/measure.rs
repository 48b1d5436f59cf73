//! What a run counts, in a form that adds up across threads and machines.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::client::Failure;
use crate::sizes::MIB;

/// The latency limit on puts applies up to this size.
const SMALL_PUT_BYTES: u64 = MIB;
const WRONG_ANSWERS_SHOWN: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Get,
    Put,
    Delete,
    /// Given up before it was decided what it would be.
    Unsent,
}

/// One finished request.
pub struct Sample {
    pub kind: Kind,
    /// When it should have been sent, so that a store that holds up its clients is charged for it.
    pub intended: Instant,
    pub ended: Instant,
    pub result: Result<Success, Failure>,
}

pub struct Success {
    pub size_bytes: u64,
    /// Of a get.
    pub first_byte: Option<Instant>,
}

/// The time that is measured.
#[derive(Clone, Copy)]
pub struct Window {
    pub start: Instant,
    pub end: Instant,
}

impl Window {
    fn second_of(self, time: Instant) -> Option<u64> {
        (self.start..self.end).contains(&time).then(|| (time - self.start).as_secs())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timing {
    GetFirstByte,
    Get,
    SmallPut,
    LargePut,
    Delete,
}

/// A histogram of microseconds, exact to 1%. It is stored as pairs of a value and its count.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(pub Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are a valid precision"))
    }
}

impl Latencies {
    fn record(&mut self, micros: u64, count: u64) {
        self.0.record_n(micros, count).expect("the histogram grows as needed");
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        counts.into_iter().for_each(|(micros, count)| latencies.record(micros, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(Latencies(histogram): Latencies) -> Self {
        histogram.iter_recorded().map(|at| (at.value_iterated_to(), at.count_at_value())).collect()
    }
}

/// One second of a run, or several added up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Period {
    /// Requests that succeeded during it, and their bytes.
    pub operations: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    /// Of the requests that were to start during it, however late they ended.
    pub latencies: BTreeMap<Timing, Latencies>,
    pub errors: BTreeMap<String, u64>,
}

impl Period {
    pub fn add(&mut self, other: &Self) {
        self.operations += other.operations;
        self.bytes_read += other.bytes_read;
        self.bytes_written += other.bytes_written;
        for (timing, Latencies(histogram)) in &other.latencies {
            self.latencies.entry(*timing).or_default().0 += histogram;
        }
        for (error, count) in &other.errors {
            *self.errors.entry(error.clone()).or_default() += count;
        }
    }

    fn time(&mut self, timing: Timing, latency: Duration) {
        self.latencies.entry(timing).or_default().record(latency.as_micros() as u64, 1);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub seconds: Vec<Period>,
    /// These count outside the window too.
    pub wrong_answers: u64,
    pub first_wrong_answers: Vec<String>,
}

impl Measurements {
    pub fn new(seconds: u64) -> Self {
        Self { seconds: vec![Period::default(); seconds as usize], ..Self::default() }
    }

    pub fn record(&mut self, window: Window, sample: Sample) {
        let Sample { kind, intended, ended, result } = sample;
        if let (Ok(success), Some(second)) = (&result, window.second_of(ended)) {
            let period = &mut self.seconds[second as usize];
            period.operations += 1;
            match kind {
                Kind::Get => period.bytes_read += success.size_bytes,
                Kind::Put => period.bytes_written += success.size_bytes,
                Kind::Delete | Kind::Unsent => {}
            }
        }
        let Some(second) = window.second_of(intended) else { return };
        let period = &mut self.seconds[second as usize];
        match result {
            Ok(Success { size_bytes, first_byte }) => {
                let timing = match kind {
                    Kind::Get => Timing::Get,
                    Kind::Put if size_bytes <= SMALL_PUT_BYTES => Timing::SmallPut,
                    Kind::Put => Timing::LargePut,
                    Kind::Delete => Timing::Delete,
                    Kind::Unsent => return,
                };
                period.time(timing, ended - intended);
                if let Some(first_byte) = first_byte {
                    period.time(Timing::GetFirstByte, first_byte - intended);
                }
            }
            Err(failure) => {
                let kind = format!("{kind:?}").to_lowercase();
                *period.errors.entry(format!("{kind}: {failure}")).or_default() += 1;
            }
        }
    }

    pub fn record_wrong_answer(&mut self, what: String) {
        self.wrong_answers += 1;
        self.first_wrong_answers.push(what);
        self.first_wrong_answers.truncate(WRONG_ANSWERS_SHOWN);
    }

    /// Adds a run that went on at the same time, for as long.
    pub fn add(&mut self, other: Self) {
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(sum, second)| sum.add(second));
        self.wrong_answers += other.wrong_answers;
        self.first_wrong_answers.extend(other.first_wrong_answers);
        self.first_wrong_answers.truncate(WRONG_ANSWERS_SHOWN);
    }
}
