//! What a voter remembers of the versions that writes are about to use.
//!
//! It is all in memory. A disk that opens again begins an epoch, and every version of that epoch is
//! higher than the ones that were forgotten.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use cairn_map::{Level, Rule};
use cairn_store::{Birth, Key, Stat, Version};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Handler;
use crate::deleted_dates::Dates;
use crate::fresh_dates::FreshDates;
use crate::key::{self, Kind};
use crate::message::{Refusal, Reply, Reservation, Response};
use crate::route::Route;
use crate::{Instant, Position};

/// Keys that share a slot share its counter. That costs a write a second round trip if another key
/// of its slot was written in the same millisecond, or by a node whose clock is ahead.
const SLOTS: usize = 4096;

/// The ballots of claims are forgotten into slots of their own.
const CLAIM_SLOTS: usize = 1024;

/// A key's own ballot is kept until at least so many other keys have had one. A ballot of another
/// key would pass for a rival, and the two writers could outbid each other until one gave up.
const RECENT_CLAIMS: usize = 2048;

/// For each key, a counter that is no lower than any which has been reserved for it.
#[derive(Default)]
pub struct Reservations {
    plain: Slots<SLOTS>,
    claims: Mutex<Ballots>,
    dates: Mutex<FreshDates>,
}

impl Reservations {
    /// Gives what the key's counter was before.
    fn reserve(&self, key: &[u8], counter: u64) -> u64 {
        match Kind::Claim.is_kind_of(key) {
            true => self.claims.lock().reserve(key, counter),
            false => self.plain.raise(key, counter),
        }
    }
}

/// The highest counter of any key of each slot.
#[derive(Default)]
struct Slots<const COUNT: usize>(OnceLock<Box<[AtomicU64]>>);

impl<const COUNT: usize> Slots<COUNT> {
    /// Gives what the slot had before.
    fn raise(&self, key: &[u8], counter: u64) -> u64 {
        let slots = self.0.get_or_init(|| (0..COUNT).map(|_| AtomicU64::default()).collect());
        slots[xxh3_64(key) as usize % COUNT].fetch_max(counter, SeqCst)
    }
}

/// The highest ballot of each key that has lately had one, in two generations.
#[derive(Default)]
struct Ballots {
    young: BTreeMap<Box<[u8]>, u64>,
    old: BTreeMap<Box<[u8]>, u64>,
    forgotten: Slots<CLAIM_SLOTS>,
}

impl Ballots {
    fn reserve(&mut self, key: &[u8], counter: u64) -> u64 {
        let known = self.young.get(key).copied().or_else(|| self.old.remove(key));
        let before = known.unwrap_or_else(|| self.forgotten.raise(key, 0));
        self.young.insert(key.into(), before.max(counter));
        if self.young.len() == RECENT_CLAIMS {
            for (key, counter) in std::mem::replace(&mut self.old, std::mem::take(&mut self.young))
            {
                self.forgotten.raise(&key, counter);
            }
        }
        before
    }
}

