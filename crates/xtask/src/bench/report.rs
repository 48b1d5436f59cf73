//! Reading the JSON report of `cairn bench`.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use serde_json::Value;

use super::Verdict;

pub struct Report(Value);

impl Report {
    pub fn load(path: &Path) -> Result<Self> {
        Ok(Self(serde_json::from_slice(&std::fs::read(path)?)?))
    }

    /// A figure of the summary. One that is missing meets no target.
    pub fn figure(&self, pointer: &str) -> f64 {
        self.0["summary"].pointer(pointer).and_then(Value::as_f64).unwrap_or(f64::NAN)
    }

    /// Successful operations a second.
    pub fn rate(&self) -> f64 {
        self.figure("/operations_per_second")
    }

    /// The same, over some of the run's seconds.
    pub fn rate_in(&self, seconds: Range<usize>) -> f64 {
        let length = seconds.len() as f64;
        self.seconds(seconds).filter_map(|second| second["operations"].as_f64()).sum::<f64>()
            / length
    }

    /// How many requests failed, of those that were due in `seconds` and whose cause `counts`.
    pub fn failures(&self, seconds: Range<usize>, counts: impl Fn(&str) -> bool) -> f64 {
        let by_cause = self.seconds(seconds).filter_map(|it| it["errors"].as_object()).flatten();
        let counted = by_cause.filter(|(cause, _)| counts(cause));
        counted.filter_map(|(_, count)| count.as_u64()).sum::<u64>() as f64
    }

    pub fn no_failures(&self) -> Verdict {
        Verdict::at_most("failed requests", self.failures(0..usize::MAX, |_| true), 0.0)
    }

    pub fn within_limits(&self) -> Verdict {
        let p99 = |timing| self.figure(&format!("/latency_ms/{timing}/p99"));
        Verdict {
            target: "p99 of gets, puts, ms: under 50, 100".into(),
            measured: format!("{:.1}, {:.1}", p99("get_first_byte"), p99("small_put")),
            met: self.0["summary"]["within_latency_limits"] == true,
        }
    }

    /// What clients of the other nodes are promised of a run with a fault in it.
    pub fn through_a_fault(&self) -> Vec<Verdict> {
        let worst = |timing, what: &str, most| {
            let figure = |name| self.figure(&format!("/latency_ms/{timing}/{name}"));
            let what = format!("worst second's {what} p99, ms");
            let mut verdict = Verdict::at_most(&what, figure("worst_second_p99"), most);
            verdict.measured += &format!(" at {} s", figure("worst_second"));
            verdict
        };
        let (gets, puts) =
            (worst("get_first_byte", "get", 100.0), worst("small_put", "put", 500.0));
        vec![self.no_failures(), gets, puts, self.within_limits()]
    }

    fn seconds(&self, seconds: Range<usize>) -> impl Iterator<Item = &Value> {
        let all = self.0["measurements"]["seconds"].as_array().into_iter().flatten();
        all.take(seconds.end).skip(seconds.start)
    }
}
