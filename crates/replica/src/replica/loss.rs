//! A version of which no replica has a good copy.
//!
//! If it may have been acknowledged, the key must read as an error from now on, and never as the
//! value before. But a put that reached one disk and then failed can rot there too, and that must
//! not cost the acknowledged value that the other two still have. So the members are asked which
//! it is: a *loss* is passed on to them, and a *partial write* is made void.

use std::sync::Arc;

use bytes::Bytes;
use cairn_disk::Priority;
use cairn_map::{Change, DiskId, Map, Presence, Rule};
use cairn_store::{Header, Key, Stat, Version};

use super::Replica;
use super::salvage::is_readable;
use crate::counters::Event;
use crate::entry::holds;
use crate::key::Kind;
use crate::message::{Op, Refusal, Reply};
use crate::route::{Route, Seat};
use crate::{Body, key, pieces};

/// What is left to do about a partial write.
#[expect(missing_docs, reason = "the names say the rest")]
pub enum Voiding {
    /// Nothing.
    Done,
    /// A coordinator must write the key's value again, as a conditional write. The other members have
    /// `least` or later.
    Rewrite { above: Version, least: Option<Version> },
}

/// What a round has made of a version that it could not copy.
#[derive(PartialEq)]
pub enum Unreadable {
    /// It is recorded as lost.
    Loss,
    /// It has been passed over. Until its holder has made it void, it may yet be read and spread.
    PartialWrite,
}

/// What the members have of a key, in one epoch, with nothing of earlier epochs still in flight.
struct Census {
    route: Route,
    /// Of all but those that are lost or given up.
    answers: Vec<(Seat, Option<Stat>)>,
    /// Where the damaged entry is.
    holder: Seat,
    /// The damaged entry in question.
    damaged: Stat,
    /// Nobody else has it, and it cannot have been acknowledged.
    is_partial: bool,
}

impl Census {
    /// The newest entry that any other member has, and where. A partial write replaced whatever its
    /// holder had before, so only the others can say what the key's value is.
    fn newest_elsewhere(&self) -> Option<(DiskId, Stat)> {
        let others = self.answers.iter().filter(|(seat, _)| *seat != self.holder);
        others
            .filter_map(|&(seat, stat)| Some((self.route.disks[seat].disk, stat?)))
            .max_by_key(|(_, stat)| (stat.version, !stat.is_damaged()))
    }
}

impl Replica {
    /// Does for a round what can be done about a `key` that is damaged at `from`, and has no good
    /// copy. Otherwise one rotten object would keep the round from ever finishing.
    pub async fn copy_loss(
        self: &Arc<Self>,
        key: &Key,
        from: DiskId,
    ) -> Result<Unreadable, Refusal> {
        let mut census = self.census(key, from).await?;
        if census.is_partial {
            // A conditional write must not be told that there is no failed put elsewhere.
            self.unfinished.begin(key, census.damaged.version, &census.route);
            // The round counts on `from` for every acknowledged write, and the partial write may have
            // replaced one. The member that still has it need not be among the round's sources.
            let Some((source, _)) = census.newest_elsewhere() else {
                return Ok(Unreadable::PartialWrite);
            };
            match self.copy(key, source, Priority::Background).await {
                Err(Refusal::Damaged) => census = self.census(key, source).await?,
                copied => return copied.map(|()| Unreadable::PartialWrite),
            }
            // The first partial write is gone, or this could not be one. The next round looks again.
            if census.is_partial {
                return Err(Refusal::Damaged);
            }
        }
        let Census { route, answers, damaged, .. } = census;
        // A member that is only given up may return with a good copy. Once its seat had been taken
        // it would forget that, so the move waits.
        let moving = self.node.map().partition(route.partition).and_then(|it| it.moving);
        let leaving = moving.filter(|it| it.to == self.disk).map(|it| it.from);
        let unheard = |&disk: &DiskId| {
            route.seat_of(disk).is_some_and(|seat| answers.iter().all(|(by, _)| *by != seat))
        };
        if let Some(disk) = leaving.filter(unheard) {
            tracing::error!(
                path = "loss-awaits-absentee",
                "only {disk} may have a good copy of {key:?}; bring it back, or declare it lost"
            );
            return Err(Refusal::Damaged);
        }
        self.record_loss(&route, key, damaged).await.map(|()| Unreadable::Loss)
    }

