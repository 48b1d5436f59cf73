//! The result of a run, as text and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::measure::{Latencies, Measurements, Period, Timing};

/// The latency limits, on the 99th percentile.
const LIMITS_MS: [(Timing, f64); 2] = [(Timing::GetFirstByte, 50.0), (Timing::SmallPut, 100.0)];

/// All that is known of a run. The [`Summary`] follows from it.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub setting: Setting,
    /// `None` if the servers' processes are not on this machine.
    pub server_core_seconds: Option<f64>,
    pub load_core_seconds: f64,
    pub measurements: Measurements,
}

#[derive(Serialize, Deserialize)]
pub struct Setting {
    pub workload: String,
    pub objects: u64,
    pub pace: Pace,
    pub signed_payloads: bool,
    pub disks: Option<usize>,
    /// One for each run that was merged.
    pub seeds: Vec<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pace {
    ClosedLoop { clients: usize },
    OpenLoop { requests_per_second: f64 },
}

#[derive(Serialize)]
pub struct Summary {
    operations_per_second: f64,
    operations_per_second_per_disk: Option<f64>,
    operations_per_server_core_second: Option<f64>,
    megabytes_read_per_second: f64,
    megabytes_written_per_second: f64,
    latency_ms: BTreeMap<Timing, Percentiles>,
    fewest_operations_in_a_second: u64,
    errors: BTreeMap<String, u64>,
    wrong_answers: u64,
    /// A failed request counts as a slow one.
    within_latency_limits: bool,
}

#[derive(Serialize)]
struct Percentiles {
    count: u64,
    p50: f64,
    p99: f64,
    p99_9: f64,
    max: f64,
    /// The second whose own 99th percentile was highest, and that percentile.
    worst_second: usize,
    worst_second_p99: f64,
}

fn quantile_ms(Latencies(histogram): &Latencies, quantile: f64) -> f64 {
    histogram.value_at_quantile(quantile) as f64 / 1000.0
}

impl Report {
    pub fn load(path: &Path) -> Result<Self> {
        let context = || format!("cannot read the report {}", path.display());
        serde_json::from_slice(&std::fs::read(path).with_context(context)?).with_context(context)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        #[derive(Serialize)]
        struct Saved<'a> {
            summary: Summary,
            #[serde(flatten)]
            report: &'a Report,
        }
        let json = serde_json::to_vec(&Saved { summary: self.summary(), report: self })?;
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Adds a run that loaded the same store at the same time, from another machine.
    pub fn merge(mut self, other: Self) -> Result<Self> {
        let alike =
            |report: &Self| (report.setting.workload.clone(), report.measurements.seconds.len());
        ensure!(alike(&self) == alike(&other), "these runs differ in workload or duration");
        match (&mut self.setting.pace, other.setting.pace) {
            (Pace::ClosedLoop { clients }, Pace::ClosedLoop { clients: more }) => *clients += more,
            (
                Pace::OpenLoop { requests_per_second },
                Pace::OpenLoop { requests_per_second: more },
            ) => {
                *requests_per_second += more;
            }
            _ => anyhow::bail!("a run with --rate cannot be merged with one without"),
        }
        self.setting.objects += other.setting.objects;
        self.setting.seeds.extend(other.setting.seeds);
        // Any run that saw the servers' processes saw them serve all the runs.
        self.server_core_seconds = self.server_core_seconds.or(other.server_core_seconds);
        self.load_core_seconds += other.load_core_seconds;
        self.measurements.add(other.measurements);
        Ok(self)
    }

    fn summary(&self) -> Summary {
        let seconds = &self.measurements.seconds;
        let mut total = Period::default();
        seconds.iter().for_each(|second| total.add(second));
        let per_second = |count| count as f64 / seconds.len() as f64;
        let rate = per_second(total.operations);
        let failed: u64 = total.errors.values().sum();
        let within_latency_limits = LIMITS_MS.iter().all(|(timing, limit_ms)| {
            let all = total.latencies.iter().filter(|(timing, _)| **timing != Timing::GetFirstByte);
            let succeeded: u64 = all.map(|(_, latencies)| latencies.0.len()).sum();
            let quantile = 0.99 * (succeeded + failed) as f64 / succeeded as f64;
            let latencies = total.latencies.get(timing);
            quantile <= 1.0 && latencies.is_none_or(|l| quantile_ms(l, quantile) < *limit_ms)
        });
        let percentiles = |(&timing, all)| (timing, self.percentiles(timing, all));
        Summary {
            operations_per_second: rate,
            operations_per_second_per_disk: self.setting.disks.map(|disks| rate / disks as f64),
            operations_per_server_core_second: (self.server_core_seconds)
                .map(|core_seconds| total.operations as f64 / core_seconds),
            megabytes_read_per_second: per_second(total.bytes_read) / 1e6,
            megabytes_written_per_second: per_second(total.bytes_written) / 1e6,
            latency_ms: total.latencies.iter().map(percentiles).collect(),
            fewest_operations_in_a_second: seconds.iter().map(|s| s.operations).min().unwrap_or(0),
            errors: total.errors,
            wrong_answers: self.measurements.wrong_answers,
            within_latency_limits,
        }
    }

