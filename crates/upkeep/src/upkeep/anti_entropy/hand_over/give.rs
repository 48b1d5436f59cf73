//! Giving a write to the members that lack it: directly, by a claim, or as the record of a loss.

use bytes::Bytes;
use cairn_store::{Key, Stat, Version};
use futures::future::join_all;

use super::decision::{is_below, may_be_made_void};
use super::facts::{live_members, members_listing, needs_claim};
use super::gaps::Absentees;
use super::{HandOver, QUORUM};
use crate::counters::Event;
use crate::entry::{buries, holds, is_gathered, is_later_conditional};
use crate::key::{self, Kind};
use crate::message::{Content, LeaseId, Op, Refusal, Reply, Source};
use crate::pieces::is_same_value;
use crate::retry::Verdict;
use crate::route::{Route, Seat};
use crate::upkeep::anti_entropy::passed_over::Copier;

/// What came of offering a write to the members.
#[derive(Clone, Copy, PartialEq)]
pub enum Offer {
    /// They have it now, or do not want it.
    Made,
    /// They want it, and have only the pieces that could be read.
    Unreadable,
}

impl HandOver<'_> {
    /// Done when `needed` of `seats` have `ours` or better, or there is nothing to give.
    pub(super) async fn give_to(
        &self,
        needed: usize,
        route: &Route,
        seats: &[Seat],
        key: &Key,
        ours: Stat,
        is_given_up: bool,
    ) -> Result<Offer, Refusal> {
        let ask = async |&seat| Ok((seat, self.stat(route, seat, key).await?));
        let outcomes = join_all(seats.iter().map(ask)).await;
        let answers: Vec<_> = outcomes.iter().flatten().copied().collect();
        // A later conditional write found this one absent, so it had failed and must stay so. That
        // goes for a member which has missed the conditional write, too. Salvaged values come
        // with old versions, so among them `born` says nothing of which came later.
        let mut versions = answers.iter().filter_map(|(_, theirs)| Some(theirs.as_ref()?.version));
        if key::is_ordered_by_birth(key) && versions.any(|it| buries(route, it, ours.version)) {
            return Ok(Offer::Made);
        }
        if answers.len() < needed {
            return Err(refusal_of(&outcomes));
        }
        let answered = Vec::from_iter(answers.iter().map(|&(seat, _)| seat));
        let is_lacked = answers.iter().all(|(_, it)| it.is_none_or(|it| it.version < ours.version));
        if is_lacked && self.is_vetoed(route, &answered, key, ours).await? {
            return Ok(Offer::Made);
        }
        // Its claim has declined it, and these cannot show why. One of them has got its vote meanwhile.
        if is_lacked
            && needs_claim(route, key)
            && !route.is_read_quorum(|it| answered.contains(&it))
        {
            return Err(Refusal::Unreachable);
        }
        // One that is away may have that conditional write, and none gets its vote back without it.
        let map = self.host.node.map();
        let is_heard = |disk| route.seat_of(disk).is_some_and(|seat| answered.contains(&seat));
        let is_unheard = |disk| map.shows(route.partition, disk) && !is_heard(disk);
        if is_lacked
            && is_gathered(&map, route, key)
            && !is_below(ours.version, route.floor)
            && !self.is_in(route.partition)
            && live_members(&map, route.partition).into_iter().any(is_unheard)
        {
            return Err(refusal_of(&outcomes));
        }
        let is_given_up = is_given_up
            || (is_lacked && self.seems_passed_over(route, &answered, key, ours).await?);
        if !self.is_in(route.partition) && !answers.iter().all(|it| holds(it.1, ours.version)) {
            let giver = Copier::Giver(self.store);
            Box::pin(self.host.vet_name(key, giver, &self.vetted)).await?;
        }
        // The mark of a dispute would lift it above a later conditional write on the same value. So it
        // is spread only once its claim has been carried out.
        if is_given_up {
            let held = answers.iter().filter_map(|&(seat, theirs)| Some((seat, theirs?)));
            match held.filter(|it| it.1.version >= ours.version).max_by_key(|it| it.1.version) {
                Some(newer) if !newer.1.version.is_disputed() => {
                    return self.secure_newer(needed, route, &answered, newer, key, ours).await;
                }
                None if needs_claim(route, key) => return Err(Refusal::Unreachable),
                _ => {}
            }
        }
        // A quorum with no witness in it would act on the record of an upload, or on a claim.
        let is_acted_on = key::causes_other_writes(key);
        let is_disputed = is_acted_on
            && ours.object.is_some()
            && self.is_disputed(route, &answered, key, ours.version).await?;
        let version = match ours.object {
            Some(_) if is_disputed || is_given_up => ours.version.disputed(),
            // Below the horizon a tombstone counts for nothing.
            None if is_given_up => ours.version.reborn_in(route.floor.0),
            _ => ours.version,
        };
        let gifts = answers.iter().map(|&(seat, theirs)| {
            self.give(route, seat, key, ours, (version, Absentees::Awaited), theirs)
        });
        let gifts = join_all(gifts).await;
        let offer = self.tally(needed, key, gifts.clone()).await?;
        let listing = members_listing(route, &answers, ours);
        if offer == Offer::Made || !self.may_be_acknowledged(route, ours, &listing) {
            return Ok(offer);
        }
        // There is no whole to give. Scraps would not keep the value before from being served.
        for (&(seat, theirs), gift) in answers.iter().zip(gifts) {
            if gift == Err(Refusal::Damaged) && theirs.is_none_or(|it| it.version < version) {
                self.give_loss(route, seat, key, ours, version).await?;
            }
        }
        Ok(offer)
    }

    /// Done when `needed` of `seats` have `ours` or better, where `holder` has something `newer`.
    /// That may be a failed put, and ours a value which the others know to be deleted. So they are
    /// given the newer one, and ours only as what is salvaged if that is damaged.
    pub(super) async fn secure_newer(
        &self,
        needed: usize,
        route: &Route,
        seats: &[Seat],
        (holder, newer): (Seat, Stat),
        key: &Key,
        ours: Stat,
    ) -> Result<Offer, Refusal> {
        let secure = async |&seat: &Seat| {
            if holds(self.stat(route, seat, key).await?, ours.version) {
                return Ok(());
            } else if newer.is_damaged() {
                let is_member = self.is_in(route.partition);
                let absentees = if is_member { Absentees::PassedOver } else { Absentees::Awaited };
                let gift = (ours.version, absentees);
                return self.give(route, seat, key, ours, gift, Some(newer)).await;
            }
            let (version, from) = (newer.version, route.disks[holder].disk);
            let pull = Op::Pull { key: key.clone(), version, from };
            match self.ask_once(route, seat, pull).await {
                Ok(Reply::Stat(theirs)) if !holds(theirs, version) => {
                    let tombstone = self.hidden_tombstone(route, key, newer).await;
                    let version = tombstone.ok_or(Refusal::Missing)?;
                    // That settles a dispute. No round would bring it to the holder.
                    if newer.version.is_disputed() {
                        let (key, content) = (key.clone(), Content::Tombstone);
                        self.ask_once(route, holder, Op::HandOver { key, version, content })
                            .await?;
                    }
                    Ok(())
                }
                // That is not ours. The next pass knows of it.
                Err(Refusal::Damaged) => Err(Refusal::Missing),
                pulled => pulled.map(drop),
            }
        };
        self.tally(needed, key, join_all(seats.iter().map(secure)).await).await
    }

    /// Gives `ours` by a claim, with a second try if it cannot be read. Whatever comes of that, it
    /// must never reach members that lack it in another way.
    pub async fn offer(
        &self,
        route: &Route,
        seats: &[Seat],
        key: &Key,
        ours: Stat,
        is_given_up: bool,
    ) -> Result<Offer, Refusal> {
        let mut given = self.give_by_claim(route, seats, key, ours, is_given_up).await;
        if given == Err(Refusal::Damaged) {
            given = self.give_by_claim(route, seats, key, ours, is_given_up).await;
        }
        match given {
            Err(Refusal::Damaged) if self.is_damaged_here(key).await? => Ok(Offer::Unreadable),
            given => given.map(|()| Offer::Made),
        }
    }

    /// If the members lack it, this may be a put that failed. Copied while a conditional write is in
    /// progress it would undo that, so it takes its turn among them.
    async fn give_by_claim(
        &self,
        route: &Route,
        seats: &[Seat],
        key: &Key,
        ours: Stat,
        is_given_up: bool,
    ) -> Result<(), Refusal> {
        let (node, version) = (&self.host.node, ours.version);
        let is_wanted = |theirs: Option<Stat>| {
            theirs.is_none_or(|it| {
                (it.version < version && !is_later_conditional(it.version, version))
                    || may_be_made_void(it, version)
            })
        };
        let theirs = join_all(seats.iter().map(|&seat| self.stat(route, seat, key))).await;
        let theirs = Vec::from_iter(theirs.into_iter().flatten());
        // What two members list is never made void.
        let listings = theirs.iter().flatten().filter(|it| it.version >= version).count();
        if listings > 1 || !theirs.into_iter().all(is_wanted) {
            return Ok(());
        }
        let (mut content, mut _renewals) = (Content::Tombstone, Vec::new());
        if ours.object.is_some() {
            let lease = LeaseId(node.env.runtime.random());
            // Those ahead in the queue may be waiting for this disk, on this try and on every other.
            _renewals.extend(seats.iter().map(|&seat| node.keep_renewing(route, seat, lease)));
            let stream =
                |&seat| self.stream(route, seat, key, version, lease, Absentees::PassedOver);
            let sent = join_all(seats.iter().map(stream)).await;
            // `Damaged` may let the copy go, so it takes two members that have its intact pieces.
            let have_pieces = sent.iter().filter(|it| matches!(it, Err(Refusal::Damaged))).count();
            let refusal =
                if have_pieces < QUORUM { Refusal::Unreachable } else { Refusal::Damaged };
            let mut others = sent.iter().filter_map(|it| it.as_ref().err().copied());
            let refusal = others.find(|it| matches!(it, Refusal::Stale(_))).unwrap_or(refusal);
            content = sent.into_iter().flatten().next().ok_or(refusal)?;
        }
        let is_disputed = ours.object.is_some()
            && (is_given_up || self.is_disputed(route, seats, key, version).await?);
        let version = if is_disputed { version.disputed() } else { version };
        // No claim is made for a version that is below the floor.
        let version = if is_given_up { version.reborn_in(route.floor.0) } else { version };
        let written = self
            .host
            .coordinator()
            .registers
            .write_as_claim(
                self.disk,
                key,
                (Stat { version, ..ours }, is_given_up),
                content,
                is_wanted,
            )
            .await;
        written.or(Err(Refusal::Unreachable))
    }

    /// Gives `ours` as `version`, which is its own but for a dispute.
    pub(super) async fn give(
        &self,
        route: &Route,
        seat: Seat,
        key: &Key,
        ours: Stat,
        (version, absentees): (Version, Absentees),
        theirs: Option<Stat>,
    ) -> Result<(), Refusal> {
        let node = &self.host.node;
        // A conditional write that was finished again is mended as it is there.
        let same = theirs.filter(|&it| is_same_value(key, it, ours));
        let version = same.map_or(version, |it| version.max(it.version));
        let target = match theirs {
            theirs if holds(theirs, version) => return Ok(()),
            // The newer version is damaged, so this may be the last good value.
            Some(theirs) if theirs.version > version && key::is_salvaged(key) => {
                let salvage = key::as_kind(key, Kind::Salvage);
                // Or a copy that cannot be read would stay though another disk has given the whole.
                if self.store.stat(key.clone()).await?.is_some_and(|it| it.is_damaged()) {
                    let theirs = self.stat(route, seat, &salvage).await?;
                    if holds(theirs.filter(|it| it.object.is_some()), version) {
                        return self
                            .have_read(route.disks[seat].node, route.disks[seat].disk, &salvage)
                            .await;
                    }
                }
                salvage
            }
            Some(theirs) if theirs.version > version => return Ok(()),
            _ => key.clone(),
        };
        let content = match ours.object {
            Some(_) => {
                let lease = || LeaseId(node.env.runtime.random());
                let stream = || self.stream(route, seat, key, ours.version, lease(), absentees);
                match stream().await {
                    // Of two disks that leave their scraps at once, one must see the other's.
                    Err(Refusal::Damaged) => stream().await?,
                    sent => sent?,
                }
            }
            None => Content::Tombstone,
        };
        self.ask_once(route, seat, Op::HandOver { key: target.clone(), version, content }).await?;
        node.counters.note(Event::HandOver);
        // A member keeps the salvage that it had, which may have rotted unnoticed. To read it marks
        // that, and the next pass then replaces it.
        let is_ours = |it: Stat| it.version == version && it.object.is_some();
        if target != *key && self.stat(route, seat, &target).await?.is_some_and(is_ours) {
            self.have_read(route.disks[seat].node, route.disks[seat].disk, &target).await?;
        }
        Ok(())
    }

    /// Gives the record that `ours` is lost, as `version`.
    pub(super) async fn give_loss(
        &self,
        route: &Route,
        seat: Seat,
        key: &Key,
        ours: Stat,
        version: Version,
    ) -> Result<(), Refusal> {
        let object = ours.object.ok_or(Refusal::Missing)?;
        let (body, attributes) = (Source::Lost(object.size_bytes), object.attributes);
        let content = Content::Object { attributes, metadata: Bytes::new(), body };
        self.ask_once(route, seat, Op::HandOver { key: key.clone(), version, content }).await?;
        Ok(())
    }

    /// Whether `needed` of the members that were offered `key` have it, or all that is intact of it.
    pub(super) async fn tally(
        &self,
        needed: usize,
        key: &Key,
        outcomes: Vec<Result<(), Refusal>>,
    ) -> Result<Offer, Refusal> {
        if outcomes.iter().flatten().count() >= needed {
            return Ok(Offer::Made);
        }
        // The mark alone may be from a fault that has passed. It takes a read that has just failed to
        // show that there is no whole to give.
        let have_all = outcomes.iter().filter(|it| matches!(it, Ok(()) | Err(Refusal::Damaged)));
        if have_all.count() >= needed && self.is_damaged_here(key).await? {
            return Ok(Offer::Unreadable);
        }
        Err(refusal_of(&outcomes))
    }
}

/// The refusal among `outcomes` that says most about what to do next.
fn refusal_of<T>(outcomes: &[Result<T, Refusal>]) -> Refusal {
    let mut verdict = Verdict::default();
    outcomes.iter().filter_map(|it| it.as_ref().err()).for_each(|&it| verdict.note(it));
    verdict.refusal()
}
