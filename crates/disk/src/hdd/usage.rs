//! Where a hard disk's time goes.

use std::iter::Sum;
use std::ops::{Add, Sub};
use std::time::Duration;

use crate::Activity;

/// Time that a disk was busy. A flush has none of its own: it waits for writes, which do.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DiskTime {
    /// Moving the head to a track.
    pub seek: Duration,
    /// Waiting there for the first sector to come round.
    pub rotation: Duration,
    /// Reading and writing.
    pub transfer: Duration,
}

impl DiskTime {
    /// All three together.
    pub fn total(&self) -> Duration {
        self.seek + self.rotation + self.transfer
    }

    /// Each of the three, with its name.
    pub fn parts(&self) -> [(&'static str, Duration); 3] {
        [("seek", self.seek), ("rotation", self.rotation), ("transfer", self.transfer)]
    }
}

/// What a disk's head has done.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Work {
    /// How long it took.
    pub time: DiskTime,
    /// Reads and writes.
    pub accesses: u64,
    /// The bytes in those.
    pub bytes: u64,
}

impl Work {
    fn combine(
        self,
        other: Self,
        times: fn(Duration, Duration) -> Duration,
        counts: fn(u64, u64) -> u64,
    ) -> Self {
        Self {
            time: DiskTime {
                seek: times(self.time.seek, other.time.seek),
                rotation: times(self.time.rotation, other.time.rotation),
                transfer: times(self.time.transfer, other.time.transfer),
            },
            accesses: counts(self.accesses, other.accesses),
            bytes: counts(self.bytes, other.bytes),
        }
    }
}

impl Sum for Work {
    fn sum<I: Iterator<Item = Self>>(works: I) -> Self {
        works.fold(Self::default(), |sum, work| sum.combine(work, Add::add, Add::add))
    }
}

/// The work of a disk, by what it was for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Usage([Work; Activity::ALL.len()]);

impl Usage {
    /// The work for one activity.
    pub fn of(&self, activity: Activity) -> Work {
        self.0[activity as usize]
    }

    /// The work for all of them.
    pub fn total(&self) -> Work {
        self.0.into_iter().sum()
    }

    /// What has been done since an `earlier` reading of the same disk.
    pub fn since(&self, earlier: &Self) -> Self {
        Self(Activity::ALL.map(|it| self.of(it).combine(earlier.of(it), Sub::sub, Sub::sub)))
    }

    /// A table of the mean second, if this is the work of `elapsed` disk time.
    pub fn table(&self, elapsed: Duration) -> String {
        let per_second = |amount: f64| amount / elapsed.as_secs_f64();
        let row = |name: &str, Work { time, accesses, bytes }| {
            let [seek, rotation, transfer, all] =
                [time.seek, time.rotation, time.transfer, time.total()]
                    .map(|time| per_second(time.as_secs_f64() * 1e3));
            let (accesses, mb) = (per_second(accesses as f64), per_second(bytes as f64 / 1e6));
            format!(
                "    {name:11}{seek:6.0}{rotation:10.0}{transfer:10.0}{all:6.0}{accesses:10.1}{mb:7.1}\n"
            )
        };
        let busy = Activity::ALL.into_iter().filter(|&it| self.of(it).accesses > 0);
        let rows: String = busy.map(|it| row(it.name(), self.of(it))).collect();
        let total = self.total();
        let terabytes = per_second(total.bytes as f64) * 365.0 * 24.0 * 3600.0 / 1e12;
        format!(
            "  ms a second    seek  rotation  transfer   all  accesses     MB\n{rows}{}  \
             {terabytes:.0} TB a year, of the 550 that such a drive is rated for",
            row("all", total)
        )
    }

    pub(super) fn add(&mut self, activity: Activity, work: Work) {
        self.0[activity as usize] = [self.of(activity), work].into_iter().sum();
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |mut sum, usage| {
            Activity::ALL.into_iter().for_each(|it| sum.add(it, usage.of(it)));
            sum
        })
    }
}
