//! Keeping a failed put of one version from turning up after a claim on another.
//!
//! In a single register, a later put buries a failed one for good. Among versions it only covers it,
//! until it is deleted. So a claim settles each put of the name that a voter has not seen finish.
//!
//! A member that has the failed put has seen it finish, and may be the only one asked that knew of it.
//! So the members' versions are compared too, from the top down to the one that is current after the
//! claim. Nothing beneath that can become current without another claim, so a long history costs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use cairn_map::{DiskId, Rule};
use cairn_store::{Key, Stat, Version};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::walk::LEAST_BATCH;
use crate::coordinator::failed_writes::{Sought, Surfaced};
use crate::coordinator::tally::{Tally, version};
use crate::entry::counts;
use crate::message::{Op, Refusal, Reply, Scan};
use crate::retry::Retries;
use crate::route::{Route, Seat};
use crate::{Error, Registers, VersionId, key};

const SEARCHES_AT_ONCE: usize = 16;

/// The disks whose pages a comparison is waiting for.
type Awaited = Mutex<Vec<DiskId>>;

/// Whether a claim may have written `version` to the register `id`. Only a plain put of a version with an
/// id is sure to be none. A plain put of the null version may have replaced what a claim wrote.
pub fn shows_a_claim(id: VersionId, version: Version) -> bool {
    !matches!(id, VersionId::Own(it) if it.step == 0 && version.step == 0)
}

impl Registers {
    /// [Surfaces](Self::surface) the `sought` writes of every version of a name, for a claim that may be
    /// about to remove some. To be called under that claim's ballot.
    pub(in crate::coordinator) async fn surface_name(
        self: &Arc<Self>,
        null: &Key,
        sought: Sought,
        removed: &[VersionId],
    ) -> Result<Surfaced, Error> {
        let (awaited, unheeded) = (Awaited::default(), Awaited::default());
        let survey =
            |passed_over, awaited| self.survey(null, sought, removed, passed_over, awaited);
        // A member may answer at first and then hang, and any quorum will do.
        let hedge = || async {
            let [disk] = <[DiskId; 1]>::try_from(&awaited.lock()[..]).ok()?;
            (sought == Sought::Puts).then(|| survey(Some(disk), &unheeded))?.await.ok().map(Ok)
        };
        let mut surfaced = self.node.hedged(survey(None, &awaited), hedge).await?;
        self.surface_versions(null, sought, std::mem::take(&mut surfaced.other_versions)).await?;
        Ok(surfaced)
    }

    /// Surfaces the failed puts of a name that its voters know of. That needs no ballot, and is no
    /// substitute for [`surface_name`](Self::surface_name), which then finds that much done.
    pub(in crate::coordinator) async fn surface_known_puts(
        self: &Arc<Self>,
        null: &Key,
    ) -> Result<(), Error> {
        let known = self.surface(null, Sought::Puts).await?.other_versions;
        self.surface_versions(null, Sought::Puts, known).await
    }