impl Handler<'_> {
    pub async fn reserve(&self, key: Key, reservation: Reservation) -> Response {
        let epoch = self.target.epoch.0;
        let (counter, write) = match reservation {
            Reservation::Write { counter, writer } => (
                counter,
                Some(Version { epoch, counter, writer, step: 0, born: Birth::new(epoch) }),
            ),
            Reservation::Resent(version) => (0, Some(version)),
            Reservation::Counter(counter) => (counter, None),
        };
        let is_claim = write.is_none() && counter > 0;
        let reserve = |route: &Route| {
            let (unfinished, now) = (&self.replica.unfinished, self.node.now());
            let rival = unfinished.highest_rival(&key, write);
            let mut meets_other_kind = is_claim
                && Kind::Claim.is_kind_of(&key)
                && unfinished.open_claim(&key::as_kind(&key, Kind::Object), counter, route, now);
            let write = write.and_then(|version| {
                if let Reservation::Resent(_) = reservation {
                    unfinished.begin(&key, version, route);
                    return Some((key.clone(), version));
                }
                // The writer may know of a higher level than this node does.
                let id =
                    key::id_of_write(&key, route.versioning, Position::of(version), Level::FOURTH);
                let register = key::register(&key, id.ok()?);
                meets_other_kind = unfinished.begin_new((&key, &register), version, route, now);
                Some((register, version))
            });
            let counter = self.replica.reservations.reserve(&key, counter);
            (counter, write, route.versioning, rival, meets_other_kind)
        };
        let (counter, write, versioning, rival, meets_other_kind) =
            self.admit(&key, reserve).await?;
        let asked = self.node.now();
        let (holder, held) = match versioning.has_versions() && Kind::Object.is_kind_of(&key) {
            true => Box::pin(self.top(&key, self.prompt_sight())).await?,
            false => (key.clone(), self.vote(&key).await?),
        };
        let written = held.map(|stat| stat.version).unwrap_or_default();
        // A call that the quorum did not need may come after its commit.
        if let Some((register, _)) = write.filter(|&(_, version)| version <= written) {
            self.replica.unfinished.finish(&holder, written);
            if register != holder
                && let Some(own) = self.vote(&register).await?
            {
                self.replica.unfinished.finish(&register, own.version);
            }
        }
        let mut dates = self.dates(&key, held, asked).await?;
        if self.node.peek_map().active_level() >= Level::FOURTH {
            let is_raced = !Kind::Claim.is_kind_of(&key)
                && self.is_raced(&key, rival > Some(written), is_claim);
            dates.is_raced = is_raced || meets_other_kind;
        }
        let counter = if self.node.peek_map().obeys(Rule::Reservations) { counter } else { 0 };
        Ok(Reply::Reserved {
            highest: written.max(Version { epoch, counter, ..Version::default() }),
            wall_ms: self.node.env.runtime.wall_ms(),
            dates,
        })
    }

    /// Whether a plain write may show before the one that asks, with a date that this voter cannot tell.
    ///
    /// A race counts for a while, as the write that lost it may have had the later date.
    fn is_raced(&self, key: &Key, has_rival: bool, is_claim: bool) -> bool {
        let name = xxh3_64(key);
        let (mut fresh, now) = (self.replica.reservations.dates.lock(), self.node.now());
        let was_raced = fresh.is_raced(name, now);
        if has_rival {
            fresh.note_race(name, now);
        }
        has_rival || (was_raced && !is_claim)
    }

    /// Before a commit on which this member may not have voted. If it did not see the date change,
    /// it would make the key's next write wait.
    pub(super) async fn watch_date(&self, key: &Key) {
        let asked = self.node.now();
        let key = key::null_of(key);
        if let Ok(held) = self.last_dated(&key).await {
            self.dates(&key, held, asked).await.ok();
        }
    }

    /// The entry whose date the next write of `key` must follow.
    async fn last_dated(&self, key: &Key) -> Result<Option<Stat>, Refusal> {
        if key::is_dated(key) && key::versioning(&self.node.peek_map(), key).has_versions() {
            return Ok(Box::pin(self.top(key, self.prompt_sight())).await?.1);
        }
        Ok(self.replica.store.stat_with(key.clone(), self.prompt_sight()).await?)
    }

    /// What an object must not be dated before, if it is written under `key` or through that claim.
    async fn dates(&self, key: &Key, held: Option<Stat>, asked: Instant) -> Result<Dates, Refusal> {
        let (key, held) = if Kind::Claim.is_kind_of(key) {
            let key = key::as_kind(key, Kind::Object);
            let held = self.last_dated(&key).await?;
            (key, held)
        } else {
            (key.clone(), held)
        };
        let mut dates = match held.and_then(|it| it.object) {
            Some(object) => Dates::of(&object.attributes),
            None => self.replica.dates_of_deleted(&key).await?,
        };
        // A conditional write stands just above what it read, and so beneath versions deleted before it.
        if held.is_some_and(|it| it.object.is_none())
            && key::is_dated(&key)
            && key::versioning(&self.node.peek_map(), &key).has_versions()
            && let Some(live) = Box::pin(self.highest_live(&key)).await?.and_then(|it| it.object)
        {
            let Dates { own_ms, bound_s, .. } = Dates::of(&live.attributes);
            (dates.own_ms, dates.bound_s) = (dates.own_ms.max(own_ms), dates.bound_s.max(bound_s));
        }
        let mut fresh = self.replica.reservations.dates.lock();
        dates.own_ms = fresh.tell(xxh3_64(&key), dates.own_ms, asked);
        Ok(dates)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ballot_is_exact_while_it_is_in_use_and_is_never_forgotten_downwards() {
        let mut ballots = Ballots::default();
        ballots.reserve(b"busy", 7);
        ballots.reserve(b"idle", u64::MAX);
        for other in 0..5 * RECENT_CLAIMS as u64 {
            ballots.reserve(&other.to_le_bytes(), 100 + other);
            if other % 2000 == 0 {
                assert_eq!(ballots.reserve(b"busy", 0), 7);
            }
        }
        assert!(ballots.young.len() + ballots.old.len() < 2 * RECENT_CLAIMS);
        assert_eq!(ballots.reserve(b"idle", 0), u64::MAX);
    }
}
