//! Reading a name's top as if it were one register.
//!
//! Each member answers for the register of the name that stands highest on its disk, tombstones
//! included. That rises as a register's version does, unless a partial write is made void.
//! And a register that stands higher
//! nearly always has the higher version too. So an ordinary quorum read can weigh the answers, with its
//! hedging and read repair, and this only keeps track of which register each came from.

use cairn_store::{Key, Stat, Version};

use super::tally::{Holding, Tally, version};
use crate::key;
use crate::message::{Op, Refusal, Reply, Response};
use crate::route::{MAX_SEATS, Route, Seat};

/// What the members have said of one name's top, in one epoch.
pub struct Tops {
    null: Key,
    reports: Vec<(Seat, Key, Stat)>,
    /// The highest answer of each seat.
    latest: [Option<Holding>; MAX_SEATS],
    /// The register that each seat was told to copy.
    pulled: [Option<Key>; MAX_SEATS],
}

impl Tops {
    pub fn new(null: Key) -> Self {
        Self { null, reports: Vec::new(), latest: Default::default(), pulled: Default::default() }
    }

    /// A read repair is of the register that has its version.
    pub fn aim(&mut self, seat: Seat, op: &mut Op) {
        if let Op::Pull { key, version, .. } = op {
            self.pulled[seat] = self.register_of(*version).cloned();
            key.clone_from(self.pulled[seat].as_ref().unwrap_or(&self.null));
        }
    }

    /// Gives what `reply` says of the top of `seat`.
    pub fn note(&mut self, seat: Seat, reply: Reply) -> Response {
        match reply {
            Reply::Top(top) => {
                self.record(seat, key::register(&self.null, top.id), top.stat());
                Ok(top.into_reply())
            }
            // The end of a read repair tells of one register, and is no vote by itself.
            Reply::Stat(holding) if self.latest[seat].is_some() => {
                let register = self.pulled[seat].take().ok_or(Refusal::Missing)?;
                Ok(Reply::Stat(self.record(seat, register, holding)))
            }
            _ => Err(Refusal::Missing),
        }
    }

    fn record(&mut self, seat: Seat, register: Key, holding: Holding) -> Holding {
        self.reports.extend(holding.map(|stat| (seat, register, stat)));
        let before = self.latest[seat].flatten();
        *self.latest[seat].insert(std::cmp::max_by_key(before, holding, version))
    }

    pub fn register_of(&self, version: Version) -> Option<&Key> {
        self.reports.iter().find(|(.., it)| it.version == version).map(|(_, register, _)| register)
    }

    /// Whether the versions that were reported are in the order in which their registers stand. That
    /// of a conditional put may not be, if another put has overlapped it. Nor is that of a pinned
    /// null version.
    pub fn are_in_order(&self) -> bool {
        let ranks = self
            .reports
            .iter()
            .map(|(_, register, stat)| (key::position(register, stat), &stat.version));
        ranks.clone().all(|one| ranks.clone().all(|other| one.cmp(&other) == one.1.cmp(other.1)))
    }

    /// Whether the answers show `stat` to be [committed](super::committed) in its own register. A member
    /// with a newer version of the name need not have it.
    pub fn is_committed(&self, route: &Route, register: &Key, stat: Stat) -> bool {
        let mut tally = Tally::default();
        for (seat, _, stat) in self.reports.iter().filter(|(_, it, _)| it == register) {
            tally.record(*seat, Some(*stat));
        }
        tally.is_held(route, &Some(stat)) && tally.lacking(route, &Some(stat)).next().is_none()
    }
}
