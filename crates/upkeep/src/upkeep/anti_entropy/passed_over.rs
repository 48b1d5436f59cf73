//! Keeping a member's failed put from being spread over a claim that found it absent.
//!
//! A claim settles the failed puts of all members. But a member may have been restored since, or have
//! left the partition in a history that a rebuilt map has forgotten. Such a member is *suspect* until its
//! round has ended. What gives its failed put away is that nobody else has it, and that another disk has
//! a claim which is later than all that the suspect has of the name.
//!
//! Any copy of one of the name's entries can hide that. So whoever is about to make one looks first:
//!
//! - A version that was passed over is disputed, since it may also have been acknowledged and lost.
//! - One register cannot keep both writes. There the suspect drops its own, as any hand-over would.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cairn_map::{DiskId, Map, Presence, REPLICAS, Rule};
use cairn_store::{Handle, Key, Stat, Version};
use parking_lot::Mutex;

use super::hand_over::is_below;
use super::pull::Pull;
use super::{PAGE_ENTRIES, live_members};
use crate::coordinator::tally::Tally;
use crate::coordinator::versions::shows_a_claim;
use crate::entry::{buries, is_later_conditional};
use crate::key::{self, Kind};
use crate::message::{Op, Refusal};
use crate::retry::Retries;
use crate::route::{Route, Seat};
use crate::upkeep::Host;

/// The entries of a name come together, so few names need be remembered.
const REMEMBERED_NAMES: usize = 4096;

/// The names that a round or a pass has vetted. Or one with many versions would be read for each of them.
#[derive(Default)]
pub struct VettedNames(Mutex<BTreeSet<Key>>);

/// Who is about to copy an entry.
#[derive(Clone, Copy)]
pub enum Copier<'a> {
    /// A disk of the partition, in a round.
    Member,
    /// A disk that hands over this store, and so has claims that the members may lack.
    Giver(&'a Handle),
}

/// The last epochs in which some entries of one name were born.
#[derive(Clone, Copy, Default)]
pub struct Births {
    pub last_write: u64,
    last_claim: u64,
}

impl Births {
    /// Of all that `store` has of the name that `register` belongs to.
    pub async fn on(store: &Handle, register: &Key) -> Result<Self, Refusal> {
        let (null, mut births) = (key::null_of(register), Self::default());
        for range in [null.clone()..key::successor(&null), key::versions_of(&null)] {
            let mut next = Some(range.start);
            while let Some(start) = next {
                let page =
                    store.scan_readable(start, Some(range.end.clone()), PAGE_ENTRIES).await?;
                for (key, stat) in page.entries {
                    births.note(shows_a_claim(key::version_id(&key), stat.version), stat.version);
                }
                next = page.next;
            }
        }
        Ok(births)
    }

    fn note(&mut self, is_claim: bool, version: Version) {
        self.last_write = self.last_write.max(version.born_in());
        self.last_claim = self.last_claim.max(if is_claim { version.born_in() } else { 0 });
    }
}

/// A write that only one suspect has, and that a claim has passed over.
struct PassedOver {
    holder: DiskId,
    register: Key,
    version: Version,
    /// Whether the claim has written to the same register.
    is_buried: bool,
}

/// The members that may have a failed put of `key` which no claim has settled.
fn suspects(map: &Map, route: &Route, key: &Key) -> Vec<Seat> {
    let id = route.partition;
    let is_rebuilt = route.floor < map.rebuilt_at() && !route.is_read_quorum(|_| true);
    let is_suspect = |&seat: &Seat| {
        let (member, disk) = (&route.disks[seat], map.seated(route.disks[seat].disk));
        let is_restored = disk.rolled_back.contains(id) && map.is_bound_for_doubt(id);
        !member.votes && map.shows(id, disk.id) && (is_rebuilt || is_restored)
    };
    let is_vetted = (Kind::Object.is_kind_of(key) || key::is_version(key))
        && !key::is_in_doubted_bucket(map, key)
        && map.obeys(Rule::VetHandOversByName);
    (0..REPLICAS).filter(|_| is_vetted).filter(is_suspect).collect()
}

impl Host {
    /// Done when an entry of the name of `key` may be copied.
    pub(super) async fn vet_name(
        &self,
        key: &Key,
        copier: Copier<'_>,
        vetted: &VettedNames,
    ) -> Result<(), Refusal> {
        let null = key::null_of(key);
        if vetted.0.lock().contains(&null) {
            return Ok(());
        }
        let Some(found) = self.find_passed_over(key, copier).await? else { return Ok(()) };
        let mut is_settled = true;
        for PassedOver { holder, register, version, is_buried } in found {
            if is_buried {
                // Its holder drops it in its next round.
                is_settled &= matches!(copier, Copier::Giver(_));
            } else {
                tracing::debug!(path = "member-passed-over", "{register:?}");
                let route = self.node.route(&register)?;
                let holder = route.seat_of(holder).ok_or(Refusal::Unreachable)?;
                self.node.ask_once(&route, holder, Op::Dispute { key: register, version }).await?;
            }
        }
        let mut names = vetted.0.lock();
        if names.len() >= REMEMBERED_NAMES {
            names.clear();
        }
        names.extend(is_settled.then_some(null));
        is_settled.then_some(()).ok_or(Refusal::Missing)
    }