    /// Surfaces the null version, and finds out which others need it.
    async fn survey(
        self: &Arc<Self>,
        null: &Key,
        sought: Sought,
        removed: &[VersionId],
        passed_over: Option<DiskId>,
        awaited: &Awaited,
    ) -> Result<Surfaced, Error> {
        let mut retries = Retries::new(&self.node, self.node.config.quorum_timeout);
        loop {
            let mut surfaced = self.surface_without(passed_over, null, sought).await?;
            let Surfaced { route, heard, other_versions, damaged, .. } = &mut surfaced;
            if !route.versioning.has_versions() {
                return Ok(surfaced);
            }
            let compare = |id, tally: &Tally| {
                let newest = tally.reports().max_by_key(version).flatten();
                if !tally.is_held(route, &newest) {
                    other_versions.insert(id);
                    damaged.extend(newest.filter(Stat::is_damaged));
                }
                // One that is damaged may yet be made void. A rotten claim may have been for any version.
                let stays = newest.and_then(|it| it.object).is_some_and(|it| !it.damaged);
                match stays && !removed.contains(&id) && sought == Sought::Puts {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            };
            let range = key::versions_of(null);
            if self.compare(route, heard.clone(), range, awaited, compare).await == *heard {
                return Ok(surfaced);
            }
            retries.recover(Refusal::Unreachable).await?;
        }
    }

    async fn surface_versions(
        self: &Arc<Self>,
        null: &Key,
        sought: Sought,
        ids: BTreeSet<VersionId>,
    ) -> Result<(), Error> {
        let search =
            |id| async move { self.surface(&key::register(null, id), sought).await.map(drop) };
        futures::stream::iter(ids).map(Ok).try_for_each_concurrent(SEARCHES_AT_ONCE, search).await
    }

    /// Whether a claim on another version of its name has come after `ours`, a write of `register` that
    /// two voters lack. That claim found it absent, so it had failed and must stay so.
    ///
    /// That there is none takes two voters, or the word of the marks, or of `all_that_are_left`. In a
    /// doubt only the last will do.
    pub async fn is_passed_over(
        self: &Arc<Self>,
        register: &Key,
        ours: Stat,
        all_that_are_left: Option<&[DiskId]>,
    ) -> Result<bool, Refusal> {
        let route = self.node.route(register)?;
        let is_versioned = route.versioning.has_versions() && key::is_written_by_claims(register);
        let can_tell = route.doubt.is_none() || all_that_are_left.is_some();
        if !is_versioned || !can_tell || !self.obeys(Rule::VetHandOversByName) {
            return Ok(false);
        }
        let mut is_found = false;
        let look = |id, tally: &Tally| {
            let is_later = |Stat { version, .. }| {
                version.born_in() > ours.version.born_in() && shows_a_claim(id, version)
            };
            is_found |= id != key::version_id(register) && tally.reports().flatten().any(is_later);
            if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let has_voters = route.is_read_quorum(|_| true) && route.doubt.is_none();
        let is_asked = |&seat: &Seat| route.disks[seat].votes || !has_voters;
        let asked = Vec::from_iter(route.seats().filter(is_asked));
        let seats = self.compare_name(&route, asked, register, look).await;
        let heard = Vec::from_iter(seats.iter().map(|&seat| route.disks[seat].disk));
        let is_sure = is_found
            || all_that_are_left.is_some_and(|all| all.iter().all(|it| heard.contains(it)))
            || (has_voters && route.is_read_quorum(|seat| seats.contains(&seat)))
            || (!has_voters
                && route.doubt.is_none()
                && self.node.peek_map().have_every_write(route.partition, &heard));
        is_sure.then_some(is_found).ok_or(Refusal::Unreachable)
    }

    /// Shows `visit` what `seats` have of each register of the name that `register` belongs to, and gives
    /// those that kept answering. A member answers even if it has no vote, or is vetting its writes.
    pub async fn compare_name(
        &self,
        route: &Route,
        mut seats: Vec<Seat>,
        register: &Key,
        mut visit: impl FnMut(VersionId, &Tally) -> ControlFlow<()>,
    ) -> Vec<Seat> {
        let null = key::null_of(register);
        let versions = route.versioning.has_versions().then(|| key::versions_of(&null));
        for range in [null.clone()..key::successor(&null)].into_iter().chain(versions) {
            seats = self.compare(route, seats, range, &Awaited::default(), &mut visit).await;
        }
        seats
    }

    /// Shows `visit` what `seats` have of each register in `range`, and gives those that kept answering.
    /// Unlike a listing it writes nothing back, and tells of what only one of them has.
    async fn compare(
        &self,
        route: &Route,
        mut seats: Vec<Seat>,
        mut range: std::ops::Range<Key>,
        awaited: &Awaited,
        mut visit: impl FnMut(VersionId, &Tally) -> ControlFlow<()>,
    ) -> Vec<Seat> {
        let mut limit = LEAST_BATCH;
        while !range.is_empty() {
            let scan =
                Op::Scan(Scan { range: range.clone(), limit, folding: None, versions: None });
            *awaited.lock() = seats.iter().map(|&seat| route.disks[seat].disk).collect();
            let ask = |&seat: &Seat| {
                let answer = self.node.ask_once(route, seat, scan.clone());
                answer.inspect(move |_| awaited.lock().retain(|&it| it != route.disks[seat].disk))
            };
            let responses = join_all(seats.iter().map(ask)).await;
            let (mut tallies, mut ends) = (BTreeMap::<_, Tally>::new(), BTreeSet::new());
            for (seat, response) in std::mem::take(&mut seats).into_iter().zip(responses) {
                let Ok(Reply::Page(page)) = response else { continue };
                seats.push(seat);
                ends.extend(page.next);
                for (key, stat) in
                    page.entries.into_iter().filter(|(_, it)| counts(it, route.horizon))
                {
                    tallies.entry(key).or_default().record(seat, Some(stat));
                }
            }
            range.start = ends.pop_first().unwrap_or_else(|| range.end.clone());
            let mut whole = tallies.range(..range.start.clone());
            if whole.any(|(key, tally)| visit(key::version_id(key), tally).is_break()) {
                break;
            }
            limit = (limit * 4).min(Scan::MAX_ENTRIES);
        }
        seats
    }
}
