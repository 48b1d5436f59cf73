//! Brings disks to a fill that they themselves report, and ages them there.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::Verdict;
use super::mechanical::{Setting, series};
use super::rig::Cluster;

const FIRST_OBJECTS: f64 = 1000.0;
const ROUND_SECONDS: u32 = 5;
/// Free room is steady when the last rounds left it within so many percent of the disks.
const STEADY_PERCENT: f64 = 1.0;
const STEADY_ROUNDS: usize = 3;
const MOST_ROUNDS: usize = 8;
/// Disks with no timing keep up with so many times the rate that is to be measured.
const HASTE: usize = 3;
/// A fill that is so near, in percent of the disks, is left alone.
const NEAR_PERCENT: f64 = 0.2;

/// The objects of a cluster, which each load takes over from the one before.
pub struct Stock<'a> {
    setting: &'a Setting,
    objects: f64,
}

impl<'a> Stock<'a> {
    /// Fills in steps, as what an object takes of a disk is only known afterwards.
    pub fn fill(setting: &'a Setting, cluster: &Cluster) -> Result<Self> {
        let mut stock = Self { setting, objects: FIRST_OBJECTS };
        for share in [0.4, 0.9, 1.0, 1.0] {
            let options = stock.options(cluster);
            cluster
                .measure(&format!("{options} --clients 96 --rate 1 --warmup 0s --duration 1s"))?;
            stock.aim(share, &stock.once_whole(cluster)?);
        }
        Ok(stock)
    }

    /// For `cairn bench`.
    pub fn options(&self, cluster: &Cluster) -> String {
        let (workload, list) = (self.setting.workload(), cluster.folder().join("objects.json"));
        format!(
            "{workload} --objects {:.0} --steady-bytes --resume {}",
            self.objects,
            list.display()
        )
    }

    /// Runs the workload at full speed for `least` turnovers of the spare room. That leaves any disk
    /// without free extents, so it goes on at a few times `rate` until free room is steady.
    pub fn age(&self, cluster: &Cluster, least: f64, rate: usize) -> Result<Vec<Verdict>> {
        let (began, mut turnovers) = (Instant::now(), 0.0);
        while turnovers < least {
            self.round(cluster, "--clients 32", &mut turnovers)?;
        }
        let (pace, mut free) = (format!("--rate {}", HASTE * rate), Vec::new());
        while free.len() < MOST_ROUNDS && !is_steady(&free) {
            free.push(self.round(cluster, &pace, &mut turnovers)?);
        }
        let seconds = began.elapsed().as_secs();
        Ok(vec![
            Verdict::figure("aged, in turnovers", format!("{turnovers:.1} in {seconds} s")),
            Verdict::new("% free by then: steady", series(&free), is_steady(&free)),
        ])
    }

    /// Adds to `turnovers`, and returns the percentage that is then free.
    fn round(&self, cluster: &Cluster, pace: &str, turnovers: &mut f64) -> Result<f64> {
        let options = self.options(cluster);
        let load = format!("{options} {pace} --warmup 0s --duration {ROUND_SECONDS}s");
        let speed = cluster.measure(&load)?.figure("/megabytes_written_per_second");
        ensure!(speed > 0.0, "the disks took no put, after {turnovers:.1} turnovers");
        *turnovers += self.setting.turnovers(speed * f64::from(ROUND_SECONDS));
        Ok(self.setting.percent_free(&self.once_whole(cluster)?))
    }

    /// Has the next load keep as many objects as make a `share` of the fill.
    fn aim(&mut self, share: f64, metrics: &str) {
        let (wanted, live) =
            (share * f64::from(self.setting.full), self.setting.percent_live(metrics));
        if (wanted - live).abs() > NEAR_PERCENT {
            self.objects *= wanted / live;
        }
    }

    /// Waits for any disk that fell behind, and gives the metrics.
    fn once_whole(&self, cluster: &Cluster) -> Result<String> {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !cluster.is_whole(0)? {
            ensure!(Instant::now() < deadline, "not whole; a small disk may have filled up");
            sleep(Duration::from_millis(200));
        }
        cluster.scraper(self.setting.nodes)?()
    }
}

fn is_steady(free: &[f64]) -> bool {
    let near = |last: &[f64; STEADY_ROUNDS]| {
        last.iter().all(|a| last.iter().all(|b| a - b < STEADY_PERCENT))
    };
    free.last_chunk().is_some_and(near)
}
