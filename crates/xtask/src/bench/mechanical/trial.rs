//! What is measured on disks that have been filled and aged: steady rates, a surge, and a rebuild.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;

use super::features::Targets;
use super::{Setting, series};
use crate::bench::Verdict;
use crate::bench::ageing::Stock;
use crate::bench::hard_disks::{sum, values};
use crate::bench::report::Report;
use crate::bench::rig::{Cluster, Load};
use crate::bench::ssd::COPIES;

/// How many times in a run the free room is noted.
const SAMPLES: usize = 6;
/// The limits must hold in each stretch of a failure that is so long.
const WINDOW_SECONDS: u64 = 30;
/// How soon after a surge all must be as before.
const RECOVERY_SECONDS: f64 = 5.0;

pub struct Trial<'a> {
    pub setting: &'a Setting,
    pub cluster: &'a Cluster<'a>,
    pub stock: &'a Stock<'a>,
    pub targets: &'a Targets<'a>,
    /// Says where the disks' time goes for a period, given how many nodes can be asked.
    pub watch: &'a dyn Fn(Duration, usize) -> Result<Vec<Verdict>>,
}

impl Trial<'_> {
    pub fn run(&self) -> Result<Vec<Verdict>> {
        let Setting { ref rate, surge, kill, .. } = *self.setting;
        let mut verdicts = Vec::new();
        for &rate in rate.iter().skip(kill.into()) {
            verdicts.extend(self.steady(rate)?);
        }
        if let Some(surge) = surge {
            verdicts.extend(self.surge(surge, rate[0])?);
        }
        if kill {
            verdicts.extend(self.death(rate[0])?);
        }
        Ok(verdicts)
    }

    /// How many nodes have clients.
    fn doors(&self) -> usize {
        self.setting.nodes - usize::from(self.setting.kill)
    }

    fn offer(&self, rate: usize, seconds: u64) -> Result<Load> {
        let doors = Vec::from_iter((1..=self.doors()).map(|node| format!("n{node}"))).join(",");
        self.cluster.load(&format!(
            "{} --nodes {doors} --rate {} --warmup 0s --duration {seconds}s",
            self.stock.options(self.cluster),
            rate * self.setting.all_disks(),
        ))
    }

    fn steady(&self, rate: usize) -> Result<Vec<Verdict>> {
        let Setting { settle_seconds, seconds, .. } = *self.setting;
        let (report, samples, time) = self.record(rate, seconds, || self.time(seconds))?;
        let measured = settle_seconds as usize..usize::MAX;
        let mut verdicts = vec![report.no_failures(), report.within_limits_in(measured)];
        verdicts.extend(self.details(&report, &samples));
        verdicts.extend(time);
        Ok(verdicts.into_iter().map(|it| it.of(&format!("at {rate}"))).collect())
    }

    /// One load, with no pause: a node dies, is given up a window later, and is rebuilt.
    fn death(&self, rate: usize) -> Result<Vec<Verdict>> {
        let Setting { settle_seconds, rebuild_seconds, nodes, .. } = *self.setting;
        let seconds = WINDOW_SECONDS + rebuild_seconds;
        let (report, samples, time) = self.record(rate, seconds, || {
            self.cluster.signal(nodes - 1, Signal::KILL)?;
            let dead = self.time(WINDOW_SECONDS)?.into_iter().map(|it| it.of("dead"));
            self.cluster.admin(&format!("give-up n{nodes}"))?;
            let rebuilding = self.time(WINDOW_SECONDS)?.into_iter().map(|it| it.of("rebuilding"));
            Ok(dead.chain(rebuilding).collect())
        })?;
        let mut verdicts = vec![report.no_failures()];
        for from in (0..seconds).step_by(WINDOW_SECONDS as usize) {
            let first = (settle_seconds + from) as usize;
            let limits = report.within_limits_in(first..first + WINDOW_SECONDS as usize);
            verdicts.push(limits.of(&format!("from {from} s")));
        }
        verdicts.extend(rebuild(&samples[WINDOW_SECONDS as usize..]));
        verdicts.extend(self.details(&report, &samples));
        verdicts.extend(time);
        Ok(verdicts.into_iter().map(|it| it.of(&format!("at {rate} as a node dies"))).collect())
    }

    /// Offers `rate` until the cluster has settled, and then for `seconds`, in which it does
    /// `meanwhile` and takes the metrics once a second.
    fn record(
        &self,
        rate: usize,
        seconds: u64,
        meanwhile: impl FnOnce() -> Result<Vec<Verdict>>,
    ) -> Result<(Report, Vec<String>, Vec<Verdict>)> {
        let settle_seconds = self.setting.settle_seconds;
        let load = self.offer(rate, settle_seconds + seconds)?;
        let began = load.began;
        let reach = |second| {
            sleep(Duration::from_secs(settle_seconds + second).saturating_sub(began.elapsed()));
        };
        let scraper = self.cluster.scraper(self.doors())?;
        let sample = |second| {
            reach(second);
            scraper()
        };
        let (samples, seen) = std::thread::scope(|scope| {
            let samples = scope.spawn(|| (0..=seconds).map(sample).collect::<Result<Vec<_>>>());
            reach(0);
            let seen = meanwhile();
            (samples.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), seen)
        });
        Ok((load.finish()?, samples?, seen?))
    }

    /// Where the time of disks and processors goes in the next `seconds`.
    fn time(&self, seconds: u64) -> Result<Vec<Verdict>> {
        let computed = || (0..self.doors()).map(|it| self.cluster.cpu_time(it)).sum();
        let before: Result<Duration> = computed();
        let mut verdicts = (self.watch)(Duration::from_secs(seconds), self.doors())?;
        let each = (computed()? - before?).as_millis() as u64 / seconds / self.doors() as u64;
        verdicts.push(Verdict::figure("ms of processor in a node's second", each));
        Ok(verdicts)
    }

    /// What `report` and the metrics of each second say of the time after settling.
    fn details(&self, report: &Report, samples: &[String]) -> Vec<Verdict> {
        let (setting, seconds) = (self.setting, samples.len() - 1);
        let scraped_share = self.doors() as f64 / setting.nodes as f64;
        let percents = |percent: fn(&Setting, &str) -> f64| {
            let some = samples.iter().step_by(seconds.div_ceil(SAMPLES));
            series(&Vec::from_iter(some.map(|it| percent(setting, it) / scraped_share)))
        };
        let gained_mb =
            |name| (sum(&samples[seconds], name, "") - sum(&samples[0], name, "")) / 1e6;
        let put_mb = report.figure("/megabytes_written_per_second") * seconds as f64;
        let [moved, logged, cached] =
            ["disk_moved_bytes", "disk_flash_log_written_bytes", "flash_written_bytes"]
                .map(|name| gained_mb(name) / (COPIES * put_mb));
        let measured = setting.settle_seconds as usize..usize::MAX;
        let quantile = |timing, share| report.quantile_ms(timing, measured.clone(), share);
        let medians = ["get_first_byte", "small_put", "large_put"].map(|it| quantile(it, 0.5));
        // It has no end if the sizes have no such puts.
        let large = Some(quantile("large_put", 0.99)).filter(|it| it.is_finite());
        let large = large.map(|it| Verdict::at_most("p99 of larger puts, ms", it, 1000.0));
        let figures = [
            Verdict::figure("medians of gets, puts, larger puts, ms", series(&medians)),
            Verdict::figure("bytes moved for each byte put", format!("{moved:.2}")),
            Verdict::figure(
                "bytes written to flash for each, as log+cache",
                format!("{logged:.2}+{cached:.2}"),
            ),
            Verdict::figure("MB copied between disks", format!("{:.0}", gained_mb("copied_bytes"))),
            Verdict::figure(
                "turnovers of the spare room",
                format!("{:.2}", setting.turnovers(put_mb)),
            ),
            Verdict::figure("% live over them", percents(Setting::percent_live)),
            Verdict::figure("% free over them", percents(Setting::percent_free)),
        ];
        large.into_iter().chain(self.targets.verdicts(samples)).chain(figures).collect()
    }

    fn surge(&self, rate: usize, usual_rate: usize) -> Result<Vec<Verdict>> {
        let Setting { seconds, .. } = *self.setting;
        let surge = self.offer(rate, seconds)?;
        let ended = surge.began + Duration::from_secs(seconds);
        let (surge, after) = (surge.finish()?, self.offer(usual_rate, seconds)?);
        // The surge's last answers, and the start of the next load, count as time to recover.
        let gap = after.began.saturating_duration_since(ended).as_secs_f64();
        let after = after.finish()?;

        let served = surge.rate() / self.setting.all_disks() as f64;
        let not_told = surge.failures(0..usize::MAX, |cause| !cause.ends_with("503 SlowDown"));
        let has_failures = |&second: &usize| after.failures(second..usize::MAX, |_| true) > 0.0;
        let failing = gap + (0..).take_while(has_failures).count() as f64;
        let p99 = |timing| surge.figure(&format!("/latency_ms/{timing}/p99"));
        let p99s = ["get_first_byte", "small_put", "large_put"].map(p99);
        let verdicts = [
            Verdict::at_least("served a second a disk", served, 0.85 * rate as f64 / 2.0),
            Verdict::at_most("failures other than SlowDown", not_told, 0.0),
            Verdict::figure("p99 of served gets, puts, larger puts, ms", series(&p99s)),
            Verdict::figure("larger puts served", surge.figure("/latency_ms/large_put/count")),
            Verdict::at_most("seconds until nothing fails", failing, RECOVERY_SECONDS),
            after.within_limits_in((RECOVERY_SECONDS - gap) as usize..usize::MAX).of("from then"),
        ];
        Ok(verdicts.map(|it| it.of(&format!("in a surge to {rate}"))).into())
    }
}