    /// `None` if no member is suspect.
    async fn find_passed_over(
        &self,
        key: &Key,
        copier: Copier<'_>,
    ) -> Result<Option<Vec<PassedOver>>, Refusal> {
        let mut retries = Retries::new(&self.node, self.upkeep.peer_timeout);
        loop {
            let map = self.node.map();
            let route = Route::of(&map, key).ok_or(Refusal::Unreachable)?;
            let suspects = suspects(&map, &route, key);
            if suspects.is_empty() {
                return Ok(None);
            } else if let Some(found) = self.survey(&map, &route, &suspects, key, copier).await? {
                return Ok(Some(found));
            }
            retries.recover(Refusal::Unreachable).await.or(Err(Refusal::Unreachable))?;
        }
    }

    /// `None` if a member that is up has not answered.
    async fn survey(
        &self,
        map: &Map,
        route: &Route,
        suspects: &[Seat],
        key: &Key,
        copier: Copier<'_>,
    ) -> Result<Option<Vec<PassedOver>>, Refusal> {
        let is_up = |&seat: &Seat| map.seated(route.disks[seat].disk).presence == Presence::Up;
        let asked = Vec::from_iter(route.seats().filter(is_up));
        let (null, mut lone) = (key::null_of(key), Vec::new());
        let mut births = vec![Births::default(); route.disks.len()];
        let visit = |id, tally: &Tally| {
            let held = asked.iter().filter_map(|&seat| Some((seat, tally.holding(seat)?)));
            let held = Vec::from_iter(held);
            for &(seat, Stat { version, .. }) in &held {
                births[seat].note(shows_a_claim(id, version), version);
            }
            for &(seat, Stat { version, object }) in
                held.iter().filter(|it| suspects.contains(&it.0))
            {
                let mut others = held.iter().filter(|it| it.0 != seat).map(|it| it.1.version);
                let is_buried = others.clone().any(|it| buries(route, it, version));
                if others.all(|it| it < version && !it.is_same_write(version))
                    && (is_buried || (object.is_some() && route.versioning.has_versions()))
                    && !version.is_disputed()
                    && !is_below(version, route.floor)
                {
                    let (holder, register) = (route.disks[seat].disk, key::register(&null, id));
                    lone.push((seat, PassedOver { holder, register, version, is_buried }));
                }
            }
            ControlFlow::Continue(())
        };
        if self.coordinator().registers.compare_name(route, asked.clone(), key, visit).await
            != asked
        {
            return Ok(None);
        }
        let mut last_claim = births.iter().map(|it| it.last_claim).max().unwrap_or(0);
        if let Copier::Giver(store) = copier
            && !lone.is_empty()
        {
            last_claim = last_claim.max(Births::on(store, key).await?.last_claim);
        }
        let mut found = Vec::new();
        for (seat, write) in lone {
            if write.is_buried
                || (last_claim > births[seat].last_write && !copier.has(&write).await?)
            {
                found.push(write);
            }
        }
        // A member that is away may have them too.
        let is_asked = |it| route.seat_of(it).is_some_and(|seat| asked.contains(&seat));
        let is_sure =
            found.is_empty() || live_members(map, route.partition).into_iter().all(is_asked);
        is_sure.then_some(Some(found)).ok_or(Refusal::Unreachable)
    }
}

impl Copier<'_> {
    /// Whether it has an entry in that register which the members may not know of.
    async fn has(self, write: &PassedOver) -> Result<bool, Refusal> {
        let Self::Giver(store) = self else { return Ok(false) };
        Ok(store.stat(write.register.clone()).await?.is_some())
    }
}

impl Pull<'_> {
    /// Drops `ours` if the disk is suspect, alone has that, and the source's entry buries it. Says whether
    /// it did, or `None` if that cannot be told.
    pub(super) async fn give_way(
        &self,
        key: &Key,
        ours: Option<&Stat>,
        theirs: Option<&Stat>,
    ) -> Option<bool> {
        let both = ours.zip(theirs).map(|(ours, theirs)| (ours.version, theirs.version));
        let Some((ours, _)) = both.filter(|&(ours, theirs)| is_later_conditional(theirs, ours))
        else {
            return Some(false);
        };
        let found = Box::pin(self.host.find_passed_over(key, Copier::Member)).await.ok()?;
        let is_ours = |it: &PassedOver| {
            it.is_buried && (it.holder, &it.register, it.version) == (self.disk.id(), key, ours)
        };
        if !found.iter().flatten().any(is_ours) {
            return Some(false);
        }
        tracing::warn!(path = "member-buried", "{} drops a failed put of {key:?}", self.disk.id());
        self.disk.replica.store.forget(key.clone(), ours).await.ok().map(|_| true)
    }
}
