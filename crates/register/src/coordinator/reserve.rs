//! Choosing a write's version.
//!
//! A write that fails may still be on its way to a disk, or lie on one that the next writer does
//! not ask. So a quorum of voters *reserves* each version before anything is written under it.
//! Every later writer hears of the reservation from one of them and goes above it.

use std::sync::Arc;
use std::time::Duration;

use cairn_map::{Epoch, Rule, Versioning};
use cairn_store::{Birth, Key, Version};

use super::dating::Dating;
use super::quorum_read::Goal;
use super::tally::version;
use super::versions::Placement;
use crate::counters::Event;
use crate::message::Reservation;
use crate::{Error, Position, Registers, key};

/// The least time between two lines about something that a client can make happen at will.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// What a quorum said on reserving a counter.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Reserved {
    pub epoch: Epoch,
    /// No higher counter had been reserved or written in that epoch.
    pub highest: u64,
    pub dating: Dating,
    /// The bucket's mode in that epoch.
    pub versioning: Versioning,
}

impl Reserved {
    /// The lowest counter that would not have been outbid.
    pub fn next(&self) -> Result<u64, Error> {
        self.highest.checked_add(1).ok_or(Error::Damaged)
    }

    /// The version with this `counter` and `writer`, in the epoch of the reservation.
    pub fn version(&self, counter: u64, writer: u64) -> Version {
        Version { epoch: self.epoch.0, counter, writer, step: 0, born: Birth::new(self.epoch.0) }
    }
}

/// What is going to write under a version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Author {
    /// A put or a delete, which leaves no other trace if it fails.
    Plain,
    /// A claim, which the next conditional write will find.
    Claim,
}

impl Registers {
    /// A reserved version that is higher than all which were reserved before this call.
    ///
    /// The clock supplies only a first guess, which usually saves the second round trip. That one
    /// cannot be outbid: any reservation that it finds is of a write that overlaps this one.
    pub async fn choose_version(
        self: &Arc<Self>,
        key: &Key,
        author: Author,
    ) -> Result<Placement, Error> {
        self.choose_version_as(key, author, self.node.env.runtime.random()).await
    }

    /// The same. Voters take it for the end of any version that `writer` has reserved before.
    pub async fn choose_version_as(
        self: &Arc<Self>,
        key: &Key,
        author: Author,
        writer: u64,
    ) -> Result<Placement, Error> {
        let reservation = |counter| match author {
            Author::Plain => Reservation::Write { counter, writer },
            Author::Claim => Reservation::Counter(counter),
        };
        let mut counter = self.node.env.runtime.wall_ms();
        let mut reserved = self.reserve_at_quorum(key, reservation(counter)).await?;
        let heeds_name =
            reserved.versioning != Versioning::Enabled || self.obeys(Rule::ReserveByName);
        if reserved.highest >= counter && heeds_name {
            self.node.counters.note(Event::LowGuess);
            counter = reserved.next()?;
            reserved = self.reserve_at_quorum(key, reservation(counter)).await?;
        }
        let (version, Reserved { dating, versioning, .. }) =
            (reserved.version(counter, writer), reserved);
        let level = self.node.peek_map().active_level();
        let id = key::id_of_write(key, versioning, Position::of(version), level)?;
        Ok(Placement { id, version, dating, versioning })
    }

    /// One round trip to a quorum of voters, in an epoch no earlier than that of the key's version.
    pub(super) async fn reserve_at_quorum(
        self: &Arc<Self>,
        key: &Key,
        reservation: Reservation,
    ) -> Result<Reserved, Error> {
        loop {
            let bound = self.read_quorum(key, Goal::Bound(reservation)).await?;
            let (epoch, highest) = (bound.route.epoch, version(&bound.holding).unwrap_or_default());
            let written = Epoch(highest.epoch);
            if written <= epoch {
                let (mut dating, versioning) = (bound.dating, bound.route.versioning);
                let is_new =
                    !matches!(reservation, Reservation::Resent(_) | Reservation::Counter(0));
                if is_new && dating.is_held_up(&self.node) {
                    Box::pin(dating.ask_every_voter(&self.node, &bound.route, key)).await;
                }
                return Ok(Reserved { epoch, highest: highest.counter, dating, versioning });
            }
            // A member looks at its index after it has checked the epoch, and in between a write
            // of the next may come. Failing that, the registry has gone back in time.
            Box::pin(self.node.catch_up(written)).await;
            if self.node.route(key)?.epoch == epoch {
                self.complain_of_an_old_map(key, written);
                return Err(Error::Unavailable);
            }
        }
    }

    /// Whether it is time for another line about something that a client can make happen at will.
    pub(super) fn may_complain(&self) -> bool {
        let (now, mut next) = (self.node.now(), self.next_complaint.lock());
        (now >= *next).then(|| *next = now + LOG_INTERVAL).is_some()
    }

    fn complain_of_an_old_map(&self, key: &Key, written: Epoch) {
        if self.may_complain() {
            tracing::error!(
                "{key:?} was written in {written}, which the map does not reach; \
                 if this lasts and the registry is up, rebuild the registry"
            );
        }
    }
}