    /// Makes `key` read as an error, and sets aside the value that this replaces.
    pub(super) async fn record_loss(
        self: &Arc<Self>,
        route: &Route,
        key: &Key,
        damaged: Stat,
    ) -> Result<(), Refusal> {
        let object = damaged.object.ok_or(Refusal::Missing)?;
        let (version, attributes) = (damaged.version, object.attributes);
        self.salvage(route, key, version).await?;
        let version = self.version_of_copy(key, version).await?;
        // A copy of the same value with an earlier `born` keeps its bytes, in case their fault passes.
        let own = self.store.stat(key.clone()).await?;
        let own = own.filter(|&it| !it.is_lost() && pieces::is_same_value(key, it, damaged));
        let header = Header { key: key.clone(), version, attributes, metadata: Bytes::new() };
        let record = |_: &Route| match own {
            Some(own) => {
                self.store.link_as_it_is((key.clone(), version), (key.clone(), own.version))
            }
            None => self.store.put_lost(header, object.size_bytes),
        };
        self.handler(route)?.admit_copy(key, record).await?.await?;
        // A member that is behind may be why a failed put was taken for an acknowledged one.
        let behind = route.disks.iter().filter(|it| it.behind).map(|it| it.disk.0);
        let behind = Vec::from_iter(behind);
        tracing::error!(path = "loss-copied", ?behind, "no replica has a good copy of {key:?}");
        self.report_damage(key.clone());
        Ok(())
    }

    /// If what this disk has of `key` is a partial write, replaces it with the value that the
    /// others have.
    ///
    /// No version ever goes back, so that value is written one step above the partial write.
    /// Nothing can come between the two, nor can the partial write's own commit still arrive
    /// somewhere, once the partial write's epoch is sealed. Only a conditional write could, so an
    /// object is rewritten as one.
    ///
    /// The fault may pass, and a get that then spread the partial write would be undone. So its bytes
    /// are [discarded](Self::discard) first.
    pub async fn void_partial_write(self: &Arc<Self>, key: &Key) -> Result<Voiding, Refusal> {
        let mut census = self.census_of_partial_write(key).await?;
        if !(census.damaged.is_lost() && self.damage.withholds(key, &census.damaged)) {
            let (withheld, version) = (&self.damage.withheld, census.damaged.version);
            withheld.lock().insert(key.clone(), version);
            census = self.discard(key, version).await.inspect_err(|_| {
                withheld.lock().remove(key);
            })?;
        }
        let held = census.newest_elsewhere();
        let Census { route, damaged, .. } = census;
        if key::is_written_by_claims(key) && self.node.peek_map().obeys(Rule::ClaimedVoids) {
            if let Some((source, held)) = held {
                self.spread(&route, key, held.version, source).await;
            }
            let least = held.map(|(_, held)| held.version);
            return Ok(Voiding::Rewrite { above: damaged.version, least });
        }
        let version = Version { step: damaged.version.step.saturating_add(1), ..damaged.version };
        let submit = match held {
            Some((_, held)) => {
                let body = Body::whole(&self.node, key, held, Priority::Background);
                self.stage(&self.store, key.clone(), Stat { version, ..held }, None, body).await?
            }
            None => Self::stage_tombstone(key.clone(), version),
        };
        self.handler(&route)?.admit(key, |_| submit(&self.store)).await?.await?;
        self.node.counters.note(Event::Void);
        self.spread(&route, key, version, self.disk).await;
        Ok(Voiding::Done)
    }

