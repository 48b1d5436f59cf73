//! Dealing with an entry that a look-up has left in question, by fenced calls within one epoch.

use cairn_map::{DiskId, Epoch, Map, REPLICAS};
use cairn_store::{Key, Stat};

use super::calls::Copies;
use super::decision::{self, BelowFloor, LoneWrite, Past, is_below};
use super::facts::{is_there, live_members, members_listing, needs_claim};
use super::gaps::Absentees;
use super::give::Offer;
use super::{Entry, HandOver, QUORUM};
use crate::entry::buries;
use crate::floors::{dispute_notice, piece_of};
use crate::key;
use crate::message::Refusal;
use crate::retry::Retries;
use crate::route::{Route, Seat};

/// What becomes of an entry, once the members have been given what they lack of it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fate {
    Stays,
    MayGo,
    /// It had to be sent, and could not be read. So it [may have to stay](super::unreadable).
    Unsent,
}

impl From<Offer> for Fate {
    fn from(offer: Offer) -> Self {
        match offer {
            Offer::Made => Self::MayGo,
            Offer::Unreadable => Self::Unsent,
        }
    }
}

impl HandOver<'_> {
    /// A pass outlasts many epochs. If the end of one failed it, it would never be through.
    pub(super) async fn settle_in_any_epoch(&self, entry: &Entry) -> Result<Fate, Refusal> {
        let mut retries = None;
        loop {
            match self.settle(entry).await {
                Err(stale @ Refusal::Stale(_)) => {
                    let begin = || Retries::new(&self.host.node, self.host.upkeep.work_timeout());
                    retries.get_or_insert_with(begin).recover(stale).await.or(Err(stale))?;
                }
                settled => return settled,
            }
        }
    }

    /// Asks the members about one entry within one epoch, and gives it to those that lack it.
    async fn settle(&self, entry @ (key, stat): &Entry) -> Result<Fate, Refusal> {
        let map = self.host.node.map();
        let route = Route::of(&map, key).filter(|it| !self.unfinished.contains(&it.partition));
        let route = route.ok_or(Refusal::Unreachable)?;
        let id = route.partition;
        let route = match route.is_bucket_removed {
            false => route,
            true if key::is_kept(&map, key) && stat.object.is_some() && !self.is_in(id) => {
                route.for_kept_value()
            }
            // The next pass settles it at a glance.
            true => return Err(Refusal::Unreachable),
        };
        let seats = |disks: Vec<DiskId>| {
            let there = disks.into_iter().filter(|&disk| is_there(&map, id, disk));
            there.filter_map(|disk| route.seat_of(disk)).collect::<Vec<_>>()
        };
        let mut is_given_up = false;
        let settled = self.still_heard(&route, seats(map.settled_members(id).collect()));
        if is_below(stat.version, route.floor)
            && !self.is_wanted_salvage(&route, &settled, entry).await?
        {
            let seat = *settled.first().ok_or(Refusal::Unreachable)?;
            let (mut theirs, mut offer) = (self.stat(&route, seat, key).await?, Offer::Made);
            if theirs.is_none_or(|it| it.version < stat.version)
                && (!self.believe(&map, id, route.disks[seat].disk).await?
                    || map.has_floor_leapt_over(id, Epoch(stat.version.born_in())))
                && stat.object.is_some()
                && self.hidden_tombstone(&route, key, *stat).await.is_none()
            {
                let is_disputable = piece_of(&map, map.partition_count(), key).is_some();
                let version = if is_disputable { stat.version.disputed() } else { stat.version };
                let gift = self
                    .give(&route, seat, key, *stat, (version, Absentees::PassedOver), theirs)
                    .await;
                offer = self.tally(1, key, vec![gift]).await?;
                // Scraps are kept only for as long as some member lists their write.
                if gift == Err(Refusal::Damaged) && key::is_salvaged(key) {
                    self.give_loss(&route, seat, key, *stat, version).await?;
                }
                tracing::warn!(path = "disputed", "{}", dispute_notice(&map, key));
                theirs = self.stat(&route, seat, key).await?;
            }
            let is_lacked = theirs.is_none_or(|it| it.version < stat.version);
            let past = Past {
                is_member: self.is_in(id),
                is_given_up: is_lacked
                    && self.may_have_been_given_up(&route, key, *stat, theirs).await,
                is_lost_delete: self.is_lost_delete(&map, id, key, *stat),
            };
            match decision::below_floor(past, *stat, theirs) {
                BelowFloor::Alive => {}
                BelowFloor::TakeNewer(newer) => {
                    return self.take_newer(key, newer).await.map(|()| Fate::MayGo);
                }
                BelowFloor::SecureNewer(newer) => {
                    let (needed, seats) = match past.is_member {
                        true => (1, vec![seat]),
                        false => (QUORUM, self.still_heard(&route, seats(live_members(&map, id)))),
                    };
                    // If theirs has rotted unnoticed, ours must mend it or be salvaged.
                    if !past.is_member {
                        self.verify(&route, &seats, key).await?;
                    }
                    let secured =
                        self.secure_newer(needed, &route, &seats, (seat, newer), key, *stat);
                    return secured.await.map(Fate::from);
                }
                BelowFloor::GivenUp => {
                    tracing::warn!(path = "given-up", "{}", dispute_notice(&map, key));
                    is_given_up = true;
                }
                BelowFloor::LostDelete => {
                    tracing::warn!(path = "lost-delete", "{key:?} was deleted before a restore");
                    is_given_up = true;
                }
                BelowFloor::Dead => return Ok(offer.into()),
            }
        } else if route.versioning.has_versions()
            && self.may_have_been_given_up(&route, key, *stat, None).await
        {
            // It may have been acknowledged, and no claim on another version has replaced it. So it must
            // be neither dropped as a failed put, nor served.
            let others = self.still_heard(&route, seats(live_members(&map, id)));
            is_given_up = self.is_passed_over(&route, &others, key, *stat).await?;
            if is_given_up {
                tracing::warn!(path = "given-up", "{}", dispute_notice(&map, key));
            }
        }
        // Members that have no marks make no round, and would not copy it.
        is_given_up |= self.is_in(id)
            && !is_below(stat.version, route.floor)
            && key::is_revived_after_a_move(&map, key, stat)
            && !map.is_bound_for_doubt(id);
        if self.is_in(id) && is_given_up {
            let others = self.still_heard(&route, seats(live_members(&map, id)));
            return self.dispute_as_member(&route, &others, entry).await.map(Fate::from);
        } else if self.is_in(id) {
            let is_young = !is_below(stat.version, route.floor);
            let others = seats(route.disks.iter().map(|it| it.disk).collect());
            return match is_young {
                true => self.vet(&map, &route, &others, entry).await,
                false => Ok(Fate::Stays),
            };
        }

        let seats = seats(live_members(&map, id));
        if needs_claim(&route, key)
            && self.offer(&route, &seats, key, *stat, is_given_up).await? == Offer::Unreadable
        {
            return self.await_second_record(&route, &seats, entry).await.map(|()| Fate::Unsent);
        }
        // Those that are counted must be those that read their copies, so this is decided once.
        let seats = self.still_heard(&route, seats);
        let mut offer = self.give_to(QUORUM, &route, &seats, key, *stat, is_given_up).await?;
        if self.verify(&route, &seats, key).await? == Copies::SomeAreDamaged {
            // That may have come to light only after they were counted.
            offer = self.give_to(QUORUM, &route, &seats, key, *stat, is_given_up).await?;
        }
        Ok(offer.into())
    }

    /// For a member that was rolled back and has a write that the others lack: what becomes of that.
    ///
    /// It may have failed, and been missed by a conditional write while this disk was without it. Two
    /// voters can acknowledge such a write without a look at this disk. So while there are two, it may
    /// stay only by taking its turn among them. Until that is settled, this is an error.
    pub(super) async fn vet(
        &self,
        map: &Map,
        route: &Route,
        seats: &[Seat],
        entry @ (key, ours): &Entry,
    ) -> Result<Fate, Refusal> {
        if route.doubt.is_some() {
            return self.vet_in_doubt(route, seats, entry).await;
        }
        let is_unreadable = route.is_read_quorum(|it| seats.contains(&it))
            && self.offer(route, seats, key, *ours, false).await? == Offer::Unreadable;
        let mut theirs = Vec::new();
        for &seat in seats {
            theirs.extend(self.stat(route, seat, key).await?.map(|it| it.version));
        }
        if let Some(must_drop) = decision::is_passed_over(ours.version, &theirs) {
            return Ok(if must_drop { Fate::MayGo } else { Fate::Stays });
        }
        let (id, members) = (route.partition, &route.disks[..REPLICAS]);
        let has_all = |&seat: &Seat| members.get(seat).is_some_and(|it| it.votes && !it.behind);
        let is_intact = |&disk: &DiskId| !map.seated(disk).rolled_back.contains(id);
        let write = LoneWrite {
            is_vetoed: self.is_vetoed(route, seats, key, *ours).await?,
            is_unreadable,
            is_given_up: is_unreadable
                && self.may_have_been_given_up(route, key, *ours, None).await,
            voters: members.iter().filter(|it| it.votes).count(),
            has_heard_enough: seats.iter().any(has_all)
                || map.settled_members(id).filter(is_intact).all(|disk| is_there(map, id, disk)),
        };
        let fate = decision::fate_of(write).ok_or(Refusal::Unreachable)?;
        if fate == Fate::Stays && self.seems_passed_over(route, seats, key, *ours).await? {
            return self.dispute_as_member(route, seats, entry).await.map(Fate::from);
        }
        Ok(fate)
    }

    /// In a doubt the others may have lost the write, so only a claim that has passed it over tells against
    /// it. That must be looked for before the disk shows, as a get could then give it that claim.
    async fn vet_in_doubt(
        &self,
        route: &Route,
        seats: &[Seat],
        entry @ (key, ours): &Entry,
    ) -> Result<Fate, Refusal> {
        let mut theirs = Vec::new();
        for &seat in seats {
            theirs.extend(self.stat(route, seat, key).await?.map(|it| it.version));
        }
        if seats.is_empty()
            || ours.version.is_disputed()
            || theirs.iter().any(|&it| it >= ours.version)
        {
            return Ok(Fate::Stays);
        } else if theirs.iter().any(|&it| buries(route, it, ours.version)) {
            return Ok(Fate::MayGo);
        } else if self.seems_passed_over(route, seats, key, *ours).await? {
            // Only one other disk may have it now, so it stays until its round has copied the mark.
            self.dispute_as_member(route, seats, entry).await?;
        }
        Ok(Fate::Stays)
    }

    /// Has the other members, at `seats`, keep as disputed what a backup has brought back on this one.
    /// Its round then copies that. Like a [younger write](Self::vet), it waits for two voters.
    async fn dispute_as_member(
        &self,
        route: &Route,
        seats: &[Seat],
        (key, ours): &Entry,
    ) -> Result<Offer, Refusal> {
        if needs_claim(route, key) {
            if !route.is_read_quorum(|it| seats.contains(&it)) {
                return Err(Refusal::Unreachable);
            } else if self.offer(route, seats, key, *ours, true).await? == Offer::Unreadable {
                return Ok(Offer::Unreadable);
            }
        }
        self.give_to(seats.len().clamp(1, QUORUM), route, seats, key, *ours, true).await
    }

    /// Fails while a member lists an unreadable write that the others may yet have to copy as lost. A
    /// claim cannot carry the record of a loss, so it is left to their rounds.
    async fn await_second_record(
        &self,
        route: &Route,
        seats: &[Seat],
        (key, ours): &Entry,
    ) -> Result<(), Refusal> {
        let mut answers = Vec::new();
        for &seat in self.still_heard(route, seats.to_vec()).iter().filter(|_| ours.is_lost()) {
            answers.push((seat, self.stat(route, seat, key).await?));
        }
        let listing = members_listing(route, &answers, *ours);
        let must_wait = listing.len() == 1 && self.may_be_acknowledged(route, *ours, &listing);
        if must_wait { Err(Refusal::Unreachable) } else { Ok(()) }
    }

    /// Puts `newer` in place of a member's old value, which may be all that is left without the one
    /// disk that has `newer`. A member with no room for it can never catch up unless it drops values.
    async fn take_newer(&self, key: &Key, newer: Stat) -> Result<(), Refusal> {
        let replica = self.host.replica(self.disk).ok_or(Refusal::Unreachable)?;
        match replica.copy_unfenced(key, newer).await {
            Err(Refusal::Full) => Ok(()),
            copied => copied,
        }
    }
}
