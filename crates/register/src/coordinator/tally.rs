//! What the members' answers about one key prove.
//!
//! A read may answer with any version that passes these tests:
//!
//! 1. it is at least [`Tally::least`], so no write that finished before the read began is newer;
//! 2. it [`is_held`](Tally::is_held), so no read that begins afterwards can find an older one, and
//!    it is [committed](super::committed), so neither can one after any two disks are lost.
//!
//! It need not be the newest that anybody reported. That is why a stream of overwrites cannot keep
//! a read from finishing.

use cairn_map::REPLICAS;
use cairn_store::{Stat, Version};

use crate::route::{MAX_SEATS, Route, Seat};

/// What a disk has under a key. Absence is older than every version.
pub type Holding = Option<Stat>;

/// The version of what is held, if anything is.
pub fn version(holding: &Holding) -> Option<Version> {
    holding.map(|stat| stat.version)
}

/// The first and the latest answer of each seat, all from one epoch.
#[derive(Debug, Default)]
pub struct Tally([Option<[Holding; 2]>; MAX_SEATS]);

impl Tally {
    /// Takes in an answer.
    pub fn record(&mut self, seat: Seat, holding: Holding) {
        let [oldest, newest] = self.0[seat].get_or_insert([holding; 2]);
        if version(&holding) < version(oldest) {
            *oldest = holding;
        } else if version(&holding) >= version(newest) {
            *newest = holding;
        }
    }

    /// Whether `seat` has given any answer.
    pub fn has_answered(&self, seat: Seat) -> bool {
        self.0[seat].is_some()
    }

    /// The newest that `seat` is known to have.
    pub fn holding(&self, seat: Seat) -> Holding {
        self.0[seat].and_then(|[_, newest]| newest)
    }

    /// Everything that was reported.
    pub fn reports(&self) -> impl Iterator<Item = Holding> {
        self.0.iter().flatten().flatten().copied()
    }

    /// The oldest report that some quorum of voters does not exceed; `None` without a quorum.
    pub fn least(&self, route: &Route) -> Option<Holding> {
        let bounds = |bound: &Holding| {
            route.is_read_quorum(|seat| {
                self.0[seat].is_some_and(|[oldest, _]| version(&oldest) <= version(bound))
            })
        };
        self.0.iter().flatten().map(|[oldest, _]| *oldest).filter(bounds).min_by_key(version)
    }

    /// The oldest report that no member exceeds; `None` unless all three have answered.
    pub fn unanimous_least(&self) -> Option<Holding> {
        let [Some([a, _]), Some([b, _]), Some([c, _]), ..] = self.0 else { return None };
        [a, b, c].into_iter().max_by_key(version)
    }

    /// Whether all three members gave just `holding` as their first answer.
    pub fn is_unanimous(&self, holding: &Holding) -> bool {
        let agrees = |[oldest, _]: [Holding; 2]| version(&oldest) == version(holding);
        self.0[..REPLICAS].iter().all(|it| it.is_some_and(agrees))
    }

    /// Whether a quorum durably has `holding` or something newer.
    pub fn is_held(&self, route: &Route, holding: &Holding) -> bool {
        route.is_write_quorum(|seat| self.has(seat, holding))
    }

    /// The seats that are neither known to have that, nor on record as behind.
    pub fn lacking(&self, route: &Route, holding: &Holding) -> impl Iterator<Item = Seat> {
        route.unexcused().filter(move |&seat| !self.has(seat, holding))
    }

    fn has(&self, seat: Seat, holding: &Holding) -> bool {
        self.has_answered(seat) && version(&self.holding(seat)) >= version(holding)
    }
}