    /// Destroys the bytes of `version`, which are being withheld, once nobody can count on them: its
    /// own commit may be on its way, or a copy for a get. So the census that counts is of a later epoch.
    async fn discard(self: &Arc<Self>, key: &Key, version: Version) -> Result<Census, Refusal> {
        let route = self.node.route(key)?;
        let seal = Change::Seal { partition: route.partition, seal: route.map_epoch() };
        self.node.propose(seal).await.ok();
        let census = self.census_of_partial_write(key).await?;
        let is_final = census.route.epoch > route.epoch && census.route.seal.0 > version.born_in();
        if !is_final || census.damaged.version != version {
            return Err(Refusal::Damaged);
        }
        self.store.discard_damaged(key.clone(), version).await?;
        let now = self.store.stat(key.clone()).await?;
        let is_discarded = now.is_some_and(|it| it.version == version && it.is_lost());
        is_discarded.then_some(census).ok_or(Refusal::Damaged)
    }

    /// Fails unless what this disk has of `key` is a partial write.
    async fn census_of_partial_write(self: &Arc<Self>, key: &Key) -> Result<Census, Refusal> {
        let census = self.census(key, self.disk).await?;
        // A disk that is only given up may come back with a good copy.
        let is_sure = census.is_partial && census.answers.len() == census.route.seats().count();
        is_sure.then_some(census).ok_or(Refusal::Damaged)
    }

    /// Fails unless every member that can be expected to answer says that it has no good copy of
    /// what is damaged at `holder`.
    async fn census(self: &Arc<Self>, key: &Key, holder: DiskId) -> Result<Census, Refusal> {
        let (route, asked_under) = (self.node.route(key)?, self.node.map());
        let holder = route.seat_of(holder).ok_or(Refusal::Unreachable)?;
        let mut answers = Vec::new();
        for seat in route.seats() {
            match self.node.ask_once(&route, seat, Op::Attest { key: key.clone() }).await {
                Ok(Reply::Stat(stat)) => answers.push((seat, stat)),
                _ if route.disks[seat].presence == Presence::GivenUp => {}
                other => return Err(other.err().unwrap_or(Refusal::Unreachable)),
            }
        }
        let at_holder = answers.iter().find(|(seat, _)| *seat == holder).and_then(|(_, it)| *it);
        let damaged = at_holder.filter(Stat::is_damaged).ok_or(Refusal::Missing)?;
        if answers.iter().any(|(_, stat)| holds(*stat, damaged.version)) {
            return Err(Refusal::Missing);
        }

        let map = self.node.refresh().await.map_err(|_| Refusal::Unreachable)?;
        let lacks = |stat: &Option<Stat>| stat.is_none_or(|stat| stat.version < damaged.version);
        let lacking = answers.iter().filter(|(_, stat)| lacks(stat));
        let lacking = Vec::from_iter(lacking.map(|&(seat, _)| route.disks[seat].disk));
        // The end of a round begins no epoch. A member whose round has ended since it was asked may
        // have been given the write only after it answered.
        let id = route.partition;
        let marks = |map: &Map, disk| {
            map.disk(disk).map(|it| (it.unsynced.contains(id), it.behind.contains(id)))
        };
        let is_current = map.members(id).is_some_and(|now| now.epoch == route.epoch);
        if !is_current || lacking.iter().any(|&it| marks(&asked_under, it) != marks(&map, it)) {
            return Err(Refusal::Stale(map.epoch()));
        }
        // The marks say nothing of the writes from before a doubt.
        let is_doubted = route.doubt.is_some_and(|doubt| damaged.version.epoch < doubt.0)
            || damaged.version.is_disputed();
        let is_alone = lacking.len() + 1 == answers.len();
        // A salvaged value is no failed put. It gives way only to an older one that can be read.
        let may_go = !(Kind::Salvage.is_kind_of(key) || Kind::Spare.is_kind_of(key))
            || answers.iter().any(|(_, stat)| stat.is_some_and(is_readable));
        let is_partial = is_alone && may_go && !is_doubted && map.have_every_write(id, &lacking);
        Ok(Census { route, answers, holder, damaged, is_partial })
    }
}