/// When the rebuild ended, and when its nodes had done their parts, from its metrics of each second.
fn rebuild(samples: &[String]) -> [Verdict; 2] {
    let is_moving = |metrics: &String| sum(metrics, "moving_partitions", "") > 0.0;
    let ended = samples.iter().rposition(is_moving).map_or(0, |last| last + 1);
    let is_over = ended < samples.len();
    let copied = |metrics: &String| Vec::from_iter(values(metrics, "copied_bytes", ""));
    let copied = Vec::from_iter(samples.iter().take(ended + 1).map(copied));
    let (first, last) = (&copied[0], &copied[copied.len() - 1]);
    // A node goes on copying a little, when it has been late for a put.
    let done_at = |node: usize| {
        let nearly_all = first[node] + 0.98 * (last[node] - first[node]);
        copied.iter().take_while(|now| now[node] < nearly_all).count()
    };
    let mut done = Vec::from_iter((0..first.len()).map(done_at));
    done.sort_unstable();
    let [half, most, all] = [50, 90, 100].map(|percent| done[(done.len() * percent - 1) / 100]);
    [
        Verdict::new(
            "the rebuild ends, s",
            format!("{}{ended}", if is_over { "" } else { "over " }),
            is_over,
        ),
        Verdict::figure(
            "half, 90% and all of the nodes had their copies, s",
            format!("{half} {most} {all}"),
        ),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rebuild_ends_with_its_last_move_and_each_node_with_its_last_copy() {
        let second = |(moving, a, b)| {
            format!(
                "cairn_moving_partitions {moving}\ncairn_copied_bytes_total {a}\ncairn_copied_bytes_total {b}"
            )
        };
        let samples =
            [(0, 5, 5), (2, 9, 6), (0, 9, 6), (1, 9, 7), (0, 9, 8), (0, 20, 8)].map(second);
        let [end, nodes] = rebuild(&samples).map(|it| it.to_string());
        assert!(end.ends_with("| 4 | met") && nodes.ends_with("| 1 4 4 | "), "{end} {nodes}");
        assert!(!rebuild(&samples[..4])[0].is_met());
    }
}
