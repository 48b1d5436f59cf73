//! What is measured on disks that have been filled and aged: steady rates, a surge, and a rebuild.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;

use super::{Setting, series};
use crate::bench::Verdict;
use crate::bench::ageing::Stock;
use crate::bench::hard_disks::sum;
use crate::bench::rig::{Cluster, Load};
use crate::bench::ssd::COPIES;

/// How many times in a run the free room is noted.
const SAMPLES: u32 = 5;
/// How soon after a surge all must be as before.
const RECOVERY_SECONDS: f64 = 5.0;

pub struct Trial<'a> {
    pub setting: &'a Setting,
    pub cluster: &'a Cluster<'a>,
    pub stock: &'a Stock<'a>,
    /// Says where the disks' time goes for a period, given how many nodes can be asked.
    pub watch: &'a dyn Fn(Duration, usize) -> Result<Vec<Verdict>>,
}

impl Trial<'_> {
    pub fn run(&self) -> Result<Vec<Verdict>> {
        let Setting { ref rate, surge, kill, nodes, .. } = *self.setting;
        let mut verdicts = Vec::new();
        for &rate in rate {
            verdicts.extend(self.measure(rate, "", || Ok(()))?);
        }
        if let Some(surge) = surge {
            verdicts.extend(self.surge(surge, rate[0])?);
        }
        if kill {
            let kill = || self.cluster.signal(nodes - 1, Signal::KILL);
            verdicts.extend(self.measure(rate[0], " as a node dies", kill)?);
            let give_up = || self.cluster.admin(&format!("give-up n{nodes}")).map(drop);
            verdicts.extend(self.measure(rate[0], " in a rebuild", give_up)?);
        }
        Ok(verdicts)
    }

    /// How many nodes have clients.
    fn doors(&self) -> usize {
        self.setting.nodes - usize::from(self.setting.kill)
    }

    fn offer(&self, rate: usize, settle_seconds: u64) -> Result<Load> {
        let doors = Vec::from_iter((1..=self.doors()).map(|node| format!("n{node}"))).join(",");
        self.cluster.load(&format!(
            "{} --nodes {doors} --rate {} --warmup {settle_seconds}s --duration {}s",
            self.stock.options(self.cluster),
            rate * self.setting.all_disks(),
            self.setting.seconds
        ))
    }

    /// `strike` is called as the measurement begins, and `fault` says what it does.
    fn measure(
        &self,
        rate: usize,
        fault: &str,
        strike: impl FnOnce() -> Result<()>,
    ) -> Result<Vec<Verdict>> {
        let setting = self.setting;
        let load = self.offer(rate, setting.settle_seconds)?;
        strike()?;
        let period = Duration::from_secs(setting.seconds);
        let scraper = self.cluster.scraper(self.doors())?;
        let sample = |nth| {
            sleep((period * nth / SAMPLES).saturating_sub(load.began.elapsed()));
            scraper()
        };
        let (samples, time) = std::thread::scope(|scope| {
            let samples = scope.spawn(|| (0..=SAMPLES).map(sample).collect::<Result<Vec<_>>>());
            let time = (self.watch)(period, self.doors());
            (samples.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), time)
        });
        let (samples, report) = (samples?, load.finish()?);

        let scraped_share = self.doors() as f64 / setting.nodes as f64;
        let percents = |percent: fn(&Setting, &str) -> f64| {
            series(&Vec::from_iter(samples.iter().map(|it| percent(setting, it) / scraped_share)))
        };
        let gained_mb =
            |name| (sum(&samples[SAMPLES as usize], name, "") - sum(&samples[0], name, "")) / 1e6;
        let put_mb = report.figure("/megabytes_written_per_second") * period.as_secs_f64();
        let moved = gained_mb("disk_moved_bytes") / (COPIES * put_mb);
        let large_put_ms = report.figure("/latency_ms/large_put/p99");
        let mut verdicts = vec![
            report.no_failures(),
            report.within_limits(),
            Verdict::at_most("p99 of larger puts, ms", large_put_ms, 1000.0),
            Verdict::figure("bytes moved for each byte put", format!("{moved:.2}")),
            Verdict::figure("MB copied between disks", format!("{:.0}", gained_mb("copied_bytes"))),
            Verdict::figure(
                "turnovers of the spare room",
                format!("{:.2}", setting.turnovers(put_mb)),
            ),
            Verdict::figure("% live over them", percents(Setting::percent_live)),
            Verdict::figure("% free over them", percents(Setting::percent_free)),
        ];
        verdicts.extend(time?);
        Ok(verdicts.into_iter().map(|it| it.of(&format!("at {rate}{fault}"))).collect())
    }

    fn surge(&self, rate: usize, usual_rate: usize) -> Result<Vec<Verdict>> {
        let Setting { seconds, .. } = *self.setting;
        let surge = self.offer(rate, 0)?;
        let ended = surge.began + Duration::from_secs(seconds);
        let (surge, after) = (surge.finish()?, self.offer(usual_rate, 0)?);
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