    fn percentiles(&self, timing: Timing, all: &Latencies) -> Percentiles {
        let p99 =
            |second: &Period| second.latencies.get(&timing).map_or(0.0, |l| quantile_ms(l, 0.99));
        let by_second = self.measurements.seconds.iter().map(p99).enumerate();
        let worst = by_second.max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        Percentiles {
            count: all.0.len(),
            p50: quantile_ms(all, 0.5),
            p99: quantile_ms(all, 0.99),
            p99_9: quantile_ms(all, 0.999),
            max: quantile_ms(all, 1.0),
            worst_second: worst.0,
            worst_second_p99: worst.1,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setting { workload, objects, pace, signed_payloads, seeds, .. } = &self.setting;
        let (summary, seconds) = (self.summary(), self.measurements.seconds.len());
        let pace = match pace {
            Pace::ClosedLoop { clients } => format!("{clients} clients in a closed loop"),
            Pace::OpenLoop { requests_per_second } => {
                format!("{requests_per_second} requests/s offered")
            }
        };
        let signed = if *signed_payloads { ", signed payloads" } else { "" };
        let seeds = seeds.join(" ");
        writeln!(f, "{workload}: {objects} objects, {pace}{signed}, {seconds} s, seed {seeds}\n")?;

        let Summary { operations_per_second: rate, fewest_operations_in_a_second: fewest, .. } =
            summary;
        writeln!(f, "{rate:>10.0} operations/s ({fewest} in the worst second)")?;
        if let Some(rate) = summary.operations_per_second_per_disk {
            writeln!(f, "{rate:>10.1} operations/s per disk")?;
        }
        if let Some(rate) = summary.operations_per_server_core_second {
            writeln!(f, "{rate:>10.0} operations per server core-second")?;
        }
        writeln!(f, "{:>10.1} MB/s read", summary.megabytes_read_per_second)?;
        writeln!(f, "{:>10.1} MB/s written", summary.megabytes_written_per_second)?;
        writeln!(
            f,
            "{:>10.1} cores used to make the load\n",
            self.load_core_seconds / seconds as f64
        )?;

        writeln!(
            f,
            "latency, ms          count      p50      p99    p99.9      max   worst second's p99"
        )?;
        for (timing, percentiles) in &summary.latency_ms {
            let name = match timing {
                Timing::GetFirstByte => "get, first byte",
                Timing::Get => "get, last byte",
                Timing::SmallPut => "put up to 1 MiB",
                Timing::LargePut => "larger put",
                Timing::Delete => "delete",
            };
            let Percentiles { count, p50, p99, p99_9, max, worst_second, worst_second_p99 } =
                percentiles;
            write!(f, "{name:<16}{count:>10} {p50:>8.2} {p99:>8.2} {p99_9:>8.2} {max:>8.2} ")?;
            writeln!(f, "{worst_second_p99:>10.2} at {worst_second} s")?;
        }
        let verdict = if summary.within_latency_limits { "Within" } else { "OUTSIDE" };
        let [(_, get_ms), (_, put_ms)] = LIMITS_MS;
        writeln!(
            f,
            "\n{verdict} the latency limits (p99: first byte {get_ms} ms, small put {put_ms} ms)."
        )?;

        writeln!(f, "{} requests failed.", summary.errors.values().sum::<u64>())?;
        for (error, count) in &summary.errors {
            writeln!(f, "{count:>10} {error}")?;
        }
        writeln!(f, "{} wrong answers.", summary.wrong_answers)?;
        self.measurements.first_wrong_answers.iter().try_for_each(|what| writeln!(f, "  {what}"))
    }
}
