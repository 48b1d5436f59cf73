//! Reading the JSON report of `cairn bench`.

use std::collections::BTreeMap;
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
        let length = self.seconds(seconds.clone()).count() as f64;
        self.seconds(seconds).filter_map(|second| second["operations"].as_f64()).sum::<f64>()
            / length
    }

    /// How many requests failed, of those that were due in `seconds` and whose cause `counts`.
    pub fn failures(&self, seconds: Range<usize>, counts: impl Fn(&str) -> bool) -> f64 {
        let counted = self.by_cause(seconds).into_iter().filter(|(cause, _)| counts(cause));
        counted.map(|(_, count)| count).sum::<u64>() as f64
    }

    fn by_cause(&self, seconds: Range<usize>) -> BTreeMap<&str, u64> {
        let mut sums = BTreeMap::new();
        let errors = self.seconds(seconds).filter_map(|it| it["errors"].as_object());
        for (cause, count) in errors.flatten() {
            *sums.entry(cause.as_str()).or_default() += count.as_u64().unwrap_or(0);
        }
        sums
    }

    /// It names the causes of any.
    pub fn no_failures(&self) -> Verdict {
        let all = Verdict::at_most("failed requests", self.failures(0..usize::MAX, |_| true), 0.0);
        let causes = self.by_cause(0..usize::MAX).into_iter().filter(|&(_, count)| count > 0);
        causes.fold(all, |all, (cause, count)| all.noting(&format!("({count} {cause})")))
    }

    pub fn within_limits(&self) -> Verdict {
        self.within_limits_in(0..usize::MAX)
    }

    /// Of the requests that were due in `seconds`. One that failed counts as too slow.
    pub fn within_limits_in(&self, seconds: Range<usize>) -> Verdict {
        let failed = self.failures(seconds.clone(), |_| true);
        let succeeded =
            self.rate_in(seconds.clone()) * self.seconds(seconds.clone()).count() as f64;
        let share = 0.99 * (succeeded + failed) / succeeded;
        let [get, put] = ["get_first_byte", "small_put"]
            .map(|timing| self.quantile_ms(timing, seconds.clone(), share));
        let target = "p99 of gets, puts, ms: under 50, 100";
        Verdict::new(target, format!("{get:.1}, {put:.1}"), get < 50.0 && put < 100.0)
    }

    /// The time within which `share` of the requests that were due in `seconds`, and succeeded, ended.
    pub fn quantile_ms(&self, timing: &str, seconds: Range<usize>, share: f64) -> f64 {
        quantile_ms(&self.latencies(timing, seconds), share)
    }

    pub fn mean_ms(&self, timing: &str) -> f64 {
        let latencies = self.latencies(timing, 0..usize::MAX);
        let total_ms: f64 = latencies.iter().map(|(ms, count)| ms * count).sum();
        total_ms / latencies.iter().map(|(_, count)| count).sum::<f64>()
    }

    /// What clients of the other nodes are promised of a run with a fault in it.
    pub fn through_a_fault(&self) -> Vec<Verdict> {
        let worst = |timing, what: &str, most| {
            let figure = |name| self.figure(&format!("/latency_ms/{timing}/{name}"));
            let what = format!("worst second's {what} p99, ms");
            Verdict::at_most(&what, figure("worst_second_p99"), most)
                .noting(&format!("at {} s", figure("worst_second")))
        };
        let (gets, puts) =
            (worst("get_first_byte", "get", 100.0), worst("small_put", "put", 500.0));
        vec![self.no_failures(), gets, puts, self.within_limits()]
    }

    /// Pairs of milliseconds and how many requests took so long, the quickest first.
    fn latencies(&self, timing: &str, seconds: Range<usize>) -> Vec<(f64, f64)> {
        let pairs = self.seconds(seconds).filter_map(|it| it["latencies"][timing].as_array());
        let pair = |pair: &Value| Some((pair[0].as_f64()? / 1000.0, pair[1].as_f64()?));
        let mut latencies: Vec<_> = pairs.flatten().filter_map(pair).collect();
        latencies.sort_by(|a, b| a.0.total_cmp(&b.0));
        latencies
    }

    fn seconds(&self, seconds: Range<usize>) -> impl Iterator<Item = &Value> {
        let all = self.0["measurements"]["seconds"].as_array().into_iter().flatten();
        all.take(seconds.end).skip(seconds.start)
    }
}

/// The time within which `share` of the requests ended. There is none for more than all of them.
fn quantile_ms(latencies: &[(f64, f64)], share: f64) -> f64 {
    let mut wanted = share * latencies.iter().map(|(_, count)| count).sum::<f64>();
    let last = latencies.iter().find(|(_, count)| {
        wanted -= count;
        wanted <= 0.0
    });
    last.map_or(f64::INFINITY, |(ms, _)| *ms)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// A second in which a hundred gets and a hundred puts succeeded, `slow` of each in 200 ms.
    fn second(slow: u32, failed: u32) -> Value {
        let latencies = json!([[1000, 100 - slow], [200_000, slow]]);
        json!({
            "operations": 200,
            "latencies": {"get_first_byte": latencies, "small_put": latencies},
            "errors": {"put: 503 SlowDown": failed},
        })
    }

    #[test]
    fn the_limits_are_judged_over_the_given_seconds_and_failures_count_as_slow() {
        let seconds = [second(0, 0), second(0, 0), second(2, 0), second(0, 4)];
        let report = Report(json!({"measurements": {"seconds": seconds}}));
        assert!(report.within_limits_in(0..3).is_met());
        assert!(!report.within_limits_in(2..3).is_met());
        assert!(!report.within_limits_in(3..4).is_met());
        assert!(!report.within_limits_in(4..5).is_met());
        assert!(report.no_failures().to_string().contains("| 4 (4 put: 503 SlowDown) |"));
    }
}
