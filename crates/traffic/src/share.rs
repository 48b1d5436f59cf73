//! Finding how much each key may ask of an overloaded node.
//!
//! There is one share for all keys, so only the heaviest notice it. It falls while requests are slow,
//! and rises while they are quick. Requests can be slow for other reasons than load, so it never
//! takes away most of the node's throughput, and is given up if that much has not helped.

use std::time::Duration;

/// The node is overloaded when most requests are over their latency limits, and so many are under way.
const CROWD: f64 = 8.0;
/// It must stay so for this long, and for so many slow requests, which no short stall does.
const ONSET: Duration = Duration::from_secs(1);
const ONSET_REQUESTS: u64 = 8;
/// The latency limits are of the 99th percentile.
const TOLERATED: f64 = 0.01;
/// What a period does to the share if it is overloaded, too slow, or quick.
const PLUNGE: f64 = 0.7;
const FALL: f64 = 0.9;
const RISE: f64 = 1.03;
/// Each time that the share is too high, light keys wait. So it only creeps, near where that last was.
const CREEP: f64 = 1.001;
const NEAR: f64 = 0.8;
/// The part of its throughput in the overload that the node always keeps.
const KEPT: f64 = 0.4;
/// So few requests are not in each other's way, however slow they are.
const FEW: f64 = 2.0;
const LEAST_SHARE: f64 = 5.0;
/// The share ends when it has held nobody back for so long, or the overload has lasted so long in spite of it.
const PATIENCE: Duration = Duration::from_secs(10);
/// After the latter, it is not tried again for so long.
const REST: Duration = Duration::from_secs(60);

/// What happened at a node in about half a second. Rates are units of work a second.
#[derive(Debug, Default)]
pub struct Period {
    pub length: Duration,
    /// The requests that have a latency limit, and those of them that were over it or shed.
    pub timed: u64,
    pub slow: u64,
    /// How many requests were being worked on, on average.
    pub under_way: f64,
    pub rate: f64,
    pub heaviest_rate: f64,
    /// How many keys have lately asked for anything.
    pub keys: usize,
    /// Whether the share has held any back.
    pub was_binding: bool,
}

impl Period {
    pub fn is_mostly_slow(&self) -> bool {
        2 * self.slow > self.timed
    }

    pub fn is_mostly_quick(&self) -> bool {
        10 * self.slow <= self.timed
    }
}

#[derive(Debug, Default)]
pub struct Sharing {
    share: Option<f64>,
    least_rate: f64,
    /// The node's rate when it last became slow.
    slow_rate: f64,
    was_quick: bool,
    /// How long the node has been overloaded, with its slow requests and its work in that time.
    overload: (Duration, u64, f64),
    unbound_for: Duration,
    in_vain_for: Duration,
    rests_for: Duration,
}

impl Sharing {
    /// The share for the next period, if there is to be one.
    pub fn review(&mut self, period: &Period) -> Option<f64> {
        self.rests_for = self.rests_for.saturating_sub(period.length);
        self.share = match self.share {
            _ if period.keys < 2 || !self.rests_for.is_zero() => None,
            Some(share) => self.adjust(share, period),
            None => self.begin(period),
        };
        self.share
    }

    fn begin(&mut self, period: &Period) -> Option<f64> {
        let (time, slow, work) = &mut self.overload;
        if period.under_way < CROWD || (period.timed > 0 && !period.is_mostly_slow()) {
            self.overload = Default::default();
            return None;
        }
        (*time, *slow) = (*time + period.length, *slow + period.slow);
        *work += period.rate * period.length.as_secs_f64();
        if *time < ONSET || *slow < ONSET_REQUESTS {
            return None;
        }
        let slow_rate = *work / time.as_secs_f64();
        *self = Self { least_rate: KEPT * slow_rate, slow_rate, ..Self::default() };
        Some((period.heaviest_rate * PLUNGE).max(LEAST_SHARE))
    }

    fn adjust(&mut self, share: f64, period: &Period) -> Option<f64> {
        let is_overloaded = period.is_mostly_slow();
        let may_fall = period.rate > self.least_rate && period.under_way > FEW;
        let lasting = |so_far: Duration, goes_on| (so_far + period.length) * u32::from(goes_on);
        self.unbound_for = lasting(self.unbound_for, !period.was_binding);
        self.in_vain_for = lasting(self.in_vain_for, is_overloaded);
        if self.in_vain_for > PATIENCE {
            self.rests_for = REST;
        }
        let is_slow = period.slow as f64 > period.timed as f64 * TOLERATED;
        if std::mem::replace(&mut self.was_quick, !is_slow) && is_slow {
            self.slow_rate = period.rate;
        }
        let is_near = (NEAR..1.0 / NEAR).contains(&(period.rate / self.slow_rate));
        let step = match (is_overloaded, is_slow, period.was_binding) {
            (true, ..) if may_fall => PLUNGE,
            (false, true, true) if may_fall => FALL,
            (false, false, true) if is_near => CREEP,
            (false, _, true) => RISE,
            _ => 1.0,
        };
        let goes_on = self.unbound_for.max(self.in_vain_for) <= PATIENCE;
        goes_on.then(|| (share * step).max(LEAST_SHARE))
    }
}
